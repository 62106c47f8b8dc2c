//! Whether a thread with nothing to do polls or sleeps.
//!
//! A write meets four waits: for the guest's request, the mirror's receipt, its flash and its
//! acknowledgement. Waking a core for each would use most of the budget, so threads poll while
//! guests are active. But that pays only on a core of its own. On a shared one it takes time from
//! others, and waits behind them, where a sleeper would be woken ahead of them.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tandem_protocol::Time;

use super::{quota, scheduler};
use crate::{Polling, clock};

/// Offering the core takes longer than the rest of an empty turn, so it is done only this often.
const OFFER_EVERY: Duration = Duration::from_micros(20);
/// The same on a core that the operator has set aside, where only the kernel's own threads wait.
const OFFER_OWN_CORE_EVERY: Duration = Duration::from_micros(200);
/// An empty turn is over sooner than this, unless something else has had the core.
const INTERRUPTION: Duration = Duration::from_micros(20);
/// The core is shared if `TOLERATED_LOSS` is lost in one `WINDOW` of polling. That is long enough
/// for the scheduler to separate two threads that it has put on one core while others are free.
const WINDOW: Duration = Duration::from_millis(80);
const TOLERATED_LOSS: Duration = Duration::from_millis(20);
/// How long polling is given up for. It doubles for as long as the core turns out to be shared.
const FIRST_RETREAT: Duration = Duration::from_millis(50);
const LONGEST_RETREAT: Duration = Duration::from_secs(6);

/// How long polling goes on after a guest's last sign of life.
#[derive(Clone, Copy)]
pub struct Linger(Duration);

impl Linger {
    /// The operator has set the core aside, so even a quiet guest should not wait for it to wake.
    pub const ON_OWN_CORE: Self = Self(Duration::from_secs(1));
    /// The core may be a guest's, so only a steady load is worth it.
    pub const ON_ANY_CORE: Self = Self(Duration::from_millis(5));
    /// For a link thread that only a surge needs. It outlasts the pauses of a busy host's traffic to one peer.
    pub const FOR_SURGES: Self = Self(Duration::from_millis(20));
    /// Each wake of the bulk thread holds a shard up for as long as a small write does. So it polls
    /// through the pauses of a steady flow of large requests. See journal/mixed-traffic.md.
    pub const BETWEEN_JOBS: Self = Self(Duration::from_millis(2));
}

/// A reason to poll.
#[derive(Clone, Copy)]
pub enum Activity {
    /// Some guest, here or on another host, is doing I/O.
    Guest,
    /// Flash has an urgent operation. That may be a peer's read, or only an idle host's own probe.
    Flash,
    /// This thread has taken a step of bulk work.
    Bulk,
}

pub struct Poller {
    mode: Polling,
    is_quota_too_small: &'static AtomicBool,
    linger: Duration,
    guest_seen: Option<Time>,
    poll_until: Time,
    retreat_until: Time,
    next_retreat: Duration,
    offered: Time,
    last_turn: Time,
    preemptions: u64,
    polled: Duration,
    lost: Duration,
}

impl Poller {
    pub fn new(mode: Polling, Linger(linger): Linger) -> Self {
        Self {
            mode,
            is_quota_too_small: &quota::IS_TOO_SMALL,
            linger,
            guest_seen: None,
            poll_until: Time(0),
            retreat_until: Time(0),
            next_retreat: FIRST_RETREAT,
            offered: Time(0),
            last_turn: Time(0),
            preemptions: 0,
            polled: Duration::ZERO,
            lost: Duration::ZERO,
        }
    }

    /// Some guest, here or on another host, is doing I/O.
    pub fn guest_is_active(&mut self, now: Time) {
        self.note(Activity::Guest, now);
    }

    pub fn note(&mut self, activity: Activity, now: Time) {
        let linger = match activity {
            Activity::Guest => self.linger,
            Activity::Flash => Linger::ON_ANY_CORE.0,
            Activity::Bulk => Linger::BETWEEN_JOBS.0,
        };
        (self.guest_seen, self.poll_until) = (Some(now), self.poll_until.max(now + linger));
    }

    pub fn should_poll(&self, now: Time) -> bool {
        match self.mode {
            Polling::Always => true,
            Polling::Never => false,
            Polling::Adaptive => {
                now >= self.retreat_until
                    && now < self.poll_until
                    && !self.is_quota_too_small.load(Relaxed)
            }
        }
    }

    /// Ends an empty turn. Now and then that lets anything else that wants this core have it.
    /// Returns the time afterwards.
    pub fn offer_core(&mut self, mut now: Time) -> Time {
        let is_own = self.linger > Linger::ON_ANY_CORE.0;
        if now >= self.offered + if is_own { OFFER_OWN_CORE_EVERY } else { OFFER_EVERY } {
            std::thread::yield_now();
            now = clock::now();
            self.offered = now;
        }
        let last_turn = std::mem::replace(&mut self.last_turn, now);
        let took = now - last_turn.max(self.guest_seen.unwrap_or(now));
        // Time that went to interrupts or a hypervisor would not be won back by sleeping.
        let taken = took > INTERRUPTION && {
            let before = std::mem::replace(&mut self.preemptions, scheduler::preemptions());
            self.preemptions != before
        };
        self.account(now, took, if taken { took } else { Duration::ZERO });
        now
    }

    /// Takes note of a stretch of polling, of which some was `lost` to other threads.
    fn account(&mut self, now: Time, polled: Duration, lost: Duration) {
        self.polled += polled;
        // One loss, however long, may be a pause of the whole process.
        self.lost += lost.min(TOLERATED_LOSS / 2);
        if self.lost >= TOLERATED_LOSS {
            tracing::debug!(retreat = ?self.next_retreat, "the core is shared");
            self.retreat_until = now + self.next_retreat;
            self.next_retreat = (self.next_retreat * 2).min(LONGEST_RETREAT);
        } else if self.polled >= WINDOW {
            self.next_retreat = (self.next_retreat / 2).max(FIRST_RETREAT);
        } else {
            return;
        }
        (self.polled, self.lost) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTHING: Duration = Duration::ZERO;
    const SECOND: Duration = Duration::from_secs(1);

    /// Runs a busy guest for `span`, losing `each` at every offer. Returns the share spent polling.
    fn run(poller: &mut Poller, now: &mut Time, span: Duration, each: Duration) -> f64 {
        let (started, mut polling) = (*now, Duration::ZERO);
        while *now < started + span {
            poller.guest_is_active(*now);
            let polls = poller.should_poll(*now);
            *now = *now + OFFER_EVERY + each;
            if polls {
                poller.account(*now, OFFER_EVERY + each, each);
                polling += OFFER_EVERY + each;
            }
        }
        polling.div_duration_f64(*now - started)
    }

    #[test]
    fn a_core_of_its_own_polls_through_a_guests_pause_but_not_between_probes_of_the_flash() {
        let (mut poller, later) =
            (Poller::new(Polling::Adaptive, Linger::ON_OWN_CORE), Time(500_000_000));
        poller.note(Activity::Flash, Time(1));
        assert!(poller.should_poll(Time(2)) && !poller.should_poll(later));
        poller.note(Activity::Guest, Time(2));
        poller.note(Activity::Flash, Time(3));
        assert!(poller.should_poll(later));
    }

    #[test]
    fn polling_starts_with_a_guest_and_ends_soon_after_it() {
        let (mut poller, now) = (Poller::new(Polling::Adaptive, Linger::ON_ANY_CORE), Time(1000));
        assert!(!poller.should_poll(now));
        poller.guest_is_active(now);
        assert!(poller.should_poll(now + Linger::ON_ANY_CORE.0 / 2));
        assert!(!poller.should_poll(now + Linger::ON_ANY_CORE.0));
    }

    #[test]
    fn polling_gives_way_on_a_shared_core_and_returns_when_it_is_free() {
        let (mut poller, mut now) = (Poller::new(Polling::Adaptive, Linger::ON_ANY_CORE), Time(0));
        assert_eq!(run(&mut poller, &mut now, SECOND, NOTHING), 1.0);
        assert!(run(&mut poller, &mut now, 60 * SECOND, Duration::from_micros(100)) < 0.01);
        run(&mut poller, &mut now, LONGEST_RETREAT, NOTHING);
        assert_eq!(run(&mut poller, &mut now, SECOND, NOTHING), 1.0);
    }

    #[test]
    fn polling_ends_for_as_long_as_the_quota_is_too_small() {
        static IS_TOO_SMALL: AtomicBool = AtomicBool::new(true);
        let (mut poller, mut now) = (Poller::new(Polling::Adaptive, Linger::ON_OWN_CORE), Time(0));
        poller.is_quota_too_small = &IS_TOO_SMALL;
        assert_eq!(run(&mut poller, &mut now, SECOND, NOTHING), 0.0);
        IS_TOO_SMALL.store(false, Relaxed);
        assert_eq!(run(&mut poller, &mut now, SECOND, NOTHING), 1.0);
    }

    #[test]
    fn one_pause_of_the_process_does_not_end_polling() {
        let (mut poller, mut now) = (Poller::new(Polling::Adaptive, Linger::ON_OWN_CORE), Time(0));
        run(&mut poller, &mut now, SECOND, SECOND);
        assert_eq!(run(&mut poller, &mut now, SECOND, NOTHING), 1.0);
    }

    #[test]
    fn a_brief_interruption_does_not_end_polling() {
        let (mut poller, mut now) = (Poller::new(Polling::Adaptive, Linger::ON_ANY_CORE), Time(0));
        for _ in 0..10 {
            assert_eq!(run(&mut poller, &mut now, TOLERATED_LOSS / 2, TOLERATED_LOSS / 2), 1.0);
            assert_eq!(run(&mut poller, &mut now, WINDOW, NOTHING), 1.0);
        }
    }
}
