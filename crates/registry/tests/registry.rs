//! The registry against a real etcd that is killed, paused and compacted.
#![allow(clippy::unwrap_used)]

mod etcd;

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use etcd::{Etcd, answered, in_time, registry_at};
use futures_util::FutureExt;
use futures_util::future::join_all;
use serde_json::{Value, json};
use tandem_cluster::harness::{Cable, CableFault, FileMode};
use tandem_log::{ClusterId, DiskId, FlashId, HostId, Seq};
use tandem_protocol::recovery::{Precondition, Rewrite};
use tandem_protocol::{
    Attachment, DiskSpec, Entry, Era, FORMATS, Generation, Haste, Holder, Incarnation, RegistryOp,
    RegistryReply, Release, Revision, Stored, Versions, Volume, VolumeId,
};
use tandem_registry::{
    BoundPort, Disk, Error, Fleet, HostRecord, Insertion, Label, Registry, Run, Watches,
};
use tokio::sync::watch;

fn host(name: &str) -> HostId {
    name.parse().unwrap()
}

fn entry(id: u64, name: &str, volume: &str) -> Entry {
    Entry::new(DiskSpec::new(
        DiskId(id),
        name.into(),
        1 << 20,
        Volume { uri: volume.into(), identity: None, journal_bytes: 0 },
    ))
}

fn record(flash: u64) -> HostRecord {
    let (domain, peer, admin) = ("rack".into(), "a:1".into(), "a:2".into());
    let (flash, flashes) = (FlashId(flash), vec![FlashId(flash)]);
    HostRecord {
        domain,
        flash,
        flashes,
        flash_sector_size: Some(512),
        peer,
        admin,
        // An etcd that no host has founded a cluster in names no format.
        release: Some(Release { formats: Versions { oldest: 1, ..FORMATS }, ..Release::this() }),
        evacuating: false,
        retired: vec![],
        retired_at: None,
        drives: Vec::new(),
        failed_over: Vec::new(),
        unknown: Default::default(),
    }
}

/// A new run, on the machine with this boot id.
fn run_on(boot_id: &str) -> Run {
    let address = "127.0.0.1:1".parse().unwrap();
    let port = BoundPort { boot_id: boot_id.into(), network_namespace: 1, address };
    Run { incarnation: Incarnation(fastrand::u64(..)), port: Some(port) }
}

async fn create(registry: &Registry, id: u64) -> Disk {
    let name = format!("d{id}");
    if answered(async || registry.cluster().await).await.admission.is_none() {
        registry.enter(None, Default::default()).await.unwrap();
    }
    answered(async || insert_now(registry, &entry(id, &name, &name)).await).await;
    answered(async || registry.find(&name).await).await.unwrap()
}

/// Applies `change`, which must give the same result if it is applied twice.
async fn amend(registry: &Registry, id: u64, change: impl Fn(&mut Entry)) {
    loop {
        let stored = answered(async || registry.get(DiskId(id)).await).await;
        let mut entry = stored.entry.unwrap();
        change(&mut entry);
        if let Ok(Ok(_)) = registry.compare_and_swap(stored.revision, &entry).await {
            return;
        }
    }
}

async fn hold(registry: &Registry, id: u64, hosts: &[&str]) {
    let holder = |name: &&str| Holder { host: host(name), flash: FlashId(1) };
    amend(registry, id, |entry| entry.holders = hosts.iter().map(holder).collect()).await;
}

/// Follows disks and the fleet as the daemon of `h1` does.
fn follow(
    registry: Registry,
    watches: Watches,
) -> (watch::Receiver<Option<Stored>>, watch::Receiver<Fleet>) {
    let (entries, fleet) = (watch::channel(None), watch::channel(Fleet::new()));
    tokio::spawn(async move {
        registry.join(host("h1"), &record(1), &run_on("a")).await.unwrap();
        let report = |stored| drop(entries.0.send_replace(Some(stored)));
        tokio::join!(
            registry.stay_live(),
            registry.audit_member(),
            registry.follow_fleet(|news| fleet.0.send_modify(|fleet| news.apply_to(fleet))),
            registry.follow_disks(&watches, report),
        );
    });
    (entries.1, fleet.1)
}

async fn see_watermark(entries: &mut watch::Receiver<Option<Stored>>, at: u64) {
    let reached = |stored: &Option<Stored>| {
        stored.iter().flat_map(|it| &it.entry).any(|entry| entry.watermark == Seq(at))
    };
    in_time("the new watermark", entries.wait_for(reached)).await.unwrap();
}

async fn see_live(fleet: &mut watch::Receiver<Fleet>, name: &str, live: bool) {
    let shown = fleet.wait_for(|fleet| fleet.get(&host(name)).is_some_and(|it| it.live == live));
    in_time("the change in liveness", shown).await.unwrap();
}

async fn insert_now(registry: &Registry, entry: &Entry) -> Result<Insertion, Error> {
    let vacancy = registry.look_up(&entry.spec.name).await?.err();
    registry.insert(entry, vacancy.unwrap_or_default()).await
}

#[tokio::test]
async fn a_late_insertion_is_refused_once_its_name_has_been_used_again() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    registry.enter(None, Default::default()).await.unwrap();
    let look_up = async || answered(async || registry.look_up("vm").await).await;
    // The ids fall, so the last disk of the name is not the last in its folder.
    for id in [9, 8, 7] {
        let vacancy = look_up().await.unwrap_err();
        let insert = async |id| {
            answered(async || registry.insert(&entry(id, "vm", "lun"), vacancy).await).await
        };
        create(&registry, 100 + id).await;
        insert(id).await;
        let disk = look_up().await.unwrap();
        answered(async || registry.remove(&disk).await).await;
        assert_eq!(insert(1).await, Insertion::NameUsedSince);
        assert_ne!(look_up().await.unwrap_err(), vacancy);
    }
}

#[tokio::test]
async fn a_name_and_a_volume_each_belong_to_one_disk_until_it_is_removed() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    registry.enter(None, Default::default()).await.unwrap();
    let insert = async |entry| answered(async || insert_now(&registry, &entry).await).await;

    insert(entry(1, "vm", "iscsi://ann:secret@san/iqn/1")).await;
    assert_eq!(insert(entry(2, "vm", "iscsi://san/iqn/2")).await, Insertion::NameTaken);
    let twin = entry(3, "twin", "iscsi://bob:other@san/iqn/1");
    assert_eq!(insert(twin.clone()).await, Insertion::VolumeTaken("vm".into()));

    let disk = answered(async || registry.find("vm").await).await.unwrap();
    answered(async || registry.remove(&disk).await).await;
    insert(twin).await;
    assert!(answered(async || registry.find("twin").await).await.is_some());
}

#[tokio::test]
async fn a_stale_swap_or_removal_changes_nothing_and_no_swap_revives_a_disk() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    let stale = create(&registry, 1).await;
    amend(&registry, 1, |entry| entry.watermark = Seq(8)).await;

    let refused =
        answered(async || registry.compare_and_swap(stale.revision, &stale.entry).await).await;
    assert_eq!(refused.unwrap_err().entry.unwrap().watermark, Seq(8));
    assert!(!answered(async || registry.remove(&stale).await).await);

    let current = answered(async || registry.find("d1").await).await.unwrap();
    answered(async || registry.remove(&current).await).await;
    let refused =
        answered(async || registry.compare_and_swap(Revision(0), &stale.entry).await).await;
    let gone = refused.unwrap_err();
    assert!(gone.entry.as_ref().is_some_and(|it| it.removed) && gone.revision > current.revision);
}

#[tokio::test]
async fn a_scan_finds_a_hosts_disks_as_it_gains_loses_and_regains_them() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    let scan = async |names: &[&str]| {
        let hosts: Vec<_> = names.iter().copied().map(host).collect();
        let found = answered(async || registry.scan(&hosts).await).await;
        found.iter().map(|disk| disk.entry.spec.id.0).collect::<Vec<_>>()
    };
    for (id, hosts) in [(1, ["h1", "h2"]), (2, ["h10", "h2"]), (3, ["h3", "h4"])] {
        create(&registry, id).await;
        hold(&registry, id, &hosts).await;
    }
    assert_eq!(scan(&["h1"]).await, [1]);
    assert_eq!(scan(&["h1", "h2"]).await, [1, 2]);

    // The scan that finds the role gone removes its key, racing with the role's return.
    for _ in 0..10 {
        hold(&registry, 1, &["h2"]).await;
        assert!(scan(&["h1"]).await.is_empty());
        hold(&registry, 1, &["h1"]).await;
        assert_eq!(scan(&["h1"]).await, [1]);
    }
}

#[tokio::test]
async fn listings_and_scans_span_many_pages() {
    const DISKS: u64 = 1100;
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    for first in (0..DISKS).step_by(50) {
        let make = async |id| {
            create(&registry, id).await;
            hold(&registry, id, &["h1"]).await;
        };
        futures_util::future::join_all((first..first + 50).map(make)).await;
    }
    let all = answered(async || registry.disks().await).await;
    assert!(all.iter().map(|disk| disk.entry.spec.id.0).eq(0..DISKS));
    assert_eq!(answered(async || registry.scan(&[host("h1")]).await).await, all);
}

#[tokio::test]
async fn a_host_waits_for_etcd_and_its_watches_outlive_a_restart_and_a_compaction() {
    let mut etcd = Etcd::start(1);
    let (registry, watches) = (etcd.registry(), Watches::default());
    create(&registry, 1).await;
    etcd.kill(0);
    let (mut entries, mut fleet) = follow(etcd.registry(), watches.clone());
    watches.watch(DiskId(1));
    assert!(matches!(registry.serve(RegistryOp::Get(DiskId(1))).await, RegistryReply::Unknown));

    etcd.revive(0);
    see_watermark(&mut entries, 0).await;
    see_live(&mut fleet, "h1", true).await;
    for round in 1..=2 {
        etcd.kill(0);
        etcd.revive(0);
        amend(&registry, 1, |entry| entry.watermark = Seq(round)).await;
        etcd.compact().await;
        see_watermark(&mut entries, round).await;
    }

    entries.mark_unchanged();
    watches.unwatch(DiskId(1));
    watches.watch(DiskId(1));
    in_time("the entry, reported again", entries.changed()).await.unwrap();
    let disk = answered(async || registry.find("d1").await).await.unwrap();
    answered(async || registry.remove(&disk).await).await;
    let removed = entries.wait_for(|stored| {
        stored.as_ref().is_some_and(|it| it.entry.as_ref().is_some_and(|it| it.removed))
    });
    in_time("the removal", removed).await.unwrap();
}

#[tokio::test]
async fn swaps_and_watches_go_on_whichever_member_is_paused() {
    let etcd = Etcd::start(3);
    let (registry, watches) = (etcd.registry(), Watches::default());
    create(&registry, 1).await;
    watches.watch(DiskId(1));
    let (mut entries, mut fleet) = follow(etcd.registry(), watches);
    see_watermark(&mut entries, 0).await;

    for member in 0..3 {
        etcd.signal(member, "STOP");
        let watermark = member as u64 + 1;
        amend(&registry, 1, |entry| entry.watermark = Seq(watermark)).await;
        see_watermark(&mut entries, watermark).await;
        see_live(&mut fleet, "h1", true).await;
        etcd.signal(member, "CONT");
    }
}

#[tokio::test]
async fn a_host_leaves_a_member_whose_disk_hangs_although_that_renews_its_lease() {
    let mut etcd = Etcd::start(3);
    create(&registry_at(vec![etcd.address(0)]), 1).await;
    let mut log = etcd.restart_on_faulty_log(0);
    while etcd.is_leader(0).await {
        log = etcd.restart_on_faulty_log(0);
    }
    let other = Cable::new(etcd.address(1).parse().unwrap()).unwrap();
    other.fail(CableFault::Closed).unwrap();
    let registry = registry_at(vec![etcd.address(0), other.address().to_string()]);
    registry.join(host("h1"), &record(1), &run_on("a")).await.unwrap();
    other.mend();

    log.set(FileMode::Hung);
    tokio::select! {
        _ = Box::pin(registry.stay_live()) => unreachable!(),
        _ = Box::pin(async { (create(&registry, 2).await, create(&registry, 3).await) }) => {}
    }
}

#[tokio::test]
async fn a_paused_host_stops_being_live_and_is_live_again_when_it_wakes() {
    let etcd = Etcd::start(1);
    let (_, mut fleet) = follow(etcd.registry(), Watches::default());
    let registry = etcd.registry();
    registry.join(host("h2"), &record(2), &run_on("a")).await.unwrap();

    // It runs only while it is polled.
    let mut renewals = pin!(registry.stay_live());
    for _ in 0..2 {
        tokio::select! {
            _ = &mut renewals => unreachable!(),
            () = see_live(&mut fleet, "h2", true) => {}
        }
        see_live(&mut fleet, "h2", false).await;
    }
}

#[tokio::test]
async fn retired_flash_never_joins_again_but_new_flash_does() {
    let etcd = Etcd::start(1);
    let (registry, h1) = (etcd.registry(), host("h1"));
    let joined = async || answered(async || registry.fleet().await).await[&h1].record.clone();
    let store = async |new: HostRecord| {
        answered(async || registry.update_host(h1, |_| Some(new.clone())).await).await;
    };

    store(HostRecord { evacuating: true, ..record(1) }).await;
    registry.join(h1, &record(1), &run_on("a")).await.unwrap();
    assert!(joined().await.evacuating, "a restart does not end an evacuation");

    store(HostRecord { evacuating: true, retired: vec![FlashId(1)], ..record(1) }).await;
    assert!(matches!(
        registry.join(h1, &record(1), &run_on("a")).await,
        Err(Error::Retired { .. })
    ));
    registry.join(h1, &record(2), &run_on("a")).await.unwrap();
    let flashes = vec![FlashId(1), FlashId(2)];
    assert_eq!(joined().await, HostRecord { retired: vec![FlashId(1)], flashes, ..record(2) });
    assert!(matches!(
        registry.join(h1, &record(1), &run_on("a")).await,
        Err(Error::Retired { .. })
    ));
}

#[tokio::test]
async fn a_twin_of_a_live_host_is_refused_and_changes_nothing() {
    let etcd = Etcd::start(1);
    let (_, mut fleet) = follow(etcd.registry(), Watches::default());
    see_live(&mut fleet, "h1", true).await;
    let twin = etcd.registry();
    let revision = async || answered(async || twin.get(DiskId(0)).await).await.revision;
    let before = revision().await;
    // The first has a copy of the live host's flash.
    for flash in [1, 2] {
        let joined =
            in_time("a verdict", twin.join(host("h1"), &record(flash), &run_on("b"))).await;
        assert!(matches!(joined, Err(Error::NameInUse { .. })), "{joined:?}");
    }
    assert_eq!(revision().await, before);
}

/// The first run goes on renewing, so a successor that waited for its lease would be refused.
#[tokio::test]
async fn a_run_that_holds_its_predecessors_port_does_not_wait_for_the_lease() {
    let etcd = Etcd::start(1);
    let (first, second, h1) = (etcd.registry(), etcd.registry(), host("h1"));
    first.join(h1, &record(1), &run_on("a")).await.unwrap();
    let successor = async { second.join(h1, &record(2), &run_on("a")).await.unwrap() };
    let both = async { tokio::join!(first.stay_live(), successor).0 };
    assert!(matches!(in_time("the first run's end", both).await, Error::Displaced(_)));
}

#[tokio::test]
async fn a_run_that_was_replaced_during_a_pause_can_neither_swap_nor_be_live_again() {
    let etcd = Etcd::start(1);
    let (paused, twin, h1) = (etcd.registry(), etcd.registry(), host("h1"));
    paused.join(h1, &record(1), &run_on("a")).await.unwrap();
    let disk = create(&paused, 1).await;
    in_time("the lease's end", twin.join(h1, &record(1), &run_on("b"))).await.unwrap();

    let swap = async || match paused.compare_and_swap(disk.revision, &disk.entry).await {
        Err(Error::Displaced(_)) => Ok("refused"),
        other => other.map(|_| "answered"),
    };
    assert_eq!(answered(swap).await, "refused");
    assert_eq!(answered(async || twin.find("d1").await).await, Some(disk));
    assert!(matches!(in_time("the refusal", paused.stay_live()).await, Error::Displaced(_)));
    amend(&twin, 1, |entry| entry.watermark = Seq(1)).await;
}

/// The restored data has an earlier run at a higher revision than the present run joined at.
#[tokio::test]
async fn an_earlier_run_in_a_restored_etcd_is_not_taken_for_a_twin() {
    let mut etcd = Etcd::start(1);
    let (earlier, present, h1) = (etcd.registry(), etcd.registry(), host("h1"));
    for id in 1..=5 {
        create(&earlier, id).await;
    }
    earlier.join(h1, &record(1), &run_on("first boot")).await.unwrap();
    etcd.switch_history();
    present.join(h1, &record(1), &run_on("second boot")).await.unwrap();
    etcd.switch_history();

    tokio::select! {
        reason = present.stay_live() => panic!("{reason}"),
        () = in_time("a change", amend(&present, 1, |entry| entry.watermark = Seq(1))) => {}
    }
}

#[tokio::test]
async fn a_run_that_etcd_has_forgotten_gives_way_to_a_twin_that_is_live() {
    let mut etcd = Etcd::start(1);
    let (forgotten, twin, h1) = (etcd.registry(), etcd.registry(), host("h1"));
    for id in 1..=10 {
        create(&etcd.registry(), id).await;
    }
    forgotten.join(h1, &record(1), &run_on("a")).await.unwrap();
    etcd.switch_history();
    let disk = create(&twin, 1).await;
    twin.join(h1, &record(1), &run_on("b")).await.unwrap();

    let refusals = async {
        answered(async || forgotten.get(DiskId(1)).await).await;
        assert!(forgotten.compare_and_swap(disk.revision, &disk.entry).await.is_err());
        in_time("the refusal", forgotten.stay_live()).await
    };
    tokio::select! {
        reason = twin.stay_live() => panic!("{reason}"),
        reason = refusals => assert!(matches!(reason, Error::Displaced(_))),
    }
}

#[tokio::test]
async fn a_run_whose_keys_were_deleted_while_its_lease_lived_on_is_live_again() {
    let etcd = Etcd::start(1);
    let (registry, observer, h1) = (etcd.registry(), etcd.registry(), host("h1"));
    registry.join(h1, &record(1), &run_on("a")).await.unwrap();
    delete_everything(&etcd).await;
    let is_live = async {
        while !answered(async || observer.fleet().await).await.get(&h1).is_some_and(|it| it.live) {}
    };
    tokio::select! {
        reason = registry.stay_live() => panic!("{reason}"),
        () = in_time("the host's return", is_live) => {}
    }
}

async fn delete_everything(etcd: &Etcd) {
    let mut client = etcd_client::Client::connect([etcd.address(0)], None).await.unwrap();
    client.delete("/", Some(etcd_client::DeleteOptions::new().with_prefix())).await.unwrap();
}

#[tokio::test]
async fn keys_deleted_under_a_live_connection_do_not_pass_for_a_missing_disk() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    create(&registry, 1).await;
    delete_everything(&etcd).await;
    let founder = etcd.registry();
    founder.enter(None, Default::default()).await.unwrap();

    assert!(matches!(registry.serve(RegistryOp::Get(DiskId(1))).await, RegistryReply::Unknown));
    assert!(registry.get(DiskId(1)).await.is_err());
    assert!(registry.connection_error().is_some_and(|it| it.contains("does not hold cluster")));
}

/// The protocol notices a possible restore only by this, and the simulator takes it for granted.
#[tokio::test]
async fn a_swap_is_not_sent_to_an_etcd_that_has_restarted_since_its_connection_was_made() {
    let mut etcd = Etcd::start(1);
    let registry = etcd.registry();
    let disk = create(&registry, 1).await;
    let (follower, (report, mut newest)) = (registry.clone(), watch::channel(None));
    tokio::spawn(async move {
        follower.follow_connections(|it| _ = report.send_replace(Some(it))).await;
    });
    let old = in_time("a connection", newest.wait_for(Option::is_some)).await.unwrap().unwrap();
    let swap = |over| {
        let entry = Box::new(disk.entry.clone());
        registry.serve(RegistryOp::CompareAndSwap {
            expected: disk.revision,
            entry,
            new_hosts: BTreeSet::new(),
            over,
            haste: Haste::Prompt,
        })
    };
    let revision = async || answered(async || registry.get(DiskId(1)).await).await.revision;

    etcd.kill(0);
    etcd.revive(0);
    revision().await;
    in_time("word of a new one", newest.wait_for(|it| *it > Some(old))).await.unwrap();
    assert!(matches!(swap(old).await, RegistryReply::Unknown));
    assert_eq!(revision().await, disk.revision);

    let swapped = async {
        while revision().await == disk.revision {
            let over = newest.borrow().unwrap();
            swap(over).await;
        }
    };
    in_time("a swap over the new connection", swapped).await;
}

#[tokio::test]
async fn a_host_that_is_ahead_of_etcd_halts_it_before_anything_else() {
    let etcd = Etcd::start(1);
    let (registry, ahead) = (etcd.registry(), etcd.registry());
    let disk = create(&registry, 1).await;
    ahead.enter(None, (disk.entry.era, Revision(disk.revision.0 + 1000))).await.unwrap();
    assert!(matches!(
        registry.compare_and_swap(disk.revision, &disk.entry).await,
        Err(Error::Halted(_))
    ));
}

#[tokio::test]
async fn a_swap_from_before_a_recovery_never_lands_after_it() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    let disk = create(&registry, 1).await;
    let begin = async |era| {
        let seen = registry.facts().await.unwrap().admission_revision;
        (seen, registry.begin_recovery(seen, era, None).await.unwrap().unwrap())
    };
    let ((first_seen, overtaken), (_, halt)) = (begin(Era(1)).await, begin(Era(2)).await);
    assert_eq!(registry.begin_recovery(first_seen, Era(1), None).await.unwrap(), None);
    assert_eq!(registry.facts().await.unwrap().last_recovery, Era(2));
    let rebuilt = Entry { era: Era(2), ..disk.entry.clone() };
    let what = Rewrite { entry: rebuilt.clone(), replaces: disk.revision, gives_up: None };
    let rewrite = |halt| registry.rewrite(&what, Precondition::Halt(halt));
    assert!(!rewrite(overtaken).await.unwrap() && rewrite(halt).await.unwrap());
    assert!(!registry.finish_recovery(overtaken, Era(1)).await.unwrap());
    assert!(registry.finish_recovery(halt, Era(2)).await.unwrap());

    let now = registry.get(DiskId(1)).await.unwrap().revision;
    assert!(registry.compare_and_swap(now, &disk.entry).await.unwrap().is_err());
    assert!(registry.compare_and_swap(now, &rebuilt).await.unwrap().is_ok());
}

#[tokio::test]
async fn a_client_that_founded_a_cluster_and_has_seen_no_disk_gives_way_to_another() {
    let etcd = Etcd::start(1);
    let (founder, other) = (etcd.registry(), etcd.registry());
    founder.enter(None, Default::default()).await.unwrap();
    delete_everything(&etcd).await;
    create(&other, 1).await;
    founder.serve(RegistryOp::Get(DiskId(1))).await;
    founder.serve(RegistryOp::Get(DiskId(1))).await;
    in_time("the founder giving way", founder.until_free_to_rejoin()).await;
}

/// The real etcd, in which disk 1 has its watermark at 8, and a stray copy from when that was 0.
async fn with_a_stray_member() -> (Etcd, Etcd, impl Fn() -> Registry) {
    let mut real = Etcd::start(1);
    create(&real.registry(), 1).await;
    let stray = real.copy();
    amend(&real.registry(), 1, |entry| entry.watermark = Seq(8)).await;
    answered(async || stray.registry().cluster().await).await;
    let addresses = vec![real.address(0), stray.address(0)];
    (real, stray, move || registry_at(addresses.clone()))
}

async fn is_halted(etcd: &Etcd) -> bool {
    answered(async || etcd.registry().cluster().await).await.era().is_err()
}

#[tokio::test]
async fn a_host_waits_for_the_real_etcd_while_only_a_stray_member_answers() {
    let (mut real, stray, client) = with_a_stray_member().await;
    let (registry, watches) = (client(), Watches::default());
    let newest = answered(async || real.registry().get(DiskId(1)).await).await.revision;
    registry.enter(None, (Era(0), newest)).await.unwrap();
    watches.watch(DiskId(1));
    let (mut entries, _fleet) = follow(registry.clone(), watches);
    see_watermark(&mut entries, 8).await;

    real.kill(0);
    in_time("the stray member's halt", async { while !is_halted(&stray).await {} }).await;
    assert!(registry.get(DiskId(1)).await.is_err(), "it does not read the stray member at once");
    // In the end it does, as it must when all of etcd was restored and one member stays down.
    see_watermark(&mut entries, 0).await;

    real.revive(0);
    see_watermark(&mut entries, 8).await;
    assert!(!is_halted(&real).await);
}

#[tokio::test]
async fn a_host_that_could_not_tell_a_stray_member_leaves_it_when_the_real_etcd_is_back() {
    let (mut real, _stray, client) = with_a_stray_member().await;
    // The real one stays ahead although the host joins the other.
    for weight in 2..20 {
        amend(&real.registry(), 1, |entry| entry.spec.weight = weight).await;
    }
    real.kill(0);
    let watches = Watches::default();
    watches.watch(DiskId(1));
    let (mut entries, _fleet) = follow(client(), watches);
    see_watermark(&mut entries, 0).await;
    real.revive(0);
    see_watermark(&mut entries, 8).await;
}

#[tokio::test]
async fn a_client_that_knows_no_revision_takes_a_member_that_is_open_over_a_halted_stray() {
    let (_real, stray, client) = with_a_stray_member().await;
    // Each of these raises its revision, as hosts do by joining it.
    for _ in 0..20 {
        let seen = answered(async || stray.registry().facts().await).await.admission_revision;
        stray.registry().begin_recovery(seen, Era(1), None).await.unwrap().unwrap();
    }
    for _ in 0..10 {
        let stored = answered(async || client().get(DiskId(1)).await).await;
        assert_eq!(stored.entry.unwrap().watermark, Seq(8));
    }
}

/// Founds a cluster, writes to it, and has a host look at it until the raft index is on record.
async fn record_raft_index(etcd: &Etcd) {
    let registry = etcd.registry();
    registry.enter(None, Default::default()).await.unwrap();
    let mut raw = etcd_client::Client::connect([etcd.address(0)], None).await.unwrap();
    let recorded = async {
        for _ in 0..200 {
            raw.put("unrelated", "", None).await.ok();
        }
        loop {
            let found = raw.get("/test/raft-index", None).await.ok();
            let index = found.and_then(|it| it.kvs().first()?.value_str().ok()?.parse().ok());
            if index > Some(150) {
                break;
            }
        }
    };
    tokio::select! {
        () = registry.audit_member() => {}
        () = in_time("the raft index", recorded) => {}
    }
}

#[tokio::test]
async fn a_client_that_remembers_nothing_halts_a_restored_etcd_until_a_recovery() {
    for members in [1, 3] {
        let mut etcd = Etcd::start(members);
        record_raft_index(&etcd).await;
        etcd.restore_as_it_is();
        assert!(is_halted(&etcd).await);

        let registry = etcd.registry();
        let seen = answered(async || registry.facts().await).await.admission_revision;
        let halt = registry.begin_recovery(seen, Era(1), None).await.unwrap().unwrap();
        assert!(registry.finish_recovery(halt, Era(1)).await.unwrap());
        assert!(!is_halted(&etcd).await);
    }
}

#[tokio::test]
async fn a_member_that_lags_or_restarts_does_not_pass_for_a_restored_one() {
    let mut etcd = Etcd::start(3);
    etcd.kill(2);
    record_raft_index(&etcd).await;
    etcd.revive(2);
    let lagging = registry_at(vec![etcd.address(2)]);
    assert!(answered(async || lagging.cluster().await).await.era().is_ok());
    (0..3).for_each(|member| etcd.kill(member));
    (0..3).for_each(|member| etcd.revive(member));
    assert!(!is_halted(&etcd).await);
}

#[tokio::test]
async fn a_host_says_that_etcd_is_out_of_space_until_the_alarm_is_disarmed() {
    let mut etcd = Etcd::start(1);
    let disk = create(&etcd.registry(), 1).await;
    etcd.kill(0);
    etcd.revive_with(0, &["--quota-backend-bytes=10000"]);
    let (registry, bystander) = (etcd.registry(), etcd.registry());
    let says_so = |it: &Registry| it.trouble().is_some_and(|why| why.contains("NOSPACE"));
    let until = async |condition: &dyn Fn() -> bool| {
        while !condition() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    let story = async {
        let swap = async || registry.compare_and_swap(disk.revision, &disk.entry).await;
        while !matches!(swap().await, Err(Error::Full)) {}
        assert!(says_so(&registry));
        until(&|| says_so(&bystander)).await;
        let is_answered = async |op| matches!(bystander.serve(op).await, RegistryReply::Current(_));
        while !is_answered(RegistryOp::Get(DiskId(1))).await {}
        assert!(!is_answered(RegistryOp::GetIfWritable(DiskId(1))).await);

        etcd.kill(0);
        etcd.revive(0);
        answered(async || registry.cluster().await).await;
        etcd.disarm().await;
        until(&|| bystander.trouble().is_none()).await;
        while !is_answered(RegistryOp::GetIfWritable(DiskId(1))).await {}
        amend(&registry, 1, |entry| entry.watermark = Seq(8)).await;
    };
    tokio::select! {
        () = bystander.audit_member() => unreachable!(),
        () = in_time("the alarm, and its end", story) => {}
    }
}

#[tokio::test]
async fn a_host_with_foreign_flash_is_named_and_halts_nothing() {
    let etcd = Etcd::start(1);
    create(&etcd.registry(), 1).await;
    let foreign = etcd.registry();
    let is_named = async {
        while !foreign.trouble().is_some_and(|why| why.contains("this flash is foreign")) {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        _ = foreign.enter(Some(ClusterId(7)), (Era(5), Revision(1000))) => panic!("it got in"),
        () = in_time("the refusal", is_named) => {}
    }
    assert!(!is_halted(&etcd).await);
}

/// Changes a value as another release would, and returns it.
async fn edit_json(etcd: &Etcd, key: &str, change: impl FnOnce(&mut Value)) -> Value {
    let mut client = etcd_client::Client::connect([etcd.address(0)], None).await.unwrap();
    let found = client.get(key, None).await.unwrap();
    let mut value = serde_json::from_slice(found.kvs()[0].value()).unwrap();
    change(&mut value);
    client.put(key, value.to_string(), None).await.unwrap();
    value
}

fn disk_key(id: u64) -> String {
    format!("/test/disks/{}", DiskId(id))
}

#[tokio::test]
async fn fields_that_a_later_release_adds_outlive_this_releases_changes() {
    let etcd = Etcd::start(1);
    let (registry, h1) = (etcd.registry(), host("h1"));
    create(&registry, 1).await;
    registry.join(h1, &record(1), &run_on("a")).await.unwrap();
    let later = json!({ "at": u64::MAX });
    let add = |it: &mut Value| (it["later"], it["spec"]["later"]) = (later.clone(), later.clone());
    edit_json(&etcd, &disk_key(1), add).await;
    edit_json(&etcd, "/test/fleet/records/h1", |it| it["later"] = later.clone()).await;

    amend(&registry, 1, |entry| entry.spec.weight = 2).await;
    registry.join(h1, &record(2), &run_on("a")).await.unwrap();
    let entry = edit_json(&etcd, &disk_key(1), |_| ()).await;
    let record = edit_json(&etcd, "/test/fleet/records/h1", |_| ()).await;
    assert_eq!([&entry["later"], &entry["spec"]["later"], &record["later"]], [&later; 3]);
    assert_eq!((&entry["spec"]["weight"], &record["flash"]), (&json!(2), &json!(FlashId(2))));
}

#[tokio::test]
async fn what_version_0_2_wrote_is_read_and_then_stored_without_the_fields_that_it_requires() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    create(&registry, 1).await;
    let as_0_2 = |it: &mut Value| {
        let fields = it.as_object_mut().unwrap();
        fields.retain(|name, _| !["last_generation", "log", "era"].contains(&&**name));
        fields.insert("generation".into(), json!(5));
    };
    edit_json(&etcd, &disk_key(1), as_0_2).await;
    amend(&registry, 1, |entry| assert_eq!(entry.generation.0, 5)).await;
    assert_eq!(edit_json(&etcd, &disk_key(1), |_| ()).await.get("generation"), None);
    assert_eq!(json!(record(1)).get("domain"), None);
}

#[tokio::test]
async fn an_entry_that_must_be_understood_and_is_not_hides_no_other_disk() {
    let etcd = Etcd::start(1);
    let (registry, watches) = (etcd.registry(), Watches::default());
    for id in [1, 2] {
        create(&registry, id).await;
        hold(&registry, id, &["h1"]).await;
        watches.watch(DiskId(id));
    }
    edit_json(&etcd, &disk_key(1), |it| it["spec"]["volume"]["later"] = json!(1)).await;
    assert!(matches!(registry.get(DiskId(1)).await, Err(Error::Unreadable { .. })));
    assert_eq!(answered(async || registry.scan(&[host("h1")]).await).await.len(), 1);

    let (mut entries, _fleet) = follow(etcd.registry(), watches);
    amend(&registry, 2, |entry| entry.watermark = Seq(8)).await;
    see_watermark(&mut entries, 8).await;
}

#[tokio::test]
async fn evidence_from_before_the_last_recovery_halts_nothing() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    create(&registry, 1).await;
    let seen = registry.facts().await.unwrap().admission_revision;
    let halt = registry.begin_recovery(seen, Era(1), None).await.unwrap().unwrap();
    assert!(registry.finish_recovery(halt, Era(1)).await.unwrap());

    for (evidence_of, halts) in [(Era(0), false), (Era(1), true)] {
        let seen = Box::new(answered(async || registry.get(DiskId(2)).await).await);
        let halt = RegistryOp::Halt { seen, evidence_of, reason: "its entry is gone".into() };
        while matches!(registry.serve(halt.clone()).await, RegistryReply::Unknown) {}
        assert_eq!(is_halted(&etcd).await, halts);
        let ask = async || registry.serve(RegistryOp::GetIfWritable(DiskId(1))).await;
        match halts {
            true => assert!(matches!(ask().await, RegistryReply::Unknown)),
            false => while matches!(ask().await, RegistryReply::Unknown) {},
        }
    }
}

/// The record of a release that reads the formats from 1 to `newest`.
fn reading(newest: u16) -> HostRecord {
    let release = Release { formats: Versions { oldest: 1, newest }, ..Release::this() };
    HostRecord { release: Some(release), ..record(1) }
}

#[test]
fn two_spellings_of_a_fault_domain_are_one_domain() {
    let [one, other] = ["Rack 1 ", "rack1"].map(|domain| {
        let record = HostRecord { domain: domain.into(), ..record(1) };
        tandem_registry::Member { record, live: true }.info(host("h1")).domain
    });
    assert_eq!(one, other);
}

#[tokio::test]
async fn a_new_cluster_has_the_newest_format() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    create(&registry, 1).await;
    let format = registry.join(host("h1"), &record(1), &run_on("a")).await.unwrap();
    assert_eq!(format, FORMATS.newest);
}

#[tokio::test]
async fn a_host_can_go_back_until_the_format_is_raised_and_not_after() {
    let etcd = Etcd::start(1);
    let (registry, h1) = (etcd.registry(), host("h1"));
    let (now, next) = (FORMATS.newest, FORMATS.newest + 1);
    create(&registry, 1).await;
    let survey = async || answered(async || registry.survey_format().await).await;
    registry.join(h1, &reading(next), &run_on("a")).await.unwrap();
    let before_it_went_back = survey().await;
    registry.join(h1, &reading(now), &run_on("a")).await.unwrap();
    assert!(!registry.raise_format(next, &before_it_went_back).await.unwrap());

    registry.join(h1, &reading(next), &run_on("a")).await.unwrap();
    assert!(registry.raise_format(next, &survey().await).await.unwrap());
    let refusal = registry.join(h1, &reading(now), &run_on("a")).await;
    assert!(
        matches!(refusal, Err(Error::OtherFormat { cluster, .. }) if cluster == next),
        "{refusal:?}"
    );
    assert_eq!(survey().await.fleet[&h1].record.release, reading(next).release);
}

/// Joins as a host with this flash, whose sectors have this size.
async fn join_with_sectors(etcd: &Etcd, name: &str, flash: u64, size: Option<u64>) -> bool {
    let (registry, record) =
        (etcd.registry(), HostRecord { flash_sector_size: size, ..record(flash) });
    match registry.join(host(name), &record, &run_on(name)).await {
        Ok(_) => true,
        Err(Error::OtherSectorSize { .. }) => false,
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn a_host_with_another_sector_size_joins_only_once_the_others_flash_is_retired() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    create(&registry, 1).await;
    assert!(join_with_sectors(&etcd, "h1", 1, Some(512)).await);
    assert!(!join_with_sectors(&etcd, "h2", 2, Some(4096)).await);
    let fleet = answered(async || registry.survey_format().await).await.fleet;
    assert!(!fleet.contains_key(&host("h2")));
    let retire = |old: Option<HostRecord>| Some(HostRecord { retired: vec![FlashId(1)], ..old? });
    answered(async || registry.update_host(host("h1"), retire).await).await;
    assert!(join_with_sectors(&etcd, "h2", 2, Some(4096)).await);
    assert!(join_with_sectors(&etcd, "h1", 3, Some(4096)).await);
}

#[tokio::test]
async fn an_odd_host_that_is_upgraded_first_keeps_nobody_out_and_is_refused_in_the_end() {
    let etcd = Etcd::start(1);
    create(&etcd.registry(), 1).await;
    let hosts = [("h1", 1, 4096), ("h2", 2, 512), ("h3", 3, 512)];
    for (name, flash, _) in hosts {
        assert!(join_with_sectors(&etcd, name, flash, None).await);
    }
    for (name, flash, size) in hosts {
        assert!(join_with_sectors(&etcd, name, flash, Some(size)).await);
    }
    assert!(!join_with_sectors(&etcd, "h1", 1, Some(4096)).await);
}

#[tokio::test]
async fn only_one_of_two_hosts_that_start_together_sets_the_sector_size() {
    let etcd = Etcd::start(1);
    create(&etcd.registry(), 1).await;
    let (one, other) = tokio::join!(
        join_with_sectors(&etcd, "h1", 1, Some(512)),
        join_with_sectors(&etcd, "h2", 2, Some(4096))
    );
    assert_ne!(one, other);
}

#[tokio::test]
async fn swaps_share_a_write_and_one_that_is_stale_fails_alone() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    let mut disks = Vec::new();
    for id in 0..30 {
        disks.push(create(&registry, id).await);
    }
    amend(&registry, 7, |entry| entry.epoch.0 = 5).await;
    let newest = std::cell::Cell::new(Default::default());
    registry.follow_connections(|it| newest.set(it)).now_or_never();

    let swap = |disk: &Disk| {
        let entry = Box::new(Entry { watermark: Seq(8), ..disk.entry.clone() });
        let (expected, over) = (disk.revision, newest.get());
        registry.serve(RegistryOp::CompareAndSwap {
            expected,
            entry,
            new_hosts: BTreeSet::new(),
            over,
            haste: [Haste::Routine, Haste::Prompt, Haste::HoldsGuest]
                [disk.entry.spec.id.0 as usize % 3],
        })
    };
    let mut revisions = BTreeSet::new();
    for (id, reply) in (0..).zip(futures_util::future::join_all(disks.iter().map(swap)).await) {
        let now = answered(async || registry.get(DiskId(id)).await).await;
        match reply {
            RegistryReply::Swapped(revision) if id != 7 => assert_eq!(revision, now.revision),
            RegistryReply::Current(stored) if id == 7 => assert_eq!(stored.entry, now.entry),
            other => panic!("disk {id}: {other:?}"),
        }
        assert_eq!(now.entry.unwrap().watermark, Seq(if id == 7 { 0 } else { 8 }));
        revisions.extend((id != 7).then_some(now.revision));
    }
    assert_eq!(revisions.len(), 1);
}

#[tokio::test]
async fn a_search_by_label_finds_the_disks_and_tombstones_that_the_previous_release_left_unlisted()
{
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    let mut raw = etcd_client::Client::connect([etcd.address(0)], None).await.unwrap();
    let lun = VolumeId("naa.1".into());
    let add_and_remove = async |id, name| {
        let mut entry = entry(id, name, "lun");
        entry.spec.volume.identity = Some(lun.clone());
        answered(async || insert_now(&registry, &entry).await).await;
        let disk = answered(async || registry.find(name).await).await.unwrap();
        answered(async || registry.remove(&disk).await).await;
    };
    let search = async |label| {
        let found = answered(async || registry.entries_with(label).await).await;
        Vec::from_iter(found.iter().map(|disk| disk.entry.spec.id.0))
    };
    create(&registry, 1).await;
    add_and_remove(2, "old").await;
    let all = etcd_client::DeleteOptions::new().with_prefix();
    assert_eq!(raw.delete("/test/index/", Some(all)).await.unwrap().deleted(), 7);
    assert_eq!(search(Label::Volume(Some(&lun))).await, [2]);
    assert_eq!(search(Label::Name("d1")).await, [1]);
    // Only a search that still read every entry would stumble over this one.
    raw.put("/test/disks/00000000000000ff", "?", None).await.unwrap();
    add_and_remove(3, "new").await;
    amend(&registry, 1, |entry| entry.spec.serial = Some("S1".into())).await;
    assert_eq!(search(Label::Volume(Some(&lun))).await, [2, 3]);
    assert_eq!(search(Label::Name("old")).await, [2]);
    assert_eq!(search(Label::Serial("S1")).await, [1]);
    assert!(search(Label::Serial("d1")).await.is_empty());
}

#[tokio::test]
async fn a_large_fleet_refuses_another_sector_size_and_hears_only_of_the_host_that_joins() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    for number in 0..20 {
        registry.join(host(&format!("h{number}")), &record(number), &run_on("a")).await.unwrap();
    }
    let (tell, mut news) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        tokio::join!(registry.stay_live(), registry.follow_fleet(|it| drop(tell.send(it))))
    });
    let first = in_time("the fleet", news.recv()).await.unwrap();
    assert!(first.is_whole && first.members.len() == 20);

    let odd = HostRecord { flash_sector_size: Some(4096), ..record(20) };
    let refused = etcd.registry().join(host("odd"), &odd, &run_on("b")).await;
    assert!(matches!(refused, Err(Error::OtherSectorSize { .. })), "{refused:?}");
    etcd.registry().join(host("new"), &record(21), &run_on("c")).await.unwrap();
    loop {
        let next = in_time("the new host", news.recv()).await.unwrap();
        if next.members.contains_key(&host("new")) {
            break assert!(!next.is_whole && !next.members.contains_key(&host("h19")));
        }
    }
}

#[tokio::test]
async fn tombstones_leave_the_listing_and_are_still_found() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    let raw = etcd_client::Client::connect([etcd.address(0)], None).await.unwrap();
    let listed_after_removing = async |id| {
        let disk = create(&registry, id).await;
        answered(async || registry.remove(&disk).await).await;
        let all = etcd_client::GetOptions::new().with_prefix();
        raw.clone().get("/test/disks/", Some(all)).await.unwrap().count()
    };
    for id in 1..=3 {
        assert_eq!(listed_after_removing(id).await, 1);
    }

    let is_tombstone = |it: &Stored| it.entry.as_ref().is_some_and(|it| it.removed);
    assert!(is_tombstone(&answered(async || registry.get(DiskId(1)).await).await));
    assert_eq!(answered(async || registry.facts().await).await.entries.len(), 3);
    let watches = Watches::default();
    let (mut entries, _) = follow(etcd.registry(), watches.clone());
    watches.watch(DiskId(2));
    let first = in_time("the entry", entries.wait_for(Option::is_some)).await.unwrap();
    assert!(first.as_ref().is_some_and(is_tombstone));
}

#[tokio::test]
async fn a_host_works_with_an_etcd_whose_every_answer_is_late() {
    let etcd = Etcd::start(1);
    let direct = etcd.registry();
    create(&direct, 1).await;
    let cable = Cable::new(etcd.address(0).parse().unwrap()).unwrap();
    let (registry, watches) = (registry_at(vec![cable.address().to_string()]), Watches::default());
    let (mut entries, _fleet) = follow(registry.clone(), watches.clone());
    watches.watch(DiskId(1));
    see_watermark(&mut entries, 0).await;

    // It slows down by steps, as under a load that grows. The last is beyond the usual limit of a new connection.
    for (round, delay) in [(1, 200), (2, 500), (3, 900)] {
        cable.delay_by(Duration::from_millis(delay));
        amend(&registry, 1, |entry| entry.watermark = Seq(round)).await;
        see_watermark(&mut entries, round).await;
    }
    cable.fail(CableFault::Closed).unwrap();
    cable.mend();
    amend(&direct, 1, |entry| entry.watermark = Seq(4)).await;
    see_watermark(&mut entries, 4).await;
}

#[tokio::test]
async fn disks_that_wait_for_a_slow_etcd_are_read_in_one_request() {
    let etcd = Etcd::start(1);
    create(&etcd.registry(), 7).await;
    let cable = Cable::new(etcd.address(0).parse().unwrap()).unwrap();
    let registry = registry_at(vec![cable.address().to_string()]);
    answered(async || registry.get(DiskId(7)).await).await;
    cable.delay_by(Duration::from_millis(300));
    let ask_for_all = async {
        loop {
            let replies = join_all((0..60).map(|id| registry.serve(RegistryOp::Get(DiskId(id)))));
            let replies = replies.await;
            if matches!(replies[0], RegistryReply::Current(_)) {
                return replies;
            }
        }
    };
    for (id, reply) in (0..).zip(in_time("an answer", ask_for_all).await) {
        let RegistryReply::Current(stored) = reply else { panic!("disk {id} was not read") };
        assert_eq!((stored.disk, stored.entry.is_some()), (DiskId(id), id == 7));
    }
}

#[tokio::test]
async fn a_disk_leaves_no_key_under_the_guests_that_it_has_had() {
    let etcd = Etcd::start(1);
    let registry = etcd.registry();
    let raw = etcd_client::Client::connect([etcd.address(0)], None).await.unwrap();
    let count_keys = async || {
        let all = etcd_client::GetOptions::new().with_prefix();
        let found = raw.kv_client().get("/", Some(all)).await.unwrap();
        found.kvs().iter().filter(|it| it.key_str().unwrap().contains("/guests/")).count()
    };
    let disk = async || registry.find("d1").await.unwrap().unwrap();
    create(&registry, 1).await;
    for (guest, generation) in ["alice", "bob", "carol"].into_iter().zip(1..) {
        let attachment = Attachment { host: host("h1"), generation: Generation(generation) };
        amend(&registry, 1, |it| {
            (it.attachment, it.generation) = (Some(attachment), attachment.generation)
        })
        .await;
        let name = |it: &mut Entry| it.name_guest(guest, |_| {});
        assert!(registry.swap_last_guests(disk().await, name).await.unwrap());
        assert_eq!(registry.disks_of_guest(guest).await.unwrap().len(), 1);
        in_time("the old key to go", async { while count_keys().await != 1 {} }).await;
        let detach = |it: &mut Entry| {
            it.attachment = None;
            it.forget_all_guests();
        };
        amend(&registry, 1, detach).await;
    }
    assert!(registry.remove(&disk().await).await.unwrap());
    assert_eq!(count_keys().await, 0);
}
