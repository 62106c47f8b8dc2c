//! The two ways in which a write's time is divided: what it waited for, and what its thread did.

use serde::{Deserialize, Serialize};
use tandem_protocol::Hold;

/// Declares an enum whose variants are counted in arrays, with the words that describe each.
macro_rules! categories {
    ($(#[$doc:meta])* $name:ident { $($variant:ident => $words:literal,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum $name {
            $(#[doc = $words] $variant,)*
        }

        impl $name {
            /// Every one, in order.
            pub const ALL: &[Self] = &[$(Self::$variant),*];
            pub(super) const COUNT: usize = Self::ALL.len();

            /// What an operator calls it.
            pub fn words(self) -> &'static str {
                match self {
                    $(Self::$variant => $words,)*
                }
            }
        }
    };
}

categories! {
    /// What a write waits for. Each moment of a write belongs to exactly one stage. Its copies are
    /// made at the same time, so that time belongs to the copy that it needed last.
    Stage {
        TurnBefore => "the data thread's turn before",
        FrontEnd => "the front end's queue",
        Takeover => "a takeover",
        WriteLimit => "the write limit",
        FullCache => "space in the cache",
        NoMirror => "a mirror to be found",
        Draft => "a large write's data to reach the mirror",
        Window => "the disk's window",
        OwnFlash => "this host's flash",
        LateMirror => "a mirror that did not answer",
        Link => "the link to the mirror",
        Mirror => "the mirror's flash",
        Journal => "the array journal",
        EarlierRecord => "an earlier record of the disk",
        WriteThrough => "a write-through to the array",
        Answer => "the answer",
    }
}

categories! {
    /// What a shard's thread does.
    Work {
        SmallRequests => "small requests",
        SmallReads => "small reads",
        LargeRequests => "large requests",
        PeersBulk => "peers' bulk",
        Background => "background work",
        Polling => "polling",
        Asleep => "asleep",
        Descheduled => "descheduled",
    }
}

impl Stage {
    /// Whether it is a wait for one peer.
    pub fn is_at_a_peer(self) -> bool {
        matches!(self, Self::LateMirror | Self::Link | Self::Mirror)
    }
}

impl From<Hold> for Stage {
    fn from(hold: Hold) -> Self {
        match hold {
            Hold::Takeover => Self::Takeover,
            Hold::WriteLimit => Self::WriteLimit,
            Hold::FullCache => Self::FullCache,
            Hold::NoMirror => Self::NoMirror,
            Hold::Draft => Self::Draft,
            Hold::Window => Self::Window,
        }
    }
}
