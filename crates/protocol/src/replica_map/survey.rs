//! [`Survey`]: how each holder stands at one instant, and what that makes of the copies of a run.
//!
//! Nothing here is remembered. So no answer outlasts an evacuation, a restart or a change of fault domain.

use tandem_log::HostId;

use super::Keepers;

/// What can be said of one holder now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaState {
    /// It does not answer, or its flash has failed. Either may pass.
    Down,
    /// It answers, but has restarted or found damage since it last said anything.
    Outdated,
    /// It answers, but has yet to say all that it has.
    Partial,
    Complete,
}

impl ReplicaState {
    pub fn answers(self) -> bool {
        self != Self::Down
    }

    /// Whether it answers, and may have more than is known.
    pub fn has_more_to_say(self) -> bool {
        matches!(self, Self::Outdated | Self::Partial)
    }

    fn is_believed(self) -> bool {
        matches!(self, Self::Partial | Self::Complete)
    }
}

/// Every holder, in order.
pub struct Survey(pub(super) Vec<(HostId, ReplicaState)>);

impl Survey {
    pub fn holders(&self) -> impl Iterator<Item = (HostId, ReplicaState)> {
        self.0.iter().copied()
    }

    pub fn state_of(&self, host: HostId) -> ReplicaState {
        self.holders().find(|it| it.0 == host).map_or(ReplicaState::Down, |it| it.1)
    }

    /// Those of a run's holders that can produce it.
    pub fn sources(&self, keepers: &Keepers) -> impl Iterator<Item = HostId> {
        keepers.hosts().filter(|host| self.state_of(*host).is_believed())
    }

    pub fn is_source(&self, keepers: &Keepers, host: HostId) -> bool {
        keepers.has(host) && self.state_of(host).is_believed()
    }

    /// The copies at the holders that `count`.
    pub fn copies(
        &self,
        count: impl Fn(HostId) -> bool,
        same_domain: impl Fn(HostId, HostId) -> bool,
    ) -> Copies {
        let mut copies = Copies(Vec::new());
        for (host, _) in self.holders().filter(|(host, it)| it.is_believed() && count(*host)) {
            let same = copies.0.iter().find(|(other, _)| same_domain(*other, host));
            copies.0.push((host, same.map_or(copies.0.len(), |(_, domain)| *domain)));
        }
        copies
    }
}

/// The holders whose copies count, each with a number for its fault domain.
pub struct Copies(Vec<(HostId, usize)>);

impl Copies {
    /// Those of them that have a run on a sound drive.
    pub fn hosts(&self, keepers: &Keepers) -> impl Iterator<Item = HostId> {
        self.of(keepers).map(|(host, _)| host)
    }

    /// In how many fault domains they are.
    pub fn domains(&self, keepers: &Keepers) -> usize {
        let is_first = |(at, it): &(usize, (HostId, usize))| {
            self.of(keepers).take(*at).all(|other| other.1 != it.1)
        };
        self.of(keepers).enumerate().filter(is_first).count()
    }

    fn of(&self, keepers: &Keepers) -> impl Iterator<Item = (HostId, usize)> {
        keepers.sound().filter_map(|host| self.0.iter().copied().find(|it| it.0 == host))
    }
}
