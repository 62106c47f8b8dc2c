//! `tandem backup`: a chain of qcow2 images for a disk, or for a guest's disks together.

mod chain;
mod checkpoints;
mod copy;
mod digest;
mod folder;
mod header;
mod image;
mod libnbd;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tandem_admin::commands::{CheckpointExport, MOVE_LIMIT};
use tandem_admin::operations::Progress;
use tandem_admin::units::format_size;
use tandem_protocol::{Gap, JobName};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use self::chain::Verified;
use self::checkpoints::{Checkpoints, Exports, id_of};
use self::copy::{Base, Copied, Copy};
use self::digest::Coverage;
use self::folder::{Folder, Run};
use crate::global::Global;
use crate::operate::{block_on, draw};
use crate::tables::align;

/// Each takes 16 threads and 20 descriptors.
const DISKS_AT_ONCE: usize = 8;
const REPORT_EVERY: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_millis(500);
/// A run that has just been killed may still have the folder's lock.
const TURN_LIMIT: Duration = Duration::from_secs(5);
/// How long a run that has failed tries to release its checkpoints. The next run would do that too.
const CLEAN_UP_LIMIT: Duration = Duration::from_secs(10);
const ADVICE: &str = "The earlier backups are as they were, so run it again";

#[derive(clap::Args)]
pub struct Args {
    /// The disks, which must be attached to this host
    #[arg(required_unless_present_any = ["group", "verify"], value_parser = parse_name)]
    name: Vec<String>,
    /// All disks of this group, such as a libvirt guest's name
    #[arg(long, conflicts_with = "name")]
    group: Option<String>,
    /// The folder of the backups. Each run adds a folder to it
    #[arg(long, value_name = "DIR", required_unless_present = "verify")]
    to: Option<PathBuf>,
    /// Begin a new chain, which needs none of the earlier images
    #[arg(long)]
    full: bool,
    /// Make no backup, but read all of this image, and fail unless it restores what was copied. It needs no cluster
    #[arg(long, value_name = "IMAGE", conflicts_with_all = ["name", "group", "to", "full"])]
    verify: Option<PathBuf>,
    /// How much of a large disk's earlier data a run verifies, if that is over a quarter. Tests lower it
    #[arg(long, hide = true, default_value_t = 64 << 30)]
    verified_bytes: u64,
}

/// A name becomes part of a path before any host has seen it.
fn parse_name(text: &str) -> Result<String, &'static str> {
    let is_plain = text.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
    (is_plain && !text.is_empty()).then(|| text.into()).ok_or("no disk can have that name")
}

#[derive(Serialize)]
struct Report {
    disks: BTreeMap<String, Image>,
    /// The disks of the last run that this one lacks.
    left_out: BTreeSet<String>,
}

#[derive(Serialize)]
struct Image {
    image: PathBuf,
    copied_bytes: u64,
    full: bool,
    full_because: Option<String>,
    /// Of the earlier image that it rests on.
    #[serde(flatten)]
    base: Coverage,
}

impl Image {
    fn kind(&self) -> String {
        let Coverage { verified_bytes, unverified_bytes } = self.base;
        let (verified, unverified) = (format_size(verified_bytes), format_size(unverified_bytes));
        match &self.full_because {
            Some(why) => format!("full, because {why}"),
            None if unverified_bytes == 0 => "incremental; all earlier data verified".into(),
            None => {
                format!("incremental; {verified} of earlier data verified, and {unverified} not")
            }
        }
    }
}

pub fn run(global: &Global, args: Args) -> Result<()> {
    match (&args.verify, args.to.clone()) {
        (Some(image), _) => verify(global, image),
        (None, to) => back_up(global, args, to.expect("clap requires one of the two")),
    }
}

fn verify(global: &Global, image: &Path) -> Result<()> {
    // `qemu-img` would take a name with a colon for a protocol.
    let coverage = chain::check_all(&std::path::absolute(image)?)?;
    global.print(&coverage, |it| {
        format!("{} is intact, with {} of data.", image.display(), format_size(it.verified_bytes))
    })
}

fn back_up(global: &Global, args: Args, to: PathBuf) -> Result<()> {
    let progress = watch::Sender::default();
    let config = global.load_config()?;
    let checkpoints = Checkpoints::new(config.clone(), progress.clone())?;
    copy::check_tools()?;
    let folder =
        Folder::open(&to, &config).with_context(|| format!("cannot use {}", to.display()))?;
    let backup = Backup { args, to, checkpoints, folder, progress };
    let report = block_on(backup.run(global))??;
    global.print(&report, |report| {
        let images = align(report.disks.iter().map(|(name, it)| {
            [name.clone(), it.image.display().to_string(), format_size(it.copied_bytes), it.kind()]
        }));
        let left_out = report.left_out.iter();
        let left_out =
            left_out.map(|it| format!("\n{it} was in the last run, and is not in this one."));
        images.trim_end().to_owned() + &String::from_iter(left_out)
    })
}

struct Backup {
    args: Args,
    to: PathBuf,
    checkpoints: Checkpoints,
    folder: Folder,
    progress: watch::Sender<Progress>,
}

/// For each disk, what its new image can rest on, or else why it must be a full one.
type Bases = BTreeMap<String, Result<Verified, String>>;

impl Backup {
    async fn run(&self, global: &Global) -> Result<Report> {
        let mut own = None;
        let work = async {
            let unusable = || format!("cannot use {}", self.to.display());
            let mut disks = self.disks().await?;
            // The same job may run on every host, and only one has the guest.
            self.checkpoints.check_attached_here(&disks).await?;
            self.lock_folder().await.with_context(unusable)?;
            let last_disks = self.folder.last_disks(&disks).with_context(unusable)?;
            // First, since a dead run may have filled the folder.
            for run in self.folder.dead_runs().with_context(unusable)? {
                self.discard(&run, &disks).await?;
            }
            let last = self.folder.last_run().with_context(unusable)?;
            let mut bases = Bases::new();
            loop {
                bases = self.check_bases(last, bases, disks).await?;
                disks = BTreeSet::from_iter(bases.keys().cloned());
                let run = own.insert(self.folder.begin(&disks).with_context(unusable)?);
                // Even a first run names an earlier job, so that the disk keeps its map for the next.
                let since = last.unwrap_or(run.job);
                let exports = self.checkpoints.make(&disks, run.job, since).await?;
                // That can wait for hours, and the guest may have gained or lost a disk meanwhile.
                let now = self.disks().await?;
                if now == disks {
                    let images = self.back_up(run, since, bases, exports).await?;
                    return Ok(Report { disks: images, left_out: &last_disks - &disks });
                }
                self.discard(run, &now).await?;
                (own, disks) = (None, now);
            }
        };
        let limit = global.timeout.unwrap_or(MOVE_LIMIT);
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let result = tokio::select! {
            result = timeout(limit, work) => result.unwrap_or_else(|_| {
                let waiting = self.progress.borrow().waiting.clone();
                Err(tandem_admin::Error::TimedOut { after: limit, waiting, advice: ADVICE }.into())
            }),
            _ = interrupt.recv() => Err(anyhow!("it was interrupted. {ADVICE}")),
            _ = terminate.recv() => Err(anyhow!("it was told to stop. {ADVICE}")),
            never = draw(self.progress.subscribe()), if !global.json => match never {},
        };
        if let (Err(_), Some(run)) = (&result, &own) {
            let _ = timeout(CLEAN_UP_LIMIT, async { self.discard(run, &run.disks()?).await }).await;
        }
        result
    }

    async fn disks(&self) -> Result<BTreeSet<String>> {
        match &self.args.group {
            Some(group) => self.checkpoints.names_in_group(group).await,
            None => Ok(self.args.name.iter().cloned().collect()),
        }
    }

    async fn lock_folder(&self) -> Result<()> {
        let began = Instant::now();
        while !self.folder.try_lock()? {
            ensure!(began.elapsed() < TURN_LIMIT, "another run is using it: wait for that to end");
            sleep(RETRY_EVERY).await;
        }
        Ok(())
    }

    /// Fails unless the run has no checkpoint of the `needed` disks now. A disk that has left the guest may be
    /// stopped, and must not stop the guest's backups. Its checkpoint expires, and its next run releases that.
    async fn discard(&self, run: &Run, needed: &BTreeSet<String>) -> Result<()> {
        let disks = run.disks()?;
        self.checkpoints.clean_up(&(&disks & needed), run.job).await?;
        for other in &disks - needed {
            let _ =
                timeout(CLEAN_UP_LIMIT, self.checkpoints.clean_up(&[other].into(), run.job)).await;
        }
        Ok(run.discard()?)
    }

    /// This can take hours, so it comes before the checkpoint, and the guest may have other disks by its end.
    async fn check_bases(
        &self,
        last: Option<JobName>,
        mut bases: Bases,
        mut disks: BTreeSet<String>,
    ) -> Result<Bases> {
        while !bases.keys().eq(&disks) {
            note(&self.progress, "checking the earlier images", None);
            bases.retain(|name, _| disks.contains(name));
            let Args { full: wants_full, verified_bytes, .. } = self.args;
            let new = disks.into_iter().filter(|name| !bases.contains_key(name));
            let images =
                new.map(|name| (name.clone(), last.map(|it| self.folder.image(it, &name))));
            let check = move |image: Option<PathBuf>| {
                Ok(match image.filter(|it| it.exists()) {
                    _ if wants_full => Err("--full was given".into()),
                    None => {
                        Err("the last run in the folder, if any, has no image of this disk".into())
                    }
                    Some(image) => chain::check_base(&image, verified_bytes),
                })
            };
            bases.extend(for_each_disk(images.collect(), check).await?);
            disks = self.disks().await?;
        }
        Ok(bases)
    }

    async fn back_up(
        &self,
        run: &Run,
        since: JobName,
        bases: Bases,
        exports: Exports,
    ) -> Result<BTreeMap<String, Image>> {
        let uris = exports.iter().map(|(name, it)| (name.clone(), it.nbd.clone()));
        let sizes = for_each_disk(uris.collect(), |uri| copy::size_of(&uri)).await?;

        let (done_bytes, mut total_bytes) = (Arc::new(AtomicU64::new(0)), 0);
        let (mut copies, mut images) = (BTreeMap::new(), BTreeMap::new());
        for (name, verified) in bases {
            let (export, size_bytes) = (&exports[&name], sizes[&name]);
            let coverage = verified.as_ref().map(|it| it.coverage).unwrap_or_default();
            let base =
                verified.and_then(|it| base(it, Folder::relative_image(since, &name), export));
            total_bytes +=
                export.changed.as_ref().filter(|_| base.is_ok()).map_or(size_bytes, |it| it.bytes);
            let (image, full_because) =
                (self.folder.image(run.job, &name), base.as_ref().err().cloned());
            let (full, coverage) =
                (base.is_err(), base.as_ref().map_or(Coverage::default(), |_| coverage));
            images.insert(
                name.clone(),
                Image { image, copied_bytes: 0, full, full_because, base: coverage },
            );
            let copy = Copy {
                uri: export.nbd.clone(),
                checkpoint: id_of(export)?.into(),
                size_bytes,
                image: run.image(&name),
                base: base.ok(),
                done_bytes: done_bytes.clone(),
            };
            copies.insert(name, copy);
        }
        let copied = tokio::select! {
            copied = for_each_disk(copies, Copy::run) => copied?,
            never = self.checkpoints.keep(&exports, run.job) => match never {},
            never = self.report(&done_bytes, total_bytes) => match never {},
        };
        self.checkpoints.release_held(&exports, run.job).await?;
        images.iter_mut().for_each(|(name, it)| it.copied_bytes = copied[name].read_bytes);
        note(&self.progress, "finishing the images", None);
        for_each_disk(copied, Copied::finish).await?;
        self.folder.finish(run)?;
        Ok(images)
    }

    async fn report(&self, done_bytes: &AtomicU64, total_bytes: u64) -> Infallible {
        loop {
            let left = total_bytes.saturating_sub(done_bytes.load(Relaxed));
            note(&self.progress, "copying", Some(left));
            sleep(REPORT_EVERY).await;
        }
    }
}

/// Fails, with the reason for a full backup, unless `export` marks all that differs from the image at `path`.
fn base(image: Verified, path: PathBuf, export: &CheckpointExport) -> Result<Base, String> {
    let changed = export.changed.as_ref().ok_or_else(|| Gap::OlderRelease.to_string())?;
    changed.everything_because.clone().map_or(Ok(()), Err)?;
    // A host finds the earlier checkpoint by its job's name, which a later checkpoint can have too.
    if changed.since_checkpoints.as_ref().is_some_and(|it| !it.contains(&image.checkpoint)) {
        return Err("the disk does not remember the checkpoint of the last image".into());
    }
    Ok(Base { path, context: changed.context.clone(), digest: image.digest })
}

/// Does work that blocks, for a few disks at a time.
async fn for_each_disk<I: Send + 'static, O: Send + 'static>(
    inputs: BTreeMap<String, I>,
    work: impl Fn(I) -> Result<O> + Clone + Send + 'static,
) -> Result<BTreeMap<String, O>> {
    let start = async |(name, input): (String, I)| {
        let work = work.clone();
        let output = spawn_blocking(move || work(input)).await?.context(name.clone())?;
        Ok((name, output))
    };
    stream::iter(inputs).map(start).buffer_unordered(DISKS_AT_ONCE).try_collect().await
}

fn note(progress: &watch::Sender<Progress>, waiting: &str, remaining_bytes: Option<u64>) {
    let waiting = waiting.into();
    progress.send_replace(Progress { waiting, remaining_bytes, remaining_seconds: None });
}
