//! Getting a disk into enough ledgers for a recovery to find it.
//!
//! A recovery learns of volumes only from ledgers, so the superblock cannot stand in for the last of
//! them. No host makes a disk's first claim until some ledger has the disk. After that the owner sees
//! to it that two have, so that one host's flash may be lost with the registry. A mirror's ledger has
//! the disk anyway. An owner that lists no mirror asks a partner to record the entry.

use std::rc::Rc;
use std::time::Duration;

use tandem_log::{Epoch, HostId};

use super::Disk;
use crate::message::{Reply, Request};
use crate::owner::Owner;
use crate::rules::{Rule, holds};
use crate::task::either;
use crate::{Identity, Policy, Refusal, Urgency};

const LEDGERS: usize = 2;
/// How long a partner has to read the entry and to record it.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(500);
/// How often a partner is asked again. It has no role in the disk, so it may have dropped the record for room.
const REFRESH: Duration = Duration::from_secs(300);
/// How long a command waits for some ledger to take a disk that is new.
const FIRST_RECORD_TIMEOUT: Duration = Duration::from_secs(10);

impl Disk {
    fn is_in_own_ledger(&self) -> bool {
        self.node.ledger.durable(self.id).is_some() && self.node.flash_state().is_working()
    }

    /// Refuses to bring a disk to a host whose ledger has no room for it.
    pub(super) fn check_room_in_ledger(self: &Rc<Self>) -> Result<(), Refusal> {
        self.offer_to_ledger();
        let is_refused = self.node.ledger.is_full() && self.node.ledger.latest(self.id).is_none();
        let is_new_here = self.attached().or(self.incoming()).is_none();
        if is_refused && is_new_here { Err(Refusal::LedgerFull) } else { Ok(()) }
    }

    /// Waits until some ledger has a disk that was never opened. One that will have no mirror is also
    /// offered to partners now, so that not even its first writes depend on one ledger.
    pub(super) async fn record_before_first_claim(&self) -> Result<(), Refusal> {
        let entry = self.usable_entry()?;
        if entry.log.opened > Epoch(0) || !holds(Rule::LedgerBeforeFirstClaim) {
            return Ok(());
        }
        let wanted = if entry.spec.policy == Policy::WriteThrough { LEDGERS } else { 1 };
        let (give_up_at, mut partners) = (self.node.now() + FIRST_RECORD_TIMEOUT, Vec::new());
        while self.node.now() < give_up_at {
            self.ask_partners(&mut partners, wanted - usize::from(self.is_in_own_ledger())).await;
            if self.is_in_own_ledger() || !partners.is_empty() {
                return Ok(());
            }
            // The only flash that works may be in this host's own fault domain.
            let others = self.node.fleet.borrow().hosts().map(|it| it.host).collect::<Vec<_>>();
            for host in others.into_iter().filter(|it| *it != self.node.me.host) {
                let is_live = self.node.fleet.borrow().is_live(host);
                if is_live && self.node.now() < give_up_at && self.ask(host).await.is_some() {
                    return Ok(());
                }
            }
            self.node.clock.sleep(RETRY).await;
        }
        Err(Refusal::NoLedger)
    }

    /// Asks one partner after another to record the entry, until `wanted` of them are in `done`.
    async fn ask_partners(&self, done: &mut Vec<Identity>, wanted: usize) {
        let partners = self.node.fleet.borrow().partners().to_vec();
        for host in partners {
            let is_needed = done.len() < wanted && done.iter().all(|it| it.host != host);
            if is_needed && self.node.counts_as_copy(host) {
                done.extend(self.ask(host).await);
            }
        }
    }

    /// Returns the run of `host` that has recorded the entry, if it has.
    async fn ask(&self, host: HostId) -> Option<Identity> {
        let call = self.node.call(host, Urgency::Guest, RECORD_TIMEOUT, self.id, Request::Record);
        call.await.filter(|answer| matches!(answer.reply, Reply::Done)).map(|answer| answer.from)
    }

    /// Waits until this host's ledger has the entry as it was last read.
    pub(super) async fn record(self: &Rc<Self>) -> Result<(), Refusal> {
        let known = self.known().ok_or(Refusal::NoSuchDisk)?;
        self.offer_to_ledger();
        self.node.ledger.written(&known).await;
        let durable = self.node.ledger.durable(self.id).filter(|_| self.is_in_own_ledger());
        durable.filter(|it| it.position() >= known.position()).map(drop).ok_or(Refusal::NoLedger)
    }

    /// The peer's half of [`Self::ask`].
    pub async fn record_for_peer(self: &Rc<Self>) -> Option<Reply> {
        let record = async {
            self.refresh().await.ok()?;
            // The ledger may have refused or dropped a version that this host had read before.
            self.offer_to_ledger();
            self.node.ledger.written(&*self.known()?).await;
            self.is_in_own_ledger().then_some(Reply::Done)
        };
        self.node.clock.within(RECORD_TIMEOUT, record).await?
    }
}

impl Owner {
    /// Keeps the disk in two ledgers while its write set has only this host.
    pub async fn keep_in_two_ledgers(self: Rc<Self>) {
        let (disk, node, mut partners) = (&self.disk, &self.node, Vec::<Identity>::new());
        let mut refresh_at = node.now() + REFRESH;
        while holds(Rule::TwoLedgers) {
            if node.now() >= refresh_at {
                partners.clear();
                refresh_at = node.now() + REFRESH;
            }
            let changed = either(disk.changed.next(), node.fleet_changed.next());
            // A partner that has restarted may have other flash.
            partners.retain(|it| {
                node.counts_as_copy(it.host)
                    && node.standing_of(it.host).is_some_and(|(now, _)| now == *it)
            });
            let entry = self.entry();
            let is_alone = entry.log.opened == self.epoch && entry.write_set.len() == 1;
            let wanted = if is_alone { LEDGERS - usize::from(disk.is_in_own_ledger()) } else { 0 };
            disk.ask_partners(&mut partners, wanted).await;
            if partners.len() < wanted {
                node.clock.sleep(RETRY).await;
            } else if partners.is_empty() {
                changed.await;
            } else {
                either(changed, node.clock.sleep_until(refresh_at)).await;
            }
        }
    }
}
