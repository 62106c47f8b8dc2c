//! A shard's shares of all the arrays that its disks are on. One array's queue says nothing of another's.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use super::ArrayShare;
use crate::fullness::Fullness;
use crate::{Time, Volume};

/// Beyond so many, the shares that no disk uses are dropped, with what they have learnt.
const MOST_KEPT: usize = 16;

pub struct ArrayShares {
    shards: usize,
    /// By [`Volume::array`].
    shares: RefCell<BTreeMap<String, ArrayShare>>,
    need: Cell<Fullness>,
}

impl ArrayShares {
    pub fn new(shards: usize) -> Self {
        Self { shards, shares: RefCell::default(), need: Cell::default() }
    }

    pub fn of(&self, volume: &Volume) -> ArrayShare {
        let mut shares = self.shares.borrow_mut();
        if shares.len() > MOST_KEPT {
            shares.retain(|_, share| Rc::strong_count(&share.0) > 1);
        }
        let share =
            shares.entry(volume.array().into()).or_insert_with(|| ArrayShare::new(self.shards));
        share.set_need(self.need.get());
        ArrayShare(share.0.clone())
    }

    pub fn set_time_of_day(&self, time: Time) {
        self.shares.borrow().values().for_each(|share| share.set_time_of_day(time));
    }

    pub fn set_need(&self, need: Fullness) {
        self.need.set(need);
        self.shares.borrow().values().for_each(|share| share.set_need(need));
    }

    /// The sum of their windows for writes. A shard without a disk has the window that it would begin with.
    pub fn window(&self) -> u32 {
        self.shares.borrow().values().map(ArrayShare::window).sum::<u32>().max(1)
    }
}
