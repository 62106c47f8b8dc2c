//! `tandem backup`: a chain of qcow2 images for a disk, or for a guest's disks together.

mod chain;
mod copy;
mod folder;
mod libnbd;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::try_join_all;
use serde::Serialize;
use tandem_admin::api::BackupClient;
use tandem_admin::commands::{CheckpointExport, MOVE_LIMIT};
use tandem_admin::operations::Progress;
use tandem_admin::units::format_size;
use tandem_protocol::JobName;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::copy::{Base, Copy};
use self::folder::{Folder, Run};
use crate::global::Global;
use crate::operate::{block_on, draw};
use crate::tables::align;

/// A run that is killed keeps its disks from being destaged for this long at most.
const KEEP_FOR: Duration = Duration::from_secs(15 * 60);
const RENEW_EVERY: Duration = Duration::from_secs(2 * 60);
const REPORT_EVERY: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_millis(500);
/// A run that has just been killed may still have the folder's lock.
const TURN_LIMIT: Duration = Duration::from_secs(5);
/// How long a run that has failed tries to release its checkpoints. The next run would do that too.
const CLEAN_UP_LIMIT: Duration = Duration::from_secs(10);
/// The codes of failures that end once etcd or a host is back.
const OUTAGES: [&str; 6] =
    ["silent", "unavailable", "etcd-unavailable", "timed-out", "not-owner", "no-such-operation"];
const ADVICE: &str = "The earlier backups are as they were, so run it again";

#[derive(clap::Args)]
pub struct Args {
    /// The disks, which must be attached to this host
    #[arg(required_unless_present = "group", value_parser = parse_name)]
    name: Vec<String>,
    /// All disks of this group, such as a libvirt guest's name
    #[arg(long, conflicts_with = "name")]
    group: Option<String>,
    /// The folder of the backups. Each run adds a folder to it
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// Begin a new chain, which needs none of the earlier images
    #[arg(long)]
    full: bool,
}

/// A name becomes part of a path before any host has seen it.
fn parse_name(text: &str) -> Result<String, &'static str> {
    let is_plain = text.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
    (is_plain && !text.is_empty()).then(|| text.into()).ok_or("no disk can have that name")
}

#[derive(Serialize)]
struct Report {
    disks: BTreeMap<String, Image>,
}

#[derive(Serialize)]
struct Image {
    image: PathBuf,
    copied_bytes: u64,
    full: bool,
    full_because: Option<String>,
}

pub fn run(global: &Global, args: Args) -> Result<()> {
    let client = BackupClient::new(global.load_config()?)?;
    copy::check_tools()?;
    let folder =
        Folder::open(&args.to).with_context(|| format!("cannot use {}", args.to.display()))?;
    let backup = Backup { client, folder, progress: watch::Sender::default() };
    let report = block_on(backup.run(global, args))??;
    global.print(&report, |report| {
        align(report.disks.iter().map(|(name, it)| {
            let kind = it
                .full_because
                .as_ref()
                .map_or("incremental".into(), |why| format!("full, because {why}"));
            [name.clone(), it.image.display().to_string(), format_size(it.copied_bytes), kind]
        }))
    })
}

struct Backup {
    client: BackupClient,
    folder: Folder,
    progress: watch::Sender<Progress>,
}

impl Backup {
    async fn run(&self, global: &Global, args: Args) -> Result<Report> {
        let mut own = None;
        let work = async {
            let disks = match &args.group {
                Some(group) => self.client.names_in_group(group).await?,
                None => BTreeSet::from_iter(args.name),
            };
            let unusable = || format!("cannot use {}", args.to.display());
            self.lock_folder().await.with_context(unusable)?;
            let (run, dead) = self.folder.begin(&disks).with_context(unusable)?;
            let run = own.insert(run);
            for run in &dead {
                self.discard(run).await?;
            }
            self.back_up(run, &disks, args.full).await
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
            let _ = timeout(CLEAN_UP_LIMIT, self.discard(run)).await;
        }
        result
    }

    fn note(&self, waiting: &str, remaining_bytes: Option<u64>) {
        self.progress.send_replace(Progress {
            waiting: waiting.into(),
            remaining_bytes,
            remaining_seconds: None,
        });
    }

    async fn lock_folder(&self) -> Result<()> {
        let began = Instant::now();
        while !self.folder.try_lock()? {
            ensure!(began.elapsed() < TURN_LIMIT, "another run is using it: wait for that to end");
            sleep(RETRY_EVERY).await;
        }
        Ok(())
    }

    async fn discard(&self, run: &Run) -> Result<()> {
        self.note("releasing the checkpoints of a run that did not finish", None);
        self.client.release(&run.disks()?, run.job).await?;
        Ok(run.discard()?)
    }

    async fn back_up(
        &self,
        run: &Run,
        disks: &BTreeSet<String>,
        wants_full: bool,
    ) -> Result<Report> {
        self.note("making a checkpoint", None);
        let last = self.folder.last_run()?;
        // Even a first run names an earlier job, so that the disk keeps its map for the next.
        let since = last.unwrap_or(run.job);
        let exports = self.client.checkpoint(disks, run.job, Some(since), KEEP_FOR).await?;

        let (done_bytes, mut total_bytes) = (Arc::new(AtomicU64::new(0)), 0);
        let mut copies = Vec::new();
        for (name, export) in exports {
            let base = if wants_full {
                Err("--full was given".into())
            } else {
                self.base(last, &name, &export)
            };
            let size_bytes = copy::size_of(&export.nbd).context(name.clone())?;
            total_bytes +=
                export.changed.as_ref().filter(|_| base.is_ok()).map_or(size_bytes, |it| it.bytes);
            let (full_because, image) =
                (base.as_ref().err().cloned(), self.folder.image(run.job, &name));
            let copy = Copy {
                uri: export.nbd,
                size_bytes,
                image: run.image(&name),
                base: base.ok(),
                done_bytes: done_bytes.clone(),
            };
            copies.push(async move {
                let copied = tokio::task::spawn_blocking(move || copy.run()).await?;
                let copied_bytes = copied.context(name.clone())?;
                anyhow::Ok((
                    name,
                    Image { image, copied_bytes, full: full_because.is_some(), full_because },
                ))
            });
        }
        let images = tokio::select! {
            images = try_join_all(copies) => images?,
            never = self.renew(disks, run.job) => match never {},
            never = self.report(&done_bytes, total_bytes) => match never {},
        };
        self.release_after_copy(disks, run.job).await?;
        self.folder.finish(run)?;
        Ok(Report { disks: images.into_iter().collect() })
    }

    /// Outwaits an outage, since a failure here would cost the whole copy.
    async fn release_after_copy(&self, disks: &BTreeSet<String>, job: JobName) -> Result<()> {
        self.note("releasing the checkpoint", None);
        loop {
            match self.client.release(disks, job).await {
                Err(error) if OUTAGES.contains(&error.code()) => {
                    self.note(&format!("releasing the checkpoint ({error})"), None);
                    sleep(RETRY_EVERY).await;
                }
                result => return Ok(result?),
            }
        }
    }

    /// What a disk's new image can rest on, or else why it must be a full one.
    fn base(
        &self,
        last: Option<JobName>,
        disk: &str,
        export: &CheckpointExport,
    ) -> Result<Base, String> {
        let job = last.filter(|job| self.folder.image(*job, disk).exists());
        let job = job.ok_or("the last run in the folder, if any, has no image of this disk")?;
        let changed = export
            .changed
            .as_ref()
            .ok_or_else(|| tandem_protocol::Gap::OlderRelease.to_string())?;
        changed.everything_because.clone().map_or(Ok(()), Err)?;
        chain::check_base(&self.folder.image(job, disk))?;
        Ok(Base { path: Folder::relative_image(job, disk), context: changed.context.clone() })
    }

    /// A checkpoint that cannot be kept fails the copy, so no error here matters.
    async fn renew(&self, disks: &BTreeSet<String>, job: JobName) -> Infallible {
        loop {
            sleep(RENEW_EVERY).await;
            let _ = timeout(RENEW_EVERY, self.client.checkpoint(disks, job, None, KEEP_FOR)).await;
        }
    }

    async fn report(&self, done_bytes: &AtomicU64, total_bytes: u64) -> Infallible {
        loop {
            self.note("copying", Some(total_bytes.saturating_sub(done_bytes.load(Relaxed))));
            sleep(REPORT_EVERY).await;
        }
    }
}
