//! Sharing a process's address space, of 128 TiB, between guests' memories.
//!
//! A VMM can offer terabytes that cost it nothing. The relay maps every region before the daemon
//! hears of it, so what it allows here bounds both processes.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;

use super::AttachmentId;
use crate::vhost_user::memory::MAX_MEMORY_BYTES;

/// What an attachment's connections may map together, whatever other attachments do.
const RESERVE_BYTES: u64 = 256 << 30;
/// What all attachments share beyond their reserves. The other half has room for 250 reserves.
const POOL_BYTES: u64 = 64 << 40;

/// The bytes that each attachment has mapped.
#[derive(Debug, Default)]
pub struct AddressSpace(Mutex<BTreeMap<AttachmentId, u64>>);

impl AddressSpace {
    pub fn open(&self, attachment: AttachmentId) -> Share<'_> {
        Share { space: self, attachment, bytes: 0 }
    }
}

/// One connection's part, which it gives back when it is dropped.
#[derive(Debug)]
pub struct Share<'a> {
    space: &'a AddressSpace,
    attachment: AttachmentId,
    bytes: u64,
}

impl Share<'_> {
    /// Shrinking never fails.
    pub fn resize(&mut self, bytes: u64) -> io::Result<()> {
        let mut mapped = self.space.0.lock();
        let before = mapped.get(&self.attachment).copied().unwrap_or(0);
        let after = (before - self.bytes).saturating_add(bytes);
        if after > MAX_MEMORY_BYTES {
            return Err(io::Error::other("a disk's connections may share at most 4 TiB of memory"));
        }
        let pooled = |bytes: &u64| bytes.saturating_sub(RESERVE_BYTES);
        if mapped.values().map(pooled).sum::<u64>() - pooled(&before) + pooled(&after) > POOL_BYTES
        {
            return Err(io::Error::other("this host's guests have shared too much memory with it"));
        }
        match after {
            0 => mapped.remove(&self.attachment),
            _ => mapped.insert(self.attachment, after),
        };
        self.bytes = bytes;
        Ok(())
    }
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
}
