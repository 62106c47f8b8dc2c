//! The limits and timeouts that bear on safety, or that depend on one another.
//!
//! Each group ends with assertions of how its values relate, so a change that breaks one does not
//! compile. A constant that only tunes one module stays beside its code, and what an operator may
//! set is in `tuning`.

use std::time::Duration;

use tandem_log::draft::MAX_DRAFT_SECTORS;
use tandem_log::record::MAX_RECORD_SECTORS;
use tandem_log::{SECTOR_BYTES, Seq, frame};

use crate::fullness::Fullness;

pub const MAX_RECORD_BYTES: u64 = MAX_RECORD_SECTORS * SECTOR_BYTES;

/// Durations cannot be added or compared in a constant, so the assertions use this.
const fn ms(duration: Duration) -> u32 {
    duration.as_millis() as u32
}

// Read leases.

/// How long a takeover waits, after sealing and fencing, for an owner that it has not sealed and whose
/// reads may rely on a clock. Version 0.3.0 takes a request to follow a read if its clock shows the same
/// time for both, so this is far longer than the coarsest clock's tick. It is also ten times the timed lease
/// that an owner on 0.4.0 may have.
pub const LEASE_WAIT: Duration = Duration::from_millis(500);

// A clean shutdown.

/// How long a daemon that is asked to stop first stays, for the takeover of a dead owner's disk.
pub const TAKEOVER_GRACE: Duration = Duration::from_secs(10);
/// How long a daemon gives its disks to close their epochs.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long it writes out its indexes for the next start. Guests wait meanwhile.
pub const CACHE_SAVE_LIMIT: Duration = Duration::from_millis(2500);
/// How long it then waits for the flash to have them.
pub const CACHE_SYNC_LIMIT: Duration = Duration::from_millis(500);
/// How long it tries, beside those, to stamp the last writes on each volume.
pub const LAST_STAMP_LIMIT: Duration = Duration::from_secs(1);
/// How long a detach waits for the superblock to show that it has drained. Without that, `disk add` takes a
/// copy of the volume only with `--accept-loss`.
pub const DRAINED_NOTE_LIMIT: Duration = Duration::from_secs(10);
/// How much older than a miss the last read of the stamp may be, unless `stamp_interval` is longer than 10 s.
pub const STAMP_READ_LASTS: Duration = Duration::from_secs(1);

const _: () = assert!(
    ms(CACHE_SAVE_LIMIT) + ms(CACHE_SYNC_LIMIT) + 2000 <= ms(SHUTDOWN_TIMEOUT),
    "saving the read cache must leave time to close the epochs"
);

// The uncommitted tail of a log.

/// An owner admits no write while this much of its log is uncommitted. That bounds the tail that a
/// takeover must verify and copy before it serves.
pub const COMMIT_WINDOW_BYTES: u64 = 2 << 20;
/// No record ends further than this past the commit point. An epoch starts this far past the end
/// of the one before, so no position is used twice. Entries in etcd rely on it: never lower it.
pub const UNCOMMITTED_LIMIT_SECTORS: u64 = 8192;
/// How far the next epoch skips when nobody knows where the old log ended, after an accepted loss
/// or a recovery of the registry. It is 32 TiB, which is more than any flash holds.
pub const SKIP_AFTER_LOSS_SECTORS: u64 = 1 << 36;
/// The least that a takeover skips if it has not heard the old owner: 256 GiB. Half of all positions are
/// enough for 130,000 such skips.
pub const SHORTEST_SKIP_SECTORS: u64 = 1 << 29;
/// The size of the array journal, which every disk has.
pub const JOURNAL_BYTES: u64 = 64 << 20;
/// A disk's first checkpoint takes one of this many parts of the journal's ring, for maps of written chunks.
/// That holds three maps of 2 TiB in chunks of 64 KiB.
pub const RING_PARTS: u64 = 5;
/// The end of the journal is its superblock, and the rest is the ring. The superblock has two slots,
/// each with room for an entry that has every host as a holder and several hundred voids.
pub const JOURNAL_SUPERBLOCK_BYTES: u64 = 64 << 10;

const _: () = {
    // The record that fills the window may reach past it.
    let longest_tail = COMMIT_WINDOW_BYTES + MAX_RECORD_BYTES;
    assert!(
        longest_tail <= UNCOMMITTED_LIMIT_SECTORS * SECTOR_BYTES,
        "the void after an epoch must cover every position that its owner may have used"
    );
    // At worst each record is one sector long, and has a frame of its own.
    let framed_tail = longest_tail / SECTOR_BYTES * (SECTOR_BYTES + frame::HEADER_BYTES);
    assert!(
        framed_tail
            <= (JOURNAL_BYTES - JOURNAL_SUPERBLOCK_BYTES) / RING_PARTS * (RING_PARTS - 1) / 4,
        "writes count on the journal until it is a quarter full, and an owner may fill half"
    );
    assert!(
        frame::HEADER_BYTES + MAX_RECORD_BYTES <= frame::MAX_BYTES,
        "a record that fits in no frame could never commit in the journal"
    );
    assert!(
        SKIP_AFTER_LOSS_SECTORS > UNCOMMITTED_LIMIT_SECTORS
            && Seq::FIRST_FILL.0 / SKIP_AFTER_LOSS_SECTORS >= 1000,
        "a loss must skip further than a clean close, and leave positions for many more losses"
    );
};

// Growing a disk.

/// Moving the journal skips this many epochs. A registry that is restored may have the old size, and
/// claims on that entry must not reach the new fence, even if many fail before they meet the array.
/// A recovery also knows from such a fence that the disk may have grown.
pub const EPOCHS_SKIPPED_BY_GROWTH: u64 = 64;
/// How long a change of size, copies or policy may keep a guest waiting before it is given up.
pub const CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

// Drafts of large writes. A draft that is dropped too soon costs a resend, and never data.

/// An owner has at most this much in drafts, and more in proportion to a long round trip.
pub const STAGING_WINDOW_BYTES: u64 = 1 << 20;
/// All of a shard's disks together have this much in drafts on their way.
pub const SHARD_STAGING_WINDOW_BYTES: u64 = STAGING_WINDOW_BYTES;
/// What a disk may have on its way whatever its neighbours have. On a flooded link it gets this much
/// in each round trip, so a reserve of one draft would give less to a disk whose writes are shorter.
pub const STAGING_RESERVE_BYTES: u64 = MAX_DRAFT_SECTORS * SECTOR_BYTES;
/// A mirror keeps at most this much of one disk's drafts.
pub const MAX_DRAFT_BYTES_KEPT: u64 = 4 << 20;
/// An owner sends a draft's records whole if they are numbered this long after it was confirmed.
pub const DRAFT_TRUSTED_FOR: Duration = Duration::from_secs(1);
/// A mirror drops a draft that has not been numbered after this long.
pub const DRAFT_KEPT_FOR: Duration = Duration::from_secs(2);

const _: () = {
    assert!(MAX_DRAFT_BYTES_KEPT >= 2 * STAGING_WINDOW_BYTES + COMMIT_WINDOW_BYTES);
    assert!(ms(DRAFT_KEPT_FOR) >= 2 * ms(DRAFT_TRUSTED_FOR), "a numbering takes time to arrive");
};

// The size of a host.

/// A host that has this many disks attached or on their way takes another only by force. systemd can keep
/// no more disks' sockets through a restart.
pub const MOST_DISKS_ON_HOST: usize = 1100;

// The sizes of requests and messages.

/// The most data in one of a guest's reads or writes.
pub const MAX_REQUEST_BYTES: u64 = 32 << 20;
/// The most data in one read or write at the array, and in a read that a migration forwards.
pub const MAX_ARRAY_BYTES: u64 = 1 << 20;
/// No encoded message is longer. A peer that announces a longer one is disconnected.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// How much data a host may have asked of one peer, or sent to it, without an answer. A deeper
/// queue would fill a slow link until every answer came too late.
pub const CALL_WINDOW_BYTES: u64 = 1 << 20;
/// The most that a holder reads from its flash for one request.
pub const MAX_FETCH_BYTES: u64 = 256 << 10;
/// How much repair asks for at a time.
pub const COPY_CHUNK_SECTORS: u64 = MAX_FETCH_BYTES / SECTOR_BYTES;
/// How much of its tail a takeover fetches, and sends on, at a time.
pub const TAIL_CHUNK_SECTORS: u64 = 4 * MAX_RECORD_SECTORS;
/// A migration's destination cuts the reads that it forwards into parts of this size.
pub const FORWARDED_READ_SECTORS: u64 = 512;
/// The most runs in one page of an inventory. It bounds the message, and the pause to make it.
pub const MAX_INVENTORY_RUNS: usize = 4096;
/// A holder adds no further segment's summary to an outline that is this long.
pub const OUTLINE_BYTES: u64 = 256 << 10;
/// The most pieces of the index in one message to a migration's destination, for the same reasons.
pub const PIECES_PER_STEP: usize = 1024;

const _: () = {
    assert!(
        MAX_FETCH_BYTES >= MAX_RECORD_BYTES
            && COPY_CHUNK_SECTORS >= MAX_RECORD_SECTORS
            && TAIL_CHUNK_SECTORS >= MAX_RECORD_SECTORS,
        "only whole records are sent, so a shorter request would make no progress"
    );
    assert!(
        FORWARDED_READ_SECTORS * SECTOR_BYTES <= MAX_ARRAY_BYTES,
        "a migration's source refuses longer reads"
    );
    // The window could not hold back a request that is larger than itself.
    assert!(COPY_CHUNK_SECTORS * SECTOR_BYTES <= CALL_WINDOW_BYTES);
    assert!(TAIL_CHUNK_SECTORS * SECTOR_BYTES <= CALL_WINDOW_BYTES);
    assert!(FORWARDED_READ_SECTORS * SECTOR_BYTES <= CALL_WINDOW_BYTES);
    assert!(2 * OUTLINE_BYTES <= CALL_WINDOW_BYTES);
    // Half of a message is left for whatever comes with the payload.
    let payload = MAX_MESSAGE_BYTES / 2;
    assert!(MAX_FETCH_BYTES as usize <= payload);
    assert!(MAX_ARRAY_BYTES as usize <= payload);
    // An encoded integer takes at most ten bytes. A run has two. A piece has three, and at worst a
    // patch of its own, which has three more.
    assert!(MAX_INVENTORY_RUNS * 2 * 10 <= payload);
    assert!(PIECES_PER_STEP * 6 * 10 <= payload);
};

// Queues for flash, links and the array. Whoever finds one full waits, or gives up optional work.

/// How much may be at the flash of one disk's small reads, of its background reads, and of all the
/// large reads of a shard.
pub const FLASH_READ_WINDOW_BYTES: u64 = 1 << 20;
/// What even the smallest piece counts for in that window, which so bounds operations too.
pub const SMALLEST_READ_BYTES: u64 = 8 << 10;
/// How much of a shard's fills may be unwritten. Destage's reads queue behind them.
pub const FILL_BACKLOG_BYTES: u64 = 4 << 20;
/// The same for log records, its own and other hosts'. Owners' windows keep them below this, unless
/// the flash is so slow that their records commit without it.
pub const LOG_BACKLOG_BYTES: u64 = 64 << 20;
/// How much a shard's disks may have uncommitted between them. It is a quarter of what a driver
/// queues for a peer, which leaves room for the reserves and for records that are sent again.
pub const SEND_WINDOW_BYTES: u64 = 8 << 20;
/// What a disk may have uncommitted whatever its neighbours have.
pub const SEND_RESERVE_BYTES: u64 = 64 << 10;
/// How many operations of 64 KiB one disk's misses may have at the array. At 4 ms, that is 1 GB a second.
pub const MISS_WINDOW_OPERATIONS: u64 = 64;

const _: () = assert!(
    LOG_BACKLOG_BYTES >= 32 * COMMIT_WINDOW_BYTES,
    "healthy flash must take the whole windows of all the disks that a shard is likely to hold"
);

// Noticing failures. A wrong guess here costs a repair or a wait, and never data.

/// How often a host pings its peers and checks its flash for overdue operations. Deadlines are
/// counted in heartbeats and not in time, so a host that was itself paused blames nobody.
pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// A peer that has missed this many pings in a row is down, and leaves this host's write sets.
pub const MISSED_PINGS_TO_BE_DOWN: u32 = 5;
/// A peer may join a write set only if it has answered a ping that was sent this recently.
pub const PROOF_OF_LIFE_LASTS: Duration = HEARTBEAT.saturating_mul(3);
/// After a restart, `detach` gives a disk's clients this long to connect again. The vhost-user relay
/// tries every 20 ms, and a busy NBD client's first two tries are a second apart.
pub const CLIENTS_RETURN_WITHIN: Duration = Duration::from_secs(3);
/// How long a takeover waits for partners to answer before it opens without mirrors.
pub const PARTNER_GRACE: Duration = Duration::from_millis(300);
/// A host whose registration has expired gets a caretaker only after this much silence as well.
pub const SILENCE_TO_BE_ABSENT: Duration = Duration::from_secs(2);
/// How long a start waits for its flash to be read, before it serves without it. Flash that is read
/// by then spares each disk a change of its write set.
pub const FLASH_READING_GRACE: Duration = Duration::from_millis(400);
/// A flash device that has work, and finishes none of it for this many heartbeats, has hung.
pub const FLASH_SILENT_HEARTBEATS: u32 = 7;
/// The deadline of a single write to flash, from when the driver gives it to the device.
pub const FLASH_OPERATION_HEARTBEATS: u32 = 15;
/// That of a single read. A drive may retry a bad sector for many seconds, and only the read's own
/// error shows that this place is bad, and not the device.
pub const FLASH_READ_HEARTBEATS: u32 = 150;
/// A read that a drive has had for so many heartbeats is raced against another copy.
pub const LATE_READ_HEARTBEATS: u32 = 2;
/// The most standbys that a write set has, whatever the setting.
pub const MAX_STANDBYS: usize = 4;
/// An owner whose flash has failed, three mirrors, and the standbys. Their names must fit in one sector.
pub const MAX_WRITE_SET: usize = 1 + 3 + MAX_STANDBYS;
/// How long an owner waits for a broken connection to be made again before it drops the mirror.
pub const RECONNECT_GRACE: Duration = Duration::from_millis(3);
/// How long writes wait for a new mirror before they go through to the array.
pub const MIRROR_GRACE: Duration = Duration::from_millis(15);
/// An owner reopens its log when a record is this old and the journal has no room for it.
pub const STUCK_AFTER: Duration = Duration::from_secs(2);

const _: () = {
    let (heartbeat, proof) = (ms(HEARTBEAT), ms(PROOF_OF_LIFE_LASTS));
    // A failure may come just after a heartbeat, and so is noticed up to one later.
    let peer_down = (MISSED_PINGS_TO_BE_DOWN + 1) * heartbeat;
    let flash_hung = (FLASH_SILENT_HEARTBEATS + 1) * heartbeat;
    assert!(proof > 2 * heartbeat, "one lost ping must not disqualify a peer");
    assert!(
        proof < MISSED_PINGS_TO_BE_DOWN * heartbeat,
        "a peer that was dropped as down must not be listed again on its old answers"
    );
    assert!(ms(PARTNER_GRACE) > heartbeat, "a takeover must wait for at least one round of pings");
    assert!(ms(SILENCE_TO_BE_ABSENT) > peer_down, "a host that counts as up needs no caretaker");
    assert!(FLASH_OPERATION_HEARTBEATS > FLASH_SILENT_HEARTBEATS, "a slow device has not hung");
    assert!(FLASH_READ_HEARTBEATS > FLASH_OPERATION_HEARTBEATS, "a bad sector has not hung");
    assert!(ms(MIRROR_GRACE) > ms(RECONNECT_GRACE), "a new mirror needs time to be listed");
    assert!(
        ms(STUCK_AFTER) > peer_down && ms(STUCK_AFTER) > flash_hung,
        "a silent mirror or a hung device must be replaced before the owner gives up its tail"
    );
};

// Requests to holders. Each caller waits for longer than its callee may.

/// A host acts on an entry without having it in its ledger once that write is this late.
pub const LEDGER_WRITE_TIMEOUT: Duration = Duration::from_millis(250);
/// How long a holder keeps a request while it waits to see the request's epoch in the registry.
pub const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);
/// How long an owner waits for one page of a holder's inventory.
pub const INVENTORY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an owner waits for a holder to send or store records.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A holder that is told to copy records starts no new chunk after this long, and reports back.
pub const COPY_SLICE: Duration = Duration::from_millis(200);
/// How long that holder waits for one chunk from the holder that it copies from.
pub const LEND_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the owner waits for the report.
pub const COPY_TIMEOUT: Duration = Duration::from_secs(2);
/// On a slow link, the limits of all requests that move data stretch as far as this.
pub const LONGEST_PATIENCE: Duration = Duration::from_secs(60);

const _: () = assert!(
    ms(CLAIM_TIMEOUT) > ms(LEDGER_WRITE_TIMEOUT),
    "a holder whose flash hangs must still be sealed before it drops the request"
);
const _: () = assert!(
    ms(INVENTORY_TIMEOUT) > ms(CLAIM_TIMEOUT)
        && ms(FETCH_TIMEOUT) > ms(CLAIM_TIMEOUT)
        && ms(COPY_TIMEOUT) > ms(CLAIM_TIMEOUT) + ms(COPY_SLICE) + ms(LEND_TIMEOUT),
    "an owner would give up on a holder that is still within its own deadlines"
);

// Migration. These decide only how soon a stalled handover turns into a takeover.

/// How often a destination that has caught up asks the source for changes to the index.
pub const FOLLOW_INTERVAL: Duration = Duration::from_millis(20);
/// How long the array client stays ready to fence a volume. A destination renews that long before.
pub const PREPARED_VOLUME_LIFETIME: Duration = Duration::from_secs(30);
/// How long a source keeps a request while it waits to see the migration in the registry.
pub const INTENT_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a source waits to learn whether its superblock can be written, before a migration is prepared.
pub const SUPERBLOCK_TRIAL_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a destination waits for the source. If the guest has arrived, it then takes over.
pub const SOURCE_TIMEOUT: Duration = Duration::from_millis(500);
/// For this long after a force has given a host its attachment, a forced attach there counts as a repeat and keeps it.
pub const FORCE_IS_REPEAT_FOR: Duration = Duration::from_secs(300);
/// How long a destination has to finish a handover before the source takes the disk back.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// A source stops collecting changes for a destination that has not asked for this long.
pub const FOLLOWER_TIMEOUT: Duration = Duration::from_secs(10);

const _: () = {
    assert!(
        ms(SOURCE_TIMEOUT) > ms(INTENT_TIMEOUT) + ms(SUPERBLOCK_TRIAL_TIMEOUT),
        "the source may just be waiting for etcd and the array"
    );
    assert!(
        ms(HANDOVER_TIMEOUT) > ms(SOURCE_TIMEOUT),
        "if the handover's answer is lost, the destination must claim the log before the source"
    );
    assert!(
        ms(FOLLOWER_TIMEOUT) > ms(FOLLOW_INTERVAL) + ms(SOURCE_TIMEOUT),
        "a destination that keeps asking must never have to start again"
    );
};

/// For each of the two requests by which a holder gives up spare copies.
pub const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);
/// About how many ranges of the log one of them or its answer names.
pub const MAX_SPARE_RUNS: usize = 4096;

// How full flash or index memory may get, in thousandths.

impl Fullness {
    /// From here sweeps are kept short, so that space comes back within seconds.
    pub const SHORT: Self = Self(550);
    /// From here a disk that is near its fair share gives up its checkpoint, so that destage has
    /// freed some space by the time that its guest would be slowed.
    pub const NEARLY_SLOW: Self = Self(700);
    /// From here disks over their fair share are slowed.
    pub const SLOW: Self = Self(800);
    /// From here a holder takes no copies of records that have enough, as after a migration, or in an
    /// evacuation unless it is [`CROWDED`].
    pub const MOVE: Self = Self(840);
    /// From here owners log no new write.
    pub const STOP: Self = Self(900);
    /// From here a mirror refuses the data of writes that were in flight, and keeps the rest for repair.
    pub const REFUSE: Self = Self(920);
    /// From here a holder refuses repair. The rest is for a takeover's tail.
    pub const REPAIR: Self = Self(950);
    pub const FULL: Self = Self(1000);
}

/// By here the disks over their fair share are down to their own drain rate, and from here every
/// disk's allowance shrinks.
pub const ROOM_ENDS: Fullness = Fullness(850);
/// Guests that have filled the flash this far would take all that destage frees, and their fair shares
/// are shrinking already. So here an evacuation goes on, and they are slowed for it.
pub const CROWDED: std::ops::Range<Fullness> = ROOM_ENDS..Fullness(875);
/// A full mirror is replaced only by a host that is emptier than this. Otherwise, in a fleet that is
/// full all over, every disk would chase the last free space and swamp the registry with changes.
pub const WORTH_REPLACING: Fullness = Fullness(800);

const _: () = {
    let [short, slow, stop] = [Fullness::SHORT.0, Fullness::SLOW.0, Fullness::STOP.0];
    let [repair, full] = [Fullness::REPAIR.0, Fullness::FULL.0];
    assert!(short < slow && slow < stop && repair < full);
    assert!(CROWDED.end.0 < stop, "an evacuation must not end write-back");
    assert!(stop < Fullness::REFUSE.0 && Fullness::REFUSE.0 < repair);
    assert!(slow < Fullness::MOVE.0, "heavy disks must be slowed to make room for an evacuation");
    assert!(Fullness::MOVE.0 < ROOM_ENDS.0, "an evacuation must take no disk's fair share");
    assert!(
        ROOM_ENDS.0 - slow == stop - ROOM_ENDS.0,
        "the throttle's allowances must reach zero exactly where write-back stops"
    );
    assert!(short < Fullness::NEARLY_SLOW.0 && Fullness::NEARLY_SLOW.0 < slow);
    assert!(WORTH_REPLACING.0 <= slow, "a new mirror must not slow its disk from the start");
};
