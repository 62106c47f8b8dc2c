//! Getting a disk into enough ledgers for a recovery to find it.
//!
//! A recovery learns of volumes only from ledgers, so the superblock cannot stand in for the last of
//! them. No host makes a disk's first claim until some ledger has the disk. After that the owner sees
//! to it that two have, so that one host's flash may be lost with the registry. A mirror's ledger has
//! the disk anyway. An owner that lists no mirror asks a partner to record the entry. The partner keeps
//! that record for as long as it is needed, or says at once that it has no room.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::{Epoch, HostId};

use super::Disk;
use crate::message::{Reply, Request};
use crate::owner::Owner;
use crate::rules::{Rule, holds};
use crate::task::either;
use crate::{Entry, Identity, Policy, Refusal, Time, Urgency};

const LEDGERS: usize = 2;
/// How long a partner has to read the entry and to record it.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(500);
/// How often a partner is asked again. It lets the record go if it has not been asked for twice as long.
const REFRESH: Duration = Duration::from_secs(300);
/// How long a command waits for some ledger to take a disk that is new, or a detach.
const RECORD_ANYWHERE_TIMEOUT: Duration = Duration::from_secs(10);

impl Disk {
    fn is_in_own_ledger(&self) -> bool {
        self.node.ledger.durable(self.id).is_some() && !self.node.is_flash_failing()
    }

    /// Refuses to bring a disk to a host whose ledger has no room for it.
    pub(super) fn check_room_in_ledger(self: &Rc<Self>) -> Result<(), Refusal> {
        self.offer_to_ledger();
        let ledger = &self.node.ledger;
        let is_refused = || self.is_refused_by_ledger() && ledger.lacks(self.id);
        if let Some(record) = self.known().filter(|_| is_refused()) {
            ledger.offer_own(self.node.me.host, record);
            self.offer_to_ledger();
        }
        let is_new_here = self.attached().or(self.incoming()).is_none();
        if is_refused() && is_new_here { Err(Refusal::LedgerFull) } else { Ok(()) }
    }

    /// Waits until some ledger has a disk that was never opened. One that will have no mirror is also
    /// offered to partners now, so that not even its first writes depend on one ledger.
    pub(super) async fn record_before_first_claim(&self) -> Result<(), Refusal> {
        let entry = self.usable_entry()?;
        if entry.log.opened > Epoch(0) || !holds(Rule::LedgerBeforeFirstClaim) {
            return Ok(());
        }
        let wanted = if entry.spec.policy == Policy::WriteThrough { LEDGERS } else { 1 };
        let (give_up_at, mut partners) = (self.node.now() + RECORD_ANYWHERE_TIMEOUT, Vec::new());
        while self.node.now() < give_up_at {
            let missing = wanted - usize::from(self.is_in_own_ledger());
            if self.ask_partners(&mut partners, missing).await
                && self.is_in_own_ledger()
                && partners.is_empty()
            {
                return Err(Refusal::LedgerFull);
            }
            if self.is_in_own_ledger() || !partners.is_empty() {
                return Ok(());
            }
            // The only flash that works may be in this host's own fault domain.
            if self.ask_any_host(give_up_at).await {
                return Ok(());
            }
            self.node.clock.sleep(RETRY).await;
        }
        Err(Refusal::NoLedger)
    }

    /// Waits until some ledger has the end of an attachment. If only the registry had it, a recovery would
    /// bring the attachment back.
    pub(super) async fn record_detach(self: &Rc<Self>) -> Result<(), Refusal> {
        let give_up_at = self.node.now() + RECORD_ANYWHERE_TIMEOUT;
        while holds(Rule::LedgerBeforeDetached)
            && self.record().await.is_err()
            && !self.ask_any_host(give_up_at).await
        {
            if self.node.now() >= give_up_at {
                return Err(Refusal::NoLedger);
            }
            self.node.clock.sleep(RETRY).await;
        }
        Ok(())
    }

    /// Asks one live host after another to record the entry, and returns whether one has.
    async fn ask_any_host(&self, give_up_at: Time) -> bool {
        let others = self.node.fleet.borrow().hosts().map(|it| it.host).collect::<Vec<_>>();
        for host in others.into_iter().filter(|it| *it != self.node.me.host) {
            let is_live = self.node.fleet.borrow().is_live(host);
            if is_live
                && self.node.now() < give_up_at
                && self.ask(host, Request::Record).await.is_ok()
            {
                return true;
            }
        }
        false
    }

    /// Waits until another host's ledger has this run's opening of `epoch`. A member's cannot drop it.
    pub async fn recorded_by_a_peer(&self, epoch: Epoch) {
        loop {
            let members = self.entry().map(|it| it.write_set.clone()).unwrap_or_default();
            let mut hosts = Vec::from_iter(members.iter().map(|it| it.host));
            hosts.extend(self.node.fleet.borrow().partners());
            hosts.extend(self.node.fleet.borrow().hosts().map(|it| it.host));
            let mut asked = BTreeSet::from([self.node.me.host]);
            for host in hosts.into_iter().filter(|it| asked.insert(*it)) {
                let is_live = self.node.fleet.borrow().is_live(host);
                if is_live && self.ask(host, Request::RecordOpening(epoch)).await.is_ok() {
                    return;
                }
            }
            self.node.clock.sleep(RETRY).await;
        }
    }

    /// Asks one partner after another to record the entry, until `wanted` of them are in `done`. Returns
    /// whether any had no room.
    async fn ask_partners(&self, done: &mut Vec<Identity>, wanted: usize) -> bool {
        let (partners, mut was_full) = (self.node.fleet.borrow().partners().to_vec(), false);
        for host in partners {
            let is_needed = done.len() < wanted && done.iter().all(|it| it.host != host);
            if is_needed && self.node.counts_as_copy(host) {
                match self.ask(host, Request::Record).await {
                    Ok(run) => done.push(run),
                    Err(why) => was_full |= why == Refusal::LedgerFull,
                }
            }
        }
        was_full
    }

    /// Returns the run of `host` that has recorded the entry.
    pub async fn ask(&self, host: HostId, request: Request) -> Result<Identity, Refusal> {
        let call = self.node.call(host, Urgency::Guest, RECORD_TIMEOUT, self.id, request);
        match call.await.map(|answer| (answer.reply, answer.from)) {
            Some((Reply::Done, run)) => Ok(run),
            Some((Reply::Full, _)) => Err(Refusal::LedgerFull),
            _ => Err(Refusal::NoLedger),
        }
    }

    /// Waits until this host's ledger has the entry as it was last read.
    pub async fn record(self: &Rc<Self>) -> Result<(), Refusal> {
        let known = self.known().ok_or(Refusal::NoSuchDisk)?;
        self.offer_to_ledger();
        self.node.ledger.written(&known).await;
        let durable = self.node.ledger.durable(self.id).filter(|_| self.is_in_own_ledger());
        durable.filter(|it| it.position() >= known.position()).map(drop).ok_or(Refusal::NoLedger)
    }

    /// The peer's half of [`Self::ask`].
    pub async fn record_for_peer(self: &Rc<Self>) -> Option<Reply> {
        let room = self.node.ledger.set_aside_for_peer(self.id);
        // A member keeps the disk anyway.
        if room.is_none() && !self.entry().is_some_and(|it| it.write_set.contains(&self.node.me)) {
            return Some(Reply::Full);
        }
        let record = async {
            let epoch = self.refresh().await.ok()?.epoch;
            // The ledger may have refused or dropped a version that this host had read before.
            self.offer_to_ledger();
            if self.is_refused_by_ledger() {
                return Some(Reply::Full);
            }
            self.record().await.ok()?;
            self.keep_for_peer(epoch, room);
            Some(Reply::Done)
        };
        self.node.clock.within(RECORD_TIMEOUT, record).await?
    }

    /// The peer's half of [`Self::recorded_by_a_peer`]. What it reads may be from a registry that has been
    /// restored since the opening. A host with a role keeps the disk anyway, so it needs no room for peers.
    pub async fn record_opening(self: &Rc<Self>, owner: Identity, epoch: Epoch) -> Option<Reply> {
        if self.is_refused_by_ledger() && self.entry().is_some_and(|it| it.log.opened == epoch) {
            return Some(Reply::Full);
        }
        let recorded = || {
            let record = self.node.ledger.durable(self.id).filter(|_| self.is_in_own_ledger())?;
            let Entry { log, write_set, .. } = &record.entry;
            (log.opened == epoch && write_set.first() == Some(&owner)).then_some(record)
        };
        if !recorded().is_some_and(|it| it.entry.concerns(self.node.me.host))
            && let full @ Reply::Full = self.record_for_peer().await?
        {
            return Some(full);
        }
        recorded().map(|_| Reply::Done)
    }

    /// Watches the entry, so that the ledger cannot drop it, until the disk has a mirror or is detached.
    /// One that is asked for before its first claim is not attached yet, and still has `epoch`.
    fn keep_for_peer(self: &Rc<Self>, epoch: Epoch, room: impl Sized + 'static) {
        let (disk, watched) = (self.clone(), self.in_use());
        self.node.spawn(Urgency::Background, async move {
            let _kept = (watched, room);
            let is_needed = |it: Rc<Entry>| {
                it.write_set.len() <= 1 && (it.attachment.is_some() || it.epoch == epoch)
            };
            let needless = disk.changed.until(|| !disk.entry().is_some_and(is_needed));
            disk.node.clock.within(2 * REFRESH, needless).await;
        });
    }
}

impl Owner {
    /// Keeps the disk in two ledgers while its write set has only this host.
    pub async fn keep_in_two_ledgers(self: Rc<Self>) {
        let (disk, node, mut partners) = (self.disk(), self.node(), Vec::<Identity>::new());
        let (mut refresh_at, mut has_warned) = (node.now() + REFRESH, false);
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
            let is_alone = entry.log.opened == self.epoch() && entry.write_set.len() == 1;
            let wanted = if is_alone { LEDGERS - usize::from(disk.is_in_own_ledger()) } else { 0 };
            let was_full = disk.ask_partners(&mut partners, wanted).await;
            self.volume.set_ledger_partners(partners.iter().map(|it| it.host).collect());
            if partners.len() < wanted {
                if was_full && !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        disk = entry.spec.name,
                        "a partner's ledger is full, so too few have the disk"
                    );
                }
                node.clock.sleep(RETRY).await;
            } else if partners.is_empty() {
                changed.await;
            } else {
                either(changed, node.clock.sleep_until(refresh_at)).await;
            }
        }
    }
}
