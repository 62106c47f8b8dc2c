//! The rules that keep the promises, by name.
//!
//! The code asks [`holds`] wherever it applies one, so a search for a rule's name finds it. In the
//! daemon the answer is the constant `true`. The simulator's tests take one rule away at a time,
//! to show that it is needed and that the checkers would notice.

/// A rule of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// What an epoch wrote past its end is void, and those positions are never used again.
    VoidPastEnd,
    /// A compare-and-swap that changes the write set raises `committed` to the commit point.
    RaiseCommitted,
    /// So does one within seconds, once the commit point stands still.
    RecordIdleCommitPoint,
    /// A member stops counting before the compare-and-swap that drops it, whatever its outcome.
    StopCountingFirst,
    /// A member counts only after the registry has confirmed the compare-and-swap that lists it.
    ListBeforeCounting,
    /// A host joins a write set only if it has answered a recent ping.
    ListOnlyTheLiving,
    /// Caretakers wait before they take a disk whose last three takers have died, and are still absent.
    PassOver,
    /// A host waits before it claims a disk that its driver suspects of its last crashes.
    HoldBack,
    /// A guest's connection fails once the attachment that it was made under has ended.
    Generations,
    /// An attachment's address never serves a later attachment.
    OwnAddresses,
    /// Nobody writes in a guest's absence until the entry no longer has that guest's ticket.
    VoidTicketFirst,
    /// Saved memory is restored on an unshared disk only with its ticket or the operator's word, even if it never had one.
    RestoreNeedsTicket,
    /// A ticket does not outlast a detach, because anybody may write to a detached disk's volume.
    DetachEndsTicket,
    /// A guest does not take its disk merely by arriving at a migration's destination.
    DoubtLateArrival,
    /// That also holds for a guest that libvirt has not brought.
    DoubtGuestByHand,
    /// A device's stop is its source's word only if it has run without a break since before the intent. Otherwise it may be for a save.
    FirstStopOnly,
    /// Only a source that serves the disk when it learns of an intent knows that no copy has been made under it.
    DoubtUnwatchedStop,
    /// It knows that only from a lease that it asked for afterwards. Otherwise a caretaker may have prepared the destination.
    LeaseAfterIntent,
    /// A guest that boots at a migration's destination gets the disk only if the source has no client.
    BootTakesOnlyUnused,
    /// Its reads wait for that too. Otherwise it would go on from data that the source's last client has overwritten.
    BootReadsOnlyOwnDisk,
    /// A source's silence or death does not give the disk to the guest at the destination.
    OnlyOnSourcesWord,
    /// A force at a migration's destination makes a new attachment, unless the guest there has had its source's word.
    ForceIsNoWord,
    /// A write that a migration's source gets after it has refused an arrival keeps the disk from that copy of the guest.
    ShutOutStaleCopy,
    /// Once one disk has followed a guest that libvirt has migrated, its others take no write at the source, and follow too.
    DisksLeaveTogether,
    /// A source that has restarted finds out from the entries which disks have followed a guest.
    RecallHandovers,
    /// Until it has, a migrating guest's writes wait there.
    AwaitFormerHandovers,
    /// A source keeps a disk that a second guest of its own still uses.
    StrandNoGuest,
    /// A read at a migration's destination shows nothing of a write that a restart of the source could repeat.
    ForwardNoFirstTry,
    /// A disk that writes through takes members if the log that it still has lacks a copy.
    RecruitForRepair,
    /// A source ends a migration that libvirt has given up, without waiting for the copy to ask for the disk.
    WatchMigratingGuest,
    /// A record commits only with all its copies, or in the journal.
    CommitWithCopies,
    /// Only committed records are shown to reads or destaged.
    ShowOnlyCommitted,
    /// A mirror makes a record of a draft only if it comes out with the owner's checksums.
    DraftMatchesRecord,
    /// Flash that holds a record still needed is never rewritten.
    KeepNeededRecords,
    /// A holder follows a watermark that a recovery has put back, and stores the records above it again.
    WatermarkGoesBack,
    /// Writes to a segment count as durable in order, because a start identifies a segment by its
    /// first record and its label.
    SegmentOrder,
    /// No write touches a physical sector that holds an earlier write's records or ledger frame.
    FreshPhysicalSector,
    /// No record goes to a segment before its label is durable.
    LabelFirst,
    /// The label of a segment for old records says so, and a bad sector there casts no doubt on the log's end.
    LabelOldRecords,
    /// A segment whose first sector has no magic at a start is tested before its next use.
    MendTornHead,
    /// No fill lies in the physical sector that has its segment's end.
    FillsSpareTheEnd,
    /// A start reads through a segment of fills that was left open, so that its bad sectors are mended before a log comes.
    FindTornFills,
    /// An open segment in which nothing is needed gets its label again before its next record.
    LabelAgain,
    /// A segment that could not be read at a start is not taken for an empty one.
    UnreadIsNotEmpty,
    /// A segment whose bad sectors may hide a record is not rewritten while a write set names an
    /// earlier run of its host.
    KeepUnreadSegments,
    /// On flash whose segments have all been marked, one that has been erased counts as unreadable.
    ErasedIsNotEmpty,
    /// A read needs a lease that was asked for after it arrived.
    ReadLease,
    /// Data that was read from the array is not cached if a write to its range has come meanwhile.
    FillBehindWrites,
    /// A restart keeps clean data only if its flash has the token that the entry has.
    SameToken,
    /// An epoch in which a guest can write ends that token.
    GuestEndsToken,
    /// So does the end of the attachment, after which anything may change the volume.
    DetachEndsToken,
    /// A saved cache is not restored where the new epoch has changed the index.
    RestoreUnderWrites,
    /// Acknowledgements and answers count only for the listed incarnation.
    Incarnations,
    /// A sealed holder refuses older epochs.
    Seal,
    /// A takeover goes on only when no acknowledged record can be out of sight.
    Quorum,
    /// A holder whose device has failed counts as silent in a takeover, never as lost or empty.
    FailedFlashIsSilent,
    /// A holder acknowledges no record on the strength of a drive that is worse than its health says.
    CountOnlyWorkingDrives,
    /// An owner repairs the records that a holder has only on a suspect drive.
    SuspectDriveIsNoCopy,
    /// A holder stays in the entry while a drive of it that is out of reach may have needed records.
    KeepPartialHolder,
    /// A read waits, and does not fail, while such a drive may have its data.
    WaitForAbsentDrive,
    /// A member counts as silent in a takeover if a failed drive has records past the end that was found.
    FailedDriveIsSilent,
    /// A member that has restarted counts as silent in a takeover until it has read all of its drives.
    UnreadDriveIsSilent,
    /// No loss is reported or accepted while a drive that may have the records could return.
    AbsentDriveMayReturn,
    /// A holder that has given up a drive counts as harmed in a takeover, and never as whole.
    GivenUpDriveIsLost,
    /// A start gives up a missing drive if every path can be read and all the others have gone back in time.
    GiveUpAfterRollback,
    /// A drive that works is removed only after its needed records have been moved to the others.
    MoveBeforeRemoving,
    /// A record that an earlier run found damaged is no copy until it has been verified.
    RememberDamage,
    /// A takeover that gives up records first reads all that are short of copies, so that one acceptance covers the loss.
    FindAllDamageFirst,
    /// A record counts as moved only once its copy on a drive that stays has been read and verified.
    VerifyOtherCopy,
    /// A drive on which a needed record is damaged is removed only once that has been repaired.
    DamagedIsNotMoved,
    /// A failed or missing drive is removed only once no takeover and no read could need it.
    RepairBeforeRemoving,
    /// A drive is removed or given up only after another has taken a write.
    TestAnotherDriveFirst,
    /// The adopted log reaches every known commit point.
    ReachCommitted,
    /// The adopted tail gets its copies before it is served.
    ProtectTail,
    /// A takeover flushes what its failed destage has left on the volume, before a guest can read that.
    FlushFailedDestage,
    /// A range that a loading index does not know is neither read nor cached from the array.
    UnloadedIsUnknown,
    /// A write-through over such a range logs an invalidation record.
    SupersedeUnloaded,
    /// No sweep starts, and no migration copies the index, until all of it has loaded.
    LoadBeforeWalking,
    /// The adopted log goes into the index under this epoch's writes, zeros and invalidations.
    LoadUnderWrites,
    /// What a migration's source had not sent of its index by the handover has yet to load.
    UnsentIsUnknown,
    /// A write moves ownership only to the destination of a migration that the registry records.
    Intent,
    /// An intent means that the guest may already run at the destination. So the source offers its
    /// attachment to no other guest until the intent has been dropped.
    GuestMayHaveLeft,
    /// A command that finds the entry as it wants it still has the revision move on, so that no swap of
    /// an interrupted command lands after it.
    OvertakeLateSwaps,
    /// No owner begins a change for a command once a later one of its kind has begun.
    LastCommandDecides,
    /// No command moves an attachment or an intent, or stores a checkpoint, once a later one has been counted.
    LastMoveDecides,
    /// A detach is confirmed only once any other host that owned the disk has been sealed.
    SealBeforeDetached,
    /// A detach is confirmed only once some host's ledger has it.
    LedgerBeforeDetached,
    /// A detach of a disk with no open epoch is confirmed only once the superblock has a later epoch.
    DetachMarksVolume,
    /// The first record of a disk whose entry says that it is idle commits only on every member.
    WakeEveryMember,
    /// Whichever host has the log of a disk without an attachment drains it and closes it, unasked.
    DetachedDiskDrains,
    /// A migration's destination hears of every write, write-throughs included.
    FollowWriteThroughs,
    /// Holders free records only below the registry's watermark, unless the owner releases them as spare.
    FreeBelowWatermark,
    /// A copy is spare only if its records have all their copies on other flash that counts.
    ReleaseOnlySpareCopies,
    /// A host's records count as copies only once the registry has told of its fault domain.
    CountOnlyKnownDomains,
    /// A copy is spare only below the entry's commit point. Above it, a takeover takes a missing record for evidence.
    ReleaseBelowCommitPoint,
    /// A spare copy stops counting before its holder is told to release it, whatever the outcome.
    UncountBeforeReleasing,
    /// A late acknowledgement does not make it count again.
    IgnoreReleasedAcks,
    /// A holder releases only what this run has offered, and only if it has not been asked for copies since.
    ReleaseOnlyAsOffered,
    /// A holder offers nothing until its ledger has the entry that lists the remaining copies.
    LedgerBeforeReleasing,
    /// Released records are not kept as a cache, where they would pass for a later repair's copy.
    UnmapReleased,
    /// Array writes lock their range.
    RangeLock,
    /// An owner fences its own failed connection before it writes again.
    FenceOwnConnection,
    /// The array refuses what a lower token sent, even if it was already in flight.
    ArrayEnforcesFence,
    /// An owner ends the iSCSI sessions of former owners, since a LUN can lose its reservation.
    EndSessions,
    /// It writes no data to the LUN until it has ended them at one portal, or the target has refused that.
    EndSessionsFirst,
    /// On LIO, an ending does not count if the session's command window has changed, or its host has seen it hidden.
    DoubtHiddenSession,
    /// On LIO, an owner writes data only through a session whose command window the entry has.
    RecordSessionFirst,
    /// A taker that finds LIO's reservation gone, without a restart, marks the last session as hidden before it fences.
    DoubtLostFence,
    /// On Ceph, the fence stops naming a client only once that is blocklisted, or has let go itself.
    BlocklistHolder,
    /// A Ceph client lets go only if none of its writes can still land.
    LetGoOnlyWhenQuiet,
    /// A Ceph client has the newest OSD map before it uses an image, and so has each OSD that serves it.
    FetchLatestMap,
    /// On Ceph, the fence stops naming a blocklisted client only once every OSD of the image refuses that.
    SpreadBan,
    /// On Ceph, a client looks at the fence before a durable write, and before it reports a success.
    ConfirmFence,
    /// The watermark passes only what the array has flushed.
    FlushBeforeWatermark,
    /// A write or flush that fails puts in doubt every write that is on its way, or not yet flushed.
    FailureDoubtsOthers,
    /// A flush or a durable write counts only once the writes beside it have been answered.
    HearOtherWrites,
    /// No frame follows one that an earlier claim wrote, until this claim has written that again.
    RewriteInheritedFrame,
    /// A write-through over a logged record is acknowledged only after an invalidation record
    /// commits.
    Supersede,
    /// A write-through that meets a bad sector is logged, whatever its disk's policy.
    LogFailedWrite,
    /// When a claim ends in the middle of a large write, the next one does not repeat the parts
    /// that had committed.
    KeepFinishedParts,
    /// Such a write fails if an epoch opens with a loss, since those parts may be among what is lost.
    FailWritesAcrossLoss,
    /// A write fails if, by the time of its last part, a record on its range since its first is known to be lost.
    FailWritesWithLostParts,
    /// A range with such an unfinished write is not read until the write has been completed.
    RepeatBeforeReads,
    /// A drain's sweep skips nothing.
    DrainSkipsNothing,
    /// A write that is aimed backwards starts at or after the end of its pass's last write.
    AimPastLastWrite,
    /// Data is logged again only while no uncommitted record is on its range.
    RelogOnlyLatest,
    /// A sweep is complete only when what it has logged again has committed.
    CommitRelogsFirst,
    /// The compare-and-swap that raises the watermark raises `committed` past what was logged again.
    RecordRelogs,
    /// Data is logged again at most three times, and not beyond an age.
    BoundRelogs,
    /// A drain, a checkpoint's pass and a takeover write all their data, and log none of it again.
    RelogOnlyInShortSweeps,
    /// A sweep that must leave some blocks due still frees the log before the oldest of them.
    SweepUpToPinned,
    /// A filling journal takes one copy of each unwritable block, and no more until the watermark has passed the originals.
    CopyOncePerRound,
    /// Those copies do not use up the room that the journal gives out to overwrites.
    CopiesAreNotPaced,
    /// No host acts on an entry whose numbers are impossible, or stores one.
    SoundEntries,
    /// A host acts on no entry that is behind one that it has acted on, and halts the registry.
    DetectRollback,
    /// A host takes records of an epoch only once its ledger shows that epoch open. For the owner,
    /// the superblock will do.
    LedgerBeforeAcknowledging,
    /// A disk is claimed for the first time only once some ledger has it.
    LedgerBeforeFirstClaim,
    /// An owner that lists no mirror has a partner record the disk's entry.
    TwoLedgers,
    /// Nothing is acknowledged on the array's word before the entry is durable outside the registry.
    SuperblockBeforeWriteThrough,
    /// An epoch serves only once it has fenced the volume, has checked the superblock, and has written
    /// its entry there or had that write refused.
    SuperblockBeforeServing,
    /// If that write is refused, the epoch serves only once every host that the superblock names has its
    /// opening in its ledger.
    TellEveryWitness,
    /// An owner does not forget a witness because it cannot read the place that names it.
    KeepUnseenWitnesses,
    /// A slot lists the versions that it may be hiding, and the next owner tells their witnesses too.
    ListHiddenVersions,
    /// So does the version's sector.
    ListInVersionSector,
    /// A slot that is torn while sectors are bad may hide any version, so no witnesses stand in for the superblock.
    DoubtTornSlot,
    /// A witness that is in service stays a holder, so that its ledger keeps the disk.
    WitnessesStayHolders,
    /// A takeover goes on only once one of the hosts that the superblock names has answered.
    HearAWitness,
    /// A new member, or the owner's returning flash, counts only once the superblock has an entry that lists
    /// it, or every host that the superblock names has recorded one.
    NameBeforeCounting,
    /// An entry counts as written to the superblock once two of its three places have its version.
    WriteTwoPlaces,
    /// A claim uses its volume only once it has read two of those three places.
    ReadTwoPlaces,
    /// Another run's opening of the same epoch is another history.
    OneOpeningOfAnEpoch,
    /// An entry of a later era is no later than one that has a higher epoch or generation.
    EpochsOrderEras,
    /// An epoch is closed or handed over only once a login has checked it against the superblock.
    CheckBeforeClosing,
    /// An entry remembers the openings that had no word from the old owner or the superblock, or that the
    /// superblock refused. So two histories that parted at one can be told apart, even after further epochs.
    RememberUnheardOwners,
    /// A handover's opening is among those, if the first login after it cannot read the whole superblock.
    NoteUncheckedHandover,
    /// After a recovery has given up one of two histories, its records count for nothing, and the log is
    /// destaged before an epoch opens.
    IgnoreOtherHistory,
    /// Once a host is given up, one ledger that names no other host does not say which cluster an empty registry has lost.
    DoubtLoneLedger,
    /// Nor does it guess that an empty registry held a cluster whose ledgers were kept under another certificate authority.
    DoubtOtherAuthority,
    /// A takeover that has not heard the owner skips more than any flash holds.
    SkipPastSilentMirror,
    /// After a recovery, the log also skips what the takeovers that only the fence shows may have skipped.
    SkipPastForgottenOpenings,
    /// On a new connection to the registry, an owner changes its write set only once the present
    /// members or the array have given it a lease.
    LeaseBeforeListing,
    /// On a new connection to the registry, a host reads an entry before it swaps it.
    ReadBeforeSwapping,
    /// A takeover stops if the journal's superblock is ahead of its entry.
    CheckSuperblock,
    /// A volume whose stamp is lower than the entry's is neither read nor written.
    CheckStamp,
    /// The watermark passes only what a stamp covers.
    StampBeforeWatermark,
    /// After a broken session, all that was destaged since the last stamp is dirty again.
    RepeatUnstampedDestage,
    /// A migration's source tells its destination that data is clean only once a stamp covers it.
    HandOverOnlyStamped,
    /// A read of the array waits for a read of the stamp, which may be up to a second older.
    StampBeforeMiss,
    /// A write is answered on the array's word only once a counter has been raised on the volume, and then
    /// in the owner's ledger.
    CountBeforeAnswering,
    /// While the array takes neither a stamp nor the counter, nothing is freed or answered on its word.
    MarkOrWait,
    /// A login waits while damage hides the last stamp or counter that the volume is known to have had.
    SeeTheMark,
    /// A new claim asks the last owner for that counter.
    AskLastOwnerForCounter,
    /// Another host knows the counter before the write is answered.
    TellAPeerTheCounter,
    /// On a LUN, a write-through's range is listed on the volume first. The next owner rewrites a listed
    /// range before it is read.
    ListBeforeWritingThrough,
    /// A claim that the array refuses, while it is the newest, is not followed by a higher one.
    NeverClimbFence,
    /// While a checkpoint is held, destage writes only the checkpoint's image.
    DestageOnlyTheImage,
    /// A pass of destage ends when a checkpoint is made or ends, and moves no watermark.
    EndPassAtCheckpoint,
    /// A write-through waits until the entry says that the checkpoint is broken.
    BreakBeforeWritingPast,
    /// The superblock says so too, before anything newer than the checkpoint reaches the volume.
    SuperblockBeforeWritingPast,
    /// If an earlier epoch's superblock has a checkpoint on the volume, a claim changes no data in place until it has
    /// written a slot or the counter.
    WithdrawOldCheckpoint,
    /// A read of a checkpoint counts only if the checkpoint is still held when it ends.
    CheckAfterReadingImage,
    /// The volume's map of written chunks is brought up to date before each stamp.
    MapBeforeStamp,
    /// A checkpoint is stored only once a stamp covers the whole of the map that it ends.
    MapBeforeCheckpoint,
    /// No map is written over the end of the journal's ring until the superblock says that the ring is short.
    SuperblockBeforeMaps,
    /// An owner marks as written what its log had after the checkpoint, before it destages that.
    MarkInheritedLog,
    /// A write-through waits until the volume's map has its chunks.
    MapBeforeWriteThrough,
    /// A map is dropped to make room only once the map before it has its marks.
    FoldBeforeEvicting,
    /// A command that begins a checkpoint is given none that another has begun.
    OneRunPerCheckpoint,
    /// Once the instant of several disks' checkpoints has come, each fixes its image before it takes a write.
    FixImageBeforeNextWrite,
    /// Before the journal moves, every record that it holds has its copies on flash, or is destaged.
    EmptyJournalFirst,
    /// The journal's old place is zeroed before a guest can read it.
    ZeroOldJournal,
    /// The superblock is at its new place, with a stamp, before the entry points there.
    StampNewSuperblock,
    /// A resize's zeros get a stamp in their own session, and the swap that relies on them records it.
    StampZeros,
    /// A recovery opens no disk whose journal may have moved since its newest entry.
    DoubtMovedJournal,
    /// A host that finds no sure record of a fence on its volume reads the entry again before it fences.
    ConfirmFirstFence,
}

#[cfg(feature = "sabotage")]
thread_local!(static WAIVED: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) });

#[cfg(feature = "sabotage")]
thread_local!(static ALSO_WAIVED: std::cell::Cell<&'static [Rule]> = const { std::cell::Cell::new(&[]) });

/// Lets second histories begin on this thread, as they can under release 0.3.0, whatever [`waive`] does. The
/// defences that find two histories and keep them apart can be tested only like this.
#[cfg(feature = "sabotage")]
pub fn allow_second_histories() {
    use Rule::*;
    also_waive(&[
        NameBeforeCounting,
        TellEveryWitness,
        HearAWitness,
        WriteTwoPlaces,
        ReadTwoPlaces,
        SeeTheMark,
    ]);
}

/// Takes these rules away too, whatever [`waive`] does, so that a story can test the defence behind them.
#[cfg(feature = "sabotage")]
pub fn also_waive(rules: &'static [Rule]) {
    ALSO_WAIVED.set(rules);
}

/// Takes a rule away from every host on this thread, or gives it back.
#[cfg(feature = "sabotage")]
pub fn waive(rule: Option<Rule>) {
    WAIVED.set(rule);
}

/// Whether a rule is in force.
#[cfg(feature = "sabotage")]
pub fn holds(rule: Rule) -> bool {
    WAIVED.get() != Some(rule) && !ALSO_WAIVED.get().contains(&rule)
}

/// Whether a rule is in force.
#[cfg(not(feature = "sabotage"))]
pub const fn holds(_: Rule) -> bool {
    true
}
