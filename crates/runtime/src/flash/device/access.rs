//! How all code but the shards reads and writes a drive: through a [`Device`], waiting for each result.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mio::{Events, Poll, Token};
use tandem_protocol::{FlashOp, OpId, Time};

use super::blocking::Blocking;
use super::{Device, Drive, MAX_IN_FLIGHT, Ticket};
use crate::doorbell::Doorbell;
use crate::flash::Class;
use crate::flash::deadline::Progress;

/// A device that has refused a submission does not wake its thread.
const SUBMIT_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub struct Access<'a> {
    device: RefCell<Box<dyn Device + 'a>>,
    kind: Kind<'a>,
}

enum Kind<'a> {
    Blocking(&'a File),
    Queued { drive: Drive, poll: RefCell<Poll>, bell: Arc<Doorbell> },
}

impl<'a> Access<'a> {
    /// Uses system calls on this thread, which works before the drive's sector size is known.
    pub fn blocking(file: &'a File) -> Self {
        Self { device: RefCell::new(Box::new(Blocking::new(file))), kind: Kind::Blocking(file) }
    }

    /// Uses the kind of device that the shards do, which takes only whole sectors. A thread that was
    /// blocked in a read of a hung drive would keep the daemon from exiting.
    pub fn queued(drive: &Drive) -> io::Result<Self> {
        let poll = Poll::new()?;
        let bell = Doorbell::new(poll.registry(), Token(0))?;
        let device = drive.device(poll.registry(), Token(0), &bell, Box::new(|work| work()))?;
        let kind = Kind::Queued { drive: drive.clone(), poll: poll.into(), bell };
        Ok(Self { device: RefCell::new(device), kind })
    }

    /// Puts another device in front of this one's.
    #[cfg(test)]
    pub fn wrapped<D: Device + 'a>(self, wrap: impl FnOnce(Box<dyn Device + 'a>) -> D) -> Self {
        Self { device: RefCell::new(Box::new(wrap(self.device.into_inner()))), ..self }
    }

    /// The present size of a file or of a block device, whose metadata does not give it.
    pub fn length(&self) -> io::Result<u64> {
        let mut file = match &self.kind {
            Kind::Blocking(file) => *file,
            Kind::Queued { drive, .. } => drive.file(),
        };
        file.seek(SeekFrom::End(0))
    }

    /// On a blocking device, only a read past the end fails with [`io::ErrorKind::UnexpectedEof`].
    pub fn read(&self, offset: u64, len: u64) -> io::Result<Bytes> {
        self.run(FlashOp::Read { offset, len })
    }

    /// Returns once `data` is durable.
    pub fn write(&self, offset: u64, data: impl Into<Bytes>) -> io::Result<()> {
        self.run(FlashOp::Write { offset, data: data.into() }).map(drop)
    }

    /// Makes up to [`MAX_IN_FLIGHT`] writes durable together. One that fails does not stop the others.
    pub fn write_together(
        &self,
        writes: impl IntoIterator<Item = (u64, Bytes)>,
        progress: &Progress,
    ) -> io::Result<()> {
        let mut count = 0;
        let started = writes.into_iter().try_for_each(|(offset, data)| {
            progress.step()?;
            assert!(count < MAX_IN_FLIGHT, "a device takes no more writes at once");
            self.start(FlashOp::Write { offset, data });
            count += 1;
            Ok(())
        });
        let started = started.and_then(|()| progress.step());
        // A result that was left in the device would pass for the next operation's.
        let results: Vec<_> = (0..count).map(|_| self.next_result().map(drop)).collect();
        started.and(results.into_iter().collect())
    }

    pub fn run(&self, request: FlashOp) -> io::Result<Bytes> {
        self.start(request);
        self.next_result()
    }

    fn start(&self, request: FlashOp) {
        let len = request.extent().end - request.extent().start;
        let ticket = Ticket { op: OpId(0), class: Class::GuestRead, len, due: Time(0) };
        self.device.borrow_mut().start(ticket, request);
    }

    fn next_result(&self) -> io::Result<Bytes> {
        let mut device = self.device.borrow_mut();
        loop {
            if let Kind::Queued { bell, .. } = &self.kind {
                bell.reset();
            }
            device.submit();
            if let Some((_, result)) = device.reap() {
                return result;
            }
            // If the device cannot arrange to wake this thread, the time limit does.
            device.prepare_to_sleep();
            if let Kind::Queued { poll, bell, .. } = &self.kind
                && bell.prepare_to_sleep()
            {
                let mut events = Events::with_capacity(1);
                poll.borrow_mut().poll(&mut events, Some(SUBMIT_AGAIN_AFTER)).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_write_fails_its_batch_and_neither_the_other_writes_nor_the_next_read() {
        let file = tempfile::tempfile().unwrap();
        let drive = Access::blocking(&file);
        let writes = [(0, "ab"), (1 << 63, "no"), (2, "cd")].map(|(at, data)| (at, data.into()));
        assert!(drive.write_together(writes, &Progress::UNWATCHED).is_err());
        assert_eq!(drive.read(0, 4).unwrap(), "abcd");
        assert_eq!(drive.read(0, 5).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    /// Finishes nothing until its thread has had to wait.
    struct Slow<'a> {
        device: Box<dyn Device + 'a>,
        has_waited: bool,
        would_wake: bool,
    }

    impl Device for Slow<'_> {
        fn start(&mut self, ticket: Ticket, request: FlashOp) {
            self.device.start(ticket, request);
        }

        fn reap(&mut self) -> Option<super::super::Completion> {
            std::mem::replace(&mut self.has_waited, true).then_some(())?;
            assert!(self.would_wake, "the thread has slept through the completion");
            self.device.reap()
        }

        fn prepare_to_sleep(&mut self) -> bool {
            self.would_wake = true;
            self.device.submit()
        }
    }

    #[test]
    fn a_device_is_asked_to_wake_the_thread_that_waits_for_it() {
        let file = File::open("/dev/zero").unwrap();
        let slow = |device| Slow { device, has_waited: false, would_wake: false };
        assert_eq!(Access::blocking(&file).wrapped(slow).read(0, 2).unwrap(), "\0\0");
    }

    #[test]
    fn a_write_that_cannot_be_synced_fails() {
        let file = File::options().write(true).open("/dev/null").unwrap();
        let error = Access::blocking(&file).write(0, "data").unwrap_err();
        assert_eq!(error.raw_os_error(), Some(libc::EINVAL));
    }
}
