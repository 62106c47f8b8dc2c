//! The world as a recovery uses it. Each call is one step, before which the run can be killed or
//! another can have a turn. Each also checks that the recovery keeps to what is its own.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use tandem_log::{ClusterId, DiskId, Epoch, FlashId, HostId, SECTOR_BYTES};
use tandem_protocol::recovery::{
    Deployment, FlashHistory, HostFacts, HostLedger, JournalSuperblock, LedgerHealth, Options,
    Precondition, Refused, RegistryFacts, Rewrite, VolumeFacts,
};
use tandem_protocol::{
    Command, DiskSpec, Doubt, Entry, Era, Identity, Incarnation, LedgerRecord, Outcome, Revision,
    Token,
};
use tracing::debug;

use crate::dice::secs;
use crate::promises::{Promise, Verdict, Violation, ensure};
use crate::world::{Fault, World, describe};
use crate::{Node, TIMEOUT};

const FOREIGN_CLUSTER: ClusterId = ClusterId(2);
const FOREIGN_DISK: DiskId = DiskId(u64::MAX);

type Answers = BTreeMap<HostId, Result<HostFacts, String>>;
type Volumes = BTreeMap<DiskId, Result<VolumeFacts, String>>;

#[derive(thiserror::Error, Debug)]
pub enum Stop {
    #[error(transparent)]
    Refused(#[from] Refused),
    #[error(transparent)]
    Broken(#[from] Violation),
}

pub struct Site<'a, 'w> {
    world: &'a RefCell<&'w mut World>,
    options: &'a Options,
    /// From the steps that cannot fail.
    broken: RefCell<Option<Violation>>,
}

impl<'a, 'w> Site<'a, 'w> {
    pub fn new(world: &'a RefCell<&'w mut World>, options: &'a Options) -> Self {
        Self { world, options, broken: RefCell::default() }
    }

    pub fn verdict(&self) -> Verdict {
        self.broken.take().map_or(Ok(()), Err)
    }

    fn checked<T: Default>(&self, result: Verdict<T>) -> T {
        result.unwrap_or_else(|violation| {
            self.broken.replace(Some(violation));
            T::default()
        })
    }

    async fn step(&self) -> RefMut<'a, &'w mut World> {
        let mut has_yielded = false;
        std::future::poll_fn(|_| match std::mem::replace(&mut has_yielded, true) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
        self.world.borrow_mut()
    }

    async fn registry_step(&self) -> Verdict<RefMut<'a, &'w mut World>> {
        let mut world = self.step().await;
        world.run_until(TIMEOUT, |world| Ok(!world.suffers(Fault::RegistryDown)))?;
        Ok(world)
    }
}

impl Deployment for Site<'_, '_> {
    type Error = Stop;

    async fn read_hosts(&self) -> Result<Answers, Stop> {
        let mut world = self.step().await;
        let nodes: Vec<_> = world.layout.nodes().collect();
        let mut answers = world.ask_for_ledgers(&nodes, Era(0), &[])?;
        if world.suffers(Fault::ForeignFlash) {
            let stranger = world.stranger();
            answers.insert(stranger.ledger.identity.host, Ok(stranger));
        }
        Ok(answers)
    }

    async fn freeze_hosts(
        &self,
        wanted: &BTreeMap<HostId, LedgerHealth>,
        era: Era,
        doubts: &[(DiskId, Doubt)],
    ) -> Answers {
        let mut world = self.step().await;
        world.registry.latest_freeze = world.registry.latest_freeze.max(era);
        let nodes: Option<Vec<_>> = wanted.keys().map(|host| world.layout.find(*host)).collect();
        let nodes = nodes.ok_or(Promise::OneOwner.broken("a recovery froze foreign flash".into()));
        self.checked(nodes.and_then(|nodes| world.ask_for_ledgers(&nodes, era, doubts)))
    }

    async fn read_registry(&self) -> Result<RegistryFacts, Stop> {
        Ok(self.registry_step().await?.registry.facts())
    }

    async fn read_volumes(&self, disks: &[DiskSpec]) -> Volumes {
        let world = self.step().await;
        disks.iter().map(|spec| (spec.id, world.volume_facts(spec))).collect()
    }

    async fn fence_volumes(&self, disks: &[(DiskSpec, Token)]) -> Volumes {
        let mut world = self.step().await;
        let fence = |(spec, token): &(DiskSpec, Token)| {
            ensure!(
                world.disks().contains(&spec.id),
                Promise::OneOwner,
                "a recovery fenced {:?}, which is not the cluster's",
                spec.volume
            );
            if world.volume_facts(spec).is_ok() {
                let now = world.now();
                world.array.volume(spec.id).raise_fence(*token, now);
            }
            Ok((spec.id, world.volume_facts(spec)))
        };
        self.checked(disks.iter().map(fence).collect())
    }

    async fn halt(&self, seen: Revision, era: Era) -> Result<Option<Revision>, Stop> {
        Ok(self.registry_step().await?.registry.begin_recovery(seen, era))
    }

    async fn rewrite(&self, what: &Rewrite, only_if: Precondition) -> Result<bool, Stop> {
        Ok(self.registry_step().await?.rewrite(what, only_if)?)
    }

    async fn restore_host(&self, host: HostId, history: &FlashHistory) -> Result<(), Stop> {
        let is_given_up = self.options.gone.contains(&host);
        Ok(self.registry_step().await?.restore_host(host, history, is_given_up)?)
    }

    async fn admit(
        &self,
        halt: Revision,
        _: Era,
        clusters: &BTreeSet<ClusterId>,
    ) -> Result<bool, Stop> {
        let mut world = self.registry_step().await?;
        if clusters.contains(&FOREIGN_CLUSTER) {
            return Err(Promise::OneOwner.broken("a recovery let foreign flash in".into()).into());
        }
        Ok(world.registry.admit(halt))
    }

    async fn open(&self, halt: Revision, era: Era) -> Result<bool, Stop> {
        Ok(self.registry_step().await?.registry.finish_recovery(halt, era))
    }
}

impl World {
    fn ask_for_ledgers(
        &mut self,
        nodes: &[Node],
        freeze: Era,
        doubts: &[(DiskId, Doubt)],
    ) -> Verdict<Answers> {
        let command = Command::ReadLedger { freeze, doubts: doubts.to_vec() };
        let asked: Vec<_> =
            nodes.iter().map(|it| (*it, self.command(*it, command.clone()))).collect();
        let is_asked = |id| asked.iter().any(|(_, asked)| *asked == Some(id));
        self.run_until(secs(10), |world| {
            Ok(!world.unfinished_commands().any(|it| is_asked(it.0)))
        })?;
        let answer = |&(node, id): &(Node, _)| {
            Option::into_iter(id).for_each(|id| self.abandon(id));
            let Some(Ok(Outcome::Ledger(ledger))) = id.and_then(|id| self.result(id)) else {
                return (node.id(), Err(format!("{node:?} does not answer")));
            };
            let fleet = self.daemon(node).map(|daemon| self.registry.fleet_seen_by(daemon.process));
            (node.id(), Ok(HostFacts { ledger: ledger.clone(), fleet: fleet.unwrap_or_default() }))
        };
        Ok(asked.iter().map(answer).collect())
    }

    /// A machine with another cluster's flash. Its disk has the name of one of ours, and a late era.
    /// In the fourth format its ledger names an authority, and a host with the name of one of ours.
    fn stranger(&self) -> HostFacts {
        let host = "stranger".parse().expect("it is a host name");
        let mut entry = Entry { era: Era(9), ..Entry::new(self.layout.disks[0].spec.clone()) };
        (entry.spec.id, entry.spec.volume.uri) = (FOREIGN_DISK, "foreign".into());
        let names_authority = self.layout.format >= tandem_protocol::FOURTH_FORMAT;
        if names_authority {
            let host = crate::Node(0).id();
            entry.holders.push(tandem_protocol::Holder { host, flash: FlashId(2) });
        }
        let record =
            LedgerRecord { revision: Revision(1 << 20), entry, owned: Epoch(0), doubt: None };
        let ledger = HostLedger {
            identity: Identity { host, incarnation: Incarnation(1), flash: FlashId(1) },
            health: LedgerHealth::Idle,
            cluster: Some(FOREIGN_CLUSTER),
            records: vec![record],
            former_clusters: Vec::new(),
            authority: names_authority.then_some(tandem_protocol::Authority(2)),
            frozen_until: Era(9),
        };
        HostFacts { ledger, fleet: BTreeMap::new() }
    }

    /// What an operator's command would read from a volume, or from a snapshot that was taken now.
    pub fn volume_facts(&self, spec: &DiskSpec) -> Result<VolumeFacts, String> {
        let outages = [Fault::ArrayDown, Fault::ArrayPowerLoss, Fault::VolumeOffline(spec.id)];
        let is_up = !outages.into_iter().any(|fault| self.suffers(fault));
        let volume = self
            .array
            .volumes
            .get(&spec.id)
            .or(self.array.given_back.get(&spec.id))
            .filter(|_| is_up)
            .ok_or("it does not answer")?;
        let slots = JournalSuperblock::slots(spec).map(|slot| {
            let [first, end] =
                [slot.start, slot.end].map(|at| volume.journal_sector(spec.size_bytes, at));
            Some(volume.visible.read(first, end - first))
        });
        let facts = VolumeFacts::new(volume.fence, volume.sectors * SECTOR_BYTES, &slots);
        Ok(VolumeFacts { keeps_journal_apart: volume.keeps_journal_apart, ..facts })
    }

    fn rewrite(&mut self, what: &Rewrite, only_if: Precondition) -> Verdict<bool> {
        let (entry, disk) = (&what.entry, what.entry.spec.id);
        ensure!(disk != FOREIGN_DISK, Promise::OneOwner, "a recovery imported a foreign disk");
        if !self.registry.allows(what, only_if) {
            return Ok(false);
        }
        debug!("registry: recovery sets {} {:?}", describe(entry), entry.stopped);
        self.promises.entry_changed(entry, entry);
        self.note_size(disk);
        if let Some(bound) = self.array.epochs_repeat_below.get_mut(&disk)
            && entry.stopped.is_none()
        {
            *bound = entry.epoch;
        }
        let is_overtopped = self.registry.highest_epochs.get(&disk) >= Some(&entry.epoch);
        self.registry.has_forgotten |= is_overtopped && entry.stopped.is_none();
        self.registry.put(entry.clone(), &mut self.agenda);
        Ok(true)
    }

    fn restore_host(&mut self, host: HostId, history: &FlashHistory, is_given_up: bool) -> Verdict {
        let Some(node) = self.layout.find(host) else { return Ok(()) };
        let retired: BTreeSet<_> = self.registry.info(node).retired.iter().copied().collect();
        ensure!(
            is_given_up || history.retired.is_subset(&retired),
            Promise::Protection,
            "a recovery retired flash of {host}, which was not declared gone"
        );
        debug!("registry: recovery has retired {:?} of {host}", history.retired);
        self.registry.restore_host(node, history, &mut self.agenda);
        Ok(())
    }
}
