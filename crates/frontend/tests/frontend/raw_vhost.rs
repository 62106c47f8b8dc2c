//! A VMM and its guest, which put on their rings whatever they are told to.

use std::fs::File;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};
use tandem_frontend::Addresses;
use vhost::vhost_user::message::{VhostUserHeaderFlag, VhostUserInflight, VhostUserVirtioFeatures};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_ring::*;
use vmm_sys_util::eventfd::{EFD_NONBLOCK, EventFd};
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

use crate::memory_host::{MemoryHost, wait_until};

pub const QUEUES: usize = 2;
pub const QUEUE_SIZE: u16 = 64;
pub const MEMORY_BYTES: u64 = 64 << 20;
pub const VMM_ADDRESS: u64 = 0x7000_0000_0000;
/// Below this are the rings, and then a page for each request's header and status.
pub const DATA: u64 = 1 << 20;
pub const LOG_ALL: u64 = VhostUserVirtioFeatures::LOG_ALL.bits();
pub const NEXT: u16 = VRING_DESC_F_NEXT as u16;
pub const WRITABLE: u16 = VRING_DESC_F_WRITE as u16;
pub const INDIRECT: u16 = VRING_DESC_F_INDIRECT as u16;

pub fn shared_file(len: u64) -> File {
    let file = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
    file.set_len(len).unwrap();
    file
}

pub fn descriptors(queue: usize) -> u64 {
    0x1000 + queue as u64 * 0x3000
}

pub fn available(queue: usize) -> u64 {
    descriptors(queue) + 0x1000
}

pub fn used(queue: usize) -> u64 {
    descriptors(queue) + 0x2000
}

pub fn header_address(queue: usize, head: u16) -> u64 {
    0x10000 + (queue as u64 * u64::from(QUEUE_SIZE) + u64::from(head)) * 0x1000
}

/// Does what QEMU does as it connects, whether or not its VM runs.
pub fn negotiate(host: &MemoryHost, name: &str) -> Frontend {
    negotiate_at(&host.addresses(name))
}

pub fn negotiate_at(addresses: &Addresses) -> Frontend {
    negotiate_on(Frontend::connect(&addresses.vhost_user, QUEUES as u64).unwrap())
}

pub fn negotiate_on(mut vmm: Frontend) -> Frontend {
    vmm.get_features().unwrap();
    let protocol = vmm.get_protocol_features().unwrap();
    vmm.set_protocol_features(protocol).unwrap();
    vmm.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
    vmm
}

/// A migration's log of the pages that the back end has written.
pub struct DirtyLog(File);

impl DirtyLog {
    const BYTES: usize = 4096;

    pub fn share(vmm: &Frontend) -> Self {
        let file = shared_file(Self::BYTES as u64);
        let (mmap_size, mmap_handle) = (Self::BYTES as u64, file.as_raw_fd());
        let region = VhostUserDirtyLogRegion { mmap_size, mmap_offset: 0, mmap_handle };
        vmm.set_log_base(0, Some(region)).unwrap();
        Self(file)
    }

    /// Empties the log, and returns the addresses of the pages that were in it.
    pub fn collect(&self) -> Vec<u64> {
        let mut bits = [0; Self::BYTES];
        self.0.read_exact_at(&mut bits, 0).unwrap();
        self.0.write_all_at(&[0; Self::BYTES], 0).unwrap();
        let pages = (0..8 * bits.len()).filter(|page| bits[page / 8] & 1 << (page % 8) != 0);
        pages.map(|page| page as u64 * 4096).collect()
    }
}

/// The part that outlives a connection.
pub struct Guest {
    pub memory: File,
    pub kick: EventFd,
    pub call: EventFd,
    pub inflight: Option<(VhostUserInflight, File)>,
    /// Whether a migration is under way as the VMM connects.
    pub migrating: bool,
    /// Where a migration's source has said that the rings stand, if that is not their used index.
    pub bases: Option<[u16; QUEUES]>,
}

impl Guest {
    pub fn new() -> Self {
        let [kick, call] = [(); 2].map(|()| EventFd::new(EFD_NONBLOCK).unwrap());
        let memory = shared_file(MEMORY_BYTES);
        Self { memory, kick, call, inflight: None, migrating: false, bases: None }
    }

    /// Does all that QEMU does before it starts the rings.
    pub fn connect(&mut self, host: &MemoryHost, name: &str) -> Frontend {
        self.set_up(negotiate(host, name))
    }

    pub fn set_up(&mut self, mut vmm: Frontend) -> Frontend {
        let features = vmm.get_features().unwrap();
        let unwanted = if self.migrating { 0 } else { LOG_ALL };
        vmm.set_features(features & !(1 << VIRTIO_RING_F_EVENT_IDX | unwanted)).unwrap();
        let wanted = VhostUserInflight::new(0, 0, QUEUES as u16, QUEUE_SIZE);
        let (shape, file) =
            self.inflight.get_or_insert_with(|| vmm.get_inflight_fd(&wanted).unwrap());
        vmm.set_inflight_fd(shape, file.as_raw_fd()).unwrap();
        let region = VhostUserMemoryRegionInfo {
            memory_size: MEMORY_BYTES,
            userspace_addr: VMM_ADDRESS,
            mmap_handle: self.memory.as_raw_fd(),
            ..Default::default()
        };
        vmm.set_mem_table(&[region]).unwrap();
        (0..QUEUES).for_each(|queue| vmm.set_vring_call(queue, &self.call).unwrap());
        vmm
    }

    pub fn start_rings(&self, vmm: &mut Frontend) {
        for queue in 0..QUEUES {
            self.name_ring(vmm, queue);
            vmm.set_vring_enable(queue, true).unwrap();
        }
    }

    /// QEMU names every ring before it enables any.
    pub fn name_rings(&self, vmm: &Frontend) {
        (0..QUEUES).for_each(|queue| self.name_ring(vmm, queue));
    }

    fn name_ring(&self, vmm: &Frontend, queue: usize) {
        let ring = VringConfigData {
            queue_max_size: QUEUE_SIZE,
            queue_size: QUEUE_SIZE,
            desc_table_addr: VMM_ADDRESS + descriptors(queue),
            avail_ring_addr: VMM_ADDRESS + available(queue),
            used_ring_addr: VMM_ADDRESS + used(queue),
            ..Default::default()
        };
        vmm.set_vring_num(queue, QUEUE_SIZE).unwrap();
        vmm.set_vring_base(queue, self.bases.map_or(self.completed(queue), |it| it[queue]))
            .unwrap();
        vmm.set_vring_addr(queue, &ring).unwrap();
        vmm.set_vring_kick(queue, &self.kick).unwrap();
    }

    pub fn boot(host: &MemoryHost, name: &str) -> (Self, Frontend) {
        let mut guest = Self::new();
        let mut vmm = guest.connect(host, name);
        guest.start_rings(&mut vmm);
        (guest, vmm)
    }

    pub fn begin_migration(vmm: &Frontend) -> DirtyLog {
        let log = DirtyLog::share(vmm);
        vmm.set_features(vmm.get_features().unwrap() & !(1 << VIRTIO_RING_F_EVENT_IDX)).unwrap();
        log
    }

    pub fn poke(&self, address: u64, bytes: &[u8]) {
        self.memory.write_all_at(bytes, address).unwrap();
    }

    pub fn peek(&self, address: u64, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.memory.read_exact_at(&mut bytes, address).unwrap();
        bytes
    }

    pub fn peek_u16(&self, address: u64) -> u16 {
        u16::from_le_bytes(self.peek(address, 2).try_into().unwrap())
    }

    /// Writes descriptors `(address, length, flags, next)` from `head` on, and offers that head.
    pub fn offer(&self, queue: usize, head: u16, chain: &[(u64, u32, u16, u16)]) {
        for (index, &(address, len, flags, next)) in (u64::from(head)..).zip(chain) {
            let fields = u128::from(len) | u128::from(flags) << 32 | u128::from(next) << 48;
            let descriptor = u128::from(address) | fields << 64;
            self.poke(descriptors(queue) + index * 16, &descriptor.to_le_bytes());
        }
        let index = self.peek_u16(available(queue) + 2);
        self.poke(available(queue) + 4 + 2 * u64::from(index % QUEUE_SIZE), &head.to_le_bytes());
        self.poke(available(queue) + 2, &(index + 1).to_le_bytes());
        if self.peek_u16(used(queue)) & VRING_USED_F_NO_NOTIFY as u16 == 0 {
            self.kick.write(1).unwrap();
        }
    }

    /// Offers a well-formed request, whose `data` is `(address, length, flags)` for each buffer.
    pub fn submit(
        &self,
        queue: usize,
        head: u16,
        kind: u32,
        sector: u64,
        data: &[(u64, u32, u16)],
    ) {
        let header = header_address(queue, head);
        self.poke(header, &(u128::from(kind) | u128::from(sector) << 64).to_le_bytes());
        self.poke(header + 16, &[0xff]);
        let buffers = [&[(header, 16, 0)], data].concat().into_iter().zip(head + 1..);
        let mut chain: Vec<_> =
            buffers.map(|((at, len, flags), next)| (at, len, flags | NEXT, next)).collect();
        chain.push((header + 16, 1, WRITABLE, 0));
        self.offer(queue, head, &chain);
    }

    pub fn completed(&self, queue: usize) -> u16 {
        self.peek_u16(used(queue) + 2)
    }

    /// Submits a request, waits for it, and returns its status.
    pub fn ask(&self, queue: usize, kind: u32, sector: u64, data: &[(u64, u32, u16)]) -> u32 {
        let before = self.completed(queue);
        self.submit(queue, 0, kind, sector, data);
        wait_until("the request completes", || self.completed(queue) != before);
        self.peek(header_address(queue, 0) + 16, 1)[0].into()
    }
}

/// Lets a test send what `Frontend` would not.
pub struct Socket(pub RawFd);

impl ScmSocket for Socket {
    fn socket_fd(&self) -> RawFd {
        self.0
    }
}
