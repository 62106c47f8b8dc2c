//! Changing a disk's size, copies or policy, in use or not.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Instant;

use tandem_array::AdminError;
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Change, DiskSpec, Entry, Policy, Refusal, Revision};
use tandem_registry::Disk;
use tokio::time::sleep;

use super::adding::{check_copies, check_size};
use super::attachment::ask_the_owner;
use super::owner_routing::Step;
use super::{Operator, POLL, TIMEOUT};
use crate::Error;
use crate::api::{CallError, HostClient, ProblemCode};
use crate::error::Result;

/// The journal's new superblock must be clear of its old one.
const MIN_GROWTH_BYTES: u64 = JournalSuperblock::BYTES;

impl Operator {
    /// Grows a disk, and returns when its guest can use the new space, which reads as zeros.
    pub async fn resize(&self, name: &str, size_bytes: u64) -> Result<DiskSpec> {
        check_size(size_bytes)?;
        // Nothing is done to a volume on the word of an etcd that has lost data.
        self.with_retries(|| self.registry.cluster()).await?.era()?;
        let entry = self.disk(name).await?.entry;
        if let Some(reason) = entry.why_stopped() {
            return Err(Error::Stopped { name: name.to_owned(), reason });
        }
        if size_bytes < entry.spec.size_bytes {
            return Err(Error::Unusable(Refusal::Shrink(entry.spec.size_bytes)));
        }
        if let Some(intent) = entry.migration.filter(|_| size_bytes > entry.spec.size_bytes) {
            return Err(Error::Unusable(Refusal::Migrating(intent.host)));
        }
        if (1..MIN_GROWTH_BYTES).contains(&(size_bytes - entry.spec.size_bytes)) {
            return Err(Error::Unusable(Refusal::TooLittleGrowth));
        }
        let array = self.array();
        let (volume, disk_bytes) = (&entry.spec.volume, entry.spec.size_bytes);
        self.ask_array(|| array.check_size(volume, disk_bytes, size_bytes == disk_bytes)).await?;
        let growth = self.ask_array(|| array.grow(volume, size_bytes)).await?;
        let spec = self.change(name, Change::Growth(growth)).await?;
        // A caretaker may have made the change, while the guest's host still offers the old size.
        self.note_done(format!("disk {name} has that size, but its guest's host may not know yet"));
        self.spread_settings(&spec, false).await.map(|()| spec)
    }

    /// For an entry that was found on a volume. A resize writes its new superblock before the switch,
    /// and one that is given up leaves it there. A takeover from that would zero a journal that is in use,
    /// or a guest's data if a smaller resize has followed. The new space was zeroed first, so any superblock
    /// in it is later. One that stays in its place is written only after the switch.
    pub(super) async fn check_resize_was_made(&self, found: &Entry, search: bool) -> Result<()> {
        let Some(old) = found.old_journal.clone().filter(|it| it.end < found.spec.journal_end())
        else {
            return Ok(());
        };
        let (array, mut before) = (self.array(), found.spec.clone());
        (before.size_bytes, before.volume.journal_bytes) = (old.start, old.end - old.start);
        let facts = self.ask_array(|| array.read_facts(&before)).await?;
        let mut real_bytes = facts.last_entry().map(|_| old.start);
        if real_bytes.is_none() && search {
            self.note("the volume is being searched for a later resize, which --force skips");
            real_bytes = self.ask_array(|| array.find_size_between(&before, &found.spec)).await?;
        }
        real_bytes.map_or(Ok(()), |size_bytes| {
            Err(Error::Volume(AdminError::Refused(format!(
                "its resize was never finished, and its journal is in another place: add it with --size {size_bytes}"
            ))))
        })
    }

    /// Changes on how many hosts a write must be, or when it is acknowledged. It returns when that
    /// holds for every new write. Repair then gives the dirty data its copies.
    pub async fn set_protection(
        &self,
        name: &str,
        copies: Option<usize>,
        policy: Option<Policy>,
    ) -> Result<DiskSpec> {
        copies.map_or(Ok(()), check_copies)?;
        self.change(name, Change::Protection { copies, policy }).await
    }

    async fn change(&self, name: &str, change: Change) -> Result<DiskSpec> {
        // Hosts that have given the disk up, as one does that has no path to its volume.
        let tried = RefCell::new(BTreeSet::new());
        let route = async |Disk { entry, .. }: &Disk| {
            let is_complete = change.is_complete_in(entry).map_err(Error::Unusable)?;
            let claimant = entry.attachment.map(|right| right.host).or(entry.taker);
            match claimant {
                // Its answer says that the disk is served again, or else closed again.
                Some(host) if self.is_live(host).await? => Ok(Step::Ask(host)),
                // An owner that is out of touch may be making an earlier command's change.
                _ if entry.owner.is_some_and(|it| it.epoch == entry.epoch) && is_complete => {
                    Ok(ask_the_owner(entry))
                }
                _ if is_complete => Ok(Step::Done),
                _ if !entry.is_at_rest() && entry.taker.is_some() => Ok(ask_the_owner(entry)),
                _ => {
                    let passed_over = tried.borrow().clone();
                    let host = self.any_live_host(entry, &passed_over).await?;
                    if host.is_none() {
                        tried.borrow_mut().clear();
                    }
                    Ok(host.map_or(Step::Wait, Step::Ask))
                }
            }
        };
        // An interrupt calls a resize off, but one that times out has only stopped waiting.
        let go_on_after =
            || Some(self.deadline.get()?.saturating_duration_since(Instant::now() + TIMEOUT));
        let mut announced_as = self.announce(name, &change).await?;
        loop {
            let call = async |client: &HostClient| match client
                .change(name, &change, announced_as, go_on_after())
                .await
            {
                Err(CallError::Answered(it)) if it.code == ProblemCode::NotOwner => {
                    Ok(Some(client.host))
                }
                answer => answer.map(|()| None),
            };
            let ask = async |host| self.retry_call(host, name, true, &call).await;
            let outcome = self.route(name, &route, ask).await.map(Option::flatten);
            match outcome {
                Ok(None) => return Ok(self.disk(name).await?.entry.spec),
                Ok(Some(has_given_up)) => {
                    tried.borrow_mut().insert(has_given_up);
                    sleep(POLL).await;
                }
                // Another command has begun while this one still runs, so either may come last.
                Err(Error::Refused { problem, .. })
                    if problem.reason.as_deref() == Some((&Refusal::ChangedMeanwhile).into()) =>
                {
                    sleep(POLL).await;
                    announced_as = self.announce(name, &change).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Ends every earlier command of this kind that no owner is carrying out, and returns this one's name.
    /// No swap that such a command has sent can land afterwards.
    async fn announce(&self, name: &str, change: &Change) -> Result<Revision> {
        loop {
            let Disk { mut entry, revision } = self.disk(name).await?;
            // Routing refuses these.
            if entry.why_stopped().is_some() || !entry.spec.has_journal() {
                return Ok(revision);
            }
            change.applied_to(&entry.spec).map_err(Error::Unusable)?;
            match change {
                Change::Protection { .. } => {
                    self.keep_to(&entry, |it| (it.settings_version, it.last_set))?
                }
                Change::Growth(_) => self.keep_to(&entry, |it| it.last_resize)?,
            }
            change.announce_in(&mut entry, revision);
            let swap = self.with_retries(|| self.registry.compare_and_swap(revision, &entry));
            if swap.await?.is_ok() {
                self.note_own_change(name, |it| change.announce_in(it, revision));
                return Ok(revision);
            }
        }
    }
}
