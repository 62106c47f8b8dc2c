//! A frame of the array journal, and the slots of its superblock, whose place may have been a guest's.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::arbitrary::{Arbitrary, Unstructured};
use tandem_fuzz::{DISK, ENTRY_FIELDS, Edit};
use tandem_log::{Epoch, checksum, frame};
use tandem_protocol::recovery::{JournalSuperblock, is_map_sector};
use tandem_protocol::{DiskSpec, Entry};

const SLOT_BYTES: usize = JournalSuperblock::BYTES as usize / 2;

fn slot(edits: &[Edit], is_torn: bool) -> Vec<u8> {
    let truth = format!(r#"{{"volume_stamp":{{"epoch":2,"count":4}},{ENTRY_FIELDS}}}"#);
    let json = tandem_fuzz::edit_json(&truth, edits);
    let header = [checksum(&json) ^ u32::from(is_torn), json.len() as u32].map(u32::to_le_bytes);
    let mut bytes = [b"TDE1", header.as_flattened(), &json].concat();
    bytes.resize(SLOT_BYTES, 0);
    bytes
}

fn read_the_superblock(input: &[u8]) {
    let spec = r#"{"id":1,"name":"d","size_bytes":2097152,"copies":2,"policy":"write-back",
        "volume":{"uri":"","identity":"test","journal_bytes":67108864},"weight":1}"#;
    let spec: DiskSpec = serde_json::from_str(spec).unwrap();
    let Ok(slots) = <[(Vec<Edit>, bool); 2]>::arbitrary(&mut Unstructured::new(input)) else {
        return;
    };
    let bytes = slots.map(|(edits, is_torn)| slot(&edits, is_torn)).concat();
    let superblock = JournalSuperblock::decode(&bytes);
    // Every run begins with no input. If a new format refused that, nothing would be tested.
    assert!(!input.is_empty() || superblock.entry(&spec).is_some());

    let mut known = Entry::above_fence(spec.clone(), Epoch(1));
    known.rolled_back_to = Some(known.stamp);
    let _ = superblock.check_stamp(&known, known.stamp);
    if let Some(entry) = superblock.entry(&spec) {
        assert!(entry.check().is_ok() && entry.tombstone().check().is_ok());
        let _ = (entry.usable_bytes(), entry.counted_members(), entry.descends_from(&known));
        if entry.spec.has_journal() {
            JournalSuperblock::slots(&entry.spec);
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    read_the_superblock(input);
    assert!(!is_map_sector(input) || input.len() == 512);
    let mut bytes = tandem_fuzz::distort(&frame::encode(0, &tandem_fuzz::sample()), input);
    tandem_fuzz::records(&mut bytes);
    if let Some(records) = frame::decode(DISK, 0, &bytes.into()) {
        let again: Bytes = frame::encode(0, &records);
        assert_eq!(frame::decode(DISK, 0, &again).map(|it| it.len()), Some(records.len()));
    }
});
