//! Moving an adopted disk from NBD to vhost-user between two runs of its guest.
//!
//! An adoption leaves a plan in the saved definition, and the hook starts a process for it when the guest stops.
//! A start that comes first leaves the plan for the next stop.
//!
//! libvirt has no conditional update, so that process can undo a change that another program makes at the same
//! moment. It therefore [bars](super::next_boot) the guest's start until the definition's [`History`] shows that
//! it has not.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::definition::{Definition, Source};
use super::history::History;
use super::next_boot::Bar;
use super::switch::Guest;
use super::{rewrite, virsh};
use crate::libvirt::domain::Domain;
use crate::libvirt::snapshots;

/// The element of a saved definition's metadata that has its plans, as JSON.
pub const ELEMENT: (&str, &str) = ("urn:tandem:libvirt:next-boot:1", "next-boot");
/// How long the hook waits for virsh to connect, so that the change is ahead of a start that follows at once.
const HEAD_START: Duration = Duration::from_secs(2);

/// One disk's move. It is made only if the disk still has this source and serial number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub target: String,
    pub nbd_socket: PathBuf,
    pub vhost_user: PathBuf,
    pub serial: Option<String>,
}

impl Plan {
    fn is_on_nbd(&self, definition: &Definition) -> bool {
        let planned = Source::Nbd(self.nbd_socket.clone());
        definition.disk(&self.target).is_ok_and(|it| it.source == planned)
    }

    /// The disk's new element, unless something has been changed since the plan was made.
    fn element(&self, saved: &Definition) -> Option<String> {
        let (element, serial) =
            rewrite::vhost_user_disk(saved, &self.target, &self.vhost_user).ok()?;
        let shares_memory = Domain::parse(&saved.xml).ok()?.shares_memory;
        (self.is_on_nbd(saved) && shares_memory && serial == self.serial).then_some(element)
    }

    /// The disk's element in a version that the move has replaced, unless that is the one which it meant to replace.
    fn undone<'a>(&self, first: &'a Definition, later: &'a [Definition]) -> Option<&'a str> {
        let element = |it: &'a Definition| Some(&it.xml[it.disk(&self.target).ok()?.place.clone()]);
        let moved = Source::VhostUser(self.vhost_user.clone());
        let is_moved = |it: &Definition| it.disk(&self.target).is_ok_and(|it| it.source == moved);
        let replaced = later.windows(2).rfind(|it| !is_moved(&it[0]) && is_moved(&it[1]))?;
        element(&replaced[0]).filter(|it| Some(*it) != element(first))
    }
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

/// For the hook, once the memory of the run with the definition `last` is gone.
pub fn start(last: &Definition, saved: &Definition) -> Result<()> {
    let is_due = |it: &&Plan| it.is_on_nbd(last) && it.element(saved).is_some();
    let targets = Vec::from_iter(saved.plans.iter().filter(is_due).map(|it| &it.target));
    // A snapshot has definitions of its own, and going back to one also ends a run.
    if targets.is_empty() || snapshots::may_have_any(&saved.name) {
        return Ok(());
    }
    let lock = virsh::open_lock(&saved.uuid)?;
    if lock.try_lock().is_err() {
        return Ok(());
    }
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tandem").args(["guest", "next-boot", "--", &saved.name]).args(&targets);
    // libvirt waits for the end of a hook's output.
    command.stdin(lock).stdout(Stdio::piped()).stderr(Stdio::null()).process_group(0);
    let child = command.spawn().context("cannot start a process")?;
    let (mut said, count) = (child.stdout.expect("it is piped"), targets.len());
    let (connected, has_connected) = mpsc::channel();
    // Each disk's virsh says this once it has connected.
    let mut lines = vec![0; count * (virsh::URI.len() + 1)];
    thread::spawn(move || connected.send(said.read_exact(&mut lines).is_ok()));
    has_connected.recv_timeout(HEAD_START).ok();
    Ok(())
}

/// `tandem guest next-boot`, whose standard input has the guest's lock. The disks do not wait for each other,
/// because a start may come between two of them, and then waits for the first one's [`Bar`].
pub fn carry_out(guest: &str, targets: &[String]) -> Result<()> {
    let outcomes = thread::scope(|scope| {
        let threads = Vec::from_iter(targets.iter().map(|it| scope.spawn(|| move_disk(guest, it))));
        Vec::from_iter(threads.into_iter().map(|it| it.join().expect("a panic ends the process")))
    });
    outcomes.into_iter().collect::<Result<()>>()?;
    virsh::remove_metadata(guest, ELEMENT.0)
}

fn move_disk(guest: &str, target: &str) -> Result<()> {
    let history = History::begin(guest)?;
    let first = &history.first;
    let plan = first.plans.iter().find(|it| it.target == target);
    let (plan, element) =
        plan.and_then(|it| Some((it, it.element(first)?))).context("the plan is out of date")?;
    let bar = Bar::raise(first, target)?;
    let outcome = virsh::update_if_off(&first.uuid, &element);
    let later = history.later()?;
    // A watch that has missed the move has proved nothing, so the bar stays.
    ensure!(outcome.is_err() || !later.is_empty(), "no change of the definition was seen");
    bar.settle(plan.undone(first, &later))?;
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    const NBD: &str = "<disk type='network'><driver type='raw'/><source protocol='nbd'><host transport='unix' socket='/d.nbd'/></source><target dev='vda'/></disk>";
    const MOVED: &str = "<disk type='vhostuser'><driver type='raw'/><source type='unix' path='/d.vhost'/><target dev='vda'/></disk>";
    const OTHER: &str = "<disk type='file'><source file='/restored'/><target dev='vda'/></disk>";

    #[test]
    fn only_another_programs_change_of_the_disk_just_before_the_move_counts_as_undone() {
        let with = |disk: &&str| {
            Definition::parse(format!("<domain><devices>{disk}</devices></domain>")).unwrap()
        };
        let (nbd_socket, vhost_user) = ("/d.nbd".into(), "/d.vhost".into());
        let plan = Plan { target: "vda".into(), nbd_socket, vhost_user, serial: None };
        for (later, undone) in [
            (&[][..], None),
            (&[MOVED], None),
            (&[NBD, MOVED, MOVED], None),
            (&[MOVED, OTHER], None),
            (&[OTHER], None),
            (&[OTHER, MOVED], Some(OTHER)),
            (&[NBD, OTHER, MOVED, MOVED], Some(OTHER)),
        ] {
            let versions = Vec::from_iter(later.iter().map(with));
            assert_eq!(plan.undone(&with(&NBD), &versions), undone, "{later:?}");
        }
    }
}
