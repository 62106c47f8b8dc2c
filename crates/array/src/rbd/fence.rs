//! A fence that only rises, made of Ceph's blocklist, which has no order of its own.
//!
//! An object beside the image holds a [`Record`]: the token, and the client that may be using it. The
//! record changes only by compare-and-set, and its token never falls. No client sends the image
//! anything until the record names it, and the record stops naming a client only once that client
//! is blocklisted, or has said itself that nothing of its own can still land.
//!
//! An OSD learns of a blocklisting with a new OSD map, at the latest when a client that has that map
//! sends it something. So a taker sends something to every placement group before it moves the fence.
//! Otherwise an old write could change an image that the new owner had called drained.
//!
//! Nothing here does I/O, so that the simulator runs the same procedure.

use std::fmt;
use std::time::Duration;

use tandem_log::Epoch;
use tandem_protocol::rules::{Rule, holds};
use tandem_protocol::{ArrayOp, Token};

/// How long a taker waits for the last client to let go by itself. Blocklisting takes up to a second, leaves
/// an entry in every OSD map, and makes that client's other images log in again.
pub const GRACE: Duration = Duration::from_millis(250);
/// How long it waits if that client is known to be closing the image: a migration's source, or its own host's.
pub const HANDOVER_GRACE: Duration = Duration::from_secs(3);
const VERSION: &str = "TNDMRBD1";

/// One instance of a Ceph client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientId {
    /// Its address and nonce, which is what the blocklist knows it by.
    pub address: String,
    /// The name of the machine that it runs on.
    pub machine: String,
}

/// An image's fence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The highest token that has fenced.
    pub token: Token,
    /// The only client whose requests may still land.
    pub holder: Option<ClientId>,
}

/// Why a token is not the fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// A higher token is.
    Fenced,
    /// Another client has used this one.
    TokenUsed,
}

/// What a taker can ask of Ceph. Each call is atomic, and anything may happen between two.
#[expect(async_fn_in_trait, reason = "no caller moves these futures between threads")]
pub trait Cluster {
    /// Why a call failed. It may have taken effect, or may yet.
    type Error;

    /// The record, unless the image has never been fenced.
    async fn read(&self) -> Result<Option<Record>, Self::Error>;
    /// Stores `new` if the record is still `old`, and returns whether it was.
    async fn replace(&self, old: Option<&Record>, new: &Record) -> Result<bool, Self::Error>;
    /// Has the monitors put a client on the blocklist.
    async fn blocklist(&self, client: &ClientId) -> Result<(), Self::Error>;
    /// Gets the monitors' newest OSD map. An OSD must have that too before it serves this client again.
    async fn fetch_latest_map(&self) -> Result<(), Self::Error>;
    /// Waits until every placement group that can hold a part of the image has this client's map.
    async fn spread_map(&self) -> Result<(), Self::Error>;
    /// Waits a moment, unless the taker's [`GRACE`] is over. Returns whether it did.
    async fn pause(&self) -> bool;
}

/// Makes `own` the record, unless its token has been passed or used.
pub async fn take<C: Cluster>(cluster: &C, own: &Record) -> Result<Result<(), Loss>, C::Error> {
    loop {
        let old = cluster.read().await?;
        match &old {
            Some(old) if old.token > own.token => return Ok(Err(Loss::Fenced)),
            Some(old) if old.token == own.token => return Ok(Err(Loss::TokenUsed)),
            Some(Record { holder: Some(_), .. }) if cluster.pause().await => continue,
            Some(Record { holder: Some(holder), .. }) if holds(Rule::BlocklistHolder) => {
                cluster.blocklist(holder).await?;
            }
            _ => {}
        }
        // Even if the last client let go, some OSD may not have heard of the one that it blocklisted.
        if holds(Rule::FetchLatestMap) {
            cluster.fetch_latest_map().await?;
        }
        spread_ban(cluster, old.as_ref()).await?;
        if cluster.replace(old.as_ref(), own).await? {
            return Ok(Ok(()));
        }
    }
}

/// Makes a client the record's holder under the token that it has, and returns that record. This is for a
/// command that must change the image: the next owner shuts it out like any other holder.
pub async fn borrow<C: Cluster>(cluster: &C, client: &ClientId) -> Result<Record, C::Error> {
    loop {
        let old = cluster.read().await?;
        match old.as_ref().and_then(|it| it.holder.as_ref()) {
            Some(_) if cluster.pause().await => continue,
            Some(holder) => cluster.blocklist(holder).await?,
            None => {}
        }
        cluster.fetch_latest_map().await?;
        spread_ban(cluster, old.as_ref()).await?;
        let token = old.as_ref().map(|it| it.token).unwrap_or_default();
        let own = Record { token, holder: Some(client.clone()) };
        if cluster.replace(old.as_ref(), &own).await? {
            return Ok(own);
        }
    }
}

/// A record without a holder needs nothing: its last holder was quiet, and earlier bans have been spread.
async fn spread_ban<C: Cluster>(cluster: &C, old: Option<&Record>) -> Result<(), C::Error> {
    if old.is_some_and(|it| it.holder.is_some()) && holds(Rule::SpreadBan) {
        cluster.spread_map().await?;
    }
    Ok(())
}

/// Spares the next taker the blocklist. The client has closed the image, and `is_quiet` says whether
/// every request that it ever sent has succeeded.
pub async fn let_go<C: Cluster>(cluster: &C, own: &Record, is_quiet: bool) -> Result<(), C::Error> {
    if is_quiet || !holds(Rule::LetGoOnlyWhenQuiet) {
        cluster.replace(Some(own), &Record { token: own.token, holder: None }).await?;
    }
    Ok(())
}

/// Whether a request may be sent only after the record has been found to be this client's. A durable
/// write can hold what a stale guest wrote after the fence had moved, and that must not land at all.
pub fn needs_confirming_first(request: &ArrayOp) -> bool {
    matches!(
        request,
        ArrayOp::Write { durable: true, .. }
            | ArrayOp::Zero { durable: true, .. }
            | ArrayOp::Grow { .. }
    ) && holds(Rule::ConfirmFence)
}

/// Whether a request's success counts only if the record is still this client's afterwards. Nothing
/// relies on the other writes until a flush.
pub fn needs_confirming(request: &ArrayOp) -> bool {
    match request {
        ArrayOp::Write { durable, .. } | ArrayOp::Zero { durable, .. } => {
            *durable && holds(Rule::ConfirmFence)
        }
        ArrayOp::Read { .. } | ArrayOp::Holes { .. } | ArrayOp::Flush | ArrayOp::Grow { .. } => {
            holds(Rule::ConfirmFence)
        }
        ArrayOp::Fence | ArrayOp::Probe => true,
    }
}

impl Record {
    /// Reads what `Display` wrote.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let mut words = text.strip_prefix(VERSION)?.split_whitespace();
        let mut number = || words.next()?.parse().ok();
        let token = Token { epoch: Epoch(number()?), connection: number()? };
        let holder = words.next().zip(words.next());
        let holder = holder.map(|(address, machine)| ClientId {
            address: address.into(),
            machine: machine.into(),
        });
        Some(Self { token, holder }).filter(|record| record.to_string() == text)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{VERSION} {} {}", self.token.epoch.0, self.token.connection)?;
        self.holder.iter().try_for_each(|it| write!(f, " {} {}", it.address, it.machine))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_is_cut_short_is_not_taken_for_one_that_was_let_go() {
        let held = "TNDMRBD1 7 2 10.0.0.1:0/99 h1";
        assert_eq!(Record::parse(held).unwrap().holder.unwrap().address, "10.0.0.1:0/99");
        assert_eq!(Record::parse("TNDMRBD1 7 2").unwrap().holder, None);
        for bad in
            ["", "TNDMRBD1 7", "TNDMRBD1 7 2 10.0.0.1:0/99", "TNDMRBD2 7 2", &format!("{held} x")]
        {
            assert_eq!(Record::parse(bad), None, "{bad}");
        }
    }
}
