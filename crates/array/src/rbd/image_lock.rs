//! librbd's own exclusive lock, which keeps other programs from writing to an image or rolling it back.
//!
//! librbd would take it from anybody. A live holder then cancels what it was doing, which leaves a roll-back half
//! done. A silent one may wake and go on writing. So the first is waited for, and the second is banned,
//! or left to the operator if the image has a stamp. All of these calls block.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString};

use futures_executor::block_on;
use rustix::io::Errno;

use super::client::c_string;
use super::connection::{Connection, SideObjects};
use super::fault::{Fault, unless_missing};
use super::fence::ClientId;
use super::spare::SpareStamp;
use super::{bans, full, groups, library};

const NAME: &CStr = c"rbd_lock";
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
/// librbd has the holder make them. Only the fence's holder may call this.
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

/// Takes the lock from a client that has stopped answering.
fn evict(connection: &Connection, other: &Holder) -> Result<(), Fault> {
    let (Connection { image, objects, .. }, address) = (connection, &other.address);
    if address.ends_with("/0") {
        return Err(Fault::Unusable(format!(
            "{address} has left its lock behind, and cannot be blocklisted without its whole machine: once that client has ended, run `rbd lock rm`"
        )));
    }
    // A fence has banned each of Tandem's clients for years. Any other may have been rolling the image back.
    // The stamp goes back last, so only this lock shows that.
    if !bans::lasts_for_years(&objects.client, address)?
        && block_on(SpareStamp::recorded(connection))?.is_some()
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
    if !cookie.to_bytes().starts_with(b"auto ") {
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
