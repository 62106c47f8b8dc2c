//! No header of a backup's image makes its reader panic, and an extension that was added is read back.
#![no_main]

#[path = "../../crates/tandem/src/backup/header.rs"]
mod header;

libfuzzer_sys::fuzz_target!(|input: (&[u8], &[u8])| {
    let (data, cluster) = input;
    header::extension_in(cluster);
    if let Some(extended) = header::with_extension(cluster.to_vec(), data) {
        assert_eq!(extended.len(), cluster.len());
        assert_eq!(header::extension_in(&extended), Some(Some(data)));
    }
});
