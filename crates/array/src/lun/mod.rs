//! A disk on a SCSI LUN, on any [`Transport`]: its fence, its I/O, and what the operator's commands do to it.
//!
//! Each token has a [`Channel`] on one session of its transport. [`reservation`](crate::scsi::reservation) has the
//! fencing rules.

mod backend;
mod channel;
mod entrance;
mod layout;
pub(crate) mod look;
mod preparing;
mod reading;
mod removal;
mod taker;
mod tenure;
pub(crate) mod traffic;
mod trial;
mod unmapping;

use std::fmt;
use std::ops::Deref;
use std::rc::Rc;

use tandem_log::{DiskId, HostId};
use tandem_protocol::{VolumeId, Window};
use tokio::task::{LocalSet, spawn_blocking};

pub(crate) use self::channel::{Channel, LOOK_EVERY, Link};
use self::look::{Look, Taken};
pub(crate) use self::taker::Taker;
use crate::recheck::Recheck;
use crate::scsi::Fault;
use crate::scsi::reservation::Key;
use crate::{AdminError, BadUri};

/// Where a LUN is, and how commands reach it. `Display` shows no password. Its calls need a tokio `LocalSet`.
pub(crate) trait Transport: Clone + fmt::Display + Send + Sync + 'static {
    type Link: Link;
    /// A host's token, or a command, that is going to take the reservation.
    type Caller;
    /// What [`Self::take`] must know of how its channel was opened.
    type Route;

    /// Whether the operator cannot accept a target without PREEMPT AND ABORT.
    const NEEDS_ABORT: bool = false;

    /// The URI to keep in the registry.
    fn to_stored(lun: &Lun<Self>) -> String;

    /// A command, which an entry may list under a name. Each `turn` begins with another path.
    fn command(lun: &Lun<Self>, listed_as: Option<HostId>, turn: u64) -> Self::Caller;

    /// Logs in for a command that changes nothing.
    async fn login(lun: &Lun<Self>) -> Result<Channel<Self::Link>, Fault>;

    /// Logs in for a command that writes without a key, so that any reservation stops it. An entry lists it as `name`.
    async fn login_as(lun: &Lun<Self>, name: HostId) -> Result<Channel<Self::Link>, Fault>;

    /// Two logins, neither of which holds an owner's reservation, and of which one can preempt the other.
    async fn login_twice(lun: &Lun<Self>) -> Result<[Channel<Self::Link>; 2], Fault>;

    /// Logins on this machine's other initiator ports, if those are fixed. A trial sees that none of them can write.
    async fn login_beside(
        _: &Lun<Self>,
        _used: &[Channel<Self::Link>],
    ) -> Result<Vec<Channel<Self::Link>>, Fault> {
        Ok(Vec::new())
    }

    /// Logs in for a caller, and changes nothing.
    async fn open(
        caller: Rc<Self::Caller>,
        lun: &Lun<Self>,
    ) -> Result<(Self::Route, Channel<Self::Link>), Fault>;

    /// Takes the reservation for `key`. With [`Lun::abort`], no write under a lower key can land afterwards.
    async fn take(look: Look<Self>, lun: &Lun<Self>, key: Key) -> Result<Taken<Self::Link>, Fault>;

    /// Whether the LUN's reservation has gone without a restart, on a target where that can hide a session.
    async fn has_lost_its_holder(_: &Look<Self>, _: &Lun<Self>) -> Result<bool, Fault> {
        Ok(false)
    }

    /// The window of the session through which a host's token has fenced, if the target can hide that session.
    fn window(_: &Self::Caller) -> Option<Window> {
        None
    }

    /// Checks that every path leads to the LUN, and to the same reservation, and returns its holder.
    async fn check_paths(lun: &Lun<Self>) -> Result<Option<Key>, Fault>;

    /// For a command. It succeeds once no write of that host's sessions can still arrive.
    async fn end_sessions_of(
        lun: &Lun<Self>,
        host: HostId,
        initiator: &str,
        lost_portal: Option<&str>,
    ) -> Result<(), Fault>;
}

/// A LUN, with what `disk add` has noted in its URI. It dereferences to its address.
#[derive(Clone, Debug)]
pub(crate) struct Lun<T> {
    pub address: T,
    /// `abort=no` turns it off, for a target that has only plain PREEMPT.
    // For when that is safe, see `--allow-preempt-without-abort` in crates/tandem/src/disk.rs.
    pub abort: bool,
    /// `unmap=no` turns it off, for a target whose unmapped sectors may not read as zeros.
    // `unmap=no` is not the default. With it a trim writes zeros, and so reads as zeros whatever
    // the target does with an unmap; no gain or cost was measured. It is off because trims then
    // give no space back, and fill a thin LUN. `disk add` sets it if its trial of an unmap fails.
    // Set it yourself if you do not trust the target's promise of zeros. See
    // journal/giving-space-back.md.
    pub unmap: bool,
    /// `unmap=tried`: `disk add` has seen an unmap turn data into zeros.
    pub has_unmapped_data: bool,
    /// `mark=SECTOR`: where the fence is copied to. `disk add` sets it.
    pub mark_sector: Option<u64>,
    /// `old-mark=SECTOR`: where that copy was before the last resize.
    pub old_mark_sector: Option<u64>,
    /// What every login must find there. It is kept beside the URI, and not in it.
    pub identity: Option<VolumeId>,
    /// The disk for which a host logs in, or `None` for a command.
    pub disk: Option<DiskId>,
}

impl<T: Transport> Lun<T> {
    /// The LUN of a URI that has no options.
    pub(crate) fn at(address: T, identity: Option<VolumeId>) -> Self {
        Self {
            address,
            abort: true,
            unmap: true,
            has_unmapped_data: false,
            mark_sector: None,
            old_mark_sector: None,
            identity,
            disk: None,
        }
    }

    /// Takes an option that the URIs of every transport may have.
    pub(crate) fn set_option(&mut self, option: &str) -> Result<(), BadUri> {
        match option.split_once('=').map(|(name, value)| (name, value, value.parse())) {
            Some(("unmap", "no", _)) => self.unmap = false,
            Some(("unmap", "tried", _)) => self.has_unmapped_data = true,
            Some(("mark", _, Ok(sector))) => self.mark_sector = Some(sector),
            Some(("old-mark", _, Ok(sector))) => self.old_mark_sector = Some(sector),
            _ => return Err(BadUri("has an unknown option")),
        }
        Ok(())
    }

    /// The end of its URI, from the `?`. The transport's own options go `first`, or `between` the others.
    pub(crate) fn options(
        &self,
        first: Option<String>,
        between: impl IntoIterator<Item = String>,
    ) -> String {
        let unmap = (!self.unmap).then(|| "unmap=no".to_owned());
        let unmap = unmap.or(self.has_unmapped_data.then(|| "unmap=tried".to_owned()));
        let mark = self.mark_sector.map(|sector| format!("mark={sector}"));
        let mark = self.old_mark_sector.map(|it| format!("old-mark={it}")).into_iter().chain(mark);
        let options: Vec<_> = first.into_iter().chain(unmap).chain(between).chain(mark).collect();
        if options.is_empty() { String::new() } else { format!("?{}", options.join("&")) }
    }

    pub(crate) fn to_stored(&self) -> String {
        T::to_stored(self)
    }
}

impl<T> Deref for Lun<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.address
    }
}

impl<T: Transport> fmt::Display for Lun<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address.fmt(f)
    }
}

/// Comes after the last command that is repeated at a unit attention, and before the first write.
async fn confirm_unused(recheck: Recheck) -> Result<(), Fault> {
    recheck.passes().await.then_some(()).ok_or(Fault::Lost("the disk has come into use".into()))
}

/// Sessions cannot move between threads, and callers' tasks can.
pub(crate) async fn on_own_thread<T: Transport, R: Send + 'static>(
    lun: Lun<T>,
    work: impl AsyncFnOnce(&Lun<T>) -> Result<R, Fault> + Send + 'static,
) -> Result<R, AdminError> {
    let address = lun.to_string();
    let result = spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, work(&lun))
    });
    result.await.unwrap_or_else(|error| Err(Fault::Lost(error.to_string()))).map_err(|fault| {
        match fault {
            Fault::Lost(_) | Fault::Standby => {
                AdminError::Unreachable { address, source: std::io::Error::other(fault) }
            }
            fault => AdminError::Refused(format!("cannot use {address}: {fault}")),
        }
    })
}
