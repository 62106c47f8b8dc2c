//! The ledger's records, and the flash writes that make them durable. It does no I/O itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tandem_log::{ClusterId, DiskId, Epoch, FlashId, Geometry, HostId};

use super::LedgerRecord;
use super::frame::Frame;
use crate::{Doubt, Entry, Era, FlashOp, Stamp};

/// The disks that are in use leave no room for another record.
#[derive(Debug, PartialEq, Eq)]
pub struct LedgerFull;

pub struct Table {
    flash: FlashId,
    geometry: Geometry,
    cluster: Option<ClusterId>,
    former_clusters: Vec<ClusterId>,
    frozen_until: Era,
    rows: BTreeMap<DiskId, Row>,
    used_bytes: u64,
    /// The rows that have changed since the last write began.
    unwritten: BTreeSet<DiskId>,
    serial: u64,
    /// The serial of the last frame that is known to be durable.
    durable_serial: u64,
    /// The half that has the newest durable snapshot.
    half: u64,
    /// Where in that half the next update goes, or `None` if a snapshot must come next.
    tail: Option<u64>,
    /// Where in each half the last snapshot started.
    starts: [u64; 2],
    /// Where the snapshot after a failed one starts.
    retry_at: Option<u64>,
    in_flight: Option<Write>,
}

struct Row {
    latest: Arc<LedgerRecord>,
    encoded: Bytes,
    durable: Option<Arc<LedgerRecord>>,
    /// The serial of the last frame before it changed, which orders evictions.
    changed_at: u64,
    counter: Option<Counted>,
}

#[derive(Clone, Copy)]
struct Counted {
    counter: Stamp,
    /// The serial of the first frame that has it.
    serial: u64,
}

/// A record as it is stored, with the last counter that this host has raised on the disk's volume.
#[derive(Serialize, Deserialize)]
struct WithCounter<R> {
    #[serde(flatten)]
    record: R,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    counter: Option<Stamp>,
}

fn encode_row(record: &LedgerRecord, counted: Option<Counted>) -> Bytes {
    encode(&WithCounter { record, counter: counted.map(|it| it.counter) })
}

struct Write {
    records: Vec<Arc<LedgerRecord>>,
    half: u64,
    end: u64,
}

/// Follows the records in every frame, once a recovery has frozen the ledger.
#[derive(Serialize, Deserialize)]
struct Freeze {
    frozen_until: Era,
}

/// Follows them too, once the host has left a cluster in which it had no record.
#[derive(Serialize, Deserialize)]
struct Departures {
    former_clusters: Vec<ClusterId>,
}

/// How many of those are kept. To forget one only makes a recovery more cautious.
const MOST_FORMER_CLUSTERS: usize = 4;

fn encode(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("every key in an entry is a string").into()
}

impl Table {
    /// Reads the ledger's whole region. Flash that was never written gives an empty table.
    pub fn load(flash: FlashId, geometry: Geometry, region: &[u8]) -> Self {
        let starts = (0..region.len()).step_by(geometry.sector_bytes as usize);
        let frames = starts.filter_map(|at| Some((at, Frame::decode(&region[at..], flash)?)));
        let frames: BTreeMap<_, _> = frames.map(|(at, it)| (it.serial, (at, it))).collect();
        let snapshot = frames.values().rfind(|(_, frame)| frame.is_snapshot);
        let mut table = Self {
            flash,
            geometry,
            cluster: None,
            former_clusters: Vec::new(),
            frozen_until: Era(0),
            durable_serial: 0,
            rows: BTreeMap::new(),
            used_bytes: 0,
            unwritten: BTreeSet::new(),
            serial: frames.keys().last().copied().unwrap_or(0),
            half: snapshot.map_or(1, |(at, _)| u64::from(*at >= region.len() / 2)),
            // Whatever follows the last whole frame may be torn, so nothing is appended to it.
            tail: None,
            starts: [0; 2],
            retry_at: None,
            in_flight: None,
        };
        let mut newest = BTreeMap::new();
        for (_, frame) in frames.range(snapshot.map_or(0, |(_, it)| it.serial)..).map(|it| it.1) {
            table.cluster = frame.cluster;
            for encoded in &frame.records {
                if let Ok(it) = serde_json::from_slice::<WithCounter<LedgerRecord>>(encoded) {
                    newest.insert(it.record.entry.spec.id, (it, encoded, frame.serial));
                } else if let Ok(Freeze { frozen_until }) = serde_json::from_slice(encoded) {
                    table.frozen_until = frozen_until;
                } else if let Ok(Departures { former_clusters }) = serde_json::from_slice(encoded) {
                    table.former_clusters = former_clusters;
                }
            }
        }
        for (disk, (WithCounter { record, counter }, encoded, changed_at)) in newest {
            let (latest, counter) =
                (Arc::new(record), counter.map(|counter| Counted { counter, serial: 0 }));
            table.used_bytes += encoded.len() as u64;
            let (durable, encoded) = (Some(latest.clone()), encoded.clone());
            table.rows.insert(disk, Row { latest, encoded, durable, changed_at, counter });
        }
        table
    }

    /// Both copies of some frames may have been unreadable. So no record is known to be the last
    /// that its host relied on, and new frames must outrank those if they become readable again.
    pub fn allow_for_lost_frames(&mut self) {
        self.serial += 1 << 32;
        for row in self.rows.values_mut() {
            Arc::make_mut(&mut row.latest).owned = Epoch(0);
            row.encoded = encode_row(&row.latest, row.counter);
        }
        self.used_bytes = self.rows.values().map(|row| row.encoded.len() as u64).sum();
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    pub fn set_cluster(&mut self, cluster: ClusterId) {
        let before = self.cluster.replace(cluster);
        if before != Some(cluster) {
            self.tail = None;
        }
        if let Some(left) = before.filter(|before| *before != cluster) {
            // Each cluster counts its own eras.
            self.frozen_until = Era(0);
            self.former_clusters.retain(|it| *it != cluster);
            self.former_clusters.insert(0, left);
            self.former_clusters.truncate(MOST_FORMER_CLUSTERS);
        }
    }

    pub fn former_clusters(&self) -> &[ClusterId] {
        &self.former_clusters
    }

    pub fn frozen_until(&self) -> Era {
        self.frozen_until
    }

    /// Takes a recovery's era, and its doubts about the disks that have a record here. Returns the
    /// serial of the frame that will hold them. An era of zero is no recovery's.
    pub fn record_recovery(
        &mut self,
        era: Era,
        doubts: &[(DiskId, Doubt)],
        in_use: impl Fn(DiskId) -> bool,
    ) -> u64 {
        if era == Era(0) && doubts.is_empty() {
            return 0;
        }
        for (disk, doubt) in doubts {
            if let Some(mut record) = self.latest(*disk).cloned() {
                Arc::make_mut(&mut record).note(doubt);
                // If there is no room for it, the other ledgers have it.
                let _ = self.put(record, &in_use);
            }
        }
        (self.frozen_until, self.tail) = (era.max(self.frozen_until), None);
        self.serial + 1
    }

    /// Whether the frame with this serial is durable, or a later one that includes it.
    pub fn has_written(&self, serial: u64) -> bool {
        self.durable_serial >= serial
    }

    /// The newest record of every disk, durable or not.
    pub fn records(&self) -> impl Iterator<Item = &Arc<LedgerRecord>> {
        self.rows.values().map(|row| &row.latest)
    }

    /// The newest record of a disk that flash may have.
    pub fn latest(&self, disk: DiskId) -> Option<&Arc<LedgerRecord>> {
        Some(&self.rows.get(&disk)?.latest)
    }

    /// The newest record of a disk that flash is known to have.
    pub fn durable(&self, disk: DiskId) -> Option<&Arc<LedgerRecord>> {
        self.rows.get(&disk)?.durable.as_ref()
    }

    fn half_bytes(&self) -> u64 {
        (self.geometry.ledger().end - self.geometry.ledger().start) / 2
    }

    /// Whether the records of these disks take three quarters of the room for new ones.
    pub fn is_crowded_by(&self, disks: impl Iterator<Item = DiskId>) -> bool {
        let bytes =
            disks.filter_map(|disk| self.rows.get(&disk)).map(|row| row.encoded.len() as u64);
        bytes.sum::<u64>() >= self.half_bytes() / 16 * 3
    }

    /// Whether the records of `owner`'s disks, counted once for each holder, take half of the room for
    /// new ones. Among hosts that are alike, that is about what each must keep for the others.
    pub fn is_spread_far_enough(&self, owner: HostId) -> bool {
        let own = self.rows.values().filter(|row| row.latest.entry.taker == Some(owner));
        let bytes = own.map(|row| (row.encoded.len() * row.latest.entry.holders.len()) as u64);
        bytes.sum::<u64>() >= self.half_bytes() / 16 * 2
    }

    /// Replaces a disk's record, evicting those of disks that are not `in_use` if need be.
    pub fn put(
        &mut self,
        mut record: Arc<LedgerRecord>,
        in_use: impl Fn(DiskId) -> bool,
    ) -> Result<(), LedgerFull> {
        let disk = record.entry.spec.id;
        let old_doubt = self.latest(disk).and_then(|it| it.doubt.as_deref());
        if let Some(doubt) =
            old_doubt.filter(|it| record.doubt.is_none() && !it.is_ended_by(&record.entry))
        {
            Arc::make_mut(&mut record).note(doubt);
        }
        let counter = self.rows.get(&disk).and_then(|row| row.counter);
        let encoded = encode_row(&record, counter);
        let old_bytes = self.rows.get(&disk).map_or(0, |row| row.encoded.len() as u64);
        // A half has room for three copies of a snapshot, so that one bad sector cannot spoil every
        // place for it. Disks that are here already may grow further than new ones are let in, since
        // their records are freed only through this ledger.
        let limit = self.half_bytes() / 16 * if old_bytes == 0 { 4 } else { 5 };
        let needed = |table: &Self| table.used_bytes - old_bytes + encoded.len() as u64;
        if needed(self) > limit {
            // An eviction costs a snapshot, so it makes room for more than one record if tombstones can.
            while needed(self) > limit - limit / 8
                && self
                    .evict(|other, entry| other != disk && entry.removed && !in_use(other))
                    .is_ok()
            {}
        }
        while needed(self) > limit {
            self.evict(|other, _| other != disk && !in_use(other))?;
        }
        self.used_bytes = self.used_bytes - old_bytes + encoded.len() as u64;
        let durable = self.rows.remove(&disk).and_then(|row| row.durable);
        let row = Row { latest: record, encoded, durable, changed_at: self.serial, counter };
        self.rows.insert(disk, row);
        self.unwritten.insert(disk);
        Ok(())
    }

    pub fn counter(&self, disk: DiskId) -> Option<Stamp> {
        Some(self.rows.get(&disk)?.counter?.counter)
    }

    /// Returns the serial of the frame that has this counter or a higher one, unless the disk has no
    /// record here. A counter is so small that it needs no room of its own.
    pub fn raise_counter(&mut self, disk: DiskId, counter: Stamp) -> Option<u64> {
        let row = self.rows.get_mut(&disk)?;
        if counter > row.counter.map(|it| it.counter).unwrap_or_default() {
            row.counter = Some(Counted { counter, serial: self.serial + 1 });
            let old = std::mem::replace(&mut row.encoded, encode_row(&row.latest, row.counter));
            self.used_bytes = self.used_bytes - old.len() as u64 + row.encoded.len() as u64;
            self.unwritten.insert(disk);
        }
        Some(row.counter?.serial)
    }

    /// A doubt goes last. Before it goes a disk that is detached or has no mirror, since fewer than
    /// two hosts have a role in that which would keep its entry.
    fn evict(&mut self, may_go: impl Fn(DiskId, &Entry) -> bool) -> Result<(), LedgerFull> {
        let rank = |row: &Row| {
            let entry = &row.latest.entry;
            (
                row.latest.doubt.is_some(),
                (entry.attachment.is_none() || entry.write_set.len() == 1) && !entry.removed,
                row.changed_at,
            )
        };
        let candidates = self.rows.iter().filter(|(disk, row)| may_go(**disk, &row.latest.entry));
        let (&disk, row) = candidates.min_by_key(|(_, row)| rank(row)).ok_or(LedgerFull)?;
        self.used_bytes -= row.encoded.len() as u64;
        self.rows.remove(&disk);
        self.unwritten.remove(&disk);
        // Otherwise the next start would find it again, and might then exceed the limit.
        self.tail = None;
        Ok(())
    }

    pub fn needs_write(&self) -> bool {
        !self.unwritten.is_empty()
            || (self.tail.is_none() && (self.cluster.is_some() || self.frozen_until > Era(0)))
    }

    /// The next write. It must be [finished](Self::finish_write) before another is begun.
    pub fn begin_write(&mut self) -> FlashOp {
        assert!(self.in_flight.is_none(), "a torn frame must be the last");
        self.serial += 1;
        let changed: Vec<_> = std::mem::take(&mut self.unwritten).into_iter().collect();
        let update = self.tail.map(|tail| (self.half, tail, self.frame(&changed, false), changed));
        let fits =
            |(_, tail, data, _): &(_, u64, Bytes, _)| tail + data.len() as u64 <= self.half_bytes();
        let (half, start, data, disks) = update.filter(fits).unwrap_or_else(|| {
            let all: Vec<_> = self.rows.keys().copied().collect();
            let (start, data) = self.place_snapshot(self.frame(&all, true));
            (1 - self.half, start, data, all)
        });
        let end = start + data.len() as u64;
        assert!(end <= self.half_bytes(), "the limit on records leaves room for a snapshot");
        let records = disks.iter().map(|disk| self.rows[disk].latest.clone()).collect();
        self.in_flight = Some(Write { records, half, end });
        self.tail = Some(end);
        let offset = self.geometry.ledger().start + half * self.half_bytes() + start;
        FlashOp::Write { offset, data }
    }

    /// Where in the other half a snapshot goes, and the copies of it that fit there. Each try
    /// starts one copy further on than the last, to get past a sector that cannot be written.
    fn place_snapshot(&mut self, both_copies: Bytes) -> (u64, Bytes) {
        let (half, half_bytes) = (1 - self.half as usize, self.half_bytes());
        let copy_bytes = both_copies.len() as u64 / 2;
        let retry = self.retry_at.map(|at| Some(at).filter(|at| at + copy_bytes <= half_bytes));
        let usual = Some(self.starts[half]).filter(|at| at + 2 * copy_bytes <= half_bytes);
        let start = retry.unwrap_or(usual).unwrap_or(0);
        (self.starts[half], self.retry_at) = (start, Some(start + copy_bytes));
        let has_room = start + 2 * copy_bytes <= half_bytes;
        (start, if has_room { both_copies } else { both_copies.slice(..copy_bytes as usize) })
    }

    fn frame(&self, disks: &[DiskId], is_snapshot: bool) -> Bytes {
        let frozen_until = self.frozen_until;
        let freeze = (frozen_until > Era(0)).then(|| encode(&Freeze { frozen_until }));
        let former_clusters = self.former_clusters.clone();
        let departures =
            (!former_clusters.is_empty()).then(|| encode(&Departures { former_clusters }));
        let records = disks.iter().map(|disk| self.rows[disk].encoded.clone());
        let records = records.chain(departures).chain(freeze).collect();
        Frame { cluster: self.cluster, serial: self.serial, is_snapshot, records }
            .encode(self.flash, self.geometry.sector_bytes)
    }

    /// Returns whether a record has become durable that was not.
    pub fn finish_write(&mut self, succeeded: bool) -> bool {
        let Write { records, half, end } = self.in_flight.take().expect("a write was begun");
        self.tail = self.tail.and(Some(end)).filter(|_| succeeded);
        if succeeded {
            (self.half, self.retry_at, self.durable_serial) = (half, None, self.serial);
        }
        let mut has_news = false;
        for record in records {
            let disk = record.entry.spec.id;
            match self.rows.get_mut(&disk) {
                Some(row) if succeeded => {
                    has_news |= row.durable.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &record));
                    row.durable = Some(record);
                }
                Some(_) => drop(self.unwritten.insert(disk)),
                None => {}
            }
        }
        has_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::tests::attached_entry;
    use crate::{Floor, Revision};

    const FLASH: FlashId = FlashId(7);
    const GEOMETRY: Geometry = Geometry::new(512, 1 << 16, 0);

    fn blank() -> Vec<u8> {
        vec![0; GEOMETRY.ledger().end as usize]
    }

    fn record(disk: u64, revision: u64) -> Arc<LedgerRecord> {
        let mut entry = attached_entry();
        entry.spec.id = DiskId(disk);
        Arc::new(LedgerRecord { revision: Revision(revision), entry, owned: Epoch(0), doubt: None })
    }

    fn next_write(table: &mut Table) -> (usize, Bytes) {
        let FlashOp::Write { offset, data } = table.begin_write() else { panic!("not a write") };
        (offset as usize, data)
    }

    fn write(table: &mut Table, region: &mut [u8]) {
        let (offset, data) = next_write(table);
        region[offset..][..data.len()].copy_from_slice(&data);
        table.finish_write(true);
    }

    fn revision_on_flash(region: &[u8], disk: u64) -> Option<u64> {
        Some(Table::load(FLASH, GEOMETRY, region).durable(DiskId(disk))?.revision.0)
    }

    #[test]
    fn a_frame_with_the_last_serial_number_stops_no_host() {
        let frame = Frame { cluster: None, serial: u64::MAX, is_snapshot: true, records: vec![] };
        let (mut region, bytes) = (blank(), frame.encode(FLASH, 512));
        region[..bytes.len()].copy_from_slice(&bytes);
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        table.put(record(1, 2), |_| true).unwrap();
        write(&mut table, &mut region);
        assert_eq!(revision_on_flash(&region, 1), Some(2));
    }

    #[test]
    fn no_torn_write_and_no_restart_loses_a_durable_record() {
        let (mut rng, mut region) = (fastrand::Rng::with_seed(1), blank());
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        let mut durable = BTreeMap::new();
        for revision in 1..1500 {
            let disk = rng.u64(..5);
            table.put(record(disk, revision), |_| true).unwrap();
            if rng.u32(..64) > 0 {
                write(&mut table, &mut region);
                durable.insert(disk, revision);
                continue;
            }
            let (offset, data) = next_write(&mut table);
            for (sector, new) in region[offset..].chunks_mut(512).zip(data.chunks(512)) {
                if rng.bool() { sector.copy_from_slice(new) } else { rng.fill(sector) }
            }
            table.finish_write(false);
            if rng.bool() {
                table = Table::load(FLASH, GEOMETRY, &region);
            }
            for (disk, revision) in &durable {
                assert!(revision_on_flash(&region, *disk) >= Some(*revision));
            }
        }
    }

    #[test]
    fn a_counter_never_falls_and_outlasts_new_records_and_a_restart() {
        let mut region = blank();
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        let [low, high] = [2, 3].map(|epoch| Stamp::first_of(Epoch(epoch)));
        assert_eq!(table.raise_counter(DiskId(1), high), None);
        table.put(record(1, 1), |_| true).unwrap();
        write(&mut table, &mut region);

        let serial = table.raise_counter(DiskId(1), high).unwrap();
        assert_eq!(table.raise_counter(DiskId(1), low), Some(serial));
        assert!(table.needs_write() && !table.has_written(serial));
        table.put(record(1, 2), |_| true).unwrap();
        write(&mut table, &mut region);
        assert!(table.has_written(serial));
        assert_eq!(Table::load(FLASH, GEOMETRY, &region).counter(DiskId(1)), Some(high));
        assert_eq!(revision_on_flash(&region, 1), Some(2));
    }

    #[test]
    fn no_single_bad_sector_loses_a_record() {
        let mut region = blank();
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        for (disk, revision) in [(1, 1), (2, 2), (1, 3)] {
            table.put(record(disk, revision), |_| true).unwrap();
            write(&mut table, &mut region);
        }
        for sector in 0..32 {
            let mut damaged = region.clone();
            damaged[sector * 512 + 20] ^= 1;
            assert_eq!([1, 2].map(|disk| revision_on_flash(&damaged, disk)), [Some(3), Some(2)]);
        }
    }

    /// Returns how many tries failed.
    fn write_around(bad: usize, table: &mut Table, region: &mut [u8]) -> u32 {
        for failures in 0..4 {
            let (offset, data) = next_write(table);
            let fails = (offset..offset + data.len()).contains(&bad);
            let landed = if fails { bad - offset } else { data.len() };
            region[offset..][..landed].copy_from_slice(&data[..landed]);
            table.finish_write(!fails);
            if !fails {
                return failures;
            }
        }
        panic!("byte {bad} stops the ledger");
    }

    #[test]
    fn no_unwritable_sector_stops_a_ledger_however_full_it_is() {
        for disks in [1, u64::MAX] {
            for bad in (0..blank().len()).step_by(blank().len() / 16) {
                let mut region = blank();
                let mut table = Table::load(FLASH, GEOMETRY, &region);
                let _ = (0..disks).try_for_each(|disk| table.put(record(disk, 1), |_| true));
                // The first record then grows until it has all the room that is left.
                for revision in 2..80 {
                    let mut grown = (*record(0, revision)).clone();
                    grown.entry.spec.name = "d".repeat(disks.min(64) as usize * revision as usize);
                    if table.put(Arc::new(grown), |_| true).is_ok() {
                        write_around(bad, &mut table, &mut region);
                        assert_eq!(revision_on_flash(&region, 0), Some(revision));
                    }
                }
            }
        }
    }

    #[test]
    fn a_place_for_snapshots_that_has_failed_is_not_tried_again() {
        let mut region = blank();
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        let failures = (1..500).map(|revision| {
            table.put(record(0, revision), |_| true).unwrap();
            write_around(0, &mut table, &mut region)
        });
        assert_eq!(failures.sum::<u32>(), 1);
    }

    #[test]
    fn a_ledger_remembers_the_clusters_that_it_has_left() {
        let mut region = blank();
        for (joined, left) in [(1, &[][..]), (2, &[1]), (2, &[1]), (3, &[2, 1]), (1, &[3, 2])] {
            let mut table = Table::load(FLASH, GEOMETRY, &region);
            table.set_cluster(ClusterId(joined));
            write(&mut table, &mut region);
            let table = Table::load(FLASH, GEOMETRY, &region);
            assert_eq!(Vec::from_iter(table.former_clusters().iter().map(|it| it.0)), left);
        }
    }

    #[test]
    fn a_ledger_from_before_formatting_is_ignored() {
        let mut region = blank();
        let mut table = Table::load(FlashId(8), GEOMETRY, &region);
        table.set_cluster(ClusterId(1));
        table.put(record(1, 1), |_| true).unwrap();
        write(&mut table, &mut region);
        assert_eq!(Table::load(FlashId(8), GEOMETRY, &region).cluster(), Some(ClusterId(1)));
        assert_eq!(Table::load(FLASH, GEOMETRY, &region).cluster(), None);
        assert_eq!(revision_on_flash(&region, 1), None);
    }

    #[test]
    fn a_full_ledger_evicts_detached_disks_last_and_disks_in_use_never() {
        let mut region = blank();
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        let entry = Entry { attachment: None, ..record(0, 1).entry.clone() };
        table.put(Arc::new(LedgerRecord { entry, ..(*record(0, 1)).clone() }), |_| true).unwrap();
        let refused = (1..).find(|disk| table.put(record(*disk, 1), |_| true).is_err()).unwrap();
        assert_eq!(table.put(record(1, 1000), |_| true), Ok(()), "a disk that is here can change");

        table.put(record(refused, 1), |disk| ![0, 2].contains(&disk.0)).unwrap();
        write(&mut table, &mut region);
        let kept = [0, 1, 2, refused].map(|disk| revision_on_flash(&region, disk));
        assert_eq!(kept, [Some(1), Some(1000), None, Some(1)]);
    }

    #[test]
    fn a_ledger_that_is_full_of_tombstones_seldom_writes_a_snapshot() {
        let mut region = blank();
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        let mut snapshots = 0;
        for disk in 0..1000 {
            let entry = record(disk, 1).entry.tombstone();
            table
                .put(Arc::new(LedgerRecord { entry, ..(*record(disk, 1)).clone() }), |_| false)
                .unwrap();
            snapshots += u32::from(table.tail.is_none());
            write(&mut table, &mut region);
        }
        assert!(table.rows.len() < 100 && snapshots < 500, "{snapshots} for {}", table.rows.len());
    }

    #[test]
    fn a_recoverys_era_and_doubts_outlast_a_restart_and_entries_from_before_it() {
        let mut region = blank();
        let mut table = Table::load(FLASH, GEOMETRY, &region);
        table.put(record(1, 1), |_| true).unwrap();
        let floor = Floor { era: Era(3), epoch: Epoch(3072), ..Floor::default() };
        let doubt = Doubt { reasons: Vec::new(), unheard: Vec::new(), found_in: Era(0), floor };
        let serial = table.record_recovery(Era(3), &[(DiskId(1), doubt.clone())], |_| true);
        assert!(!table.has_written(serial));
        write(&mut table, &mut region);
        assert!(table.has_written(serial));

        let mut table = Table::load(FLASH, GEOMETRY, &region);
        table.put(record(1, 2), |_| true).unwrap();
        let kept = |table: &Table| table.latest(DiskId(1)).unwrap().doubt.clone();
        assert_eq!((table.frozen_until(), kept(&table)), (Era(3), Some(doubt.into())));
        let entry = Entry { era: Era(3), epoch: Epoch(3073), ..record(1, 1).entry.clone() };
        table.put(Arc::new(LedgerRecord { entry, ..(*record(1, 1)).clone() }), |_| true).unwrap();
        assert_eq!(kept(&table), None);
    }
}
