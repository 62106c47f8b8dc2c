//! All that an NBD client can send: options, and then requests.
#![no_main]

use tandem_frontend::nbd::{Command, Handshake, Request, Step};
use tandem_log::DiskId;
use tandem_protocol::{Export, Extent, Generation, JobName, MAX_REQUEST_BYTES};

const SIZE_BYTES: u64 = 1 << 32;

fn negotiate(mut input: &[u8]) {
    // A checkpoint's export also takes the options for metadata contexts.
    let export = Export::new(DiskId(1), "d".into(), SIZE_BYTES, Generation(u64::MAX));
    let export = Export { since: JobName::new("monday"), ..export };
    let (mut handshake, mut reply) = (Handshake::default(), Vec::new());
    while let Ok(Some((used, Step::Negotiate))) = handshake.step(input, &export, &mut reply) {
        input = &input[used..];
    }
}

fn transmit(input: &[u8]) {
    let Ok(Some(request)) = Request::decode(input, SIZE_BYTES) else { return };
    let (offset, len, most) = match request.command {
        Ok(Command::Read { offset, len }) => (offset, len, MAX_REQUEST_BYTES),
        Ok(Command::Write { offset }) => (offset, request.payload_bytes as u64, MAX_REQUEST_BYTES),
        Ok(Command::Zero { offset, len, .. }) => (offset, len, SIZE_BYTES),
        Ok(Command::BlockStatus { offset, len, .. }) => (offset, len, SIZE_BYTES),
        _ => return,
    };
    assert!(offset % 512 == 0 && len % 512 == 0 && len <= most && offset + len <= SIZE_BYTES);
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    negotiate(input);
    transmit(input);
    // What an export passes on to its client may have come from another host.
    let extents = Extent::decode(&mut &input[..], SIZE_BYTES).unwrap_or_default();
    assert!(extents.iter().map(|it| it.bytes).sum::<u64>() <= SIZE_BYTES);
});
