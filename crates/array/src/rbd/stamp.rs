//! A copy of the volume's stamp that goes back in time with the image.
//!
//! The superblock is in an object of its own, which `rbd snap rollback` leaves as it is. So each stamp is first
//! put in an attribute of the image's first object. That is none of the image's bytes, but a snapshot keeps it
//! and a roll-back restores it. A superblock is then read with no higher stamp than the attribute has.
//!
//! Only a roll-back can lower the attribute. One that is missing is no evidence, since a trim deletes the object.
//! Nor is the object ever made for it: an empty one would hide a clone's parent, and belie the object map.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_int};
use std::ptr::null_mut;

use rustix::io::Errno;
use tandem_log::DiskId;
use tandem_protocol::Stamp;

use super::client::{Client, Image, c_string, short_string};
use super::fault::{Fault, unless_missing};
use super::library::Snapshot;

const ATTRIBUTE: &CStr = c"tandem.stamp";

/// The object that has an image's first bytes.
pub(super) struct FirstObject(CString);

impl FirstObject {
    /// Blocks, and opens the image's data pool.
    pub(super) fn of(image: &Image) -> Result<Self, Fault> {
        let api = image.client.api;
        // SAFETY: the handle is live, and the buffer has that size.
        let (pool, prefix) = unsafe {
            let fill = |into, len| (api.rbd_get_block_name_prefix)(image.handle, into, len);
            ((api.rbd_get_data_pool_id)(image.handle), short_string("name the image's data", fill)?)
        };
        image.client.open_data_pool(pool)?;
        Ok(Self(c_string(&format!("{prefix}.{:016x}", 0))))
    }

    /// The last stamp that the image has had, and whose it was.
    pub(super) async fn stamp(&self, client: &Client) -> Result<Option<(DiskId, Stamp)>, Fault> {
        match client.read_data_attribute(&self.0, ATTRIBUTE).await {
            Err(fault) if fault.is(Errno::NODATA) => Ok(None),
            text => Ok(text?.and_then(|it| serde_json::from_str(&it).ok())),
        }
    }

    /// Leaves the `snapshots`, which must be all that the image has, with the stamp before.
    pub(super) async fn set_stamp(
        &self,
        client: &Client,
        snapshots: Vec<u64>,
        stamp: (DiskId, Stamp),
    ) -> Result<(), Fault> {
        let text = serde_json::to_string(&stamp).expect("a stamp has no maps");
        let set = |snapshots| client.set_data_attribute(&self.0, ATTRIBUTE, &text, snapshots);
        let result = match set(snapshots).await {
            // A full pool has no room for a snapshot's own copy, and must not keep the disk closed.
            Err(fault) if fault.is_no_space() => set(Vec::new()).await,
            result => result,
        };
        unless_missing(result).map(drop)
    }
}

impl Image {
    /// The ids of its snapshots of every kind, newest first.
    pub(super) fn snapshots(&self) -> Result<Vec<u64>, Fault> {
        let (api, mut room): (_, c_int) = (self.client.api, 16);
        loop {
            let mut all = vec![Snapshot { id: 0, size: 0, name: null_mut() }; room as usize];
            // SAFETY: there is room for that many. On success it has filled in some, and marked their end.
            // Otherwise it says how much room it needs.
            unsafe {
                let code = (api.rbd_snap_list)(self.handle, all.as_mut_ptr(), &mut room);
                let count = match Fault::check("list the image's snapshots", code) {
                    Err(fault) if fault.is(Errno::RANGE) => continue,
                    count => count?,
                };
                let mut ids: Vec<_> = all[..count].iter().map(|it| it.id).collect();
                (api.rbd_snap_list_end)(all.as_mut_ptr());
                ids.sort_unstable_by(|a, b| b.cmp(a));
                return Ok(ids);
            }
        }
    }
}
