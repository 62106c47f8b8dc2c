//! The images that a clone reads through, and which of an image's bytes may hold data. All of these calls block.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_int, c_void};
use std::ops::Range;
use std::ptr::{null, null_mut};
use std::sync::Mutex;

use super::client::{Image, PoolName, short_string};
use super::copies::ObjectSets;
use super::fault::Fault;
use super::full::WhenFull;
use super::library::{ImageInfo, ParentImage, ParentSnapshot};

/// The snapshot that an image is a clone of.
pub(super) struct Parent {
    pub pool: PoolName,
    pub id: CString,
    pub snapshot: u64,
}

impl Image {
    pub(super) fn parent(&self) -> Result<Parent, Fault> {
        let api = self.client.api;
        // SAFETY: all zeros is a valid value of both. On success librbd has filled them in with terminated
        // strings, which are freed once.
        unsafe {
            let (mut image, mut snapshot): (ParentImage, ParentSnapshot) = std::mem::zeroed();
            let code = (api.rbd_get_parent)(self.handle, &mut image, &mut snapshot);
            Fault::check("look for the image's parent", code)?;
            let [namespace, id] = [image.namespace, image.id].map(|it| CStr::from_ptr(it).into());
            let parent = Parent { pool: (image.pool_id, namespace), id, snapshot: snapshot.id };
            (api.rbd_linked_image_spec_cleanup)(&mut image);
            (api.rbd_snap_spec_cleanup)(&mut snapshot);
            Ok(parent)
        }
    }

    pub(super) fn object_sets(&self) -> Result<ObjectSets, Fault> {
        let (api, mut objects, mut unit_bytes) = (self.client.api, 0, 0);
        // SAFETY: the handle is live, and all zeros is a valid value of a struct that has this size.
        let info = unsafe {
            let mut info: ImageInfo = std::mem::zeroed();
            let what = "read the image's layout";
            Fault::check(what, (api.rbd_stat)(self.handle, &mut info, size_of_val(&info)))?;
            Fault::check(what, (api.rbd_get_stripe_count)(self.handle, &mut objects))?;
            Fault::check(what, (api.rbd_get_stripe_unit)(self.handle, &mut unit_bytes))?;
            info
        };
        // SAFETY: the handle is live, and the buffer has that size.
        let fill = |into, len| unsafe { (api.rbd_get_block_name_prefix)(self.handle, into, len) };
        let pool = *self.pool_ids().last().expect("it is in a pool");
        let objects = objects.max(1);
        Ok(ObjectSets {
            bytes: info.object_bytes * objects,
            objects,
            unit_bytes: if objects > 1 { unit_bytes } else { info.object_bytes },
            prefix: short_string("read the names of the image's objects", fill)?,
            pool: (pool, self.client.namespace()?),
        })
    }

    /// Opens a parent for reading, as it is now.
    pub(super) fn open_parent(&self, parent: &Parent) -> Result<Self, Fault> {
        let (client, api, mut handle) = (self.client.clone(), self.client.api, null_mut());
        let pool = client.other_pool(&parent.pool)?;
        // SAFETY: the handle is live, and it copies the name.
        Fault::check("open the image's parent", unsafe {
            (api.rbd_open_by_id_read_only)(pool, parent.id.as_ptr(), &mut handle, null())
        })?;
        let mut image = Self::new(client, handle, WhenFull::Fails);
        image.is_read_only = true;
        // SAFETY: the handle is live.
        let code = unsafe { (api.rbd_snap_set_by_id)(image.handle, parent.snapshot) };
        Fault::check("open the parent's snapshot", code).map(|_| image)
    }

    /// Fails if it, or any image that it reads through, is in `rbd migration`.
    pub(super) fn check_not_migrating(&self) -> Result<(), Fault> {
        if self.is_migrating()? {
            return Err(Fault::Migrating);
        }
        if !self.has_parent()? {
            return Ok(());
        }
        self.open_parent(&self.parent()?)?.check_not_migrating().map_err(|fault| match fault {
            Fault::Migrating => Fault::Unusable(
                "it is a clone of an image that is in `rbd migration`, on which librbd can abort its process: \
                 run `rbd migration execute` and `rbd migration commit` on that image first"
                    .into(),
            ),
            other => other,
        })
    }

    /// The parts of a range that it or a parent may have data for.
    ///
    /// librbd can list a clone together with its parents, but then takes any error of a parent for holes. It aborts
    /// the process if it lists the file that a migration imports.
    pub(super) fn allocated(&self, bytes: Range<u64>) -> Result<Vec<Range<u64>>, Fault> {
        if self.is_migrating()? {
            return Ok(vec![bytes]);
        }
        // A flatten moves data from the parent to the clone, so the parent is listed first.
        let shared = bytes.start..bytes.end.min(self.shared_bytes()?);
        let mut found = if shared.is_empty() {
            Vec::new()
        } else {
            self.open_parent(&self.parent()?)?.allocated(shared)?
        };
        found.extend(self.own_data(bytes)?);
        Ok(found)
    }

    /// It asks the OSDs, since an object map may be stale.
    pub(super) fn own_data(&self, bytes: Range<u64>) -> Result<Vec<Range<u64>>, Fault> {
        type Found = Mutex<Vec<Range<u64>>>;
        unsafe extern "C" fn note(offset: u64, len: usize, _: c_int, found: *mut c_void) -> c_int {
            // SAFETY: this is the list below, which outlives the call.
            let found = unsafe { &*found.cast::<Found>() };
            found.lock().map_or(-1, |mut it| {
                it.push(offset..offset + len as u64);
                0
            })
        }
        let (found, iterate) = (Found::default(), self.client.api.rbd_diff_iterate2);
        let (list, len) = ((&raw const found).cast_mut().cast(), bytes.end - bytes.start);
        // SAFETY: the handle is live, and every callback has ended when this returns.
        let code = unsafe { iterate(self.handle, null(), bytes.start, len, 0, 0, note, list) };
        Fault::check("list the image's objects", code)?;
        Ok(found.into_inner().expect("nothing panics under this lock"))
    }
}
