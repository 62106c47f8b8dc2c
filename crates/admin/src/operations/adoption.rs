//! What `tandem guest` needs to know of a volume that a running guest has, or is about to get back.

use std::pin::pin;
use std::time::Duration;

use tandem_array::VolumeUri;
use tandem_protocol::{Entry, JOURNAL_BYTES, Volume};
use tokio::time::timeout;

use super::Operator;
use crate::Error;
use crate::error::Result;

/// How long an operation waits before the guest is suspected of being in its way.
const RELIEF_PERIOD: Duration = Duration::from_secs(2);

impl Operator {
    /// Carries out an operation on a disk whose volume a guest still has open, and does not write to. QEMU can
    /// take an RBD image's lock whenever that is free, so it is asked for it for as long as the operation waits.
    pub async fn beside_guest<T>(
        &self,
        name: &str,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let volume = self.find(name).await?.map(|it| it.entry.spec.volume);
        let (array, mut operation) = (self.array(), pin!(operation));
        loop {
            if let Ok(outcome) = timeout(RELIEF_PERIOD, &mut operation).await {
                return outcome;
            }
            // This is not cut short, or the command could exit with the lock. An owner refuses it.
            if let Some(volume) = &volume {
                array.relieve_guest(volume).await.ok();
            }
        }
    }

    /// The disk of this name, if there is one. It fails if that is on another volume.
    pub async fn find_on(&self, name: &str, volume: &str) -> Result<Option<Entry>> {
        let Some(disk) = self.find(name).await? else { return Ok(None) };
        let place = |uri: &str| uri.parse().map(|it: VolumeUri| it.to_string());
        if place(&disk.entry.spec.volume.uri)? != place(volume)? {
            return Err(Error::Different { name: name.to_owned(), field: "volume" });
        }
        Ok(Some(disk.entry))
    }

    /// Fails if any disk is on the volume, or has left it reserved. It ends the reservation that an
    /// interrupted `disk add` can leave.
    pub async fn ensure_unreserved(&self, volume: &str) -> Result<()> {
        let (uri, array): (VolumeUri, _) = (volume.parse()?, self.array());
        let identity = Some(self.ask_array(|| array.inspect(&uri)).await?.identity);
        let volume = Volume { uri: uri.to_stored(), identity, journal_bytes: JOURNAL_BYTES };
        self.refuse_if_in_use(&volume).await?;
        self.ask_array(|| array.end_trial(&volume)).await
    }
}
