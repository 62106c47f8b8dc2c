//! Keeping new data off a LUN until the sessions of its former owners have ended.
//!
//! The reservation refuses their writes, but a LUN that is mapped anew loses it. A write that was held up
//! until then must find no newer data to land on. Reads and the superblock do not wait, so the disk is
//! served meanwhile. Nobody leaves the entry's list here: `disk/sessions.rs` sees to that.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::HostId;

use super::Backoff;
use crate::owner::Owner;
use crate::rules::{Rule, holds};
use crate::task::{Signal, unless};
use crate::{ArrayOp, SessionsOf, Urgency};

/// How long a write waits for a host that gave the disk up to leave the list by itself. Ending its sessions
/// makes its other LUNs fence again.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Predecessors {
    may_have_sessions: Cell<bool>,
    /// Until a write waits, the ending in the background has its chance.
    hold_up_a_write: Cell<bool>,
    changed: Signal,
    failure: RefCell<Option<String>>,
}

impl Predecessors {
    /// Why writes wait, if an ending has failed.
    pub(super) fn detail(&self) -> Option<String> {
        self.failure.borrow().clone()
    }
}

impl Owner {
    /// Must be called before the claim's first write.
    pub(in crate::owner) fn hold_writes_for_predecessors(self: &Rc<Self>) {
        let entry = self.entry();
        let others = entry.logins.iter().filter(|it| it.host != self.node.me.host);
        let mut named: Vec<_> =
            others.filter_map(|it| Some((it.host, it.initiator.clone()?))).collect();
        named.sort();
        named.dedup();
        if named.is_empty() || !holds(Rule::EndSessions) || !holds(Rule::EndSessionsFirst) {
            return;
        }
        // The host whose epoch a takeover closes is presumed to be silent.
        let silent = entry.owner.map(|open| open.host);
        self.array.predecessors.may_have_sessions.set(true);
        self.spawn(Urgency::Guest, async move |owner| {
            let predecessors = &owner.array.predecessors;
            predecessors.changed.until(|| predecessors.hold_up_a_write.get()).await;
            let each = named.iter().map(|(host, initiator)| {
                let grace = Some(GRACE).filter(|_| Some(*host) != silent);
                owner.outlast_sessions_of(*host, initiator, grace)
            });
            join_all(each).await;
            predecessors.failure.take();
            predecessors.may_have_sessions.set(false);
            predecessors.changed.notify();
        });
    }

    pub(super) async fn wait_for_predecessors(&self, request: &ArrayOp) {
        let predecessors = &self.array.predecessors;
        if predecessors.may_have_sessions.get()
            && let ArrayOp::Write { offset, .. } | ArrayOp::Zero { offset, .. } = request
            && !self.is_in_superblock(*offset)
        {
            predecessors.hold_up_a_write.set(true);
            predecessors.changed.notify();
            predecessors.changed.until(|| !predecessors.may_have_sessions.get()).await;
        }
    }

    /// It needs no word from the registry, which may be away.
    async fn outlast_sessions_of(&self, host: HostId, initiator: &str, grace: Option<Duration>) {
        let is_unlisted =
            || self.disk.entry().is_some_and(|entry| entry.logins.iter().all(|it| it.host != host));
        if is_unlisted() {
            return;
        }
        let end = async {
            if let Some(grace) = grace {
                self.node.clock.sleep(grace).await;
            }
            let mut backoff = Backoff::default();
            loop {
                // An owner that has been replaced would end the sessions of its successor.
                self.retry(ArrayOp::Probe).await;
                let whose = SessionsOf::Predecessor { host, initiator: initiator.into() };
                let volume = self.array.volume.borrow().clone();
                let Err(why) = self.node.end_sessions(volume, whose, None).await else { return };
                let what =
                    format!("writes to the array wait for the end of {host}'s sessions: {why}");
                if self.array.predecessors.failure.replace(Some(what.clone())).is_none() {
                    tracing::warn!(disk = self.entry().spec.name, "{what}");
                }
                self.back_off(&mut backoff).await;
            }
        };
        unless(self.disk.changed.until(is_unlisted), end).await;
    }
}
