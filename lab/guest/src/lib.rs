//! Plays the part of a VM: one [`Client`] over NBD and vhost-user-blk, and [`stamp`]s that let a
//! reader tell exactly which write it got back.
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! use std::time::Duration;
//! use tandem_guest::{Client, Stamp, stamp};
//!
//! let mut disk = Client::connect("nbd+unix:///db?socket=/run/db.sock", Duration::from_secs(30))?;
//! let first = Stamp { run: 7, disk: 0, sector: 8, version: 1 };
//! disk.write(8 * 512, &first.sectors(8))?;
//! assert_eq!(stamp::versions(&disk.read(8 * 512, 4096)?, 7, 0, 8)?, [1; 8]);
//! # Ok(()) }
//! ```

mod address;
mod client;
mod error;
mod memory;
mod nbd;
mod request;
pub mod stamp;
mod vhost;

pub use address::Address;
pub use client::{Client, Prepared, wait_for_any};
pub use error::{Error, Refusal};
pub use memory::{BUFFER_MEMORY_BYTES, Transfer};
pub use request::{Completion, Request};
pub use stamp::{SECTOR_BYTES, Stamp};
