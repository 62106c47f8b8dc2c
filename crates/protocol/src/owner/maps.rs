//! Preparing the maps of written chunks for a new checkpoint. `super::array::maps` reads and writes them.

use super::Owner;
use crate::rules::{Rule, holds};
use crate::volume::chunks::Chunks;
use crate::volume::map_area::MapId;
use crate::{Comparison, Gap, Generation, JobName};

/// What the swap that stores a checkpoint says of the maps.
#[derive(Clone, Copy)]
pub struct Prepared {
    pub map: Result<MapId, Gap>,
    pub comparison: Option<Comparison>,
}

impl Owner {
    /// For a checkpoint whose position is fixed: writes its blank map, and completes the one that it ends.
    /// If it ends none, `ready` is called without waiting for the array.
    pub(super) async fn prepare_maps(
        &self,
        id: Generation,
        since: Option<JobName>,
        ready: impl FnOnce(Prepared),
    ) {
        let _turn = self.tracking.preparing.take(1).await;
        let placed = self.volume.place_new_map(&self.claim, id, since).await;
        let write_blank = async || {
            if let Ok(map) = placed {
                self.volume.write_map(&self.claim, map, &Chunks::new(map.grid)).await;
            }
        };
        if self.entry().running_map().is_none() {
            self.tracking.is_writing_first.set(true);
            ready(self.compare(placed, since).await);
            write_blank().await;
            self.tracking.is_writing_first.set(false);
            return self.changed.notify();
        }
        write_blank().await;
        self.changed.until(|| self.knows_all_written()).await;
        // Without a stamp, a volume that has lost the end of the running map would go unnoticed.
        let is_refused = holds(Rule::MapBeforeCheckpoint)
            && self.volume.stamp_unless_refused(&self.claim).await.is_err();
        ready(self.compare(if is_refused { Err(Gap::Damaged) } else { placed }, since).await);
    }

    async fn compare(&self, map: Result<MapId, Gap>, since: Option<JobName>) -> Prepared {
        let Some(since) = since else { return Prepared { map, comparison: None } };
        let marked = match map {
            Ok(_) => self.bytes_written_since(since).await,
            Err(gap) => Err(gap),
        };
        Prepared { map, comparison: Some(Comparison { since, marked }) }
    }

    async fn bytes_written_since(&self, job: JobName) -> Result<u64, Gap> {
        let maps = self.entry().maps_since(job)?;
        (!self.has_running_map_failed()).then_some(()).ok_or(Gap::Damaged)?;
        Ok(self.volume.join_maps(&self.claim, &maps).await.ok_or(Gap::Damaged)?.marked_bytes())
    }
}
