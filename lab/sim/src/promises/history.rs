//! Promise 2: every read returns the latest acknowledged write.
//!
//! Each sector is a linearizable register. A write and the reads that saw it take effect in one
//! stretch, which begins before the earliest of their ends and lasts until after the latest of
//! their beginnings. A history is wrong exactly when two such stretches must each precede the other.

use std::collections::BTreeSet;
use std::ops::Range;

use tandem_protocol::GuestId;

use super::Tick;
use crate::stamp::{Content, ORIGIN};

/// One write's stretch in one sector.
#[derive(Clone, Copy)]
struct Version {
    write: GuestId,
    /// `None` after an accepted loss, until a read shows what is left.
    content: Option<Content>,
    latest_begin: Tick,
    earliest_end: Tick,
    /// Whether it is known to have taken effect: it was acknowledged, or a read saw it.
    certain: bool,
    /// Whether it may yet be acknowledged.
    open: bool,
}

impl Version {
    fn settled(content: Option<Content>, at: Tick) -> Self {
        Self {
            write: ORIGIN,
            content,
            latest_begin: at,
            earliest_end: at + 1,
            certain: true,
            open: false,
        }
    }

    fn precedes(&self, other: &Self) -> bool {
        self.earliest_end < other.latest_begin
    }

    fn seen(self, content: Content, began: Tick, ended: Tick) -> Self {
        let (latest_begin, earliest_end) =
            (self.latest_begin.max(began), self.earliest_end.min(ended));
        Self { content: Some(content), latest_begin, earliest_end, certain: true, ..self }
    }

    /// Checks that it can be ordered against every other version that has taken effect.
    fn fits(&self, others: &[Self]) -> Result<(), String> {
        let clashes = |other: &&Self| {
            other.write != self.write
                && other.certain
                && other.precedes(self)
                && self.precedes(other)
        };
        others.iter().find(clashes).map_or(Ok(()), |other| {
            Err(format!("which cannot be ordered against #{}", other.write.0))
        })
    }
}

/// What each sector of one disk may hold.
pub(crate) struct History {
    /// When the operator last accepted a loss.
    pub forgiven: Tick,
    initial: Version,
    /// The size that the disk began with. What it has gained since began as zeros.
    initial_sectors: u64,
    /// Empty for a sector that has never been written.
    sectors: Vec<Vec<Version>>,
    /// `sectors` as it was before the last accepted loss, for the reads that were in flight then.
    before_loss: Vec<Vec<Version>>,
    /// When each unfinished read or barrier began.
    looks: BTreeSet<Tick>,
}

impl History {
    pub fn new(sectors: u64, initial: Content) -> Self {
        Self {
            forgiven: 0,
            initial: Version::settled(Some(initial), 0),
            initial_sectors: sectors,
            sectors: vec![Vec::new(); sectors as usize],
            before_loss: Vec::new(),
            looks: BTreeSet::new(),
        }
    }

    pub fn sectors(&self) -> u64 {
        self.sectors.len() as u64
    }

    /// What a sector held before anything was written to it.
    pub fn initial_content(&self, sector: u64) -> Content {
        let content = self.initial.content.filter(|_| sector < self.initial_sectors);
        content.unwrap_or(Content::Zeros)
    }

    /// The disk has this size now, unless it has had a larger one.
    pub fn grow(&mut self, sectors: u64) {
        let (count, zeros) = (self.sectors().max(sectors) as usize, Some(Content::Zeros));
        self.sectors.resize(count, vec![Version::settled(zeros, 0)]);
        if self.forgiven > 0 {
            self.before_loss.resize(count, vec![Version::settled(zeros, 0)]);
        }
    }

    pub fn begin_look(&mut self, began: Tick) {
        self.looks.insert(began);
    }

    pub fn end_look(&mut self, began: Tick) {
        self.looks.remove(&began);
    }

    pub fn begin_write(
        &mut self,
        write: GuestId,
        sectors: Range<u64>,
        content: Content,
        began: Tick,
    ) {
        let horizon = self.looks.first().copied().unwrap_or(began);
        let content = Some(content);
        let version = Version {
            write,
            content,
            latest_begin: began,
            earliest_end: Tick::MAX,
            certain: false,
            open: true,
        };
        for versions in &mut self.sectors[sectors.start as usize..sectors.end as usize] {
            if versions.is_empty() {
                versions.reserve_exact(2);
                versions.push(self.initial);
            }
            prune(versions, horizon);
            versions.push(version);
        }
    }

    /// Lets an unanswered write take effect once more.
    pub fn repeat_write(&mut self, write: GuestId, sectors: Range<u64>, now: Tick) {
        for versions in &mut self.sectors[sectors.start as usize..sectors.end as usize] {
            if let Some(&first) = versions.iter().find(|version| version.write == write) {
                versions.push(Version {
                    latest_begin: now,
                    earliest_end: Tick::MAX,
                    certain: false,
                    ..first
                });
            }
        }
    }

    /// A write has taken effect by `end`, if it ever does.
    pub fn bound_write(&mut self, write: GuestId, sectors: Range<u64>, end: Tick) {
        self.versions_of(write, sectors)
            .for_each(|version| version.earliest_end = version.earliest_end.min(end));
    }

    /// The same, and it will not be acknowledged if it has not been.
    pub fn close_write(&mut self, write: GuestId, sectors: Range<u64>, end: Tick) {
        self.bound_write(write, sectors.clone(), end);
        self.versions_of(write, sectors).for_each(|version| version.open = false);
    }

    /// Fails if a read has already shown that the write missed its bound.
    pub fn acknowledge(
        &mut self,
        write: GuestId,
        sectors: Range<u64>,
        now: Tick,
    ) -> Result<(), String> {
        for versions in &mut self.sectors[sectors.start as usize..sectors.end as usize] {
            let Some(version) = versions.iter_mut().find(|version| version.write == write) else {
                continue;
            };
            (version.certain, version.earliest_end) = (true, version.earliest_end.min(now));
            version.clone().fits(versions)?;
        }
        Ok(())
    }

    /// Checks what a read returned, and holds later reads to it.
    pub fn read(
        &mut self,
        sector: u64,
        content: Content,
        began: Tick,
        ended: Tick,
    ) -> Result<(), String> {
        // A read that took effect before a loss says nothing about what is left after it.
        if began < self.forgiven
            && self.explain(&self.before_loss[sector as usize], content, began, ended).is_ok()
        {
            return Ok(());
        }
        if let Some(index) = self.explain(&self.sectors[sector as usize], content, began, ended)?
            && let Some(version) = self.sectors[sector as usize].get_mut(index)
        {
            *version = version.seen(content, began, ended);
        }
        Ok(())
    }

    /// Checks that a read from `began` until now could return this.
    pub fn allows(&self, sector: u64, content: Content, began: Tick) -> Result<(), String> {
        self.explain(&self.sectors[sector as usize], content, began, Tick::MAX).map(|_| ())
    }

    /// The version that a read saw, or `None` if it could be one of several, as with zeros.
    fn explain(
        &self,
        versions: &[Version],
        content: Content,
        began: Tick,
        ended: Tick,
    ) -> Result<Option<usize>, String> {
        let versions = match versions {
            [] => std::slice::from_ref(&self.initial),
            versions => versions,
        };
        let (mut found, mut clash) = (None, None);
        for (index, version) in versions.iter().enumerate() {
            if version.content.map_or(content == Content::Foreign, |held| held != content) {
                continue;
            }
            match version.seen(content, began, ended).fits(versions) {
                Ok(()) if found.is_some() => return Ok(None),
                Ok(()) => found = Some(index),
                Err(why) => clash = Some(why),
            }
        }
        found.map(Some).ok_or_else(|| {
            let writes: Vec<_> = versions.iter().map(|version| version.write.0).collect();
            clash.unwrap_or_else(|| format!("where only writes {writes:?} can be"))
        })
    }

    /// After an accepted loss, a sector may hold anything that was ever written to it.
    pub fn forgive(&mut self, now: Tick) {
        self.forgiven = now;
        self.before_loss.clone_from(&self.sectors);
        for versions in &mut self.sectors {
            versions.retain(|version| version.open);
            versions.push(Version::settled(None, now));
        }
    }

    fn versions_of(
        &mut self,
        write: GuestId,
        sectors: Range<u64>,
    ) -> impl Iterator<Item = &mut Version> {
        let sectors = &mut self.sectors[sectors.start as usize..sectors.end as usize];
        sectors.iter_mut().flatten().filter(move |version| version.write == write)
    }
}

/// Drops the versions that no read that begins after `horizon` can see.
fn prune(versions: &mut Vec<Version>, horizon: Tick) {
    let past = versions.iter().filter(|version| version.certain && version.earliest_end < horizon);
    if let Some(&newest) = past.max_by_key(|version| version.latest_begin) {
        versions.retain(|version| {
            version.open || version.write == newest.write || !version.precedes(&newest)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: GuestId = GuestId(1);
    const B: GuestId = GuestId(2);

    fn begun(writes: &[(GuestId, Tick)]) -> History {
        let mut history = History::new(1, Content::Zeros);
        for &(write, began) in writes {
            history.begin_write(write, 0..1, Content::Written(write), began);
        }
        history
    }

    #[test]
    fn a_read_after_an_acknowledgement_must_show_the_write() {
        let mut history = begun(&[(A, 10)]);
        history.acknowledge(A, 0..1, 20).unwrap();
        assert!(history.read(0, Content::Zeros, 15, 25).is_ok());
        assert!(history.read(0, Content::Zeros, 21, 26).is_err());
    }

    #[test]
    fn reads_in_flight_at_an_accepted_loss_may_differ_but_later_ones_may_not() {
        let mut history = begun(&[(A, 10)]);
        history.acknowledge(A, 0..1, 20).unwrap();
        history.close_write(A, 0..1, 20);
        history.forgive(30);
        assert!(history.read(0, Content::Zeros, 5, 40).is_ok());
        assert!(history.read(0, Content::Written(A), 25, 41).is_ok());

        assert!(history.read(0, Content::Written(A), 42, 43).is_ok());
        assert!(history.read(0, Content::Zeros, 44, 45).is_err());
        assert!(history.read(0, Content::Zeros, 26, 46).is_err());
    }

    #[test]
    fn an_unanswered_write_cannot_be_unseen() {
        let mut history = begun(&[(A, 10)]);
        assert!(history.read(0, Content::Written(A), 11, 12).is_ok());
        assert!(history.read(0, Content::Zeros, 13, 14).is_err());
    }

    #[test]
    fn concurrent_writes_land_in_either_order_but_only_one() {
        for (winner, loser) in [(A, B), (B, A)] {
            let mut history = begun(&[(A, 10), (B, 11)]);
            history.acknowledge(A, 0..1, 12).unwrap();
            history.acknowledge(B, 0..1, 13).unwrap();
            assert!(history.read(0, Content::Written(winner), 14, 15).is_ok());
            assert!(history.read(0, Content::Written(loser), 16, 17).is_err());
        }
    }

    #[test]
    fn a_dead_hosts_write_may_vanish_but_not_turn_up_later() {
        let mut history = begun(&[(A, 10)]);
        history.close_write(A, 0..1, 11);
        assert!(history.allows(0, Content::Written(A), 12).is_ok());
        assert!(history.read(0, Content::Zeros, 12, 13).is_ok());
        assert!(history.read(0, Content::Written(A), 14, 15).is_err());
    }

    #[test]
    fn a_stale_owner_cannot_acknowledge_what_the_new_owner_lacks() {
        let mut history = begun(&[(A, 10)]);
        history.bound_write(A, 0..1, 11);
        history.read(0, Content::Zeros, 12, 13).unwrap();
        assert!(history.acknowledge(A, 0..1, 14).is_err());
    }

    #[test]
    fn after_an_accepted_loss_old_data_may_return_but_must_then_stay() {
        let mut history = begun(&[]);
        history.forgive(10);
        assert!(history.read(0, Content::Foreign, 12, 13).is_err());
        assert!(history.read(0, Content::Written(A), 14, 15).is_ok());
        assert!(history.read(0, Content::Zeros, 16, 17).is_err());
    }
}
