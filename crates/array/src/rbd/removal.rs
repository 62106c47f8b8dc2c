//! Deleting the objects that a removed disk leaves beside its image.
//!
//! The journal holds a guest's data, so it goes with the disk. The fence keeps stale owners away from the image,
//! so it stays until the image has been deleted. Tandem does not hear of that. So it lists the image in an object of
//! the pool, and each later removal deletes the fences of the listed images that are gone.

use std::collections::BTreeSet;
use std::ffi::CStr;

use tandem_protocol::Token;

use super::bans::Presence;
use super::client::{Client, OPEN_POOL, c_string};
use super::connection::{Connection, SideObjects};
use super::fault::{Fault, unless_missing};
use super::fence::{GRACE, Record};
use super::spare::SpareStamp;
use super::uri::RbdImage;

/// It has an attribute named after the id of each image whose disk was removed, and whose fence is left.
const REMOVED_LIST: &CStr = c"tandem_removed";

/// Runs `erase` as the fence's holder under `token`. A command that is paused here is therefore blocklisted by
/// the image's next owner, and cannot delete that one's journal.
pub(super) fn erase_under(
    uri: &RbdImage,
    token: Token,
    erase: impl FnOnce(&Connection) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let connection = Connection::open(uri, true)?;
    let presence = Presence::of(&connection.objects.client)?;
    let own = Record { token, holder: Some(presence.id.clone()) };
    connection.take(&own, GRACE)?;
    erase(&connection)?;
    connection.objects.store_samples(&own, "")?;
    let Connection { objects, .. } = { connection };
    let result = objects.let_go(&own, true);
    drop((objects, presence));
    result
}

/// The fence's OSD may answer while another stalls.
pub(super) fn reach_journal(uri: &RbdImage) -> Result<(), Fault> {
    let Connection { objects, .. } = Connection::open(uri, false)?;
    objects.client.exists(REMOVED_LIST)?;
    objects.reach_journal()
}

/// Deletes what is left of a disk that etcd no longer has, and whose last fence was `fence`.
/// Returns false if a full pool or another program's lock has kept the stamp or its room in the image.
pub(super) fn erase_journal(uri: &RbdImage, disk_bytes: u64, fence: Token) -> Result<bool, Fault> {
    let client = match Client::connect(uri) {
        // The journal has gone with its pool.
        Err(Fault::Failed(OPEN_POOL, rustix::io::Errno::NOENT)) => return Ok(true),
        client => client?,
    };
    let own_id = image_id_in(uri, &client)?;
    if let Some(image_id) = own_id {
        unless_full(client.set_flag(REMOVED_LIST, image_id, true))?;
    }
    let token = Token { connection: fence.connection + 1, ..fence };
    let mut is_plain = true;
    let erased = erase_under(uri, token, |connection| {
        is_plain = match SpareStamp::erase(connection, disk_bytes, !uri.has_spare) {
            // That may be a guest, which never lets go.
            Err(Fault::LockInUse(_) | Fault::LockLeftBehind(_)) => false,
            erased => unless_full(erased)?,
        };
        connection.objects.remove_journal()
    });
    match unless_missing(erased) {
        // A later disk has the image and its journal, or else the image is gone.
        Ok(_) | Err(Fault::Fenced | Fault::TokenUsed | Fault::WrongImage { .. }) => {}
        Err(fault) => return Err(fault),
    }
    let listed = client.attribute_names(REMOVED_LIST)?;
    for image_id in BTreeSet::from_iter(listed.into_iter().chain(own_id.map(Into::into))) {
        // An image in the trash keeps its header.
        if !client.exists(&c_string(&format!("rbd_header.{image_id}")))? {
            let objects = SideObjects::of(client.clone(), image_id);
            objects.remove_journal()?;
            client.remove(objects.fence_object())?;
            match unless_missing(client.set_flag(REMOVED_LIST, &objects.image_id, false)) {
                // Another removal has done the same, or it was never listed.
                Err(fault) if fault.is(rustix::io::Errno::NODATA) => {}
                result => result.map(drop)?,
            }
        }
    }
    Ok(is_plain)
}

/// Removing disks is how a full pool gets room. What cannot be written then costs only a fence that stays, or a
/// stamp that stays in the image. Returns whether it was written.
fn unless_full(result: Result<(), Fault>) -> Result<bool, Fault> {
    result.map(|()| true).or_else(|fault| if fault.is_no_space() { Ok(false) } else { Err(fault) })
}

/// The id that the disk's image had, if that was in this client's pool.
fn image_id_in<'a>(uri: &'a RbdImage, client: &Client) -> Result<Option<&'a str>, Fault> {
    let prefix = super::connection::identity_prefix(client)?;
    Ok(uri.identity.as_ref().and_then(|identity| identity.0.strip_prefix(&prefix)))
}
