//! Where a volume is.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use crate::drivers::Driver;
use crate::{AdminError, BadUri, ClientOptions, kernel};

/// A [`Volume::uri`](tandem_protocol::Volume::uri) that is well formed. `Display` and `Debug` show
/// only where the volume is.
#[derive(Clone, PartialEq, Eq)]
pub struct VolumeUri {
    stored: String,
    shown: String,
    portals: Vec<String>,
    keeps_journal_apart: bool,
    is_in_kernel: bool,
}

impl VolumeUri {
    /// The volume `name` on the test array at `address`.
    pub fn test(address: &str, name: &str) -> Result<Self, BadUri> {
        format!("tandem://{address}/{name}").parse()
    }

    /// The LUN behind a device of this machine, such as `/dev/disk/by-id/wwn-0x6001405...`.
    pub fn of_device(name: &Path) -> Result<Self, AdminError> {
        Ok(kernel::of_device(name)?.parse()?)
    }

    /// Whether it is a LUN that each machine's kernel reaches.
    pub fn is_in_kernel(&self) -> bool {
        self.is_in_kernel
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
        let driver = Driver::open(&self.stored, None, &ClientOptions::default())?;
        let lun =
            driver.paths().ok_or(BadUri("is not an iSCSI LUN's, and only those have portals"))?;
        lun.with_portals(portals)?.parse()
    }

    /// The same volume, with the user and the password of `other`, if that has any.
    pub fn with_login_of(&self, other: &Self) -> Result<Self, BadUri> {
        let backend = Driver::open(&self.stored, None, &ClientOptions::default())?;
        let Some(lun) = backend.paths() else { return Ok(self.clone()) };
        lun.with_login_of(&other.stored)?.parse()
    }

    /// The text to keep in the registry. Unlike `to_string`, it includes any password and options.
    pub fn to_stored(&self) -> String {
        self.stored.clone()
    }
}

impl FromStr for VolumeUri {
    type Err = BadUri;

    fn from_str(uri: &str) -> Result<Self, BadUri> {
        let backend = Driver::open(uri, None, &ClientOptions::default())?;
        Ok(Self {
            stored: backend.to_stored(),
            shown: backend.to_string(),
            portals: backend.portals().to_vec(),
            keeps_journal_apart: backend.keeps_journal_apart(),
            is_in_kernel: backend.in_kernel().is_some(),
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
