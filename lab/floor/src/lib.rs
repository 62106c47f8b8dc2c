//! The floor: the least that Tandem's data path could cost. It is a measuring tool, with no
//! recovery, no control plane and no array, and its keys are fixed.
//!
//! One process is one host. It serves some disks over vhost-user-blk, sends their records to one
//! other host, and stores the records of whichever host connects to it.
//!
//! ```text
//! guest ─► owner ─► lane ─► link ══ TCP ══► link ─► mirror
//!            └─► drive                                └─► drive
//! ```
//!
//! One thread makes every decision, as [`owner`] and as [`mirror`]. Up to three [`link`] threads
//! take its batches in turn, and have the cipher and the sockets. A write is copied from the guest
//! once, escaped, summed, given a digest, encrypted, verified, stored twice and committed in order.
//! A read is verified, and waits for the mirror's proof that this host is still the owner.

mod buffer;
mod drive;
mod guest;
mod lane;
mod link;
mod mirror;
mod owner;
mod record;
mod vhost_user;
mod wire;

use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use socket2::{Domain, Socket, Type};
use tandem_cluster::cores;

pub use self::drive::Access;
use self::drive::Drive;
use self::link::Link;
use self::mirror::Mirror;
use self::owner::{Owner, Pieces};

/// A host writes its address to this file in its folder.
const ADDRESS_FILE: &str = "address";
/// The decider cannot keep more link threads busy.
const MAX_LINKS: usize = 3;
/// More than a disk's guest can have waiting for a link.
const QUEUE_SLOTS_PER_DISK: usize = 256;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;

/// The arguments of one host. Its folder is the working directory.
#[derive(clap::Args)]
pub struct Args {
    /// Each disk, as NAME=BYTES. It is served at NAME.sock
    #[arg(value_parser = parse_disk)]
    disks: Vec<(String, u64)>,
    /// The folder of the host that mirrors them
    #[arg(long)]
    mirror: PathBuf,
    /// A file or device that has been written from end to end. ITS DATA IS OVERWRITTEN
    #[arg(long)]
    flash: PathBuf,
    /// How the flash is reached
    #[arg(long, value_enum)]
    access: Access,
    /// The least that a flash operation takes
    #[arg(long, value_parser = humantime::parse_duration)]
    flash_latency: Duration,
    /// The core of the kernel thread that plays a drive
    #[arg(long)]
    drive_core: Option<u32>,
    /// Cores of its own, as many on every host. With none, it has the threads of four, on any core
    #[arg(long, value_delimiter = ',')]
    cores: Vec<usize>,
}

fn parse_disk(text: &str) -> Result<(String, u64)> {
    let (name, bytes) = text.split_once('=').context("write it as NAME=BYTES")?;
    Ok((name.into(), bytes.parse()?))
}

/// The flash that a host needs, if its guests' records take `log_bytes`. Nothing destages.
pub fn flash_bytes(log_bytes: u64, disks: usize) -> u64 {
    drive::MIRROR_BYTES + log_bytes + disks as u64 * drive::SEGMENT_BYTES
}

/// Runs a host until one of its threads fails.
pub fn serve(args: &Args) -> Result<Infallible> {
    let links = args.cores.len().checked_sub(1).map_or(MAX_LINKS, |it| it.clamp(1, MAX_LINKS));
    if !args.cores.is_empty() {
        cores::confine_this_thread(&args.cores)?;
    }
    let mut own_cores = args.cores.iter().rev().copied().filter(|_| args.cores.len() > 1);
    let (fail, failures) = mpsc::channel();
    let (mut lanes, mut handovers, decider_core) = (Vec::new(), Vec::new(), own_cores.next());
    for (to_mirror, from_owner) in connect(&args.mirror, links)? {
        let slots = QUEUE_SLOTS_PER_DISK * args.disks.len().max(16);
        let (mut link, lane, handover) = Link::new(to_mirror, from_owner, slots)?;
        poll_on(own_cores.next(), fail.clone(), move || link.pass());
        lanes.push(lane);
        handovers.push(handover);
    }
    let mut drive = Drive::open(&args.flash, args.access, args.flash_latency, args.drive_core)?;
    let mut mirror = Mirror::new(handovers);
    let pieces = if links > 1 { Pieces::SMALL } else { Pieces::LARGE };
    let mut owner = Owner::new(lanes, pieces, vhost_user::listen(&args.disks)?, args.disks.len());
    poll_on(decider_core, fail, move || {
        let now = std::time::Instant::now();
        drive.reap(now)?;
        let mirrored = mirror.pass(&mut drive)?;
        owner.pass(&mut drive, now, mirrored)
    });
    Err(failures.recv()?)
}

/// Starts a thread that repeats `pass` until it fails. Without a core of its own, the thread gives
/// way to others after each pass.
fn poll_on(
    core: Option<usize>,
    fail: mpsc::Sender<anyhow::Error>,
    mut pass: impl FnMut() -> Result<()> + Send + 'static,
) {
    let mut poll = move || -> Result<Infallible> {
        core.map_or(Ok(()), |core| cores::confine_this_thread(&[core]))?;
        loop {
            pass()?;
            if core.is_none() {
                std::thread::yield_now();
            }
        }
    };
    std::thread::spawn(move || {
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(&mut poll));
        let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow!("a thread crashed")));
        fail.send(error)
    });
}

/// For each link, a connection to this host's mirror and one from the host that it mirrors.
fn connect(mirror: &Path, links: usize) -> Result<Vec<(TcpStream, TcpStream)>> {
    let new_socket = || -> Result<Socket> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        // Before connecting, because pacing stays on once BBR has had the socket.
        tandem_tls::avoid_pacing(&socket);
        socket.set_tcp_nodelay(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        Ok(socket)
    };
    let listener = new_socket()?;
    listener.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())?;
    listener.listen(MAX_LINKS as i32)?;
    let listener = TcpListener::from(listener);
    std::fs::write("draft", listener.local_addr()?.to_string())?;
    std::fs::rename("draft", ADDRESS_FILE)?;

    let path = mirror.join(ADDRESS_FILE);
    tandem_cluster::harness::wait_until("the mirror's address", || path.exists())?;
    let address: SocketAddr = std::fs::read_to_string(path)?.parse()?;
    let dial = |_| new_socket().and_then(|it| Ok(it.connect(&address.into()).map(|()| it)?));
    let dialled: Vec<_> = (0..links).map(dial).collect::<Result<_>>()?;
    dialled.into_iter().map(|it| Ok((it.into(), listener.accept()?.0))).collect()
}
