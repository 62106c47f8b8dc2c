//! Who uses a disk, and the rule for who may write to it. Nothing here asks the system anything.
//!
//! A party that may write has a *place* at the attachment. A guest takes its place as it connects, and
//! a tool with its first write. Unless the disk is shared, all places belong to one party. So a guest that
//! passes for a tool cannot write beside another, and nobody overwrites the first try of a write that a
//! restart will repeat.

use std::fmt;

use serde::{Deserialize, Serialize};
use tandem_protocol::Export;

use crate::process::Process;
use crate::qemu::Qemu;

/// One that has a place, or wants one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Party {
    Known(Qemu),
    /// A QEMU that uses a proxy, or was handed its socket, with the process that has connected for it. Only its
    /// way of setting a connection up shows it. One process may connect for several, so each connection is a guest.
    Behind(Option<Process>),
    /// An unknown program that uses vhost-user, or that writes where a migrating guest is expected. All of its
    /// connections are one guest's.
    InVmm(Process),
    /// Any other program that writes. It may well serve a guest.
    Tool(Option<Process>),
}

impl Party {
    pub fn process(self) -> Option<Process> {
        match self {
            Self::Known(Qemu { process, .. }) | Self::InVmm(process) => Some(process),
            Self::Behind(process) | Self::Tool(process) => process,
        }
    }

    /// The same party, if `process` connects for it.
    pub fn through(self, process: Process) -> Self {
        match self {
            Self::Known(_) => self,
            Self::Behind(_) => Self::Behind(Some(process)),
            Self::InVmm(_) => Self::InVmm(process),
            Self::Tool(_) => Self::Tool(Some(process)),
        }
    }

    pub fn qemu(self) -> Option<Qemu> {
        if let Self::Known(qemu) = self { Some(qemu) } else { None }
    }

    pub fn is_guest(self) -> bool {
        !matches!(self, Self::Tool(_))
    }

    /// Whether both have certainly connected from one process.
    fn shares_process(self, other: Self) -> bool {
        self.process().zip(other.process()).is_some_and(|(one, other)| one.returns_as(other))
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Known(qemu) => qemu.fmt(f),
            Self::Behind(Some(it)) if it.is_seen() => write!(f, "a QEMU behind process {}", it.pid),
            Self::InVmm(it) => write!(f, "the guest of process {}", it.pid),
            Self::Behind(_) => f.write_str("a QEMU that the daemon cannot see in /proc"),
            Self::Tool(Some(it)) if it.is_seen() => write!(f, "the writer in process {}", it.pid),
            Self::Tool(_) => f.write_str("a writer that the daemon cannot see in /proc"),
        }
    }
}

/// Where the holder of a place is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Connected,
    /// An earlier daemon's relay has its connection, and will hand it over.
    InTransit,
    /// It has lost its connection, and may make another. So has one of which the daemon can find out nothing.
    Expected,
    /// It is known to have closed its connection, or to have been killed.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holder {
    pub party: Party,
    pub presence: Presence,
}

impl Holder {
    /// Whether a further connection of `newcomer` is this holder's own.
    pub fn includes(self, newcomer: Party) -> bool {
        newcomer.shares_process(self.party)
            && match (self.party, newcomer) {
                (_, Party::Tool(_)) => true,
                (Party::Behind(_), _) => self.presence == Presence::Expected,
                (Party::InVmm(_), Party::Behind(_)) => false,
                _ => true,
            }
    }
}

/// Whom an attachment's holders must put up with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Company {
    Nobody,
    /// The disk is shared, but is migrating. Only one guest can take it along.
    Tools,
    Anybody,
}

impl Company {
    pub fn of(export: &Export) -> Self {
        match (export.is_shared, export.is_migrating) {
            (false, _) => Self::Nobody,
            (true, true) => Self::Tools,
            (true, false) => Self::Anybody,
        }
    }
}

/// The holder that keeps `newcomer` from having a place, if there is one. A holder keeps its place when
/// the disk is shared no more.
pub fn obstacle(newcomer: Party, holders: &[Holder], company: Company) -> Option<Holder> {
    let is_rival = |it: &&Holder| match company {
        _ if it.presence == Presence::Gone => false,
        Company::Nobody => true,
        Company::Tools => newcomer.is_guest() && it.party.is_guest(),
        Company::Anybody => false,
    };
    // A tool's place is no reason to let a guest of the same process past another guest.
    let is_own_tool = |it: &Holder| !it.party.is_guest() && it.includes(newcomer);
    let has_place =
        |it: &Holder| it.includes(newcomer) && it.party.is_guest() >= newcomer.is_guest();
    match holders.iter().any(has_place) {
        true => None,
        false => holders.iter().filter(is_rival).find(|it| !is_own_tool(it)).copied(),
    }
}

#[cfg(test)]
mod tests {
    use Presence::*;

    use super::*;
    use crate::process::Tick;

    const PRESENCES: [Presence; 4] = [Connected, InTransit, Expected, Gone];

    /// A known QEMU, a hidden one, an unknown VMM and a tool.
    fn kinds(pid: i32) -> [Party; 4] {
        let process = Process { pid, started: Tick(1), inode: 0 };
        let known = Party::Known(Qemu::stand_in(process));
        [known, Party::Behind(Some(process)), Party::InVmm(process), Party::Tool(Some(process))]
    }

    /// A row for each kind of holder, with a column for each kind of newcomer. `+` is admitted.
    fn table(newcomers: [Party; 4], presence: Presence, company: Company) -> [String; 4] {
        kinds(1).map(|party| {
            let admits = |it| obstacle(it, &[Holder { party, presence }], company).is_none();
            newcomers.iter().map(|it| if admits(*it) { '+' } else { '-' }).collect()
        })
    }

    #[test]
    fn another_process_is_kept_out_until_the_holder_is_known_to_have_gone() {
        for presence in [Connected, InTransit, Expected] {
            assert_eq!(table(kinds(2), presence, Company::Nobody), ["----"; 4]);
            assert_eq!(table(kinds(2), presence, Company::Tools), ["---+", "---+", "---+", "++++"]);
            assert_eq!(table(kinds(2), presence, Company::Anybody), ["++++"; 4]);
        }
        assert_eq!(table(kinds(2), Gone, Company::Nobody), ["++++"; 4]);
    }

    #[test]
    fn a_process_that_connects_for_others_gets_one_guest_in() {
        let own = |presence| table(kinds(1), presence, Company::Nobody);
        assert_eq!(own(Connected), ["++++", "---+", "+-++", "++++"]);
        assert_eq!(own(InTransit), own(Connected));
        assert_eq!(own(Expected), ["++++", "++++", "+-++", "++++"]);
    }

    #[test]
    fn parties_without_a_known_process_never_pass_for_each_other() {
        let unseen = Process { pid: 0, started: Tick(0), inode: 0 };
        let parties = [None, Some(unseen)].map(|it| [Party::Behind(it), Party::Tool(it)]).concat();
        for (&party, &newcomer) in parties.iter().flat_map(|it| [it; 4]).zip(parties.iter().cycle())
        {
            for presence in [Connected, InTransit, Expected] {
                let holder = Holder { party, presence };
                assert_eq!(obstacle(newcomer, &[holder], Company::Nobody), Some(holder));
            }
        }
    }

    #[test]
    fn only_a_place_of_its_own_gets_a_newcomer_past_another_holder() {
        let rival = Holder { party: kinds(2)[0], presence: Connected };
        let admits = |party, presence, newcomer| {
            obstacle(newcomer, &[Holder { party, presence }, rival], Company::Nobody).is_none()
        };
        let [known, behind, _, tool] = kinds(1);
        for presence in PRESENCES {
            assert!(admits(known, presence, known) && admits(tool, presence, tool));
            assert!(!admits(tool, presence, behind));
            assert_eq!(admits(behind, presence, behind), presence == Expected);
            assert!(kinds(3).iter().all(|it| !admits(known, presence, *it)));
        }
    }
}
