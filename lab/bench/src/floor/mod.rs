//! The floor: one host of a program that makes Tandem's hops and waits, and does nothing else.
//!
//! ```text
//! guest ── NBD or vhost-user ──► owner ── TCP ──► mirror
//!                                  └─► flash         └─► flash
//! ```
//!
//! It has no index, checksums, TLS, destage or recovery, so a read returns some part of the log.
//! It shares no code with the daemon, or the daemon's overheads would hide in it. It trusts its
//! guests and peers, which are the benchmark's own.

mod flash;
mod nbd;
mod pipe;
mod vhost;

use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, BufMut};
use mio::{Events, Poll, Token};
use slab::Slab;
use tandem_admin::units::parse_duration;
use tandem_cluster::harness::wait_for;
use tandem_guest::SECTOR_BYTES;

use self::flash::Flash;
use self::pipe::Pipe;
use crate::args::FrontEnd;

/// Names in a host's directory, which is its current one.
pub(crate) const FLASH: &str = "flash";
pub(crate) const SOCKET: &str = "socket";
const ADDRESS: &str = "address";

const DISK_BYTES: u64 = 1 << 40;
const TO_MIRROR: Token = Token(usize::MAX - 1);
const FROM_OWNER: Token = Token(usize::MAX - 2);

/// The arguments of the hidden `tandem-lab bench-floor`.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The directory of the host that mirrors for this one
    #[arg(long)]
    mirror: PathBuf,
    #[arg(long, value_enum)]
    front_end: FrontEnd,
    #[arg(long, value_parser = parse_duration)]
    flash_latency: Duration,
    #[arg(long)]
    flash_sector: usize,
    /// Never sleep
    #[arg(long)]
    polling: bool,
}

/// Enough for a front end to answer a request.
#[derive(Clone, Copy)]
struct Ticket {
    connection: usize,
    request: u64,
}

enum Ask<'a> {
    Write(&'a [u8]),
    Read(usize),
    Flush,
}

trait Guests {
    /// `ready` has the tokens of this turn's events.
    fn poll(
        &mut self,
        ready: &[Token],
        ask: &mut dyn FnMut(Ticket, Ask<'_>) -> Result<()>,
    ) -> Result<()>;
    fn answer(&mut self, ticket: Ticket, data: &[u8]) -> Result<()>;
    fn send_answers(&mut self) -> Result<()> {
        Ok(())
    }
}

/// Why flash was asked for something.
enum Purpose {
    OwnWrite(usize),
    MirrorWrite(u64),
    Read(Ticket),
}

struct Host {
    flash: Flash<Purpose>,
    to_mirror: Pipe<mio::net::TcpStream>,
    from_owner: Pipe<mio::net::TcpStream>,
    /// Each with whether one of its two copies is done.
    writes: Slab<(Ticket, bool)>,
    finished: Vec<Ticket>,
    record: Vec<u8>,
}

/// Serves until it is killed, or loses a peer.
pub fn run(args: &Args) -> Result<()> {
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let mut poll = Poll::new()?;
    let mut host = Host::join(args, &poll)?;
    let mut guests: Box<dyn Guests> = match args.front_end {
        FrontEnd::Nbd => Box::new(nbd::Server::new(&poll)?),
        FrontEnd::Vhost => Box::new(vhost::Server::new(&poll, args.polling)?),
    };
    let (mut events, mut ready) = (Events::with_capacity(256), Vec::new());
    loop {
        let may_sleep = !args.polling && host.flash.is_idle();
        match poll.poll(&mut events, (!may_sleep).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => continue,
            polled => polled?,
        }
        ready.clear();
        ready.extend(events.iter().map(mio::event::Event::token));
        guests.poll(&ready, &mut |ticket, ask| host.take(ticket, ask))?;
        host.to_mirror.send()?;
        host.turn(&ready, &mut *guests)?;
        host.from_owner.send()?;
        guests.send_answers()?;
    }
}

impl Host {
    /// The hosts form a ring, in which each mirrors for the one before it.
    fn join(args: &Args, poll: &Poll) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        std::os::unix::fs::symlink(listener.local_addr()?.to_string(), ADDRESS)?;
        let address = wait_for("the mirror", || Ok(args.mirror.join(ADDRESS).read_link()?))?;
        let pipe = |stream: TcpStream, token| {
            stream.set_nodelay(true)?;
            tandem_tls::avoid_pacing(&stream);
            stream.set_nonblocking(true)?;
            Pipe::new(mio::net::TcpStream::from_std(stream), poll.registry(), token)
        };
        Ok(Self {
            to_mirror: pipe(TcpStream::connect(&*address.to_string_lossy())?, TO_MIRROR)?,
            from_owner: pipe(listener.accept()?.0, FROM_OWNER)?,
            flash: Flash::open(Path::new(FLASH), args.flash_latency, args.flash_sector)?,
            writes: Slab::new(),
            finished: Vec::new(),
            record: Vec::new(),
        })
    }

    fn take(&mut self, ticket: Ticket, ask: Ask<'_>) -> Result<()> {
        match ask {
            Ask::Flush => self.finished.push(ticket),
            Ask::Read(len) => self.flash.read(len, Purpose::Read(ticket))?,
            Ask::Write(data) => {
                let id = self.writes.insert((ticket, false));
                self.record.clear();
                self.record.put_u64(id as u64);
                self.record.put_u64((SECTOR_BYTES + data.len()) as u64);
                self.record.resize(SECTOR_BYTES, 0);
                self.record.put_slice(data);
                self.to_mirror.outbox.put_slice(&self.record);
                // The mirror's is the longer path, so it starts first. Whatever else arrives in
                // this turn shares one later send.
                if self.writes.len() == 1 {
                    self.to_mirror.send()?;
                }
                self.flash.append(&self.record, Purpose::OwnWrite(id))?;
            }
        }
        Ok(())
    }

    fn turn(&mut self, ready: &[Token], guests: &mut dyn Guests) -> Result<()> {
        if ready.contains(&FROM_OWNER) {
            self.from_owner.receive()?;
            while let Some(mut header) = self.from_owner.unread().get(..SECTOR_BYTES) {
                let (id, len) = (header.get_u64(), header.get_u64() as usize);
                let Some(record) = self.from_owner.take(len) else { break };
                self.flash.append(record, Purpose::MirrorWrite(id))?;
            }
        }
        if ready.contains(&TO_MIRROR) {
            self.to_mirror.receive()?;
            while let Some(id) = self.to_mirror.take(8).map(|mut id| id.get_u64()) {
                self.copy_done(id as usize);
            }
        }
        while let Some((purpose, data)) = self.flash.finished()? {
            match purpose {
                Purpose::OwnWrite(id) => self.copy_done(id),
                Purpose::MirrorWrite(id) => self.from_owner.outbox.put_u64(id),
                Purpose::Read(ticket) => guests.answer(ticket, &data)?,
            }
        }
        self.finished.drain(..).try_for_each(|ticket| guests.answer(ticket, &[]))
    }

    fn copy_done(&mut self, id: usize) {
        if std::mem::replace(&mut self.writes[id].1, true) {
            self.finished.push(self.writes.remove(id).0);
        }
    }
}
