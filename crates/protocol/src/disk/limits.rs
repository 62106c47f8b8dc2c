//! Where every new request of a guest meets its disk's limits, whichever front end it came by.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use super::Disk;
use crate::rate_limits::{Limiter, Next, Rates};
use crate::task::{either, yield_now};
use crate::*;

/// A disk's limiter, and the task that lets its waiting requests go.
#[derive(Default)]
pub struct LimitGate {
    limiter: RefCell<Limiter>,
    has_task: Cell<bool>,
    /// The request that is due first may no longer be the one that the task waits for.
    arrived: task::Signal,
}

impl LimitGate {
    pub fn limiter(&self) -> std::cell::Ref<'_, Limiter> {
        self.limiter.borrow()
    }
}

impl Disk {
    /// Takes a request from a front end. One that starts over has paid already, and goes to [`Self::submit`].
    pub fn admit(self: &Rc<Self>, request: GuestRequest) {
        if request.op.is_write() && self.is_read_only() {
            let result = Err(GuestError::ReadOnly);
            return self.node.act(Action::Answer { id: request.id, result });
        }
        if !self.switch_over.note_request(self, &request) {
            return self.switch_over.hold(self, request);
        }
        match self.rates() {
            Some(rates) if self.is_limited(&request) => self.admit_within(rates, request),
            _ => self.submit(request),
        }
    }

    /// Fails those of these requests that still wait for a limit. Their clients have gone, and every
    /// other client waits for their answers.
    pub fn drop_limited(&self, abandoned: &BTreeSet<GuestId>) {
        let dropped = self.limit_gate.limiter.borrow_mut().remove(|it| abandoned.contains(&it.id));
        for GuestRequest { id, .. } in dropped {
            self.node.act(Action::Answer { id, result: Err(GuestError::Moved) });
        }
        self.limit_gate.arrived.notify();
    }

    pub(super) fn forget_lifted_limits(&self) {
        self.limit_gate.limiter.borrow_mut().forget_lifted(self.rates().unwrap_or_default());
    }

    fn rates(&self) -> Option<Rates> {
        Rates::of(&self.entry.borrow().as_ref()?.spec)
    }

    /// A backup and a stale guest do not use up the guest's limits. Nor does the write that voids a ticket
    /// wait, or that ticket's guest could resume meanwhile.
    fn is_limited(&self, request: &GuestRequest) -> bool {
        let counts = match request.op {
            GuestOp::Read { .. } => true,
            GuestOp::Write { .. } | GuestOp::Zero { .. } => !self.ticket_gate.is_closed(),
            _ => false,
        };
        counts && self.limited_generation() == Some(request.generation)
    }

    fn limited_generation(&self) -> Option<Generation> {
        self.attached().or(self.incoming()).map(|it| it.generation)
    }

    #[inline(never)]
    fn admit_within(self: &Rc<Self>, rates: Rates, request: GuestRequest) {
        let (gate, id) = (&self.limit_gate, request.id);
        gate.limiter.borrow_mut().push(request);
        let next = gate.limiter.borrow_mut().next(self.node.now(), rates);
        match next {
            Next::Request(request) if request.id == id => return self.submit(request),
            Next::Request(older) => self.submit_late(older),
            Next::WaitUntil(_) | Next::Nothing => {}
        }
        gate.arrived.notify();
        if !gate.has_task.replace(true) {
            self.node.spawn(Urgency::Guest, self.clone().release_in_time());
        }
    }

    async fn release_in_time(self: Rc<Self>) {
        let gate = &self.limit_gate;
        let mut last_seen = None;
        loop {
            let changed = either(self.changed.next(), gate.arrived.next());
            let generation = self.limited_generation();
            if last_seen.replace(generation) != Some(generation) {
                // Once an attachment has ended, its requests only have errors to wait for.
                let ended =
                    gate.limiter.borrow_mut().remove(|it| Some(it.generation) != generation);
                ended.into_iter().for_each(|request| self.submit(request));
            }
            let rates = self.rates().unwrap_or_default();
            // The command that has made the disk read-only waits for its last writes.
            let write = self.is_read_only().then(|| gate.limiter.borrow_mut().take_write());
            let next = write.flatten().map(Next::Request);
            let next =
                next.unwrap_or_else(|| gate.limiter.borrow_mut().next(self.node.now(), rates));
            match next {
                Next::Request(request) => {
                    self.submit_late(request);
                    yield_now().await;
                }
                Next::WaitUntil(due) => either(changed, self.node.clock.sleep_until(due)).await,
                Next::Nothing => return gate.has_task.set(false),
            }
        }
    }

    fn submit_late(self: &Rc<Self>, request: GuestRequest) {
        if !matches!(request.op, GuestOp::Read { .. }) {
            self.node.probe(self.id, || Probe::Held(Hold::WriteLimit));
        }
        self.submit(request);
    }
}
