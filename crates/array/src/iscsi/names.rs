//! The initiator names and ISIDs under which a host logs in.
//!
//! A login with another session's name and ISID ends that session (RFC 7143, 6.3.5). A host's are
//! therefore fixed: its own login replaces its dead session, and another host can end them all.

use std::sync::LazyLock;

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use tandem_log::HostId;

use super::uri::Lun;

/// What tells a session from the others at its target port.
pub(super) struct SessionName {
    pub initiator: String,
    /// The two fields of an ISID of the "random" type, which have 24 and 16 bits.
    pub isid: (u32, u16),
    /// Only LIO needs this name, so other targets' access lists may lack it.
    pub is_optional: bool,
}

impl SessionName {
    /// A name that the same access lists admit, and whose login ends no session.
    pub(super) fn with_random_isid(&self) -> Self {
        Self { initiator: self.initiator.clone(), isid: random_isid(), ..*self }
    }
}

fn random_isid() -> (u32, u16) {
    (fastrand::u32(..1 << 24), fastrand::u16(..))
}

/// The name that the SAN's access lists know this machine by. It is read once, since disks' entries
/// record it.
pub fn initiator_name() -> &'static str {
    static NAME: LazyLock<String> = LazyLock::new(|| {
        let file = std::fs::read_to_string("/etc/iscsi/initiatorname.iscsi").unwrap_or_default();
        match file.lines().find_map(|line| line.trim().strip_prefix("InitiatorName=")) {
            Some(name) => name.to_owned(),
            None => {
                let machine = rustix::system::uname().nodename().to_string_lossy().to_lowercase();
                format!("iqn.2026-01.invalid.tandem:{machine}")
            }
        }
    });
    &NAME
}

/// Every session that `host` can have to a LUN, in the order in which it tries them. Hosts of later
/// releases end sessions by this list, so it may only grow.
///
/// A host needs a second session to fence its first. Linux's LIO lets no session preempt another of
/// the same name, so that one has `.second` appended. The third is for a target that refuses that name.
pub(super) fn of_host(host: HostId, initiator: &str, lun: &Lun) -> [SessionName; 3] {
    let host = crc_fast::checksum(Crc32Iscsi, host.as_str().as_bytes()) as u32;
    // Each LUN has sessions of its own, and a login for one must not end another's.
    numbered(initiator, |place| (host, lun.number << 2 | place))
}

/// The same for a command, which may run beside a host and beside other commands.
pub(super) fn of_command() -> [SessionName; 3] {
    numbered(initiator_name(), |_| random_isid())
}

fn numbered(initiator: &str, isid: impl Fn(u16) -> (u32, u16)) -> [SessionName; 3] {
    [(0, ""), (1, ".second"), (2, "")].map(|(place, suffix)| {
        let ((high, low), is_optional) = (isid(place), !suffix.is_empty());
        let isid = (high & 0xff_ffff, low);
        SessionName { initiator: format!("{initiator}{suffix}"), isid, is_optional }
    })
}

#[test]
fn a_hosts_sessions_are_the_same_in_every_release_and_differ_between_hosts_and_luns() {
    let names = |host: &str, number: u16| {
        let lun = Lun::parse(&format!("san/iqn.x/{number}"), None).unwrap();
        of_host(host.parse().unwrap(), "iqn.a", &lun).map(|it| (it.initiator, it.isid))
    };
    // CRC-32C's check value is E3069283h.
    let expected = [("iqn.a", 0xfffc), ("iqn.a.second", 0xfffd), ("iqn.a", 0xfffe)];
    assert_eq!(
        names("123456789", 16383),
        expected.map(|(name, low)| (name.into(), (0x06_9283, low)))
    );
    let all = [names("h1", 0), names("h1", 1), names("h2", 0)].concat();
    assert_eq!(all.iter().collect::<std::collections::HashSet<_>>().len(), all.len());
}
