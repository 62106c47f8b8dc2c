//! A whole cluster on one machine, a harness that drives and breaks one from outside, and a demo.

pub mod binaries;
pub mod cores;
pub mod demo;
pub mod etcd;
pub mod harness;
pub mod local;
mod process;
pub mod roster;
