//! A host's tokens on kernel paths, and telling when none of their writes can still arrive.
//!
//! Nobody can empty another machine's queue. So a host stays listed in a disk's entry until it has seen its own paths
//! to be clear, or the operator has vouched for it.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::{Rc, Weak};

use tandem_log::HostId;
use tandem_protocol::{SessionsOf, Token};
use tokio::sync::watch;
use tokio::time::timeout;

use super::path::{self, Purpose};
use super::session::Session;
use super::{Channel, Lun};
use crate::liveness::LINGER_AFTER_RELEASE;
use crate::machine::initiator_name;
use crate::scsi::Fault;

pub(crate) struct OwnPaths {
    /// `None` in a program that is no host.
    host: Option<HostId>,
    luns: HashMap<String, Rc<Tokens>>,
}

/// What the callers of one LUN share.
#[derive(Default)]
struct Tokens {
    latest: Cell<u64>,
    session: RefCell<Weak<Session>>,
    /// Each caller has a receiver.
    in_use: watch::Sender<()>,
}

/// One token's, or one command's, way to its LUN.
pub(crate) struct Caller {
    tokens: Rc<Tokens>,
    number: u64,
    turn: u64,
    _in_use: watch::Receiver<()>,
}

impl Caller {
    fn new(tokens: Rc<Tokens>, turn: u64) -> Self {
        tokens.latest.update(|number| number + 1);
        Self { number: tokens.latest.get(), turn, _in_use: tokens.in_use.subscribe(), tokens }
    }

    pub(super) fn of_command(turn: u64) -> Self {
        Self::new(Rc::default(), turn)
    }

    /// Ends the last token's session, so that its path's lock comes free, and opens a path under its lock.
    pub(super) async fn open(&self, lun: &Lun) -> Result<Channel, Fault> {
        self.check_is_latest()?;
        self.tokens.session.take().upgrade().inspect(|it| it.end(&Fault::superseded()));
        let channel = path::choose(lun, Purpose::Taking, self.turn).await?;
        self.check_is_latest()?;
        self.tokens.session.replace(Rc::downgrade(&channel.session));
        Ok(channel)
    }

    fn check_is_latest(&self) -> Result<(), Fault> {
        (self.tokens.latest.get() == self.number).then_some(()).ok_or_else(Fault::superseded)
    }
}

impl OwnPaths {
    pub(crate) fn new(host: Option<HostId>) -> Self {
        Self { host, luns: HashMap::new() }
    }

    fn tokens(&mut self, lun: &Lun) -> Rc<Tokens> {
        self.luns.entry(lun.name.clone()).or_default().clone()
    }

    pub(super) fn caller(&mut self, lun: &Lun, token: Token) -> Caller {
        Caller::new(self.tokens(lun), token.number())
    }

    pub(super) fn end(
        &mut self,
        lun: Lun,
        whose: SessionsOf,
    ) -> impl Future<Output = Result<(), Fault>> + use<> {
        let (own, tokens) = (self.host, self.tokens(&lun));
        async move {
            match whose {
                // The fence has waited for their writes in the target, and its reservation outlasts a restart.
                SessionsOf::Predecessor { .. }
                | SessionsOf::EarlierTokens
                | SessionsOf::Vouched
                | SessionsOf::Hidden(_) => Ok(()),
                SessionsOf::Host { host, initiator } if Some(host) != own => {
                    let in_use = tokens.session.borrow().upgrade().map(|it| it.address.clone());
                    end_for_another(&lun, host, &initiator, in_use).await
                }
                SessionsOf::Host { .. } | SessionsOf::ThisRun => {
                    let closed = timeout(2 * LINGER_AFTER_RELEASE, tokens.in_use.closed()).await;
                    closed.map_err(|_| Fault::Lost("this host still uses it".into()))?;
                    check_clear(&lun, None).await
                }
            }
        }
    }
}

/// Only a command that has run on this machine can be seen to have ended. Whoever has the path `in_use` has taken its
/// lock since.
pub(super) async fn end_for_another(
    lun: &Lun,
    host: HostId,
    initiator: &str,
    in_use: Option<String>,
) -> Result<(), Fault> {
    let is_command =
        ["disk-add-", "disk-remove-"].iter().any(|it| host.to_string().starts_with(it));
    if is_command && initiator == initiator_name() {
        return check_clear(lun, in_use).await;
    }
    let remedy = if is_command { "run this there" } else { "start its daemon, and mend its paths" };
    Err(Fault::Unusable(format!(
        "only the machine {initiator} can tell that its kernel has no write queued: {remedy}"
    )))
}

/// Succeeds if each path's lock is free, and each has then answered a new command.
async fn check_clear(lun: &Lun, except: Option<String>) -> Result<(), Fault> {
    let mut paths = lun.paths().await?;
    paths.retain(|it| Some(&it.address) != except.as_ref());
    path::open_all(lun, &paths, Purpose::Changing).await.map(drop)
}
