//! The owner's role. One pass commits, takes every small request, closes one batch and delivers
//! reads. A pass that had nothing small to do takes one piece of a large request.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rangemap::RangeMap;
use slab::Slab;

use crate::buffer::{Buffer, Pool};
use crate::drive::{Cursor, Drive};
use crate::guest::{Guest, Kind, Request};
use crate::lane::{Lanes, Proof};
use crate::link::{BATCH_BYTES, OwnersEnd};
use crate::record::{self, BLOCK, EPOCH, MAX_DATA, Meta, SECTOR};
use crate::vhost_user::Arrivals;

const SMALL: usize = tandem_protocol::SMALL_REQUEST_BYTES as usize;
/// A large request gets a step this often, however busy the thread is.
const LARGE_STEP_EVERY: Duration = Duration::from_micros(100);
/// The time between large reads' records at the drive, and how much of them may be in flight.
const READ_GAP: Duration = Duration::from_micros(20);
const READ_WINDOW: usize = 128 << 10;
const EXCERPT_BUFFERS: usize = 512;
/// Destage reads and verifies this much for each of a host's 625 array operations a second.
const DESTAGE_BYTES: usize = 64 << 10;
const DESTAGE_GAP: Duration = Duration::from_micros(1600);
/// What a sector holds until it is written.
static ZEROS: [u8; MAX_DATA] = [0; _];

/// One step of a large write, and how much of them may be uncommitted.
#[derive(Clone, Copy)]
pub struct Pieces {
    bytes: usize,
    window: usize,
}

impl Pieces {
    pub const SMALL: Self = Self { bytes: MAX_DATA / 2, window: MAX_DATA };
    pub const LARGE: Self = Self { bytes: MAX_DATA, window: 2 * MAX_DATA };
}

/// Where a record is on flash, and which bytes of its disk it has.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stored {
    place: u64,
    offset: u64,
    len: usize,
}

#[derive(Default)]
struct Disk {
    guest: Option<Guest>,
    index: RangeMap<u64, Stored>,
    cursor: Cursor,
    position: u64,
    committed: u64,
}

impl Disk {
    fn guest(&mut self) -> &mut Guest {
        self.guest.as_mut().expect("a disk with requests has a guest")
    }
}

struct Active {
    request: Request,
    disk: usize,
    /// Bytes that have been started, and that have been finished.
    started: usize,
    finished: usize,
    proof: Proof,
    is_destage: bool,
}

/// The part of a record that a read needs.
struct Excerpt {
    request: usize,
    record: Stored,
    /// Counted from the start of the record's data.
    wanted: Range<usize>,
    buffer: Buffer,
    /// The flash read that ends it.
    read: u64,
}

pub struct Owner {
    lanes: Lanes,
    pieces: Pieces,
    arrivals: Arrivals,
    disks: Vec<Disk>,
    /// Where the next look at the queues begins, so that a backlog starves no other disk.
    first_disk: usize,
    requests: Slab<Active>,
    /// Records in the order of their logs, each with its batch and its request.
    uncommitted: VecDeque<(u64, usize, Stored)>,
    excerpt_buffers: Pool,
    small_excerpts: VecDeque<Excerpt>,
    large_excerpts: VecDeque<Excerpt>,
    /// Reads that have their data.
    unproved: Vec<usize>,
    /// Large requests take turns, a piece each.
    large_writes: VecDeque<usize>,
    large_reads: VecDeque<usize>,
    large_bytes_writing: usize,
    large_bytes_reading: usize,
    next_large_read: Instant,
    last_large_step: Instant,
    write_is_next: bool,
    next_destage: Instant,
}

impl Owner {
    pub fn new(links: Vec<OwnersEnd>, pieces: Pieces, arrivals: Arrivals, disks: usize) -> Self {
        let now = Instant::now();
        Self {
            lanes: Lanes::new(links),
            pieces,
            arrivals,
            disks: std::iter::repeat_with(Disk::default).take(disks).collect(),
            first_disk: 0,
            requests: Slab::with_capacity(4096),
            uncommitted: VecDeque::new(),
            excerpt_buffers: Pool::new(EXCERPT_BUFFERS, SECTOR + MAX_DATA),
            small_excerpts: VecDeque::new(),
            large_excerpts: VecDeque::new(),
            unproved: Vec::new(),
            large_writes: VecDeque::new(),
            large_reads: VecDeque::new(),
            large_bytes_writing: 0,
            large_bytes_reading: 0,
            next_large_read: now,
            last_large_step: now,
            write_is_next: false,
            next_destage: now,
        }
    }

    /// `worked` says whether the thread has done something else in this pass.
    pub fn pass(&mut self, drive: &mut Drive, now: Instant, mut worked: bool) -> Result<()> {
        worked |= self.commit(drive)?;
        worked |= self.take_requests(drive, now)?;
        self.lanes.flush(drive)?;
        worked |= self.deliver(drive, false, MAX_DATA)?;
        self.answer_proved_reads()?;
        self.fetch_large(drive, now)?;
        if !worked || now >= self.last_large_step + LARGE_STEP_EVERY {
            self.write_is_next ^= true;
            let stepped = self.write_is_next && self.write_piece(drive)?
                || self.deliver(drive, true, self.pieces.bytes / 2)?
                || self.write_piece(drive)?;
            self.last_large_step = if stepped { Instant::now() } else { now };
            if let Ok((disk, guest)) = self.arrivals.try_recv() {
                self.disks[disk].guest = Some(guest);
            }
        }
        Ok(())
    }

    /// Returns whether there were any.
    fn take_requests(&mut self, drive: &mut Drive, now: Instant) -> Result<bool> {
        // A backlog must not keep the pass from its answers for long.
        let mut taken = 0;
        for disk in (self.first_disk..self.disks.len()).chain(0..self.first_disk) {
            while taken < BATCH_BYTES
                && self.lanes.has_room()
                && !self.excerpt_buffers.is_low()
                && let Some(guest) = &mut self.disks[disk].guest
                && let Some(request) = guest.take()?
            {
                self.begin(drive, now, disk, request)?;
                (taken, self.first_disk) = (taken + request.len.clamp(1, SMALL), disk + 1);
            }
        }
        Ok(taken > 0)
    }

    fn begin(&mut self, drive: &mut Drive, now: Instant, disk: usize, it: Request) -> Result<()> {
        if it.kind == Kind::Flush {
            // Whatever has been answered is durable already.
            return self.disks[disk].guest().answer(&it);
        }
        let id = self.admit(disk, it, false);
        if it.kind == Kind::Read {
            self.requests[id].proof = self.lanes.ask_for_proof(disk, now);
        }
        match (it.kind, it.len <= SMALL) {
            (Kind::Read, true) => while self.fetch(drive, id)? {},
            (Kind::Read, false) => self.large_reads.push_back(id),
            (_, true) => drop(self.append(drive, id, SMALL)?),
            (_, false) => self.large_writes.push_back(id),
        }
        if now >= self.next_destage {
            self.next_destage = now + DESTAGE_GAP;
            let mut read = it;
            (read.kind, read.len) = (Kind::Read, DESTAGE_BYTES);
            read.offset = (it.offset / 2).next_multiple_of(DESTAGE_BYTES as u64);
            let id = self.admit(disk, read, true);
            self.large_reads.push_back(id);
        }
        Ok(())
    }

    fn admit(&mut self, disk: usize, request: Request, is_destage: bool) -> usize {
        let proof = Proof::default();
        self.requests.insert(Active { request, disk, started: 0, finished: 0, proof, is_destage })
    }

    /// Counts `len` more bytes of a request as done, and answers a write that is now whole.
    fn finish(&mut self, id: usize, len: usize) -> Result<()> {
        let active = &mut self.requests[id];
        active.finished += len;
        match (active.finished == active.request.len, active.request.kind) {
            (true, Kind::Read) => self.unproved.push(id),
            (true, _) => self.answer(id)?,
            (false, _) => {}
        }
        Ok(())
    }

    fn answer(&mut self, id: usize) -> Result<()> {
        let Active { request, disk, is_destage, .. } = self.requests.remove(id);
        if is_destage { Ok(()) } else { self.disks[disk].guest().answer(&request) }
    }

    // Writing.

    /// Makes a record of up to `most` more bytes of a write, and returns how many. This is the only
    /// copy of the guest's data, and it is summed while it is in the first cache.
    fn append(&mut self, drive: &mut Drive, id: usize, most: usize) -> Result<usize> {
        let Active { request, disk: number, started, .. } = &mut self.requests[id];
        let (disk, len) = (&mut self.disks[*number], most.min(request.len - *started));
        let place = drive.allocate(&mut disk.cursor, SECTOR + len)?;
        let (record, batch) = self.lanes.append(drive, SECTOR + len, place)?;
        disk.guest().copy_from(request, *started, &mut record[SECTOR..])?;
        let offset = request.offset + *started as u64;
        let Disk { position, committed, .. } = *disk;
        let meta = Meta {
            disk: *number as u64,
            epoch: EPOCH,
            position,
            committed,
            offset,
            len: len as u64,
        };
        record::finish(record, meta);
        disk.position += 1;
        *started += len;
        self.uncommitted.push_back((batch, id, Stored { place, offset, len }));
        Ok(len)
    }

    /// Starts one piece of a large write, if the window has room.
    fn write_piece(&mut self, drive: &mut Drive) -> Result<bool> {
        let has_room = self.large_bytes_writing < self.pieces.window && self.lanes.has_room();
        let Some(id) = self.large_writes.pop_front_if(|_| has_room) else { return Ok(false) };
        self.large_bytes_writing += self.append(drive, id, self.pieces.bytes)?;
        if self.requests[id].started < self.requests[id].request.len {
            self.large_writes.push_back(id);
        }
        self.lanes.flush(drive).map(|()| true)
    }

    /// Returns whether any record was durable. It answers first, since no read is taken before the
    /// index has the record.
    fn commit(&mut self, drive: &Drive) -> Result<bool> {
        let (durable, before) = (self.lanes.count_durable(drive), self.uncommitted.len());
        while let Some((_, id, record)) = self.uncommitted.pop_front_if(|it| it.0 < durable) {
            let Active { disk, request, .. } = self.requests[id];
            self.finish(id, record.len)?;
            self.disks[disk].index.insert(record.offset..record.offset + record.len as u64, record);
            self.disks[disk].committed += 1;
            self.large_bytes_writing -= if request.len > SMALL { record.len } else { 0 };
        }
        Ok(self.uncommitted.len() < before)
    }

    // Reading.

    /// Starts a read's next excerpt, or fills its next hole. Returns whether it has more after that.
    fn fetch(&mut self, drive: &mut Drive, id: usize) -> Result<bool> {
        let Active { request, disk, started, is_destage, .. } = self.requests[id];
        let rest = request.offset + started as u64..request.offset + request.len as u64;
        let disk = &mut self.disks[disk];
        let next = disk.index.overlapping(&rest).next().map(|(it, record)| (it.clone(), *record));
        let len = match next {
            Some((extent, record)) if extent.start <= rest.start => {
                let within = |offset| (offset - record.offset) as usize;
                let wanted = within(rest.start)..within(extent.end.min(rest.end));
                self.start_excerpt(drive, id, record, wanted.clone())?;
                wanted.len()
            }
            _ => {
                let hole = next.map_or(rest.end, |(extent, _)| extent.start) - rest.start;
                let zeros = &ZEROS[..ZEROS.len().min(hole as usize)];
                if !is_destage {
                    disk.guest().copy_to(&request, started, zeros)?;
                }
                self.finish(id, zeros.len())?;
                zeros.len()
            }
        };
        self.requests[id].started += len;
        Ok(started + len < request.len)
    }

    /// Fetches the header and the blocks that are needed: by one operation if they are near.
    fn start_excerpt(
        &mut self,
        drive: &mut Drive,
        request: usize,
        record: Stored,
        wanted: Range<usize>,
    ) -> Result<()> {
        let start = SECTOR + wanted.start / BLOCK * BLOCK;
        let end = SECTOR + wanted.end.next_multiple_of(BLOCK).min(record.len);
        let mut buffer = self.excerpt_buffers.take();
        let read = match start > SECTOR + BLOCK {
            true => drive.read(&mut buffer, &[0..SECTOR, start..end], record.place)?,
            false => drive.read(&mut buffer, std::slice::from_ref(&(0..end)), record.place)?,
        };
        let excerpt = Excerpt { request, record, wanted, buffer, read };
        if self.requests[request].request.len > SMALL {
            self.large_bytes_reading += excerpt.wanted.len();
            self.large_excerpts.push_back(excerpt);
        } else {
            self.small_excerpts.push_back(excerpt);
        }
        Ok(())
    }

    /// Large reads reach the drive spaced out, so that a small write finds at most one ahead of it.
    fn fetch_large(&mut self, drive: &mut Drive, now: Instant) -> Result<()> {
        while self.large_bytes_reading < READ_WINDOW
            && now >= self.next_large_read
            && !self.excerpt_buffers.is_low()
            && let Some(id) = self.large_reads.pop_front()
        {
            let before = self.requests[id].started;
            if self.fetch(drive, id)? {
                self.large_reads.push_back(id);
            }
            let len = self.requests[id].started - before;
            self.next_large_read = now + READ_GAP * len as u32 / MAX_DATA as u32;
        }
        Ok(())
    }

    /// Verifies about `most` bytes of the excerpts that have come, and copies them to their guests.
    /// Returns whether there were any.
    fn deliver(&mut self, drive: &Drive, large: bool, most: usize) -> Result<bool> {
        let mut delivered = 0;
        while delivered < most {
            let queue = if large { &mut self.large_excerpts } else { &mut self.small_excerpts };
            let Some(excerpt) = queue.pop_front_if(|it| it.read <= drive.reads.done) else { break };
            let Excerpt { request: id, record, wanted, mut buffer, .. } = excerpt;
            let Active { request, disk, is_destage, .. } = self.requests[id];
            let blocks = wanted.start / BLOCK..wanted.end.div_ceil(BLOCK);
            let meta = record::verify(buffer.bytes(), blocks)?;
            let is_right = (meta.disk, meta.offset) == (disk as u64, record.offset);
            ensure!(is_right, "the flash returned another record");
            let data = &record::unescape(buffer.bytes_mut())?[wanted.clone()];
            if !is_destage {
                let skip = record.offset + wanted.start as u64 - request.offset;
                self.disks[disk].guest().copy_to(&request, skip as usize, data)?;
            }
            self.excerpt_buffers.give(buffer);
            self.finish(id, wanted.len())?;
            delivered += wanted.len();
        }
        self.large_bytes_reading -= if large { delivered } else { 0 };
        Ok(delivered > 0)
    }

    fn answer_proved_reads(&mut self) -> Result<()> {
        for place in (0..self.unproved.len()).rev() {
            if self.lanes.has(self.requests[self.unproved[place]].proof) {
                let id = self.unproved.swap_remove(place);
                self.answer(id)?;
            }
        }
        Ok(())
    }
}
