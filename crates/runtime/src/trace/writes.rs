//! Follows each unanswered write through its stages.
//!
//! A write has a cursor: the time up to which its wait has been explained. Whatever it is found to
//! have waited for is charged with the time from the cursor on. So the stages add up to the total,
//! even for a large write whose records are in flight together.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tandem_log::{DiskId, HostId, Seq};
use tandem_protocol::{GuestId, Hold, Place, Probe, ProbeEvent, Time};

use super::timeline::{Look, Spent};
use super::{Stage, TracedWrite};

/// It holds no more than the host does: the unanswered writes, and their uncommitted records.
#[derive(Default)]
pub struct Writes {
    /// By id. The front ends reuse ids, so they stay small.
    writes: Vec<Option<Write>>,
    disks: BTreeMap<DiskId, Disk>,
}

struct Write {
    disk: DiskId,
    bytes: u64,
    cursor: Time,
    stages: [u64; Stage::COUNT],
    spent_before: Spent,
    /// The peer that it has waited for longest at a time, and for how long.
    peer: Option<(Duration, HostId)>,
    /// When it reached the host, or last had a part admitted.
    queued_since: Time,
    /// How many of its records have not committed.
    records: usize,
    /// What its rest waited for before it went through to the array, and until when.
    through: Option<(Stage, Time)>,
}

#[derive(Default)]
struct Disk {
    last_hold: Option<(Hold, Time)>,
    /// In the order of the log.
    records: VecDeque<Record>,
}

struct Record {
    seq: Seq,
    write: GuestId,
    /// What it waited for before it was appended, and until when.
    admitted: (Stage, Time),
    first_mirror: Option<HostId>,
    copies_missing: usize,
    /// The copy that made it safe, and when.
    safe: Option<(Place, Time)>,
}

impl Write {
    fn charge(&mut self, stage: Stage, until: Time) {
        self.stages[stage as usize] += (until - self.cursor).as_nanos() as u64;
        self.cursor = self.cursor.max(until);
    }

    fn blame(&mut self, peer: HostId, until: Time) {
        let waited = Some((until - self.cursor, peer)).filter(|_| until > self.cursor);
        self.peer = self.peer.max(waited);
    }

    /// A part of it is admitted. Unless its disk was held meanwhile, it waited only for its turn.
    fn admit(&mut self, disk: &Disk, now: Time) -> (Stage, Time) {
        let since = std::mem::replace(&mut self.queued_since, now);
        let hold = disk.last_hold.filter(|(_, at)| *at >= since);
        (hold.map_or(Stage::Window, |(hold, _)| hold.into()), now)
    }

    fn commit(&mut self, record: &Record, now: Time) {
        self.records -= 1;
        self.charge(record.admitted.0, record.admitted.1);
        match record.safe {
            Some((Place::OwnFlash, at)) => self.charge(Stage::OwnFlash, at),
            Some((Place::Journal, at)) => self.charge(Stage::Journal, at),
            Some((Place::Mirror { host, sent, took }, at)) => {
                record.first_mirror.into_iter().for_each(|late| self.blame(late, sent));
                self.charge(Stage::LateMirror, sent);
                self.blame(host, at);
                // Earlier records may explain a part of this round trip. The rest is split alike.
                let at_mirror = took.div_duration_f64((at - sent).max(Duration::from_nanos(1)));
                let at_mirror = (at - self.cursor).mul_f64(at_mirror.min(1.0));
                self.charge(Stage::Mirror, at.min(self.cursor + at_mirror));
                self.charge(Stage::Link, at);
            }
            None => {}
        }
        self.charge(Stage::EarlierRecord, now);
    }
}

impl Writes {
    /// A write that `look` found reaches the host.
    pub fn begin(&mut self, id: GuestId, disk: DiskId, bytes: u64, look: Look, now: Time) {
        let mut write = Write {
            disk,
            bytes,
            cursor: look.since,
            stages: Default::default(),
            spent_before: look.spent,
            peer: None,
            queued_since: now,
            records: 0,
            through: None,
        };
        write.charge(Stage::TurnBefore, look.at);
        write.charge(Stage::FrontEnd, now);
        let place = id.0 as usize;
        self.writes.resize_with(self.writes.len().max(place + 1), || None);
        self.writes[place] = Some(write);
    }

    /// Probes of writes that began before the trace are ignored.
    pub fn probe(&mut self, ProbeEvent { at, disk, probe }: ProbeEvent) {
        let (disk, writes) = (self.disks.entry(disk).or_default(), &mut self.writes);
        let from = |disk: &Disk, seq| disk.records.partition_point(|record| record.seq < seq);
        match probe {
            Probe::Held(hold) => disk.last_hold = Some((hold, at)),
            Probe::Appended { write: id, seq, copies } => {
                let Some(write) = find(writes, id) else { return };
                write.records += 1;
                disk.records.push_back(Record {
                    seq,
                    write: id,
                    admitted: write.admit(disk, at),
                    first_mirror: None,
                    copies_missing: copies,
                    safe: None,
                });
            }
            Probe::Sent { seq, to } => {
                let record = disk.records.get_mut(from(disk, seq)).filter(|it| it.seq == seq);
                record.into_iter().for_each(|it| it.first_mirror = it.first_mirror.or(Some(to)));
            }
            Probe::Durable(seqs, place) => {
                let records = disk.records.range_mut(from(disk, seqs.start)..);
                for record in records.take_while(|record| record.seq < seqs.end) {
                    record.copies_missing = record.copies_missing.saturating_sub(1);
                    if record.copies_missing == 0 || place == Place::Journal {
                        record.safe.get_or_insert((place, at));
                    }
                }
            }
            Probe::Committed(end) => {
                while let Some(record) = disk.records.pop_front_if(|record| record.seq < end) {
                    find(writes, record.write).into_iter().for_each(|it| it.commit(&record, at));
                }
            }
            Probe::Released { .. } => {}
            Probe::WritingThrough(id) => {
                find(writes, id).into_iter().for_each(|it| it.through = Some(it.admit(disk, at)));
            }
        }
    }

    /// The host has answered a request. Returns whether that is a write which is being followed.
    pub fn answer(&mut self, id: GuestId, now: Time) -> bool {
        let Some(write) = find(&mut self.writes, id) else { return false };
        let disk = self.disks.entry(write.disk).or_default();
        if write.records > 0 {
            // Its claim ended before these committed, and its id is about to be used again.
            disk.records.retain(|record| record.write != id);
        }
        if let Some((stage, admitted)) = write.through {
            write.charge(stage, admitted);
            write.charge(Stage::WriteThrough, now);
        } else if write.records > 0 || write.cursor == write.queued_since {
            // It has failed, because the disk has moved away.
            write.charge(Stage::Takeover, now);
        }
        true
    }

    /// The answer has left. `spent` is the thread's totals at this moment.
    pub fn finish(&mut self, id: GuestId, now: Time, spent: &Spent) -> Option<TracedWrite> {
        let mut write = self.writes.get_mut(id.0 as usize)?.take()?;
        write.charge(Stage::Answer, now);
        Some(TracedWrite {
            disk: write.disk,
            bytes: write.bytes,
            peer: write.peer.map(|(_, peer)| peer),
            total_nanos: write.stages.iter().sum(),
            stage_nanos: write.stages,
            work_nanos: std::array::from_fn(|work| spent[work] - write.spent_before[work]),
        })
    }
}

fn find(writes: &mut [Option<Write>], id: GuestId) -> Option<&mut Write> {
    writes.get_mut(id.0 as usize)?.as_mut()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK: DiskId = DiskId(1);
    const ID: GuestId = GuestId(3);

    fn host(name: &str) -> HostId {
        name.parse().unwrap()
    }

    fn appended(seq: u64) -> Probe {
        Probe::Appended { write: ID, seq: Seq(seq), copies: 2 }
    }

    fn durable(seq: u64, place: Place) -> Probe {
        Probe::Durable(Seq(seq)..Seq(seq + 1), place)
    }

    fn mirror(name: &str, sent: u64, took: u64) -> Place {
        Place::Mirror { host: host(name), sent: Time(sent), took: Duration::from_nanos(took) }
    }

    /// Follows a write that reaches the host at time 0, and is answered at the last probe.
    fn follow(probes: Vec<(u64, Probe)>) -> (Vec<(Stage, u64)>, Option<HostId>) {
        let (mut writes, spent) = (Writes::default(), Spent::default());
        writes.begin(ID, DISK, 4096, Look { at: Time(0), since: Time(0), spent }, Time(0));
        let end = Time(probes.last().unwrap().0);
        for (at, probe) in probes {
            writes.probe(ProbeEvent { at: Time(at), disk: DISK, probe });
        }
        assert!(writes.answer(ID, end));
        let write = writes.finish(ID, end, &spent).unwrap();
        assert_eq!((write.total_nanos, writes.disks[&DISK].records.len()), (end.0, 0));
        let stages = Stage::ALL.iter().copied().zip(write.stage_nanos);
        (stages.filter(|(_, nanos)| *nanos > 0).collect(), write.peer)
    }

    #[test]
    fn the_copy_that_came_last_is_charged_and_then_the_earlier_record() {
        let (stages, peer) = follow(vec![
            (0, Probe::Held(Hold::WriteLimit)),
            (10, appended(5)),
            (30, durable(5, mirror("h2", 10, 5))),
            (50, durable(5, Place::OwnFlash)),
            (70, durable(5, mirror("h3", 10, 5))),
            (90, Probe::Committed(Seq(6))),
        ]);
        let expected = [(Stage::WriteLimit, 10), (Stage::OwnFlash, 40), (Stage::EarlierRecord, 40)];
        assert_eq!((stages, peer), (expected.into(), None));
    }

    #[test]
    fn after_a_hedge_the_mirror_that_was_late_is_named_and_not_the_standby() {
        let (stages, peer) = follow(vec![
            (0, appended(5)),
            (0, Probe::Sent { seq: Seq(5), to: host("h2") }),
            (20, durable(5, Place::OwnFlash)),
            (900, Probe::Sent { seq: Seq(5), to: host("h3") }),
            (1000, durable(5, mirror("h3", 900, 25))),
            (1000, Probe::Committed(Seq(6))),
        ]);
        let expected = [(Stage::LateMirror, 900), (Stage::Link, 75), (Stage::Mirror, 25)];
        assert_eq!((stages, peer), (expected.into(), Some(host("h2"))));
    }

    #[test]
    fn records_in_flight_together_are_charged_once_and_a_write_through_comes_after_them() {
        let (stages, _) = follow(vec![
            (0, appended(5)),
            (10, appended(6)),
            (20, Probe::Held(Hold::NoMirror)),
            (40, durable(5, Place::Journal)),
            (40, Probe::Committed(Seq(6))),
            (50, Probe::WritingThrough(ID)),
            (60, durable(6, Place::Journal)),
            (60, Probe::Committed(Seq(7))),
            (100, Probe::Held(Hold::FullCache)),
        ]);
        assert_eq!(stages, [(Stage::Journal, 60), (Stage::WriteThrough, 40)]);
    }

    #[test]
    fn the_record_of_a_write_that_fails_is_forgotten() {
        let (stages, _) = follow(vec![(0, appended(5)), (70, durable(5, Place::OwnFlash))]);
        assert_eq!(stages, [(Stage::Takeover, 70)]);
    }
}
