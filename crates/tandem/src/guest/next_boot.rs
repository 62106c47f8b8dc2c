//! Keeping an adopted guest from booting without the image that has its newest writes.
//!
//! libvirt carries a snapshot, a commit or a copy over to the saved definition only if that has the same source as
//! the running one. So an adoption puts it on vhost-user only while the guest is off. The two can still differ, as
//! after an adoption by release 0.6.0, or when memory that was saved on NBD is restored.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::definition::{Definition, Source};
use super::switch::sync;
use crate::libvirt::note::DEFINITIONS;

/// For the hook, as a run ends. `xml` is that run's definition.
pub fn follow_stop(xml: &str) -> Result<()> {
    let last = Definition::parse(xml.to_owned())?;
    // libvirt holds the guest's lock, so it cannot be asked, and is not changing that file.
    let saved = match fs::read_to_string(format!("{DEFINITIONS}/{}.xml", last.name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => Definition::parse(read.context("cannot read the guest's saved definition")?)?,
    };
    saved.records.iter().try_for_each(|it| note_last_place(&last, &saved, &it.target))
}

/// Keeps a disk's element if the run has ended on an image that the saved definition cannot know of.
fn note_last_place(last: &Definition, saved: &Definition, target: &str) -> Result<()> {
    let (Ok(disk), file) = (last.disk(target), last_place(saved, target)) else { return Ok(()) };
    let same_disk = vhost_socket(saved, target).map(|it| Source::Nbd(it.with_extension("nbd")));
    match disk.source {
        // This may be the start that the file has refused.
        Source::VhostUser(_) => Ok(()),
        _ if same_disk.is_some_and(|it| it != disk.source) => {
            File::create(&file)?.write_all(last.xml[disk.place.clone()].as_bytes())?;
            [&file, Path::new(DEFINITIONS)].into_iter().try_for_each(sync)
        }
        _ if file.try_exists()? => Ok(fs::remove_file(file)?),
        _ => Ok(()),
    }
}

/// Fails if a start with this definition would lack the disk's newest writes.
pub fn check_last_place(definition: &Definition, target: &str) -> Result<()> {
    let (name, file) = (&definition.name, last_place(definition, target));
    ensure!(
        !(vhost_socket(definition, target).is_some() && file.try_exists()?),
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
fn last_place(definition: &Definition, target: &str) -> PathBuf {
    format!("{DEFINITIONS}/{}.{target}.last-disk", definition.uuid).into()
}
