//! Checkpoints of several disks at one instant.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tandem_protocol::{JobName, Seat};
use tandem_registry::Disk;
use tokio::time::sleep;

use super::attachment::ask_the_owner;
use super::{Operator, POLL};
use crate::Error;
use crate::api::{Overrides, Sockets, Verb};
use crate::error::Result;

impl Operator {
    /// [`Self::checkpoint`] for several disks, whose images are then of one instant. The URIs are in their order.
    pub async fn checkpoint_together(
        &self,
        names: &BTreeSet<String>,
        keep_for: Duration,
        to_array: bool,
        job: JobName,
        since: Option<JobName>,
    ) -> Result<Vec<String>> {
        if names.len() > Seat::MOST {
            let why = format!("they are more than {}: name fewer", Seat::MOST);
            return Err(Error::NoCommonInstant(why));
        }
        let keep_for_seconds = Some(keep_for.as_secs().max(1));
        let how = Overrides { keep_for_seconds, job: Some(job), since, ..Overrides::default() };
        let mut uris = None;
        while !self.have_one_instant(names, job).await? {
            uris = self.try_together(names, how).await?;
        }
        if let Some(uris) = uris.filter(|_| !to_array) {
            return Ok(uris);
        }
        let renewals = names.iter().map(|it| self.checkpoint(it, keep_for, to_array, job, since));
        let uris = try_join_all(Vec::from_iter(renewals)).await?;
        // If one was released meanwhile, its renewal has made another.
        self.have_one_instant(names, job).await.map(|_| uris)
    }

    /// Returns `false` if none of the disks has a checkpoint, and they can be given one together.
    async fn have_one_instant(&self, names: &BTreeSet<String>, job: JobName) -> Result<bool> {
        let (mut instants, mut hosts) = (BTreeSet::new(), BTreeSet::new());
        let disks = try_join_all(Vec::from_iter(names.iter().map(|it| self.disk(it)))).await?;
        for Disk { entry, .. } in disks {
            let (name, last) = (&entry.spec.name, entry.unreleased_checkpoint());
            if let Some(Err(refusal)) = last.map(|it| it.check_job(Some(job))) {
                return Err(Error::Unusable(refusal));
            }
            hosts.insert(entry.attachment.ok_or(Error::NothingToCheckpoint(name.clone()))?.host);
            instants.insert(last.map(|it| it.instant()));
        }
        let why = match (instants.len(), instants.contains(&None)) {
            (1, false) => return Ok(true),
            (1, true) if hosts.len() == 1 => return Ok(false),
            (1, true) => {
                "they are attached to different hosts: bring them to one, or let their migration end"
            }
            _ => {
                "this job's checkpoints of them were not made together, or their host runs Tandem 0.3.0: repeat the command with --release, and then make another"
            }
        };
        Err(Error::NoCommonInstant(why.into()))
    }

    /// Makes a checkpoint of every disk, or else releases those that it has made. Returns `None` if another try
    /// may succeed.
    async fn try_together(
        &self,
        names: &BTreeSet<String>,
        how: Overrides,
    ) -> Result<Option<Vec<String>>> {
        let meeting = getrandom::u64().expect("the kernel has randomness");
        let seats = (0..).map_while(|index| Seat::new(meeting, index, names.len()));
        let seated = Vec::from_iter(names.iter().zip(seats));
        let tries = seated.iter().map(|(name, seat)| self.try_in_seat(name, *seat, how));
        let answers = join_all(Vec::from_iter(tries)).await;
        if answers.iter().all(Result::is_ok) {
            return answers.into_iter().collect::<Result<_>>().map(Some);
        }
        for (name, seat) in seated {
            if self.disk(name).await?.entry.checkpoint.is_some_and(|it| it.id == seat.checkpoint())
            {
                self.release_checkpoint(name, how.job).await?;
            }
        }
        let may_pass =
            |it: &Error| matches!(it, Error::Refused { problem, .. } if problem.is_overtaken());
        if let Some(error) = answers.into_iter().filter_map(Result::err).find(|it| !may_pass(it)) {
            return Err(error);
        }
        self.note("the disks have yet to be ready at the same moment".to_owned());
        sleep(POLL).await;
        Ok(None)
    }

    async fn try_in_seat(&self, name: &str, seat: Seat, how: Overrides) -> Result<String> {
        self.overtake_late_swaps(name).await?;
        let (as_of, how) =
            (Some(self.disk(name).await?.entry.decisions), Overrides { seat: Some(seat), ..how });
        let route = async |Disk { entry, .. }: &Disk| Ok(ask_the_owner(entry));
        let ask =
            async |host| self.retry::<Sockets>(host, name, Verb::Checkpoint, how, as_of).await;
        Ok(self.route(name, route, ask).await?.expect("only a host's answer ends it").nbd)
    }
}
