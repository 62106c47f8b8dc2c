//! Finding the disk on which the daemon crashes again and again, so that its other guests can run.
//!
//! As the daemon crashes, it writes down which disks had requests at their arrays. A kill, a power cut or a stop
//! writes nothing. The next start compares that with what the last crashes left, and has the host hold back
//! from the disks that it suspects.

mod last_words;
mod suspects;

use std::fs;
use std::io;
use std::path::Path;
use std::time::Duration;

pub use last_words::InFlight;
use suspects::Suspects;
use tandem_log::DiskId;

/// Returns the disks that this run must hold back, each with the time. From now on, a crash is written down.
pub fn begin_run(state_dir: &Path, in_flight: &InFlight) -> io::Result<Vec<(DiskId, Duration)>> {
    let [words, note] = ["last-crash", "suspects.json"].map(|it| state_dir.join(it));
    // A note that is missing or torn costs one more crash.
    let earlier = fs::read(&note).ok().and_then(|it| serde_json::from_slice(&it).ok());
    fs::create_dir_all(state_dir)?;
    let suspects = match last_words::listen(&words, in_flight)? {
        Some(crash) => {
            tracing::error!(disks = ?crash.disks, "the last run crashed, with these disks' requests at the array");
            Suspects::after(earlier.unwrap_or_default(), &crash)
        }
        None if earlier.is_none() => return Ok(Vec::new()),
        None => Suspects::default(),
    };
    fs::write(note, serde_json::to_vec(&suspects)?)?;
    Ok(suspects.holds().collect())
}
