//! What the operator's commands do to an image. Each function blocks, and has clients of its own.

use std::ops::Range;

use bytes::Bytes;
use futures_executor::block_on;
use tandem_log::{Epoch, SECTOR_BYTES};
use tandem_protocol::{Token, Volume};

use super::bans::Presence;
use super::client::Client;
use super::connection::Connection;
use super::fault::Fault;
use super::fence::{GRACE, Record};
use super::full::WhenFull;
use super::removal::erase_under;
use super::samples::Samples;
use super::spare::SpareStamp;
use super::uri::RbdImage;
use super::{groups, image_lock};
use crate::{Adopted, VolumeInfo};

/// The client that the trial bans has ended long before.
const TRIAL_BAN_SECONDS: u32 = 120;

const NO_COLLECTION: &str = "this user may not remove entries from Ceph's blocklist, so one will stay for \
    years after each fail-over: docs/ceph.md has the capability that it lacks";

const NO_LOCK: &str = "the image has no exclusive lock, so nothing keeps `rbd snap rollback` from changing it \
    under its disk: run `rbd feature enable POOL/IMAGE exclusive-lock` first";

fn token_of(connection: &Connection) -> Result<Token, Fault> {
    Ok(block_on(connection.objects.read_fence())?.map(|record| record.token).unwrap_or_default())
}

pub(super) fn inspect(uri: &RbdImage) -> Result<VolumeInfo, Fault> {
    let connection = Connection::open(uri, false)?;
    let (size_bytes, fence) = (connection.image.size_bytes()?, token_of(&connection)?);
    Ok(VolumeInfo { identity: connection.identity, size_bytes, fence })
}

/// Reads as much of `extent` as the image has.
pub(super) fn read(uri: &RbdImage, extent: Range<u64>) -> Result<Vec<u8>, Fault> {
    let Connection { image, .. } = &Connection::open(uri, false)?;
    let len = extent.end.min(image.size_bytes()?).saturating_sub(extent.start);
    block_on(image.read(extent.start, len as usize))
}

pub(super) fn adopt(
    uri: &RbdImage,
    journal: Range<u64>,
    check_users: fn(&Connection) -> Result<(), Fault>,
) -> Result<Adopted, Fault> {
    let connection = Connection::open(uri, false)?;
    connection.image.check_settings()?;
    connection.image.check_not_migrating()?;
    check_users(&connection)?;
    let fence_epoch = token_of(&connection)?.epoch;
    let (winner, loser) = (Client::connect(uri)?, connection.objects.client.address()?);
    connection.objects.try_writing()?;
    groups::try_writing(&connection.image)?;
    try_fencing(&winner, &connection)?;
    let identity = Some(connection.identity.clone());
    let has_spare = connection.image.size_bytes()? >= journal.start + SECTOR_BYTES;
    let objection = (!connection.image.has_lock_feature()?).then(|| NO_LOCK.into());
    drop(connection);
    let warnings = match winner.remove_from_blocklist(&loser) {
        Err(fault) if fault.is_denial() => vec![NO_COLLECTION.into()],
        removed => removed.map(|()| Vec::new())?,
    };
    let uri = RbdImage { has_spare, ..uri.clone() }.to_stored();
    let journal_bytes = journal.end - journal.start;
    let volume = Volume { uri, identity, journal_bytes };
    Ok(Adopted { volume, fence_epoch, warnings, objection })
}

/// Has one client blocklist another, and checks that the loser cannot write.
fn try_fencing(winner: &Client, loser: &Connection) -> Result<(), Fault> {
    match winner.blocklist(&loser.objects.client.address()?, TRIAL_BAN_SECONDS) {
        Err(fault) if fault.is_denial() => {
            return Err(Fault::Unusable(
                "this user may not add to the blocklist, so it cannot stop an old owner from writing: \
                 give it the capability mon 'profile rbd'"
                    .into(),
            ));
        }
        banned => banned?,
    }
    if winner.blocklisted_until(&loser.objects.client.address()?)?.is_none() {
        return Err(Fault::Unusable(
            "a ban cannot be found in the blocklist, so its expiry is unknown".into(),
        ));
    }
    // The OSD must have the new map before it serves a client that has.
    winner.fetch_latest_map()?;
    winner.attribute_names(loser.objects.fence_object())?;
    match loser.objects.try_writing() {
        Err(Fault::Blocklisted) => Ok(()),
        Err(fault) => Err(fault),
        Ok(()) => Err(Fault::Unusable(
            "a client that has been blocklisted can still write, so an old owner cannot be stopped"
                .into(),
        )),
    }
}

/// Refuses an image that has been made smaller than its disk or, if it `may_restore`, gives it that size again.
/// No host can log in to such an image, so this is the only growth that its owner cannot do.
pub(super) fn check_size(uri: &RbdImage, disk_bytes: u64, may_restore: bool) -> Result<(), Fault> {
    match Connection::open(uri, false)?.check_size(disk_bytes) {
        Err(Fault::Shrunk(_)) if may_restore => {}
        result => return result,
    }
    let connection = Connection::open(uri, true)?;
    let presence = Presence::of(&connection.objects.client)?;
    let own = connection.borrow(&presence.id)?;
    // A handle keeps the size that it last heard of, so this one is opened under the fence.
    let Connection { objects, identity, .. } = { connection };
    let image = objects.client.open(&uri.name, true)?;
    if image.id()? != objects.image_id {
        return Err(Fault::Unusable("another image has just taken its name".into()));
    }
    if image.when_full == WhenFull::IsNotSent {
        return Err(image.why_unsent());
    }
    let connection = Connection { image, objects, identity };
    image_lock::take(&connection)?;
    connection.image.grow(disk_bytes)?;
    let Connection { objects, .. } = { connection };
    let result = objects.let_go(&own, true);
    drop((objects, presence));
    result
}

pub(super) fn peek(
    uri: &RbdImage,
    extents: [Range<u64>; 2],
) -> Result<(Token, [Option<Bytes>; 2]), Fault> {
    let connection = Connection::open(uri, false)?;
    let mut bytes = [None, None];
    for (read, in_journal) in bytes.iter_mut().zip(extents) {
        *read = Some(block_on(connection.objects.read_journal(in_journal))?.into());
    }
    Ok((token_of(&connection)?, bytes))
}

/// Compares the image with its stamp and its samples. The answer holds only if no owner writes meanwhile.
pub(super) fn has_gone_back(uri: &RbdImage, disk_bytes: u64) -> Result<bool, Fault> {
    let connection = &Connection::open(uri, false)?;
    let (image_bytes, fence) = (connection.image.size_bytes()?, token_of(connection)?);
    if let Some(stamp) = block_on(SpareStamp::load(connection, disk_bytes, false))?
        && block_on(stamp.is_missing(connection, image_bytes))?
        && !stamp.is_cut_off(&connection.image)?
    {
        return Ok(true);
    }
    Ok(block_on(Samples::load(connection, disk_bytes.min(image_bytes), fence))?.has_gone_back())
}

/// Gives a new disk's image its fence's object, since a full pool could not make that later. An earlier disk's
/// stamp would pass for this one's, and the image for one that has gone back.
pub(super) fn prepare_for_new_disk(uri: &RbdImage) -> Result<(), Fault> {
    let Connection { objects, .. } = Connection::open(uri, false)?;
    if !uri.has_spare {
        objects.remove_stamps_record()?;
    }
    objects.create_fence()
}

/// The client may leave a mark, so its machine must be able to tell that it has not ended.
fn take_for_nobody(uri: &RbdImage, token: Token) -> Result<(), Fault> {
    let connection = Connection::open(uri, true)?;
    let presence = Presence::of(&connection.objects.client)?;
    let result = connection.take(&Record { token, holder: None }, GRACE);
    drop((connection, presence));
    result
}

/// Raises the fence to `token`, unless it is there or higher already. No client holds it then.
pub(super) fn fence(uri: &RbdImage, token: Token) -> Result<(), Fault> {
    match take_for_nobody(uri, token) {
        Err(Fault::Fenced | Fault::TokenUsed) => Ok(()),
        result => result,
    }
}

/// The fence binds only Tandem's own clients, so this only shuts those out for good. It also erases the guest's
/// data from the journal. The superblock must stay while etcd has the disk, since an attach may yet come first.
pub(super) fn give_back(uri: &RbdImage, epoch: Epoch) -> Result<(), Fault> {
    match erase_under(uri, Token::giving_back(epoch), |it| it.objects.erase_ring()) {
        Err(Fault::TokenUsed) => Ok(()),
        Err(Fault::Fenced) => {
            Err(Fault::Unusable("a later Tandem disk or attachment has fenced it".into()))
        }
        result => result,
    }
}
