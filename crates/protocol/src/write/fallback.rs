//! Why a write-back disk's writes go to the array instead.

use crate::{Cause, Hold};

/// Why a disk's writes cannot be acknowledged from flash.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum NoWriteBack {
    #[error("this host's flash does not work, and too few other hosts answer and have room")]
    FlashAndMirrors,
    #[error("too few mirrors answer and have room")]
    Mirrors,
    #[error("index memory is used up")]
    IndexMemory,
    #[error("this host's ledger is full")]
    Ledger,
    #[error("the flash here or at the mirrors is full")]
    Space,
}

impl NoWriteBack {
    pub fn is_for_space(self) -> bool {
        matches!(self, Self::IndexMemory | Self::Ledger | Self::Space)
    }
}

impl From<NoWriteBack> for Hold {
    fn from(why: NoWriteBack) -> Self {
        if why.is_for_space() { Self::FullCache } else { Self::NoMirror }
    }
}

impl From<NoWriteBack> for Cause {
    fn from(why: NoWriteBack) -> Self {
        if why.is_for_space() { Self::FullCache } else { Self::NoMirror }
    }
}
