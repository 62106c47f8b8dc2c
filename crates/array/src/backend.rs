//! What a kind of array must provide. `drivers.rs` is the only place that tells the kinds apart.
//!
//! Every kind is a [`Backend`], and can [`Connect`]. The other traits are for what only some kinds have.

use std::convert::Infallible;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use tandem_log::{Epoch, HostId};
use tandem_protocol::{
    ArrayError, ArrayOp, DiskOnVolume, Growth, OpId, SessionsOf, Token, Volume, Window,
};

use crate::recheck::Recheck;
use crate::{AdminError, Adopted, BadUri, FenceTrial, OutdatedLogins, VolumeInfo};

/// Where completions go.
pub(crate) type Complete = Arc<dyn Fn(OpId, Result<Bytes, ArrayError>) + Send + Sync>;

/// One volume on one kind of array. It is connected to nothing until a method needs to be.
///
/// `Display` shows where the volume is, without any password or option.
#[async_trait]
pub(crate) trait Backend: fmt::Display + Send + Sync {
    /// The URI to keep in the registry, with its password and options.
    fn to_stored(&self) -> String;

    /// Finds the volume, and changes nothing.
    async fn inspect(&self) -> Result<VolumeInfo, AdminError>;

    /// Checks that the volume can fence a disk whose journal is to be at `journal`, and says what
    /// to put in that disk's entry. It changes none of the volume's data, and disturbs no user of it. What
    /// cannot be checked so is left to [`Reserved::try_fence`].
    async fn adopt(&self, journal: Range<u64>, allow_no_abort: bool)
    -> Result<Adopted, AdminError>;

    /// The same for a volume that a guest of this machine has open, and will only read under the fence.
    async fn adopt_beside_guest(
        &self,
        journal: Range<u64>,
        allow_no_abort: bool,
    ) -> Result<Adopted, AdminError> {
        self.adopt(journal, allow_no_abort).await
    }

    /// Has a guest that no longer writes to the volume give up whatever would keep an owner out.
    async fn relieve_guest(&self) -> Result<(), AdminError> {
        Ok(())
    }

    /// Makes room for a disk of `size_bytes` on the volume of the entry, `from`, or checks that there is
    /// room, or leaves both to the owner. It can be repeated, and does no harm if the disk never grows.
    async fn grow(&self, from: &Volume, size_bytes: u64) -> Result<Growth, AdminError>;

    /// Reads a part of the volume's own space, such as the journal's place, without a fence.
    /// It also returns the offset of any other sector
    /// that this back end would overwrite, and that holds foreign data.
    async fn read_spare(&self, journal: Range<u64>) -> Result<(Vec<u8>, Option<u64>), AdminError>;

    /// Returns the volume's fence, and the bytes of each extent that has no bad sector. It fences nobody.
    /// If the journal is kept apart, the extents count from its start.
    async fn peek(
        &self,
        extents: [Range<u64>; 2],
    ) -> Result<(Token, [Option<Bytes>; 2]), AdminError>;

    /// Raises the fence to `token`, unless it is there or higher already. No entry lists its sessions, so
    /// whatever it sends must be harmless at any later time.
    async fn fence(&self, token: Token) -> Result<(), AdminError>;

    /// Lets other programs write to the volume again. `epoch` is one that no host will ever use.
    async fn give_back(&self, epoch: Epoch, recheck: Recheck) -> Result<(), AdminError>;

    /// Writes a new disk's superblock at both offsets, unless an owner has fenced the volume. Returns false
    /// if the volume needs none, because it never forgets its fence.
    async fn write_first_superblock(
        &self,
        slots: [u64; 2],
        data: Bytes,
        recheck: Recheck,
    ) -> Result<bool, AdminError>;

    /// Durably zeroes parts of a journal that is on the volume, under a fence in `epoch`, which no host will ever use.
    async fn zero(
        &self,
        parts: Vec<Range<u64>>,
        epoch: Epoch,
        recheck: Recheck,
    ) -> Result<(), AdminError>;
}

/// A LUN, whose fence is a reservation that shuts out every other program, with a copy that moves as its disk grows.
#[async_trait]
pub(crate) trait Reserved: Sync {
    /// The same URI, for a disk that has grown so that its journal ends at this offset.
    fn with_journal_end(&self, offset: u64) -> String;

    /// If an earlier disk's reservation keeps [`Backend::adopt`] out, returns what that would put in the
    /// entry, as far as reading goes. It changes nothing.
    async fn lay_out_if_reserved(&self, journal: Range<u64>) -> Result<Option<Volume>, AdminError>;

    /// The fences that earlier disks may have left in places that depend on their sizes. A guest can
    /// have written any of them. It changes nothing.
    async fn search_for_fences(
        &self,
        only_further_on: Option<Duration>,
    ) -> Result<Vec<Token>, AdminError>;

    /// Returns the volume with a shorter `journal`, if [`Self::search_for_fences`] would miss the fence of this one.
    fn with_findable_journal(&self, journal: Range<u64>) -> Option<Volume>;

    /// Tries whether unmapping zeroes a part of a new journal's `ring`, and leaves that as it was. Returns
    /// the URI to store, and a warning if it does not.
    async fn try_unmapping(
        &self,
        ring: Range<u64>,
        recheck: Recheck,
    ) -> Result<(String, Option<String>), AdminError>;

    /// Makes the checks of an adopted volume that fail another user's writes. One that
    /// [`Self::lay_out_if_reserved`] has found reserved stays so throughout.
    async fn try_fence(
        &self,
        is_reserved: bool,
        allow_no_abort: bool,
    ) -> Result<FenceTrial, AdminError>;

    /// Ends the reservation of a [`Self::try_fence`] that was interrupted. It fails if there is any other.
    async fn end_trial(&self) -> Result<(), AdminError>;

    /// Where the fence's copy is, if a guest can have had that place, and no disk reaches `epoch`.
    fn forged_fence_copy(&self, epoch: Epoch) -> Option<u64>;

    /// Ends a host's sessions, for a command.
    async fn end_sessions_of(
        &self,
        host: HostId,
        initiator: &str,
        lost_portal: Option<&str>,
    ) -> Result<(), AdminError>;
}

/// A volume whose paths Tandem chooses among, and logs in to.
#[async_trait]
pub(crate) trait Portals: Sync {
    /// The paths to the volume.
    fn portals(&self) -> &[String];

    /// The same URI, with these further portals in place of any that it has.
    fn with_portals(&self, portals: &[String]) -> Result<String, BadUri>;

    /// The same URI, with the user and the password of `other`, if that has any.
    fn with_login_of(&self, other: &str) -> Result<String, BadUri>;

    /// Checks that each portal that is not `known` leads to the volume, and is under the fence of a
    /// disk that has reached `epoch`.
    async fn check_paths(&self, known: &[String], epoch: Epoch) -> Result<(), AdminError>;

    /// Checks that no portal that is not `known` makes the volume's writes depend on more paths than one.
    async fn check_groups(&self, known: &[String]) -> Result<(), AdminError>;

    /// Does for a command what [`SessionsOf::Hidden`] does for a host.
    async fn check_window(&self, window: &Window) -> Result<(), AdminError>;

    /// Whether each of its portals says that it is in another portal group than that session was.
    async fn lacks_group_of(&self, window: &Window) -> Result<bool, AdminError>;
}

/// A volume that Tandem sizes, and whose journal takes none of its own space.
#[async_trait]
pub(crate) trait JournalApart: Sync {
    /// Refuses a volume that has been made smaller than its disk. If it `may_restore`, it gives it that size again.
    async fn check_size(&self, disk_bytes: u64, may_restore: bool) -> Result<(), AdminError>;

    /// Whether a disk's data has gone back in time without its journal, which is kept apart. No owner may be writing.
    async fn has_gone_back_alone(&self, disk_bytes: u64) -> Result<bool, AdminError>;

    /// Returns once every part of the array that has some of the journal has answered. It changes nothing.
    async fn reach_journal(&self) -> Result<(), AdminError>;

    /// Deletes a journal that is kept apart, unless the volume has been fenced since `fence`.
    /// Returns false if a lack of space or another program has kept something of Tandem's past the disk.
    async fn erase_journal(&self, disk_bytes: u64, fence: Token) -> Result<bool, AdminError>;
}

/// A volume as one host reaches it.
pub(crate) struct OnHost<'a, V, S> {
    pub volume: V,
    /// What the host's sessions on this kind of array share.
    pub shared: &'a mut S,
    pub host: &'a Host,
}

/// What a host asks of a volume. Each kind of array implements it for an [`OnHost`].
pub(crate) trait Connect {
    /// Does the part of a login that fences nobody, if that is slow, since a session will soon follow.
    fn prepare(&mut self, disk: DiskOnVolume) -> LocalBoxFuture<'static, ()>;

    /// Begins a host's use of the volume under `token`. The first request will be its fence.
    fn session(&mut self, disk: DiskOnVolume, token: Token) -> Rc<dyn Session>;

    /// Succeeds once no write of these sessions can outlive the fence.
    fn end_sessions(
        &mut self,
        whose: SessionsOf,
        lost_portal: Option<String>,
    ) -> LocalBoxFuture<'static, Result<(), ArrayError>>;
}

/// One token's use of one volume. It lives on the array client's thread, and must not block it.
pub(crate) trait Session {
    /// Starts a request, under the contract of [`ArrayOp`], and completes it exactly once.
    fn submit(self: Rc<Self>, op: OpId, request: ArrayOp);

    /// Nothing more will be submitted. What is in flight must complete within a few seconds, as
    /// broken if need be. The fence stays.
    fn release(self: Rc<Self>);
}

/// What all of a host's sessions share.
pub(crate) struct Host {
    /// Whether any request has had [`DiskOnVolume::may_make_room`], which can come in the middle of a session.
    pub may_make_room: Rc<std::cell::Cell<bool>>,
    pub complete: Complete,
    pub outdated: Option<OutdatedLogins>,
    pub keep_alive: KeepAlive,
}

/// An array client that is dropped waits a little until every copy of this has been.
pub(crate) type KeepAlive = mpsc::Sender<Infallible>;
