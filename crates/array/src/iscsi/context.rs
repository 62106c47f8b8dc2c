//! A safe face on one libiscsi context. It never blocks, and never reconnects.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ffi::{CStr, CString, c_int, c_void};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::ptr::null_mut;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use rustix::event::PollFlags;
use tokio::sync::oneshot;

use super::ending::Caller;
use super::library::{self, Handle, Libiscsi, Task};
use super::names::SessionName;
use super::scsi::{Command, Fault, MEDIUM_ERROR, Sense, Transfer};
use super::uri::{Lun, with_port};

/// Resolves when a step ends. It is dropped unresolved if the context is.
pub(super) type Completion = oneshot::Receiver<Result<Bytes, Fault>>;
type Completer = oneshot::Sender<Result<Bytes, Fault>>;

/// Where a durable write is given the code of a deferred medium error, which it must then fail with.
pub(super) type Blame = Cell<Option<u16>>;

/// What libiscsi has called back about, with a null task for connecting, logging in and resetting.
type Finished = RefCell<Vec<(*mut Task, c_int)>>;
/// Statuses of our own, which libiscsi never gives.
const RESET_REFUSED: c_int = c_int::MIN;
const RESET_UNSUPPORTED: c_int = c_int::MIN + 1;

pub(super) struct Context {
    api: &'static Libiscsi,
    handle: Handle,
    /// The first two bytes of each command's LUN field.
    pub(super) address: u16,
    /// On the heap, since libiscsi keeps its address.
    finished: Rc<Finished>,
    setup: Option<Completer>,
    running: HashMap<*mut Task, (Buffers, Completer)>,
    /// Those who wait for some of the running commands, whoever else does.
    hearings: Vec<(Vec<*mut Task>, Completer)>,
    blames: Vec<Weak<Blame>>,
    /// A target may fail a write early, while libiscsi still has its data queued to send.
    failed: Vec<Buffers>,
    caller: Option<Caller>,
}

/// A task and the memory that it points to.
struct Buffers {
    api: &'static Libiscsi,
    task: *mut Task,
    incoming: Vec<u8>,
    outgoing: Bytes,
}

impl Drop for Buffers {
    fn drop(&mut self) {
        // SAFETY: `Context` drops this only once libiscsi has no more use for the task.
        unsafe { (self.api.scsi_free_scsi_task)(self.task) }
    }
}

unsafe extern "C" fn on_command(_: Handle, status: c_int, task: *mut c_void, list: *mut c_void) {
    // SAFETY: `list` is a context's `finished`, which outlives its handle.
    unsafe { &*list.cast::<Finished>() }.borrow_mut().push((task.cast(), status));
}

unsafe extern "C" fn on_setup(handle: Handle, status: c_int, _: *mut c_void, list: *mut c_void) {
    // SAFETY: the same `list`.
    unsafe { on_command(handle, status, null_mut(), list) }
}

unsafe extern "C" fn on_reset(handle: Handle, status: c_int, code: *mut c_void, list: *mut c_void) {
    // SAFETY: with a status of zero, `code` is null or points to the target's response.
    let status = match (status == 0).then(|| unsafe { code.cast::<u32>().as_ref() }.copied()) {
        None | Some(Some(library::FUNCTION_COMPLETE)) => status,
        Some(Some(library::FUNCTION_UNSUPPORTED)) => RESET_UNSUPPORTED,
        Some(_) => RESET_REFUSED,
    };
    // SAFETY: the same `list`.
    unsafe { on_command(handle, status, null_mut(), list) }
}

fn c_string(text: &str) -> Result<CString, Fault> {
    CString::new(text).map_err(|_| Fault::Lost("a name or password holds a NUL".into()))
}

impl Context {
    pub(super) fn new(name: &SessionName, lun: &Lun) -> Result<Self, Fault> {
        let api = library::load().ok_or(Fault::NoLibrary)?;
        let (initiator, target) = (c_string(&name.initiator)?, c_string(&lun.target)?);
        // SAFETY: it copies the string.
        let handle = unsafe { (api.iscsi_create_context)(initiator.as_ptr()) };
        if handle.is_null() {
            return Err(Fault::Lost("libiscsi cannot make a context".into()));
        }
        let (finished, setup, running, hearings, blames, failed) = Default::default();
        let this = Self {
            api,
            handle,
            address: 0,
            finished,
            setup,
            running,
            hearings,
            blames,
            failed,
            caller: lun.caller.clone(),
        };
        // SAFETY: the handle is live, and these copy their strings.
        unsafe {
            // A new connection would resend writes, and hide that the target may have restarted.
            (api.iscsi_set_noautoreconnect)(handle, 1);
            this.check((api.iscsi_set_isid_random)(handle, name.isid.0, name.isid.1.into()))?;
            this.check((api.iscsi_set_targetname)(handle, target.as_ptr()))?;
            this.check((api.iscsi_set_session_type)(handle, library::SESSION_NORMAL))?;
            this.check((api.iscsi_set_header_digest)(handle, library::DIGEST_CRC32C_OR_NONE))?;
            // Without a user, libiscsi would skip the security stage. See `screen::withdraw_chap`.
            let chap = lun.chap.as_ref().map_or(("-", "-"), |it| (&it.user, it.password()));
            let (user, password) = (c_string(chap.0)?, c_string(chap.1)?);
            let set = api.iscsi_set_initiator_username_pwd;
            this.check(set(handle, user.as_ptr(), password.as_ptr()))?;
        }
        Ok(this)
    }

    /// Starts connecting, and returns a copy of the socket.
    pub(super) fn connect(&mut self, portal: SocketAddr) -> Result<(OwnedFd, Completion), Fault> {
        let (api, portal) = (self.api, c_string(&portal.to_string())?);
        // SAFETY: the handle is live. After a success it has an open socket.
        let socket = unsafe {
            self.check((api.iscsi_connect_async)(
                self.handle,
                portal.as_ptr(),
                on_setup,
                self.list(),
            ))?;
            BorrowedFd::borrow_raw((api.iscsi_get_fd)(self.handle))
        };
        Ok((socket.try_clone_to_owned()?, self.await_setup()))
    }

    /// Has libiscsi use `socket` in place of its own. It must not have used that yet.
    pub(super) fn replace_socket(&mut self, socket: BorrowedFd<'_>) -> Result<(), Fault> {
        // SAFETY: the handle is live, and its descriptor stays open and its own.
        let code = unsafe {
            libc::dup3(socket.as_raw_fd(), (self.api.iscsi_get_fd)(self.handle), libc::O_CLOEXEC)
        };
        if code < 0 { Err(std::io::Error::last_os_error().into()) } else { Ok(()) }
    }

    pub(super) fn login(&mut self) -> Result<Completion, Fault> {
        // SAFETY: the handle is live.
        self.check(unsafe { (self.api.iscsi_login_async)(self.handle, on_setup, self.list()) })?;
        Ok(self.await_setup())
    }

    /// Sends LOGICAL UNIT RESET. The answer to an earlier one that is still owed completes it too.
    pub(super) fn reset(&mut self) -> Result<Completion, Fault> {
        const NO_TASK: u32 = u32::MAX;
        let (send, lun) = (self.api.iscsi_task_mgmt_async, self.address.into());
        // SAFETY: the handle is live.
        self.check(unsafe {
            send(self.handle, lun, library::LUN_RESET, NO_TASK, 0, on_reset, self.list())
        })?;
        Ok(self.await_setup())
    }

    fn await_setup(&mut self) -> Completion {
        let (completer, completion) = oneshot::channel();
        self.setup = Some(completer);
        completion
    }

    pub(super) fn start(&mut self, command: &Command) -> Result<Completion, Fault> {
        let (direction, incoming, outgoing) = match &command.transfer {
            Transfer::None => (library::TRANSFER_NONE, Vec::new(), Bytes::new()),
            Transfer::In(len) => (library::TRANSFER_READ, vec![0; *len], Bytes::new()),
            Transfer::Out(data) => (library::TRANSFER_WRITE, Vec::new(), data.clone()),
        };
        let (api, cdb, len) = (self.api, &command.cdb, (incoming.len() + outgoing.len()) as c_int);
        // SAFETY: it copies the CDB, which has at most 16 bytes.
        let task =
            unsafe { (api.scsi_create_task)(cdb.len() as c_int, cdb.as_ptr(), direction, len) };
        if task.is_null() {
            return Err(Fault::Lost("libiscsi cannot make a task".into()));
        }
        let mut buffers = Buffers { api, task, incoming, outgoing };
        // SAFETY: the buffers are on the heap, hold `len` bytes, and stay with the task.
        unsafe {
            self.check(match command.transfer {
                Transfer::None => 0,
                Transfer::In(_) => {
                    (api.scsi_task_add_data_in_buffer)(task, len, buffers.incoming.as_mut_ptr())
                }
                Transfer::Out(_) => {
                    (api.scsi_task_add_data_out_buffer)(task, len, buffers.outgoing.as_ptr())
                }
            })?;
            let send = api.iscsi_scsi_command_async;
            self.check(send(
                self.handle,
                self.address.into(),
                task,
                on_command,
                null_mut(),
                self.list(),
            ))?;
        }
        let (completer, completion) = oneshot::channel();
        self.running.insert(task, (buffers, completer));
        Ok(completion)
    }

    /// Completes once the target has answered every command that is running now.
    pub(super) fn hear_out(&mut self) -> Completion {
        let (completer, completion) = oneshot::channel();
        self.hearings.push((self.running.keys().copied().collect(), completer));
        self.end_hearings();
        completion
    }

    fn end_hearings(&mut self) {
        for (tasks, _) in &mut self.hearings {
            tasks.retain(|task| self.running.contains_key(task));
        }
        for (_, completer) in self.hearings.extract_if(.., |(tasks, _)| tasks.is_empty()) {
            let _ = completer.send(Ok(Bytes::new()));
        }
    }

    /// Until the result is dropped, it can take one deferred medium error, and the session goes on.
    pub(super) fn offer_blame(&mut self) -> Rc<Blame> {
        let blame = Rc::default();
        self.blames.retain(|it| it.strong_count() > 0);
        self.blames.push(Rc::downgrade(&blame));
        blame
    }

    /// Returns whether a durable write has taken the error.
    fn blame_a_write(&mut self, code: u16) -> bool {
        let blame = std::iter::from_fn(|| self.blames.pop()).find_map(|it| it.upgrade());
        blame.map(|blame| blame.set(Some(code))).is_some()
    }

    /// Whether the target owes an answer.
    pub(super) fn is_waiting(&self) -> bool {
        self.setup.is_some() || !self.running.is_empty()
    }

    /// What to poll the socket for.
    pub(super) fn interest(&self) -> PollFlags {
        // SAFETY: the handle is live.
        PollFlags::from_bits_truncate(unsafe { (self.api.iscsi_which_events)(self.handle) } as u16)
    }

    /// Reads and writes as `ready` allows, and completes what has ended. An error is final.
    pub(super) fn service(&mut self, ready: PollFlags) -> Result<(), Fault> {
        // SAFETY: the handle is live, and so are the buffers of every task that it knows.
        let code = unsafe { (self.api.iscsi_service)(self.handle, ready.bits().into()) };
        for (task, status) in self.finished.take() {
            self.finish(task, status)?;
        }
        self.check(code)?;
        self.end_hearings();
        // SAFETY: the handle is live.
        let queued = unsafe { (self.api.iscsi_out_queue_length)(self.handle) };
        if queued == 0 && !self.interest().contains(PollFlags::OUT) {
            self.failed.clear();
        }
        Ok(())
    }

    fn finish(&mut self, task: *mut Task, status: c_int) -> Result<(), Fault> {
        if let RESET_REFUSED | RESET_UNSUPPORTED = status {
            let fault = if status == RESET_REFUSED { Fault::ResetRefused } else { Fault::NoReset };
            let _ = self.setup.take().map(|reset| reset.send(Err(fault)));
            return Ok(());
        }
        if task.is_null()
            && status != 0
            && let Some(portal) = self.redirection(status)
        {
            return Err(Fault::Redirected(portal));
        }
        // Anything wider than a SCSI status is libiscsi giving up.
        let status = u8::try_from(status).map_err(|_| self.last_error())?;
        let Some((mut buffers, completer)) = self.running.remove(&task) else {
            if status != 0 {
                return Err(self.last_error());
            }
            if let Some(setup) = self.setup.take_if(|_| task.is_null()) {
                let _ = setup.send(Ok(Bytes::new()));
            }
            return Ok(());
        };
        // SAFETY: `buffers` keeps the task alive.
        let task = unsafe { &*task };
        let missing =
            if task.residual_status == library::RESIDUAL_UNDERFLOW { task.residual } else { 0 };
        let sense = Sense {
            response_code: task.sense_response_code,
            key: task.sense_key as u8,
            code: task.sense_code as u16,
        };
        let result = match Fault::of_status(status, sense) {
            None if missing == 0 || buffers.outgoing.is_empty() => {
                let mut data = std::mem::take(&mut buffers.incoming);
                data.truncate(data.len().saturating_sub(missing));
                Ok(data.into())
            }
            // The command that it has met is sent again.
            Some(Fault::Deferred { key: MEDIUM_ERROR, code }) if self.blame_a_write(code) => {
                self.failed.push(buffers);
                Err(Fault::Busy)
            }
            // It may meet any command, even one that nobody waits for. No later answer may be believed.
            Some(deferred @ Fault::Deferred { .. }) => {
                self.failed.push(buffers);
                return Err(deferred);
            }
            fault => {
                self.failed.push(buffers);
                Err(fault.unwrap_or(Fault::Short))
            }
        };
        let _ = completer.send(result);
        Ok(())
    }

    /// Where the target has sent a login that ended with `status`.
    fn redirection(&self, status: c_int) -> Option<String> {
        // libiscsi takes a permanent move for a failure, and gives its code only in the text.
        let is_permanent = || self.last_error().to_string().ends_with("(258)");
        if status != library::STATUS_REDIRECT && !is_permanent() {
            return None;
        }
        // SAFETY: it returns a terminated string inside the live context.
        let address = unsafe { CStr::from_ptr((self.api.iscsi_get_target_address)(self.handle)) };
        // The portal group's tag follows a comma.
        address.to_str().ok()?.split(',').next().filter(|it| !it.is_empty()).map(with_port)
    }

    fn list(&self) -> *mut c_void {
        Rc::as_ptr(&self.finished).cast_mut().cast()
    }

    fn check(&self, code: c_int) -> Result<(), Fault> {
        if code == 0 { Ok(()) } else { Err(self.last_error()) }
    }

    fn last_error(&self) -> Fault {
        // SAFETY: it returns a terminated string inside the live context.
        let text = unsafe { CStr::from_ptr((self.api.iscsi_get_error)(self.handle)) };
        Fault::Lost(text.to_string_lossy().trim().trim_end_matches('.').to_owned())
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        if self.running.values().any(|(buffers, _)| !buffers.outgoing.is_empty()) {
            self.caller.iter().for_each(Caller::note_unanswered_write);
        }
        // SAFETY: this runs before the fields that libiscsi points to are dropped.
        unsafe { (self.api.iscsi_destroy_context)(self.handle) };
    }
}
