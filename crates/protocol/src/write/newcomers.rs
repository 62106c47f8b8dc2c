//! The members that the registry lists, and that do not count yet because the superblock lacks them.
//!
//! The owner is among them while its own flash, which had failed, waits to count again.

use tandem_log::HostId;

use crate::{Identity, LogVersion};

/// Each newcomer, with a version of the entry that lists it. They are in the order in which they came.
#[derive(Default)]
pub struct Newcomers(Vec<(Identity, LogVersion)>);

impl Newcomers {
    pub fn add(&mut self, member: Identity, listed_in: LogVersion) {
        assert!(!self.has(member.host), "{} would count as two copies", member.host);
        self.0.push((member, listed_in));
    }

    pub fn remove(&mut self, host: HostId) {
        self.0.retain(|(member, _)| member.host != host);
    }

    pub fn has(&self, host: HostId) -> bool {
        self.members().any(|member| member.host == host)
    }

    pub fn members(&self) -> impl Iterator<Item = Identity> + Clone {
        self.0.iter().map(|(member, _)| *member)
    }

    /// The version that the first of them waits for.
    pub fn awaited(&self) -> Option<LogVersion> {
        self.0.first().map(|(_, listed_in)| *listed_in)
    }

    /// Takes out those that `version` lists.
    pub fn take_listed_by(&mut self, version: LogVersion) -> Vec<Identity> {
        self.0.extract_if(.., |(_, listed_in)| *listed_in <= version).map(|it| it.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::FlashId;

    use super::*;
    use crate::Incarnation;

    #[test]
    fn a_member_that_left_and_came_again_waits_for_the_later_version() {
        let [one, other] = ["h1", "h2"].map(|name| Identity {
            host: name.parse().unwrap(),
            incarnation: Incarnation(1),
            flash: FlashId(1),
        });
        let version = |changes| LogVersion { changes, ..LogVersion::default() };
        let mut newcomers = Newcomers::default();
        newcomers.add(one, version(1));
        newcomers.add(other, version(2));
        newcomers.remove(one.host);
        newcomers.add(one, version(4));
        assert_eq!(newcomers.take_listed_by(version(3)), [other]);
        assert_eq!(newcomers.awaited(), Some(version(4)));
    }
}
