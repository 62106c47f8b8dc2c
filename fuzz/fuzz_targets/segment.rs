//! A segment's summary, and the scan that stands in for a missing one.
#![no_main]

use bytes::Bytes;
use tandem_fuzz::GEOMETRY;
use tandem_log::record::{Header, Record, RecordMeta};
use tandem_log::segment::Summary;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut bytes = input.to_vec();
    tandem_fuzz::summary(&mut bytes);
    if let Ok(summary) = Summary::decode(&bytes, &GEOMETRY) {
        // These go into the index, which trusts them.
        assert!(summary.metas(&GEOMETRY).iter().all(RecordMeta::is_sound));
        assert_eq!(Summary::decode(&summary.encode(&GEOMETRY), &GEOMETRY), Ok(summary));
    }

    let mut bytes = tandem_fuzz::distort(&Record::join(&tandem_fuzz::sample()), input);
    tandem_fuzz::records(&mut bytes);
    let Ok(first) = Header::peek(&bytes) else { return };
    let mut scanned = Summary::new(first.disk);
    scanned.scan(&Bytes::from(bytes), 0, usize::MAX);
    assert!(scanned.metas(&GEOMETRY).iter().all(RecordMeta::is_sound));
    assert_eq!(Summary::decode(&scanned.encode(&GEOMETRY), &GEOMETRY), Ok(scanned));
});
