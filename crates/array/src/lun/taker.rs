//! Resetting a LUN first, where a PREEMPT AND ABORT that had to wait would do harm.
//!
//! The holder's own may still be running. That command makes its sender the holder at once, and then waits for the loser's writes. A second
//! one names only the new holder, so it need not wait for those writes. Linux's LIO does wait, by
//! spinning in the kernel, and can lock up for good. A holder writes the mark once its PREEMPT has
//! been answered, so one whose key is above the mark is in doubt. A reset ends that doubt.
//!
//! LIO also answers nothing on a session while its PREEMPT AND ABORT waits for a stalled write, not even for
//! other LUNs. A reset waits for the same write, and leaves the session free.

use std::cell::Cell;

use tokio::time::sleep;

use super::channel::{Channel, LOOK_EVERY};
use super::{Lun, Transport};
use crate::scsi::reservation::{self, Key, Registrar, Reservations};
use crate::scsi::{Fault, mark};

/// The reservations of a real LUN, for a taker.
pub(crate) struct Taker<'a, T: Transport> {
    registrar: &'a Registrar<'a, Channel<T::Link>>,
    lun: &'a Lun<T>,
    /// No key up to this one has a PREEMPT running.
    settled: &'a Cell<Option<Key>>,
    /// The highest key that has been preempted.
    displaced: &'a Cell<Option<Key>>,
    /// The next PREEMPT AND ABORT could hold up the session's other LUNs.
    could_block: Cell<bool>,
}

impl<'a, T: Transport> Taker<'a, T> {
    pub(crate) fn new(
        registrar: &'a Registrar<'a, Channel<T::Link>>,
        lun: &'a Lun<T>,
        settled: &'a Cell<Option<Key>>,
        displaced: &'a Cell<Option<Key>>,
        could_block: bool,
    ) -> Self {
        Self { registrar, lun, settled, displaced, could_block: could_block.into() }
    }

    async fn reset(&self, own: Key) -> Result<(), Fault> {
        reservation::keys_up_to(self, own).await?;
        match self.registrar.channel.reset().await {
            // A PREEMPT AND ABORT still stops the writes, and nothing else can end the wait.
            Err(why @ (Fault::NoReset | Fault::ResetRefused)) => {
                tracing::warn!(lun = %self.lun, "{why}")
            }
            reset => reset?,
        }
        self.could_block.set(false);
        Ok(())
    }

    async fn is_in_doubt(&self, key: Key) -> Result<bool, Fault> {
        let can_tell = self.lun.abort && self.lun.mark_sector.is_some() && key.is_an_owners();
        if !can_tell || Some(key) <= self.settled.get() || self.holder().await? != Some(key) {
            return Ok(false);
        }
        let mark = mark::of(self.registrar.channel, self.lun.mark_sector).await;
        Ok(mark::is_bad(&mark, self.lun.mark_sector) || Some(key) > mark?)
    }
}

impl<T: Transport> Reservations for Taker<'_, T> {
    async fn keys(&self) -> Result<Vec<Key>, Fault> {
        self.registrar.keys().await
    }

    async fn holder(&self) -> Result<Option<Key>, Fault> {
        self.registrar.holder().await
    }

    async fn register(&self, own: Key) -> Result<(), Fault> {
        self.registrar.register(own).await
    }

    async fn unregister(&self, own: Key) -> Result<(), Fault> {
        self.registrar.unregister(own).await
    }

    async fn reserve(&self, own: Key) -> Result<(), Fault> {
        self.registrar.reserve(own).await
    }

    async fn preempt(&self, own: Key, other: Key) -> Result<(), Fault> {
        if self.is_in_doubt(other).await? {
            // Lower takers see our key and stop, so that none starts a PREEMPT beside the reset.
            sleep(LOOK_EVERY).await;
            if self.is_in_doubt(other).await? {
                self.reset(own).await?;
                self.settled.set(Some(other));
            }
        }
        if self.could_block.get() {
            self.reset(own).await?;
        }
        self.registrar.preempt(own, other).await?;
        self.displaced.update(|highest| highest.max(Some(other)));
        Ok(())
    }
}
