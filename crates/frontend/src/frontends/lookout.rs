//! Notices new requests in the rings of vhost-user connections that have nothing else to do.
//!
//! A small write waits for several turns of the loop, and each turn looks at every ring. So those
//! looks go through one short list, and do not visit the connections.

use tandem_mapping::Fuse;

use crate::vhost_user::WatchedField;

#[derive(Default)]
pub struct Lookout {
    /// The available index of every running ring, each with its connection's key.
    fields: Vec<(usize, WatchedField)>,
    blown_fuses: u64,
}

impl Lookout {
    /// Replaces what is watched for one connection, which must then look at its rings itself once.
    pub fn watch(&mut self, key: usize, fields: Vec<WatchedField>) {
        self.forget(key);
        self.fields.extend(fields.into_iter().map(|field| (key, field)));
    }

    pub fn forget(&mut self, key: usize) {
        self.fields.retain(|(other, _)| *other != key);
    }

    /// Calls `stir` for the connections whose guests may have offered a request since the last call,
    /// or whose memory may have been lost.
    pub fn look(&mut self, mut stir: impl FnMut(usize)) {
        for (key, field) in &mut self.fields {
            if field.has_changed() {
                std::hint::cold_path();
                stir(*key);
            }
        }
        let blown_fuses = Fuse::count_blown();
        if std::mem::replace(&mut self.blown_fuses, blown_fuses) != blown_fuses {
            self.fields.iter().for_each(|(key, _)| stir(*key));
        }
    }
}
