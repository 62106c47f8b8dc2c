//! Many images on one host's few Ceph clients.
#![allow(clippy::unwrap_used)]

mod common;

use std::collections::BTreeSet;

use common::{Host, block_on, token, write};
use tandem_array::{ArrayAdmin, ClientOptions};
use tandem_cluster::harness::{Ceph, wait_until};
use tandem_protocol::{ArrayError, ArrayOp, JOURNAL_BYTES, Token, Volume};

const DISK_BYTES: u64 = 8 << 20;

fn images(ceph: &Ceph, count: usize) -> Vec<Volume> {
    let admin = ArrayAdmin::new(ClientOptions::default());
    let add = |n| {
        let uri = ceph.create_image(&format!("vm{n}"), DISK_BYTES).unwrap();
        let identity = Some(block_on(admin.inspect(&uri.parse().unwrap())).unwrap().identity);
        Volume { uri, identity, journal_bytes: JOURNAL_BYTES }
    };
    (0..count).map(add).collect()
}

fn new_host(images: &[Volume]) -> Host {
    let mut host = Host::on(images[0].clone(), ClientOptions::default());
    host.disk_bytes = DISK_BYTES;
    host
}

/// A host that has fenced these images in turn, so that every fourth is on the same client.
fn owner(images: &[Volume], epoch: u64) -> Host {
    let mut host = new_host(images);
    images.iter().for_each(|image| host.at(image).fence(token(epoch, 0)));
    host
}

fn fence_object(image: &Volume) -> String {
    format!("tandem_fence.{}", image.identity.as_ref().unwrap().0.rsplit('.').next().unwrap())
}

/// The address of the client that an image's fence names.
fn holder(ceph: &Ceph, image: &Volume) -> Option<String> {
    let record = ceph.run(&format!("rados -p rbd getxattr {} tandem.fence", fence_object(image)));
    record.unwrap().split(' ').nth(3).map(str::to_owned)
}

fn check_that_they_work(host: &mut Host, images: &[Volume], token: Token) {
    let first = fastrand::u8(3..50);
    for (image, fill) in images.iter().zip(first..) {
        host.at(image).run(token, write(1 << 20, fill, 4096)).unwrap();
    }
    for (image, fill) in images.iter().zip(first..) {
        assert!(host.at(image).read(token, 1 << 20, 4096) == [fill; 4096][..]);
    }
}

#[test]
fn images_share_four_clients() {
    let ceph = Ceph::start().unwrap();
    let images = images(&ceph, 12);
    let mut host = new_host(&images);
    images.iter().for_each(|image| host.at(image).fence(token(1, 0)));
    check_that_they_work(&mut host, &images, token(1, 0));
    let holders: BTreeSet<_> = images.iter().map(|it| holder(&ceph, it).unwrap()).collect();
    assert_eq!(holders.len(), 4);
}

#[test]
fn an_image_that_is_let_go_and_comes_back_does_not_disturb_its_neighbours() {
    let ceph = Ceph::start().unwrap();
    let images = images(&ceph, 9);
    let mut hosts = [owner(&images[1..5], 1), owner(&images[5..], 1)];
    for epoch in 1..12 {
        let host = hosts[epoch as usize % 2].at(&images[0]);
        host.fence(token(epoch, 0));
        check_that_they_work(host, &images[..1], token(epoch, 0));
        host.release(token(epoch, 0));
        wait_until("it to let go", || holder(&ceph, &images[0]).is_none()).unwrap();
    }
    check_that_they_work(&mut hosts[0], &images[1..5], token(1, 0));
    check_that_they_work(&mut hosts[1], &images[5..], token(1, 0));
    assert!(ceph.blocklist().unwrap().is_empty());
}

#[test]
fn a_banned_clients_other_images_log_in_again_with_their_data_and_the_rest_go_on() {
    let ceph = Ceph::start().unwrap();
    let images = images(&ceph, 9);
    let mut host = owner(&images, 1);
    for image in &images {
        host.at(image).run(token(1, 0), write(0, 1, 4096)).unwrap();
    }
    let _taker = owner(&images[..1], 2);
    for image in [&images[4], &images[8]] {
        assert!(host.at(image).run(token(1, 0), write(0, 2, 4096)).is_err());
        host.release(token(1, 0));
        host.fence(token(1, 1));
        assert!(host.read(token(1, 1), 0, 4096) == [1; 4096][..]);
        check_that_they_work(&mut host, std::slice::from_ref(image), token(1, 1));
    }
    assert_eq!(host.at(&images[0]).run(token(1, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
    check_that_they_work(&mut host, &[&images[1..4], &images[5..8]].concat(), token(1, 0));
    assert_eq!(ceph.blocklist().unwrap().len(), 1);
}

/// A client cannot ban itself, so the next token must be on another.
#[test]
fn an_owner_bans_its_own_shared_client_if_that_has_not_let_go() {
    let ceph = Ceph::start().unwrap();
    let images = images(&ceph, 8);
    let mut host = owner(&images, 1);
    let old = holder(&ceph, &images[0]).unwrap();
    host.at(&images[0]).fence(token(1, 1));
    assert!(ceph.blocklist().unwrap().into_keys().eq([old]));
    assert!(host.run(token(1, 0), write(0, 1, 512)).is_err());
    assert!(host.read(token(1, 1), 0, 512) == [0; 512][..]);
}

/// The first image's taker is played by hand, from the point where it could yet remove the entry.
#[test]
fn no_image_relies_on_a_ban_that_the_taker_of_another_image_is_replacing() {
    let ceph = Ceph::start().unwrap();
    let images = images(&ceph, 5);
    let (_old, mut taker) = (owner(&images, 1), new_host(&images));
    let banned = holder(&ceph, &images[0]).unwrap();
    assert_eq!(holder(&ceph, &images[4]).as_ref(), Some(&banned));
    ceph.run(&format!("ceph osd blocklist add {banned} 3600")).unwrap();
    let mark = format!("tandem.prolonging,{banned},h9,10.0.0.9:0/9");
    for object in [&fence_object(&images[0]), "rbd_directory"] {
        ceph.run(&format!("rados -p rbd setxattr {object} {mark} x")).unwrap();
    }
    let refusal = taker.at(&images[4]).run(token(2, 0), ArrayOp::Fence).unwrap_err().to_string();
    assert!(refusal.contains(&format!("rmxattr rbd_directory {mark}")), "{refusal}");
    ceph.run(&format!("rados -p rbd rmxattr rbd_directory {mark}")).unwrap();
    taker.fence(token(2, 1));
    assert_eq!(ceph.run("rados -p rbd listxattr rbd_directory").unwrap().trim(), "");
}
