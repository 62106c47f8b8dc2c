//! The session through which a disk's data may last have been sent to a LUN of LIO.
//!
//! LIO hides a session that it closes by itself, and a write of that session can be stalled in its drive. It does that when
//! the session's command window is changed, and then takes no further change until the write has ended. So whoever finds
//! the window as it was knows that the session is not hidden.
//!
//! An owner writes data only once all earlier sessions have ended, so the entry needs only the last one.

use serde::{Deserialize, Serialize};
use tandem_log::HostId;

use super::{Entry, Identity, Incarnation};
use crate::{Token, Window};

/// What a later owner must know of that session. It counts for as long as its host is listed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSession {
    host: HostId,
    run: Incarnation,
    token: Token,
    /// What the target granted it.
    pub window: Window,
    /// Its host has seen that the target hides it. Only that host's socket, or the operator, can then tell of its end.
    pub is_hidden: bool,
}

impl DataSession {
    /// Why a session that [is hidden](Self::is_hidden) has not ended.
    pub const HIDDEN: &str =
        "that host has seen LIO hide a session with a write unanswered, and has not seen it end";

    /// Whether it is a session of `host`, and `me` does not have its socket.
    pub(crate) fn is_earlier_of(&self, host: HostId, me: Identity) -> bool {
        self.host == host && !self.is_of(me)
    }

    /// Whether it says all that a later owner must know of a session that `run` has with this window.
    pub(crate) fn stands_for(&self, run: Identity, window: &Window) -> bool {
        self.is_of(run) && self.window == *window && !self.is_hidden
    }

    fn is_of(&self, run: Identity) -> bool {
        (self.host, self.run) == (run.host, run.incarnation)
    }
}

impl Entry {
    /// The session of `host` that may hold a write, if its target can hide it.
    pub fn data_session_of(&self, host: HostId) -> Option<&DataSession> {
        self.data_session.as_ref().filter(|it| it.host == host)
    }

    /// Notes that every session before `token`'s has ended, and that data now goes through that one.
    pub(crate) fn note_data_session(&mut self, run: Identity, token: Token, window: Window) {
        let is_earlier = |it: &DataSession| !it.is_of(run) || it.token < token;
        if self.epoch == token.epoch && self.data_session.as_ref().is_none_or(is_earlier) {
            let (host, run) = (run.host, run.incarnation);
            self.data_session = Some(DataSession { host, run, token, window, is_hidden: false });
        }
    }

    /// Notes that the target hides a session which `run` used before `token`.
    pub(crate) fn note_hidden_session(&mut self, run: Identity, token: Token) {
        if let Some(it) = self.data_session.as_mut().filter(|it| it.is_of(run) && it.token < token)
        {
            it.is_hidden = true;
        }
    }

    /// Forgets the session once its host has left the list.
    pub(super) fn forget_ended_data_session(&mut self) {
        self.data_session.take_if(|session| self.logins.iter().all(|it| it.host != session.host));
    }
}
