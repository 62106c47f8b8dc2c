//! The clock that leases are counted on, and a timer on the same clock.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tandem_protocol::Time;

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// The time since boot. Unlike `Instant`, it counts the time for which the machine was suspended.
pub fn now() -> Time {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::Boottime);
    Time(tv_sec as u64 * NANOS_PER_SECOND + tv_nsec as u64)
}

/// The time since 1970, on which hosts agree as far as their clocks are synchronised.
pub fn time_of_day() -> Time {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::Realtime);
    Time(tv_sec as u64 * NANOS_PER_SECOND + tv_nsec as u64)
}

/// How long this thread has been on a core.
pub fn thread_time() -> Duration {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(tv_sec as u64, tv_nsec as u32)
}

/// Ends a sleep at a precise time. The timeout of `epoll_wait` is in whole milliseconds.
pub struct Alarm {
    timer: OwnedFd,
    set_for: Time,
}

impl Alarm {
    /// Makes a timer that shows up in `registry` as `token`. The event needs no handling.
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = timerfd_create(TimerfdClockId::Boottime, flags)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { timer, set_for: Time(0) })
    }

    /// Makes sure that it rings no later than `deadline`.
    pub fn ring_by(&mut self, deadline: Time) -> io::Result<()> {
        // An early ring costs less than moving the timer every time that a deadline recedes.
        if now() < self.set_for && self.set_for <= deadline {
            return Ok(());
        }
        // A time of zero would switch the timer off.
        let nanos = deadline.0.max(1);
        let it_value = Timespec {
            tv_sec: (nanos / NANOS_PER_SECOND) as i64,
            tv_nsec: (nanos % NANOS_PER_SECOND) as i64,
        };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
        self.set_for = deadline;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alarm_rings_for_the_earliest_deadline_and_can_be_set_again() {
        let mut poll = mio::Poll::new().unwrap();
        let mut events = mio::Events::with_capacity(1);
        let mut alarm = Alarm::new(poll.registry(), Token(0)).unwrap();
        for _ in 0..3 {
            alarm.ring_by(now() + Duration::from_secs(3600)).unwrap();
            let deadline = now() + Duration::from_micros(300);
            alarm.ring_by(deadline).unwrap();
            poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
            assert!(!events.is_empty());
            assert!(now() >= deadline);
        }
    }
}
