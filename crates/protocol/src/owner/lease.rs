//! Read leases, which keep a superseded owner from answering reads out of its cache.
//!
//! A mirror's acknowledgement shows that the mirror had not been sealed when the owner sent the
//! request. An answer from the array shows likewise that the owner had not been fenced. A taker
//! seals and fences before it serves. So the owner knows that no successor had acknowledged a write
//! when it sent such a request. A lease reaches up to that moment and no further, since nothing bounds
//! how slow a clock may run. Each read therefore waits for an answer, which many may share.
//!
//! That also tells an owner what a restored registry cannot: that it has not been replaced in a
//! history which the registry has lost. New members would believe that registry too, so the owner
//! needs a lease from the old ones, or from the array, on each new connection to it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use super::Owner;
use crate::message::Body;
use crate::rules::{Rule, holds};
use crate::task::{Signal, unless};
use crate::{ArrayOp, Lane, RegistryConnection, Time};

const RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Lease {
    /// When the last probe that the array accepted was sent. The mirrors' leases are in the replica
    /// set.
    array_from: Cell<Option<Time>>,
    probing: Cell<bool>,
    /// The time up to which the lease should be extended, for the reads that have arrived.
    wanted_until: Cell<Time>,
    /// The newest connection to the registry that is older than some proof of ownership.
    vouched: Cell<RegistryConnection>,
    pub(super) wanted: Signal,
    pub(super) renewed: Signal,
}

impl Lease {
    /// The login with which a claim begins vouches for the `connection` that the host has by then.
    pub fn new(connection: RegistryConnection) -> Self {
        Self { vouched: connection.into(), ..Self::default() }
    }

    fn want_until(&self, moment: Time) {
        self.wanted_until.update(|wanted| wanted.max(moment));
        self.wanted.notify();
    }
}

impl Owner {
    fn lease_covers(&self, moment: Time) -> bool {
        let covers = |from: Time| moment <= from;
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

    /// Asks for a lease that covers the present moment, and returns that.
    pub(super) fn ask_for_lease(&self) -> Time {
        let now = self.node.now();
        self.lease.want_until(now);
        now
    }

    /// Whether a lease covers the moment at which a read arrived. That is enough, because a read need
    /// only see the writes that were acknowledged before it arrived. So the answer to any request sent
    /// after that moment will do, however late it comes.
    pub fn has_lease_for_read(&self, arrived: Time) -> bool {
        self.lease_covers(arrived) || !holds(Rule::ReadLease)
    }

    pub async fn await_lease(&self, arrived: Time) {
        self.lease.renewed.until(|| self.has_lease_for_read(arrived)).await;
    }

    /// Whether this claim has been shown to be the newest since the host last connected to the registry.
    pub(super) fn trusts_registry(&self) -> bool {
        self.lease.vouched.get() == self.node.registry_connection.get()
            || !holds(Rule::LeaseBeforeListing)
    }

    pub fn registry_connected(&self) {
        self.changed.notify();
    }

    /// Gets a lease for each new connection to the registry. It does so at once, since the members
    /// that can give one may be gone by the time that they need replacing.
    pub(super) async fn vouch_for_registry(self: Rc<Self>) {
        loop {
            self.changed.until(|| !self.trusts_registry()).await;
            let connection = self.node.registry_connection.get();
            let connected = self.ask_for_lease();
            self.lease.renewed.until(|| self.lease_covers(connected)).await;
            self.lease.vouched.set(connection);
            self.changed.notify();
        }
    }

    /// Renews the lease when reads need it, from the mirrors or else the array. An idle disk sends
    /// nothing.
    pub(super) async fn keep_lease(self: Rc<Self>) {
        let lease = &self.lease;
        loop {
            let wanted = lease.wanted_until.get();
            if wanted == Time(0) || self.lease_covers(wanted) {
                lease.wanted.next().await;
                continue;
            }
            let time_limit = self.ask_members_for_lease();
            let renewed = lease.renewed.until(|| self.lease_covers(wanted));
            if self.node.clock.within(time_limit, renewed).await.is_none() {
                if !lease.probing.replace(true) {
                    self.spawn(crate::Urgency::Guest, Self::probe);
                }
                // A probe that was already on its way is too old for the latest reads.
                let answered = || self.lease_covers(wanted) || !lease.probing.get();
                unless(self.node.clock.sleep(RETRY), lease.renewed.until(answered)).await;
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
