//! The smallest driver of [`Frontends`]: an event loop that sleeps whenever it may, so that a lost
//! wake-up hangs a test.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender, TryRecvError};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Poll, Token, Waker};
use tandem_frontend::{Addresses, Frontends, Relay, SocketDirectory, SocketStore};
use tandem_log::DiskId;
use tandem_protocol::{Export, Generation, GuestError, GuestOp, GuestRequest, ReadData};

pub const DISK_BYTES: u64 = 128 << 20;
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub fn export(name: &str, generation: u64) -> Export {
    let disk = DiskId(name.bytes().map(u64::from).sum());
    Export::new(disk, name.into(), DISK_BYTES, Generation(generation))
}

pub fn addresses(socket_dir: &Path, name: &str, generation: u64) -> Addresses {
    let Export { disk, generation, .. } = export(name, generation);
    Addresses::of_attachment(socket_dir, name, disk, generation)
}

pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(2));
    }
}

/// For a test that maps most of the address space, which all share unless each has its own process.
pub fn take_address_space() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    let turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    wait_until("the last such test's memory is unmapped", || {
        let sizes = fs::read_to_string("/proc/self/statm").unwrap();
        let pages: usize = sizes.split(' ').next().unwrap().parse().unwrap();
        pages * rustix::param::page_size() < 16 << 40
    });
    turn
}

pub struct State {
    pub frontends: Frontends,
    /// Requests that are taken, and not yet answered.
    pub waiting: Vec<GuestRequest>,
    /// The disk whose requests are kept waiting.
    pub stalled: Option<DiskId>,
    pub arrivals: usize,
    disks: HashMap<DiskId, (Generation, Vec<u8>)>,
}

impl State {
    fn serve(&mut self) {
        let due = self.waiting.extract_if(.., |request| Some(request.disk) != self.stalled);
        for request in due.collect::<Vec<_>>() {
            let result = self.execute(&request);
            self.frontends.answer(request.id, result.map(in_several_buffers));
        }
    }

    fn execute(&mut self, request: &GuestRequest) -> Result<Bytes, GuestError> {
        let (generation, disk) = self.disks.get_mut(&request.disk).ok_or(GuestError::Moved)?;
        let range = |offset, len| offset as usize..(offset + len) as usize;
        match &request.op {
            _ if request.generation != *generation => return Err(GuestError::Moved),
            GuestOp::Read { offset, len } => return Ok(disk[range(*offset, *len)].to_vec().into()),
            GuestOp::Write { offset, data } => {
                disk[range(*offset, data.len() as u64)].copy_from_slice(data);
            }
            GuestOp::Zero { offset, len, .. } => disk[range(*offset, *len)].fill(0),
            GuestOp::Flush => {}
            GuestOp::Arrive | GuestOp::Status { .. } => self.arrivals += 1,
        }
        Ok(Bytes::new())
    }
}

type DeferredCall = Box<dyn FnOnce(&mut State) + Send>;

pub struct MemoryHost {
    socket_dir: PathBuf,
    calls: Option<Sender<DeferredCall>>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl MemoryHost {
    /// Starts with one disk, `a`.
    pub fn start(socket_dir: &Path) -> Self {
        let host = Self::start_empty(socket_dir, SocketStore::default());
        host.export("a", 1);
        host
    }

    /// Starts with disks `a` and `b`, and a relay that does nothing until the sender is dropped.
    pub fn start_with_late_relay(socket_dir: &Path) -> (Self, Sender<()>) {
        let directory = open_directory(socket_dir, SocketStore::default(), 1);
        let (sender, dropped) = mpsc::channel();
        let mut dropped = Some(dropped);
        let relay = move |socket| {
            let dropped = dropped.take().expect("the relay does not die");
            let run = move || {
                let _ = dropped.recv();
                Relay::serve(socket).unwrap();
            };
            thread::Builder::new().spawn(run).map(drop)
        };
        directory.set_relay(Relay::start(relay).unwrap());
        let host = Self::start_shard(socket_dir, directory, |_| true);
        host.export("a", 1);
        host.export("b", 1);
        (host, sender)
    }

    pub fn start_empty(socket_dir: &Path, store: SocketStore) -> Self {
        Self::start_shard(socket_dir, open_directory(socket_dir, store, 1), |_| true)
    }

    pub fn start_shard(
        socket_dir: &Path,
        directory: SocketDirectory,
        serves: fn(DiskId) -> bool,
    ) -> Self {
        let poll = Poll::new().unwrap();
        let waker = Waker::new(poll.registry(), Token(0)).unwrap();
        let (sender, calls) = mpsc::channel();
        let thread = Some(thread::spawn(move || run(poll, directory, serves, &calls)));
        Self { socket_dir: socket_dir.into(), calls: Some(sender), waker, thread }
    }

    /// Runs `call` on the loop's thread.
    pub fn with<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> T {
        let (sender, outcome) = mpsc::channel();
        let call = Box::new(move |state: &mut State| sender.send(call(state)).unwrap());
        self.calls.as_ref().unwrap().send(call).unwrap();
        self.waker.wake().unwrap();
        outcome.recv_timeout(TIMEOUT).unwrap()
    }

    pub fn export(&self, name: &str, generation: u64) {
        self.export_disk(export(name, generation));
    }

    pub fn export_disk(&self, export: Export) {
        self.with(move |state| {
            let blank = || (export.generation, vec![0; DISK_BYTES as usize]);
            state.disks.entry(export.disk).or_insert_with(blank).0 = export.generation;
            state.frontends.export(&export).unwrap();
        });
    }

    pub fn stall(&self, name: Option<&str>) {
        let disk = name.map(|name| export(name, 0).disk);
        self.with(move |state| state.stalled = disk);
    }

    pub fn waiting(&self) -> usize {
        self.with(|state| state.waiting.len())
    }

    pub fn withdraw(&self, name: &str) {
        let disk = export(name, 0).disk;
        self.with(move |state| {
            state.disks.remove(&disk);
            state.frontends.withdraw(disk);
        });
    }

    /// The addresses of a disk's latest attachment.
    pub fn addresses(&self, name: &str) -> Addresses {
        let disk = export(name, 0).disk;
        addresses(&self.socket_dir, name, self.with(move |state| state.disks[&disk].0.0))
    }
}

impl Drop for MemoryHost {
    fn drop(&mut self) {
        self.calls = None;
        self.waker.wake().unwrap();
        let outcome = self.thread.take().unwrap().join();
        assert!(outcome.is_ok() || thread::panicking(), "the event loop panicked");
    }
}

/// The socket directory of each relay that has not ended.
static RELAYS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub fn relays_in(socket_dir: &Path) -> usize {
    RELAYS.lock().unwrap().iter().filter(|it| *it == socket_dir).count()
}

pub fn open_directory(socket_dir: &Path, store: SocketStore, shards: usize) -> SocketDirectory {
    let directory = SocketDirectory::open(socket_dir.into(), store, shards).unwrap();
    directory.set_relay(start_relay(socket_dir));
    directory
}

pub fn start_relay(socket_dir: &Path) -> Relay {
    let socket_dir = socket_dir.to_owned();
    // Like the daemon's relay, this one outlives its host.
    let relay = move |socket| {
        let socket_dir = socket_dir.clone();
        RELAYS.lock().unwrap().push(socket_dir.clone());
        let run = move || {
            Relay::serve(socket).unwrap();
            RELAYS.lock().unwrap().extract_if(.., |it| *it == socket_dir).next();
        };
        thread::Builder::new().spawn(run).map(drop)
    };
    Relay::start(relay).unwrap()
}

/// Restarts a host as if its machine had booted since, so that its fixed addresses serve this process.
pub fn reboot(host: MemoryHost, socket_dir: &Path) -> MemoryHost {
    drop(host);
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
    for path in fs::read_dir(socket_dir).unwrap().map(|file| file.unwrap().path()) {
        if path.extension().is_some_and(|it| it == "offer") {
            let record = fs::read_to_string(&path).unwrap();
            fs::write(path, record.replace(boot_id.trim(), "earlier")).unwrap();
        }
    }
    MemoryHost::start(socket_dir)
}

fn run(
    mut poll: Poll,
    directory: SocketDirectory,
    serves: fn(DiskId) -> bool,
    calls: &mpsc::Receiver<DeferredCall>,
) {
    let registry = poll.registry().try_clone().unwrap();
    let frontends = Frontends::new(registry, Token(1), directory, serves).unwrap();
    let disks = HashMap::new();
    let mut state = State { frontends, waiting: Vec::new(), stalled: None, arrivals: 0, disks };
    let mut events = Events::with_capacity(64);
    loop {
        events.iter().for_each(|event| state.frontends.ready(event));
        let busy = state.frontends.poll(&mut state.waiting);
        state.frontends.step();
        state.frontends.take_jobs().for_each(tandem_frontend::CopyJob::run);
        let ran_call = match calls.try_recv() {
            Err(TryRecvError::Disconnected) => return,
            call => call.map(|call| call(&mut state)).is_ok(),
        };
        state.serve();
        state.frontends.flush();
        let may_sleep = !busy && !ran_call && state.frontends.prepare_to_sleep();
        // A signal ends the wait with an error and no events.
        let _ = poll.poll(&mut events, (!may_sleep).then_some(Duration::ZERO));
    }
}

/// A host answers a read from as many buffers as it has records.
fn in_several_buffers(mut bytes: Bytes) -> ReadData {
    let mut data = ReadData::default();
    for len in [512, 4096, 48 << 10].into_iter().cycle() {
        data.push(bytes.split_to(len.min(bytes.len())));
        if bytes.is_empty() {
            break;
        }
    }
    data
}
