//! Noticing that a clone's parents are no longer as librbd opened them.
//!
//! librbd opens an image's parents once, and hears of no change to them. If a parent that is a clone itself is
//! flattened, or a parent's migration ends, the snapshot behind it can be deleted. librbd then goes on reading that
//! snapshot, gets zeros or later writes, and copies them into the clone. So a login reads the parents' headers before
//! it opens the image, and reads them again after each read and before each write. Any change takes a new login.

use std::ffi::{CStr, CString};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_executor::block_on;
use futures_util::future::{try_join, try_join_all};
use rustix::io::Errno;

use super::client::{Client, Image, PoolName, c_string};
use super::copies::ObjectSets;
use super::fault::{Fault, unless_missing};
use super::lock;

/// An image gets another parent when that is prepared for a migration. Its source goes only after two more commands,
/// which take longer than this. A look at each request would double what a clone costs its OSDs.
const OWN_LINK_TRUSTED_FOR: Duration = Duration::from_millis(50);

/// Stands for every answer about a snapshot that [is kept](is_kept).
const KEPT: Vec<u8> = Vec::new();

/// What a login relies on. It is empty for an image that is no clone.
#[derive(Default)]
pub(super) struct Lineage {
    /// The image's own link to its parent. librbd follows a change of that, to a parent of which this knows nothing.
    own_link: Option<Fact>,
    own_link_seen_at: Mutex<Option<Instant>>,
    /// Each parent's link to its own parent, and the state of its migration, for those that have either.
    links: Vec<Fact>,
    /// That each snapshot behind the first parent [is kept](is_kept). A flatten can delete one before it drops its link.
    snapshots: Vec<Fact>,
    /// Set if it has such links. The login then makes its own [copies](super::copies) of the parents' objects.
    pub object_sets: Option<ObjectSets>,
}

/// A call to a method of Ceph's class `rbd` on an image's header, and its answer.
struct Fact {
    /// `None` for the client's own pool.
    pool: Option<PoolName>,
    header: CString,
    method: &'static CStr,
    input: Bytes,
    answer: Option<Vec<u8>>,
}

impl Lineage {
    /// Blocks. It holds for a handle that is opened afterwards.
    pub(super) fn of(image: &Image) -> Result<Self, Fault> {
        let (client, mut lineage) = (&image.client, Self::default());
        if image.has_parent()? {
            lineage.own_link = Some(Fact::learn(client, None, &image.id()?, c"parent_get", &[])?);
            lineage.add_parents_of(image, false)?;
            lineage.object_sets =
                (!lineage.links.is_empty()).then(|| image.object_sets()).transpose()?;
        }
        Ok(lineage)
    }

    fn add_parents_of(&mut self, child: &Image, is_behind_first: bool) -> Result<(), Fault> {
        let parent = child.parent()?;
        let (image, id) = (child.open_parent(&parent)?, parent.id.to_string_lossy());
        let learn = |method, input: &[u8]| {
            Fact::learn(&child.client, Some(parent.pool.clone()), &id, method, input)
        };
        if is_behind_first {
            let snapshot = learn(c"snapshot_get", &parent.snapshot.to_le_bytes())?;
            // A flatten copies no zeros. Where this snapshot had them, librbd would now read its parent's data.
            if snapshot.answer != Some(KEPT) && image.has_parent()? {
                return Err(Fault::Unusable(
                    "`rbd flatten` of one of its parents has not finished, and Ceph can read that parent wrongly \
                     until then. If the flatten was killed, run it again, and then check the disk's data"
                        .into(),
                ));
            }
            self.snapshots.push(snapshot);
        }
        if image.is_migrating()? {
            self.links.push(learn(c"migration_get", &[])?);
        }
        // To librbd, the source of a migration is a parent too, which it does not name.
        if image.has_parent()? && unless_missing(image.parent())?.is_some() {
            self.links.push(learn(c"parent_get", &[])?);
            self.add_parents_of(&image, true)?;
        }
        Ok(())
    }

    /// Succeeds if all that librbd has read through the parents so far was right.
    pub(super) async fn check(&self, client: &Client) -> Result<(), Fault> {
        let parents = Fact::check_all(client, self.links.iter().chain(&self.snapshots));
        try_join(self.check_own_link(client), parents).await.map(drop)
    }

    async fn check_own_link(&self, client: &Client) -> Result<(), Fault> {
        let (now, seen_at) = (Instant::now(), *lock(&self.own_link_seen_at));
        let is_due = seen_at.is_none_or(|at| now - at > OWN_LINK_TRUSTED_FOR);
        let Some(link) = self.own_link.as_ref().filter(|_| is_due) else { return Ok(()) };
        let answer = link.ask(client).await?;
        // Ceph's `ParentImageSpec` has six bytes of framing, and then a pool's id, which is -1 after a flatten.
        let is_flattened = answer.as_ref().is_some_and(|it| it.get(6..14) == Some(&[0xff; 8]));
        if answer != link.answer && !is_flattened {
            return Err(Fault::ParentChanged);
        }
        *lock(&self.own_link_seen_at) = Some(now);
        Ok(())
    }
}

impl Fact {
    fn learn(
        client: &Client,
        pool: Option<PoolName>,
        image_id: &str,
        method: &'static CStr,
        input: &[u8],
    ) -> Result<Self, Fault> {
        let (header, input) = (c_string(&format!("rbd_header.{image_id}")), input.to_vec().into());
        let fact = Self { pool, header, method, input, answer: None };
        Ok(Self { answer: block_on(fact.ask(client))?, ..fact })
    }

    async fn ask(&self, client: &Client) -> Result<Option<Vec<u8>>, Fault> {
        let Self { pool, header, method, input, .. } = self;
        match client.ask_header(pool.as_ref(), header, method, input.clone()).await {
            // That is the answer of an image whose migration has been committed.
            Err(fault) if fault.is(Errno::INVAL) && *method == c"migration_get" => Ok(None),
            // Its name and the number of its clones may change.
            Ok(snapshot) if *method == c"snapshot_get" && is_kept(&snapshot) == Some(true) => {
                Ok(Some(KEPT))
            }
            answer => unless_missing(answer),
        }
    }

    async fn check_all(
        client: &Client,
        facts: impl IntoIterator<Item = &Self>,
    ) -> Result<(), Fault> {
        let check = async |fact: &Self| match fact.ask(client).await? == fact.answer {
            true => Ok(()),
            false => Err(Fault::ParentChanged),
        };
        try_join_all(facts.into_iter().map(check)).await.map(drop)
    }
}

/// Whether Ceph's `SnapshotInfo` shows a snapshot whose data cannot be going.
///
/// A snapshot's record outlasts its data. But librbd drops the data only of one that is in the trash and has no clone
/// left, and such a snapshot never gets another.
fn is_kept(snapshot: &[u8]) -> Option<bool> {
    const TRASH: usize = 2;
    let number = |at: usize| Some(u32::from_le_bytes(*snapshot.get(at..)?.first_chunk()?) as usize);
    // After the framing and the id come the namespace's length and its type.
    let (name_at, namespace) = (20 + number(16)?, number(20)?);
    // The image's size and a time lie between the name and the number of clones.
    let clones = number(name_at + 4 + number(name_at)? + 16)?;
    Some(namespace != TRASH || clones > 0)
}
