//! What the operator's commands ask of an array.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tandem_log::{Epoch, HostId, SECTOR_BYTES};
use tandem_protocol::recovery::{JournalSuperblock, VolumeFacts};
use tandem_protocol::{DataSession, DiskSpec, Entry, Growth, Refusal, Token, Volume};

use crate::backend::Backend;
use crate::carrier::messages::Path;
use crate::contents::{self, CutOff};
use crate::drivers::Driver;
use crate::journal_area::{ForeignData, foreign_sectors, leftovers};
use crate::recheck::with_recheck;
use crate::test_array::{TestArray, TestVolume};
use crate::types::{LONGEST_SILENCE, SEARCH_BYTES};
use crate::{
    AdminError, Adopted, ArrayStats, BadUri, ClientOptions, FenceTrial, VolumeFault, VolumeInfo,
    VolumeUri,
};

/// Makes and examines volumes. Calls need a tokio runtime, and wait for as long as the array lives.
#[derive(Clone, Debug)]
pub struct ArrayAdmin {
    options: ClientOptions,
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
        match self.at(uri)? {
            Driver::TestArray(volume) => volume.create(size_bytes).await,
            _ => {
                Err(AdminError::Refused("make the volume on the array, then use `disk add`".into()))
            }
        }
    }

    /// Finds a volume, and changes nothing. A LUN's fence is known only to [`adopt`](Self::adopt).
    pub async fn inspect(&self, uri: &VolumeUri) -> Result<VolumeInfo, AdminError> {
        self.at(uri)?.inspect().await
    }

    /// Checks that a disk's volume can be reached as this says, and is the same one. It changes nothing,
    /// and fences nobody.
    pub async fn check_login(&self, volume: &Volume) -> Result<(), AdminError> {
        self.of(volume)?.inspect().await.map(drop)
    }

    /// This machine's paths to a volume, if it is one that the kernel reaches. It sends the volume nothing.
    pub async fn kernel_paths(&self, volume: &Volume) -> Result<Option<Vec<Path>>, AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.in_kernel() else { return Ok(None) };
        lun.paths().await.map(Some).map_err(|why| AdminError::Refused(why.to_string()))
    }

    /// Checks that a volume can fence a disk of `disk_bytes`, as far as that disturbs no user of it. It
    /// changes no data.
    pub async fn survey(
        &self,
        volume: &Volume,
        disk_bytes: u64,
        allow_preempt_without_abort: bool,
    ) -> Result<Adopted, AdminError> {
        self.of(volume)?.adopt(journal_of(volume, disk_bytes), allow_preempt_without_abort).await
    }

    /// The same for a volume that a guest of this machine has open, and will only read under the fence.
    pub async fn survey_beside_guest(
        &self,
        volume: &Volume,
        disk_bytes: u64,
        allow_preempt_without_abort: bool,
    ) -> Result<Adopted, AdminError> {
        let journal = journal_of(volume, disk_bytes);
        self.of(volume)?.adopt_beside_guest(journal, allow_preempt_without_abort).await
    }

    /// Has a guest that no longer writes to the volume give up whatever would keep an owner out.
    pub async fn relieve_guest(&self, volume: &Volume) -> Result<(), AdminError> {
        self.of(volume)?.relieve_guest().await
    }

    /// Ends the reservation of a [`try_fence`](Self::try_fence) that was interrupted. It fails if there is any other.
    pub async fn end_trial(&self, volume: &Volume) -> Result<(), AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.reserved() else { return Ok(()) };
        lun.end_trial().await
    }

    /// Tries a surveyed volume's fence, which fails the writes of anybody who uses it. It changes no data. A
    /// volume that a forgotten disk has reserved stays so throughout.
    pub async fn try_fence(
        &self,
        volume: &Volume,
        is_reserved: bool,
        allow_preempt_without_abort: bool,
    ) -> Result<FenceTrial, AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.reserved() else {
            return Ok(FenceTrial { uri: driver.to_stored(), warning: None, has_sent_data: false });
        };
        lun.try_fence(is_reserved, allow_preempt_without_abort).await
    }

    /// [`survey`](Self::survey) and [`try_fence`](Self::try_fence), with no check in between.
    pub async fn adopt(
        &self,
        volume: &Volume,
        disk_bytes: u64,
        allow_preempt_without_abort: bool,
    ) -> Result<Adopted, AdminError> {
        let mut adopted = self.survey(volume, disk_bytes, allow_preempt_without_abort).await?;
        let trial = self.try_fence(&adopted.volume, false, allow_preempt_without_abort).await?;
        adopted.volume.uri = trial.uri;
        adopted.warnings.extend(trial.warning);
        Ok(adopted)
    }

    /// If an earlier disk's reservation keeps [`adopt`](Self::adopt) out, returns the volume as a disk of
    /// `disk_bytes` would have it, so that its facts can be read. It changes nothing.
    pub async fn lay_out_if_reserved(
        &self,
        volume: &Volume,
        disk_bytes: u64,
    ) -> Result<Option<Volume>, AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.reserved() else { return Ok(None) };
        lun.lay_out_if_reserved(journal_of(volume, disk_bytes)).await
    }

    /// Returns a new disk's volume with a note of whether it zeroes what it unmaps, and a warning if not.
    /// It writes only where the journal will be, and has zeros. It fails unless the disk `is_unused`, which
    /// it asks once it has logged in.
    pub async fn try_unmapping(
        &self,
        spec: &DiskSpec,
        is_unused: impl Future<Output = bool>,
    ) -> Result<(Volume, Option<String>), AdminError> {
        let ring = spec.size_bytes..JournalSuperblock::extent(spec).start;
        let backend = self.of(&spec.volume)?;
        let Some(lun) = backend.reserved() else {
            return Ok((Volume { uri: backend.to_stored(), ..spec.volume.clone() }, None));
        };
        let (uri, warning) =
            with_recheck(spec.adding_command(), is_unused, |it| lun.try_unmapping(ring, it))
                .await?;
        Ok((Volume { uri, ..spec.volume.clone() }, warning))
    }

    /// Writes the first superblock of a disk that has just been added, if its volume needs one. Returns the
    /// entry that says so. It asks whether the disk `is_unused` as [`Self::try_unmapping`] does.
    pub async fn write_first_superblock(
        &self,
        new: &Entry,
        is_unused: impl Future<Output = bool>,
    ) -> Result<Option<Entry>, AdminError> {
        let (data, stamped) = JournalSuperblock::first(new);
        let slots = JournalSuperblock::slots(&new.spec).map(|slot| slot.start);
        let backend = self.of(&new.spec.volume)?;
        let written = with_recheck(new.spec.adding_command(), is_unused, |it| {
            backend.write_first_superblock(slots, data, it)
        });
        Ok(written.await?.then_some(stamped))
    }

    /// Returns a disk's volume with a shorter journal, if [`search_for_fences`](Self::search_for_fences)
    /// would not find the disk as it is laid out. It asks the array nothing.
    pub fn with_findable_journal(&self, spec: &DiskSpec) -> Result<Option<Volume>, BadUri> {
        let journal = spec.size_bytes..spec.journal_end();
        Ok(self.of(&spec.volume)?.reserved().and_then(|it| it.with_findable_journal(journal)))
    }

    /// The fences that earlier disks of other sizes have left on a LUN, which outlast its reservation. A
    /// guest can have written any of them. It changes nothing.
    pub async fn search_for_fences(&self, volume: &Volume) -> Result<Vec<Token>, AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.reserved() else { return Ok(Vec::new()) };
        lun.search_for_fences(None).await
    }

    /// The same, in the few places to which a resize can have moved this disk's own.
    pub async fn fences_further_on(&self, volume: &Volume) -> Result<Vec<Token>, AdminError> {
        self.fences_further_on_within(volume, LONGEST_SILENCE).await
    }

    /// The same, with another limit on the time for which no read may end.
    pub async fn fences_further_on_within(
        &self,
        volume: &Volume,
        silence: Duration,
    ) -> Result<Vec<Token>, AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.reserved() else { return Ok(Vec::new()) };
        lun.search_for_fences(Some(silence)).await
    }

    /// Checks that each portal that `volume` adds to the entry's leads to the same LUN, and is under
    /// that disk's fence. It changes nothing.
    pub async fn check_paths(&self, volume: &Volume, entry: &Entry) -> Result<(), AdminError> {
        let known = self.of(&entry.spec.volume)?;
        // Any fence on the volume of a disk that has never opened may be an earlier disk's.
        let epoch = if entry.log.opened == Epoch(0) { Epoch(0) } else { entry.epoch };
        let driver = self.of(volume)?;
        let Some(lun) = driver.paths() else { return Ok(()) };
        lun.check_paths(known.portals(), epoch).await?;
        lun.check_groups(known.portals()).await
    }

    /// Refuses a new disk's LUN if it is on LIO, and its portals are in several portal groups. It changes nothing.
    pub async fn check_portal_groups(&self, volume: &Volume) -> Result<(), AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.paths() else { return Ok(()) };
        lun.check_groups(&[]).await
    }

    /// Reads what a disk of `disk_bytes` on an adopted volume would overwrite, and returns what is
    /// neither zeros nor left there by an earlier disk of that size. If that disk `is_unfinished`, its frames may be torn.
    pub async fn find_foreign_data(
        &self,
        volume: &Volume,
        disk_bytes: u64,
        is_unfinished: bool,
    ) -> Result<Option<ForeignData>, AdminError> {
        let journal = journal_of(volume, disk_bytes);
        let backend = self.of(volume)?;
        if backend.keeps_journal_apart() {
            return Ok(None);
        }
        let (ring, foreign_mark) = backend.read_spare(journal).await?;
        let in_ring = foreign_sectors(&ring, is_unfinished).map(|offset| disk_bytes + offset);
        Ok(ForeignData::at(in_ring.chain(foreign_mark)))
    }

    /// Returns what a new disk's volume holds that the disk would be too small for. It changes nothing.
    pub async fn find_cut_off(&self, spec: &DiskSpec) -> Result<Option<CutOff>, AdminError> {
        contents::find_cut_off(&self.of(&spec.volume)?, spec).await.map_err(|error| match error {
            AdminError::Refused(why) => AdminError::Refused(format!(
                "--size cannot be checked against the volume's contents ({why}): if you are sure of it, pass --force"
            )),
            unreachable => unreachable,
        })
    }

    /// Reads a disk's fence and its journal's superblock. It changes nothing, and fences nobody.
    pub async fn read_facts(&self, spec: &DiskSpec) -> Result<VolumeFacts, AdminError> {
        if !spec.has_journal() {
            return Err(AdminError::Refused(Refusal::NoJournal(spec.size_bytes).to_string()));
        }
        let backend = self.of(&spec.volume)?;
        let keeps_journal_apart = backend.keeps_journal_apart();
        let (start, apart_bytes) =
            if keeps_journal_apart { (spec.size_bytes, spec.volume.journal_bytes) } else { (0, 0) };
        let in_journal = |it: Range<u64>| it.start - start..it.end - start;
        let (fence, slots) = backend.peek(JournalSuperblock::slots(spec).map(in_journal)).await?;
        let size_bytes = backend.inspect().await?.size_bytes + apart_bytes;
        let mut facts = VolumeFacts::new(fence, size_bytes, &slots);
        if slots[1].is_none() {
            let sector = in_journal(JournalSuperblock::version_sector(spec));
            let (_, [version, _]) = backend.peek([sector.clone(), sector]).await?;
            version.inspect(|sector| facts.superblock.add_version_sector(sector));
        }
        Ok(VolumeFacts { keeps_journal_apart, ..facts })
    }

    /// The same for a disk whose stamp is to be checked, and that has no owner to do so.
    pub async fn read_facts_at_rest(&self, spec: &DiskSpec) -> Result<VolumeFacts, AdminError> {
        let (mut facts, backend) = (self.read_facts(spec).await?, self.of(&spec.volume)?);
        facts.superblock.has_lost_its_data = match backend.journal_apart() {
            Some(image) => image.has_gone_back_alone(spec.size_bytes).await?,
            None => false,
        };
        Ok(facts)
    }

    /// Reads all that lies past a disk's journal, from the end, for the superblock of a larger disk that
    /// has opened a later epoch than `after`. Returns that disk. Its guest had this journal's place.
    pub async fn find_larger_disk(
        &self,
        spec: &DiskSpec,
        after: Epoch,
    ) -> Result<Option<DiskSpec>, AdminError> {
        // A resize writes its superblock ahead, and may never give the guest that space.
        let has_served = |it: &Entry| it.log.opened > after && it.old_journal.is_none();
        let is_wanted = |it: &Entry| has_served(it) && it.spec.size_bytes > spec.size_bytes;
        let found =
            self.find_last_superblock(&spec.volume, spec.journal_end()..u64::MAX, is_wanted);
        Ok(found.await?.map(|it| it.spec))
    }

    /// Whether a disk has had its journal further on than `spec` has it. The superblock that a further resize
    /// has written ahead shows that too, even if it was given up.
    pub async fn has_moved_journal(&self, spec: &DiskSpec) -> Result<bool, AdminError> {
        let shows_it =
            |it: &Entry| it.spec.id == spec.id && it.had_journal_past(spec.journal_end());
        let found = self.find_last_superblock(&spec.volume, spec.journal_end()..u64::MAX, shows_it);
        Ok(found.await?.is_some())
    }

    /// Reads a disk's volume as it is laid out now, if the disk has grown since `spec` and has opened a later
    /// epoch than `after`. Only the volume's last superblock is believed, since no guest reaches that. Those
    /// that earlier disks have left further on do not count. If the operator has stated a size, the superblock
    /// of that size is believed instead, unless one further on shows that the disk has grown again.
    pub async fn read_facts_after_growth(
        &self,
        spec: &DiskSpec,
        after: Epoch,
        stated_bytes: Option<u64>,
    ) -> Result<Option<VolumeFacts>, AdminError> {
        let counts = |it: &Entry| {
            (it.spec.id == spec.id || it.log.opened > after)
                && stated_bytes.is_none_or(|bytes| bytes == it.spec.size_bytes)
        };
        let last = self.find_last_superblock(&spec.volume, spec.journal_end()..u64::MAX, counts);
        let has_served = |it: &Entry| it.log.opened > after && it.old_journal.is_none();
        let is_same = |it: &Entry| (it.spec.id, &it.spec.name) == (spec.id, &spec.name);
        let Some(found) = last.await?.filter(|it| has_served(it) && is_same(it)) else {
            return Ok(None);
        };
        let (driver, end) = (self.of(&spec.volume)?, found.spec.journal_end());
        let uri =
            driver.reserved().map_or_else(|| driver.to_stored(), |it| it.with_journal_end(end));
        let journal_bytes = found.spec.volume.journal_bytes;
        let volume = Volume { uri: uri.clone(), journal_bytes, ..spec.volume.clone() };
        let grown = DiskSpec { volume, ..found.spec };
        if stated_bytes.is_some() && self.has_moved_journal(&grown).await? {
            return Ok(None);
        }
        let facts = in_time(&*self.of(&grown.volume)?, self.read_facts(&grown)).await?;
        Ok(Some(VolumeFacts { later_uri: Some(uri), ..facts }))
    }

    /// Returns the size of a disk whose superblock lies past the journal of `old`, and before that of `new`.
    pub async fn find_size_between(
        &self,
        old: &DiskSpec,
        new: &DiskSpec,
    ) -> Result<Option<u64>, AdminError> {
        let is_smaller = |it: &Entry| it.spec.journal_end() < new.journal_end();
        let within = old.journal_end()..JournalSuperblock::extent(new).start;
        let found = self.find_last_superblock(&new.volume, within, is_smaller).await?;
        Ok(found.map(|it| it.spec.size_bytes))
    }

    async fn find_last_superblock(
        &self,
        volume: &Volume,
        within: Range<u64>,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>, AdminError> {
        let backend = self.of(volume)?;
        if backend.keeps_journal_apart() {
            return Ok(None);
        }
        let volume_bytes = in_time(&*backend, backend.inspect()).await?.size_bytes;
        let volume_end = volume_bytes / SECTOR_BYTES * SECTOR_BYTES;
        let entries_in = async |extent: Range<u64>| {
            let start = extent.start;
            let bytes = Bytes::from(backend.read_spare(extent).await?.0);
            let entry_in_slot = |at: usize| {
                let slot =
                    JournalSuperblock::starts_slot(&bytes[at..]).then(|| bytes.slice(at..))?;
                let facts = VolumeFacts::new(Token::default(), volume_end, &[Some(slot), None]);
                let found = facts.last_entry().filter(|it| is_wanted(it))?;
                let slots = JournalSuperblock::slots(&found.spec);
                slots.iter().any(|it| it.start == start + at as u64).then(|| found.clone())
            };
            let sectors = (0..bytes.len()).step_by(SECTOR_BYTES as usize);
            Ok::<_, AdminError>(Vec::from_iter(sectors.filter_map(entry_in_slot)))
        };
        let mut end = volume_end.min(within.end);
        while end > within.start {
            let start = end.saturating_sub(SEARCH_BYTES).max(within.start);
            let extent = start..volume_end.min(end + JournalSuperblock::BYTES);
            if let Some(last) = entries_in(extent).await?.pop() {
                // The two slots take turns, so the one before it may be the newer.
                let Range { start, end } = JournalSuperblock::extent(&last.spec);
                let is_newer = |it: &Entry| it.spec.id == last.spec.id && it.log > last.log;
                let newer =
                    entries_in(start..end.min(volume_end)).await?.into_iter().find(is_newer);
                return Ok(Some(newer.unwrap_or(last)));
            }
            end = start;
        }
        Ok(None)
    }

    /// Where a volume has the copy of its fence, if that says an epoch which only a guest would have put
    /// there: one that would leave a new disk too few.
    pub fn forged_fence_copy(&self, adopted: &Adopted) -> Result<Option<u64>, AdminError> {
        Ok(self
            .of(&adopted.volume)?
            .reserved()
            .and_then(|it| it.forged_fence_copy(adopted.fence_epoch)))
    }

    /// Makes room on a volume for a disk of `size_bytes`, where the array lets Tandem do that, and
    /// otherwise checks that there is room. It changes no data, and leaves an RBD image to its owner.
    pub async fn grow(&self, volume: &Volume, size_bytes: u64) -> Result<Growth, AdminError> {
        self.of(volume)?.grow(volume, size_bytes).await
    }

    /// Refuses an RBD image that has been made smaller than its disk. If it `may_restore`, it gives the
    /// image that size again instead, with zeros for what was cut off.
    pub async fn check_size(
        &self,
        volume: &Volume,
        disk_bytes: u64,
        may_restore: bool,
    ) -> Result<(), AdminError> {
        let driver = self.of(volume)?;
        let Some(image) = driver.journal_apart() else { return Ok(()) };
        image.check_size(disk_bytes, may_restore).await
    }

    /// Fences a volume against every lower token. A later fence is left as it is.
    ///
    /// It sends nothing that could change data if it were held up, so nobody need end its sessions.
    pub async fn fence(&self, volume: &Volume, token: Token) -> Result<(), AdminError> {
        self.of(volume)?.fence(token).await
    }

    /// Ends every iSCSI session that `host` can have to a volume under this initiator name: at
    /// `lost_portal`, or else at all of the volume's portals.
    pub async fn end_sessions(
        &self,
        volume: &Volume,
        host: HostId,
        initiator: &str,
        lost_portal: Option<&str>,
    ) -> Result<(), AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.reserved() else { return Ok(()) };
        lun.end_sessions_of(host, initiator, lost_portal).await
    }

    /// Comes after [`Self::end_sessions`], and succeeds if LIO cannot have hidden this session from that.
    pub async fn check_not_hidden(
        &self,
        volume: &Volume,
        session: &DataSession,
    ) -> Result<(), AdminError> {
        if session.is_hidden {
            return Err(AdminError::Refused(DataSession::HIDDEN.into()));
        }
        let driver = self.of(volume)?;
        let Some(lun) = driver.paths() else { return Ok(()) };
        for window in session.windows() {
            lun.check_window(window).await?;
        }
        Ok(())
    }

    /// Whether none of the volume's portals is in the portal group that this session used.
    pub async fn lacks_group_of(
        &self,
        volume: &Volume,
        session: &DataSession,
    ) -> Result<bool, AdminError> {
        let driver = self.of(volume)?;
        let Some(lun) = driver.paths() else { return Ok(false) };
        lun.lacks_group_of(&session.window).await
    }

    /// Zeroes what [`Self::find_foreign_data`] would take for data in the journal of a disk at rest. `epoch` is
    /// the one in which the volume is about to be given back. It asks `is_wanted` as [`Self::give_back`] does.
    pub async fn tidy_journal(
        &self,
        spec: &DiskSpec,
        epoch: Epoch,
        is_wanted: impl Future<Output = bool>,
    ) -> Result<(), AdminError> {
        let (backend, start) = (self.of(&spec.volume)?, spec.size_bytes);
        if backend.keeps_journal_apart() {
            return Ok(());
        }
        let parts = leftovers(&backend.read_spare(start..spec.journal_end()).await?.0);
        let parts = Vec::from_iter(parts.into_iter().map(|it| start + it.start..start + it.end));
        if parts.is_empty() {
            return Ok(());
        }
        with_recheck(spec.volume.removing_command(), is_wanted, |it| backend.zero(parts, epoch, it))
            .await
    }

    /// Ends the sessions of each `disk remove` that an entry lists. It first fences the LUN in the entry's epoch,
    /// so that a command which was only paused cannot write through new ones. It asks `is_wanted` as [`Self::give_back`] does.
    pub async fn shut_out_removals(
        &self,
        Entry { spec, epoch, logins, .. }: &Entry,
        is_wanted: impl Future<Output = bool>,
    ) -> Result<(), AdminError> {
        let (backend, command) = (self.of(&spec.volume)?, spec.volume.removing_command());
        with_recheck(command, is_wanted, |it| backend.zero(Vec::new(), *epoch, it)).await?;
        let Some(lun) = backend.reserved() else { return Ok(()) };
        for login in logins.iter().filter(|it| it.host == command) {
            let Some(initiator) = &login.initiator else { continue };
            lun.end_sessions_of(command, initiator, login.lost_portal.as_deref()).await?;
        }
        Ok(())
    }

    /// Lets other programs write to a volume again. `epoch` is one that no host will ever use.
    /// A LUN's fence does not outlast a removal, so there it fails unless the removal still `is_wanted` after its login.
    pub async fn give_back(
        &self,
        volume: &Volume,
        epoch: Epoch,
        is_wanted: impl Future<Output = bool>,
    ) -> Result<(), AdminError> {
        let backend = self.of(volume)?;
        with_recheck(volume.removing_command(), is_wanted, |it| backend.give_back(epoch, it)).await
    }

    /// Returns once all of a journal that is kept apart has answered, as it must for [`Self::erase_journal`].
    pub async fn reach_journal(&self, volume: &Volume) -> Result<(), AdminError> {
        let driver = self.of(volume)?;
        let Some(image) = driver.journal_apart() else { return Ok(()) };
        image.reach_journal().await
    }

    /// Deletes the journal of a disk that has been removed, if it is kept apart and would outlast the volume.
    /// `fence` is the one that the removal left. It does nothing to a later disk's journal.
    /// An RBD image also loses its stamp, and the room that it was given for that. Returns false if its pool is too full,
    /// or another program has its lock.
    pub async fn erase_journal(&self, spec: &DiskSpec, fence: Token) -> Result<bool, AdminError> {
        let driver = self.of(&spec.volume)?;
        let Some(image) = driver.journal_apart() else { return Ok(true) };
        image.erase_journal(spec.size_bytes, fence).await
    }

    /// The counters of the test array at `address`.
    pub async fn stats(&self, address: &str) -> Result<ArrayStats, AdminError> {
        TestArray { address: address.to_owned(), options: self.options.clone() }.stats().await
    }

    /// Makes a volume of the test array misbehave.
    pub async fn inject(&self, uri: &VolumeUri, fault: VolumeFault) -> Result<(), AdminError> {
        let uri = uri.to_stored();
        let place = uri.strip_prefix("tandem://").ok_or(BadUri("is not the test array's"))?;
        TestVolume::parse(place, None, &self.options)?.inject(fault).await
    }

    fn at(&self, uri: &VolumeUri) -> Result<Driver, BadUri> {
        Driver::open(&uri.to_stored(), None, &self.options)
    }

    fn of(&self, volume: &Volume) -> Result<Driver, BadUri> {
        Driver::of(volume, &self.options)
    }
}

fn journal_of(volume: &Volume, disk_bytes: u64) -> Range<u64> {
    disk_bytes..disk_bytes + volume.journal_bytes
}

async fn in_time<T>(
    backend: &dyn Backend,
    look: impl Future<Output = Result<T, AdminError>>,
) -> Result<T, AdminError> {
    tokio::time::timeout(LONGEST_SILENCE, look).await.unwrap_or_else(|elapsed| {
        Err(AdminError::Unreachable { address: backend.to_string(), source: elapsed.into() })
    })
}
