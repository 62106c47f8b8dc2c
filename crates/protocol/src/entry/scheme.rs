//! The kinds of array, and the traits of each that safety rules depend on.
//!
//! The array client opens a volume only by its [`Scheme`], so a new kind does not compile until it has stated them.
//! They follow from the URI, and are not stored.

/// A kind of array, as a volume's URI names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    /// `tandem://`
    TestArray,
    /// `iscsi://`
    Iscsi,
    /// `scsi://`, which needs the fourth format.
    Scsi,
    /// `rbd://`
    Rbd,
}

/// How a kind of array behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArrayTraits {
    /// It may go on showing a write that has failed, and later show the data from before it.
    pub caches_failed_writes: bool,
    /// A fenced session's write can land once the volume is given back, unless that session has been ended.
    pub sessions_outlive_fence: bool,
    /// Its fence shuts out every other program too, so even a trial of it fails their writes.
    pub is_reserved: bool,
}

impl Scheme {
    /// A URI's scheme, and what follows its `://`.
    pub fn split(uri: &str) -> Option<(Self, &str)> {
        match uri.split_once("://")? {
            ("tandem", rest) => Some((Self::TestArray, rest)),
            ("iscsi", rest) => Some((Self::Iscsi, rest)),
            ("scsi", rest) => Some((Self::Scsi, rest)),
            ("rbd", rest) => Some((Self::Rbd, rest)),
            _ => None,
        }
    }

    /// How arrays of this kind behave.
    pub fn traits(self) -> ArrayTraits {
        match self {
            Self::TestArray => ArrayTraits {
                caches_failed_writes: false,
                sessions_outlive_fence: false,
                is_reserved: false,
            },
            Self::Iscsi | Self::Scsi => ArrayTraits {
                caches_failed_writes: true,
                sessions_outlive_fence: true,
                is_reserved: true,
            },
            Self::Rbd => ArrayTraits {
                caches_failed_writes: false,
                sessions_outlive_fence: false,
                is_reserved: false,
            },
        }
    }
}
