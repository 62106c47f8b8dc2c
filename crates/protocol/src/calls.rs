//! Requests to peers that expect a reply.
//!
//! Only so much data may be on its way for them. A deep queue of reads would otherwise fill a slow
//! link until every reply came too late, and would hold up the acknowledgements behind it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use futures_intrusive::sync::LocalSemaphore;
use tandem_log::{DiskId, HostId, Span};

use crate::limits::CALL_WINDOW_BYTES;
use crate::message::{Body, Health, HolderRequest, Reply, Request, SourceRequest};
use crate::node::Node;
use crate::task::{OnDrop, unless};
use crate::{Identity, Lane, MAX_SHARDS, Urgency};

/// A reply, and exactly who gave it.
pub struct Answer {
    pub from: Identity,
    pub health: Health,
    pub reply: Reply,
}

#[derive(Default)]
pub struct Calls {
    waiting: BTreeMap<u64, (HostId, oneshot::Sender<Answer>)>,
    windows: BTreeMap<(HostId, Traffic), Rc<LocalSemaphore>>,
}

/// Each kind has its own window at a peer, so that none waits for a slower one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Traffic {
    Records(Lane),
    /// These may wait for the array.
    ForwardedReads,
}

/// How many bytes of data a request carries or asks for, and as what traffic, if there are any.
fn load(request: &Request, lane: Lane) -> Option<(Traffic, u64)> {
    match request {
        Request::Holder(_, HolderRequest::Fetch(seqs)) | Request::Lend(seqs) => {
            Some((Traffic::Records(lane), seqs.bytes()))
        }
        Request::Holder(_, HolderRequest::Put(bytes)) => {
            Some((Traffic::Records(lane), bytes.len() as u64))
        }
        Request::Source(_, SourceRequest::Read(range)) => {
            Some((Traffic::ForwardedReads, range.bytes()))
        }
        _ => None,
    }
}

impl Calls {
    fn window(&mut self, to: HostId, traffic: Traffic) -> Rc<LocalSemaphore> {
        let fair = || Rc::new(LocalSemaphore::new(true, CALL_WINDOW_BYTES as usize));
        self.windows.entry((to, traffic)).or_insert_with(fair).clone()
    }

    pub fn answer(&mut self, call: u64, answer: Answer) {
        if self.waiting.get(&call).is_some_and(|(callee, _)| *callee == answer.from.host)
            && let Some((_, sender)) = self.waiting.remove(&call)
        {
            let _ = sender.send(answer);
        }
    }

    pub fn fail_all_to(&mut self, host: HostId) {
        self.waiting.retain(|_, (callee, _)| *callee != host);
    }
}

impl Node {
    /// Asks a peer, once. Gives up when the peer is found to be down, or `time_limit` after the
    /// request was sent. Waiting for room in the window does not count towards that.
    pub async fn call(
        &self,
        to: HostId,
        urgency: Urgency,
        time_limit: Duration,
        disk: DiskId,
        request: Request,
    ) -> Option<Answer> {
        // Random, so that a late reply to an earlier incarnation matches nothing.
        let call = self.shard.tag(self.rng.borrow_mut().u64(..u64::MAX / MAX_SHARDS as u64));
        let (sender, mut receiver) = oneshot::channel();
        self.calls.borrow_mut().waiting.insert(call, (to, sender));
        let _forget = OnDrop(|| drop(self.calls.borrow_mut().waiting.remove(&call)));

        let window;
        let _room = match load(&request, urgency.into()) {
            Some((traffic, bytes)) => {
                window = self.calls.borrow_mut().window(to, traffic);
                Some(
                    unless(&mut receiver, window.acquire(bytes.min(CALL_WINDOW_BYTES) as usize))
                        .await?,
                )
            }
            None => None,
        };
        self.send(to, urgency.into(), Body::Request { call, urgency, disk, request });
        self.clock.within(time_limit, receiver).await?.ok()
    }
}
