//! Frames to and from the test array.
#![no_main]

use tandem_array::wire::{Request, Response, decode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = decode::<Request>(input);
    let _ = decode::<Response>(input);
});
