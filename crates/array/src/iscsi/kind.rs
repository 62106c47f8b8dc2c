//! Telling Linux's LIO from other targets. Only LIO's fence passes over the writes of a connection that has closed.

use tandem_protocol::VolumeId;

use crate::scsi::{Command, Fault, Nexus, field, identity};

/// The identity of a LUN of LIO starts with NAA type 6 and this company id, unless the site has set its own.
const LIO_IDENTITY: &str = "naa.6001405";
const LIO_VENDOR: &[u8] = b"LIO-ORG";

/// What kind of target has a LUN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Lio {
        /// The target has said that it maps the LUN in a single portal group. Every portal that leads to the LUN is
        /// then in that group, including a portal that is down and cannot say so.
        has_one_group: bool,
    },
    Other,
}

impl Kind {
    /// What is known without asking the target.
    pub(super) fn of_identity(identity: Option<&VolumeId>) -> Self {
        match identity.is_some_and(|it| it.0.starts_with(LIO_IDENTITY)) {
            true => Self::Lio { has_one_group: false },
            false => Self::Other,
        }
    }

    /// Asks the LUN. `identity` is the one on record, if there is any.
    pub(super) async fn read(lun: &impl Nexus, identity: Option<&VolumeId>) -> Result<Self, Fault> {
        let identity = match identity {
            Some(identity) => Some(identity.clone()),
            None => identity::read_if_any(lun).await?,
        };
        if Self::of_identity(identity.as_ref()) == Self::Other && !has_lios_vendor(lun).await? {
            return Ok(Self::Other);
        }
        let ports = match lun.retry(&Command::report_target_port_groups()).await {
            Err(Fault::Unsupported(_) | Fault::Failed { .. }) => None,
            report => count_target_ports(&report?),
        };
        Ok(Self::Lio { has_one_group: ports == Some(1) })
    }

    pub(super) fn is_lio(self) -> bool {
        self != Self::Other
    }
}

pub(super) async fn has_lios_vendor(lun: &impl Nexus) -> Result<bool, Fault> {
    match lun.retry(&Command::standard_inquiry()).await {
        Err(Fault::Unsupported(_)) => Ok(false),
        answer => Ok(answer?.get(8..).is_some_and(|vendor| vendor.starts_with(LIO_VENDOR))),
    }
}

/// Counts the ports in a whole answer to REPORT TARGET PORT GROUPS. LIO has one for each portal group that maps the LUN.
pub fn count_target_ports(report: &[u8]) -> Option<usize> {
    let (mut rest, mut count) = (report.get(4..)?.get(..field(report, 0, 4).ok()? as usize)?, 0);
    while !rest.is_empty() {
        let ports = usize::from(*rest.get(7)?);
        rest = rest.get(8 + 4 * ports..)?;
        count += ports;
    }
    Some(count)
}

#[test]
fn ports_are_counted_across_alua_groups_and_never_in_a_report_that_is_cut_short() {
    let group = |ports: u8| [vec![0; 7], vec![ports], vec![1; 4 * usize::from(ports)]].concat();
    for (groups, count) in [(&[1][..], 1), (&[0, 1], 1), (&[2], 2), (&[1, 0, 1], 2), (&[], 0)] {
        let body: Vec<u8> = groups.iter().copied().flat_map(group).collect();
        let report = [&(body.len() as u32).to_be_bytes()[..], &body].concat();
        assert_eq!(count_target_ports(&report), Some(count));
        (0..report.len()).for_each(|len| assert_eq!(count_target_ports(&report[..len]), None));
    }
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..100_000 {
        let mut report: Vec<_> = (0..rng.usize(4..60)).map(|_| rng.u8(..3)).collect();
        report[..4].copy_from_slice(&rng.u32(..64).to_be_bytes());
        assert!(count_target_ports(&report).is_none_or(|ports| 4 * ports < report.len()));
    }
}
