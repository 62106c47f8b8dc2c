//! Which maps of written chunks a disk's volume has, for incremental backups.
//!
//! Every chunk that has been written since the last listed checkpoint is in that one's map, or has a
//! record above the watermark. `owner/written.rs` keeps that true. Whatever could make it false calls
//! [`Entry::forget_written`], and the next backup is then a full one.

use serde::{Deserialize, Serialize};
use tandem_log::Seq;

use crate::volume::map_area::{MapArea, MapId};
use crate::{Checkpoint, Entry, Generation, JobName, Refusal};

/// Bounds the entry.
const MOST_MAPS: usize = 7;

/// The entry's list of maps, which needs the fourth format. It is part of the log's state, and a recovery
/// empties it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WriteHistory {
    /// Of the last checkpoint.
    comparison: Option<Comparison>,
    /// The oldest first, and the *running* one last.
    maps: Vec<Listed>,
    /// The position of the running map's checkpoint.
    running_from: Seq,
    /// Why there is no map before those.
    gap: Gap,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    /// There is none if an earlier map, which is gone, had the same.
    job: Option<JobName>,
    /// Its checkpoint was made with `--since`, so the job's next run will ask for it.
    is_in_chain: bool,
    map: MapId,
}

/// How a checkpoint compared with an earlier job's, when it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Comparison {
    /// The earlier job.
    pub since: JobName,
    /// How many bytes were marked, or why all are.
    pub marked: Result<u64, Gap>,
}

/// Why Tandem cannot tell what has been written since a job's checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Gap {
    #[error("none of the checkpoints that the disk remembers was that job's")]
    UnknownJob,
    #[error("the disk was detached, so anything may have written to its volume")]
    Detach,
    #[error("a loss of data, or a restore of the volume, was accepted")]
    Loss,
    #[error("the volume went back in time")]
    Rollback,
    #[error("etcd was recovered")]
    Recovery,
    #[error("a takeover found no free flash, and had to destage the log first")]
    NoSpace,
    #[error("the disk had the write-through policy")]
    WriteThrough,
    #[error("changes are tracked only from the first checkpoint after `tandem upgrade commit`")]
    OlderRelease,
    #[error("the array journal was using the place where the map of changes belongs")]
    NoRoom,
    #[error("the array has failed to write the map of changes, or to give it back")]
    Damaged,
}

/// A map that must make room for a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Eviction {
    pub map: MapId,
    /// The one before it, which must get its marks.
    pub heir: Option<MapId>,
}

impl JobName {
    /// The NBD metadata context that marks what has been written since this job's checkpoint.
    pub fn bitmap_context(self) -> String {
        format!("qemu:dirty-bitmap:{}", String::from(self))
    }
}

impl WriteHistory {
    pub(super) fn is_sound(&self) -> bool {
        self.maps.len() <= MOST_MAPS && self.maps.iter().all(|it| it.map.is_sound())
    }
}

impl Entry {
    fn listed_maps(&self) -> &[Listed] {
        self.written.as_ref().map_or(&[], |it| &it.maps)
    }

    /// Why a job that has no map has none.
    fn gap(&self) -> Gap {
        let without = if self.checkpoint.is_some() { Gap::OlderRelease } else { Gap::UnknownJob };
        self.written.as_ref().map_or(without, |it| it.gap)
    }

    /// The maps that can be relied on, the oldest first.
    pub(crate) fn maps(&self) -> Vec<MapId> {
        self.listed_maps().iter().map(|it| it.map).collect()
    }

    /// The map of what has been written since the last checkpoint, if owners must keep one.
    pub(crate) fn running_map(&self) -> Option<MapId> {
        self.listed_maps().last().map(|it| it.map)
    }

    /// The records that the running map must mark begin here.
    pub(crate) fn running_from(&self) -> Seq {
        self.written.as_ref().map_or(Seq(0), |it| it.running_from)
    }

    /// If several checkpoints had that name, the first one counts.
    fn place_of(&self, job: JobName) -> Option<usize> {
        self.listed_maps().iter().position(|it| it.job == Some(job))
    }

    /// The maps from `job`'s to the running one.
    pub(crate) fn maps_since(&self, job: JobName) -> Result<Vec<MapId>, Gap> {
        Ok(self.maps().split_off(self.place_of(job).ok_or(self.gap())?))
    }

    /// Where the map of a new checkpoint goes, or else which must go first. The one that the new checkpoint is
    /// compared with stays, so runs that die cost no full backup, and nor do checkpoints without `--since`.
    pub(crate) fn place_map(
        &self,
        id: Generation,
        since: Option<JobName>,
    ) -> Result<MapId, Eviction> {
        let (listed, base) = (self.listed_maps(), since.and_then(|it| self.place_of(it)));
        let free = MapArea::of(&self.spec).place(id, &self.maps());
        free.filter(|_| listed.len() < MOST_MAPS).ok_or_else(|| {
            let worth =
                |at: &usize| (at + 1 == listed.len(), Some(*at) == base, listed[*at].is_in_chain);
            let at = (0..listed.len()).min_by_key(worth).expect("an empty area has room");
            Eviction { map: listed[at].map, heir: at.checked_sub(1).map(|it| listed[it].map) }
        })
    }

    /// Takes a map off the list, and all before it too, unless its heir `has_marks`.
    pub(crate) fn evict_map(&mut self, map: MapId, has_marks: bool) {
        let Some(history) = self.written.as_mut() else { return };
        let Some(at) = history.maps.iter().position(|it| it.map == map) else { return };
        let first = if has_marks { at } else { 0 };
        let gone = Vec::from_iter(history.maps.drain(first..=at).map(|it| it.job));
        history.maps[first..]
            .iter_mut()
            .filter(|it| gone.contains(&it.job))
            .for_each(|it| it.job = None);
        history.gap = if has_marks { Gap::UnknownJob } else { Gap::Damaged };
    }

    /// Stores a new checkpoint, which ends the running map and begins `map`.
    pub(crate) fn set_checkpoint(
        &mut self,
        new: Checkpoint,
        map: Result<MapId, Gap>,
        comparison: Option<Comparison>,
    ) {
        let mut maps = self.listed_maps().to_vec();
        let gap = map.err().unwrap_or(if maps.is_empty() { self.gap() } else { Gap::UnknownJob });
        match map {
            Ok(map) => maps.push(Listed { job: new.job, is_in_chain: comparison.is_some(), map }),
            Err(_) => maps.clear(),
        }
        let is_tracked = map != Err(Gap::OlderRelease);
        self.written = is_tracked
            .then(|| WriteHistory { comparison, maps, running_from: new.position, gap }.into());
        self.checkpoint = Some(new);
    }

    /// Stores a new checkpoint that no later one can be compared with. The running map goes on.
    pub(crate) fn set_checkpoint_without_map(&mut self, new: Checkpoint) {
        match self.written.as_mut().filter(|it| !it.maps.is_empty()) {
            Some(history) => (history.comparison, self.checkpoint) = (None, Some(new)),
            None => self.set_checkpoint(new, Err(Gap::Damaged), None),
        }
    }

    /// How the last checkpoint compared with an earlier one, if it was made with `--since`.
    pub fn comparison(&self) -> Option<Comparison> {
        self.written.as_ref()?.comparison
    }

    /// The earlier checkpoints since which the last one's export marks every write, unless it marks everything.
    pub fn compared_checkpoints(&self) -> Option<Vec<Generation>> {
        let Comparison { since, .. } = self.comparison().filter(|it| it.marked.is_ok())?;
        let maps = self.maps_since(since).ok()?;
        Some(maps.split_last()?.1.iter().map(|it| it.checkpoint).collect())
    }

    /// Refuses to compare the last checkpoint with another job than the one that it was made with.
    pub(crate) fn check_since(&self, since: Option<JobName>) -> Result<(), Refusal> {
        let fixed = self.comparison().map(|it| it.since);
        let flag = fixed.map_or("no --since".into(), |it| format!("--since {}", String::from(it)));
        (since.is_none() || since == fixed).then_some(()).ok_or(Refusal::OtherSince(flag))
    }

    /// Gives up all maps, because the disk may have changed in a way that they do not show.
    pub(crate) fn forget_written(&mut self, why: Gap) {
        if let Some(history) = self.written.as_mut().filter(|it| !it.maps.is_empty()) {
            (history.maps, history.gap) = (Vec::new(), why);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(night: u64) -> JobName {
        JobName::new(&format!("night-{night}")).unwrap()
    }

    /// A disk of this many GiB, after checkpoints for these jobs, each with the job that it is compared with.
    fn after(gib: u64, nights: impl IntoIterator<Item = (u64, Option<u64>)>) -> Entry {
        let mut entry = Entry::for_tests();
        entry.spec.size_bytes = gib << 30;
        for (count, (night, since)) in (0..).zip(nights) {
            let (id, since) = (Generation::of_checkpoint(count, None), since.map(job));
            let checkpoint = Checkpoint {
                id,
                position: Seq(0),
                size_bytes: entry.spec.size_bytes,
                host: "h1".parse().unwrap(),
                obeyed_in: entry.epoch,
                seconds_left: 1,
                broken: None,
                released: false,
                job: Some(job(night)),
                on_array: false,
            };
            while let Err(Eviction { map, .. }) = entry.place_map(id, since) {
                entry.evict_map(map, true);
            }
            let comparison = since.map(|since| Comparison { since, marked: Ok(0) });
            entry.set_checkpoint(checkpoint, Ok(entry.place_map(id, since).unwrap()), comparison);
            assert_eq!(entry.check(), Ok(()));
        }
        entry
    }

    fn remembered(entry: &Entry) -> Vec<u64> {
        (0..100).filter(|night| entry.maps_since(job(*night)).is_ok()).collect()
    }

    #[test]
    fn the_last_seven_jobs_are_remembered_or_as_many_as_fit() {
        let nights = || (1..=20).map(|night| (night, Some(night - 1)));
        assert_eq!(remembered(&after(1, nights())), Vec::from_iter(14..=20));
        assert_eq!(remembered(&after(2048, nights())), [18, 19, 20]);
    }

    #[test]
    fn neither_runs_that_die_nor_other_checkpoints_push_the_last_good_backup_out() {
        for since in [Some(1), None] {
            let nights = [(1, Some(0))].into_iter().chain((2..=20).map(|night| (night, since)));
            assert_eq!(remembered(&after(2048, nights)), [1, 19, 20]);
        }
    }

    #[test]
    fn a_name_that_was_used_twice_means_its_first_checkpoint_and_goes_with_that() {
        let plain = |nights: &[u64]| after(1, nights.iter().map(|it| (*it, None)));
        assert_eq!(plain(&[1, 2, 1]).maps_since(job(1)).unwrap().len(), 3);
        assert_eq!(remembered(&plain(&[1, 2, 1, 3, 4, 5, 6, 7])), Vec::from_iter(2..=7));
    }
}
