//! Volumes on Ceph, through librbd, fenced by its blocklist. [`fence`] has the rules.
//!
//! The image is the guest's disk, followed by a [stamp](spare). To a host the volume still goes on past the disk's
//! end, into the journal, which is in objects of its own in the same pool.

mod aio;
mod bans;
mod client;
mod connection;
mod copies;
mod fault;
pub mod fence;
mod full;
mod groups;
mod image_lock;
mod library;
mod lineage;
mod open_image;
mod parents;
mod probe;
mod removal;
mod samples;
mod sharing;
mod spare;
mod spare_watch;
mod standby;
mod tenure;
mod threads;
mod trial;
mod uri;
mod users;

use std::cell::Cell;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use tandem_log::Epoch;
use tandem_protocol::{ArrayError, ArrayOp, DiskOnVolume, Growth, SessionsOf, Token, Volume};
use tokio::task::JoinSet;

use self::fault::Fault;
use self::open_image::Opener;
use self::sharing::Clients;
use self::standby::{Standby, Standbys};
use self::tenure::Tenure;
use self::threads::on_own_thread;
pub use self::trial::{run_ceph_trial, try_ceph_with};
pub(crate) use self::uri::RbdImage;
use crate::backend::{Backend, Connect, JournalApart, OnHost, Session};
use crate::login::{self, Login};
use crate::recheck::Recheck;
use crate::{AdminError, Adopted, OutdatedLogins, VolumeInfo, wire};

/// A host that is still checking a login does not replace it, so it is told again.
const REMIND_EVERY: Duration = Duration::from_secs(1);

#[async_trait]
impl Backend for RbdImage {
    fn to_stored(&self) -> String {
        RbdImage::to_stored(self)
    }

    async fn inspect(&self) -> Result<VolumeInfo, AdminError> {
        self.administer_in_turn(probe::inspect).await
    }

    async fn adopt(&self, journal: Range<u64>, _: bool) -> Result<Adopted, AdminError> {
        self.administer(|uri| probe::adopt(uri, journal, users::check_none)).await
    }

    async fn adopt_beside_guest(
        &self,
        journal: Range<u64>,
        _: bool,
    ) -> Result<Adopted, AdminError> {
        self.administer(|uri| probe::adopt(uri, journal, users::check_only_guest)).await
    }

    async fn relieve_guest(&self) -> Result<(), AdminError> {
        self.administer(users::relieve_guest).await
    }

    /// An image needs no superblock.
    async fn write_first_superblock(
        &self,
        _: [u64; 2],
        _: Bytes,
        _: Recheck,
    ) -> Result<bool, AdminError> {
        self.administer(probe::prepare_for_new_disk).await.map(|()| false)
    }

    /// The owner grows the image, under its fence.
    async fn grow(&self, from: &Volume, size_bytes: u64) -> Result<Growth, AdminError> {
        let (from, volume) = (from.clone(), from.clone());
        Ok(Growth { size_bytes, from, volume, moves_journal_until: None })
    }

    async fn read_spare(&self, extent: Range<u64>) -> Result<(Vec<u8>, Option<u64>), AdminError> {
        Ok((self.administer(|uri| probe::read(uri, extent)).await?, None))
    }

    async fn peek(
        &self,
        extents: [Range<u64>; 2],
    ) -> Result<(Token, [Option<Bytes>; 2]), AdminError> {
        self.administer(|uri| probe::peek(uri, extents)).await
    }

    async fn fence(&self, token: Token) -> Result<(), AdminError> {
        self.administer(move |uri| probe::fence(uri, token)).await
    }

    async fn give_back(&self, epoch: Epoch, _: Recheck) -> Result<(), AdminError> {
        self.administer(move |uri| probe::give_back(uri, epoch)).await
    }

    /// No part of its journal is on the image.
    async fn zero(&self, _: Vec<Range<u64>>, _: Epoch, _: Recheck) -> Result<(), AdminError> {
        Ok(())
    }
}

#[async_trait]
impl JournalApart for RbdImage {
    async fn check_size(&self, disk_bytes: u64, may_restore: bool) -> Result<(), AdminError> {
        self.administer(move |uri| probe::check_size(uri, disk_bytes, may_restore)).await
    }

    async fn has_gone_back_alone(&self, disk_bytes: u64) -> Result<bool, AdminError> {
        self.administer(move |uri| probe::has_gone_back(uri, disk_bytes)).await
    }

    async fn reach_journal(&self) -> Result<(), AdminError> {
        self.administer(removal::reach_journal).await
    }

    async fn erase_journal(&self, disk_bytes: u64, fence: Token) -> Result<bool, AdminError> {
        self.administer(move |uri| removal::erase_journal(uri, disk_bytes, fence)).await
    }
}

impl RbdImage {
    async fn administer<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, AdminError> {
        let uri = self.clone();
        on_own_thread(move || work(&uri)).await.map_err(|fault| fault.to_admin_error(self))
    }

    /// A call into Ceph cannot be called off, and has a client with a dozen threads. So one that
    /// daemons repeat waits for the last at this image, even if that one's caller has given up.
    async fn administer_in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, AdminError> {
        const POLL: Duration = Duration::from_millis(50);
        static BUSY: Mutex<Vec<Weak<RbdImage>>> = Mutex::new(Vec::new());
        let turn = Arc::new(self.clone());
        let take_turn = || {
            let mut busy = lock(&BUSY);
            busy.retain(|it| it.strong_count() > 0);
            let is_free = !busy.iter().filter_map(Weak::upgrade).any(|it| it == turn);
            busy.extend(is_free.then(|| Arc::downgrade(&turn)));
            is_free
        };
        while !take_turn() {
            tokio::time::sleep(POLL).await;
        }
        self.administer(move |_| work(&turn)).await
    }
}

/// What a host's sessions on Ceph share.
#[derive(Default)]
pub(crate) struct Ceph {
    /// The second are for images that are journaled.
    clients: [Clients; 2],
    standbys: Standbys,
}

impl OnHost<'_, RbdImage, Ceph> {
    fn opener(&self) -> Opener {
        Opener::new(&self.volume, self.shared.clients.clone(), self.host.keep_alive.clone())
    }
}

impl Connect for OnHost<'_, RbdImage, Ceph> {
    fn prepare(&mut self, _: DiskOnVolume) -> LocalBoxFuture<'static, ()> {
        Box::pin(self.shared.standbys.prepare(self.opener()))
    }

    fn session(&mut self, disk: DiskOnVolume, token: Token) -> Rc<dyn Session> {
        let (opener, standby) = (self.opener(), self.shared.standbys.take(&self.volume));
        let (outdated, may_make_room) =
            (self.host.outdated.clone(), self.host.may_make_room.clone());
        let login = ImageLogin { opener, disk, standby, outdated, may_make_room };
        login::session(login, token, self.host.complete.clone())
    }

    /// The blocklist keeps a fenced client out for good.
    fn end_sessions(
        &mut self,
        _: SessionsOf,
        _: Option<String>,
    ) -> LocalBoxFuture<'static, Result<(), ArrayError>> {
        Box::pin(async { Ok(()) })
    }
}

struct ImageLogin {
    opener: Opener,
    disk: DiskOnVolume,
    outdated: Option<OutdatedLogins>,
    may_make_room: Rc<Cell<bool>>,
    /// Only a migration's destination has one.
    standby: Option<Standby>,
}

impl fmt::Display for ImageLogin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.opener.uri.fmt(f)
    }
}

impl Login for ImageLogin {
    /// With the task that watches over it, which ends when this is dropped.
    type Tenure = (Rc<Tenure>, JoinSet<()>);

    async fn begin(&self, token: Token) -> Result<Self::Tenure, ArrayError> {
        let begin = async {
            let prepared = match &self.standby {
                Some(standby) => standby.lock().await.take(),
                None => None,
            };
            let open = match prepared {
                Some(open) => open,
                None => self.opener.open().await?,
            };
            let is_handover = self.standby.is_some() || token.number() > 0;
            let grace = if is_handover { fence::HANDOVER_GRACE } else { fence::GRACE };
            let (has_spare, may_make_room) =
                (self.opener.uri.has_spare, self.may_make_room.clone());
            Tenure::begin(open, self.disk.size_bytes, has_spare, may_make_room, token, grace).await
        };
        let tenure = Rc::new(begin.await.map_err(|fault| fault.to_array_error(self))?);
        let (watched, disk, mut task) = (tenure.clone(), self.disk.id, JoinSet::new());
        if let Some(host) = self.outdated.clone() {
            task.spawn_local(async move {
                watched.until_outdated().await;
                while host.send((disk, token)).is_ok() {
                    tokio::time::sleep(REMIND_EVERY).await;
                }
            });
        }
        Ok((tenure, task))
    }

    async fn apply(
        &self,
        (tenure, _): &Self::Tenure,
        request: ArrayOp,
    ) -> Result<Bytes, ArrayError> {
        wire::check_range(&request, tenure.size_bytes())?;
        tenure.apply(request).await.map_err(|fault| fault.to_array_error(self))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_call_that_was_given_up_holds_back_the_next_at_its_image_only() {
        let image = |name: &str| RbdImage { name: name.into(), ..RbdImage::default() };
        let (hung, other) = (image("hung"), image("other"));
        let (release, released) = mpsc::channel::<()>();
        assert!(hung.administer_in_turn(move |_| Ok(released.recv())).now_or_never().is_none());

        // The sender is dropped with the call, unless a thread has got it.
        let (start, started) = mpsc::channel();
        drop(hung.administer_in_turn(move |_| Ok(start.send(()))).now_or_never());
        assert!(started.recv().is_err(), "a second call has started");

        assert!(other.administer_in_turn(|_| Ok(())).await.is_ok());
        drop(release);
        assert!(hung.administer_in_turn(|_| Ok(())).await.is_ok());
    }
}
