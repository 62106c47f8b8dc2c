//! Hosts on RBD images.

use tandem_array::{ArrayAdmin, ClientOptions};
use tandem_cluster::harness::{Ceph, wait_until};
use tandem_log::DiskId;
use tandem_protocol::{JOURNAL_BYTES, Token, Volume};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::{Host, block_on};

/// An image that is larger gets a stamp.
pub const DISK_BYTES: u64 = 16 << 20;

/// What a host is told of its logins.
pub struct Outdated(UnboundedReceiver<(DiskId, Token)>);

impl Outdated {
    pub fn wait_for(&mut self, token: Token) {
        wait_until("word that the login is outdated", || self.has(token)).unwrap();
    }

    /// Whether the next word, if there is one, is of this login.
    pub fn has(&mut self, token: Token) -> bool {
        self.0.try_recv().is_ok_and(|it| it.1 == token)
    }
}

/// Does what `disk add` does.
pub fn add(ceph: &Ceph, name: &str) -> Volume {
    let volume = Volume { uri: ceph.uri(name), identity: None, journal_bytes: JOURNAL_BYTES };
    let admin = ArrayAdmin::new(ClientOptions::default());
    block_on(admin.adopt(&volume, DISK_BYTES, false)).unwrap().volume
}

pub fn host_on(volume: &Volume) -> (Host, Outdated) {
    let (sender, receiver) = unbounded_channel();
    let options = ClientOptions { outdated: Some(sender), ..ClientOptions::default() };
    let mut host = Host::on(volume.clone(), options);
    host.disk_bytes = DISK_BYTES;
    (host, Outdated(receiver))
}
