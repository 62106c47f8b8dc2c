//! `tandem recover`'s way to the hosts, etcd and the array. [`tandem_protocol::recovery`] decides
//! everything, and the order of the steps.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tandem_array::AdminError;
use tandem_log::{ClusterId, DiskId, Epoch, HostId};
use tandem_protocol::recovery::{
    self, Deployment, Facts, FlashHistory, HostFacts, JournalSuperblock, LedgerHealth, Options,
    Plan, Precondition, Refused, RegistryFacts, Rewrite, VolumeFacts,
};
use tandem_protocol::{Authority, DiskSpec, Doubt, Entry, Era, FIRST_FORMAT, Revision, Token};
use tandem_registry::HostRecord;
use tokio::time::{Instant, sleep, timeout};

use super::{Operator, POLL};
use crate::Error;
use crate::api::{HostClient, LedgerAnswer};
use crate::error::Result;

/// How long one call to a host or a volume may take, while every disk waits for it.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a host has to join etcd and write its ledger. It may have to wait out its last run's lease.
const HOST_PATIENCE: Duration = Duration::from_secs(30);
/// How long volumes that cannot be reached are tried again, in all. A SAN may be gone for good.
const ARRAY_PATIENCE: Duration = Duration::from_secs(5);
/// How long a sector may take to fail, once only stopped disks wait for it. A target may give its drive
/// six tries of 30 s, and the whole command has five minutes by default.
const SECTOR_PATIENCE: Duration = Duration::from_secs(240);
const VOLUMES_AT_ONCE: usize = 16;
const PASSWORD_NEEDED: &str = "no host has the key to its CHAP password: after `tandem recover --yes`, \
    repeat its `disk add` with the password, and then recover again";

impl Operator {
    /// Says what [`Operator::recover`] would do. It changes nothing.
    pub async fn plan_recovery(&self, options: &Options) -> Result<Plan> {
        recovery::plan(&Site::new(self, options), options).await
    }

    /// Rebuilds what etcd has lost. It opens etcd for the disks whose volumes answer in time, and then
    /// goes on with the rest.
    pub async fn recover(&self, options: &Options) -> Result<Plan> {
        let (mut plan, was_any_late) = self.recover_once(options).await?;
        if !(was_any_late && plan.applied && plan.diagnosis.is_some()) {
            return Ok(plan);
        }
        let options = Options { restored: false, discard: Vec::new(), ..options.clone() };
        // If this fails, the first plan says what is left to do.
        let rest = timeout(self.time_left() / 4 * 3, self.recover_once(&options)).await;
        if let Ok(Ok((rest @ Plan { applied: true, .. }, _))) = rest {
            for disk in &mut plan.disks {
                if let Some(later) = rest.disks.iter().find(|it| it.id == disk.id) {
                    disk.clone_from(later);
                }
            }
        }
        Ok(plan)
    }

    /// Also returns whether any volume was too slow. If another recovery overtakes this one, it lets that
    /// finish, and then does whatever is left.
    async fn recover_once(&self, options: &Options) -> Result<(Plan, bool)> {
        loop {
            let site = Site::new(self, options);
            match recovery::recover(&site, options).await {
                Err(Error::Recovery(overtaken @ Refused::Overtaken)) => self.note(overtaken),
                result => return Ok((result?, site.was_any_late.get())),
            }
            while self.with_retries(|| self.registry.cluster()).await?.era().is_err() {
                sleep(POLL).await;
            }
        }
    }
}

/// The real cluster.
struct Site<'a> {
    operator: &'a Operator,
    options: &'a Options,
    /// Each host's record as the best source has it: the host itself, or else etcd or another host.
    records: RefCell<BTreeMap<HostId, HostRecord>>,
    clients: RefCell<BTreeMap<HostId, HostClient>>,
    /// The last epoch of each disk that etcd or a ledger knows to have been opened.
    opened: RefCell<BTreeMap<DiskId, Epoch>>,
    /// The disks that an earlier run has left stopped, if etcd is open.
    left_stopped: RefCell<BTreeSet<DiskId>>,
    /// The format of each host that has answered.
    formats: RefCell<BTreeMap<HostId, u16>>,
    /// What the hosts and etcd last said.
    facts: RefCell<Facts>,
    /// Whether a call to some volume has timed out.
    was_any_late: Cell<bool>,
}

impl<'a> Site<'a> {
    fn new(operator: &'a Operator, options: &'a Options) -> Self {
        let (records, clients, opened, left_stopped, formats, facts) = Default::default();
        let was_any_late = Cell::default();
        Self {
            operator,
            options,
            records,
            clients,
            opened,
            left_stopped,
            formats,
            facts,
            was_any_late,
        }
    }

    /// The newest format of any of this cluster's hosts that has recorded a disk. Other hosts may have theirs from a cluster
    /// that blank flash founded while etcd was empty, so without a disk the oldest counts.
    fn format(&self) -> Option<u16> {
        let (formats, facts) = (self.formats.borrow(), self.facts.borrow());
        let own = facts.own_ledgers(self.options);
        let own = Vec::from_iter(
            own.filter_map(|it| Some((*formats.get(&it.identity.host)?, !it.records.is_empty()))),
        );
        let with_disks = own.iter().filter(|(_, has_disks)| *has_disks).max();
        with_disks.or(own.iter().min()).map(|(format, _)| *format)
    }

    fn note_openings<'e>(&self, entries: impl Iterator<Item = &'e Entry>) {
        let mut opened = self.opened.borrow_mut();
        for entry in entries {
            let last = opened.entry(entry.spec.id).or_default();
            *last = entry.log.opened.max(*last);
        }
    }

    /// If a disk has grown in a change that nobody knows of, what was read as its superblock is its
    /// guest's data. The real one takes its place, or else the zeros which the resize had left there.
    ///
    /// The fence shows such growth. If a LUN has lost its reservation, only a copy that is further on does.
    /// A size that the operator has stated is always held against the volume.
    async fn without_imitations<'d>(
        &self,
        disks: impl Iterator<Item = &'d DiskSpec>,
        mut volumes: BTreeMap<DiskId, std::result::Result<VolumeFacts, String>>,
    ) -> BTreeMap<DiskId, std::result::Result<VolumeFacts, String>> {
        let array = self.operator.array();
        for spec in disks {
            let known = self.opened.borrow().get(&spec.id).copied().unwrap_or_default();
            let stated = self.options.sizes.get(&spec.name).copied();
            let Some(Ok(facts)) = volumes.get_mut(&spec.id) else { continue };
            let shows_growth = |fence: &Token| facts.may_show_a_guests_data(*fence, known);
            let is_fenced_later = shows_growth(&facts.fence);
            if !is_fenced_later
                && !facts.fences_further_on.iter().any(shows_growth)
                && stated.is_none()
            {
                continue;
            }
            self.operator.note(format!("the volume of {} is being searched", spec.name));
            let search = async {
                let has_moved = array.has_moved_journal(spec).await?;
                let mut later = None;
                if has_moved && stated.is_some() {
                    later = array.read_facts_after_growth(spec, known, stated).await?;
                }
                if has_moved && later.is_none() {
                    later = array.read_facts_after_growth(spec, known, None).await?;
                }
                if let Some(later) = later {
                    *facts = later;
                } else if has_moved
                    // An earlier disk's guest can have made up both a copy and a superblock.
                    || is_fenced_later
                        && facts.superblock.entry(spec).is_some()
                        && array.find_larger_disk(spec, known).await?.is_some()
                {
                    facts.has_journal_further_on = has_moved;
                    let zeros = vec![0; JournalSuperblock::BYTES as usize];
                    facts.superblock = JournalSuperblock::decode(&zeros);
                    // The copy of the fence that was read is the guest's too.
                    facts.fence = if is_fenced_later { facts.fence } else { Token::default() };
                }
                Ok::<_, AdminError>(())
            };
            if let Err(error) = search.await {
                volumes.insert(spec.id, Err(error.to_string()));
            }
        }
        volumes
    }

    /// A host may know of others that are in neither this config nor what is left of etcd.
    fn learn_of(&self, host: HostId, record: &HostRecord) {
        self.records.borrow_mut().entry(host).or_insert_with(|| record.clone());
        self.add_client(host, &record.admin);
    }

    fn add_client(&self, host: HostId, address: &str) {
        let (address, credentials) = (address.to_owned(), self.operator.credentials.clone());
        self.clients.borrow_mut().entry(host).or_insert(HostClient { host, address, credentials });
    }

    async fn ask(
        &self,
        host: HostId,
        freeze: Era,
        doubts: &[(DiskId, Doubt)],
    ) -> std::result::Result<HostFacts, String> {
        let client = self.clients.borrow()[&host].clone();
        let answer = timeout(CALL_TIMEOUT, client.ledger(freeze, doubts)).await;
        let answer = answer.map_err(|_| format!("{host} does not answer (timed out)"))?;
        let LedgerAnswer { ledger, record, fleet, format } =
            answer.map_err(|error| error.to_string())?;
        self.formats.borrow_mut().insert(host, format.unwrap_or(FIRST_FORMAT));
        self.note_openings(ledger.records.iter().map(|record| &record.entry));
        fleet.iter().for_each(|(host, record)| self.learn_of(*host, record));
        let evacuating = self.records.borrow().get(&host).is_some_and(|it| it.evacuating);
        self.records.borrow_mut().insert(host, HostRecord { evacuating, ..record });
        let fleet = fleet.iter().map(|(host, record)| (*host, record.history())).collect();
        let answer = Ok(HostFacts { ledger, fleet });
        self.facts.borrow_mut().hosts.insert(host, answer.clone());
        answer
    }

    /// Makes a call for each volume, and gives up on those that cannot be reached. One that only its own stopped
    /// disk waits for has until half of the command's time is gone, if that is later than the `limit`.
    async fn at_volumes<'d, D: 'd, T>(
        &self,
        disks: impl IntoIterator<Item = (&'d DiskSpec, D)>,
        limit: Duration,
        call: impl AsyncFn(&DiskSpec, &D) -> std::result::Result<T, AdminError>,
    ) -> BTreeMap<DiskId, std::result::Result<T, String>> {
        self.operator.note("the array has not answered");
        let (began, half) = (Instant::now(), self.operator.time_left() / 2);
        let give_up_at = began + ARRAY_PATIENCE;
        let persist = async |(spec, detail): (&DiskSpec, D)| loop {
            if spec.volume.encrypted_password().is_some() {
                return (spec.id, Err(PASSWORD_NEEDED.into()));
            }
            let limit = match self.left_stopped.borrow().contains(&spec.id) {
                true => limit.max(half.saturating_sub(began.elapsed())),
                false => limit,
            };
            let result = match timeout(limit, call(spec, &detail)).await {
                Ok(Err(AdminError::Unreachable { .. })) if Instant::now() < give_up_at => {
                    sleep(POLL).await;
                    continue;
                }
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(_) => {
                    self.was_any_late.set(true);
                    Err("the array does not answer".into())
                }
            };
            return (spec.id, result);
        };
        stream::iter(disks).map(persist).buffer_unordered(VOLUMES_AT_ONCE).collect().await
    }
}

impl Deployment for Site<'_> {
    type Error = Error;

    async fn read_hosts(&self) -> Result<BTreeMap<HostId, std::result::Result<HostFacts, String>>> {
        let Operator { config, registry, .. } = self.operator;
        config.hosts.iter().for_each(|(host, section)| self.add_client(*host, &section.admin));
        let fleet = self.operator.with_retries(|| registry.fleet()).await?;
        fleet.iter().for_each(|(host, member)| self.learn_of(*host, &member.record));
        self.operator.note("the hosts have not given their ledgers");
        let mut answers = BTreeMap::new();
        loop {
            let known: Vec<_> = self.clients.borrow().keys().copied().collect();
            let new = known.into_iter().filter(|host| !answers.contains_key(host));
            let new =
                join_all(new.map(async |host| (host, self.ask(host, Era(0), &[]).await))).await;
            if new.is_empty() {
                return Ok(answers);
            }
            answers.extend(new);
        }
    }

    async fn freeze_hosts(
        &self,
        wanted: &BTreeMap<HostId, LedgerHealth>,
        era: Era,
        doubts: &[(DiskId, Doubt)],
    ) -> BTreeMap<HostId, std::result::Result<HostFacts, String>> {
        self.operator.note("the hosts have not recorded the recovery in their ledgers");
        let give_up_at = Instant::now() + HOST_PATIENCE;
        let persist = async |(&host, &wanted): (&HostId, &LedgerHealth)| loop {
            let answer = self.ask(host, era, doubts).await;
            let health = answer.as_ref().map_or(LedgerHealth::Unreadable, |it| it.ledger.health);
            if health >= wanted || Instant::now() >= give_up_at {
                return (host, answer);
            }
            sleep(POLL).await;
        };
        join_all(wanted.iter().map(persist)).await.into_iter().collect()
    }

    async fn read_registry(&self) -> Result<RegistryFacts> {
        let mut facts = self.operator.with_retries(|| self.operator.registry.facts()).await?;
        facts.authority =
            self.operator.credentials.as_ref().map(|it| Authority(it.authority_digest()));
        self.note_openings(facts.entries.values().map(|(_, entry)| entry));
        let is_open = matches!(facts.admission, Some(Ok(_)));
        let stopped = facts.entries.iter().filter(|(_, (_, it))| is_open && it.stopped.is_some());
        self.left_stopped.replace(stopped.map(|(disk, _)| *disk).collect());
        self.facts.borrow_mut().registry = facts.clone();
        Ok(facts)
    }

    async fn read_volumes(
        &self,
        disks: &[DiskSpec],
    ) -> BTreeMap<DiskId, std::result::Result<VolumeFacts, String>> {
        let array = self.operator.array();
        let read = async |spec: &DiskSpec, (): &()| array.read_facts(spec).await;
        let mut volumes =
            self.at_volumes(disks.iter().map(|spec| (spec, ())), CALL_TIMEOUT, read).await;
        // This takes as long as a LUN has space to spare, so only each of its answers has a time limit.
        let search = async |spec: &DiskSpec, (): &()| {
            let is_left_stopped = self.left_stopped.borrow().contains(&spec.id);
            match is_left_stopped {
                true => array.fences_further_on_within(&spec.volume, SECTOR_PATIENCE).await,
                false => array.fences_further_on(&spec.volume).await,
            }
        };
        let readable = disks.iter().filter(|spec| volumes[&spec.id].is_ok());
        let searches =
            self.at_volumes(readable.map(|spec| (spec, ())), Duration::MAX, search).await;
        for (disk, found) in searches {
            match (found, volumes.get_mut(&disk)) {
                (Ok(fences), Some(Ok(facts))) => facts.fences_further_on = fences,
                (Ok(_), _) => {}
                (Err(error), _) => drop(volumes.insert(disk, Err(error))),
            }
        }
        self.without_imitations(disks.iter(), volumes).await
    }

    async fn fence_volumes(
        &self,
        disks: &[(DiskSpec, Token)],
    ) -> BTreeMap<DiskId, std::result::Result<VolumeFacts, String>> {
        let array = self.operator.array();
        let fence_and_read = async |spec: &DiskSpec, token: &Token| {
            array.fence(&spec.volume, *token).await?;
            array.read_facts(spec).await
        };
        let fences = disks.iter().map(|(spec, token)| (spec, *token));
        let volumes = self.at_volumes(fences, CALL_TIMEOUT, fence_and_read).await;
        self.without_imitations(disks.iter().map(|(spec, _)| spec), volumes).await
    }

    async fn halt(&self, seen: Revision, era: Era) -> Result<Option<Revision>> {
        let (registry, format) = (&self.operator.registry, self.format());
        self.operator.with_retries(|| registry.begin_recovery(seen, era, format)).await
    }

    async fn rewrite(&self, what: &Rewrite, only_if: Precondition) -> Result<bool> {
        self.operator.note(format!("{} has not been written to etcd", what.entry.spec.name));
        self.operator.with_retries(|| self.operator.registry.rewrite(what, only_if)).await
    }

    async fn restore_host(&self, host: HostId, history: &FlashHistory) -> Result<()> {
        let Operator { config, registry, .. } = self.operator;
        let from_config = || Some(config.hosts.get(&host)?.record(host, *history.flashes.last()?));
        let known = self.records.borrow().get(&host).cloned().or_else(from_config);
        let restore = |old: Option<HostRecord>| Some(old.or(known.clone())?.with_history(history));
        self.operator.with_retries(|| registry.update_host(host, restore)).await.map(drop)
    }

    async fn admit(
        &self,
        halt: Revision,
        era: Era,
        clusters: &BTreeSet<ClusterId>,
    ) -> Result<bool> {
        self.operator.with_retries(|| self.operator.registry.admit(halt, era, clusters)).await
    }

    async fn open(&self, halt: Revision, era: Era) -> Result<bool> {
        self.operator.remember_after_recovery().await?;
        self.operator.with_retries(|| self.operator.registry.finish_recovery(halt, era)).await
    }
}
