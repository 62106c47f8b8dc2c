//! What guests saw in a run, small enough to gather from hundreds of machines.

use serde::Serialize;
use serde_json::{Value, json};

use super::moves::Timeline;
use crate::load::{Fate, Record, Sample};
use crate::report::Summary;

const LONG_SECONDS: f64 = 1.0;

/// A time through which some request of a disk was always in a long wait.
#[derive(Debug, PartialEq, Serialize)]
struct Spell {
    start: f64,
    end: f64,
    longest: f64,
    /// The most of any such wait that was the generator's own.
    lateness: f64,
}

/// Times are in seconds since 1970.
pub fn summarise(record: &Record, timeline: &Timeline) -> Value {
    let Timeline { began, marks, end } = timeline;
    let ends = marks.iter().skip(1).map(|it| it.1).chain([*end]);
    let parts = marks.iter().zip(ends).map(|((name, start), end)| {
        let due = || record.all().filter(move |it| (*start..end).contains(&it.due_seconds.into()));
        let done = record.achieved().filter(|it| (*start..end).contains(&it.done_seconds()));
        let reads = due().filter(|it| !it.is_write() && it.sectors > 0);
        json!({
            "name": name,
            "start": began + start,
            "seconds": end - start,
            "writes_us": Summary::of_samples(due().filter(|it| it.is_write())),
            "reads_us": Summary::of_samples(reads),
            "writes_done": done.filter(|it| it.is_write()).count(),
        })
    });
    let disks = record.tracks.iter().map(|track| {
        let failed = track.samples.iter().filter(|it| it.fate == Fate::Failed);
        let mut failures: Vec<_> = failed.map(|it| began + it.done_seconds()).collect();
        failures.dedup_by(|later, earlier| *later - *earlier < 0.1);
        let spells = spells(&track.samples, *began);
        json!({ "name": track.seat.name, "long_waits": spells, "failures": failures })
    });
    json!({
        "parts": parts.collect::<Vec<_>>(),
        "disks": disks.collect::<Vec<_>>(),
        "generator_busy_share": record.busiest_thread_share,
    })
}

fn spells(samples: &[Sample], began: f64) -> Vec<Spell> {
    let seconds = |us: f32| f64::from(us) / 1e6;
    let mut long: Vec<_> =
        samples.iter().filter(|it| seconds(it.latency_us) >= LONG_SECONDS).collect();
    long.sort_by(|a, b| a.due_seconds.total_cmp(&b.due_seconds));
    let mut spells = Vec::<Spell>::new();
    for sample in long {
        let new = Spell {
            start: began + f64::from(sample.due_seconds),
            end: began + sample.done_seconds(),
            longest: seconds(sample.latency_us),
            lateness: seconds(sample.lateness_us),
        };
        match spells.last_mut().filter(|last| new.start <= last.end) {
            Some(last) => {
                last.end = last.end.max(new.end);
                last.longest = last.longest.max(new.longest);
                last.lateness = last.lateness.max(new.lateness);
            }
            None => spells.push(new),
        }
    }
    spells
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_waits_that_overlap_are_one_spell_and_short_ones_are_none() {
        let samples = [(2.0, 3.0), (1.0, 2.0), (4.5, 0.75), (9.0, 1.0)].map(|(due, seconds)| {
            Sample { due_seconds: due, latency_us: seconds * 1e6, ..Sample::default() }
        });
        let spell = |start, end, longest| Spell { start, end, longest, lateness: 0.0 };
        assert_eq!(spells(&samples, 100.0), [spell(101.0, 105.0, 3.0), spell(109.0, 110.0, 1.0)]);
    }
}
