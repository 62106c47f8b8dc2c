//! Copying a clone's objects from parents that can change.
//!
//! At a first write to a part of an object, librbd copies the rest from the parents. It reads them whenever that write
//! gets its turn, which can be after any look at the [lineage](super::lineage), and a wrong copy is there for good.
//! So the login reads such an object itself, checks the lineage, and writes all of it back before the first write.
//!
//! A write that covers an object needs no copy. The host sends no two writes to the same bytes at once, so none
//! overlaps a copy either.
//!
//! If the clone has snapshots, librbd copies the object for those before any write, even one that covers it. An OSD
//! ignores such a copy of an object that exists, so the login first makes the object itself, past librbd.
//! It makes only what librbd would, since librbd alone keeps the object maps.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::CString;
use std::ops::Range;
use std::rc::Rc;

use futures_util::future::join_all;
use tokio::sync::Mutex;

use super::client::{Image, PoolName, c_string};
use super::fault::Fault;
use super::full::{WhenFull, Writer};
use super::open_image::OpenImage;
use crate::journal_area::is_zeros;

/// A large trim can need hundreds.
const COPIES_AT_ONCE: usize = 8;

/// What a login knows of each object set that has needed a copy, by its first byte.
#[derive(Default)]
pub(super) struct Copies(RefCell<HashMap<u64, Rc<Mutex<State>>>>);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unknown,
    /// Its copy has not succeeded, and may yet land on a later write.
    InDoubt,
    /// The clone has it.
    Own,
}

impl Copies {
    /// Returns when librbd needs no parent for a write or a trim of `bytes`, or has only parents that cannot change.
    pub(super) async fn prepare(
        &self,
        open: &OpenImage,
        writer: &Writer,
        bytes: &Range<u64>,
    ) -> Result<(), Fault> {
        let image = &open.connection.image;
        let sets = image.lineage.object_sets.as_ref();
        let Some(sets) = sets.filter(|_| image.when_full != WhenFull::IsNotSent) else {
            return Ok(());
        };
        let is_covered = |start: &u64| bytes.start <= *start && start + sets.bytes <= bytes.end;
        let touched = bytes.start / sets.bytes..bytes.end.div_ceil(sets.bytes);
        let mut starts = Vec::from_iter(touched.map(|it| it * sets.bytes));
        if starts.iter().any(is_covered) && !open.call(has_snapshots).await? {
            starts.retain(|it| !is_covered(it));
        }
        let prepare = async |start: &u64| {
            let state = self.0.borrow_mut().entry(*start).or_default().clone();
            let mut state = state.lock().await;
            match *state {
                State::Unknown => copy(open, writer, sets, *start, &mut state).await,
                State::InDoubt => Err(Fault::Unusable("a copy from its parent has failed".into())),
                State::Own => Ok(()),
            }
        };
        // Each is awaited even if another fails, so that none is left on its way.
        for some in starts.chunks(COPIES_AT_ONCE) {
            join_all(some.iter().map(prepare)).await.into_iter().try_for_each(|it| it)?;
        }
        Ok(())
    }
}

fn has_snapshots(image: &Image) -> Result<bool, Fault> {
    Ok(!image.snapshot_sizes()?.is_empty())
}

/// How an image is divided. A set is one object, unless the image is striped over several.
pub(super) struct ObjectSets {
    pub bytes: u64,
    /// How many objects a set has. They take turns at its units.
    pub objects: u64,
    pub unit_bytes: u64,
    /// What the objects' names begin with.
    pub prefix: String,
    pub pool: PoolName,
}

impl ObjectSets {
    /// The name and the content of each object that has a part of `data`, which is the set at `start`.
    fn split(&self, start: u64, data: &[u8]) -> impl Iterator<Item = (CString, Vec<u8>)> {
        let units = data.chunks(self.unit_bytes as usize);
        (0..self.objects).take(units.len()).map(move |place| {
            let number = start / self.bytes * self.objects + place;
            let own = units.clone().skip(place as usize).step_by(self.objects as usize);
            (c_string(&format!("{}.{number:016x}", self.prefix)), Vec::from_iter(own).concat())
        })
    }
}

async fn copy(
    open: &OpenImage,
    writer: &Writer,
    sets: &ObjectSets,
    start: u64,
    state: &mut State,
) -> Result<(), Fault> {
    let (set_bytes, is_striped) = (sets.bytes, sets.objects > 1);
    let missing = move |image: &Image| {
        let set = start..(start + set_bytes).min(image.size_bytes()?);
        let shared_bytes = image.shared_bytes()?;
        let is_inherited =
            start < shared_bytes && (is_striped || image.own_data(set.clone())?.is_empty());
        Ok(is_inherited.then_some((set, shared_bytes)))
    };
    let missing = open.on_own_thread(move |held| missing(&held.connection.image)).await?;
    if let Some((set, shared_bytes)) = missing {
        let (image, len) = (&open.connection.image, (set.end - set.start) as usize);
        let data = image.read(start, len).await?;
        image.lineage.check(&image.client).await?;
        let snapshots = open.call(Image::snapshot_ids).await?;
        if !snapshots.is_empty() {
            let with_parent = (shared_bytes - start).div_ceil(sets.unit_bytes) as usize;
            for (object, content) in sets.split(start, &data).take(with_parent) {
                // librbd gives snapshots no copy of zeros, and so would not enter one in their maps.
                let (content, left_out): (&[u8], &[u64]) =
                    if is_zeros(&content) { (&[], &snapshots) } else { (&content, &[]) };
                writer
                    .send(open, 0..0, |it| {
                        it.client.copy_up(&sets.pool, &object, content, left_out)
                    })
                    .await?;
            }
        }
        *state = State::InDoubt;
        let write = |it: &Image| match is_zeros(&data) {
            true => it.zero(start, len, true),
            false => it.write(start, data.into()),
        };
        if let Err(fault) = writer.send(open, 0..0, write).await {
            // The writer sends nothing more until a write that a full pool holds back has landed.
            if fault.is_no_space() {
                *state = State::Unknown;
            }
            return Err(fault);
        }
    }
    *state = State::Own;
    Ok(())
}
