//! The vhost-user-blk back end.
//!
//! Two parties are distrusted. The VMM sets a device up over the socket; if it breaks the protocol,
//! that is a [`Violation`] and ends the connection. The guest fills the rings; its mistake is a
//! [`Fault`], which stops the device until it is reset. A request outside memory need not be a
//! mistake, and stops it only until the memory map changes.

mod block;
mod chain;
mod control;
mod device;
mod interrupt;
mod memory;
mod messages;
mod outstanding;
mod reaper;
mod relay;
mod ring;
mod server;
mod traffic;
mod transfer;
mod uptime;

pub use memory::WatchedField;
pub use reaper::Reaper;
pub(crate) use relay::Attachment;
pub use relay::Relay;
pub use ring::Kicks;
pub use server::Server;

/// The VMM's mistake.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    #[error("vhost-user: {0}")]
    Message(#[from] vhost::vhost_user::Error),
    #[error("the VMM does not read the replies to its vhost-user messages")]
    Deaf,
    #[error("the VMM shrank a file that it had shared")]
    Truncated,
}

/// The guest's mistake.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("descriptor {index} is outside a table of {table_len}")]
    Index { index: u16, table_len: u32 },
    #[error("a chain loops, or has more than {} descriptors", chain::MAX_DESCRIPTORS)]
    EndlessChain,
    #[error("an indirect table is nested in another, or its length is not whole descriptors")]
    IndirectTable,
    #[error("a readable buffer follows a writable one")]
    BufferOrder,
    #[error("the {len} bytes at {address:#x} are outside the guest's memory")]
    OutsideMemory { address: u64, len: u32 },
    /// Of a request that has only just been taken, which may be in the middle of a change of the map.
    #[error("a request names {len} bytes at {address:#x}, which are outside the guest's memory")]
    NotYetMapped { address: u64, len: u32 },
    #[error("a request has no room for its header or its status")]
    ShortRequest,
    #[error("more requests are unfinished than the ring has entries")]
    RingOverrun,
    #[error(transparent)]
    Memory(#[from] vm_memory::GuestMemoryError),
    #[error("the dirty log is too small: {0}")]
    Shared(#[from] vm_memory::VolatileMemoryError),
}
