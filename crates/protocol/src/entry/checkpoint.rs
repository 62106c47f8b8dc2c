//! A checkpoint, as a disk's entry has it: a position in the log, over the volume as it then was.
//!
//! It holds for as long as nothing newer reaches the volume, and every owner obeys it
//! (`owner/checkpoint.rs`). One that has ended stays in the entry until the next is made, so that a
//! release which is repeated gets the same answer.

use serde::{Deserialize, Serialize};
use tandem_log::{Epoch, HostId, Seq};

use crate::{Entry, Generation, Refusal};

/// Bounds the entry. An export that drops off the list lasts until its host restarts.
const MOST_LATER_EXPORTS: usize = 16;

/// A crash-consistent image of a disk at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// What connections to its export are stamped with. It is random, so that no other image has
    /// it, even after the registry has gone back in time.
    pub id: Generation,
    /// The image has the records before this, and none from it on.
    pub position: Seq,
    /// The size of the image.
    pub size_bytes: u64,
    /// The host that made it, whose export goes on working wherever the disk moves.
    pub host: HostId,
    /// The last epoch whose owner is known to have obeyed it.
    pub obeyed_in: Epoch,
    /// The time until it expires. Hosts share no clock, so each owner counts this down.
    pub seconds_left: u64,
    /// Why it could not be kept, if it could not.
    pub broken: Option<Breakage>,
    /// The operator has let it go.
    pub released: bool,
    /// The job that it was made for. Only release 0.3.0 made checkpoints without a name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<JobName>,
    /// Its job may be copying the volume, and not only the export.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub on_array: bool,
}

/// What a backup job calls itself, so that it cannot be given another's checkpoint, or release one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct JobName([u8; 32]);

impl JobName {
    /// Returns `None` unless `text` has 1 to 32 letters, digits, dots, hyphens and underscores.
    pub const fn new(text: &str) -> Option<Self> {
        let (text, mut padded, mut at) = (text.as_bytes(), [0; 32], 0);
        while at < text.len() && at < padded.len() {
            if !(text[at].is_ascii_alphanumeric() || matches!(text[at], b'-' | b'_' | b'.')) {
                return None;
            }
            padded[at] = text[at];
            at += 1;
        }
        if at > 0 && at == text.len() { Some(Self(padded)) } else { None }
    }
}

impl TryFrom<String> for JobName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Self::new(&text)
            .ok_or("a job's name has 1 to 32 letters, digits, dots, hyphens and underscores")
    }
}

impl From<JobName> for String {
    fn from(JobName(padded): JobName) -> Self {
        padded.into_iter().take_while(|byte| *byte != 0).map(char::from).collect()
    }
}

/// A random number that one `disk checkpoint` sends with each of its tries. The id of the checkpoint that it
/// begins has that number, so any owner can tell those tries from another run of the job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller(pub u32);

/// Why a checkpoint could not be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Breakage {
    #[error("the disk's log is about to fill the flash, the index or the array journal")]
    Space,
    #[error("the disk's writes go through to the array")]
    WriteThrough,
    #[error("some of the log has too few copies, and only the array can protect it")]
    Underprotected,
    #[error("the disk had to be drained")]
    Drain,
    #[error("nobody released it in time")]
    Expired,
    #[error("a loss of data, or a restore of the volume, was accepted")]
    Loss,
    #[error("the volume went back in time")]
    Rollback,
    #[error("etcd was recovered")]
    Recovery,
    #[error("a release of Tandem that has no checkpoints owned the disk")]
    OlderRelease,
}

impl Checkpoint {
    /// Whether owners must still obey it.
    pub fn is_held(&self) -> bool {
        self.broken.is_none() && !self.released
    }

    /// Refuses any job but the one that it was made for.
    pub fn check_job(&self, job: Option<JobName>) -> Result<(), Refusal> {
        let named = |name| format!("--job {}", String::from(name));
        let other = || Refusal::CheckpointOfOtherJob(self.job.map_or("no --job".into(), named));
        (self.job == job).then_some(()).ok_or_else(other)
    }
}

impl Generation {
    /// Attachments are counted from one, and never get this far.
    const FIRST_CHECKPOINT: u64 = 1 << 63;

    /// The rest stays random, because two tries of one caller can fix different images.
    pub(crate) fn of_checkpoint(random: u64, begun_by: Option<Caller>) -> Self {
        let id = begun_by.map_or(random, |Caller(number)| random << u32::BITS | u64::from(number));
        Self(id | Self::FIRST_CHECKPOINT)
    }

    /// The caller that has begun the checkpoint with this id. Checkpoints that were made together have the same.
    pub fn begun_by(self) -> Caller {
        Caller(self.0 as u32)
    }

    /// Whether it stamps connections to a checkpoint's export, and not to an attachment.
    pub fn is_checkpoint(self) -> bool {
        self.0 >= Self::FIRST_CHECKPOINT
    }
}

impl Entry {
    /// The checkpoint that owners must obey, if there is one.
    pub fn held_checkpoint(&self) -> Option<Checkpoint> {
        self.checkpoint.filter(Checkpoint::is_held)
    }

    /// The hosts that must offer the held checkpoint, wherever the disk is.
    pub(crate) fn checkpoint_hosts(&self) -> impl Iterator<Item = HostId> {
        let later = self.checkpoint_exports.iter().filter(|(id, _)| self.holds_checkpoint(*id));
        self.held_checkpoint().map(|it| it.host).into_iter().chain(later.map(|(_, host)| *host))
    }

    /// Makes `host` one of those. Returns whether that changed the entry.
    pub fn keep_checkpoint_export(&mut self, host: HostId) -> bool {
        let is_new = self.checkpoint_hosts().all(|it| it != host);
        let Some(held) = self.held_checkpoint().filter(|_| is_new) else { return false };
        self.checkpoint_exports.retain(|(id, _)| *id == held.id);
        self.checkpoint_exports.insert(0, (held.id, host));
        self.checkpoint_exports.truncate(MOST_LATER_EXPORTS);
        true
    }

    /// The last checkpoint, held or broken, until its job has released it.
    pub fn unreleased_checkpoint(&self) -> Option<Checkpoint> {
        self.checkpoint.filter(|it| !it.released && self.released_detached != Some(it.id))
    }

    /// Why no other may be made yet. Whoever relies on a checkpoint that broke must hear of that,
    /// and not be given a later image in its place.
    pub(crate) fn unreported_breakage(&self) -> Option<Breakage> {
        self.unreleased_checkpoint()?.broken
    }

    /// Whether an attached disk's checkpoint has broken, and waits for its job to release it.
    pub(crate) fn has_broken_checkpoint(&self) -> bool {
        self.attachment.is_some() && self.unreported_breakage().is_some()
    }

    /// Releases the broken checkpoint of `job` if the disk is detached, and so has no owner to do that.
    /// Returns whether it changed the entry.
    pub fn release_if_detached(&mut self, job: Option<JobName>) -> bool {
        let broken = self.unreleased_checkpoint().filter(|it| it.broken.is_some() && it.job == job);
        let Some(broken) = broken.filter(|_| self.attachment.is_none()) else { return false };
        self.released_detached = Some(broken.id);
        true
    }

    /// In a recovery, keeps such a release of this entry's checkpoint if `other` has it.
    pub(crate) fn keep_release(&mut self, other: &Self) {
        if self.checkpoint.is_some_and(|it| other.released_detached == Some(it.id)) {
            self.released_detached = other.released_detached;
        }
    }

    /// What a release by `job` comes to, unless it has yet to be recorded. A release without a name is
    /// only for a checkpoint without one.
    pub fn outcome_of_release(&self, job: Option<JobName>) -> Option<Result<(), Refusal>> {
        let Some(last) = self.checkpoint else {
            return Some(job.map(drop).ok_or(Refusal::JobNeeded));
        };
        if let Err(refusal) = last.check_job(job) {
            return Some(Err(refusal));
        }
        let is_over = self.unreleased_checkpoint().is_none();
        is_over.then(|| last.broken.map_or(Ok(()), |why| Err(Refusal::ReleasedBroken(why))))
    }

    /// Whether the checkpoint with this id is held.
    pub(crate) fn holds_checkpoint(&self, id: Generation) -> bool {
        self.held_checkpoint().is_some_and(|it| it.id == id)
    }

    /// Marks the checkpoint as broken, unless it has ended already.
    pub(crate) fn break_checkpoint(&mut self, why: Breakage) {
        if let Some(checkpoint) = self.checkpoint.as_mut().filter(|it| it.is_held()) {
            checkpoint.broken = Some(why);
        }
    }

    /// Passes the checkpoint on to the epoch that is being opened. A release that does not know
    /// the field keeps it, and destages past it all the same.
    pub(crate) fn pass_on_checkpoint(&mut self) {
        match self.checkpoint.as_mut().filter(|it| it.is_held()) {
            Some(held) if held.obeyed_in == self.log.opened => held.obeyed_in = self.epoch,
            _ => self.break_checkpoint(Breakage::OlderRelease),
        }
    }
}
