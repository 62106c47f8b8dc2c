//! The parts of the read path that stand alone. `holder/excerpts.rs` and `owner/reader/read.rs` use them.

pub mod coalescer;
pub mod proof;
