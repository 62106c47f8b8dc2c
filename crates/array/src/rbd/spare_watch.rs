//! Keeping an image's exclusive lock alive while its pool is full.
//!
//! The lock's cookie names its holder's watch, and any program breaks a lock whose watch has gone. A client must
//! renew its watch when an OSD restarts. That is a write, so a full pool holds it back for an image that
//! [waits](WhenFull::Waits). Its owner therefore opens the image once more, in the way that a full pool lets through,
//! and has the lock name that handle's watch until there is room. All of these calls block.

use super::client::Image;
use super::connection::Connection;
use super::fault::Fault;
use super::full::WhenFull;
use super::image_lock;

pub(super) struct SpareWatch {
    /// It gets no request.
    image: Image,
    /// The watch under which librbd has the lock, while that names the spare.
    first_watch: Option<u64>,
}

impl SpareWatch {
    /// This must come before the pool fills. librbd opens no image while the renewal of a watch is held back.
    pub(super) fn open(connection: &Connection) -> Result<Self, Fault> {
        let (objects, client) = (&connection.objects, &connection.objects.client);
        let image =
            client.open_with(client.api.rbd_open_by_id, &objects.image_id, WhenFull::IsNotSent)?;
        Ok(Self { image, first_watch: None })
    }

    /// Has the lock name the spare watch. librbd may replace that watch, so this is repeated.
    pub(super) fn cover(&mut self, connection: &Connection) -> Result<(), Fault> {
        let Some(named) = image_lock::own_watch(&connection.objects)? else { return Ok(()) };
        let first_watch = *self.first_watch.get_or_insert(named);
        let mut spares = self.image.own_watches()?;
        spares.retain(|it| *it != first_watch);
        match spares.first() {
            Some(&spare) if !spares.contains(&named) => {
                image_lock::name_watch(&connection.objects, named, spare)
            }
            _ => Ok(()),
        }
    }

    /// Has the lock name the first watch again, and returns whether that has lasted. If it has not, librbd
    /// takes the lock for another handle's, and the host must log in again.
    pub(super) fn give_back(&mut self, connection: &Connection) -> Result<bool, Fault> {
        let Some(first_watch) = self.first_watch else { return Ok(true) };
        let Some(named) = image_lock::own_watch(&connection.objects)? else { return Ok(false) };
        let has_lasted = self.image.own_watches()?.contains(&first_watch);
        if has_lasted && named != first_watch {
            image_lock::name_watch(&connection.objects, named, first_watch)?;
        }
        self.first_watch.take_if(|_| has_lasted);
        Ok(has_lasted)
    }
}
