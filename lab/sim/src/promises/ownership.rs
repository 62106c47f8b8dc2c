//! Promise 3: at most one host accepts writes. A stale owner never acknowledges, and never
//! destages old over new.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::DiskId;
use tandem_protocol::{Attachment, Entry, Era, Generation, GuestError, GuestId};

use super::{Promise, Promises, Request, Tick, Verdict, ensure};
use crate::stamp::{Content, ORIGIN};
use crate::world::Process;
use crate::{Ask, Connection};

#[derive(Default)]
pub(crate) struct Ownership {
    disks: BTreeMap<DiskId, Rights>,
    /// The daemons whose names a twin has taken. No attachment is theirs any more.
    pub displaced: BTreeSet<Process>,
    /// When a write was last put in place in a sector, if it was unanswered then.
    tries: BTreeMap<(GuestId, u64), Tick>,
}

#[derive(Default)]
struct Rights {
    /// The attachment and the migration intent, as the registry has them now.
    live: [Option<Attachment>; 2],
    /// The era of that entry.
    era: Era,
    /// Every generation that has been the attachment.
    attached: BTreeSet<Generation>,
    /// The newest that a guest or the operator has seen being served.
    served: Generation,
    /// Those that the operator has been told are detached, apart from any that a later one covers.
    detached: Vec<Attachment>,
}

impl Ownership {
    pub fn entry_changed(&mut self, entry: &Entry) {
        let rights = self.disks.entry(entry.spec.id).or_default();
        (rights.live, rights.era) = ([entry.attachment, entry.migration], entry.era);
        rights.attached.extend(entry.attachment.map(|right| right.generation));
    }

    /// A restored entry has been changed, so hosts may disagree on which attachment is live until
    /// the recovery. Either may then be refused.
    pub fn split(&mut self, disk: DiskId) {
        self.disks.entry(disk).or_default().live = [None; 2];
    }

    /// A restored entry is believed by a host that knows no better. It can show a live attachment as
    /// ended only if a recovery has forgotten the entry's history.
    pub fn restored(&mut self, entry: &Entry) {
        let Rights { live, era, .. } = self.disks.entry(entry.spec.id).or_default();
        let has_ended = |right: &mut Attachment| {
            (entry.era > *era || right.generation <= entry.generation)
                && ![entry.attachment, entry.migration].contains(&Some(*right))
        };
        for right in live {
            right.take_if(has_ended);
        }
    }

    /// Returns whether this is news.
    pub(super) fn begins_to_serve(&mut self, disk: DiskId, generation: Generation) -> bool {
        let rights = self.disks.entry(disk).or_default();
        let news = generation > rights.served && rights.attached.contains(&generation);
        if news {
            rights.served = generation;
        }
        news
    }

    /// The operator has been told that an attachment is over, so no later request of its guest may succeed.
    pub fn detached(&mut self, disk: DiskId, right: Attachment) {
        let Rights { detached, .. } = self.disks.entry(disk).or_default();
        detached.retain(|it| it.generation >= right.generation);
        detached.push(right);
    }

    pub fn was_served(&self, disk: DiskId, generation: Generation) -> bool {
        self.disks.get(&disk).is_some_and(|rights| rights.served == generation)
    }

    pub(super) fn is_superseded(&self, connection: Connection) -> bool {
        let Connection { disk, generation, process, .. } = connection;
        let right = Attachment { host: process.node.id(), generation };
        // A restored registry can give one generation to two hosts.
        let has_ended = |it: &Attachment| generation < it.generation || *it == right;
        let rights = self.disks.get(&disk);
        rights.is_some_and(|it| generation < it.served || it.detached.iter().any(has_ended))
    }

    /// A stale connection gets only errors, and a live one gets none.
    pub(super) fn check_answer(
        &mut self,
        id: GuestId,
        request: &Request,
        error: Option<&GuestError>,
    ) -> Verdict {
        let Connection { disk, generation, process, .. } = request.connection;
        let rights = self.disks.entry(disk).or_default();
        let right = match (error, &request.ask) {
            (Some(GuestError::Invalid | GuestError::ReadOnly), _) | (None, Ask::Status(..)) => {
                false
            }
            (Some(GuestError::Moved), _) => {
                // A restored registry can give one generation to two hosts.
                !rights.live.contains(&Some(Attachment { host: process.node.id(), generation }))
                    || self.displaced.contains(&process)
                    || request.is_abandoned
            }
            (Some(GuestError::Damaged), _) | (None, Ask::Flush | Ask::Arrive) => true,
            (None, Ask::Read(_)) => !request.stale,
            (None, Ask::Write(_) | Ask::Zero(_)) => {
                !request.stale && rights.attached.contains(&generation)
            }
        };
        ensure!(
            right,
            Promise::OneOwner,
            "{process:?} answered #{} ({:?}) of {generation:?} with {:?}, while the registry has {:?}",
            id.0,
            request.ask,
            error.map_or(Ok(()), Err),
            rights.live
        );
        Ok(())
    }
}

impl Promises {
    /// Checks one sector that is written in place on the array.
    pub fn array_overwrites(
        &mut self,
        disk: DiskId,
        sector: u64,
        old: &[u8],
        new: &[u8],
    ) -> Verdict {
        let (old, new) = (Content::of(disk, sector, old), Content::of(disk, sector, new));
        let right = match (old, new) {
            (_, Content::Foreign) => false,
            (_, Content::Written(write)) if write != ORIGIN && self.request(write).stale => false,
            (Content::Written(old), new) if old != ORIGIN => {
                self.is_abandoned_try(old, sector)
                    || self.may_follow(self.request(old), new, sector)
            }
            _ => true,
        };
        ensure!(
            right,
            Promise::OneOwner,
            "the array got {new} over {old} in sector {sector} of d{}",
            disk.0
        );
        match new {
            Content::Written(write) if self.unanswered.contains(&write) => {
                let now = self.tick();
                self.ownership.tries.insert((write, sector), now);
            }
            Content::Written(write) => drop(self.ownership.tries.remove(&(write, sector))),
            _ => {}
        }
        Ok(())
    }

    /// A write-through can land just as its claim ends. If the next claim puts the write in the
    /// log, it is acknowledged from there, and the copy in place counts for nothing.
    fn is_abandoned_try(&self, write: GuestId, sector: u64) -> bool {
        let landed = self.ownership.tries.get(&(write, sector));
        landed.is_some_and(|at| *at < self.request(write).resumed)
    }

    fn may_follow(&self, old: &Request, new: Content, sector: u64) -> bool {
        let disk = old.connection.disk;
        // A write that was never acknowledged may be undone.
        if old.succeeded.is_none_or(|at| at < self.histories[&disk].forgiven) {
            return true;
        }
        let not_before = |new: &Request| new.succeeded.is_none_or(|at| at > old.began);
        match new {
            Content::Written(new) => new != ORIGIN && not_before(self.request(new)),
            _ => self.requests.iter().rev().any(|new| {
                matches!(&new.ask, Ask::Zero(sectors) if sectors.contains(&sector))
                    && new.connection.disk == disk
                    && not_before(new)
            }),
        }
    }
}
