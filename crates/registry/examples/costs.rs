//! Times the registry at the size of a real fleet: `cargo run --release --example costs`.
#![allow(clippy::unwrap_used, dead_code)]

#[path = "../tests/etcd/mod.rs"]
mod etcd;

use std::time::{Duration, Instant};

use etcd::{Etcd, answered};
use tandem_log::{DiskId, FlashId, HostId, Seq};
use tandem_protocol::{DiskSpec, Entry, Holder, Incarnation, Stored, Volume};
use tandem_registry::{HostRecord, Registry, Run, Watches};
use tokio::sync::watch;

const HOSTS: u64 = 240;
const DISKS: u64 = 5000;

fn host(number: u64) -> HostId {
    format!("h{}", number % HOSTS).parse().unwrap()
}

async fn add_disk(registry: &Registry, id: u64) {
    let name = format!("vm-{id}");
    let entry = Entry::new(DiskSpec::new(
        DiskId(id),
        name.clone(),
        1 << 30,
        Volume { uri: name, identity: None, journal_bytes: 0 },
    ));
    answered(async || registry.insert(&entry, Default::default()).await).await;
    advance(registry, id, 0).await;
}

/// Sets the watermark of a disk with four holders.
async fn advance(registry: &Registry, id: u64, watermark: u64) {
    loop {
        let stored = answered(async || registry.get(DiskId(id)).await).await;
        let holders =
            (id..id + 4).map(|it| Holder { host: host(it), flash: FlashId(!it) }).collect();
        let entry = Entry { holders, watermark: Seq(watermark), ..stored.entry.unwrap() };
        if let Ok(Ok(_)) = registry.compare_and_swap(stored.revision, &entry).await {
            return;
        }
    }
}

async fn time(what: &str, runs: u64, mut run: impl AsyncFnMut(u64)) {
    let mut spans = Vec::<Duration>::new();
    for number in 0..runs {
        let started = Instant::now();
        run(number).await;
        spans.push(started.elapsed());
    }
    spans.sort();
    println!("{what}: median {:.1?}, worst {:.1?}", spans[spans.len() / 2], spans[spans.len() - 1]);
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let etcd = Etcd::start(3);
    let registry = etcd.registry();
    for first in (0..DISKS).step_by(100) {
        futures_util::future::join_all((first..first + 100).map(|id| add_disk(&registry, id)))
            .await;
    }
    time("one host's disks, by reading all", 21, async |_| drop(registry.disks().await.unwrap()))
        .await;
    time("one host's disks, by its role keys", 21, async |number| {
        registry.scan(&[host(number)]).await.unwrap();
    })
    .await;
    time("a read and a compare-and-swap", 201, async |id| advance(&registry, id, 1).await).await;

    let (follower, watches, seen) = (etcd.registry(), Watches::default(), watch::Sender::new(0));
    let mut latest = seen.subscribe();
    watches.watch(DiskId(0));
    tokio::spawn(async move {
        let report = |it: Stored| seen.send(it.entry.unwrap().watermark.0).unwrap();
        let (domain, peer, admin, flashes, retired) = Default::default();
        let record = HostRecord {
            retired_at: None,
            domain,
            flash: FlashId(0),
            flashes,
            flash_sector_size: None,
            peer,
            admin,
            release: Some(tandem_protocol::Release::this()),
            evacuating: false,
            retired,
            drives: Vec::new(),
            failed_over: Vec::new(),
            unknown: Default::default(),
        };
        let run = Run { incarnation: Incarnation(0), port: None };
        follower.join(host(0), &record, &run).await.unwrap();
        tokio::join!(follower.stay_live(), follower.follow_disks(&watches, report));
    });
    latest.changed().await.unwrap();
    time("from pausing a member to a change seen by a watch", 15, async |round| {
        etcd.signal(round as usize % 3, "STOP");
        advance(&registry, 0, round + 2).await;
        latest.wait_for(|watermark| *watermark == round + 2).await.unwrap();
        etcd.signal(round as usize % 3, "CONT");
    })
    .await;
}
