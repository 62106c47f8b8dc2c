//! A stale owner must not answer from its cache.
//!
//! An acknowledgement shows that a member was not sealed, and a round trip to the array that it
//! was not fenced, when the owner asked. A taker does both, and then waits for longer than a lease
//! lasts. So no later owner has acknowledged anything within a lease of that moment.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use super::Owner;
use crate::limits::LEASE;
use crate::message::Body;
use crate::rules::{Rule, holds};
use crate::task::{Signal, unless};
use crate::{ArrayOp, Lane, Time};

const RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Lease {
    array_from: Cell<Option<Time>>,
    probing: Cell<bool>,
    /// Until when reads want to be covered.
    wanted_until: Cell<Time>,
    pub(super) wanted: Signal,
    pub(super) renewed: Signal,
}

impl Owner {
    fn lease_covers(&self, moment: Time) -> bool {
        let covers = |from: Time| moment < from + LEASE;
        self.lease.array_from.get().is_some_and(covers)
            || self.writes.borrow().replicas.has_lease(&*self.node, covers)
    }

    /// Asks every member for a lease. Returns how long to wait before asking the array as well.
    fn ask_members_for_lease(&self) -> Duration {
        let replicas = &self.writes.borrow().replicas;
        for member in replicas.hosts() {
            self.node.send(member, Lane::Fast, Body::Renew { asked: self.asking() });
        }
        let is_mirrored = replicas.is_mirrored(&*self.node);
        if is_mirrored { RETRY.min(replicas.hedge_delay() * 2) } else { Duration::ZERO }
    }

    /// A read must see what was acknowledged before it arrived. So the lease need only cover its
    /// arrival, and any answer to a later question will do, however slow.
    pub(super) async fn await_lease(&self) {
        let arrived = self.node.now();
        if !self.lease_covers(arrived + LEASE / 2) {
            self.lease.wanted_until.set(arrived + LEASE / 2);
            self.lease.wanted.notify();
        }
        self.lease.renewed.until(|| self.lease_covers(arrived) || !holds(Rule::ReadLease)).await;
    }

    /// Renews only for reads, so an idle disk costs nothing.
    pub(super) async fn keep_lease(self: Rc<Self>) {
        let lease = &self.lease;
        loop {
            let wanted = lease.wanted_until.get();
            if wanted == Time(0) || self.lease_covers(wanted) {
                lease.wanted.next().await;
                continue;
            }
            let time_limit = self.ask_members_for_lease();
            let renewed = || lease.renewed.until(|| self.lease_covers(wanted));
            if self.node.clock.within(time_limit, renewed()).await.is_none() {
                if !lease.probing.replace(true) {
                    self.spawn(crate::Urgency::Guest, Self::probe);
                }
                unless(self.node.clock.sleep(RETRY), renewed()).await;
            }
        }
    }

    async fn probe(self: Rc<Self>) {
        let asked = self.node.now();
        self.retry(ArrayOp::Probe).await;
        self.lease.array_from.set(Some(asked));
        self.lease.probing.set(false);
        self.lease.renewed.notify();
    }
}
