//! This claim's fenced connection to its volume.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tandem_log::{SECTOR_BYTES, Sector, Span};

use super::Owner;
use crate::rules::{Rule, holds};
use crate::share::Permit;
use crate::task::{Signal, unless};
use crate::{Action, ArrayError, ArrayOp, Token, Volume};

/// The array charges one operation for each of these that is started.
pub const OPERATION_SECTORS: u64 = 128;
const RETRY: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(250);

pub fn operations(range: &Range<Sector>) -> u64 {
    range.sectors().div_ceil(OPERATION_SECTORS)
}

impl ArrayOp {
    pub(super) fn read(range: &Range<Sector>) -> Self {
        Self::Read { offset: range.start.0 * SECTOR_BYTES, len: range.bytes() }
    }

    /// Without data, it writes zeros.
    pub(super) fn write(range: &Range<Sector>, data: Option<Bytes>, durable: bool) -> Self {
        let offset = range.start.0 * SECTOR_BYTES;
        match data {
            Some(data) => Self::Write { offset, data, durable },
            None => Self::Zero { offset, len: range.bytes(), durable },
        }
    }
}

pub struct Connection {
    volume: Arc<Volume>,
    number: Cell<u64>,
    fenced: Cell<bool>,
    changed: Signal,
    /// Why the last fence failed, until one succeeds.
    pub(super) trouble: RefCell<Option<String>>,
}

impl Connection {
    pub fn new(volume: &Volume) -> Self {
        let (number, fenced, changed, trouble) = Default::default();
        Self { volume: Arc::new(volume.clone()), number, fenced, changed, trouble }
    }
}

impl Owner {
    fn token(&self) -> Token {
        Token { epoch: self.epoch, connection: self.array.number.get() }
    }

    /// Fences every earlier owner and, after each failure, this owner's own old connection: a
    /// request that failed may still land.
    pub(super) async fn keep_fenced(self: Rc<Self>) {
        let array = &self.array;
        let mut pause = RETRY.start;
        loop {
            match self.node.array(array.volume.clone(), self.token(), ArrayOp::Fence).await {
                Ok(_) => {
                    array.trouble.take();
                    array.fenced.set(true);
                    array.changed.notify();
                    array.changed.until(|| !array.fenced.get()).await;
                    pause = RETRY.start;
                }
                Err(ArrayError::Fenced) => return self.end("fenced by the array"),
                Err(ArrayError::Broken(why)) => {
                    if array.trouble.replace(Some(why.clone())).is_none() {
                        tracing::warn!(
                            disk = self.entry().spec.name,
                            why,
                            "cannot reach the array"
                        );
                    }
                    self.node.clock.sleep(pause).await;
                    pause = (pause * 2).min(RETRY.end);
                }
            }
            if holds(Rule::FenceOwnConnection) {
                self.release_volume();
                array.number.set(array.number.get() + 1);
            }
        }
    }

    pub(super) fn release_volume(&self) {
        self.node
            .act(Action::ReleaseVolume { volume: self.array.volume.clone(), token: self.token() });
    }

    pub async fn fenced(&self) {
        self.array.changed.until(|| self.array.fenced.get()).await;
    }

    /// Runs `work` on a permit, which is given back early if the connection breaks. Otherwise one
    /// volume that is offline would soon have all of this host's permits.
    pub(super) async fn on_permit<T>(&self, permit: Permit, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        let broken = self.array.changed.until(|| !self.array.fenced.get());
        if let Some(result) = unless(broken, &mut work).await {
            return result;
        }
        drop(permit);
        work.await
    }

    /// Tries once. Returns the result, and the connection that it came over.
    pub(super) async fn attempt(&self, request: ArrayOp) -> Option<(Bytes, Token)> {
        self.fenced().await;
        let token = self.token();
        let (charged, expected_bytes) = match &request {
            ArrayOp::Write { data, .. } => {
                ((data.len() as u64).div_ceil(OPERATION_SECTORS * SECTOR_BYTES), 0)
            }
            ArrayOp::Zero { .. } => (1, 0),
            ArrayOp::Read { len, .. } => (0, *len),
            _ => (0, 0),
        };
        self.figures.borrow_mut().array_writes += charged.min(1);
        self.figures.borrow_mut().array_write_ops += charged;

        let result = self.node.array(self.array.volume.clone(), token, request).await;
        let bytes = result.ok().filter(|bytes| bytes.len() as u64 == expected_bytes);
        // If a newer owner is the cause, the next fence will say so.
        if bytes.is_none() && token == self.token() {
            self.array.fenced.set(false);
            self.array.changed.notify();
        }
        Some((bytes?, token))
    }

    /// Tries until it succeeds. If the claim ends, it never returns.
    pub(super) async fn insist(&self, request: ArrayOp) -> Bytes {
        loop {
            match self.attempt(request.clone()).await {
                Some((bytes, _)) => return bytes,
                None => self.node.clock.sleep(RETRY.start).await,
            }
        }
    }
}
