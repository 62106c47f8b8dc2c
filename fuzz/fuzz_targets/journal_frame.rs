//! A frame of the array journal, and the slots of its superblock, whose place may have been a guest's.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::arbitrary::{self, Arbitrary, Unstructured};
use tandem_fuzz::DISK;
use tandem_log::{Epoch, checksum, frame};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{DiskSpec, Entry};

const SLOT_BYTES: usize = JournalSuperblock::BYTES as usize / 2;
const SLOT: &str = r#"{"volume_stamp":{"epoch":2,"count":4},"spec":{"id":1,"name":"d",
"size_bytes":2097152,"copies":2,"policy":"write-back","volume":{"uri":"","identity":"test",
"journal_bytes":67108864},"write_limit":5000,"weight":2},"attachment":{"host":"ha","generation":1},
"migration":{"host":"hb","generation":2},"last_generation":2,"epoch":2,"taker":"ha",
"owner":{"host":"ha","epoch":2},"write_set":[{"host":"ha","incarnation":1,"flash":1},
{"host":"hb","incarnation":2,"flash":2}],"owner_is_flashless":false,"holders":[{"host":"ha","flash":1}],
"watermark":0,"committed":2080,"voids":[{"start":8,"end":16}],"journal_head":0,
"stamp":{"epoch":2,"count":3},"checkpoint":{"id":1,"position":2080,"size_bytes":2097152,"host":"ha",
"obeyed_in":2,"seconds_left":21600,"broken":null,"released":false,"job":"nightly"},
"log":{"opened":2,"changes":2,"opened_at":1},"era":0}"#;

/// Flipped bits alone could not make a number longer.
#[derive(Arbitrary)]
enum Edit {
    Number { which: u8, log: u8, off: i8 },
    Text { at: u16, len: u8, with: Vec<u8> },
}

fn slot(edits: &[Edit], is_torn: bool) -> Vec<u8> {
    let mut json = SLOT.as_bytes().to_vec();
    for edit in edits {
        let (place, with) = match edit {
            Edit::Number { which, log, off } => {
                let starts = |at: &usize| json[at - 1] == b':' && json[*at].is_ascii_digit();
                let Some(at) = (1..json.len()).filter(starts).nth((*which).into()) else {
                    continue;
                };
                let len = json[at..].iter().take_while(|it| it.is_ascii_digit()).count();
                let number = (1u64 << (log % 64)).wrapping_add_signed((*off).into());
                (at..at + len, number.to_string().into_bytes())
            }
            Edit::Text { at, len, with } => {
                let at = usize::from(*at) % (json.len() + 1);
                (at..json.len().min(at + usize::from(*len)), with.clone())
            }
        };
        json.splice(place, with);
    }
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
    let mut bytes = tandem_fuzz::distort(&frame::encode(0, &tandem_fuzz::sample()), input);
    tandem_fuzz::records(&mut bytes);
    if let Some(records) = frame::decode(DISK, 0, &bytes.into()) {
        let again: Bytes = frame::encode(0, &records);
        assert_eq!(frame::decode(DISK, 0, &again).map(|it| it.len()), Some(records.len()));
    }
});
