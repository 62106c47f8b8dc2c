//! Notices new requests in the rings of vhost-user connections that have nothing else to do.
//!
//! A small write waits for several turns of the loop, and each turn looks at every ring. So those
//! looks go through one short list, and do not visit the connections.

use crate::vhost_user::WatchedField;

/// The available index of every running ring, each with its connection's key.
#[derive(Default)]
pub struct Lookout(Vec<(usize, WatchedField)>);

impl Lookout {
    /// Replaces what is watched for one connection.
    pub fn watch(&mut self, key: usize, fields: Vec<WatchedField>) {
        self.forget(key);
        self.0.extend(fields.into_iter().map(|field| (key, field)));
    }

    pub fn forget(&mut self, key: usize) {
        self.0.retain(|(other, _)| *other != key);
    }

    /// The connections whose guests may have offered a request since the last call.
    pub fn stirred(&mut self) -> impl Iterator<Item = usize> {
        self.0.iter_mut().filter_map(|(key, field)| field.has_changed().then_some(*key))
    }
}
