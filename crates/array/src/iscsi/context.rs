//! A safe face on one libiscsi context. It never blocks, and never reconnects.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::ffi::{CStr, CString, c_int, c_void};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::ptr::{null_mut, without_provenance_mut};

use bytes::Bytes;
use rustix::event::PollFlags;

use super::library::{self, Handle, Libiscsi, Task};
use super::names::SessionName;
use super::uri::{Lun, with_port};
use crate::lun::traffic::{Answer, Tag};
use crate::scsi::{Command, Fault, Sense, Transfer};

thread_local! {
    /// What libiscsi has called back about during the present call.
    static FINISHED: RefCell<Vec<(Tag, c_int)>> = const { RefCell::new(Vec::new()) };
}

/// Statuses of our own, which libiscsi never gives.
const RESET_REFUSED: c_int = c_int::MIN;
const RESET_UNSUPPORTED: c_int = c_int::MIN + 1;

pub(super) struct Context {
    api: &'static Libiscsi,
    handle: Handle,
    /// How many requests have taken a place in the command window. It wraps.
    pub(super) numbered: u32,
    running: HashMap<Tag, Buffers>,
    /// A target may fail a write early, while libiscsi still has its data queued to send.
    failed: Vec<Buffers>,
    /// The resets that libiscsi has yet to be given, each with its LUN's address.
    resets: VecDeque<(Tag, u16)>,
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

extern "C" fn on_answer(_: Handle, status: c_int, _: *mut c_void, tag: *mut c_void) {
    // A context that is dropped as its thread ends has nobody to tell.
    let _ = FINISHED.try_with(|all| all.borrow_mut().push((Tag(tag.addr()), status)));
}

unsafe extern "C" fn on_reset(handle: Handle, status: c_int, code: *mut c_void, tag: *mut c_void) {
    // SAFETY: with a status of zero, `code` is null or points to the target's response.
    let status = match (status == 0).then(|| unsafe { code.cast::<u32>().as_ref() }.copied()) {
        None | Some(Some(library::FUNCTION_COMPLETE)) => status,
        Some(Some(library::FUNCTION_UNSUPPORTED)) => RESET_UNSUPPORTED,
        Some(_) => RESET_REFUSED,
    };
    on_answer(handle, status, null_mut(), tag)
}

/// What libiscsi hands back to a callback.
fn private_data(tag: Tag) -> *mut c_void {
    without_provenance_mut(tag.0)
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
        let this = Self {
            api,
            handle,
            numbered: 0,
            running: HashMap::new(),
            failed: Vec::new(),
            resets: VecDeque::new(),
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
    pub(super) fn connect(&mut self, portal: SocketAddr) -> Result<OwnedFd, Fault> {
        let (api, portal) = (self.api, c_string(&portal.to_string())?);
        // SAFETY: the handle is live. After a success it has an open socket.
        let socket = unsafe {
            self.check((api.iscsi_connect_async)(
                self.handle,
                portal.as_ptr(),
                on_answer,
                private_data(Tag::SESSION),
            ))?;
            BorrowedFd::borrow_raw((api.iscsi_get_fd)(self.handle))
        };
        Ok(socket.try_clone_to_owned()?)
    }

    /// Has libiscsi use `socket` in place of its own. It must not have used that yet.
    pub(super) fn replace_socket(&mut self, socket: BorrowedFd<'_>) -> Result<(), Fault> {
        // SAFETY: the handle is live, and its descriptor stays open and its own.
        let code = unsafe {
            libc::dup3(socket.as_raw_fd(), (self.api.iscsi_get_fd)(self.handle), libc::O_CLOEXEC)
        };
        if code < 0 { Err(std::io::Error::last_os_error().into()) } else { Ok(()) }
    }

    pub(super) fn login(&mut self) -> Result<(), Fault> {
        let tag = private_data(Tag::SESSION);
        // SAFETY: the handle is live.
        self.check(unsafe { (self.api.iscsi_login_async)(self.handle, on_answer, tag) })
    }

    /// Sends NOP-Out.
    pub(super) fn ping(&mut self) -> Result<(), Fault> {
        let (send, tag) = (self.api.iscsi_nop_out_async, private_data(Tag::SESSION));
        self.numbered = self.numbered.wrapping_add(1);
        // SAFETY: the handle is live, and there is no data.
        self.check(unsafe { send(self.handle, on_answer, null_mut(), 0, tag) })
    }

    /// Puts LOGICAL UNIT RESET in line for [`Self::send_resets`].
    pub(super) fn queue_reset(&mut self, tag: Tag, address: u16) {
        self.resets.push_back((tag, address));
    }

    /// Returns whether none is left. libiscsi gives a reset the number of whatever it is about to send. If that
    /// is a write's data, it then finds the number too old, and ends the connection. So a reset waits for a pause.
    pub(super) fn send_resets(&mut self) -> Result<bool, Fault> {
        if !self.resets.is_empty()
            && !self.interest().contains(PollFlags::OUT)
            && let Some((tag, address)) = self.resets.pop_front()
        {
            self.reset(tag, address)?;
        }
        Ok(self.resets.is_empty())
    }

    fn reset(&mut self, tag: Tag, address: u16) -> Result<(), Fault> {
        const NO_TASK: u32 = u32::MAX;
        let (send, lun, tag) = (self.api.iscsi_task_mgmt_async, address.into(), private_data(tag));
        // SAFETY: the handle is live.
        self.check(unsafe { send(self.handle, lun, library::LUN_RESET, NO_TASK, 0, on_reset, tag) })
    }

    pub(super) fn start(&mut self, tag: Tag, address: u16, command: &Command) -> Result<(), Fault> {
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
            let (lun, tag) = (address.into(), private_data(tag));
            self.check(send(self.handle, lun, task, on_answer, null_mut(), tag))?;
        }
        self.numbered = self.numbered.wrapping_add(1);
        self.running.insert(tag, buffers);
        Ok(())
    }

    /// What to poll the socket for.
    pub(super) fn interest(&self) -> PollFlags {
        // SAFETY: the handle is live.
        PollFlags::from_bits_truncate(unsafe { (self.api.iscsi_which_events)(self.handle) } as u16)
    }

    /// Reads and writes as `ready` allows, and passes on each answer. An error is final.
    pub(super) fn service(
        &mut self,
        ready: PollFlags,
        mut answered: impl FnMut(Tag, Answer),
    ) -> Result<(), Fault> {
        // Another context has called back as it was dropped.
        FINISHED.take();
        // SAFETY: the handle is live, and so are the buffers of every task that it knows.
        let code = unsafe { (self.api.iscsi_service)(self.handle, ready.bits().into()) };
        for (tag, status) in FINISHED.take() {
            answered(tag, self.finish(tag, status)?);
        }
        self.check(code)?;
        // SAFETY: the handle is live.
        let queued = unsafe { (self.api.iscsi_out_queue_length)(self.handle) };
        if queued == 0 && !self.interest().contains(PollFlags::OUT) {
            self.failed.clear();
        }
        Ok(())
    }

    fn finish(&mut self, tag: Tag, status: c_int) -> Result<Answer, Fault> {
        match status {
            RESET_REFUSED => return Ok(Err(Fault::ResetRefused)),
            RESET_UNSUPPORTED => return Ok(Err(Fault::NoReset)),
            _ => {}
        }
        if tag == Tag::SESSION
            && status != 0
            && let Some(portal) = self.redirection(status)
        {
            return Err(Fault::Redirected(portal));
        }
        // Anything wider than a SCSI status is libiscsi giving up.
        let status = u8::try_from(status).map_err(|_| self.last_error())?;
        let Some(mut buffers) = self.running.remove(&tag) else {
            return if status == 0 { Ok(Ok(Bytes::new())) } else { Err(self.last_error()) };
        };
        // SAFETY: `buffers` keeps the task alive.
        let task = unsafe { &*buffers.task };
        let missing =
            if task.residual_status == library::RESIDUAL_UNDERFLOW { task.residual } else { 0 };
        let sense = Sense {
            response_code: task.sense_response_code,
            key: task.sense_key as u8,
            code: task.sense_code as u16,
        };
        Ok(match Fault::of_status(status, sense) {
            None if missing == 0 || buffers.outgoing.is_empty() => {
                let mut data = std::mem::take(&mut buffers.incoming);
                data.truncate(data.len().saturating_sub(missing));
                Ok(data.into())
            }
            fault => {
                self.failed.push(buffers);
                Err(fault.unwrap_or(Fault::Short))
            }
        })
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
        // SAFETY: this runs before the fields that libiscsi points to are dropped.
        unsafe { (self.api.iscsi_destroy_context)(self.handle) };
    }
}
