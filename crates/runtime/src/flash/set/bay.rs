//! Bringing drives into a host that runs, and letting them go.
//!
//! One thread compares the paths that should have a drive with those that have one. Each attempt at a
//! path has a thread of its own, since formatting takes minutes and a drive may hang.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};

use tandem_log::{ClusterId, DriveId};
use tandem_protocol::{
    DriveIndex, DriveStage, Event, FIRST_FORMAT, MAX_DRIVES, Roster, RosterEntry, Standing,
};
use tokio::sync::{oneshot, watch};

use super::note::{Noted, dismissed_drives, is_dismissed};
use super::reopen::{OpenNode, Reopener};
use super::start::standing;
use super::{Found, OpenDrive, Opener, node_at, text_of};
use crate::Handle;
use crate::flash::device::Drive;
use crate::flash::open::make_file_if_missing;
use crate::flash::physical::Unprotected;
use crate::flash::purpose::{Formatting, Purpose, Set};
use crate::flash::{FlashError, Request};

/// How often a path is tried while it may only be late. That reads two sectors at most.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How often it is tried after any other error.
const TRY_AGAIN_EVERY: Duration = Duration::from_secs(60);
/// How often the thread looks whether the shards have closed a drive.
const CLOSING_POLL: Duration = Duration::from_millis(50);
/// A path whose drive has left so often in one run is still tried again at once.
const TURNS_WITHOUT_REST: usize = 2;

/// How long a path rests after its drive has left for this many times. A drive that keeps failing would bring one
/// repair after another, and use up the run's [`MAX_DRIVES`].
fn rest_after(turns: usize) -> Duration {
    match turns.checked_sub(TURNS_WITHOUT_REST + 1) {
        Some(more) => TRY_AGAIN_EVERY * 4u32.saturating_pow(more as u32),
        None => Duration::ZERO,
    }
}

/// What the operator says of a drive to add.
#[derive(Clone, Copy, Debug, Default)]
pub struct AddOptions {
    /// How much to format, if not the size in the config.
    pub size_bytes: Option<u64>,
    /// Format it although it has data between its blank ends.
    pub erase: bool,
}

/// A drive that the host has or should have.
#[derive(Clone, Debug)]
pub struct DriveSlot {
    /// `None` for a path that has no member.
    pub id: Option<DriveId>,
    /// Where it is, or was last seen.
    pub path: Option<PathBuf>,
    /// Whether the shards have it.
    pub is_open: bool,
    /// Why they have not, unless its path has yet to be tried.
    pub error: Option<Arc<FlashError>>,
    /// Why a power cut can harm it, if it is open.
    pub unprotected: Option<Unprotected>,
}

pub(super) struct Bay {
    pub opener: Opener,
    /// `None` in a run without flash, which can take no drive.
    set: Option<Set>,
    pub shards: Handle,
    pub roster: watch::Sender<Roster>,
    /// The drives that the operator removed from earlier sets.
    dismissed: Vec<RosterEntry>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
pub(super) struct State {
    pub format: u16,
    /// Known once the host has joined.
    pub cluster: Option<ClusterId>,
    /// By [`DriveIndex`].
    pub opened: Vec<Opened>,
    /// The roster that the note has, or has failed to take.
    noted: Option<(Roster, bool)>,
    /// The paths that are being tried.
    busy: BTreeSet<PathBuf>,
    /// The last error at each path, and when to try it again.
    errors: BTreeMap<PathBuf, (Arc<FlashError>, Instant)>,
    /// The configured paths that were blank at the start. No other is formatted unless the operator
    /// asks, because a drive that turns blank later may have been given to somebody else.
    blank_at_start: BTreeSet<PathBuf>,
    pub erasures: BTreeMap<DriveId, super::erase::Erasure>,
    pub is_stopped: bool,
}

/// A drive that the shards have been given.
pub(super) struct Opened {
    pub id: DriveId,
    pub path: PathBuf,
    pub node: OpenNode,
    unprotected: Option<Unprotected>,
    /// The way to the thread that watches it, until it leaves.
    pub requests: Option<mpsc::Sender<(Request, oneshot::Sender<()>)>>,
    /// The last reference is dropped here, because closing a drive can take long.
    pub drive: Option<Arc<Drive>>,
    /// When it left, and the last reference was dropped.
    left_at: Option<Instant>,
    /// This process has given up its claim.
    pub is_closed: bool,
}

impl State {
    pub fn in_use(&self) -> impl Iterator<Item = &Opened> {
        self.opened.iter().filter(|it| it.requests.is_some())
    }

    pub fn has_yet_to_note_dismissal(&self, id: DriveId) -> bool {
        self.noted.as_ref().and_then(|(roster, _)| roster.get(id)).is_none_or(|it| !it.is_dismissed)
    }

    pub fn has_note(&self) -> bool {
        self.noted.as_ref().is_some_and(|(_, is_written)| *is_written)
    }
}

impl Bay {
    /// Starts to watch the members.
    pub fn new(opener: Opener, found: Found, shards: Handle) -> io::Result<Self> {
        let Found { flash, geometry, members, roster, dismissed, mut errors } = found;
        let set = (!members.is_empty()).then_some(Set { flash, geometry });
        let format = members.iter().map(|it| it.superblock.format).fold(FIRST_FORMAT, u16::max);
        let is_new = |path: &PathBuf, error: &mut FlashError| {
            opener.is_configured(path) && matches!(error, FlashError::Blank)
        };
        let blank_at_start = errors.extract_if(.., is_new).map(|(path, _)| path).collect();
        let errors =
            errors.into_iter().map(|(path, it)| (path, (it.into(), Instant::now()))).collect();
        let state = State { format, blank_at_start, errors, ..State::default() }.into();
        let roster = watch::Sender::new(roster);
        let bay = Self { opener, set, shards, roster, dismissed, state, changed: Condvar::new() };
        members.into_iter().try_for_each(|member| bay.watch(&mut bay.state(), member))?;
        Ok(bay)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the daemon")
    }

    /// A copy, because whoever held the roster's lock while waiting for the state could deadlock.
    pub fn roster_now(&self) -> Roster {
        self.roster.borrow().clone()
    }

    /// Makes a change after which any path may have another outcome.
    pub fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state();
        change(&mut state);
        state.errors.values_mut().for_each(|(_, retry_at)| *retry_at = Instant::now());
        self.changed.notify_all();
    }

    /// Notes a drive that has the next index, and starts the thread that watches it.
    fn watch(&self, state: &mut State, drive: OpenDrive) -> io::Result<()> {
        let OpenDrive { path, node, superblock, unprotected, drive, watch, .. } = drive;
        let (id, index) = (superblock.drive, DriveIndex(state.opened.len() as u8));
        self.shards.deliver(Event::DrivePath(id, text_of(&path)));
        let (requests, received) = mpsc::channel();
        requests.send((Request::RaiseFormat(state.format), oneshot::channel().0)).ok();
        let (shards, in_use) = (self.shards.clone(), drive.clone());
        let report = move |is_recognisable| {
            let _until_the_thread_ends = &in_use;
            shards.deliver(Event::FlashRecognisable(index, is_recognisable));
        };
        let node = OpenNode::new(node);
        let mut reopener = Reopener {
            opener: self.opener.clone(),
            shards: self.shards.clone(),
            index,
            id,
            path: path.clone(),
            node: node.clone(),
            next_try: Instant::now(),
        };
        let reopen = move |failed: &Drive| reopener.try_again(failed);
        let started = watch.start(Drive::clone(&drive), received, report, reopen);
        state.opened.push(Opened {
            id,
            path,
            node,
            unprotected,
            requests: Some(requests),
            drive: Some(drive),
            left_at: None,
            is_closed: false,
        });
        started.inspect_err(|_| self.shards.deliver(Event::FlashRecognisable(index, false)))
    }

    /// The paths that should have a drive, and have none that is in use.
    fn vacant_paths(&self, state: &State, roster: &Roster) -> BTreeSet<PathBuf> {
        let configured =
            self.opener.configured_paths().filter(|it| !is_dismissed(roster, &self.dismissed, it));
        let wanted = roster.wanted_paths().into_iter().map(Path::new).chain(configured);
        wanted
            .filter(|path| state.in_use().all(|it| it.path != *path))
            .map(Path::to_owned)
            .collect()
    }

    /// Those, and the configured paths whose drives have yet to appear. Paths change, so one of the
    /// host's drives may turn up where another was removed.
    fn paths_to_try(&self, state: &State, roster: &Roster) -> BTreeSet<PathBuf> {
        let is_late = |path: &&Path| state.errors.get(*path).is_some_and(|(it, _)| it.may_pass());
        let mut paths = self.vacant_paths(state, roster);
        paths.extend(self.opener.configured_paths().filter(is_late).map(Path::to_owned));
        paths
    }

    /// The open drives, the members that are missing, and the other paths that should have a drive.
    pub fn slots(&self) -> Vec<DriveSlot> {
        let (roster, state) = (self.roster_now(), self.state());
        let absent = |id, path: Option<PathBuf>| {
            let error = path.as_ref().and_then(|it| state.errors.get(it)).map(|it| it.0.clone());
            // A drive that has left is closed, and its path tried again, once it has finished its operations.
            let is_stuck = |it: &Opened| {
                Some(&it.path) == path.as_ref() && it.requests.is_none() && it.drive.is_some()
            };
            let stuck = state.opened.iter().any(is_stuck).then(|| FlashError::Unfinished.into());
            let never_tried = self.set.is_none().then(|| FlashError::RunWithoutFlash.into());
            DriveSlot {
                id,
                path,
                is_open: false,
                error: error.or(stuck).or(never_tried),
                unprotected: None,
            }
        };
        let mut slots = Vec::from_iter(state.in_use().map(|it| DriveSlot {
            id: Some(it.id),
            path: Some(it.path.clone()),
            is_open: true,
            error: None,
            unprotected: it.unprotected,
        }));
        let missing = roster.members().filter(|it| state.in_use().all(|open| open.id != it.id));
        slots.extend(missing.map(|it| absent(Some(it.id), it.path.as_ref().map(PathBuf::from))));
        let mut vacant = self.vacant_paths(&state, &roster);
        vacant.retain(|path| slots.iter().all(|it| it.path.as_ref() != Some(path)));
        slots.extend(vacant.into_iter().map(|path| absent(None, Some(path))));
        slots
    }

    /// Runs until the daemon stops. While every path has its drive, it does not wake.
    pub fn run(self: Arc<Self>) {
        let Some(Set { flash, .. }) = self.set else { return };
        let mut state = self.state();
        while !state.is_stopped {
            let roster = self.roster_now();
            let closed = self.close_those_that_left(&mut state, &roster);
            let is_noted = state.noted.as_ref().is_some_and(|(noted, _)| *noted == roster);
            if !closed.is_empty() || (roster.is_stored() && !is_noted) {
                drop((state, closed));
                let noted = Noted { flash, roster, dismissed: self.dismissed.clone() };
                let written = self.opener.note.write(&noted).inspect_err(|error| {
                    tracing::warn!(%error, "cannot note the drives' paths: list all in the config");
                });
                state = self.state();
                state.noted = Some((noted.roster, written.is_ok()));
                state.opened.iter_mut().for_each(|it| it.is_closed = it.drive.is_none());
                continue;
            }
            let is_closing =
                state.opened.iter().any(|it| it.requests.is_none() && it.drive.is_some());
            let next_try = self.try_vacant_paths(&mut state, &roster);
            let wait = next_try.into_iter().chain(is_closing.then_some(CLOSING_POLL)).min();
            let woken = self.changed.wait_timeout(state, wait.unwrap_or(Duration::MAX));
            state = woken.expect("a panic ends the daemon").0;
        }
    }

    /// Returns the drives that no other thread has any more.
    fn close_those_that_left(&self, state: &mut State, roster: &Roster) -> Vec<Arc<Drive>> {
        let mut closed = Vec::new();
        for (index, opened) in (0..).map(DriveIndex).zip(&mut state.opened) {
            let has_left = roster.get(opened.id).is_some_and(|it| it.stage > DriveStage::Member);
            if has_left && opened.requests.take().is_some() {
                self.shards.close_drive(index);
            }
            if let Some(drive) = opened.drive.take_if(|it| has_left && Arc::strong_count(it) == 1) {
                opened.left_at = Some(Instant::now());
                closed.push(drive);
            }
        }
        closed
    }

    /// Starts the attempts that are due, and returns how long it is until the next.
    fn try_vacant_paths(self: &Arc<Self>, state: &mut State, roster: &Roster) -> Option<Duration> {
        let mut waits = Vec::new();
        for path in self.paths_to_try(state, roster) {
            let turns = || state.opened.iter().filter(|it| it.path == path);
            if turns().any(|it| it.drive.is_some()) || state.busy.contains(&path) {
                continue;
            }
            let retry_at = state.errors.get(&path).map(|(_, retry_at)| *retry_at);
            let rested = turns().next_back().and_then(|it| it.left_at).map(|it| it.elapsed());
            if let Some(rest) = rested.and_then(|it| rest_after(turns().count()).checked_sub(it)) {
                state.errors.insert(path, (FlashError::KeepsFailing.into(), Instant::now()));
                waits.push(rest);
            } else if let Some(wait) =
                retry_at.and_then(|it| it.checked_duration_since(Instant::now()))
            {
                waits.push(wait);
            } else {
                drop(self.begin_attempt(state, path, None));
            }
        }
        waits.into_iter().min()
    }

    /// Tries a path on a new thread. Returns `None` if another attempt is under way there.
    pub fn begin_attempt(
        self: &Arc<Self>,
        state: &mut State,
        path: PathBuf,
        asked: Option<AddOptions>,
    ) -> Option<oneshot::Receiver<Result<DriveId, Arc<FlashError>>>> {
        let ((tell, told), bay) = (oneshot::channel(), self.clone());
        state.busy.insert(path.clone()).then_some(())?;
        let attempt = move || {
            let outcome = bay.attempt(&path, asked).map_err(Arc::new);
            bay.end_attempt(path, outcome.clone().err());
            tell.send(outcome).ok();
        };
        let thread = std::thread::Builder::new().name("add-drive".into());
        thread.spawn(attempt).expect("a thread can be started");
        Some(told)
    }

    fn end_attempt(&self, path: PathBuf, error: Option<Arc<FlashError>>) {
        let mut state = self.state();
        state.busy.remove(&path);
        self.changed.notify_all();
        let before = state.errors.remove(&path).map(|(error, _)| error.to_string());
        let Some(error) = error else {
            state.blank_at_start.remove(&path);
            return;
        };
        if before != Some(error.to_string()) {
            tracing::warn!(path = %path.display(), %error, "a drive is not in use");
        }
        let is_late = error.may_pass() || matches!(*error, FlashError::Blank | FlashError::InUse);
        let retry_at = Instant::now() + if is_late { LOOK_EVERY } else { TRY_AGAIN_EVERY };
        state.errors.insert(path, (error, retry_at));
    }

    /// Gives the shards the drive at `path`, unless they have it. `asked` is set if the operator asks.
    fn attempt(&self, path: &Path, asked: Option<AddOptions>) -> Result<DriveId, FlashError> {
        loop {
            let roster = self.roster_now();
            let outcome = self.attempt_with(&roster, path, asked);
            if outcome.is_ok() || *self.roster.borrow() == roster {
                return outcome;
            }
        }
    }

    fn attempt_with(
        &self,
        roster: &Roster,
        path: &Path,
        asked: Option<AddOptions>,
    ) -> Result<DriveId, FlashError> {
        let (set, node) = (self.set.ok_or(FlashError::RunWithoutFlash)?, node_at(path));
        let state = self.state();
        match state.in_use().find(|it| it.node.is(node)) {
            Some(same) if asked.is_some() => return Ok(same.id),
            Some(same) => return Err(FlashError::SameAs(same.path.clone())),
            None if state.opened.len() >= MAX_DRIVES => return Err(FlashError::TooManyDrives),
            None => {}
        }
        let formatting = match asked {
            Some(AddOptions { erase: false, .. }) => Formatting::IfUnused,
            None if !state.blank_at_start.contains(path) => Formatting::Never,
            _ => Formatting::IfEndsAreBlank,
        };
        let cluster = state.cluster;
        drop(state);
        // A member's file may only be unmounted.
        if asked.is_some() && roster.members().all(|it| it.path != Some(text_of(path))) {
            self.opener.mounts.refuse_if_unmounted(path)?;
            make_file_if_missing(path)?;
        }

        let mut settings = self.opener.settings_for(path);
        settings.size_bytes = asked.and_then(|it| it.size_bytes).or(settings.size_bytes);
        let mut dismissed = dismissed_drives(roster, &self.dismissed);
        dismissed.retain(|_| asked.is_none());
        let was_dismissed = asked.is_none() && is_dismissed(roster, &self.dismissed, path);
        let mut is_blank = false;
        match self.opener.open_unless_dismissed(&settings, Purpose::Follow, dismissed) {
            Ok(drive) if drive.superblock.flash != set.flash => {
                let theirs = drive.ledger.as_ref().map(|it| it.bound_to().or(cluster));
                (theirs == Some(cluster)).then_some(()).ok_or(FlashError::OtherCluster)?;
                asked.ok_or(FlashError::OtherSet)?;
            }
            Ok(drive) => match (drive.superblock.drive, standing(roster, &drive)) {
                (_, Standing::New) if was_dismissed => return Err(FlashError::Removed),
                (_, Standing::Member | Standing::New) => return self.hand_over(drive),
                (id, Standing::Old) => return Err(FlashError::Old(id)),
                (id, Standing::Left) => {
                    if asked.is_none() && roster.get(id).is_some_and(|it| it.is_dismissed) {
                        return Err(FlashError::Removed);
                    }
                    // Its old path then no longer counts as one that should have a drive.
                    self.shards.deliver(Event::DrivePath(id, text_of(path)));
                }
            },
            Err(FlashError::Damaged) if was_dismissed => return Err(FlashError::Removed),
            Err(FlashError::Damaged) => {}
            Err(FlashError::Blank) if formatting != Formatting::Never => is_blank = true,
            Err(error) => return Err(error),
        }
        // A sick drive is slow to open, and the operator may remove it meanwhile. A blank one is its replacement.
        let refuse_if_removed = || {
            let may_be_removed = asked.is_none() && !is_blank && !was_dismissed;
            match may_be_removed && is_dismissed(&self.roster_now(), &self.dismissed, path) {
                true => Err(FlashError::Removed),
                false => Ok(()),
            }
        };
        refuse_if_removed()?;
        let drive = self.opener.open(&settings, Purpose::Join(set, formatting))?;
        refuse_if_removed()?;
        self.hand_over(drive)
    }

    fn hand_over(&self, drive: OpenDrive) -> Result<DriveId, FlashError> {
        let (mut state, id) = (self.state(), drive.superblock.drive);
        if let Some(original) = state.opened.iter().find(|it| it.id == id) {
            return Err(FlashError::CopyOf(original.path.clone()));
        }
        let index = Some(state.opened.len()).filter(|it| *it < MAX_DRIVES);
        let index = DriveIndex(index.ok_or(FlashError::TooManyDrives)? as u8);
        tracing::info!(path = %drive.path.display(), drive = %id, "opened a drive");
        self.shards.open_drive(index, drive.config, &drive.drive);
        self.watch(&mut state, drive)?;
        Ok(id)
    }
}

#[test]
fn a_drive_that_keeps_failing_rests_ever_longer_and_cannot_use_up_a_runs_drives() {
    assert_eq!([1, 2, 3, 4, 5].map(|turns| rest_after(turns).as_secs() / 60), [0, 0, 1, 4, 16]);
    assert!(rest_after(MAX_DRIVES / 2) > Duration::from_secs(10 * 365 * 24 * 60 * 60));
    assert!(rest_after(MAX_DRIVES) >= rest_after(MAX_DRIVES / 2));
}
