//! Runs the production protocol on real threads and the real clock, with everything else made up.
//!
//! Flash and links have a latency and a rate. Messages are encoded, and not encrypted. The array and
//! the registry answer at once. Each host has the threads of a daemon with four cores: one shard, and
//! three that run its computations and copy its bulk messages. A fifth plays the drive, by making up
//! large reads and keeping large writes. A thread that has nothing to do sleeps.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tandem_log::{DiskId, DriveId, HostId, SECTOR_BYTES};
use tandem_protocol::{
    Action, ArrayOp, DriveConfig, Entry, Event, FlashOp, Host, HostConfig, Identity, Lane, Message,
    Recipient, RegistryOp, RegistryReply, Revision, SMALL_REQUEST_BYTES, Shard, Stored, Time,
    Tuning,
};

use super::wreck::{Flash, geometry};

/// What a daemon with four cores has.
pub const SHARDS: usize = 1;
/// Its bulk thread and its two link threads.
pub const CARRIERS: usize = 3;
/// A shard polls for an event that is due sooner than this.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);
const LONGEST_SLEEP: Duration = Duration::from_millis(50);
const FLASH_LATENCY: Duration = Duration::from_micros(20);
pub const FLASH_BYTES_PER_SECOND: f64 = 3e9;
const LINK_LATENCY: Duration = Duration::from_micros(50);

/// An event, and when it is due.
pub type Inbox = mpsc::Receiver<(Time, Event)>;

pub struct Machine {
    identity: Identity,
    flash: Flash,
    shards: Vec<mpsc::Sender<(Time, Event)>>,
    /// Until when its link is busy with what it receives.
    link_busy_until: Mutex<Time>,
    pub carriers: Jobs,
    pub drive: Jobs,
}

type Job = Box<dyn FnOnce(&World, &Machine) + Send>;

/// Work that waits for some of a machine's threads.
#[derive(Default)]
pub struct Jobs {
    waiting: Mutex<VecDeque<Job>>,
    arrived: Condvar,
}

impl Jobs {
    fn push(&self, job: impl FnOnce(&World, &Machine) + Send + 'static) {
        self.waiting.lock().expect("no thread panics").push_back(Box::new(job));
        self.arrived.notify_one();
    }

    /// Does the work until the run is over.
    pub fn run(&self, world: &World, machine: &Machine) {
        while !world.is_over.load(Relaxed) {
            let mut waiting = self.waiting.lock().expect("no thread panics");
            let Some(job) = waiting.pop_front() else {
                drop(self.arrived.wait_timeout(waiting, LONGEST_SLEEP));
                continue;
            };
            drop(waiting);
            job(world, machine);
        }
    }
}

impl Machine {
    pub fn new(identity: Identity, flash: Flash) -> (Self, Vec<Inbox>) {
        let (shards, inboxes) = (0..SHARDS).map(|_| mpsc::channel()).unzip();
        let (link_busy_until, carriers, drive) = Default::default();
        (Self { identity, flash, shards, link_busy_until, carriers, drive }, inboxes)
    }

    /// A shard that has ended needs no events.
    pub fn tell(&self, due: Time, event: Event) {
        let shards = match event.recipient(SHARDS) {
            Recipient::Shard(index) => &self.shards[index..=index],
            Recipient::Any => &self.shards[..1],
            Recipient::All => &self.shards[..],
        };
        shards.iter().for_each(|shard| shard.send((due, event.clone())).unwrap_or_default());
    }
}

/// What all the threads share.
pub struct World {
    pub machines: Vec<Machine>,
    pub entries: Mutex<BTreeMap<DiskId, (Revision, Entry)>>,
    /// Each volume's written sectors, by offset.
    pub volumes: Mutex<HashMap<String, HashMap<u64, Vec<u8>>>>,
    pub link_bytes_per_second: f64,
    pub began: Instant,
    pub is_over: AtomicBool,
}

/// The earliest time after `busy_until` by which some bytes can have passed, which it becomes.
fn occupy(busy_until: &mut Time, now: Time, bytes: u64, per_second: f64) -> Time {
    *busy_until = now.max(*busy_until) + Duration::from_secs_f64(bytes as f64 / per_second);
    *busy_until
}

impl World {
    pub fn now(&self) -> Time {
        Time(self.began.elapsed().as_nanos() as u64)
    }

    /// Runs a shard until the run is over. What is meant for guests and the operator goes to `report`.
    pub fn run_shard(
        &self,
        machine: &Machine,
        shard: Shard,
        inbox: Inbox,
        report: impl Fn(Action),
    ) {
        // Making up what the scrub reads would cost more than verifying it.
        let tuning = Tuning { scrub_bytes_per_second: 0, ..Tuning::default() };
        let config = HostConfig {
            initiator: String::new(),
            identity: machine.identity,
            geometry: geometry(),
            drives: vec![DriveConfig {
                id: DriveId(machine.identity.flash.0),
                geometry: geometry(),
                is_marked: true,
                physical_bytes: 512,
            }],
            memory_bytes: 512 << 30,
            tuning,
        };
        let mut host = Host::new(config, shard, self.now());
        let (mut due, mut count, mut flash_busy_until) = (BTreeMap::new(), 0u64, Time(0));
        let mut arrived: Vec<(Time, Event)> = Vec::new();
        while !self.is_over.load(Relaxed) {
            let now = self.now();
            for (at, event) in arrived.drain(..).chain(inbox.try_iter()) {
                count += 1;
                due.insert((at, count), event);
            }
            while let Some(next) = due.first_entry().filter(|next| next.key().0 <= now) {
                host.handle(now, next.remove());
            }
            let has_more = host.work(now);
            while let Some(action) = host.next_action() {
                let mut tell = |event| arrived.push((now, event));
                match action {
                    Action::Flash { op, request, .. } => {
                        let (extent, rate) =
                            (request.extent(), FLASH_BYTES_PER_SECOND / SHARDS as f64);
                        let done =
                            occupy(&mut flash_busy_until, now, extent.end - extent.start, rate);
                        host.flash_started(op);
                        let finish = move |flash: &Flash| Event::FlashDone {
                            op,
                            result: Ok(at_flash(flash, &request)),
                        };
                        let done = done + FLASH_LATENCY;
                        if extent.end - extent.start <= SMALL_REQUEST_BYTES {
                            arrived.push((done, finish(&machine.flash)));
                        } else {
                            machine.drive.push(move |_, it| it.tell(done, finish(&it.flash)));
                        }
                    }
                    Action::Send { to, lane: Lane::Bulk, message } => {
                        machine
                            .carriers
                            .push(move |world, it| world.send(it, to, Lane::Bulk, message));
                    }
                    Action::Send { to, lane, message } => self.send(machine, to, lane, message),
                    // A disk that has loaded begins to destage. An array that took that at once would
                    // keep the shard busy.
                    Action::Array { request: ArrayOp::Write { durable: false, .. }, .. } => {}
                    Action::Array { op, volume, request, .. } => {
                        tell(Event::ArrayDone {
                            op,
                            result: Ok(self.at_array(&volume.uri, request)),
                        });
                    }
                    Action::Compute { op, work } => machine.carriers.push(move |world, machine| {
                        work.run();
                        machine.tell(world.now(), Event::Computed { op });
                    }),
                    Action::Registry { op, request } => {
                        tell(Event::RegistryDone { op, reply: self.at_registry(request) });
                    }
                    Action::Watch(disk) => tell(Event::Entry(self.stored(disk).into())),
                    Action::WakeShards => machine.tell(now, Event::ShardsChanged),
                    other => report(other),
                }
            }
            if !has_more && arrived.is_empty() {
                let next = due.keys().next().map(|(at, _)| *at).into_iter().chain(host.deadline());
                match next.map(|at| at - now).fold(LONGEST_SLEEP, Duration::min) {
                    idle if idle < SHORTEST_SLEEP => std::thread::yield_now(),
                    idle => arrived.extend(inbox.recv_timeout(idle - SHORTEST_SLEEP / 2)),
                }
            }
        }
    }

    /// A host that has no machine is silent. Small messages pass the queue on the link.
    fn send(&self, from: &Machine, to: HostId, lane: Lane, message: Message) {
        let Some(to) = self.machines.iter().find(|it| it.identity.host == to) else { return };
        let mut head = Vec::new();
        let data = Bytes::copy_from_slice(&message.split(&mut head));
        let (now, bytes) = (self.now(), (head.len() + data.len()) as u64);
        let mut busy_until = to.link_busy_until.lock().expect("no thread panics");
        let queued = occupy(&mut busy_until, now, bytes, self.link_bytes_per_second);
        drop(busy_until);
        let message = Message::join(&head, data).expect("it was just encoded");
        let sent = if lane == Lane::Fast { now } else { queued };
        to.tell(sent + LINK_LATENCY, Event::Message { from: from.identity, message });
    }

    fn stored(&self, disk: DiskId) -> Stored {
        let (revision, entry) = self.entries.lock().expect("no thread panics")[&disk].clone();
        Stored { disk, revision, entry: Some(entry) }
    }

    fn at_registry(&self, request: RegistryOp) -> RegistryReply {
        let entries = || self.entries.lock().expect("no thread panics");
        match request {
            RegistryOp::Get(disk) | RegistryOp::GetIfWritable(disk) => {
                RegistryReply::Current(self.stored(disk).into())
            }
            RegistryOp::Halt { reason, .. } => panic!("{reason}"),
            RegistryOp::Scan(_) => {
                let disks: Vec<_> = entries().keys().copied().collect();
                RegistryReply::Found(disks.into_iter().map(|disk| self.stored(disk)).collect())
            }
            RegistryOp::CompareAndSwap { expected, entry, .. } => {
                let (disk, revision) = (entry.spec.id, Revision(expected.0 + 1));
                let matches = |stored: &&mut (Revision, Entry)| stored.0 == expected;
                if entries()
                    .get_mut(&disk)
                    .filter(matches)
                    .map(|it| *it = (revision, *entry))
                    .is_none()
                {
                    return RegistryReply::Current(self.stored(disk).into());
                }
                let event = Event::Entry(self.stored(disk).into());
                self.machines.iter().for_each(|machine| machine.tell(self.now(), event.clone()));
                RegistryReply::Swapped(revision)
            }
        }
    }

    fn at_array(&self, volume: &str, request: ArrayOp) -> Bytes {
        const SECTOR: usize = SECTOR_BYTES as usize;
        let mut volumes = self.volumes.lock().expect("no thread panics");
        let sectors = volumes.entry(volume.to_owned()).or_default();
        match request {
            ArrayOp::Write { offset, data, .. } => {
                sectors.extend((offset..).step_by(SECTOR).zip(data.chunks(SECTOR).map(Vec::from)));
                Bytes::new()
            }
            ArrayOp::Read { offset, len } => {
                let sector = |at| sectors.get(&at).map_or(&[0; SECTOR][..], Vec::as_slice);
                Vec::from_iter((offset..offset + len).step_by(SECTOR).map(sector)).concat().into()
            }
            _ => Bytes::new(),
        }
    }
}

fn at_flash(flash: &Flash, request: &FlashOp) -> Bytes {
    if let &FlashOp::Read { offset, len } = request {
        return flash.read(offset, len);
    }
    let mut offset = request.extent().start;
    for buffer in request.buffers() {
        flash.write(offset, buffer);
        offset += buffer.len() as u64;
    }
    Bytes::new()
}
