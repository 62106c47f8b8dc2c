//! A copy of the roster in the daemon's state directory.
//!
//! It lets a start find the drives that `host drive add` brought in, even if no drive in the config is
//! left to name them. Nothing else depends on it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tandem_log::FlashId;
use tandem_protocol::Roster;

#[derive(Clone)]
pub struct RosterNote(Option<PathBuf>);

#[derive(Default, Serialize, Deserialize)]
pub struct Noted {
    pub flash: FlashId,
    pub roster: Roster,
}

impl RosterNote {
    pub fn new(state_dir: Option<&Path>) -> Self {
        Self(state_dir.map(|dir| dir.join("drives.json")))
    }

    pub fn read(&self) -> Noted {
        let text = self.0.as_ref().and_then(|path| fs::read(path).ok());
        text.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default()
    }

    pub fn write(&self, noted: &Noted) -> io::Result<()> {
        let path = self.0.as_ref().ok_or(io::Error::other("the daemon has no state directory"))?;
        let (dir, draft) = (path.parent().expect("it was joined"), path.with_extension("new"));
        fs::create_dir_all(dir)?;
        let mut file = File::create(&draft)?;
        file.write_all(&serde_json::to_vec_pretty(noted)?)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(dir)?.sync_all()
    }

    /// The host has founded another set.
    pub fn remove(&self) {
        self.0.iter().for_each(|path| drop(fs::remove_file(path)));
    }
}
