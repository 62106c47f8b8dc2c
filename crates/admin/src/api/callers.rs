//! Whether anybody still waits for an operation.
//!
//! A request can lie in a stalled host's socket while its caller hangs up, sends it to another host and goes on.
//! What the operation reads after that may be a later disk or attachment.

use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::watch;

/// The connection that a request came over.
#[derive(Clone, Default)]
pub(super) struct CallerSocket(pub Weak<OwnedFd>);

impl CallerSocket {
    /// This asks the kernel, which sees the end of the stream before the server has read that far.
    fn is_open(&self) -> bool {
        self.0.upgrade().is_some_and(|socket| {
            let mut ended = [PollFd::new(&socket, PollFlags::RDHUP)];
            poll(&mut ended, Some(&Timespec::default())) != Ok(1)
        })
    }
}

enum State {
    /// The operation may act if one of these is still open after it has read.
    Unanswered(Vec<CallerSocket>),
    /// It goes on without its callers.
    Accepted,
    Abandoned,
}

/// The callers of one operation. A repeated request adds one.
#[derive(Clone)]
pub(crate) struct Callers {
    state: watch::Sender<State>,
    /// Those whose requests have yet to be answered.
    waiting: watch::Sender<Vec<Weak<CallerSocket>>>,
}

impl Callers {
    pub(super) fn new(first: CallerSocket) -> Self {
        let state = watch::Sender::new(State::Unanswered(vec![first]));
        Self { state, waiting: watch::Sender::default() }
    }

    /// Counts a caller as waiting for its answer, until the result is dropped.
    pub(super) fn note_waiting(&self, socket: CallerSocket) -> Arc<CallerSocket> {
        let socket = Arc::new(socket);
        self.waiting.send_modify(|all| {
            all.retain(|it| it.strong_count() > 0);
            all.push(Arc::downgrade(&socket));
        });
        socket
    }

    /// Whether a request for the operation is unanswered, and its connection open.
    pub fn are_waiting(&self) -> bool {
        self.waiting.borrow().iter().filter_map(Weak::upgrade).any(|it| it.is_open())
    }

    /// Returns false if the operation has been abandoned.
    pub(super) fn add(&self, socket: CallerSocket) -> bool {
        self.update(|state| {
            if let State::Unanswered(sockets) = state {
                sockets.retain(CallerSocket::is_open);
                sockets.push(socket);
            }
        })
    }

    /// Whether the operation may go on. Once this is false it stays false.
    pub fn still_want_it(&self) -> bool {
        self.update(|state| {
            if matches!(state, State::Unanswered(all) if !all.iter().any(CallerSocket::is_open)) {
                *state = State::Abandoned;
            }
        })
    }

    /// Lets the operation outlive its callers, unless they have all gone already.
    pub fn accept(&self) -> bool {
        self.still_want_it()
            && self.update(|state| {
                if matches!(state, State::Unanswered(_)) {
                    *state = State::Accepted;
                }
            })
    }

    pub(super) async fn until_decided(&self) {
        self.state.subscribe().wait_for(|it| !matches!(it, State::Unanswered(_))).await.ok();
    }

    fn update(&self, change: impl FnOnce(&mut State)) -> bool {
        self.state.send_modify(change);
        !matches!(*self.state.borrow(), State::Abandoned)
    }
}
