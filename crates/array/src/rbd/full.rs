//! Using an image while its pool is full.
//!
//! A client can ask a full pool to fail each request that needs space, where it would otherwise hold every change
//! back. But librbd makes several requests of one write to a clone or a journaled image, and counts on their order.
//! If the first fails and the next finds room, the clone loses its parent's data, or the journal gets a gap.
//! So librbd never writes to such an image in that way. It also does any flatten that another program
//! asks of the lock's holder, so a clone is never opened for writing in that way.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::Shared;
use rustix::io::Errno;
use tokio::time::sleep;

use super::aio::Change;
use super::client::{Client, Image};
use super::fault::Fault;
use super::lock;
use super::open_image::OpenImage;

/// How long a write waits before the monitors are asked whether its pool is full, and how old their answer may be.
pub(super) const ASK_EVERY: Duration = Duration::from_secs(1);

/// What becomes of a write to an open image while its pool is full.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WhenFull {
    /// Ceph fails it if it needs space. That does this image no harm.
    Fails,
    /// Ceph holds it back until there is room, as it does trims and the closing of the image.
    Waits,
    /// It should wait, but no image can be opened like that once its pool is full. So no write is sent,
    /// and the image must be opened again when there is room. An image in `rbd migration` is always treated so.
    IsNotSent,
}

impl WhenFull {
    /// Blocks.
    pub(super) fn choose(image: &Image) -> Result<Self, Fault> {
        if !image.is_journaled()? && !image.has_parent()? {
            return Ok(Self::Fails);
        }
        let is_full = image.client.is_any_full(&image.pool_ids(), Duration::ZERO)?;
        Ok(if is_full { Self::IsNotSent } else { Self::Waits })
    }
}

/// Whether it can give up its client on a full pool, and log in again.
pub(super) fn may_change_client(image: &Image) -> Result<bool, Fault> {
    Ok(!image.is_journaled()?)
}

/// Blocks. Whoever takes a journaled image's lock replays its journal, and repeats that until every write succeeds.
pub(super) fn check_replay(image: &Image) -> Result<(), Fault> {
    if image.is_read_only && image.is_journaled()? { Err(image.why_unsent()) } else { Ok(()) }
}

/// When a client last asked the monitors, and the pools that were full or at their quota.
pub(super) type FullPools = Mutex<Option<(Instant, Result<Vec<i64>, Fault>)>>;

impl Client {
    /// Blocks. One answer serves all of the client's images, if it is at most `age` older than this call.
    pub(super) fn is_any_full(&self, pools: &[i64], age: Duration) -> Result<bool, Fault> {
        let called_at = Instant::now();
        let mut last = lock(&self.full_pools);
        last.take_if(|(asked_at, _)| *asked_at + age < called_at);
        let (_, full) = last.get_or_insert_with(|| (Instant::now(), self.list_full_pools()));
        Ok(full.clone()?.iter().any(|id| pools.contains(id)))
    }

    fn list_full_pools(&self) -> Result<Vec<i64>, Fault> {
        let id_if_full = |line: &str| {
            let flags = line.split_once(" flags ")?.1.split(' ').next()?;
            let id = line.strip_prefix("pool ")?.split(' ').next()?.parse().ok()?;
            flags.split(',').any(|flag| flag == "full").then_some(id)
        };
        let json = r#"{"prefix": "osd pool ls", "detail": "detail"}"#;
        Ok(self.ask_monitors("list the pools", json)?.lines().filter_map(id_if_full).collect())
    }
}

/// Sends a host's writes to an image, and answers "out of space" in place of a pool that holds them back.
///
/// Such a write lands when there is room, after the host has been told that it failed. Nothing more is
/// written until then, so it lands on nothing newer.
#[derive(Default)]
pub(super) struct Writer {
    /// Each with the bytes that may not be read meanwhile.
    held_back: RefCell<Vec<(Range<u64>, Shared<Change>)>>,
}

impl Writer {
    /// Starts a write or a trim, and waits for it. If it is held back, reads of `hidden` fail until it lands.
    pub(super) async fn send(
        &self,
        open: &OpenImage,
        hidden: Range<u64>,
        start: impl FnOnce(&Image) -> Change,
    ) -> Result<(), Fault> {
        let image = &open.connection.image;
        match image.when_full {
            WhenFull::Fails => start(image).await,
            WhenFull::IsNotSent => Err(image.why_unsent()),
            WhenFull::Waits if self.holds_back(|_| true)? => Err(Fault::PoolFull),
            WhenFull::Waits => {
                let mut change = start(image);
                tokio::select! {
                    biased;
                    result = &mut change => return result,
                    () = until_full(open) => {}
                }
                self.held_back.borrow_mut().push((hidden, change.shared()));
                Err(Fault::Failed("write", Errno::NOSPC))
            }
        }
    }

    /// Waits for a call that first flushes the image, unless a full pool holds back a write that it would wait for.
    pub(super) async fn unless_held_back<T>(
        &self,
        call: impl Future<Output = Result<T, Fault>>,
    ) -> Result<Option<T>, Fault> {
        let until_held_back = async {
            while !self.holds_back(|_| true)? {
                sleep(ASK_EVERY).await;
            }
            Ok(None)
        };
        tokio::select! {
            biased;
            held_back = until_held_back => held_back,
            result = call => result.map(Some),
        }
    }

    /// Fails if these bytes must not be read yet.
    pub(super) fn check_read(&self, bytes: Range<u64>) -> Result<(), Fault> {
        let overlaps = |it: &Range<u64>| it.start.max(bytes.start) < it.end.min(bytes.end);
        if self.holds_back(overlaps)? { Err(Fault::PoolFull) } else { Ok(()) }
    }

    /// Once a write that was held back has failed, this always does, since librbd's order is lost.
    fn holds_back(&self, is_wanted: impl Fn(&Range<u64>) -> bool) -> Result<bool, Fault> {
        let mut all = self.held_back.borrow_mut();
        all.retain(|(_, change)| change.clone().now_or_never() != Some(Ok(())));
        all.iter().filter_map(|(_, change)| change.peek()).try_for_each(Clone::clone)?;
        Ok(all.iter().any(|(hidden, _)| is_wanted(hidden)))
    }
}

async fn until_full(open: &OpenImage) {
    loop {
        sleep(ASK_EVERY).await;
        if open.is_pool_full(ASK_EVERY).await == Ok(true) {
            return;
        }
    }
}
