//! One login to a target, which any number of its LUNs can share. It needs a tokio `LocalSet`.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tandem_protocol::Window;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::lookup_host;
use tokio::sync::{Notify, SetOnce, oneshot, watch};
use tokio::task;
use tokio::time::{interval, sleep, timeout};

use super::context::Context;
use super::ending::Socket;
use super::names::SessionName;
use super::screen::{self, Screen, Terms};
use super::uri::Lun;
use crate::liveness;
use crate::lun::Link;
use crate::lun::traffic::{ChannelId, Completer, Completion, Tag, Traffic};
use crate::machine::check_initiator_name;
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

impl Nexus {
    /// The same name at another portal.
    pub(super) fn at(&self, portal: &str) -> Self {
        Self { name: self.name.clone(), portal: portal.to_owned() }
    }
}

#[derive(Clone)]
pub(super) struct LoginFailure {
    pub cause: Cause,
    pub fault: Fault,
}

/// How a login has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// The target does not admit the name, or not with this password.
    Refused,
    /// The portal took the connection, and then closed it or gave another error.
    TurnedAway,
    /// The portal took the connection, and has not answered.
    Silent,
    /// The portal has neither taken the connection nor refused it. Its queue may be full.
    NoHandshake,
    /// Anything else, such as a connection that is refused.
    Other,
}

impl From<Fault> for LoginFailure {
    fn from(fault: Fault) -> Self {
        Self { cause: Cause::Other, fault }
    }
}

impl From<io::Error> for LoginFailure {
    fn from(error: io::Error) -> Self {
        let is_unanswered = error.kind() == io::ErrorKind::TimedOut;
        let cause = if is_unanswered { Cause::NoHandshake } else { Cause::Other };
        Self { cause, fault: error.into() }
    }
}

impl From<LoginFailure> for Fault {
    fn from(failure: LoginFailure) -> Self {
        failure.fault
    }
}

/// Dropping it ends the session. Its registrations stay on the LUNs.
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
    /// It was ended while the target's answer was overdue.
    was_silent: Cell<bool>,
    /// If it ends with a change unanswered, its socket stays open until the target closes that.
    pub may_keep_socket: Cell<bool>,
    socket: watch::Sender<Socket>,
}

impl Session {
    /// Logs in, which ends any other session of this nexus. It sends no command. A redirection holds for
    /// this login only.
    pub(super) async fn log_in(
        nexus: &Nexus,
        lun: &Lun,
        has_other_paths: bool,
    ) -> Result<Rc<Self>, LoginFailure> {
        check_initiator_name().map_err(Fault::Unusable)?;
        let mut address = nexus.portal.clone();
        for redirections in 0..=MAX_REDIRECTIONS {
            match Self::log_in_at(&address, nexus, lun, has_other_paths || redirections > 0).await {
                Err(LoginFailure { fault: Fault::Redirected(next), .. }) => address = next,
                logged_in => return logged_in.map(Rc::new),
            }
        }
        Err(Fault::Lost("it keeps redirecting the login".into()).into())
    }

    async fn log_in_at(
        address: &str,
        nexus: &Nexus,
        lun: &Lun,
        has_other_paths: bool,
    ) -> Result<Self, LoginFailure> {
        let (began_at, mut context) = (Instant::now(), Context::new(&nexus.name, lun)?);
        let address = lookup_host(address).await?.next();
        let address = address.ok_or_else(|| Fault::Lost("its name has no address".into()))?;
        let socket = context.connect(address)?;
        liveness::keep_alive(socket.as_fd())?;
        let (mut screen, socket) = Screen::on(socket).await?;
        let connection = screen.copy_socket()?;
        screen.has_no_user = lun.chap.is_none();
        context.replace_socket(socket.as_fd())?;
        #[allow(unsafe_code)]
        // SAFETY: an `OwnedFd` stays open, and the same, until it is dropped.
        let socket = unsafe { AsyncFd::register(socket) }.map_err(io::Error::from)?;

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
            was_silent: Cell::default(),
            may_keep_socket: Cell::default(),
            socket: watch::Sender::new(Socket::Open),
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
            if state.may_keep_socket.get() && state.traffic.borrow().owes_a_change() {
                tokio::select! {
                    biased;
                    () = state.socket_is_gone() => {}
                    _ = screen::outlast_connection(connection) => {
                        state.socket.send_replace(Socket::Closed);
                        return;
                    }
                }
            }
            state.close_socket();
        });
        let log_in = async {
            session.finish_step().await?;
            session.state.with(Context::login)?;
            session.finish_step().await
        };
        log_in.await.map_err(|fault| session.state.explain(fault))?;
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

    /// It is known once the target has answered a command or a ping.
    pub(super) fn window(&self) -> Option<Window> {
        let (Nexus { name, portal }, group) = (self.nexus.clone(), self.portal_group());
        Some(Window {
            initiator: name.initiator,
            portal,
            group,
            commands: *self.terms.window.get()?,
        })
    }

    /// Says how a login has failed that had its connection.
    fn explain(&self, fault: Fault) -> LoginFailure {
        let (cause, fault) = match fault {
            // libiscsi tells a refusal from a broken connection only in its text.
            Fault::Lost(reason) if reason.contains("Status:") => {
                let why = format!(
                    "{reason}. Check the target's name and the CHAP password, and that it admits {}",
                    self.nexus.name.initiator
                );
                match BARRED.iter().any(|status| reason.ends_with(status)) {
                    true => (Cause::Refused, Fault::NotAdmitted(why)),
                    false => (Cause::TurnedAway, Fault::Unusable(why)),
                }
            }
            _ if self.has_been_hung_up_on() => (Cause::TurnedAway, fault),
            _ if self.was_silent.get() => (Cause::Silent, fault),
            _ => (Cause::Other, fault),
        };
        LoginFailure { cause, fault }
    }

    /// Whether the target has closed or reset the connection.
    pub(super) fn has_been_hung_up_on(&self) -> bool {
        self.terms.has_hung_up.load(Relaxed)
    }

    pub(super) fn socket(&self) -> Socket {
        *self.socket.borrow()
    }

    /// Notes what has been found out about the path of a socket that is still open.
    pub(super) fn note_socket(&self, found: Socket) {
        if self.socket() == Socket::Open {
            self.socket.send_replace(found);
        }
    }

    /// Closes the socket that a session has kept after its end.
    pub(super) fn close_socket(&self) {
        self.socket.send_replace(Socket::Gone);
    }

    /// Waits until the socket has been closed or has broken.
    pub(super) async fn socket_is_gone(&self) {
        let is_gone = |it: &Socket| matches!(it, Socket::Gone | Socket::Closed);
        let _ = self.socket.subscribe().wait_for(is_gone).await;
    }

    /// Ends every channel, and closes the connection unless its socket is kept. Returns the first reason given.
    pub(super) fn end(&self, fault: Fault) -> Fault {
        if let Err(earlier) = self.with(|_| Ok(())) {
            return earlier;
        }
        self.was_silent.set(self.overdue_silence().is_some());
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
        timeout(self.patience(), pong).await.is_ok_and(|it| it.is_some())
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
