//! A safe face on one instance of a Ceph client, and on an image that it has open.
//!
//! These calls block. [`aio`](super::aio) has the ones that do not.
#![allow(unsafe_code)]

use std::collections::HashMap;
use std::convert::Infallible;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::{null, null_mut};
use std::sync::{Arc, Mutex, mpsc};

use rustix::io::Errno;

use super::fault::{Fault, unless_missing};
use super::full::{FullPools, WhenFull};
use super::groups::Visits;
use super::library::{self, Handle, Librbd, Setting, Snapshot, Watcher};
use super::lineage::Lineage;
use super::uri::RbdImage;
use super::{lock, trial};

/// The step of connecting that fails if the pool has been deleted.
pub(super) const OPEN_POOL: &str = "open the pool";

/// What the client runs with, whatever its configuration says.
const SETTINGS: [(&CStr, &CStr); 9] = [
    (c"client_mount_timeout", c"10"),
    (c"rados_mon_op_timeout", c"30"),
    // Longer than any deadline of the host's.
    (c"rados_osd_op_timeout", c"1000"),
    // A throttle would block the thread that all volumes share. The host's windows are the bound.
    (c"objecter_inflight_ops", c"0"),
    (c"objecter_inflight_op_bytes", c"0"),
    // librbd breaks a lock only if its holder came just after `image_lock::take` had looked.
    (c"rbd_blocklist_on_break_lock", c"true"),
    (c"log_to_stderr", c"false"),
    (c"err_to_stderr", c"false"),
    (c"admin_socket", c""),
];

/// The same, for settings that a pool or an image can override, and so are checked.
const IMAGE_SETTINGS: [(&CStr, &CStr); 4] = [
    // A write must be on the OSDs when it completes, and nothing may be written unasked.
    (c"rbd_cache", c"false"),
    (c"rbd_persistent_cache_mode", c"disabled"),
    (c"rbd_clone_copy_on_read", c"false"),
    (c"rbd_non_blocking_aio", c"true"),
];

/// A pool's id, and a namespace in it.
pub(super) type PoolName = (i64, CString);

type Pools = Mutex<HashMap<PoolName, Handle>>;

/// A connection to one pool. The blocklist bans a whole client, with all of its images.
pub(super) struct Client {
    pub api: &'static Librbd,
    pub cluster: Handle,
    /// A full pool fails the requests through this that need space, and serves the rest.
    pub pool: Handle,
    /// The same pool. When it is full, it holds back every change through this, in order.
    waiting_pool: Handle,
    /// The pools of its images' parents.
    other_pools: Pools,
    /// The pools that it copies objects into. Whoever uses one holds the lock, and first sets its snapshots.
    copy_pools: Pools,
    /// Each request has a copy until it ends. librados does not wait for those before it frees the pool.
    pub in_use: Option<mpsc::Sender<Infallible>>,
    unused: Mutex<mpsc::Receiver<Infallible>>,
    /// Held while it prolongs a ban, so that its images do not remove one another's entries.
    pub prolonging: Mutex<()>,
    pub visits: Visits,
    pub full_pools: FullPools,
}

/// Dropping it closes it.
pub(super) struct Image {
    pub client: Arc<Client>,
    pub handle: Handle,
    pub when_full: WhenFull,
    /// It never takes the lock, so no other program can have it write.
    pub is_read_only: bool,
    /// It was opened for writing while in `rbd migration`, and so is only read.
    pub was_migrating: bool,
    /// What its parents were like, if it was opened for writing.
    pub lineage: Lineage,
}

// SAFETY: any number of threads may use librados's handles at once.
unsafe impl Send for Client {}
// SAFETY: the same.
unsafe impl Sync for Client {}
// SAFETY: the same holds for librbd's.
unsafe impl Send for Image {}
// SAFETY: the same.
unsafe impl Sync for Image {}

/// Names are checked when the URI is parsed, and the rest come from C strings.
pub(super) fn c_string(text: &str) -> CString {
    CString::new(text).expect("no name holds a NUL")
}

/// # Safety
///
/// `text` is a terminated string.
unsafe fn to_string(text: *const c_char) -> String {
    // SAFETY: as the caller promises.
    unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned()
}

/// Has `fill` write a short string into a buffer of the size that it is given.
pub(super) fn short_string(
    what: &'static str,
    fill: impl FnOnce(*mut c_char, usize) -> c_int,
) -> Result<String, Fault> {
    let mut buffer = [0u8; 4096];
    Fault::check(what, fill(buffer.as_mut_ptr().cast(), buffer.len() - 1))?;
    Ok(CStr::from_bytes_until_nul(&buffer).unwrap_or_default().to_string_lossy().into_owned())
}

impl Client {
    pub(super) fn connect(uri: &RbdImage) -> Result<Arc<Self>, Fault> {
        trial::check(uri)?;
        Self::connect_untried(uri)
    }

    /// A bad configuration can make this abort the process.
    pub(super) fn connect_untried(uri: &RbdImage) -> Result<Arc<Self>, Fault> {
        let api = library::load().ok_or(Fault::NoLibrary)?;
        let [user, conf] = [&uri.user, &uri.conf].map(|text| text.as_deref().map(c_string));
        let or_null = |text: &Option<CString>| text.as_deref().map_or(null(), CStr::as_ptr);
        let (pool, namespace) = (c_string(&uri.pool), c_string(&uri.namespace));
        let (in_use, unused) = mpsc::channel();
        let (in_use, unused) = (Some(in_use), unused.into());
        let (prolonging, visits, full_pools) = Default::default();
        let mut this = Self {
            api,
            cluster: null_mut(),
            pool: null_mut(),
            waiting_pool: null_mut(),
            other_pools: Mutex::default(),
            copy_pools: Mutex::default(),
            in_use,
            unused,
            prolonging,
            visits,
            full_pools,
        };
        // SAFETY: each call copies its strings, and each handle is used only once it has been made.
        unsafe {
            Fault::check(
                "make a Ceph client",
                (api.rados_create)(&mut this.cluster, or_null(&user)),
            )?;
            Fault::check(
                "read Ceph's configuration",
                (api.rados_conf_read_file)(this.cluster, or_null(&conf)),
            )?;
            for (name, value) in SETTINGS.into_iter().chain(IMAGE_SETTINGS) {
                let code = (api.rados_conf_set)(this.cluster, name.as_ptr(), value.as_ptr());
                Fault::check("configure librbd, which must be of Ceph 16 or later", code)?;
            }
            let connected = Fault::check("log in to Ceph", (api.rados_connect)(this.cluster));
            unless_missing(connected)?.ok_or_else(|| {
                Fault::Unusable("Ceph's configuration leads to no monitor, or to no key for this user that can be read".into())
            })?;
            for handle in [&mut this.pool, &mut this.waiting_pool] {
                let code = (api.rados_ioctx_create)(this.cluster, pool.as_ptr(), handle);
                Fault::check(OPEN_POOL, code)?;
                (api.rados_ioctx_set_namespace)(*handle, namespace.as_ptr());
            }
            (api.rados_set_pool_full_try)(this.pool);
        }
        Ok(Arc::new(this))
    }

    /// A handle that lasts as long as the client. Only its first use may block.
    pub(super) fn other_pool(&self, name: &PoolName) -> Result<Handle, Fault> {
        self.kept_pool(&self.other_pools, name)
    }

    /// Has `start` begin a write through a handle, as one that comes after these snapshots. The newest is first.
    pub(super) fn after_snapshots<T>(
        &self,
        name: &PoolName,
        ids: &[u64],
        start: impl FnOnce(Handle) -> T,
    ) -> Result<T, Fault> {
        let pool = self.kept_pool(&self.copy_pools, name)?;
        let (_alone, newest) = (lock(&self.copy_pools), ids.first().copied().unwrap_or(0));
        let set = self.api.rados_ioctx_selfmanaged_snap_set_write_ctx;
        // SAFETY: the handle is live, no other thread is using it, and it copies the list.
        let code = unsafe { set(pool, newest, ids.as_ptr(), ids.len() as c_int) };
        Fault::check("name the image's snapshots", code).map(|_| start(pool))
    }

    fn kept_pool(&self, pools: &Pools, name @ (id, namespace): &PoolName) -> Result<Handle, Fault> {
        if let Some(handle) = lock(pools).get(name) {
            return Ok(*handle);
        }
        let mut new = null_mut();
        // SAFETY: the cluster's handle is live, and the name is copied. Nothing has used a handle that is destroyed here.
        unsafe {
            let code = (self.api.rados_ioctx_create2)(self.cluster, *id, &mut new);
            Fault::check("open the parent's pool", code)?;
            (self.api.rados_ioctx_set_namespace)(new, namespace.as_ptr());
            let kept = *lock(pools).entry(name.clone()).or_insert(new);
            if kept != new {
                (self.api.rados_ioctx_destroy)(new);
            }
            Ok(kept)
        }
    }

    pub(super) fn namespace(&self) -> Result<CString, Fault> {
        // SAFETY: the handle is live, and the buffer has that size.
        let fill = |into, len| unsafe {
            (self.api.rados_ioctx_get_namespace)(self.pool, into, len as u32)
        };
        Ok(c_string(&short_string("read the namespace", fill)?))
    }

    /// What tells this pool from every other, of any cluster.
    pub(super) fn pool_identity(&self) -> Result<String, Fault> {
        // SAFETY: the handles are live, and the buffer has that size.
        unsafe {
            let fill = |buffer, len| (self.api.rados_cluster_fsid)(self.cluster, buffer, len);
            let cluster = short_string("read the cluster's id", fill)?;
            Ok(format!("{cluster}.{}", (self.api.rados_ioctx_get_id)(self.pool)))
        }
    }

    /// `IP:0/NONCE`, as the blocklist has it.
    pub(super) fn address(&self) -> Result<String, Fault> {
        let mut text = null_mut();
        // SAFETY: on success it has allocated a terminated string.
        let address = unsafe {
            Fault::check(
                "read the client's address",
                (self.api.rados_getaddrs)(self.cluster, &mut text),
            )?;
            let address = to_string(text);
            (self.api.rados_buffer_free)(text);
            address
        };
        // An entry with no nonce would ban the whole machine.
        match address
            .rsplit_once('/')
            .is_some_and(|(_, nonce)| nonce.parse().is_ok_and(|it: u64| it != 0))
        {
            true => Ok(address),
            false => Err(Fault::Unusable(format!(
                "the client's address, {address}, cannot be blocklisted"
            ))),
        }
    }

    /// An entry that exists keeps the expiry that it has.
    pub(super) fn blocklist(&self, address: &str, seconds: u32) -> Result<(), Fault> {
        // SAFETY: the handle is live, and it only reads the string.
        let code = unsafe {
            (self.api.rados_blocklist_add)(self.cluster, c_string(address).as_ptr(), seconds)
        };
        Fault::check("add to the blocklist", code).map(drop)
    }

    pub(super) fn remove_from_blocklist(&self, address: &str) -> Result<(), Fault> {
        let json =
            format!(r#"{{"prefix": "osd blocklist", "blocklistop": "rm", "addr": {address:?}}}"#);
        self.ask_monitors("remove from the blocklist", &json).map(drop)
    }

    /// The year in which a client's entry in the blocklist expires, if it has one.
    pub(super) fn blocklisted_until(&self, address: &str) -> Result<Option<u64>, Fault> {
        let list = self.ask_monitors("read the blocklist", r#"{"prefix": "osd blocklist ls"}"#)?;
        let until = list.lines().find_map(|line| line.strip_prefix(address)?.strip_prefix(' '));
        Ok(until.and_then(|until| until.split('-').next()?.parse().ok()))
    }

    /// Runs a command, and returns its output.
    pub(super) fn ask_monitors(&self, what: &'static str, json: &str) -> Result<String, Fault> {
        let (json, mut output, mut len) = (c_string(json), null_mut(), 0);
        // SAFETY: the handle is live, there is one command, and the status may be left out. An output
        // that is not null has `len` bytes, and is ours to free.
        unsafe {
            let code = (self.api.rados_mon_command)(
                self.cluster,
                &json.as_ptr(),
                1,
                null(),
                0,
                &mut output,
                &mut len,
                null_mut(),
                null_mut(),
            );
            let mut text = String::new();
            if !output.is_null() {
                text += &String::from_utf8_lossy(std::slice::from_raw_parts(output.cast(), len));
                (self.api.rados_buffer_free)(output);
            }
            Fault::check(what, code).map(|_| text)
        }
    }

    pub(super) fn fetch_latest_map(&self) -> Result<(), Fault> {
        // SAFETY: the handle is live.
        let code = unsafe { (self.api.rados_wait_for_latest_osdmap)(self.cluster) };
        Fault::check("get the OSD map", code).map(drop)
    }

    /// Sets attributes if the one with this `name` is `old` or, without that, if the object does not exist.
    /// Returns whether it did.
    pub(super) fn set_attributes_if(
        &self,
        object: &CStr,
        (name, old): (&CStr, Option<&str>),
        new: &[(&CStr, &str)],
    ) -> Result<bool, Fault> {
        let (api, name) = (self.api, name.as_ptr());
        // SAFETY: the operation copies what it is given, and is released once.
        let code = unsafe {
            let op = (api.rados_create_write_op)();
            match old {
                Some(old) => (api.rados_write_op_cmpxattr)(
                    op,
                    name,
                    library::COMPARE_EQUAL,
                    old.as_ptr().cast(),
                    old.len(),
                ),
                None => (api.rados_write_op_create)(op, library::CREATE_EXCLUSIVE, null()),
            }
            for (name, text) in new {
                (api.rados_write_op_setxattr)(op, name.as_ptr(), text.as_ptr().cast(), text.len());
            }
            let code = (api.rados_write_op_operate)(op, self.pool, object.as_ptr(), null_mut(), 0);
            (api.rados_release_write_op)(op);
            code
        };
        match Fault::check("write the fence", code) {
            Err(Fault::Failed(_, Errno::CANCELED | Errno::EXIST | Errno::NOENT)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Gives an object an empty attribute, or takes it away.
    pub(super) fn set_flag(&self, object: &CStr, name: &str, is_set: bool) -> Result<(), Fault> {
        let (object, name) = (object.as_ptr(), c_string(name));
        // SAFETY: the handle is live, and it copies the strings.
        let code = unsafe {
            match is_set {
                true => {
                    (self.api.rados_setxattr)(self.pool, object, name.as_ptr(), c"".as_ptr(), 0)
                }
                false => (self.api.rados_rmxattr)(self.pool, object, name.as_ptr()),
            }
        };
        Fault::check("write an attribute", code).map(drop)
    }

    pub(super) fn exists(&self, object: &CStr) -> Result<bool, Fault> {
        // SAFETY: the handle is live, it copies the name, and both results may be left out.
        let code =
            unsafe { (self.api.rados_stat)(self.pool, object.as_ptr(), null_mut(), null_mut()) };
        Ok(unless_missing(Fault::check("look for an object", code))?.is_some())
    }

    /// Deletes an object, if it exists.
    pub(super) fn remove(&self, object: &CStr) -> Result<(), Fault> {
        // SAFETY: the handle is live, and it copies the name.
        let code = unsafe { (self.api.rados_remove)(self.pool, object.as_ptr()) };
        unless_missing(Fault::check("delete an object", code)).map(drop)
    }

    /// An object that does not exist has none.
    pub(super) fn attribute_names(&self, object: &CStr) -> Result<Vec<String>, Fault> {
        let (api, mut iterator, mut all) = (self.api, null_mut(), Vec::new());
        // SAFETY: the iterator's strings last until its next step.
        unsafe {
            let code = (api.rados_getxattrs)(self.pool, object.as_ptr(), &mut iterator);
            if unless_missing(Fault::check("read an object's attributes", code))?.is_none() {
                return Ok(all);
            }
            let (mut name, mut value, mut len) = (null(), null(), 0);
            let code = loop {
                match (api.rados_getxattrs_next)(iterator, &mut name, &mut value, &mut len) {
                    0 if !name.is_null() => all.push(to_string(name)),
                    code => break code,
                }
            };
            (api.rados_getxattrs_end)(iterator);
            Fault::check("read an object's attributes", code).map(|_| all)
        }
    }

    /// Opening an image for writing writes nothing to it, and takes no lock.
    pub(super) fn open(self: &Arc<Self>, name: &str, for_writing: bool) -> Result<Image, Fault> {
        let read_only = |when_full| {
            let mut image = self.open_with(self.api.rbd_open_read_only, name, when_full)?;
            image.is_read_only = true;
            Ok(image)
        };
        if !for_writing {
            return read_only(WhenFull::Fails);
        }
        let mut image = self.open_with(self.api.rbd_open, name, WhenFull::Fails)?;
        // librbd aborts its process at a write to such an image, or at an `rbd migration execute` that it is handed,
        // once a snapshot has been deleted. This handle's watch keeps `rbd migration abort` from deleting the image.
        if image.is_migrating()? {
            (image.when_full, image.is_read_only) = (WhenFull::IsNotSent, true);
            image.was_migrating = true;
            return Ok(image);
        }
        image.when_full = WhenFull::choose(&image)?;
        let lineage = Lineage::of(&image)?;
        let mut reopened = match image.when_full {
            WhenFull::Waits => {
                drop(image);
                self.open_with(self.api.rbd_open, name, WhenFull::Waits)?
            }
            WhenFull::IsNotSent if image.has_parent()? => read_only(WhenFull::IsNotSent)?,
            WhenFull::IsNotSent | WhenFull::Fails => return Ok(image),
        };
        reopened.lineage = lineage;
        Ok(reopened)
    }

    pub(super) fn open_with(
        self: &Arc<Self>,
        open: unsafe extern "C" fn(Handle, *const c_char, *mut Handle, *const c_char) -> c_int,
        name: &str,
        when_full: WhenFull,
    ) -> Result<Image, Fault> {
        let pool = if when_full == WhenFull::Waits { self.waiting_pool } else { self.pool };
        let mut handle = null_mut();
        // SAFETY: the handle is live, and it copies the name.
        Fault::check("open the image", unsafe {
            open(pool, c_string(name).as_ptr(), &mut handle, null())
        })?;
        Ok(Image::new(self.clone(), handle, when_full))
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.in_use = None;
        let _ = self.unused.get_mut().map(|requests| requests.recv());
        // SAFETY: no request is left. Each image keeps its client alive, so none is open.
        unsafe {
            let others =
                [&self.other_pools, &self.copy_pools].map(|it| std::mem::take(&mut *lock(it)));
            let others = others.into_iter().flat_map(HashMap::into_values);
            for pool in others.chain([self.pool, self.waiting_pool]).filter(|it| !it.is_null()) {
                (self.api.rados_ioctx_destroy)(pool);
            }
            if !self.cluster.is_null() {
                (self.api.rados_shutdown)(self.cluster);
            }
        }
    }
}

impl Image {
    pub(super) fn new(client: Arc<Client>, handle: Handle, when_full: WhenFull) -> Self {
        let (is_read_only, was_migrating, lineage) = Default::default();
        Self { client, handle, when_full, is_read_only, was_migrating, lineage }
    }

    /// It is unique in the pool, and outlasts a change of name.
    pub(super) fn id(&self) -> Result<String, Fault> {
        // SAFETY: the handle is live, and the buffer has that size.
        let fill = |buffer, len| unsafe { (self.client.api.rbd_get_id)(self.handle, buffer, len) };
        short_string("read the image's id, which format 1 lacks", fill)
    }

    pub(super) fn size_bytes(&self) -> Result<u64, Fault> {
        let mut size = 0;
        // SAFETY: the handle is live.
        Fault::check("read the image's size", unsafe {
            (self.client.api.rbd_get_size)(self.handle, &mut size)
        })?;
        Ok(size)
    }

    /// Whether librbd keeps a journal of it, as for rbd-mirror.
    pub(super) fn is_journaled(&self) -> Result<bool, Fault> {
        self.has_feature(library::FEATURE_JOURNALING)
    }

    /// Why this handle sends no write.
    pub(super) fn why_unsent(&self) -> Fault {
        if self.was_migrating { Fault::Migrating } else { Fault::PoolFull }
    }

    /// Whether it is the destination of an `rbd migration` that has not been committed.
    pub(super) fn is_migrating(&self) -> Result<bool, Fault> {
        self.has_feature(library::FEATURE_MIGRATING)
    }

    /// Whether it is a clone that has not been flattened.
    pub(super) fn has_parent(&self) -> Result<bool, Fault> {
        Ok(self.shared_bytes()? > 0)
    }

    /// How many of its first bytes it reads from its parent, where it has no object of its own.
    pub(super) fn shared_bytes(&self) -> Result<u64, Fault> {
        let mut shared_bytes = 0;
        // SAFETY: the handle is live.
        Fault::check("look for the image's parent", unsafe {
            (self.client.api.rbd_get_overlap)(self.handle, &mut shared_bytes)
        })?;
        Ok(shared_bytes)
    }

    /// The id of its pool, and that of its data pool if it has one.
    pub(super) fn pool_ids(&self) -> Vec<i64> {
        let Client { api, pool, .. } = &*self.client;
        // SAFETY: the handles are live.
        let mut ids = unsafe {
            vec![(api.rados_ioctx_get_id)(*pool), (api.rbd_get_data_pool_id)(self.handle)]
        };
        ids.dedup();
        ids
    }

    pub(super) fn has_lock_feature(&self) -> Result<bool, Fault> {
        self.has_feature(library::FEATURE_EXCLUSIVE_LOCK)
    }

    fn has_feature(&self, feature: u64) -> Result<bool, Fault> {
        let mut features = 0;
        // SAFETY: the handle is live.
        Fault::check("read the image's features", unsafe {
            (self.client.api.rbd_get_features)(self.handle, &mut features)
        })?;
        Ok(features & feature != 0)
    }

    /// Fails if it is smaller than its disk. librbd cuts a request short at the image's end, and reports success.
    pub(super) fn check_size(&self, disk_bytes: u64) -> Result<(), Fault> {
        if self.size_bytes()? < disk_bytes { Err(Fault::Shrunk(disk_bytes)) } else { Ok(()) }
    }

    /// Fails if the pool or the image overrides a setting that the fence relies on.
    pub(super) fn check_settings(&self) -> Result<(), Fault> {
        let (api, mut count) = (self.client.api, 1024);
        let mut all =
            vec![Setting { name: null_mut(), value: null_mut(), source: 0 }; count as usize];
        // SAFETY: on success it has filled in `count` of them, with terminated strings.
        let overridden = unsafe {
            Fault::check(
                "read the image's settings",
                (api.rbd_config_image_list)(self.handle, all.as_mut_ptr(), &mut count),
            )?;
            let differs = |(name, value): &(&CStr, &CStr)| {
                let mut listed = all[..count as usize].iter();
                listed.any(|it| {
                    CStr::from_ptr(it.name) == *name && CStr::from_ptr(it.value) != *value
                })
            };
            let overridden = IMAGE_SETTINGS.into_iter().find(differs);
            (api.rbd_config_image_list_cleanup)(all.as_mut_ptr(), count);
            overridden
        };
        overridden.map_or(Ok(()), |(name, value)| {
            let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
            Err(Fault::Unusable(format!(
                "it or its pool overrides {name}: run `rbd config image set POOL/IMAGE {name} {value}`"
            )))
        })
    }

    /// The size that it had at each of its snapshots.
    pub(super) fn snapshot_sizes(&self) -> Result<Vec<u64>, Fault> {
        self.snapshots(|it| it.size_bytes)
    }

    /// The newest is first.
    pub(super) fn snapshot_ids(&self) -> Result<Vec<u64>, Fault> {
        let mut ids = self.snapshots(|it| it.id)?;
        ids.sort_unstable_by(|a, b| b.cmp(a));
        Ok(ids)
    }

    fn snapshots(&self, field: fn(&Snapshot) -> u64) -> Result<Vec<u64>, Fault> {
        let (api, mut count) = (self.client.api, 1);
        loop {
            let mut all = vec![Snapshot { id: 0, size_bytes: 0, name: null_mut() }; count as usize];
            // SAFETY: there is room for `count` of them. If that is too few, it says how many it needs.
            let code = unsafe { (api.rbd_snap_list)(self.handle, all.as_mut_ptr(), &mut count) };
            let listed = match Fault::check("list the image's snapshots", code) {
                Err(fault) if fault.is(Errno::RANGE) => continue,
                listed => listed?,
            };
            let fields = all[..listed].iter().map(field).collect();
            // SAFETY: on success it has ended the list with an entry that has no name.
            unsafe { (api.rbd_snap_list_end)(all.as_mut_ptr()) };
            return Ok(fields);
        }
    }

    /// The addresses of the clients that have it open for writing.
    pub(super) fn watchers(&self) -> Result<Vec<String>, Fault> {
        Ok(self.watches()?.into_iter().map(|(address, _)| address).collect())
    }

    /// The ids of this client's watches of it.
    pub(super) fn own_watches(&self) -> Result<Vec<u64>, Fault> {
        let own = self.client.address()?;
        Ok(self.watches()?.into_iter().filter(|it| it.0 == own).map(|(_, id)| id).collect())
    }

    fn watches(&self) -> Result<Vec<(String, u64)>, Fault> {
        let (api, mut count) = (self.client.api, 1024);
        let mut all = vec![Watcher { address: null_mut(), id: 0, cookie: 0 }; count];
        // SAFETY: on success it has filled in `count` of them, with terminated strings.
        unsafe {
            Fault::check(
                "list the image's clients",
                (api.rbd_watchers_list)(self.handle, all.as_mut_ptr(), &mut count),
            )?;
            let watches =
                all[..count].iter().map(|it| (to_string(it.address), it.cookie)).collect();
            (api.rbd_watchers_list_cleanup)(all.as_mut_ptr(), count);
            Ok(watches)
        }
    }

    /// Gives it at least this size. That shrinks an image which has become larger without this handle's
    /// hearing of it, so only the fence's holder may call this.
    pub(super) fn grow(&self, size_bytes: u64) -> Result<(), Fault> {
        if self.size_bytes()? >= size_bytes {
            return Ok(());
        }
        self.resize_without_shrinking(size_bytes)
    }

    /// The lock's holder does it, and refuses a size that is below the one that it knows.
    pub(super) fn resize_without_shrinking(&self, size_bytes: u64) -> Result<(), Fault> {
        self.resize(size_bytes, false)
    }

    /// Discards all that lies past `size_bytes`.
    pub(super) fn shrink(&self, size_bytes: u64) -> Result<(), Fault> {
        self.resize(size_bytes, true)
    }

    fn resize(&self, size_bytes: u64, may_shrink: bool) -> Result<(), Fault> {
        unsafe extern "C" fn ignore_progress(_: u64, _: u64, _: *mut c_void) -> c_int {
            0
        }
        // SAFETY: the handle is live, and the callback uses no argument.
        let code = unsafe {
            (self.client.api.rbd_resize2)(
                self.handle,
                size_bytes,
                may_shrink,
                ignore_progress,
                null_mut(),
            )
        };
        // librbd 16 answers from a callback that goes on to use the image, and aborts the process if that
        // has been closed meanwhile. librados makes one callback at a time, so any later one will do.
        let _ = futures_executor::block_on(self.client.read_attribute(c"tandem_none", c"none"));
        Fault::check(if may_shrink { "shrink the image" } else { "grow the image" }, code).map(drop)
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        // SAFETY: the handle is live. This waits for the requests that use it.
        unsafe { (self.client.api.rbd_close)(self.handle) };
    }
}
