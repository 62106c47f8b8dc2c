//! Copying a checkpoint's export into a qcow2 image.

use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use tandem_nbd::{STATE_DIRTY, STATE_ZERO};

use super::digest::Digest;
use super::image::{self, CLUSTER_BYTES, Record, cluster_runs, is_zeros};
use super::libnbd::{self, Connection};

/// An export reads no more at once, and takes twice as many connections.
const READERS: usize = 16;
const READ_BYTES: u64 = 512 << 10;

/// One disk's part of a backup.
pub struct Copy {
    pub uri: String,
    /// The id of the checkpoint that is exported there.
    pub checkpoint: String,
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
    pub digest: Digest,
}

/// An image that has its data, and lacks its record.
pub struct Copied {
    copy: Copy,
    pub read_bytes: u64,
    /// Of what was read.
    digest: Digest,
    /// Where it differs from its base.
    changed: Vec<Range<u64>>,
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

impl Copied {
    /// Returns once the image is durable. It does not need the checkpoint.
    pub fn finish(self) -> Result<()> {
        let Self { copy, mut digest, changed, .. } = self;
        let Copy { image, base, checkpoint, size_bytes, .. } = copy;
        if let Some(Base { path, digest: mut whole, .. }) = base {
            let replaced = image::open_to_read(&image.with_file_name(path))
                .and_then(|base| Digest::of(&base, changed));
            whole.subtract(&replaced.context("cannot read the last image")?);
            whole.add(&digest);
            digest = whole;
        }
        let record = Record { checkpoint, size_bytes, digest };
        image::finish(&image, &record).context("cannot write its image")
    }
}

impl Copy {
    pub fn run(self) -> Result<Copied> {
        let holes = Connection::to(&self.uri, Some("base:allocation"))?;
        let (this, image) = (&self, &self.create(self.size_bytes)?);
        let (queue, reads) = mpsc::sync_channel(4 * READERS);
        // The queue closes when the last reader has failed, and the others fail with the first.
        let reads = Arc::new(Mutex::new(reads));
        let (mut read_bytes, mut digest) = (0, Digest::default());
        let changed = thread::scope(|scope| {
            let start = |reads: Arc<_>| scope.spawn(move || this.read_from(&reads, image));
            let readers = Vec::from_iter(std::iter::repeat_n(reads, READERS).map(start));
            let planned = this.plan(&holes, image, queue);
            for reader in readers {
                let (bytes, part) = reader.join().expect("no reader panics")?;
                read_bytes += bytes;
                digest.add(&part);
            }
            planned
        })?;
        image.flush().context("cannot write its image")?;
        Ok(Copied { copy: self, read_bytes, digest, changed })
    }

    fn create(&self, size_bytes: u64) -> Result<Connection> {
        let mut create = Command::new("qemu-img");
        create.args(["create", "-q", "-f", "qcow2"]);
        if let Some(base) = &self.base {
            create.args(["-F", "qcow2", "-b"]).arg(&base.path);
        }
        run(create.arg(&self.image).arg(size_bytes.to_string()))?;
        image::open_to_write(&self.image)
    }

    /// Queues what must be read, in whole clusters, and zeroes the holes that the base may have data in.
    /// Returns where the image differs from its base.
    fn plan(
        &self,
        holes: &Connection,
        image: &Connection,
        queue: mpsc::SyncSender<Range<u64>>,
    ) -> Result<Vec<Range<u64>>> {
        let read = |Range { start, end }: Range<u64>| {
            let starts = (start..end).step_by(READ_BYTES as usize);
            Ok(starts.into_iter().try_for_each(|at| queue.send(at..end.min(at + READ_BYTES)))?)
        };
        let (has_data, is_dirty) = (|it| it & STATE_ZERO == 0, |it| it & STATE_DIRTY != 0);
        let copy = |range| {
            cluster_runs(holes, range, has_data, |run, has_data| match has_data {
                true => read(run),
                false => {
                    self.done_bytes.fetch_add(run.end - run.start, Relaxed);
                    self.zero(image, run)
                }
            })
        };
        let (all, mut changed) = (0..self.size_bytes, Vec::new());
        let Some(base) = &self.base else { return copy(all).map(|()| changed) };
        let changes = Connection::to(&self.uri, Some(&base.context))?;
        cluster_runs(&changes, all, is_dirty, |run, is_dirty| {
            if !is_dirty {
                return Ok(());
            }
            changed.push(run.clone());
            // Asking for holes would take longer than the reads, which do not wait for one another.
            if run.end - run.start < READERS as u64 * READ_BYTES { read(run) } else { copy(run) }
        })?;
        Ok(changed)
    }

    fn zero(&self, image: &Connection, range: Range<u64>) -> Result<()> {
        if self.base.is_some() { image.zero(range) } else { Ok(()) }
    }

    /// Returns how many bytes it has read, and their digest.
    fn read_from(
        &self,
        reads: &Mutex<mpsc::Receiver<Range<u64>>>,
        image: &Connection,
    ) -> Result<(u64, Digest)> {
        let (export, mut buffer) = (Connection::to(&self.uri, None)?, Vec::new());
        let (mut read_bytes, mut digest) = (0, Digest::default());
        let next = || reads.lock().expect("no reader panics").recv().ok();
        while let Some(Range { start: mut at, end }) = next() {
            buffer.resize((end - at) as usize, 0);
            export.read(at, &mut buffer).context(
                "cannot read its checkpoint, which may have broken: see `tandem disk show`",
            )?;
            digest.add_data(at, &buffer);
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
        Ok((read_bytes, digest))
    }
}
