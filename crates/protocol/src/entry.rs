//! A disk's entry in the registry. It changes only by compare-and-swap.
//!
//! Releases differ during an upgrade, and a writer that dropped a field would look like a registry
//! that has gone back in time. So a field that a later release adds to [`Entry`] or [`DiskSpec`] is
//! kept, and otherwise ignored. One that it adds anywhere else makes the entry unreadable: that is
//! the place for a field which a host must understand before it acts on the disk.

use std::cmp::Ordering;
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, Epoch, FlashId, HostId, Seq};
use utoipa::ToSchema;

use crate::limits::{
    JOURNAL_SUPERBLOCK_BYTES, SHORTEST_SKIP_SECTORS, SKIP_AFTER_LOSS_SECTORS,
    UNCOMMITTED_LIMIT_SECTORS,
};
use crate::rules::{Rule, holds};
use crate::stamp::Stamp;
use crate::{Checkpoint, Doubt, Revision};

/// The fields of a stored value that this release does not know.
pub type UnknownFields = serde_json::Map<String, serde_json::Value>;

/// Random, and new at every start of a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// Counts a disk's attachments and migration intents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64);

impl Generation {
    /// No attachment has it, so every read and write that is stamped with it fails.
    pub const NONE: Self = Self(0);
}

/// Counts a disk's attaches, detaches, fail-overs and steps of a migration. It only ever
/// matters whether two counts are equal. See [`Command::AsOf`](crate::Command::AsOf).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions(pub u32);

impl Decisions {
    /// Counts one more.
    pub fn count(&mut self) {
        self.0 = self.0.wrapping_add(1);
    }

    fn is_zero(&self) -> bool {
        self.0 == 0
    }
}

/// Counts the times that `tandem recover` has rebuilt the registry. The registry's revisions can
/// be compared only within one era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(pub u64);

/// Orders the states of a disk's log: its write set, holders, watermark and voids. Unlike a
/// revision or an epoch, it does not rise when a host merely claims an entry that is out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogVersion {
    /// The last epoch that was opened.
    pub opened: Epoch,
    /// Counts the compare-and-swaps that have changed the log's state, in all epochs.
    pub changes: u64,
    /// What `changes` was once that epoch was open, or the entry was last rebuilt. It is stored under
    /// a new name, which keeps out the builds that would misread escaped records in the journal.
    #[serde(rename = "when_open", alias = "opened_at")]
    pub opened_at: u64,
}

impl LogVersion {
    /// Whether this is `earlier`, or can have come from it. An epoch that was opened from an
    /// entry that was out of date counts fewer changes than had been made by then.
    pub fn descends_from(self, earlier: Self) -> bool {
        match self.opened.cmp(&earlier.opened) {
            Ordering::Less => false,
            Ordering::Equal => self.changes >= earlier.changes,
            Ordering::Greater => self.opened_at > earlier.changes,
        }
    }
}

/// One run of one host's daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The host.
    pub host: HostId,
    /// The run.
    pub incarnation: Incarnation,
    /// The flash that it runs on.
    pub flash: FlashId,
}

impl Identity {
    /// Whether this is the run that `listed` names. Any other may have forgotten a seal.
    pub(crate) fn is(&self, listed: &Self) -> bool {
        self == listed || (self.host == listed.host && !holds(Rule::Incarnations))
    }
}

/// When a write is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    /// When it is on flash at `copies` hosts, if they can be had.
    WriteBack,
    /// When it is in place on the array.
    WriteThrough,
}

/// What a volume itself says that it is, by whichever address it is reached: a LUN's WWID.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeId(pub String);

impl std::fmt::Display for VolumeId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// A disk's place on the array.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Volume {
    /// Where it is, in a form that only the array client reads.
    pub uri: String,
    /// Checked at every login, before anything is written. Entries from 0.2.0 have none.
    pub identity: Option<VolumeId>,
    /// The size of the journal, which starts where the disk ends.
    pub journal_bytes: u64,
}

impl Volume {
    /// The part of the URI that is the same whichever password and options it is reached with.
    pub fn place(&self) -> &str {
        let (scheme, mut rest) = self.uri.split_once("://").unwrap_or(("", &self.uri));
        // A password may hold any character, and so may a path in another scheme's options.
        if scheme == "iscsi" {
            rest = rest.rsplit('@').next().unwrap_or_default();
        }
        rest.split('?').next().unwrap_or_default()
    }
}

/// Leaves out the password that a URI may have before an `@`.
impl std::fmt::Debug for Volume {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let place = self.uri.rsplit_once('@').map_or(&*self.uri, |(_, place)| place);
        write!(f, "{place} with a journal of {} bytes", self.journal_bytes)
    }
}

/// What the operator chose for a disk. Its size, copies and policy change only between epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpec {
    /// Its identity.
    pub id: DiskId,
    /// Its name.
    pub name: String,
    /// Its size, a multiple of 512.
    pub size_bytes: u64,
    /// On how many hosts a write must be: 2 or 3.
    pub copies: usize,
    /// When a write is acknowledged.
    pub policy: Policy,
    /// Its place on the array.
    pub volume: Volume,
    /// The most writes a second, counting one for each started 32 KiB.
    pub write_limit: Option<u32>,
    /// Its share of flash and of the array, relative to other disks on its host; at least 1.
    pub weight: u32,
    /// What a later release has added.
    #[serde(flatten)]
    pub unknown: UnknownFields,
}

impl DiskSpec {
    /// Version 0.2 allowed a disk to have no journal. No host acts on the entry of such a disk.
    pub fn has_journal(&self) -> bool {
        self.volume.journal_bytes > JOURNAL_SUPERBLOCK_BYTES
    }

    /// Where the array journal ends on the volume.
    pub fn journal_end(&self) -> u64 {
        self.size_bytes + self.volume.journal_bytes
    }

    /// The bytes of the volume that the array journal's ring takes.
    pub(crate) fn journal_ring(&self) -> Range<u64> {
        let ring_bytes = self.volume.journal_bytes - JOURNAL_SUPERBLOCK_BYTES;
        self.size_bytes..self.size_bytes + ring_bytes
    }
}

/// A host's right to serve a guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attachment {
    /// The host.
    pub host: HostId,
    /// What that host's connections are stamped with.
    pub generation: Generation,
}

/// The open epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenure {
    /// Who opened it.
    pub host: HostId,
    /// Its number, which is below the entry's while a takeover is under way.
    pub epoch: Epoch,
}

/// Tells an opening from any other of the same epoch: its [`LogVersion::opened_at`], and the low bits of
/// its owner's incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening(pub u64, pub u16);

/// A host that may have records above the watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holder {
    /// The host.
    pub host: HostId,
    /// The flash that they were written to.
    pub flash: FlashId,
}

/// What a clean shutdown has left on the attached host's flash, for its next start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedCache {
    /// Random, and new at each shutdown. The flash has it too, unless that is an older copy.
    pub token: u64,
    /// The attachment whose cache it is.
    pub attachment: Attachment,
    /// The last epoch that is known to have let no guest write since.
    pub last_epoch: Epoch,
    /// The lineage of its fills.
    pub lineage: Epoch,
    /// The fills that hold its index. They are the last of their lineage.
    pub pages: Range<Seq>,
}

/// All that the registry knows of a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// What the operator chose.
    pub spec: DiskSpec,
    /// Orders the *settings*: the limits, and the portals and the password in the volume's URI. The
    /// operator changes those without an epoch, so the log's version does not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings_version: Option<(Era, Revision)>,
    /// Names the last `disk resize` that began. See [`Change::announce_in`](crate::Change::announce_in).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_resize: Option<Revision>,
    /// The same for a change of copies or policy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_set: Option<Revision>,
    /// Counts the commands that have decided where the disk is, even if they left it there.
    #[serde(default, skip_serializing_if = "Decisions::is_zero")]
    pub decisions: Decisions,
    /// The host that may serve the guest.
    pub attachment: Option<Attachment>,
    /// The attachment that a prepared migration will become.
    pub migration: Option<Attachment>,
    /// What `generation` was when a migration last reached its destination. See [`Entry::has_arrived`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrived: Option<Generation>,
    /// The last few hosts that a fail-over took it from, the latest first. Only `tandem recover` reads
    /// this, to rebuild what those hosts' records said.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_over_from: Vec<HostId>,
    /// How often it has been taken from a guest that may still run. A guest keeps the count that it
    /// booted under, and the libvirt hook lets none with another count into a new process.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub times_forced: u32,
    /// The last generation given out. Version 0.2.0 drops the fields that it does not know, so this
    /// one is stored under a new name, without which it can neither read nor change the entry.
    #[serde(rename = "last_generation", alias = "generation")]
    pub generation: Generation,
    /// The newest claim on the log.
    pub epoch: Epoch,
    /// Who made it.
    pub taker: Option<HostId>,
    /// Who opened the last epoch, or `None` if it was closed cleanly.
    pub owner: Option<Tenure>,
    /// The holders whose acknowledgements count, the owner first.
    pub write_set: Vec<Identity>,
    /// The owner's own flash does not count, so a record commits on `copies` other members.
    #[serde(default)]
    pub owner_is_flashless: bool,
    /// Every host that may have records above the watermark.
    pub holders: Vec<Holder>,
    /// Every record before this is in place on the array, or overwritten by a committed one.
    pub watermark: Seq,
    /// The log is known to reach at least this far.
    pub committed: Seq,
    /// For each closed epoch above the watermark, the positions from its end to the next epoch's
    /// start. Whatever its owner wrote there was never committed, and is void.
    pub voids: Vec<Range<Seq>>,
    /// Where the oldest frame still needed starts in the array journal.
    pub journal_head: u64,
    /// A stamp that both slots of the volume's superblock are known to have reached.
    #[serde(default)]
    pub stamp: Stamp,
    /// The last epoch was closed before its last writes had a stamp. The next one begins with that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub owes_stamp: bool,
    /// The lower stamp that the volume was last seen to have, until it is seen to be in order again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rolled_back_to: Option<Stamp>,
    /// The read cache that the last clean shutdown saved, which may be out of date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saved_cache: Option<SavedCache>,
    /// Where the journal was before the disk grew. The next takeover zeroes that before it opens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_journal: Option<Range<u64>>,
    /// The size before the disk grew, if its journal is kept apart. The next takeover puts the new one in
    /// the superblock before it opens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub old_size_bytes: Option<u64>,
    /// The volume may once have had a journal in another place: the disk has grown, or is not the
    /// volume's first. Its owners say so in their fences.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub journal_has_moved: bool,
    /// The last few openings at which a restored registry may have let two histories part, the latest
    /// first: those made without a word from the old owner or from the superblock, and those that the
    /// superblock has refused. One of the first kind says which opening it was, until a recovery has joined
    /// the histories.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub possible_forks: Vec<(Epoch, Option<Opening>)>,
    /// Who has records of a history that a recovery has given up, until the next epoch opens. Both histories
    /// use the same positions, and their entries do not show where they parted, so none of those records count.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub strays: Vec<HostId>,
    /// How far a history that a recovery has given up, or could not see, may have got, if that is past
    /// `committed`. The next epoch skips from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub strays_reached: Option<Seq>,
    /// The last checkpoint that was made.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<Checkpoint>,
    /// The version of the fields from `owner` to `checkpoint`.
    #[serde(default)]
    pub log: LogVersion,
    /// The registry's era when the entry was made or rebuilt. It can be swapped only in that era.
    #[serde(default)]
    pub era: Era,
    /// `tandem recover` has rebuilt it, and no epoch has been opened since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rebuilt: bool,
    /// Why no host may act on this entry until `tandem recover` has rebuilt it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stopped: Option<String>,
    /// What `tandem recover` could not prove, if it was a recovery that stopped the disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Box<Doubt>>,
    /// The operator has removed the disk. The entry stays as a tombstone, because a holder frees
    /// records only below a watermark, and never because an entry is missing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
    /// What a later release has added.
    #[serde(flatten)]
    pub unknown: UnknownFields,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl Entry {
    pub(crate) const MOST_POSSIBLE_FORKS: usize = 8;
    const MOST_FAILOVERS: usize = 4;

    /// The entry of a disk that is added on a volume whose fence is at `epoch`.
    pub fn above_fence(spec: DiskSpec, epoch: Epoch) -> Self {
        Self { epoch, journal_has_moved: epoch > Epoch(0), ..Self::new(spec) }
    }

    /// The entry of a disk that has never been attached.
    pub fn new(spec: DiskSpec) -> Self {
        Self {
            spec,
            settings_version: None,
            last_resize: None,
            last_set: None,
            decisions: Decisions::default(),
            attachment: None,
            migration: None,
            arrived: None,
            failed_over_from: Vec::new(),
            times_forced: 0,
            generation: Generation(0),
            epoch: Epoch(0),
            taker: None,
            owner: None,
            write_set: Vec::new(),
            owner_is_flashless: false,
            holders: Vec::new(),
            watermark: Seq(0),
            committed: Seq(0),
            voids: Vec::new(),
            journal_head: 0,
            stamp: Stamp::default(),
            owes_stamp: false,
            rolled_back_to: None,
            saved_cache: None,
            old_journal: None,
            old_size_bytes: None,
            journal_has_moved: false,
            possible_forks: Vec::new(),
            strays: Vec::new(),
            strays_reached: None,
            checkpoint: None,
            log: LogVersion::default(),
            era: Era::default(),
            rebuilt: false,
            stopped: None,
            doubt: None,
            removed: false,
            unknown: UnknownFields::new(),
        }
    }

    /// Whether `host` has any role for this disk.
    pub fn concerns(&self, host: HostId) -> bool {
        let has_role =
            self.attachment.iter().chain(&self.migration).any(|right| right.host == host)
                || self.taker == Some(host)
                || self.held_checkpoint().is_some_and(|it| it.host == host)
                || self.holders.iter().any(|holder| holder.host == host);
        has_role && !self.removed
    }

    /// The members of the write set that may have counted towards a commit since it was listed.
    pub fn counted_members(&self) -> &[Identity] {
        self.write_set.get(usize::from(self.owner_is_flashless)..).unwrap_or_default()
    }

    /// Whether no epoch is open and the volume has everything, a stamp for its last writes included.
    pub fn is_at_rest(&self) -> bool {
        self.is_closed_and_drained() && !self.owes_stamp
    }

    /// Whether no epoch is open and all data is in place on the volume.
    pub(crate) fn is_closed_and_drained(&self) -> bool {
        self.owner.is_none() && self.watermark >= self.committed && !self.is_growing()
    }

    /// Whether a resize has been switched, and no takeover has finished it.
    pub(crate) fn is_growing(&self) -> bool {
        self.old_journal.is_some() || self.old_size_bytes.is_some()
    }

    /// The size that guests are told. It has the new space only once that reads as zeros, and the volume
    /// shows the new size.
    pub fn usable_bytes(&self) -> u64 {
        let old_bytes = self.old_journal.as_ref().map(|old| old.start).or(self.old_size_bytes);
        old_bytes.unwrap_or(self.spec.size_bytes)
    }

    /// The saved cache, if nothing can have changed the disk's data since it was saved.
    ///
    /// It lapses by itself with any new epoch or attachment, so a release that does not know of it
    /// cannot leave it in force. A recovery may have missed epochs.
    pub(crate) fn usable_saved_cache(&self) -> Option<&SavedCache> {
        self.saved_cache.as_ref().filter(|saved| {
            (self.attachment == Some(saved.attachment) || !holds(Rule::DetachEndsToken))
                && saved.last_epoch == self.log.opened
                && !self.rebuilt
        })
    }

    /// What is left of a disk once it is removed. Its watermark frees every record, and it has no
    /// URI, since that may hold a password.
    pub fn tombstone(&self) -> Self {
        let mut tombstone = Self { removed: true, stopped: None, doubt: None, ..self.clone() };
        tombstone.spec.volume.uri.clear();
        tombstone.raise_watermark(Seq::FIRST_FILL);
        tombstone.set_version_after(self);
        tombstone.clamp_counts();
        tombstone
    }

    /// Rises with every change to the attachment or the migration intent, and at removal.
    pub(crate) fn attachment_order(&self) -> impl Ord + use<> {
        let attached = self.attachment.map_or(self.generation, |right| right.generation);
        let detached = self.attachment.is_none();
        (self.removed, attached, detached, self.generation, self.migration.is_none())
    }

    /// Takes the attachment and the migration intent of `other`, if those are later. Two histories
    /// of one entry can each be ahead in one respect, and an attachment that has ended in either
    /// must not come back.
    pub(crate) fn keep_latest_attachment(&mut self, other: &Self) {
        if other.attachment_order() > self.attachment_order() {
            (self.attachment, self.migration) = (other.attachment, other.migration);
            self.generation = self.generation.max(other.generation);
            self.failed_over_from.clone_from(&other.failed_over_from);
        }
        self.arrived = self.arrived.max(other.arrived);
        self.times_forced = self.times_forced.max(other.times_forced);
    }

    /// Notes that its settings are about to change, in a swap that replaces `revision`. That orders two
    /// changes of which neither knew the other, after the registry has lost the first.
    pub fn note_new_settings(&mut self, Revision(revision): Revision) {
        let next = self.settings_version.map(|(era, at)| (era, Revision(at.0.saturating_add(1))));
        self.settings_version = next.max(Some((self.era, Revision(revision))));
    }

    /// Takes the settings of `other`, if those are later. A URI also says where the journal ends, so one
    /// from before or after that has moved is not taken.
    pub(crate) fn keep_latest_settings(&mut self, other: &Self) {
        if other.settings_version <= self.settings_version || self.removed || other.removed {
            return;
        }
        self.settings_version = other.settings_version;
        let (own, other) = (&mut self.spec, &other.spec);
        (own.write_limit, own.weight) = (other.write_limit, other.weight);
        if own.journal_end() == other.journal_end() {
            own.volume.uri.clone_from(&other.volume.uri);
        }
    }

    /// A field that is not named here counts as part of the log's state. Whether an unknown field
    /// does is for the release that knows it to say, by the log version.
    pub(crate) fn has_same_log(&self, other: &Self) -> bool {
        let Self { attachment, migration, arrived, generation, epoch, taker, log, era, .. } =
            *other;
        let (spec, stopped, doubt) =
            (other.spec.clone(), other.stopped.clone(), other.doubt.clone());
        let (rebuilt, removed, unknown) = (other.rebuilt, other.removed, other.unknown.clone());
        let claimed =
            Self { spec, attachment, migration, arrived, generation, epoch, taker, ..self.clone() };
        let (failed_over_from, settings_version) =
            (other.failed_over_from.clone(), other.settings_version);
        let Self { last_resize, last_set, decisions, times_forced, .. } = *other;
        let claimed = Self { times_forced, ..claimed };
        let claimed = Self { failed_over_from, settings_version, last_resize, last_set, ..claimed };
        Self { log, era, rebuilt, stopped, doubt, removed, unknown, decisions, ..claimed } == *other
    }

    /// Whether both can be copies of one version. A later release spells out its defaults in its ledger,
    /// although whoever stored that version had never heard of them.
    pub(crate) fn has_same_known_fields(&self, other: &Self) -> bool {
        let spec = DiskSpec { unknown: other.spec.unknown.clone(), ..self.spec.clone() };
        Self { spec, unknown: other.unknown.clone(), ..self.clone() } == *other
    }

    /// Gives an entry that is about to replace `old` its log version.
    pub(crate) fn set_version_after(&mut self, old: &Self) {
        self.log = old.log;
        self.log.changes = self.log.changes.saturating_add(u64::from(!self.has_same_log(old)));
        if let Some(owner) = self.owner.filter(|owner| owner.epoch != old.log.opened) {
            (self.log.opened, self.log.opened_at) = (owner.epoch, self.log.changes);
        }
    }

    /// Whether this entry's log can have come from that of `earlier`. After a restore, two runs can each
    /// open the same epoch. A rebuilt entry follows from every history that its recovery found.
    pub fn has_history_of(&self, earlier: &Self) -> bool {
        let openers = self.write_set.first().zip(earlier.write_set.first());
        let is_second_opening = self.log.opened == earlier.log.opened
            && openers.is_some_and(|(one, other)| one != other)
            && !self.rebuilt;
        self.log.descends_from(earlier.log)
            && !(is_second_opening && holds(Rule::OneOpeningOfAnEpoch))
            && !(self.has_parted_from(earlier) && holds(Rule::RememberUnheardOwners))
    }

    /// A second history outgrows the first in every count, so each is judged at its possible forks. Either
    /// `earlier` had gone further than this one had at one of those, or it had another opening of that
    /// epoch, or it has a note that this never had.
    fn has_parted_from(&self, earlier: &Self) -> bool {
        let (forks, log) = (&self.possible_forks, earlier.log);
        let was_behind = |fork @ (epoch, opening): &(Epoch, Option<Opening>)| {
            opening.is_some_and(|Opening(at, _)| match log.opened.cmp(epoch) {
                Ordering::Less => log.changes >= at,
                Ordering::Equal => {
                    !earlier.possible_forks.contains(fork) && earlier.opening() != *opening
                }
                Ordering::Greater => false,
            })
        };
        let forgotten_below = forks.get(Self::MOST_POSSIBLE_FORKS - 1).map(|it| it.0);
        let is_missing = |fork @ &(epoch, _): &(Epoch, _)| {
            let is_kept = forks.contains(fork) || forks.contains(&(epoch, None));
            Some(epoch) > forgotten_below && !is_kept
        };
        forks.iter().any(was_behind) || earlier.possible_forks.iter().any(is_missing)
    }

    /// Whether compare-and-swaps can have led from `earlier` to this. Revisions cannot tell,
    /// because they climb again after the registry has been restored.
    pub fn descends_from(&self, earlier: &Self) -> bool {
        let same_claim =
            self.epoch == earlier.epoch && self.taker.is_none_or(|it| Some(it) == earlier.taker);
        self.has_history_of(earlier)
            && (self.log != earlier.log || self.has_same_log(earlier))
            && (self.epoch > earlier.epoch || same_claim)
            && self.watermark >= earlier.watermark
            && self.attachment_order() >= earlier.attachment_order()
    }

    /// Whether `epoch` is the newest claim, and can be this run's. A registry that has gone back in time
    /// can give it to another run of the same host, which shows once that has opened it.
    pub(crate) fn is_claimed_by(&self, run: Identity, epoch: Epoch) -> bool {
        let opener = self.write_set.first().filter(|_| self.log.opened == epoch);
        self.epoch == epoch && self.taker == Some(run.host) && opener.is_none_or(|it| *it == run)
    }

    /// Makes the newest claim on the log. From here on the old owner can change nothing.
    pub(crate) fn claim(&mut self, taker: HostId) {
        self.epoch = Epoch(self.epoch.0 + 1);
        self.taker = Some(taker);
    }

    /// A right for `host` that no connection has been stamped with yet.
    pub(crate) fn new_attachment(&mut self, host: HostId) -> Attachment {
        self.generation = Generation(self.generation.0 + 1);
        Attachment { host, generation: self.generation }
    }

    /// Moves the attachment. The old one's connections and any intent die with it.
    pub(crate) fn reattach(&mut self, attachment: Attachment) {
        self.attachment = Some(attachment);
        self.failed_over_from.retain(|host| *host != attachment.host);
        if self.migration.take() == Some(attachment) {
            self.record_arrival();
        }
        self.claim(attachment.host);
    }

    /// Notes that an attachment or an intent ends, although its guest may still run.
    pub(crate) fn note_force(&mut self) {
        self.times_forced = self.times_forced.saturating_add(1);
    }

    pub(crate) fn note_failover(&mut self, from: HostId) {
        self.failed_over_from.insert(0, from);
        self.failed_over_from.truncate(Self::MOST_FAILOVERS);
    }

    /// Whether the disk is known to be where its last migration was to take it. Any later intent or
    /// attachment takes a new generation, and so ends that, whatever becomes of it.
    pub fn has_arrived(&self) -> bool {
        self.arrived == Some(self.generation)
            && self.attachment.is_some()
            && self.migration.is_none()
    }

    pub(crate) fn record_arrival(&mut self) {
        self.arrived = Some(self.generation);
    }

    /// Ends the open epoch, if there is one, at `end`.
    pub(crate) fn close_epoch(&mut self, end: Seq) {
        if self.owner.take().is_none() {
            return;
        }
        self.write_set.clear();
        self.owner_is_flashless = false;
        self.committed = end;
        if holds(Rule::VoidPastEnd) {
            self.skip(UNCOMMITTED_LIMIT_SECTORS);
        }
    }

    /// Adds to [`Self::possible_forks`], unless that has the epoch.
    pub(crate) fn note_possible_fork(&mut self, epoch: Epoch, opening: Option<Opening>) {
        if let Err(place) = self.possible_forks.binary_search_by(|it| epoch.cmp(&it.0)) {
            self.possible_forks.insert(place, (epoch, opening));
            self.possible_forks.truncate(Self::MOST_POSSIBLE_FORKS);
        }
    }

    /// Which opening of its epoch this entry has, if that is still open and no recovery has counted anew.
    fn opening(&self) -> Option<Opening> {
        let owner = self.write_set.first().filter(|_| !self.rebuilt)?;
        Some(Opening(self.log.opened_at, owner.incarnation.0 as u16))
    }

    /// Notes the opening of the epoch that is open. A handover makes that before any login, and so cannot
    /// know that the superblock will not vouch for it.
    pub(crate) fn note_own_opening(&mut self) {
        if let Some(opening) = self.opening().filter(|_| holds(Rule::NoteUncheckedHandover)) {
            self.note_possible_fork(self.log.opened, Some(opening));
        }
    }

    /// Voids the next positions after `committed`.
    pub(crate) fn skip(&mut self, sectors: u64) {
        let void = self.committed..self.committed + sectors;
        self.committed = void.end;
        self.void(void);
    }

    /// Skips what mirrors of another history may have. So that the positions last, these skips become shorter
    /// after the first 500, by half with every 355. They never end: an entry with no room for one is not sound.
    pub(crate) fn skip_past_unknown_mirrors(&mut self) {
        let left = (Seq::FIRST_FILL.0 / 2).saturating_sub(self.committed.0);
        if holds(Rule::VoidPastEnd) {
            self.skip((left / 512).clamp(SHORTEST_SKIP_SECTORS, SKIP_AFTER_LOSS_SECTORS));
        }
    }

    /// Declares that the log has no records in a range.
    pub(crate) fn void(&mut self, seqs: Range<Seq>) {
        let mut voids: RangeSet<Seq> = self.voids.drain(..).collect();
        voids.insert(seqs);
        self.voids = voids.into_iter().collect();
        self.raise_watermark(self.watermark);
    }

    /// Opens the claimed epoch at `committed`. The owner comes first in the write set.
    pub(crate) fn open_epoch(&mut self, write_set: Vec<Identity>) {
        if std::mem::take(&mut self.rebuilt) {
            // A host whose ledger was lost may have numbered records that nobody else has seen.
            let used = self.strays_reached.take().unwrap_or_default().max(self.committed);
            self.skip(used - self.committed + SKIP_AFTER_LOSS_SECTORS);
        }
        self.saved_cache = None;
        self.strays.clear();
        (self.old_journal, self.old_size_bytes) = (None, None);
        self.owes_stamp = false;
        self.pass_on_checkpoint();
        self.owner = write_set.first().map(|owner| Tenure { host: owner.host, epoch: self.epoch });
        self.set_write_set(write_set);
    }

    pub(crate) fn set_write_set(&mut self, write_set: Vec<Identity>) {
        for (at, member) in write_set.iter().enumerate() {
            assert!(
                write_set[..at].iter().all(|other| other.host != member.host),
                "{} would count as two copies",
                member.host
            );
            match self.holders.iter_mut().find(|holder| holder.host == member.host) {
                Some(holder) => holder.flash = member.flash,
                None => self.holders.push(Holder { host: member.host, flash: member.flash }),
            }
        }
        self.write_set = write_set;
    }

    /// Raises the watermark, and on through any void that it lands in.
    pub(crate) fn raise_watermark(&mut self, to: Seq) {
        self.watermark = self.watermark.max(to);
        for void in &self.voids {
            if void.contains(&self.watermark) {
                self.watermark = void.end;
            }
        }
        self.voids.retain(|void| void.end > self.watermark);
        self.committed = self.committed.max(self.watermark);
    }

    /// The positions between the watermark and `end` at which there must be records.
    pub(crate) fn log_until(&self, end: Seq) -> RangeSet<Seq> {
        let mut log: RangeSet<Seq> =
            Some(self.watermark..end).into_iter().filter(|seqs| !seqs.is_empty()).collect();
        self.voids.iter().for_each(|void| log.remove(void.clone()));
        log
    }
}

#[cfg(test)]
impl Entry {
    /// The entry of a new disk with two copies.
    pub(crate) fn for_tests() -> Self {
        Self::new(DiskSpec {
            id: DiskId(1),
            name: "d".into(),
            size_bytes: 1 << 30,
            copies: 2,
            policy: Policy::WriteBack,
            volume: Volume {
                uri: String::new(),
                journal_bytes: crate::limits::JOURNAL_BYTES,
                identity: None,
            },
            write_limit: None,
            weight: 1,
            unknown: Default::default(),
        })
    }
}

#[test]
fn a_volumes_place_has_no_part_of_a_password_or_an_option() {
    for (uri, place) in [
        ("iscsi://vm%one?two@three@san:3260/iqn.x/1?mark=9", "san:3260/iqn.x/1"),
        ("iscsi://san:3260/iqn.x/1", "san:3260/iqn.x/1"),
        ("rbd://pool/image?conf=/etc/ceph@a.conf", "pool/image"),
    ] {
        assert_eq!(Volume { uri: uri.into(), identity: None, journal_bytes: 0 }.place(), place);
    }
}

#[test]
fn later_settings_are_taken_but_never_the_uri_of_another_size() {
    let set = |entry: &Entry, revision, weight, uri: &str| {
        let mut entry = entry.clone();
        (entry.spec.weight, entry.spec.volume.uri) = (weight, uri.into());
        entry.note_new_settings(Revision(revision));
        entry
    };
    let first = set(&Entry::for_tests(), 90, 2, "first");
    // A registry that has started afresh counts from zero again.
    let second = set(&first, 5, 3, "second");
    assert!(second.has_same_log(&first));
    for (mut kept, other) in [(first.clone(), &second), (second.clone(), &first)] {
        kept.keep_latest_settings(other);
        assert_eq!(kept, second);
    }
    let mut grown = first;
    grown.spec.size_bytes *= 2;
    grown.keep_latest_settings(&second);
    assert_eq!((grown.spec.weight, &*grown.spec.volume.uri), (3, "first"));
}

#[test]
fn skips_past_unknown_mirrors_become_shorter_but_never_end() {
    let mut entry = Entry::for_tests();
    let skip = |_| {
        let before = entry.committed;
        entry.skip_past_unknown_mirrors();
        (entry.committed - before) * tandem_log::SECTOR_BYTES
    };
    let bytes: Vec<_> = (0..130_000).map(skip).collect();
    assert_eq!(bytes[500], 32 << 40);
    assert!(bytes[1500] > 4 << 40 && bytes.iter().all(|it| *it >= 256 << 30));
    assert!(bytes[..3000].iter().sum::<u64>() / tandem_log::SECTOR_BYTES <= Seq::FIRST_FILL.0 / 2);
    assert!(entry.check().is_ok());
}

/// A known issue. The other history can have logged as much as its hosts' flash holds.
#[test]
fn still_open_a_late_skip_is_shorter_than_a_large_flash() {
    let mut entry = Entry::for_tests();
    (0..3000).for_each(|_| entry.skip_past_unknown_mirrors());
    let before = entry.committed;
    entry.skip_past_unknown_mirrors();
    assert!((entry.committed - before) * tandem_log::SECTOR_BYTES < 1 << 40, "the bug is fixed");
}
