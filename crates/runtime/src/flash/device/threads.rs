//! For kernels and containers without io_uring: blocking calls on a few threads.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, mpsc};

use bytes::Bytes;
use tandem_protocol::FlashOp;

use super::buffer::{Buffer, DIRECT_ALIGN};
use super::{Completion, Device, FailedSyncs, Ticket, WriteLock};
use crate::doorbell::{self, Doorbell};
use crate::flash::Class;

const GUEST_THREADS: usize = 16;
const BACKGROUND_THREADS: usize = 4;

type Jobs = mpsc::Sender<(Ticket, FlashOp)>;

pub struct Threads {
    guest: Jobs,
    background: Jobs,
    finished: mpsc::Receiver<Completion>,
}

impl Threads {
    pub fn new(
        file: Arc<File>,
        lock: &WriteLock,
        failed: &FailedSyncs,
        bell: &Arc<Doorbell>,
    ) -> io::Result<Self> {
        let (report, finished) = bell.channel();
        let guest = spawn_pool(GUEST_THREADS, &file, lock, failed, &report)?;
        let background = spawn_pool(BACKGROUND_THREADS, &file, lock, failed, &report)?;
        Ok(Self { guest, background, finished })
    }
}

impl Device for Threads {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        let pool = match ticket.class {
            Class::GuestWrite | Class::GuestRead => &self.guest,
            Class::LargeRead | Class::Background => &self.background,
        };
        pool.send((ticket, request)).expect("the threads run until their queue is dropped");
    }

    fn reap(&mut self) -> Option<Completion> {
        self.finished.try_recv().ok()
    }
}

fn spawn_pool(
    threads: usize,
    file: &Arc<File>,
    lock: &WriteLock,
    failed: &FailedSyncs,
    report: &doorbell::Sender<Completion>,
) -> io::Result<Jobs> {
    let (jobs, queue) = mpsc::channel();
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..threads {
        let (file, queue, report) = (file.clone(), queue.clone(), report.clone());
        let (failed, lock) = (failed.clone(), lock.clone());
        let next = move || queue.lock().ok()?.recv().ok();
        std::thread::Builder::new().name("flash".into()).spawn(move || {
            let _until_the_thread_ends = lock;
            while let Some((ticket, request)) = next() {
                report.send((ticket, transfer(&file, &failed, request)));
            }
        })?;
    }
    Ok(jobs)
}

fn transfer(file: &File, failed: &FailedSyncs, request: FlashOp) -> io::Result<Bytes> {
    match request {
        FlashOp::Read { offset, len } => {
            let mut buffer = Buffer::new(len as usize, DIRECT_ALIGN);
            buffer.read(file, offset, len as usize)?;
            Ok(buffer.into_bytes())
        }
        write => {
            let extent = write.extent();
            let mut buffer = Buffer::new((extent.end - extent.start) as usize, DIRECT_ALIGN);
            buffer.set(write.buffers());
            let before = failed.count();
            let written = file.write_all_at(buffer.contents(), extent.start);
            failed.synced_alone(before, written.and_then(|()| file.sync_data()))
        }
    }
}
