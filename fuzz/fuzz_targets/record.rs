//! Records, alone and in runs.
#![no_main]

use bytes::Bytes;
use tandem_log::Span;
use tandem_log::record::{Kind, Record};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut bytes = tandem_fuzz::distort(&Record::join(&tandem_fuzz::sample()), input);
    tandem_fuzz::records(&mut bytes);
    let bytes = Bytes::from(bytes);
    let Ok(first) = Record::parse(&bytes) else { return };
    let run = Record::parse_run(first.header().disk, &bytes);
    assert!(bytes.starts_with(&Record::join(&run)));
    for record in run {
        let meta = record.meta();
        let data = record.data(&meta.range).unwrap_or_default();
        assert_eq!(data.len() as u64, if meta.kind == Kind::Data { meta.range.bytes() } else { 0 });
        let again = Record::new(record.header().clone(), &data);
        assert_eq!(Record::parse(again.bytes()).unwrap().header(), record.header());
    }
});
