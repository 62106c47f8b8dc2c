//! A host's drives: opening them, and telling every shard what becomes of each.
//!
//! To other hosts the drives are one flash. Each has its own state, free segments and cache, so one
//! that fails takes only its own records out of reach. The ledger's roster says which are members.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tandem_log::{DriveId, Geometry};

use super::device::Device;
use super::drive_view::DriveView;
use super::flash::{Examinations, Waiter, monitor_drive};
use super::pool::SegmentPool;
use super::recovery::{Recovery, recover};
use super::scrub::scrub;
use super::status::FlashStatus;
use super::store::SegmentId;
use crate::limits::FLASH_READING_GRACE;
use crate::node::Node;
use crate::shard::Locked;
use crate::{DriveConfig, DriveIndex, DriveStage, FlashState, Urgency};

/// One shard's way to a drive.
pub(super) struct Drive {
    pub index: DriveIndex,
    pub config: DriveConfig,
    pub device: RefCell<Device<Waiter>>,
    pub examinations: Examinations,
}

/// What a host's shards share of one drive.
pub struct SharedDrive {
    /// The segments that hold records still needed.
    pub(super) held_segments: AtomicU32,
    /// The segments that are out of use until they pass a test.
    pub(super) quarantined_segments: AtomicU32,
    pub(super) pool: Locked<SegmentPool>,
    pub(super) recovery: Locked<Recovery>,
}

impl SharedDrive {
    pub fn new(shards: usize) -> Self {
        Self {
            held_segments: AtomicU32::new(0),
            quarantined_segments: AtomicU32::new(0),
            pool: Locked::new(SegmentPool::new(shards)),
            recovery: Locked::new(Recovery::new(shards)),
        }
    }
}

/// How one of the drives that this run has opened is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DriveReport {
    /// Its number in this run.
    pub index: DriveIndex,
    /// The id in its superblock.
    pub id: DriveId,
    /// Its layout.
    pub geometry: Geometry,
    /// `None` until a roster lists it.
    pub stage: Option<DriveStage>,
    /// How far the host trusts it.
    pub state: FlashState,
    /// Whether this run has read its segments.
    pub is_read: bool,
    /// Whether its records are being moved to the other drives.
    pub is_leaving: bool,
    /// How much of it holds records that are still needed.
    pub held_bytes: u64,
}

impl Node {
    /// The state of the host's best drive.
    pub fn flash_state(&self) -> FlashState {
        self.holder.flash_report.get().state
    }

    /// Whether some drive that the run began with is still being read. Its ledger works meanwhile.
    pub fn is_reading_flash(&self) -> bool {
        self.drive_view().is_starting
    }

    /// Whether the flash is out of use for another reason than that it is still being read.
    pub fn is_flash_failing(&self) -> bool {
        !self.flash_state().is_working() && !self.is_reading_flash()
    }

    /// Waits until every drive that the run began with has been read, or has failed.
    pub async fn flash_read_or_failed(&self) {
        self.changed.until(|| !self.is_reading_flash()).await;
    }

    /// The same for a moment only. A drive that takes longer is out of reach until it has been read,
    /// like one that has failed, so it cannot pass for empty.
    pub async fn wait_briefly_for_flash(&self) {
        if self.clock.within(FLASH_READING_GRACE, self.flash_read_or_failed()).await.is_none() {
            self.change_flash_status(|status| status.has_stopped_waiting = true);
        }
    }

    pub(super) fn drive_view(&self) -> DriveView {
        self.holder.flash_report.get().drives
    }

    pub(super) fn drive_id(&self, drive: DriveIndex) -> DriveId {
        self.holder.drive(drive).config.id
    }

    /// This shard's share of a drive's segments, for work that all shards divide between them.
    pub(super) fn share_of_segments(&self, drive: DriveIndex) -> impl Iterator<Item = SegmentId> {
        let numbers = self.shard.index() as u32..self.holder.drive(drive).config.geometry.segments;
        numbers.step_by(self.shard.count()).map(move |number| SegmentId::new(drive, number))
    }

    /// The size of the drives that take records. If none does, it is that of the best that there are.
    pub fn flash_bytes(&self) -> u64 {
        match self.drive_view().segments {
            0 => self.geometry.bytes(),
            segments => segments * self.geometry.segment_bytes,
        }
    }

    /// What the driver said of a drive as it opened it.
    pub(crate) fn drive_config(&self, drive: DriveIndex) -> DriveConfig {
        self.holder.drive(drive).config
    }

    /// The drives that this run has opened.
    pub fn drives(&self) -> Vec<DriveReport> {
        let mut status = self.shard.common().flash.lock();
        let report = |drive: &Drive| {
            let (index, DriveConfig { id, geometry, .. }) = (drive.index, drive.config);
            let (stage, status) = (status.stage(id), status.drive(index));
            let held_segments = self.shard.drive(index).held_segments.load(Relaxed);
            DriveReport {
                index,
                id,
                geometry,
                stage,
                state: status.state(),
                is_read: status.is_read(),
                is_leaving: status.removals > 0,
                held_bytes: u64::from(held_segments) * geometry.segment_bytes,
            }
        };
        self.holder.opened_drives().map(report).collect()
    }

    /// Takes on the drives that the run begins with, all at once, so that no shard sees only some.
    pub fn open_first_drives(&self, drives: &[DriveConfig]) {
        let drives = || (0..).map(DriveIndex).zip(drives.iter().copied());
        drives().for_each(|(drive, config)| self.add_to_shard(drive, config));
        self.change_flash_status(|status| {
            drives().for_each(|(drive, config)| status.open(drive, config, true));
        });
    }

    /// Starts to read and to watch those drives.
    pub fn tend_first_drives(self: &Rc<Self>) {
        self.holder.opened_drives().for_each(|drive| self.tend(drive.index));
    }

    /// Takes on a drive in a running host. It is only watched until a roster lists it.
    pub fn open_drive(self: &Rc<Self>, drive: DriveIndex, config: DriveConfig) {
        self.add_to_shard(drive, config);
        self.change_flash_status(|status| status.open(drive, config, false));
        self.tend(drive);
    }

    fn add_to_shard(&self, index: DriveIndex, config: DriveConfig) {
        let sizes = |it: Geometry| (it.sector_bytes, it.segment_bytes);
        assert_eq!(sizes(config.geometry), sizes(self.geometry));
        assert_eq!(usize::from(index.0), self.holder.opened_drives().count());
        self.holder.store.borrow_mut().add_drive(config.geometry.segments);
        let (device, examinations) = (Device::new(index).into(), Examinations::default());
        let drive = Box::new(Drive { index, config, device, examinations });
        self.holder.drives[usize::from(index.0)].get_or_init(|| drive);
    }

    fn tend(self: &Rc<Self>, drive: DriveIndex) {
        self.spawn(Urgency::Guest, monitor_drive(self.clone(), drive));
        self.spawn(Urgency::Background, recover(self.clone(), drive));
        self.spawn(Urgency::Background, scrub(self.clone(), drive));
    }

    /// Takes in what a roster says of a drive, which need not have been opened.
    pub fn raise_drive_stage(&self, id: DriveId, stage: DriveStage) {
        self.change_flash_status(|status| status.raise_stage(id, stage));
    }

    /// The stages in this drive's ledger have been taken in, and it is no old copy.
    pub fn note_ledger_read(&self, drive: DriveIndex) {
        self.change_flash_status(|status| status.drive(drive).is_ledger_read = true);
    }

    /// Makes a change, and tells every shard of it. One that alters what the host can produce raises
    /// the damage count, so that every owner asks again what is here.
    pub(super) fn change_flash_status<T>(&self, change: impl FnOnce(&mut FlashStatus) -> T) -> T {
        let mut status = self.shard.common().flash.lock();
        let (before, result) = (status.report(), change(&mut status));
        status.settle();
        let after = status.report();
        drop(status);
        match after.state {
            state if state == before.state => {}
            FlashState::Working if before.drives.is_starting => {
                tracing::info!("this host's flash is in use");
            }
            FlashState::Working => tracing::info!("this host's flash works again"),
            _ if after.drives.is_starting => {
                tracing::info!("serving from peers and the array until the flash has been read");
            }
            state => tracing::error!("this host's flash {state}"),
        }
        if after != before {
            self.shard.wake_others();
        }
        self.refresh_flash_report();
        self.changed.notify();
        result
    }

    /// Takes in what any shard has found out about the flash.
    pub fn refresh_flash_report(&self) {
        let report = self.shard.common().flash.lock().report();
        if self.holder.flash_report.replace(report) != report {
            self.holder.store.borrow_mut().set_view(report.drives);
            self.recheck_segment_pool();
            self.fleet_changed.notify();
            self.changed.notify();
        }
    }
}

#[cfg(test)]
impl Node {
    /// Skips the reading of the flash, as if every segment had been found empty.
    pub(super) fn take_flash_for_empty(&self) {
        for drive in self.holder.opened_drives() {
            for id in self.share_of_segments(drive.index) {
                self.holder.store.borrow_mut().offer(id, super::cache::Class::Spare);
            }
            self.change_device(drive.index, Device::mark_recovered);
        }
    }
}
