//! Keeping an adopted guest from booting without the image that has its newest writes.
//!
//! libvirt carries a snapshot, a commit or a copy over to the saved definition only if that has the same source as
//! the running one. So it is [put on vhost-user](plan) only while the guest is off. The two can still differ, as
//! after an adoption by release 0.6.0, or when memory that was saved on NBD is restored.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::definition::{Definition, Source};
use super::plan;
use super::switch::sync;
use crate::libvirt::note::DEFINITIONS;

const LAST_DISK: &str = "last-disk";
const UNDONE_DISK: &str = "undone-disk";
/// How long a start waits for a [`Bar`] to be settled.
const PATIENCE: Duration = Duration::from_secs(10);

/// For the hook, as a run ends. `xml` is that run's definition, and `is_off` says that its memory is gone.
pub fn follow_stop(xml: &str, is_off: bool) -> Result<()> {
    let last = Definition::parse(xml.to_owned())?;
    let Some(saved) = Definition::saved_as(&last.name)? else { return Ok(()) };
    saved.records.iter().try_for_each(|it| note_last_place(&last, &saved, &it.target))?;
    if is_off { plan::start(&last, &saved) } else { Ok(()) }
}

/// Keeps a guest from starting on vhost-user while a [move](plan) may have undone a change of that disk. It is a file
/// with the element to go back to, which is locked while the outcome is open, and stays if its maker dies.
pub struct Bar {
    path: PathBuf,
    _lock: File,
}

impl Bar {
    pub fn raise(saved: &Definition, target: &str) -> Result<Self> {
        let path = note(saved, target, UNDONE_DISK);
        let lock = File::create(&path)?;
        lock.lock()?;
        keep(&path, &saved.xml[saved.disk(target)?.place.clone()])?;
        Ok(Self { path, _lock: lock })
    }

    pub fn settle(self, undone: Option<&str>) -> Result<()> {
        undone.map_or_else(|| remove(&self.path), |element| keep(&self.path, element))
    }

    /// Removes one that has been settled, for a guest that has since run on another definition.
    fn lift(path: &Path) -> Result<()> {
        if File::open(path).is_ok_and(|it| it.try_lock().is_ok()) { remove(path) } else { Ok(()) }
    }

    /// Whether a bar is there once its maker is done with it.
    fn stays(path: &Path) -> Result<bool> {
        let start = Instant::now();
        if let Ok(file) = File::open(path) {
            while file.try_lock_shared().is_err() && start.elapsed() < PATIENCE {
                std::thread::sleep(Duration::from_millis(2));
            }
        }
        Ok(path.try_exists()?)
    }
}

fn keep(file: &Path, element: &str) -> Result<()> {
    fs::write(file, element)?;
    [file, Path::new(DEFINITIONS)].into_iter().try_for_each(sync)
}

fn remove(file: &Path) -> Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(Into::into).and_then(|()| sync(Path::new(DEFINITIONS))),
    }
}

/// Keeps a disk's element if the run has ended on an image that the saved definition cannot know of.
fn note_last_place(last: &Definition, saved: &Definition, target: &str) -> Result<()> {
    let (Ok(disk), file) = (last.disk(target), note(saved, target, LAST_DISK)) else {
        return Ok(());
    };
    let same_disk = vhost_socket(saved, target).map(|it| Source::Nbd(it.with_extension("nbd")));
    match disk.source {
        // This may be the start that the file has refused.
        Source::VhostUser(_) => Ok(()),
        _ if same_disk.as_ref().is_some_and(|it| *it != disk.source) => {
            keep(&file, &last.xml[disk.place.clone()])
        }
        _ if same_disk.is_some() => remove(&file),
        _ => remove(&file).and_then(|()| Bar::lift(&note(saved, target, UNDONE_DISK))),
    }
}

/// Fails if a start with this definition would lack the disk's newest writes, or a change that was made to it.
pub fn check_last_place(definition: &Definition, target: &str) -> Result<()> {
    if vhost_socket(definition, target).is_none() {
        return Ok(());
    }
    let (name, file) = (&definition.name, note(definition, target, UNDONE_DISK));
    ensure!(
        !Bar::stays(&file)?,
        "Tandem put {target} of {name} on vhost-user, and may have undone a change of that disk that was made \
         just then: run `virsh update-device {name} {} --config`, or delete that file to stay on vhost-user",
        file.display()
    );
    let file = note(definition, target, LAST_DISK);
    ensure!(
        !file.try_exists()?,
        "{name} last wrote {target} to a snapshot or a copy that its saved definition lacks: run \
         `virsh update-device {name} {} --config`, or delete that file to give those writes up",
        file.display()
    );
    Ok(())
}

fn vhost_socket<'a>(definition: &'a Definition, target: &str) -> Option<&'a Path> {
    let Source::VhostUser(socket) = &definition.disk(target).ok()?.source else { return None };
    Some(socket)
}

/// libvirt reads only the files there that end in `.xml`. The UUID outlasts `virsh domrename`.
fn note(definition: &Definition, target: &str, kind: &str) -> PathBuf {
    format!("{DEFINITIONS}/{}.{target}.{kind}", definition.uuid).into()
}
