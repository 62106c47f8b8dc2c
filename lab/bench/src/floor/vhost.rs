//! Just enough of a vhost-user-blk back end for the benchmark's client. The library's threads
//! do the handshake, and then hand each ring to the floor's one loop.

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Once};

use anyhow::{Context, Result};
use mio::{Poll, Token, Waker};
use slab::Slab;
use tandem_guest::SECTOR_BYTES;
use vhost::vhost_user::{Listener, VhostUserProtocolFeatures, VhostUserVirtioFeatures};
use vhost_user_backend::{VhostUserBackend, VhostUserDaemon, VringMutex, VringT};
use virtio_bindings::virtio_blk::{VIRTIO_BLK_S_OK, VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT};
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_queue::QueueT;
use vm_memory::{Bytes, GuestAddress, GuestAddressSpace, GuestMemoryAtomic, GuestMemoryMmap};
use vmm_sys_util::epoll::EventSet;

use super::{Ask, DISK_BYTES, Guests, SOCKET, Ticket};

const WAKER: Token = Token(usize::MAX - 3);

type Memory = GuestMemoryAtomic<GuestMemoryMmap>;
type Device = (VringMutex, Arc<GuestMemoryMmap>);

struct Backend {
    memory: Memory,
    handed_over: Once,
    devices: SyncSender<Device>,
    waker: Arc<Waker>,
}

impl VhostUserBackend for Backend {
    type Bitmap = ();
    type Vring = VringMutex;

    fn num_queues(&self) -> usize {
        1
    }

    fn max_queue_size(&self) -> usize {
        1024
    }

    fn features(&self) -> u64 {
        1 << VIRTIO_F_VERSION_1 | VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits()
    }

    fn protocol_features(&self) -> VhostUserProtocolFeatures {
        VhostUserProtocolFeatures::CONFIG
    }

    fn get_config(&self, _offset: u32, _size: u32) -> Vec<u8> {
        (DISK_BYTES / SECTOR_BYTES as u64).to_le_bytes().into()
    }

    fn set_event_idx(&self, _enabled: bool) {}

    fn update_memory(&self, _memory: Memory) -> io::Result<()> {
        Ok(())
    }

    fn handle_event(&self, _: u16, _: EventSet, rings: &[VringMutex], _: usize) -> io::Result<()> {
        let device = || (rings[0].clone(), self.memory.memory().into_inner());
        self.handed_over.call_once(|| drop(self.devices.send(device())));
        self.waker.wake()
    }
}

struct Chain {
    head: u16,
    data: GuestAddress,
    status: GuestAddress,
}

pub struct Server {
    arrivals: Receiver<Device>,
    devices: Vec<Device>,
    chains: Slab<Chain>,
    data: Vec<u8>,
    polling: bool,
}

impl Server {
    pub fn new(poll: &Poll, polling: bool) -> Result<Self> {
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let (devices, arrivals) = mpsc::sync_channel(64);
        let mut listener = Listener::new(SOCKET, true)?;
        std::thread::spawn(move || -> vhost_user_backend::Result<()> {
            let mut daemons = Vec::new();
            loop {
                let memory = Memory::new(GuestMemoryMmap::new());
                let (devices, waker) = (devices.clone(), waker.clone());
                let backend =
                    Backend { memory: memory.clone(), handed_over: Once::new(), devices, waker };
                let mut daemon = VhostUserDaemon::new("floor".into(), Arc::new(backend), memory)?;
                daemon.start(&mut listener)?;
                daemons.push(daemon);
            }
        });
        Ok(Self { arrivals, devices: Vec::new(), chains: Slab::new(), data: Vec::new(), polling })
    }
}

impl Guests for Server {
    fn poll(
        &mut self,
        _: &[Token],
        ask: &mut dyn FnMut(Ticket, Ask<'_>) -> Result<()>,
    ) -> Result<()> {
        for device in self.arrivals.try_iter() {
            if self.polling {
                device.0.disable_notification()?;
            }
            self.devices.push(device);
        }
        for (connection, (ring, memory)) in self.devices.iter().enumerate() {
            let mut ring = ring.get_mut();
            while let Some(mut chain) = ring.get_queue_mut().pop_descriptor_chain(&**memory) {
                let head = chain.head_index();
                let (header, data) = chain.next().zip(chain.next()).context("a short chain")?;
                let status = chain.next().unwrap_or(data).addr();
                let asked = match u32::from_le(memory.read_obj(header.addr())?) {
                    VIRTIO_BLK_T_OUT => {
                        self.data.resize(data.len() as usize, 0);
                        memory.read_slice(&mut self.data, data.addr())?;
                        Ask::Write(&self.data)
                    }
                    VIRTIO_BLK_T_IN => Ask::Read(data.len() as usize),
                    _ => Ask::Flush,
                };
                let request = self.chains.insert(Chain { head, data: data.addr(), status }) as u64;
                ask(Ticket { connection, request }, asked)?;
            }
        }
        Ok(())
    }

    fn answer(&mut self, ticket: Ticket, data: &[u8]) -> Result<()> {
        let (ring, memory) = &self.devices[ticket.connection];
        let chain = self.chains.remove(ticket.request as usize);
        memory.write_slice(data, chain.data)?;
        memory.write_obj(VIRTIO_BLK_S_OK as u8, chain.status)?;
        let mut ring = ring.get_mut();
        ring.add_used(chain.head, data.len() as u32 + 1)?;
        // The available ring's flags say whether the guest is asleep.
        std::sync::atomic::fence(std::sync::atomic::Ordering::SeqCst);
        if memory.read_obj::<u16>(GuestAddress(ring.get_queue().avail_ring()))? == 0 {
            ring.signal_used_queue()?;
        }
        Ok(())
    }
}
