//! A shard's round of its disks, once a heartbeat: it adds up their figures, and wakes those that have work.
//!
//! A shard may have hundreds of disks, so the round is background work, and yields after each.

use std::rc::Rc;

use crate::fullness::Fullness;
use crate::limits::HEARTBEAT;
use crate::node::{Node, Totals};
use crate::owner::Phase;
use crate::task::yield_now;

/// A disk with nothing to do is woken in one round of so many, to drop from its index what has been evicted.
const IDLE_ROUNDS: u64 = 50;

pub async fn make_rounds(node: Rc<Node>) {
    for round in 0u64.. {
        let written_bytes = node.counters.borrow().flash_written_bytes;
        let mut totals = Totals { written_bytes, ..Totals::default() };
        let mut need = node.own_fullness();
        for owner in node.claims().into_iter().filter(|it| it.phase() != Phase::Ended) {
            totals.disks += 1;
            totals.sweeping += u32::from(owner.destager.is_sweeping());
            totals.squeezed += u32::from(owner.write_path().is_squeezed());
            totals.weight += owner.weight();
            totals.index_bytes += owner.index_bytes();
            totals.earned_bytes += owner.report.earned_bytes();
            totals.log_bytes += owner.write_path().usage().log_bytes;
            totals.unstamped_bytes += owner.destager.unstamped_bytes(&owner);
            need = need.max(if owner.protection.is_exposed() {
                Fullness::FULL
            } else {
                owner.write_path().pressure()
            });
            owner.heartbeat();
            if owner.has_work() || round % IDLE_ROUNDS == owner.disk().id.0 % IDLE_ROUNDS {
                owner.wake_tasks();
            }
            yield_now().await;
        }
        totals.index_bytes += node.charged_index_bytes();
        node.totals.set({
            let mut all = node.shard.common().totals.lock();
            all[node.shard.index()] = totals;
            all.iter().copied().sum()
        });
        node.disks.borrow().values().for_each(|it| it.drafts.borrow_mut().expire(node.now()));
        node.recheck_segment_pool();
        node.shares.set_need(need);
        let held = node.holder.store().held_bytes();
        let Totals { earned_bytes, written_bytes, .. } = node.totals.get();
        node.fill_rate.borrow_mut().sample(node.now(), held, earned_bytes, written_bytes);
        node.clock.tick(HEARTBEAT).await;
    }
}
