//! A vhost-user guest whose relay is killed in mid-migration, and whose connection another inherits.

use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tandem_cluster::harness::{KillOnDrop, TIMEOUT, wait_for, wait_until};

use crate::daemon_lost_in_migration::{STANDSTILL, complete, read_into_pages_already_sent};
use crate::vm::{FrontEnd, IMPOSSIBLE_PAUSE, Vm};
use crate::{DISK, Site};

#[test]
fn a_guest_that_unloads_its_driver_as_its_relay_is_killed_arrives_with_what_it_read() -> Result<()>
{
    Site::run(FrontEnd::VhostUser, |site| {
        let (mut source, destination) = read_before_unloading(site)?;
        site.cluster.relay_of("h1")?.kill()?;
        next_step(&mut source)?;
        arrives_whole(source, destination)
    })
}

#[test]
fn so_does_one_whose_daemon_is_killed_too_under_systemd() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut systemd = Systemd::take_over(site)?;
        let (mut source, destination) = read_before_unloading(site)?;
        let safe = systemd.next_safe()?;
        systemd.kill_daemon_and_relay()?;
        next_step(&mut source)?;
        systemd.start(site, Some(&safe))?;
        arrives_whole(source, destination)?;
        systemd.wait_for_removal(&safe)
    })
}

#[test]
fn so_does_one_whose_daemon_is_killed_too_without_systemd() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let (mut source, destination) = read_before_unloading(site)?;
        let relay = site.cluster.relay_of("h1")?;
        site.cluster.kill("h1")?;
        relay.kill()?;
        next_step(&mut source)?;
        let has_heir = || site.cluster.log("h1").is_ok_and(|it| it.contains("has taken over"));
        wait_until("the spare to take over", has_heir)?;
        site.cluster.start("h1")?;
        arrives_whole(source, destination)
    })
}

#[test]
fn so_does_one_that_was_waiting_for_the_daemons_reply() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let mut systemd = Systemd::take_over(site)?;
        let (mut source, destination) = read_before_unloading(site)?;
        let safe = systemd.next_safe()?;
        kill_process(systemd.daemon()?, Signal::STOP)?;
        next_step(&mut source)?;
        wait_until("QEMU to wait for the daemon", || safe.will().contains(r#""unanswered":["#))?;
        systemd.kill_daemon_and_relay()?;
        systemd.start(site, Some(&safe))?;
        arrives_whole(source, destination)
    })
}

#[test]
fn a_busy_guest_outlives_two_relays_in_one_migration_and_runs_at_the_destination() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let (source, destination) = read_into_pages_already_sent(site)?;
        for heirs in 1..=2 {
            // The daemon may not have reaped the last one yet.
            wait_for("a new relay", || {
                ensure!(children_of(site.cluster.process("h1")?.pid)?.len() == 1, "there are two");
                site.cluster.relay_of("h1")
            })?
            .kill()?;
            wait_until("an heir", || {
                site.cluster.log("h1").is_ok_and(|it| it.matches("has taken over").count() == heirs)
            })?;
            source.expect_work()?;
        }
        complete(source)?;
        destination.expect_work()
    })
}

/// Returns in mid-migration, with pages that only the uncollected dirty log knows to have changed.
fn read_before_unloading(site: &Site) -> Result<(Vm, Vm)> {
    let machine = site.machine("unload");
    let mut source = machine.boot(&site.at_h1)?;
    source.wait_for_progress(1)?;
    let destination = machine.await_migration(&site.cluster.migrate(DISK, "h2")?)?;
    source.set_migration_limits(16 << 20, IMPOSSIBLE_PAUSE)?;
    source.migrate(&destination)?;
    source.wait_for_first_pass()?;
    source.set_migration_limits(STANDSTILL, IMPOSSIBLE_PAUSE)?;
    next_step(&mut source)?;
    source.wait_for_progress(2)?;
    Ok((source, destination))
}

fn next_step(guest: &mut Vm) -> Result<()> {
    guest.call("inject-nmi", json!({})).map(drop)
}

fn arrives_whole(source: Vm, mut destination: Vm) -> Result<()> {
    source.wait_for_progress(3)?;
    complete(source)?;
    wait_until("the guest to run", || {
        destination.call("query-status", json!({})).is_ok_and(|it| it["running"] == true)
    })?;
    next_step(&mut destination)?;
    destination.wait_for_progress(4).map(drop)
}

fn children_of(pid: impl std::fmt::Display) -> Result<Vec<Pid>> {
    let tasks = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    let lists = tasks.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok());
    let list: String = lists.collect();
    Ok(list.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?)).collect())
}

struct Safe {
    name: String,
    socket: OwnedFd,
}

impl Safe {
    fn will(&self) -> String {
        let mut text = vec![0; 1 << 16];
        let len = recv(&self.socket, &mut text[..], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        String::from_utf8_lossy(&text[..len.map_or(0, |it| it.0)]).into_owned()
    }
}

/// Plays systemd for h1's daemon. It keeps only safes.
struct Systemd {
    daemon: Option<KillOnDrop>,
    messages: mpsc::Receiver<(String, Option<OwnedFd>)>,
}

impl Systemd {
    fn take_over(site: &Site) -> Result<Self> {
        let socket = UnixDatagram::bind(site.cluster.dir().join("notify"))?;
        let (sender, messages) = mpsc::channel();
        std::thread::spawn(move || -> Option<()> {
            loop {
                let (mut text, mut space) = ([0; 512], [MaybeUninit::uninit(); 64]);
                let mut files = RecvAncillaryBuffer::new(&mut space);
                let buffers = &mut [IoSliceMut::new(&mut text)];
                let got = recvmsg(&socket, buffers, &mut files, RecvFlags::CMSG_CLOEXEC).ok()?;
                let text = String::from_utf8_lossy(&text[..got.bytes]).trim().to_owned();
                let file = match files.drain().next() {
                    Some(RecvAncillaryMessage::ScmRights(mut files)) => files.next(),
                    _ => None,
                };
                if text.contains("FDNAME=safe.") {
                    sender.send((text, file)).ok()?;
                }
            }
        });
        site.cluster.kill("h1")?;
        let mut this = Self { daemon: None, messages };
        this.start(site, None)?;
        wait_until("the disk to be served", || {
            let address = site.at_h1.vhost_user.iter();
            address.map(std::os::unix::net::UnixStream::connect).any(|it| it.is_ok())
        })?;
        Ok(this)
    }

    fn start(&mut self, site: &Site, safe: Option<&Safe>) -> Result<()> {
        let (daemon, dir) = (site.cluster.command(&["host", "run", "h1"]), site.cluster.dir());
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"LISTEN_PID=$$ exec "$0" "$@" 3<&0 </dev/null"#]);
        shell.arg(daemon.get_program()).args(daemon.get_args());
        shell.envs(daemon.get_envs().filter_map(|(name, value)| Some((name, value?))));
        shell.env("NOTIFY_SOCKET", dir.join("notify")).env("LISTEN_FDS", "0");
        shell.stdin(Stdio::null()).stdout(Stdio::null());
        if let Some(Safe { name, socket }) = safe {
            shell.env("LISTEN_FDS", "1").env("LISTEN_FDNAMES", name).stdin(socket.try_clone()?);
        }
        self.daemon = Some(KillOnDrop(shell.spawn()?));
        Ok(())
    }

    fn daemon(&self) -> Result<Pid> {
        Ok(Pid::from_child(self.daemon.as_ref().context("no daemon runs")?))
    }

    fn kill_daemon_and_relay(&mut self) -> Result<()> {
        let relays = children_of(self.daemon()?.as_raw_nonzero())?;
        ensure!(relays.len() == 1, "the daemon has {} relays", relays.len());
        // A daemon that saw its relay die would start another.
        kill_process(self.daemon()?, Signal::STOP)?;
        // With a spare, systemd's copy of the safe would not be needed.
        let doomed = children_of(relays[0].as_raw_nonzero())?.into_iter().chain(relays);
        { doomed }.try_for_each(|it| kill_process(it, Signal::KILL))?;
        self.daemon = None;
        Ok(())
    }

    /// Without `FDPOLL=0`, systemd would close it as the relay dies.
    fn next_safe(&self) -> Result<Safe> {
        let (text, socket) = self.messages.recv_timeout(TIMEOUT).context("no safe was stored")?;
        let name =
            text.strip_prefix("FDSTORE=1\nFDNAME=").and_then(|it| it.strip_suffix("\nFDPOLL=0"));
        let (name, socket) = name.zip(socket).with_context(|| text.clone())?;
        Ok(Safe { name: name.into(), socket })
    }

    fn wait_for_removal(&self, safe: &Safe) -> Result<()> {
        let wanted = format!("FDSTOREREMOVE=1\nFDNAME={}", safe.name);
        while self.messages.recv_timeout(TIMEOUT).context("the safe was not removed")?.0 != wanted {
        }
        Ok(())
    }
}
