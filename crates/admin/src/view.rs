//! What the operator is shown: entries and records, joined with what hosts report.
//!
//! A figure that can't be known now is `None`, never 0.

use std::fmt;

use serde::Serialize;
use strum::VariantNames;
use tandem_array::VolumeUri;
use tandem_log::{Epoch, HostId};
use tandem_protocol::{
    DiskFigures, DiskReport, DiskState, Entry, Policy, Refusal, Slowdown, Timings,
};
use tandem_registry::Member;

use crate::api::{CallError, DriveStatus, HostStatus};
use crate::problems::{self, Kind, Problem};
use crate::settings::Settings;

/// The whole cluster.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ClusterView {
    /// Every host in the config or the registry.
    pub hosts: Vec<HostView>,
    /// Every disk or, while etcd is down, every disk that a host reports.
    pub disks: Vec<DiskView>,
    /// Why etcd could not be read, if it could not.
    pub etcd_trouble: Option<String>,
    /// Each member of etcd that was asked and did not serve, and why. The problems pass that on.
    #[serde(skip)]
    pub failing_etcd_members: Vec<String>,
    /// Why etcd takes no changes until `tandem recover` has run, if that is so.
    pub halted: Option<String>,
    /// Whether that is because it holds no cluster. The problems pass that on.
    #[serde(skip)]
    pub is_etcd_empty: bool,
    /// What is wrong, by cause, the most severe first.
    pub problems: Vec<Problem>,
}

impl ClusterView {
    /// Works out its problems from the rest.
    pub fn with_problems(self) -> Self {
        Self { problems: problems::find(&self), ..self }
    }
}

/// What a disk is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    /// It is not attached, and its volume has everything.
    Detached,
    /// It is not attached, and its volume is no image until some host has drained it.
    Draining,
    /// Its volume has everything, and its host has yet to open it again.
    Closed,
    /// No host speaks for it.
    #[default]
    Unknown,
    /// As its owner or taker says.
    #[serde(untagged)]
    Reported(DiskState),
}

impl State {
    /// Every state's name.
    pub fn names() -> impl Iterator<Item = &'static str> {
        DiskState::VARIANTS.iter().copied().chain(["closed", "detached", "draining", "unknown"])
    }

    /// What a host's report comes to. Hosts do not report `draining`, which a command of 0.3.0 could not read.
    pub(crate) fn of(state: DiskState, is_detached: bool) -> Self {
        match state {
            DiskState::Caretaker | DiskState::Recovering if is_detached => Self::Draining,
            _ => Self::Reported(state),
        }
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&word(self))
    }
}

/// An enum as JSON spells it.
pub fn word(value: &impl Serialize) -> String {
    serde_json::json!(value).as_str().unwrap_or_default().to_owned()
}

/// One disk. The figures mean what they do in [`DiskFigures`].
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs)]
pub struct DiskView {
    pub name: String,
    pub size: u64,
    pub owner: Option<HostId>,
    pub epoch: Epoch,
    pub holders: Vec<HostId>,
    pub state: State,
    pub dirty_bytes: Option<u64>,
    pub dirty_zero_bytes: Option<u64>,
    pub dirty_age_seconds: Option<f64>,
    #[serde(skip)]
    pub outlook: Option<tandem_protocol::Outlook>,
    /// Never 0 while the write set has a member whose loss is not yet made good.
    pub underprotected_bytes: Option<u64>,
    pub guest_writes: Option<u64>,
    pub array_writes: Option<u64>,
    pub array_write_ops: Option<u64>,
    pub log_bytes: Option<u64>,
    pub read_hits: Option<u64>,
    pub read_misses: Option<u64>,
    pub seconds_to_full: Option<f64>,
    pub seconds_to_full_at_most: Option<f64>,
    pub seconds_to_drain: Option<f64>,
    pub attached_to: Option<HostId>,
    pub migrating_to: Option<HostId>,
    pub waiting_for: Vec<HostId>,
    /// Why it is in that state, and what the operator can do.
    pub detail: Option<String>,
    pub copies: Option<usize>,
    pub policy: Option<Policy>,
    /// Without any password.
    pub volume: Option<String>,
    /// A LUN's further portals, as `disk add` takes them.
    pub portals: Option<Vec<String>>,
    /// Former owners whose iSCSI sessions may still deliver a write, if the LUN loses its reservation.
    pub stale_sessions: Option<Vec<HostId>>,
    pub write_limit: Option<u32>,
    pub read_limit: Option<u32>,
    /// In bytes a second.
    pub bandwidth_limit: Option<u64>,
    /// For how long it may save up what its limits allow.
    pub burst_seconds: Option<f64>,
    pub weight: Option<u32>,
    /// Whether several QEMUs, or other processes, may write to it at once.
    pub shared: Option<bool>,
    /// As guests see it over vhost-user.
    pub serial: Option<String>,
    /// Whether clients' writes are refused.
    pub read_only: Option<bool>,
    /// Names its guest, whose disks move together.
    pub group: Option<String>,
    /// What makes it slow, the weightiest first.
    pub slow: Vec<Slowdown>,
    pub timings: Option<Timings>,
    /// Its checkpoint, until that is released.
    pub checkpoint: Option<CheckpointView>,
}

/// A checkpoint that has not been released.
#[derive(Clone, Debug, Serialize)]
pub struct CheckpointView {
    /// The backup job that made it, and that alone can release it. `None` if release 0.3.0 made it without a name.
    pub job: Option<String>,
    /// Why it could not be kept, or `None` while it is.
    pub broken: Option<String>,
    /// Whether the volume is exactly its image.
    pub on_array: bool,
    /// When it expires, to within a minute. `None` if it is broken.
    pub seconds_left: Option<u64>,
}

impl CheckpointView {
    fn of(entry: &Entry) -> Option<Self> {
        let checkpoint = entry.unreleased_checkpoint()?;
        Some(Self {
            job: checkpoint.job.map(String::from),
            broken: checkpoint.broken.map(|why| why.to_string()),
            on_array: checkpoint.is_held() && entry.watermark >= checkpoint.position,
            seconds_left: checkpoint.is_held().then_some(checkpoint.seconds_left),
        })
    }
}

impl fmt::Display for CheckpointView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.job {
            Some(job) => write!(f, "of job {job}: ")?,
            None => write!(f, "of a job with no name: ")?,
        }
        if let Some(why) = &self.broken {
            return write!(f, "broken, because {why}");
        }
        let place = if self.on_array { "on the array" } else { "not yet on the array" };
        let left = std::time::Duration::from_secs(self.seconds_left.unwrap_or_default());
        write!(f, "held, {place}, for {} more", humantime::format_duration(left))
    }
}

/// A host's word on a disk.
pub(crate) type Claim<'a> = (HostId, &'a DiskReport);

/// The host that made the newest claim on a disk's log, if any epoch is open or being opened.
pub(crate) fn claimant(entry: &Entry) -> Option<HostId> {
    let open = entry.owner.filter(|owner| owner.epoch == entry.epoch).map(|owner| owner.host);
    open.or(entry.taker).or(entry.owner.map(|owner| owner.host))
}

/// An owner's count of underprotected data. A count of 0 is withheld while a member of the write
/// set is silent, since the owner has not yet worked out what that member's loss exposes.
pub(crate) fn underprotected_bytes(figures: &DiskFigures) -> Option<u64> {
    Some(figures.underprotected_bytes).filter(|bytes| figures.write_set_sound || *bytes > 0)
}

impl DiskView {
    /// A disk as its entry has it, and as the newest of its claimants says, unless that is stale.
    pub(crate) fn new(entry: &Entry, claim: Option<Claim<'_>>) -> Self {
        let spec = &entry.spec;
        let mut holders: Vec<_> = entry.write_set.iter().map(|member| member.host).collect();
        for holder in &entry.holders {
            holders.extend(Some(holder.host).filter(|host| !holders.contains(host)));
        }
        let uri = spec.volume.uri.parse::<VolumeUri>().ok();
        // Until the disk is opened, a command's write lands where it was meant to.
        let could_harm = |host: &HostId| match *host == spec.volume.removing_command() {
            true => entry.owner.is_some(),
            false => entry.log.opened.0 > 0 || *host != spec.adding_command(),
        };
        let former: std::collections::BTreeSet<_> =
            entry.former_logins().map(|it| it.host).filter(could_harm).collect();
        let view = Self {
            name: spec.name.clone(),
            size: spec.size_bytes,
            owner: entry.owner.map(|owner| owner.host),
            epoch: entry.epoch,
            holders,
            attached_to: entry.attachment.map(|right| right.host),
            migrating_to: entry.migration.map(|right| right.host),
            copies: Some(spec.copies),
            policy: Some(spec.policy),
            volume: uri.as_ref().map(ToString::to_string),
            portals: uri.map(|uri| uri.portals().iter().skip(1).cloned().collect()),
            stale_sessions: Some(Vec::from_iter(former)),
            write_limit: spec.write_limit,
            read_limit: spec.read_limit,
            bandwidth_limit: spec.bandwidth_limit,
            burst_seconds: Some(spec.burst().as_secs_f64()),
            weight: Some(spec.weight),
            shared: Some(spec.is_shared),
            serial: Some(spec.serial_number()),
            read_only: Some(spec.is_read_only),
            group: spec.group.clone(),
            checkpoint: CheckpointView::of(entry),
            ..Self::default()
        };
        if let Some(reason) = entry.why_stopped() {
            return view.stopped(Refusal::Stopped(reason).to_string());
        }
        if !spec.has_journal() {
            return view.stopped(Refusal::NoJournal(spec.size_bytes).to_string());
        }
        let is_stopped = |report: &DiskReport| report.state == DiskState::Stopped;
        match claim.filter(|(_, report)| report.epoch >= entry.epoch || is_stopped(report)) {
            Some(claim @ (_, report)) => Self {
                state: State::of(report.state, entry.attachment.is_none()),
                ..view.with_claim(claim)
            },
            None if entry.is_at_rest() => Self {
                state: if entry.attachment.is_some() { State::Closed } else { State::Detached },
                dirty_bytes: Some(0),
                dirty_zero_bytes: Some(0),
                dirty_age_seconds: Some(0.0),
                underprotected_bytes: Some(0),
                log_bytes: Some(0),
                ..view
            },
            None => Self {
                state: if entry.is_draining() { State::Draining } else { State::Unknown },
                ..view.unreported(claimant(entry).or(entry.attachment.map(|right| right.host)))
            },
        }
    }

    /// Adds what a host says. On its own, this is all that is known while etcd is down.
    pub(crate) fn with_claim(self, (host, report): Claim<'_>) -> Self {
        let figures = report.figures.as_ref();
        let count = |read: fn(&DiskFigures) -> u64| figures.map(read);
        Self {
            name: report.name.clone(),
            size: report.size_bytes,
            policy: Some(report.policy),
            owner: figures.map(|_| host).or(self.owner),
            epoch: report.epoch,
            holders: if report.holders.is_empty() { self.holders } else { report.holders.clone() },
            state: State::of(report.state, report.detached),
            dirty_bytes: figures.and_then(|it| it.dirty_bytes),
            dirty_zero_bytes: figures.and_then(|it| it.dirty_zero_bytes),
            underprotected_bytes: figures.and_then(underprotected_bytes),
            dirty_age_seconds: figures.and_then(|it| it.dirty_age_seconds),
            outlook: figures.map(|it| it.outlook),
            guest_writes: count(|it| it.guest_writes),
            array_writes: count(|it| it.array_writes),
            array_write_ops: count(|it| it.array_write_ops),
            log_bytes: count(|it| it.log_bytes),
            read_hits: count(|it| it.read_hits),
            read_misses: count(|it| it.read_misses),
            seconds_to_full: figures.and_then(|it| it.seconds_to_full),
            seconds_to_full_at_most: figures.and_then(|it| it.seconds_to_full_at_most),
            seconds_to_drain: figures.and_then(|it| it.seconds_to_drain),
            waiting_for: report.waiting_for.clone(),
            detail: report.detail.clone(),
            slow: report.slow.clone(),
            timings: figures.map(|it| it.timings.clone()),
            ..self
        }
    }

    /// Its figures are unknown, since its entry may be out of date.
    fn stopped(self, detail: String) -> Self {
        Self {
            state: State::Reported(DiskState::Stopped),
            detail: Some(detail),
            dirty_bytes: None,
            dirty_zero_bytes: None,
            dirty_age_seconds: None,
            underprotected_bytes: None,
            log_bytes: None,
            waiting_for: Vec::new(),
            ..self
        }
    }

    /// While etcd takes no changes, only a disk that is being served goes on.
    pub(crate) fn with_halt(self, halt: Option<&String>) -> Self {
        match halt {
            None => self,
            Some(halt) if self.guest_writes.is_some() => {
                Self { detail: Some(halt.clone()), ..self }
            }
            Some(halt) => self.stopped(halt.clone()),
        }
    }

    fn unreported(self, silent: Option<HostId>) -> Self {
        let who = silent.map_or("no host reports on it".into(), |it| format!("{it} is silent"));
        let detail = format!("{who}; if its owner is dead, a caretaker takes it over in seconds");
        Self { waiting_for: silent.into_iter().collect(), detail: Some(detail), ..self }
    }
}

/// What a host is doing.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::IntoStaticStr, strum::VariantArray,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum HostState {
    /// It serves, and is in service.
    Up,
    /// It serves, but takes no new duty.
    Evacuating,
    /// It answers, and has yet to read its ledger or to reach etcd.
    Starting,
    /// It is in service and does not answer, but its lease in etcd is current.
    Unreachable,
    /// It is in service, does not answer, and is not known to have a lease.
    Down,
    /// It was evacuated, and does not answer.
    Maintenance,
    /// It and its flash are gone for good.
    Retired,
}

/// One host. The figures mean what they do in [`tandem_protocol::HostReport`].
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct HostView {
    pub name: HostId,
    /// Whether it answers, and has finished starting.
    pub up: bool,
    pub state: HostState,
    /// Whether its lease in etcd is current.
    pub registered: Option<bool>,
    pub domain: Option<String>,
    pub evacuating: Option<bool>,
    pub retired: Option<bool>,
    pub version: Option<String>,
    /// The settings that it runs with.
    pub settings: Option<Settings>,
    /// When its certificate ends, in seconds since 1970.
    pub certificate_ends: Option<u64>,
    /// When the first of the certificates ends that etcd's members last showed it.
    pub etcd_certificate_ends: Option<u64>,
    /// What is wrong with it.
    pub detail: Option<String>,
    /// The kind of problem that `detail` tells of.
    #[serde(skip)]
    pub trouble: Option<Kind>,
    /// What else is wrong with it. The problems pass that on.
    #[serde(skip)]
    pub lesser_troubles: Vec<(Kind, String)>,
    /// Some hosts that its large packets do not reach. The problems pass that on.
    #[serde(skip)]
    pub large_packets_lost_to: Vec<HostId>,
    /// How many disks it owns.
    pub disks: Option<usize>,
    /// The drives that it has, or should have.
    pub drives: Option<Vec<DriveStatus>>,
    pub flash_bytes: Option<u64>,
    pub held_bytes: Option<u64>,
    pub cached_bytes: Option<u64>,
    pub index_bytes: Option<u64>,
    pub dirty_bytes: Option<u64>,
    pub repaired_bytes: Option<u64>,
    pub drive_writes_per_day: Option<f64>,
    pub seconds_to_full: Option<f64>,
    pub seconds_to_full_at_most: Option<f64>,
    pub seconds_to_drain: Option<f64>,
}

impl HostView {
    /// Says which disks this host has stopped, of the `claims` on disks that etcd does not have.
    pub(crate) fn name_unknown_disks<'a>(&mut self, claims: impl Iterator<Item = &'a Claim<'a>>) {
        let stopped = claims.filter(|(by, it)| *by == self.name && it.state == DiskState::Stopped);
        let disks: Vec<_> = stopped.map(|(_, it)| format!("{} ({})", it.name, it.disk)).collect();
        if self.detail.is_none() && !disks.is_empty() {
            self.trouble = Some(Kind::UnknownDisks);
            self.detail = Some(format!(
                "{}'s flash has disks that etcd lacks, from before it was last recovered: {}. \
                 Only those are stopped, and their data is kept: see `tandem recover`",
                self.name,
                disks.join(", ")
            ));
        }
    }

    pub(crate) fn lesser_trouble(&self, kind: Kind) -> Option<String> {
        self.lesser_troubles.iter().find(|it| it.0 == kind).map(|it| it.1.clone())
    }

    /// A host of which only the name is known.
    pub fn unheard(name: HostId) -> Self {
        Self::new(name, None, &Err(CallError::Silent(format!("{name} does not answer"))))
    }

    /// A host as its answer, and its record in etcd, show it.
    pub fn new(
        name: HostId,
        member: Option<&Member>,
        answer: &Result<HostStatus, CallError>,
    ) -> Self {
        let status = answer.as_ref().ok();
        let report = status.map(|it| &it.report).filter(|it| it.ready);
        let owned = report.map(|it| it.disks.iter().filter_map(|disk| disk.figures.as_ref()));
        let record = member.map(|it| &it.record);
        let state = match (status, record.is_some_and(|it| it.evacuating)) {
            _ if record.is_some_and(|it| it.is_retired()) => HostState::Retired,
            (Some(_), _) if report.is_none() => HostState::Starting,
            (Some(_), true) => HostState::Evacuating,
            (Some(_), false) => HostState::Up,
            (None, true) => HostState::Maintenance,
            (None, false) if member.is_some_and(|it| it.live) => HostState::Unreachable,
            (None, false) => HostState::Down,
        };
        let mut troubles = troubles_of(name, answer).into_iter();
        let (trouble, detail) = troubles.next().unzip();
        let trouble = match state {
            HostState::Unreachable => Some(Kind::HostUnreachable),
            _ => trouble.filter(|_| status.is_some() || state == HostState::Down),
        };
        Self {
            name,
            up: report.is_some(),
            state,
            registered: member.map(|it| it.live),
            domain: member.map(|it| it.record.domain.clone()),
            evacuating: member.map(|it| it.record.evacuating),
            retired: member.map(|it| it.record.is_retired()),
            version: status.map(|it| it.version.clone()),
            settings: status.map(|it| it.settings.clone()),
            certificate_ends: status.and_then(|it| it.certificate_ends),
            etcd_certificate_ends: status.and_then(|it| it.etcd_certificate_ends),
            detail,
            trouble,
            lesser_troubles: troubles.collect(),
            large_packets_lost_to: status
                .map(|it| it.large_packets_lost_to.clone())
                .unwrap_or_default(),
            disks: owned.clone().map(Iterator::count),
            drives: status.map(|it| it.drives.clone()).filter(|it| !it.is_empty()),
            flash_bytes: report.map(|it| it.flash_bytes),
            held_bytes: report.map(|it| it.held_bytes),
            cached_bytes: report.map(|it| it.cached_bytes),
            index_bytes: report.map(|it| it.index_bytes),
            dirty_bytes: owned.and_then(|disks| disks.map(|it| it.dirty_bytes).sum()),
            drive_writes_per_day: report.and_then(|it| it.drive_writes_per_day),
            repaired_bytes: report.map(|it| it.counters.repaired_bytes),
            seconds_to_full: report.and_then(|it| it.seconds_to_full),
            seconds_to_full_at_most: report.and_then(|it| it.seconds_to_full_at_most),
            seconds_to_drain: report.and_then(|it| it.seconds_to_drain),
        }
    }
}

/// All that is wrong with a host, worst first.
fn troubles_of(name: HostId, answer: &Result<HostStatus, CallError>) -> Vec<(Kind, String)> {
    let HostStatus { etcd_trouble, report, drives, .. } = match answer {
        Ok(status) => status,
        Err(error) => return vec![(Kind::HostDown, error.to_string())],
    };
    if !report.ready {
        return vec![match etcd_trouble {
            Some(why) => (
                Kind::WaitingForEtcd,
                format!(
                    "{name} has started and cannot use etcd ({why}). Its guests wait, without errors, \
                     until it can: only etcd can tell it that its disks have not moved meanwhile"
                ),
            ),
            None => (Kind::HostStarting, format!("{name} is starting")),
        }];
    }
    let isolated = (report.is_isolated).then(|| {
        (Kind::HostIsolated, format!("{name} reaches neither the array nor any other host"))
    });
    let etcd = (etcd_trouble.as_ref())
        .map(|why| (Kind::EtcdUnreachable, format!("{name} cannot use etcd ({why})")));
    let flash = (report.flash_failing)
        .then(|| (Kind::FlashFailing, format!("{name}'s flash {}", report.flash_state)));
    let drive = drives.iter().find(|it| it.state.is_faulty()).map(|drive| {
        let (state, why) = (word(&drive.state), drive.detail.as_deref().unwrap_or_default());
        (Kind::DriveOut, format!("{name}'s drive {} is {state}: {why}", drive.name()))
    });
    let reading = report.is_reading_flash.then(|| {
        let until = "and serves from other hosts and the array until it has done so";
        (Kind::HostStarting, format!("{name} is reading its flash, {until}"))
    });
    let unprotected = drives.iter().find_map(|it| {
        let why = it.why_unprotected()?;
        Some((Kind::DriveUnprotected, format!("{name}'s drive {}: {why}", it.name())))
    });
    let ledger = report.is_ledger_full.then(|| {
        let so = "so further disks may lack a standby or a mirror";
        (Kind::LedgerFull, format!("{name}'s ledger is full or nearly so, {so}"))
    });
    [isolated, etcd, flash.or(drive), reading, unprotected, ledger].into_iter().flatten().collect()
}
