//! Calling libvirt about one guest.

use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::rewrite::escape;
use super::switch::POLL;
use crate::doctor::{LIBVIRT_WITH_NBD_RECONNECT, version_in};

pub const URI: &str = "qemu:///system";

pub struct Virsh {
    uuid: String,
    /// Keeps a second command out. Each call inherits it, because a call can outlive a command that is killed.
    lock: File,
}

impl Virsh {
    pub fn lock(domain: &str, patience: Duration) -> Result<Self> {
        let info = run(&["dominfo", "--domain", domain], Stdio::null())?;
        let uuid = field(&info, "UUID")?.to_owned();
        let (lock, start) = (open_lock(&uuid)?, Instant::now());
        while lock.try_lock().is_err() {
            ensure!(
                start.elapsed() < patience,
                "another `tandem guest` is at work on {domain}: wait for it"
            );
            std::thread::sleep(POLL);
        }
        Ok(Self { uuid, lock })
    }

    pub fn call(&self, verb: &str, args: &[&str]) -> Result<String> {
        run(&[&[verb, "--domain", &self.uuid], args].concat(), self.lock.try_clone()?.into())
    }

    /// The last of `args` is the option that takes a file with `xml`.
    pub fn call_with(&self, verb: &str, args: &[&str], xml: &str) -> Result<()> {
        in_file(xml, |path| self.call(verb, &[args, &[path]].concat()))
    }

    pub fn define(&self, xml: &str) -> Result<()> {
        in_file(xml, |path| run(&["define", "--file", path], self.lock.try_clone()?.into()))
    }

    /// Sets or removes an element of the metadata. `scope` is `--live` or `--config`.
    pub fn set_metadata(
        &self,
        scope: &str,
        (namespace, name): (&str, &str),
        text: Option<&str>,
    ) -> Result<()> {
        let element = text.map(|text| format!("<{name}>{}</{name}>", escape(text)));
        let change = match &element {
            Some(element) => &["--key", "tandem", "--set", element][..],
            None => &["--remove"],
        };
        self.call("metadata", &[&["--uri", namespace, scope], change].concat()).map(drop)
    }

    /// The size of a disk, as the running guest sees it.
    pub fn size_bytes(&self, target: &str) -> Result<u64> {
        Ok(field(&self.call("domblkinfo", &["--device", target])?, "Capacity")?.parse()?)
    }

    pub fn is_paused(&self) -> Result<bool> {
        Ok(self.call("domstate", &[])?.trim() == "paused")
    }

    /// QEMU starts no block job for a guest that has not run since it was restored. This lets such a guest run for
    /// a moment.
    pub fn wake_if_restored(&self) -> Result<()> {
        if self.call("domstate", &["--reason"])?.trim() == "paused (migrating)" {
            self.call("resume", &[])?;
            self.call("suspend", &[])?;
        }
        Ok(())
    }

    pub fn check_persistent(&self, domain: &str) -> Result<()> {
        ensure!(
            field(&self.call("dominfo", &[])?, "Persistent")? == "yes",
            "{domain} has no saved definition, so whatever starts it next would name its old disks: \
             run `virsh define` first"
        );
        Ok(())
    }

    /// Each of these has a definition of its own, which would go on naming the disks' old places.
    pub fn check_no_saved_state(&self) -> Result<()> {
        ensure!(
            field(&self.call("dominfo", &[])?, "Managed save")? == "no",
            "the guest's memory is saved, along with its disks' present places: start it first"
        );
        for kind in ["snapshot", "checkpoint"] {
            ensure!(
                self.call(&format!("{kind}-list"), &["--name"])?.trim().is_empty(),
                "libvirt has a {kind} of the guest, which names its disks' present places: \
                 run `virsh {kind}-delete`"
            );
        }
        Ok(())
    }
}

/// The file whose lock is held by whatever changes the guest's disks.
pub fn open_lock(uuid: &str) -> Result<File> {
    let path = format!("/run/tandem-guest-{uuid}.lock");
    File::create(&path).with_context(|| format!("cannot make {path}: run this as root"))
}

/// Replaces a disk of a guest that is off. For one that runs, libvirt tries the running disk, and refuses.
/// virsh prints [`URI`] once it has connected.
pub fn update_if_off(uuid: &str, element: &str) -> Result<()> {
    in_file(element, |path| {
        let commands = format!("uri; update-device --domain {uuid} --file {path} --current");
        let status =
            Command::new("virsh").args(["--quiet", "--connect", URI, &commands]).status()?;
        ensure!(status.success(), "`virsh update-device` failed");
        Ok(String::new())
    })
}

pub fn remove_metadata(guest: &str, namespace: &str) -> Result<()> {
    let args = ["metadata", "--domain", guest, "--uri", namespace, "--config", "--remove"];
    run(&args, Stdio::inherit()).map(drop)
}

pub fn check_nbd_reconnects() -> Result<()> {
    let printed = run(&["--version"], Stdio::null())?;
    let version = printed.trim();
    ensure!(
        version_in(version) >= Some(LIBVIRT_WITH_NBD_RECONNECT),
        "libvirt {version} cannot make an NBD disk reconnect, so a restart of the daemon would give \
         the guest I/O errors: install libvirt 9.2 or later"
    );
    Ok(())
}

fn in_file(xml: &str, call: impl FnOnce(&str) -> Result<String>) -> Result<()> {
    let mut file = tempfile::NamedTempFile::new_in("/run")?;
    file.write_all(xml.as_bytes())?;
    call(&file.path().to_string_lossy()).map(drop)
}

fn field<'a>(lines: &'a str, name: &str) -> Result<&'a str> {
    let value = lines.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    value.map(str::trim).with_context(|| format!("virsh has printed no \"{name}\""))
}

fn run(args: &[&str], stdin: Stdio) -> Result<String> {
    let mut virsh = Command::new("virsh");
    // In a group of its own, it gets no signal from the terminal.
    virsh.args(["--connect", URI]).args(args).process_group(0);
    let output = virsh.env("LC_ALL", "C.UTF-8").stdin(stdin).output();
    let output = output.context("cannot run `virsh`: run this on the guest's host")?;
    let complaint = String::from_utf8_lossy(&output.stderr).replace("error: ", "");
    ensure!(output.status.success(), "`virsh {}` failed: {}", args[0], complaint.trim());
    Ok(String::from_utf8(output.stdout)?)
}
