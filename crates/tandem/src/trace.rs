//! `tandem host trace` as text.

use tandem_admin::api::{SlowWrite, Stage, Times, TraceReport, TracedWrites, Work};
use tandem_admin::units::format_size;

use crate::tables::align;

/// A write that has waited less than this at the end of a trace is merely in flight.
const STUCK_US: f64 = 100_000.0;
/// A slow write's line names the stages and the work that had at least this part of its time.
const NOTABLE_PART: f64 = 0.15;

pub fn text(report: &TraceReport) -> String {
    let TraceReport { host, seconds, small, large, unanswered } = report;
    let sizes = [("Small writes (up to 16K)", small), ("Large writes", large)];
    let mut parts: Vec<_> = sizes
        .into_iter()
        .map(|(title, writes)| match writes {
            Some(writes) => {
                format!("{title} on {host}: {} in {seconds}s\n{}", writes.writes, size(writes))
            }
            None => format!("{title} on {host}: none in {seconds}s\n"),
        })
        .collect();
    let stuck = unanswered.iter().filter(|it| it.longest_us >= STUCK_US).map(|it| {
        let (disk, writes, seconds) = (&it.disk, it.writes, it.longest_us / 1e6);
        format!(
            "{disk} had {writes} unanswered write(s) at the end, the oldest for {seconds:.1}s.\n"
        )
    });
    let verdicts = [small, large].into_iter().flatten().map(|it| format!("{}\n", it.verdict));
    parts.push(verdicts.chain(stuck).collect());
    parts.push(format!("Reads are not traced. `tandem disk list --host {host} --slow` names disks whose reads miss.\n"));
    parts.join("\n")
}

fn size(writes: &TracedWrites) -> String {
    let TracedWrites { p50_us, p90_us, p99_us, p999_us, max_us, all, slowest_percent, .. } = writes;
    let percentiles = format!(
        "p50 {p50_us:.0}, p90 {p90_us:.0}, p99 {p99_us:.0}, p99.9 {p999_us:.0}, max {max_us:.0} us\n"
    );
    let row = |label: String, time: &dyn Fn(&Times) -> f64| {
        let times = [all, slowest_percent].map(time);
        let [all, slowest] = times.map(|time| format!("{time:>10.1}"));
        (times != [0.0; 2]).then_some([label, all, slowest])
    };
    let heading = |label: &str| Some([label.into(), "       ALL".into(), "SLOWEST 1%".into()]);
    let stages =
        Stage::ALL.iter().map(|it| row(slowest_percent.describe(*it), &|of| of.stages_us[it]));
    let work = Work::ALL.iter().map(|it| row(it.words().into(), &|of| of.behind_us[it]));
    let means = [heading("WAITED FOR (mean us)")]
        .into_iter()
        .chain(stages)
        .chain([row("total".into(), &|of| of.total_us), Some(Default::default())])
        .chain([heading("THE DATA THREAD MEANWHILE")])
        .chain(work);
    let headings = ["SLOWEST (us)", "DISK", "SIZE", "WAITED FOR", "MEANWHILE"].map(Into::into);
    let slowest = [headings].into_iter().chain(writes.slowest.iter().map(slow_write));
    [percentiles, align(means.flatten()), align(slowest)].join("\n")
}

fn slow_write(SlowWrite { bytes, times }: &SlowWrite) -> [String; 5] {
    let notable = |parts: Vec<(String, f64)>| {
        let parts = parts.iter().enumerate();
        let parts = parts.filter(|(rank, it)| *rank == 0 || it.1 >= times.total_us * NOTABLE_PART);
        parts.map(|(_, (what, time))| format!("{what} {time:.0}")).collect::<Vec<_>>().join(", ")
    };
    let stages = times.longest_stages().into_iter().map(|(it, time)| (times.describe(it), time));
    let work = times.longest_work().into_iter().map(|(it, time)| (it.words().into(), time));
    [
        format!("{:.0}", times.total_us),
        times.disk.clone(),
        format_size(*bytes),
        notable(stages.collect()),
        notable(work.collect()),
    ]
}
