//! What one drive's ledger holds, and the kinds of record in its frames.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tandem_log::{ClusterId, DiskId, FlashId};

use super::damage::Damage;
use super::frame::Frame;
use super::passwords::Exposed;
use super::{LedgerRecord, PasswordCipher};
use crate::rules::{Rule, holds};
use crate::{DriveConfig, DriveStage, Era, Revision, Roster, Stamp, Standing};

/// As many as two pages of 4 KiB can hold. A drive that lacks more is old, however bad its ledger.
const MOST_EXCUSED_FRAMES: u64 = 8;

/// A record as it is stored, with the last counter that this host has raised on the disk's volume,
/// and the damage that it has found in its copy of the log.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredRow<R> {
    #[serde(flatten)]
    pub record: R,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub counter: Option<Stamp>,
    #[serde(default, skip_serializing_if = "Damage::is_empty")]
    pub damage: Damage,
}

/// Follows the records in every frame, once a recovery has frozen the ledger.
#[derive(Serialize, Deserialize)]
pub(super) struct Freeze {
    pub frozen_until: Era,
}

/// Follows them too, once the host has left a cluster in which it had no record.
#[derive(Serialize, Deserialize)]
pub(super) struct Departures {
    pub former_clusters: Vec<ClusterId>,
}

/// A digest of the name of a cluster's certificate authority. Each authority has a name of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority(pub u64);

/// Follows them in a snapshot, once the host has joined its cluster with a certificate.
#[derive(Serialize, Deserialize)]
pub(super) struct Certified {
    pub authority: Authority,
}

pub(super) fn encode(record: &impl Serialize) -> Bytes {
    serde_json::to_vec(record).expect("every key in an entry is a string").into()
}

/// The ledger as one drive has it.
#[derive(Clone)]
pub struct DriveLedger {
    /// The drive.
    pub drive: DriveConfig,
    /// The serial number of its last frame.
    pub(super) serial: u64,
    /// The bytes from its newest snapshot to its last frame.
    pub(super) needed: Range<u64>,
    pub(super) exposed: Exposed,
    /// Both copies of so many frames may have been unreadable.
    pub(super) unread_frames: u64,
    pub(super) cluster: Option<ClusterId>,
    pub(super) former_clusters: Vec<ClusterId>,
    pub(super) authority: Option<Authority>,
    pub(super) frozen_until: Era,
    /// Empty unless it lists this drive. Any other roster is from before the drive got its id.
    pub(super) roster: Roster,
    /// Each record with its bytes, and the serial number of its frame.
    pub(super) rows: BTreeMap<DiskId, (StoredRow<LedgerRecord>, Bytes, u64)>,
}

impl DriveLedger {
    /// Decodes the bytes of [`Geometry::ledger`](tandem_log::Geometry::ledger), which have zeros for
    /// their `bad_sectors`. A drive that was never written gives an empty ledger.
    pub fn read(flash: FlashId, drive: DriveConfig, region: &[u8], bad_sectors: usize) -> Self {
        let starts = (0..region.len()).step_by(drive.geometry.sector_bytes as usize);
        let frames = starts.filter_map(|at| Some((at, Frame::decode(&region[at..], flash)?)));
        let frames: BTreeMap<_, _> = frames.map(|(at, it)| (it.serial, (at, it))).collect();
        let snapshot = frames.values().rfind(|(_, frame)| frame.is_snapshot);
        let (start, first) = snapshot.map_or((0, 0), |(at, frame)| (*at, frame.serial));
        let half = start..(start + 1).next_multiple_of(region.len() / 2);
        let in_half = frames.range(first..).filter(|(_, (at, _))| half.contains(at));
        let end = in_half.map(|(_, (at, frame))| at + frame.bytes()).max().unwrap_or(0);
        let mut ledger = Self {
            drive,
            serial: frames.keys().last().copied().unwrap_or(0),
            needed: start as u64..end as u64,
            exposed: Exposed::in_region(region),
            unread_frames: bad_sectors as u64 / 2,
            cluster: None,
            former_clusters: Vec::new(),
            authority: None,
            frozen_until: Era(0),
            roster: Roster::default(),
            rows: BTreeMap::new(),
        };
        for (_, (_, frame)) in frames.range(first..) {
            ledger.cluster = frame.cluster;
            frame.records.iter().for_each(|encoded| ledger.apply(encoded, frame.serial));
        }
        ledger
    }

    /// Decrypts the records' passwords. Those that another key has encrypted stay as they are.
    pub fn decrypt_passwords(&mut self, cipher: &dyn PasswordCipher) {
        let results = self.rows.values_mut().map(|(row, ..)| row.record.decrypt(cipher));
        if let disks @ 1.. = results.filter(|is_clear| !is_clear).count() {
            tracing::warn!(
                drive = %self.drive.id,
                disks,
                "the ledger has CHAP passwords under a key that this host has lost: it takes those that it needs from etcd again",
            );
        }
    }

    /// The only cluster that the drive may join. A ledger without entries binds it to none.
    pub fn bound_to(&self) -> Option<ClusterId> {
        self.cluster.filter(|_| !self.rows.is_empty())
    }

    /// The newest revision of the registry that it has.
    pub fn position(&self) -> (Era, Revision) {
        self.rows.values().map(|(it, ..)| it.record.position()).max().unwrap_or_default()
    }

    fn apply(&mut self, encoded: &Bytes, serial: u64) {
        if let Ok(it) = serde_json::from_slice::<StoredRow<LedgerRecord>>(encoded) {
            self.rows.insert(it.record.entry.spec.id, (it, encoded.clone(), serial));
        } else if let Ok(roster) = serde_json::from_slice::<Roster>(encoded) {
            self.roster =
                if roster.get(self.drive.id).is_some() { roster } else { Roster::default() };
        } else if let Ok(Freeze { frozen_until }) = serde_json::from_slice(encoded) {
            self.frozen_until = frozen_until;
        } else if let Ok(Departures { former_clusters }) = serde_json::from_slice(encoded) {
            self.former_clusters = former_clusters;
        } else if let Ok(Certified { authority }) = serde_json::from_slice(encoded) {
            self.authority = Some(authority);
        }
    }
}

pub(super) fn newest_first<'a>(
    ledgers: impl IntoIterator<Item = &'a DriveLedger>,
) -> Vec<&'a DriveLedger> {
    let mut ledgers = Vec::from_iter(ledgers);
    ledgers.sort_by_key(|it| Reverse(it.serial));
    ledgers
}

impl Roster {
    /// All that these drives of `flash` know of their set.
    pub fn of<'a>(flash: FlashId, ledgers: impl IntoIterator<Item = &'a DriveLedger>) -> Self {
        let mut roster = Self::default();
        newest_first(ledgers).into_iter().for_each(|it| roster.merge(&it.roster));
        roster.list_founder(flash);
        roster
    }

    /// Gives up the missing members, if all that are here lack frames that they had when `noted` was
    /// written. Call it only if no path can hide a drive, so that blank ones would have ended the set.
    ///
    /// Such a host has lost its newest records anyway. Silent, it would hold up every takeover after a
    /// power cut for a drive that joined later than the time that it has gone back to.
    pub fn give_up_after_rollback(&mut self, noted: &Self, ledgers: &[DriveLedger]) {
        let here =
            Vec::from_iter(ledgers.iter().filter(|it| self.standing(it) == Standing::Member));
        let has_gone_back =
            !here.is_empty() && here.iter().all(|it| noted.standing(it) == Standing::Old);
        if has_gone_back && holds(Rule::GiveUpAfterRollback) {
            let mut missing = Vec::from_iter(self.members().map(|it| it.id));
            missing.retain(|id| ledgers.iter().all(|it| it.drive.id != *id));
            missing.into_iter().for_each(|id| self.raise(id, DriveStage::GivenUp));
        }
    }

    /// What the drive that has this ledger is to its host. Its last frames may be in its bad sectors.
    pub fn standing(&self, ledger: &DriveLedger) -> Standing {
        self.standing_at(
            ledger.drive.id,
            ledger.serial + ledger.unread_frames.min(MOST_EXCUSED_FRAMES),
        )
    }
}
