//! What the daemon's state directory says of the set of drives that the host last ran with.
//!
//! It tells a start what the drives that are there cannot: which set to wait for, where the drives
//! are that `host drive add` brought in, and which drives the operator removed from earlier sets.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tandem_log::{DriveId, FlashId};
use tandem_protocol::{Roster, RosterEntry};

use super::text_of;

#[derive(Clone)]
pub struct RosterNote(Option<PathBuf>);

#[derive(Default, Serialize, Deserialize)]
pub struct Noted {
    pub flash: FlashId,
    pub roster: Roster,
    /// The drives that the operator removed from earlier sets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dismissed: Vec<RosterEntry>,
}

impl Noted {
    /// The note for a host that goes on with another set.
    pub fn for_new_set(&self, flash: FlashId) -> Self {
        let mut dismissed = Vec::from_iter(self.drives().filter(|it| it.is_dismissed).cloned());
        for entry in &mut dismissed {
            entry.path.take_if(|it| !is_dismissed(&self.roster, &self.dismissed, Path::new(it)));
        }
        Self { flash, roster: Roster::default(), dismissed }
    }

    fn drives(&self) -> impl Iterator<Item = &RosterEntry> {
        self.dismissed.iter().chain(self.roster.entries())
    }

    /// Whether a drive is of the set that the host last ran with.
    pub fn has(&self, drive: DriveId) -> bool {
        drive.0 == self.flash.0 || self.roster.get(drive).is_some()
    }

    /// Whether the host has had a drive at this path.
    pub fn knows(&self, path: &Path) -> bool {
        self.drives().any(|it| it.path == Some(text_of(path)))
    }

    pub fn is_dismissed(&self, path: &Path) -> bool {
        is_dismissed(&self.roster, &self.dismissed, path)
    }
}

/// Whether the operator removed the last drive at a path, from this set or from an `earlier` one.
pub fn is_dismissed(roster: &Roster, earlier: &[RosterEntry], path: &Path) -> bool {
    let path = text_of(path);
    let has_path = |drives: &[RosterEntry]| drives.iter().any(|it| it.path.as_ref() == Some(&path));
    roster.is_dismissed(&path) || (has_path(earlier) && !has_path(roster.entries()))
}

/// The drives that the operator removed, from this set or from an `earlier` one.
pub fn dismissed_drives(roster: &Roster, earlier: &[RosterEntry]) -> Vec<DriveId> {
    earlier.iter().chain(roster.entries()).filter(|it| it.is_dismissed).map(|it| it.id).collect()
}

impl RosterNote {
    pub fn new(state_dir: Option<&Path>) -> Self {
        Self(state_dir.map(|dir| dir.join("drives.json")))
    }

    /// `None` if there is no note.
    pub fn read(&self) -> io::Result<Option<Noted>> {
        let Some(path) = &self.0 else { return Ok(None) };
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            text => Ok(Some(serde_json::from_slice(&text?)?)),
        }
    }

    pub fn write(&self, noted: &Noted) -> io::Result<()> {
        let path = self.0.as_ref().ok_or(io::Error::other("the daemon has no state directory"))?;
        write_durably(path, noted)
    }

    /// The host goes on with another set. No note is better than one that names the last.
    pub fn replace(&self, noted: &Noted) {
        if let Some(path) = &self.0
            && let Err(error) = self.write(noted)
        {
            tracing::warn!(path = %path.display(), %error, "cannot note which drives the host has");
            fs::remove_file(path).ok();
        }
    }
}

pub fn write_durably(path: &Path, noted: &impl Serialize) -> io::Result<()> {
    let (dir, draft) = (path.parent().expect("it was joined"), path.with_extension("new"));
    fs::create_dir_all(dir)?;
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec_pretty(noted)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(dir)?.sync_all()
}
