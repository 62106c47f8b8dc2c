//! What a start makes of the drives that it finds.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};

use tandem_log::{FlashId, Geometry};
use tandem_protocol::{DriveConfig, DriveLedger, Roster, RosterEntry, Standing};

use super::note::{Noted, dismissed_drives};
use super::{OpenDrive, Opener, node_at};
use crate::flash::purpose::Purpose;
use crate::flash::{FlashError, Superblock};
use crate::{Error, FlashSettings};

/// The size that a run without flash pretends to have.
const NOMINAL_BYTES: u64 = 32 << 20;

/// The drives that a run starts with.
pub struct Found {
    /// Without members it is new, so that no other host takes it for flash that holds records.
    pub flash: FlashId,
    /// That of the member with the smallest ledger.
    pub geometry: Geometry,
    pub(super) members: Vec<OpenDrive>,
    pub(super) roster: Roster,
    /// The drives that the operator removed from earlier sets.
    pub(super) dismissed: Vec<RosterEntry>,
    /// Why each other path gave no drive.
    pub(super) errors: BTreeMap<PathBuf, FlashError>,
}

impl Found {
    /// The members, in the order of their indexes.
    pub fn configs(&self) -> Vec<DriveConfig> {
        self.members.iter().map(|it| it.config).collect()
    }

    /// Their ledgers, where those can be read.
    pub fn ledgers(&self) -> Vec<DriveLedger> {
        self.members.iter().filter_map(|it| it.ledger.clone()).collect()
    }

    /// The paths to watch, if the run has no flash or lacks a member.
    pub fn late_drives(&self, opener: &Opener) -> Vec<FlashSettings> {
        let lacks_a_member = self.roster.members().count() > self.members.len();
        let late = self.errors.iter().filter(|(_, error)| match error {
            FlashError::Blank => lacks_a_member,
            _ => error.may_pass() && (lacks_a_member || self.members.is_empty()),
        });
        late.map(|(path, _)| opener.settings_for(path)).collect()
    }
}

/// What has been found so far. Nothing has been formatted or given a new id.
struct Search<'a> {
    opener: &'a Opener,
    noted: Noted,
    /// If the note cannot be read, `noted` is empty, and any set may be an earlier one.
    has_note: bool,
    intact: Vec<OpenDrive>,
    errors: BTreeMap<PathBuf, FlashError>,
}

impl Opener {
    /// Opens the members of this host's set. If there are none, it founds a set on the first drive.
    pub fn find_members(&self) -> Result<Found, Error> {
        let (intact, errors) = Default::default();
        let noted = self.note.read().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read drives.json in the state directory");
            Some(Noted::default())
        });
        let (has_note, noted) = (noted.is_some(), noted.unwrap_or_default());
        let mut search = Search { opener: self, noted, has_note, intact, errors };
        let mut paths = Vec::from_iter(self.configured_paths().map(Path::to_owned));
        while !paths.is_empty() {
            search.open_all(paths);
            paths = search.paths_to_follow();
        }
        match search.newest_set()? {
            Some(flash) => search.into_set(flash),
            None => search.found_set(),
        }
    }

    /// What a run without flash starts with.
    pub fn no_members(&self, errors: BTreeMap<PathBuf, FlashError>) -> Result<Found, Error> {
        let (flash, sector_bytes) = (FlashId(crate::random()?), self.configured[0].sector_bytes);
        let geometry = Superblock::new(flash, self.host, NOMINAL_BYTES, sector_bytes).geometry;
        let (members, roster, dismissed) = Default::default();
        Ok(Found { flash, geometry, members, roster, dismissed, errors })
    }
}

impl<'a> Search<'a> {
    fn open_all(&mut self, paths: Vec<PathBuf>) {
        let (opener, noted) = (self.opener, &self.noted);
        let open = |path: PathBuf| {
            let purpose = if opener.is_configured(&path) { Purpose::Keep } else { Purpose::Follow };
            let dismissed = dismissed_drives(&noted.roster, &noted.dismissed);
            (opener.open_unless_dismissed(&opener.settings_for(&path), purpose, dismissed), path)
        };
        std::thread::scope(|scope| {
            for thread in Vec::from_iter(paths.into_iter().map(|it| scope.spawn(move || open(it))))
            {
                match thread.join().unwrap_or_else(|panic| resume_unwind(panic)) {
                    (Ok(drive), _) => self.intact.push(drive),
                    (Err(error), path) => drop(self.errors.insert(path, error)),
                }
            }
        });
    }

    fn of_set(&self, flash: FlashId) -> impl Iterator<Item = &OpenDrive> {
        self.intact.iter().filter(move |it| it.superblock.flash == flash)
    }

    fn sets(&self) -> BTreeSet<FlashId> {
        self.intact.iter().map(|it| it.superblock.flash).collect()
    }

    fn roster(&self, flash: FlashId) -> Roster {
        let mut roster = Roster::of(flash, self.of_set(flash).filter_map(|it| it.ledger.as_ref()));
        if self.noted.flash == flash {
            roster.merge_listing(&self.noted.roster);
        }
        roster
    }

    /// The roster that a run with this set starts from.
    fn starting_roster(&self, flash: FlashId) -> Roster {
        let mut roster = self.roster(flash);
        let ledgers: Option<Vec<_>> = self.of_set(flash).map(|it| it.ledger.clone()).collect();
        if let Some(ledgers) =
            ledgers.filter(|_| self.noted.flash == flash && self.may_change_sets())
        {
            roster.give_up_after_rollback(&self.noted.roster, &ledgers);
        }
        roster
    }

    /// Where the members were last seen that have not been found yet.
    fn paths_to_follow(&self) -> Vec<PathBuf> {
        let mut rosters = Vec::from_iter(self.sets().into_iter().map(|it| self.roster(it)));
        rosters.push(self.noted.roster.clone());
        let is_found = |id| self.intact.iter().any(|it| it.superblock.drive == id);
        let missing = rosters.iter().flat_map(Roster::members).filter(|it| !is_found(it.id));
        let mut paths =
            BTreeSet::from_iter(missing.filter_map(|it| it.path.as_ref()).map(PathBuf::from));
        let tried = || self.intact.iter().map(|it| &it.path).chain(self.errors.keys());
        paths.retain(|path| {
            !tried().any(|it| it == path || node_at(it).is_some_and(|it| Some(it) == node_at(path)))
        });
        Vec::from_iter(paths)
    }

    /// The configured paths that should have a drive.
    fn wanted_paths(&self) -> Vec<&'a Path> {
        let is_wanted = |path: &&Path| {
            !matches!(self.errors.get(*path), Some(FlashError::Removed))
                && !self.noted.is_dismissed(path)
        };
        self.opener.configured_paths().filter(is_wanted).collect()
    }

    /// Whether a member may yet turn up at this path. That can be where another drive was removed, since
    /// paths change. A path that only the note has counts until the config names a new drive.
    fn may_hide_a_member(&self, path: &Path, error: &FlashError) -> bool {
        let has_no_new_drive = || self.opener.configured_paths().all(|it| self.noted.knows(it));
        !error.rules_out_a_member() && (self.opener.is_configured(path) || has_no_new_drive())
    }

    /// Whether the host may change its flash id, which other hosts take to mean that its records are
    /// lost. A path that cannot be read may have them.
    fn may_change_sets(&self) -> bool {
        self.wanted_paths().into_iter().all(|path| {
            matches!(self.errors.get(path), None | Some(FlashError::Blank | FlashError::Damaged))
        }) && !self.errors.iter().any(|(path, error)| self.may_hide_a_member(path, error))
    }

    /// The set to run with, of those that have a member here. That is the one whose ledger is newest,
    /// since release 0.3.0 changes sets without a note. The note decides where the ledgers cannot.
    fn newest_set(&self) -> Result<Option<FlashId>, Error> {
        let members =
            self.intact.iter().filter(|it| is_member(&self.roster(it.superblock.flash), it));
        let is_noted = |drive: &OpenDrive| drive.superblock.flash == self.noted.flash;
        let rank = |it: &&OpenDrive| {
            let position = it.ledger.as_ref().map(DriveLedger::position);
            (is_noted(it) && position.is_none(), position, is_noted(it))
        };
        let may_run = |it: &&OpenDrive| is_noted(it) || !self.has_note || self.may_change_sets();
        let Some(newest) = members.clone().max_by_key(rank).filter(may_run) else {
            return Ok(None);
        };
        let cluster = |drive: &OpenDrive| drive.ledger.as_ref()?.bound_to();
        for other in members.filter(|it| it.superblock.flash != newest.superblock.flash) {
            if cluster(other).zip(cluster(newest)).is_some_and(|(theirs, ours)| theirs != ours) {
                let error = FlashError::TwoClusters(newest.path.clone());
                return Err(Error::Flash { path: other.path.clone(), error });
            }
        }
        Ok(Some(newest.superblock.flash))
    }

    /// Closes the drives that are not members. They are looked at again once the host runs.
    fn into_set(self, flash: FlashId) -> Result<Found, Error> {
        let (roster, Self { opener, mut noted, intact: mut members, errors, .. }) =
            (self.starting_roster(flash), self);
        members.retain(|it| it.superblock.flash == flash && is_member(&roster, it));
        let mut paths = BTreeMap::new();
        for OpenDrive { path, superblock, .. } in &members {
            if let Some(other) = paths.insert(superblock.drive, path.clone()) {
                return Err(Error::Flash { path: path.clone(), error: FlashError::CopyOf(other) });
            }
        }
        let geometries = members.iter().map(|it| it.superblock.geometry);
        let geometry = geometries.min_by_key(Geometry::ledger_bytes).expect("the set has a member");
        if noted.flash != flash {
            noted = noted.for_new_set(flash);
            opener.note.replace(&noted);
        }
        Ok(Found { flash, geometry, members, roster, dismissed: noted.dismissed, errors })
    }

    /// Makes a new flash id, if the host may.
    fn found_set(mut self) -> Result<Found, Error> {
        let paths = self.wanted_paths();
        let is_blank = |path: &&Path| matches!(self.errors.get(*path), Some(FlashError::Blank));
        // A drive that has records goes first, since it may be the only one until the upgrade is committed.
        let founder = paths.iter().copied().min_by_key(is_blank);
        self.intact.clear();
        if let Some(path) = founder.filter(|_| self.may_change_sets()) {
            match self.opener.open(&self.opener.settings_for(path), Purpose::Found) {
                Ok(founder) => {
                    let flash = founder.superblock.flash;
                    self.errors.remove(path);
                    self.intact.push(founder);
                    return self.into_set(flash);
                }
                Err(error) => drop(self.errors.insert(path.to_owned(), error)),
            }
        }
        self.without_flash(&paths)
    }

    /// A daemon runs without flash only if a device is at fault. It would hide any other mistake.
    fn without_flash(self, paths: &[&Path]) -> Result<Found, Error> {
        let obstacle = self.errors.iter().find(|(path, error)| self.may_hide_a_member(path, error));
        let obstacle = obstacle.map(|(path, _)| path.clone());
        let Self { opener, mut errors, .. } = self;
        errors.retain(|_, error| {
            !matches!(error, FlashError::Blank | FlashError::Damaged | FlashError::Removed)
        });
        if errors.keys().any(|path| !opener.is_configured(path)) {
            tracing::error!(
                "if the drives that the config does not list are gone for good, delete drives.json in the state directory, and restart the daemon"
            );
        }
        if !errors.values().any(FlashError::is_device_failure) {
            let mistake = paths.iter().find_map(|path| errors.remove_entry(*path));
            let mistake = mistake.or_else(|| errors.remove_entry(&obstacle?));
            let all_removed = || (opener.configured[0].path.clone(), FlashError::NoDriveLeft);
            let (path, error) = mistake.unwrap_or_else(all_removed);
            return Err(Error::Flash { path, error });
        }
        for (path, error) in &errors {
            tracing::error!(
                path = %path.display(),
                %error,
                "starting without flash: guests are served from peers and the array",
            );
        }
        opener.no_members(errors)
    }
}

/// A drive whose ledger cannot be read is judged by its id. The host tries to read that again.
pub(super) fn standing(roster: &Roster, drive: &OpenDrive) -> Standing {
    match &drive.ledger {
        Some(ledger) => roster.standing(ledger),
        None => roster.standing_at(drive.superblock.drive, u64::MAX),
    }
}

fn is_member(roster: &Roster, drive: &OpenDrive) -> bool {
    standing(roster, drive) == Standing::Member
}
