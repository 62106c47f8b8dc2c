//! All that a VMM and its guest can do: control messages, rings, and files that shrink. Meanwhile
//! the host answers in any order, and its daemon goes away.
#![no_main]

use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use mio::{Events, Poll, Token};
use rustix::fs::{MemfdFlags, memfd_create};
use tandem_frontend::{Addresses, Frontends, Relay, SocketDirectory, SocketStore};
use tandem_fuzz::Word;
use tandem_log::DiskId;
use tandem_protocol::{Export, Generation, GuestError, GuestOp, GuestRequest, MAX_REQUEST_BYTES};
use vhost::vhost_user::message::FrontendReq::{self, *};
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

const DISK_BYTES: u64 = 1 << 30;
const FILE_BYTES: u64 = 1 << 18;
const QUEUE_SIZE: u16 = 8;
const DESCRIPTORS: u64 = 0;
const AVAILABLE: u64 = 0x100;
const USED: u64 = 0x200;
const HEADERS: u64 = 0x300;
const VERSION: u32 = 1;
const NEED_REPLY: u32 = 8;
const HEADER_BYTES: usize = 12;

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Shared {
    Memory,
    Log,
    Eventfd,
}

#[derive(Arbitrary, Debug)]
enum Step {
    Message {
        code: u8,
        needs_reply: bool,
        body: Vec<Word>,
        files: Vec<Shared>,
    },
    /// The messages of a well-behaved VMM, without which most of the device is out of reach.
    Negotiate,
    Start {
        event_index: bool,
        logging: bool,
    },
    Stop,
    /// A region comes or goes, in a message of the right shape.
    Region {
        is_added: bool,
        guest_address: Word,
        len: Word,
        vmm_address: Word,
        offset: Word,
    },
    /// The first region is removed, or is added again at any guest address.
    Replug(Option<Word>),
    RingAddresses([Word; 4]),
    Poke {
        file: Shared,
        address: u16,
        value: Word,
    },
    Descriptor {
        index: u8,
        address: Word,
        len: Word,
        flags: u8,
        next: u8,
    },
    Offer {
        head: u8,
    },
    Request {
        head: u8,
        kind: u8,
        sector: Word,
        len: Word,
    },
    Answer {
        index: u8,
        fails: bool,
    },
    Shrink {
        file: Shared,
        pages: u8,
    },
    LoseDaemon,
    Reconnect,
}

#[derive(Arbitrary, Debug)]
struct Input {
    relayed: bool,
    steps: Vec<Step>,
    last_bytes: Vec<u8>,
}

struct Host {
    poll: Poll,
    frontends: Frontends,
    waiting: Vec<GuestRequest>,
    dir: Rc<tempfile::TempDir>,
}

fn export() -> Export {
    Export::new(DiskId(1), "d".into(), DISK_BYTES, Generation(1))
}

impl Host {
    fn start(relayed: bool, dir: Rc<tempfile::TempDir>) -> Self {
        let poll = Poll::new().unwrap();
        let registry = poll.registry().try_clone().unwrap();
        let directory =
            SocketDirectory::open(dir.path().into(), SocketStore::default(), 1).unwrap();
        if relayed {
            let launch = |to| thread::Builder::new().spawn(|| Relay::serve(to).unwrap()).map(drop);
            directory.set_relay(Relay::start(launch).unwrap());
        }
        let mut frontends = Frontends::new(registry, Token(0), directory, |_| true).unwrap();
        frontends.export(&export()).unwrap();
        Self { poll, frontends, waiting: Vec::new(), dir }
    }

    fn connect(&mut self) -> Socket {
        let Export { name, disk, generation, .. } = export();
        let address = Addresses::of_attachment(self.dir.path(), &name, disk, generation);
        let socket = UnixStream::connect(address.vhost_user).unwrap();
        socket.set_nonblocking(true).unwrap();
        self.turn();
        Socket(socket)
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(8);
        let _ = self.poll.poll(&mut events, Some(Duration::ZERO));
        events.iter().for_each(|event| self.frontends.ready(event));
        self.frontends.poll(&mut self.waiting);
        self.frontends.take_jobs().for_each(tandem_frontend::CopyJob::run);
        self.frontends.flush();
        self.frontends.prepare_to_sleep();
    }

    fn answer(&mut self, index: usize, fails: bool) {
        let GuestRequest { id, op, .. } = self.waiting.swap_remove(index);
        let (offset, len, most, reply_bytes) = match op {
            GuestOp::Read { offset, len } => (offset, len, MAX_REQUEST_BYTES, len),
            GuestOp::Write { offset, data } => (offset, data.len() as u64, MAX_REQUEST_BYTES, 0),
            GuestOp::Zero { offset, len, .. } => (offset, len, DISK_BYTES, 0),
            _ => (0, 0, 0, 0),
        };
        assert!(offset % 512 == 0 && len % 512 == 0 && len <= most && offset + len <= DISK_BYTES);
        let data = vec![0xa5; reply_bytes as usize].into();
        self.frontends.answer(id, if fails { Err(GuestError::Damaged) } else { Ok(data) });
    }
}

struct Socket(UnixStream);

impl ScmSocket for Socket {
    fn socket_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

struct Vmm<'a> {
    host: &'a mut Host,
    relayed: bool,
    socket: Socket,
    files: [File; 2],
    eventfd: EventFd,
    available_index: u16,
}

impl Vmm<'_> {
    fn file(&self, which: Shared) -> &File {
        &self.files[which as usize % self.files.len()]
    }

    fn poke(&self, address: u64, bytes: &[u8]) {
        self.file(Shared::Memory).write_all_at(bytes, address).unwrap();
    }

    fn send(&self, code: u32, flags: u32, body: &[u8], files: &[Shared]) {
        let header = [code, flags, body.len() as u32].map(u32::to_ne_bytes);
        let descriptor = |&which| match which {
            Shared::Eventfd => self.eventfd.as_raw_fd(),
            file => self.file(file).as_raw_fd(),
        };
        let files: Vec<_> = files.iter().take(4).map(descriptor).collect();
        let _ = self.socket.send_with_fds(&[header.as_flattened(), body], &files);
    }

    fn tell(&self, request: FrontendReq, body: &[u64], files: &[Shared]) {
        let body: Vec<_> = body.iter().flat_map(|word| word.to_ne_bytes()).collect();
        self.send(request.into(), VERSION, &body, files);
    }

    /// Returns when all that was sent has been dealt with, or the connection has closed. If
    /// neither ever happens, the fuzzer reports a hang.
    fn settle(&mut self) {
        self.tell(GET_FEATURES, &[], &[]);
        self.tell(GET_FEATURES, &[], &[]);
        let (mut replies, mut buffer, mut in_a_row) = (Vec::new(), [0; 4096], 0);
        for turn in 0.. {
            self.host.turn();
            match self.socket.0.read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => thread::yield_now(),
                Ok(0) | Err(_) => return,
                Ok(len) => replies.extend(&buffer[..len]),
            }
            while let Some(header) = replies.first_chunk::<HEADER_BYTES>() {
                let word = |at: usize| u32::from_ne_bytes(header[at..at + 4].try_into().unwrap());
                let len = HEADER_BYTES + word(8) as usize;
                if len > replies.len() {
                    break;
                }
                in_a_row = if word(0) == u32::from(GET_FEATURES) { in_a_row + 1 } else { 0 };
                replies.drain(..len);
            }
            if in_a_row >= 2 {
                return;
            }
            // A ring stops only when its requests have been answered.
            if turn > 64 && !self.host.waiting.is_empty() {
                self.host.answer(0, false);
            }
        }
    }

    fn describe(&self, index: u8, address: u64, len: u64, flags: u8, next: u8) {
        let rest = len & 0xffff_ffff | u64::from(flags) << 32 | u64::from(next) << 48;
        let at = DESCRIPTORS + 16 * u64::from(u16::from(index) % QUEUE_SIZE);
        self.poke(at, [address, rest].map(u64::to_le_bytes).as_flattened());
    }

    fn offer(&mut self, head: u8) {
        let entry = AVAILABLE + 4 + 2 * u64::from(self.available_index % QUEUE_SIZE);
        self.poke(entry, &[head, 0]);
        self.available_index = self.available_index.wrapping_add(1);
        self.poke(AVAILABLE + 2, &self.available_index.to_le_bytes());
    }

    fn start(&self, event_index: bool, logging: bool) {
        let features = 1 << 30 | u64::from(event_index) << 29 | u64::from(logging) << 26;
        let size = u64::from(QUEUE_SIZE);
        self.tell(SET_FEATURES, &[features], &[]);
        self.tell(SET_MEM_TABLE, &[1, 0, FILE_BYTES, 0, 0], &[Shared::Memory]);
        self.tell(SET_VRING_NUM, &[size << 32], &[]);
        self.tell(SET_VRING_ADDR, &[0, DESCRIPTORS, USED, AVAILABLE, USED], &[]);
        self.tell(SET_VRING_KICK, &[0], &[Shared::Eventfd]);
        if logging {
            self.tell(SET_LOG_BASE, &[8, 0], &[Shared::Log]);
        }
        self.tell(SET_VRING_ENABLE, &[1 << 32], &[]);
    }

    fn plug(&self, is_added: bool, region: [u64; 4]) {
        let body = [&[0][..], &region].concat();
        match is_added {
            true => self.tell(ADD_MEM_REG, &body, &[Shared::Memory]),
            false => self.tell(REM_MEM_REG, &body, &[]),
        }
    }

    fn take(&mut self, step: Step) {
        let is_for_the_socket = matches!(
            step,
            Step::Message { .. }
                | Step::Negotiate
                | Step::Start { .. }
                | Step::Stop
                | Step::Region { .. }
                | Step::Replug(_)
                | Step::RingAddresses(_)
        );
        match step {
            Step::Message { code, needs_reply, body, files } => {
                let body: Vec<_> = body.iter().flat_map(|it| it.get().to_ne_bytes()).collect();
                let flags = if needs_reply { VERSION | NEED_REPLY } else { VERSION };
                self.send(u32::from(code % 48), flags, &body, &files);
            }
            Step::Negotiate => {
                self.settle();
                self.tell(SET_PROTOCOL_FEATURES, &[0x920b], &[]);
            }
            Step::Start { event_index, logging } => self.start(event_index, logging),
            Step::Stop => self.tell(GET_VRING_BASE, &[0], &[]),
            Step::Region { is_added, guest_address, len, vmm_address, offset } => {
                self.plug(is_added, [guest_address, len, vmm_address, offset].map(Word::get));
            }
            Step::Replug(to) => {
                self.plug(to.is_some(), [to.map_or(0, Word::get), FILE_BYTES, 0, 0])
            }
            Step::RingAddresses(addresses) => {
                self.tell(SET_VRING_ADDR, &[&[0][..], &addresses.map(Word::get)].concat(), &[]);
            }
            Step::Poke { file, address, value } => {
                self.file(file).write_all_at(&value.get().to_le_bytes(), address.into()).unwrap();
            }
            Step::Descriptor { index, address, len, flags, next } => {
                self.describe(index, address.get(), len.get(), flags, next);
            }
            Step::Offer { head } => self.offer(head),
            Step::Request { head, kind, sector, len } => {
                let (head, kind) = (head % 4 * 2, u64::from(kind % 16));
                let header = HEADERS + 16 * u64::from(head);
                self.poke(header, [kind, sector.get()].map(u64::to_le_bytes).as_flattened());
                // The data shares a descriptor with the status or with the header.
                let (inward, outward) = if kind & 7 == 0 { (len.get(), 0) } else { (0, len.get()) };
                self.describe(head, header, outward.wrapping_add(16), 1, head + 1);
                self.describe(head + 1, 0x1000, inward.wrapping_add(1), 2, 0);
                self.offer(head);
            }
            Step::Answer { index, fails } => {
                if let Some(index) = usize::from(index).checked_rem(self.host.waiting.len()) {
                    self.host.answer(index, fails);
                }
            }
            Step::Shrink { file, pages } => {
                self.file(file).set_len(u64::from(pages) << 12).unwrap()
            }
            Step::LoseDaemon => *self.host = Host::start(self.relayed, self.host.dir.clone()),
            Step::Reconnect => self.socket = self.host.connect(),
        }
        if is_for_the_socket { self.settle() } else { self.host.turn() }
    }
}

fn shared_file() -> File {
    let file = File::from(memfd_create("fuzz", MemfdFlags::CLOEXEC).unwrap());
    file.set_len(FILE_BYTES).unwrap();
    file
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let Input { relayed, steps, last_bytes } = input;
    let host = &mut Host::start(relayed, tempfile::tempdir_in("/dev/shm").unwrap().into());
    let (socket, eventfd) = (host.connect(), EventFd::new(EFD_NONBLOCK).unwrap());
    let files = [(); 2].map(|()| shared_file());
    let mut vmm = Vmm { host, relayed, socket, files, eventfd, available_index: 0 };
    steps.into_iter().take(64).for_each(|step| vmm.take(step));
    let _ = vmm.socket.0.write(&last_bytes);
    for _ in 0..4 {
        vmm.host.turn();
    }
    while !vmm.host.waiting.is_empty() {
        vmm.host.answer(0, false);
    }
});
