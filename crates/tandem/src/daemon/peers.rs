//! Turning hosts' registered addresses into IP addresses, so that the data path never waits for DNS.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tandem_registry::Fleet;
use tandem_runtime::Handle;
use tokio::net::lookup_host;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

const REFRESH_PERIOD: Duration = Duration::from_secs(30);
const RETRY_PERIOD: Duration = Duration::from_secs(1);

pub struct AddressBook<'a> {
    handle: &'a Handle,
    /// A name that stops resolving keeps its last address.
    resolved: RefCell<BTreeMap<String, SocketAddr>>,
    has_new_name: Notify,
}

impl<'a> AddressBook<'a> {
    pub fn new(handle: &'a Handle) -> Self {
        Self { handle, resolved: RefCell::default(), has_new_name: Notify::new() }
    }

    /// Gives the data path these hosts' addresses, at once if they are known.
    pub fn publish(&self, hosts: &Fleet) {
        self.publish_known(hosts);
        if hosts.values().any(|it| self.find(&it.record.peer).is_none()) {
            self.has_new_name.notify_one();
        }
    }

    fn publish_known(&self, fleet: &Fleet) {
        let known =
            fleet.iter().filter_map(|(host, it)| Some((*host, self.find(&it.record.peer)?)));
        self.handle.set_peers(known.collect());
    }

    /// Looks up new names as they come, and all of them now and then.
    pub async fn resolve_names(&self, fleet: watch::Receiver<Fleet>) {
        let mut refresh_at = Instant::now() + REFRESH_PERIOD;
        loop {
            let refresh = timeout_at(refresh_at, self.has_new_name.notified()).await.is_err();
            if refresh {
                refresh_at = Instant::now() + REFRESH_PERIOD;
            }
            let is_due = |peer: &String| match refresh {
                true => peer.parse::<SocketAddr>().is_err(),
                false => self.find(peer).is_none(),
            };
            let in_service = |fleet: &Fleet| -> Vec<_> {
                let records = fleet.values().map(|it| &it.record).filter(|it| !it.is_retired());
                records.map(|it| it.peer.clone()).filter(is_due).collect()
            };
            let due = in_service(&fleet.borrow());
            // Each is published as it comes, so that one slow name holds up no other.
            let lookups = due.iter().map(async |name| {
                let Some(address) = look_up(name).await else { return };
                if self.resolved.borrow_mut().insert(name.clone(), address) != Some(address) {
                    self.publish_known(&fleet.borrow());
                }
            });
            join_all(lookups).await;
            if due.iter().any(|name| self.find(name).is_none()) {
                refresh_at = refresh_at.min(Instant::now() + RETRY_PERIOD);
            }
        }
    }

    fn find(&self, peer: &str) -> Option<SocketAddr> {
        peer.parse().ok().or_else(|| self.resolved.borrow().get(peer).copied())
    }
}

/// Prefers IPv4, which is what a host that is known by name listens on by default.
async fn look_up(name: &str) -> Option<SocketAddr> {
    let found = lookup_host(name).await;
    found.inspect_err(|error| tracing::warn!(name, %error, "cannot resolve a peer")).ok()?.min()
}
