//! One login to a LUN, as async calls. It needs a tokio `LocalSet`.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::lookup_host;
use tokio::sync::Notify;
use tokio::task::{self, JoinHandle};
use tokio::time::{interval, sleep};

use super::context::{Blame, Completion, Context};
use super::names::SessionName;
use super::screen::Screen;
use super::scsi::{Command, Fault};
use super::uri::Lun;
use super::{address, identity};
use crate::liveness;

pub(super) const BUSY_PAUSE: Duration = Duration::from_millis(10);
/// A target may drop a preempted session's commands without a word, so one that waits looks at the
/// reservations this often.
pub(super) const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A target queues only a few events for a session.
pub(super) const MAX_ATTENTIONS: usize = 32;

/// The login statuses that an access list gives: authentication failure, authorization failure, not found.
const BARRED: [&str; 3] = ["(513)", "(514)", "(515)"];

/// Dropping it closes the connection. Its registration stays on the LUN.
pub(super) struct Session {
    shared: Rc<Shared>,
    driver: JoinHandle<()>,
    no_immediate_data: Arc<OnceLock<()>>,
}

struct Shared {
    /// Or why the session has ended.
    context: RefCell<Result<Context, Fault>>,
    /// There may be something to send.
    wake: Notify,
    /// How long the target may be silent while it owes an answer. Without it, only TCP's silence counts.
    patience: Cell<Option<Duration>>,
    /// How many commands have been sent.
    sent: Cell<u64>,
}

impl Session {
    /// Logs in at one portal, and checks that the LUN is the one expected.
    pub(super) async fn open(
        name: &SessionName,
        lun: &Lun,
        portal: &str,
        patience: Option<Duration>,
    ) -> Result<Self, Fault> {
        let session = Self::log_in(name, lun, portal, patience).await?;
        session.find(lun).await.map(|()| session)
    }

    /// Logs in at one portal, which ends any other session of this name there. It sends no command.
    pub(super) async fn log_in(
        name: &SessionName,
        lun: &Lun,
        portal: &str,
        patience: Option<Duration>,
    ) -> Result<Self, Fault> {
        let mut context = Context::new(name, lun)?;
        let portal = lookup_host(portal).await?.next();
        let portal = portal.ok_or_else(|| Fault::Lost("its name has no address".into()))?;
        let (socket, connected) = context.connect(portal)?;
        liveness::keep_alive(socket.as_fd())?;
        let (mut screen, socket) = Screen::on(socket).await?;
        screen.has_no_user = lun.chap.is_none();
        context.replace_socket(socket.as_fd())?;
        #[allow(unsafe_code)]
        // SAFETY: an `OwnedFd` stays open, and the same, until it is dropped.
        let socket = unsafe { AsyncFd::register(socket) }.map_err(std::io::Error::from)?;

        let shared = Rc::new(Shared {
            context: RefCell::new(Ok(context)),
            wake: Notify::new(),
            patience: patience.into(),
            sent: Cell::default(),
        });
        let (driven, no_immediate_data) = (shared.clone(), screen.no_immediate_data.clone());
        let driver = task::spawn_local(async move {
            let Err(fault) = tokio::try_join!(screen.run(), driven.drive(socket));
            driven.end(fault);
        });
        let session = Self { shared, driver, no_immediate_data };
        session.wait(connected).await?;
        match session.wait(session.shared.with(Context::login)?).await {
            // libiscsi tells a refusal from a broken connection only in its text.
            Err(Fault::Lost(reason)) if reason.contains("Status:") => {
                let is_barred = BARRED.iter().any(|status| reason.ends_with(status));
                let why = format!(
                    "{reason}. Check the target's name and the CHAP password, and that it admits {}",
                    name.initiator
                );
                Err(if is_barred { Fault::NotAdmitted(why) } else { Fault::Unusable(why) })
            }
            logged_in => logged_in.map(|_| session),
        }
    }

    /// Directs all further commands to the LUN. Until then they go to LUN 0, which answers for the target.
    async fn find(&self, lun: &Lun) -> Result<(), Fault> {
        let address = match address::universal(lun.number) {
            Some(address) => address,
            None => address::reported(lun.number, &self.retry(&Command::report_luns()).await?)?,
        };
        self.shared.with(|context| {
            context.address = address;
            Ok(())
        })?;
        identity::check(self, lun.identity.as_ref()).await
    }

    /// Whether a write's first sector travels with its command. Otherwise later commands can overtake it.
    pub(super) fn has_immediate_data(&self) -> bool {
        self.no_immediate_data.get().is_none()
    }

    /// Lets the target be silent for at least this long.
    pub(super) fn be_patient_for(&self, silence: Duration) {
        self.shared.patience.set(self.shared.patience.get().map(|usual| usual.max(silence)));
    }

    /// Puts a command in line at once, and does not repeat it. The result waits for the answer.
    pub(super) fn send(&self, command: &Command) -> impl Future<Output = Result<Bytes, Fault>> {
        self.shared.sent.update(|count| count + 1);
        let started = self.shared.with(|context| context.start(command));
        async { self.wait(started?).await }
    }

    /// How many commands have been sent, if all of them have been answered.
    pub(super) fn sent_and_answered(&self) -> Result<Option<u64>, Fault> {
        self.shared.with(|context| Ok((!context.is_waiting()).then(|| self.shared.sent.get())))
    }

    /// Runs a command, waiting for as long as the target is busy.
    pub(super) async fn run(&self, command: &Command) -> Result<Bytes, Fault> {
        loop {
            match self.send(command).await {
                Err(Fault::Busy) => sleep(BUSY_PAUSE).await,
                result => return result,
            }
        }
    }

    /// Runs a command that is safe to send twice, again after a unit attention. When takers race,
    /// LIO aborts the commands of bystanders too.
    pub(super) async fn retry(&self, command: &Command) -> Result<Bytes, Fault> {
        for _ in 0..MAX_ATTENTIONS {
            match self.run(command).await {
                Err(Fault::Attention(_) | Fault::Aborted) => {}
                result => return result,
            }
        }
        self.run(command).await
    }

    /// Runs a durable write, and fails it if any command meets a deferred medium error meanwhile. The
    /// owner doubts all that is unflushed after any write's failure, and can then look for the bad
    /// sector. Ending the session would tell it nothing.
    pub(super) async fn taking_blame<T>(
        &self,
        write: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let blame: Rc<Blame> = self.shared.with(|context| Ok(context.offer_blame()))?;
        let done = write.await?;
        blame.get().map_or(Ok(done), |code| Err(Fault::Medium(code)))
    }

    /// Waits for the answers to all the commands that are running now.
    pub(super) async fn hear_out(&self) -> Result<(), Fault> {
        self.wait(self.shared.with(|context| Ok(context.hear_out()))?).await.map(drop)
    }

    /// Resets the LUN, and so waits until every session's commands have ended. Reservations stay, and
    /// each session gets a unit attention.
    pub(super) async fn reset(&self) -> Result<(), Fault> {
        self.wait(self.shared.with(Context::reset)?).await.map(drop)
    }

    /// Waits until its connection has been closed.
    pub(super) async fn closed(mut self) {
        let _ = (&mut self.driver).await;
    }

    /// Fails every command, now and from now on, with `fault` or with an earlier reason.
    pub(super) fn end(&self, fault: Fault) -> Fault {
        self.driver.abort();
        self.shared.end(fault)
    }

    async fn wait(&self, completion: Completion) -> Result<Bytes, Fault> {
        self.shared.wake.notify_one();
        let ended = |_| Err(self.end(Fault::Lost("the session has ended".into())));
        completion.await.unwrap_or_else(ended)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

impl Shared {
    fn with<T>(&self, call: impl FnOnce(&mut Context) -> Result<T, Fault>) -> Result<T, Fault> {
        call(self.context.borrow_mut().as_mut().map_err(|fault| fault.clone())?)
    }

    fn end(&self, fault: Fault) -> Fault {
        let mut context = self.context.borrow_mut();
        let reason = context.as_ref().err().cloned().unwrap_or_else(|| fault.of_whole_session());
        *context = Err(reason.clone());
        reason
    }

    async fn drive(&self, socket: AsyncFd<OwnedFd>) -> Result<Infallible, Fault> {
        let mut checks = interval(liveness::CHECK_EVERY);
        // The first check since the target last sent anything, at which it owed an answer.
        let mut silent_since: Option<Instant> = None;
        loop {
            // libiscsi wants levels, and tokio reports edges. So `poll` decides, and tokio only
            // says when to ask again.
            let interest = self.with(|context| Ok(context.interest()))?;
            let mut polled = [PollFd::new(&socket, interest | PollFlags::RDHUP)];
            let _ = poll(&mut polled, Some(&Timespec::default()));
            let ready = polled[0].revents();
            if !ready.is_empty() {
                let drained = rustix::io::ioctl_fionread(&socket).is_ok_and(|bytes| bytes == 0);
                if let Some(error) = socket2::SockRef::from(&socket).take_error()? {
                    return Err(error.into());
                }
                if drained && ready.intersects(PollFlags::RDHUP | PollFlags::HUP) {
                    return Err(Fault::Lost("it closed the connection".into()));
                }
                silent_since.take_if(|_| !drained);
                self.with(|context| context.service(ready & interest))?;
                task::yield_now().await;
                continue;
            }
            let mut edges = Interest::READABLE;
            if interest.contains(PollFlags::OUT) {
                edges |= Interest::WRITABLE;
            }
            tokio::select! {
                edge = socket.ready(edges) => edge?.clear_ready(),
                () = self.wake.notified() => {}
                _ = checks.tick() => self.check_silence(&mut silent_since)?,
            }
        }
    }

    /// A controller that has hung may still acknowledge packets.
    fn check_silence(&self, since: &mut Option<Instant>) -> Result<(), Fault> {
        let is_waiting = self.with(|context| Ok(context.is_waiting()))?;
        *since = is_waiting.then(|| since.unwrap_or_else(Instant::now));
        match since.zip(self.patience.get()) {
            Some((since, patience)) if since.elapsed() >= patience => {
                Err(Fault::Lost(format!("this path has been silent for {patience:?}")))
            }
            _ => Ok(()),
        }
    }
}
