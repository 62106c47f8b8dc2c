//! Reading round a copy that is slow: this host's flash, or another holder.
//!
//! The slow read is not given up. A second one is started beside it, and the first to bring data wins.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use tandem_log::HostId;
use tandem_log::index::Piece;

use super::Reader;
use super::gather::FETCHES_AT_ONCE;
use crate::Urgency;
use crate::limits::FETCH_TIMEOUT;
use crate::owner::{Claim, Owner};
use crate::task::{either, unless};

/// How long a holder has at least, for a part of a large read, before another is asked too.
const LARGE_READ_HEDGE: Duration = Duration::from_millis(20);

/// For each piece: `None` if it was not found, and otherwise its data if that can be trusted.
type Found = Vec<Option<Option<Bytes>>>;

impl Reader {
    /// Gives what `here` reads from this flash, unless that is slow and other hosts are quicker.
    pub(super) async fn read_here_or_round(
        &self,
        owner: &Owner,
        pieces: &[Piece],
        urgency: Urgency,
        here: impl Future<Output = Found>,
    ) -> Found {
        let round = async {
            let flash = &owner.node().holder.responsiveness;
            // Destage must not add to the links' load just because flash is busy.
            match urgency {
                Urgency::Background => flash.stalled().await,
                Urgency::Guest | Urgency::GuestBulk => {
                    either(flash.slowed(), flash.late_with(owner.disk().id, pieces)).await
                }
            }
            Box::pin(self.read_round_own_flash(owner, pieces, urgency)).await
        };
        match select(pin!(here), pin!(round)).await {
            Either::Left((found, _)) | Either::Right((found, _)) => found,
        }
    }

    async fn read_round_own_flash(
        &self,
        owner: &Owner,
        pieces: &[Piece],
        urgency: Urgency,
    ) -> Found {
        let fetch = async |piece| {
            let peers = self.peers_with(owner, piece, urgency);
            self.fetch_from_quickest(owner, &peers, piece, urgency).await.map(Some)
        };
        let found: Found =
            stream::iter(pieces).map(fetch).buffered(FETCHES_AT_ONCE).collect().await;
        let missing = || pieces.iter().zip(&found).filter(|it| it.1.is_none()).map(|it| it.0);
        if missing().next().is_some() {
            let flash = &owner.node().holder.responsiveness;
            // The array has too few operations to stand in for a cache that is merely slow.
            if owner.volume.is_fenced() && missing().all(|it| !it.version.is_dirty()) {
                either(flash.stalled(), flash.late_with(owner.disk().id, pieces)).await;
            } else {
                flash.stalled().await;
            }
        }
        found
    }

    /// The other holders that may have a piece, with those whose replies have lately been slow last.
    pub(super) fn peers_with(&self, owner: &Owner, piece: &Piece, urgency: Urgency) -> Vec<HostId> {
        if !piece.version.is_dirty() && !piece.version.is_logged(owner.watermark()) {
            let source = self.warm_source.get();
            return source
                .filter(|it| owner.node().standing_of(*it).is_some())
                .into_iter()
                .collect();
        }
        let mut peers = owner.protection.sources(&owner.claim, piece.version.seq());
        peers.retain(|host| *host != owner.node().me.host);
        peers.sort_by_key(|host| self.time_for_reply(&owner.claim, *host, urgency));
        peers
    }

    /// How long a holder's reply may take, to judge by its recent ones.
    fn time_for_reply(&self, claim: &Claim, host: HostId, urgency: Urgency) -> Duration {
        let least = match urgency {
            Urgency::Guest => 2 * claim.node().tuning.get().hedge_after,
            Urgency::GuestBulk => LARGE_READ_HEDGE,
            Urgency::Background => FETCH_TIMEOUT,
        };
        claim
            .node()
            .calls
            .borrow()
            .patience_for_records(host, urgency)
            .limit(least, claim.node().now())
    }

    /// Asks each of `hosts` once those before it have failed, or have taken longer than it would. So a
    /// link that makes every holder slow is not given each read twice.
    pub(super) async fn fetch_from_quickest(
        &self,
        owner: &Owner,
        mut hosts: &[HostId],
        piece: &Piece,
        urgency: Urgency,
    ) -> Option<Bytes> {
        let mut asked = FuturesUnordered::new();
        while let [host, others @ ..] = hosts {
            asked.push(self.fetch_piece_from(owner, *host, piece, urgency));
            let outdone = self.is_outdone(&owner.claim, *host, others, urgency);
            if let Some(Some(Some(data))) = unless(outdone, asked.next()).await {
                return Some(data);
            }
            hosts = others;
        }
        pin!(asked.filter_map(std::future::ready)).next().await
    }

    /// Returns when it is time to ask the next of the `others`.
    async fn is_outdone(&self, claim: &Claim, host: HostId, others: &[HostId], urgency: Urgency) {
        if let Some(next) = others.first() {
            let late = claim.node().clock.sleep(self.time_for_reply(claim, *next, urgency));
            either(late, self.another_answers_but(claim, host, others)).await;
        }
    }

    /// Returns once `host` has answered no recent ping, and one of the `others` has. A host that has stopped
    /// is not found to be down for as long as its earlier replies still arrive over a slow link.
    async fn another_answers_but(&self, claim: &Claim, host: HostId, others: &[HostId]) {
        let is_alive = |host: &HostId| {
            *host == claim.node().me.host
                || claim.node().fleet.borrow().is_proven_alive(*host, claim.node().now())
        };
        loop {
            claim.node().clock.sleep(FETCH_TIMEOUT / 2).await;
            if !is_alive(&host) && others.iter().any(is_alive) {
                return;
            }
        }
    }
}
