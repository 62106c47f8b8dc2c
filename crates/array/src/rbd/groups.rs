//! Bringing a client's OSD map to every placement group that can hold a part of an image.
//!
//! Each group checks requests against the blocklist in its own map, which may be old, and serves no request
//! until its map is as new as the sender's. A listing is the one request that an ordinary user can aim at a group.
#![allow(unsafe_code)]

use std::collections::HashMap;
use std::ptr::{null, null_mut};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

use super::client::{Client, Image, short_string};
use super::fault::{Fault, unless_missing};
use super::library::{Handle, Listed};
use super::lock;

/// The calls block, and a pool may have thousands of groups.
const THREADS: usize = 16;
/// A listing covers one of this many parts of a pool, so that it ends at once.
const SLICES: usize = 1 << 30;

/// When a client began its last complete visit to each pool's groups. It is held during a visit.
pub(super) type Visits = Mutex<HashMap<i64, Arc<Mutex<Option<Instant>>>>>;

/// Returns when every group of the image's pool, and of its data pool, has this client's map or a later one.
pub(super) fn spread_map(image: &Image) -> Result<(), Fault> {
    let asked_at = Some(Instant::now());
    for id in image.pool_ids() {
        let last = lock(&image.client.visits).entry(id).or_default().clone();
        // A client's map only gets newer, so one visit serves all the images that had asked before it began.
        let (mut last, now) = (lock(&last), Instant::now());
        if *last <= asked_at {
            Pool::open(&image.client, id)?.visit_groups()?;
            *last = Some(now);
        }
    }
    Ok(())
}

/// Fails unless the user may write to each of the image's pools. It changes nothing.
pub(super) fn try_writing(image: &Image) -> Result<(), Fault> {
    image.pool_ids().into_iter().try_for_each(|id| {
        let (pool, none) = (Pool::open(&image.client, id)?, c"tandem_none".as_ptr());
        // SAFETY: the handle is live, and it copies the names.
        let code = unsafe {
            (image.client.api.rados_set_pool_full_try)(pool.handle);
            (image.client.api.rados_rmxattr)(pool.handle, none, none)
        };
        unless_missing(Fault::check("write to its data pool, which `rbd info` names", code))
            .map(drop)
    })
}

struct Pool<'a> {
    client: &'a Client,
    handle: Handle,
}

// SAFETY: any number of threads may use librados's handles at once.
unsafe impl Sync for Pool<'_> {}

impl<'a> Pool<'a> {
    /// In the client's namespace, which may be the only one that it can read.
    fn open(client: &'a Client, id: i64) -> Result<Self, Fault> {
        let (api, mut handle) = (client.api, null_mut());
        let namespace = client.namespace()?;
        // SAFETY: the handles are live, and the name is copied.
        unsafe {
            let code = (api.rados_ioctx_create2)(client.cluster, id, &mut handle);
            Fault::check("open the image's pool", code)?;
            (api.rados_ioctx_set_namespace)(handle, namespace.as_ptr());
        }
        Ok(Self { client, handle })
    }

    /// A group that splits or merges later does so in a later map.
    fn count_groups(&self) -> Result<usize, Fault> {
        // SAFETY: the handle is live, and the buffer has that size.
        let fill = |into, len| unsafe {
            (self.client.api.rados_ioctx_get_pool_name)(self.handle, into, len as u32)
        };
        let name = short_string("read the pool's name", fill)?;
        let json = format!(r#"{{"prefix": "osd pool get", "pool": {name:?}, "var": "pg_num"}}"#);
        let said = self.client.ask_monitors("count the pool's placement groups", &json)?;
        let count = said.strip_prefix("pg_num:").and_then(|it| it.trim().parse().ok());
        count.ok_or_else(|| Fault::Unusable(format!("Ceph gives its pool's pg_num as {said:?}")))
    }

    /// In the order of listing, each group has one or two of as many equal parts as the next power of two.
    fn visit_groups(&self) -> Result<(), Fault> {
        let parts = self.count_groups()?.next_power_of_two();
        let visit_from = |first| {
            (first..parts).step_by(THREADS).try_for_each(|part| self.list(part * (SLICES / parts)))
        };
        thread::scope(|scope| {
            let start =
                |first| thread::Builder::new().spawn_scoped(scope, move || visit_from(first));
            let threads: Vec<_> = (0..THREADS.min(parts)).map(start).collect();
            threads.into_iter().try_for_each(|thread| {
                let thread =
                    thread.map_err(|it| Fault::Unusable(format!("cannot start a thread: {it}")))?;
                thread.join().expect("it does not panic")
            })
        })
    }

    fn list(&self, slice: usize) -> Result<(), Fault> {
        let (api, pool, mut item) = (self.client.api, self.handle, Listed::default());
        // SAFETY: the calls fill in cursors that exist, and at most one item. Each is freed once.
        let code = unsafe {
            let [begin, mut from, mut to, mut next] =
                [(); 4].map(|()| (api.rados_object_list_begin)(pool));
            let end = (api.rados_object_list_end)(pool);
            (api.rados_object_list_slice)(pool, begin, end, slice, SLICES, &mut from, &mut to);
            let code = (api.rados_object_list)(pool, from, to, 1, null(), 0, &mut item, &mut next);
            (api.rados_object_list_free)(1, &mut item);
            for cursor in [begin, end, from, to, next] {
                (api.rados_object_list_cursor_free)(pool, cursor);
            }
            code
        };
        Fault::check("tell the OSDs of the last owner's ban", code).map(drop)
    }
}

impl Drop for Pool<'_> {
    fn drop(&mut self) {
        // SAFETY: the handle is live, and no request uses it.
        unsafe { (self.client.api.rados_ioctx_destroy)(self.handle) };
    }
}
