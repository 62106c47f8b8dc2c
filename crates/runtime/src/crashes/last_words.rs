//! What a signal handler writes as the daemon crashes: how many seconds it has run, and then the disk of each
//! request that is at an array. Each is eight bytes.
#![allow(unsafe_code)]

use std::collections::{BTreeSet, HashMap};
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};
use std::{mem, ptr};

use tandem_log::DiskId;
use tandem_protocol::OpId;

/// SIGBUS is left out, because the daemon outlives the one that a VMM causes by shrinking its memory.
const SIGNALS: [c_int; 4] = [libc::SIGABRT, libc::SIGSEGV, libc::SIGILL, libc::SIGFPE];
/// The handler tries the lock once a millisecond. The crashing thread itself may have it.
const LOCK_TRIES: usize = 100;

/// The disk of each request that is at an array.
#[derive(Clone, Default)]
pub struct InFlight(Arc<Mutex<HashMap<OpId, DiskId>>>);

impl InFlight {
    fn lock(&self) -> MutexGuard<'_, HashMap<OpId, DiskId>> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub fn begin(&self, op: OpId, disk: DiskId) {
        self.lock().insert(op, disk);
    }

    pub fn end(&self, op: OpId) {
        self.lock().remove(&op);
    }
}

/// How a run has ended.
pub struct Crash {
    pub ran_for: Duration,
    pub disks: BTreeSet<DiskId>,
}

struct Listener {
    file: File,
    began: Instant,
    in_flight: InFlight,
    former: [libc::sigaction; SIGNALS.len()],
}

static LISTENER: OnceLock<Listener> = OnceLock::new();

/// Has a crash of this process written to `path`, and returns the one that was there.
pub fn listen(path: &Path, in_flight: &InFlight) -> io::Result<Option<Crash>> {
    let mut file = File::options().read(true).append(true).create(true).open(path)?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    file.set_len(0)?;
    LISTENER.get_or_init(|| Listener {
        file,
        began: Instant::now(),
        in_flight: in_flight.clone(),
        former: SIGNALS.map(catch),
    });
    let mut numbers = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
    let ran_for = numbers.next().map(Duration::from_secs);
    Ok(ran_for.map(|ran_for| Crash { ran_for, disks: numbers.map(DiskId).collect() }))
}

/// Returns what the signal did before.
fn catch(signal: c_int) -> libc::sigaction {
    // SAFETY: all zeros is a valid `sigaction`, and `on_crash` has the signature that `SA_SIGINFO` calls for.
    unsafe {
        let (mut action, mut former): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = on_crash as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESETHAND;
        libc::sigaction(signal, &action, &mut former);
        former
    }
}

/// It allocates nothing, and waits for no lock.
extern "C" fn on_crash(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    let listener = LISTENER.get();
    listener.inspect(|it| it.write_last_words());
    let former = listener.zip(SIGNALS.iter().position(|it| *it == signal));
    // SAFETY: the kernel passes a valid `siginfo_t`, and this puts back an action that it gave us.
    unsafe {
        match former {
            // A fault comes again, and Rust's own handler then reports an overflow of the stack.
            Some((it, index)) if (*info).si_code > 0 => {
                libc::sigaction(signal, &it.former[index], ptr::null_mut())
            }
            // The signal has its default action again.
            _ => libc::raise(signal),
        };
    }
}

impl Listener {
    fn write_last_words(&self) {
        for _ in 0..LOCK_TRIES {
            if let Ok(in_flight) = self.in_flight.0.try_lock() {
                let disks = in_flight.values().map(|disk| disk.0);
                for number in std::iter::once(self.began.elapsed().as_secs()).chain(disks) {
                    (&self.file).write_all(&number.to_le_bytes()).ok();
                }
                // Another thread that crashes meanwhile must add nothing.
                return mem::forget(in_flight);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_mapping::{Fuse, Mapping};

    use super::*;

    /// Flash in memory is mapped before the run begins, so the mappings' handler is the older one.
    #[test]
    fn a_mapped_file_that_shrinks_is_no_crash() {
        let (file, words) =
            (tempfile::tempfile().unwrap(), tempfile::NamedTempFile::new().unwrap());
        file.set_len(4096).unwrap();
        let mapping = Mapping::new(file.try_clone().unwrap(), 0, 4096, &Fuse::default()).unwrap();
        let in_flight = InFlight::default();
        listen(words.path(), &in_flight).unwrap();
        file.set_len(0).unwrap();
        // SAFETY: it is mapped, and guarded.
        unsafe { mapping.region().as_ptr().write_volatile(1) };
        assert!(mapping.fuse().is_blown());
        assert!(in_flight.0.try_lock().is_ok(), "the next request to an array would wait for good");
        assert!(listen(words.path(), &in_flight).unwrap().is_none());
    }
}
