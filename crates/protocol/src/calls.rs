//! Requests to peers that expect a reply.
//!
//! Only so much data may be on its way for them. A deep queue of reads would otherwise fill a slow
//! link until every reply came too late, and would hold up the acknowledgements behind it.
//! Several hosts' windows together can still be more than a link carries within a call's time limit,
//! so that limit stretches with the time that replies take. See [`Patience`].

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::future::{Either, select};
use tandem_log::{DiskId, HostId, Span};

use crate::limits::{CALL_WINDOW_BYTES, LONGEST_PATIENCE, OUTLINE_BYTES, SMALLEST_READ_BYTES};
use crate::message::{Body, Health, HolderRequest, Reply, Request, SourceRequest};
use crate::node::Node;
use crate::patience::Patience;
use crate::task::{OnDrop, Room, Window};
use crate::{Identity, MAX_SHARDS, Time, Urgency};

/// A reply, and exactly who gave it.
pub struct Answer {
    pub from: Identity,
    pub health: Health,
    pub reply: Reply,
}

#[derive(Default)]
pub struct Calls {
    waiting: BTreeMap<u64, Call>,
    windows: BTreeMap<(HostId, Traffic), Window>,
    patience: BTreeMap<(HostId, Traffic), Patience>,
    /// The calls from peers that this host is working on.
    serving: BTreeSet<(HostId, u64)>,
}

struct Call {
    callee: HostId,
    answer: oneshot::Sender<Answer>,
    /// If it moves data: as what traffic, and when its first try was sent. It is remembered long
    /// after its caller has gone, so that a late reply shows how slow the link is.
    first_sent: Option<(Traffic, Time)>,
    room: Option<Booking>,
}

/// A call's room in a window. The reply fills the link whether or not the caller still wants it, so
/// the room is kept until that counts as lost.
struct Booking {
    _room: Room,
    sent: Time,
    time_limit: Duration,
}

/// Each kind has its own window at a peer, so that none waits for a slower one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Traffic {
    Records(Urgency),
    /// These may wait for the array.
    ForwardedReads,
    /// Reads of checkpoints. They wait for the array too, and no guest may wait behind them.
    Checkpoints,
    /// Orders to copy. They take as long as the callee's own calls do.
    Copies,
}

/// How many bytes of data a request carries or asks for, and as what traffic, if there are any.
/// Every request is named here, so that a new one cannot go without a window unnoticed.
#[deny(clippy::wildcard_enum_match_arm)]
fn load(request: &Request, urgency: Urgency) -> Option<(Traffic, u64)> {
    let records = |bytes| Some((Traffic::Records(urgency), bytes));
    match request {
        Request::Holder(_, HolderRequest::Fetch(seqs)) | Request::Lend { seqs, .. } => {
            records(seqs.bytes())
        }
        Request::Holder(_, HolderRequest::Put(bytes)) => records(bytes.len() as u64),
        // The reply has a header and whole blocks.
        Request::Holder(_, HolderRequest::Excerpt(piece)) => {
            records(piece.range.bytes().max(SMALLEST_READ_BYTES))
        }
        // A record is a sector or more, and its outline is a word.
        Request::Holder(_, HolderRequest::Outline(asked)) => {
            let seqs = HolderRequest::with_gaps(asked).unwrap_or(asked.clone());
            records(seqs.sectors().saturating_mul(size_of::<u64>() as u64).min(OUTLINE_BYTES))
        }
        Request::Source(_, SourceRequest::Read(range)) => {
            Some((Traffic::ForwardedReads, range.bytes()))
        }
        Request::Checkpoint(_, range) => Some((Traffic::Checkpoints, range.bytes())),
        Request::CheckpointStatus(..) => Some((Traffic::Checkpoints, crate::SMALL_REQUEST_BYTES)),
        // Each reply is one page, and its caller has asked for only a few at a time.
        Request::Holder(
            _,
            HolderRequest::Seal(_) | HolderRequest::Offer { .. } | HolderRequest::Release(_),
        )
        | Request::Source(
            _,
            SourceRequest::Follow { .. }
            | SourceRequest::HandOverTo { .. }
            | SourceRequest::LookUp(..),
        ) => None,
        // The records travel in the callee's own window, as `Lend`.
        Request::Holder(_, HolderRequest::Copy { .. }) => Some((Traffic::Copies, 0)),
        Request::HasRepaired { .. } | Request::NoteCounter(_) | Request::Hears(_) => None,
        Request::FindVolume => None,
        Request::Counter | Request::Record | Request::RecordOpening(_) => None,
    }
}

impl Calls {
    fn window(&mut self, to: HostId, traffic: Traffic) -> Window {
        self.windows.entry((to, traffic)).or_insert_with(|| Window::new(CALL_WINDOW_BYTES)).clone()
    }

    pub fn answer(&mut self, call: u64, answer: Answer, now: Time) {
        if self.waiting.get(&call).is_some_and(|call| call.callee == answer.from.host)
            && let Some(call) = self.waiting.remove(&call)
        {
            if let Some((traffic, sent)) = call.first_sent {
                let patience = self.patience.entry((call.callee, traffic)).or_default();
                patience.answered_after(now - sent, now);
            }
            let _ = call.answer.send(answer);
        }
    }

    /// How slow a peer's replies with records have lately been.
    pub fn patience_for_records(&self, host: HostId, urgency: Urgency) -> Patience {
        self.patience.get(&(host, Traffic::Records(urgency))).copied().unwrap_or_default()
    }

    pub fn fail_all_to(&mut self, host: HostId) {
        self.waiting.retain(|_, call| call.callee != host);
    }

    /// Frees the room of calls whose callers have gone, and whose replies are lost.
    pub fn expire(&mut self, now: Time) {
        self.waiting.retain(|_, call| {
            !call.answer.is_canceled() || call.outlives_caller(&self.patience, now)
        });
    }

    /// The caller waits no longer.
    fn abandon(&mut self, call: u64, now: Time) {
        if !self.waiting.get_mut(&call).is_some_and(|it| it.outlives_caller(&self.patience, now)) {
            self.waiting.remove(&call);
        }
    }

    /// How much longer the reply to a call that moves data may just be queued, if at all.
    fn time_left(&self, call: u64, now: Time) -> Option<Duration> {
        self.waiting.get(&call)?.time_left(&self.patience, now)
    }
}

impl Call {
    fn time_left(
        &self,
        patience: &BTreeMap<(HostId, Traffic), Patience>,
        now: Time,
    ) -> Option<Duration> {
        let ((traffic, _), booking) = self.first_sent.zip(self.room.as_ref())?;
        let patience = patience.get(&(self.callee, traffic)).copied().unwrap_or_default();
        Some(booking.sent + patience.limit(booking.time_limit, now) - now)
            .filter(|left| !left.is_zero())
    }

    /// Frees the room if the reply counts as lost. Returns whether a late one is still looked for.
    fn outlives_caller(
        &mut self,
        patience: &BTreeMap<(HostId, Traffic), Patience>,
        now: Time,
    ) -> bool {
        if self.time_left(patience, now).is_none() {
            self.room = None;
        }
        self.room.is_some() || self.first_sent.is_some_and(|(_, at)| now < at + LONGEST_PATIENCE)
    }
}

impl Node {
    /// Asks a peer, once. Gives up when the peer is found to be down, or `time_limit` after the
    /// request was sent. Waiting for room in the window does not count towards that. A request that
    /// moves data gets longer, while others of its kind are slow.
    pub async fn call(
        &self,
        to: HostId,
        urgency: Urgency,
        time_limit: Duration,
        disk: DiskId,
        request: Request,
    ) -> Option<Answer> {
        self.call_numbered(self.new_call_number(), to, urgency, time_limit, disk, request).await
    }

    /// It is random, so that a late reply to an earlier incarnation matches nothing.
    pub fn new_call_number(&self) -> u64 {
        self.shard.tag(self.rng.borrow_mut().u64(..u64::MAX / MAX_SHARDS as u64))
    }

    /// Notes a peer's call for as long as the result lives, unless it repeats one that is in progress.
    pub fn begin_serving(&self, from: HostId, call: u64) -> Option<impl Sized> {
        let is_new = self.calls.borrow_mut().serving.insert((from, call));
        is_new.then(|| OnDrop(move || _ = self.calls.borrow_mut().serving.remove(&(from, call))))
    }

    /// As [`Node::call`]. If every try of a request has the same number, the peer works on one at a
    /// time, and the reply to any of them counts.
    pub async fn call_numbered(
        &self,
        call: u64,
        to: HostId,
        urgency: Urgency,
        time_limit: Duration,
        disk: DiskId,
        request: Request,
    ) -> Option<Answer> {
        let (answer, mut receiver) = oneshot::channel();
        let last_try = self.calls.borrow_mut().waiting.remove(&call).filter(|it| it.callee == to);
        let first_sent = last_try.and_then(|it| it.first_sent);
        let waiting = Call { callee: to, answer, first_sent, room: None };
        self.calls.borrow_mut().waiting.insert(call, waiting);
        let _abandon = OnDrop(|| self.calls.borrow_mut().abandon(call, self.now()));

        if let Some((traffic, bytes)) = load(&request, urgency) {
            let window = self.calls.borrow_mut().window(to, traffic);
            let _room = match select(&mut receiver, pin!(window.take(bytes))).await {
                Either::Left((to_last_try, _)) => return to_last_try.ok(),
                Either::Right((room, _)) => room,
            };
            let (mut calls, sent) = (self.calls.borrow_mut(), self.now());
            let waiting = calls.waiting.get_mut(&call)?;
            waiting.first_sent.get_or_insert((traffic, sent));
            waiting.room = Some(Booking { _room, sent, time_limit });
        }
        self.send(to, urgency.into(), Body::Request { call, urgency, disk, request });
        let mut time_left = time_limit;
        loop {
            if let Some(answer) = self.clock.within(time_left, &mut receiver).await {
                return answer.ok();
            }
            time_left = self.calls.borrow().time_left(call, self.now())?;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tandem_log::Seq;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(2);

    /// Asks a peer for a whole window of records, and gives up at once. Returns whether it was sent.
    fn ask_and_give_up(node: &Node) -> bool {
        let seqs = Seq(0)..Seq(CALL_WINDOW_BYTES / tandem_log::SECTOR_BYTES);
        let request = Request::Lend { seqs, plan_until: None };
        let call = node.call("b".parse().unwrap(), Urgency::Guest, LIMIT, DiskId(1), request);
        assert!(call.now_or_never().is_none());
        node.actions.borrow_mut().pop().is_some()
    }

    #[test]
    fn a_call_that_was_given_up_keeps_its_room_until_its_reply_is_overdue() {
        let node = Node::for_tests();
        assert!(ask_and_give_up(&node));
        node.calls.borrow_mut().expire(Time(0) + LIMIT / 2);
        assert!(!ask_and_give_up(&node));
        node.calls.borrow_mut().expire(Time(0) + LIMIT);
        assert!(ask_and_give_up(&node));
    }
}
