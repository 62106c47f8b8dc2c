//! How many small writes of one disk the host may have at a time. See journal/repair-and-bulk.md.

use std::cell::Cell;
use std::time::Duration;

use tandem_protocol::Time;

/// At a round trip of 300 µs, this many are 100,000 writes a second.
const LEAST_WRITES: u64 = 32;
/// The window grows to keep that pace over a longer round trip.
const MICROSECONDS_PER_WRITE: u64 = 10;
/// But it holds no more than the host answers in this time. A long round trip may be only a queue for the array,
/// which a wider window would lengthen for every disk.
const SPAN: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub struct SmallWindow {
    writes: Cell<u64>,
    span: Cell<Option<Span>>,
}

#[derive(Clone, Copy, Debug)]
struct Span {
    end: Time,
    /// The least time that a write has taken. A surge does not lengthen that.
    quickest: Duration,
    answers: u64,
}

impl SmallWindow {
    pub fn get(&self) -> u64 {
        self.writes.get().max(LEAST_WRITES)
    }

    pub fn note_answer(&self, took: Duration, now: Time) {
        let Span { end, quickest, answers } =
            self.span.get().unwrap_or(Span { end: now + SPAN, quickest: took, answers: 0 });
        let span = Span { end, quickest: quickest.min(took), answers: answers + 1 };
        let for_the_pace = span.quickest.as_micros() as u64 / MICROSECONDS_PER_WRITE;
        let most = if now < end { self.writes.get() } else { span.answers };
        self.writes.set(for_the_pace.min(most));
        self.span.set(Some(span).filter(|_| now < end));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_the_window_itself_makes_holds_only_what_is_answered_in_a_span() {
        let settled = |per_second: u32| {
            let (window, each) = (SmallWindow::default(), Duration::from_secs(1) / per_second);
            (0..per_second * 10).for_each(|it| {
                window.note_answer(each * window.get() as u32, Time(0) + each * it);
            });
            window.get()
        };
        assert_eq!([40, 400, 2000].map(settled), [32, 32, 101]);
    }
}
