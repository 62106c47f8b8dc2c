//! A LUN's own identity: its WWID, from the Device Identification page (VPD 83h).

use tandem_protocol::VolumeId;

use super::{Command, Fault, Nexus, field};

/// The kinds of designator that are unique worldwide, best first: each one's type and its prefix.
const KINDS: [(u8, &str); 5] = [(3, "naa"), (2, "eui"), (0xa, "uuid"), (8, "name"), (1, "t10")];
/// The bits that say what a designator names. They are zero for the LUN, and not for a port.
const ASSOCIATION: u8 = 0x30;

/// The LUN's best designator.
pub(crate) async fn read(nexus: &impl Nexus) -> Result<VolumeId, Fault> {
    best(read_all(nexus).await?)
}

/// The same, for a LUN that need not have one.
pub(crate) async fn read_if_any(nexus: &impl Nexus) -> Result<Option<VolumeId>, Fault> {
    Ok(read_all(nexus).await?.into_iter().next())
}

/// Any designator will do, since new firmware may add a better one.
pub(crate) async fn check(nexus: &impl Nexus, expected: Option<&VolumeId>) -> Result<(), Fault> {
    let Some(expected) = expected else { return Ok(()) };
    let all = read_all(nexus).await?;
    if all.contains(expected) {
        return Ok(());
    }
    Err(Fault::WrongLun { expected: expected.clone(), found: best(all)? })
}

async fn read_all(nexus: &impl Nexus) -> Result<Vec<VolumeId>, Fault> {
    match nexus.retry(&Command::device_identification()).await {
        Err(Fault::Unsupported(_)) => Ok(Vec::new()),
        page => designators(&page?),
    }
}

fn best(designators: Vec<VolumeId>) -> Result<VolumeId, Fault> {
    designators.into_iter().next().ok_or_else(|| {
        Fault::Unusable(
            "no LUN with an identity (VPD page 83h) is there: check the LUN's number, and that it \
             is mapped to this initiator"
                .into(),
        )
    })
}

/// The LUN's designators, best first.
fn designators(page: &[u8]) -> Result<Vec<VolumeId>, Fault> {
    // A target may answer for a LUN that is not mapped, and says so in the peripheral qualifier.
    if field(page, 0, 1)? >> 5 != 0 {
        return Ok(Vec::new());
    }
    let mut rest = page.get(4..4 + field(page, 2, 2)? as usize).ok_or(Fault::Short)?;
    let mut found = Vec::new();
    while let [_, flags, _, len, after @ ..] = rest {
        let value;
        (value, rest) = after.split_at_checked(usize::from(*len)).ok_or(Fault::Short)?;
        let rank = KINDS.iter().position(|(kind, _)| *kind == flags & 0xf);
        if let Some(rank) = rank
            && flags & ASSOCIATION == 0
            && value.iter().any(|byte| *byte != 0)
        {
            found.push((rank, value));
        }
    }
    // Of two of a kind, the longer has more to tell LUNs apart by.
    found.sort_by_key(|(rank, value)| (*rank, std::cmp::Reverse(value.len()), *value));
    let name = |(rank, value): (usize, &[u8])| {
        let hex: String = value.iter().map(|byte| format!("{byte:02x}")).collect();
        VolumeId(format!("{}.{hex}", KINDS[rank].1))
    };
    Ok(found.into_iter().map(name).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(qualifier: u8, designators: &[(u8, &[u8])]) -> Vec<u8> {
        let one =
            |(flags, value): &(u8, &[u8])| [&[1, *flags, 0, value.len() as u8], *value].concat();
        let body: Vec<u8> = designators.iter().flat_map(one).collect();
        [&[qualifier << 5, 0x83, 0, body.len() as u8], &body[..]].concat()
    }

    #[test]
    fn the_luns_longest_naa_comes_first_and_a_ports_name_never_counts() {
        let port: (u8, &[u8]) = (0x13, &[0x55; 16]);
        let page = page(0, &[(1, b"AB"), port, (3, &[0x30, 1]), (3, &[0x60, 0, 2]), (0, b"x")]);
        let names: Vec<_> = designators(&page).unwrap().into_iter().map(|it| it.0).collect();
        assert_eq!(names, ["naa.600002", "naa.3001", "t10.4142"]);
    }

    #[test]
    fn a_lun_that_is_not_mapped_has_no_identity() {
        assert_eq!(designators(&page(3, &[(3, &[0x60, 1])])), Ok(Vec::new()));
    }

    #[test]
    fn a_page_that_is_cut_short_is_an_error() {
        let mut page = page(0, &[(3, &[0x60, 1])]);
        (0..page.len()).for_each(|len| assert_eq!(designators(&page[..len]), Err(Fault::Short)));
        page[7] = 200;
        assert_eq!(designators(&page), Err(Fault::Short));
    }
}
