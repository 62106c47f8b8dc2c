//! What the hook and the daemon look for in libvirt's words is what a real libvirt says.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tandem_admin::{Config, Operator};
use tandem_cluster::harness::{Cluster, run_tool, wait_for};
use tandem_frontend::libvirt::{lacks_disk, runs_with_no_job, state_in, was_resumed};
use tandem_protocol::{GuestState, Ticket};

use crate::image::Image;
use crate::libvirt::*;

const TICKET: &str = "metadata example urn:tandem:libvirt:ticket:1 --live";
const STATE: &str = "domstate --reason example";

fn ticket_in_entry(cluster: &Cluster) -> Result<Option<Ticket>> {
    let config = Config::load(&cluster.config_path())?;
    tokio::runtime::Runtime::new()?
        .block_on(async { Ok(Operator::new(config)?.entry(DISK).await?.tickets.present()) })
}

/// The same guest with a qcow2 file too, in which libvirt can keep snapshots.
fn with_qcow2(cluster: &Cluster, example: &str) -> Result<String> {
    let file = cluster.dir().join("other.qcow2").display().to_string();
    run_tool(Command::new("qemu-img").args(["create", "-f", "qcow2", &file, "8M"]))?;
    let disk = format!(
        "<disk type='file'><driver name='qemu' type='qcow2'/><source file='{file}'/>
           <target dev='sda' bus='sata'/></disk></devices>"
    );
    Ok(example.replace("</devices>", &disk).replace(",bootindex=1", ""))
}

#[test]
fn each_ending_that_leaves_no_memory_voids_the_ticket() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, &with_qcow2(&cluster, NBD_EXAMPLE)?)?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}; snapshot-create-as example off"))?;
    for (ending, reason) in [
        ("destroy example", "destroyed"),
        ("dump example /run/core --crash --memory-only --format kdump-zlib", "crashed"),
        ("qemu-monitor-command example quit", "shutdown"),
        ("snapshot-revert example off", "from snapshot"),
    ] {
        for tries in 1.. {
            h1.virsh("start example --paused")?;
            wait_for("its ticket", || h1.virsh(TICKET))?;
            ensure!(ticket_in_entry(&cluster)?.is_some());
            // QEMU may be gone before it has answered.
            let said = h1.virsh(ending);
            let logged = wait_for(&format!("libvirt to log {reason} after {said:?}"), || {
                ensure!(h1.virsh(STATE)?.starts_with("shut off"));
                let log = fs::read_to_string(h1.path_of("/var/log/libvirt/qemu/example.log"))?;
                let run = log.rsplit(": starting up libvirt").next().unwrap_or_default();
                let (_, rest) = run.split_once("shutting down, reason=").context(log.clone())?;
                Ok(rest.split_once('\n').context(log.clone())?.0.to_owned())
            })?;
            if logged == reason {
                break;
            }
            // If QEMU's exit resets the monitor before libvirt has read its last event, libvirt logs a crash.
            ensure!(
                reason == "shutdown" && logged == "crashed" && tries < 10,
                "{ending}: {logged}"
            );
        }
        wait_for(&format!("`{ending}` to void the ticket"), || {
            ensure!(ticket_in_entry(&cluster)?.is_none());
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn the_hook_knows_libvirts_description_of_an_internal_snapshot() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (plain, arguments) = NBD_EXAMPLE.split_once("<qemu:commandline>").context("no disk")?;
    let image = Image::build(cluster.dir())?;
    let domain = write_domain(&image, &with_qcow2(&cluster, &format!("{plain}</domain>"))?)?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}; start example --paused"))?;
    let ticket = wait_for("its ticket", || h1.virsh(TICKET))?;
    h1.virsh("snapshot-create-as example running")?;
    let uuid = h1.virsh("domuuid example")?;
    h1.virsh("destroy example")?;

    let ticket = ticket.replace("<ticket>", "<t:ticket xmlns:t='urn:tandem:libvirt:ticket:1'>");
    let ticket = ticket.replace("</ticket>", "</t:ticket>");
    let identity = format!("</name><uuid>{}</uuid><metadata>{ticket}</metadata>", uuid.trim());
    let old = format!("{plain}<qemu:commandline>{arguments}").replace("</name>", &identity);
    let started = h1.virsh(&format!("create {} --paused", write_domain(&image, &old)?));
    let refusal = started.err().context("it passed for a boot")?.to_string();
    ensure!(refusal.contains("a snapshot of memory"), "{refusal}");
    Ok(())
}

#[test]
fn the_daemon_understands_each_state_that_libvirt_reports() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, NBD_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let await_state = |host: &Libvirtd, state| {
        wait_for(&format!("the state {state:?}"), || {
            let said = host.virsh(&format!("domcontrol example; {STATE}"))?;
            ensure!(state_in(&said) == state, "{said}");
            Ok(())
        })
    };
    let has_no_job = |host: &Libvirtd| {
        host.virsh(&format!("domjobinfo example; {STATE}")).map(|said| runs_with_no_job(&said))
    };
    let expect_running = |host: &Libvirtd, has_had_break: bool| {
        await_state(host, Some(GuestState::Running))?;
        let said = host.virsh(STATE)?;
        ensure!(was_resumed(&said) == has_had_break && has_no_job(host)?, "{said}");
        Ok(())
    };
    h1.virsh(&format!("create {domain}"))?;
    h1.expect_work()?;
    expect_running(&h1, false)?;
    h1.virsh("save example /run/saved")?;
    h1.virsh("restore /run/saved")?;
    expect_running(&h1, false)?;
    h1.virsh("suspend example")?;
    await_state(&h1, None)?;
    h1.virsh("resume example")?;
    expect_running(&h1, true)?;

    // Without `--live` the guest is paused for all of the migration.
    for (flags, state) in [("", GuestState::SentAway), ("--live", GuestState::Running)] {
        h1.virsh("migrate-setspeed example 1")?;
        std::thread::scope(|scope| {
            let crawling = scope.spawn(|| h1.migrate_with(flags, &h2));
            let watched = wait_for("memory to be on its way", || {
                ensure!(h1.virsh("domjobinfo example")?.contains("Data processed"));
                Ok(())
            })
            .and_then(|()| await_state(&h1, Some(state)))
            .and_then(|()| has_no_job(&h1));
            h1.virsh("domjobabort example")?;
            ensure!(crawling.join().is_ok_and(|moved| moved.is_err()), "it was not cancelled");
            ensure!(!watched?, "the migration's job was overlooked");
            Ok(())
        })?;
        expect_running(&h1, true)?;
        expect_settled_at(&cluster, "h1")?;
    }
    h1.virsh("migrate-setspeed example 4096")?;
    h1.migrate_to(&h2)?;
    expect_running(&h2, false)
}

/// Post-copy needs a kernel that allows `userfaultfd`, so these are looked up in virsh's own table.
#[test]
fn virsh_has_the_daemons_words_for_post_copy() -> Result<()> {
    let virsh = fs::read(run_tool(Command::new("which").arg("virsh"))?.trim())?;
    for reason in ["post-copy", "post-copy failed"] {
        assert!(virsh.split(|it| *it == 0).any(|it| it == reason.as_bytes()), "{reason}");
        assert_eq!(state_in(&format!("ok\npaused ({reason})\n")), Some(GuestState::SentAway));
    }
    Ok(())
}

#[test]
fn the_daemon_sees_a_disk_in_each_form_that_libvirt_describes() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (image, h1) = (Image::build(cluster.dir())?, Libvirtd::start(&cluster, "h1")?);
    let lacks = |name| h1.virsh("dominfo example; dumpxml example").map(|it| lacks_disk(&it, name));
    h1.virsh(&format!("create {} --paused", write_domain(&image, VHOST_USER_EXAMPLE)?))?;
    assert!(!lacks(DISK)? && lacks("other")?);
    // Any disk may be behind the monitor's commands, or QEMU's arguments.
    h1.virsh("qemu-monitor-command example query-status")?;
    assert!(!lacks("other")?);
    h1.virsh("destroy example")?;
    h1.virsh(&format!("create {} --paused", write_domain(&image, NBD_EXAMPLE)?))?;
    assert!(!lacks("other")?);
    Ok(())
}
