//! The servers that guests connect to: NBD and vhost-user-blk, with sockets for each attachment.
//!
//! [`Frontends`] lives on one shard's thread, inside its `mio` loop, and never blocks. One turn
//! of that loop is: `ready` for each event, `poll`, `answer` for whatever has finished, `flush`;
//! and `prepare_to_sleep` before any wait that is not zero. Those calls do only small work. The data
//! of large requests is moved by `step`, which the loop calls when it has a few microseconds.

mod address;
mod budget;
mod closer;
mod connection;
pub mod departure;
mod directory;
mod frontends;
mod intent_note;
mod job;
pub mod libvirt;
mod listener;
pub mod nbd;
mod offer_log;
mod party;
mod process;
mod qemu;
mod small_window;
pub mod socket_acl;
mod store;
mod vhost_user;

pub use address::{
    Addresses, checkpoint_id_in, disk_tag, is_address_of, is_checkpoint_socket, shortcut, shortcuts,
};
pub use directory::SocketDirectory;
pub use frontends::{Frontends, NotAdmitted};
pub use job::CopyJob;
pub use libvirt::has_unplugged;
pub use process::until_next_tick;
pub use qemu::Qemu;
pub use store::SocketStore;
pub use vhost_user::Relay;
