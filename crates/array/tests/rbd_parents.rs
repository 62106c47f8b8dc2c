//! Images that read through another: clones, and images in `rbd migration`.
#![allow(clippy::unwrap_used)]

mod common;

use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::process::{Child, Command, Stdio};

use common::images::{DISK_BYTES, add, host_on};
use common::{Host, block_on, token, write};
use rustix::process::{Pid, Signal, kill_process};
use tandem_array::{ArrayAdmin, ClientOptions};
use tandem_cluster::harness::{Ceph, wait_until};
use tandem_protocol::{ArrayError, ArrayOp, HoleMap, JOURNAL_BYTES, Token, Volume};

const MIB: u64 = 1 << 20;
/// The file has sevens in this MiB, and zeros elsewhere.
const DATA_AT: u64 = 5 * MIB;

fn rbd(ceph: &Ceph, steps: &[&str]) {
    steps.iter().for_each(|step| drop(ceph.run(&format!("rbd {step}")).unwrap()));
}

/// Makes the file `source`, and returns the step that begins to import it as an image.
fn write_source(ceph: &Ceph, image: &str) -> String {
    let path = ceph.conf().with_file_name("source");
    let file = std::fs::File::create(&path).unwrap();
    file.set_len(DISK_BYTES).and_then(|()| file.write_all_at(&[7; 1 << 20], DATA_AT)).unwrap();
    let spec = format!(r#"{{"type":"raw","stream":{{"type":"file","file_path":{path:?}}}}}"#);
    format!("migration prepare --import-only --source-spec {spec} {image}")
}

/// A volume as a release that refused nothing has added it.
fn unchecked(ceph: &Ceph, name: &str) -> Volume {
    Volume { uri: ceph.uri(name), identity: None, journal_bytes: JOURNAL_BYTES }
}

/// Limits Tandem's user to these pools.
fn allow(ceph: &Ceph, pools: &[&str]) {
    let osd = Vec::from_iter(pools.iter().map(|it| format!("profile rbd pool={it}")));
    let mut command = Command::new("ceph");
    command.arg("-c").arg(ceph.conf()).args(["auth", "caps", "client.tandem"]);
    assert!(
        command.args(["mon", "profile rbd", "osd", &osd.join(", ")]).status().unwrap().success()
    );
}

fn is_refused(ceph: &Ceph, name: &str) -> bool {
    let admin = ArrayAdmin::new(ClientOptions::default());
    let adopted = block_on(admin.adopt(&unchecked(ceph, name), DISK_BYTES, false));
    adopted
        .err()
        .inspect(|it| assert!(it.to_string().contains("migration commit"), "{it}"))
        .is_some()
}

fn is_hole(host: &mut Host, own: Token, offset: u64) -> Result<bool, ArrayError> {
    let answer = host.run(own, ArrayOp::Holes { offset: 0, len: DISK_BYTES })?;
    Ok(HoleMap::decode(0..DISK_BYTES, &answer).holes().any(|it| it.contains(&offset)))
}

#[test]
fn a_clone_has_holes_only_where_every_parent_is_seen_to_have_them() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    ceph.run("ceph osd pool create golden-data 4").unwrap();
    allow(&ceph, &["rbd", "golden-data"]);
    rbd(&ceph, &["pool init golden-data", "import --data-pool golden-data source golden"]);
    // The parents are read as their snapshots have them, even from the trash.
    for (parent, child) in [("golden", "middle"), ("middle", "vm")] {
        clone(&ceph, parent, child);
    }
    rbd(&ceph, &["resize --allow-shrink --size 1M golden", "snap rm golden@s", "trash mv golden"]);
    let volume = add(&ceph, "vm");
    let ((mut host, _), own) = (host_on(&volume), token(1, 0));
    host.fence(own);
    host.run(own, write(13 * MIB, 1, 512)).unwrap();
    for (offset, expected) in [(0, true), (DATA_AT, false), (9 * MIB, true), (13 * MIB, false)] {
        assert_eq!(is_hole(&mut host, own, offset), Ok(expected), "at {offset}");
    }
    drop(host);

    allow(&ceph, &["rbd"]);
    let ((mut host, _), own) = (host_on(&volume), token(2, 0));
    host.fence(own);
    assert_ne!(is_hole(&mut host, own, DATA_AT), Ok(true));
}

#[test]
fn no_disk_is_added_on_a_migrating_image_or_on_its_clones_until_the_commit() {
    let ceph = Ceph::start().unwrap();
    rbd(&ceph, &[&write_source(&ceph, "imported"), "import source old"]);
    for (parent, child) in [("imported", "child"), ("child", "grandchild"), ("old", "follower")] {
        clone(&ceph, parent, child);
    }
    rbd(&ceph, &["migration prepare old moved"]);
    let all = ["imported", "child", "grandchild", "moved", "follower"];
    assert_eq!(all.map(|it| is_refused(&ceph, it)), [true; 5]);

    // A clone that is a disk already goes on, since nothing that it asks of its parent makes librbd abort.
    for name in ["grandchild", "follower"] {
        let ((mut host, _), own) = (host_on(&unchecked(&ceph, name)), token(1, 0));
        host.fence(own);
        host.run(own, write(DATA_AT, 1, 512)).unwrap();
        assert_ne!(is_hole(&mut host, own, DATA_AT + MIB / 2), Ok(true));
        assert!(host.read(own, DATA_AT, 1024) == [[1; 512], [7; 512]].concat());
    }
    for name in ["imported", "moved"] {
        rbd(
            &ceph,
            &[&format!("migration execute {name}"), &format!("migration commit --force {name}")],
        );
    }
    assert_eq!(["imported", "child", "moved"].map(|it| is_refused(&ceph, it)), [false; 3]);
}

/// Logs in to the migrating image `vm`, and checks that it can be read, and that only its journal takes writes.
fn is_only_read(ceph: &Ceph, host: &mut Host, own: Token) {
    host.fence(own);
    assert_eq!(ceph.lock_holder("vm").unwrap(), None);
    let trim = ArrayOp::Zero { offset: DATA_AT, len: MIB, unmap: true, durable: false };
    for request in [write(DATA_AT, 1, 512), trim] {
        let refusal = host.run(own, request);
        assert!(matches!(&refusal, Err(ArrayError::Rejected(it)) if it.contains("rbd migration")));
    }
    host.run(own, write(DISK_BYTES, 1, 512)).unwrap();
    assert!(*host.read(own, DATA_AT, 512) == [7; 512]);
    assert_eq!(is_hole(host, own, DATA_AT), Ok(false));
}

#[test]
fn a_disk_on_an_imported_image_is_read_and_is_written_again_after_the_commit() {
    let ceph = Ceph::start().unwrap();
    rbd(&ceph, &[&write_source(&ceph, "vm"), "snap create vm@s"]);
    let (mut host, mut outdated) = host_on(&unchecked(&ceph, "vm"));
    let [first, second] = [0, 1].map(|connection| token(1, connection));
    is_only_read(&ceph, &mut host, first);
    assert!(ceph.run("rbd migration abort vm").is_err());
    rbd(&ceph, &["migration execute vm"]);
    assert!(*host.read(first, DATA_AT, 512) == [7; 512] && !outdated.has(first));

    rbd(&ceph, &["migration commit vm"]);
    outdated.wait_for(first);
    host.release(first);
    host.fence(second);
    host.run(second, write(DATA_AT, 1, 512)).unwrap();
    assert!(host.read(second, DATA_AT, 1024) == [[1; 512], [7; 512]].concat());
}

#[test]
fn a_migrating_image_whose_snapshot_was_deleted_is_still_read() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    rbd(
        &ceph,
        &["import source old", "snap create old@s", "migration prepare old vm", "snap rm vm@s"],
    );
    is_only_read(&ceph, &mut host_on(&unchecked(&ceph, "vm")).0, token(1, 0));
}

/// A login to `vm` is open while `steps` change its parents. It must never read or copy anything but their data.
fn outlives(ceph: &Ceph, steps: &[&str]) {
    outlives_change(ceph, |_, _| rbd(ceph, steps));
}

/// What `change` returns is dropped before the next login.
fn outlives_change<T>(ceph: &Ceph, change: impl FnOnce(&mut Host, Token) -> T) {
    let (mut host, mut outdated) = host_on(&unchecked(ceph, "vm"));
    let [first, second] = [0, 1].map(|connection| token(1, connection));
    host.fence(first);
    host.read(first, 0, 512);
    let under_way = change(&mut host, first);
    for request in [ArrayOp::Read { offset: DATA_AT, len: 512 }, write(DATA_AT, 1, 512)] {
        assert!(matches!(host.run(first, request), Err(ArrayError::Broken(_))));
    }
    outdated.wait_for(first);
    drop(under_way);
    host.release(first);
    host.fence(second);
    host.run(second, write(DATA_AT, 1, 512)).unwrap();
    assert!(host.read(second, DATA_AT, 1024) == [[1; 512], [7; 512]].concat());
}

fn clone(ceph: &Ceph, parent: &str, child: &str) {
    let clone = format!("clone --rbd-default-clone-format 2 {parent}@s {child}");
    rbd(ceph, &[&format!("snap create {parent}@s"), &clone]);
}

#[test]
fn a_login_ends_when_its_parent_is_flattened_and_the_snapshot_behind_that_is_deleted() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    rbd(&ceph, &["import source golden"]);
    clone(&ceph, "golden", "middle");
    clone(&ceph, "middle", "vm");
    outlives(&ceph, &["flatten middle", "snap rm golden@s"]);
}

/// An `rbd flatten` that has asked the monitors to drop the data of the snapshot behind its image. It finishes when
/// this is dropped.
struct PausedFlatten(Child);

impl PausedFlatten {
    fn of(ceph: &Ceph, name: &str) -> Self {
        let mut command = Command::new("rbd");
        command.arg("-c").arg(ceph.conf()).args(["flatten", "--no-progress", name]);
        command.args(["--debug-rbd=5", "--log-to-stderr=true"]).stderr(Stdio::piped());
        let mut flatten = Self(command.spawn().unwrap());
        let mut log = BufReader::new(flatten.0.stderr.as_mut().unwrap()).split(b'\n');
        assert!(log.any(|it| String::from_utf8_lossy(&it.unwrap()).contains(" release_snap_id")));
        kill_process(Pid::from_child(&flatten.0), Signal::STOP).unwrap();
        flatten
    }
}

impl Drop for PausedFlatten {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::CONT).unwrap();
        std::io::copy(self.0.stderr.as_mut().unwrap(), &mut std::io::sink()).unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn a_login_ends_when_its_parents_flatten_pauses_in_deleting_the_snapshot_behind_it() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    rbd(&ceph, &["import source golden"]);
    clone(&ceph, "golden", "middle");
    clone(&ceph, "middle", "vm");
    outlives_change(&ceph, |host, own| {
        // Neither another clone nor the trash threatens a snapshot that `middle` still needs.
        rbd(&ceph, &["clone --rbd-default-clone-format 2 golden@s other", "snap rm golden@s"]);
        assert!(*host.read(own, DATA_AT, 512) == [7; 512]);
        rbd(&ceph, &["rm other"]);
        PausedFlatten::of(&ceph, "middle")
    });
}

#[test]
fn no_login_reads_through_a_snapshot_that_is_going_and_has_a_parent() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    rbd(&ceph, &["import source base"]);
    for (parent, child) in [("base", "golden"), ("golden", "middle"), ("middle", "vm")] {
        clone(&ceph, parent, child);
    }
    rbd(&ceph, &["snap rm golden@s"]);
    let (mut host, _) = host_on(&unchecked(&ceph, "vm"));
    let [first, second] = [0, 1].map(|connection| token(1, connection));
    let flatten = PausedFlatten::of(&ceph, "middle");
    let login = host.run(first, ArrayOp::Fence);
    // On a busy machine, the flatten can have finished before its pause.
    let has_finished = ceph.run("rbd info middle").is_ok_and(|it| !it.contains("parent:"));
    assert!(has_finished || matches!(login, Err(ArrayError::Broken(_))));
    drop(flatten);
    host.release(first);
    host.fence(second);
    assert!(*host.read(second, DATA_AT, 512) == [7; 512]);
}

#[test]
fn a_login_ends_when_its_parents_migration_begins_or_ends() {
    for has_begun in [true, false] {
        let ceph = Ceph::start().unwrap();
        write_source(&ceph, "");
        rbd(&ceph, &["import source old"]);
        clone(&ceph, "old", "vm");
        let steps =
            ["migration prepare old new", "migration execute new", "migration commit --force new"];
        let (before, meanwhile) = steps.split_at(has_begun.into());
        rbd(&ceph, before);
        outlives(&ceph, meanwhile);
    }
}

#[test]
fn a_login_outlasts_the_flatten_of_its_own_image() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    rbd(&ceph, &["import source golden"]);
    clone(&ceph, "golden", "vm");
    let ((mut host, _), own) = (host_on(&add(&ceph, "vm")), token(1, 0));
    host.fence(own);
    rbd(&ceph, &["flatten vm", "snap rm golden@s", "rm golden"]);
    assert!(*host.read(own, DATA_AT, 512) == [7; 512]);
}

#[test]
fn a_write_that_stalls_while_its_grandparent_goes_copies_nothing_wrong() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    ceph.run("ceph osd pool create own 1").unwrap();
    allow(&ceph, &["rbd", "own"]);
    rbd(&ceph, &["pool init own", "import source golden"]);
    clone(&ceph, "golden", "middle");
    // Without an object map, librbd reads the parent only once the write has found no object.
    let features = "--image-feature layering,exclusive-lock --rbd-default-clone-format 2";
    rbd(&ceph, &["snap create middle@s", &format!("clone --data-pool own {features} middle@s vm")]);
    let (mut host, _) = host_on(&add(&ceph, "vm"));
    let [first, second] = [0, 1].map(|connection| token(1, connection));
    host.fence(first);
    stall_own_pool(&ceph);
    let stalled = host.submit(first, write(DATA_AT, 1, 512));
    rbd(&ceph, &["flatten middle", "snap rm golden@s", "rm golden"]);
    ceph.run("ceph osd pool set own min_size 1").unwrap();
    drop(host.wait(stalled));
    host.release(first);
    host.fence(second);
    assert!(*host.read(second, DATA_AT + MIB / 2, 512) == [7; 512]);
}

#[test]
fn first_writes_and_trims_of_a_clone_of_a_clone_keep_the_rest_of_their_objects() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    rbd(&ceph, &["import source golden"]);
    clone(&ceph, "golden", "middle");
    clone(&ceph, "middle", "plain");
    let stripes =
        "--object-size 1M --stripe-unit 64K --stripe-count 3 --rbd-default-clone-format 2";
    rbd(&ceph, &[&format!("clone {stripes} middle@s striped"), "snap create plain@before"]);
    for name in ["plain", "striped"] {
        let (mut host, _) = host_on(&add(&ceph, name));
        let mut expected = std::fs::read(ceph.conf().with_file_name("source")).unwrap();
        // The second login finds the objects that the first has copied.
        for round in 0..2 {
            let own = token(1, round);
            host.fence(own);
            let mut sent = Vec::new();
            for offset in (0..DISK_BYTES).step_by(384 << 10).map(|it| it + 1024 * round) {
                sent.push(host.submit(own, write(offset, 1, 512)));
                expected[offset as usize..][..512].fill(1);
                let offset = offset + 4096;
                sent.push(
                    host.submit(
                        own,
                        ArrayOp::Zero { offset, len: 512, unmap: true, durable: false },
                    ),
                );
                expected[offset as usize..][..512].fill(0);
            }
            sent.into_iter().for_each(|op| drop(host.wait(op).unwrap()));
            host.release(own);
        }
        assert!(
            std::fs::read(ceph.export(name).unwrap()).unwrap().starts_with(&expected),
            "{name}"
        );
    }
}

const OVERWRITE_GOLDEN: &str = "bench --io-type write --io-size 1M --io-total 16M golden";

/// `golden` is full of sevens, and `middle` is its clone. `vm` is a clone of that, with its data in the pool `own`.
fn chain_of_sevens(object_size: &str, features: &str) -> Ceph {
    let ceph = Ceph::start().unwrap();
    std::fs::write(ceph.conf().with_file_name("source"), vec![7; DISK_BYTES as usize]).unwrap();
    ceph.run("ceph osd pool create own 1").unwrap();
    allow(&ceph, &["rbd", "own"]);
    rbd(&ceph, &["pool init own", "import source golden"]);
    clone(&ceph, "golden", "middle");
    let layout =
        format!("--object-size {object_size} --stripe-unit {object_size} --stripe-count 1");
    let options =
        format!("--data-pool own --rbd-default-clone-format 2 --image-feature {features}");
    rbd(&ceph, &["snap create middle@s", &format!("clone {layout} {options} middle@s vm")]);
    ceph
}

fn wrong_bytes(ceph: &Ceph, image: &str) -> usize {
    let data = std::fs::read(ceph.export(image).unwrap()).unwrap();
    data[..DISK_BYTES as usize].iter().filter(|it| **it != 7).count()
}

#[test]
fn a_write_that_stalls_while_its_grandparent_goes_copies_nothing_wrong_into_a_snapshot() {
    let ceph = chain_of_sevens("1M", "layering,exclusive-lock");
    let volume = add(&ceph, "vm");
    rbd(&ceph, &["snap create vm@before"]);
    let ((mut host, _), own) = (host_on(&volume), token(1, 0));
    host.fence(own);
    host.run(own, write(0, 1, 512)).unwrap();
    stall_own_pool(&ceph);
    let stalled = host.submit(own, write(4 * MIB, 1, 1 << 20));
    // librbd copies no zeros into a snapshot, so only later data can show.
    rbd(&ceph, &["flatten middle", "snap rm golden@s", OVERWRITE_GOLDEN]);
    ceph.run("ceph osd pool set own min_size 1").unwrap();
    drop(host.wait(stalled));
    host.release(own);
    assert_eq!(wrong_bytes(&ceph, "vm@before"), 0);
}

#[test]
fn the_snapshot_of_a_clone_of_a_clone_keeps_what_writes_and_trims_replace() {
    let ceph = Ceph::start().unwrap();
    let mut source = Vec::from_iter((0..DISK_BYTES).map(|it| (it / 4096 % 251) as u8));
    source[4 << 20..9 << 20].fill(0);
    std::fs::write(ceph.conf().with_file_name("source"), &source).unwrap();
    rbd(&ceph, &["import source golden"]);
    clone(&ceph, "golden", "middle");
    clone(&ceph, "middle", "plain");
    let stripes =
        "--object-size 1M --stripe-unit 64K --stripe-count 3 --rbd-default-clone-format 2";
    rbd(&ceph, &[&format!("clone {stripes} middle@s striped")]);
    let mut expected = source.clone();
    expected[1 << 20..13 << 20].fill(0);
    expected[5 << 20..][..512].fill(1);
    expected[15 << 20..][..512].fill(1);
    for name in ["plain", "striped"] {
        let ((mut host, _), own) = (host_on(&add(&ceph, name)), token(1, 0));
        host.fence(own);
        rbd(&ceph, &[&format!("snap create {name}@before")]);
        let trim = ArrayOp::Zero { offset: MIB, len: 12 * MIB, unmap: true, durable: false };
        for request in [trim, write(5 * MIB, 1, 512), write(15 * MIB, 1, 512)] {
            host.run(own, request).unwrap();
        }
        host.release(own);
        let has = |image: &str, data| {
            std::fs::read(ceph.export(image).unwrap()).unwrap().starts_with(data)
        };
        for _ in 0..2 {
            assert!(has(name, &expected) && has(&format!("{name}@before"), &source), "{name}");
            ceph.run(&format!("rbd flatten {name}")).ok();
        }
    }
}

#[test]
fn copies_of_zeros_leave_the_object_maps_of_a_clone_and_its_snapshots_right() {
    let ceph = Ceph::start().unwrap();
    write_source(&ceph, "");
    rbd(&ceph, &["import source golden"]);
    clone(&ceph, "golden", "middle");
    clone(&ceph, "middle", "plain");
    let stripes =
        "--object-size 1M --stripe-unit 64K --stripe-count 3 --rbd-default-clone-format 2";
    rbd(&ceph, &[&format!("clone {stripes} middle@s striped")]);
    for name in ["plain", "striped"] {
        // The cut leaves only one object of a striped set with a parent.
        let cut = format!("resize --allow-shrink --size {}B {name}", 12 * MIB + 4096);
        let grow = format!("resize --size {DISK_BYTES}B {name}");
        let [whole, after] = ["whole", "cut"].map(|it| format!("snap create {name}@{it}"));
        rbd(&ceph, &[&whole, &cut, &grow, &after]);
        let ((mut host, _), own) = (host_on(&add(&ceph, name)), token(1, 0));
        host.fence(own);
        for offset in [0, DATA_AT, 12 * MIB] {
            host.run(own, write(offset, 1, 512)).unwrap();
        }
        host.release(own);
        for image in ["@whole", "@cut", ""].map(|it| format!("{name}{it}")) {
            rbd(&ceph, &[&format!("object-map check {image}")]);
            let info = ceph.run(&format!("rbd info {image}")).unwrap();
            assert!(info.contains("object-map") && !info.contains("invalid"), "{image}: {info}");
        }
    }
}

/// `rbd flatten` does the same by itself, with no host logged in.
#[test]
fn still_open_a_clone_that_is_flattened_along_with_its_parent_gets_wrong_data() {
    let ceph = chain_of_sevens("64K", "layering,exclusive-lock,object-map");
    let ((mut host, _), own) = (host_on(&add(&ceph, "vm")), token(1, 0));
    host.fence(own);
    rbd(&ceph, &[OVERWRITE_GOLDEN, "snap rm golden@s"]);
    stall_own_pool(&ceph);
    std::thread::scope(|scope| {
        let mut flatten = Command::new("rbd");
        flatten.arg("-c").arg(ceph.conf()).args(["flatten", "--no-progress", "vm"]);
        scope.spawn(move || assert!(flatten.status().unwrap().success()));
        rbd(&ceph, &["flatten middle"]);
        ceph.run("ceph osd pool set own min_size 1").unwrap();
    });
    assert_ne!(wrong_bytes(&ceph, "vm"), 0, "the bug is fixed");
}

/// The pool takes no request while it needs more copies than there are OSDs.
fn stall_own_pool(ceph: &Ceph) {
    for setting in ["size 4", "min_size 4"] {
        ceph.run(&format!("ceph osd pool set own {setting}")).unwrap();
    }
    wait_until("the stall", || ceph.run("timeout 3 rados -p own ls").is_err()).unwrap();
}
