//! Whether the loop, with nothing to do, polls or sleeps.
//!
//! A write meets four waits: for the guest's request, the mirror's receipt, its flash and its
//! acknowledgement. Waking a core for each would use most of the budget, so the loop polls while
//! guests are active. But that pays only on a core of its own. On a shared one it takes time from
//! others, and waits behind them, where a sleeper would be woken ahead of them.

use std::time::Duration;

use tandem_protocol::Time;

use crate::Polling;

/// How long polling goes on after a guest's last sign of life.
const LINGER: Duration = Duration::from_millis(5);
/// An empty turn takes about a microsecond. A longer one means that something else had the core.
const INTERRUPTION: Duration = Duration::from_micros(5);
/// The core is shared if `TOLERATED_LOSS` is lost in one `WINDOW` of polling. That is long enough
/// for the scheduler to separate two threads that it has put on one core while others are free.
const WINDOW: Duration = Duration::from_millis(80);
const TOLERATED_LOSS: Duration = Duration::from_millis(20);
/// How long polling is given up for. It doubles for as long as the core turns out to be shared.
const FIRST_RETREAT: Duration = Duration::from_millis(50);
const LONGEST_RETREAT: Duration = Duration::from_secs(6);
/// A thread that works for this share of its time makes requests queue.
const HELP_FROM_LOAD: f64 = 0.08;

/// The time that a turn gives to background work. A guest's request may wait this long.
const SLICE: Duration = Duration::from_micros(5);
/// How long after a guest's last sign of life a lull begins.
const LULL: Duration = Duration::from_micros(35);
const LONGEST_DEFERRAL: Duration = Duration::from_micros(400);
const SLICE_DIVISOR: u32 = 16;
const LONGEST_SLICE: Duration = Duration::from_micros(500);

pub struct Pacer {
    mode: Polling,
    active_until: Time,
    retreat_until: Time,
    next_retreat: Duration,
    polled: Duration,
    lost: Duration,
    background_at: Time,
    busy: Duration,
    load_since: Time,
    load: f64,
}

impl Pacer {
    pub fn new(mode: Polling) -> Self {
        Self {
            mode,
            active_until: Time(0),
            retreat_until: Time(0),
            next_retreat: FIRST_RETREAT,
            polled: Duration::ZERO,
            lost: Duration::ZERO,
            background_at: Time(0),
            busy: Duration::ZERO,
            load_since: Time(0),
            load: 0.0,
        }
    }

    /// Some guest, here or on another host, is doing I/O.
    pub fn guest_is_active(&mut self, now: Time) {
        self.active_until = now + LINGER;
    }

    pub fn should_poll(&self, now: Time) -> bool {
        match self.mode {
            Polling::Always => true,
            Polling::Never => false,
            Polling::Adaptive => (self.retreat_until..self.active_until).contains(&now),
        }
    }

    pub fn retreat_until(&self) -> Time {
        self.retreat_until
    }

    /// If background work should go now, for how long. While guests' requests come thick and fast
    /// it waits for a lull, but never for long, and then gets a share of the time that it waited.
    pub fn background_slice(&mut self, now: Time) -> Option<Duration> {
        let waited = now - self.background_at;
        let in_burst = self.should_poll(now) && now + LINGER < self.active_until + LULL;
        if in_burst && waited < LONGEST_DEFERRAL {
            return None;
        }
        let slice = if in_burst { (waited / SLICE_DIVISOR).min(LONGEST_SLICE) } else { SLICE };
        self.background_at = now + slice;
        Some(slice)
    }

    /// Takes note of a turn that had work to do.
    pub fn worked(&mut self, started: Time, now: Time) {
        self.busy += now - started;
        self.review_load(now);
    }

    fn review_load(&mut self, now: Time) {
        let span = now - self.load_since;
        if span >= WINDOW {
            self.load = std::mem::take(&mut self.busy).div_duration_f64(span);
            self.load_since = now;
        }
    }

    /// The share of its recent time that the thread has had work.
    pub fn load(&self) -> f64 {
        self.load
    }

    /// Forgets the load, and takes it to be full until it has been measured again.
    pub fn assume_loaded(&mut self, now: Time) {
        (self.load, self.load_since, self.busy) = (1.0, now, Duration::ZERO);
    }

    /// Whether a second thread would shorten this one's queue.
    pub fn wants_help(&self, now: Time) -> bool {
        self.mode == Polling::Adaptive && self.load >= HELP_FROM_LOAD && self.should_poll(now)
    }

    /// Lets anything else that wants this core have it, and takes note of how long that took.
    pub fn offer_core(&mut self, now: Time) {
        std::thread::yield_now();
        self.polled(now, crate::clock::now());
        self.review_load(now);
    }

    fn polled(&mut self, started: Time, now: Time) {
        let took = now - started;
        self.polled += took;
        if took > INTERRUPTION {
            self.lost += took;
        }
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

/// Whether one more polling thread would leave a quarter of this process's cores idle.
pub fn cores_are_spare() -> bool {
    let runnable = || {
        let load = std::fs::read_to_string("/proc/loadavg").ok()?;
        load.split([' ', '/']).nth(3)?.parse::<usize>().ok()
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    runnable().is_some_and(|runnable| runnable <= cores * 3 / 4)
}

/// Asks for this thread to be scheduled in short slices. Its share of the processor stays the
/// same, but when it wakes it goes ahead of threads with longer ones, and when it polls it makes
/// way sooner. Kernels before 6.12 ignore the request.
#[allow(unsafe_code)]
pub fn ask_for_short_slices() {
    const SLICE_NANOS: u64 = 100_000;
    let size = size_of::<libc::sched_attr>();
    // SAFETY: the structure is plain integers, and the kernel touches only its `size` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        // The operator may have chosen a priority or a real-time policy, and that must stay.
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SLICE_NANOS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECOND: Duration = Duration::from_micros(1);

    /// Runs a busy guest for `span`, with each poll taking `each`. Returns the share spent polling.
    fn run(pacer: &mut Pacer, now: &mut Time, span: Duration, each: Duration) -> f64 {
        let (end, mut polling) = (*now + span, Duration::ZERO);
        while *now < end {
            pacer.guest_is_active(*now);
            if pacer.should_poll(*now) {
                pacer.polled(*now, *now + each);
                polling += each;
            }
            *now = *now + each;
        }
        polling.div_duration_f64(span)
    }

    #[test]
    fn polling_starts_with_a_guest_and_ends_soon_after_it() {
        let (mut pacer, now) = (Pacer::new(Polling::Adaptive), Time(1000));
        assert!(!pacer.should_poll(now));
        pacer.guest_is_active(now);
        assert!(pacer.should_poll(now + LINGER / 2));
        assert!(!pacer.should_poll(now + LINGER));
    }

    #[test]
    fn polling_gives_way_on_a_shared_core_and_returns_when_it_is_free() {
        let (mut pacer, mut now) = (Pacer::new(Polling::Adaptive), Time(0));
        let second = Duration::from_secs(1);
        assert_eq!(run(&mut pacer, &mut now, second, MICROSECOND), 1.0);
        assert!(run(&mut pacer, &mut now, 60 * second, 100 * MICROSECOND) < 0.01);
        run(&mut pacer, &mut now, LONGEST_RETREAT, MICROSECOND);
        assert_eq!(run(&mut pacer, &mut now, second, MICROSECOND), 1.0);
    }

    #[test]
    fn a_brief_interruption_does_not_end_polling() {
        let (mut pacer, mut now) = (Pacer::new(Polling::Adaptive), Time(0));
        for _ in 0..10 {
            assert_eq!(run(&mut pacer, &mut now, TOLERATED_LOSS / 2, TOLERATED_LOSS / 2), 1.0);
            assert_eq!(run(&mut pacer, &mut now, WINDOW, MICROSECOND), 1.0);
        }
    }
}
