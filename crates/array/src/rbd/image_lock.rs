//! librbd's own exclusive lock, which keeps other programs from writing to an image or rolling it back.
//!
//! librbd would take it from anybody. A live holder then cancels what it was doing, which leaves a roll-back half
//! done. A silent one may wake and go on writing. So the first is waited for, and the second is banned,
//! or left to the operator if the image has a stamp that would not show half a roll-back. All of these calls block.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString};
use std::ptr::null_mut;

use futures_executor::block_on;
use rustix::io::Errno;

use super::client::{Image, c_string};
use super::connection::{Connection, SideObjects};
use super::fault::{Fault, unless_missing};
use super::fence::ClientId;
use super::spare::SpareStamp;
use super::{bans, full, groups, library};

const NAME: &CStr = c"rbd_lock";
/// librbd's cookie is this, followed by the id of its watch.
const COOKIE_PREFIX: &str = "auto ";
/// No machine collects these bans, since none can tell that another program's client has ended.
const UNKNOWN_MACHINE: &str = "_foreign";

#[derive(PartialEq, Eq)]
struct Holder {
    client: CString,
    cookie: CString,
    /// As the blocklist has it.
    address: String,
}

/// Takes the lock, if the image has one, and keeps it until the image is closed. Snapshots still work, because
/// librbd has the holder make them. Only the fence's holder may call this. For an image that is open read-only, it
/// only makes sure that no other program has the lock.
pub(super) fn take(connection: &Connection) -> Result<(), Fault> {
    let Connection { image, objects, .. } = connection;
    if !image.has_lock_feature()? {
        return Ok(());
    }
    full::check_replay(image)?;
    while let Some(other) = holder(objects)? {
        if image.watchers()?.contains(&other.address)
            && objects.client.blocklisted_until(&other.address)?.is_none()
        {
            return Err(Fault::LockInUse(other.address));
        }
        // It may have finished, and closed the image, since the first look.
        if holder(objects)?.as_ref() == Some(&other) {
            evict(connection, &other)?;
        }
    }
    if image.is_read_only { Ok(()) } else { take_if_free(connection) }
}

/// Another program may have taken the lock since it was seen to be free, and then keeps it.
fn take_if_free(connection: &Connection) -> Result<(), Fault> {
    let Connection { image, objects, .. } = connection;
    if !try_taking(image)?
        && let Some(other) = holder(objects)?
    {
        return Err(Fault::LockInUse(other.address));
    }
    acquire(image)
}

/// Asks a live holder for the lock. A guest gives it up once its writes have ended, and an owner refuses.
pub(super) fn ask_live_holder(Connection { image, objects, .. }: &Connection) -> Result<(), Fault> {
    match holder(objects)? {
        Some(other) if image.watchers()?.contains(&other.address) => acquire(image),
        _ => Ok(()),
    }
}

fn acquire(image: &Image) -> Result<(), Fault> {
    // This also has librbd refuse the lock to whoever asks for it.
    // SAFETY: the handle is live.
    let code =
        unsafe { (image.client.api.rbd_lock_acquire)(image.handle, library::LOCK_EXCLUSIVE) };
    match Fault::check("take the image's exclusive lock", code) {
        Err(fault) if fault.is(Errno::ROFS) => Err(Fault::Unusable(
            "another client keeps its exclusive lock, or it is a mirror that is not primary: `rbd status` and `rbd info` show which".into(),
        )),
        result => result.map(drop),
    }
}

/// Returns whether this handle has got the lock. librbd has no call that only tries it. But a resize takes a lock
/// that is free, and is otherwise left to the holder, which cancels nothing. Either refuses this one, and so
/// writes nothing, not even to the image's journal.
fn try_taking(image: &Image) -> Result<bool, Fault> {
    let _ = image.resize_without_shrinking(image.size_bytes()?.saturating_sub(1));
    is_held(image)
}

/// Whether this handle has the lock.
pub(super) fn is_held(image: &Image) -> Result<bool, Fault> {
    let mut is_owner = 0;
    // SAFETY: the handle is live.
    let code =
        unsafe { (image.client.api.rbd_is_exclusive_lock_owner)(image.handle, &mut is_owner) };
    Fault::check("check the image's exclusive lock", code).map(|_| is_owner != 0)
}

/// The watch that the lock names, if this client has the lock.
pub(super) fn own_watch(objects: &SideObjects) -> Result<Option<u64>, Fault> {
    let address = objects.client.address()?;
    let own = holder(objects)?.filter(|it| it.address == address);
    Ok(own.and_then(|it| it.cookie.to_str().ok()?.strip_prefix(COOKIE_PREFIX)?.parse().ok()))
}

/// Has this client's lock name another of its watches, in one step, as librbd does when it replaces a watch.
pub(super) fn name_watch(objects: &SideObjects, old: u64, new: u64) -> Result<(), Fault> {
    const VERSIONS: [u8; 2] = [1, 1];
    const EXCLUSIVE: u8 = 1;
    let sized = |bytes: &[u8]| [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    let [old, new] = [old, new].map(|it| sized(format!("{COOKIE_PREFIX}{it}").as_bytes()));
    // Ceph's `cls_lock_set_cookie_op`. librados has no call for it.
    let fields = [sized(NAME.to_bytes()), vec![EXCLUSIVE], old, sized(b"internal"), new].concat();
    let input = [&VERSIONS[..], &sized(&fields)].concat();
    let (api, pool, header) = (objects.client.api, objects.client.pool, header(objects));
    let (class, method) = (c"lock".as_ptr(), c"set_cookie".as_ptr());
    // SAFETY: the operation copies what it is given, and is released once.
    let code = unsafe {
        let op = (api.rados_create_write_op)();
        (api.rados_write_op_exec)(op, class, method, input.as_ptr(), input.len(), null_mut());
        let code = (api.rados_write_op_operate)(op, pool, header.as_ptr(), null_mut(), 0);
        (api.rados_release_write_op)(op);
        code
    };
    Fault::check("renew the image's lock", code).map(drop)
}

/// Takes the lock from a client that has stopped answering.
fn evict(connection: &Connection, other: &Holder) -> Result<(), Fault> {
    let (Connection { image, objects, .. }, address) = (connection, &other.address);
    if address.ends_with("/0") {
        return Err(Fault::Unusable(format!(
            "{address} has left its lock behind, and cannot be blocklisted without its whole machine: once that client has ended, run `rbd lock rm`"
        )));
    }
    // A fence has banned each of Tandem's clients for years. Any other may have been rolling the image back.
    // A stamp that lies within a snapshot goes back last, so only this lock shows that.
    if !bans::lasts_for_years(&objects.client, address)?
        && block_on(SpareStamp::recorded(connection))?.is_some_and(|it| !it.is_past_snapshots)
    {
        return Err(Fault::LockLeftBehind(address.clone()));
    }
    let banned = ClientId { address: address.clone(), machine: UNKNOWN_MACHINE.into() };
    bans::ban(&objects.client, objects.fence_object(), &banned)?;
    objects.client.fetch_latest_map()?;
    groups::spread_map(image)?;
    remove(objects, other)
}

/// Takes the lock from a client that a fence has banned, or that has closed the image, if that has it.
pub(super) fn take_from(objects: &SideObjects, banned: &ClientId) -> Result<(), Fault> {
    let holder = holder(objects)?.filter(|it| it.address == banned.address);
    holder.map_or(Ok(()), |it| remove(objects, &it))
}

fn header(objects: &SideObjects) -> CString {
    c_string(&format!("rbd_header.{}", objects.image_id))
}

fn holder(objects: &SideObjects) -> Result<Option<Holder>, Fault> {
    const BYTES: usize = 4096;
    let (mut texts, mut lens, mut is_exclusive) = ([[0; BYTES]; 4], [BYTES; 4], 0);
    let [tag, clients, cookies, addresses] = texts.each_mut().map(|it| it.as_mut_ptr());
    let [tag_len, clients_len, cookies_len, addresses_len] = lens.each_mut();
    // SAFETY: the handle is live, it copies the names, and each buffer has its stated size.
    let count = unsafe {
        (objects.client.api.rados_list_lockers)(
            objects.client.pool,
            header(objects).as_ptr(),
            NAME.as_ptr(),
            &mut is_exclusive,
            tag,
            tag_len,
            clients,
            clients_len,
            cookies,
            cookies_len,
            addresses,
            addresses_len,
        )
    };
    if Fault::check("see who has the image's lock", count as i64)? == 0 {
        return Ok(None);
    }
    let first =
        |text: [u8; BYTES]| CStr::from_bytes_until_nul(&text).unwrap_or_default().to_owned();
    let [_, client, cookie, address] = texts.map(first);
    if !cookie.to_bytes().starts_with(COOKIE_PREFIX.as_bytes()) {
        return Err(Fault::Unusable(
            "it has been locked with `rbd lock add`: `rbd lock ls` shows that lock, and `rbd lock rm` ends it".into(),
        ));
    }
    let address = address.to_string_lossy().trim_start_matches("v1:").to_owned();
    Ok(Some(Holder { client, cookie, address }))
}

/// librbd's call for this would add to the blocklist again, which takes a second, and would wait on a full pool.
fn remove(objects: &SideObjects, holder: &Holder) -> Result<(), Fault> {
    // SAFETY: the handle is live, and it copies the strings.
    let code = unsafe {
        (objects.client.api.rados_break_lock)(
            objects.client.pool,
            header(objects).as_ptr(),
            NAME.as_ptr(),
            holder.client.as_ptr(),
            holder.cookie.as_ptr(),
        )
    };
    unless_missing(Fault::check("break the image's lock", code)).map(drop)
}

#[cfg(test)]
mod tests {
    use tandem_cluster::harness::Ceph;

    use super::*;
    use crate::rbd::full::WhenFull;
    use crate::rbd::uri::RbdImage;

    fn open(ceph: &Ceph) -> Connection {
        let uri = RbdImage::parse(ceph.uri("vm").trim_start_matches("rbd://"), None).unwrap();
        Connection::open(&uri, true).unwrap()
    }

    fn leaves_the_lock_to_a_program_that_has_just_got_it(ceph: &Ceph, own: &Connection) {
        // Like a roll-back, this takes a lock that librbd gives to whoever asks for it.
        let other = open(ceph);
        block_on(other.image.write(0, vec![1; 512].into())).unwrap();
        let address = other.objects.client.address().unwrap();
        assert_eq!(take_if_free(own), Err(Fault::LockInUse(address.clone())));
        assert_eq!(ceph.lock_holder("vm").unwrap(), Some(address));

        drop(other);
        take_if_free(own).unwrap();
        assert!(own_watch(&own.objects).unwrap().is_some());
        assert_eq!(own.image.size_bytes(), Ok(4 << 20));
    }

    #[test]
    fn a_program_that_gets_the_lock_just_after_a_login_has_looked_keeps_it() {
        let ceph = Ceph::start().unwrap();
        ceph.create_image("vm", 4 << 20).unwrap();
        leaves_the_lock_to_a_program_that_has_just_got_it(&ceph, &open(&ceph));
    }

    #[test]
    fn it_keeps_it_from_a_journaled_images_login_that_began_on_a_full_pool_too() {
        let ceph = Ceph::start().unwrap();
        ceph.run("rbd create vm --size 4M --image-feature exclusive-lock,journaling").unwrap();
        ceph.set_full(true).unwrap();
        let own = open(&ceph);
        assert!(own.image.when_full == WhenFull::IsNotSent);
        ceph.set_full(false).unwrap();
        leaves_the_lock_to_a_program_that_has_just_got_it(&ceph, &own);
    }

    /// After a change, librbd would wait 5 s for any watcher that has died. A journal records each.
    #[test]
    fn the_lock_is_taken_without_changing_the_image() {
        let ceph = Ceph::start().unwrap();
        ceph.run("rbd create vm --size 4M --image-feature exclusive-lock,journaling").unwrap();
        take_if_free(&open(&ceph)).unwrap();
        let objects = ceph.run("rados -p rbd ls").unwrap();
        assert!(objects.contains("journal.") && !objects.contains("journal_data."), "{objects}");
    }
}
