//! Whatever a VMM sends or withholds costs only its own connection.

use std::os::fd::AsRawFd;

use tempfile::tempdir;
use vhost::{VhostBackend, VhostUserMemoryRegionInfo};

use crate::memory_host::MemoryHost;
use crate::raw_vhost::*;

#[test]
fn a_region_in_which_a_rings_addresses_could_overflow_is_refused() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let file = shared_file(4096);
    for (guest_phys_addr, is_taken) in [(1 << 62, true), (1 << 63, false), (u64::MAX - 8191, false)]
    {
        let (memory_size, mmap_handle) = (4096, file.as_raw_fd());
        let region = VhostUserMemoryRegionInfo {
            guest_phys_addr,
            memory_size,
            mmap_handle,
            ..Default::default()
        };
        assert_eq!(negotiate(&host, "a").set_mem_table(&[region]).is_ok(), is_taken);
    }
}
