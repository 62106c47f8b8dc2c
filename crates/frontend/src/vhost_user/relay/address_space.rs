//! Sharing a process's address space, of 128 TiB, between guests' memories.
//!
//! A VMM can offer terabytes that cost it nothing. The relay maps every region before the daemon
//! hears of it, so what it allows here bounds both processes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use parking_lot::Mutex;

use super::AttachmentId;
use crate::vhost_user::memory::{MAX_MEMORY_BYTES, RESERVE_BYTES};

/// What all attachments share beyond their reserves. The other half has room for 250 reserves.
const POOL_BYTES: u64 = 64 << 40;

/// Each part of an attachment's memory, and the space that all attachments have for that part. So
/// the largest guests cannot take the space of smaller ones. One VMM gets at most three quarters of
/// each, however many disks it has.
const BANDS: [(Range<u64>, u64); 3] = [
    (0..RESERVE_BYTES, 250 * RESERVE_BYTES),
    (RESERVE_BYTES..1 << 40, POOL_BYTES / 2),
    (1 << 40..MAX_MEMORY_BYTES, POOL_BYTES / 2),
];

/// Whose memory it is: an attachment's, and a VMM's if its pid is known.
type Holder = (AttachmentId, Option<i32>);

/// The bytes that each holder has mapped.
#[derive(Debug, Default)]
pub struct AddressSpace(Mutex<BTreeMap<Holder, u64>>);

impl AddressSpace {
    pub fn open(&self, attachment: AttachmentId) -> Share<'_> {
        Share { space: self, holder: (attachment, None), bytes: 0 }
    }
}

/// One connection's part, which it gives back when it is dropped.
#[derive(Debug)]
pub struct Share<'a> {
    space: &'a AddressSpace,
    holder: Holder,
    bytes: u64,
}

impl Share<'_> {
    /// Counts this as a certain VMM's from now on.
    pub fn charge_to(&mut self, pid: Option<i32>) {
        let mapped = &mut self.space.0.lock();
        adjust(mapped, self.holder, self.bytes, 0);
        self.holder.1 = pid;
        adjust(mapped, self.holder, 0, self.bytes);
    }

    /// A connection keeps the most that it has had. QEMU splits a region by removing it and adding
    /// its parts, and a neighbour must not take the space in between.
    pub fn grow_to(&mut self, bytes: u64) -> io::Result<()> {
        self.resize(bytes.max(self.bytes))
    }

    /// Shrinking never fails.
    fn resize(&mut self, bytes: u64) -> io::Result<()> {
        let mapped = &mut self.space.0.lock();
        if bytes > self.bytes {
            self.check_growth(mapped, bytes - self.bytes)?;
        }
        adjust(mapped, self.holder, self.bytes, bytes);
        self.bytes = bytes;
        Ok(())
    }

    fn check_growth(&self, mapped: &BTreeMap<Holder, u64>, more_bytes: u64) -> io::Result<()> {
        let (attachment, pid) = self.holder;
        let fits = |only_pid: Option<i32>, quarters: u64| {
            let mut totals = BTreeMap::from([(attachment, 0)]);
            for (&(attachment, pid), bytes) in mapped {
                if only_pid.is_none() || pid == only_pid {
                    *totals.entry(attachment).or_default() += bytes;
                }
            }
            BANDS.iter().all(|(band, space)| {
                let part = |bytes: u64| bytes.clamp(band.start, band.end) - band.start;
                let more = part(totals[&attachment] + more_bytes) - part(totals[&attachment]);
                let taken: u64 = totals.values().copied().map(part).sum();
                more == 0 || taken + more <= space / 4 * quarters
            })
        };
        let held: u64 = mapped.iter().filter(|(it, _)| it.0 == attachment).map(|it| it.1).sum();
        let refusal = if more_bytes > MAX_MEMORY_BYTES - held {
            "a disk's connections may share at most 4 TiB of memory"
        } else if !fits(None, 4) {
            "this host's guests have shared too much memory with it"
        } else if pid.is_some() && !fits(pid, 3) {
            "this VMM has shared too much memory, over all of its disks"
        } else {
            return Ok(());
        };
        Err(io::Error::other(refusal))
    }
}

fn adjust(mapped: &mut BTreeMap<Holder, u64>, holder: Holder, less: u64, more: u64) {
    match mapped.get(&holder).unwrap_or(&0) - less + more {
        0 => mapped.remove(&holder),
        bytes => mapped.insert(holder, bytes),
    };
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.resize(0).expect("shrinking never fails");
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::DiskId;
    use tandem_protocol::Generation;

    use super::*;

    fn take(space: &AddressSpace, disk: u64, bytes: u64) -> Option<Share<'_>> {
        let mut share = space.open((DiskId(disk), Generation(1)));
        share.resize(bytes).ok().map(|()| share)
    }

    #[test]
    fn an_attachment_has_its_reserve_when_others_have_taken_all_that_they_can() {
        let space = AddressSpace::default();
        let greedy = (1..100).flat_map(|disk| (0..100).map(move |_| disk));
        let hoard: Vec<_> = greedy.filter_map(|disk| take(&space, disk, 64 << 30)).collect();
        assert_eq!(hoard.len() as u64 * (64 << 30), POOL_BYTES + 99 * RESERVE_BYTES);
        assert!(take(&space, 0, RESERVE_BYTES + 1).is_none());
        assert!(take(&space, 0, RESERVE_BYTES).is_some());

        drop(hoard);
        assert!(take(&space, 0, MAX_MEMORY_BYTES).is_some());
    }

    #[test]
    fn one_vmm_with_any_number_of_disks_leaves_room_for_the_largest_guest() {
        let space = AddressSpace::default();
        let take = |pid, disk, bytes| {
            let mut share = space.open((DiskId(disk), Generation(1)));
            share.charge_to(Some(pid));
            share.resize(bytes).ok().map(|()| share)
        };
        let greedy = (1..400).flat_map(|disk| (0..16).map(move |_| disk));
        let _hoard: Vec<_> = greedy.filter_map(|disk| take(1, disk, RESERVE_BYTES)).collect();
        assert!(take(1, 400, RESERVE_BYTES).is_none());
        assert!(take(2, 0, MAX_MEMORY_BYTES).is_some());
    }
}
