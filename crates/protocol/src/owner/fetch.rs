//! Getting records from wherever they are: this flash, a peer's, or the array journal.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tandem_log::index::Version;
use tandem_log::record::{Record, RecordMeta};
use tandem_log::{HostId, Sector, Seq, Span};

use super::Owner;
use crate::Urgency;
use crate::calls::Answer;
use crate::limits::FETCH_TIMEOUT;
use crate::message::{HolderRequest, Reply};

/// For clean data, the array is a good second choice.
const CLEAN_DATA_TIMEOUT: Duration = Duration::from_millis(20);
const RECORDS_AT_ONCE: usize = 8;

/// A stretch of the disk with one origin.
pub struct Part {
    pub range: Range<Sector>,
    /// What the index said of it; `None` if only the array has it.
    pub version: Option<Version>,
    pub data: Option<Bytes>,
}

impl Part {
    pub fn is_dirty(&self) -> bool {
        self.version.is_some_and(Version::is_dirty)
    }

    /// Takes its data from `bytes`, which start at `from`.
    pub fn fill_from(&mut self, from: Sector, bytes: &Bytes) {
        let skip = (from..self.range.start).bytes() as usize;
        self.data = Some(bytes.slice(skip..skip + self.range.bytes() as usize));
    }
}

/// The data of consecutive parts, which all have theirs.
pub fn join(parts: &[Part]) -> Bytes {
    match parts {
        [only] => only.data.clone().unwrap_or_default(),
        _ => {
            parts.iter().filter_map(|part| part.data.as_deref()).collect::<Vec<_>>().concat().into()
        }
    }
}

impl Owner {
    pub(super) async fn ask(
        &self,
        host: HostId,
        urgency: Urgency,
        time_limit: Duration,
        request: HolderRequest,
    ) -> Option<Answer> {
        self.disk.ask_holder(host, self.epoch, urgency, time_limit, request).await
    }

    /// What the index says of a range now, with the gaps made explicit.
    pub(super) fn parts(&self, range: &Range<Sector>) -> Vec<Part> {
        let mut parts = Vec::new();
        let mut push = |range: Range<Sector>, version| {
            parts.extend(
                Some(Part { range, version, data: None }).filter(|it| !it.range.is_empty()),
            );
        };
        let mut reached = range.start;
        for piece in self.index.borrow().pieces(range.clone()) {
            push(reached..piece.range.start, None);
            reached = piece.range.end;
            push(piece.range, Some(piece.version));
        }
        push(reached..range.end, None);
        parts
    }

    /// Whether a version can be read without leaving this host.
    pub(super) fn is_local(&self, version: Version) -> bool {
        let stored = || self.node.store.borrow().has_record(self.disk.id, version.seq());
        version.is_zero() || (self.node.flash_state().is_readable() && stored())
    }

    /// Gives data to every part that some flash, or the journal, has.
    pub(super) async fn gather(&self, parts: &mut [Part], urgency: Urgency) {
        if let [Part { range, version: Some(version), data }] = parts
            && !version.is_zero()
        {
            *data = self.record(*version, urgency).await.and_then(|record| record.data(range));
            return;
        }
        let stored = parts.iter().filter_map(|part| part.version).filter(|it| !it.is_zero());
        let mut wanted = BTreeMap::new();
        for version in stored {
            // A record that is only partly destaged must be looked for as hard as a dirty one.
            let chosen = wanted.entry(version.seq()).or_insert(version);
            if version.is_dirty() {
                *chosen = version;
            }
        }
        let records: BTreeMap<_, _> = stream::iter(wanted)
            .map(|(seq, version)| async move { (seq, self.record(version, urgency).await) })
            .buffer_unordered(RECORDS_AT_ONCE)
            .collect()
            .await;
        for part in parts {
            part.data = part.version.and_then(|version| match version.is_zero() {
                true => Some(vec![0; part.range.bytes() as usize].into()),
                false => records.get(&version.seq())?.as_ref()?.data(&part.range),
            });
        }
    }

    async fn record(&self, version: Version, urgency: Urgency) -> Option<Record> {
        let seqs = version.seqs();
        let mut found = self.node.read_records(self.disk.id, seqs.clone(), urgency).await;
        if found.is_empty() && version.is_dirty() {
            found = self.fetch(seqs, urgency).await;
        } else if found.is_empty() {
            let logged = version.is_logged(self.watermark());
            let peer = match logged {
                true => {
                    self.sources(seqs.start).into_iter().find(|host| *host != self.node.me.host)
                }
                false => {
                    self.warm_source.get().filter(|host| self.node.standing_of(*host).is_some())
                }
            };
            found = self.fetch_from(peer?, seqs, urgency, CLEAN_DATA_TIMEOUT).await;
        }
        found.into_iter().next().filter(|record| self.clean.trusts(record, self.epoch))
    }

    /// Log records within `seqs`, from the one at its start, from any holder that has that one.
    pub async fn fetch(&self, seqs: Range<Seq>, urgency: Urgency) -> Vec<Record> {
        for host in self.sources(seqs.start) {
            let records = self.fetch_from(host, seqs.clone(), urgency, FETCH_TIMEOUT).await;
            if !records.is_empty() {
                return records;
            }
        }
        self.fetch_from_journal(seqs).await
    }

    async fn fetch_from(
        &self,
        host: HostId,
        seqs: Range<Seq>,
        urgency: Urgency,
        time_limit: Duration,
    ) -> Vec<Record> {
        if host == self.node.me.host {
            return self.node.read_records(self.disk.id, seqs, urgency).await;
        }
        let start = seqs.start;
        let answer = self.ask(host, urgency, time_limit, HolderRequest::Fetch(seqs)).await;
        let Some(Answer { reply: Reply::Bytes(bytes), .. }) = answer else { return Vec::new() };
        let records = Record::parse_run(self.disk.id, &bytes);
        if records.first().is_some_and(|first| first.seqs().start == start) {
            records
        } else {
            Vec::new()
        }
    }

    /// Metadata of consecutive records, from the first that starts within `seqs`.
    pub async fn fetch_metas(&self, seqs: Range<Seq>) -> Vec<RecordMeta> {
        for host in self.sources(seqs.start) {
            let request = HolderRequest::RecordMetas(seqs.clone());
            if let Some(answer) = self.ask(host, Urgency::Background, FETCH_TIMEOUT, request).await
                && let Reply::RecordMetas(metas) = answer.reply
                && !metas.is_empty()
                && metas.iter().all(|it| it.is_sound() && seqs.contains(&it.seqs.start))
            {
                return metas;
            }
        }
        Vec::new()
    }

    /// Gives consecutive records to a holder. Returns whether they are durable there.
    pub async fn put(&self, host: HostId, records: &[Record]) -> bool {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return true };
        let request = HolderRequest::Put(Record::join(records));
        let answer = self.ask(host, Urgency::Background, FETCH_TIMEOUT, request).await;
        let Some(Answer { reply: Reply::Done, from, health }) = answer else { return false };
        self.replica_map.borrow_mut().add(from, health, first.seqs().start..last.seqs().end);
        true
    }

    /// Makes a holder count, ahead of the compare-and-swap that opens this epoch and lists it.
    pub fn expect_holder(&self, host: HostId) {
        self.replica_map.borrow_mut().list(host);
    }
}
