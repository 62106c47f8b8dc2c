//! Work that one shard asks of all the host's shards, each of which does it for its own disks.

use std::collections::BTreeMap;
use std::rc::Rc;

use crate::node::Node;
use crate::task::{OnDrop, unless};
use crate::{DriveIndex, Urgency};

#[derive(Clone, Copy)]
pub(super) enum Chore {
    Vacate(DriveIndex),
    OutliveEarlierRuns,
    AwaitRepairs,
    AwaitRepairOfDamage(DriveIndex),
}

#[derive(Default)]
pub struct Chores {
    /// By their numbers, each with how many shards have yet to finish it.
    wanted: BTreeMap<u64, (Chore, usize)>,
    next_number: u64,
}

impl Node {
    /// Returns when every shard has done it. They all stop if this is dropped.
    pub(super) async fn in_every_shard(&self, chore: Chore) {
        let number = self.change_chores(|chores| {
            chores.wanted.insert(chores.next_number, (chore, self.shard.count()));
            chores.next_number += 1;
            chores.next_number - 1
        });
        let _wanted =
            OnDrop(|| self.change_chores(|chores| chores.wanted.retain(|it, _| *it != number)));
        self.changed.until(|| self.shard.common().chores.lock().wanted[&number].1 == 0).await;
    }

    fn change_chores<T>(&self, change: impl FnOnce(&mut Chores) -> T) -> T {
        let result = change(&mut self.shard.common().chores.lock());
        self.shard.wake_others();
        self.changed.notify();
        result
    }
}

/// Each shard's task.
pub async fn do_chores(node: Rc<Node>) {
    // Only its records may show that this host has a disk.
    node.flash_read_or_failed().await;
    let (chores, mut unseen) = (&node.shard.common().chores, 0);
    loop {
        node.changed.until(|| chores.lock().next_number > unseen).await;
        let chores = chores.lock();
        for (number, (chore, _)) in chores.wanted.range(unseen..) {
            node.spawn(Urgency::Background, do_chore(node.clone(), *number, *chore));
        }
        unseen = chores.next_number;
    }
}

async fn do_chore(node: Rc<Node>, number: u64, chore: Chore) {
    let is_dropped = || !node.shard.common().chores.lock().wanted.contains_key(&number);
    let work = async {
        match chore {
            Chore::Vacate(drive) => node.move_records_off(drive).await,
            Chore::OutliveEarlierRuns => super::recovery::outlive_earlier_runs(&node).await,
            Chore::AwaitRepairs => node.await_repairs().await,
            Chore::AwaitRepairOfDamage(drive) => node.await_repair_of_damage(drive).await,
        }
    };
    unless(node.changed.until(is_dropped), work).await;
    node.change_chores(|chores| chores.wanted.get_mut(&number).map(|(_, shards)| *shards -= 1));
}
