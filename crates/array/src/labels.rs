//! How far the partition table, file system or LVM label at the start of a volume says that it reaches.
//!
//! Free space in a file system can be all zeros, so reading the journal's place does not show that nobody
//! counts on it. Each function here reads one format, and returns `None` if the bytes are not of that format.

/// How much of a volume's start is examined. Every label that is known here lies within it.
pub(crate) const HEAD_BYTES: u64 = 1 << 20;

/// What the start of a volume holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The format, in words that can follow "holds".
    pub kind: &'static str,
    /// The size of the smallest disk that has room for it.
    pub end: u64,
}

type Reader = fn(&[u8]) -> Option<u64>;

const FORMATS: [(&str, Reader); 10] = [
    ("a GUID partition table", gpt),
    ("an MBR partition table", mbr),
    ("an LVM physical volume", lvm),
    ("an ext2, ext3 or ext4 file system", ext),
    ("an XFS file system", xfs),
    ("a Btrfs file system", btrfs),
    ("an NTFS file system", ntfs),
    ("an exFAT file system", exfat),
    ("a FAT file system", fat),
    ("a swap area", swap),
];

impl Label {
    /// The label in `head` that reaches furthest. A volume that was formatted twice can have several.
    pub(crate) fn find(head: &[u8]) -> Option<Self> {
        let labels = FORMATS.iter().filter_map(|&(kind, end)| Some(Self { kind, end: end(head)? }));
        labels.max_by_key(|label| label.end)
    }
}

fn expect(bytes: &[u8], at: usize, magic: &[u8]) -> Option<()> {
    bytes.get(at..)?.starts_with(magic).then_some(())
}

fn big_endian(bytes: &[u8], at: usize, len: usize) -> Option<u64> {
    Some(bytes.get(at..at + len)?.iter().fold(0, |number, byte| number << 8 | u64::from(*byte)))
}

fn little_endian(bytes: &[u8], at: usize, len: usize) -> Option<u64> {
    Some(big_endian(bytes, at, len)?.swap_bytes() >> (64 - 8 * len))
}

/// The header names the sector of its backup, which is the disk's last.
fn gpt(head: &[u8]) -> Option<u64> {
    let sector = [512, 4096].into_iter().find(|at| expect(head, *at, b"EFI PART").is_some())?;
    Some(little_endian(head, sector + 32, 8)?.saturating_add(1).saturating_mul(sector as u64))
}

fn mbr(head: &[u8]) -> Option<u64> {
    const UNUSED: u8 = 0;
    /// It stands for a GUID partition table, and may claim 2 TiB of any disk.
    const PROTECTIVE: u8 = 0xee;
    expect(head, 510, &[0x55, 0xaa])?;
    let partitions = head[446..510].chunks(16);
    // A file system's boot sector has the same signature, and code in the place of the table.
    partitions.clone().all(|it| matches!(it[0], 0 | 0x80)).then_some(())?;
    let ends = partitions.filter(|it| !matches!(it[4], UNUSED | PROTECTIVE));
    ends.filter_map(|it| Some((little_endian(it, 8, 4)? + little_endian(it, 12, 4)?) * 512)).max()
}

/// The label is in one of the first four sectors, and points to a header with a UUID and then the size.
fn lvm(head: &[u8]) -> Option<u64> {
    let label = head.chunks(512).take(4).find(|sector| sector.starts_with(b"LABELONE"))?;
    expect(label, 24, b"LVM2 001")?;
    little_endian(label, little_endian(label, 20, 4)? as usize + 32, 8)
}

fn ext(head: &[u8]) -> Option<u64> {
    const HAS_64_BITS: u64 = 0x80;
    let superblock = head.get(1024..)?;
    expect(superblock, 0x38, &[0x53, 0xef])?;
    let block_shift = little_endian(superblock, 0x18, 4).filter(|shift| *shift <= 6)?;
    let is_wide = little_endian(superblock, 0x60, 4)? & HAS_64_BITS != 0;
    let high = if is_wide { little_endian(superblock, 0x150, 4)? } else { 0 };
    Some((high << 32 | little_endian(superblock, 4, 4)?).saturating_mul(1024 << block_shift))
}

fn xfs(head: &[u8]) -> Option<u64> {
    expect(head, 0, b"XFSB")?;
    Some(big_endian(head, 8, 8)?.saturating_mul(big_endian(head, 4, 4)?))
}

/// This is the size of the one device, where the file system may have several.
fn btrfs(head: &[u8]) -> Option<u64> {
    let superblock = head.get(64 << 10..)?;
    expect(superblock, 0x40, b"_BHRfS_M")?;
    little_endian(superblock, 0xd1, 8)
}

/// A copy of the boot sector follows the sectors that it counts.
fn ntfs(head: &[u8]) -> Option<u64> {
    expect(head, 3, b"NTFS    ")?;
    let sectors = little_endian(head, 0x28, 8)?.saturating_add(1);
    Some(sectors.saturating_mul(little_endian(head, 11, 2)?))
}

fn exfat(head: &[u8]) -> Option<u64> {
    expect(head, 3, b"EXFAT   ")?;
    let sector_shift = little_endian(head, 108, 1).filter(|shift| *shift <= 12)?;
    Some(little_endian(head, 72, 8)?.saturating_mul(1 << sector_shift))
}

fn fat(head: &[u8]) -> Option<u64> {
    expect(head, 0x36, b"FAT1").or(expect(head, 0x52, b"FAT32"))?;
    let sectors = little_endian(head, 19, 2).filter(|it| *it > 0).or(little_endian(head, 32, 4))?;
    Some(sectors * little_endian(head, 11, 2)?)
}

/// The signature ends the first page, and so shows the guest's page size.
fn swap(head: &[u8]) -> Option<u64> {
    let mut page_sizes = (12..=16).map(|shift| 1 << shift);
    let page = page_sizes.find(|page| expect(head, page - 10, b"SWAPSPACE2").is_some())?;
    Some((little_endian(head, 1028, 4)? + 1) * page as u64)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::process::Command;

    use super::*;

    const SIZE: u64 = 320 << 20;

    #[test]
    fn each_format_ends_where_the_volume_did_on_which_its_own_tool_made_it() {
        for (kind, command) in [
            ("GUID", r#"echo 'label: gpt' | sfdisk "$0""#),
            ("MBR", r#"printf ',8M\n,\n' | sfdisk "$0""#),
            ("ext2", r#"mkfs.ext2 "$0""#),
            ("ext4", r#"mkfs.ext4 -b 4096 -O 64bit "$0""#),
            ("XFS", r#"mkfs.xfs "$0""#),
            ("Btrfs", r#"mkfs.btrfs "$0""#),
            ("NTFS", r#"mkntfs --force --fast "$0""#),
            ("exFAT", r#"mkfs.exfat "$0""#),
            ("a FAT", r#"mkfs.fat -a -F 16 "$0""#),
            ("a FAT", r#"mkfs.fat -a -F 32 "$0""#),
            ("swap", r#"mkswap "$0""#),
        ] {
            let volume = tempfile::NamedTempFile::new().unwrap();
            volume.as_file().set_len(SIZE).unwrap();
            let script = format!("PATH=$PATH:/usr/sbin:/sbin; {command}");
            let made = Command::new("sh").args(["-c", &script]).arg(volume.path()).output();
            assert!(made.as_ref().is_ok_and(|it| it.status.success()), "{command}: {made:?}");
            let mut head = vec![0; HEAD_BYTES as usize];
            volume.as_file().read_exact_at(&mut head, 0).unwrap();
            let label = Label::find(&head).expect(command);
            assert!(label.kind.contains(kind) && label.end == SIZE, "{command}: {label:?}");
        }
    }

    /// `pvcreate` takes only block devices, so this has the fields of a label that it wrote.
    #[test]
    fn an_lvm_label_gives_the_size_of_its_device() {
        let label = [
            &b"LABELONE\x01\0\0\0\0\0\0\0\0\0\0\0\x20\0\0\0LVM2 001"[..],
            &[b'u'; 32],
            &SIZE.to_le_bytes(),
        ];
        let head = [&[0; 512][..], &label.concat()].concat();
        assert_eq!(Label::find(&head), Some(Label { kind: "an LVM physical volume", end: SIZE }));
    }

    #[test]
    fn a_label_that_is_cut_short_or_absurd_causes_no_panic() {
        let mut head = vec![0xff; 68 << 10];
        assert_eq!(Label::find(&head), None);
        let magics: [(usize, &[u8]); 7] = [
            (3, b"NTFS    "),
            (0x52, b"FAT32"),
            (510, &[0x55, 0xaa]),
            (512, b"EFI PART"),
            (1024, b"LABELONE"),
            (1048, b"LVM2 001"),
            (4086, b"SWAPSPACE2"),
        ];
        for (at, magic) in magics {
            head[at..][..magic.len()].copy_from_slice(magic);
        }
        let ends = (0..head.len()).step_by(7).filter_map(|len| Label::find(&head[..len]));
        assert_eq!(ends.map(|label| label.end).max(), Some(u64::MAX));
    }
}
