//! A frame of the array journal.
#![no_main]

use bytes::Bytes;
use tandem_fuzz::DISK;
use tandem_log::frame;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut bytes = tandem_fuzz::distort(&frame::encode(0, &tandem_fuzz::sample()), input);
    tandem_fuzz::records(&mut bytes);
    if let Some(records) = frame::decode(DISK, 0, &bytes.into()) {
        let again: Bytes = frame::encode(0, &records);
        assert_eq!(frame::decode(DISK, 0, &again).map(|it| it.len()), Some(records.len()));
    }
});
