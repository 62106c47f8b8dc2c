//! Records: alone, in runs and in excerpts.
#![no_main]

use bytes::Bytes;
use tandem_log::excerpt::Excerpt;
use tandem_log::record::{Header, Kind, Record};
use tandem_log::{SECTOR_BYTES, Span};

/// An excerpt of any sectors says what the whole record does, and survives the trip to a peer.
fn read_an_excerpt(bytes: &Bytes, input: &[u8]) {
    let (Ok(header), [.., skip, sectors]) = (Header::peek(bytes), input) else { return };
    let start = header.meta.range.start + u64::from(skip % 72);
    let part = start..start + u64::from(sectors % 72);
    let bytes_at = |at: std::ops::Range<u64>| {
        (at.end <= bytes.len() as u64).then(|| bytes.slice(at.start as usize..at.end as usize))
    };
    let excerpt = Excerpt::assemble(&part, bytes_at).ok();
    let data = excerpt.clone().map(Excerpt::into_data);
    if let Ok(record) = Record::parse(bytes) {
        assert_eq!(data, record.data(&part));
    }
    if let Some(encoded) = excerpt.map(|it| it.encode()) {
        assert_eq!(Excerpt::decode(&encoded, &part).ok().map(Excerpt::into_data), data);
    }
    let cut = bytes.len().min(usize::from(*sectors) * SECTOR_BYTES as usize);
    let _ = Excerpt::decode(&bytes.slice(..cut), &part);
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut bytes = tandem_fuzz::distort(&Record::join(&tandem_fuzz::sample()), input);
    tandem_fuzz::records(&mut bytes);
    let bytes = Bytes::from(bytes);
    read_an_excerpt(&bytes, input);
    let Ok(first) = Record::parse(&bytes) else { return };
    let run = Record::parse_run(first.header().disk, &bytes);
    assert!(bytes.starts_with(&Record::join(&run)));
    for record in run {
        let meta = record.meta();
        let data = record.data(&meta.range).unwrap_or_default();
        assert_eq!(data.len() as u64, if meta.kind == Kind::Data { meta.range.bytes() } else { 0 });
        let again = Record::new(record.header().clone(), &data);
        assert_eq!(Record::parse(&again.bytes()).unwrap().header(), record.header());
    }
});
