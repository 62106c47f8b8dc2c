//! The processes of a local cluster, and their ports.

use std::fmt;
use std::str::FromStr;

// Each process has an address of its own, so the ports can be fixed. They are below the range
// that outgoing connections use, so none is taken while its process is dead.
pub(super) const PEER_PORT: u16 = 7410;
pub(super) const ADMIN_PORT: u16 = 7411;
pub(super) const ARRAY_PORT: u16 = 7412;
pub(super) const ETCD_PORT: u16 = 7479;
pub(super) const ETCD_PEER_PORT: u16 = 7480;

/// One process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Service {
    Etcd,
    Array,
    /// Counted from 1.
    Host(u16),
}

impl Service {
    /// The port that it opens last as it starts.
    pub fn last_port(self) -> u16 {
        match self {
            Self::Etcd => ETCD_PORT,
            Self::Array => ARRAY_PORT,
            Self::Host(_) => ADMIN_PORT,
        }
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Etcd => f.write_str("etcd"),
            Self::Array => f.write_str("array"),
            Self::Host(number) => write!(f, "h{number}"),
        }
    }
}

impl FromStr for Service {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "etcd" => Ok(Self::Etcd),
            "array" => Ok(Self::Array),
            _ => (name.strip_prefix('h').and_then(|number| number.parse().ok()))
                .map(Self::Host)
                .ok_or("name etcd, array, or a host such as h1"),
        }
    }
}
