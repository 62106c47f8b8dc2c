//! One login to a target, which any number of its LUNs can share. It needs a tokio `LocalSet`.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::HashMap;
use std::convert::Infallible;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::lookup_host;
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::task;
use tokio::time::{interval, sleep, timeout};

use super::context::Context;
use super::names::SessionName;
use super::screen::{Screen, Terms};
use super::uri::Lun;
use crate::liveness;
use crate::lun::Link;
use crate::lun::traffic::{ChannelId, Completer, Completion, Tag, Traffic};
use crate::scsi::Fault;
use crate::scsi::reservation::Key;

/// How long a session may leave a ping unanswered, if a new login could take another path.
pub(super) const PATIENCE: Duration = Duration::from_secs(4);
const PONG_POLL: Duration = Duration::from_millis(5);
const MAX_REDIRECTIONS: usize = 4;

/// The login statuses that an access list gives: authentication failure, authorization failure, not found.
const BARRED: [&str; 3] = ["(513)", "(514)", "(515)"];

/// A name at one of a LUN's portals. A later login with both ends a session.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Nexus {
    pub name: SessionName,
    pub portal: String,
}

/// Dropping it closes the connection. Its registrations stay on the LUNs.
pub(crate) struct Session {
    pub(super) state: Rc<SessionState>,
    /// For each LUN, the last key whose fence has succeeded on this session.
    pub fences: RefCell<HashMap<u16, Key>>,
}

/// What is known of a session, also after it has been closed.
pub(super) struct SessionState {
    pub nexus: Nexus,
    /// When its login began.
    pub began_at: Instant,
    pub ended_at: SetOnce<Instant>,
    pub traffic: RefCell<Traffic>,
    /// Or why the session has ended.
    context: RefCell<Result<Context, Fault>>,
    terms: Arc<Terms>,
    /// The step of the login, or the ping, that the target has yet to answer.
    step: RefCell<Option<Completer>>,
    /// There may be something to send.
    wake: Notify,
    /// Whether the target's silence ends it. Otherwise only TCP's silence does.
    has_other_paths: Cell<bool>,
    /// The first check since the target last sent anything.
    silent_since: Cell<Option<Instant>>,
    is_logged_in: Cell<bool>,
    /// The target has left a ping unanswered for too long.
    pub has_hung: Cell<bool>,
}

impl Session {
    /// Logs in, which ends any other session of this nexus. It sends no command. A redirection holds for
    /// this login only.
    pub(super) async fn log_in(
        nexus: &Nexus,
        lun: &Lun,
        has_other_paths: bool,
    ) -> Result<Rc<Self>, Fault> {
        let mut address = nexus.portal.clone();
        for redirections in 0..=MAX_REDIRECTIONS {
            match Self::log_in_at(&address, nexus, lun, has_other_paths || redirections > 0).await {
                Err(Fault::Redirected(next)) => address = next,
                logged_in => return logged_in.map(Rc::new),
            }
        }
        Err(Fault::Lost("it keeps redirecting the login".into()))
    }

    async fn log_in_at(
        address: &str,
        nexus: &Nexus,
        lun: &Lun,
        has_other_paths: bool,
    ) -> Result<Self, Fault> {
        let (began_at, mut context) = (Instant::now(), Context::new(&nexus.name, lun)?);
        let address = lookup_host(address).await?.next();
        let address = address.ok_or_else(|| Fault::Lost("its name has no address".into()))?;
        let socket = context.connect(address)?;
        liveness::keep_alive(socket.as_fd())?;
        let (mut screen, socket) = Screen::on(socket).await?;
        screen.has_no_user = lun.chap.is_none();
        context.replace_socket(socket.as_fd())?;
        #[allow(unsafe_code)]
        // SAFETY: an `OwnedFd` stays open, and the same, until it is dropped.
        let socket = unsafe { AsyncFd::register(socket) }.map_err(std::io::Error::from)?;

        let state = Rc::new(SessionState {
            nexus: nexus.clone(),
            began_at,
            ended_at: SetOnce::new(),
            traffic: RefCell::default(),
            context: RefCell::new(Ok(context)),
            terms: screen.terms.clone(),
            step: RefCell::default(),
            wake: Notify::new(),
            has_other_paths: has_other_paths.into(),
            silent_since: Cell::default(),
            is_logged_in: Cell::default(),
            has_hung: Cell::default(),
        });
        let session = Self { state: state.clone(), fences: RefCell::default() };
        task::spawn_local(async move {
            tokio::select! {
                // A session that has ended sends nothing more.
                biased;
                _ = state.ended_at.wait() => {}
                Err(fault) = async { tokio::try_join!(screen.run(), state.drive(socket)) } => {
                    state.end(fault);
                }
            }
        });
        session.finish_step().await?;
        session.state.with(Context::login)?;
        match session.finish_step().await {
            // libiscsi tells a refusal from a broken connection only in its text.
            Err(Fault::Lost(reason)) if reason.contains("Status:") => {
                let is_barred = BARRED.iter().any(|status| reason.ends_with(status));
                let why = format!(
                    "{reason}. Check the target's name and the CHAP password, and that it admits {}",
                    nexus.name.initiator
                );
                return Err(if is_barred { Fault::NotAdmitted(why) } else { Fault::Unusable(why) });
            }
            logged_in => logged_in?,
        }
        session.state.is_logged_in.set(true);
        Ok(session)
    }

    async fn finish_step(&self) -> Result<(), Fault> {
        let (completer, completion) = oneshot::channel();
        self.state.step.replace(Some(completer));
        self.wake();
        let ended = |_| Err(self.state.end(Fault::Lost("the session has ended".into())));
        completion.await.unwrap_or_else(ended).map(drop)
    }

    pub(super) fn is_up(&self) -> bool {
        !self.state.ended_at.initialized()
    }

    /// Whether the target has stopped answering, even pings.
    pub(super) fn is_silent(&self) -> bool {
        self.state.overdue_silence().is_some()
    }

    /// Has silence end it from now on.
    pub(super) fn note_other_paths(&self) {
        self.state.has_other_paths.set(true);
    }
}

impl Link for Session {
    fn traffic(&self) -> RefMut<'_, Traffic> {
        self.state.traffic.borrow_mut()
    }

    fn wake(&self) {
        self.state.wake.notify_one();
    }

    fn reset(&self, channel: ChannelId) -> Result<Completion, Fault> {
        let (tag, address, completion) = self.traffic().reset(channel)?;
        self.state.with(|context| {
            context.queue_reset(tag, address);
            Ok(completion)
        })
    }

    fn has_immediate_data(&self) -> bool {
        self.state.terms.has_immediate_data()
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.state.end(Fault::Lost("the session has ended".into()));
    }
}

impl SessionState {
    fn with<T>(&self, call: impl FnOnce(&mut Context) -> Result<T, Fault>) -> Result<T, Fault> {
        call(self.context.borrow_mut().as_mut().map_err(|fault| fault.clone())?)
    }

    pub(super) fn portal_group(&self) -> Option<u16> {
        self.terms.portal_group.get().copied()
    }

    /// Closes the connection, and ends every channel. Returns the first reason given.
    pub(super) fn end(&self, fault: Fault) -> Fault {
        if let Err(earlier) = self.with(|_| Ok(())) {
            return earlier;
        }
        self.has_hung.update(|has| has || self.overdue_silence().is_some());
        drop((self.context.replace(Err(fault.clone())), self.step.take()));
        self.traffic.borrow_mut().end_all(&fault);
        let _ = self.ended_at.set(Instant::now());
        fault
    }

    async fn drive(&self, socket: AsyncFd<OwnedFd>) -> Result<Infallible, Fault> {
        let mut checks = interval(liveness::CHECK_EVERY);
        loop {
            self.with(|context| self.send_queued(context))?;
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
                self.silent_since.update(|since| since.filter(|_| drained));
                self.with(|context| self.service(context, ready & interest))?;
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
                _ = checks.tick() => self.check_silence()?,
            }
        }
    }

    fn send_queued(&self, context: &mut Context) -> Result<(), Fault> {
        if !context.send_resets()? {
            return Ok(());
        }
        let mut traffic = self.traffic.borrow_mut();
        while let Some((tag, address, command)) =
            traffic.next(self.terms.free_places(context.numbered))
        {
            context.start(tag, address, &command)?;
        }
        Ok(())
    }

    fn service(&self, context: &mut Context, ready: PollFlags) -> Result<(), Fault> {
        context.service(ready, |tag, answer| match tag {
            Tag::SESSION => drop(self.step.take().map(|step| step.send(answer))),
            tag => self.traffic.borrow_mut().answer(tag, answer),
        })
    }

    /// A controller that has hung may still acknowledge packets, and one LUN's commands may hang on a
    /// good path. So a path is judged by NOP-Out, which is sent after a whole interval of silence.
    fn check_silence(&self) -> Result<(), Fault> {
        if self.silent_since.get().is_none() {
            self.silent_since.set(Some(Instant::now()));
        } else if self.is_logged_in.get() && self.step.borrow().is_none() {
            // If this process has been paused, the silence so far is not the target's.
            self.silent_since.set(Instant::now().checked_sub(liveness::CHECK_EVERY));
            drop(self.ping()?);
        }
        match self.overdue_silence().filter(|_| self.has_other_paths.get()) {
            Some(limit) => Err(Fault::Lost(format!("this path has been silent for {limit:?}"))),
            None => Ok(()),
        }
    }

    /// No other ping may be unanswered.
    fn ping(&self) -> Result<Completion, Fault> {
        self.with(Context::ping)?;
        let (completer, completion) = oneshot::channel();
        self.step.replace(Some(completer));
        self.wake.notify_one();
        Ok(completion)
    }

    /// Whether the target is known to have received every command that has been sent so far. A ping is
    /// numbered like a command, so the answer to a new one shows that.
    pub(super) async fn has_delivered_all(&self) -> bool {
        let pong = async {
            while self.step.borrow().is_some() {
                sleep(PONG_POLL).await;
            }
            self.ping().ok()?.await.ok()?.ok()
        };
        let pong = timeout(self.patience(), pong).await;
        self.has_hung.update(|has| has || pong.is_err());
        pong.is_ok_and(|it| it.is_some())
    }

    fn patience(&self) -> Duration {
        self.traffic.borrow().patience().max(PATIENCE)
    }

    /// The longest silence that is allowed, if the present one has lasted that long.
    fn overdue_silence(&self) -> Option<Duration> {
        let silence = Some(self.silent_since.get()?.elapsed()).filter(|it| *it >= PATIENCE)?;
        Some(self.patience()).filter(|limit| silence >= *limit)
    }
}
