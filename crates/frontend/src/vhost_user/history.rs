//! Whether a device is known never to have been stopped for a migration.
//!
//! A copy of the guest from such a stop may wait at another host. The daemon can be down at the time, so the
//! relay keeps the same account, and tells its successor. A connection that is not told knows nothing.

/// A place in the device's configuration that no guest can write. A relay writes it to say that there has been no
/// such stop. Every release accepts that message.
pub const NO_STOP_OFFSET: u32 = 0x800;

/// What one connection knows of its device's past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum History {
    /// Nothing has happened on this connection yet.
    #[default]
    Blank,
    NeverStopped,
    MayHaveStopped,
}

impl History {
    /// The VMM has read the configuration, or a relay has written [`NO_STOP_OFFSET`]. QEMU reads it before it
    /// starts any ring only as it creates a device, and not when it reconnects.
    pub fn note_origin(&mut self) {
        if *self == Self::Blank {
            *self = Self::NeverStopped;
        }
    }

    pub fn note_ring(&mut self) {
        if *self == Self::Blank {
            *self = Self::MayHaveStopped;
        }
    }
}
