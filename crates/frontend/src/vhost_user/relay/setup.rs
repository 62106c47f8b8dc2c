//! The messages that would bring a new back end to the state that a device is in now.

use std::collections::BTreeMap;
use std::io;

use vhost::vhost_user::message::FrontendReq::{self, *};
use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::ByteValued;

use super::message::{FIRST_REGION_AT, Message};

/// The messages that are kept, in the order in which they are sent again.
///
/// The log comes before the feature that turns logging on, because the other order tells a relay
/// that part of the log was lost. Rings come last, so that all that they write is logged.
const ORDER: [FrontendReq; 10] = [
    SET_BACKEND_REQ_FD,
    SET_STATUS,
    SET_LOG_BASE,
    SET_FEATURES,
    ADD_MEM_REG,
    SET_VRING_NUM,
    SET_VRING_CALL,
    SET_VRING_ADDR,
    SET_VRING_KICK,
    SET_VRING_ENABLE,
];

/// The latest message of each kind, for the device and for each of its queues and regions.
#[derive(Debug, Default)]
pub struct Setup(BTreeMap<Key, Message>);

/// A place in [`ORDER`], and a queue's index or a region's address.
type Key = (usize, u64);

fn key(request: FrontendReq, subject: u64) -> Option<Key> {
    Some((ORDER.iter().position(|&it| it == request)?, subject))
}

impl Setup {
    /// The caller has checked the number of queues and regions, which bounds what is kept.
    pub fn record(&mut self, message: &Message) -> io::Result<()> {
        let region = || message.field::<VhostUserMemoryRegion>(FIRST_REGION_AT);
        match message.request {
            SET_OWNER => self.0.retain(|_, it| it.request != ADD_MEM_REG),
            SET_MEM_TABLE => {
                self.0.retain(|_, it| it.request != ADD_MEM_REG);
                for (region, file) in message.regions()? {
                    let body = [&[0; FIRST_REGION_AT], region.as_slice()].concat();
                    self.record(&Message::new(ADD_MEM_REG, &body).with_file(file.clone()))?;
                }
            }
            ADD_MEM_REG => self.keep(message, region()?.guest_phys_addr),
            REM_MEM_REG => self.forget(ADD_MEM_REG, region()?.guest_phys_addr),
            _ => self.keep(message, message.queue_index()?.unwrap_or(0).into()),
        }
        Ok(())
    }

    /// A stopped ring's memory may be anything, so a new back end must not be told of it.
    pub fn stop(&mut self, queue: u32) {
        self.forget(SET_VRING_ADDR, queue.into());
        self.forget(SET_VRING_KICK, queue.into());
    }

    pub fn messages(&self) -> impl Iterator<Item = Message> {
        self.0.values().cloned()
    }

    fn keep(&mut self, message: &Message, subject: u64) {
        self.0.extend(key(message.request, subject).map(|key| (key, message.clone())));
    }

    fn forget(&mut self, request: FrontendReq, subject: u64) {
        self.0.remove(&key(request, subject).expect("such messages are kept"));
    }
}
