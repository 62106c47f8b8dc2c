//! Read leases, which keep a superseded owner from answering reads out of its cache.
//!
//! A mirror's acknowledgement shows that the mirror had not been sealed when the owner sent the
//! request. An answer from the array shows likewise that the owner had not been fenced. A taker
//! seals and fences before it serves. So the owner knows that no successor had acknowledged a write
//! when it sent such a request. A lease reaches up to that moment and no further, since nothing bounds
//! how slow a clock may run. Each read therefore waits for an answer, which many may share.
//!
//! A lease also tells an owner what a restored registry cannot: that it has not been replaced in a
//! history which the registry has lost. New members would believe that registry too, so the owner
//! needs a lease from the old ones, or from the array, on each new connection to it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use super::Reader;
use crate::message::{AppendContext, Body};
use crate::node::Node;
use crate::owner::log::WriteState;
use crate::owner::{Claim, Owner};
use crate::read::proof::{Moment, Proof, Step};
use crate::rules::{Rule, holds};
use crate::task::{Alarm, Signal, unless};
use crate::write::replica_set::ReplicaSet;
use crate::{Action, ArrayOp, GuestRequest, Lane, ReadData, RegistryConnection, Time};

const RETRY: Duration = Duration::from_millis(20);

pub struct Lease {
    proof: RefCell<Proof>,
    /// Direct reads whose data has come before their lease.
    waiting: RefCell<Vec<(Moment, GuestRequest, ReadData)>>,
    /// Rings when an answer that reads wait for is late.
    alarm: Alarm,
    probing: Cell<bool>,
    /// The newest connection to the registry that is older than some proof of ownership.
    vouched: Cell<RegistryConnection>,
    renewed: Signal,
}

impl Lease {
    /// The login with which a claim begins vouches for the connection to the registry that the host
    /// has by then.
    pub fn new(node: &Node) -> Self {
        let (proof, waiting, probing, renewed) = Default::default();
        let (alarm, vouched) = (Alarm::new(&node.clock), node.registry_connection.clone());
        Self { proof, waiting, alarm, probing, vouched, renewed }
    }

    pub fn has_given(&self, number: Time) -> bool {
        self.proof.borrow().has_given(number)
    }

    fn covers(&self, moment: Moment) -> bool {
        self.proof.borrow().covers(moment)
    }
}

/// How long members have to answer, before others are asked.
fn late_after(replicas: &ReplicaSet) -> Duration {
    replicas.hedge_delay().min(RETRY / 2)
}

impl Reader {
    /// What a mirror echoes in its acknowledgement of a record.
    pub fn asking(&self, claim: &Claim) -> AppendContext {
        self.context(claim, self.lease.proof.borrow_mut().next_number(claim.node().now()))
    }

    fn context(&self, claim: &Claim, number: Time) -> AppendContext {
        AppendContext { disk: claim.disk().id, epoch: claim.epoch(), at: number }
    }

    /// Asks for a lease that covers the present moment, and returns that. That is enough for a read
    /// however late it comes, because a read need only see the writes acknowledged before it arrived.
    pub fn ask_for_lease(&self, owner: &Owner) -> Moment {
        let moment = self.lease.proof.borrow().moment();
        self.want_lease(owner, moment);
        moment
    }

    fn want_lease(&self, owner: &Owner, moment: Moment) {
        self.lease.proof.borrow_mut().want(moment);
        self.pursue_lease(&owner.claim, &owner.log.writes());
    }

    /// Asks as few members as will do, if that is due. What goes wrong is left to [`Self::keep_lease`].
    fn pursue_lease(
        &self,
        claim: &Claim,
        WriteState { replicas, commits, .. }: &WriteState,
    ) -> Step {
        let (node, alarm, now) = (&**claim.node(), &self.lease.alarm, claim.node().now());
        let (needed, late_after) = (replicas.mirrors_needed(node), late_after(replicas));
        let awaits_mirror = commits.newest().is_some_and(|it| it.acknowledged.len() < needed);
        let step = match self.lease.proof.borrow_mut().next_step(now, awaits_mirror, late_after) {
            step if step == Step::Rest || replicas.is_mirrored(node) => step,
            _ => Step::AskOthers,
        };
        match step {
            Step::Rest => alarm.clear(),
            Step::Ask => {
                self.ask_members_for_lease(claim, replicas, needed);
                alarm.clear();
                alarm.set(now + late_after);
            }
            Step::WaitUntil(at) => alarm.set(at),
            Step::AskOthers => alarm.set(now),
        }
        step
    }

    fn ask_members_for_lease(&self, claim: &Claim, replicas: &ReplicaSet, most: usize) {
        let asked =
            self.context(claim, self.lease.proof.borrow_mut().next_renewal(claim.node().now()));
        for member in replicas.quickest_to_grant(most) {
            claim.node().send(member, Lane::Fast, Body::Renew { asked });
        }
    }

    /// A member has acknowledged a request, with or without a record.
    pub fn member_answered(&self, claim: &Claim, writes: &WriteState) {
        writes
            .replicas
            .granted(&**claim.node())
            .into_iter()
            .for_each(|it| self.extend_lease(claim, it));
        self.pursue_lease(claim, writes);
    }

    fn extend_lease(&self, claim: &Claim, number: Time) {
        if self.lease.proof.borrow_mut().prove(number) {
            let mut waiting = self.lease.waiting.borrow_mut();
            for (_, request, data) in waiting.extract_if(.., |it| self.lease.covers(it.0)) {
                claim.node().act(Action::Answer { id: request.id, result: Ok(data) });
            }
            self.lease.renewed.notify();
        }
    }

    fn has_lease_for_read(&self, moment: Moment) -> bool {
        self.lease.covers(moment) || !holds(Rule::ReadLease)
    }

    pub async fn await_lease(&self, moment: Moment) {
        self.lease.renewed.until(|| self.has_lease_for_read(moment)).await;
    }

    /// Answers a direct read as soon as a lease covers it.
    pub fn answer_under_lease(
        &self,
        claim: &Claim,
        request: GuestRequest,
        moment: Moment,
        data: ReadData,
    ) {
        if self.has_lease_for_read(moment) {
            claim.node().act(Action::Answer { id: request.id, result: Ok(data) });
        } else if claim.borrow_entry().attachment.is_none() {
            claim.disk().submit(request);
        } else {
            self.lease.waiting.borrow_mut().push((moment, request, data));
        }
    }

    /// This claim no longer serves their guest, so the waiting reads start over.
    pub fn return_waiting_reads(&self, claim: &Claim) {
        self.lease
            .waiting
            .take()
            .into_iter()
            .for_each(|(_, request, _)| claim.disk().submit(request));
    }

    /// Whether this claim has been shown to be the newest since the host last connected to the registry.
    pub fn trusts_registry(&self, claim: &Claim) -> bool {
        self.lease.vouched.get() == claim.node().registry_connection.get()
            || !holds(Rule::LeaseBeforeListing)
    }

    /// Gets a lease for each new connection to the registry. It does so at once, since the members
    /// that can give one may be gone by the time that they need replacing.
    pub async fn vouch_for_registry(&self, owner: &Rc<Owner>) {
        loop {
            owner.changed().until(|| !self.trusts_registry(&owner.claim)).await;
            let connection = owner.node().registry_connection.get();
            let connected = self.ask_for_lease(owner);
            self.lease.renewed.until(|| self.lease.covers(connected)).await;
            self.lease.vouched.set(connection);
            owner.changed().notify();
        }
    }

    /// Gets a lease that is late from any members, or else from the array.
    pub async fn keep_lease(&self, owner: &Rc<Owner>) {
        let lease = &self.lease;
        loop {
            if self.pursue_lease(&owner.claim, &owner.log.writes()) != Step::AskOthers {
                lease.alarm.rung().await;
                continue;
            }
            let wanted = lease.proof.borrow().moment();
            let time_limit = {
                let replicas = &owner.log.writes().replicas;
                self.ask_members_for_lease(&owner.claim, replicas, usize::MAX);
                if replicas.is_mirrored(&**owner.node()) {
                    late_after(replicas)
                } else {
                    Duration::ZERO
                }
            };
            let renewed = lease.renewed.until(|| lease.covers(wanted));
            if owner.node().clock.within(time_limit, renewed).await.is_none() {
                if !lease.probing.replace(true) {
                    owner.spawn(crate::Urgency::Guest, async |owner| {
                        owner.reader.probe(&owner).await
                    });
                }
                // A probe that was already on its way is too old for the latest reads.
                let answered = || lease.covers(wanted) || !lease.probing.get();
                unless(owner.node().clock.sleep(RETRY), lease.renewed.until(answered)).await;
            }
        }
    }

    async fn probe(&self, owner: &Rc<Owner>) {
        let number = self.asking(&owner.claim).at;
        owner.volume.retry(&owner.claim, ArrayOp::Probe).await;
        self.lease.probing.set(false);
        self.extend_lease(&owner.claim, number);
        self.lease.renewed.notify();
    }
}
