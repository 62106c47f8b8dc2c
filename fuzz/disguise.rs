//! Gets fuzzed bytes past the magic numbers and checksums, which a fuzzer cannot guess.

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::segment::{NoSummary, Summary};
use tandem_log::{DiskId, Epoch, Geometry, Sector, Seq, Span};

const SECTOR: usize = 512;

/// The smallest segments that the format allows.
pub const GEOMETRY: Geometry = Geometry::new(512, 64 << 10, 1);

/// The disk of [`sample`].
pub const DISK: DiskId = DiskId(1);

/// A true run of records, one of each kind.
pub fn sample() -> Vec<Record> {
    let record = |(seq, kind, data): (u64, Kind, &[u8])| {
        let meta = RecordMeta::new(Seq(seq), kind, Sector(8)..Sector(9), GEOMETRY.sector_bytes);
        Record::new(Header { disk: DISK, epoch: Epoch(1), committed: Seq(0), meta }, data)
    };
    [(0, Kind::Zero, &[][..]), (1, Kind::Invalidate, &[]), (2, Kind::Data, &[7; SECTOR])]
        .map(record)
        .into()
}

/// `truth` with the bits of `input` flipped, and lengthened if `input` is longer.
pub fn distort(truth: &[u8], input: &[u8]) -> Vec<u8> {
    let mut bytes = truth.to_vec();
    bytes.resize(truth.len().max(input.len()), 0);
    bytes.iter_mut().zip(input).for_each(|(byte, flip)| *byte ^= flip);
    bytes
}

/// Ends `bytes` with the checksum of the rest, as summaries and superblocks do.
pub fn trailer(bytes: &mut [u8]) {
    if let Some((checked, sum)) = bytes.split_last_chunk_mut() {
        *sum = crc_fast::crc32_iscsi(checked).to_le_bytes();
    }
}

/// Seals whatever looks like a record at the start of a sector.
pub fn records(bytes: &mut [u8]) {
    for at in (0..bytes.len()).step_by(SECTOR).rev() {
        let Ok(header) = Header::peek(&bytes[at..]) else { continue };
        if let Some(record) = bytes[at..].get_mut(..header.meta.seqs.bytes() as usize) {
            tandem_log::record::write_checksums(record);
        }
    }
}

/// Seals whatever looks like a summary at the end of `segment`.
pub fn summary(segment: &mut [u8]) {
    const TRAILER_BYTES: usize = 32;
    let tail = &segment[segment.len().saturating_sub(TRAILER_BYTES)..];
    if let Err(NoSummary::Longer(size)) = Summary::decode(tail, &GEOMETRY)
        && let Some(start) = segment.len().checked_sub(size as usize)
    {
        trailer(&mut segment[start..]);
    }
}

/// Seals the records in a message, which start wherever its other fields end.
pub fn framed_record(message: &mut [u8]) {
    if let Some(start) = (0..message.len().min(64)).find(|at| Header::peek(&message[*at..]).is_ok())
    {
        records(&mut message[start..]);
    }
}

/// A true entry of [`DISK`], without its braces.
pub const ENTRY_FIELDS: &str = r#""spec":{"id":1,"name":"d",
"size_bytes":2097152,"copies":2,"policy":"write-back","volume":{"uri":"","identity":"test",
"journal_bytes":67108864},"write_limit":5000,"weight":2},"attachment":{"host":"ha","generation":1},
"migration":{"host":"hb","generation":2},"last_generation":2,"epoch":2,"taker":"ha",
"owner":{"host":"ha","epoch":2},"write_set":[{"host":"ha","incarnation":1,"flash":1},
{"host":"hb","incarnation":2,"flash":2}],"owner_is_flashless":false,"holders":[{"host":"ha","flash":1}],
"watermark":0,"committed":2080,"voids":[{"start":8,"end":16}],"journal_head":0,
"stamp":{"epoch":2,"count":3},"checkpoint":{"id":1,"position":2080,"size_bytes":2097152,"host":"ha",
"obeyed_in":2,"seconds_left":21600,"broken":null,"released":false,"job":"nightly"},
"log":{"opened":2,"changes":2,"when_open":1},"era":0"#;

/// Flipped bits alone could not make a number longer.
#[derive(Arbitrary, Debug)]
pub enum Edit {
    Number { which: u8, log: u8, off: i8 },
    Text { at: u16, len: u8, with: Vec<u8> },
}

/// `truth` with these edits, after which it need not be JSON.
pub fn edit_json(truth: &str, edits: &[Edit]) -> Vec<u8> {
    let mut json = truth.as_bytes().to_vec();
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
    json
}

/// Mostly small, or a value at which arithmetic goes wrong.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Word {
    Small(u8),
    Sectors(u8),
    Pair(u8, u16),
    NearPowerOfTwo(u8, i8),
    Any(u64),
}

impl Word {
    pub fn get(self) -> u64 {
        match self {
            Self::Small(value) => value.into(),
            Self::Sectors(count) => u64::from(count) * 512,
            Self::Pair(low, high) => u64::from(low) | u64::from(high) << 32,
            Self::NearPowerOfTwo(log, off) => (1u64 << (log % 64)).wrapping_add_signed(off.into()),
            Self::Any(value) => value,
        }
    }
}
