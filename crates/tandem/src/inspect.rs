//! `tandem inspect`: what is on a host's flash, read without a daemon or a config.

use std::io;
use std::iter::once;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use tandem_admin::units::format_size;
use tandem_log::Span;
use tandem_runtime::inspect::{DiskRecords, Inspection};

use crate::global::Global;
use crate::tables::align;

const HEADINGS: [&str; 8] =
    ["DISK", "SEGMENTS", "RECORDS", "LOG", "CACHED", "EPOCH", "COMMITTED", "RUNS"];
/// The table shows this many of a disk's runs, the newest. JSON has them all.
const RUNS_SHOWN: usize = 4;
/// The same for damaged segments, the first.
const DAMAGE_SHOWN: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// The flash file or device. It is only read
    flash: PathBuf,
}

pub fn run(global: &Global, args: &Args) -> anyhow::Result<()> {
    let bar = if global.json { ProgressBar::hidden() } else { ProgressBar::no_length() };
    let started = Instant::now();
    let inspection = Inspection::of(&args.flash, |done, total| {
        bar.set_length(total);
        bar.set_position(done);
        match global.timeout {
            Some(limit) if started.elapsed() > limit => {
                Err(io::Error::other("time ran out: give a longer --timeout"))
            }
            _ => Ok(()),
        }
    });
    bar.finish_and_clear();
    let found = inspection.with_context(|| format!("cannot inspect {}", args.flash.display()))?;
    global.print(&found, describe)?;
    ensure!(
        !found.is_damaged(),
        "the flash is damaged: a running host replaces what is still needed from other copies; \
         if the damage keeps growing, evacuate {} and replace its flash",
        found.superblock.host
    );
    Ok(())
}

fn describe(found: &Inspection) -> String {
    let Inspection { superblock, closed_segments, open_segments, intact_superblocks, .. } = found;
    let geometry = superblock.geometry;
    let segments = format!(
        "{} of {}: {closed_segments} closed, {open_segments} open, {} damaged",
        geometry.segments,
        format_size(geometry.segment_bytes),
        found.damaged_segments.len()
    );
    let facts = [
        ("host", superblock.host.to_string()),
        ("flash", superblock.flash.to_string()),
        ("size", format_size(superblock.size_bytes)),
        ("format", superblock.format.to_string()),
        ("sector", format!("{} bytes", geometry.sector_bytes)),
        ("superblocks", format!("{intact_superblocks} of 2 intact")),
        ("segments", segments),
    ];
    let mut parts = vec![align(facts.map(|(name, value)| [name.to_owned(), value]))];
    if !found.disks.is_empty() {
        parts.push(align(once(HEADINGS.map(String::from)).chain(found.disks.iter().map(row))));
    }
    if !found.damaged_segments.is_empty() {
        let rows = found.damaged_segments.iter().take(DAMAGE_SHOWN).map(|damage| {
            [damage.segment.to_string(), damage.offset.to_string(), damage.problem.clone()]
        });
        parts.push(align(once(["SEGMENT", "OFFSET", "DAMAGE"].map(String::from)).chain(rows)));
    }
    if found.in_use {
        parts.push("A daemon is using this flash: what it is writing may look damaged.".into());
    }
    parts.iter().map(|part| part.trim_end()).collect::<Vec<_>>().join("\n\n")
}

fn row(disk: &DiskRecords) -> [String; 8] {
    let hidden = disk.runs.len().saturating_sub(RUNS_SHOWN);
    let shown = disk.runs[hidden..].iter().map(|run| format!("{}..{}", run.start, run.end));
    let runs: Vec<_> =
        (hidden > 0).then(|| format!("({hidden} more)")).into_iter().chain(shown).collect();
    [
        disk.disk.to_string(),
        disk.segments.to_string(),
        disk.records.to_string(),
        format_size(disk.runs.iter().map(Span::bytes).sum()),
        format_size(disk.cached_bytes),
        disk.epoch.to_string(),
        disk.committed.to_string(),
        runs.join(" "),
    ]
}
