//! Keeping new data off a LUN until the sessions of former owners, and this host's own broken ones, have ended.
//!
//! The reservation refuses their writes, but a LUN that is mapped anew loses it, and LIO's fence misses a stalled
//! write whose connection has closed. Such a write must find no newer data to land on. Reads and the superblock's slots
//! do not wait, so the disk is served meanwhile. Nobody leaves the entry's list here: `disk/sessions.rs` sees to that.
//!
//! The array's client judges whether a session has ended. If it never can, `disk vouch` ends the wait. On LIO it needs the
//! entry's [`DataSession`](crate::DataSession) for that, which [`super::data_session`] keeps.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use tandem_log::HostId;

use super::data_session::Recorder;
use super::{Backoff, FencedVolume};
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::task::{Signal, unless};
use crate::volume::superblock::JournalSuperblock;
use crate::{ArrayError, ArrayOp, Entry, Identity, SessionsOf, Token, Urgency, Window};

/// How long a write waits for a host that gave the disk up to leave the list by itself. Ending its sessions
/// makes its other LUNs fence again.
const GRACE: Duration = Duration::from_secs(2);
/// How long a shutdown waits for the array's answers, so that the entry can forget the session.
const WAIT_FOR_ANSWERS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Predecessors {
    /// The volume is a LUN.
    can_have_sessions: Cell<bool>,
    /// The last token whose predecessors' sessions have ended.
    ended_for: Cell<Option<Token>>,
    /// Until a write waits, the ending in the background has its chance.
    hold_up_a_write: Cell<bool>,
    changed: Signal,
    failure: RefCell<Option<String>>,
    /// That of the present token's session, if the target is LIO.
    window: RefCell<Option<Window>>,
    pub(super) recorder: Recorder,
    /// How many writes of data under `ended_for` the array has not answered.
    pub(super) unanswered: Cell<u64>,
    /// The entry may no longer name this claim's session, so no more data may be written.
    is_shut: Cell<bool>,
}

/// The hosts whose sessions must end.
pub struct FormerOwners {
    named: Vec<HostId>,
    silent: Option<HostId>,
}

/// Which of a host's sessions a write waits for.
#[derive(Clone, Copy)]
enum Awaited {
    /// Those that the entry lists, apart from this run's.
    Listed(HostId),
    EarlierTokens,
}

/// The sessions that `me` did not make and can end, each with its lost portal.
fn listed(entry: &Entry, me: Identity) -> impl Iterator<Item = (HostId, String, Option<String>)> {
    let earlier = entry.logins.iter().filter(move |it| !it.is_only_of(me));
    earlier.filter_map(|it| Some((it.host, it.initiator.clone()?, it.lost_portal.clone())))
}

impl Predecessors {
    /// Why writes wait, if an ending has failed.
    pub(super) fn detail(&self) -> Option<String> {
        self.failure.borrow().clone()
    }

    pub(super) fn note_answer(&self, token: Token) {
        if self.ended_for.get() == Some(token) {
            self.unanswered.update(|count| count - 1);
            if self.is_shut.get() {
                self.changed.notify();
            }
        }
    }

    /// Takes the answer to a fence. A window is recorded at once, even if nothing is written: the registry may be away
    /// at the first write, and an outdated window would hold up the disk's next owner.
    pub(super) fn note_window(&self, window: Option<Window>) {
        if window.is_some() {
            self.hold_up_a_write.set(true);
            self.changed.notify();
        }
        self.window.replace(window);
    }
}

impl FencedVolume {
    /// Must be called before the claim's first write. If writes must wait, the caller gives the result to
    /// [`Self::end_sessions_before_writes`].
    pub fn hold_writes_for_predecessors(&self, claim: &Claim) -> Option<FormerOwners> {
        let (entry, me) = (claim.entry(), claim.node().me);
        if !entry.spec.volume.traits().sessions_outlive_fence
            || !holds(Rule::EndSessions)
            || !holds(Rule::EndSessionsFirst)
        {
            return None;
        }
        let mut named: Vec<_> = listed(&entry, me).map(|(host, ..)| host).collect();
        named.sort();
        named.dedup();
        // The host whose epoch a takeover closes is presumed to be silent.
        let silent = entry.owner.map(|open| open.host);
        self.connection.predecessors.can_have_sessions.set(true);
        Some(FormerOwners { named, silent })
    }

    /// Ends the sessions that hold up a write, for as long as the claim lasts.
    pub async fn end_sessions_before_writes(&self, claim: &Claim, former: FormerOwners) {
        let is_shut = || self.connection.predecessors.is_shut.get();
        let record = self.keep_recording_sessions(claim, is_shut);
        join(self.keep_ending_sessions(claim, former), record).await;
    }

    async fn keep_ending_sessions(
        &self,
        claim: &Claim,
        FormerOwners { mut named, silent }: FormerOwners,
    ) {
        let (predecessors, me) = (&self.connection.predecessors, claim.node().me);
        loop {
            predecessors.changed.until(|| predecessors.hold_up_a_write.get()).await;
            join_all(named.drain(..).map(|host| {
                let grace = Some(GRACE).filter(|_| Some(host) != silent && host != me.host);
                self.outlast_sessions_of(claim, host, grace)
            }))
            .await;
            let token = self.end_before_writing(claim, Awaited::EarlierTokens).await;
            let window = predecessors.window.borrow().clone();
            if let Some(window) = window
                && !self.outwait_record(claim, token, window, &predecessors.failure).await
            {
                continue;
            }
            if predecessors.ended_for.replace(Some(token)) != Some(token) {
                predecessors.unanswered.set(0);
            }
            predecessors.failure.take();
            predecessors.hold_up_a_write.set(false);
            predecessors.changed.notify();
        }
    }

    /// Comes last in a shutdown. On LIO the claim writes no more data, and waits a moment for the answers to what it has sent.
    pub async fn finish_writing(&self, claim: &Claim) {
        let predecessors = &self.connection.predecessors;
        if predecessors.window.borrow().is_some() {
            predecessors.is_shut.set(true);
            let answered = predecessors.changed.until(|| predecessors.unanswered.get() == 0);
            claim.node().clock.within(WAIT_FOR_ANSWERS, answered).await;
        }
    }

    /// For the swap that closes the epoch after that. If every write has been answered, it has the entry forget this
    /// run's session. The window may then be changed while the host is down.
    pub fn forget_answered_session(&self, entry: &mut Entry) {
        let predecessors = &self.connection.predecessors;
        let is_answered = predecessors.is_shut.get()
            && predecessors.ended_for.get().is_some()
            && predecessors.unanswered.get() == 0;
        entry.data_session.take_if(|_| is_answered);
    }

    pub(super) fn must_wait_for_predecessors(&self, claim: &Claim, request: &ArrayOp) -> bool {
        let predecessors = &self.connection.predecessors;
        let has_ended = predecessors.ended_for.get() == Some(self.token(claim));
        self.is_data_write(claim, request) && (!has_ended || predecessors.is_shut.get())
    }

    /// Whether it is a write to a LUN that an old session's write must not land on.
    pub(super) fn is_data_write(&self, claim: &Claim, request: &ArrayOp) -> bool {
        let (ArrayOp::Write { offset, .. } | ArrayOp::Zero { offset, .. }) = request else {
            return false;
        };
        // A held write of an older counter would land on this one, and pass for a roll-back of the volume.
        let is_counter =
            || JournalSuperblock::counter_sector(&claim.borrow_entry().spec).contains(offset);
        self.connection.predecessors.can_have_sessions.get()
            && (!self.is_in_superblock(claim, *offset) || is_counter())
    }

    /// The connection may have been replaced again by the time that this returns.
    pub(super) async fn wait_for_predecessors(&self) {
        let predecessors = &self.connection.predecessors;
        if predecessors.is_shut.get() {
            return std::future::pending().await;
        }
        let (before, changed) = (predecessors.ended_for.get(), &predecessors.changed);
        if !predecessors.hold_up_a_write.replace(true) {
            changed.notify();
        }
        let is_over =
            || predecessors.ended_for.get() != before || !predecessors.hold_up_a_write.get();
        changed.until(is_over).await;
    }

    async fn outlast_sessions_of(&self, claim: &Claim, host: HostId, grace: Option<Duration>) {
        let is_unlisted = || {
            claim.disk().entry().is_some_and(|entry| entry.logins.iter().all(|it| it.host != host))
        };
        if is_unlisted() {
            return;
        }
        let end = async {
            if let Some(grace) = grace {
                claim.node().clock.sleep(grace).await;
            }
            self.end_before_writing(claim, Awaited::Listed(host)).await
        };
        unless(claim.disk().changed.until(is_unlisted), end).await;
    }

    /// Returns the token whose fence preceded the ending. It needs no word from the registry, which may be away.
    async fn end_before_writing(&self, claim: &Claim, awaited: Awaited) -> Token {
        let (mut backoff, own_host) = (Backoff::default(), claim.node().me.host);
        let host = if let Awaited::Listed(host) = awaited { host } else { own_host };
        let (mut noted, mut hidden) = (None, None);
        loop {
            // An owner that has been replaced would end the sessions of its successor.
            if host != own_host {
                self.retry(claim, ArrayOp::Probe).await;
            }
            self.fenced().await;
            let token = self.token(claim);
            // No data has been written since that wait began, so a fence in between has left nothing to vouch for.
            let is_of_this_wait =
                |it: Option<Token>| it > self.connection.predecessors.ended_for.get();
            let vouched = claim.entry().vouched_wait().filter(|it| it.epoch == token.epoch);
            let ended = match host == own_host && is_of_this_wait(vouched) {
                true => end_sessions(claim, [(SessionsOf::Vouched, None)]).await,
                false => awaited.end(claim).await,
            };
            let Err(why) = ended else { return token };
            if matches!(why, ArrayError::HiddenSession(_)) && hidden.replace(token) != Some(token) {
                let me = claim.node().me;
                note_in_entry(claim, move |entry| entry.note_hidden_session(me, token));
            }
            if host == own_host && !is_of_this_wait(noted) {
                noted = Some(token);
                // An owner never leaves the entry's list, so the operator needs something else to vouch for.
                note_in_entry(claim, move |entry| entry.note_session_wait(token));
            }
            let name = &claim.entry().spec.name;
            let what = format!(
                "writes to the array wait for the end of {host}'s sessions: {why}. If that cannot be mended, and \
                 the target has no stalled write and no old session of {host}, run `tandem disk vouch {name} --host {host}`"
            );
            if self.connection.predecessors.failure.replace(Some(what.clone())).is_none() {
                tracing::warn!(disk = name, "{what}");
            }
            claim.back_off(&mut backoff).await;
        }
    }
}

impl Awaited {
    /// It asks the entry at each try, since a portal that is taken away meanwhile keeps its sessions.
    async fn end(self, claim: &Claim) -> Result<(), ArrayError> {
        let Self::Listed(wanted) = self else {
            end_sessions(claim, [(SessionsOf::EarlierTokens, None)]).await?;
            // Another host may have marked the session of this run's earlier claim.
            return claim
                .entry()
                .check_session_is_unmarked(claim.node().me.host, Some(claim.epoch()));
        };
        let entry = claim.entry();
        let logins = listed(&entry, claim.node().me).filter(|(host, ..)| *host == wanted);
        let endings =
            logins.map(|(host, initiator, at)| (SessionsOf::Predecessor { host, initiator }, at));
        end_sessions(claim, endings).await?;
        claim.disk().check_none_is_hidden(&claim.entry(), wanted).await
    }
}

/// The entry's portals and its lost ones must be of one version, or a portal could be in neither.
async fn end_sessions(
    claim: &Claim,
    endings: impl IntoIterator<Item = (SessionsOf, Option<String>)>,
) -> Result<(), ArrayError> {
    let volume = Arc::new(claim.entry().spec.volume.clone());
    for (whose, lost_portal) in endings {
        claim.node().end_sessions(volume.clone(), whose, lost_portal).await?;
    }
    Ok(())
}

/// Changes the entry in the background, since the registry may be away.
fn note_in_entry(claim: &Claim, change: impl Fn(&mut Entry) + 'static) {
    let disk = claim.disk().clone();
    claim.run(Urgency::Background, async move {
        let note = |entry: &mut Entry| {
            change(entry);
            Ok(())
        };
        // It fails only if the disk has been stopped or removed, which ends this claim.
        let _ = disk.update(note).await;
    });
}
