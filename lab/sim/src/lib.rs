//! A seeded simulator that runs the production [`Host`](tandem_protocol::Host).
//!
//! A [`World`] is a cluster on virtual time, with a checker for each [`Promise`]. It can be told a
//! story, step by step, or [`play`] can draw a cluster, a workload and faults from a seed.

mod batch;
mod command;
mod dice;
mod layout;
mod promises;
mod random;
mod script;
mod stamp;
mod storm;
mod totals;
mod trace;
mod world;

pub use batch::{Batch, Failure};
pub use command::{Args, Output, run};
pub use dice::{ms, secs, seeded, us};
pub use layout::{DiskLayout, HostLayout, Layout, Node, Speeds, Weather};
pub use promises::{Promise, Verdict, Violation};
pub use random::play;
pub use script::{JOB, TIMEOUT};
pub use storm::{Plan, Report, Storm};
pub use totals::Totals;
pub use trace::traced;
pub use world::{
    Afterlife, Ask, Connection, Defect, DriveFault, Fault, Processors, Tear, Trap, Workload, World,
};
