//! Where a volume is.

use std::fmt;
use std::str::FromStr;

use crate::Lun;

/// A parsed [`Volume::uri`](tandem_protocol::Volume::uri).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VolumeUri {
    /// `tandem://HOST:PORT/NAME`: the file `NAME.raw` of a test array.
    Test {
        /// `HOST:PORT`.
        address: String,
        /// `NAME`.
        name: String,
    },
    /// `iscsi://[USER%PASSWORD@]HOST[:PORT]/IQN/LUN`.
    Iscsi(Lun),
}

/// The text is not a volume's URI. It is not quoted, since it may hold a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the volume's URI {0}: use iscsi://[USER%PASSWORD@]HOST:PORT/IQN/LUN or tandem://HOST:PORT/NAME"
)]
pub struct BadUri(pub(crate) &'static str);

impl VolumeUri {
    /// The volume `name` on the test array at `address`.
    pub fn test(address: &str, name: &str) -> Result<Self, BadUri> {
        format!("tandem://{address}/{name}").parse()
    }

    /// The text to keep in the registry. Unlike `to_string`, it includes any password and options.
    pub fn to_stored(&self) -> String {
        match self {
            Self::Test { .. } => self.to_string(),
            Self::Iscsi(lun) => lun.to_stored(),
        }
    }
}

impl FromStr for VolumeUri {
    type Err = BadUri;

    fn from_str(uri: &str) -> Result<Self, BadUri> {
        match uri.split_once("://") {
            Some(("tandem", rest)) => {
                let (address, name) = rest.split_once('/').ok_or(BadUri("names no volume"))?;
                if !has_port(address) {
                    return Err(BadUri("has no port"));
                }
                if !is_volume_name(name) {
                    return Err(BadUri("needs a name of letters, digits, '-', '_' and '.'"));
                }
                Ok(Self::Test { address: address.to_owned(), name: name.to_owned() })
            }
            Some(("iscsi", rest)) => Lun::parse(rest).map(Self::Iscsi),
            _ => Err(BadUri("has an unknown scheme")),
        }
    }
}

impl fmt::Display for VolumeUri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Test { address, name } => write!(f, "tandem://{address}/{name}"),
            Self::Iscsi(lun) => lun.fmt(f),
        }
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
