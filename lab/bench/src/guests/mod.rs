//! `tandem-lab bench-guests`: one machine's guests in a storm on many machines. `lab/storm` runs it.
//!
//! A guest never leaves its machine, so that one ledger knows all that it was ever told. When its
//! disk is on another host, it reaches that disk's NBD socket through a [`forwarder`].

mod forwarder;
mod moves;
mod waits;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use tandem_cluster::cores;
use tandem_guest::{Client, SECTOR_BYTES};

use crate::load::{Expect, Guest, Job, Load, Pace, Seat, Threads};
use crate::parallel;
use crate::scenario::site::{restore_ledgers, save_ledgers};
use crate::workload::{PEAK, PLAIN, SCATTERED_STRIDE_SECTORS, skew};

const PATIENCE: Duration = Duration::from_secs(60);
const COLD_SHARE: f64 = 0.125;
const READ_SECTORS: u64 = 512;
/// Each scattered sector that has been destaged costs the array a read, so only so many are read back.
const SCATTERED_READS: u64 = 256;

/// Each prints JSON. `disks` is a JSON file with a [`Cast`].
#[derive(clap::Subcommand)]
#[allow(missing_docs)]
pub enum Command {
    /// Print the shares of the load that hosts, and a host's disks, have
    Shares { hosts: usize, disks: usize },
    /// Run the load and check every read, until stdin ends. Each line of stdin moves a guest
    Load { disks: PathBuf },
    /// Read the disks back
    Read { disks: PathBuf },
    /// Check every sector of the raw images that are at the disks' addresses
    Images { disks: PathBuf },
    /// Offer the sockets in a folder to other machines' guests. It admits anyone, and has no TLS
    Forward { listen: SocketAddr, sockets: PathBuf },
}

#[derive(Deserialize)]
struct Cast {
    /// The folder that keeps what was acknowledged. If there is none yet, the disks are new.
    ledgers: PathBuf,
    disks: Vec<Disk>,
}

#[derive(Deserialize)]
struct Disk {
    name: String,
    /// No other disk has it.
    number: u64,
    address: String,
    /// The start of the disk, which takes the peak's load.
    hot_bytes: u64,
    /// The rest, which takes scattered writes.
    aged_bytes: u64,
    writes_per_second: f64,
    scatters: bool,
}

/// Prints its result, as JSON.
pub fn run(command: Command) -> Result<()> {
    let printed = match command {
        Command::Shares { hosts, disks } => {
            json!({ "hosts": skew::hosts(hosts), "disks": skew::disks(disks) })
        }
        Command::Load { disks } => Cast::read(&disks)?.play(true, load)?,
        Command::Read { disks } => Cast::read(&disks)?
            .play(true, |_, guests| parallel::map(guests, read_back).map(|_| json!({})))?,
        Command::Images { disks } => Cast::read(&disks)?.play(false, |cast, guests| {
            let check =
                |(guest, disk): (&mut Guest, &Disk)| guest.check_image(disk.address.as_ref());
            parallel::map(guests.iter_mut().zip(&cast.disks), check).map(|_| json!({}))
        })?,
        Command::Forward { listen, sockets } => return forwarder::serve(listen, &sockets),
    };
    println!("{printed}");
    Ok(())
}

impl Cast {
    fn read(path: &Path) -> Result<Self> {
        let text =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }

    /// Does `work` with guests that remember every earlier run, and adds to the object that it returns.
    fn play(
        &self,
        connects: bool,
        work: impl FnOnce(&Self, &mut [Guest]) -> Result<Value>,
    ) -> Result<Value> {
        let expect = if self.ledgers.exists() { Expect::OwnWrites } else { Expect::Everything };
        let run = fastrand::u64(..);
        let mut guests = parallel::map(self.disks.iter().enumerate(), |(rank, disk)| {
            let client = connects.then(|| connect(&disk.name, &disk.address)).transpose()?;
            let mut guest = Guest::new(disk.seat(rank), client, run, disk.number, expect);
            guest.stops_on_error = true;
            Ok(guest)
        })?;
        restore_ledgers(&self.ledgers, &mut guests)?;
        let outcome = work(self, &mut guests);
        save_ledgers(&self.ledgers, &guests)?;
        let mut outcome = outcome?;
        outcome["checked_sectors"] =
            guests.iter().map(|it| it.ledger.checked_sectors()).sum::<u64>().into();
        Ok(outcome)
    }
}

impl Disk {
    fn seat(&self, rank: usize) -> Seat {
        Seat {
            name: self.name.clone(),
            host: 0,
            rank,
            share: self.writes_per_second,
            size_bytes: self.hot_bytes + self.aged_bytes,
            cold_share: COLD_SHARE,
            bulk_bytes: self.aged_bytes,
        }
    }

    fn job(&self) -> Job {
        let writes_per_second = self.writes_per_second;
        match self.scatters {
            true => Job { shape: PLAIN, pace: Pace::Scattered { writes_per_second } },
            false => Job { shape: PEAK, pace: Pace::Open { writes_per_second } },
        }
    }
}

/// `address` is a vhost-user socket's path, or a forwarder's `HOST:PORT/SOCKET`.
fn connect(disk: &str, address: &str) -> Result<Client> {
    match address.split_once('/') {
        Some(("", _)) | None => Ok(Client::connect(address, PATIENCE)?),
        Some((machine, socket)) => forwarder::dial(machine, socket)
            .and_then(|stream| Client::over(stream, disk, PATIENCE))
            .with_context(|| format!("cannot open {address}")),
    }
}

fn load(cast: &Cast, guests: &mut [Guest]) -> Result<Value> {
    // Hosts' daemons and the network need the cores, and waits of a second are what is looked for.
    let threads = Threads { cores: vec![cores::allowed()?], polling: false };
    let load = Load { threads, warm_up_seconds: 0.0, expected_seconds: 0.0 };
    let names: Vec<_> = cast.disks.iter().map(|it| it.name.as_str()).collect();
    let job = |seat: &Seat| Some(cast.disks[seat.rank].job());
    let (record, timeline) = load.run(guests, job, |control| moves::follow(control, &names))?;
    Ok(waits::summarise(&record, &timeline))
}

fn read_back(guest: &mut Guest) -> Result<()> {
    let sectors = |bytes| bytes / SECTOR_BYTES as u64;
    let (hot, end) = (sectors(guest.seat.ordinary_bytes()), sectors(guest.seat.size_bytes));
    let pieces = (0..hot).step_by(READ_SECTORS as usize).map(|at| at..hot.min(at + READ_SECTORS));
    let stride = ((end - hot) / SCATTERED_READS).max(1).next_multiple_of(SCATTERED_STRIDE_SECTORS);
    let scattered = (hot..end).step_by(stride as usize).map(|at| at..at + 1);
    pieces.chain(scattered).try_for_each(|sectors| guest.read(sectors))
}
