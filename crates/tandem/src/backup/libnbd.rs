//! The part of libnbd that a backup uses. It is loaded on first use, so only hosts that make backups need it.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ops::Range;
use std::ptr::{null, null_mut};
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use libloading::{Library, Symbol};

/// The most that one request can name, in whole MiB.
const LONGEST_REQUEST_BYTES: u64 = (1 << 32) - (1 << 20);

type Handle = *mut c_void;

/// `nbd_extent_callback`.
#[repr(C)]
struct ExtentCallback {
    callback: unsafe extern "C" fn(
        *mut c_void,
        *const c_char,
        u64,
        *const u32,
        usize,
        *mut c_int,
    ) -> c_int,
    user_data: *mut c_void,
    free: *const c_void,
}

// SAFETY: the library is safe to initialise.
static LIBRARY: LazyLock<Option<Library>> =
    LazyLock::new(|| unsafe { Library::new("libnbd.so.0").ok() });

/// Fails unless libnbd is installed.
pub fn library() -> Result<&'static Library> {
    LIBRARY
        .as_ref()
        .context("libnbd is not installed: install it, for example with `apt install libnbd0`")
}

/// Calls a function, whose arguments and result must be given the types that `libnbd.h` gives them.
macro_rules! call {
    ($name:ident($($argument:expr => $type:ty),*) -> $result:ty) => {{
        let name = stringify!($name).as_bytes();
        let function: Symbol<unsafe extern "C" fn($($type),*) -> $result> = library()?.get(name)?;
        function($($argument),*)
    }};
}

/// A connection to an NBD server. Its calls block, and take turns.
pub struct Connection(Handle);

// SAFETY: libnbd locks a handle for each call.
unsafe impl Send for Connection {}
// SAFETY: as above.
unsafe impl Sync for Connection {}

impl Connection {
    fn new() -> Result<Self> {
        // SAFETY: it takes no arguments.
        let handle = unsafe { call!(nbd_create() -> Handle) };
        check(if handle.is_null() { -1 } else { 0 }).map(|_| Self(handle))
    }

    /// Connects to an export, which must offer `context` if one is given.
    pub fn to(uri: &str, context: Option<&str>) -> Result<Self> {
        let uri = CString::new(uri)?;
        Self::connect(context, |handle| {
            // SAFETY: the handle is live, and the string outlives the call.
            check(unsafe {
                call!(nbd_connect_uri(handle => Handle, uri.as_ptr() => *const c_char) -> c_int)
            })
        })
    }

    /// Starts a server, which ends with this connection, and must offer `context` if one is given.
    pub fn to_program(words: &[&[u8]], context: Option<&str>) -> Result<Self> {
        let words = words.iter().map(|it| CString::new(*it)).collect::<Result<Vec<_>, _>>()?;
        let list = Vec::from_iter(words.iter().map(|it| it.as_ptr()).chain([null()]));
        Self::connect(context, |handle| {
            // SAFETY: the handle is live, and the list ends with a null.
            check(unsafe {
                call!(nbd_connect_systemd_socket_activation(handle => Handle, list.as_ptr() => *const *const c_char) -> c_int)
            })
        })
    }

    fn connect(context: Option<&str>, dial: impl FnOnce(Handle) -> Result<c_int>) -> Result<Self> {
        let (it, context) = (Self::new()?, context.map(CString::new).transpose()?);
        // SAFETY: the handle is live, and the string outlives the calls.
        unsafe {
            if let Some(name) = &context {
                check(
                    call!(nbd_add_meta_context(it.0 => Handle, name.as_ptr() => *const c_char) -> c_int),
                )?;
            }
            dial(it.0)?;
            if let Some(name) = &context {
                let has = check(
                    call!(nbd_can_meta_context(it.0 => Handle, name.as_ptr() => *const c_char) -> c_int),
                )?;
                ensure!(has == 1, "the export does not offer {name:?}");
            }
        }
        Ok(it)
    }

    pub fn size_bytes(&self) -> Result<u64> {
        // SAFETY: the handle is live.
        let size = unsafe { call!(nbd_get_size(self.0 => Handle) -> i64) };
        check(size.min(0) as c_int).map(|_| size as u64)
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let (start, len) = (buffer.as_mut_ptr(), buffer.len());
        // SAFETY: the handle is live, and the buffer has that length.
        check(unsafe { call!(nbd_pread(self.0 => Handle, start => *mut u8, len => usize, offset => u64, 0 => u32) -> c_int) }).map(drop)
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        // SAFETY: the handle is live, and the data has that length.
        check(unsafe { call!(nbd_pwrite(self.0 => Handle, data.as_ptr() => *const u8, data.len() => usize, offset => u64, 0 => u32) -> c_int) }).map(drop)
    }

    pub fn zero(&self, range: Range<u64>) -> Result<()> {
        for at in range.clone().step_by(LONGEST_REQUEST_BYTES as usize) {
            let len = LONGEST_REQUEST_BYTES.min(range.end - at);
            // SAFETY: the handle is live.
            check(unsafe {
                call!(nbd_zero(self.0 => Handle, len => u64, at => u64, 0 => u32) -> c_int)
            })?;
        }
        Ok(())
    }

    pub fn flush(&self) -> Result<()> {
        // SAFETY: the handle is live.
        check(unsafe { call!(nbd_flush(self.0 => Handle, 0 => u32) -> c_int) }).map(drop)
    }

    /// Calls `each` for every extent of a range, in order, with its flags in the connection's context.
    pub fn extents(
        &self,
        mut rest: Range<u64>,
        mut each: impl FnMut(Range<u64>, u32) -> Result<()>,
    ) -> Result<()> {
        unsafe extern "C" fn note(
            list: *mut c_void,
            _: *const c_char,
            _: u64,
            words: *const u32,
            count: usize,
            _: *mut c_int,
        ) -> c_int {
            // SAFETY: that is the list below, and libnbd gives so many words.
            unsafe { (*list.cast::<Vec<u32>>()).extend(std::slice::from_raw_parts(words, count)) };
            0
        }
        while !rest.is_empty() {
            let (mut words, len) =
                (Vec::<u32>::new(), LONGEST_REQUEST_BYTES.min(rest.end - rest.start));
            let callback = ExtentCallback {
                callback: note,
                user_data: (&raw mut words).cast(),
                free: null_mut(),
            };
            // SAFETY: the handle is live, and the callback is not used after the call.
            check(unsafe {
                call!(nbd_block_status(self.0 => Handle, len => u64, rest.start => u64, callback => ExtentCallback, 0 => u32) -> c_int)
            })?;
            ensure!(words.first() > Some(&0), "the export has described none of its blocks");
            for &[len, flags] in words.as_chunks().0 {
                let end = rest.end.min(rest.start + u64::from(len));
                each(std::mem::replace(&mut rest.start, end)..end, flags)?;
            }
        }
        Ok(())
    }

    fn close(&mut self) -> Result<()> {
        // SAFETY: the handle is live, and is not used again.
        unsafe {
            call!(nbd_shutdown(self.0 => Handle, 0 => u32) -> c_int);
            call!(nbd_close(self.0 => Handle) -> ());
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let _ = self.close();
    }
}

fn check(code: c_int) -> Result<c_int> {
    if code >= 0 {
        return Ok(code);
    }
    // SAFETY: after a failure it gives a string, which lasts until this thread's next call.
    let why = unsafe { CStr::from_ptr(call!(nbd_get_error() -> *const c_char)) };
    bail!("{}", why.to_string_lossy())
}
