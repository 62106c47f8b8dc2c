//! Reading the entries that a host's disks ask for while they wait for their turn at etcd, in one request.

use std::collections::VecDeque;

use tandem_log::DiskId;
use tandem_protocol::Stored;
use tokio::sync::oneshot;

use crate::link::TIMEOUT;
use crate::scan::BATCH_KEYS;
use crate::{Error, Registry, Result};

/// Some task is on its way for each batch of them.
pub(crate) type WaitingReads = VecDeque<(DiskId, oneshot::Sender<Result<Stored>>)>;

impl Registry {
    /// As [`Self::get`]. The request is sent after this call, so it shows every change from before it.
    pub(crate) async fn get_in_turn(&self, disk: DiskId) -> Result<Stored> {
        let (answer, answered) = oneshot::channel();
        {
            let mut waiting = self.waiting_reads();
            if waiting.len().is_multiple_of(BATCH_KEYS) {
                tokio::spawn(self.clone().read_waiting());
            }
            waiting.push_back((disk, answer));
        }
        answered.await.map_err(|_| Error::timed_out())?
    }

    async fn read_waiting(self) {
        let take_batch = || -> (Vec<_>, Vec<_>) {
            let mut waiting = self.waiting_reads();
            let count = waiting.len().min(BATCH_KEYS);
            waiting.drain(..count).unzip()
        };
        let read = async {
            let (disks, answers) = take_batch();
            let found = self.get_all(&disks).await;
            let found = found.unwrap_or_else(|error| vec![Err(error); disks.len()]);
            answers.into_iter().zip(found).for_each(|(answer, it)| drop(answer.send(it)));
        };
        if self.window().send(self.patience().limit(TIMEOUT), read).await.is_none() {
            take_batch();
        }
    }
}
