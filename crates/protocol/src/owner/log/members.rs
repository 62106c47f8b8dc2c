//! Which members of the write set count. `crate::owner::membership` decides that, and tells the registry.

use tandem_log::Seq;

use super::Log;
use super::write::WriteState;
use crate::owner::{Claim, Owner};
use crate::rules::{Rule, holds};
use crate::{Identity, LogVersion};

impl Log {
    /// Whether the next record could go to every member, and a takeover could then do without one of them.
    pub fn may_go_idle(&self, claim: &Claim) -> bool {
        let WriteState { commits, replicas, newcomers, .. } = &*self.writes.borrow();
        commits.oldest().is_none()
            && newcomers.awaited().is_none()
            && replicas.own_flash_listed()
            && replicas.all().len() >= claim.copies()
    }

    pub fn is_own_flash_listed(&self, claim: &Claim) -> bool {
        let writes = self.writes.borrow();
        writes.replicas.own_flash_listed() || writes.newcomers.has(claim.node().me.host)
    }

    /// The other members of the write set, whether they count yet or not.
    pub fn listed_members(&self, claim: &Claim) -> Vec<Identity> {
        let writes = self.writes.borrow();
        let all = writes.replicas.members().chain(writes.newcomers.members());
        all.filter(|member| *member != claim.node().me).collect()
    }

    /// Repair may use a newcomer at once, since it copies only what is committed.
    pub fn add_newcomer(&self, owner: &Owner, member: Identity) {
        if !holds(Rule::NameBeforeCounting) {
            return self.start_counting(owner, member);
        }
        owner.protection.list(member.host);
        self.writes.borrow_mut().newcomers.add(member, owner.entry().log);
        owner.volume.superblock_changed().notify();
    }

    fn start_counting(&self, owner: &Owner, member: Identity) {
        if member == owner.node().me {
            self.writes.borrow_mut().replicas.set_own_flash_listed(true);
        } else {
            owner.write_path().add_members(&[member]);
        }
    }

    /// Takes the newcomers that this version of the entry lists, and counts them.
    pub fn count_newcomers_in(&self, owner: &Owner, named: LogVersion) {
        let members = self.writes.borrow_mut().newcomers.take_listed_by(named);
        members.into_iter().for_each(|member| self.start_counting(owner, member));
        self.admissible.notify();
    }

    pub fn stop_counting_own_flash(&self, claim: &Claim) {
        self.writes.borrow_mut().replicas.set_own_flash_listed(false);
        self.writes.borrow_mut().newcomers.remove(claim.node().me.host);
        self.admissible.notify();
    }

    /// Has the next record go to every member. Returns the commit point, at which the entry may call the disk idle.
    pub fn go_idle(&self) -> Seq {
        let writes = &mut *self.writes.borrow_mut();
        writes.commits.set_members_to_wake(Some(writes.replicas.all()));
        writes.commits.committed()
    }
}
