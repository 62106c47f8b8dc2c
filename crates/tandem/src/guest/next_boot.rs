//! Moving an adopted disk from NBD to vhost-user between two runs of its guest.
//!
//! libvirt carries a snapshot, a commit or a copy over to the saved definition only if that has the same source as
//! the running one. So the saved definition stays on NBD until the guest is off. An adoption leaves a plan in it,
//! which the hook carries out when the guest stops. A start that comes first leaves the plan for the next stop.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::definition::{Definition, Source};
use super::switch::{Guest, sync};
use super::{rewrite, virsh};
use crate::libvirt::domain::Domain;
use crate::libvirt::note::DEFINITIONS;
use crate::libvirt::snapshots;

/// The element of a saved definition's metadata that has its plans, as JSON.
pub const ELEMENT: (&str, &str) = ("urn:tandem:libvirt:next-boot:1", "next-boot");
/// How long the hook waits for virsh to connect, so that the change is ahead of a start that follows at once.
const HEAD_START: Duration = Duration::from_secs(2);
/// Its arguments are a folder with the disks' elements, virsh's commands, and the guest's UUID and `ELEMENT`.
const CARRY_OUT: &str = r#"virsh --quiet --connect qemu:///system "$1" &&
    virsh --quiet --connect qemu:///system metadata --domain "$2" --uri "$3" --config --remove
rm -r "$0""#;

/// One disk's move. It is made only if the disk still has this source and serial number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub target: String,
    pub nbd_socket: PathBuf,
    pub vhost_user: PathBuf,
    pub serial: Option<String>,
}

/// Replaces or removes the plan for one disk.
pub fn set(guest: &Guest, target: &str, plan: Option<Plan>) -> Result<()> {
    let mut plans = guest.saved()?.plans;
    if plans.iter().find(|it| it.target == target) == plan.as_ref() {
        return Ok(());
    }
    plans.retain(|it| it.target != target);
    plans.extend(plan);
    let json = Some(serde_json::to_string(&plans)?).filter(|_| !plans.is_empty());
    guest.virsh.set_metadata("--config", ELEMENT, json.as_deref())
}

/// For the hook, as a run ends. `xml` is that run's definition, and `is_off` says that its memory is gone.
pub fn follow_stop(xml: &str, is_off: bool) -> Result<()> {
    let last = Definition::parse(xml.to_owned())?;
    // libvirt holds the guest's lock, so it cannot be asked, and is not changing that file.
    let saved = match fs::read_to_string(format!("{DEFINITIONS}/{}.xml", last.name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => Definition::parse(read.context("cannot read the guest's saved definition")?)?,
    };
    for record in &saved.records {
        note_last_place(&last, &saved, &record.target)?;
    }
    // A snapshot has definitions of its own, and going back to one also ends a run.
    if !is_off || saved.plans.is_empty() || snapshots::may_have_any(&saved.name) {
        return Ok(());
    }
    carry_out(
        &saved,
        &Vec::from_iter(saved.plans.iter().filter_map(|it| it.element(&last, &saved))),
    )
}

impl Plan {
    /// The disk's new element, unless something has been changed since the plan was made.
    fn element(&self, last: &Definition, saved: &Definition) -> Option<String> {
        let planned = Source::Nbd(self.nbd_socket.clone());
        let is_as_planned =
            |it: &Definition| it.disk(&self.target).is_ok_and(|it| it.source == planned);
        let (element, serial) =
            rewrite::vhost_user_disk(saved, &self.target, &self.vhost_user).ok()?;
        let shares_memory = Domain::parse(&saved.xml).ok()?.shares_memory;
        (is_as_planned(last) && is_as_planned(saved) && shares_memory && serial == self.serial)
            .then_some(element)
    }
}

/// Leaves a process that changes the disks once libvirt has let go of the guest. With `--current`, libvirt changes
/// the saved definition of a guest that is off. For one that runs it tries the running disk, and refuses.
fn carry_out(saved: &Definition, elements: &[String]) -> Result<()> {
    let (uuid, lock) = (&saved.uuid, virsh::open_lock(&saved.uuid)?);
    if elements.is_empty() || lock.try_lock().is_err() {
        return Ok(());
    }
    let (folder, mut commands) = (tempfile::tempdir_in("/run")?.keep(), String::from("uri"));
    for (number, element) in elements.iter().enumerate() {
        let file = folder.join(number.to_string());
        fs::write(&file, element)?;
        commands += &format!("; update-device --domain {uuid} --file {} --current", file.display());
    }
    let mut shell = Command::new("sh");
    shell.args(["-c", CARRY_OUT]).arg(&folder).args([&commands, uuid, ELEMENT.0]);
    // libvirt waits for the end of a hook's output.
    shell.stdin(lock).stdout(Stdio::piped()).stderr(Stdio::null()).process_group(0);
    let mut said = shell.spawn().context("cannot start `sh`")?.stdout.expect("it is piped");
    let (connected, has_connected) = mpsc::channel();
    std::thread::spawn(move || connected.send(said.read(&mut [0]).is_ok()));
    has_connected.recv_timeout(HEAD_START).ok();
    Ok(())
}

/// Keeps a disk's element if the run has ended on an image that the saved definition cannot know of. That
/// definition was put on vhost-user while the guest ran, by hand or by release 0.6.0.
fn note_last_place(last: &Definition, saved: &Definition, target: &str) -> Result<()> {
    let (Ok(disk), file) = (last.disk(target), last_place(saved, target)) else { return Ok(()) };
    match disk.source {
        // This may be the start that the file has refused.
        Source::VhostUser(_) => Ok(()),
        _ if is_on_vhost_user(saved, target) && !matches!(disk.source, Source::Nbd(_)) => {
            File::create(&file)?.write_all(last.xml[disk.place.clone()].as_bytes())?;
            [&file, Path::new(DEFINITIONS)].into_iter().try_for_each(sync)
        }
        _ if file.try_exists()? => Ok(fs::remove_file(file)?),
        _ => Ok(()),
    }
}

/// Refuses to start a guest without the image that has its newest writes.
pub fn check_last_places(definition: &Definition) -> Result<()> {
    for target in definition.records.iter().map(|it| &it.target) {
        let (name, file) = (&definition.name, last_place(definition, target));
        ensure!(
            !(is_on_vhost_user(definition, target) && file.try_exists()?),
            "{name} last wrote {target} to a snapshot or a copy that its saved definition lacks: run \
             `virsh update-device {name} {} --config`, or delete that file to give those writes up",
            file.display()
        );
    }
    Ok(())
}

fn is_on_vhost_user(definition: &Definition, target: &str) -> bool {
    definition.disk(target).is_ok_and(|it| matches!(it.source, Source::VhostUser(_)))
}

/// libvirt reads only the files there that end in `.xml`.
fn last_place(definition: &Definition, target: &str) -> PathBuf {
    format!("{DEFINITIONS}/{}.{target}.last-disk", definition.name).into()
}
