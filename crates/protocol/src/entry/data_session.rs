//! The session through which a disk's data may last have been sent to a LUN of LIO.
//!
//! LIO hides a session that it closes by itself, and a write of that session can be stalled in its drive. It does that when
//! the session's command window is changed, and then takes no further change until the write has ended. So whoever finds
//! the window as it was knows that the session is not hidden.
//!
//! An owner writes data only once all earlier sessions have ended, so the entry needs only the last one.

use serde::{Deserialize, Serialize};
use tandem_log::{Epoch, HostId};

use super::{Entry, Identity, Incarnation};
use crate::rules::{Rule, holds};
use crate::{ArrayError, Token, Window};

/// What a later owner must know of that session. It counts for as long as its host is listed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataSession {
    host: HostId,
    run: Incarnation,
    token: Token,
    /// What the target granted it.
    pub window: Window,
    /// That of the session before it, for as long as the owner may go back to that one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    former_window: Option<Window>,
    /// The target may hide it although its window is unchanged. Only its own claim, or the operator, can tell of its end.
    pub is_hidden: bool,
    /// The last claim by a release that keeps this record. 0.6.0 leaves it as it is, and writes regardless.
    #[serde(default)]
    claimed: Epoch,
}

impl DataSession {
    /// Why a session that [is hidden](Self::is_hidden) has not ended.
    pub const HIDDEN: &str = "LIO may hide a session of that host, which has outlasted its ending \
                              or has lost the LUN's reservation";

    /// Each window that must be unchanged.
    pub fn windows(&self) -> impl Iterator<Item = &Window> {
        [&self.window].into_iter().chain(&self.former_window)
    }

    pub(crate) fn is_of(&self, run: Identity) -> bool {
        (self.host, self.run) == (run.host, run.incarnation)
    }
}

impl Entry {
    /// The session of `host` that may hold a write, if its target can hide it.
    pub fn data_session_of(&self, host: HostId) -> Option<&DataSession> {
        self.data_session.as_ref().filter(|it| it.host == host && it.claimed >= self.log.opened)
    }

    /// Fails if that session is marked as hidden, unless `claim` has made it and so can still see it end.
    pub(crate) fn check_session_is_unmarked(
        &self,
        host: HostId,
        claim: Option<Epoch>,
    ) -> Result<(), ArrayError> {
        let session = self.data_session_of(host).filter(|_| holds(Rule::DoubtHiddenSession));
        match session.is_some_and(|it| it.is_hidden && Some(it.token.epoch) != claim) {
            true => Err(ArrayError::Broken(DataSession::HIDDEN.into())),
            false => Ok(()),
        }
    }

    /// Notes that every session before `token`'s has ended, and that data now goes through one with either window.
    pub(crate) fn note_data_session(
        &mut self,
        Identity { host, incarnation: run, .. }: Identity,
        token: Token,
        window: Window,
        former_window: Option<Window>,
    ) {
        let (is_hidden, claimed) = (false, token.epoch);
        self.data_session =
            Some(DataSession { host, run, token, window, former_window, is_hidden, claimed });
    }

    /// Notes that the target hides a session which `run` used before `token`.
    pub(crate) fn note_hidden_session(&mut self, run: Identity, token: Token) {
        if let Some(it) = self.data_session.as_mut().filter(|it| it.is_of(run) && it.token < token)
        {
            it.is_hidden = true;
        }
    }

    /// Forgets the session once its host has left the list, or 0.6.0 has opened an epoch since.
    pub(super) fn forget_ended_data_session(&mut self) {
        let host = self.data_session.as_ref().map(|it| it.host);
        let listed = host.filter(|host| self.logins.iter().any(|it| it.host == *host));
        self.data_session = listed.and_then(|host| self.data_session_of(host)).cloned();
    }

    /// Has the record count for the newest claim too.
    pub(super) fn carry_data_session(&mut self, session: Option<DataSession>) {
        self.data_session = session.map(|it| DataSession { claimed: self.epoch, ..it });
    }
}
