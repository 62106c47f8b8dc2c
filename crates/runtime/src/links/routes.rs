//! Which link thread takes a message.
//!
//! A calm host uses only the first, so that the others can sleep. One disk's surge is more than one thread can
//! receive, so for a while after each surge the links take turns at the records.

use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::{Purpose, Time};

/// What is handed to a link thread within this time shares a send, and a flash write at the mirror.
const GATHERS_FOR: Duration = Duration::from_micros(30);
/// A link thread may still be busy with a turn's records for this long, here or at the mirror.
const BUSY_FOR: Duration = Duration::from_micros(100);
/// One link thread keeps up with a record or a renewal this often.
const MESSAGE_COST: Duration = Duration::from_micros(25);
/// A backlog of this much at that pace is a surge. A guest's usual bursts stay below it.
const SURGE_BACKLOG: Duration = Duration::from_micros(800);
/// A guest that has surged is likely to do so again within this time.
const SPREAD_FOR: Duration = Duration::from_millis(500);
/// A link thread here and then its counterpart at the peer take up to this long to wake.
const WAKING: Duration = Duration::from_micros(200);
/// By the end of this, TCP has given up a connection that stalled.
const DETOUR_FOR: Duration = Duration::from_secs(3);

pub struct Routes {
    links: usize,
    /// When one link thread would have caught up.
    caught_up_at: Time,
    /// When all links are in use.
    spread: std::ops::Range<Time>,
    must_wake: bool,
    /// The link that takes records, and since when.
    records: (usize, Time),
    has_sent_records: bool,
    /// An answer goes by the link that the last question of its kind came by, so that TCP's own
    /// acknowledgements ride on it.
    records_came_by: usize,
    renewals_came_by: usize,
    next_other: usize,
    last_helper: usize,
    /// A link that does not reach a peer, and until when it is avoided. There is usually none.
    stalled: Vec<(HostId, usize, Time)>,
}

impl Routes {
    pub fn new(links: usize) -> Self {
        Self {
            links,
            caught_up_at: Time(0),
            spread: Time(0)..Time(0),
            must_wake: false,
            records: (0, Time(0)),
            has_sent_records: false,
            records_came_by: 0,
            renewals_came_by: 0,
            next_other: 0,
            last_helper: 0,
            stalled: Vec::new(),
        }
    }

    pub fn choose(&mut self, to: HostId, purpose: Purpose, now: Time) -> usize {
        let link = match purpose {
            Purpose::Record => {
                let is_spread = self.count_message(now);
                let (last, at) = self.records;
                if !std::mem::replace(&mut self.has_sent_records, true) && (tandem_log::knob!("X_OFF",0)==1 || now >= at + GATHERS_FOR) {
                    let next = if is_spread && now < at + BUSY_FOR { last + 1 } else { 0 };
                    self.records = (next % self.links, now);
                }
                self.records.0
            }
            Purpose::Acknowledgement => self.records_came_by,
            // A read has its flash's time to spare, so it stays out of the next record's way.
            Purpose::Renewal if self.count_message(now) => self.links - 1,
            Purpose::Renewal => 0,
            Purpose::Lease => self.renewals_came_by,
            // Pings thus connect every link before a surge needs it.
            Purpose::Ping => {
                self.next_other = self.next_other.wrapping_mul(1_664_525).wrapping_add(1);
                (self.next_other >> 16) % self.links
            }
            Purpose::Other if self.spread.contains(&now) => self.links - 1,
            Purpose::Other => 0,
        };
        self.stalled.retain(|(.., until)| now < *until);
        let is_stalled = self.stalled.iter().any(|it| (it.0, it.1) == (to, link));
        if is_stalled { (link + 1) % self.links } else { link }
    }

    /// Returns whether all links are in use.
    fn count_message(&mut self, now: Time) -> bool {
        let surge_at = now + Duration::from_micros(tandem_log::knob!("X_SURGE",800));
        self.caught_up_at = (self.caught_up_at.max(now) + MESSAGE_COST).min(surge_at);
        if self.caught_up_at == surge_at {
            if now >= self.spread.end {
                (self.spread.start, self.must_wake) = (now + WAKING, true);
            }
            self.spread.end = now + SPREAD_FOR;
        }
        self.spread.contains(&now)
    }

    /// Whether several links are in use.
    pub fn is_spread(&self, now: Time) -> bool {
        tandem_log::knob!("X_OFF",0)==0 && self.links > 1 && self.spread.contains(&now)
    }

    /// The link that takes the next job.
    pub fn next_helper(&mut self) -> usize {
        self.last_helper = (self.last_helper + 1) % self.links;
        self.last_helper
    }

    /// The links that are about to be used, and may be asleep. It gives them only once.
    pub fn take_sleepers(&mut self) -> std::ops::Range<usize> {
        1..if std::mem::take(&mut self.must_wake) { self.links } else { 1 }
    }

    pub fn end_turn(&mut self) {
        self.has_sent_records = false;
    }

    pub fn came_by(&mut self, link: usize, purpose: Purpose) {
        match purpose {
            Purpose::Record => self.records_came_by = link % self.links,
            Purpose::Renewal => self.renewals_came_by = link % self.links,
            _ => {}
        }
    }

    /// Sends what `link` would take to `peer` by the next one. If all are stalled, they take turns.
    pub fn avoid(&mut self, link: usize, peer: HostId, now: Time) {
        self.stalled.retain(|(host, ..)| *host != peer);
        self.stalled.push((peer, link, now + DETOUR_FOR));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_000_000_000);

    fn peer(name: &str) -> HostId {
        name.parse().unwrap()
    }

    /// The links of `count` records, each in a turn of its own and `micros` after the last.
    fn records(routes: &mut Routes, now: &mut Time, count: usize, micros: u64) -> Vec<usize> {
        let turn = |_| {
            *now = *now + Duration::from_micros(micros);
            routes.end_turn();
            routes.choose(peer("a"), Purpose::Record, *now)
        };
        (0..count).map(turn).collect()
    }

    #[test]
    fn a_busy_host_with_short_bursts_leaves_its_second_link_asleep() {
        let (mut routes, mut now) = (Routes::new(2), START);
        for _ in 0..100 {
            assert_eq!(records(&mut routes, &mut now, 30, 15), [0; 30]);
            assert_eq!(records(&mut routes, &mut now, 30, 80), [0; 30]);
            for purpose in [Purpose::Renewal, Purpose::Other] {
                assert_eq!(routes.choose(peer("a"), purpose, now), 0);
            }
        }
        assert!(routes.take_sleepers().is_empty());
    }

    #[test]
    fn a_surge_uses_other_links_once_they_have_had_time_to_wake_and_the_next_one_at_once() {
        let (mut routes, mut now) = (Routes::new(3), START);
        while routes.take_sleepers() != (1..3) {
            assert_eq!(records(&mut routes, &mut now, 1, 10), [0]);
            assert!(now < START + SURGE_BACKLOG);
        }
        let waking = WAKING.as_micros() as usize / 10 - 1;
        assert_eq!(records(&mut routes, &mut now, waking, 10), vec![0; waking]);
        assert_eq!(records(&mut routes, &mut now, 4, 30), [1, 2, 0, 1]);
        assert_eq!(records(&mut routes, &mut now, 7, 10), [1, 1, 2, 2, 2, 0, 0]);
        assert!(routes.take_sleepers().is_empty());

        now = now + SPREAD_FOR / 2;
        assert_eq!(records(&mut routes, &mut now, 3, 30), [0, 1, 2]);
        assert!(routes.is_spread(now));
        assert_eq!(routes.choose(peer("a"), Purpose::Renewal, now), 2);
        now = now + SPREAD_FOR;
        assert_eq!(records(&mut routes, &mut now, 3, 30), [0, 0, 0]);
        assert!(!routes.is_spread(now));
    }

    #[test]
    fn a_stalled_link_is_avoided_for_a_while_and_only_for_its_peer() {
        let mut routes = Routes::new(2);
        let links = |routes: &mut Routes, to, now| {
            use Purpose::*;
            [Record, Acknowledgement, Renewal, Lease, Other].map(|it| routes.choose(to, it, now))
        };
        routes.avoid(0, peer("a"), START);
        assert_eq!(links(&mut routes, peer("a"), START), [1; 5]);
        assert_eq!(links(&mut routes, peer("b"), START), [0; 5]);
        assert_eq!(links(&mut routes, peer("a"), START + DETOUR_FOR), [0; 5]);

        [0, 1].into_iter().for_each(|link| routes.avoid(link, peer("a"), START));
        assert_eq!(links(&mut routes, peer("a"), START), [0; 5]);
    }
}
