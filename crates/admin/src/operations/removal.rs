//! Removing a disk, and giving its volume back.

use std::cell::Cell;
use std::time::Duration;

use tandem_array::{AdminError, VolumeUri, initiator_name};
use tandem_log::DiskId;
use tandem_protocol::recovery::VolumeFacts;
use tandem_protocol::{DiskSpec, Entry, Token, Unproved};
use tandem_registry::{Disk, Label};
use tokio::time::{Instant, sleep, timeout};

use super::array::ARRAY_LAST_CALL;
use super::attachment::{check_is_whole, has_lost_its_fence};
use super::{Operator, POLL};
use crate::Error;
use crate::error::Result;

const BEING_DISCARDED: &str = "`disk remove --discard` has begun, and must be repeated if it was interrupted. To keep the disk";

/// How long a removal first leaves the LUN to another that has overtaken it. That doubles each time.
const FIRST_TURN: Duration = Duration::from_secs(5);

/// When a disk was removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removed {
    /// By an earlier command, in whichever way.
    Before,
    /// By this one.
    Now,
    /// By this one, but its RBD image keeps its stamp or the room for that.
    WithRoom {
        /// Where the disk ended.
        disk_bytes: u64,
    },
}

impl Operator {
    /// Returns once another removal has finished with this disk, or has had `turn` to do so. Two that both went
    /// on would keep ending each other's sessions.
    async fn give_way(&self, disk: &Disk, turn: Duration) -> Result<()> {
        self.note("another `disk remove` has overtaken this one");
        let (end, spec) = (Instant::now() + turn, &disk.entry.spec);
        let is_waiting = |it: Disk| it.entry.spec.id == spec.id && it.entry.attachment.is_none();
        while Instant::now() < end && self.find(&spec.name).await?.is_some_and(is_waiting) {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Opens a disk's volume to other programs. Returns false if it has stopped because the entry has changed.
    ///
    /// A write of an earlier removal, or of a try that lost its connection, may still be on its way. Its session
    /// is ended before the LUN loses its reservation.
    async fn give_back(&self, disk: &Disk, is_sound: bool, is_repeat: bool) -> Result<bool> {
        let (array, Entry { spec, epoch, .. }) = (self.array(), &disk.entry);
        let is_current = || async {
            matches!(self.find(&spec.name).await, Ok(Some(now)) if now.revision == disk.revision)
        };
        let may_have_held_write = Cell::new(is_repeat);
        if is_sound && disk.entry.journal_head > 0 {
            // A bad sector or a full pool must not keep the disk. The next `disk add` then refuses.
            self.note("the array has not answered");
            let tidied = array.tidy_journal(spec, *epoch, is_current()).await;
            may_have_held_write
                .set(is_repeat || matches!(tidied, Err(AdminError::Unreachable { .. })));
        }
        let attempt = || async {
            if may_have_held_write.replace(true) {
                array.shut_out_removals(&disk.entry, is_current()).await?;
            }
            array.give_back(&spec.volume, *epoch, is_current()).await
        };
        self.ask_array(|| async {
            match attempt().await {
                Err(_) if !is_current().await => Ok(false),
                result => result.map(|()| true),
            }
        })
        .await
    }

    /// Forgets a disk that is at rest. Its volume stays, as a plain image, and is opened to other
    /// programs unless `keep_fence`.
    pub async fn remove(&self, name: &str, keep_fence: bool) -> Result<Removed> {
        let (mut is_removed_now, mut removed) = (false, Removed::Now);
        let (mut last_epoch, mut turn) = (None, FIRST_TURN);
        while let Some(mut disk) = self.find(name).await? {
            // An entry that is not sound says nothing of its log, except that no host has any of it.
            let is_sound = disk.entry.check().is_ok();
            let is_unused = disk.entry.attachment.is_none()
                && if is_sound { disk.entry.is_at_rest() } else { disk.entry.holders.is_empty() };
            if !is_unused {
                let stopped = disk.entry.why_stopped().filter(|_| !is_sound);
                let stopped = stopped.map(|reason| Error::Stopped { name: name.into(), reason });
                return Err(stopped.unwrap_or(Error::InUse(name.to_owned())));
            }
            if let Some(reason) = disk.entry.stopped {
                return Err(Error::Stopped { name: name.to_owned(), reason });
            }
            let command = disk.entry.spec.volume.removing_command();
            let is_repeat = disk.entry.logins.iter().any(|it| it.host == command);
            if last_epoch.replace(disk.entry.epoch).is_some_and(|it| it < disk.entry.epoch)
                && is_repeat
            {
                self.give_way(&disk, turn).await?;
                (last_epoch, turn) = (None, 2 * turn);
                continue;
            }
            let mut gives_back = !keep_fence;
            // This comes before the epoch is raised, or a repeat would find the fence in order.
            if is_sound && disk.entry.spec.has_journal() {
                let (confirming, mut has_answered) = (self.confirm_at_rest(&disk), true);
                let confirmed = match keep_fence {
                    false => confirming.await,
                    // The array may be gone for good. Then the hosts must bear the entry out.
                    true => match timeout(ARRAY_LAST_CALL, confirming).await {
                        Err(_) | Ok(Err(Error::Volume(_))) => {
                            has_answered = false;
                            self.confirm_by_ledgers().await.map(|()| Some(VolumeFacts::default()))
                        }
                        Ok(answer) => answer,
                    },
                };
                let Some(facts) = confirmed? else { continue };
                // A resize that the entry lacks may have moved the fence and the superblock.
                if has_lost_its_fence(&facts, &disk.entry) {
                    self.confirm_by_ledgers().await?;
                    // There is no reservation to end, and a copy of the fence might land in data.
                    gives_back = false;
                }
                // Only the entry shows that the volume lacks acknowledged writes.
                if has_answered {
                    check_is_whole(&facts, &disk.entry)?;
                }
            }
            if !keep_fence && disk.entry.check_counts().is_err() {
                return Err(Error::UnsoundEntry(name.to_owned()));
            }
            if !keep_fence {
                self.end_listed_sessions(&disk.entry).await?;
            }
            if gives_back {
                // An epoch of our own outranks every old owner, and yields to an attach that races.
                disk.entry.epoch.0 += 1;
                disk.entry.list_command(command, initiator_name());
                match self
                    .with_retries(|| self.registry.compare_and_swap(disk.revision, &disk.entry))
                    .await?
                {
                    Ok(revision) => {
                        (disk.revision, last_epoch) = (revision, Some(disk.entry.epoch))
                    }
                    Err(_) => continue,
                }
                if !self.give_back(&disk, is_sound, is_repeat).await? {
                    continue;
                }
            }
            is_removed_now = self.with_retries(|| self.registry.remove(&disk)).await?;
            self.announce_removal(disk.entry.spec.id).await?;
            if is_removed_now && gives_back {
                let (array, fence) = (self.array(), Token::giving_back(disk.entry.epoch));
                self.note("the disk has been removed, but the array has not deleted its journal");
                if !self.ask_array(|| array.erase_journal(&disk.entry.spec, fence)).await? {
                    removed = Removed::WithRoom { disk_bytes: disk.entry.spec.size_bytes };
                }
            }
        }
        self.confirm_removed(name, is_removed_now).await?;
        Ok(if is_removed_now { removed } else { Removed::Before })
    }

    /// Forgets a disk in any state, with its attachment and its dirty data. It is for one whose volume
    /// is gone, and which can therefore never come to rest.
    ///
    /// A journal that is kept apart would outlast its volume, so its array must answer, unless `keep_fence`.
    pub async fn discard(&self, name: &str, keep_fence: bool) -> Result<()> {
        let mut is_removed_now = false;
        while let Some(mut disk) = self.find(name).await? {
            // A tombstone has no URI, so the fence comes before it, or a repeat could not raise it. The
            // disk is stopped first: an owner that met the fence would otherwise suspect etcd.
            if disk.entry.why_stopped().is_none() {
                disk.entry.stopped = Some(BEING_DISCARDED.into());
                let stop = || self.registry.compare_and_swap(disk.revision, &disk.entry);
                match self.with_retries(stop).await? {
                    Ok(revision) => disk.revision = revision,
                    // No swap can change an entry of another era.
                    Err(now) if now.revision == disk.revision => {}
                    Err(_) => continue,
                }
            }
            // No later disk could climb over a fence at an impossible epoch.
            let is_countable = disk.entry.check_counts().is_ok();
            disk.entry.epoch.0 += u64::from(is_countable);
            // A fence writes a LUN's copy of it. If a recovery doubts the volume, that may land in data.
            let mut doubts = disk.entry.doubt.iter().flat_map(|it| &it.reasons);
            let may_fence = is_countable && doubts.all(Unproved::is_possible_loss);
            let spec = &disk.entry.spec;
            let fence = Token { epoch: disk.entry.epoch, connection: 0 };
            let is_apart =
                spec.volume.uri.parse().is_ok_and(|it: VolumeUri| it.keeps_journal_apart());
            let mut has_journal_left = false;
            if may_fence && is_apart && !keep_fence {
                self.note_done(format!(
                    "disk {name} is stopped, and stays until Ceph can delete its journal: repeat this, or add \
                     --keep-fence to leave the journal there"
                ));
                has_journal_left = self.fence_or_erase(spec, fence).await?;
                if self.find(name).await?.is_none_or(|now| now.revision != disk.revision) {
                    continue;
                }
            } else if may_fence {
                // If the volume is there after all, this shuts out an owner that is cut off from etcd.
                self.note("the array has not answered");
                let _ = timeout(ARRAY_LAST_CALL, self.array().fence(&spec.volume, fence)).await;
            }
            is_removed_now = self.with_retries(|| self.registry.remove(&disk)).await?;
            // A repeated swap is refused if its first try has landed.
            let must_erase = has_journal_left
                && (is_removed_now
                    || self.find(name).await?.is_none_or(|now| now.entry.spec.id != spec.id));
            if must_erase {
                self.note_done(format!(
                    "disk {name} is removed, but its journal may be left in Ceph: delete its objects with `rados rm`"
                ));
            }
            if is_removed_now {
                self.announce_removal(spec.id).await?;
            }
            if must_erase {
                self.erase_discarded_journal(spec, fence).await?;
            }
        }
        self.confirm_removed(name, is_removed_now).await
    }

    /// Returns true once the image is fenced and its journal answers, or false once both have proved to be gone.
    /// Whatever else refuses the fence refuses that deletion too, while etcd still has the URI for a repeat.
    async fn fence_or_erase(&self, spec: &DiskSpec, fence: Token) -> Result<bool> {
        let array = self.array();
        self.note("the array has not answered");
        if self.ask_array(|| array.fence(&spec.volume, fence)).await.is_ok() {
            return self.ask_array(|| array.reach_journal(&spec.volume)).await.map(|()| true);
        }
        self.ask_array(|| array.erase_journal(spec, fence)).await.map(|_| false)
    }

    /// A try that stops halfway has used its token up, so each has a new one. The image was fenced while etcd
    /// had the disk, so a later disk's epoch outranks them all.
    async fn erase_discarded_journal(&self, spec: &DiskSpec, fence: Token) -> Result<()> {
        let (array, tries) = (self.array(), Cell::new(0));
        let next_fence = || Token { connection: tries.replace(tries.get() + 1), ..fence };
        self.ask_array(|| array.erase_journal(spec, next_fence())).await.map(drop)
    }

    /// Only a tombstone shows that a disk was removed. Its name is also missing from an etcd that was
    /// emptied, and in which new flash has founded a cluster. And an old tombstone is all that a restored
    /// etcd has of a name that has been used again since.
    async fn confirm_removed(&self, name: &str, is_removed_now: bool) -> Result<()> {
        if is_removed_now {
            return Ok(());
        }
        let is_removed =
            self.entries_with(Label::Name(name)).await?.iter().any(|it| it.entry.removed);
        is_removed.then_some(()).ok_or_else(|| Error::NoSuchDisk(name.to_owned()))?;
        self.confirm_by_ledgers().await
    }

    /// Puts the tombstone in the ledgers, so that no recovery brings the disk back. A host that does not
    /// answer looks for it later.
    async fn announce_removal(&self, disk: DiskId) -> Result<()> {
        self.tell_live_hosts(async |client| client.note_removal(disk).await).await
    }
}
