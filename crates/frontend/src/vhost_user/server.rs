//! One vhost-user connection: its socket, its device and its requests.

use std::io;
use std::ops::Range;
use std::os::unix::net::UnixStream;

use tandem_protocol::{Export, GuestError, GuestOp, ReadData, Time};

use super::control::Control;
use super::device::Device;
use super::traffic::Traffic;
use super::{Kicks, Reaper, Violation, WatchedField};
use crate::budget::{Class, Permit, Stall};
use crate::connection::{Connection, Hangup, Intake, Needs, RingState, Session};

/// The tag of [`GuestOp::Arrive`], whose answer nobody waits for.
const ARRIVAL: u64 = u64::MAX;

pub struct Server {
    /// It is dropped first, so that no copy is under way when the VMM sees the socket close.
    traffic: Traffic,
    control: Control,
    device: Device,
    /// Requests may have completed since the guest was last considered for an interrupt.
    unannounced: bool,
    ring_state: RingState,
    long_write: Option<Time>,
}

impl Server {
    pub fn new(
        socket: UnixStream,
        is_relayed: bool,
        export: &Export,
        kicks: Kicks,
        reaper: &Reaper,
    ) -> io::Result<Self> {
        let [device, blank] =
            [(); 2].map(|()| Device::new(export.clone(), kicks.clone(), reaper.clone()));
        Ok(Self {
            control: Control::new(socket, is_relayed, blank, reaper.clone())?,
            device,
            traffic: Traffic::default(),
            unannounced: false,
            ring_state: RingState::Stopped,
            long_write: None,
        })
    }

    /// Returns whether the state has changed. Rings that stop while they resume still hold what they
    /// had inherited.
    #[cold]
    fn review_ring_state(&mut self) -> bool {
        let state = match (self.ring_state, self.device.is_running()) {
            (RingState::Resuming, false) => RingState::Resuming,
            (_, false) => RingState::Stopped,
            (RingState::Running, true) => RingState::Running,
            (_, true) if self.traffic.has_repeated_writes(&self.device) => RingState::Running,
            (_, true) => RingState::Resuming,
        };
        std::mem::replace(&mut self.ring_state, state) != state
    }

    fn check_memory(&self) -> Result<(), Hangup> {
        if self.device.memory.fuse.is_blown() { Err(Violation::Truncated.into()) } else { Ok(()) }
    }
}

impl Connection for Server {
    fn ready(&mut self, event: &mio::event::Event) {
        self.control.ready(event);
    }

    fn poll(&mut self, session: &Session, intake: &mut Intake) -> Result<bool, Hangup> {
        let Self { control, device, traffic, .. } = self;
        let is_empty = traffic.is_drained() && !traffic.has_waiting();
        let had_message = control.poll(device, is_empty)?;
        intake.may_have_other_rings = had_message;
        intake.manner = std::mem::take(&mut device.manner);
        let mut progressed = had_message;
        if device.arrived
            && let Some(permit) = session.budget.admit(Class::SmallRead, 0)
        {
            device.arrived = false;
            intake.submit(session, ARRIVAL, permit, GuestOp::Arrive);
            progressed = true;
        }
        if control.is_stopping() {
            if traffic.is_drained() {
                traffic.put_back(device);
                progressed = true;
            }
        } else if traffic.has_waiting() || !device.is_empty() {
            let taken = traffic.take(device, session, intake);
            progressed |= device.contain(taken).unwrap_or(true);
            // An invalid request is completed without the host.
            device.announce();
        }
        if traffic.has_transfers() {
            let tended = traffic.tend_transfers(device, session, intake);
            progressed |= device.contain(tended).unwrap_or(true);
            device.announce();
        }
        if had_message || self.ring_state == RingState::Resuming {
            intake.has_device_changed =
                self.review_ring_state() || self.control.handed_over.is_some();
        }
        let long_write = self.traffic.oldest_long_write();
        intake.has_device_changed |=
            std::mem::replace(&mut self.long_write, long_write) != long_write;
        progressed |= intake.has_device_changed;
        self.check_memory().map(|()| progressed)
    }

    fn answer(&mut self, tag: u64, result: Result<ReadData, GuestError>, permit: Permit) {
        let completed = self.traffic.answer(&mut self.device, tag, result, permit);
        self.device.contain(completed);
        self.unannounced = true;
    }

    fn flush(&mut self) -> Result<bool, Hangup> {
        self.device.announce();
        Ok(std::mem::take(&mut self.unannounced))
    }

    fn needs(&self) -> Needs {
        let Self { control, device, traffic, .. } = self;
        let poll = !control.is_idle()
            || device.arrived
            || self.long_write.is_some()
            || self.ring_state == RingState::Resuming
            || traffic.has_waiting()
            || traffic.has_transfers()
            || !device.is_empty();
        Needs { poll, flush: self.unannounced, step: false, stall: Stall::None }
    }

    fn watch_rings(&self) -> Vec<WatchedField> {
        self.device.watch_rings()
    }

    fn is_closed(&self) -> bool {
        self.control.is_closed()
    }

    fn is_established(&self) -> bool {
        !self.device.slots.is_empty()
    }

    fn grow(&mut self, size_bytes: u64, is_relayed: bool) {
        self.device.export.size_bytes = size_bytes;
        if is_relayed {
            self.control.announce_size(size_bytes);
        }
    }

    fn change_settings(&mut self, export: &Export) {
        self.device.export.serial.clone_from(&export.serial);
        self.device.export.refuses_writes = export.refuses_writes;
    }

    fn ring_state(&self) -> RingState {
        self.ring_state
    }

    fn can_migrate_guest(&self) -> bool {
        self.device.can_log
    }

    fn last_start(&self) -> Option<u64> {
        self.device.uptime.last_start()
    }

    fn has_guest_left(&self) -> bool {
        self.device.has_left && self.ring_state == RingState::Stopped
    }

    fn repeatable_writes(&self, range: &Range<u64>) -> Vec<u64> {
        self.traffic.begun_writes(range)
    }

    fn oldest_long_write(&self) -> Option<Time> {
        self.long_write
    }

    fn take_handed_over(&mut self) -> Option<UnixStream> {
        self.control.handed_over.take()
    }

    fn was_handed_over_idle(&self) -> bool {
        self.device.was_reset
    }

    fn was_served_before(&self) -> bool {
        self.device.slots.iter().any(|it| it.base != 0)
    }

    fn dismiss(&mut self) {
        self.control.dismiss();
    }

    fn prepare_to_sleep(&mut self) -> bool {
        // Nothing would wake the loop when the reaper has caught up.
        if self.control.awaits_reaper() {
            return false;
        }
        // Either of these waits for an answer, which will end the sleep itself.
        if self.control.is_stopping() || self.traffic.is_full() {
            return true;
        }
        let device = &mut self.device;
        let overtaken = device.arm();
        device.contain(overtaken) == Some(false)
    }
}
