//! What an owner measures for the forecasts of time to drain and time to full.

use std::rc::Rc;
use std::time::Duration;

use tandem_log::SECTOR_BYTES;

use super::Owner;
use super::array::OPERATION_SECTORS;
use crate::Urgency;
use crate::destage::census::Census;
use crate::destage::drain_rate::{DrainRate, Sample};
use crate::destage::fill_rate::Earned;
use crate::task::yield_now;

const SHORTEST_REST: Duration = Duration::from_secs(1);
/// A host rests so long for each step of a census, which keeps them all below 1% of a core.
const REST_PER_STEP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Forecast {
    rate: DrainRate,
    earned: Earned,
    /// By the last census, if there has been one.
    writes_per_byte: Option<f64>,
    is_counting: bool,
}

impl Owner {
    /// Call it at each heartbeat.
    pub(super) fn sample_forecast(self: &Rc<Self>) {
        let (log_bytes, dirty_bytes) =
            (self.write_path().usage().log_bytes, self.dirty_data_bytes());
        let (sweeps, mut forecast) = (self.sweeps.borrow(), self.forecast.borrow_mut());
        let (at, array_writes) = (self.node.now(), self.figures.borrow().array_writes);
        let (settled_bytes, sweep) = (sweeps.settled_bytes(), sweeps.running_since());
        forecast.rate.sample(Sample { at, array_writes, settled_bytes, sweep });
        let watermark_bytes = self.watermark().0 * SECTOR_BYTES;
        forecast.earned.sample(settled_bytes, watermark_bytes, log_bytes, dirty_bytes);
        if dirty_bytes > 0 && !std::mem::replace(&mut forecast.is_counting, true) {
            self.spawn(Urgency::Background, Self::take_census);
        }
    }

    /// The part of the log that destage has written, and that is not yet free.
    pub fn earned_bytes(&self) -> u64 {
        self.forecast.borrow().earned.bytes()
    }

    /// The array writes that a drain would take, and the seconds at this disk's present share of the array.
    pub(super) fn forecast_drain(&self) -> (u64, Option<f64>) {
        let (dirty_bytes, forecast) = (self.dirty_data_bytes(), self.forecast.borrow());
        // What is left may be only trims, or a log that waits for its stamp.
        let writes_per_byte = forecast.writes_per_byte.or((dirty_bytes == 0).then_some(0.0));
        let writes = writes_per_byte.map(|it| (it * dirty_bytes as f64).max(1.0) as u64);
        (writes.unwrap_or(0), writes.and_then(|it| forecast.rate.seconds_for(it)))
    }

    fn dirty_data_bytes(&self) -> u64 {
        let index = self.index.borrow();
        index.whole().map_or(0, |it| it.dirty_sectors() - it.dirty_zero_sectors()) * SECTOR_BYTES
    }

    async fn take_census(self: Rc<Self>) {
        let (dirty_bytes, node) = (self.dirty_data_bytes().max(1), &self.node);
        let bridges =
            node.tuning.get().bridge_from_array && node.share.reads_are_cheaper(node.now());
        let (mut census, mut steps) = (Census::new(dirty_bytes, OPERATION_SECTORS, bridges), 0u32);
        let writes = loop {
            if let Some(writes) = census.step(&self.loaded_index()) {
                break writes;
            }
            steps += 1;
            yield_now().await;
        };
        self.forecast.borrow_mut().writes_per_byte = Some(writes as f64 / dirty_bytes as f64);
        let rest = REST_PER_STEP * steps.saturating_mul(node.totals.get().disks);
        node.clock.sleep(rest.max(SHORTEST_REST)).await;
        self.forecast.borrow_mut().is_counting = false;
    }
}
