//! A guest that only keeps a disk busy, for tests of what an operator sees.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use tandem_guest::{Client, Request};

use super::TIMEOUT;

const BLOCK_BYTES: usize = 4096;

/// Writes random blocks until it is dropped, or its connection is lost. It checks nothing.
pub struct Writer {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Writer {
    /// Makes one write at a time, and at most 100 a second.
    pub fn steady(uri: &str) -> Result<Self> {
        Self::start(uri, 1, Duration::from_millis(10))
    }

    /// Keeps 32 writes in flight.
    pub fn flat_out(uri: &str) -> Result<Self> {
        Self::start(uri, 32, Duration::ZERO)
    }

    fn start(uri: &str, depth: usize, pause: Duration) -> Result<Self> {
        let mut client = Client::connect(uri, TIMEOUT)?;
        let stop = Arc::new(AtomicBool::new(false));
        let (stopped, blocks) = (stop.clone(), client.size_bytes() / BLOCK_BYTES as u64);
        let thread = std::thread::spawn(move || {
            let mut tags = 0..;
            while !stopped.load(Ordering::Relaxed) && client.poll(|_| ()).is_ok() {
                let offset = fastrand::u64(..blocks) * BLOCK_BYTES as u64;
                let write = Request::Write { offset, data: &[7; BLOCK_BYTES], fua: false };
                let tag = tags.next().filter(|_| client.in_flight() < depth);
                match tag.map(|tag| client.submit(tag, write)) {
                    Some(Ok(())) => std::thread::sleep(pause),
                    _ => client.wait(Duration::from_millis(50)),
                }
            }
        });
        Ok(Self { stop, thread: Some(thread) })
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}
