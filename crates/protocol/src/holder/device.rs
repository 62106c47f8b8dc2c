//! One drive as a whole: the operations that it has, and whether it can be trusted.
//!
//! ```text
//!            a write fails, or records are gone           reads fail, or an operation is overdue
//! Working ──────────────────────────────────────► Suspect ─────────────────────────────────────► Failed
//!         ◄──────────────────────────────────────         ◄─────────────────────────────────────
//!               probation has passed, and a write works       nothing is outstanding, and reads work
//! ```
//!
//! Flash that a start would not recognise is suspect for as long as that lasts.
//!
//! A failure is never final. Devices that share a controller or a power supply stall together, and
//! data that has merely been out of reach must not be declared lost.

use slab::Slab;

use crate::limits::{
    FLASH_OPERATION_HEARTBEATS, FLASH_READ_HEARTBEATS, FLASH_SILENT_HEARTBEATS,
    LATE_READ_HEARTBEATS,
};
use crate::{DriveIndex, FlashFailure, FlashState, MAX_DRIVES, OpId, Time};

/// How many heartbeats a suspect device waits before it is written to again. The wait doubles with
/// each relapse, so that a flapping device does not start one repair after another.
const PROBATION_HEARTBEATS: std::ops::Range<u32> = 5..100;
/// An error is a relapse if it comes within this many heartbeats of the return to service.
const ERROR_RELAPSE_HEARTBEATS: u32 = 300;
/// A hang is one only if it began as soon as the device had work again. Healthy drives pause now
/// and then, often all together, and lose nothing by it.
const HANG_RELAPSE_HEARTBEATS: u32 = FLASH_OPERATION_HEARTBEATS + 5;

/// `W` is whoever waits for an operation.
pub struct Device<W> {
    drive: DriveIndex,
    state: FlashState,
    /// Until the flash has been read through, this host does not know what it holds.
    recovered: bool,
    /// A start would find it, and with it what is written now.
    recognisable: bool,
    /// An operation that was given up on stays here without its waiter, since it may still land.
    outstanding: Slab<Operation<W>>,
    silent_heartbeats: u32,
    heartbeats_in_state: u32,
    probation_heartbeats: u32,
}

struct Operation<W> {
    waiter: Option<W>,
    /// How long the device has had it. `None` while it waits in the driver's queue.
    heartbeats: Option<u32>,
    given_at: Time,
    is_read: bool,
}

/// An operation's id says which drive has it, and where it is among that drive's operations.
pub fn drive_of(op: OpId) -> DriveIndex {
    DriveIndex((op.0 as usize % MAX_DRIVES) as u8)
}

fn key_of(op: OpId) -> usize {
    op.0 as usize / MAX_DRIVES
}

impl<W> Device<W> {
    pub fn new(drive: DriveIndex) -> Self {
        Self {
            drive,
            state: FlashState::Working,
            recovered: false,
            recognisable: true,
            outstanding: Slab::new(),
            silent_heartbeats: 0,
            heartbeats_in_state: 0,
            probation_heartbeats: 0,
        }
    }

    /// What this host tells others. Flash that has been read only in part must not pass for intact.
    pub fn state(&self) -> FlashState {
        match self.state {
            FlashState::Suspect(failure) if !self.recovered => FlashState::Failed(failure),
            FlashState::Suspect(_) if !self.recognisable => {
                FlashState::Suspect(FlashFailure::Unrecognisable)
            }
            state => state,
        }
    }

    pub fn takes_operations(&self) -> bool {
        self.state.is_readable()
    }

    /// Not even the ledger may be written where no start would find it.
    pub fn takes_writes(&self) -> bool {
        self.takes_operations() && self.recognisable
    }

    pub fn set_recognisable(&mut self, recognisable: bool) {
        self.recognisable = recognisable;
        if !recognisable {
            self.suspect(FlashFailure::Unrecognisable);
        }
    }

    pub fn is_recovered(&self) -> bool {
        self.recovered
    }

    pub fn mark_recovered(&mut self) {
        self.recovered = true;
    }

    pub fn start(&mut self, waiter: W) -> OpId {
        let (waiter, given_at) = (Some(waiter), Time(0));
        let operation = Operation { waiter, heartbeats: None, given_at, is_read: false };
        OpId((self.outstanding.insert(operation) * MAX_DRIVES) as u64 + u64::from(self.drive.0))
    }

    /// The same for a read, which has a longer deadline.
    pub fn start_read(&mut self, waiter: W) -> OpId {
        let op = self.start(waiter);
        self.outstanding[key_of(op)].is_read = true;
        op
    }

    /// The operation has left the driver's queue for the device.
    pub fn given(&mut self, op: OpId, now: Time) {
        let operation = &mut self.outstanding[key_of(op)];
        (operation.heartbeats, operation.given_at) = (Some(0), now);
    }

    /// When an unfinished operation left that queue, if it has.
    pub fn given_at(&self, op: OpId) -> Option<Time> {
        let operation = &self.outstanding[key_of(op)];
        operation.heartbeats.map(|_| operation.given_at)
    }

    /// Returns the operation's waiter, unless it has been told already that the device failed.
    pub fn finish(&mut self, op: OpId) -> Option<W> {
        self.silent_heartbeats = 0;
        self.outstanding.remove(key_of(op)).waiter
    }

    /// Ages the operations. Returns whether one that somebody waits for is overdue, or whether
    /// the whole queue is, because it has not moved.
    pub fn heartbeat(&mut self) -> bool {
        self.heartbeats_in_state = self.heartbeats_in_state.saturating_add(1);
        let awaited = self.outstanding.iter_mut().filter(|(_, it)| it.waiter.is_some());
        let overdue = awaited.map(|(_, Operation { heartbeats, is_read, .. })| {
            *heartbeats = heartbeats.map(|age| age + 1);
            let limit = if *is_read { FLASH_READ_HEARTBEATS } else { FLASH_OPERATION_HEARTBEATS };
            *heartbeats >= Some(limit)
        });
        let any_overdue = overdue.max();
        self.silent_heartbeats = any_overdue.map_or(0, |_| self.silent_heartbeats + 1);
        self.silent_heartbeats >= FLASH_SILENT_HEARTBEATS || any_overdue == Some(true)
    }

    /// Those who wait for a read that the device has had for too long, as it does at a bad sector.
    pub fn late_readers(&self) -> impl Iterator<Item = &W> {
        let is_late =
            |it: &&Operation<W>| it.is_read && it.heartbeats >= Some(LATE_READ_HEARTBEATS);
        self.outstanding.iter().map(|(_, it)| it).filter(is_late).flat_map(|it| &it.waiter)
    }

    /// Whether the device should be given something else to finish. Its silence may otherwise only
    /// mean that all who use it, the probes included, wait for one bad sector.
    pub fn needs_another_read(&self) -> bool {
        self.silent_heartbeats == FLASH_SILENT_HEARTBEATS / 2
            && self.outstanding.iter().all(|(_, it)| it.is_read && it.waiter.is_some())
    }

    /// Gives up on every operation, and returns those who waited for them.
    pub fn fail(&mut self, failure: FlashFailure) -> Vec<W> {
        self.enter(FlashState::Failed(failure));
        self.outstanding.iter_mut().filter_map(|(_, operation)| operation.waiter.take()).collect()
    }

    /// The device has let a write or a record down. Its probation starts over.
    pub fn suspect(&mut self, failure: FlashFailure) {
        if self.state.is_readable() {
            self.enter(FlashState::Suspect(failure));
        }
    }

    /// Whether a probe may be sent. An overdue write could land in a segment that has been reused,
    /// so a failed device gets no new work until it has finished all the old.
    pub fn takes_probes(&self) -> bool {
        match self.state {
            FlashState::Failed(FlashFailure::NotOpened) => false,
            FlashState::Failed(_) => self.outstanding.is_empty(),
            FlashState::Suspect(_) | FlashState::Working => true,
        }
    }

    pub fn reads_work(&mut self) {
        if let FlashState::Failed(failure) = self.state {
            self.enter(FlashState::Suspect(failure));
        }
    }

    pub fn has_served_probation(&self) -> bool {
        matches!(self.state(), FlashState::Suspect(_))
            && self.recognisable
            && self.heartbeats_in_state >= self.probation_heartbeats
    }

    pub fn writes_work(&mut self) {
        if self.has_served_probation() {
            self.enter(FlashState::Working);
        }
    }

    fn enter(&mut self, state: FlashState) {
        if self.state == FlashState::Working {
            let relapse_within = match state {
                FlashState::Failed(FlashFailure::Hung) => HANG_RELAPSE_HEARTBEATS,
                _ => ERROR_RELAPSE_HEARTBEATS,
            };
            let is_relapse = self.heartbeats_in_state <= relapse_within;
            self.probation_heartbeats =
                (if is_relapse { self.probation_heartbeats * 2 } else { 0 })
                    .clamp(PROBATION_HEARTBEATS.start, PROBATION_HEARTBEATS.end);
        }
        (self.state, self.heartbeats_in_state) = (state, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn working() -> Device<&'static str> {
        let mut device = Device::new(DriveIndex(3));
        device.mark_recovered();
        device
    }

    fn probation(device: &mut Device<&str>) -> u32 {
        let mut heartbeats = 0;
        while !device.has_served_probation() {
            device.heartbeat();
            heartbeats += 1;
        }
        device.writes_work();
        heartbeats
    }

    #[test]
    fn a_device_that_finishes_nothing_is_overdue_but_an_idle_one_is_not() {
        let mut device = working();
        assert!((0..100).all(|_| !device.heartbeat()));
        device.start("read");
        assert_eq!((1..).find(|_| device.heartbeat()), Some(FLASH_SILENT_HEARTBEATS));
    }

    #[test]
    fn one_lost_operation_is_noticed_while_others_finish() {
        let mut device = working();
        let lost = device.start("lost");
        device.given(lost, Time(0));
        let overdue = (1..).find(|_| {
            let op = device.start("prompt");
            device.finish(op);
            device.heartbeat()
        });
        assert_eq!(overdue, Some(FLASH_OPERATION_HEARTBEATS));
    }

    #[test]
    fn a_lost_read_is_noticed_later_while_others_finish_and_as_soon_if_none_does() {
        for (others_finish, limit) in
            [(true, FLASH_READ_HEARTBEATS), (false, FLASH_SILENT_HEARTBEATS)]
        {
            let mut device = working();
            let lost = device.start_read("lost");
            device.given(lost, Time(0));
            let overdue = (1..).find(|_| {
                if device.needs_another_read() {
                    let op = device.start_read("probe");
                    others_finish.then(|| device.finish(op));
                }
                device.heartbeat()
            });
            assert_eq!(overdue, Some(limit));
        }
    }

    #[test]
    fn an_operation_that_waits_in_a_moving_queue_is_never_overdue() {
        let mut device = working();
        let queue: Vec<_> = (0..100).map(|_| device.start("read")).collect();
        for op in queue {
            device.given(op, Time(0));
            assert!(!device.heartbeat());
            device.finish(op);
        }
    }

    #[test]
    fn a_hang_lengthens_probation_only_if_it_comes_straight_after_the_last() {
        let mut device = working();
        let mut hang = |quiet_heartbeats| {
            assert!((0..quiet_heartbeats).all(|_| !device.heartbeat()));
            device.fail(FlashFailure::Hung);
            device.reads_work();
            probation(&mut device)
        };
        assert_eq!([100, 100, 30, 8, 8, 8, 30].map(&mut hang), [5, 5, 5, 10, 20, 40, 5]);
    }

    #[test]
    fn a_hung_device_is_not_used_again_while_an_old_write_may_still_land() {
        let mut device = working();
        let op = device.start("write");
        assert_eq!(device.fail(FlashFailure::Hung), ["write"]);
        assert!(!device.takes_probes() && !device.takes_operations());
        assert_eq!(device.finish(op), None);
        assert!(device.takes_probes());
    }

    #[test]
    fn a_device_that_failed_before_it_was_read_through_stays_failed_until_it_has_been() {
        let mut device = Device::<()>::new(DriveIndex(3));
        device.fail(FlashFailure::ReadErrors);
        device.reads_work();
        assert!((0..1000).all(|_| !device.heartbeat()));
        assert!(device.takes_operations() && !device.has_served_probation());
        assert_eq!(device.state(), FlashState::Failed(FlashFailure::ReadErrors));
        device.mark_recovered();
        assert_eq!(device.state(), FlashState::Suspect(FlashFailure::ReadErrors));
    }

    #[test]
    fn flash_that_a_start_would_not_recognise_stays_suspect_through_other_failures() {
        let mut device = working();
        device.fail(FlashFailure::Hung);
        device.set_recognisable(false);
        device.reads_work();
        assert!((0..1000).all(|_| !device.heartbeat()));
        device.writes_work();
        assert_eq!(device.state(), FlashState::Suspect(FlashFailure::Unrecognisable));
        assert!(device.takes_operations() && !device.takes_writes());
        device.set_recognisable(true);
        probation(&mut device);
        assert_eq!(device.state(), FlashState::Working);
    }

    #[test]
    fn probation_doubles_with_each_relapse_and_is_forgiven_in_time() {
        let mut device = working();
        let mut relapse = |quiet_heartbeats| {
            assert!((0..quiet_heartbeats).all(|_| !device.heartbeat()));
            device.suspect(FlashFailure::WriteErrors);
            probation(&mut device)
        };
        assert_eq!([0, 0, 0, 0, 0, 0, 0, 1000].map(&mut relapse), [5, 10, 20, 40, 80, 100, 100, 5]);
    }
}
