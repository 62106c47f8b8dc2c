//! Frames to and from a SCSI carrier.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| tandem_array::carrier::messages::try_decoding(input));
