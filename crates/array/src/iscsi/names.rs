//! The initiator names and ISIDs under which a host logs in.
//!
//! A login with another session's name and ISID ends that session (RFC 7143, 6.3.5). A host's are
//! therefore fixed: its own login replaces its dead session, and another host can end them all.

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use tandem_log::HostId;

use super::uri::Lun;
pub(super) use crate::machine::initiator_name;

/// Only LIO needs a name with this ending, so other targets' access lists may lack it.
const SECOND: &str = ".second";

/// What tells a session from the others at its target port.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct SessionName {
    pub initiator: String,
    /// The two fields of an ISID of the "random" type, which have 24 and 16 bits.
    pub isid: (u32, u16),
    /// [`SECOND`] has been appended.
    pub is_optional: bool,
}

impl SessionName {
    /// A name whose login ends no session.
    pub(super) fn of_nobody(initiator: &str) -> Self {
        Self { initiator: initiator.into(), isid: random_isid(), is_optional: false }
    }

    /// A name that the same access lists admit, and whose login ends no session.
    pub(super) fn with_random_isid(&self) -> Self {
        Self { initiator: self.initiator.clone(), isid: random_isid(), ..*self }
    }

    /// The same, under the machine's usual initiator name.
    pub(super) fn usual(&self) -> Self {
        let usual = self.initiator.strip_suffix(SECOND).filter(|_| self.is_optional);
        Self { initiator: usual.unwrap_or(&self.initiator).into(), is_optional: false, ..*self }
    }
}

fn random_isid() -> (u32, u16) {
    (fastrand::u32(..1 << 24), fastrand::u16(..))
}

/// The names of the two pairs through which `host` can use a LUN. Hosts of later releases end sessions by
/// this list, so it may only grow.
///
/// The first pair is the usual one. The other is for LUNs that lack the usual pair's portal. They may be
/// on the same target port, where equal ISIDs would have the pairs end each other. Its ISIDs follow from the
/// portal in the URI, which never changes.
pub(super) fn of_host(host: HostId, initiator: &str, lun: &Lun) -> [[SessionName; 3]; 2] {
    [(host.to_string(), 0), (format!("{host} {}", lun.portals[0]), 4)].map(|(text, first)| {
        let checksum = crc_fast::checksum(Crc32Iscsi, text.as_bytes()) as u32;
        numbered(initiator, |place| (checksum, first + place))
    })
}

/// The names of a command's pair, which may run beside a host and beside other commands.
pub(super) fn of_command() -> [SessionName; 3] {
    numbered(initiator_name(), |_| random_isid())
}

/// Linux's LIO lets no session preempt another of the same name, so a pair's second session has a name
/// of its own. It takes the third name on a target that refuses that one.
fn numbered(initiator: &str, isid: impl Fn(u16) -> (u32, u16)) -> [SessionName; 3] {
    [(0, ""), (1, SECOND), (2, "")].map(|(place, suffix)| {
        let ((high, low), is_optional) = (isid(place), !suffix.is_empty());
        let isid = (high & 0xff_ffff, low);
        SessionName { initiator: format!("{initiator}{suffix}"), isid, is_optional }
    })
}

#[test]
fn a_hosts_sessions_are_the_same_in_every_release_and_differ_between_hosts_and_pairs() {
    let names = |host: &str, uri: &str| {
        let pairs = of_host(host.parse().unwrap(), "iqn.a", &Lun::parse(uri, None).unwrap());
        pairs.map(|pair| pair.map(|it| (it.initiator, it.isid)))
    };
    let pair = |high, first| {
        let names = [("iqn.a", first), ("iqn.a.second", first + 1), ("iqn.a", first + 2)];
        names.map(|(name, low)| (name.to_owned(), (high, low)))
    };
    // CRC-32C's check value is E3069283h.
    for uri in ["san/iqn.x/0", "u%p@san:3260/iqn.x/16383?portal=b"] {
        assert_eq!(names("123456789", uri), [pair(0x06_9283, 0), pair(0x8d_368f, 4)]);
    }
    let [_, other_portal] = names("h1", "b/iqn.x/0");
    let all = [&names("h1", "a/iqn.x/0")[..], &names("h2", "a/iqn.x/0"), &[other_portal]].concat();
    let all = all.concat();
    assert_eq!(all.iter().collect::<std::collections::HashSet<_>>().len(), all.len());
}
