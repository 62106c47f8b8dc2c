//! Looking at the cluster. Hosts and etcd are asked at once, and none can hold up the answer.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tandem_log::{DiskId, HostId};
use tandem_protocol::Entry;
use tandem_registry::Fleet;
use tandem_tls::Role;
use tokio::time::{Instant, sleep, timeout};

use super::lull::Lull;
use super::{Operator, POLL};
use crate::api::{CallError, HostClient, HostStatus, LatencyReport, TraceReport};
use crate::error::Result;
use crate::view::{Claim, ClusterView, DiskView, HostView, claimant};

/// How long a host whose lease has lapsed has to answer. It is more likely gone than busy.
const ABSENT_HOST_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) type Answer = std::result::Result<HostStatus, CallError>;
pub(super) type Answers = BTreeMap<HostId, Answer>;

impl Operator {
    /// Every host and disk.
    pub async fn status(&self) -> Result<ClusterView> {
        let registered = async {
            tokio::select! {
                fleet = self.with_retries(|| self.registry.fleet()) => fleet.ok(),
                () = self.etcd_seems_down() => None,
            }
        };
        let registered = registered.shared();
        let entries = async {
            registered.clone().await?;
            let (disks, halted) = tokio::join!(self.registry.disks(), self.halt());
            Some(disks.map(|disks| (disks, halted)))
        };
        let unlisted = async {
            let fleet = registered.clone().await.unwrap_or_default();
            let hosts = fleet.into_keys().filter(|host| !self.config.hosts.contains_key(host));
            self.ask_all(hosts, registered.clone()).await
        };
        let listed = self.ask_all(self.config.hosts.keys().copied(), registered.clone());
        let (entries, mut answers, mut more) = tokio::join!(entries, listed, unlisted);
        answers.append(&mut more);

        let fleet = registered.await.unwrap_or_default();
        answers.extend(self.ask_moved_hosts(&fleet).await);
        let view = |(host, answer): (&HostId, _)| HostView::new(*host, fleet.get(host), answer);
        let mut hosts: Vec<_> = answers.iter().map(view).collect();
        for host in hosts.iter_mut().filter(|host| host.domain.is_none()) {
            host.domain = self.config.hosts.get(&host.name).and_then(|it| it.domain.clone());
        }
        hosts.sort_by_key(|host| (host.name.as_str().len(), host.name));

        let mut claims = newest_claims(&answers);
        let (mut halted, mut is_etcd_empty) = (None, false);
        let (mut disks, etcd_trouble): (Vec<_>, _) = match entries {
            Some(Ok((disks, halt))) => {
                is_etcd_empty = matches!(halt, Some(tandem_registry::Error::NoCluster));
                halted = halt.map(|it| it.to_string());
                let view = |entry: &Entry| DiskView::new(entry, claims.remove(&entry.spec.id));
                let mut views: Vec<_> = disks.iter().map(|disk| &disk.entry).map(view).collect();
                if halted.is_some() {
                    views.extend(claims.into_values().map(|it| DiskView::default().with_claim(it)));
                } else {
                    hosts.iter_mut().for_each(|host| host.name_unknown_disks(claims.values()));
                }
                (views.into_iter().map(|view| view.with_halt(halted.as_ref())).collect(), None)
            }
            failed => {
                let why = failed.and_then(|it| it.err()).map(|error| error.to_string());
                let why =
                    self.registry.connection_error().or(why).unwrap_or_else(|| "timed out".into());
                let view = |claim| DiskView::default().with_claim(claim);
                (claims.into_values().map(view).collect(), Some(why))
            }
        };
        disks.sort_by(|a, b| a.name.cmp(&b.name));
        temper_mirrors_forecasts(&mut hosts, &disks);
        let view = ClusterView {
            hosts,
            disks,
            etcd_trouble,
            halted,
            is_etcd_empty,
            ..ClusterView::default()
        };
        Ok(view.with_problems())
    }

    /// A host need not be given a new config when another moves. The admin's config is taken at its word.
    async fn ask_moved_hosts(&self, fleet: &Fleet) -> Answers {
        let is_host =
            self.credentials.as_ref().is_some_and(|it| matches!(it.role(), Role::Host(_)));
        let asks = self.config.hosts.iter().filter(|_| is_host).map(async |(&host, section)| {
            let moved =
                fleet.get(&host).filter(|it| it.live && it.record.admin != section.admin)?;
            let (address, credentials) = (moved.record.admin.clone(), self.credentials.clone());
            let client = HostClient { host, address, credentials };
            Some((host, Ok(timeout(self.time_limit.get(), client.status()).await.ok()?.ok()?)))
        });
        join_all(asks).await.into_iter().flatten().collect()
    }

    /// The same, and each member of etcd. That costs every member a handshake, and waits for the slowest.
    pub async fn status_with_members(&self) -> Result<ClusterView> {
        let members = self.registry.failing_members(self.time_limit.get());
        let (view, failing_etcd_members) = tokio::join!(self.status(), members);
        Ok(ClusterView { failing_etcd_members, ..view? }.with_problems())
    }

    /// One disk.
    pub async fn show(&self, name: &str) -> Result<DiskView> {
        let entry = tokio::select! {
            entry = self.entry_to_show(name) => entry?,
            view = self.show_without_etcd(name) => return Ok(view),
        };
        let speaker =
            claimant(&entry).filter(|_| !entry.is_at_rest() || entry.attachment.is_some());
        // The fleet is needed only to learn how long to wait for a host that is slow to answer.
        let fleet = sleep(POLL).then(|()| self.registry.fleet()).map(|fleet| fleet.ok());
        let (answers, halt) = tokio::join!(self.ask_all(speaker, fleet.shared()), self.halt());
        let claim = newest_claims(&answers).remove(&entry.spec.id);
        Ok(DiskView::new(&entry, claim).with_halt(halt.map(|it| it.to_string()).as_ref()))
    }

    /// Even an entry that is not to be believed is shown, since the view says so.
    async fn entry_to_show(&self, name: &str) -> Result<Entry> {
        match self.with_retries(|| self.registry.find(name)).await? {
            Some(disk) => Ok(disk.entry),
            None => Ok(self.disk(name).await?.entry),
        }
    }

    /// Why etcd takes no changes, if it answers and says so.
    async fn halt(&self) -> Option<tandem_registry::Error> {
        let cluster = timeout(self.time_limit.get(), self.registry.cluster()).await.ok()?.ok()?;
        cluster.era().err()
    }

    /// The latency histograms of those of `hosts` that answer.
    pub async fn latencies(
        &self,
        hosts: impl Iterator<Item = HostId>,
    ) -> BTreeMap<HostId, LatencyReport> {
        let ask = async |host| Some((host, self.client(host).await.ok()?.latencies().await.ok()?));
        let answers = join_all(hosts.map(|host| timeout(self.time_limit.get(), ask(host)))).await;
        answers.into_iter().flatten().flatten().collect()
    }

    /// Where `host`'s writes wait during the next `span`.
    pub async fn trace(&self, host: HostId, span: Duration) -> Result<TraceReport> {
        let client = self.client(host).await?;
        self.note(format!("{host} is tracing its writes"));
        client.trace(span).await.map_err(|error| error.at(host))
    }

    /// Returns only if etcd is down and some host knows the disk.
    async fn show_without_etcd(&self, name: &str) -> DiskView {
        let down = self.etcd_seems_down().shared();
        // Asking every host is dear, so etcd gets a head start.
        timeout(4 * POLL, down.clone()).await.ok();
        loop {
            let asking = self.ask_all(self.config.hosts.keys().copied(), std::future::ready(None));
            let (answers, ()) = tokio::join!(asking, down.clone());
            if let Some(claim) = newest_claims(&answers).into_values().find(|it| it.1.name == name)
            {
                return DiskView::default().with_claim(claim);
            }
            sleep(self.time_limit.get()).await;
        }
    }

    fn etcd_seems_down(&self) -> impl Future<Output = ()> {
        let deadline = Instant::now() + self.time_limit.get();
        async move {
            while self.registry.connection_error().is_none() && Instant::now() < deadline {
                sleep(POLL).await;
            }
        }
    }

    /// What keeps a host from serving, if anything does.
    pub(super) async fn problem_at(&self, host: HostId) -> Option<String> {
        let answer = self.ask(host, sleep(self.time_limit.get())).await;
        let ready = answer.as_ref().is_ok_and(|it| it.report.ready && it.etcd_trouble.is_none());
        HostView::new(host, None, &answer).detail.filter(|_| !ready)
    }

    pub(super) async fn ask_all(
        &self,
        hosts: impl IntoIterator<Item = HostId>,
        fleet: impl Future<Output = Option<Fleet>> + Clone,
    ) -> Answers {
        let lull = Lull::new(self.time_limit.get(), self.time_left() / 2);
        let asks = hosts.into_iter().map(async |host| {
            let absent = async {
                sleep(ABSENT_HOST_TIMEOUT).await;
                if fleet.clone().await.is_none_or(|it| it.get(&host).is_some_and(|it| it.live)) {
                    std::future::pending::<()>().await;
                }
            };
            let given_up = async {
                tokio::select! { () = lull.wait() => {}, () = absent => {} }
            };
            (host, self.ask(host, given_up).await.inspect(|_| lull.note_answer()))
        });
        join_all(asks).await.into_iter().collect()
    }

    pub(super) async fn ask(&self, host: HostId, given_up: impl Future<Output = ()>) -> Answer {
        let asking = async {
            let client = self.client(host).await;
            client.map_err(|error| CallError::Silent(error.to_string()))?.status().await
        };
        tokio::select! {
            biased;
            answer = asking => answer,
            () = given_up => Err(CallError::Silent(format!("{host} does not answer (timed out)"))),
        }
    }
}

/// For each disk, the report with the highest epoch.
pub(super) fn newest_claims(answers: &Answers) -> BTreeMap<DiskId, Claim<'_>> {
    let mut claims = BTreeMap::<DiskId, Claim<'_>>::new();
    for (host, status) in answers.iter().filter_map(|(host, it)| Some((host, it.as_ref().ok()?))) {
        for report in &status.report.disks {
            if claims.get(&report.disk).is_none_or(|(_, known)| known.epoch < report.epoch) {
                claims.insert(report.disk, (*host, report));
            }
        }
    }
    claims
}

/// A mirror has only its trend to go by, which gives a soonest time and no latest. But it cannot be full before
/// some disk that it holds is slowed, and the disks' owners know when that will be. If it is the fullest host
/// of each of those disks, it is full by the time that all are slowed.
fn temper_mirrors_forecasts(hosts: &mut [HostView], disks: &[DiskView]) {
    /// Hosts are asked at different moments, and their segments are not equally full.
    const AS_FULL: f64 = 0.97;
    let finite = |seconds: f64| Some(seconds).filter(|it| it.is_finite());
    for host in hosts {
        let Some(trend) = host.seconds_to_full else { continue };
        let held =
            || disks.iter().filter(|it| it.log_bytes.is_some() && it.holders.contains(&host.name));
        let latest = |disk: &DiskView| {
            let fullness = host.held_bytes? as f64 / host.flash_bytes? as f64;
            (fullness >= disk.outlook?.pressure * AS_FULL).then_some(disk.seconds_to_full_at_most?)
        };
        let first = held().map(|it| it.seconds_to_full.unwrap_or(f64::INFINITY)).reduce(f64::min);
        let last = held().map(|it| latest(it).unwrap_or(f64::INFINITY)).reduce(f64::max);
        host.seconds_to_full = finite(trend.max(first.unwrap_or(0.0)));
        host.seconds_to_full_at_most =
            host.seconds_to_full_at_most.or(last.and_then(|it| finite(it.max(trend))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_is_not_forecast_to_fill_before_any_disk_that_it_holds_is_slowed() {
        let name = "h2".parse().unwrap();
        let forecast = |of_disks: &[Option<f64>]| {
            let mut hosts = [HostView { seconds_to_full: Some(10.0), ..HostView::unheard(name) }];
            let disk = |&seconds_to_full| DiskView {
                holders: vec![name],
                log_bytes: Some(1),
                seconds_to_full,
                ..DiskView::default()
            };
            temper_mirrors_forecasts(&mut hosts, &of_disks.iter().map(disk).collect::<Vec<_>>());
            hosts[0].seconds_to_full
        };
        assert_eq!(forecast(&[Some(90.0), None, Some(40.0)]), Some(40.0));
        assert_eq!(
            [forecast(&[None]), forecast(&[Some(5.0)]), forecast(&[])],
            [None, Some(10.0), Some(10.0)]
        );
    }

    #[test]
    fn a_mirror_has_a_latest_time_only_if_it_is_the_fullest_host_of_its_disks() {
        let name = "h2".parse().unwrap();
        let latest = |pressure| {
            let mut hosts = [HostView {
                seconds_to_full: Some(10.0),
                held_bytes: Some(50),
                flash_bytes: Some(100),
                ..HostView::unheard(name)
            }];
            let disk = DiskView {
                holders: vec![name],
                log_bytes: Some(1),
                seconds_to_full: Some(20.0),
                seconds_to_full_at_most: Some(30.0),
                outlook: Some(tandem_protocol::Outlook { pressure, ..Default::default() }),
                ..DiskView::default()
            };
            temper_mirrors_forecasts(&mut hosts, &[disk]);
            hosts[0].seconds_to_full_at_most
        };
        assert_eq!([latest(0.5), latest(0.7)], [Some(30.0), None]);
    }
}
