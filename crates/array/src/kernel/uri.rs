//! `scsi://WWID`, and finding that from a device's name.

use std::fmt;
use std::path::{Path, PathBuf};

use tandem_protocol::VolumeId;

use super::Lun;
use crate::carrier::sysfs;
use crate::{AdminError, BadUri, ClientOptions};

const SOCKET: &str = "/run/tandem-scsi.sock";
/// For a machine on which systemd does not have the socket.
const SOCKET_VARIABLE: &str = "TANDEM_SCSI_SOCKET";

/// A LUN that this machine's kernel reaches.
#[derive(Clone, Debug)]
pub(crate) struct Wwid {
    /// As sysfs has it.
    pub(super) name: String,
    /// The socket that starts carriers.
    pub(super) carrier: PathBuf,
}

impl Lun {
    /// Parses what follows `scsi://`.
    pub(crate) fn from_wwid(
        text: &str,
        identity: Option<VolumeId>,
        client: &ClientOptions,
    ) -> Result<Self, BadUri> {
        let (name, options) = text.split_once('?').unwrap_or((text, ""));
        let name = name.to_ascii_lowercase();
        if !is_wwid(&name) {
            return Err(BadUri(
                "needs a WWID as in /sys/block/sdX/device/wwid, which begins with naa. or eui.",
            ));
        }
        let carrier = client
            .scsi_socket
            .clone()
            .or_else(|| std::env::var_os(SOCKET_VARIABLE).map(Into::into));
        let mut lun =
            Self::at(Wwid { name, carrier: carrier.unwrap_or_else(|| SOCKET.into()) }, identity);
        options.split_terminator('&').try_for_each(|option| lun.set_option(option))?;
        Ok(lun)
    }
}

fn is_wwid(name: &str) -> bool {
    let digits = name.strip_prefix("naa.").or(name.strip_prefix("eui.")).unwrap_or_default();
    [16, 24, 32].contains(&digits.len()) && digits.bytes().all(|it| it.is_ascii_hexdigit())
}

impl fmt::Display for Wwid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "scsi://{}", self.name)
    }
}

/// The URI of the LUN behind any name of one of its paths, or of its multipath map.
pub(crate) fn of_device(name: &Path) -> Result<String, AdminError> {
    let refuse = |why: &str| AdminError::Refused(format!("{} {why}", name.display()));
    let node = name.canonicalize().map_err(|error| refuse(&format!("cannot be found: {error}")))?;
    let mut device = node.file_name().unwrap_or_default().to_string_lossy().into_owned();
    if sysfs::is_partition(&device) {
        return Err(refuse("is a partition, and a reservation covers a whole LUN: give the LUN"));
    }
    if sysfs::is_multipath_map(&device) {
        device = sysfs::related(&device, "slaves").pop().unwrap_or_default();
    }
    match sysfs::attribute(&device, "device/wwid") {
        wwid if node.parent() == Some(Path::new("/dev")) && is_wwid(&wwid) => {
            Ok(format!("scsi://{wwid}"))
        }
        _ => Err(refuse(
            "is not a SCSI LUN with a WWID: give a name such as /dev/disk/by-id/wwn-0x6001405...",
        )),
    }
}

#[cfg(test)]
mod tests {
    use crate::VolumeUri;

    #[test]
    fn a_uri_has_one_spelling_and_cannot_turn_the_abort_off() {
        let uri: VolumeUri = "scsi://NAA.6001405ABCD00010?mark=9&unmap=no".parse().unwrap();
        assert_eq!(uri.to_stored(), "scsi://naa.6001405abcd00010?unmap=no&mark=9");
        assert_eq!(uri.to_string(), "scsi://naa.6001405abcd00010");
        for rest in ["", "sda", "naa.60", "naa.6001405abcd000/.", "naa.6001405abcd00010?abort=no"] {
            assert!(format!("scsi://{rest}").parse::<VolumeUri>().is_err(), "{rest}");
        }
    }
}
