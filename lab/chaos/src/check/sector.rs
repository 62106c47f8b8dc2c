//! Judges one sector as an atomic register.
//!
//! Every write is unique, so a read names the write that it saw, and no search is needed. Of each
//! write we know a moment by which it had landed, and a moment at or after which it was still the
//! sector's content. Two writes cannot each have landed before the other was last current. That
//! is the whole test (Gibbons and Korach's, for registers with a known read-mapping).

use std::fmt;

use crate::history::{Content, Moment, RequestId};

/// The most by which two recorders' clocks may differ.
#[derive(Clone, Copy, Debug)]
pub struct Skew {
    pub ns: u64,
}

impl Skew {
    /// Whether `a` was surely before `b`.
    pub fn before(self, a: Moment, b: Moment) -> bool {
        a.ns.saturating_add(if a.clock == b.clock { 0 } else { self.ns }) < b.ns
    }
}

const DAWN: Moment = Moment { ns: 0, clock: 0 };
const NEVER: Moment = Moment { ns: u64::MAX, clock: 0 };

/// One write's effect on one sector.
#[derive(Clone, Debug)]
pub struct Version {
    id: RequestId,
    /// `None` after an accepted loss, until a read shows what is left.
    content: Option<Content>,
    sent: Moment,
    /// When it was answered, or could no longer land.
    over: Moment,
    acknowledged: bool,
    /// The earliest end and the latest start of the reads that saw it.
    seen: Option<(Moment, Moment)>,
}

impl Version {
    /// If it landed at all, it had by this moment.
    fn landed_by(&self) -> Moment {
        self.seen.map_or(self.over, |(first, _)| first.min(self.over))
    }

    /// If it landed at all, it was the content at this moment or a later one.
    fn current_at(&self) -> Moment {
        self.seen.map_or(self.sent, |(_, last)| last.max(self.sent))
    }

    fn landed(&self) -> bool {
        self.acknowledged || self.seen.is_some()
    }

    fn seen_by(&self, read: &Window) -> Self {
        let (first, last) = self.seen.unwrap_or((NEVER, DAWN));
        Self { seen: Some((first.min(read.end), last.max(read.start))), ..self.clone() }
    }

    fn contradicts(&self, other: &Self, skew: Skew) -> bool {
        self.id != other.id
            && other.landed()
            && skew.before(self.landed_by(), other.current_at())
            && skew.before(other.landed_by(), self.current_at())
    }
}

/// When a read was under way.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub start: Moment,
    pub end: Moment,
}

/// How a read was wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wrong {
    /// It saw data that an acknowledged write had replaced, or that was never sent.
    Old,
    /// It disagrees with another read about the order of writes.
    WentBack,
}

/// The writes that a read of one sector could still see, or be contradicted by.
#[derive(Clone, Debug)]
pub struct Sector(Vec<Version>);

impl Default for Sector {
    /// A new disk reads as zeros.
    fn default() -> Self {
        Self::settled(Some(Content::Zeros), DAWN)
    }
}

impl Sector {
    /// A sector that holds `content`, or any one thing if that is `None`, from `at` on.
    pub fn settled(content: Option<Content>, at: Moment) -> Self {
        let id = RequestId(0);
        Self(vec![Version { id, content, sent: at, over: at, acknowledged: true, seen: None }])
    }

    /// A write was sent.
    pub fn begin(&mut self, id: RequestId, content: Content, sent: Moment) {
        let content = Some(content);
        self.0.push(Version { id, content, sent, over: NEVER, acknowledged: false, seen: None });
    }

    /// A write should not land at all.
    pub fn disown(&mut self, id: RequestId) {
        self.0.retain(|version| version.id != id);
    }

    /// A write can no longer land after `at`.
    pub fn close(&mut self, id: RequestId, at: Moment) {
        if let Some(version) = self.0.iter_mut().rfind(|version| version.id == id) {
            version.over = version.over.min(at);
        }
    }

    /// A closed write was acknowledged. Returns whether the reads so far leave it a place.
    pub fn acknowledge(&mut self, id: RequestId, skew: Skew) -> bool {
        let Some(at) = self.0.iter().rposition(|version| version.id == id) else { return true };
        let seen = self.0[at].landed();
        self.0[at].acknowledged = true;
        seen || !self.0.iter().any(|other| self.0[at].contradicts(other, skew))
    }

    /// Judges a read, and returns the version that it saw if only one fits.
    pub fn judge(&self, saw: Content, read: &Window, skew: Skew) -> Result<Option<usize>, Wrong> {
        let mut fresh = (self.0.iter().enumerate())
            .filter(|(_, version)| version.content.is_none_or(|content| content == saw))
            .filter(|(_, version)| !skew.before(read.end, version.sent))
            .filter(|(_, version)| !self.replaced(version, read.start, skew))
            .peekable();
        fresh.peek().ok_or(Wrong::Old)?;
        let mut fitting = fresh.filter(|(_, version)| {
            let seen = version.seen_by(read);
            !self.0.iter().any(|other| seen.contradicts(other, skew))
        });
        let (first, _) = fitting.next().ok_or(Wrong::WentBack)?;
        Ok(fitting.next().is_none().then_some(first))
    }

    /// Whether a write that followed `version` had been acknowledged by `moment`.
    fn replaced(&self, version: &Version, moment: Moment, skew: Skew) -> bool {
        self.0.iter().any(|other| {
            other.acknowledged
                && skew.before(version.over, other.sent)
                && skew.before(other.over, moment)
        })
    }

    /// Holds later reads to what this one saw.
    pub fn learn(&mut self, version: usize, saw: Content, read: &Window) {
        self.0[version] = Version { content: Some(saw), ..self.0[version].seen_by(read) };
    }

    /// Forgets the writes that were surely replaced before `horizon_ns`, on any clock. No request
    /// still to be judged began before then.
    pub fn forget(&mut self, horizon_ns: u64, skew: Skew) {
        let settled = |version: &Version| version.landed_by().ns < horizon_ns;
        let newest = (self.0.iter().filter(|version| version.landed() && settled(version)))
            .max_by_key(|version| version.current_at())
            .map(|version| (version.id, version.current_at()));
        if let Some((id, current_at)) = newest {
            let replaced = |old: &Version| old.id != id && skew.before(old.landed_by(), current_at);
            // One that is not settled may yet be acknowledged, and must then be accounted for.
            self.0.retain(|old| !(settled(old) && replaced(old)));
        }
        if self.0.capacity() > 4 * self.0.len() {
            self.0.shrink_to_fit();
        }
    }

    /// How many writes it remembers.
    #[cfg(test)]
    pub fn remembered(&self) -> usize {
        self.0.len()
    }
}

impl fmt::Display for Sector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for version in self.0.iter().rev().take(4) {
            let Version { content, sent, over, acknowledged, .. } = version;
            match content {
                Some(content) => write!(f, " [{content:?} sent {sent}")?,
                None => write!(f, " [anything since {sent}")?,
            }
            match (*over == NEVER, acknowledged) {
                (true, _) => write!(f, ", unanswered]")?,
                (false, true) => write!(f, ", acknowledged by {over}]")?,
                (false, false) => write!(f, ", in doubt from {over}]")?,
            }
        }
        Ok(())
    }
}
