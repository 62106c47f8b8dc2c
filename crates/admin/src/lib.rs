//! What an operator works with: the cluster's config, each host's admin API, and the operations
//! that the command line is made of.

pub mod config;
pub mod units;

pub use config::Config;
