//! What every kind of array shares with its callers: options, errors and results.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use tandem_log::Epoch;
use tandem_protocol::Volume;

/// How much of a volume a search reads at once.
pub(crate) const SEARCH_BYTES: u64 = 32 << 20;
/// How long a recovery's searches wait for a LUN's next answer. Every other disk waits with them. But a
/// bad sector can take as long to fail as its target waits for the drive, which is usually 30 s.
pub(crate) const LONGEST_SILENCE: Duration = Duration::from_secs(60);

/// Takes the disk and the token of each login that its host should replace, although no request may have failed.
pub type OutdatedLogins =
    tokio::sync::mpsc::UnboundedSender<(tandem_log::DiskId, tandem_protocol::Token)>;

/// How to reach arrays.
#[derive(Clone, Debug, Default)]
pub struct ClientOptions {
    /// A host's or an admin's certificate for the test array, or `None` to go without TLS.
    pub credentials: Option<tandem_tls::Credentials>,
    /// The address that connections to the test array come from.
    pub source: Option<IpAddr>,
    /// The host that this client serves. It fixes the ISIDs of its iSCSI sessions, which are otherwise random.
    pub host: Option<tandem_log::HostId>,
    /// The socket that starts SCSI carriers, if it is not the machine's own.
    pub scsi_socket: Option<std::path::PathBuf>,
    /// Without this, nothing watches over an idle login.
    pub outdated: Option<OutdatedLogins>,
}

/// The text is not a volume's URI. It is not quoted, since it may hold a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the volume's URI {0}: use iscsi://[USER%PASSWORD@]HOST:PORT/IQN/LUN, scsi://WWID, rbd://POOL/IMAGE?conf=PATH&id=USER or tandem://HOST:PORT/NAME"
)]
pub struct BadUri(pub(crate) &'static str);

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AdminError {
    /// Trying again may help.
    #[error("cannot reach the array at {address}: {source}; check that it is running")]
    Unreachable { address: String, source: io::Error },
    /// Trying again will not help.
    #[error("{0}")]
    Refused(String),
}

impl From<BadUri> for AdminError {
    fn from(error: BadUri) -> Self {
        Self::Refused(error.to_string())
    }
}

/// A volume that is fit for a disk.
#[derive(Clone, Debug)]
pub struct Adopted {
    /// What to put in the disk's entry.
    pub volume: Volume,
    /// The epoch at which the entry must start, since a fence never moves back.
    pub fence_epoch: Epoch,
    /// Risks that the operator must be told of.
    pub warnings: Vec<String>,
    /// Why it must not get a new disk. A forgotten one may still be brought back, for its dirty data.
    pub objection: Option<String>,
}

/// What the trial of a volume's fence has shown.
#[derive(Clone, Debug)]
pub struct FenceTrial {
    /// The URI for the disk's entry, with a note of how the volume is fenced.
    pub uri: String,
    /// A risk that the operator must be told of.
    pub warning: Option<String>,
    /// It had to send data. So an earlier trial that was cut short may have a write on its way.
    pub has_sent_data: bool,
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
