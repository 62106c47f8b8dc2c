//! Where a volume is.

use std::fmt;
use std::str::FromStr;

use crate::{ClientOptions, backend};

/// A [`Volume::uri`](tandem_protocol::Volume::uri) that is well formed. `Display` and `Debug` show
/// only where the volume is.
#[derive(Clone, PartialEq, Eq)]
pub struct VolumeUri {
    stored: String,
    shown: String,
    portals: Vec<String>,
    keeps_journal_apart: bool,
}

/// The text is not a volume's URI. It is not quoted, since it may hold a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the volume's URI {0}: use iscsi://[USER%PASSWORD@]HOST:PORT/IQN/LUN, rbd://POOL/IMAGE?conf=PATH&id=USER or tandem://HOST:PORT/NAME"
)]
pub struct BadUri(pub(crate) &'static str);

impl VolumeUri {
    /// The volume `name` on the test array at `address`.
    pub fn test(address: &str, name: &str) -> Result<Self, BadUri> {
        format!("tandem://{address}/{name}").parse()
    }

    /// Whether the journal takes none of the volume's own space, so that the disk can be all of it.
    pub fn keeps_journal_apart(&self) -> bool {
        self.keeps_journal_apart
    }

    /// A LUN's portals, the first included. Other volumes have none.
    pub fn portals(&self) -> &[String] {
        &self.portals
    }

    /// The same LUN, with these further portals in place of any that it has.
    pub fn with_portals(&self, portals: &[String]) -> Result<Self, BadUri> {
        backend::open(&self.stored, None, &ClientOptions::default())?.with_portals(portals)?.parse()
    }

    /// The same volume, with the user and the password of `other`, if that has any.
    pub fn with_login_of(&self, other: &Self) -> Result<Self, BadUri> {
        let backend = backend::open(&self.stored, None, &ClientOptions::default())?;
        backend.with_login_of(&other.stored)?.parse()
    }

    /// The text to keep in the registry. Unlike `to_string`, it includes any password and options.
    pub fn to_stored(&self) -> String {
        self.stored.clone()
    }
}

impl FromStr for VolumeUri {
    type Err = BadUri;

    fn from_str(uri: &str) -> Result<Self, BadUri> {
        let backend = backend::open(uri, None, &ClientOptions::default())?;
        Ok(Self {
            stored: backend.to_stored(),
            shown: backend.to_string(),
            portals: backend.portals().to_vec(),
            keeps_journal_apart: backend.keeps_journal_apart(),
        })
    }
}

impl fmt::Display for VolumeUri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.shown)
    }
}

impl fmt::Debug for VolumeUri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.shown)
    }
}

pub(crate) fn has_port(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
}

/// Whether `name` is safe as the stem of a file's name.
pub fn is_volume_name(name: &str) -> bool {
    (1..=200).contains(&name.len())
        && !name.starts_with('.')
        && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_.".contains(&c))
}
