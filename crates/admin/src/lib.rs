//! What an operator works with: the cluster's config, each host's admin API, and the operations
//! that the command line is made of.

pub mod api;
pub mod certificates;
pub mod commands;
pub mod config;
mod error;
mod flash_paths;
pub mod guest_run;
pub mod large_packets;
pub mod operations;
mod placement;
pub mod problems;
pub mod reference;
pub mod settings;
pub mod view;

pub use config::Config;
pub use error::{Error, registry_code};
pub use operations::Operator;
pub use tandem_protocol::units;
