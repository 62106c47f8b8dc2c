//! Stopping one thread of a process while its others run on, which no signal can do.
#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::{fs, io, ptr};

use anyhow::{Context, Result};

/// A thread that is held by `ptrace`. Dropping this lets it run again.
#[derive(Debug)]
pub struct FrozenThread {
    id: libc::pid_t,
    /// Only the thread that attached can detach.
    _not_send: PhantomData<*const ()>,
}

impl FrozenThread {
    /// Freezes the thread of process `pid` that is called `name`, or else its main thread.
    pub fn freeze(pid: u32, name: Option<&str>) -> Result<Self> {
        let id = name.map_or(Ok(pid.cast_signed()), |name| find(pid, name))?;
        // SAFETY: these calls take no pointer other than null, and change nothing in this process.
        let stopped = unsafe {
            libc::ptrace(libc::PTRACE_SEIZE, id, 0usize, 0usize) == 0
                && libc::ptrace(libc::PTRACE_INTERRUPT, id, 0usize, 0usize) == 0
                && libc::waitpid(id, ptr::null_mut(), libc::__WALL) == id
        };
        stopped.then_some(()).ok_or_else(io::Error::last_os_error).context("cannot use ptrace")?;
        Ok(Self { id, _not_send: PhantomData })
    }
}

fn find(pid: u32, name: &str) -> Result<libc::pid_t> {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let is_named = |thread: &fs::DirEntry| {
        fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it.trim_end() == name)
    };
    let thread = threads.find(is_named).with_context(|| format!("no thread is called {name}"))?;
    Ok(thread.file_name().to_string_lossy().parse()?)
}

impl Drop for FrozenThread {
    fn drop(&mut self) {
        // SAFETY: as above. It fails only if the thread has gone.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.id, 0usize, 0usize) };
    }
}
