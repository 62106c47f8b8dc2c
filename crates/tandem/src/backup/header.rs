//! Tandem's extension of a qcow2 header. QEMU keeps an extension that it does not know.

const TYPE: [u8; 4] = *b"TDB1";
/// Where a header of version 3 has the offset of its backing file's name, and its own length.
const BACKING_OFFSET_AT: usize = 8;
const LENGTH_AT: usize = 100;

fn number_at(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
}

/// Adds the extension to an image's first cluster, unless that has no room or is of an unknown form. It goes
/// first, so its type is in the sector that no readable image can have lost.
pub fn with_extension(mut cluster: Vec<u8>, data: &[u8]) -> Option<Vec<u8>> {
    let mut extension = [&TYPE[..], &(data.len() as u32).to_be_bytes(), data].concat();
    extension.resize(extension.len().next_multiple_of(8), 0);
    let len = cluster.len();
    let at = number_at(&cluster, LENGTH_AT).filter(|it| (LENGTH_AT + 4..len).contains(it))?;
    let backing = cluster[BACKING_OFFSET_AT..].first_chunk_mut()?;
    if *backing != [0; 8] {
        *backing = u64::from_be_bytes(*backing).checked_add(extension.len() as u64)?.to_be_bytes();
    }
    let fits = at + extension.len() <= len;
    cluster.splice(at..at, extension);
    (fits && cluster.split_off(len).iter().all(|it| *it == 0)).then_some(cluster)
}

/// The extension's data, if there is one. Returns `None` if the list of extensions leaves the cluster.
pub fn extension_in(cluster: &[u8]) -> Option<Option<&[u8]>> {
    let mut rest = cluster.get(number_at(cluster, LENGTH_AT)?..)?;
    // It is no longer the first once QEMU has rewritten the header.
    while number_at(rest, 0)? != 0 {
        let len = number_at(rest, 4)?;
        if rest.starts_with(&TYPE) {
            return rest.get(8..8 + len).map(Some);
        }
        rest = rest.get(8 + len.next_multiple_of(8)..)?;
    }
    Some(None)
}
