//! Clones and journaled images, whose requests a full pool must not fail one by one.
#![allow(clippy::unwrap_used)]

mod common;

use common::images::{DISK_BYTES, add, host_on};
use common::{Host, token, write};
use tandem_cluster::harness::{Ceph, wait_until};
use tandem_protocol::{ArrayError, ArrayOp, HoleMap, Token, Volume};

const OBJECT_BYTES: u64 = 4 << 20;
const PARENTS_BYTE: u8 = 7;

fn clone_of_a_parent(ceph: &Ceph) -> Volume {
    let file = ceph.conf().with_file_name("parent");
    std::fs::write(file, vec![PARENTS_BYTE; DISK_BYTES as usize]).unwrap();
    for step in [
        "import parent parent",
        "snap create parent@s",
        "snap protect parent@s",
        "clone parent@s vm",
    ] {
        ceph.run(&format!("rbd {step}")).unwrap();
    }
    add(ceph, "vm")
}

/// Returns when the host's client knows that the pool is full. It writes only to Tandem's own journal.
fn fill_pool(ceph: &Ceph, host: &mut Host, own: Token) {
    ceph.set_full(true).unwrap();
    let mut offsets = (DISK_BYTES..).step_by(512);
    let is_refused =
        || host.run(own, write(offsets.next().unwrap(), 1, 512)) == Err(ArrayError::NoSpace);
    wait_until("a refusal", is_refused).unwrap();
}

#[test]
fn a_clone_keeps_its_parents_data_if_its_pool_gets_room_in_the_middle_of_a_write() {
    let ceph = Ceph::start().unwrap();
    let ((mut host, _), own) = (host_on(&clone_of_a_parent(&ceph)), token(1, 0));
    ceph.run("rbd snap create vm@backup").unwrap();
    host.fence(own);
    fill_pool(&ceph, &mut host, own);

    // The copy of the parent's object would pass, and the write itself would not.
    let hold = ceph.hold_data_after(OBJECT_BYTES + (512 << 10)).unwrap();
    let request = || write(0, 2, 1 << 20);
    let first = host.submit(own, request());
    wait_until("the write", || hold.has_data() || host.completed() > 0).unwrap();
    ceph.set_full(false).unwrap();
    drop(hold);
    assert_eq!(host.wait(first), Err(ArrayError::NoSpace));
    wait_until("room", || host.run(own, request()).is_ok()).unwrap();
    for (mib, byte) in [(0, 2), (1, PARENTS_BYTE), (3, PARENTS_BYTE)] {
        assert!(host.read(own, mib << 20, 1 << 20) == vec![byte; 1 << 20], "at {mib} MiB");
    }
}

#[test]
fn a_clone_on_a_full_pool_is_read_and_is_trimmed_and_written_once_there_is_room() {
    let ceph = Ceph::start().unwrap();
    let (mut host, mut outdated) = host_on(&clone_of_a_parent(&ceph));
    let [first, second, third] = [0, 1, 2].map(|connection| token(1, connection));
    host.fence(first);
    host.run(first, write(0, 1, 512)).unwrap();
    fill_pool(&ceph, &mut host, first);

    let through = ArrayOp::Write { offset: OBJECT_BYTES, data: vec![2; 512].into(), durable: true };
    assert_eq!(host.run(first, through.clone()), Err(ArrayError::NoSpace));
    let read = ArrayOp::Read { offset: OBJECT_BYTES, len: 512 };
    assert_eq!(host.run(first, read), Err(ArrayError::NoSpace), "that write may yet land");
    assert!(*host.read(first, 0, 512) == [1; 512]);

    let trim = ArrayOp::Zero { offset: 0, len: OBJECT_BYTES, unmap: true, durable: false };
    assert_eq!(host.run(first, trim.clone()), Err(ArrayError::NoSpace));
    host.release(first);
    host.fence(second);
    assert_eq!(host.run(second, trim.clone()), Err(ArrayError::NoSpace));
    assert!(*host.read(second, 0, 512) == [1; 512]);
    assert_eq!(host.run(second, through), Err(ArrayError::NoSpace));

    ceph.set_full(false).unwrap();
    outdated.wait_for(second);
    host.release(second);
    host.fence(third);
    host.run(third, trim).unwrap();
    assert_eq!(ceph.allocated_bytes("vm").unwrap(), 0);
    host.run(third, write(OBJECT_BYTES + 512, 3, 512)).unwrap();
    assert!(
        host.read(third, OBJECT_BYTES - 512, 1536)
            == [[0; 512], [PARENTS_BYTE; 512], [3; 512]].concat()
    );
}

/// librbd hands `command` to the lock's holder. One that a full pool refuses an object's copy, and not the
/// empty write after it, leaves that object as zeros.
fn is_copied_by_no_login_from_a_full_pool(ceph: &Ceph, volume: &Volume, command: &str) {
    let (mut host, mut outdated) = host_on(volume);
    let [before, first, second] = [0, 1, 2].map(|connection| token(1, connection));
    let has_parents_data = |host: &mut Host, own| {
        let mut objects = (0..DISK_BYTES).step_by(OBJECT_BYTES as usize);
        objects.all(|offset| *host.read(own, offset, 512) == [PARENTS_BYTE; 512])
    };
    host.fence(before);
    host.release(before);
    ceph.set_full(true).unwrap();
    host.fence(first);
    assert_eq!(ceph.lock_holder("vm").unwrap(), None);
    assert!(has_parents_data(&mut host, first));

    ceph.set_full(false).unwrap();
    ceph.run(command).unwrap();
    assert_eq!(ceph.lock_holder("vm").unwrap(), None);
    assert!(has_parents_data(&mut host, first));

    outdated.wait_for(first);
    host.release(first);
    host.fence(second);
    assert!(ceph.lock_holder("vm").unwrap().is_some());
    host.run(second, write(512, 2, 512)).unwrap();
    assert!(has_parents_data(&mut host, second));
}

#[test]
fn a_login_on_a_full_pool_is_given_no_flatten() {
    let ceph = Ceph::start().unwrap();
    let clone = clone_of_a_parent(&ceph);
    ceph.run("rbd snap create vm@backup").unwrap();
    is_copied_by_no_login_from_a_full_pool(&ceph, &clone, "rbd flatten vm");
}

#[test]
fn a_full_pool_fails_no_append_to_an_images_journal_and_holds_up_no_search_for_holes() {
    let ceph = Ceph::start().unwrap();
    let features = "--image-feature exclusive-lock,journaling";
    ceph.run(&format!("rbd create vm --size {DISK_BYTES}B {features}")).unwrap();
    let volume = add(&ceph, "vm");
    let ((mut host, _), own) = (host_on(&volume), token(1, 0));
    host.fence(own);
    fill_pool(&ceph, &mut host, own);
    assert_eq!(host.run(own, write(0, 1, 512)), Err(ArrayError::NoSpace));

    // A search for holes would first wait for that write.
    let holes = host.run(own, ArrayOp::Holes { offset: 0, len: DISK_BYTES }).unwrap();
    assert_eq!(HoleMap::decode(0..DISK_BYTES, &holes).holes().count(), 0);

    // After a failed append, librbd would fail every later write of this client.
    ceph.set_full(false).unwrap();
    let works = || match host.run(own, write(0, 2, 512)) {
        Err(ArrayError::NoSpace) => false,
        result => result.map(|_| true).unwrap(),
    };
    wait_until("room", works).unwrap();
    let (mut taker, _) = host_on(&volume);
    taker.fence(token(2, 0));
    assert!(*taker.read(token(2, 0), 0, 512) == [2; 512]);
}

#[test]
fn an_idle_clone_logs_in_again_on_a_full_pool_and_its_journaled_neighbours_need_not() {
    let ceph = Ceph::start().unwrap();
    let clone = clone_of_a_parent(&ceph);
    ceph.run("rbd snap create vm@backup").unwrap();
    let journaled = [0, 1, 2, 3].map(|n| {
        let features = "--image-feature layering,exclusive-lock,journaling";
        ceph.run(&format!("rbd clone parent@s vm{n} {features}")).unwrap();
        Volume { uri: ceph.uri(&format!("vm{n}")), identity: None, ..clone.clone() }
    });
    let (mut host, mut outdated) = host_on(&clone);
    journaled.iter().for_each(|image| host.at(image).fence(token(1, 0)));
    host.at(&clone).fence(token(2, 0));

    ceph.set_full(true).unwrap();
    outdated.wait_for(token(2, 0));
    host.release(token(2, 0));
    host.fence(token(2, 1));
    ceph.run("rbd snap rm vm@backup").unwrap();
    for image in &journaled {
        assert!(*host.at(image).read(token(1, 0), 0, 512) == [PARENTS_BYTE; 512]);
    }
}

/// The watch that an image's lock names, and all of its watches. Any program may break a lock whose watch has gone.
fn lock_and_watches(ceph: &Ceph, image: &str) -> (String, Vec<String>) {
    let numbers_after = |command: &str, word: &str| {
        let printed = ceph.run(&format!("rbd {command} {image}")).unwrap();
        let number = |it: &str| it.split_whitespace().next().unwrap().to_owned();
        printed.split(word).skip(1).map(number).collect::<Vec<_>>()
    };
    (numbers_after("lock ls", " auto ").concat(), numbers_after("status", "cookie="))
}

fn osd_with_the_header(ceph: &Ceph) -> &'static str {
    let objects = ceph.run("rados -p rbd ls").unwrap();
    let header = objects.lines().find(|it| it.starts_with("rbd_header.")).unwrap();
    // It ends like `acting ([2,0], p2)`.
    let place = ceph.run(&format!("ceph osd map rbd {header}")).unwrap();
    let primary = place.trim().trim_end_matches(')').rsplit_once('p').unwrap().1;
    Ceph::OSDS[primary.parse::<usize>().unwrap()]
}

#[test]
fn a_journaled_images_lock_stays_alive_if_its_osd_restarts_on_a_full_pool() {
    let mut ceph = Ceph::start().unwrap();
    let features = "--image-feature exclusive-lock,journaling";
    ceph.run(&format!("rbd create vm --size {DISK_BYTES}B {features}")).unwrap();
    let ((mut host, mut outdated), own) = (host_on(&add(&ceph, "vm")), token(1, 0));
    host.fence(own);
    let (first_watch, _) = lock_and_watches(&ceph, "vm");

    // Without a restart, the first login goes on.
    for is_full in [true, false, true] {
        ceph.set_full(is_full).unwrap();
        let is_spare = || lock_and_watches(&ceph, "vm").0 != first_watch;
        wait_until("the lock to name the other watch", || is_spare() == is_full).unwrap();
        if !is_full {
            wait_until("room", || host.run(own, write(0, 1, 512)).is_ok()).unwrap();
        }
    }
    // The other OSDs keep the pool full meanwhile.
    ceph.restart(osd_with_the_header(&ceph)).unwrap();
    let has_lapsed = || !lock_and_watches(&ceph, "vm").1.contains(&first_watch);
    wait_until("the first watch to lapse", has_lapsed).unwrap();
    let is_alive = || {
        let (named, watches) = lock_and_watches(&ceph, "vm");
        println!("the lock names {named}, of {watches:?}");
        watches.contains(&named)
    };
    wait_until("a lock that names a watch", is_alive).unwrap();

    // librbd's new watch may get the id of its first, and then no login is needed.
    ceph.set_full(false).unwrap();
    let mut must_log_in = false;
    let has_settled = || {
        must_log_in = outdated.has(own);
        must_log_in || lock_and_watches(&ceph, "vm").0 == first_watch
    };
    wait_until("the end of the spare watch", has_settled).unwrap();
    let next = if must_log_in { token(1, 1) } else { own };
    if must_log_in {
        host.release(own);
        host.fence(next);
    }
    wait_until("room", || host.run(next, write(512, 2, 512)).is_ok()).unwrap();
    assert!(host.read(next, 0, 1024) == [[1; 512], [2; 512]].concat());
}

/// Once an OSD has restarted on a full pool, it is too late to open one.
#[test]
fn a_journaled_image_has_its_spare_watch_before_its_pool_fills() {
    let ceph = Ceph::start().unwrap();
    ceph.create_image("vm", DISK_BYTES).unwrap();
    ceph.run("rbd feature enable vm journaling").unwrap();
    let (mut host, _) = host_on(&add(&ceph, "vm"));
    host.fence(token(1, 0));
    let owner = ceph.lock_holder("vm").unwrap().unwrap();
    assert_eq!(ceph.run("rbd status vm").unwrap().matches(&owner).count(), 2);
    ceph.run("rbd snap create vm@backup").unwrap();
    host.run(token(1, 0), write(0, 1, 512)).unwrap();
}
