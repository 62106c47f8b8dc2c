//! What a mirrored write costs, and how it is batched, with two hosts and a driver that does no I/O.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tandem_log::record::Header;
use tandem_log::{ClusterId, DiskId, DriveId, FlashId, Geometry, HostId, WriteData};
use tandem_protocol::*;

const OWNER: usize = 0;
const MIRROR: usize = 1;
const DISK: DiskId = DiskId(1);
const BLOCK: usize = 4096;

/// How many of each action a host has taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Tally {
    /// Those of records.
    flash_writes: u64,
    /// The other flash writes that a guest waits for.
    labels: u64,
    messages: u64,
    answers: u64,
}

/// Flash forgets what is written to it, so time must stay short of the next heartbeat's probe.
struct Pair {
    hosts: [Host; 2],
    inboxes: [VecDeque<Event>; 2],
    tallies: [Tally; 2],
    stored: Stored,
    now: Time,
    writes: u64,
    refused: u64,
}

fn identity(index: usize) -> Identity {
    let host: HostId = ["h1", "h2"][index].parse().expect("that is a name");
    Identity { host, incarnation: Incarnation(index as u64 + 1), flash: FlashId(index as u64 + 1) }
}

impl Pair {
    /// Two hosts, one of which serves a disk and mirrors it to the other.
    fn new() -> Self {
        let geometry = Geometry::for_size(16 << 30, 512);
        let tuning = Tuning { scrub_bytes_per_second: 0, ..Tuning::default() };
        let config = |index| HostConfig {
            identity: identity(index),
            geometry,
            drives: vec![DriveConfig {
                id: DriveId(1),
                geometry,
                is_marked: false,
                physical_bytes: 512,
            }],
            initiator: String::new(),
            memory_bytes: 512 << 30,
            tuning,
        };
        let mut entry = Entry::new(DiskSpec::new(
            DISK,
            "d1".into(),
            1 << 30,
            Volume { uri: "d1".into(), identity: None, journal_bytes: 64 << 20 },
        ));
        entry.attachment =
            Some(Attachment { host: identity(OWNER).host, generation: Generation(1) });
        let info = |Identity { host, flash, .. }| HostInfo {
            host,
            domain: host.to_string(),
            flash,
            live: true,
            evacuating: false,
            retired: Vec::new(),
        };
        let fleet = || Event::Fleet([OWNER, MIRROR].map(identity).map(info).into());
        let mut pair = Self {
            hosts: [OWNER, MIRROR].map(|index| Host::new(config(index), Shard::only(), Time(0))),
            inboxes: [(); 2].map(|()| [Event::Joined(ClusterId(1)), fleet()].into()),
            tallies: Default::default(),
            stored: Stored { disk: DISK, revision: Revision(1), entry: Some(entry) },
            now: Time(0),
            writes: 0,
            refused: 0,
        };
        for _ in 0..201 {
            pair.now = pair.now + Duration::from_millis(10);
            pair.settle();
        }
        assert_eq!(pair.stored.entry.as_ref().map(|entry| entry.write_set.len()), Some(2));
        pair.tallies = Default::default();
        pair
    }

    /// Puts a write in the owner's inbox. The writes go round the disk's first 4 MiB.
    fn write(&mut self, data: &Bytes) {
        self.writes += 1;
        let op = GuestOp::Write {
            offset: self.writes * 37 % 1024 * BLOCK as u64,
            data: WriteData::copy_of(data),
        };
        let request = GuestRequest {
            id: GuestId(self.writes),
            disk: DISK,
            generation: Generation(1),
            seen: Time(0),
            op,
        };
        self.inboxes[OWNER].push_back(Event::Guest(request));
    }

    /// Takes turns until neither host has anything to do.
    fn settle(&mut self) {
        while [OWNER, MIRROR].map(|index| self.turn(index)).contains(&true) {}
    }

    /// Returns whether the host did anything.
    fn turn(&mut self, index: usize) -> bool {
        let told = self.take_events(index);
        let more = self.hosts[index].work(self.now);
        self.take_actions(index) || told || more
    }

    fn take_events(&mut self, index: usize) -> bool {
        self.now = self.now + Duration::from_nanos(10);
        let events = self.inboxes[index].drain(..);
        events.map(|event| self.hosts[index].handle(self.now, event)).count() > 0
    }

    fn take_actions(&mut self, index: usize) -> bool {
        let mut any = false;
        while let Some(action) = self.hosts[index].next_action() {
            any = true;
            self.carry_out(index, action);
        }
        any
    }

    fn carry_out(&mut self, index: usize, action: Action) {
        let tally = &mut self.tallies[index];
        let event = match action {
            Action::Answer { result: Err(GuestError::ReadOnly), .. } => return self.refused += 1,
            Action::Answer { result, .. } => {
                assert!(result.is_ok());
                return tally.answers += 1;
            }
            Action::Send { message, .. } => {
                tally.messages += 1;
                let event = Event::Message { from: identity(index), message };
                return self.inboxes[1 - index].push_back(event);
            }
            Action::Flash { op, request: FlashOp::Read { len, .. }, .. } => {
                Event::FlashDone { op, result: Ok(vec![0; len as usize].into()) }
            }
            Action::Flash { op, urgency, request, .. } => {
                let has_records = Header::peek(&request.buffers()[0]).is_ok();
                tally.flash_writes += u64::from(urgency == Urgency::Guest && has_records);
                tally.labels += u64::from(urgency == Urgency::Guest && !has_records);
                Event::FlashDone { op, result: Ok(Bytes::new()) }
            }
            Action::Array { op, request: ArrayOp::Read { len, .. }, .. } => {
                Event::ArrayDone { op, result: Ok(vec![0; len as usize].into()) }
            }
            Action::Array { op, .. } => Event::ArrayDone { op, result: Ok(Bytes::new()) },
            Action::Registry { op, request } => {
                Event::RegistryDone { op, reply: self.registry(request) }
            }
            Action::Compute { op, work } => {
                work.run();
                Event::Computed { op }
            }
            Action::Watch(_) => Event::Entry(self.stored.clone().into()),
            _ => return,
        };
        self.inboxes[index].push_back(event);
    }

    fn registry(&mut self, request: RegistryOp) -> RegistryReply {
        match request {
            RegistryOp::Scan(_) => RegistryReply::Found(vec![self.stored.clone()]),
            RegistryOp::CompareAndSwap { expected, entry, .. }
                if expected == self.stored.revision =>
            {
                (self.stored.revision, self.stored.entry) =
                    (Revision(expected.0 + 1), Some(*entry));
                self.inboxes[MIRROR].push_back(Event::Entry(self.stored.clone().into()));
                RegistryReply::Swapped(self.stored.revision)
            }
            _ => RegistryReply::Current(self.stored.clone().into()),
        }
    }

    /// Makes `count` writes, `depth` of them in a turn.
    fn run(&mut self, data: &Bytes, count: u64, depth: u64) {
        for _ in 0..count / depth {
            (0..depth).for_each(|_| self.write(data));
            self.settle();
        }
        assert_eq!(self.tallies[OWNER].answers, self.writes);
    }
}

fn data(len: usize) -> Bytes {
    let data = Bytes::from(vec![7; len]);
    // The first clone allocates.
    data.clone()
}

#[test]
fn a_mirrored_write_allocates_nothing_unless_it_opens_a_segment_or_makes_its_summary_grow() {
    const WRITES: u64 = 10_000;
    let (mut pair, data) = (Pair::new(), data(BLOCK));
    // Enough for the store's trees to have more than one node.
    pair.run(&data, 4 * WRITES, 1);
    let allocations = |_| allocation_counter::measure(|| pair.run(&data, 1, 1)).count_total;
    let counts: Vec<_> = (0..WRITES).map(allocations).collect();
    let (allocating, total) =
        (counts.iter().filter(|it| **it > 0).count(), counts.iter().sum::<u64>());
    assert!(allocating as u64 <= WRITES / 50 && total <= WRITES / 10, "{allocating}, {total}");
}

#[test]
fn the_writes_of_one_turn_share_a_flash_write_on_each_host_and_an_acknowledgement() {
    let mut pair = Pair::new();
    pair.run(&data(BLOCK), 8, 8);
    assert_eq!(pair.tallies[OWNER], Tally { flash_writes: 1, labels: 1, messages: 8, answers: 8 });
    assert_eq!(pair.tallies[MIRROR], Tally { flash_writes: 1, labels: 1, messages: 1, answers: 0 });
}

#[test]
fn a_write_waits_for_no_company_and_a_batch_is_bounded() {
    let mut pair = Pair::new();
    pair.run(&data(BLOCK), 8, 1);
    assert_eq!(pair.tallies.map(|it| it.flash_writes), [8; 2]);
    pair.run(&data(BLOCK), 64, 64);
    assert_eq!(pair.tallies.map(|it| it.flash_writes), [8 + 4; 2]);
    assert_eq!(pair.tallies.map(|it| it.labels), [1; 2]);
}

#[test]
fn an_acknowledgement_does_not_span_a_record_that_was_lost() {
    let mut pair = Pair::new();
    (0..5).for_each(|_| pair.write(&data(BLOCK)));
    pair.turn(OWNER);
    let lost = pair.inboxes[MIRROR].remove(2).expect("five records were sent");
    pair.settle();
    assert_eq!((pair.tallies[MIRROR].messages, pair.tallies[OWNER].answers), (2, 2));
    pair.inboxes[MIRROR].push_back(lost);
    pair.settle();
    assert_eq!(pair.tallies[OWNER].answers, 5);
}

#[test]
fn a_mirror_that_is_sealed_while_it_writes_a_batch_acknowledges_none_of_it() {
    let mut pair = Pair::new();
    (0..5).for_each(|_| pair.write(&data(BLOCK)));
    pair.turn(OWNER);
    pair.turn(MIRROR);
    let written = pair.inboxes[MIRROR].pop_front().expect("the batch went to flash");
    let mut claimed = pair.stored.clone();
    claimed.revision.0 += 1;
    claimed.entry.iter_mut().for_each(|entry| entry.epoch.0 += 1);
    for event in [Event::Entry(claimed.into()), written] {
        pair.inboxes[MIRROR].push_back(event);
        while pair.turn(MIRROR) {}
    }
    pair.turn(OWNER);
    assert_eq!(pair.tallies[OWNER].answers, 0);
}

#[test]
fn a_write_that_passed_its_front_end_before_the_disk_became_read_only_is_refused() {
    let mut pair = Pair::new();
    let mut changed = pair.stored.clone();
    changed.revision.0 += 1;
    changed.entry.iter_mut().for_each(|entry| entry.spec.is_read_only = true);
    pair.inboxes[OWNER].push_back(Event::Entry(changed.into()));
    pair.settle();
    pair.write(&data(BLOCK));
    pair.settle();
    assert_eq!((pair.refused, pair.tallies[OWNER].answers), (1, 0));
}

#[test]
fn a_small_write_is_logged_ahead_of_a_large_one_that_came_in_the_same_turn() {
    let mut pair = Pair::new();
    pair.write(&data(256 << 10));
    pair.write(&data(BLOCK));
    pair.take_events(OWNER);
    pair.take_actions(OWNER);
    let records = pair.inboxes[MIRROR].iter().filter_map(|event| match event {
        Event::Message { message, .. } => message.appends_to().map(|_| message.size_hint()),
        _ => None,
    });
    assert!(
        matches!(records.collect::<Vec<_>>()[..], [bytes] if (BLOCK..2 * BLOCK).contains(&bytes))
    );
}

#[test]
fn a_small_write_commits_while_a_large_ones_data_is_still_on_its_way() {
    let mut pair = Pair::new();
    pair.write(&data(1 << 20));
    while pair.turn(OWNER) {}
    let drafts = std::mem::take(&mut pair.inboxes[MIRROR]);
    assert_eq!((drafts.len(), pair.tallies[OWNER].flash_writes), (8, 0));
    pair.write(&data(BLOCK));
    pair.settle();
    assert_eq!(pair.tallies[OWNER].answers, 1);
    pair.inboxes[MIRROR] = drafts;
    pair.settle();
    assert_eq!(pair.tallies[OWNER].answers, 2);
}

#[test]
fn each_step_numbers_one_draft_which_is_one_write_to_flash_and_is_not_sent_again() {
    let mut pair = Pair::new();
    pair.write(&data(256 << 10));
    while pair.turn(OWNER) {}
    while pair.turn(MIRROR) {}
    pair.take_events(OWNER);
    for steps in 1..=2 {
        assert!(pair.hosts[OWNER].work_for_large_requests(pair.now));
        pair.take_actions(OWNER);
        let sent = pair.inboxes[MIRROR].len();
        assert_eq!((sent, pair.tallies[OWNER].flash_writes), (4 * steps, steps as u64));
    }
    let is_short =
        |it: &Event| matches!(it, Event::Message { message, .. } if message.size_hint() < 512);
    assert!(pair.inboxes[MIRROR].iter().all(is_short));
}

#[test]
fn a_commit_answers_its_small_write_and_leaves_the_next_large_records_to_a_step() {
    let mut pair = Pair::new();
    pair.write(&data(1 << 20));
    while pair.turn(OWNER) {}
    while pair.turn(MIRROR) {}
    while pair.turn(OWNER) {}
    pair.write(&data(BLOCK));
    while pair.turn(OWNER) {}
    while pair.turn(MIRROR) {}
    let sent = pair.tallies[OWNER].messages;
    pair.take_events(OWNER);
    pair.take_actions(OWNER);
    assert_eq!((pair.tallies[OWNER].answers, pair.tallies[OWNER].messages), (1, sent));
    assert!(pair.hosts[OWNER].work_for_large_requests(pair.now));
    pair.take_actions(OWNER);
    assert_eq!(pair.tallies[OWNER].messages, sent + 4);
}

/// Tells the owner of a read from the disk's start. Returns whether that at once went to flash.
fn read_starts_at_once(pair: &mut Pair, len: u64) -> bool {
    let (id, op) = (GuestId(0), GuestOp::Read { offset: 0, len });
    let request = GuestRequest { id, disk: DISK, generation: Generation(1), seen: Time(0), op };
    pair.hosts[OWNER].handle(pair.now, Event::Guest(request));
    let actions = std::iter::from_fn(|| pair.hosts[OWNER].next_action());
    actions.filter(|it| matches!(it, Action::Flash { .. })).count() > 0
}

#[test]
fn a_large_hit_goes_to_flash_without_a_task_unless_it_has_many_pieces() {
    let mut pair = Pair::new();
    pair.run(&data(BLOCK), 1024, 1);
    assert!(read_starts_at_once(&mut pair, 8 * BLOCK as u64));
    assert!(!read_starts_at_once(&mut pair, 9 * BLOCK as u64));
}

#[test]
fn a_read_that_needs_a_task_takes_little_memory_before_its_first_step() {
    let mut pair = Pair::new();
    let counted = allocation_counter::measure(|| assert!(!read_starts_at_once(&mut pair, 1 << 20)));
    assert!(counted.bytes_total < 2 << 10, "{counted:?}");
}

#[test]
#[ignore = "a measurement: run it in a release build, with --nocapture"]
fn measure() {
    for (len, count, depth) in [(BLOCK, 200_000, 1), (BLOCK, 200_000, 8), (256 << 10, 4000, 1)] {
        let (mut pair, data) = (Pair::new(), data(len));
        let mut timed = || {
            let began = Instant::now();
            let counted = allocation_counter::measure(|| pair.run(&data, count, depth));
            (began.elapsed() / count as u32, counted.count_total as f64 / count as f64)
        };
        let (time, allocations) = (0..7).map(|_| timed()).min_by_key(|it| it.0).expect("it ran");
        println!(
            "{len} bytes, {depth} in a turn: {time:?} and {allocations:.2} allocations a write"
        );
    }
}
