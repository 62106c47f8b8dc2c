//! One disk's newest entry, and what cannot be proved about it.

use std::collections::BTreeSet;

use tandem_log::{DiskId, Epoch, FlashId, HostId, Seq};

use super::survey::Survey;
use super::{Options, VolumeFacts};
use crate::limits::SKIP_AFTER_LOSS_SECTORS;
use crate::rules::{Rule, holds};
use crate::{
    Attachment, Breakage, Doubt, Entry, Era, Floor, Generation, Holder, Identity, LedgerRecord,
    Revision, Token, Unproved,
};

/// A host that is gone may have made claims and attachments that nobody else saw. Rebuilding skips
/// this many of each for every era that has begun since the evidence was made.
pub(super) const SKIPPED: u64 = 1024;

/// What the evidence says of one disk.
pub(super) struct Finding {
    /// The newest entry that was found.
    pub newest: Entry,
    /// The hosts whose ledgers have that state of the log.
    pub found_on: Vec<HostId>,
    /// What keeps the disk stopped, whatever becomes of other disks.
    pub reasons: Vec<Unproved>,
    /// Whether an earlier recovery found another disk with its name or its volume.
    pub had_rival: bool,
    /// The entry that opens the disk again. Its attachment is the newest, so that guest carries on.
    pub rebuilt: Entry,
    unheard: Vec<HostId>,
    floor: Floor,
}

impl Finding {
    /// The entry that keeps the disk stopped. Its log is as it was found, so that a ledger which is
    /// heard later can outrank it.
    pub fn stopped(&self, reasons: Vec<Unproved>) -> Entry {
        let (unheard, found_in, floor) = (self.unheard.clone(), self.newest.era, self.floor);
        let doubt = Doubt { reasons, unheard, found_in, floor };
        let (era, stopped) = (floor.era, Some(doubt.describe()));
        Entry { era, stopped, doubt: Some(doubt.into()), ..self.newest.clone() }
    }
}

impl Floor {
    fn of(entry: &Entry) -> Self {
        Self { era: entry.era, epoch: entry.epoch, generation: entry.generation }
    }

    /// A fence does not say which era it is from, so it counts as from the first. Each attach made a
    /// claim too, so the fence is also the best guess at a generation that is forgotten.
    fn of_fence(epoch: Epoch) -> Self {
        Self { era: Era(0), epoch, generation: Generation(epoch.0) }
    }

    /// Each era in between began with a recovery that may be known to nobody now.
    fn above(self, seen: Self) -> Self {
        let skipped = SKIPPED * self.era.0.saturating_sub(seen.era.0);
        let epoch = self.epoch.max(Epoch(seen.epoch.0 + skipped));
        let generation = self.generation.max(Generation(seen.generation.0 + skipped));
        Self { epoch, generation, ..self }
    }
}

/// An entry as it was before anybody stopped it.
fn as_found(entry: &Entry) -> Entry {
    let era = entry.doubt.as_ref().map_or(entry.era, |doubt| doubt.found_in);
    Entry { era, stopped: None, doubt: None, ..entry.clone() }
}

/// The log decides, because a restored entry can be claimed and attached without being opened.
fn newest<'a>(entries: impl Iterator<Item = &'a Entry>) -> Option<&'a Entry> {
    entries.max_by_key(|entry| (entry.log, entry.watermark, entry.attachment_order(), entry.epoch))
}

/// A recovery ends every attachment that it does not keep, even one that it never heard of.
fn is_in_last_era(right: Attachment, all: &[Entry]) -> bool {
    let last = all.iter().map(|entry| entry.era).max();
    let mut entries = all.iter().filter(|entry| Some(entry.era) == last);
    entries.any(|entry| [entry.attachment, entry.migration].contains(&Some(right)))
}

/// Whether the volume can be shown to be the disk's still. One that was given back may have been
/// overwritten since, or made into another disk, whose epochs then start at the fence that it found.
fn is_own_volume(newest: &Entry, VolumeFacts { fence, superblock, .. }: &VolumeFacts) -> bool {
    if fence.epoch > newest.epoch && *fence >= Token::giving_back(fence.epoch) {
        return false;
    }
    // A stamp shows that the superblock was written. Only a resize or a later user of the volume takes that away.
    if newest.stamp != crate::Stamp::default()
        && superblock.has_nothing_of(newest.spec.id)
        && fence.epoch > newest.epoch
        && !newest.may_be_outgrown_at(*fence)
    {
        return false;
    }
    let was_opened = newest.log.opened > Epoch(0);
    let last_use = if was_opened { newest.log.opened } else { newest.epoch };
    match superblock.entries().max_by_key(|entry| entry.log.opened) {
        Some(last) if last.spec.id == newest.spec.id => true,
        Some(other) if other.log.opened > last_use => false,
        // The first owner writes the superblock in the background, but it has fenced the volume. A disk
        // that was never opened has left nothing, and comes back as no more than a name.
        _ => !was_opened || fence.epoch > Epoch(0),
    }
}

impl<'a> Survey<'a> {
    /// The newest of the ledgers' entries and the registry's, which says where the volume is, with the
    /// latest settings, which say how to reach it.
    pub fn newest(&self, disk: DiskId) -> Entry {
        let all = || self.records(disk).map(|(_, it)| &it.entry).chain(self.in_registry(disk));
        let found =
            newest(all()).expect("the registry or a ledger has each disk that is decided about");
        let mut found = found.clone();
        all().for_each(|entry| found.keep_latest_settings(entry));
        self.find_password(&mut found);
        found
    }

    /// Gives an entry whose host has lost its key the latest password that any other copy has. If that
    /// is out of date, the array refuses it.
    fn find_password(&self, entry: &mut Entry) {
        let disk = entry.spec.id;
        let in_ledgers = self.records(disk).map(|(_, it)| &it.entry);
        let mut copies = Vec::from_iter(in_ledgers.chain(self.in_registry(disk)));
        copies.sort_by_key(|it| it.settings_version);
        copies.iter().rev().for_each(|it| entry.spec.volume.borrow_password(&it.spec.volume));
    }

    /// Weighs all that is known of one disk, for a recovery of `era`.
    pub fn examine(
        &self,
        disk: DiskId,
        volume: Result<&VolumeFacts, &str>,
        options: &Options,
        era: Era,
    ) -> Finding {
        let on_volume = volume.ok().and_then(|it| it.entry(&self.newest(disk).spec));
        let in_ledgers = self.records(disk).map(|(_, record)| &record.entry);
        let acted_on: Vec<_> = on_volume.iter().chain(in_ledgers).collect();
        let all = acted_on.iter().copied().chain(self.in_registry(disk));
        let all: Vec<_> = all.map(as_found).collect();
        // A swap that had timed out can land on a restored entry, and get a version that was used.
        let is_namesake = |entry: &Entry| {
            let mut same_version = acted_on.iter().filter(|it| it.log == entry.log).peekable();
            same_version.peek().is_some() && !same_version.any(|it| it.has_same_log(entry))
        };
        // No epoch serves from an entry that the superblock shows to be out of date, however new it looks.
        let is_shut_out = |entry: &Entry| on_volume.iter().any(|it| !entry.has_history_of(it));
        let candidates = all.iter().filter(|entry| !is_namesake(entry) && !is_shut_out(entry));
        let mut newest = newest(candidates).expect("no entry is its own namesake").clone();
        all.iter().for_each(|entry| newest.keep_logins(entry));
        all.iter().for_each(|entry| newest.keep_release(entry));
        all.iter().for_each(|entry| newest.keep_latest_attachment(entry));
        all.iter().for_each(|entry| newest.keep_latest_settings(entry));
        self.find_password(&mut newest);
        if newest.attachment.is_some_and(|right| !is_in_last_era(right, &all)) {
            (newest.attachment, newest.migration) = (None, None);
        }
        let fence = volume.map(|it| it.fence.epoch).ok();

        let is_standing = |doubt: &&Doubt| !all.iter().any(|entry| doubt.is_ended_by(entry));
        let earlier: Vec<_> = self.doubts(disk).filter(is_standing).collect();

        let mut unheard: BTreeSet<_> = self.lost_since(self.position_of(&newest)).collect();
        unheard.extend(earlier.iter().flat_map(|doubt| self.still_unheard(doubt)));
        let mut reasons = Vec::from_iter(match volume {
            Ok(facts) => (!is_own_volume(&newest, facts)).then_some(Unproved::VolumeDisowned),
            Err(why) => Some(Unproved::VolumeUnreadable(why.into())),
        });
        if self.is_size_in_doubt(disk, volume.ok(), options) && holds(Rule::DoubtMovedJournal) {
            reasons.push(Unproved::JournalMoved);
        }
        let kept = |is_kind: fn(&Unproved) -> bool, stands: &dyn Fn(&Doubt) -> bool| {
            let standing = earlier.iter().filter(|doubt| stands(doubt));
            standing.flat_map(|doubt| &doubt.reasons).find(|it| is_kind(it)).cloned()
        };
        // No evidence can merge two histories, and only a missing ledger can settle a doubt about those.
        let forked = kept(|it| matches!(it, Unproved::TwoHistories(..)), &|_| true);
        reasons.extend(forked.or_else(|| second_history(&newest, &all)));
        let no_news = |doubt: &Doubt| self.still_unheard(doubt).count() == doubt.unheard.len();
        let hidden = kept(|it| matches!(it, Unproved::LedgersLost(_)), &no_news);
        reasons
            .extend(hidden.or_else(|| self.hidden_writes(&newest, &all, volume.ok()?, &unheard)));

        let seen = all.iter().map(Floor::of).chain(earlier.iter().map(|doubt| doubt.floor));
        let seen = seen.chain(fence.map(Floor::of_fence));
        let floor = seen.fold(Floor { era, ..Floor::default() }, Floor::above);
        let found_on = self.records(disk).filter(|(_, record)| record.entry.log == newest.log);
        // An epoch serves only once the superblock has its opening, or else two ledgers do.
        let replaced = self.replaced_since(self.position_of(&newest)).collect();
        let shows_every_opening = unheard.union(&replaced).count() <= 1
            && reasons.is_empty()
            && volume.is_ok_and(|it| it.superblock.is_whole(&newest.spec));
        let fence = fence.unwrap_or_default();
        let mut rebuilt = self.rebuild(&newest, &all, fence, floor, &unheard, shows_every_opening);
        // It must also follow from a version whose slot is damaged.
        let version = volume.ok().and_then(|it| it.superblock.version(&newest.spec));
        if let Some(version) = version.filter(|it| it.log.changes >= rebuilt.log.changes) {
            rebuilt.log.changes = version.log.changes + 1;
            rebuilt.log.opened_at = rebuilt.log.changes;
        }
        Finding {
            found_on: found_on.map(|(identity, _)| identity.host).collect(),
            reasons,
            had_rival: kept(|it| matches!(it, Unproved::Rival(_)), &|_| true).is_some(),
            rebuilt,
            unheard: unheard.into_iter().collect(),
            floor,
            newest,
        }
    }

    /// What earlier recoveries could not prove, whether or not that has been settled since.
    fn doubts(&self, disk: DiskId) -> impl Iterator<Item = &'a Doubt> {
        let in_ledgers = self.records(disk).filter_map(|(_, record)| record.doubt.as_deref());
        in_ledgers.chain(self.in_registry(disk).and_then(|it| it.doubt.as_deref()))
    }

    /// An earlier doubt stands, because the entry that it stopped may have come from a guest's superblock.
    fn is_size_in_doubt(
        &self,
        disk: DiskId,
        volume: Option<&VolumeFacts>,
        options: &Options,
    ) -> bool {
        let in_ledgers = self.records(disk).map(|(_, record)| &record.entry);
        let known: Vec<_> = in_ledgers.chain(self.in_registry(disk)).collect();
        let was_doubted = self.doubts(disk).any(|doubt| {
            doubt.reasons.contains(&Unproved::JournalMoved)
                && !known.iter().any(|entry| doubt.is_ended_by(&as_found(entry)))
        });
        let spec = self.newest(disk).spec;
        volume.map_or(was_doubted, |volume| {
            let is_suspected = was_doubted || volume.hints_at_growth(&known);
            volume.leaves_size_in_doubt(&spec, is_suspected, options.sizes.get(&spec.name).copied())
        })
    }

    /// The registry's last position at which a ledger shows the log to have been as in `entry`.
    fn position_of(&self, entry: &Entry) -> (Era, Revision) {
        let records = self.records(entry.spec.id).map(|(_, record)| record);
        let no_later = records.filter(|record| record.entry.log <= entry.log);
        no_later.map(LedgerRecord::position).max().unwrap_or_default()
    }

    /// Flash that replaced a missing one has nothing from before the doubt, however much it has since.
    fn still_unheard(&self, doubt: &Doubt) -> impl Iterator<Item = HostId> {
        let is_heard = move |host: HostId| {
            let ledgers = self.ledgers.iter().filter(move |ledger| ledger.identity.host == host);
            ledgers
                .flat_map(|ledger| &ledger.records)
                .any(|it| it.entry.era <= doubt.found_in && it.entry.era < doubt.floor.era)
        };
        doubt.unheard.iter().copied().filter(move |host| !is_heard(*host))
    }

    /// A recovery that has left no trace at all is repeated exactly by the next. But hosts can forget
    /// one only by restarting, so their new incarnations most likely set the two apart.
    fn scatter(&self) -> u64 {
        self.ledgers.iter().fold(0, |all, it| all ^ it.identity.incarnation.0) % (SKIPPED / 8)
    }

    fn rebuild(
        &self,
        newest: &Entry,
        all: &[Entry],
        fence: Epoch,
        floor: Floor,
        unheard: &BTreeSet<HostId>,
        shows_every_opening: bool,
    ) -> Entry {
        let mut entry = Entry { era: floor.era, ..newest.clone() };
        (entry.epoch, entry.generation) =
            (Epoch(floor.epoch.0 + 1 + self.scatter()), floor.generation);
        if entry.removed {
            return entry;
        }
        // It follows from every history that was found, since the superblock may keep one that is given up.
        entry.log.changes = all.iter().map(|it| it.log.changes).fold(0, u64::max) + 1;
        entry.log.opened_at = entry.log.changes;
        entry.possible_forks.clear();
        for (epoch, _) in all.iter().flat_map(|it| &it.possible_forks) {
            entry.note_possible_fork(*epoch, None);
        }
        if holds(Rule::IgnoreOtherHistory) {
            // That history may have made long skips which this one has not.
            let histories = all.iter().filter(|it| !it.removed);
            let reached = histories.map(|it| it.strays_reached.unwrap_or(it.committed)).max();
            let reached = reached.map(|it| past_forgotten_openings(it, newest, fence));
            entry.strays_reached = reached.filter(|it| *it > entry.committed);
            let records = self.records(entry.spec.id);
            for (stray, record) in records.filter(|(_, it)| is_other_history(newest, &it.entry)) {
                entry.strays.push(stray.host);
                // A host acknowledges only in an epoch that its ledger has, so this one was listed in vain.
                let is_owner = entry.owner.is_some_and(|it| it.host == stray.host);
                let opener = |it: &Entry| it.owner.map(|owner| (owner.epoch, owner.host));
                let openers = opener(&record.entry).zip(opener(newest));
                let has_namesake = openers.is_some_and(|(its, own)| its.0 == own.0 && its != own);
                if (record.entry.log.opened < newest.log.opened || has_namesake) && !is_owner {
                    entry.write_set.retain(|it| (it.host, it.flash) != (stray.host, stray.flash));
                }
            }
        }
        (entry.taker, entry.rebuilt) = (None, true);
        // The change that ended it may be lost.
        entry.break_checkpoint(Breakage::Recovery);
        entry.forget_written(crate::Gap::Recovery);
        // A claim that is forgotten may have served another guest, unless that would have left a trace. A
        // migration's guest moves without being served.
        let may_have_moved = all.iter().all(|it| it.epoch < fence)
            && (!shows_every_opening || newest.migration.is_some());
        // And a host would go on to fence the volume, which must wait for the operator if nothing has ever
        // shown it to be this disk's.
        if may_have_moved || fence == Epoch(0) {
            if entry.attachment.is_some() {
                entry.note_force();
            }
            (entry.attachment, entry.migration) = (None, None);
        }
        // The source's ledger would have any later intent. Without it, one may have been forgotten.
        let is_unheard =
            |host| unheard.contains(&host) || self.unheard_writers(newest, fence).contains(&host);
        if newest.has_arrived() && !entry.attachment.is_none_or(|right| is_unheard(right.host)) {
            entry.record_arrival();
        }
        let still_runs = |owner: &Identity| self.ledgers.iter().any(|it| it.identity == *owner);
        if !entry.write_set.first().is_none_or(still_runs) {
            // The owner may have listed a mirror in a change that is lost. But a host acknowledges
            // only in an epoch that its ledger has, and the takeover hears from every holder.
            for (Identity { host, flash, .. }, record) in self.records(entry.spec.id) {
                let is_listed = entry.holders.iter().any(|holder| holder.host == host);
                if record.entry.log.opened == entry.log.opened && !is_listed {
                    entry.holders.push(Holder { host, flash });
                }
            }
        }
        entry
    }

    /// Acknowledged writes can be out of sight only if some host may have changed the log without
    /// its ledger's showing it, and if either the ledgers of a whole write set are missing, or the
    /// superblock is, which vouches for what was acknowledged on the array's word.
    fn hidden_writes(
        &self,
        newest: &Entry,
        all: &[Entry],
        volume: &VolumeFacts,
        unheard: &BTreeSet<HostId>,
    ) -> Option<Unproved> {
        let fence = volume.fence.epoch;
        let current: Vec<_> = all.iter().filter(|it| it.log == newest.log).collect();
        let writers: BTreeSet<_> =
            current.iter().flat_map(|entry| self.unheard_writers(entry, fence)).collect();
        // A claim on a restored entry is harmless if its own host's ledger shows no more than that.
        let is_accounted_for =
            unheard.is_empty() && self.records(newest.spec.id).any(|(_, it)| it.owned == fence);
        let has_unknown_claim = current.iter().all(|it| it.epoch < fence) && !is_accounted_for;
        let lost = &writers | unheard;
        if writers.is_empty() && !has_unknown_claim {
            None
        } else if lost.len() >= newest.spec.copies {
            Some(Unproved::LedgersLost(lost.into_iter().collect()))
        } else {
            volume.has_bad_sector.then_some(Unproved::SuperblockUnreadable)
        }
    }

    /// The hosts that could have made the next change to the log, unless their ledgers would show it.
    fn unheard_writers(&self, entry: &Entry, fence: Epoch) -> Vec<HostId> {
        let lacks = |host: HostId, shows: &dyn Fn(FlashId, &LedgerRecord) -> bool| {
            let mut records = self.records(entry.spec.id);
            !records.any(|(it, record)| it.host == host && shows(it.flash, record))
        };
        let mut unheard = Vec::new();
        if let (Some(owner), Some(listed)) = (entry.owner, entry.write_set.first())
            && lacks(owner.host, &|flash, it| flash == listed.flash && it.owned >= owner.epoch)
        {
            unheard.push(owner.host);
        }
        // A takeover fences the volume before it changes the log.
        if let Some(taker) = entry.taker.filter(|_| entry.epoch > entry.log.opened)
            && fence >= entry.epoch
            && lacks(taker, &|_, it| it.entry.epoch >= entry.epoch)
        {
            unheard.push(taker);
        }
        // A handover need not wait for its fence, but there is none unless an epoch has been open.
        if let Some(intent) = entry.migration
            && (entry.log.opened > Epoch(0) || fence >= entry.epoch)
            && lacks(intent.host, &|_, it| it.entry.generation >= intent.generation)
        {
            unheard.push(intent.host);
        }
        unheard
    }
}

/// How far a history that no ledger or superblock shows can have skipped from `reached`. Its flash may yet come
/// back. Each of its takeovers has fenced the volume with a later epoch, and has made two long skips at most.
/// Epochs also rise by leaps, so this takes no more than a 32nd of what is left of the first half of all positions.
fn past_forgotten_openings(reached: Seq, newest: &Entry, fence: Epoch) -> Seq {
    let takeovers = fence.0.saturating_sub(newest.log.opened.0);
    let spare = (Seq::FIRST_FILL.0 / 2).saturating_sub(reached.0) / 32;
    let skipped = takeovers.saturating_mul(2 * SKIP_AFTER_LOSS_SECTORS).min(spare);
    if holds(Rule::SkipPastForgottenOpenings) { reached + skipped } else { reached }
}

fn second_history(newest: &Entry, all: &[Entry]) -> Option<Unproved> {
    let other = all.iter().find(|it| is_other_history(newest, it))?;
    Some(Unproved::TwoHistories(other.log.opened, newest.log.opened))
}

/// A history that an earlier recovery gave up is no news.
fn is_other_history(newest: &Entry, entry: &Entry) -> bool {
    entry.era >= newest.era && !newest.rebuilt && !newest.has_history_of(entry)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::tests::attached_entry;

    #[test]
    fn a_disk_is_brought_back_above_the_epochs_that_forgotten_recoveries_have_skipped() {
        let found = attached_entry();
        let mut skipped = Floor::of(&found);
        for era in (1..=50).map(Era) {
            skipped = Floor { era, ..Floor::default() }.above(skipped);
            skipped.epoch.0 += SKIPPED / 8;
        }
        let brought_back = VolumeFacts::default().brought_back(&found, Era(1));
        assert!(brought_back.doubt.is_some_and(|it| it.floor.epoch > skipped.epoch));
    }

    /// A fence counts as from the first era, so one recovery in a late one skips very many epochs.
    #[test]
    fn a_snapshot_of_no_era_passes_for_newer_than_a_disk_that_was_brought_back() {
        let found = attached_entry();
        let rebuilt_at = |Floor { era, epoch, generation }| Entry {
            era,
            epoch: Epoch(epoch.0 + 1),
            generation,
            ..found.clone()
        };
        let floor = VolumeFacts::default().brought_back(&found, Era(1)).doubt.unwrap().floor;
        let (entry, owned) = (rebuilt_at(floor), Epoch(0));
        let known = LedgerRecord { revision: Revision(1), entry, owned, doubt: None };
        let follows = |era, seen| {
            let floor = Floor { era, ..Floor::default() }.above(Floor::of_fence(found.epoch));
            known.is_followed_by(&rebuilt_at(floor.above(seen)), Revision(1))
        };
        // After the last of these, no epoch fits into a LUN's fence.
        for era in [2, 63, 64, 1000, 1 << 18].map(Era) {
            assert!(!follows(era, Floor::of(&found)), "{era:?}");
            assert!(follows(era, floor), "{era:?}");
        }
    }
}
