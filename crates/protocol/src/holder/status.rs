//! What a host says of its flash, put together from what each shard has seen of each drive.

use std::collections::BTreeMap;

use tandem_log::DriveId;

use super::drive_view::{DriveSet, DriveView};
use super::scrub::Findings;
use crate::{DriveConfig, DriveIndex, DriveStage, FlashFailure, FlashState};

pub struct FlashStatus {
    shards: usize,
    /// The drives that have been opened, by index.
    drives: Vec<DriveStatus>,
    /// Every drive that is known to have belonged to this host, opened or not.
    stages: BTreeMap<DriveId, DriveStage>,
    /// The start has stopped waiting for its drives, which now join as late ones do.
    pub(super) has_stopped_waiting: bool,
    report: FlashReport,
}

pub(super) struct DriveStatus {
    config: DriveConfig,
    was_there_at_start: bool,
    pub is_ledger_read: bool,
    /// How many removals of it are under way.
    pub removals: u32,
    shards: Vec<ShardStatus>,
    /// The last failure that any shard has seen.
    failure: Option<FlashFailure>,
    pub findings: Findings,
    state: FlashState,
}

#[derive(Clone, Copy, Default)]
struct ShardStatus {
    state: FlashState,
    recovered: bool,
}

/// What every answer rests on. Two reports with one damage count have one state, and give the same
/// inventories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlashReport {
    /// That of the best drive.
    pub state: FlashState,
    pub damage: u64,
    pub drives: DriveView,
}

fn severity(state: FlashState) -> u8 {
    u8::from(!state.is_working()) + u8::from(!state.is_readable())
}

/// The first reason for a state stays, unless the new one does not pass without the operator.
fn replaces(new: FlashState, old: FlashState) -> bool {
    severity(new) != severity(old)
        || (new == FlashState::Suspect(FlashFailure::Unrecognisable) && new != old)
}

impl DriveStatus {
    pub fn state(&self) -> FlashState {
        self.state
    }

    /// Whether every shard knows what it has on this drive.
    pub fn is_read(&self) -> bool {
        self.shards.iter().all(|it| it.recovered)
    }

    /// Takes one shard's view. The drive's state is the worst of them. Returns whether that has changed.
    pub fn update(&mut self, shard: usize, state: FlashState, recovered: bool) -> bool {
        self.shards[shard] = ShardStatus { state, recovered };
        if let FlashState::Suspect(failure) | FlashState::Failed(failure) = state {
            self.failure = Some(failure);
        }
        let survey =
            self.findings.is_surveying().then_some(FlashState::Suspect(FlashFailure::LostRecords));
        let states = self.shards.iter().map(|it| it.state).chain(survey);
        let worst = states.max_by_key(|state| severity(*state));
        // A failure lets shards answer before they know what they hold. They must not pass for empty.
        let unread = self.failure.filter(|_| !self.is_read());
        let state = unread.map(FlashState::Failed).or(worst).expect("a host has a shard");
        let changed = replaces(state, self.state);
        if changed {
            self.state = state;
        }
        changed
    }
}

impl FlashStatus {
    pub fn new(shards: usize) -> Self {
        let (drives, stages, report) = Default::default();
        Self { shards, drives, stages, has_stopped_waiting: false, report }
    }

    pub fn report(&self) -> FlashReport {
        self.report
    }

    /// The flash does not hold what it was thought to, so every owner must ask again.
    pub fn count_damage(&mut self) {
        self.report.damage += 1;
    }

    /// Every shard tells of every drive, in the order of their indexes.
    pub(super) fn open(&mut self, drive: DriveIndex, config: DriveConfig, is_at_start: bool) {
        if usize::from(drive.0) != self.drives.len() {
            return assert_eq!(self.drive(drive).config, config);
        }
        self.drives.push(DriveStatus {
            config,
            was_there_at_start: is_at_start,
            is_ledger_read: false,
            removals: 0,
            shards: vec![ShardStatus::default(); self.shards],
            failure: None,
            findings: Findings::new(self.shards),
            state: FlashState::Working,
        });
        if is_at_start {
            self.raise_stage(config.id, DriveStage::Member);
        }
    }

    pub(super) fn drive(&mut self, drive: DriveIndex) -> &mut DriveStatus {
        &mut self.drives[usize::from(drive.0)]
    }

    pub(super) fn stage(&self, id: DriveId) -> Option<DriveStage> {
        self.stages.get(&id).copied()
    }

    pub(super) fn raise_stage(&mut self, id: DriveId, stage: DriveStage) {
        let known = self.stages.entry(id).or_insert(stage);
        *known = stage.max(*known);
    }

    /// Brings the report up to date after a change to any drive.
    pub(super) fn settle(&mut self) {
        let (state, drives) = self.judge();
        let old = self.report;
        // A drive that fails while it is being read gives the first real reason.
        let is_news = replaces(state, old.state)
            || (old.drives.is_starting && !drives.is_starting && state != old.state);
        // Nobody has been given an inventory before the flash was known.
        let is_relisted = old.drives.is_known && !drives.lists_same_as(&old.drives);
        self.report = FlashReport {
            state: if is_news { state } else { old.state },
            damage: old.damage + u64::from(is_news || is_relisted),
            drives,
        };
    }

    fn judge(&self) -> (FlashState, DriveView) {
        let all: DriveSet = (0..self.drives.len() as u8).map(DriveIndex).collect();
        let status = |drive: DriveIndex| &self.drives[usize::from(drive.0)];
        let among = |drives: DriveSet, is_in: &dyn Fn(&DriveStatus) -> bool| -> DriveSet {
            drives.iter().filter(|drive| is_in(status(*drive))).collect()
        };
        let at = |stage| self.stages.iter().filter(move |it| *it.1 == stage).map(|it| *it.0);

        let gone = among(all, &|it| self.stage(it.config.id) > Some(DriveStage::Member));
        // Only its ledger shows that a late drive is not an old copy of a member.
        let members = among(all, &|it| {
            self.stage(it.config.id) == Some(DriveStage::Member)
                && (it.was_there_at_start || it.is_ledger_read)
        });
        let readable = among(members, &|it| it.is_read() && it.state.is_readable());
        let working = among(readable, &|it| it.state.is_working());
        let writable = among(working, &|it| it.removals == 0);
        let being_read = among(members, &|it| !it.is_read() && it.state.is_readable());
        let starting = among(being_read, &|it| it.was_there_at_start);
        let joining =
            if self.has_stopped_waiting { being_read } else { being_read.without(starting) };
        // A ledger that has not been read may list more drives.
        let has_one_drive = self.stages.len() == 1;
        let read = among(members, &|it| it.is_read() && (it.is_ledger_read || has_one_drive));
        let measured = working.or(readable).or(members);
        let segments = |drives: DriveSet| {
            drives.iter().map(|it| u64::from(status(it).config.geometry.segments)).sum()
        };

        let states = members.without(joining).iter().map(|drive| status(drive).state);
        let best = states.min_by_key(|state| severity(*state));
        let view = DriveView {
            members,
            readable,
            vouched_for: working.or(readable),
            writable,
            gone,
            measured,
            segments: segments(writable.or(measured)),
            member_segments: segments(members),
            is_known: being_read == joining,
            is_starting: !starting.is_empty(),
            has_unread: at(DriveStage::Member)
                .any(|id| read.iter().all(|it| status(it).config.id != id)),
            has_unread_ledger: at(DriveStage::Member)
                .any(|id| !self.drives.iter().any(|it| it.config.id == id && it.is_ledger_read)),
            has_given_up: at(DriveStage::GivenUp).next().is_some(),
        };
        (best.unwrap_or(FlashState::Failed(FlashFailure::NotOpened)), view)
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::Geometry;

    use super::*;

    const WORKING: FlashState = FlashState::Working;
    const SUSPECT: FlashState = FlashState::Suspect(FlashFailure::WriteErrors);
    const HUNG: FlashState = FlashState::Failed(FlashFailure::Hung);

    fn config(drive: u8) -> DriveConfig {
        let geometry = Geometry::new(512, 128 << 10, 10);
        DriveConfig { id: DriveId(drive.into()), geometry, is_marked: true, physical_bytes: 512 }
    }

    fn started(shards: usize, drives: u8) -> FlashStatus {
        let mut status = FlashStatus::new(shards);
        (0..drives).for_each(|drive| status.open(DriveIndex(drive), config(drive), true));
        status.settle();
        status
    }

    impl FlashStatus {
        fn see(&mut self, drive: u8, shard: usize, state: FlashState, read: bool) -> FlashReport {
            self.drive(DriveIndex(drive)).update(shard, state, read);
            self.settle();
            self.report
        }
    }

    #[test]
    fn the_flash_works_only_while_every_shard_finds_that_it_does() {
        let mut status = started(2, 1);
        let reports = [(0, WORKING), (1, HUNG), (0, WORKING), (1, WORKING)]
            .map(|(shard, state)| status.see(0, shard, state, true))
            .map(|report| (report.state, report.damage));
        assert_eq!(reports, [(WORKING, 0), (HUNG, 1), (HUNG, 1), (WORKING, 2)]);
    }

    #[test]
    fn after_a_failure_the_flash_stays_failed_until_every_shard_knows_what_it_holds() {
        let mut status = started(2, 1);
        status.see(0, 1, HUNG, false);
        assert_eq!(status.see(0, 1, WORKING, true).state, HUNG);
        assert_eq!(status.see(0, 0, WORKING, true).state, WORKING);
    }

    #[test]
    fn a_host_is_as_good_as_its_best_drive_and_each_change_of_another_counts_as_damage() {
        let mut status = started(1, 2);
        assert!(!status.see(0, 0, WORKING, true).drives.is_known);
        let reports = [WORKING, SUSPECT, HUNG, WORKING].map(|state| {
            let FlashReport { state, damage, drives } = status.see(1, 0, state, true);
            assert!(state.is_working() && drives.is_known);
            (damage, drives.readable.len(), drives.vouched_for.len(), drives.segments)
        });
        assert_eq!(reports, [(0, 2, 2, 20), (1, 2, 1, 10), (2, 1, 1, 10), (3, 2, 2, 20)]);
    }

    #[test]
    fn flash_that_a_start_has_stopped_waiting_for_is_out_of_reach_until_it_has_been_read() {
        let mut status = started(2, 1);
        status.has_stopped_waiting = true;
        let early = status.see(0, 0, WORKING, true);
        assert!(early.drives.is_known && early.drives.is_starting && early.drives.has_unread);
        assert!(!early.state.is_readable() && early.drives.readable.is_empty());
        let late = status.see(0, 1, WORKING, true);
        assert!(late.state == WORKING && late.damage > early.damage && !late.drives.is_starting);
    }

    #[test]
    fn flash_that_fails_while_its_host_serves_without_it_says_why() {
        let mut status = started(1, 1);
        status.has_stopped_waiting = true;
        status.settle();
        assert_eq!(status.see(0, 0, HUNG, false).state, HUNG);
    }

    #[test]
    fn a_missing_member_is_unread_until_its_ledger_and_its_segments_have_been_read() {
        let mut status = started(1, 1);
        status.drive(DriveIndex(0)).is_ledger_read = true;
        status.raise_stage(DriveId(1), DriveStage::Member);
        assert!(status.see(0, 0, HUNG, true).drives.has_unread);
        status.open(DriveIndex(1), config(1), false);
        assert_eq!(status.see(1, 0, WORKING, false).drives.members.len(), 1);
        status.drive(DriveIndex(1)).is_ledger_read = true;
        let FlashReport { state, drives, .. } = status.see(1, 0, WORKING, false);
        assert!(state == HUNG && drives.is_known && drives.has_unread);
        let FlashReport { state, drives, .. } = status.see(1, 0, WORKING, true);
        assert!(state == WORKING && !drives.has_unread);
    }
}
