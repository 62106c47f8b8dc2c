//! What a holder says that it has of a disk's log.

use std::ops::Range;

use tandem_log::{DiskId, Seq, Span};

use super::store::Store;
use crate::limits::MAX_INVENTORY_RUNS;
use crate::message::{Caveats, Inventory};
use crate::node::Node;
use crate::rules::{Rule, holds};

impl Node {
    /// Whether an inventory would have this position.
    pub fn lists(&self, disk: DiskId, seq: Seq) -> bool {
        let (page, _) = self.holder.store.borrow().inventory(disk, seq);
        page.have.first().is_some_and(|seqs| seqs.contains(&seq))
    }
}

/// Adds a run that lies past all of `ranges`, and joins it to the last if they touch.
fn append(ranges: &mut Vec<Range<Seq>>, run: &Range<Seq>) {
    match ranges.last_mut() {
        Some(last) if last.end == run.start => last.end = run.end,
        _ => ranges.push(run.clone()),
    }
}

impl Store {
    /// One page of what is here of a disk's log, starting with the run that reaches past `from`.
    pub fn inventory(&self, disk: DiskId, from: Seq) -> (Inventory, Caveats) {
        let view = &self.view;
        let tells_of_loss = holds(Rule::GivenUpDriveIsLost);
        let incomplete = self.spaces.iter().any(|space| space.unread.concerns(disk))
            || (view.has_given_up && tells_of_loss);
        let mut caveats = Caveats {
            has_unread_drive: view.has_unread,
            has_given_up_drive: view.has_given_up,
            ..Caveats::default()
        };
        let Some(extents) = self.extents.get(&disk) else {
            return (Inventory { incomplete, ..Inventory::default() }, caveats);
        };
        let needed = extents.watermark..Seq::FIRST_FILL;
        let damaged = extents.damaged.iter().filter_map(|seqs| seqs.overlap(&needed));
        let missing = damaged.filter_map(|seqs| extents.runs.gaps(&seqs).last());
        let mut damaged_until = missing.map(|seqs| seqs.end).max().unwrap_or_default();

        let log = extents.watermark.max(from).min(Seq::FIRST_FILL)..Seq::FIRST_FILL;
        let mut runs = extents.runs.overlapping(&log);
        // Small flash has short pages, so that small tests need several too.
        let page = (self.geometry.segments as usize / 4).clamp(1, MAX_INVENTORY_RUNS);
        let mut have = Vec::new();
        for (run, location) in runs.by_ref().take(page) {
            let drive = location.segment.drive();
            if view.readable.has(drive) {
                append(&mut have, run);
                let counts = view.vouched_for.has(drive) && !self.is_suspect(location.segment);
                if !counts {
                    append(&mut caveats.suspect, run);
                }
            } else if !view.gone.has(drive) {
                caveats.away_until = run.end;
            } else if tells_of_loss {
                damaged_until = damaged_until.max(run.end);
            }
        }
        let inventory = Inventory {
            have,
            continues_at: runs.next().map(|(run, _)| run.start),
            committed: extents.committed,
            incomplete,
            damaged_until,
            last_served: None,
        };
        (inventory, caveats)
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::Geometry;
    use tandem_log::segment::Run;

    use super::super::store::{Location, SegmentId};
    use super::*;
    use crate::limits::MAX_MESSAGE_BYTES;
    use crate::message::Reply;
    use crate::{DriveIndex, Shard};

    fn encoded_bytes(reply: Reply) -> usize {
        let mut bytes = Vec::new();
        postcard::to_io(&reply, &mut bytes).expect("a vector takes anything");
        bytes.len()
    }

    #[test]
    fn a_log_in_too_many_pieces_for_one_message_is_listed_whole_in_pages_that_fit() {
        let geometry = Geometry::new(512, 8 << 20, 400_000);
        let (mut store, disk) = (Store::new(geometry, Shard::only().into()), DiskId(1));
        let starts = (0..500_000).map(|piece| (1 << 30) + 4 * piece);
        let pieces: Vec<_> = starts.map(|start| Seq(start)..Seq(start + 2)).collect();
        store.view.readable.set(DriveIndex(0), true);
        let location = Location::of(SegmentId(0), &Run { seqs: Seq(0)..Seq(1), offset: 0 });
        for piece in pieces.iter().cloned() {
            store.extents(disk).runs.insert(piece, location);
        }
        let whole = Inventory { have: pieces.clone(), ..Inventory::default() };
        assert!(encoded_bytes(Reply::Inventory(whole)) > MAX_MESSAGE_BYTES);

        let (mut listed, mut next) = (Vec::new(), Some(Seq(0)));
        while let Some(from) = next {
            let (page, caveats) = store.inventory(disk, from);
            listed.extend(page.have.iter().cloned());
            next = page.continues_at;
            assert!(encoded_bytes(Reply::Inventory(page.clone())) < MAX_MESSAGE_BYTES / 2);
            assert_eq!(caveats.suspect, page.have);
            assert!(
                encoded_bytes(Reply::PartialInventory((page, caveats).into()))
                    < MAX_MESSAGE_BYTES / 2
            );
        }
        assert!(listed == pieces);
    }
}
