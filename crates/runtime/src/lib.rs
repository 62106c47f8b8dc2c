//! The daemon's driver for [`tandem_protocol::Host`].
//!
//! A *shard* takes a guest's write, gives it a place in the log, writes it to flash and answers. *Carriers*
//! move its bytes to and from other hosts. Whatever is slow and not urgent (TLS handshakes, the array, the
//! registry, operators) runs on yet other threads, and reaches a shard through a channel.
//!
//! Start with `event_loop.rs`, which is one shard, and `carrier.rs`. [`Runtime`] sets them up, and a
//! [`Handle`] talks to them.

mod bulk;
mod carrier;
mod clock;
mod control_channel;
mod crashes;
mod data_thread;
mod doorbell;
mod errands;
mod event_loop;
mod flash;
mod guests;
mod handle;
pub mod inspect;
mod latency;
mod links;
mod pacing;
mod password_key;
mod peers;
mod pipe;
mod runtime;
mod settings;
pub mod trace;

pub use flash::device::check_io_uring;
pub use flash::{
    AddOptions, DriveSlot, EXTEND_START_BY_MICROS, EXTEND_START_EVERY, FlashContents, FlashError,
    FlashKeeper, MountNote, Superblock, Unprotected, examine_flash, why_unprotected,
};
pub use handle::{Handle, RegistryCall, Stopped, Trace};
pub use latency::{DiskTraffic, Latencies};
pub use pacing::scheduler::ask_for_short_slices;
pub use password_key::PasswordKey;
pub use runtime::{Error, Runtime};
pub use settings::{FlashSettings, Polling, Settings, StandIn};
pub use tandem_tls::Credentials;

/// From the operating system, because two runs or two devices must never share a number.
fn random() -> std::io::Result<u64> {
    getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))
}
