//! What an owner measures for the forecasts of time to drain and time to full.

use std::rc::Rc;
use std::time::Duration;

use tandem_log::SECTOR_BYTES;

use super::Report;
use crate::Urgency;
use crate::destage::census::{Census, Count};
use crate::destage::drain_rate::{DrainRate, Sample};
use crate::destage::fill_rate::Earned;
use crate::destage::load::{LoadMeter, Tally};
use crate::destage::outlook::Outlook;
use crate::fullness::Fullness;
use crate::owner::{Owner, Phase};
use crate::task::yield_now;

const SHORTEST_REST: Duration = Duration::from_secs(1);
/// A host rests so long for each step of a census, which keeps them all below 1% of a core.
const REST_PER_STEP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Forecast {
    rate: DrainRate,
    earned: Earned,
    meter: LoadMeter,
    /// The last census that found dirty data, if there has been one.
    count: Option<Count>,
    /// From the last census that found dirty zeros.
    trims_per_byte: Option<f64>,
    is_counting: bool,
    was_sweeping: bool,
}

impl Report {
    /// Call it at each heartbeat.
    pub fn sample_forecast(&self, owner: &Rc<Owner>) {
        let (log_bytes, dirty_bytes) =
            (owner.write_path().usage().log_bytes, owner.log.dirty_data_bytes());
        let (sweeps, mut forecast) = (owner.destager.sweeps(), self.forecast.borrow_mut());
        let (at, array_writes) = (owner.node().now(), owner.volume.writes());
        let (settled_bytes, sweep) = (sweeps.settled_bytes(), sweeps.running_since());
        forecast.rate.sample(Sample { at, array_writes, settled_bytes, sweep });
        let watermark_bytes = owner.watermark().0 * SECTOR_BYTES;
        forecast.earned.sample(settled_bytes, watermark_bytes, log_bytes, dirty_bytes);
        if owner.phase() >= Phase::Serving && owner.log.is_index_loaded() {
            let logged_bytes = (owner.log.writes().commits.next().0 * SECTOR_BYTES
                - sweeps.relogs.added_bytes()) as f64;
            let headers = owner.log.writes().admission.completed();
            let tally = Tally {
                logged_bytes,
                written_bytes: logged_bytes - (headers * owner.node().geometry.sector_bytes) as f64,
                dirtied_bytes: (dirty_bytes + settled_bytes) as f64,
                array_writes: array_writes as f64,
            };
            let was_sweeping = std::mem::replace(&mut forecast.was_sweeping, sweep.is_some());
            let others_sweep = owner.node().totals.get().sweeping > u32::from(was_sweeping);
            forecast.meter.sample(at, tally, log_bytes, sweep.is_some() || others_sweep);
        }
        let is_dirty = dirty_bytes > 0 || owner.log.dirty_zero_bytes() > 0;
        if is_dirty && !std::mem::replace(&mut forecast.is_counting, true) {
            owner.spawn(Urgency::Background, async |owner| owner.report.take_census(&owner).await);
        }
    }

    /// The part of the log that destage has written, and that is not yet free.
    pub fn earned_bytes(&self) -> u64 {
        self.forecast.borrow().earned.bytes()
    }

    /// The array writes that a drain would take, and the seconds at this disk's present share of the array.
    pub(super) fn forecast_drain(&self, owner: &Owner) -> (u64, Option<f64>) {
        let (dirty_bytes, forecast) = (owner.log.dirty_data_bytes(), self.forecast.borrow());
        let scale = |per_byte: Option<f64>, bytes: u64| {
            per_byte.or((bytes == 0).then_some(0.0)).map(|it| it * bytes as f64)
        };
        let writes =
            scale(forecast.count.map(|it| it.writes as f64 / it.dirty_bytes as f64), dirty_bytes);
        let trims = scale(forecast.trims_per_byte, owner.log.dirty_zero_bytes());
        // What is left may be only a log that waits for its stamp.
        let writes = writes.zip(trims).map(|(writes, trims)| (writes + trims).max(1.0) as u64);
        (writes.unwrap_or(0), writes.and_then(|it| forecast.rate.seconds_for(it)))
    }

    pub(super) fn outlook(&self, owner: &Owner, pressure: Fullness) -> Outlook {
        let Forecast { meter, count, .. } = &*self.forecast.borrow();
        let (dirty_bytes, size_bytes) =
            (owner.log.dirty_data_bytes(), owner.entry().spec.size_bytes);
        let (tuning, header_bytes) =
            (owner.node().tuning.get(), owner.node().geometry.sector_bytes);
        Outlook {
            load: count.and_then(|it| {
                meter.load(&it, dirty_bytes, size_bytes, owner.weight(), header_bytes)
            }),
            array_writes_per_second: meter.array_writes_per_second(),
            unstamped_bytes: owner.destager.unstamped_bytes(owner),
            seconds_between_stamps: tuning.stamp_interval.as_secs_f64(),
            relog_bytes_per_second: tuning.relog_bytes_per_second as f64,
            relog_age_limit_seconds: tuning.relog_age_limit.as_secs_f64(),
            hold_seconds: tuning.hold.as_secs_f64(),
            pressure: pressure.fraction(),
            dip: owner.node().fill_rate.borrow().dip_bytes() as f64
                / owner.node().flash_bytes().max(1) as f64,
        }
    }

    async fn take_census(&self, owner: &Rc<Owner>) {
        assert!(self.forecast.borrow().is_counting);
        let (dirty_bytes, node) = (owner.log.dirty_data_bytes(), owner.node());
        let zero_bytes = owner.log.dirty_zero_bytes();
        let reach = owner.destager.write_reach(&owner.claim);
        let bridges = reach.bridges
            || (node.tuning.get().bridge_from_array
                && owner.share().reads_were_lately_cheaper(node.now()));
        let (mut census, mut steps) = (Census::new(dirty_bytes, reach.sectors, bridges), 0u32);
        let count = loop {
            if let Some(count) = census.step(&owner.log.loaded_index()) {
                break count;
            }
            steps += 1;
            yield_now().await;
        };
        if dirty_bytes > 0 {
            self.forecast.borrow_mut().count = Some(count);
        }
        if zero_bytes > 0 {
            self.forecast.borrow_mut().trims_per_byte =
                Some(count.trims as f64 / zero_bytes as f64);
        }
        let rest = REST_PER_STEP * steps.saturating_mul(node.totals.get().disks);
        node.clock.sleep(rest.max(SHORTEST_REST)).await;
        self.forecast.borrow_mut().is_counting = false;
    }
}
