//! Steps 3 and 4 of a takeover: given who has answered and what they hold, may it go on?

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::{FlashId, HostId, Seq, Span};

use crate::fleet::Fleet;
use crate::message::Caveats;
use crate::node::Node;
use crate::owner::{Owner, SealReply};
use crate::rules::{Rule, holds};
use crate::{Entry, Identity};

/// All that a takeover has learnt about the old epoch's log.
#[derive(Default)]
pub struct Evidence {
    /// What each sealed holder says that it has.
    pub answers: BTreeMap<HostId, SealReply>,
    /// The positions of the records in the array journal.
    pub journal: RangeSet<Seq>,
    /// The highest commit point that any of those records carries.
    pub journal_committed: Seq,
    /// The old owner's final commit point, if it is known. Nothing past it was acknowledged.
    pub last_commit: Option<Seq>,
    /// There was no room to protect the whole tail, so as little as is safe should be adopted.
    pub no_space: bool,
    /// The operator says that these did not start with an older copy of their flash.
    pub vouched_runs: Vec<Identity>,
    /// The hosts that the superblock names, of which one must answer.
    pub witnesses: Vec<Identity>,
}

/// The log that a new epoch inherits.
pub struct Adoption {
    /// Where the old epoch ends.
    pub end: Seq,
    /// The positions of its records.
    pub log: RangeSet<Seq>,
    /// The part of `log` that is past every known commit point, and so may be short of copies.
    pub tail: RangeSet<Seq>,
    /// If the operator has accepted a loss: the positions that are given up.
    pub lost: Option<RangeSet<Seq>>,
}

/// Why a takeover cannot go on.
#[derive(Clone, PartialEq, Eq)]
pub struct BlockedReason {
    pub what: String,
    /// The hosts whose return might unblock it. If there are none, the data is lost.
    pub waiting_for: Vec<HostId>,
}

/// Hedges leave many runs at each holder, which join into few. Each list is in order, so the sort only merges.
fn union<'a>(runs: impl Iterator<Item = &'a Range<Seq>>) -> RangeSet<Seq> {
    let mut runs = Vec::from_iter(runs.cloned());
    runs.sort_by_key(|run| run.start);
    runs.dedup_by(|next, joined| {
        let touches = next.start <= joined.end;
        if touches {
            joined.end = joined.end.max(next.end);
        }
        touches
    });
    runs.into_iter().collect()
}

fn names(hosts: &[HostId]) -> String {
    hosts.iter().map(HostId::as_str).collect::<Vec<_>>().join(", ")
}

impl BlockedReason {
    pub fn no_room_for_tail(node: &Node) -> Self {
        let what = "the last writes need another copy, and the array journal has no room".into();
        let partners = node.fleet.borrow().partners().to_vec();
        Self { what, waiting_for: if partners.is_empty() { vec![node.me.host] } else { partners } }
    }

    pub fn strays(node: &Node) -> Self {
        let what = "some hosts have records of a history that was given up, so the log goes to the array before the disk opens";
        Self { what: what.into(), waiting_for: vec![node.me.host] }
    }

    /// A holder said that it has the records from `seq` on, and then did not produce them.
    pub fn unreadable(owner: &Owner, what: &str, seq: Seq) -> Self {
        let mut waiting_for = owner.protection.holders_of(seq);
        if waiting_for.is_empty() {
            waiting_for.push(owner.node().me.host);
        }
        Self { what: format!("{what} at log position {seq} cannot be read"), waiting_for }
    }

    pub fn advice(&self) -> String {
        let Self { what, waiting_for } = self;
        match &waiting_for[..] {
            [] => format!(
                "data is lost: {what}; `disk attach --force --accept-loss` opens what is left"
            ),
            hosts => format!(
                "waiting for {}: {what}; start them or mend their flash, or `host excuse` one that stays off after a power cut. `host retire` cannot be undone, and is only for flash that is gone for good (`host drive remove --force` if only a drive is)",
                names(hosts)
            ),
        }
    }
}

/// What a holder with several drives has always counts. What it lacks may be on one that is out of reach.
impl SealReply {
    /// Whether such a drive may have a record past `end` that the `listed` run acknowledged. A run
    /// stores nothing on a drive that it has not read, and remembers what it has on the others.
    fn may_hide_past(&self, listed: &Identity, end: Seq) -> bool {
        let Caveats { away_until, has_unread_drive, .. } = self.caveats;
        self.from.flash == listed.flash
            && ((away_until > end && holds(Rule::FailedDriveIsSilent))
                || (has_unread_drive && self.from != *listed && holds(Rule::UnreadDriveIsSilent)))
    }

    /// Whether it has all of the ledger that the `listed` run wrote. The newest frames may be on one drive only.
    fn has_ledger_of(&self, listed: &Identity) -> bool {
        let lacks_a_drive = self.caveats.has_unread_drive || self.caveats.has_given_up_drive;
        self.from == *listed || (self.from.flash == listed.flash && !lacks_a_drive)
    }
}

impl Evidence {
    /// Whether the old owner is known to answer no more reads.
    pub fn owner_has_stopped(&self, entry: &Entry) -> bool {
        let sealed =
            |listed: &Identity| self.answers.get(&listed.host).is_some_and(|it| it.from.is(listed));
        entry.write_set.first().is_none_or(sealed)
    }

    /// The final commit point of the open epoch, if the very run that served it has answered.
    fn owners_last_commit(&self, entry: &Entry) -> Option<Seq> {
        let owner = entry.write_set.first()?;
        let answer = self.answers.get(&owner.host).filter(|it| it.from == *owner)?;
        let (epoch, committed) = answer.inventory.last_served?;
        (epoch == entry.owner?.epoch).then_some(committed)
    }

    /// Whether an epoch is open, and the ledger of its owner has not been held against the entry.
    pub fn is_owner_unheard(&self, entry: &Entry) -> bool {
        let is_heard = |owner: &Identity| {
            self.answers.get(&owner.host).is_some_and(|it| it.has_ledger_of(owner))
        };
        !entry.write_set.first().is_none_or(is_heard)
    }

    /// Whether some host may have any amount of log past the end that was found, if the registry has gone
    /// back in time. Neither its ledger nor the entry need show that it was a mirror: once it has heard of
    /// an epoch, it takes that owner's records without hearing that it was listed. The same goes if the operator is
    /// wrong about the owner's flash.
    pub fn may_have_gone_on(&self, entry: &Entry) -> bool {
        let relies_on_operator = (self.answers.values())
            .any(|it| self.vouched_runs.contains(&it.from) && !entry.write_set.contains(&it.from));
        self.last_commit.is_none()
            && (self.is_owner_unheard(entry) || relies_on_operator)
            && holds(Rule::SkipPastSilentMirror)
    }

    /// Decides which log to adopt, or why the takeover must wait. `accept_loss` lets it skip
    /// missing records, but only when no host that might still have them can return.
    pub fn judge(
        &self,
        entry: &Entry,
        fleet: &Fleet,
        accept_loss: bool,
    ) -> Result<Adoption, BlockedReason> {
        let inventories = || self.answers.values().map(|answer| &answer.inventory);
        let found = union(inventories().flat_map(|it| &it.have).chain(self.journal.iter()));
        let seen = inventories().map(|inventory| inventory.committed).chain(self.last_commit);
        let committed = seen.fold(entry.committed.max(self.journal_committed), Seq::max);

        // Step 4: the log ends at its first gap. If the last epoch was closed cleanly, the entry
        // says where it ended, and whatever is found past that is ignored.
        let limit = if entry.owner.is_some() { Seq::FIRST_FILL } else { entry.committed };
        let expected = entry.log_until(limit);
        let end =
            expected.iter().find_map(|seqs| found.gaps(seqs).next()).map_or(limit, |gap| gap.start);

        let sees_all =
            (self.last_commit.is_some() && end >= committed) || self.has_stayed_idle(entry, &found);
        let reason = self.out_of_sight(entry, fleet, end.max(committed)).filter(|_| !sees_all);
        // A holder that may return could know of a later epoch, so the owner's word ends no wait.
        let reason = reason.filter(|it| {
            let is_hopeless =
                it.waiting_for.is_empty() && self.absent_holders(entry, fleet).is_empty();
            !(is_hopeless && self.owners_last_commit(entry).is_some_and(|last| end >= last))
        });
        let reason = reason.or_else(|| self.unlisted_mirrors(entry, fleet)).or_else(|| {
            (end < committed && holds(Rule::ReachCommitted))
                .then(|| self.missing(entry, fleet, &found, committed))
        });
        // Whatever is lost, any holder may have older records, or know of a later commit point.
        let reason = reason.map(|reason| match reason.waiting_for.is_empty() {
            true => BlockedReason { waiting_for: self.absent_holders(entry, fleet), ..reason },
            false => reason,
        });
        let is_waiting = reason.as_ref().is_some_and(|it| !it.waiting_for.is_empty());
        let reason = self.unheard_witnesses(entry, fleet).filter(|_| !is_waiting).or(reason);
        let (end, lost) = match reason {
            None if self.no_space => (end.min(self.acknowledged_at_most(entry, committed)), None),
            None => (end, None),
            Some(reason) if accept_loss && reason.waiting_for.is_empty() => {
                let last =
                    found.last().map_or(committed, |last| last.end.min(limit).max(committed));
                (last, Some(entry.log_until(last).iter().flat_map(|it| found.gaps(it)).collect()))
            }
            Some(reason) => return Err(reason),
        };
        assert!(
            end >= committed || !holds(Rule::ReachCommitted),
            "the adopted log ends at {end}, before the commit point {committed}"
        );
        let log: RangeSet<Seq> = entry.log_until(end).intersection(&found).collect();
        let tail = log.iter().filter_map(|seqs| seqs.overlap(&(committed..end))).collect();
        Ok(Adoption { end, log, tail, lost })
    }

    /// Whether the log still ends where the entry calls it idle. The next record would be on every member,
    /// and of `copies` that lack it, not all can have old flash. A restored registry may show a promise that
    /// was withdrawn since, so the others must also be too few to have committed anything.
    fn has_stayed_idle(&self, entry: &Entry, found: &RangeSet<Seq>) -> bool {
        let is_whole = |listed: &&Identity| {
            self.answers.get(&listed.host).is_some_and(|answer| {
                let SealReply { from, health, inventory, .. } = answer;
                from.flash == listed.flash
                    && !answer.may_hide_past(listed, entry.committed)
                    && health.flash.is_readable()
                    && !inventory.incomplete
                    && inventory.damaged_until.max(inventory.committed) <= entry.committed
            })
        };
        let (heard, copies) = (entry.write_set.iter().filter(is_whole).count(), entry.spec.copies);
        entry.is_idle()
            && heard >= copies
            && entry.write_set.len() - heard < copies
            && !found.overlaps(&(entry.committed..Seq::FIRST_FILL))
    }

    /// Step 3: says why an acknowledged record might be missing from the answers, if one might.
    ///
    /// Such a record was on `copies` members of the write set. So the answers include it if fewer
    /// than `copies` members are silent, restarted or lost. They also include it if every member
    /// has answered and fewer than `copies` are lost, because a restarted member still has its
    /// flash.
    ///
    /// A device that has failed counts as silent until it is retired, because its records may still
    /// be there. If it counted as lost, one passing error would be enough to have a restarted
    /// member believed, although that member's flash may be an old copy. One drive of several counts
    /// in the same way, for the disks whose newest records it may have.
    fn out_of_sight(&self, entry: &Entry, fleet: &Fleet, end: Seq) -> Option<BlockedReason> {
        let (mut silent, mut lost, mut restarted) = (Vec::new(), Vec::new(), Vec::new());
        let mut partly_read = Vec::new();
        for listed in entry.counted_members() {
            let answer = self.answers.get(&listed.host);
            let answer = answer
                .filter(|it| it.health.flash.is_readable() || !holds(Rule::FailedFlashIsSilent))
                .filter(|it| !it.may_hide_past(listed, end));
            match answer.map(|it| (it.from, &it.inventory)) {
                None if fleet.is_retired(listed.host, listed.flash) => &mut lost,
                None => &mut silent,
                Some((it, _)) if it.is(listed) && it.flash != listed.flash => continue,
                Some((it, has)) if it.flash != listed.flash || has.damaged_until > end => &mut lost,
                Some((it, has)) if !it.is(listed) && has.incomplete => &mut partly_read,
                Some((it, _)) if !it.is(listed) && !self.vouched_runs.contains(&it) => {
                    &mut restarted
                }
                Some(_) => continue,
            }
            .push(listed.host);
        }
        let spare = entry.spec.copies - 1;
        let harmed = lost.len() + partly_read.len();
        let doubtful = silent.len() + harmed + restarted.len();
        if doubtful <= spare || (silent.is_empty() && harmed <= spare) || !holds(Rule::Quorum) {
            return None;
        }
        let has_given_up =
            partly_read.iter().any(|host| self.answers[host].caveats.has_given_up_drive);
        let cause = if has_given_up { "a drive that was given up" } else { "unreadable sectors" };
        let what = match silent.is_empty() {
            true if lost.len() <= spare => format!(
                "{cause} at {} may have held the only copy of the last writes",
                names(&partly_read)
            ),
            true => {
                format!("the last writes were on {}, whose flash is gone or damaged", names(&lost))
            }
            false => "they may have the only copies of acknowledged writes".into(),
        };
        let members = entry
            .counted_members()
            .iter()
            .filter(|it| self.may_return(entry, fleet, it.host, it.flash));
        Some(BlockedReason { what, waiting_for: members.map(|it| it.host).collect() })
    }

    /// A rebuilt entry may lack the owner's last changes to the write set, so any holder may have
    /// been a member. Only the owner's own run knows better.
    fn unlisted_mirrors(&self, entry: &Entry, fleet: &Fleet) -> Option<BlockedReason> {
        if !entry.rebuilt || self.owner_has_stopped(entry) {
            return None;
        }
        let is_member = |host| entry.write_set.iter().any(|member| member.host == host);
        let others = entry.holders.iter().filter(|holder| !is_member(holder.host));
        let silent = others.filter(|it| self.may_return(entry, fleet, it.host, it.flash));
        let waiting_for: Vec<_> = silent.map(|holder| holder.host).collect();
        let what = "they may have become mirrors in a change that etcd has lost".into();
        (!waiting_for.is_empty()).then_some(BlockedReason { what, waiting_for })
    }

    /// An owner that could not write the superblock has told every witness, so one is enough to show that
    /// the entry is the newest. The run that was named remembers that, and a later one has it in its ledger,
    /// except for the open epoch's owner. That one counts only if the operator vouches for it.
    fn unheard_witnesses(&self, entry: &Entry, fleet: &Fleet) -> Option<BlockedReason> {
        let is_heard = |listed: &Identity| {
            let answer = self.answers.get(&listed.host);
            let has_ledger = |it: &SealReply| {
                let is_owner = entry.write_set.first() == Some(listed);
                let is_believed = !is_owner || self.vouched_runs.contains(&it.from);
                it.has_ledger_of(listed) && it.health.flash.is_readable() && is_believed
            };
            answer.is_some_and(|it| it.from == *listed || has_ledger(it))
        };
        let silent =
            self.witnesses.iter().filter(|it| self.may_return(entry, fleet, it.host, it.flash));
        // `host retire` cannot name a flash that only the superblock remembers.
        let waiting_for: Vec<_> =
            silent.map(|it| it.host).filter(|host| !fleet.is_host_retired(*host)).collect();
        let is_settled = waiting_for.is_empty() || self.witnesses.iter().any(is_heard);
        let what = "they last had the disk, and one of them must confirm etcd's entry".into();
        (!is_settled && holds(Rule::HearAWitness)).then_some(BlockedReason { what, waiting_for })
    }

    /// Whether waiting may yet bring a holder's records: its host is silent, or a drive that may have
    /// them is out of reach, and the operator has not given up on it.
    fn may_return(&self, entry: &Entry, fleet: &Fleet, host: HostId, flash: FlashId) -> bool {
        let is_partial = |it: &SealReply| {
            it.from.flash == flash
                && it.caveats.hidden_until() > entry.watermark
                && holds(Rule::AbsentDriveMayReturn)
        };
        self.answers.get(&host).is_none_or(|it| !it.health.flash.is_readable() || is_partial(it))
            && !fleet.is_retired(host, flash)
    }

    /// An upper bound on what guests were told is written: the start of the first record that
    /// cannot have committed, because it is not in the journal and too many members never had it.
    fn acknowledged_at_most(&self, entry: &Entry, committed: Seq) -> Seq {
        let intact = |listed: &Identity| {
            let SealReply { from, health, inventory, caveats } = self.answers.get(&listed.host)?;
            let lacks_until = inventory.damaged_until.max(caveats.away_until);
            (from == listed && health.flash.is_readable() && lacks_until <= committed)
                .then(|| inventory.have.iter().cloned().collect::<RangeSet<_>>())
        };
        let witnesses: Vec<_> = entry.write_set.iter().filter_map(intact).collect();
        let never_committed = |seq: &Seq| {
            let lacking = witnesses.iter().filter(|have| !have.contains(seq));
            !self.journal.contains(seq)
                && entry.write_set.len() - lacking.count() < entry.spec.copies
        };
        let runs = witnesses.iter().flat_map(RangeSet::iter).chain(self.journal.iter());
        let ends = runs.map(|seqs| seqs.end).filter(|end| *end > committed);
        ends.chain([committed]).filter(never_committed).min().unwrap_or(Seq::LIMIT)
    }

    /// Step 4 has failed: the log is known to reach further than what has been found.
    fn missing(
        &self,
        entry: &Entry,
        fleet: &Fleet,
        found: &RangeSet<Seq>,
        committed: Seq,
    ) -> BlockedReason {
        let log = entry.log_until(committed);
        let bytes: u64 = log.iter().flat_map(|seqs| found.gaps(seqs)).map(|gap| gap.bytes()).sum();
        BlockedReason {
            what: format!("{bytes} bytes of acknowledged writes are on no holder that answers"),
            waiting_for: self.absent_holders(entry, fleet),
        }
    }

    fn absent_holders(&self, entry: &Entry, fleet: &Fleet) -> Vec<HostId> {
        let absent =
            entry.holders.iter().filter(|it| self.may_return(entry, fleet, it.host, it.flash));
        absent.map(|holder| holder.host).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::message::{Health, Inventory};
    use crate::{FlashFailure, FlashState, Holder, HostInfo, Incarnation};

    fn listed(host: &str) -> Identity {
        Identity { host: host.parse().unwrap(), incarnation: Incarnation(1), flash: FlashId(1) }
    }

    /// A disk with two copies, whose write set is an owner, a mirror and a standby.
    fn entry() -> Entry {
        let mut entry = Entry::for_tests();
        entry.claim(listed("owner").host);
        entry.open_epoch(["owner", "mirror", "standby"].map(listed).into());
        entry
    }

    fn intact(host: &str, have: Range<u64>) -> SealReply {
        let have = Some(Seq(have.start)..Seq(have.end)).into_iter().filter(|it| !it.is_empty());
        let inventory = Inventory { have: have.collect(), ..Inventory::default() };
        SealReply {
            from: listed(host),
            health: Health::default(),
            inventory,
            caveats: Caveats::default(),
        }
    }

    fn restarted(mut answer: SealReply) -> SealReply {
        answer.from.incarnation = Incarnation(2);
        answer
    }

    fn wiped(host: &str) -> SealReply {
        let mut answer = restarted(intact(host, 0..0));
        answer.from.flash = FlashId(2);
        answer
    }

    fn evidence(answers: impl IntoIterator<Item = SealReply>) -> Evidence {
        let answers = answers.into_iter().map(|it| (it.from.host, it)).collect();
        Evidence { answers, ..Evidence::default() }
    }

    fn fleet() -> Fleet {
        Fleet::new(listed("taker").host, 0)
    }

    /// Where the adopted log ends, or else whom the takeover waits for.
    fn verdict(entry: &Entry, evidence: &Evidence, fleet: &Fleet) -> Result<u64, String> {
        let adoption = evidence.judge(entry, fleet, false);
        adoption.map(|it| it.end.0).map_err(|reason| names(&reason.waiting_for))
    }

    fn judge(answers: impl IntoIterator<Item = SealReply>) -> Result<u64, String> {
        verdict(&entry(), &evidence(answers), &fleet())
    }

    #[test]
    fn one_silent_member_is_borne_and_the_log_is_pieced_together_from_the_rest() {
        assert_eq!(judge([intact("mirror", 0..20), intact("standby", 20..30)]), Ok(30));
        assert_eq!(judge([intact("mirror", 0..20), intact("standby", 21..30)]), Ok(20));
    }

    #[test]
    fn a_silent_member_and_a_restarted_one_may_hide_a_write() {
        assert_eq!(judge([intact("mirror", 0..20)]), Err("owner, standby".into()));
        let answers = [restarted(intact("mirror", 0..20)), intact("standby", 0..0)];
        assert_eq!(judge(answers), Err("owner".into()));
    }

    #[test]
    fn when_all_answer_one_lost_flash_is_borne_and_two_are_a_loss() {
        let mirror = || restarted(intact("mirror", 0..20));
        assert_eq!(judge([wiped("owner"), mirror(), restarted(intact("standby", 0..0))]), Ok(20));
        assert_eq!(judge([wiped("owner"), mirror(), wiped("standby")]), Err(String::new()));
    }

    #[test]
    fn no_loss_is_reported_or_accepted_while_an_earlier_holder_may_return() {
        let mut entry = entry();
        entry.holders.push(Holder { host: listed("earlier").host, flash: FlashId(1) });
        entry.committed = Seq(20);
        let members = || [wiped("owner"), wiped("mirror"), intact("standby", 0..0)];
        let waiting = evidence(members());
        assert_eq!(verdict(&entry, &waiting, &fleet()), Err("earlier".into()));
        assert!(waiting.judge(&entry, &fleet(), true).is_err());

        let back = evidence(members().into_iter().chain([intact("earlier", 0..20)]));
        assert_eq!(verdict(&entry, &back, &fleet()), Err(String::new()));
        let kept = back.judge(&entry, &fleet(), true).ok().map(|adoption| adoption.log);
        assert_eq!(kept, Some([Seq(0)..Seq(20)].into_iter().collect()));
    }

    #[test]
    fn a_failed_device_is_waited_for_until_it_is_retired() {
        let mut mirror = intact("mirror", 0..0);
        mirror.health.flash = FlashState::Failed(FlashFailure::Hung);
        let (evidence, mut fleet) =
            (evidence([wiped("owner"), mirror, intact("standby", 0..0)]), fleet());
        assert_eq!(verdict(&entry(), &evidence, &fleet), Err("mirror".into()));
        let Identity { host, flash, .. } = listed("mirror");
        let (domain, retired) = (String::new(), vec![flash]);
        fleet.register(vec![HostInfo {
            host,
            domain,
            flash,
            live: true,
            evacuating: false,
            retired,
        }]);
        assert_eq!(verdict(&entry(), &evidence, &fleet), Err(String::new()));
    }

    #[test]
    fn a_restarted_member_is_not_believed_while_the_other_copy_is_on_a_failed_device() {
        let beside = |failure| {
            let mut mirror = intact("mirror", 0..0);
            mirror.health.flash = FlashState::Failed(failure);
            judge([restarted(intact("owner", 0..20)), mirror, intact("standby", 0..0)])
        };
        use FlashFailure::*;
        for failure in [Hung, ReadErrors, WriteErrors, LostRecords, NotOpened] {
            assert_eq!(beside(failure), Err("mirror".into()), "{failure:?}");
        }
    }

    #[test]
    fn a_drive_that_is_out_of_reach_silences_a_member_only_if_it_may_have_the_last_records() {
        let beside = |mirror, caveats| {
            judge([wiped("owner"), SealReply { caveats, ..mirror }, intact("standby", 0..20)])
        };
        let failed = |end| Caveats { away_until: Seq(end), ..Caveats::default() };
        assert_eq!(beside(intact("mirror", 0..10), failed(20)), Ok(20));
        assert_eq!(beside(intact("mirror", 0..10), failed(21)), Err("mirror".into()));
        let unread = || Caveats { has_unread_drive: true, ..Caveats::default() };
        assert_eq!(beside(intact("mirror", 0..10), unread()), Ok(20));
        assert_eq!(beside(restarted(intact("mirror", 0..10)), unread()), Err("mirror".into()));
    }

    #[test]
    fn a_witness_that_has_restarted_without_a_drive_confirms_nothing() {
        let beside = |has_unread_drive| {
            let mut witness = restarted(intact("witness", 0..0));
            witness.caveats.has_unread_drive = has_unread_drive;
            let answers = [witness, intact("mirror", 0..20), intact("standby", 0..0)];
            let evidence = Evidence { witnesses: vec![listed("witness")], ..evidence(answers) };
            verdict(&entry(), &evidence, &fleet())
        };
        assert_eq!([false, true].map(beside), [Ok(20), Err("witness".into())]);
    }

    #[test]
    fn a_failed_drive_does_not_show_that_a_record_was_never_acknowledged() {
        let mut mirror = intact("mirror", 0..20);
        mirror.caveats.away_until = Seq(30);
        let answers = [intact("owner", 0..30), mirror, intact("standby", 0..0)];
        let no_space = Evidence { no_space: true, ..evidence(answers) };
        assert_eq!(verdict(&entry(), &no_space, &fleet()), Ok(30));
    }

    #[test]
    fn unreadable_sectors_beside_a_lost_copy_are_reported_as_a_doubt() {
        let mut mirror = restarted(intact("mirror", 0..20));
        mirror.inventory.incomplete = true;
        let evidence = evidence([wiped("owner"), mirror, intact("standby", 0..0)]);
        let reason = evidence.judge(&entry(), &fleet(), false).err().unwrap();
        assert!(reason.what.starts_with("unreadable sectors at mirror may have held"));
    }

    #[test]
    fn the_log_is_never_cut_short_of_a_known_commit_point_unless_the_loss_is_accepted() {
        let mut standby = intact("standby", 25..30);
        standby.inventory.committed = Seq(25);
        let evidence = evidence([intact("mirror", 0..20), standby, wiped("owner")]);
        assert_eq!(verdict(&entry(), &evidence, &fleet()), Err(String::new()));
        let adoption = evidence.judge(&entry(), &fleet(), true).ok().unwrap();
        assert_eq!(adoption.end, Seq(30));
        assert!(adoption.lost.unwrap().into_iter().eq([Seq(20)..Seq(25)]));
    }

    #[test]
    fn without_room_only_what_may_have_been_acknowledged_is_adopted() {
        let answers = [intact("owner", 0..30), intact("mirror", 0..20), intact("standby", 0..0)];
        let no_space = Evidence { no_space: true, ..evidence(answers) };
        assert_eq!(verdict(&entry(), &no_space, &fleet()), Ok(20));
    }
}
