//! A readable account of one run: every line has the virtual time, and the host that spoke.

use std::cell::Cell;
use std::fmt;

use tandem_protocol::Time;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::registry::LookupSpan;

use crate::Node;

thread_local! {
    static NOW: Cell<Time> = const { Cell::new(Time(0)) };
    static SPEAKER: Cell<Option<Node>> = const { Cell::new(None) };
}

pub(crate) fn set_time(now: Time) {
    NOW.set(now);
}

/// Puts whatever `work` logs under a host's name.
pub(crate) fn inside<T>(node: Node, work: impl FnOnce() -> T) -> T {
    SPEAKER.set(Some(node));
    let result = work();
    SPEAKER.set(None);
    result
}

/// Runs `work`, and prints what it logs on standard error.
pub fn traced<T>(detail: LevelFilter, work: impl FnOnce() -> T) -> T {
    let subscriber = tracing_subscriber::fmt().with_max_level(detail).with_writer(std::io::stderr);
    tracing::subscriber::with_default(subscriber.with_ansi(false).event_format(Line).finish(), work)
}

struct Line;

impl<S, N> FormatEvent<S, N> for Line
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut line: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let micros = NOW.get().0 / 1000;
        let speaker = SPEAKER.get().map_or(String::new(), |node| format!("{node:?}"));
        write!(line, "{:>4}.{:06} {speaker:<4}", micros / 1_000_000, micros % 1_000_000)?;
        context.format_fields(line.by_ref(), event)?;
        writeln!(line)
    }
}
