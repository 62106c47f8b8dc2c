//! Reading clients' command lines, away from the data thread.
//!
//! That takes the client's memory-map lock, which a QEMU holds for seconds while it maps or pins its
//! guest's memory. Each process gets a thread of its own, so a slow one holds up no other.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::{io, thread};

use rustix::thread::{CpuSet, sched_setaffinity};
use tandem_log::DiskId;

use crate::process::Process;
use crate::qemu::Program;

/// What a process that has come to a disk has turned out to be.
pub(super) struct Recognised {
    pub disk: DiskId,
    pub process: Process,
    pub program: Program,
}

pub(super) struct Recogniser {
    begun: BTreeSet<(DiskId, Process)>,
    sender: Sender<Recognised>,
    finished: Receiver<Recognised>,
    /// An eventfd, which is signalled after each result.
    waker: Arc<OwnedFd>,
    /// A new thread would otherwise share the one core of the data thread that starts it.
    cores: Option<CpuSet>,
}

impl Recogniser {
    pub fn new(waker: Arc<OwnedFd>, cores: Option<CpuSet>) -> Self {
        let (sender, finished) = mpsc::channel();
        Self { begun: BTreeSet::new(), sender, finished, waker, cores }
    }

    /// Begins to recognise a process, unless that is under way.
    pub fn begin(&mut self, disk: DiskId, process: Process) -> io::Result<()> {
        if self.begun.contains(&(disk, process)) {
            return Ok(());
        }
        let (sender, waker, cores) = (self.sender.clone(), Arc::clone(&self.waker), self.cores);
        thread::Builder::new().name("recogniser".into()).spawn(move || {
            if let Some(cores) = &cores {
                // If those cores have gone, any will do.
                let _ = sched_setaffinity(None, cores);
            }
            // These fail only if the front ends have gone.
            let _ = sender.send(Recognised { disk, process, program: Program::of(process) });
            let _ = rustix::io::write(&waker, &1u64.to_ne_bytes());
        })?;
        self.begun.insert((disk, process));
        Ok(())
    }

    /// After an event, call it until there is none.
    pub fn pop_finished(&mut self) -> Option<Recognised> {
        let found = self.finished.try_recv().ok()?;
        self.begun.remove(&(found.disk, found.process));
        Some(found)
    }
}
