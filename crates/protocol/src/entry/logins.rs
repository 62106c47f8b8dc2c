//! The hosts whose iSCSI sessions may still deliver a write.
//!
//! A reservation refuses such a write, but a LUN can lose its reservation and keep its sessions. So a
//! host is listed in the swap that makes its claim, before it logs in, and stays listed until its
//! sessions are known to have ended. `disk/sessions.rs` ends them.

use serde::{Deserialize, Serialize};
use tandem_log::{Epoch, HostId};

use super::{DiskSpec, Entry, Identity, Incarnation};
use crate::{Token, Volume};

/// One host's use of a LUN under one initiator name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Login {
    /// The host.
    pub host: HostId,
    /// Its initiator name. Without one nobody can end the sessions, and only the operator can vouch for their
    /// end. [`Entry::list_unknown_sessions`] records none, and neither did a host that ran 0.3.0.
    pub initiator: Option<String>,
    /// A portal that has been taken out of the disk's URI. If there is one, this stands only for the
    /// sessions there, which must end even while the host owns the disk.
    #[serde(default)]
    pub lost_portal: Option<String>,
    /// Its last claim. An ending that began before that claim does not count.
    epoch: Epoch,
    /// The run that made all of these sessions, if a single one did.
    run: Option<Incarnation>,
}

impl Login {
    /// Whether `run` made all of these sessions, and so knows which of their writes were answered.
    pub(crate) fn is_only_of(&self, run: Identity) -> bool {
        (self.host, self.run) == (run.host, Some(run.incarnation))
    }
}

/// The last time that an owner's writes had to wait for old sessions of its own host, which it could not end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionWait {
    /// The first token whose writes waited. The operator's word counts until the owner has written again.
    token: Token,
    is_vouched_for: bool,
}

/// The list. It has at most one [`Login`] for each host, initiator name and lost portal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logins(pub(crate) Vec<Login>);

impl Logins {
    /// Whether nobody is listed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Everybody who is listed.
    pub fn iter(&self) -> impl Iterator<Item = &Login> {
        self.0.iter()
    }

    fn add(&mut self, new: Login) {
        let key = (new.host, &new.initiator, &new.lost_portal);
        match self.0.iter_mut().find(|it| (it.host, &it.initiator, &it.lost_portal) == key) {
            Some(old) => {
                old.epoch = old.epoch.max(new.epoch);
                old.run.take_if(|run| Some(*run) != new.run);
            }
            None => self.0.push(new),
        }
    }
}

impl DiskSpec {
    /// The host name under which this disk's `disk add` is listed, and from which its ISIDs follow.
    pub fn adding_command(&self) -> HostId {
        let tag = tandem_log::checksum(&self.id.0.to_le_bytes());
        format!("disk-add-{tag:08x}").parse().expect("it is a host name")
    }
}

impl Volume {
    /// The same for every `disk remove` of this volume.
    pub fn removing_command(&self) -> HostId {
        let tag =
            tandem_log::checksum(self.identity.as_ref().map_or(&self.uri, |it| &it.0).as_bytes());
        format!("disk-remove-{tag:08x}").parse().expect("it is a host name")
    }
}

impl Entry {
    /// Lists the run that has just made the newest claim, if the volume is a LUN.
    pub(crate) fn list_login(&mut self, run: Identity, initiator: &str) {
        if !self.spec.volume.traits().sessions_outlive_fence {
            return;
        }
        // A host that runs 0.6.0 takes others off the list, and leaves this.
        self.forget_ended_data_session();
        self.carry_data_session(self.data_session.clone());
        // A host that runs 0.3.0 does not list itself.
        if let Some(open) = self.owner
            && !self.logins.iter().any(|it| it.host == open.host && it.epoch >= open.epoch)
        {
            let (host, epoch) = (open.host, open.epoch);
            self.logins.add(Login { host, initiator: None, lost_portal: None, epoch, run: None });
        }
        // Its restart has discarded what was in that release's sockets, and nobody can do more.
        self.logins.0.retain(|it| it.host != run.host || it.initiator.is_some());
        let (host, initiator, run) = (run.host, Some(initiator.into()), Some(run.incarnation));
        self.logins.add(Login { host, initiator, lost_portal: None, epoch: self.epoch, run });
    }

    /// Lists a command that writes past the disk's end, if the volume is a LUN.
    pub fn list_command(&mut self, host: HostId, initiator: &str) {
        if self.spec.volume.traits().sessions_outlive_fence {
            let initiator = Some(initiator.into());
            self.logins.add(Login {
                host,
                initiator,
                lost_portal: None,
                epoch: self.epoch,
                run: None,
            });
        }
    }

    /// Notes that `disk add` cannot tell which sessions may hold a write, if the volume is a LUN. They are
    /// listed under that command's name.
    pub fn list_unknown_sessions(&mut self) {
        if self.spec.volume.traits().sessions_outlive_fence {
            let (host, epoch) = (self.spec.adding_command(), self.epoch);
            self.logins.add(Login { host, initiator: None, lost_portal: None, epoch, run: None });
        }
    }

    /// Notes that no write of `disk add` is on its way, and that it will send no more.
    pub fn unlist_adding_command(&mut self) {
        let command = self.spec.adding_command();
        self.logins.0.retain(|it| it.host != command || it.initiator.is_none());
    }

    /// Notes that the volume's portals change from `old` to `new`. Every listed host may have a session
    /// at each that is taken away.
    pub fn change_portals(&mut self, old: &[String], new: &[String]) {
        for mut login in std::mem::take(&mut self.logins.0) {
            if login.initiator.is_some() && login.lost_portal.is_none() {
                for portal in old.iter().filter(|it| !new.contains(it)) {
                    self.logins.add(Login { lost_portal: Some(portal.clone()), ..login.clone() });
                }
            }
            login.lost_portal.take_if(|it| new.contains(it));
            self.logins.add(login);
        }
    }

    /// Whether a login's host has no more use for its sessions. A host that has the newest claim or the
    /// open epoch stays listed for the present portals.
    pub fn is_former(&self, Login { host, lost_portal, .. }: &Login) -> bool {
        let has_claim = self.taker == Some(*host) || self.owner.is_some_and(|it| it.host == *host);
        !has_claim || lost_portal.is_some()
    }

    /// The logins of hosts that have lost the disk or given it up, and those at lost portals.
    pub fn former_logins(&self) -> impl Iterator<Item = &Login> {
        self.logins.iter().filter(|it| self.is_former(it))
    }

    /// Notes that a login's sessions have ended, unless its host has claimed the disk again since.
    pub fn unlist_login(&mut self, ended: &Login) {
        if self.is_former(ended) {
            self.logins.0.retain(|it| it != ended);
            self.forget_ended_data_session();
        }
    }

    /// Notes that the writes under `token` wait for old sessions of the owner's own host.
    pub(crate) fn note_session_wait(&mut self, token: Token) {
        let is_later = |it: SessionWait| {
            it.token.epoch != token.epoch || it.token.connection < token.connection
        };
        if self.epoch == token.epoch && self.session_wait.is_none_or(is_later) {
            self.session_wait = Some(SessionWait { token, is_vouched_for: false });
        }
    }

    /// The token under which a wait began, if the operator has ended that.
    pub(crate) fn vouched_wait(&self) -> Option<Token> {
        self.session_wait.filter(|it| it.is_vouched_for).map(|it| it.token)
    }

    /// Takes the operator's word that the target has no session of `host`, apart from those that it uses as the
    /// disk's owner. Returns false if it is the owner, and nothing waits for that word.
    pub fn vouch_for_sessions_of(&mut self, host: HostId) -> bool {
        let listed: Vec<_> = self.logins.iter().filter(|it| it.host == host).cloned().collect();
        let has_effect = listed.is_empty() || listed.iter().any(|it| self.is_former(it));
        listed.iter().for_each(|login| self.unlist_login(login));
        let is_its =
            |it: &&mut SessionWait| it.token.epoch == self.epoch && self.taker == Some(host);
        let wait = self.session_wait.as_mut().filter(is_its);
        wait.map(|it| it.is_vouched_for = true).is_some() || has_effect
    }

    /// Takes the logins of another version that a recovery has found. If this version comes from that
    /// one, those that it lacks have ended.
    pub(crate) fn keep_logins(&mut self, other: &Self) {
        if !self.removed && !self.descends_from(other) {
            other.logins.iter().for_each(|login| self.logins.add(login.clone()));
            let session = self.data_session.take().or_else(|| other.data_session.clone());
            self.carry_data_session(session);
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::{FlashId, Seq};

    use super::*;

    fn run(host: &str, incarnation: u64) -> Identity {
        let (host, incarnation) = (host.parse().unwrap(), Incarnation(incarnation));
        Identity { host, incarnation, flash: FlashId(1) }
    }

    fn on_a_lun() -> Entry {
        let mut entry = Entry::for_tests();
        entry.spec.volume.uri = "iscsi://san/iqn.x/1".into();
        entry
    }

    fn take_over(entry: &mut Entry, run: Identity, initiator: Option<&str>) {
        let old = entry.clone();
        entry.claim(run.host);
        initiator.into_iter().for_each(|name| entry.list_login(run, name));
        entry.close_epoch(entry.committed + 8);
        entry.open_epoch(vec![run]);
        entry.set_version_after(&old);
    }

    fn former(entry: &Entry) -> Vec<(&str, Option<&str>)> {
        entry.former_logins().map(|it| (it.host.as_str(), it.initiator.as_deref())).collect()
    }

    #[test]
    fn only_a_lun_has_logins() {
        let mut entry = Entry::for_tests();
        take_over(&mut entry, run("a", 1), Some("iqn.a"));
        assert!(entry.logins.is_empty());
    }

    #[test]
    fn unknown_sessions_outlast_the_adding_command_and_every_takeover() {
        let mut entry = on_a_lun();
        let command = entry.spec.adding_command();
        entry.list_command(command, "iqn.admin");
        entry.list_unknown_sessions();
        entry.unlist_adding_command();
        take_over(&mut entry, run("a", 1), Some("iqn.a"));
        assert_eq!(former(&entry), [(command.as_str(), None)]);
    }

    #[test]
    fn an_ending_does_not_count_for_a_later_claim() {
        let mut entry = on_a_lun();
        take_over(&mut entry, run("a", 1), Some("iqn.a"));
        let first = entry.logins.0[0].clone();
        entry.unlist_login(&first);
        assert!(!entry.logins.is_empty(), "it still owns the disk");
        take_over(&mut entry, run("a", 1), Some("iqn.a"));
        take_over(&mut entry, run("b", 1), Some("iqn.b"));
        entry.unlist_login(&first);
        assert_eq!(former(&entry), [("a", Some("iqn.a"))]);
        entry.unlist_login(&entry.logins.0[0].clone());
        assert_eq!(former(&entry), []);
    }

    #[test]
    fn a_vouch_for_the_owner_counts_only_for_the_token_that_waits() {
        let (mut entry, a) = (on_a_lun(), run("a", 1));
        take_over(&mut entry, a, Some("iqn.a"));
        let before = entry.clone();
        let [first, second] = [1, 2].map(|connection| Token { epoch: entry.epoch, connection });
        assert!(!entry.vouch_for_sessions_of(a.host), "nothing waits");
        entry.note_session_wait(first);
        assert!(entry.vouch_for_sessions_of(run("b", 1).host) && entry.vouched_wait().is_none());
        assert!(entry.vouch_for_sessions_of(a.host));
        entry.note_session_wait(first);
        assert_eq!(entry.vouched_wait(), Some(first));
        entry.note_session_wait(second);
        assert!(entry.vouched_wait().is_none() && entry.has_same_log(&before));
        assert_eq!(entry.logins, before.logins);
        take_over(&mut entry, a, Some("iqn.a"));
        assert!(!entry.vouch_for_sessions_of(a.host), "that was an earlier epoch's wait");
    }

    #[test]
    fn a_window_on_record_counts_until_a_release_that_ignores_it_has_opened_an_epoch() {
        let mut entry = on_a_lun();
        let a = run("a", 1);
        take_over(&mut entry, a, Some("iqn.a"));
        let (initiator, portal) = ("iqn.a".into(), "san".into());
        let window = crate::Window { initiator, portal, group: Some(1), commands: 64 };
        entry.note_data_session(a, Token { epoch: entry.epoch, connection: 0 }, window, None);
        entry.claim(a.host);
        for incarnation in [2, 3] {
            take_over(&mut entry, run("a", incarnation), Some("iqn.a"));
            assert!(entry.data_session_of(a.host).is_some());
        }
        take_over(&mut entry, run("a", 4), None);
        assert!(entry.data_session_of(a.host).is_none());
        take_over(&mut entry, run("a", 5), Some("iqn.a"));
        assert!(entry.data_session.is_none());
    }

    #[test]
    fn a_run_cannot_answer_for_an_earlier_one() {
        let mut entry = on_a_lun();
        take_over(&mut entry, run("a", 1), Some("iqn.a"));
        assert!(entry.logins.0[0].is_only_of(run("a", 1)));
        for _ in 0..2 {
            take_over(&mut entry, run("a", 2), Some("iqn.a"));
            assert!(!entry.logins.0[0].is_only_of(run("a", 2)));
        }
    }

    #[test]
    fn a_host_that_has_gone_back_to_an_earlier_release_is_listed_without_a_name_too() {
        let mut entry = on_a_lun();
        take_over(&mut entry, run("a", 1), Some("iqn.a"));
        take_over(&mut entry, run("a", 2), None);
        take_over(&mut entry, run("b", 1), Some("iqn.b"));
        assert_eq!(former(&entry), [("a", Some("iqn.a")), ("a", None)]);
    }

    #[test]
    fn a_host_that_comes_back_upgraded_and_keeps_its_disk_is_listed_only_by_name() {
        let mut entry = on_a_lun();
        take_over(&mut entry, run("a", 1), None);
        take_over(&mut entry, run("a", 2), Some("iqn.a"));
        take_over(&mut entry, run("b", 1), Some("iqn.b"));
        assert_eq!(former(&entry), [("a", Some("iqn.a"))]);
    }

    #[test]
    fn every_listed_host_stays_listed_for_a_lost_portal_until_that_is_given_back() {
        let mut entry = on_a_lun();
        take_over(&mut entry, run("a", 1), Some("iqn.a"));
        take_over(&mut entry, run("b", 1), Some("iqn.b"));
        let (before, portals) = (entry.logins.clone(), ["p".to_owned(), "q".to_owned()]);
        entry.change_portals(&portals, &portals[..1]);
        entry.unlist_login(&before.0[0]);
        assert_eq!(former(&entry), [("a", Some("iqn.a")), ("b", Some("iqn.b"))]);
        assert!(entry.former_logins().all(|it| it.lost_portal.as_deref() == Some("q")));
        entry.change_portals(&portals[..1], &portals);
        assert_eq!(entry.logins, before);
    }

    #[test]
    fn a_recovery_keeps_the_logins_of_another_history_but_not_those_that_have_ended() {
        let mut first = on_a_lun();
        take_over(&mut first, run("a", 1), Some("iqn.a"));
        let (mut kept, mut other) = (first.clone(), first.clone());
        for (entry, host) in [(&mut kept, "b"), (&mut other, "c")] {
            take_over(entry, run(host, 1), Some("iqn"));
            let before = entry.clone();
            entry.unlist_login(&first.logins.0[0]);
            assert!(entry.has_same_log(&before) && entry.committed > Seq(0));
        }
        kept.keep_logins(&first);
        assert_eq!(former(&kept), []);
        kept.keep_logins(&other);
        assert_eq!(former(&kept), [("c", Some("iqn"))]);
    }
}
