//! Getting data from wherever it is: this flash, a peer's, or the array journal.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tandem_log::excerpt::Excerpt;
use tandem_log::index::{Piece, Version};
use tandem_log::record::{Header, MAX_RECORD_SECTORS};
use tandem_log::{HostId, Span};

use super::Reader;
use crate::Urgency;
use crate::limits::FETCH_TIMEOUT;
use crate::message::{HolderRequest, Reply};
use crate::owner::fetch::{Part, join, unpinned, zeros};
use crate::owner::{Claim, Owner};

/// For clean data, the array is a good second choice. This includes the wait for the link.
const CLEAN_DATA_TIMEOUT: Duration = Duration::from_millis(20);
pub(super) const FETCHES_AT_ONCE: usize = 8;

impl Reader {
    /// Does what [`join`] does, but leaves a long copy to another thread.
    pub async fn join_elsewhere(&self, claim: &Claim, parts: &[Part]) -> Bytes {
        let [first, .., last] = parts else { return join(parts) };
        let (bytes, parts) = ((first.range.start..last.range.end).bytes(), parts.to_vec());
        claim.node().compute(bytes, move || join(&parts)).await
    }

    /// Whether a version can be read without leaving this host.
    pub fn is_local(&self, claim: &Claim, version: Version) -> bool {
        let stored = || claim.node().holder.store().has_record(claim.disk().id, version.seq());
        version.is_zero() || (claim.node().flash_state().is_readable() && stored())
    }

    /// Gives data to every part that has none yet, if some flash or the journal has it.
    pub async fn gather(&self, owner: &Owner, parts: &mut [Part], urgency: Urgency) {
        let lacking = parts.iter().filter(|part| part.data.is_none());
        let pieces: Vec<_> = lacking.filter_map(Part::piece).collect();
        let is_stray = owner.borrow_entry().strays.contains(&owner.node().me.host);
        let keep = |excerpt| self.trusted_data(excerpt).map(unpinned);
        let here = owner.disk().read_excerpts(&pieces, urgency, keep);
        let mut here = self.read_here_or_round(owner, &pieces, urgency, here).await.into_iter();
        let mut elsewhere = Vec::new();
        for part in parts.iter_mut().filter(|part| part.data.is_none()) {
            let Some(piece) = part.piece() else {
                part.data = part.version.map(|_| zeros(&part.range));
                continue;
            };
            match here.next().flatten().filter(|_| !is_stray) {
                Some(data) => part.data = data,
                None => elsewhere.push((part, piece)),
            }
        }
        if !elsewhere.is_empty() {
            let fetch = async |(part, piece): (&mut Part, Piece)| {
                part.data = self.fetch_piece(owner, piece, urgency).await;
            };
            Box::pin(stream::iter(elsewhere).for_each_concurrent(FETCHES_AT_ONCE, fetch)).await;
        }
    }

    pub(super) fn trusted_data(&self, excerpt: Excerpt) -> Option<Bytes> {
        self.clean.trusts(excerpt.header()).then(|| excerpt.into_data())
    }

    /// The data of a piece that this flash did not give.
    async fn fetch_piece(&self, owner: &Owner, piece: Piece, urgency: Urgency) -> Option<Bytes> {
        let (seq, me) = (piece.version.seq(), owner.node().me.host);
        let mut hosts = self.peers_with(owner, &piece, urgency);
        if !piece.version.is_dirty() {
            let fetch = self.fetch_from_quickest(owner, &hosts, &piece, urgency);
            return owner.node().clock.within(CLEAN_DATA_TIMEOUT, fetch).await?;
        }
        hosts.extend(owner.protection.sources(&owner.claim, seq).contains(&me).then_some(me));
        if let Some(data) = self.fetch_from_quickest(owner, &hosts, &piece, urgency).await {
            return Some(data);
        }
        owner
            .volume
            .fetch_from_journal(&owner.claim, seq..seq + MAX_RECORD_SECTORS)
            .await
            .first()?
            .data(&piece.range)
    }

    pub(super) async fn fetch_piece_from(
        &self,
        owner: &Owner,
        host: HostId,
        piece: &Piece,
        urgency: Urgency,
    ) -> Option<Bytes> {
        let answer = owner
            .protection
            .ask(&owner.claim, host, urgency, FETCH_TIMEOUT, HolderRequest::Excerpt(piece.clone()))
            .await?;
        let Reply::Bytes(bytes) = answer.reply else { return None };
        let excerpt = Excerpt::decode(&bytes, &piece.range).ok()?;
        let Header { disk, meta, .. } = excerpt.header();
        let is_wanted = *disk == owner.disk().id && meta.seqs.start == piece.version.seq();
        self.trusted_data(is_wanted.then_some(excerpt)?).map(unpinned)
    }
}
