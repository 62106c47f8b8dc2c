//! Which member of etcd to use.
//!
//! A member that was started on an old copy of its data, outside the quorum, answers as readily as
//! the real ones. So every member is asked, and the one that is furthest ahead is taken. A member is
//! judged by the revision that this host has acted on, and never by how many agree with it: etcd has
//! gone back in time only if every member that answers is behind, or [shows a restore](crate::restores).

use std::time::Duration;

use etcd_client::Client;
use futures_util::StreamExt;
use futures_util::future::{join, join_all, try_join};
use futures_util::stream::FuturesUnordered;
use tandem_protocol::{Era, Revision};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::link::{EtcdConnection, TIMEOUT};
use crate::{Error, Registry, Result};

/// How long the other members have to answer, once one that is open has.
const STRAGGLER_GRACE: Duration = Duration::from_millis(150);
/// The same, once one that is not open has. It lets `tandem status` still tell of a halt in time.
const LONG_STRAGGLER_GRACE: Duration = Duration::from_millis(750);
/// Long enough for a handshake on a busy machine; short enough to notice a healed partition.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a host waits for silent members before it uses one that is halted, which may stop its
/// disks. It outlasts an election, or a restart of etcd.
const SILENT_MEMBER_GRACE: Duration = Duration::from_secs(10);
/// How often a host looks at the member that it uses.
const AUDIT_PERIOD: Duration = Duration::from_secs(2);

/// How often it compares that member with the others, while it is open. Each time costs every
/// member a TLS handshake.
const COMPARISON_PERIOD: Duration = Duration::from_secs(15);
/// How often it looks at the certificates of several members, apart from that.
const CERTIFICATE_PERIOD: Duration = Duration::from_secs(10 * 60);

/// What one member holds. The greater is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    /// No host has joined it.
    Empty,
    /// It is open, although its data has come from a snapshot.
    Restored(Era),
    /// It lacks a revision that this host has seen.
    Behind(Era, Revision),
    Halted(Revision),
    Open(Era, Revision),
}

impl Standing {
    fn is_open(self) -> bool {
        matches!(self, Self::Open(..))
    }
}

#[derive(Clone)]
struct Answer<'a> {
    address: &'a str,
    client: Client,
    standing: Standing,
}

/// Why no member of etcd can be used.
pub(crate) struct NoMember {
    pub message: String,
    /// Some member answers, and is the wrong one.
    pub is_wrong_etcd: bool,
}

impl NoMember {
    fn at(address: &str, error: Error) -> Self {
        let is_wrong_etcd = !matches!(error, Error::Unavailable(_));
        let message = match error {
            Error::Unavailable(cause) => format!("{address}: {cause}"),
            other => format!("{address}: {other}"),
        };
        Self { message, is_wrong_etcd }
    }
}

impl Registry {
    /// Connects to the best member. If none is open, it first halts those that are behind.
    pub(crate) async fn find_member(&self) -> std::result::Result<Client, NoMember> {
        let (mut answers, failure) = self.ask_members().await;
        let quickest = answers.iter().find(|it| it.standing.is_open()).cloned();
        answers.sort_by_key(|answer| answer.standing);
        let Some(best) = answers.last() else {
            let message = "no member is configured".into();
            return Err(failure.unwrap_or(NoMember { message, is_wrong_etcd: false }));
        };
        if best.standing.is_open() {
            *self.none_open_since() = None;
            self.note_standing(best.standing);
            return Ok(self.prefer(quickest, best).await);
        }
        for Answer { address, client, standing } in &answers {
            let halt = self.halt_if_gone_back(client.clone(), *standing);
            let halt = self.patience().wait(TIMEOUT, halt).await;
            halt.map_err(|error| NoMember::at(address, error))?;
        }
        let since = *self.none_open_since().get_or_insert_with(Instant::now);
        let is_host = self.binding().is_some();
        match failure.filter(|_| is_host && since.elapsed() < SILENT_MEMBER_GRACE) {
            None => Ok(best.client.clone()),
            Some(NoMember { message, .. }) => Err(NoMember {
                message: format!("{message}; {} answers, but is halted", best.address),
                is_wrong_etcd: true,
            }),
        }
    }

    /// While entries keep changing, the slowest member seems the furthest ahead, since it is read last. So the
    /// quickest is read again, and is taken if it has got as far.
    async fn prefer(&self, quickest: Option<Answer<'_>>, best: &Answer<'_>) -> Client {
        if let Some(Answer { client, standing, .. }) = quickest {
            let again = || timeout(STRAGGLER_GRACE, Box::pin(self.standing(client.clone())));
            if standing == best.standing
                || matches!(again().await, Ok(Ok(now)) if now >= best.standing)
            {
                return client;
            }
        }
        best.client.clone()
    }

    /// The members that answer, and the most telling failure among the others.
    async fn ask_members(&self) -> (Vec<Answer<'_>>, Option<NoMember>) {
        let mut addresses: Vec<_> = self.addresses().iter().collect();
        fastrand::shuffle(&mut addresses);
        let mut asked: FuturesUnordered<_> = addresses.into_iter().map(|it| self.ask(it)).collect();
        let (mut answers, mut failures) = (Vec::new(), Vec::new());
        let mut deadline = Instant::now() + 2 * self.patience().limit(CONNECT_TIMEOUT);
        while let Ok(Some(outcome)) = timeout_at(deadline, asked.next()).await {
            match outcome {
                Ok(answer) => {
                    let is_open = answer.standing.is_open();
                    let grace = if is_open { STRAGGLER_GRACE } else { LONG_STRAGGLER_GRACE };
                    deadline = deadline.min(Instant::now() + grace);
                    answers.push(answer);
                }
                Err(failure) => failures.push(failure),
            }
        }
        if !asked.is_empty() {
            failures.push(NoMember::at("a member", Error::timed_out()));
        }
        (answers, failures.into_iter().max_by_key(|failure| failure.is_wrong_etcd))
    }

    async fn ask<'a>(&self, address: &'a str) -> std::result::Result<Answer<'a>, NoMember> {
        let client = self.connect(address).await.map_err(|it| NoMember::at(address, it))?;
        let found = try_join(self.standing(client.clone()), self.is_restored(client.clone()));
        let standing = match self.patience().wait(CONNECT_TIMEOUT, Box::pin(found)).await {
            Ok((Standing::Open(era, _), true)) => Standing::Restored(era),
            Ok((standing, _)) => standing,
            Err(error) => {
                if error.is_timeout() {
                    self.patience().is_only_slow(client).await;
                }
                return Err(NoMember::at(address, error));
            }
        };
        Ok(Answer { address, standing, client })
    }

    /// Each member that cannot serve a read within `patience`, and why. A lone member is not asked,
    /// since any other call tells as much.
    pub async fn failing_members(&self, patience: Duration) -> Vec<String> {
        let members = self.addresses().iter().filter(|_| self.addresses().len() > 1);
        let failures = members.map(async |address| {
            let late = |_| Err(NoMember::at(address, Error::timed_out()));
            timeout(patience, self.ask(address)).await.unwrap_or_else(late).err()
        });
        join_all(failures).await.into_iter().flatten().map(|it| it.message).collect()
    }

    /// The id and the peer URLs of every member that the one at `address` knows of, learners too.
    /// A learner itself will not say, and names none: its list is the leader's.
    pub async fn members_known_at(&self, address: &str) -> Result<Vec<(u64, Vec<String>)>> {
        let asking = async { Ok::<_, Error>(self.connect(address).await?.member_list().await?) };
        let answer =
            timeout(3 * TIMEOUT, Box::pin(asking)).await.map_err(|_| Error::timed_out())?;
        if matches!(&answer, Err(Error::Unavailable(why)) if why.contains("not supported for learner"))
        {
            return Ok(Vec::new());
        }
        let list = answer?;
        Ok(list.members().iter().map(|it| (it.id(), it.peer_urls().to_vec())).collect())
    }

    /// Looks after a host's choice of member, for as long as this is polled. It leaves one that
    /// another is ahead of, and follows etcd's alarm for being over its quota.
    pub async fn audit_member(&self) {
        let audit = self.persist("audit", |link| Box::pin(self.audit(link)));
        join(audit, Box::pin(self.watch_certificates())).await;
    }

    /// Shakes hands with each member that a comparison may miss, because it is alone or slow. Its
    /// certificate can be renewed, or come to its end, under a connection that stays open.
    async fn watch_certificates(&self) {
        let period =
            if self.addresses().len() == 1 { COMPARISON_PERIOD } else { CERTIFICATE_PERIOD };
        loop {
            sleep(period).await;
            let greet = async |address: &String| {
                let greeting =
                    async { Ok::<_, Error>(self.connect(address).await?.status().await?) };
                timeout(CONNECT_TIMEOUT, greeting).await.ok();
            };
            join_all(self.addresses().iter().map(greet)).await;
        }
    }

    async fn audit(&self, link: EtcdConnection) -> Result<()> {
        let mut next_comparison = Instant::now() + COMPARISON_PERIOD;
        let mut next_record = (Era(0), 0);
        loop {
            let status = self.patience().wait(TIMEOUT, link.client.clone().status()).await?;
            self.set_full(status.errors().iter().any(|it| it.contains("NOSPACE")));

            let mut best = None;
            if self.addresses().len() > 1 && Instant::now() >= next_comparison {
                best = self.ask_members().await.0.iter().map(|it| it.standing).max();
            }
            // This read comes last, so no member of the same quorum has shown a later revision.
            let own = self.patience().wait(TIMEOUT, self.standing(link.client.clone())).await?;
            link.note_served();
            self.set_halted(!own.is_open());
            if best > Some(own) {
                return Err(Error::Unavailable("another member is ahead of this one".into()));
            }
            self.note_standing(own);
            if let Standing::Open(era, _) = own
                && (era, status.raft_index()) > next_record
            {
                // A failure, as when etcd is over its quota, says nothing against the member.
                let record = self.record_raft_index(link.client.clone(), era, status.raft_index());
                if let Ok(due) = self.patience().wait(TIMEOUT, record).await {
                    next_record = (era, due);
                }
            }
            if !own.is_open() {
                next_comparison = Instant::now();
            } else if best.is_some() {
                next_comparison = Instant::now() + COMPARISON_PERIOD;
            }
            self.none_open_since().take_if(|_| own.is_open());
            sleep(AUDIT_PERIOD).await;
        }
    }
}
