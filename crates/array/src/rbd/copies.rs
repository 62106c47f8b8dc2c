//! Copying a clone's objects from parents that can change.
//!
//! At a first write to a part of an object, librbd copies the rest from the parents. It reads them whenever that write
//! gets its turn, which can be after any look at the [lineage](super::lineage), and a wrong copy is there for good.
//! So the login reads such an object itself, checks the lineage, and writes all of it back before the first write.
//!
//! A write that covers an object needs no copy. The host sends no two writes to the same bytes at once, so none
//! overlaps a copy either.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;

use tokio::sync::Mutex;

use super::client::Image;
use super::fault::Fault;
use super::full::{WhenFull, Writer};
use super::open_image::OpenImage;
use crate::journal_area::is_zeros;

/// What a login knows of each object set that it has written to in part, by its first byte.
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
        let Some(sets) =
            image.lineage.object_sets.filter(|_| image.when_full != WhenFull::IsNotSent)
        else {
            return Ok(());
        };
        for edge in [bytes.start, bytes.end].into_iter().filter(|it| it % sets.bytes != 0) {
            let start = edge - edge % sets.bytes;
            let state = self.0.borrow_mut().entry(start).or_default().clone();
            let mut state = state.lock().await;
            match *state {
                State::Unknown => copy(open, writer, sets, start, &mut state).await?,
                State::InDoubt => {
                    return Err(Fault::Unusable("a copy from its parent has failed".into()));
                }
                State::Own => {}
            }
        }
        Ok(())
    }
}

/// How an image is divided. A set is one object, unless the image is striped over several.
#[derive(Clone, Copy)]
pub(super) struct ObjectSets {
    pub bytes: u64,
    pub is_striped: bool,
}

async fn copy(
    open: &OpenImage,
    writer: &Writer,
    sets: ObjectSets,
    start: u64,
    state: &mut State,
) -> Result<(), Fault> {
    let missing = move |image: &Image| {
        let set = start..(start + sets.bytes).min(image.size_bytes()?);
        let is_inherited = start < image.shared_bytes()?
            && (sets.is_striped || image.own_data(set.clone())?.is_empty());
        Ok(is_inherited.then_some(set))
    };
    if let Some(set) = open.on_own_thread(move |held| missing(&held.connection.image)).await? {
        let (image, len) = (&open.connection.image, (set.end - set.start) as usize);
        let data = image.read(start, len).await?;
        image.lineage.check(&image.client).await?;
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
