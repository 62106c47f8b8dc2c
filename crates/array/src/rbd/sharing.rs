//! The few Ceph clients that a host's images share.
//!
//! A client has about 15 threads, so each image cannot have its own. But the blocklist bans a whole client,
//! and all of its images must then log in again. So a host spreads a pool's images over several.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use tokio::sync::SetOnce;

use super::bans::Presence;
use super::client::Client;
use super::fault::Fault;
use super::lock;
use super::uri::RbdImage;

const CLIENTS_PER_POOL: usize = 4;

/// A host's clients, by configuration, user, pool and namespace. A client ends when its last image is closed.
#[derive(Clone, Default)]
pub(crate) struct Clients(Arc<Mutex<HashMap<RbdImage, Vec<Weak<SharedClient>>>>>);

#[derive(Default)]
struct SharedClient {
    /// The client is dropped before its presence.
    login: OnceLock<Result<(Arc<Client>, Presence), Fault>>,
    seats: AtomicUsize,
    /// The images whose fence may name this client. Their next token needs another client, to ban this one.
    images: Mutex<Vec<String>>,
    /// It gets no more images.
    is_retired: AtomicBool,
    banned: SetOnce<()>,
    /// Held by the one image that looks for a ban on behalf of all.
    looking: tokio::sync::Mutex<()>,
}

/// One image's place on a client. Dropping it may block.
pub(super) struct Seat {
    shared: Arc<SharedClient>,
    uri: RbdImage,
    /// The client was made for this seat.
    pub is_first: bool,
}

impl Clients {
    /// A place on the client with the fewest images, or on a new one if `wants_new`. It may block.
    pub(super) fn seat(&self, uri: &RbdImage, wants_new: bool) -> Seat {
        let pool =
            RbdImage { name: String::new(), has_spare: false, identity: None, ..uri.clone() };
        // These may become the last references, so they are dropped after the lock.
        let live: Vec<_>;
        let mut all = lock(&self.0);
        let listed = all.entry(pool).or_default();
        listed.retain(|it| it.strong_count() > 0);
        live = listed.iter().filter_map(Weak::upgrade).collect();
        let usable = || live.iter().filter(|it| !it.is_retired.load(Relaxed));
        let free =
            usable().take(CLIENTS_PER_POOL).filter(|it| !lock(&it.images).contains(&uri.name));
        match free.min_by_key(|it| it.seats.load(Relaxed)) {
            Some(shared) if !wants_new && usable().count() >= CLIENTS_PER_POOL => {
                Seat::on(shared.clone(), uri)
            }
            _ => {
                let seat = Seat::alone(uri);
                listed.push(Arc::downgrade(&seat.shared));
                seat
            }
        }
    }
}

impl Seat {
    /// A place on a client that no other image will share.
    pub(super) fn alone(uri: &RbdImage) -> Self {
        Self::on(Arc::default(), uri)
    }

    fn on(shared: Arc<SharedClient>, uri: &RbdImage) -> Self {
        lock(&shared.images).push(uri.name.clone());
        Self { is_first: shared.seats.fetch_add(1, Relaxed) == 0, shared, uri: uri.clone() }
    }

    /// Blocks until the client has connected. The images that wait meanwhile share the outcome.
    pub(super) fn log_in(&self) -> Result<&(Arc<Client>, Presence), Fault> {
        let login = self.shared.login.get_or_init(|| {
            let client = Client::connect(&self.uri)?;
            Presence::of(&client).map(|presence| (client, presence))
        });
        login.as_ref().map_err(Fault::clone).inspect_err(|_| self.retire())
    }

    /// Keeps further images off this client. Those that it has stay until they fail.
    pub(super) fn retire(&self) {
        self.shared.is_retired.store(true, Relaxed);
    }

    /// Retires a client that is banned, or that may have older capabilities than a new one would get.
    pub(super) fn note(&self, fault: &Fault) {
        if *fault == Fault::Blocklisted || fault.is_denial() {
            self.retire();
        }
        if *fault == Fault::Blocklisted {
            let _ = self.shared.banned.set(());
        }
    }

    /// Returns once any of the client's images has found it banned. One of them repeats its `look` meanwhile.
    pub(super) async fn until_banned(&self, look: impl AsyncFn() -> Result<(), Fault>) {
        let keep_looking = async {
            let _for_all = self.shared.looking.lock().await;
            loop {
                look().await.unwrap_or_else(|fault| self.note(&fault));
            }
        };
        tokio::select! {
            _ = self.shared.banned.wait() => {}
            _ = keep_looking => {}
        }
    }

    /// The image's fence does not name this client, so the image may come back to it.
    pub(super) fn note_let_go(&self) {
        lock(&self.shared.images).retain(|it| *it != self.uri.name);
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.shared.seats.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seat(clients: &Clients, path: &str) -> Seat {
        clients.seat(&RbdImage::parse(path, None).unwrap(), false)
    }

    fn seats(clients: &Clients, count: usize) -> Vec<Seat> {
        (0..count).map(|n| seat(clients, &format!("pool/{n}"))).collect()
    }

    #[test]
    fn images_are_spread_evenly_and_share_only_within_their_namespace() {
        let clients = Clients::default();
        let seats = seats(&clients, 200);
        assert!(seats.iter().all(|it| it.shared.seats.load(Relaxed) == 50));
        assert!(seat(&clients, "pool/space/0").is_first && seat(&clients, "other/0").is_first);
        seats[0].retire();
        assert!(seat(&clients, "pool/new").is_first);
    }

    #[test]
    fn an_image_comes_back_to_a_client_only_if_it_has_let_go_there() {
        for has_let_go in [false, true] {
            let clients = Clients::default();
            let mut seats = seats(&clients, 8);
            let old = seats.remove(0);
            let client = old.shared.clone();
            if has_let_go {
                old.note_let_go();
            }
            drop(old);
            assert_eq!(Arc::ptr_eq(&seat(&clients, "pool/0").shared, &client), has_let_go);
        }
    }
}
