//! What the relay has learnt of one device from its VMM's messages, and when it may hang up.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;

use vhost::vhost_user::message::*;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;

use super::marker::Marker;
use super::message::{Message, malformed};
use crate::vhost_user::Fault;
use crate::vhost_user::block::{FEATURES, MAX_QUEUE_SIZE, MAX_QUEUES};
use crate::vhost_user::memory::{MAX_REGIONS, Memory};
use crate::vhost_user::messages::PROTOCOL_FEATURES;
use crate::vhost_user::outstanding::Rings;

/// The relay offers this feature itself, and the daemon never hears of it. Its only use is that
/// QEMU 7.2 then waits for a reply between naming its rings and running the guest.
pub const STATUS: u64 = VhostUserProtocolFeatures::STATUS.bits();
/// A region's description follows a count or padding.
const FIRST_REGION_AT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    /// The peer has said nothing.
    #[default]
    Silent,
    /// The VM is paused, waits for a migration, or has not loaded its driver.
    Stopped,
    /// From the first message of a start to the first message of a stop.
    Started,
}

#[derive(Debug, Default)]
struct Queue {
    size: u16,
    /// Until the ring is reported stopped. After that its memory may be anything.
    rings: Option<Rings>,
}

#[derive(Debug, Default)]
pub struct VmmState {
    phase: Phase,
    /// The daemon acknowledges messages only once both of these hold.
    has_features: bool,
    wants_acks: bool,
    event_index: bool,
    status: u64,
    memory: Memory,
    queues: BTreeMap<u32, Queue>,
    has_had_log: bool,
    /// The VMM is starting the device with no in-flight region: after a migration, or a reset.
    is_first_start: bool,
    has_stale_memory: bool,
    /// The words of the dirty log, by index, that the daemon left and the VMM has yet to collect.
    uncollected: Vec<(usize, u64)>,
}

impl VmmState {
    /// Takes note of a message from the VMM, before anyone acts on it.
    pub fn observe(&mut self, message: &Message) -> io::Result<()> {
        let file = |index: usize| -> io::Result<File> {
            let file = message.files.get(index).ok_or_else(|| malformed("a missing descriptor"))?;
            Ok(file.try_clone()?.into())
        };
        if self.phase == Phase::Silent {
            self.phase = Phase::Stopped;
        }
        match message.request {
            FrontendReq::SET_FEATURES => {
                let features: u64 = message.field(0)?;
                self.memory.logging = features & VhostUserVirtioFeatures::LOG_ALL.bits() != 0;
                self.event_index = features & 1 << VIRTIO_RING_F_EVENT_IDX != 0;
                // The VMM collects the log as it stops the device, and drops it as a migration ends.
                if self.phase == Phase::Stopped || !self.memory.logging {
                    self.memory.forget_log();
                    self.uncollected.clear();
                }
                self.phase = Phase::Started;
                self.put_markers(self.memory.logging)?;
            }
            FrontendReq::SET_STATUS => {
                self.status = message.field(0)?;
                if self.status == 0 {
                    self.phase = Phase::Stopped;
                }
            }
            FrontendReq::GET_INFLIGHT_FD => self.is_first_start = true,
            FrontendReq::GET_FEATURES => self.has_features = true,
            FrontendReq::SET_PROTOCOL_FEATURES => {
                let features: u64 = message.field(0)?;
                self.wants_acks = features & VhostUserProtocolFeatures::REPLY_ACK.bits() != 0;
            }
            FrontendReq::GET_VRING_BASE => self.phase = Phase::Stopped,
            FrontendReq::SET_VRING_KICK => self.phase = Phase::Started,
            FrontendReq::SET_VRING_ENABLE => {
                let enabled = message.field::<VhostUserVringState>(0)?.num != 0;
                self.phase = if enabled { Phase::Started } else { Phase::Stopped };
                self.is_first_start = false;
            }
            FrontendReq::SET_LOG_BASE => {
                let log: VhostUserLog = message.field(0)?;
                self.memory.set_log(file(0)?, log.mmap_offset, log.mmap_size)?;
                // The VMM collects the old log as soon as it has the reply.
                self.uncollected.clear();
                // Logging was on before there was a log, so the migration is older than this
                // connection. If the last one's relay died, the VMM has dropped part of the log.
                if !std::mem::replace(&mut self.has_had_log, true) && self.memory.logging {
                    self.memory.mark_all_dirty().map_err(io::Error::other)?;
                }
                self.put_markers(self.memory.logging)?;
            }
            FrontendReq::SET_MEM_TABLE => {
                self.memory.clear();
                for index in 0..message.files.len() {
                    let at = FIRST_REGION_AT + index * size_of::<VhostUserMemoryRegion>();
                    self.memory.add(&message.field(at)?, file(index)?)?;
                }
            }
            FrontendReq::ADD_MEM_REG => {
                self.memory.add(&message.field(FIRST_REGION_AT)?, file(0)?)?;
            }
            FrontendReq::REM_MEM_REG => self.memory.remove(&message.field(FIRST_REGION_AT)?)?,
            FrontendReq::SET_VRING_NUM => {
                let VhostUserVringState { index, num } = message.field(0)?;
                self.queue(index)?.size = num.clamp(1, MAX_QUEUE_SIZE.into()) as u16;
            }
            FrontendReq::SET_VRING_ADDR => {
                let VhostUserVringAddr { index, available, used, .. } = message.field(0)?;
                let addresses = self.memory.translate(available).zip(self.memory.translate(used));
                let size = self.queue(index)?.size;
                let rings = addresses.map(|(available, used)| Rings { available, used, size });
                self.queue(index)?.rings = rings;
                rings.map_or(Ok(()), |rings| self.inspect_marker(rings))?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes note that `message` is about to be replied to.
    pub fn replying_to(&mut self, message: &Message) -> io::Result<()> {
        if message.request == FrontendReq::GET_VRING_BASE
            && let Some(rings) = self.queue(message.field(0)?)?.rings.take()
        {
            // The VMM collects the log as soon as its rings have stopped.
            self.marker(rings).put(&self.memory, false).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Whether the guest has come from a migration that did not send all of its pages.
    pub fn has_stale_memory(&self) -> bool {
        self.has_stale_memory
    }

    fn inspect_marker(&mut self, rings: Rings) -> io::Result<()> {
        let marker = self.marker(rings);
        if self.is_first_start {
            self.has_stale_memory |= marker.is_set(&self.memory).map_err(io::Error::other)?;
        } else if !self.memory.logging {
            // This is a source, whose migration ended while it had no relay.
            marker.put(&self.memory, false).map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn marker(&self, rings: Rings) -> Marker {
        Marker::of(rings, self.event_index)
    }

    /// Returns whether that changed any.
    fn put_markers(&self, set: bool) -> io::Result<bool> {
        let mut rings = self.queues.values().filter_map(|queue| queue.rings);
        rings
            .try_fold(false, |changed, it| Ok(self.marker(it).put(&self.memory, set)? | changed))
            .map_err(|fault: Fault| io::Error::other(fault))
    }

    fn queue(&mut self, index: u32) -> io::Result<&mut Queue> {
        if index >= MAX_QUEUES.into() {
            return Err(malformed("a device may have at most 64 queues"));
        }
        Ok(self.queues.entry(index).or_default())
    }

    /// Logs what the daemon may have written and not logged, and notes what is now in the log.
    /// The buffers of its unfinished requests do not matter, because those are done again.
    pub fn daemon_gone(&mut self) -> io::Result<()> {
        for rings in self.queues.values().filter_map(|queue| queue.rings) {
            rings.mark_dirty(&self.memory).map_err(io::Error::other)?;
        }
        self.note_uncollected();
        Ok(())
    }

    fn note_uncollected(&mut self) {
        let words = (0..).map_while(|index| Some((index, self.memory.log_word(index)?)));
        self.uncollected = words.filter(|&(_, bits)| bits != 0).collect();
    }

    /// Whether the VMM would now get over a disconnection, and lose nothing by it.
    pub fn may_hang_up(&mut self) -> io::Result<bool> {
        // The VMM's other devices share the log, so it may never be empty all at once.
        self.uncollected.retain_mut(|(index, bits)| {
            *bits &= self.memory.log_word(*index).unwrap_or(0);
            *bits != 0
        });
        if self.phase != Phase::Started {
            return Ok(self.phase == Phase::Silent);
        }
        // Only now are the markers untrue, and their clearing must be collected in its turn.
        let has_log = self.memory.log_word(0).is_some();
        if has_log && self.uncollected.is_empty() && self.put_markers(false)? {
            self.note_uncollected();
        }
        Ok(self.uncollected.is_empty())
    }

    /// Whether the answer of [`Self::may_hang_up`] can change without a message.
    pub fn awaits_collection(&self) -> bool {
        self.phase == Phase::Started && !self.uncollected.is_empty()
    }

    pub fn awaits_reply_to(&self, message: &Message) -> bool {
        message.expects_reply(self.has_features && self.wants_acks)
    }

    /// What the daemon would have replied, or `None` if only a daemon can say.
    pub fn reply_to(&self, message: &Message) -> io::Result<Option<Message>> {
        const SUCCESS: u64 = 0;
        Ok(Some(match message.request {
            FrontendReq::GET_FEATURES => message.reply(FEATURES),
            FrontendReq::GET_PROTOCOL_FEATURES => message.reply(PROTOCOL_FEATURES.bits() | STATUS),
            FrontendReq::GET_STATUS => message.reply(self.status),
            FrontendReq::GET_QUEUE_NUM => message.reply(u64::from(MAX_QUEUES)),
            FrontendReq::GET_MAX_MEM_SLOTS => message.reply(MAX_REGIONS as u64),
            FrontendReq::SET_LOG_BASE => message.reply(message.field::<VhostUserLog>(0)?),
            FrontendReq::GET_VRING_BASE => {
                let index = message.field::<VhostUserVringState>(0)?.index;
                let Some(Queue { rings: Some(rings), .. }) = self.queues.get(&index) else {
                    return Ok(None);
                };
                // Every unfinished request is in the available ring from here on.
                let base = rings.used_index(&self.memory).map_err(io::Error::other)?;
                message.reply(VhostUserVringState::new(index, base.into()))
            }
            FrontendReq::GET_CONFIG | FrontendReq::GET_INFLIGHT_FD => return Ok(None),
            _ => message.reply(SUCCESS),
        }))
    }
}
