//! One client with one image open, and the objects that Tandem keeps beside that image.

use std::ffi::{CStr, CString};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_executor::block_on;
use rustix::io::Errno;
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{JOURNAL_BYTES, VolumeId};

use super::client::{Client, Image, c_string};
use super::fault::{Fault, unless_missing};
use super::fence::{self, ClientId, Cluster, Record};
use super::spare::{RECORD_OFFSET, SpareStamp};
use super::uri::RbdImage;
use super::{bans, groups, image_lock, samples};
use crate::journal_area::is_zeros;

const FENCE_ATTRIBUTE: &CStr = c"tandem.fence";
const SAMPLES_ATTRIBUTE: &CStr = c"tandem.samples";
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const JOURNAL_OBJECT_BYTES: u64 = 4 << 20;

/// The fence and the journal of an image. They are named after its id, which a new image under the
/// same name does not share.
#[derive(Clone)]
pub(super) struct SideObjects {
    pub client: Arc<Client>,
    pub image_id: String,
    fence: CString,
}

pub(super) struct Connection {
    pub image: Image,
    pub objects: SideObjects,
    pub identity: VolumeId,
}

/// The identity of each image in a client's pool is this, followed by its id.
pub(super) fn identity_prefix(client: &Client) -> Result<String, Fault> {
    Ok(format!("rbd.{}.", client.pool_identity()?))
}

impl Connection {
    /// Blocks. It checks that the image is the one expected, and writes nothing to it.
    pub(super) fn open(uri: &RbdImage, for_writing: bool) -> Result<Self, Fault> {
        Self::open_on(Client::connect(uri)?, uri, for_writing)
    }

    /// [`Self::open`], on a client that has connected already.
    pub(super) fn open_on(
        client: Arc<Client>,
        uri: &RbdImage,
        for_writing: bool,
    ) -> Result<Self, Fault> {
        let image = client.open(&uri.name, for_writing)?;
        let image_id = image.id()?;
        let identity = VolumeId(identity_prefix(&client)? + &image_id);
        if let Some(expected) = uri.identity.clone().filter(|it| *it != identity) {
            return Err(Fault::WrongImage { expected, found: identity });
        }
        Ok(Self { image, objects: SideObjects::of(client, image_id), identity })
    }

    /// Blocks. Fails if the image is smaller than its disk. That reports the loss of its end, so the stamp and the
    /// samples from there go, or they would stop the disk once it had its size again. The rest still show a roll-back.
    pub(super) fn check_size(&self, disk_bytes: u64) -> Result<(), Fault> {
        let (SideObjects { client, fence, .. }, end) = (&self.objects, self.image.size_bytes()?);
        if end >= disk_bytes {
            return Ok(());
        }
        SpareStamp::forget_if_cut_off(self)?;
        // That is how a roll-back to before a resize looks, and only the samples of the end may show it.
        if self.image.snapshot_sizes()?.contains(&end) {
            return Err(Fault::Shrunk(disk_bytes));
        }
        loop {
            let old = block_on(self.objects.read_samples())?;
            let new = samples::cut_at(&old, end);
            let (from, to) = ((SAMPLES_ATTRIBUTE, Some(&*old)), [(SAMPLES_ATTRIBUTE, &*new)]);
            if new == old || client.set_attributes_if(fence, from, &to)? {
                return Err(Fault::Shrunk(disk_bytes));
            }
        }
    }

    /// Blocks until `own` is the image's fence.
    pub(super) fn take(&self, own: &Record, grace: Duration) -> Result<(), Fault> {
        Ok(block_on(fence::take(&self.taker(grace), own))??)
    }

    /// Blocks until this client, which is `own`, holds the fence under the token that it had.
    pub(super) fn borrow(&self, own: &ClientId) -> Result<Record, Fault> {
        block_on(fence::borrow(&self.taker(fence::GRACE), own))
    }

    fn taker(&self, grace: Duration) -> Blocking<'_> {
        Blocking {
            objects: &self.objects,
            image: Some(&self.image),
            grace_ends: Instant::now() + grace,
        }
    }
}

impl SideObjects {
    pub(super) fn of(client: Arc<Client>, image_id: String) -> Self {
        let fence = c_string(&format!("tandem_fence.{image_id}"));
        Self { client, image_id, fence }
    }

    pub(super) fn fence_object(&self) -> &CStr {
        &self.fence
    }

    pub(super) async fn read_fence(&self) -> Result<Option<Record>, Fault> {
        let text = self.client.read_attribute(&self.fence, FENCE_ATTRIBUTE).await?;
        let parse = |text: String| Record::parse(&text).filter(|_| !text.contains('\0'));
        let damaged = || {
            Fault::Unusable(format!(
                "its fence, the object {:?}, is damaged or of a later release",
                self.fence
            ))
        };
        text.map(|text| parse(text).ok_or_else(damaged)).transpose()
    }

    /// Blocks. Gives an image that has never been fenced the lowest fence.
    pub(super) fn create_fence(&self) -> Result<(), Fault> {
        let lowest = Record { token: Default::default(), holder: None }.to_string();
        self.set_if_fence_is(None, &[(FENCE_ATTRIBUTE, &lowest)]).map(drop)
    }

    fn set_if_fence_is(&self, old: Option<&str>, new: &[(&CStr, &str)]) -> Result<bool, Fault> {
        self.client.set_attributes_if(&self.fence, (FENCE_ATTRIBUTE, old), new)
    }

    /// The text of the image's [`samples`].
    pub(super) async fn read_samples(&self) -> Result<String, Fault> {
        match self.client.read_attribute(&self.fence, SAMPLES_ATTRIBUTE).await {
            Err(fault) if fault.is(Errno::NODATA) => Ok(String::new()),
            text => text.map(Option::unwrap_or_default),
        }
    }

    /// Blocks. Replaces that text, if the fence is still `own`.
    pub(super) fn store_samples(&self, own: &Record, text: &str) -> Result<(), Fault> {
        if self.set_if_fence_is(Some(&own.to_string()), &[(SAMPLES_ATTRIBUTE, text)])? {
            return Ok(());
        }
        block_on(self.confirm(own)).and(Err(Fault::Fenced))
    }

    /// The record never returns to a token, so finding it to be `own` proves that it was so all along.
    pub(super) async fn confirm(&self, own: &Record) -> Result<(), Fault> {
        match self.read_fence().await? {
            Some(record) if record == *own => Ok(()),
            Some(record) if record.token > own.token => Err(Fault::Fenced),
            _ => Err(Fault::Unusable("its fence has been removed".into())),
        }
    }

    /// Blocks. Whether the fence names a client that is on the blocklist.
    pub(super) fn is_holder_banned(&self) -> Result<bool, Fault> {
        let Some(holder) = block_on(self.read_fence())?.and_then(|it| it.holder) else {
            return Ok(false);
        };
        Ok(self.client.blocklisted_until(&holder.address)?.is_some())
    }

    /// Blocks. It is a write that can change nothing, so it shows only whether this client may write.
    pub(super) fn try_writing(&self) -> Result<(), Fault> {
        self.set_if_fence_is(Some("never"), &[(FENCE_ATTRIBUTE, "")]).map(drop)
    }

    /// Blocks. The image has been closed.
    pub(super) fn let_go(&self, own: &Record, is_quiet: bool) -> Result<(), Fault> {
        // A close that timed out on a full pool has left its lock, which would pass for another program's.
        if let Some(client) = own.holder.as_ref().filter(|_| is_quiet) {
            unless_missing(image_lock::take_from(self, client))?;
        }
        block_on(fence::let_go(
            &Blocking { objects: self, image: None, grace_ends: Instant::now() },
            own,
            is_quiet,
        ))
    }

    /// Reads a range of the journal, whose first byte is 0.
    pub(super) async fn read_journal(&self, range: Range<u64>) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        for (object, offset, len) in self.journal_pieces(range) {
            data.extend(self.client.read(&object, offset, len).await?);
        }
        Ok(data)
    }

    pub(super) async fn write_journal(&self, offset: u64, mut data: Bytes) -> Result<(), Fault> {
        for (object, offset, len) in self.journal_pieces(offset..offset + data.len() as u64) {
            self.client.write(&object, offset, data.split_to(len)).await?;
        }
        Ok(())
    }

    /// Blocks. Erases every frame of the journal, and leaves its superblock.
    pub(super) fn erase_ring(&self) -> Result<(), Fault> {
        let superblock = JOURNAL_BYTES - JournalSuperblock::BYTES;
        for (object, _, len) in self.journal_pieces(0..superblock) {
            if len as u64 == JOURNAL_OBJECT_BYTES {
                self.client.remove(&object)?;
            } else if block_on(self.client.read(&object, 0, len)).map(|it| !is_zeros(&it))? {
                block_on(self.client.write(&object, 0, vec![0; len].into()))?;
            }
        }
        Ok(())
    }

    /// Blocks.
    pub(super) fn remove_stamps_record(&self) -> Result<(), Fault> {
        self.client.remove(&self.journal_object(RECORD_OFFSET / JOURNAL_OBJECT_BYTES))
    }

    /// Blocks. Deletes all of the journal's objects.
    pub(super) fn remove_journal(&self) -> Result<(), Fault> {
        let mut objects = self.journal_pieces(0..RECORD_OFFSET + 1);
        objects.try_for_each(|(object, ..)| self.client.remove(&object))
    }

    /// Blocks until each object of the journal has been looked for.
    pub(super) fn reach_journal(&self) -> Result<(), Fault> {
        let mut objects = self.journal_pieces(0..RECORD_OFFSET + 1);
        objects.try_for_each(|(object, ..)| self.client.exists(&object).map(drop))
    }

    /// Each object that a range of the journal lies in, with the offset and the length there.
    fn journal_pieces(&self, mut rest: Range<u64>) -> impl Iterator<Item = (CString, u64, usize)> {
        std::iter::from_fn(move || {
            let (number, offset) =
                (rest.start / JOURNAL_OBJECT_BYTES, rest.start % JOURNAL_OBJECT_BYTES);
            let len = (rest.end - rest.start).min(JOURNAL_OBJECT_BYTES - offset);
            rest.start += len;
            (len > 0).then(|| (self.journal_object(number), offset, len as usize))
        })
    }

    fn journal_object(&self, number: u64) -> CString {
        c_string(&format!("tandem_journal.{}.{number:02}", self.image_id))
    }
}

/// A real cluster, whose calls block the thread.
struct Blocking<'a> {
    objects: &'a SideObjects,
    image: Option<&'a Image>,
    grace_ends: Instant,
}

impl Cluster for Blocking<'_> {
    type Error = Fault;

    async fn read(&self) -> Result<Option<Record>, Fault> {
        self.objects.read_fence().await
    }

    async fn replace(&self, old: Option<&Record>, new: &Record) -> Result<bool, Fault> {
        // The old holder can store no more of them by now.
        let from = old.map(|it| it.token).unwrap_or_default();
        let samples = samples::carry_over(&self.objects.read_samples().await?, from, new.token);
        let (old, new) = (old.map(Record::to_string), new.to_string());
        let both = [(FENCE_ATTRIBUTE, &*new), (SAMPLES_ATTRIBUTE, &samples)];
        self.objects.set_if_fence_is(old.as_deref(), &both)
    }

    async fn blocklist(&self, banned: &ClientId) -> Result<(), Fault> {
        bans::ban(&self.objects.client, &self.objects.fence, banned)?;
        // Otherwise other programs would wait until Ceph had given that client up. An owner tries again.
        let _ = image_lock::take_from(self.objects, banned);
        Ok(())
    }

    async fn fetch_latest_map(&self) -> Result<(), Fault> {
        self.objects.client.fetch_latest_map()
    }

    async fn spread_map(&self) -> Result<(), Fault> {
        groups::spread_map(self.image.expect("a taker has the image open"))
    }

    async fn pause(&self) -> bool {
        (Instant::now() < self.grace_ends).then(|| std::thread::sleep(POLL_INTERVAL)).is_some()
    }
}
