//! The state behind a disk's writes. Each module owns its state, is told the time, and returns
//! decisions. None of them does I/O or knows of the owner: `owner/write.rs` connects them.
//!
//! | module | decides |
//! | --- | --- |
//! | `admission` | which waiting write goes next, and when a write is complete |
//! | `throttle` | whether it must wait, for the operator's limit or for space |
//! | `replica_set` | which mirrors get its records, and whose acknowledgements count |
//! | `commit_queue` | when a record commits, and what to do about one that is late |

pub mod admission;
pub mod commit_queue;
pub mod replica_set;
pub mod throttle;

use std::ops::Range;

use tandem_log::Sector;
use tandem_log::index::BLOCK_SECTORS;

/// Cuts a range into parts of at most `limit` sectors. Every cut falls between two blocks.
pub fn cut(range: Range<Sector>, limit: u64) -> impl Iterator<Item = Range<Sector>> {
    let mut rest = range;
    std::iter::from_fn(move || {
        let whole = rest.end - rest.start <= limit;
        let boundary = || Sector((rest.start.0 + limit) / BLOCK_SECTORS * BLOCK_SECTORS);
        let end = if whole { rest.end } else { boundary() };
        Some(std::mem::replace(&mut rest.start, end)..end).filter(|part| !part.is_empty())
    })
}
