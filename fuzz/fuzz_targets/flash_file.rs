//! A whole flash file, as `tandem inspect` reads it: the superblock, then a segment.
#![no_main]

use std::os::unix::fs::FileExt;

use tandem_log::Geometry;
use tandem_log::record::Record;
use tandem_runtime::inspect::Inspection;

const SUPERBLOCK_BYTES: usize = 512;
const FIRST_SEGMENT: u64 = 64 << 10;
const FILE_BYTES: u64 = 256 << 10;

/// Version 1, with one segment.
fn superblock() -> Vec<u8> {
    let Geometry { sector_bytes, segment_bytes, .. } = tandem_fuzz::GEOMETRY;
    let words = [1 << 32 | 1, 7, FILE_BYTES, sector_bytes, segment_bytes].map(u64::to_le_bytes);
    let mut bytes = [b"TANDEMFL", words.as_flattened(), b"h1"].concat();
    bytes.resize(SUPERBLOCK_BYTES, 0);
    bytes
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let truth = [superblock(), Record::join(&tandem_fuzz::sample()).into()].concat();
    let mut bytes = tandem_fuzz::distort(&truth, input);
    let (superblock, segment) = bytes.split_at_mut(SUPERBLOCK_BYTES);
    tandem_fuzz::trailer(superblock);
    tandem_fuzz::summary(segment);
    tandem_fuzz::records(segment);

    let flash = tempfile::NamedTempFile::new().unwrap();
    let file = flash.as_file();
    file.set_len(FILE_BYTES).unwrap();
    file.write_all_at(superblock, 0).unwrap();
    // Records are read from a segment's start, and its summary from its end.
    file.write_all_at(segment, FIRST_SEGMENT).unwrap();
    let end = FIRST_SEGMENT + tandem_fuzz::GEOMETRY.segment_bytes;
    file.write_all_at(segment, end - segment.len() as u64).unwrap();
    let _ = Inspection::of(flash.path(), |_, _| Ok(()));
});
