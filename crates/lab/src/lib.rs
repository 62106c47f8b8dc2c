//! A whole cluster on one machine, and a harness that drives and breaks one from outside.

pub mod harness;
pub mod local;
mod process;
pub mod roster;
