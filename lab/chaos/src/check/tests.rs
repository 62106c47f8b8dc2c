//! Planted histories: each bad one must fail its own check, and each odd but lawful one must pass.

use std::ops::Range;

use super::Check::*;
use super::*;
use crate::history::Content::{self, Garbage, Written, Zeros};
use crate::history::{Op, Outcome};

const SKEW: Duration = Duration::from_millis(50);

/// Writes a history of one disk, with a millisecond between events.
struct Story {
    checker: Checker,
    now: Moment,
    attachment: u32,
    sectors: Range<u64>,
}

impl Story {
    fn new() -> Self {
        let now = Moment { ns: 1_000_000_000, clock: 1 };
        Self { checker: Checker::new(SKEW), now, attachment: 1, sectors: 0..1 }
    }

    fn via(&self) -> Attachment {
        Attachment { disk: "d".into(), number: self.attachment }
    }

    fn wait(&mut self, span: Duration) {
        self.now.ns += span.as_nanos() as u64;
    }

    fn note(&mut self, fact: Fact) {
        self.wait(Duration::from_millis(1));
        self.checker.feed(Event { at: self.now, fact });
    }

    fn send(&mut self, op: Op) -> RequestId {
        let id = RequestId(self.now.ns);
        self.note(Fact::Sent { id, via: self.via(), op, sectors: self.sectors.clone() });
        id
    }

    fn answer(&mut self, id: RequestId, outcome: Outcome) {
        self.note(Fact::Answered { id, outcome });
    }

    fn acknowledge(&mut self, id: RequestId) {
        self.answer(id, Outcome::Done(Vec::new()));
    }

    fn whole(&mut self, op: Op, outcome: Outcome) -> RequestId {
        let id = self.send(op);
        self.answer(id, outcome);
        id
    }

    fn write(&mut self) -> Content {
        Written(self.whole(Op::Write, Outcome::Done(Vec::new())))
    }

    fn read(&mut self, saw: Content) {
        self.whole(Op::Read(ReadsAreLatest), found(saw));
    }

    /// The disk is taken by force, and the story goes on at the new host.
    fn move_on(&mut self) {
        self.note(Fact::Ended(self.via()));
        self.wait(2 * SKEW);
        self.attachment += 1;
    }

    fn failed(self) -> Vec<Check> {
        self.checker.finish().failed().collect()
    }
}

fn found(saw: Content) -> Outcome {
    Outcome::Done(vec![(saw, 1)])
}

#[test]
fn old_data_fails_the_check_that_the_read_was_made_for() {
    let ops = [
        Op::Read(NothingAcknowledgedIsLost),
        Op::Read(ReadsAreLatest),
        Op::Read(NothingIsAcknowledgedUnprotected),
        Op::ReadArray(StaleOwnerNeverDestages),
        Op::ReadArray(EverythingDrains),
        Op::ReadArray(DrainIsABarrier),
    ];
    for op in ops {
        let (Op::Read(check) | Op::ReadArray(check)) = op else { unreachable!() };
        let mut story = Story::new();
        let old = story.write();
        story.write();
        story.whole(op, found(old));
        assert_eq!(story.failed(), [check]);
    }
}

#[test]
fn a_lost_first_write_and_a_lost_trim_are_noticed() {
    let mut story = Story::new();
    story.write();
    story.read(Zeros);
    assert_eq!(story.failed(), [ReadsAreLatest]);

    let mut story = Story::new();
    let data = story.write();
    story.whole(Op::Zero, Outcome::Done(Vec::new()));
    story.read(data);
    assert_eq!(story.failed(), [ReadsAreLatest]);
}

#[test]
fn one_lost_sector_of_a_write_is_noticed() {
    let mut story = Story::new();
    story.sectors = 3..11;
    let data = story.write();
    story.whole(Op::Read(ReadsAreLatest), Outcome::Done(vec![(data, 7), (Zeros, 1)]));
    assert_eq!(story.failed(), [ReadsAreLatest]);
}

#[test]
fn garbage_and_short_reads_are_never_right() {
    for outcome in [found(Garbage), Outcome::Done(Vec::new())] {
        let mut story = Story::new();
        story.note(Fact::Damaged("d".into()));
        story.whole(Op::Read(ReadsAreLatest), outcome);
        assert_eq!(story.failed(), [ReadsAreIntact]);
    }
}

#[test]
fn a_write_under_way_may_be_seen_or_not_but_not_unseen() {
    for (goes_back, failed) in [(false, vec![]), (true, vec![ReadsNeverGoBack])] {
        let mut story = Story::new();
        let old = story.write();
        let new = Written(story.send(Op::Write));
        story.read(old);
        story.read(new);
        story.read(if goes_back { old } else { new });
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn either_of_two_concurrent_writes_may_win_but_only_one() {
    for (reads, failed) in [([0, 0], vec![]), ([1, 1], vec![]), ([0, 1], vec![ReadsNeverGoBack])] {
        let mut story = Story::new();
        let writes = [story.send(Op::Write), story.send(Op::Write)];
        writes.iter().for_each(|id| story.acknowledge(*id));
        reads.iter().for_each(|which| story.read(Written(writes[*which])));
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn a_slow_read_may_return_what_was_current_while_it_waited() {
    let mut story = Story::new();
    let old = story.write();
    let read = story.send(Op::Read(ReadsAreLatest));
    for _ in 0..500 {
        story.write();
    }
    story.answer(read, found(old));
    assert_eq!(story.failed(), []);
}

#[test]
fn a_write_cut_off_by_a_crash_may_have_landed_but_may_not_land_later() {
    for (overwritten, failed) in [(false, vec![]), (true, vec![ReadsAreLatest])] {
        let mut story = Story::new();
        story.note(Fact::HostDown(story.via()));
        let ghost = Written(story.whole(Op::Write, Outcome::Broken(story.now)));
        if overwritten {
            story.write();
        }
        story.read(ghost);
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn a_stale_attachment_may_only_fail() {
    let done = || Outcome::Done(vec![(Zeros, 1)]);
    for op in [Op::Write, Op::Zero, Op::Read(ReadsAreLatest)] {
        for (outcome, failed) in [(Outcome::Failed, vec![]), (done(), vec![StaleOwnerNeverAnswers])]
        {
            let mut story = Story::new();
            story.move_on();
            story.attachment = 1;
            story.whole(op, outcome);
            assert_eq!(story.failed(), failed);
        }
    }
}

#[test]
fn the_first_write_at_a_destination_makes_the_source_stale() {
    let mut story = Story::new();
    story.attachment = 2;
    let data = story.write();
    story.attachment = 1;
    story.read(data);
    assert_eq!(story.failed(), [StaleOwnerNeverAnswers]);
}

#[test]
fn a_stale_write_that_was_refused_must_not_land() {
    let mut story = Story::new();
    story.move_on();
    story.attachment = 1;
    let stale = Written(story.whole(Op::Write, Outcome::Failed));
    story.attachment = 2;
    story.read(stale);
    assert_eq!(story.failed(), [ReadsAreLatest]);
}

#[test]
fn a_late_acknowledgement_is_right_only_if_the_next_owner_had_the_write() {
    for (had_it, failed) in [(true, vec![]), (false, vec![NothingAcknowledgedIsLost])] {
        let mut story = Story::new();
        let late = story.send(Op::Write);
        story.move_on();
        story.read(if had_it { Written(late) } else { Zeros });
        for _ in 0..500 {
            story.write();
        }
        story.acknowledge(late);
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn an_error_needs_a_moved_attachment_or_damage() {
    let read = Op::Read(ReadsAreLatest);
    let via = Story::new().via();
    let cases = [
        (Fact::HostDown(via.clone()), read, vec![FaultsOnlyDelay]),
        (Fact::Ending(via), Op::Write, vec![]),
        (Fact::Damaged("d".into()), read, vec![]),
        (Fact::Damaged("d".into()), Op::Write, vec![FaultsOnlyDelay]),
        (Fact::BadSector("d".into(), 0), read, vec![]),
        (Fact::BadSector("d".into(), 0), Op::Write, vec![FaultsOnlyDelay]),
        (Fact::BadSector("d".into(), 1 << 30), read, vec![FaultsOnlyDelay]),
    ];
    for (fact, op, failed) in cases {
        let mut story = Story::new();
        story.note(fact);
        story.whole(op, Outcome::Failed);
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn a_connection_may_break_only_if_its_host_was_killed() {
    for (opened_before, failed) in [(true, vec![]), (false, vec![FaultsOnlyDelay])] {
        let mut story = Story::new();
        let before = story.now;
        story.note(Fact::HostDown(story.via()));
        story.note(Fact::HostUp(story.via()));
        story.whole(Op::Flush, Outcome::Broken(if opened_before { before } else { story.now }));
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn a_request_that_is_never_answered_is_a_failure() {
    let mut story = Story::new();
    story.whole(Op::Flush, Outcome::Ignored);
    assert_eq!(story.failed(), [EveryRequestIsAnswered]);
}

#[test]
fn after_an_accepted_loss_old_data_may_return_but_must_then_stay() {
    for (changes, failed) in [(false, vec![]), (true, vec![ReadsAreLatest])] {
        let mut story = Story::new();
        let (old, lost) = (story.write(), story.write());
        story.note(Fact::LossAccepted("d".into()));
        story.wait(2 * SKEW);
        story.read(old);
        story.read(if changes { lost } else { old });
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn another_machines_read_is_excused_only_within_the_skew() {
    for (later, failed) in [(SKEW / 2, vec![]), (2 * SKEW, vec![ReadsAreLatest])] {
        let mut story = Story::new();
        let old = story.write();
        story.write();
        story.wait(later);
        story.now.clock = 2;
        story.read(old);
        assert_eq!(story.failed(), failed);
    }
}

#[test]
fn a_read_on_a_slow_clock_may_see_a_write_that_seems_later() {
    let mut story = Story::new();
    story.read(Written(RequestId(story.now.ns + 2_000_000)));
    story.now.clock = 2;
    story.write();
    assert_eq!(story.failed(), []);
}

#[test]
fn a_write_left_unanswered_by_a_power_cut_may_land_at_any_time() {
    let mut story = Story::new();
    let cut_off = Written(story.send(Op::Write));
    story.note(Fact::Silence);
    story.wait(2 * SKEW);
    story.now.clock = 2;
    story.read(Zeros);
    story.read(cut_off);
    assert_eq!(story.failed(), []);
}

#[test]
fn memory_does_not_grow_with_the_length_of_a_run() {
    let mut story = Story::new();
    for _ in 0..100_000 {
        let data = story.write();
        story.read(data);
    }
    assert!(story.checker.disks["d"].remembered() < 100);
    assert!(story.checker.held_back.len() + story.checker.unanswered.len() < 200);
    assert_eq!(story.failed(), []);
}

/// Runs eight clients against a true register, which drops every write from number `lose` on.
fn random_history(seed: u64, lose: Option<u32>) -> Vec<Check> {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (mut story, mut register, mut writes) = (Story::new(), Zeros, 0);
    let mut clients: [Option<(RequestId, Op, Option<Outcome>)>; 8] = Default::default();
    for _ in 0..3000 {
        let client = &mut clients[rng.usize(..8)];
        *client = match client.take() {
            None => {
                let op = [Op::Write, Op::Zero, Op::Read(ReadsAreLatest)][rng.usize(..5).min(2)];
                Some((story.send(op), op, None))
            }
            Some((id, op, None)) => {
                writes += u32::from(op == Op::Write);
                register = match op {
                    Op::Write if lose.is_some_and(|from| writes >= from) => register,
                    Op::Write => Written(id),
                    Op::Zero => Zeros,
                    _ => register,
                };
                Some((id, op, Some(found(register))))
            }
            Some((id, _, Some(outcome))) => {
                story.answer(id, outcome);
                None
            }
        };
    }
    story.failed()
}

#[test]
fn no_history_of_a_true_register_fails() {
    for seed in 0..300 {
        assert_eq!(random_history(seed, None), [], "seed {seed}");
    }
}

#[test]
fn a_register_that_starts_to_drop_writes_is_caught_among_concurrent_clients() {
    let caught = (0..20).filter(|seed| !random_history(*seed, Some(20)).is_empty());
    assert_eq!(caught.count(), 20);
}
