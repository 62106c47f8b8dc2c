//! Getting a command to the right host, while which host that is keeps changing.
//!
//! A paused or firewalled host neither answers nor fails. So the entry is watched throughout, and
//! a call is dropped as soon as the entry points to someone else.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use serde::de::{DeserializeOwned, IgnoredAny};
use tandem_log::HostId;
use tandem_protocol::{Decisions, DiskState, Entry, Refusal};
use tandem_registry::Disk;
use tokio::time::{Instant, sleep};

use super::{Operator, POLL, Progress};
use crate::Error;
use crate::api::{CallError, HostClient, Overrides, ProblemCode, TOO_MANY_DRAINS, Verb};
use crate::error::Result;
use crate::units::format_size;
use crate::view::{DiskView, State, claimant};

/// Most commands are done before anyone wonders why they are not.
const NARRATION_PERIOD: Duration = Duration::from_millis(400);
/// Each look costs the host a report of all its disks, and hundreds of commands may wait there.
const LONGEST_NARRATION_PERIOD: Duration = Duration::from_secs(4);

/// What a disk's entry says should happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    Done,
    Ask(HostId),
    /// No host can be asked yet.
    Wait,
}

impl Operator {
    /// Sends `verb` wherever `route` says, until a host has done it or `route` says it is done.
    pub(super) async fn route_to_owner(
        &self,
        name: &str,
        verb: Verb,
        overrides: Overrides,
        route: impl AsyncFn(&Disk) -> Result<Step>,
    ) -> Result<()> {
        let ask = async |host| self.retry::<IgnoredAny>(host, name, verb, overrides, None).await;
        self.route(name, route, ask).await.map(drop)
    }

    /// The same for any request. Returns the host's answer, unless `route` said that it is done.
    pub(super) async fn route<T>(
        &self,
        name: &str,
        route: impl AsyncFn(&Disk) -> Result<Step>,
        ask: impl AsyncFn(HostId) -> Result<T>,
    ) -> Result<Option<T>> {
        let entry = self.disk(name).await?.entry;
        if let Some(reason) = entry.why_stopped() {
            return Err(Error::Stopped { name: name.to_owned(), reason });
        }
        if !entry.spec.has_journal() {
            return Err(Error::Unusable(Refusal::NoJournal(entry.spec.size_bytes)));
        }
        let next_step = async || route(&self.disk(name).await?).await;
        let mut step = next_step().await?;
        while step != Step::Done {
            let asking = async {
                let Step::Ask(host) = step else { match self.narrate(name, None).await {} };
                ask(host).await
            };
            let rerouted = async {
                loop {
                    sleep(POLL).await;
                    match next_step().await {
                        Ok(next) if next == step => {}
                        change => return change,
                    }
                }
            };
            step = tokio::select! {
                biased;
                answer = asking => return answer.map(Some),
                next = rerouted => next?,
            };
        }
        Ok(None)
    }

    /// Asks one host until it does as asked, or refuses for a reason that waiting will not mend.
    pub(super) async fn retry<T: DeserializeOwned>(
        &self,
        host: HostId,
        name: &str,
        verb: Verb,
        overrides: Overrides,
        as_of: Option<Decisions>,
    ) -> Result<T> {
        let for_the_owner = matches!(verb, Verb::Drain | Verb::Detach);
        let wait_id = Some(getrandom::u64().expect("the kernel has randomness"));
        let overrides = Overrides { wait_id, ..overrides };
        let call = async |client: &HostClient| client.command(name, verb, overrides, as_of).await;
        self.retry_call(host, name, for_the_owner, call).await
    }

    /// The same for any request about a disk.
    pub(super) async fn retry_call<T>(
        &self,
        host: HostId,
        name: &str,
        for_the_owner: bool,
        call: impl AsyncFn(&HostClient) -> std::result::Result<T, CallError>,
    ) -> Result<T> {
        let client = self.client(host).await?;
        self.with_retries(|| self.registry.cluster()).await?.era()?;
        self.note(format!("{host} has not answered"));
        // The disk's state would not show that one of these is what the wait is for.
        let (mut lacks_path, mut has_no_place) = (false, false);
        loop {
            let error = tokio::select! {
                answer = call(&client) => match answer {
                    Ok(answer) => return Ok(answer),
                    Err(error) => error,
                },
                never = self.narrate(name, Some(host)), if !lacks_path && !has_no_place => match never {},
            };
            lacks_path =
                matches!(&error, CallError::Answered(it) if it.code == ProblemCode::NoPath);
            has_no_place =
                matches!(&error, CallError::Answered(it) if it.message == TOO_MANY_DRAINS);
            match error {
                CallError::Answered(problem) if !may_pass(problem.code, for_the_owner) => {
                    return Err(Error::Refused { host, problem });
                }
                CallError::Answered(problem) => self.note(format!("{host}: {}", problem.message)),
                CallError::Silent(why) => self.note(why),
            }
            // Hundreds of commands may be asking again at one host.
            sleep(if has_no_place { 10 * POLL } else { POLL }).await;
        }
    }

    /// For what any host can do: the destination if it is live, or the attached host, or one that has
    /// the log, or another.
    pub(super) async fn any_live_host(
        &self,
        entry: &Entry,
        tried: &BTreeSet<HostId>,
    ) -> Result<Option<HostId>> {
        let fleet = self.with_retries(|| self.registry.fleet()).await?;
        let involved = entry.migration.iter().chain(&entry.attachment).map(|right| right.host);
        let involved =
            involved.chain(claimant(entry)).chain(entry.holders.iter().map(|it| it.host));
        let live = |host: &HostId| fleet.get(host).is_some_and(|member| member.live);
        Ok(involved.chain(fleet.keys().copied()).filter(live).find(|host| !tried.contains(host)))
    }

    /// Keeps saying what the wait is for: a problem at the host that was asked, or with the disk.
    async fn narrate(&self, name: &str, asked: Option<HostId>) -> Infallible {
        let began = Instant::now();
        loop {
            sleep((began.elapsed() / 2).clamp(NARRATION_PERIOD, LONGEST_NARRATION_PERIOD)).await;
            if let Some(host) = asked
                && let Some(problem) = self.problem_at(host).await
            {
                self.note(problem);
            } else if let Ok(view) = self.show(name).await {
                self.progress.send_replace(progress_of(&view));
            }
        }
    }
}

/// Whether a refusal only means that the host and the entry are out of step for a moment.
fn may_pass(code: ProblemCode, for_the_owner: bool) -> bool {
    match code {
        ProblemCode::Unavailable | ProblemCode::NoPath | ProblemCode::NotOwner => true,
        ProblemCode::NotAttached => for_the_owner,
        _ => false,
    }
}

pub(super) fn progress_of(view: &DiskView) -> Progress {
    let DiskView { name, state, dirty_bytes, detail, waiting_for, .. } = view;
    let mut waiting = format!("{name} is in state {state}");
    if let Some(dirty) = dirty_bytes {
        waiting += &format!(" with {} dirty", format_size(*dirty));
    }
    if *state == State::Reported(DiskState::Waiting) && !waiting_for.is_empty() {
        let hosts: Vec<_> = waiting_for.iter().map(HostId::as_str).collect();
        waiting += &format!(" for {}", hosts.join(", "));
    }
    if let Some(detail) = detail {
        waiting += &format!(" ({detail})");
    }
    Progress { waiting, remaining_bytes: *dirty_bytes, remaining_seconds: view.seconds_to_drain }
}
