//! A real Ceph, through the client. Starting one is slow, so each test tries several things.
#![allow(clippy::unwrap_used)]

mod common;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::process::Command;
use std::thread;
use std::time::Duration;

use common::{Array, Hold, Host, block_on, is_broken, token, write};
use tandem_array::{AdminError, ArrayAdmin, ClientOptions};
use tandem_cluster::harness::{Ceph, ceph, run_tool, wait_until};
use tandem_log::Epoch;
use tandem_protocol::{ArrayError, ArrayOp, JOURNAL_BYTES, Volume};

const DISK_BYTES: u64 = 32 << 20;

fn admin() -> ArrayAdmin {
    ArrayAdmin::new(ClientOptions::default())
}

/// Does what `disk add` does.
fn add(uri: &str) -> Result<Volume, AdminError> {
    let identity = Some(block_on(admin().inspect(&uri.parse()?))?.identity);
    let volume = Volume { uri: uri.into(), identity, journal_bytes: JOURNAL_BYTES };
    Ok(block_on(admin().adopt(&volume, DISK_BYTES, false))?.volume)
}

fn host_on(volume: &Volume) -> Host {
    let mut host = Host::on(volume.clone(), ClientOptions::default());
    host.disk_bytes = DISK_BYTES;
    host
}

struct Added<'a> {
    ceph: &'a Ceph,
    name: &'a str,
    volume: Volume,
}

impl<'a> Added<'a> {
    fn new(ceph: &'a Ceph, name: &'a str) -> Self {
        Self { ceph, name, volume: add(&ceph.create_image(name, DISK_BYTES).unwrap()).unwrap() }
    }
}

impl Array for Added<'_> {
    fn allocated_bytes(&self) -> u64 {
        self.ceph.allocated_bytes(self.name).unwrap()
    }

    fn host(&self) -> Host {
        host_on(&self.volume)
    }

    fn holdable_host(&self) -> (Host, impl Hold) {
        (self.host(), OpenConnections { ceph: self.ceph, hold: None.into() })
    }
}

/// Holds all that this process sends over the connections that it has by then.
struct OpenConnections<'a> {
    ceph: &'a Ceph,
    hold: RefCell<Option<ceph::Hold>>,
}

impl Hold for OpenConnections<'_> {
    fn allow(&self, bytes: usize) {
        let hold = || self.ceph.hold(&self.ceph.ports_of(std::process::id()).unwrap()).unwrap();
        self.hold.replace((bytes != usize::MAX).then(hold));
    }

    fn is_shut(&self) -> bool {
        self.hold.borrow().as_ref().is_some_and(ceph::Hold::has_data)
    }

    fn spare_new_connections(&self) {}
}

type Check = (&'static str, fn(&Added<'_>));

macro_rules! list {
    (=> $($check:ident)*) => {
        const CHECKS: &[Check] = &[
            $((stringify!($check), |image| common::contract::$check(image)),)*
            ("holes", |image| common::contract::what_was_never_written_is_a_hole(image)),
            ("in_flight", |image| common::contract::nothing_in_flight_lands_after_a_fence(image)),
        ];
    };
}

contract_tests!(by list,);

#[test]
fn it_keeps_the_contract_of_every_array() {
    let ceph = &Ceph::start().unwrap();
    let run_together = |checks: &[Check]| {
        thread::scope(|scope| {
            for (name, check) in checks {
                let thread = thread::Builder::new().name((*name).into());
                thread.spawn_scoped(scope, || check(&Added::new(ceph, name))).unwrap();
            }
        });
    };
    let holds_requests =
        |(name, _): &Check| name.contains("paused") || name.contains("never_answered");
    let (alone, together): (Vec<_>, Vec<_>) = CHECKS.iter().copied().partition(holds_requests);
    alone.chunks(1).for_each(run_together);
    run_together(&together);
}

#[test]
fn an_image_that_cannot_be_fenced_is_refused_and_nothing_changes() {
    let ceph = Ceph::start().unwrap();
    let uri = ceph.create_image("vm", DISK_BYTES).unwrap();
    let objects =
        || ceph.run("rados -p rbd ls").unwrap().lines().map(String::from).collect::<BTreeSet<_>>();
    let before = objects();
    let is_refused = |uri: &str, reason: &str| match add(uri) {
        Err(AdminError::Refused(said)) => assert!(said.contains(reason), "{said}"),
        other => panic!("not refused for {reason}: {other:?}"),
    };
    is_refused(&uri.replace("id=tandem", "id=no-blocklist"), "may not add to the blocklist");
    is_refused(&uri.replace("id=tandem", "id=nobody"), "key");
    is_refused(&uri.replace("ceph.conf", "none.conf"), "cannot read Ceph's configuration");
    is_refused(&uri.replace("rbd/vm", "rbd/none"), "cannot open the image");
    is_refused(&uri.replace("rbd/vm", "none/vm"), "cannot open the pool");
    ceph.run("rbd config image set vm rbd_cache true").unwrap();
    is_refused(&uri, "overrides rbd_cache");
    ceph.run("rbd config image set vm rbd_cache false").unwrap();
    assert_eq!(objects(), before);
    let plain =
        Volume { uri: uri.replace("id=tandem", "id=plain"), identity: None, journal_bytes: 0 };
    let warnings = block_on(admin().adopt(&plain, DISK_BYTES, false)).unwrap().warnings;
    assert!(warnings.concat().contains("may not remove entries"));
    let volume = add(&uri).unwrap();

    let mut host = host_on(&volume);
    host.fence(token(6, 2));
    is_refused(&uri, "it is open at");
    for _ in 0..2 {
        block_on(admin().give_back(&volume, Epoch(7), async { true })).unwrap();
    }
    assert_eq!(host.run(token(6, 2), ArrayOp::Probe), Err(ArrayError::Fenced));
    assert_eq!(block_on(admin().inspect(&uri.parse().unwrap())).unwrap().fence.epoch, Epoch(7));

    ceph.run("rbd rename vm old").unwrap();
    ceph.create_image("vm", DISK_BYTES).unwrap();
    let fence = host.run(token(8, 0), ArrayOp::Fence);
    assert!(matches!(fence, Err(ArrayError::WrongVolume { .. })), "{fence:?}");
}

#[test]
fn an_image_whose_data_pool_the_user_cannot_write_is_refused() {
    let ceph = Ceph::start().unwrap();
    ceph.run("ceph osd pool create data 8").unwrap();
    ceph.run(&format!("rbd create vm --size {DISK_BYTES}B --data-pool data")).unwrap();
    let refusal = add(&ceph.uri("vm")).unwrap_err().to_string();
    assert!(refusal.contains("cannot write to its data pool"), "{refusal}");
}

#[test]
fn only_a_client_that_has_not_let_go_is_blocklisted_and_only_until_an_hour_after_its_end() {
    let ceph = Ceph::start().unwrap();
    let image = Added::new(&ceph, "vm");
    let (mut first, mut second) = (image.host(), image.host());
    first.fence(token(1, 0));
    first.run(token(1, 0), write(0, 1, 512)).unwrap();
    first.release(token(1, 0));
    let fence = || {
        ceph.run("rados -p rbd ls")
            .unwrap()
            .lines()
            .find(|it| it.contains("fence"))
            .unwrap()
            .to_owned()
    };
    let record = || ceph.run(&format!("rados -p rbd getxattr {} tandem.fence", fence())).unwrap();
    wait_until("the first to let go", || record() == "TNDMRBD1 1 0").unwrap();
    second.fence(token(2, 0));
    second.run(token(2, 0), write(0, 2, 512)).unwrap();
    assert!(ceph.blocklist().unwrap().is_empty());

    first.fence(token(3, 0));
    first.run(token(3, 0), write(0, 3, 512)).unwrap();
    let (banned, expiry) = ceph.blocklist().unwrap().pop_first().unwrap();
    let list = ceph
        .run("rados -p rbd ls")
        .unwrap()
        .lines()
        .find(|it| it.contains("bans"))
        .unwrap()
        .to_owned();
    let notes = || ceph.run(&format!("rados -p rbd listxattr {list}")).unwrap().trim().to_owned();
    let mut epoch = 3;
    let mut fence_until = |done: &dyn Fn() -> bool| {
        let fence = || {
            first.release(token(epoch, 0));
            epoch += 1;
            first.fence(token(epoch, 0));
            done()
        };
        wait_until("a fence to collect", fence).unwrap();
    };
    (0..3).for_each(|_| fence_until(&|| true));
    assert!(notes().lines().any(|note| note == banned), "its client is alive");

    second.release(token(2, 0));
    fence_until(&|| notes().contains(&format!("{banned} ")));
    fence_until(&|| true);
    assert_eq!(ceph.blocklist().unwrap()[&banned], expiry);
    let mut backdate = Command::new("rados");
    backdate.arg("-c").arg(ceph.conf()).args([
        "-p",
        "rbd",
        "setxattr",
        &list,
        &format!("{banned} 1"),
        "x",
    ]);
    run_tool(&mut backdate).unwrap();
    fence_until(&|| !ceph.blocklist().unwrap().contains_key(&banned));
}

/// `rbd` bans the holder of librbd's lock for an hour when it breaks that lock.
#[test]
fn no_fence_relies_on_a_short_ban_that_another_program_has_made() {
    let ceph = Ceph::start().unwrap();
    let image = Added::new(&ceph, "vm");
    let objects = |kind| {
        ceph.run("rados -p rbd ls")
            .unwrap()
            .lines()
            .find(|it| it.contains(kind))
            .unwrap()
            .to_owned()
    };
    let mut hosts = [image.host(), image.host()];
    hosts[0].fence(token(1, 0));
    let fence = objects("fence");
    let ban_holder = || {
        let record = ceph.run(&format!("rados -p rbd getxattr {fence} tandem.fence")).unwrap();
        let holder = record.split(' ').nth(3).unwrap().to_owned();
        ceph.run(&format!("ceph osd blocklist add {holder} 3600")).unwrap();
        (ceph.blocklist().unwrap()[&holder], holder)
    };
    let is_refused = |host: &mut Host, own, reason: &str| match host.run(own, ArrayOp::Fence) {
        Err(ArrayError::Broken(said)) => assert!(said.contains(reason), "{said}"),
        other => panic!("not refused for {reason}: {other:?}"),
    };
    let (year, first) = ban_holder();
    hosts[1].fence(token(2, 0));
    assert!(ceph.blocklist().unwrap()[&first] > year + 5);

    // A user that may not remove the entry waits for its end.
    let (year, second) = ban_holder();
    let uri = image.volume.uri.replace("id=tandem", "id=plain");
    let mut plain = host_on(&Volume { uri, ..image.volume.clone() });
    is_refused(&mut plain, token(3, 0), &format!("ceph osd blocklist rm {second}"));

    // A taker that was paused as it replaced the entry may yet remove the new one.
    let mark = format!("tandem.prolonging,{second},h9,10.0.0.9:0/9");
    ceph.run(&format!("rados -p rbd setxattr {fence} {mark} x")).unwrap();
    is_refused(&mut hosts[0], token(4, 0), &format!("rmxattr {fence} {mark}"));
    ceph.run(&format!("rados -p rbd rmxattr {fence} {mark}")).unwrap();
    plain.fence(token(5, 0));
    assert!(ceph.blocklist().unwrap()[&second] > year + 5);
}

/// Each can remove the long entry that another has just added.
#[test]
fn takers_that_replace_one_short_ban_together_leave_no_mark() {
    const TAKERS: u64 = 4;
    let ceph = Ceph::start().unwrap();
    let image = Added::new(&ceph, "vm");
    for first in (1..).step_by(TAKERS as usize + 1).take(5) {
        let mut owner = image.host();
        owner.fence(token(first, 0));
        let objects = ceph.run("rados -p rbd ls").unwrap();
        let fence = objects.lines().find(|it| it.contains("fence")).unwrap();
        let record = ceph.run(&format!("rados -p rbd getxattr {fence} tandem.fence")).unwrap();
        let holder = record.split(' ').nth(3).unwrap();
        ceph.run(&format!("ceph osd blocklist add {holder} 3600")).unwrap();
        thread::scope(|scope| {
            for taker in 1..=TAKERS {
                let mut host = image.host();
                scope.spawn(move || {
                    thread::sleep(Duration::from_millis(300 * taker));
                    // One that finds another at work gives up, and would be tried again.
                    drop(host.run(token(first + taker, 0), ArrayOp::Fence));
                });
            }
        });
        let names = ceph.run(&format!("rados -p rbd listxattr {fence}")).unwrap();
        assert!(!names.contains("prolonging"), "{names}");
    }
}

/// A client's mark is played by hand, and its note on its machine's list is real.
#[test]
fn a_machine_removes_its_clients_mark_an_hour_after_that_client_has_ended() {
    let ceph = Ceph::start().unwrap();
    let image = Added::new(&ceph, "vm");
    let lines = |command: &str, with: &str| -> Vec<String> {
        let output = ceph.run(&format!("rados -p rbd {command}")).unwrap();
        output.lines().filter(|it| it.contains(with)).map(str::to_owned).collect()
    };
    let mut hosts = [image.host(), image.host(), image.host()];
    hosts[0].fence(token(1, 0));
    let fence = lines("ls", "fence").remove(0);
    let holder = || {
        let record = lines(&format!("getxattr {fence} tandem.fence"), "").remove(0);
        record.split(' ').nth(3).unwrap().to_owned()
    };
    ceph.run(&format!("ceph osd blocklist add {} 3600", holder())).unwrap();
    hosts[1].fence(token(2, 0));
    let (maker, list) = (holder(), lines("ls", "bans").remove(0));
    let notes = || lines(&format!("listxattr {list}"), &format!("{maker}+"));
    let note = notes().pop().expect("the taker has noted its mark");

    hosts[2].fence(token(3, 0));
    let mark = format!("tandem.prolonging,{},h,{maker}", holder());
    lines(&format!("setxattr {fence} {mark} x"), "");
    let ([taker, maker_host, _], mut connection) = (&mut hosts, 0);
    let mut take = || {
        connection += 1;
        taker.run(token(4, connection), ArrayOp::Fence).is_ok()
    };
    assert!(!take() && notes() == [note.clone()], "the mark's maker is alive");

    maker_host.release(token(2, 0));
    wait_until("its end to be noted", || !take() && notes() != [note.clone()]).unwrap();
    assert!(!take(), "what it has sent may still land");
    let mut backdate = Command::new("rados");
    backdate.arg("-c").arg(ceph.conf()).args(["-p", "rbd", "setxattr", &list]);
    run_tool(backdate.args([&format!("{note} 1"), "x"])).unwrap();
    wait_until("the mark to go", take).unwrap();
}

/// A placement group serves a request only once it has the map that the request was sent with.
#[test]
fn a_fence_brings_its_ban_to_every_placement_group_that_can_hold_the_image() {
    let mut ceph = Ceph::start().unwrap();
    // Each OSD is to list the requests that it has served.
    let config = std::fs::read_to_string(ceph.conf()).unwrap();
    let more = "admin_socket = $name.asok\nosd_op_history_size = 10000\n";
    std::fs::write(ceph.conf(), config + more).unwrap();
    Ceph::OSDS.into_iter().for_each(|osd| ceph.restart(osd).unwrap());
    let mut caps = Command::new("ceph");
    caps.arg("-c").arg(ceph.conf()).args(["auth", "caps", "client.plain", "mon", "profile rbd"]);
    caps.args(["osd", "profile rbd pool=rbd namespace=ns, profile rbd pool=data namespace=ns"]);
    run_tool(&mut caps).unwrap();
    ceph.run("ceph osd pool create data 21").unwrap();
    ceph.run("rbd namespace create rbd/ns").unwrap();
    ceph.run(&format!("rbd create rbd/ns/vm --size {DISK_BYTES}B --data-pool data")).unwrap();
    let volume = add(&ceph.uri("ns/vm").replace("id=tandem", "id=plain")).unwrap();

    let (mut first, mut second) = (host_on(&volume), host_on(&volume));
    first.fence(token(1, 0));
    first.run(token(1, 0), write(0, 1, 512)).unwrap();
    let map = ceph.run("ceph osd dump").unwrap();
    let before_ban: u64 = map.split_whitespace().nth(1).unwrap().parse().unwrap();
    second.fence(token(2, 0));

    // `osd_op(CLIENT GROUP ... eEPOCH)`
    let group_with_ban = |line: &str| {
        let (request, _) = line.split_once("\"osd_op(")?.1.rsplit_once(')')?;
        let epoch: u64 = request.rsplit_once(" e")?.1.parse().ok()?;
        request.split(' ').nth(1).filter(|_| epoch > before_ban).map(String::from)
    };
    let has_reached_all = || {
        let ask = |osd| ceph.run(&format!("ceph daemon ./{osd}.asok dump_historic_ops")).unwrap();
        let served = Ceph::OSDS.map(ask).concat();
        served.lines().filter_map(group_with_ban).collect::<BTreeSet<_>>().len() == 16 + 21
    };
    wait_until("the OSDs to show a request to each group", has_reached_all).unwrap();
}

#[test]
fn the_journal_is_not_in_the_image_and_a_full_pool_says_so_and_takes_trims() {
    let ceph = Ceph::start().unwrap();
    let image = Added::new(&ceph, "vm");
    let (mut host, first) = (image.host(), token(1, 0));
    host.fence(first);
    // Across the disk's end, and across two of the journal's objects.
    for edge in [DISK_BYTES, DISK_BYTES + (4 << 20)] {
        host.run(first, write(edge - 512, 1, 1024)).unwrap();
        assert!(
            host.read(first, edge - 1024, 2048)
                == [[0; 512], [1; 512], [1; 512], [0; 512]].concat()
        );
    }
    assert!(is_broken(&host.run(first, write(DISK_BYTES + JOURNAL_BYTES, 1, 512))));
    let exported = std::fs::read(ceph.export("vm").unwrap()).unwrap();
    assert!(exported.len() as u64 == DISK_BYTES && exported.ends_with(&[1; 512]));

    for ratio in ["nearfull", "backfillfull", "full"] {
        ceph.run(&format!("ceph osd set-{ratio}-ratio 0.0001")).unwrap();
    }
    let mut offsets = (0..DISK_BYTES).step_by(512);
    let mut grow = || host.run(first, write(offsets.next().unwrap(), 2, 512));
    wait_until("the pool to be full", || grow() == Err(ArrayError::NoSpace)).unwrap();
    host.release(first);
    host.fence(token(1, 1));
    let trim = ArrayOp::Zero { offset: 0, len: DISK_BYTES, unmap: true, durable: true };
    host.run(token(1, 1), trim).unwrap();
    assert_eq!(image.allocated_bytes(), 0);
}

#[test]
fn a_journaled_image_takes_writes_again_once_its_full_pool_has_room() {
    let ceph = Ceph::start().unwrap();
    let features = "--image-feature exclusive-lock,journaling";
    ceph.run(&format!("rbd create vm --size {DISK_BYTES}B {features}")).unwrap();
    let (mut host, first) = (host_on(&add(&ceph.uri("vm")).unwrap()), token(1, 0));
    host.fence(first);
    host.run(first, write(0, 1, 512)).unwrap();

    for ratio in ["nearfull", "backfillfull", "full"] {
        ceph.run(&format!("ceph osd set-{ratio}-ratio 0.0001")).unwrap();
    }
    let grow = |host: &mut Host, token| host.run(token, write(DISK_BYTES / 2, 2, 512));
    wait_until("the pool to be full", || grow(&mut host, first) == Err(ArrayError::NoSpace))
        .unwrap();
    // While it is full, the client is kept, even once it is old enough to be suspected.
    thread::sleep(Duration::from_secs(11));
    assert_eq!(grow(&mut host, first), Err(ArrayError::NoSpace));
    assert!(*host.read(first, 0, 512) == [1; 512]);

    for (ratio, value) in [("full", 0.99), ("backfillfull", 0.98), ("nearfull", 0.97)] {
        ceph.run(&format!("ceph osd set-{ratio}-ratio {value}")).unwrap();
    }
    let mut connection = 0;
    let works = || {
        let result = grow(&mut host, token(1, connection));
        if is_broken(&result) {
            host.release(token(1, connection));
            connection += 1;
            host.fence(token(1, connection));
        }
        result.is_ok()
    };
    wait_until("a write to succeed", works).unwrap();
    assert!(*host.read(token(1, connection), DISK_BYTES / 2, 512) == [2; 512]);
}

fn image_bytes(volume: &Volume) -> u64 {
    block_on(admin().inspect(&volume.uri.parse().unwrap())).unwrap().size_bytes
}

fn grow(size_bytes: u64) -> ArrayOp {
    ArrayOp::Grow { size_bytes, offset: DISK_BYTES, len: size_bytes - DISK_BYTES }
}

/// One image has librbd's exclusive lock, and the other has not.
fn two_images(ceph: &Ceph) -> [(&'static str, Volume); 2] {
    [("plain", "layering"), ("locked", "exclusive-lock")].map(|(name, features)| {
        ceph.run(&format!("rbd create {name} --size {DISK_BYTES}B --image-feature {features}"))
            .unwrap();
        (name, add(&ceph.uri(name)).unwrap())
    })
}

#[test]
fn an_image_that_several_owners_grow_at_once_ends_at_the_last_ones_size() {
    const GROWERS: u64 = 4;
    let ceph = Ceph::start().unwrap();
    for (name, volume) in &two_images(&ceph) {
        for round in 0..10 {
            let number = |grower| round * GROWERS + grower;
            let size_bytes = |grower| DISK_BYTES + (number(grower) << 20);
            thread::scope(|scope| {
                for grower in (1..=GROWERS).rev() {
                    scope.spawn(move || {
                        let (mut host, own) = (host_on(volume), token(number(grower), 0));
                        let fenced = host.run(own, ArrayOp::Fence);
                        let grown = fenced.and_then(|_| host.run(own, grow(size_bytes(grower))));
                        assert!(grown.is_ok() || grower < GROWERS, "{grown:?}");
                    });
                }
            });
            assert_eq!(image_bytes(volume), size_bytes(GROWERS), "{name} has shrunk");
        }
    }
}

#[test]
fn an_image_that_several_commands_restore_at_once_ends_at_the_largest_size() {
    const GROWERS: u64 = 4;
    let ceph = Ceph::start().unwrap();
    for (name, volume) in &two_images(&ceph) {
        for round in 0..10 {
            let size_bytes = |grower| DISK_BYTES + ((round * GROWERS + grower) << 20);
            thread::scope(|scope| {
                for size_bytes in (1..=GROWERS).rev().map(size_bytes) {
                    let restore = move || block_on(admin().check_size(volume, size_bytes, true));
                    // A command tries again if another has shut it out.
                    let is_done = move || match restore() {
                        Err(AdminError::Unreachable { .. }) => false,
                        result => result.map(|()| true).unwrap(),
                    };
                    scope.spawn(move || wait_until("a turn", is_done).unwrap());
                }
            });
            assert_eq!(image_bytes(volume), size_bytes(GROWERS), "{name} has shrunk");
        }
    }
}
