//! Choosing the session of a [`Pair`] through which a token uses its LUN.

use std::rc::Rc;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::channel::Channel;
use super::history::History;
use super::names::{self, SessionName};
use super::pair::{Pair, Side};
use super::session::{PATIENCE, Session};
use super::uri::Lun;
use crate::lun::{LOOK_EVERY, Link};
use crate::scsi::Fault;

/// One token's way to its LUN.
pub(crate) struct Caller {
    pub(super) pair: Rc<Pair>,
    pub(super) history: Rc<History>,
    /// Which of the LUN's callers this is. Only the latest may open a channel.
    number: u64,
    /// The token's connection number.
    turn: u64,
    /// A host's own ending waits until every copy has been dropped. A command has none.
    in_use: Option<Vec<watch::Receiver<()>>>,
}

impl Caller {
    pub(super) fn of_host(pair: Rc<Pair>, history: Rc<History>, lun: &Lun, turn: u64) -> Self {
        pair.luns.borrow_mut().insert(lun.number);
        let in_use = lun.portals.iter().map(|it| history.callers_at(it).subscribe()).collect();
        Self { pair, number: history.next_caller(), history, turn, in_use: Some(in_use) }
    }

    /// A command shares its sessions with nobody.
    pub(super) fn of_command(lun: &Lun, turn: u64) -> Self {
        Self::of_named_command(lun, names::of_command(), turn)
    }

    pub(super) fn of_named_command(lun: &Lun, names: [SessionName; 3], turn: u64) -> Self {
        let pair = Pair::new(lun, names, Rc::default());
        Self { pair, history: Rc::default(), number: 0, turn, in_use: None }
    }

    /// Whether its sessions, or earlier ones of their names, may have served other tokens.
    pub(super) fn is_host(&self) -> bool {
        self.in_use.is_some()
    }

    /// Whether other LUNs use its pair too, or have done so.
    pub(super) fn has_neighbours(&self) -> bool {
        self.pair.luns.borrow().len() > 1
    }

    /// Opens the token's first channel. After a failure it prefers the session that the LUN did not have.
    /// Otherwise it prefers one that is logged in, and then the one at the URI's own portal.
    pub(super) async fn open(&self, lun: &Lun) -> Result<(Side, Channel), Fault> {
        self.claim_number(lun).await?;
        self.check_is_latest()?;
        for session in Side::BOTH.into_iter().filter_map(|side| self.pair.live(side)) {
            session.traffic().end_lun(lun.number, Fault::superseded());
        }
        let (failed, mut sides) = (self.history.side.get().filter(|_| self.turn > 0), Side::BOTH);
        sides.sort_by_key(|side| {
            let is_further =
                self.pair.live(*side).map(|it| it.state.nexus.portal != lun.portals[0]);
            (Some(*side) == failed, is_further.is_none(), is_further)
        });
        let [preferred, other] = sides;
        self.history.side.set(Some(preferred));
        let has_choice = self.pair.live(other).is_some();
        let first = match has_choice {
            true => self.open_promptly(preferred, lun).await,
            false => self.open_if_suitable(preferred, lun).await,
        };
        let first = match first {
            Err(fault) if has_choice || fault.is_of_the_session() => fault,
            opened => return Ok((preferred, opened?)),
        };
        let side = match self.open_if_suitable(other, lun).await {
            Err(_) if first.is_of_the_session() => preferred,
            Err(second) if second.is_of_the_session() => other,
            opened => return Ok((other, opened?)),
        };
        Ok((side, self.insist_on(side, lun).await?))
    }

    /// A session has one channel for each number. If another disk's LUN has had this one, a session of its own
    /// must first show that the number leads to this LUN now.
    async fn claim_number(&self, lun: &Lun) -> Result<(), Fault> {
        if self.pair.identities.borrow().get(&lun.number).is_some_and(|it| *it != lun.identity) {
            Box::pin(Self::of_command(lun, self.turn).open(lun)).await?;
        }
        self.pair.identities.borrow_mut().insert(lun.number, lun.identity.clone());
        Ok(())
    }

    /// Opens a channel on one side, unless that takes long or needs its session replaced.
    pub(super) async fn open_promptly(&self, side: Side, lun: &Lun) -> Result<Channel, Fault> {
        let opened = timeout(PATIENCE, self.open_if_suitable(side, lun)).await;
        opened.unwrap_or_else(|_| Err(Fault::Lost(format!("it has not answered for {PATIENCE:?}"))))
    }

    /// Opens a channel on one side, and replaces its session if need be. The answers that it lacks
    /// may be on their way, so a session that other LUNs use is given a moment first.
    pub(super) async fn insist_on(&self, side: Side, lun: &Lun) -> Result<Channel, Fault> {
        let is_shared = |it: Rc<Session>| it.traffic().serves_others_than(lun.number);
        let mut may_replace = !self.pair.live(side).is_some_and(is_shared);
        loop {
            match self.open_if_suitable(side, lun).await {
                Err(fault) if fault.is_of_the_session() => {}
                opened => return opened,
            }
            if may_replace && self.pair.replace(side, lun).await? {
                return self.open_if_suitable(side, lun).await;
            }
            sleep(LOOK_EVERY).await;
            may_replace = true;
        }
    }

    /// A session that seems to be up may have failed together with the other.
    async fn open_if_suitable(&self, side: Side, lun: &Lun) -> Result<Channel, Fault> {
        if let Some(session) = self.pair.live(side) {
            match self.open_on(&session, side, lun).await {
                Err(_) if !session.is_up() => {}
                opened => return opened,
            }
        }
        self.open_on(&self.pair.session(side, lun, self.turn).await?, side, lun).await
    }

    async fn open_on(
        &self,
        session: &Rc<Session>,
        side: Side,
        lun: &Lun,
    ) -> Result<Channel, Fault> {
        self.check_is_latest()?;
        // Nothing shows that any other portal leads to this LUN, and no taker would end a session there.
        if !lun.portals.contains(&session.state.nexus.portal) || session.is_silent() {
            return Err(Fault::Unsuitable);
        }
        let channel = Channel::open(session, lun.number)?;
        self.history.note_use(&session.state, lun);
        if lun.portals.len() > 1 {
            session.note_other_paths();
        }
        if self.has_neighbours() {
            self.pair.keep_ready(side.other(), lun);
        }
        channel.find(lun).await?;
        if self.is_host() {
            channel.check_active().await?;
        }
        Ok(channel)
    }

    /// A token that has been released may still be logging in, and must not end its successor's channel.
    fn check_is_latest(&self) -> Result<(), Fault> {
        self.history.is_latest(self.number).then_some(()).ok_or_else(Fault::superseded)
    }
}
