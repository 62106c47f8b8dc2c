//! Turning hosts' registered addresses into IP addresses, so that the data path never waits for DNS.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tandem_registry::Fleet;
use tandem_runtime::Handle;
use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

const REFRESH_PERIOD: Duration = Duration::from_secs(30);
const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// Keeps the data path's addresses current. A name that stops resolving keeps its last address.
pub async fn resolve(mut fleet: watch::Receiver<Fleet>, handle: &Handle) {
    let mut known = BTreeMap::<String, SocketAddr>::new();
    let mut refresh_at = Instant::now() + REFRESH_PERIOD;
    loop {
        let refresh = timeout_at(refresh_at, fleet.changed()).await.is_err();
        if refresh {
            refresh_at = Instant::now() + REFRESH_PERIOD;
        }
        let peers: BTreeMap<_, _> =
            fleet.borrow().iter().map(|(host, it)| (*host, it.record.peer.clone())).collect();
        let wanted = peers.values().filter(|name| refresh || !known.contains_key(*name));
        let lookups: FuturesUnordered<_> =
            wanted.map(async |name| (name, look_up(name).await)).collect();
        // Each batch is published as it comes, so that one slow name holds up no other.
        let mut batches = lookups.ready_chunks(peers.len().max(1));
        loop {
            let found = peers.iter().filter_map(|(host, name)| Some((*host, *known.get(name)?)));
            handle.set_peers(found.collect());
            let Some(batch) = batches.next().await else { break };
            known
                .extend(batch.into_iter().filter_map(|(name, found)| Some((name.clone(), found?))));
        }
        if peers.values().any(|name| !known.contains_key(name)) {
            refresh_at = refresh_at.min(Instant::now() + RETRY_PERIOD);
        }
    }
}

/// Prefers IPv4, which is what a host that is known by name listens on by default.
async fn look_up(name: &str) -> Option<SocketAddr> {
    let found = lookup_host(name).await;
    found.inspect_err(|error| tracing::warn!(name, %error, "cannot resolve a peer")).ok()?.min()
}
