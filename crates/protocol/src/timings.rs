//! Measuring what a disk waits for, and deciding what is slow.
//!
//! Every sample is a difference of times that the write path has taken anyway, so one costs a few
//! additions. Flash and links are judged by their *floor*, the quickest of their recent operations.
//! A busy host makes most operations wait, but not all of them, and a slow part delays every one. The
//! array is judged by its mean, because its cache answers some commands at once however slow it is.

use std::time::Duration;

use tandem_log::{HostId, Seq};

use crate::write::commit_queue::{Laggard, Pending, Quorum};
use crate::write::fallback::NoWriteBack;
use crate::{Cause, PeerTiming, Slowdown, Time, Timing, Timings, Tuning};

/// A slot lasts 2²⁹ ns, which is about half a second.
const SLOT_BITS: u32 = 29;
const SLOTS: usize = 8;
const WINDOW: Duration = Duration::from_nanos((SLOTS as u64) << SLOT_BITS);
/// One pause of the whole host can spoil two slots, so a verdict needs more.
const SLOTS_FOR_A_VERDICT: usize = 3;
/// Operations that take this long cannot fill that many slots.
const SLOW_BEYOND_DOUBT: Duration = Duration::from_secs(1);
/// Holding writes back is named as a cause once it takes this part of the time.
const NOTABLE_PART: f64 = 0.05;
/// A disk that reads now and then is not slow, even if each of those reads misses.
const MISSES_FOR_A_VERDICT: u64 = 40;
/// An array that has commands, and answers none of them for this long, is called unreachable.
const ARRAY_SILENCE: Duration = Duration::from_secs(3);

/// The times of one kind of operation, over the last [`WINDOW`].
#[derive(Default)]
struct Meter([Slot; SLOTS]);

#[derive(Clone, Copy, Default)]
struct Slot {
    number: u64,
    count: u64,
    total_nanos: u64,
    least_nanos: u64,
}

impl Meter {
    fn record(&mut self, now: Time, took: Duration) {
        let (number, nanos) = (now.0 >> SLOT_BITS, took.as_nanos() as u64);
        let slot = &mut self.0[number as usize % SLOTS];
        if slot.number != number || slot.count == 0 {
            *slot = Slot { number, count: 0, total_nanos: 0, least_nanos: nanos };
        }
        slot.count += 1;
        slot.total_nanos = slot.total_nanos.saturating_add(nanos);
        slot.least_nanos = slot.least_nanos.min(nanos);
    }

    fn slots(&self, now: Time) -> impl Iterator<Item = &Slot> {
        let newest = now.0 >> SLOT_BITS;
        self.0.iter().filter(move |it| it.count > 0 && it.number + SLOTS as u64 > newest)
    }

    fn total_seconds(&self, now: Time) -> f64 {
        self.slots(now).map(|it| it.total_nanos as f64 / 1e9).sum()
    }

    fn floor(&self, now: Time) -> Option<Duration> {
        self.slots(now).map(|it| Duration::from_nanos(it.least_nanos)).min()
    }

    /// The median of the slots' means, which one pause does not move.
    fn typical(&self, now: Time) -> Option<Duration> {
        let mut means: Vec<_> = self.slots(now).map(|it| it.total_nanos / it.count).collect();
        means.sort_unstable();
        Some(Duration::from_nanos(means[means.len().checked_sub(1)? / 2]))
    }

    fn timing(&self, now: Time) -> Option<Timing> {
        let floor_seconds = self.floor(now)?.as_secs_f64();
        let count = self.slots(now).map(|it| it.count).sum();
        Some(Timing { count, mean_seconds: self.total_seconds(now) / count as f64, floor_seconds })
    }

    /// Whether a figure of this meter reaches `limit`, and is no accident.
    fn is_slow(&self, now: Time, figure: Duration, limit: Duration) -> bool {
        figure >= limit
            && (self.slots(now).count() >= SLOTS_FOR_A_VERDICT || figure >= SLOW_BEYOND_DOUBT)
    }
}

/// In which of the last slots something has happened.
#[derive(Default)]
struct Occurrences {
    newest_slot: u64,
    /// A bit for each slot, the newest lowest.
    bits: u8,
}

const _: () = assert!(SLOTS == u8::BITS as usize);

impl Occurrences {
    fn bits(&self, now: Time) -> u8 {
        self.bits.unbounded_shl(((now.0 >> SLOT_BITS) - self.newest_slot).min(SLOTS as u64) as u32)
    }

    fn note(&mut self, now: Time) {
        *self = Self { bits: self.bits(now) | 1, newest_slot: now.0 >> SLOT_BITS };
    }

    fn slots(&self, now: Time) -> usize {
        self.bits(now).count_ones() as usize
    }
}

/// The time for which one thing has held a disk's requests back.
#[derive(Default)]
pub struct HeldTime {
    until: Time,
    total: Duration,
    recent: Meter,
}

impl HeldTime {
    /// Requests wait from now until then. Time that is already counted is not counted again.
    pub fn hold(&mut self, now: Time, until: Time) {
        let more = until - now.max(self.until);
        (self.until, self.total) = (self.until.max(until), self.total + more);
        self.recent.record(now, more);
    }

    pub fn seconds(&self) -> f64 {
        self.total.as_secs_f64()
    }

    /// Names `cause` if it has lately taken a notable part of the time. `what` says what holds whom.
    pub fn slowdown(&self, now: Time, cause: Cause, what: &str) -> Option<Slowdown> {
        let part = (self.recent.total_seconds(now) / WINDOW.as_secs_f64()).min(1.0);
        let detail = || format!("{what} back {:.0}% of the time", part * 100.0);
        (part >= NOTABLE_PART).then(|| slowdown(cause, None, detail()))
    }
}

/// A disk's reads that needed the array. Hits are only counted elsewhere, so this costs them nothing.
#[derive(Default)]
pub struct MissTimings {
    misses: Meter,
    /// The count of hits at the first miss of each slot.
    hits_at: [u64; SLOTS],
}

impl MissTimings {
    /// A read that arrived at `began` has missed, after so many `hits` in all.
    pub fn missed(&mut self, now: Time, began: Time, hits: u64) {
        let number = now.0 >> SLOT_BITS;
        if self.misses.slots(now).all(|it| it.number != number) {
            self.hits_at[number as usize % SLOTS] = hits;
        }
        self.misses.record(now, now - began);
    }

    /// The recent misses, and their part of all reads since the first of them.
    pub fn timing(&self, now: Time, hits: u64) -> Option<(Timing, f64)> {
        let (timing, first) =
            (self.misses.timing(now)?, self.misses.slots(now).map(|it| it.number).min()?);
        let hits = hits - self.hits_at[first as usize % SLOTS];
        Some((timing, timing.count as f64 / (timing.count + hits) as f64))
    }

    /// Names the misses if they are most of a steady flow of reads.
    pub fn slowdown(&self, now: Time, hits: u64) -> Option<Slowdown> {
        let (timing, part) = self.timing(now, hits)?;
        let is_steady = self.misses.slots(now).count() >= SLOTS_FOR_A_VERDICT
            && timing.count >= MISSES_FOR_A_VERDICT;
        let mean = Duration::from_secs_f64(timing.mean_seconds);
        let detail = || {
            format!(
                "{:.0}% of its reads are not in the cache, and those take {mean:.1?} on average",
                part * 100.0
            )
        };
        (is_steady && part >= 0.5).then(|| slowdown(Cause::ReadMisses, None, detail()))
    }
}

struct PeerMeters {
    host: HostId,
    flash: Meter,
    link: Meter,
}

/// What a disk's writes have waited for, and whether its reads have waited for holders.
#[derive(Default)]
pub struct WriteTimings {
    own_flash: Meter,
    peers: Vec<PeerMeters>,
    pub throttled: HeldTime,
    /// When a write last had to go to the array, and why.
    fell_back: Option<(Time, NoWriteBack)>,
    /// What the last record committed without.
    laggard: Option<Laggard>,
    /// When records have committed without each kind of laggard.
    passed_over: [Occurrences; 2],
    /// The end of one record that has committed without the owner's copy, and when it was appended.
    unstored: Option<(Seq, Time)>,
    stranded_reads: Occurrences,
}

impl WriteTimings {
    pub fn committed<W>(&mut self, now: Time, done: &Pending<W>, quorum: Quorum) {
        self.laggard = done.passed_over(quorum);
        self.laggard.into_iter().for_each(|it| self.passed_over[it as usize].note(now));
        if self.laggard == Some(Laggard::OwnFlash) {
            self.unstored.get_or_insert((done.record.seqs().end, done.appended_at));
        }
    }

    pub fn do_mirrors_lag(&self) -> bool {
        self.laggard == Some(Laggard::Mirrors)
    }

    pub fn has_gone_round_own_flash(&self, now: Time) -> bool {
        self.passed_over[Laggard::OwnFlash as usize].slots(now) >= SLOTS_FOR_A_VERDICT
    }

    /// A read has found no holder of its data that answers.
    pub fn read_is_stranded(&mut self, now: Time) {
        self.stranded_reads.note(now);
    }

    /// Whether that has gone on for the whole window.
    pub fn have_reads_been_stranded(&self, now: Time) -> bool {
        self.stranded_reads.slots(now) == SLOTS
    }

    /// The records up to `end` are durable. Those that have committed already have no `appended`.
    pub fn stored_locally(&mut self, now: Time, end: Seq, appended: Option<Time>) {
        let sample = self.unstored.take_if(|(seq, _)| *seq <= end).map(|(_, appended)| appended);
        appended.or(sample).into_iter().for_each(|at| self.own_flash.record(now, now - at));
    }

    /// A peer has acknowledged records that were sent at `sent`, and says that it `took` so long.
    pub fn acknowledged(&mut self, now: Time, host: HostId, sent: Time, took: Duration) {
        let at = self.peers.iter().position(|it| it.host == host).unwrap_or_else(|| {
            self.peers.retain(|it| it.flash.slots(now).next().is_some());
            self.peers.push(PeerMeters { host, flash: Meter::default(), link: Meter::default() });
            self.peers.len() - 1
        });
        let round_trip = now - sent;
        self.peers[at].flash.record(now, took.min(round_trip));
        self.peers[at].link.record(now, round_trip.saturating_sub(took));
    }

    pub fn fell_back(&mut self, now: Time, why: NoWriteBack) {
        self.fell_back = Some((now, why));
    }

    pub fn timings(&self, now: Time, array: &ArrayTimings) -> Timings {
        let peer = |it: &PeerMeters| {
            let (flash, link) = (it.flash.timing(now)?, it.link.timing(now)?);
            Some(PeerTiming { host: it.host, flash, link })
        };
        Timings {
            own_flash: self.own_flash.timing(now),
            peers: self.peers.iter().filter_map(peer).collect(),
            array: array.answers.timing(now),
            throttled_seconds: self.throttled.seconds(),
            ..Timings::default()
        }
    }

    /// A link that drops large packets carries pings, and so passes for a working one.
    fn lagging_mirrors(&self, now: Time) -> Option<Slowdown> {
        let what = "its mirrors acknowledge no records, so writes wait for the array journal; \
                    check the MTU of its owner's link";
        let is_lasting =
            self.passed_over[Laggard::Mirrors as usize].slots(now) >= SLOTS_FOR_A_VERDICT;
        let are_silent = self.peers.iter().all(|it| it.link.floor(now).is_none());
        (is_lasting && are_silent).then(|| slowdown(Cause::Link, None, what.into()))
    }

    /// What slows writes, the weightiest first. A slow peer is a cause only while it is one of the
    /// `mirrors`: a disk that has moved to its standby no longer waits for it.
    pub fn slowdowns(&self, now: Time, tuning: &Tuning, mirrors: &[HostId]) -> Vec<Slowdown> {
        let fell_back = self.fell_back.filter(|(at, ..)| now - *at < WINDOW);
        let mut all: Vec<_> = [
            self.throttled.slowdown(
                now,
                Cause::FullCache,
                "want of space in the cache holds writes",
            ),
            fell_back.map(|(_, why)| {
                slowdown(why.into(), None, format!("writes wait for the array, because {why}"))
            }),
            self.lagging_mirrors(now),
        ]
        .into_iter()
        .flatten()
        .collect();
        all.dedup_by_key(|it| it.cause);

        let mut parts = Vec::new();
        let mut judge = |meter: &Meter, limit, cause, peer, what: String| {
            if let Some(floor) = meter.floor(now).filter(|it| meter.is_slow(now, *it, limit)) {
                parts.push((
                    floor,
                    slowdown(cause, peer, format!("{what} takes {floor:.1?} or more")),
                ));
            }
        };
        let what = "a write to its owner's flash".into();
        judge(&self.own_flash, tuning.slow_flash, Cause::OwnFlash, None, what);
        for PeerMeters { host, flash, link } in &self.peers {
            if mirrors.contains(host) {
                let what = format!("a write to the flash of its mirror {host}");
                judge(flash, tuning.slow_flash, Cause::MirrorFlash, Some(*host), what);
                let what = format!("a round trip to its mirror {host}");
                judge(link, tuning.slow_link, Cause::Link, Some(*host), what);
            }
        }
        parts.sort_by_key(|(floor, _)| std::cmp::Reverse(*floor));
        all.extend(parts.into_iter().map(|(_, it)| it));
        all
    }
}

/// How promptly a disk's volume answers.
#[derive(Default)]
pub struct ArrayTimings {
    answers: Meter,
    last_took: Duration,
    in_flight: u32,
    /// The last answer, or else when the first command that is still in flight was sent.
    silent_since: Time,
    /// A command has missed its deadline, and none has been answered since.
    gave_up: bool,
}

impl ArrayTimings {
    pub fn sent(&mut self, now: Time) {
        if self.in_flight == 0 && !self.gave_up {
            self.silent_since = now;
        }
        self.in_flight += 1;
    }

    pub fn answered(&mut self, now: Time, sent: Time) {
        (self.silent_since, self.gave_up) = (now, false);
        self.last_took = now - sent;
        self.answers.record(now, now - sent);
    }

    pub fn has_answered_lately(&self, now: Time) -> bool {
        self.answers.floor(now).is_some()
    }

    pub fn last_answer_took(&self) -> Duration {
        self.last_took
    }

    /// The silence goes on through the pause before the next login.
    pub fn gave_up(&mut self) {
        self.gave_up = true;
    }

    /// Nobody waits for a command any more, whether or not it was answered.
    pub fn ended(&mut self) {
        self.in_flight -= 1;
    }

    pub fn has_been_idle_for(&self, now: Time, span: Duration) -> bool {
        self.in_flight == 0 && now - self.silent_since >= span
    }

    /// `login_error` is why the last login failed, if none has succeeded since.
    pub fn slowdown(
        &self,
        now: Time,
        tuning: &Tuning,
        login_error: Option<&str>,
    ) -> Option<Slowdown> {
        let silence = now - self.silent_since;
        let (cause, detail) = if let Some(why) = login_error {
            (Cause::ArrayUnreachable, format!("its owner cannot log in to its volume: {why}"))
        } else if (self.in_flight > 0 || self.gave_up) && silence >= ARRAY_SILENCE {
            (Cause::ArrayUnreachable, format!("the array has answered nothing for {silence:.0?}"))
        } else {
            let typical = self.answers.typical(now);
            let typical = typical.filter(|it| self.answers.is_slow(now, *it, tuning.slow_array))?;
            let what = "reads that miss, write-throughs and destage wait for it";
            (Cause::Array, format!("the array takes {typical:.1?} to answer; {what}"))
        };
        Some(slowdown(cause, None, detail))
    }
}

fn slowdown(cause: Cause, peer: Option<HostId>, detail: String) -> Slowdown {
    Slowdown { cause, peer, detail }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUICK: Duration = Duration::from_micros(30);
    const SLOW: Duration = Duration::from_millis(8);

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_secs(100) + Duration::from_millis(millis)
    }

    fn host(name: &str) -> HostId {
        name.parse().unwrap()
    }

    fn named(timings: &WriteTimings, millis: u64) -> Vec<String> {
        let slowdowns = timings.slowdowns(at(millis), &Tuning::default(), &[host("h2")]);
        slowdowns.iter().map(Slowdown::to_string).collect()
    }

    /// Makes a write every 10 ms, whose time on flash is what `took` says.
    fn write(timings: &mut WriteTimings, millis: std::ops::Range<u64>, took: fn(u64) -> Duration) {
        for start in millis.step_by(10) {
            timings.stored_locally(at(start) + took(start), Seq(0), Some(at(start)));
        }
    }

    #[test]
    fn flash_is_named_within_five_seconds_of_slowing_and_cleared_at_once() {
        let mut timings = WriteTimings::default();
        write(&mut timings, 0..10_000, |_| QUICK);
        write(&mut timings, 10_000..15_000, |_| SLOW);
        assert_eq!(named(&timings, 15_000), ["own flash"]);
        assert!(named(&timings, 20_000).is_empty(), "an idle disk is not slow");
        write(&mut timings, 15_000..15_100, |_| QUICK);
        assert!(named(&timings, 15_100).is_empty());
    }

    #[test]
    fn neither_queueing_nor_one_pause_is_taken_for_slow_flash() {
        let mut timings = WriteTimings::default();
        write(&mut timings, 0..5000, |start| if start % 2000 == 0 { QUICK } else { SLOW });
        assert!(named(&timings, 5000).is_empty());
        write(&mut timings, 20_000..20_500, |_| SLOW * 10);
        assert!(named(&timings, 20_600).is_empty());
    }

    #[test]
    fn a_round_trip_is_split_by_what_the_mirror_reports_and_a_standby_is_no_cause() {
        for (took, expected) in [(SLOW, "mirror flash (h2)"), (QUICK, "link (h2)")] {
            let mut timings = WriteTimings::default();
            for (sent, peer) in (0..3000).step_by(100).flat_map(|it| [(it, "h2"), (it, "h3")]) {
                timings.acknowledged(at(sent) + SLOW + QUICK, host(peer), at(sent), took);
            }
            assert_eq!(named(&timings, 3000), [expected]);
        }
    }

    #[test]
    fn writes_that_wait_together_count_their_time_once() {
        let mut timings = WriteTimings::default();
        (0..100).for_each(|millis| timings.throttled.hold(at(millis), at(100)));
        assert_eq!(timings.throttled.total, Duration::from_millis(100));
        assert!(named(&timings, 100).is_empty());
        timings.throttled.hold(at(500), at(1000));
        assert_eq!(named(&timings, 1000), ["full cache"]);
    }

    #[test]
    fn an_array_is_silent_only_while_it_has_a_command() {
        let mut array = ArrayTimings::default();
        let cause = |array: &ArrayTimings, millis| {
            array.slowdown(at(millis), &Tuning::default(), None).map(|it| it.cause)
        };
        assert_eq!(cause(&array, 60_000), None);
        array.sent(at(60_000));
        assert_eq!(cause(&array, 61_000), None);
        assert_eq!(cause(&array, 64_000), Some(Cause::ArrayUnreachable));
        array.answered(at(64_000), at(60_000));
        array.ended();
        assert_eq!(cause(&array, 64_000), Some(Cause::Array));
        assert_eq!(cause(&array, 70_000), None);
    }
}

#[test]
fn misses_are_named_only_while_they_are_most_of_the_recent_reads() {
    let (mut timings, at) = (MissTimings::default(), |millis: u64| Time(millis * 1_000_000));
    (0..300)
        .for_each(|n| timings.missed(at(10_004 + 10 * n), at(10_000 + 10 * n), 1_000_000 + n / 3));
    let detail = timings.slowdown(at(13_000), 1_000_100).unwrap().detail;
    assert_eq!(detail, "75% of its reads are not in the cache, and those take 4.0ms on average");
    assert_eq!(timings.slowdown(at(13_000), 1_000_400), None);
    assert_eq!(timings.timing(at(18_000), 1_000_100), None);
}
