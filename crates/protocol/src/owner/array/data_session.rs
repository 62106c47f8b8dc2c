//! Keeping the entry's [`DataSession`](crate::DataSession) ahead of every write to a LUN of LIO.
//!
//! A host's two sessions have an access list each, and every fence moves the LUN to the other one. A running disk must
//! outlast an outage of the registry, so an owner that cannot record its new session fences again, and is then back on the
//! recorded one. A swap that got no answer may still land, so it keeps that window too. A second swap drops it.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use super::{Backoff, FencedVolume};
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::task::{Signal, unless};
use crate::{Entry, Refusal, Token, Window};

/// How long writes wait for the registry before they go back to the recorded session. It doubles with each try.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_PATIENCE: Duration = Duration::from_secs(64);

#[derive(Default)]
pub(super) struct Recorder {
    /// The last token whose earlier sessions have ended, and the window of its own.
    wanted: RefCell<Option<(Token, Window)>>,
    /// The entry has this window, and so has every swap that may still land.
    recorded: RefCell<Option<Window>>,
    /// The next wait's patience, if the last one ended without a record.
    patience: Cell<Option<Duration>>,
    changed: Signal,
}

impl Recorder {
    fn covers(&self, window: &Window) -> bool {
        let is_alike = |it: &Window| it.has_list_of(window) && it.commands == window.commands;
        self.recorded.borrow().as_ref().is_some_and(is_alike)
    }

    fn has_other_list_than(&self, window: &Window) -> bool {
        self.recorded.borrow().as_ref().is_some_and(|it| !it.has_list_of(window))
    }
}

impl FencedVolume {
    /// Comes once the sessions before `token` have ended. Returns whether data may be written under it, which is false
    /// if the connection has been replaced meanwhile. A long wait gives its reason in `detail`.
    pub(super) async fn outwait_record(
        &self,
        claim: &Claim,
        token: Token,
        window: Window,
        detail: &RefCell<Option<String>>,
    ) -> bool {
        let recorder = &self.connection.predecessors.recorder;
        let is_current = || token == self.token(claim) && self.is_fenced();
        if !is_current() {
            return false;
        }
        recorder.wanted.replace(Some((token, window.clone())));
        recorder.changed.notify();
        let mut patience = recorder.patience.take().unwrap_or(FIRST_PATIENCE);
        let wait = async {
            let covered = || recorder.changed.until(|| recorder.covers(&window));
            while claim.node().clock.within(patience, covered()).await.is_none()
                && holds(Rule::RecordSessionFirst)
            {
                let why = "writes to the array wait until etcd has their session's command window";
                detail.replace(Some(why.into()));
                if recorder.has_other_list_than(&window) {
                    patience = (2 * patience).min(LONGEST_PATIENCE);
                    recorder.patience.replace(Some(patience));
                    self.replace_login(claim, token);
                }
            }
        };
        unless(self.connection.changed.until(|| !is_current()), wait).await;
        is_current()
    }

    /// Records each wanted window, for as long as the claim lasts.
    pub(super) async fn keep_recording_sessions(&self, claim: &Claim, is_shut: impl Fn() -> bool) {
        let recorder = &self.connection.predecessors.recorder;
        loop {
            recorder.changed.until(|| recorder.wanted.borrow().is_some()).await;
            let Some((token, window)) = recorder.wanted.take() else { continue };
            // A later fence may have found this session hidden, and that must not be overwritten.
            let is_wanted = || token == self.token(claim) && !is_shut();
            if !recorder.covers(&window) && !recorder.has_other_list_than(&window) {
                recorder.recorded.take();
            }
            let former = recorder.recorded.borrow().clone().filter(|it| !it.has_list_of(&window));
            record(claim, token, &window, former.as_ref(), is_wanted).await;
            if is_wanted() {
                recorder.recorded.replace(Some(window.clone()));
                recorder.changed.notify();
                if former.is_some() {
                    record(claim, token, &window, None, is_wanted).await;
                }
            }
        }
    }
}

/// Returns once the entry has these windows, or they are wanted no more.
async fn record(
    claim: &Claim,
    token: Token,
    window: &Window,
    former: Option<&Window>,
    is_wanted: impl Fn() -> bool,
) {
    let note = |entry: &mut Entry| {
        (entry.epoch == token.epoch && is_wanted()).then_some(()).ok_or(Refusal::NotOwner)?;
        entry.note_data_session(claim.node().me, token, window.clone(), former.cloned());
        Ok(())
    };
    let mut backoff = Backoff::default();
    while claim.disk().update(note).await.is_err() && is_wanted() {
        claim.back_off(&mut backoff).await;
    }
}

/// Notes that the access list of the recorded session may have been deleted.
pub(super) async fn note_lost_fence(claim: &Claim) -> Result<(), Refusal> {
    let note = |entry: &mut Entry| {
        let session = entry.data_session.as_mut().filter(|_| entry.epoch == claim.epoch());
        session.into_iter().for_each(|it| it.is_hidden = true);
        Ok(())
    };
    claim.disk().update(note).await
}
