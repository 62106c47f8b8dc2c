//! Questions about clients that can take long, and are therefore put away from the data thread.
//!
//! Reading a command line takes the client's memory-map lock, which a QEMU holds for seconds while it maps or
//! pins its guest's memory. Each question gets a thread of its own, so a slow one holds up no other.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use rustix::thread::{CpuSet, sched_setaffinity};

/// Errands that are each about a `K`, and find a `T`.
pub(super) struct Errands<K, T> {
    thread_name: &'static str,
    begun: BTreeSet<K>,
    sender: Sender<(K, T)>,
    finished: Receiver<(K, T)>,
    /// An eventfd, which is signalled after each result.
    waker: Arc<OwnedFd>,
    /// A new thread would otherwise share the one core of the data thread that starts it.
    cores: Option<CpuSet>,
}

impl<K: Copy + Ord + Send + 'static, T: Send + 'static> Errands<K, T> {
    pub fn new(thread_name: &'static str, waker: Arc<OwnedFd>, cores: Option<CpuSet>) -> Self {
        let (sender, finished) = mpsc::channel();
        Self { thread_name, begun: BTreeSet::new(), sender, finished, waker, cores }
    }

    /// Begins an errand, unless one about `key` is under way.
    pub fn begin(&mut self, key: K, find: impl FnOnce() -> T + Send + 'static) -> io::Result<()> {
        if self.begun.contains(&key) {
            return Ok(());
        }
        let (sender, waker, cores) = (self.sender.clone(), Arc::clone(&self.waker), self.cores);
        thread::Builder::new().name(self.thread_name.into()).spawn(move || {
            if let Some(cores) = &cores {
                // If those cores have gone, any will do.
                let _ = sched_setaffinity(None, cores);
            }
            // These fail only if the front ends have gone.
            let _ = sender.send((key, find()));
            let _ = rustix::io::write(&waker, &1u64.to_ne_bytes());
        })?;
        self.begun.insert(key);
        Ok(())
    }

    /// After an event, call it until there is none.
    pub fn pop_finished(&mut self) -> Option<(K, T)> {
        self.begun.first()?;
        let (key, found) = self.finished.try_recv().ok()?;
        self.begun.remove(&key);
        Some((key, found))
    }
}
