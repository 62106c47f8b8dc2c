//! One shard's way to all of its host's drives. Each has its own queues, so a drive that hangs fills
//! only its own windows.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tandem_protocol::{DriveIndex, FlashFailed, FlashOp, OpId, Time, Urgency};

use super::Flash;
use super::device::{Device, Drive, Missing};

/// Makes this shard's device for a drive.
pub type MakeDevice = Box<dyn Fn(&Drive) -> io::Result<Box<dyn Device>>>;

/// The methods are those of [`Flash`].
pub struct Drives {
    /// By [`DriveIndex`].
    slots: Vec<Slot>,
    make_device: MakeDevice,
    latency: Duration,
}

struct Slot {
    flash: Flash,
    /// The operations that it has taken, and has yet to give back.
    operations: usize,
    /// Shows other threads that this shard still has the drive open.
    drive: Option<Arc<Drive>>,
    is_closing: bool,
}

impl Slot {
    fn closed() -> Self {
        let flash = Flash::new(Box::new(Missing::default()), Duration::ZERO);
        Self { flash, operations: 0, drive: None, is_closing: false }
    }

    fn close_if_idle(&mut self) {
        if self.is_closing && self.operations == 0 {
            *self = Self::closed();
        }
    }
}

impl Drives {
    pub fn new(make_device: MakeDevice, latency: Duration) -> Self {
        Self { slots: Vec::new(), make_device, latency }
    }

    /// Gives a drive the next index. After an error, all of its operations fail.
    pub fn open(&mut self, drive: Arc<Drive>) -> io::Result<()> {
        self.slots.push(Slot::closed());
        let flash = Flash::new((self.make_device)(&drive)?, self.latency);
        let slot = self.slots.last_mut().expect("one was just pushed");
        (slot.flash, slot.drive) = (flash, Some(drive));
        Ok(())
    }

    /// Lets go of a drive once it has finished its operations. Later ones fail.
    pub fn close(&mut self, drive: DriveIndex) {
        let slot = &mut self.slots[usize::from(drive.0)];
        slot.is_closing = true;
        slot.close_if_idle();
    }

    fn busy(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.slots.iter_mut().filter(|slot| slot.operations > 0)
    }

    pub fn enqueue(&mut self, drive: DriveIndex, op: OpId, urgency: Urgency, request: FlashOp) {
        let slot = &mut self.slots[usize::from(drive.0)];
        slot.operations += 1;
        slot.flash.enqueue(op, urgency, request);
    }

    pub fn start_urgent(&mut self) {
        self.busy().for_each(|slot| slot.flash.start_urgent());
    }

    pub fn start_large_reads(&mut self) -> bool {
        self.busy().fold(false, |any, slot| slot.flash.start_large_reads() | any)
    }

    pub fn step(&mut self) -> bool {
        self.busy().fold(false, |any, slot| slot.flash.step() | any)
    }

    pub fn take_started(&mut self) -> impl Iterator<Item = OpId> {
        self.busy().flat_map(|slot| slot.flash.take_started())
    }

    pub fn next_done(&mut self, now: Time) -> Option<(OpId, Result<Bytes, FlashFailed>)> {
        self.busy().find_map(|slot| {
            let done = slot.flash.next_done(now)?;
            slot.operations -= 1;
            slot.close_if_idle();
            Some(done)
        })
    }

    pub fn prepare_to_sleep(&mut self) -> bool {
        self.busy().all(|slot| slot.flash.prepare_to_sleep())
    }

    pub fn deadline(&self) -> Option<Time> {
        let busy = self.slots.iter().filter(|slot| slot.operations > 0);
        busy.filter_map(|slot| slot.flash.deadline()).min()
    }
}
