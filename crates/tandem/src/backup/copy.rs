//! Copying a checkpoint's export into a qcow2 image.

use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use tandem_nbd::{STATE_DIRTY, STATE_ZERO};

use super::chain::{self, CLUSTER_BYTES};
use super::libnbd::{self, Connection};

/// An export reads no more at once, and takes twice as many connections.
const READERS: usize = 16;
const READ_BYTES: u64 = 512 << 10;

/// One disk's part of a backup.
pub struct Copy {
    pub uri: String,
    pub size_bytes: u64,
    pub image: PathBuf,
    /// Without one, the image is a full one.
    pub base: Option<Base>,
    /// Counts the bytes that have been copied or passed over, of the disk or else of its changes.
    pub done_bytes: Arc<AtomicU64>,
}

/// The earlier image that a new one rests on.
pub struct Base {
    /// From the new image's folder.
    pub path: PathBuf,
    /// The export's context that marks what differs from it.
    pub context: String,
}

/// Fails unless the tools that a copy needs are installed.
pub fn check_tools() -> Result<()> {
    libnbd::library()?;
    ["qemu-img", "qemu-nbd"]
        .into_iter()
        .try_for_each(|it| run(Command::new(it).arg("--version")).map(drop))
}

/// The size of an export's image.
pub fn size_of(uri: &str) -> Result<u64> {
    let advice = "cannot open its checkpoint: run this on the host that has the disk, as a user who may use its sockets";
    Connection::to(uri, None).context(advice)?.size_bytes()
}

/// Returns what the tool printed.
pub fn run(command: &mut Command) -> Result<Vec<u8>> {
    let program = command.get_program().display().to_string();
    let missing =
        || format!("cannot run `{program}`: install it, for example with `apt install qemu-utils`");
    let output = command.output().with_context(missing)?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim_end());
    Ok(output.stdout)
}

impl Copy {
    /// Returns how many bytes were read, once the image is durable.
    pub fn run(&self) -> Result<u64> {
        let (holes, size_bytes) =
            (Connection::to(&self.uri, Some("base:allocation"))?, self.size_bytes);
        let image = &self.create(size_bytes)?;
        let (queue, reads) = mpsc::sync_channel(4 * READERS);
        // The queue closes when the last reader has failed, and the others fail with the first.
        let reads = Arc::new(Mutex::new(reads));
        let read_bytes = thread::scope(|scope| {
            let start = |reads: Arc<_>| scope.spawn(move || self.read_from(&reads, image));
            let readers = Vec::from_iter(std::iter::repeat_n(reads, READERS).map(start));
            let planned = self.plan(&holes, size_bytes, image, queue);
            let ends = readers.into_iter().map(|it| it.join().expect("no reader panics"));
            let read_bytes = ends.sum::<Result<u64>>()?;
            planned.map(|()| read_bytes)
        })?;
        image.flush().and_then(|()| chain::pad(&self.image)).context("cannot write its image")?;
        Ok(read_bytes)
    }

    fn create(&self, size_bytes: u64) -> Result<Connection> {
        let mut create = Command::new("qemu-img");
        create.args(["create", "-q", "-f", "qcow2"]);
        if let Some(base) = &self.base {
            create.args(["-F", "qcow2", "-b"]).arg(&base.path);
        }
        run(create.arg(&self.image).arg(size_bytes.to_string()))?;
        let image = self.image.as_os_str().as_bytes();
        // A server whose caller is killed before it has connected would wait for ever.
        let words = "setpriv --pdeathsig KILL qemu-nbd --format=qcow2 --discard=unmap".split(' ');
        Connection::to_program(&Vec::from_iter(words.map(str::as_bytes).chain([image])))
    }

    /// Queues what must be read, and zeroes the holes that the base may have data in.
    fn plan(
        &self,
        holes: &Connection,
        size_bytes: u64,
        image: &Connection,
        queue: mpsc::SyncSender<Range<u64>>,
    ) -> Result<()> {
        let read = |Range { start, end }: Range<u64>| {
            let starts = (start..end).step_by(READ_BYTES as usize);
            Ok(starts.into_iter().try_for_each(|at| queue.send(at..end.min(at + READ_BYTES)))?)
        };
        let copy = |range| {
            holes.extents(range, |extent, flags| match flags & STATE_ZERO {
                0 => read(extent),
                _ => {
                    self.done_bytes.fetch_add(extent.end - extent.start, Relaxed);
                    self.zero(image, extent)
                }
            })
        };
        let Some(base) = &self.base else { return copy(0..size_bytes) };
        let changes = Connection::to(&self.uri, Some(&base.context))?;
        changes.extents(0..size_bytes, |extent, flags| match flags & STATE_DIRTY {
            0 => Ok(()),
            // Asking for holes would take longer than the reads, which do not wait for one another.
            _ if extent.end - extent.start < READERS as u64 * READ_BYTES => read(extent),
            _ => copy(extent),
        })
    }

    fn zero(&self, image: &Connection, range: Range<u64>) -> Result<()> {
        if self.base.is_some() && !range.is_empty() { image.zero(range) } else { Ok(()) }
    }

    fn read_from(
        &self,
        reads: &Mutex<mpsc::Receiver<Range<u64>>>,
        image: &Connection,
    ) -> Result<u64> {
        let (export, mut buffer, mut read_bytes) =
            (Connection::to(&self.uri, None)?, Vec::new(), 0);
        let next = || reads.lock().expect("no reader panics").recv().ok();
        while let Some(Range { start: mut at, end }) = next() {
            buffer.resize((end - at) as usize, 0);
            export.read(at, &mut buffer).context(
                "cannot read its checkpoint, which may have broken: see `tandem disk show`",
            )?;
            let is_zeros = |cluster: &[u8]| *cluster == [0; CLUSTER_BYTES][..cluster.len()];
            let kinds = Vec::from_iter(buffer.chunks(CLUSTER_BYTES).map(is_zeros));
            let mut rest = &buffer[..];
            for run in kinds.chunk_by(bool::eq) {
                let data = rest
                    .split_off(..rest.len().min(run.len() * CLUSTER_BYTES))
                    .expect("it is that long");
                let range = at..at + data.len() as u64;
                at = range.end;
                let written =
                    if run[0] { self.zero(image, range) } else { image.write(range.start, data) };
                written.context("cannot write its image")?;
            }
            read_bytes += buffer.len() as u64;
            self.done_bytes.fetch_add(buffer.len() as u64, Relaxed);
        }
        Ok(read_bytes)
    }
}
