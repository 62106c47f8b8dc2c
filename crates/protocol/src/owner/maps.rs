//! Giving a new map of written chunks the records that are already in the log. `super::written` keeps the maps.

use std::rc::Rc;

use tandem_log::{Sector, Seq};

use super::Owner;
use super::written::RunningMap;
use crate::Urgency;
use crate::rules::{Rule, holds};

impl Owner {
    /// Starts or stops keeping a map, as the entry says.
    pub(super) fn follow_running_map(self: &Rc<Self>) {
        if let Some(map) = self.written.follow_entry(&self.claim) {
            let floor = self.entry().running_from().max(self.watermark());
            self.spawn(Urgency::Background, |owner| owner.mark_inherited_log(map, floor));
        }
    }

    /// The index keeps every live record above the watermark, and no sweep begins until this is done. A
    /// write that replaces one meanwhile marks its chunks by itself.
    async fn mark_inherited_log(self: Rc<Self>, map: Rc<RunningMap>, floor: Seq) {
        let has_records =
            self.entry().log_until(self.log.committed()).iter().any(|it| it.end > floor);
        if has_records && holds(Rule::MarkInheritedLog) {
            self.log.index_loaded(&self.claim).await;
            let mut from = Sector(0);
            while let Some(pieces) = self.log.stride(&mut from).await {
                let logged = pieces.iter().filter(|it| it.version.is_logged(floor));
                logged.for_each(|it| map.mark_inherited(&it.range));
            }
            // The last owner may have destaged those records, and have failed to write the map.
            if map.has_marks() {
                self.volume.require_stamp(&self.claim);
            }
        }
        map.finish_inheriting();
        self.changed().notify();
    }
}
