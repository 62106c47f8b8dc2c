//! How an owner without peers learns that its holders still have one another.

use serde::{Deserialize, Serialize};
use tandem_log::HostId;

/// The most hosts that a query names.
pub const MOST_ASKED: usize = 8;

/// An owner's question through the registry: could one of these hosts take the log over from the others?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrainQuery {
    /// Between them they have the whole log.
    pub holders: Vec<HostId>,
    /// One of them has heard all the others.
    pub is_answered: bool,
}
