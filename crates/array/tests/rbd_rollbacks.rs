//! An image's exclusive lock and its stamp, beside other programs that roll it back.
#![allow(clippy::unwrap_used)]

mod common;

use std::io;
use std::os::unix::net::UnixStream;
use std::process::Command;

use common::images::{DISK_BYTES, add, host_on};
use common::{Host, block_on, token, write};
use tandem_array::{ArrayAdmin, ClientOptions};
use tandem_cluster::harness::{Ceph, KillOnDrop, run_tool, wait_for, wait_until};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{ArrayOp, JOURNAL_BYTES, Token};

const SUPERBLOCK: u64 = DISK_BYTES + JOURNAL_BYTES - JournalSuperblock::BYTES;

/// A host that has written this many superblocks, and so as many stamps, and has closed the image.
fn stamp(ceph: &Ceph, image: &str, times: usize) -> Host {
    let (mut host, _) = host_on(&add(ceph, image));
    stamp_under(ceph, image, &mut host, token(1, 0), times);
    host
}

fn stamp_under(ceph: &Ceph, image: &str, host: &mut Host, own: Token, times: usize) {
    host.fence(own);
    (0..times).for_each(|_| write_superblock(host, own));
    host.release(own);
    wait_until("the lock to be free", || ceph.lock_holder(image).unwrap().is_none()).unwrap();
}

fn write_superblock(host: &mut Host, own: Token) {
    let data = [&b"TDE1"[..], &[1; 508]].concat().into();
    host.run(own, ArrayOp::Write { offset: SUPERBLOCK, data, durable: true }).unwrap();
}

fn has_gone_back(host: &mut Host, own: Token) -> bool {
    *host.read(own, SUPERBLOCK, 512) == [0; 512]
}

/// Starts a roll-back that has the lock, and stands still until its report of progress is read.
fn begin_rollback(ceph: &Ceph, image_bytes: u64) -> (Host, KillOnDrop, UnixStream) {
    ceph.create_image("vm", image_bytes).unwrap();
    // The object map goes back first, and would hide a stamp whose object the snapshot lacks.
    begin_rollback_behind(ceph, stamp(ceph, "vm", 1))
}

fn begin_rollback_behind(ceph: &Ceph, mut host: Host) -> (Host, KillOnDrop, UnixStream) {
    ceph.run("rbd snap create vm@old").unwrap();
    stamp_under(ceph, "vm", &mut host, token(1, 1), 1);
    let (rollback, report) = ceph.begin_stalled(&["snap", "rollback", "vm@old"], "vm").unwrap();
    (host, rollback, report)
}

/// Tries to log in until that works, as an owner does.
fn log_in(host: &mut Host, epoch: u64) -> Token {
    let mut tokens = (0..).map(|connection| token(epoch, connection));
    let attempt = || {
        let own = tokens.next().unwrap();
        Ok(host.run(own, ArrayOp::Fence).inspect_err(|_| host.release(own)).map(|_| own)?)
    };
    wait_for("a login", attempt).unwrap()
}

#[test]
fn a_login_waits_for_a_roll_back_and_then_notices_it() {
    let ceph = Ceph::start().unwrap();
    let (mut host, mut rollback, mut report) = begin_rollback(&ceph, 2 * DISK_BYTES);
    let other = ceph.lock_holder("vm").unwrap().unwrap();
    let refusal = host.run(token(2, 0), ArrayOp::Fence).unwrap_err().to_string();
    assert!(refusal.contains(&format!("{other} has its exclusive lock")), "{refusal}");
    io::copy(&mut report, &mut io::sink()).unwrap();
    assert!(rollback.wait().unwrap().success());
    let own = log_in(&mut host, 3);
    assert!(has_gone_back(&mut host, own));
}

#[test]
fn a_program_that_falls_silent_with_the_lock_is_banned() {
    let ceph = Ceph::start().unwrap();
    let (mut host, rollback, _report) = begin_rollback(&ceph, DISK_BYTES);
    let other = ceph.lock_holder("vm").unwrap().unwrap();
    drop(rollback);
    log_in(&mut host, 2);
    assert!(ceph.blocklist().unwrap().contains_key(&other));
}

#[test]
fn an_image_with_a_stamp_waits_until_a_lock_that_was_left_behind_is_removed() {
    let ceph = Ceph::start().unwrap();
    let (mut host, rollback, _report) = begin_rollback(&ceph, 2 * DISK_BYTES);
    drop(rollback);
    let mut tokens = (0..).map(|connection| token(2, connection));
    let names_the_doubt = || {
        let own = tokens.next().unwrap();
        let refusal = host.run(own, ArrayOp::Fence).unwrap_err().to_string();
        host.release(own);
        refusal.contains("fell silent")
    };
    wait_until("Ceph to give the program up", names_the_doubt).unwrap();

    // `CLIENT auto NUMBER ADDRESS`
    let listed = ceph.run("rbd lock ls vm").unwrap();
    let words: Vec<_> = listed.trim().lines().last().unwrap().split_whitespace().collect();
    let mut remove = Command::new("rbd");
    remove.arg("-c").arg(ceph.conf()).args(["lock", "rm", "vm", &words[1..3].join(" "), words[0]]);
    run_tool(&mut remove).unwrap();
    // The second login finds the lock of the first, which does not count.
    for epoch in [3, 4] {
        let own = log_in(&mut host, epoch);
        assert!(!has_gone_back(&mut host, own));
    }
}

#[test]
fn a_roll_back_to_an_earlier_disks_stamp_is_noticed() {
    let ceph = Ceph::start().unwrap();
    ceph.create_image("template", 2 * DISK_BYTES).unwrap();
    stamp(&ceph, "template", 3);
    ceph.run("rbd snap create template@s").unwrap();
    ceph.run("rbd snap protect template@s").unwrap();
    for (name, stamps) in [("fewer", 1), ("as-many", 3)] {
        ceph.run(&format!("rbd clone template@s {name}")).unwrap();
        ceph.run(&format!("rbd snap create {name}@new")).unwrap();
        let mut host = stamp(&ceph, name, stamps);
        ceph.run(&format!("rbd snap rollback {name}@new")).unwrap();
        let own = log_in(&mut host, 2);
        assert!(has_gone_back(&mut host, own), "{name}");
    }
}

#[test]
fn the_roll_back_of_an_image_without_a_stamp_is_noticed_until_it_is_accepted() {
    let ceph = Ceph::start().unwrap();
    ceph.create_image("vm", DISK_BYTES).unwrap();
    let mut host = stamp(&ceph, "vm", 1);
    ceph.run("rbd snap create vm@old").unwrap();
    host.fence(token(2, 0));
    host.run(token(2, 0), write(4096, 1, 512)).unwrap();
    stamp_under(&ceph, "vm", &mut host, token(2, 0), 1);
    // An owner that writes no data passes the samples on.
    stamp_under(&ceph, "vm", &mut host, token(3, 0), 1);

    ceph.run("rbd snap rollback vm@old").unwrap();
    // A snapshot from before a resize is smaller, and giving the image its size again must hide nothing.
    ceph.run("rbd resize vm --size 8M --allow-shrink").unwrap();
    let admin = ArrayAdmin::new(ClientOptions::default());
    block_on(admin.check_size(&add(&ceph, "vm"), DISK_BYTES, true)).unwrap();
    for epoch in [4, 5] {
        host.fence(token(epoch, 0));
        assert!(has_gone_back(&mut host, token(epoch, 0)));
    }
    write_superblock(&mut host, token(5, 0));
    host.fence(token(6, 0));
    assert!(!has_gone_back(&mut host, token(6, 0)));
}

#[test]
fn an_owners_own_changes_do_not_pass_for_a_roll_back_even_if_it_knows_of_no_samples() {
    let ceph = Ceph::start().unwrap();
    ceph.create_image("vm", DISK_BYTES).unwrap();
    let (mut host, _) = host_on(&add(&ceph, "vm"));
    let own = log_in(&mut host, 1);
    (0..3).for_each(|block| drop(host.run(own, write(block * 4096, 1, 4096)).unwrap()));
    write_superblock(&mut host, own);
    host.run(own, write(4096 + 512, 2, 512)).unwrap();
    host.run(own, ArrayOp::Zero { offset: 8192, len: 512, unmap: true, durable: false }).unwrap();
    let own = log_in(&mut host, 2);
    assert!(!has_gone_back(&mut host, own));
    stamp_under(&ceph, "vm", &mut host, own, 1);

    // This is what an owner of release 0.4.0 does.
    let objects = ceph.run("rados -p rbd ls").unwrap();
    let fence = objects.lines().find(|it| it.starts_with("tandem_fence.")).unwrap();
    let mut take = Command::new("rados");
    take.arg("-c").arg(ceph.conf()).args(["-p", "rbd", "setxattr", fence]);
    run_tool(take.args(["tandem.fence", "TNDMRBD1 3 0"])).unwrap();
    ceph.run("rbd bench --io-type write --io-size 4K --io-total 4K vm").unwrap();
    let own = log_in(&mut host, 4);
    assert!(!has_gone_back(&mut host, own));
}

fn trim(offset: u64, len: u64) -> ArrayOp {
    ArrayOp::Zero { offset, len, unmap: true, durable: false }
}

/// Makes an image without a stamp, which has data in its first 64 blocks and a snapshot of that.
fn owner_of_an_image_with_a_snapshot(ceph: &Ceph) -> (Host, Token) {
    ceph.create_image("vm", DISK_BYTES).unwrap();
    let (mut host, _) = host_on(&add(ceph, "vm"));
    let own = log_in(&mut host, 1);
    host.run(own, write(0, 1, 64 * 4096)).unwrap();
    write_superblock(&mut host, own);
    ceph.run("rbd snap create vm@old").unwrap();
    (host, own)
}

/// The owner stops, with no further superblock. Its successor must find nothing amiss, until the roll-back.
fn only_a_roll_back_is_taken_for_one(ceph: &Ceph, mut host: Host) {
    let own = log_in(&mut host, 10);
    assert!(!has_gone_back(&mut host, own));
    stamp_under(ceph, "vm", &mut host, own, 0);
    ceph.run("rbd snap rollback vm@old").unwrap();
    let own = log_in(&mut host, 11);
    assert!(has_gone_back(&mut host, own));
}

#[test]
fn a_roll_back_that_undoes_only_a_trim_is_noticed_however_much_is_trimmed_in_vain() {
    let ceph = Ceph::start().unwrap();
    let (mut host, own) = owner_of_an_image_with_a_snapshot(&ceph);
    host.run(own, trim(8 * 4096, 4096)).unwrap();
    for block in [8].into_iter().chain(100..120) {
        write_superblock(&mut host, own);
        host.run(own, trim(block * 4096, 4096)).unwrap();
    }
    only_a_roll_back_is_taken_for_one(&ceph, host);
}

#[test]
fn a_roll_back_is_noticed_although_the_owner_died_after_it_had_overwritten_every_sample() {
    let ceph = Ceph::start().unwrap();
    let (mut host, own) = owner_of_an_image_with_a_snapshot(&ceph);
    (0..64).for_each(|block| drop(host.run(own, write(block * 4096, 2, 4096)).unwrap()));
    write_superblock(&mut host, own);
    // Two owners in a row write no superblock.
    for (epoch, byte) in [(2, 3), (3, 4)] {
        let own = log_in(&mut host, epoch);
        host.run(own, write(0, byte, 64 * 4096)).unwrap();
    }
    only_a_roll_back_is_taken_for_one(&ceph, host);
}

/// After `last_request`, the image is rolled back to half its size.
fn a_roll_back_past_a_resize_is_noticed(last_request: ArrayOp, keeps_snapshot: bool) {
    let ceph = Ceph::start().unwrap();
    let old_bytes = DISK_BYTES / 2;
    std::fs::write(ceph.conf().with_file_name("old"), vec![1; old_bytes as usize]).unwrap();
    ceph.run("rbd import old vm").unwrap();
    ceph.run("rbd snap create vm@old").unwrap();
    ceph.run(&format!("rbd resize vm --size {DISK_BYTES}B")).unwrap();
    let volume = add(&ceph, "vm");
    let (mut host, _) = host_on(&volume);
    let own = log_in(&mut host, 1);
    // The lowest writes change nothing, like those from before the snapshot.
    let lowest = (0..12).map(|block| write(block * 4096, 1, 4096));
    let latest = (0..30).map(|block| write(old_bytes + block * 4096, 2, 4096));
    for request in lowest.chain([write(old_bytes / 2, 2, 4096)]).chain(latest) {
        host.run(own, request).unwrap();
    }
    host.run(own, last_request).unwrap();
    stamp_under(&ceph, "vm", &mut host, own, 1);

    ceph.run("rbd snap rollback vm@old").unwrap();
    if !keeps_snapshot {
        ceph.run("rbd snap rm vm@old").unwrap();
    }
    let admin = ArrayAdmin::new(ClientOptions::default());
    block_on(admin.check_size(&volume, DISK_BYTES, true)).unwrap();
    let own = log_in(&mut host, 2);
    assert!(has_gone_back(&mut host, own));
}

#[test]
fn a_roll_back_to_before_a_resize_is_noticed_although_the_last_writes_were_in_the_new_space() {
    a_roll_back_past_a_resize_is_noticed(ArrayOp::Flush, false);
}

#[test]
fn a_roll_back_to_before_a_resize_is_noticed_although_no_sample_below_the_cut_shows_it() {
    a_roll_back_past_a_resize_is_noticed(write(DISK_BYTES / 4, 1, 4096), true);
}

#[test]
fn a_roll_back_that_has_not_reached_the_stamp_is_noticed_without_its_lock() {
    let ceph = Ceph::start().unwrap();
    ceph.create_image("vm", 2 * DISK_BYTES).unwrap();
    let (mut host, _) = host_on(&add(&ceph, "vm"));
    let own = log_in(&mut host, 1);
    (0..64).for_each(|n| drop(host.run(own, write(n * DISK_BYTES / 64, 1, 512)).unwrap()));
    stamp_under(&ceph, "vm", &mut host, own, 1);

    // This is a roll-back's first step, if its snapshot is empty.
    let objects = ceph.run("rados -p rbd ls").unwrap();
    let first = objects.lines().filter(|it| it.starts_with("rbd_data.")).min().unwrap();
    ceph.run(&format!("rados -p rbd rm {first}")).unwrap();
    let own = log_in(&mut host, 2);
    assert!(has_gone_back(&mut host, own));
}

#[test]
fn a_shrink_that_a_login_has_reported_is_no_roll_back_whoever_undoes_it() {
    let ceph = Ceph::start().unwrap();
    for (name, image_bytes) in [("plain", DISK_BYTES), ("stamped", 2 * DISK_BYTES)] {
        ceph.create_image(name, image_bytes).unwrap();
        let (mut host, _) = host_on(&add(&ceph, name));
        let own = log_in(&mut host, 1);
        host.run(own, write(DISK_BYTES - 512, 1, 512)).unwrap();
        stamp_under(&ceph, name, &mut host, own, 1);

        ceph.run(&format!("rbd resize {name} --size 8M --allow-shrink")).unwrap();
        let refusal = host.run(token(2, 0), ArrayOp::Fence).unwrap_err().to_string();
        assert!(refusal.contains("smaller than its disk"), "{refusal}");
        ceph.run(&format!("rbd resize {name} --size {image_bytes}B")).unwrap();
        let own = log_in(&mut host, 3);
        assert!(!has_gone_back(&mut host, own), "{name}");
    }
}

#[test]
fn an_image_that_ends_before_its_stamp_has_gone_back_only_if_a_snapshot_does_too() {
    let ceph = Ceph::start().unwrap();
    ceph.create_image("vm", 2 * DISK_BYTES).unwrap();
    let mut host = stamp(&ceph, "vm", 1);
    ceph.run("rbd snap create vm@with-room").unwrap();
    ceph.run(&format!("rbd resize vm --size {DISK_BYTES}B --allow-shrink")).unwrap();
    let own = log_in(&mut host, 2);
    assert!(!has_gone_back(&mut host, own));

    ceph.run("rbd snap create vm@without").unwrap();
    stamp_under(&ceph, "vm", &mut host, own, 1);
    ceph.run("rbd snap rollback vm@without").unwrap();
    ceph.run("rbd snap rm vm@without").unwrap();
    let own = log_in(&mut host, 3);
    assert!(has_gone_back(&mut host, own));
}

/// A host that may make room in the image "vm", which is as large as its disk.
fn host_after_the_commit(ceph: &Ceph) -> Host {
    ceph.create_image("vm", DISK_BYTES).unwrap();
    let (mut host, _) = host_on(&add(ceph, "vm"));
    host.may_make_room = true;
    host
}

#[test]
fn a_roll_back_that_changes_no_sampled_byte_is_noticed_whichever_snapshot_it_is_to() {
    let ceph = Ceph::start().unwrap();
    let mut host = host_after_the_commit(&ceph);
    ceph.run("rbd group create all").unwrap();
    ceph.run("rbd group image add all vm").unwrap();
    let mut own = log_in(&mut host, 1);
    // The first is from before the image had room.
    for (epoch, kind, snapshot) in
        [(2, "snap", "vm@a"), (3, "snap", "vm@b"), (4, "group snap", "all@c")]
    {
        host.run(own, write(0, 1, 8192)).unwrap();
        // A group's snapshot needs the lock for itself.
        stamp_under(&ceph, "vm", &mut host, own, 0);
        ceph.run(&format!("rbd {kind} create {snapshot}")).unwrap();
        own = log_in(&mut host, 2 * epoch);
        let snapshot_bytes = ceph.export("vm").unwrap().metadata().unwrap().len();
        let data = [[1; 4096], [2; 4096]].concat().into();
        host.run(own, ArrayOp::Write { offset: 0, data, durable: false }).unwrap();
        stamp_under(&ceph, "vm", &mut host, own, 1);
        assert!(
            ceph.export("vm").unwrap().metadata().unwrap().len() > snapshot_bytes,
            "{snapshot}"
        );

        ceph.run(&format!("rbd {kind} rollback {snapshot}")).unwrap();
        ceph.run(&format!("rbd {kind} rm {snapshot}")).unwrap();
        own = log_in(&mut host, 2 * epoch + 1);
        assert!(has_gone_back(&mut host, own), "{snapshot}");
        write_superblock(&mut host, own);
        assert!(!has_gone_back(&mut host, own), "{snapshot}");
    }
}

#[test]
fn half_a_roll_back_is_noticed_without_samples_and_its_lock_needs_no_operator() {
    let ceph = Ceph::start().unwrap();
    let mut host = host_after_the_commit(&ceph);
    stamp_under(&ceph, "vm", &mut host, token(1, 0), 1);
    let (mut host, rollback, _report) = begin_rollback_behind(&ceph, host);
    let is_cut = || ceph.export("vm").unwrap().metadata().unwrap().len() == 17 << 20;
    wait_until("its first step", is_cut).unwrap();
    let other = ceph.lock_holder("vm").unwrap().unwrap();
    drop(rollback);
    let own = log_in(&mut host, 2);
    assert!(has_gone_back(&mut host, own));
    assert!(ceph.blocklist().unwrap().contains_key(&other));
}

#[test]
fn snapshots_pass_for_no_roll_back_and_take_little_room() {
    let ceph = Ceph::start().unwrap();
    let mut host = host_after_the_commit(&ceph);
    for epoch in 1..=3 {
        let own = log_in(&mut host, epoch);
        assert!(epoch == 1 || !has_gone_back(&mut host, own));
        (0..2).for_each(|_| write_superblock(&mut host, own));
        ceph.run(&format!("rbd snap create vm@{epoch}")).unwrap();
    }
    let image = std::fs::read(ceph.export("vm").unwrap()).unwrap();
    assert_eq!(image.len() as u64, DISK_BYTES + (1 << 20) + 2 * 4096);
    assert_eq!(image.chunks(512).filter(|it| **it != [0; 512]).count(), 1);
}

#[test]
fn a_host_is_told_of_each_idle_image_whose_client_was_banned_for_anothers_sake() {
    let ceph = Ceph::start().unwrap();
    let volume = |n| {
        let uri = ceph.create_image(&format!("vm{n}"), DISK_BYTES).unwrap();
        tandem_protocol::Volume { uri, identity: None, journal_bytes: JOURNAL_BYTES }
    };
    let images: Vec<_> = (0..9).map(volume).collect();
    let (mut host, mut outdated) = host_on(&images[0]);
    // Every fourth is on the same client.
    images.iter().zip(0..).for_each(|(image, n)| host.at(image).fence(token(1, n)));
    host_on(&images[4]).0.fence(token(2, 0));
    for n in [0, 8] {
        outdated.wait_for(token(1, n));
    }
}
