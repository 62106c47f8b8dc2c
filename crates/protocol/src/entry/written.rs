//! Which maps of written chunks a disk's volume has, for incremental backups.
//!
//! Every chunk that has been written since the last checkpoint is in that checkpoint's map, or has a
//! record above the watermark. `owner/written.rs` keeps that true. Whatever could make it false calls
//! [`Entry::forget_written`], and the next backup is then a full one.

use serde::{Deserialize, Serialize};
use tandem_log::Epoch;

use crate::volume::map_area::SLOTS;
use crate::{Checkpoint, Entry, Generation, JobName, Policy, Refusal};

/// The entry's list of maps. It is part of the log's state, and a recovery empties it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WriteHistory {
    /// The last checkpoint. Release 0.3.0 may have made another since.
    checkpoint: Generation,
    comparison: Option<Comparison>,
    /// The last epoch whose owner is known to have kept the running map.
    kept_in: Epoch,
    /// The oldest first, and the *running* one last. A map has no name if an earlier one, which is gone, had
    /// the same.
    maps: Vec<(Option<JobName>, MapId)>,
    /// Why there is no map before those.
    gap: Gap,
}

/// A checkpoint, and the slot with the map of what was written from then until the next checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MapId(pub Generation, pub u8);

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
    #[error("none of the disk's last six checkpoints was that job's")]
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

impl JobName {
    /// The NBD metadata context that marks what has been written since this job's checkpoint.
    pub fn bitmap_context(self) -> String {
        format!("qemu:dirty-bitmap:{}", String::from(self))
    }
}

impl WriteHistory {
    /// One slot is always free, for the map of the next checkpoint.
    pub(super) fn is_sound(&self) -> bool {
        self.maps.len() < SLOTS.into() && self.maps.iter().all(|(_, MapId(_, slot))| *slot < SLOTS)
    }
}

impl Entry {
    fn history(&self) -> Option<&WriteHistory> {
        let last = self.checkpoint.as_ref()?;
        self.written.as_deref().filter(|it| it.checkpoint == last.id)
    }

    /// Why a job that has no map has none.
    fn gap(&self) -> Gap {
        let without = if self.checkpoint.is_some() { Gap::OlderRelease } else { Gap::UnknownJob };
        self.history().map_or(without, |it| it.gap)
    }

    /// The maps that can be relied on, the oldest first.
    pub(crate) fn maps(&self) -> impl Iterator<Item = MapId> {
        self.history().into_iter().flat_map(|it| &it.maps).map(|(_, map)| *map)
    }

    /// The map of what has been written since the last checkpoint, if owners must keep one.
    pub(crate) fn running_map(&self) -> Option<MapId> {
        self.maps().last()
    }

    /// The maps from `job`'s to the running one. If several checkpoints had that name, the first one counts.
    pub(crate) fn maps_since(&self, job: JobName) -> Result<Vec<MapId>, Gap> {
        let first = self.history().and_then(|it| it.maps.iter().position(|it| it.0 == Some(job)));
        Ok(self.maps().skip(first.ok_or(self.gap())?).collect())
    }

    /// Where the map of a new checkpoint goes.
    pub(crate) fn next_map(&self, checkpoint: Generation) -> MapId {
        let free = (0..SLOTS).find(|slot| self.maps().all(|MapId(_, used)| used != *slot));
        MapId(checkpoint, free.expect("a sound entry leaves one slot free"))
    }

    /// Stores a new checkpoint, which ends the running map and begins `map`.
    pub(crate) fn set_checkpoint(
        &mut self,
        new: Checkpoint,
        map: Result<MapId, Gap>,
        comparison: Option<Comparison>,
    ) {
        let mut maps = self.history().map(|it| it.maps.clone()).unwrap_or_default();
        let gap = map.err().unwrap_or(if maps.is_empty() { self.gap() } else { Gap::UnknownJob });
        match map {
            Ok(map) => maps.push((new.job, map)),
            Err(_) => maps.clear(),
        }
        if maps.len() == usize::from(SLOTS) {
            let (name, _) = maps.remove(0);
            maps.iter_mut().filter(|it| it.0 == name).for_each(|it| it.0 = None);
        }
        let history =
            WriteHistory { checkpoint: new.id, comparison, kept_in: self.epoch, maps, gap };
        let has_news = map != Err(Gap::OlderRelease) || comparison.is_some();
        (self.checkpoint, self.written) = (Some(new), has_news.then(|| history.into()));
    }

    /// How the last checkpoint compared with an earlier one, if it was made with `--since`.
    pub fn comparison(&self) -> Option<Comparison> {
        self.history()?.comparison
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

    /// Passes the running map on to the epoch that is being opened.
    pub(super) fn pass_on_written(&mut self) {
        match self.written.as_mut().filter(|it| !it.maps.is_empty()) {
            // Such a disk gets no checkpoint, so its writes would wait for the map in vain.
            _ if self.spec.policy == Policy::WriteThrough => self.forget_written(Gap::WriteThrough),
            Some(history) if history.kept_in == self.log.opened => history.kept_in = self.epoch,
            _ => self.forget_written(Gap::OlderRelease),
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::Seq;

    use super::*;

    fn job(night: u64) -> JobName {
        JobName::new(&format!("night-{night}")).unwrap()
    }

    fn make(entry: &mut Entry, night: u64) {
        let checkpoint = Checkpoint {
            id: Generation::of_checkpoint(entry.checkpoint.map_or(0, |it| it.id.0 + 1)),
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
        let map = entry.next_map(checkpoint.id);
        assert!(entry.maps().all(|it| it.1 != map.1));
        entry.set_checkpoint(checkpoint, Ok(map), None);
        assert_eq!((entry.check(), entry.running_map()), (Ok(()), Some(map)));
    }

    fn after(nights: impl IntoIterator<Item = u64>) -> Entry {
        let mut entry = Entry::for_tests();
        nights.into_iter().for_each(|night| make(&mut entry, night));
        entry
    }

    fn count_since(entry: &Entry, night: u64) -> Result<usize, Gap> {
        entry.maps_since(job(night)).map(|it| it.len())
    }

    #[test]
    fn six_jobs_before_the_last_are_remembered() {
        let entry = after(1..=20);
        let counts = [13, 14, 20, 21].map(|night| count_since(&entry, night));
        assert_eq!(counts, [Err(Gap::UnknownJob), Ok(7), Ok(1), Err(Gap::UnknownJob)]);
    }

    #[test]
    fn a_name_that_was_used_twice_means_its_first_checkpoint_and_goes_with_that() {
        assert_eq!(count_since(&after([1, 2, 1]), 1), Ok(3));
        let entry = after([1, 2, 1, 3, 4, 5, 6, 7]);
        assert_eq!([1, 2].map(|night| count_since(&entry, night)), [Err(Gap::UnknownJob), Ok(7)]);
    }

    #[test]
    fn no_map_outlives_a_doubt() {
        type Event = fn(&mut Entry);
        let doubts: [(Event, Gap); 4] = [
            (|it| it.forget_written(Gap::Detach), Gap::Detach),
            // Release 0.3.0 has made a checkpoint, or opened an epoch.
            (|it| it.checkpoint.as_mut().unwrap().id.0 += 1, Gap::OlderRelease),
            (|it| (it.epoch, it.log.opened) = (Epoch(2), Epoch(1)), Gap::OlderRelease),
            (|it| it.spec.policy = Policy::WriteThrough, Gap::WriteThrough),
        ];
        for (doubt, why) in doubts {
            let mut entry = after([1]);
            doubt(&mut entry);
            entry.pass_on_written();
            make(&mut entry, 2);
            assert_eq!([1, 2].map(|night| count_since(&entry, night)), [Err(why), Ok(1)]);
        }
    }
}
