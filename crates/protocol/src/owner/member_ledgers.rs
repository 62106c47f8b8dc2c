//! Keeping a disk's members within the room that their ledgers have.
//!
//! A host needs a record in its ledger for each disk in which it has a role. The last of that room is kept
//! for mirrors, and standbys make way when it is gone. Each disk adds or drops such a standby only in its
//! own turn, or all would move together, and fill one ledger after another.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::HostId;

use super::Owner;
use crate::fullness::LedgerRoom;
use crate::limits::HEARTBEAT;
use crate::message::Request;
use crate::node::Node;
use crate::{Entry, Refusal, Time, Urgency};

/// A disk has its turn in one of so many heartbeats.
const TURNS: u64 = 32;
/// For this long after a host was short of room, standbys still go there in turns.
const SHORTAGE_LINGERS: Duration = Duration::from_secs(600);
/// How long a host's word counts that it has, or lacks, the entry.
const ANSWER_LASTS: Duration = Duration::from_secs(10);

/// What an owner knows of the holders whose ledgers are exhausted.
#[derive(Default)]
pub struct MemberLedgers(RefCell<BTreeMap<HostId, Inquiry>>);

#[derive(Clone, Copy)]
struct Inquiry {
    asked_at: Time,
    /// `None` until the host has answered.
    has_entry: Option<bool>,
    /// The disk's turn has come while the ledger was exhausted.
    is_due_to_leave: bool,
}

impl MemberLedgers {
    fn get(&self, host: HostId) -> Option<Inquiry> {
        self.0.borrow().get(&host).copied()
    }

    /// Whether a host has no room for the entry, without which it acknowledges nothing.
    pub fn has_refused(&self, host: HostId) -> bool {
        self.get(host).is_some_and(|it| it.has_entry == Some(false))
    }

    /// Whether `host` should make way for other disks, and the disk has enough other `members` that work.
    pub fn can_spare(&self, host: HostId, members: &[HostId], needed: usize) -> bool {
        let works = |it: &&HostId| self.get(**it).is_none_or(|it| it.has_entry == Some(true));
        self.get(host).is_some_and(|it| it.is_due_to_leave)
            && members.iter().filter(|it| **it != host).filter(works).count() >= needed
    }
}

impl Node {
    fn is_turn_of(&self, entry: &Entry) -> bool {
        self.now().0 / HEARTBEAT.as_nanos() as u64 % TURNS == entry.spec.id.0 % TURNS
    }

    /// Whether a host's ledger lets it join a write set now. The disk has too few copies without a
    /// member that `is_needed`.
    pub(super) fn has_ledger_room(&self, host: HostId, entry: &Entry, is_needed: bool) -> bool {
        let fleet = self.fleet.borrow();
        let Some(short_at) = fleet.ledger_short_at(host) else { return true };
        let has_role = entry.holders.iter().any(|it| it.host == host);
        match fleet.ledger_room(host) {
            LedgerRoom::Ample => {
                is_needed
                    || has_role
                    || self.now() - short_at > SHORTAGE_LINGERS
                    || self.is_turn_of(entry)
            }
            LedgerRoom::Scarce => is_needed || has_role,
            LedgerRoom::Exhausted => {
                let claim = self.known_disk(entry.spec.id).and_then(|disk| disk.claim());
                is_needed && has_role && !claim.is_some_and(|it| it.ledgers.has_refused(host))
            }
        }
    }
}

impl Owner {
    /// Once a heartbeat: finds the members that must or may leave an exhausted ledger.
    pub(super) fn mind_member_ledgers(self: &Rc<Self>) {
        let (node, entry) = (self.node(), self.entry());
        let is_exhausted =
            |host: &HostId| node.fleet.borrow().ledger_room(*host) == LedgerRoom::Exhausted;
        let is_holder = |host: &HostId| entry.holders.iter().any(|it| it.host == *host);
        self.ledgers.0.borrow_mut().retain(|host, _| is_holder(host) && is_exhausted(host));
        for host in entry.holders.iter().map(|it| it.host) {
            if entry.write_set.iter().any(|it| it.host == host) {
                if is_exhausted(&host) {
                    self.inquire(host);
                }
            } else if node.fleet.borrow().ledger_room(host) != LedgerRoom::Ample {
                self.volume.release_witness(&self.claim, host);
            }
        }
    }

    fn inquire(self: &Rc<Self>, host: HostId) {
        let (now, known) = (self.node().now(), self.ledgers.get(host));
        let is_stale = known.is_none_or(|it| now - it.asked_at > ANSWER_LASTS);
        let is_turn = self.node().is_turn_of(&self.entry());
        let inquiry = Inquiry {
            asked_at: known.filter(|_| !is_stale).map_or(now, |it| it.asked_at),
            has_entry: known.and_then(|it| it.has_entry),
            is_due_to_leave: is_turn || known.is_some_and(|it| it.is_due_to_leave),
        };
        self.ledgers.0.borrow_mut().insert(host, inquiry);
        if is_turn {
            self.changed().notify();
        }
        if is_stale {
            self.spawn(Urgency::Background, async move |owner| {
                let answer = owner.disk().ask(host, Request::RecordOpening(owner.epoch())).await;
                if let Some(inquiry) = owner.ledgers.0.borrow_mut().get_mut(&host) {
                    inquiry.has_entry = match answer {
                        Ok(_) => Some(true),
                        Err(Refusal::LedgerFull) => Some(false),
                        Err(_) => inquiry.has_entry,
                    };
                }
                owner.changed().notify();
            });
        }
    }
}
