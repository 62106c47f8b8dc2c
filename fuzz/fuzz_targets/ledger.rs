//! A ledger whose frames have the right checksums, and anything else in them, in any place and order.
#![no_main]

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use tandem_fuzz::{Edit, GEOMETRY};
use tandem_log::{FlashId, checksum};
use tandem_protocol::recovery::HostLedger;
use tandem_protocol::{Identity, Incarnation};

const FLASH: FlashId = FlashId(1);
const REGION_BYTES: usize = 16 << 10;

#[derive(Arbitrary, Debug)]
enum Record {
    Disk,
    DiskWithPassword,
    Freeze,
    Departures,
    Certified,
}

#[derive(Arbitrary, Debug)]
struct Frame {
    sector: u8,
    cluster: u8,
    /// It may be negative, which is near the end of the range.
    serial: i8,
    is_snapshot: bool,
    records: Vec<(Record, Vec<Edit>)>,
    /// Laid over the frame before its checksum is taken.
    flips: Vec<u8>,
}

fn disk() -> String {
    format!(r#"{{"revision":5,"owned":2,"entry":{{{}}}}}"#, tandem_fuzz::ENTRY_FIELDS)
}

impl Frame {
    fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        for (record, edits) in &self.records {
            let truth = match record {
                Record::Disk => disk(),
                Record::DiskWithPassword => disk().replace(
                    r#""uri":"""#,
                    r#""uri":"iscsi://u%{encrypted}ppppppppppppppppppppppp@san/iqn.x/1""#,
                ),
                Record::Freeze => r#"{"frozen_until":1}"#.into(),
                Record::Departures => r#"{"former_clusters":[3]}"#.into(),
                Record::Certified => r#"{"authority":4}"#.into(),
            };
            let json = tandem_fuzz::edit_json(&truth, edits);
            body.extend((json.len() as u32).to_le_bytes().into_iter().chain(json));
        }
        let ids = [FLASH.0, self.cluster.into(), self.serial as u64].map(u64::to_le_bytes);
        let sizes = [self.is_snapshot.into(), body.len() as u32].map(u32::to_le_bytes);
        let checked = [ids.as_flattened(), sizes.as_flattened(), &body].concat();
        let checked = tandem_fuzz::distort(&checked, &self.flips);
        [&b"TDL1"[..], &checksum(&checked).to_le_bytes(), &checked].concat()
    }
}

libfuzzer_sys::fuzz_target!(|input: (Vec<Frame>, u8)| {
    let (frames, bad_sectors) = input;
    let mut region = vec![0; REGION_BYTES];
    for frame in frames {
        let place = &mut region[usize::from(frame.sector) * 512 % REGION_BYTES..];
        place.iter_mut().zip(frame.encode()).for_each(|(old, new)| *old = new);
    }
    let me = Identity { host: "ha".parse().unwrap(), incarnation: Incarnation(1), flash: FLASH };
    let id = tandem_log::DriveId(FLASH.0);
    let drive = tandem_protocol::DriveConfig {
        id,
        geometry: GEOMETRY,
        is_marked: true,
        physical_bytes: 512,
    };
    let drive = tandem_protocol::DriveLedger::read(FLASH, drive, &region, bad_sectors.into());
    let ledger = HostLedger::from_drives(me, GEOMETRY, &[drive]);
    let _ = (ledger.bound_to(), ledger.last_cluster(), ledger.position());
    for (record, next) in ledger.records.iter().zip(ledger.records.iter().rev()) {
        let _ = (record.is_followed_by(&next.entry, next.revision), record.entry.concerns(me.host));
    }
});
