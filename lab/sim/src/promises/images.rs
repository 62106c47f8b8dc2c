//! A checkpoint's image never changes, and is a state that the guest's history passed through.
//!
//! Each sector that is seen, in the export or on the volume, could have held its content during
//! certain stretches of time. One instant must lie in the stretches of all sectors, after the
//! operator asked for the checkpoint and before its owner sent it to the registry. No log position
//! is consulted.
//!
//! A sector that an export does not mark as changed since an earlier checkpoint has had no write between
//! the two, and is the same in both images.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use tandem_log::DiskId;
use tandem_protocol::{
    Checkpoint, CommandId, Context, Entry, Extent, Generation, GuestError, GuestId, JobName,
};

use super::{Promise, Promises, Request, Tick, Verdict, ensure};
use crate::Ask;
use crate::stamp::{Content, SECTOR};
use crate::world::{Medium, Process};

#[derive(Default)]
pub(crate) struct Images {
    images: BTreeMap<Generation, Image>,
    /// The orders that may yet make a checkpoint, each with when it was given.
    orders: BTreeMap<CommandId, (Process, DiskId, Tick)>,
}

struct Image {
    disk: DiskId,
    /// The instants that fit all that has been seen of it.
    instants: RangeSet<Tick>,
    seen: BTreeMap<u64, Content>,
    /// Whether any entry has had it as ended.
    has_ended: bool,
    job: Option<JobName>,
    since: Option<JobName>,
    size_bytes: u64,
    /// From the order for it until it was sent to the registry.
    made: Range<Tick>,
    /// Other images, each with the sectors in which an export has said that the two are the same.
    same_as: BTreeMap<Generation, RangeSet<u64>>,
}

impl Images {
    pub fn ordered(&mut self, id: CommandId, to: Process, disk: DiskId, now: Tick) {
        self.orders.insert(id, (to, disk, now));
    }

    /// The sectors that an export of the last checkpoint has left unmarked.
    pub fn unmarked(&self, id: Generation) -> RangeSet<u64> {
        self.images[&id].same_as.values().next().cloned().unwrap_or_default()
    }

    /// How many pairs of images have been compared.
    pub fn comparisons(&self) -> u64 {
        self.images.values().map(|it| it.same_as.len() as u64).sum::<u64>() / 2
    }

    pub fn order_done(&mut self, id: CommandId) {
        self.orders.remove(&id);
    }

    /// A host sends an entry to the registry.
    pub fn proposed(&mut self, by: Process, entry: &Entry, now: Tick) {
        let disk = entry.spec.id;
        let Some(Checkpoint { id, job, size_bytes, .. }) = entry.held_checkpoint() else {
            return;
        };
        let orders = self.orders.values().filter(|order| (order.0, order.1) == (by, disk));
        let asked = orders.map(|order| order.2).min();
        self.images.entry(id).or_insert_with(|| Image {
            disk,
            instants: asked.map(|asked| asked..now).into_iter().collect(),
            seen: BTreeMap::new(),
            has_ended: false,
            job,
            since: entry.comparison().map(|it| it.since),
            size_bytes,
            made: asked.unwrap_or(now)..now,
            same_as: BTreeMap::new(),
        });
    }

    /// The registry has a new entry, by a host's doing or by a recovery's.
    pub fn stored(&mut self, old: &Entry, new: &Entry) {
        let held = |entry: &Entry| entry.held_checkpoint().map(|it| it.id);
        for (id, image) in self.images.iter_mut().filter(|(_, it)| it.disk == new.spec.id) {
            let was_known = new.rebuilt || held(old) == Some(*id);
            image.has_ended |= was_known && held(new) != Some(*id);
        }
    }
}

impl Promises {
    /// Checks the answer to a request at a checkpoint's export.
    pub(super) fn image_answered(
        &mut self,
        id: GuestId,
        result: &Result<Bytes, GuestError>,
    ) -> Verdict {
        let Request { connection, ask, began, met_bad_sector, .. } = self.request(id);
        let (disk, checkpoint) = (connection.disk, connection.generation);
        match (ask.clone(), result) {
            (Ask::Flush, Ok(_)) | (Ask::Write(_) | Ask::Zero(_), Err(GuestError::Invalid)) => {
                Ok(())
            }
            (Ask::Read(sectors), Ok(data)) if data.len() == sectors.clone().count() * SECTOR => {
                let contents = sectors.clone().zip(data.chunks(SECTOR));
                let contents = contents.map(|(sector, bytes)| Content::of(disk, sector, bytes));
                self.see(checkpoint, sectors, contents, "its export")
            }
            (Ask::Status(context, at), Ok(answer))
                if let Some(extents) =
                    Extent::decode(&mut &answer[..], (at.end - at.start) * SECTOR as u64) =>
            {
                let (mut found, mut start) = (RangeSet::new(), at.start);
                for Extent { bytes, is_set } in extents {
                    let end = start + bytes / SECTOR as u64;
                    found.extend((is_set == (context == Context::Holes)).then_some(start..end));
                    start = end;
                }
                match context {
                    Context::Changes => self.check_unmarked(checkpoint, found),
                    Context::Holes => self.check_holes(checkpoint, found),
                }
            }
            (_, Err(GuestError::Moved)) if self.images.images[&checkpoint].has_ended => Ok(()),
            (_, Err(GuestError::Damaged))
                if *met_bad_sector || self.unreadable_journals.get(&disk) > Some(began) =>
            {
                Ok(())
            }
            (_, Err(GuestError::Damaged)) => {
                self.admits_loss(disk, format_args!("#{} found a checkpoint damaged", id.0))
            }
            (ask, other) => Err(Promise::Checkpoint.broken(format!(
                "a checkpoint of d{} answered #{} ({ask:?}) with {:?}",
                disk.0,
                id.0,
                other.as_ref().map(Bytes::len)
            ))),
        }
    }

    /// Checks that a copy of a volume is a checkpoint's image.
    pub fn check_volume_is_image(&mut self, checkpoint: Checkpoint, volume: &Medium) -> Verdict {
        let disk = self.images.images[&checkpoint.id].disk;
        let sectors = 0..checkpoint.size_bytes / SECTOR as u64;
        let contents = sectors.clone().map(|it| Content::of(disk, it, &volume.sector(it)));
        self.see(checkpoint.id, sectors, contents, "the volume")
    }

    /// A hole stands for a read of zeros.
    fn check_holes(&mut self, id: Generation, holes: RangeSet<u64>) -> Verdict {
        let zeros = |at: Range<u64>| at.map(|_| Content::Zeros);
        holes
            .into_iter()
            .try_for_each(|at| self.see(id, at.clone(), zeros(at), "a hole of its export"))
    }

    /// Checks an export's word that these sectors have not been written since the earlier job's checkpoint.
    fn check_unmarked(&mut self, id: Generation, same: RangeSet<u64>) -> Verdict {
        if same.is_empty() {
            return Ok(());
        }
        let images = &mut self.images.images;
        let (Image { disk, since, .. }, made) = (&images[&id], images[&id].made.clone());
        let (disk, since) = (*disk, *since);
        let is_base = |it: &Image| (it.disk, it.job) == (disk, since) && it.made.end < made.end;
        let bases = images.iter().filter(|(_, it)| is_base(it) && it.has_ended);
        let Some((&base_id, base)) = bases.max_by_key(|(_, it)| it.made.end) else {
            return Err(Promise::Checkpoint.broken(format!("d{} has a map from nowhere", disk.0)));
        };
        ensure!(
            !same.overlaps(&(base.size_bytes / SECTOR as u64..u64::MAX)),
            Promise::Checkpoint,
            "a backup of d{} misses the space that the disk has grown by",
            disk.0
        );
        for (number, request) in (1..).zip(&self.requests) {
            let (Ask::Write(at) | Ask::Zero(at)) = &request.ask else { continue };
            let is_between = request.began > base.made.end
                && request.succeeded.is_some_and(|answered| answered < made.start);
            ensure!(
                !(request.connection.disk == disk
                    && is_between
                    && !at.is_empty()
                    && same.overlaps(at)),
                Promise::Checkpoint,
                "a backup of d{} misses #{number}, which wrote {at:?}",
                disk.0
            );
        }
        for (one, other) in [(id, base_id), (base_id, id)] {
            images
                .get_mut(&one)
                .expect("both are known")
                .same_as
                .entry(other)
                .or_default()
                .extend(same.clone());
        }
        self.compare_images(id, 0..u64::MAX)
    }

    /// Checks that what has been seen of some sectors is the same in the images that are said to share them.
    fn compare_images(&self, id: Generation, sectors: Range<u64>) -> Verdict {
        let image = &self.images.images[&id];
        for (other, same) in &image.same_as {
            let seen = image.seen.range(sectors.clone());
            for (sector, content) in seen.filter(|(sector, _)| same.contains(sector)) {
                let there = self.images.images[other].seen.get(sector).unwrap_or(content);
                ensure!(
                    there == content,
                    Promise::Checkpoint,
                    "a backup of d{} misses sector {sector}, whose images have {content} and {there}",
                    image.disk.0
                );
            }
        }
        Ok(())
    }

    fn see(
        &mut self,
        checkpoint: Generation,
        sectors: Range<u64>,
        contents: impl Iterator<Item = Content>,
        place: &str,
    ) -> Verdict {
        let image = self.images.images.get_mut(&checkpoint).expect("it was sent to the registry");
        let history = &self.histories[&image.disk];
        let writes = (1..).map(GuestId).zip(&self.requests).filter_map(|(id, request)| {
            let (at, content) = match &request.ask {
                Ask::Write(at) => (at, Content::Written(id)),
                Ask::Zero(at) => (at, Content::Zeros),
                _ => return None,
            };
            let counts = request.connection.disk == image.disk && !request.stale;
            let overlaps = at.start < sectors.end && sectors.start < at.end;
            (counts && overlaps).then_some(Write { at, content, request })
        });
        let writes: Vec<_> = writes.collect();
        for (sector, content) in sectors.clone().zip(contents) {
            let what = format_args!("{content} in sector {sector} of d{}", image.disk.0);
            if let Some(before) = image.seen.insert(sector, content) {
                ensure!(
                    before == content,
                    Promise::Checkpoint,
                    "{place} has {what}, after {before}"
                );
                continue;
            }
            let here: Vec<_> = writes.iter().filter(|it| it.at.contains(&sector)).collect();
            let was_initial = history.initial_content(sector) == content;
            let instants = stretches(content, was_initial, &here, history.forgiven);
            image.instants = image.instants.intersection(&instants).collect();
            ensure!(
                !image.instants.is_empty(),
                Promise::Checkpoint,
                "{place} has {what}, which the disk never had together with the rest of the image"
            );
        }
        self.compare_images(checkpoint, sectors)
    }
}

struct Write<'a> {
    at: &'a Range<u64>,
    content: Content,
    request: &'a Request,
}

/// When a sector with these writes may have held `content`: from when a write of it began, until a
/// write that began after that one's answer was acknowledged. An accepted loss may undo any write.
fn stretches(
    content: Content,
    was_initial: bool,
    writes: &[&Write],
    forgiven: Tick,
) -> RangeSet<Tick> {
    let sources = writes.iter().filter(|it| it.content == content);
    let sources = sources.map(|it| (it.request.began, it.request.succeeded.unwrap_or(Tick::MAX)));
    let stretch = |(began, answered)| {
        let later = writes.iter().filter(|it| it.request.began > answered);
        let lasting = later.filter_map(|it| it.request.succeeded).filter(|at| *at > forgiven);
        began..lasting.min().unwrap_or(Tick::MAX)
    };
    sources.chain(was_initial.then_some((0, 0))).map(stretch).collect()
}
