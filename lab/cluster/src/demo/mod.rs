//! `tandem-lab demo`: one guest keeps writing while its host is killed and its disk is moved.

mod bare_array;
mod guest;
mod narrator;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tandem_admin::units::format_size;

use self::guest::{BLOCK_BYTES, Guest};
pub use self::narrator::Latency;
use self::narrator::{Narrator, count, time};
use crate::harness::Cluster;

const DISK: &str = "demo";
const DISK_BYTES: u64 = 128 << 20;
/// Three hosts' share of an array that 240 use.
const ARRAY_IOPS: u64 = 3 * 625;

/// The arguments of `tandem-lab demo`.
#[derive(clap::Args)]
pub struct Args {
    /// How long the guest writes undisturbed in each step
    #[arg(long, default_value = "3s", value_name = "TIME")]
    #[arg(value_parser = tandem_admin::units::parse_duration)]
    step: Duration,
}

/// What the demo saw.
#[derive(Serialize)]
pub struct Report {
    /// Writes before any fault.
    pub tandem: Latency,
    /// The same writes sent straight to the array.
    pub bare_array: Latency,
    /// Writes while the owner was killed and replaced.
    pub through_failover: Latency,
    /// Writes while the disk moved.
    pub through_migration: Latency,
    /// Blocks found right, first through the last host and then on the array.
    pub verified_blocks: u64,
}

/// Runs the demo. Unless `quiet`, it tells the story on stdout as it happens.
pub fn run(args: &Args, quiet: bool) -> Result<Report> {
    let mut narrator = Narrator::new(quiet);
    narrator.step("Start a cluster on this machine");
    let builder = Cluster::builder(crate::binaries::tandem()?).flash_size("512M");
    let cluster = builder.array_iops(ARRAY_IOPS).up()?;
    narrator.say("etcd, an array and hosts h1, h2 and h3 are up, with mutual TLS between them.");
    narrator.say(format!(
        "Flash takes 20 µs. The array takes 4 ms, and {} writes a second.",
        count(ARRAY_IOPS)
    ));
    play(&cluster, args.step, &mut narrator).inspect_err(|_| cluster.keep_logs())
}

fn play(cluster: &Cluster, step: Duration, narrator: &mut Narrator) -> Result<Report> {
    narrator.step("Write under load");
    let bare_array = bare_array::measure(cluster, step)?;
    narrator.run(cluster, &format!("disk create {DISK} --size {}", format_size(DISK_BYTES)))?;
    let uri = narrator.attach(cluster, &format!("disk attach {DISK} --host h1"))?;
    let mut guest = Guest::connect(&uri, DISK_BYTES)?;
    let tandem = guest.write_during(|_| {
        std::thread::sleep(step);
        narrator.say(describe(cluster)?);
        Ok(())
    })?;
    narrator.say(format!("The guest made {} random 4 KiB writes.", count(tandem.writes)));

    narrator.step("Kill the owner in mid-write");
    let through_failover = guest.write_during(|move_guest| {
        std::thread::sleep(step / 2);
        narrator.command(&format!("kill -9 {}  # h1", cluster.process("h1")?.pid));
        cluster.kill("h1")?;
        move_guest(narrator.attach(cluster, &format!("disk attach {DISK} --host h2 --force"))?);
        std::thread::sleep(step / 2);
        narrator.say(describe(cluster)?);
        Ok(())
    })?;
    narrator.say(format!("The slowest write waited {}.", time(through_failover.max_us)));
    narrator.command("tandem-lab local start h1");
    cluster.start("h1")?;

    narrator.step("Move the disk, dirty data and all");
    let through_migration = guest.write_during(|move_guest| {
        std::thread::sleep(step / 2);
        move_guest(narrator.attach(cluster, &format!("disk migrate {DISK} --to h3"))?);
        cluster.wait_for_disk(DISK, "the move", |it| it.owner.as_deref() == Some("h3"))?;
        std::thread::sleep(step / 2);
        narrator.say(describe(cluster)?);
        Ok(())
    })?;
    narrator.say(format!("The slowest write waited {}.", time(through_migration.max_us)));

    narrator.step("Verify every block");
    let verified_blocks = verify(cluster, &mut guest, narrator)?;

    narrator.step("Latency of a 4 KiB write, one at a time");
    narrator.compare(&tandem, &bare_array);
    Ok(Report { tandem, bare_array, through_failover, through_migration, verified_blocks })
}

fn verify(cluster: &Cluster, guest: &mut Guest, narrator: &Narrator) -> Result<u64> {
    let blocks = DISK_BYTES / BLOCK_BYTES;
    guest.verify_disk().context("the disk lost a write")?;
    narrator.say(format!("All {} blocks read back as last acknowledged.", count(blocks)));

    narrator.run(cluster, &format!("disk drain {DISK}"))?;
    let volume = File::open(cluster.array_path(DISK))?;
    let mut image = vec![0; DISK_BYTES as usize];
    volume.read_exact_at(&mut image, 0)?;
    guest.verify(0, &image).context("the array's file differs from the disk")?;
    narrator.say("The array's own file has the same in every block.");
    Ok(blocks)
}

fn describe(cluster: &Cluster) -> Result<String> {
    let view = cluster.show(DISK)?;
    ensure!(view.owner.is_some(), "the disk has no owner: {view:?}");
    Ok(format!(
        "{} owns the disk. {} is not yet on the array, and is on flash at {}.",
        view.owner.unwrap_or_default(),
        view.dirty_bytes.map_or("An unknown amount".to_owned(), format_size),
        view.holders.join(", "),
    ))
}
