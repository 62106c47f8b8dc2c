//! Just enough vhost-user-blk for the benchmark's guests: one connection to each disk, with one
//! queue and one region of memory.

use std::fs::File;
use std::os::unix::net::UnixListener;
use std::sync::{Arc, Mutex, mpsc};

use anyhow::Context;
use vhost::VhostUserMemoryRegionBase;
use vhost::vhost_user::VhostUserBackendReqHandlerMut as Backend;
use vhost::vhost_user::message::*;
use vhost::vhost_user::{BackendReqHandler, Error, GpuBackend, Result};
use virtio_bindings::virtio_blk::VIRTIO_BLK_F_FLUSH;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_queue::{Queue, QueueState};
use vm_memory::{FileOffset, GuestAddress, GuestMemoryMmap};

use crate::guest::Guest;
use crate::record::SECTOR;

/// Each guest whose queue has started, with the number of its disk.
pub type Arrivals = mpsc::Receiver<(usize, Guest)>;

pub fn listen(disks: &[(String, u64)]) -> anyhow::Result<Arrivals> {
    let (arrive, arrivals) = mpsc::channel();
    for (disk, (name, size_bytes)) in disks.iter().cloned().enumerate() {
        let listener = UnixListener::bind(format!("{name}.sock"))?;
        let (queue, memory, call) = Default::default();
        let device = Device { disk, size_bytes, arrive: arrive.clone(), queue, memory, call };
        std::thread::spawn(move || -> anyhow::Result<()> {
            let device = Arc::new(Mutex::new(device));
            let mut handler = BackendReqHandler::from_stream(listener.accept()?.0, device);
            loop {
                handler.handle_request().inspect_err(|error| eprintln!("{name}: {error}"))?;
            }
        });
    }
    Ok(arrivals)
}

struct Device {
    disk: usize,
    size_bytes: u64,
    arrive: mpsc::Sender<(usize, Guest)>,
    /// Its addresses are the VMM's until it starts.
    queue: QueueState,
    memory: Option<(VhostUserMemoryRegion, File)>,
    call: Option<File>,
}

impl Device {
    fn start(&mut self) -> anyhow::Result<()> {
        let ((region, file), call) =
            self.memory.take().zip(self.call.take()).context("the queue is not set up")?;
        let (start, file) = (region.guest_phys_addr, FileOffset::new(file, region.mmap_offset));
        let range = (GuestAddress(start), region.memory_size as usize, Some(file));
        let mut state = self.queue;
        for address in [&mut state.desc_table, &mut state.avail_ring, &mut state.used_ring] {
            *address = address.wrapping_sub(region.user_addr).wrapping_add(start);
        }
        let memory = GuestMemoryMmap::from_ranges_with_files([range])?;
        let guest = Guest::new(Queue::try_from(state)?, memory, call)?;
        self.arrive.send((self.disk, guest)).ok().context("the host has failed")
    }
}

/// Defines methods that all return the same.
macro_rules! answer_with {
    ($answer:expr; $($name:ident($($argument:ty),*) -> $returned:ty;)*) => {
        $(fn $name(&mut self, $(_: $argument),*) -> Result<$returned> { $answer })*
    };
}

impl Backend for Device {
    fn get_features(&mut self) -> Result<u64> {
        let protocol = VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits();
        Ok(protocol | 1 << VIRTIO_F_VERSION_1 | 1 << VIRTIO_BLK_F_FLUSH)
    }

    fn get_protocol_features(&mut self) -> Result<VhostUserProtocolFeatures> {
        Ok(VhostUserProtocolFeatures::CONFIG)
    }

    fn get_config(&mut self, _: u32, _: u32, _: VhostUserConfigFlags) -> Result<Vec<u8>> {
        Ok((self.size_bytes / SECTOR as u64).to_le_bytes().into())
    }

    fn set_mem_table(
        &mut self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
        _: Option<bool>,
    ) -> Result<Option<Vec<VhostUserMemoryRegionBase>>> {
        self.memory = regions.iter().copied().zip(files).next();
        Ok(None)
    }

    fn set_vring_num(&mut self, _: u32, size: u32) -> Result<()> {
        (self.queue.max_size, self.queue.size) = (size as u16, size as u16);
        Ok(())
    }

    fn set_vring_addr(
        &mut self,
        _: u32,
        _: VhostUserVringAddrFlags,
        desc_table: u64,
        used_ring: u64,
        avail_ring: u64,
        _: u64,
    ) -> Result<()> {
        self.queue = QueueState { desc_table, used_ring, avail_ring, ..self.queue };
        Ok(())
    }

    fn set_vring_call(&mut self, _: u8, call: Option<File>) -> Result<()> {
        self.call = call;
        Ok(())
    }

    fn set_vring_enable(&mut self, _: u32, _: bool) -> Result<()> {
        self.start().map_err(|error| Error::ReqHandlerError(std::io::Error::other(error)))
    }

    answer_with! { Ok(());
        set_owner() -> ();
        set_features(u64) -> ();
        set_protocol_features(u64) -> ();
        set_vring_base(u32, u32) -> ();
        set_vring_kick(u8, Option<File>) -> ();
    }

    answer_with! { Err(Error::InvalidOperation("the floor does not have this"));
        reset_owner() -> ();
        reset_device() -> ();
        get_vring_base(u32) -> VhostUserVringState;
        set_vring_err(u8, Option<File>) -> ();
        get_queue_num() -> u64;
        set_config(u32, &[u8], VhostUserConfigFlags) -> ();
        set_gpu_socket(GpuBackend) -> ();
        get_shared_object(VhostUserSharedMsg) -> File;
        get_inflight_fd(&VhostUserInflight) -> (VhostUserInflight, File);
        set_inflight_fd(&VhostUserInflight, File) -> ();
        get_max_mem_slots() -> u64;
        add_mem_region(&VhostUserSingleMemoryRegion, File, Option<bool>)
            -> Option<VhostUserMemoryRegionBase>;
        remove_mem_region(&VhostUserSingleMemoryRegion) -> ();
        set_device_state_fd(VhostTransferStateDirection, VhostTransferStatePhase, File)
            -> Option<File>;
        check_device_state() -> ();
        get_shmem_config() -> VhostUserShMemConfig;
        set_log_base(&VhostUserLog, File) -> ();
    }
}
