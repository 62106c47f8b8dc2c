//! A whole cluster on one machine, and a harness that drives and breaks one from outside.

pub mod harness;
mod process;
pub mod roster;
