//! Following a rolling upgrade, and ending it.

use std::collections::BTreeMap;

use serde::Serialize;
use tandem_log::HostId;
use tandem_protocol::{FORMATS, Release};
use tandem_registry::{Disk, FormatSurvey};

use super::Operator;
use crate::Error;
use crate::api::HostStatus;
use crate::error::Result;

/// How far an upgrade has come.
#[derive(Clone, Debug, Serialize)]
pub struct UpgradeView {
    /// The format that hosts write.
    pub format: u16,
    /// The newest that every host can read.
    pub readable_by_all: u16,
    /// What the hosts ran when they last joined, oldest first. Retired hosts are left out.
    pub releases: Vec<ReleaseInUse>,
    /// The running hosts that have a later format, and so cannot go back. etcd has forgotten a commit.
    pub ahead_of_etcd: Vec<HostId>,
}

/// The hosts that run one release.
#[derive(Clone, Debug, Serialize)]
pub struct ReleaseInUse {
    /// `None` for release 0.2, which did not say.
    pub release: Option<Release>,
    /// In order of their names.
    pub hosts: Vec<HostId>,
}

impl ReleaseInUse {
    /// The newest format that the release can read.
    pub fn newest_format(&self) -> u16 {
        self.release.as_ref().map_or(0, |release| release.formats.newest)
    }
}

impl UpgradeView {
    fn new(FormatSurvey { format, fleet, .. }: &FormatSurvey) -> Self {
        let mut by_release = BTreeMap::<_, Vec<_>>::new();
        for (host, member) in fleet.iter().filter(|(_, it)| !it.record.is_retired()) {
            by_release.entry(member.record.release.clone()).or_default().push(*host);
        }
        let releases =
            by_release.into_iter().map(|(release, hosts)| ReleaseInUse { release, hosts });
        let mut releases: Vec<_> = releases.collect();
        releases.sort_by_key(ReleaseInUse::newest_format);
        let readable_by_all = releases.first().map_or(*format, ReleaseInUse::newest_format);
        Self { format: *format, readable_by_all, releases, ahead_of_etcd: Vec::new() }
    }

    fn newest_of_any_host(&self) -> u16 {
        self.releases.last().map_or(self.format, ReleaseInUse::newest_format)
    }

    /// The hosts that cannot read a format which others can, or which this program would commit.
    pub fn laggards(&self) -> Vec<HostId> {
        let own = if self.format < FORMATS.newest { FORMATS.newest } else { 0 };
        let newest = self.newest_of_any_host().max(own);
        let behind = self.releases.iter().filter(|it| it.newest_format() < newest);
        behind.flat_map(|it| it.hosts.iter().copied()).collect()
    }
}

impl Operator {
    /// The cluster's format, and which release each host runs.
    pub async fn upgrade_status(&self) -> Result<UpgradeView> {
        self.with_retries(|| self.registry.cluster()).await?.era()?;
        let seen = self.with_retries(|| self.registry.survey_format()).await?;
        let live = seen.fleet.iter().filter(|(_, it)| it.live).map(|(host, _)| *host);
        let answers = self.ask_all(live, std::future::ready(None)).await;
        // This read comes last, so that a commit meanwhile does not look like a forgotten one.
        let view = UpgradeView::new(&self.with_retries(|| self.registry.survey_format()).await?);
        let ahead = answers.values().flatten().filter(|it| it.format > Some(view.format));
        Ok(UpgradeView { ahead_of_etcd: ahead.map(|it| it.host).collect(), ..view })
    }

    /// Lets hosts write the newest format, if every one of them can read it. From then on no host can
    /// go back to a release that can't.
    pub async fn commit_upgrade(&self) -> Result<UpgradeView> {
        loop {
            let seen = self.with_retries(|| self.registry.survey_format()).await?;
            let view = UpgradeView::new(&seen);
            let (to, laggards) = (view.readable_by_all, view.laggards());
            if view.newest_of_any_host() < FORMATS.oldest && to == view.newest_of_any_host() {
                return Err(tandem_registry::Error::OldFormat(view.format).into());
            }
            if !laggards.is_empty() {
                return Err(Error::NotAllUpgraded(laggards));
            }
            if to <= view.format {
                return self.upgrade_status().await;
            }
            self.refuse_unfindable_journals().await?;
            self.with_retries(|| self.registry.raise_format(to, &seen)).await?;
        }
    }

    /// Gives a stopped cluster the newest format, whichever releases its hosts last ran. Nothing that
    /// they stored is rewritten: each raises its own flash's version when it next starts.
    pub async fn commit_upgrade_offline(&self) -> Result<UpgradeView> {
        loop {
            let seen = self.with_retries(|| self.registry.survey_format()).await?;
            if seen.format >= FORMATS.newest {
                // No host runs that would do this before the operator takes a snapshot.
                self.with_retries(|| self.registry.record_raft_index_now()).await?;
                return self.upgrade_status().await;
            }
            // A host that is only cut off from etcd has no lease. A daemon of this release waits for the commit.
            let answers = self.ask_all(seen.fleet.keys().copied(), std::future::ready(None)).await;
            let is_older = |it: &HostStatus| it.version != Release::this().version;
            let runs =
                |host: &HostId| seen.fleet[host].live || answers[host].as_ref().is_ok_and(is_older);
            let running = Vec::from_iter(seen.fleet.keys().copied().filter(runs));
            if !running.is_empty() {
                return Err(Error::NotOffline(running));
            }
            self.refuse_unfindable_journals().await?;
            self.with_retries(|| self.registry.raise_format(FORMATS.newest, &seen)).await?;
        }
    }

    /// In the new format, `disk add` notices every disk that etcd has lost, whatever size it is given.
    async fn refuse_unfindable_journals(&self) -> Result<()> {
        let (array, mut names) = (self.array(), Vec::new());
        for Disk { entry, .. } in self.with_retries(|| self.registry.disks()).await? {
            let is_usable = entry.check().is_ok() && entry.spec.has_journal();
            if is_usable && array.with_findable_journal(&entry.spec)?.is_some() {
                names.push(entry.spec.name);
            }
        }
        if names.is_empty() { Ok(()) } else { Err(Error::UnfindableJournals(names)) }
    }
}
