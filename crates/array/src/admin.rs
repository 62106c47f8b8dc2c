//! What the operator's commands ask of an array.

use std::io;
use std::ops::Range;

use tandem_log::Epoch;
use tandem_protocol::recovery::{JournalSuperblock, VolumeFacts};
use tandem_protocol::{ArrayError, ArrayOp, DiskSpec, MAX_ARRAY_BYTES, Refusal, Token, Volume};

use crate::client::dial::dial;
use crate::iscsi::probe;
use crate::journal_area::{ForeignData, foreign_sectors};
use crate::wire::{self, Answer, Call, Request, Response};
use crate::{ArrayStats, BadUri, ClientOptions, VolumeFault, VolumeInfo, VolumeUri};

/// Makes and examines volumes. Calls need a tokio runtime, and wait for as long as the array lives.
#[derive(Clone, Debug)]
pub struct ArrayAdmin {
    options: ClientOptions,
}

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum AdminError {
    /// Trying again may help.
    #[error("cannot reach the array at {address}: {source}; check that it is running")]
    Unreachable { address: String, source: io::Error },
    /// Trying again will not help.
    #[error("{0}")]
    Refused(String),
}

impl From<BadUri> for AdminError {
    fn from(error: BadUri) -> Self {
        Self::Refused(error.to_string())
    }
}

/// A volume that is fit for a disk.
#[derive(Clone, Debug)]
pub struct Adopted {
    /// What to put in the disk's entry.
    pub volume: Volume,
    /// The epoch at which the entry must start, since a fence never moves back.
    pub fence_epoch: Epoch,
    /// Risks that the operator must be told of.
    pub warnings: Vec<String>,
}

impl ArrayAdmin {
    /// Connects to nothing yet.
    pub fn new(options: ClientOptions) -> Self {
        Self { options }
    }

    /// Makes a sparse volume on the test array, durably. `size_bytes` includes the journal.
    ///
    /// It can be repeated until the volume is first used. After that it is refused, so that a new
    /// disk never shows old data.
    pub async fn create(&self, uri: &VolumeUri, size_bytes: u64) -> Result<VolumeInfo, AdminError> {
        let VolumeUri::Test { address, name } = uri else {
            return Err(AdminError::Refused("make the LUN on the SAN, then use `disk add`".into()));
        };
        self.volume_call(address, Call::Create { volume: name.clone(), size_bytes }).await
    }

    /// Finds a volume, and changes nothing. A LUN's fence is known only to [`adopt`](Self::adopt).
    pub async fn inspect(&self, uri: &VolumeUri) -> Result<VolumeInfo, AdminError> {
        match uri {
            VolumeUri::Test { address, name } => {
                self.volume_call(address, Call::Inspect { volume: name.clone() }).await
            }
            VolumeUri::Iscsi(lun) => probe::inspect(lun.clone()).await,
        }
    }

    /// Checks, by trying it, that a volume can fence a disk of `disk_bytes`. It changes no data.
    pub async fn adopt(
        &self,
        volume: &Volume,
        disk_bytes: u64,
        allow_preempt_without_abort: bool,
    ) -> Result<Adopted, AdminError> {
        match volume.uri.parse()? {
            VolumeUri::Iscsi(lun) => {
                let journal = disk_bytes..disk_bytes + volume.journal_bytes;
                probe::adopt(lun.expecting(volume), journal, allow_preempt_without_abort).await
            }
            uri => {
                let fence_epoch = self.inspect(&uri).await?.fence_epoch;
                Ok(Adopted { volume: volume.clone(), fence_epoch, warnings: Vec::new() })
            }
        }
    }

    /// Reads what a disk of `disk_bytes` on an adopted volume would overwrite, and returns what is
    /// neither zeros nor left there by an earlier disk of that size.
    pub async fn find_foreign_data(
        &self,
        volume: &Volume,
        disk_bytes: u64,
    ) -> Result<Option<ForeignData>, AdminError> {
        let journal = disk_bytes..disk_bytes + volume.journal_bytes;
        let (ring, foreign_mark) = match volume.uri.parse()? {
            VolumeUri::Iscsi(lun) => probe::read_spare(lun.expecting(volume), journal).await?,
            VolumeUri::Test { address, name } => {
                let mut ring = Vec::new();
                for offset in journal.clone().step_by(MAX_ARRAY_BYTES as usize) {
                    let len = MAX_ARRAY_BYTES.min(journal.end - offset);
                    let peek = Call::Peek { volume: name.clone(), offset, len };
                    let data = self.call(&address, peek, |answer| match answer {
                        Answer::Data(data) => Some(data),
                        _ => None,
                    });
                    ring.extend_from_slice(&data.await?);
                }
                (ring, None)
            }
        };
        let in_ring = foreign_sectors(&ring).map(|offset| disk_bytes + offset);
        Ok(ForeignData::at(in_ring.chain(foreign_mark)))
    }

    /// Reads a disk's fence and its journal's superblock. It changes nothing, and fences nobody.
    pub async fn read_facts(&self, spec: &DiskSpec) -> Result<VolumeFacts, AdminError> {
        if !spec.has_journal() {
            return Err(AdminError::Refused(Refusal::NoJournal(spec.size_bytes).to_string()));
        }
        let extents = JournalSuperblock::slots(spec);
        let (fence, slots) = match spec.volume.uri.parse()? {
            VolumeUri::Iscsi(lun) => probe::peek(lun.expecting(&spec.volume), extents).await?,
            VolumeUri::Test { address, name } => {
                let mut slots = [None, None];
                for (slot, Range { start, end }) in slots.iter_mut().zip(extents) {
                    let peek = Call::Peek { volume: name.clone(), offset: start, len: end - start };
                    *slot = match self.exchange(&address, peek).await? {
                        Ok(Answer::Data(data)) => Some(data),
                        Ok(_) => return Err(unreachable(&address, wrong_answer())),
                        Err(ArrayError::Medium) => None,
                        Err(error) => return Err(AdminError::Refused(error.to_string())),
                    };
                }
                let info = self.volume_call(&address, Call::Inspect { volume: name }).await?;
                (Token { epoch: info.fence_epoch, connection: 0 }, slots)
            }
        };
        Ok(VolumeFacts::new(fence, &slots))
    }

    /// Fences a volume against every owner up to `epoch`. A later fence is left as it is.
    pub async fn end_epoch(&self, volume: &Volume, epoch: Epoch) -> Result<(), AdminError> {
        let token = Token::ending(epoch);
        match volume.uri.parse()? {
            VolumeUri::Iscsi(lun) => probe::fence(lun.expecting(volume), token).await,
            VolumeUri::Test { address, name } => {
                let identity = volume.identity.clone();
                let call = Call::Io { volume: name, identity, token, op: ArrayOp::Fence };
                match self.exchange(&address, call).await? {
                    Ok(_) | Err(ArrayError::Fenced | ArrayError::TokenUsed) => Ok(()),
                    Err(error) => Err(AdminError::Refused(error.to_string())),
                }
            }
        }
    }

    /// Lets other programs write to a volume again. `epoch` is one that no host will ever use.
    pub async fn give_back(&self, volume: &Volume, epoch: Epoch) -> Result<(), AdminError> {
        match volume.uri.parse()? {
            VolumeUri::Iscsi(lun) => probe::give_back(lun.expecting(volume), epoch).await,
            VolumeUri::Test { .. } => Ok(()),
        }
    }

    /// The counters of the test array at `address`.
    pub async fn stats(&self, address: &str) -> Result<ArrayStats, AdminError> {
        self.call(address, Call::Stats, |answer| match answer {
            Answer::Stats(stats) => Some(stats),
            _ => None,
        })
        .await
    }

    /// Makes a volume of the test array misbehave.
    pub async fn inject(&self, uri: &VolumeUri, fault: VolumeFault) -> Result<(), AdminError> {
        let VolumeUri::Test { address, name } = uri else {
            return Err(AdminError::Refused("only the test array takes faults".into()));
        };
        self.call(address, Call::Inject { volume: name.clone(), fault }, |_| Some(())).await
    }

    async fn volume_call(&self, address: &str, call: Call) -> Result<VolumeInfo, AdminError> {
        self.call(address, call, |answer| match answer {
            Answer::Volume(info) => Some(info),
            _ => None,
        })
        .await
    }

    async fn call<T>(
        &self,
        address: &str,
        call: Call,
        expected: fn(Answer) -> Option<T>,
    ) -> Result<T, AdminError> {
        let result = self.exchange(address, call).await?;
        let answer = result.map_err(|error| AdminError::Refused(error.to_string()))?;
        expected(answer).ok_or_else(|| unreachable(address, wrong_answer()))
    }

    async fn exchange(
        &self,
        address: &str,
        call: Call,
    ) -> Result<Result<Answer, ArrayError>, AdminError> {
        let exchange = dial(address, &self.options, async |mut reader, mut writer| {
            writer.send(&Request { id: 0, call }).await?;
            writer.flush().await?;
            reader.receive::<Response>().await
        });
        Ok(exchange.await.map_err(|source| unreachable(address, source))?.result)
    }
}

fn unreachable(address: &str, source: io::Error) -> AdminError {
    AdminError::Unreachable { address: address.to_owned(), source }
}

fn wrong_answer() -> io::Error {
    wire::invalid("it answered another question")
}
