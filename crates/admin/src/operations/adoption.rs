//! What `tandem guest` needs to know of a volume that a running guest has, or is about to get back.

use std::pin::pin;
use std::time::Duration;

use tandem_array::VolumeUri;
use tandem_log::HostId;
use tandem_protocol::{Entry, JOURNAL_BYTES, Volume};
use tandem_registry::Label;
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

    /// Fails unless this machine can log in at each portal where a removal may have to end sessions.
    pub async fn check_every_portal(&self, entry: &Entry) -> Result<()> {
        let (uri, array): (VolumeUri, _) = (entry.spec.volume.uri.parse()?, self.array());
        let Some(first) = uri.portals().first() else { return Ok(()) };
        let lost = entry.logins.iter().filter_map(|it| it.lost_portal.as_ref());
        for portal in uri.portals().iter().chain(lost) {
            let uri = uri.with_portals(&[])?.to_stored().replacen(
                &format!("{first}/"),
                &format!("{portal}/"),
                1,
            );
            array
                .check_login(&Volume { uri, ..entry.spec.volume.clone() })
                .await
                .map_err(Error::Volume)?;
        }
        Ok(())
    }

    /// Does what a removal would do for the disk's former owners, and fails where that would.
    pub async fn end_sessions_of_other_hosts(&self, name: &str, owner: HostId) -> Result<()> {
        let entry = self.entry(name).await?;
        let mut others = entry.clone();
        let spared = entry.logins.iter().filter(|it| it.host == owner || !entry.is_former(it));
        spared.for_each(|it| others.unlist_login(it));
        self.end_listed_sessions(&others).await
    }

    /// The size of the largest disk that has been removed from the volume and would still fit on it, or zero.
    pub async fn size_of_removed_disks(&self, volume: &str) -> Result<u64> {
        let (uri, array): (VolumeUri, _) = (volume.parse()?, self.array());
        let found = self.ask_array(|| array.inspect(&uri)).await?;
        let disks = self.entries_with(Label::Volume(Some(&found.identity))).await?;
        let sizes = disks.iter().filter(|it| it.entry.removed).map(|it| it.entry.spec.size_bytes);
        Ok(sizes.filter(|it| *it <= found.size_bytes).max().unwrap_or(0))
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
