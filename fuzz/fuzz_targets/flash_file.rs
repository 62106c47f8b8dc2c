//! A whole flash file, as `tandem inspect` and a start read it: the superblock, then a segment, and
//! the guards and marks that show an erasure.
#![no_main]

use std::os::unix::fs::FileExt;
use std::time::Duration;

use tandem_log::Geometry;
use tandem_log::record::Record;
use tandem_log::segment::UNUSED_MARK;
use tandem_runtime::inspect::Inspection;
use tandem_runtime::{FlashContents, FlashSettings, examine_flash};

const SUPERBLOCK_BYTES: usize = 512;
const COPY_BYTES: u64 = 4096;
const FIRST_SEGMENT: u64 = 64 << 10;
const FILE_BYTES: u64 = 512 << 10;
/// Four segments are the fewest that have marks.
const GEOMETRY: Geometry = Geometry { segments: 4, ..tandem_fuzz::GEOMETRY };

/// Version 2, with marks.
fn superblock() -> Vec<u8> {
    let Geometry { sector_bytes, segment_bytes, segments, .. } = GEOMETRY;
    let words = [u64::from(segments) << 32 | 2, 7, FILE_BYTES, sector_bytes, segment_bytes];
    let mut bytes = [b"TANDEMFL", words.map(u64::to_le_bytes).as_flattened(), b"h1"].concat();
    bytes.resize(80, 0);
    bytes.push(1);
    bytes.resize(SUPERBLOCK_BYTES, 0);
    bytes
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (erased, flips) = input.split_first().unwrap_or((&0, &[]));
    let truth = [superblock(), Record::join(&tandem_fuzz::sample()).into()].concat();
    let mut bytes = tandem_fuzz::distort(&truth, flips);
    let (superblock, segment) = bytes.split_at_mut(SUPERBLOCK_BYTES);
    tandem_fuzz::trailer(superblock);
    tandem_fuzz::summary(segment);
    tandem_fuzz::records(segment);

    let flash = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
    let file = flash.as_file();
    file.set_len(FILE_BYTES).unwrap();
    let end = FIRST_SEGMENT + GEOMETRY.segment_bytes;
    let parts: [(&[u8], u64); 7] = [
        (superblock, 0),
        (superblock, FIRST_SEGMENT - COPY_BYTES),
        (superblock, FIRST_SEGMENT + GEOMETRY.ledger().end),
        (superblock, FILE_BYTES - COPY_BYTES),
        // Records are read from a segment's start, and its summary from its end.
        (segment, FIRST_SEGMENT),
        (segment, end - segment.len() as u64),
        (&UNUSED_MARK, end),
    ];
    for (bit, (part, offset)) in parts.into_iter().enumerate() {
        if erased >> bit & 1 == 0 {
            file.write_all_at(part, offset).unwrap();
        }
    }

    let inspection = Inspection::of(flash.path(), |_, _| Ok(()));
    let settings = FlashSettings {
        path: flash.path().into(),
        size_bytes: None,
        sector_bytes: GEOMETRY.sector_bytes,
        may_be_in_memory: true,
        latency: Duration::ZERO,
        stand_in: None,
    };
    let found = examine_flash("h1".parse().unwrap(), &settings).ok();
    let is_formatted = matches!(found, Some(FlashContents::Formatted(_)));
    // Every run begins with this input. If a new format refused it, nothing would be tested.
    if input.is_empty() {
        assert!(is_formatted && inspection.unwrap().disks.len() == 1);
    }
    let has_lost = |parts: u8| erased & parts == parts;
    assert!(!is_formatted || !(has_lost(0b0011) || has_lost(0b1100)));
    assert!(!is_formatted || !has_lost(0b111_0000) || flips.iter().any(|flip| *flip != 0));
});
