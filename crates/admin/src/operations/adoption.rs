//! What `tandem guest` needs to know of a volume that a running guest has, or is about to get back.

use tandem_array::VolumeUri;
use tandem_protocol::{Entry, JOURNAL_BYTES, Volume, VolumeId};

use super::{NewDisk, Operator};
use crate::Error;
use crate::error::Result;

impl Operator {
    /// Makes those checks of [`Self::add`] that only read, and so cannot disturb the guest that is writing to
    /// the volume. Returns the volume's identity.
    pub async fn check_adoptable(
        &self,
        new: &NewDisk,
        volume: &str,
        size_bytes: u64,
    ) -> Result<Option<VolumeId>> {
        new.check(Some(size_bytes))?;
        self.require_commit("guest adopt").await?;
        let (uri, array): (VolumeUri, _) = (volume.parse()?, self.array());
        let found = self.ask_array(|| array.inspect(&uri)).await?;
        let has_spare = size_bytes < found.size_bytes;
        let spec = new.entry(&uri, found, Some(size_bytes))?.spec;
        self.refuse_if_in_use(&spec.volume).await?;
        self.ask_array(|| array.check_sole_user(&spec.volume)).await?;
        if let Some(data) =
            self.ask_array(|| array.find_foreign_data(&spec.volume, size_bytes)).await?
        {
            return Err(Error::JournalOverData(data));
        }
        if has_spare && let Some(contents) = self.ask_array(|| array.find_cut_off(&spec)).await? {
            return Err(Error::SizeCutsContents(contents));
        }
        Ok(spec.volume.identity)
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
