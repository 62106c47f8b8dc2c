//! The libvirt hook, called in the order and with the arguments that libvirt 9 uses.

mod idle_qemu;

use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use serde_json::{Value, json};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

use crate::idle_qemu::qemu_with;

const BOOT: [&str; 3] = ["prepare begin", "start begin", "started begin"];
const RECEIVE: [&str; 4] = ["migrate begin", "prepare begin", "start begin", "started begin"];
const END: [&str; 2] = ["stopped end", "release end"];

/// A cluster with a guest that was started on h1.
fn running_guest() -> Result<Cluster> {
    running_guest_among(3)
}

fn running_guest_among(hosts: usize) -> Result<Cluster> {
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(hosts).flash_size("32M").up()?;
    cluster.create_disk("root", "16M")?;
    cluster.create_disk("data", "16M")?;
    assert!(hook(&cluster, "h1", &BOOT)?);
    assert_disks(&cluster, "h1", None)?;
    Ok(cluster)
}

/// Makes the calls on `host` until one fails, and returns whether none did.
fn hook(cluster: &Cluster, host: &str, calls: &[&str]) -> Result<bool> {
    hook_with(cluster, host, calls, "")
}

/// The same, with more elements in the guest's definition.
fn hook_with(cluster: &Cluster, host: &str, calls: &[&str], more: &str) -> Result<bool> {
    let sockets = cluster.dir().join("sockets").join(host);
    let sockets = sockets.display();
    let domain = format!(
        "<domain><name>guest</name>{more}<devices>
           <disk type='vhostuser'><source type='unix' path='{sockets}/root.vhost'/></disk>
           <disk type='network'><source protocol='nbd' name='data'>
             <host transport='unix' socket='{sockets}/data.nbd'/></source></disk>
           <disk type='file'><source file='/var/lib/install.iso'/></disk>
         </devices></domain>"
    );
    hook_with_definition(cluster, host, calls, &domain)
}

fn hook_with_definition(
    cluster: &Cluster,
    host: &str,
    calls: &[&str],
    domain: &str,
) -> Result<bool> {
    hook_of("guest", cluster, host, calls, domain)
}

fn hook_of(
    guest: &str,
    cluster: &Cluster,
    host: &str,
    calls: &[&str],
    domain: &str,
) -> Result<bool> {
    // It has no key but the host's.
    let config = cluster.unpack_bundle(host)?;
    for call in calls {
        let mut command = cluster.command(&["libvirt-hook", guest]);
        command
            .args(call.split(' '))
            .arg("-")
            .env("TANDEM_HOST", host)
            .env("TANDEM_LIBVIRT_LOGS", cluster.dir().join(format!("{host}-libvirt")))
            .env("TANDEM_CONFIG", &config);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        child.stdin.take().expect("it is piped").write_all(domain.as_bytes())?;
        let output = child.wait_with_output()?;
        assert!(output.stdout.is_empty(), "libvirt would take the output for XML");
        if !output.status.success() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Writes the line that libvirt logs on h1 once it has sent the guest away.
fn log_departure(cluster: &Cluster) -> Result<()> {
    let dir = cluster.dir().join("h1-libvirt");
    fs::create_dir_all(&dir)?;
    Ok(fs::write(dir.join("guest.log"), "1: shutting down, reason=migrated\n")?)
}

fn assert_disks(cluster: &Cluster, attached_to: &str, migrating_to: Option<&str>) -> Result<()> {
    for disk in ["root", "data"] {
        let view: Value = cluster.json(&["disk", "show", disk])?;
        let found = json!([view["attached_to"], view["migrating_to"]]);
        assert_eq!(found, json!([attached_to, migrating_to]), "{disk}");
    }
    Ok(())
}

#[test]
fn a_guest_whose_memory_is_a_file_migrates_only_to_a_host_that_accepts_that() -> Result<()> {
    let cluster = running_guest()?;
    let accept_files = |host: &str| {
        cluster.edit_config(|config| {
            let section = config["hosts"][host].as_table_mut().expect("it is a section");
            section.insert("guest_memory_in_files".into(), true.into());
        })
    };
    let from_h1 = "<metadata><t:host xmlns:t='urn:tandem:libvirt:host:1'>h1</t:host></metadata>";
    accept_files("h1")?;
    assert!(!hook_with(&cluster, "h2", &RECEIVE, from_h1)?);
    assert_disks(&cluster, "h1", None)?;
    accept_files("h2")?;
    assert!(hook_with(&cluster, "h2", &RECEIVE, from_h1)?);
    assert_disks(&cluster, "h1", Some("h2"))
}

#[test]
fn disks_follow_a_guest_that_migrates_without_writing() -> Result<()> {
    let cluster = running_guest()?;
    assert!(hook(&cluster, "h2", &RECEIVE)?);
    assert_disks(&cluster, "h1", Some("h2"))?;
    // An end for which libvirt gives no reason proves nothing.
    assert!(hook(&cluster, "h1", &END)?);
    assert_disks(&cluster, "h1", Some("h2"))?;
    log_departure(&cluster)?;
    assert!(hook(&cluster, "h1", &END)?);
    assert_disks(&cluster, "h2", None)
}

#[test]
fn a_cancelled_migration_leaves_the_disks_at_the_source() -> Result<()> {
    let cluster = running_guest()?;
    assert!(hook(&cluster, "h2", &RECEIVE)?);
    assert!(hook(&cluster, "h2", &END)?);
    assert_disks(&cluster, "h1", None)
}

#[test]
fn a_guest_cannot_be_started_on_a_second_host() -> Result<()> {
    let cluster = running_guest()?;
    assert!(!hook(&cluster, "h2", &BOOT)?);
    assert!(hook(&cluster, "h2", &END)?);
    assert_disks(&cluster, "h1", None)
}

#[test]
fn a_guest_starts_on_an_evacuated_host_only_if_its_own_is_dead() -> Result<()> {
    let cluster = running_guest_among(4)?;
    cluster.run(&["host", "evacuate", "h4"])?;
    assert!(hook(&cluster, "h1", &END)?);
    expect_no_boot(&cluster, "h4", "`tandem host resume`")?;
    assert_disks(&cluster, "h1", None)?;
    cluster.kill("h1")?;
    assert_eq!(boot(&cluster, "h4")?, None);
    assert_disks(&cluster, "h4", None)
}

#[test]
fn libvirt_reconnects_to_its_guests_even_with_the_cluster_down() -> Result<()> {
    let cluster = running_guest()?;
    cluster.down()?;
    assert!(hook(&cluster, "h1", &["reconnect begin"])?);
    Ok(())
}

/// A definition as libvirt passes it, with a UUID.
fn definition(cluster: &Cluster, host: &str) -> String {
    let disk = |name| {
        let path = cluster.dir().join(format!("sockets/{host}/{name}.vhost"));
        format!("<disk type='vhostuser'><source type='unix' path='{}'/></disk>", path.display())
    };
    format!("<domain><uuid>1</uuid><devices>{}{}</devices></domain>", disk("root"), disk("data"))
}

/// Makes one call. Returns the definition that libvirt would go on with, or the complaint.
fn call(
    cluster: &Cluster,
    host: &str,
    [guest, operation]: [&str; 2],
    xml: &str,
) -> Result<Result<String, String>> {
    let mut command = cluster.command(&["libvirt-hook", "--host", host, guest, operation]);
    command.env("TANDEM_LIBVIRT_LOGS", cluster.dir().join(format!("{host}-libvirt")));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn()?;
    child.stdin.take().expect("it is piped").write_all(xml.as_bytes())?;
    let output = child.wait_with_output()?;
    Ok(match (output.status.success(), output.stdout.is_empty()) {
        (true, true) => Ok(xml.to_owned()),
        (true, false) => Ok(String::from_utf8(output.stdout)?),
        (false, _) => Err(String::from_utf8(output.stderr)?),
    })
}

/// Begins to receive the guest on h2, and returns the definition that it has there.
fn receive_on_h2(cluster: &Cluster) -> Result<String> {
    let announced = call(cluster, "h2", ["guest", "migrate"], &definition(cluster, "h2"))?;
    let xml = announced.map_err(anyhow::Error::msg)?;
    call(cluster, "h2", ["guest", "prepare"], &xml)?.map_err(anyhow::Error::msg)?;
    assert_disks(cluster, "h1", Some("h2"))?;
    Ok(xml)
}

#[test]
fn a_guest_that_moved_while_its_disks_were_unplugged_migrates_with_them_again() -> Result<()> {
    let cluster = running_guest()?;
    let pass = |host, operation, xml: &str| {
        call(&cluster, host, ["guest", operation], xml)?.map_err(anyhow::Error::msg)
    };
    let name = "<metadata><host xmlns='urn:tandem:libvirt:host:1'>h3</host></metadata>";
    let on_h1 = pass("h1", "migrate", &format!("<domain><uuid>1</uuid>{name}</domain>"))?;
    let plugged = definition(&cluster, "h2")
        .replace("<domain><uuid>1</uuid>", on_h1.trim_end_matches("</domain>"));
    pass("h2", "prepare", &pass("h2", "migrate", &plugged)?)?;
    assert_disks(&cluster, "h1", Some("h2"))
}

#[test]
fn no_way_of_taking_a_disk_lets_its_old_guest_arrive_and_each_lets_the_next() -> Result<()> {
    let ways: [(bool, &[&str]); 5] = [
        (false, &["disk attach root --host h2 --force"]),
        (false, &["disk detach root --force", "disk attach root --host h2"]),
        (false, &["disk migrate root --to h2", "disk attach root --host h1 --force"]),
        (true, &["host failover h1"]),
        (true, &["disk migrate root --to h2", "disk migrate root --finish --force"]),
    ];
    for (is_dead, commands) in ways {
        let cluster = running_guest()?;
        if is_dead {
            cluster.kill("h1")?;
        }
        for command in commands {
            cluster.run(&command.split(' ').collect::<Vec<_>>())?;
        }
        let view = || cluster.json::<Value>(&["disk", "show", "root"]);
        let to = if view()?["attached_to"] == "h3" { "h2" } else { "h3" };
        let arrive = |counts: &str| {
            let forced = format!("<forced xmlns='urn:tandem:libvirt:forced:1'>{counts}</forced>");
            let xml = definition(&cluster, to)
                .replace("data.vhost", "other")
                .replace("<devices>", &format!("<metadata>{forced}</metadata><devices>"));
            let xml =
                call(&cluster, to, ["guest", "migrate"], &xml)?.map_err(anyhow::Error::msg)?;
            call(&cluster, to, ["guest", "prepare"], &xml)
        };
        let old = arrive("")?;
        assert!(old.as_ref().is_err_and(|it| it.contains("root=1")), "{commands:?}: {old:?}");
        assert!(view()?["migrating_to"].is_null(), "{commands:?}");
        assert_eq!(arrive("root=1")?.err(), None, "{commands:?}");
        assert_eq!(view()?["migrating_to"], to, "{commands:?}");
    }
    Ok(())
}

#[test]
fn a_start_right_after_a_migration_that_libvirt_refused_is_a_second_start() -> Result<()> {
    let cluster = running_guest()?;
    let xml = definition(&cluster, "h2");
    assert!(call(&cluster, "h2", ["guest", "migrate"], &xml)?.is_ok());
    assert_disks(&cluster, "h1", None)?;
    let started = call(&cluster, "h2", ["guest", "prepare"], &xml)?;
    assert!(started.is_err_and(|it| it.contains("attached to h1")));
    assert_disks(&cluster, "h1", None)
}

#[test]
fn the_intent_of_a_destination_that_crashed_lets_no_guest_start() -> Result<()> {
    let cluster = running_guest()?;
    let marked = receive_on_h2(&cluster)?;
    for xml in [marked, definition(&cluster, "h2")] {
        let started = call(&cluster, "h2", ["guest", "prepare"], &xml)?;
        assert!(started.is_err_and(|it| it.contains("attached to h1")));
    }
    Ok(())
}

#[test]
fn a_second_guest_that_is_refused_at_either_end_leaves_a_migration_alone() -> Result<()> {
    let cluster = running_guest()?;
    receive_on_h2(&cluster)?;
    for host in ["h1", "h2"] {
        let xml = definition(&cluster, host);
        assert!(call(&cluster, host, ["clone", "prepare"], &xml)?.is_err(), "{host}");
        assert!(call(&cluster, host, ["clone", "release"], &xml)?.is_ok(), "{host}");
        assert_disks(&cluster, "h1", Some("h2"))?;
    }
    Ok(())
}

#[test]
fn a_guest_that_stops_leaves_the_migration_of_another_guest_of_its_shared_disks_alone() -> Result<()>
{
    let cluster = running_guest()?;
    cluster.run(&["disk", "set", "root", "data", "--shared"])?;
    let other = |operation| call(&cluster, "h1", ["other", operation], &definition(&cluster, "h1"));
    assert!(other("prepare")?.is_ok() && other("started")?.is_ok());
    receive_on_h2(&cluster)?;
    assert!(other("release")?.is_ok());
    assert_disks(&cluster, "h1", Some("h2"))?;
    assert!(hook(&cluster, "h1", &END)?);
    assert_disks(&cluster, "h2", None)
}

#[test]
fn while_the_daemon_is_down_a_guests_end_calls_off_only_its_own_migration() -> Result<()> {
    let cluster = running_guest()?;
    receive_on_h2(&cluster)?;
    cluster.kill("h2")?;
    for (guest, migrating_to) in [("forced-out", Some("h2")), ("guest", None)] {
        let released = call(&cluster, "h2", [guest, "release"], &definition(&cluster, "h2"))?;
        assert!(released.is_ok(), "{released:?}");
        assert_disks(&cluster, "h1", migrating_to)?;
    }
    Ok(())
}

#[test]
fn without_etcd_a_guests_end_does_not_claim_to_have_settled_its_migration() -> Result<()> {
    let cluster = running_guest()?;
    receive_on_h2(&cluster)?;
    cluster.kill("etcd")?;
    let released = call(&cluster, "h1", ["guest", "release"], &definition(&cluster, "h1"))?;
    assert!(released.as_ref().is_err_and(|it| it.contains("etcd")), "{released:?}");
    Ok(())
}

#[test]
fn a_guests_end_holds_libvirt_up_only_briefly_if_its_destination_is_down() -> Result<()> {
    let cluster = running_guest()?;
    receive_on_h2(&cluster)?;
    cluster.kill("h2")?;
    log_departure(&cluster)?;
    let released = call(&cluster, "h1", ["guest", "release"], &definition(&cluster, "h1"))?;
    assert!(released.as_ref().is_err_and(|it| it.contains("gave up after 15s")), "{released:?}");
    Ok(())
}

/// Returns the complaint, if the guest may not boot on `host`.
fn boot(cluster: &Cluster, host: &str) -> Result<Option<String>> {
    Ok(call(cluster, host, ["guest", "prepare"], &definition(cluster, host))?.err())
}

#[track_caller]
fn expect_no_boot(cluster: &Cluster, host: &str, why: &str) -> Result<()> {
    let refusal = boot(cluster, host)?.unwrap_or_default();
    assert!(refusal.contains(why), "{refusal}");
    assert_disks(cluster, "h1", None)
}

#[test]
fn a_guest_that_has_stopped_starts_anywhere_once_nothing_uses_any_of_its_disks() -> Result<()> {
    let cluster = running_guest()?;
    assert_eq!(cluster.json::<Value>(&["disk", "show", "data"])?["group"], "guest");
    cluster.kill("h1")?;
    cluster.start("h1")?;
    cluster.wait_until_up("h1")?;
    expect_no_boot(&cluster, "h2", "guest guest is running or starting")?;

    let mut tool = Client::connect(&cluster.attach("root", "h1")?.nbd, TIMEOUT)?;
    tool.write(0, &[7; 512])?;
    assert!(hook(&cluster, "h1", &END)?);
    expect_no_boot(&cluster, "h2", "a tool has it open")?;

    drop(tool);
    assert!(hook(&cluster, "h2", &BOOT)?);
    assert!(
        Client::connect(&cluster.attach("root", "h2")?.nbd, TIMEOUT)?.read(0, 512)? == [7; 512]
    );
    assert_disks(&cluster, "h2", None)
}

/// The guest's migration to h2 has begun, and h1 has no guest any more, but has not settled the migration.
fn left_migrating() -> Result<Cluster> {
    let cluster = running_guest()?;
    receive_on_h2(&cluster)?;
    forget_guest(&cluster, "h1").map(|()| cluster)
}

/// As a reboot does.
fn forget_guest(cluster: &Cluster, host: &str) -> Result<()> {
    Ok(fs::remove_file(cluster.dir().join(format!("sockets/{host}/guest.run")))?)
}

#[test]
fn a_start_ends_a_migration_once_its_destination_says_that_the_guest_is_gone() -> Result<()> {
    let cluster = left_migrating()?;
    let refusal = boot(&cluster, "h1")?.unwrap_or_default();
    assert!(refusal.contains("on h2 guest guest is running or starting"), "{refusal}");
    assert_disks(&cluster, "h1", Some("h2"))?;
    forget_guest(&cluster, "h2")?;
    assert_eq!(boot(&cluster, "h1")?, None);
    assert_disks(&cluster, "h1", None)
}

#[test]
fn a_start_ends_a_migration_to_a_host_that_two_fault_domains_find_silent() -> Result<()> {
    let cluster = left_migrating()?;
    let mut moved = Client::connect(&cluster.migrate("root", "h2")?.nbd, TIMEOUT)?;
    cluster.pause("h2")?;
    cluster.pause("h3")?;
    let refusal = boot(&cluster, "h1")?.unwrap_or_default();
    assert!(refusal.contains("`tandem disk migrate data --abort`"), "{refusal}");
    assert_disks(&cluster, "h1", Some("h2"))?;
    cluster.resume("h3")?;
    cluster.wait_until_up("h3")?;
    assert_eq!(boot(&cluster, "h1")?, None);
    cluster.resume("h2")?;
    assert!(moved.write(0, &[8; 512]).is_err());
    assert_disks(&cluster, "h1", None)
}

/// A shared disk has no ticket, so only its count of forces can show that the memory is stale.
#[test]
fn saved_memory_is_refused_once_its_guest_has_booted_elsewhere_with_a_shared_disk() -> Result<()> {
    let cluster = running_guest()?;
    cluster.run(&["disk", "set", "root", "data", "--shared"])?;
    let restore = || call(&cluster, "h1", ["guest", "restore"], &definition(&cluster, "h1"));
    assert!(hook(&cluster, "h1", &END)? && restore()?.is_ok());
    assert!(hook(&cluster, "h2", &BOOT)? && hook(&cluster, "h2", &END)?);
    assert!(restore()?.is_err_and(|it| it.contains("taken by force")));
    Ok(())
}

#[test]
fn of_several_starts_at_once_exactly_one_succeeds() -> Result<()> {
    let cluster = &running_guest()?;
    let mut last = "h1";
    for round in 0..8 {
        assert!(hook(cluster, last, &END)?);
        if round % 4 == 3 {
            ["root", "data"].into_iter().try_for_each(|disk| cluster.detach(disk))?;
        }
        let hosts = &["h1", "h2", "h3"][round % 2..];
        let refusals = std::thread::scope(|scope| {
            let starts =
                Vec::from_iter(hosts.iter().map(|host| scope.spawn(|| boot(cluster, host))));
            starts
                .into_iter()
                .map(|it| it.join().expect("it does not panic"))
                .collect::<Result<Vec<_>>>()
        })?;
        let winners = Vec::from_iter(hosts.iter().zip(&refusals).filter(|(_, it)| it.is_none()));
        assert_eq!(winners.len(), 1, "{refusals:?}");
        last = winners[0].0;
        assert_disks(cluster, last, None)?;
    }
    Ok(())
}

/// No QEMU runs here, so the disks have no tickets to admit a restore.
fn vouch_for_restore(cluster: &Cluster) -> Result<()> {
    let vouch = |disk| cluster.run(&["disk", "attach", disk, "--host", "h1", "--resume"]).map(drop);
    ["root", "data"].into_iter().try_for_each(vouch)
}

#[test]
fn a_start_takes_the_disks_of_a_silent_host_unless_another_domain_is_silent_too() -> Result<()> {
    let cluster = running_guest_among(5)?;
    let mut old = Client::connect(&cluster.attach("root", "h1")?.nbd, TIMEOUT)?;
    old.write(0, &[7; 512])?;
    vouch_for_restore(&cluster)?;
    cluster.pause("h5")?;
    cluster.pause("h1")?;
    expect_no_boot(&cluster, "h2", "so are other fault domains (h5)")?;
    cluster.resume("h5")?;
    cluster.wait_until_up("h5")?;

    let restored = call(&cluster, "h2", ["guest", "restore"], &definition(&cluster, "h2"))?;
    assert!(
        restored.as_ref().is_err_and(|it| it.contains("saved memory unusable")),
        "{restored:?}"
    );
    assert!(hook(&cluster, "h2", &BOOT)?);
    cluster.resume("h1")?;
    assert!(old.write(0, &[8; 512]).is_err());
    assert!(
        Client::connect(&cluster.attach("root", "h2")?.nbd, TIMEOUT)?.read(0, 512)? == [7; 512]
    );
    assert!(hook(&cluster, "h1", &END)?);
    assert_disks(&cluster, "h2", None)
}

#[test]
fn a_restore_takes_no_disk_by_force_from_a_host_that_stops_between_its_calls() -> Result<()> {
    let cluster = running_guest()?;
    assert!(hook(&cluster, "h1", &END)? && !hook(&cluster, "h2", &["restore begin"])?);
    vouch_for_restore(&cluster)?;
    assert!(hook(&cluster, "h2", &["restore begin"])?);
    cluster.kill("h1")?;
    expect_no_boot(&cluster, "h2", "saved memory unusable")?;
    // This one is a boot.
    assert_eq!(boot(&cluster, "h2")?, None);
    Ok(())
}

#[test]
fn a_guest_that_was_leaving_a_dead_host_is_not_started_on_a_third() -> Result<()> {
    let cluster = running_guest()?;
    receive_on_h2(&cluster)?;
    cluster.kill("h1")?;
    let refusal = boot(&cluster, "h3")?.unwrap_or_default();
    assert!(refusal.contains("on h2 guest guest is running or starting"), "{refusal}");
    assert_disks(&cluster, "h1", Some("h2"))
}

#[test]
fn the_packaged_script_takes_its_settings_as_systemd_does() -> Result<()> {
    let root = tempfile::tempdir()?;
    let script = include_str!("../../../packaging/libvirt/hook");
    let script = script.replace(" /etc/", &format!(" {}/", root.path().display()));
    let program = root.path().join("bin/tandem");
    for (file, text) in [
        ("tandem/host.env", "TANDEM_HOST=h1\nTANDEM_CONFIG=/a b/c=d.toml\n"),
        ("default/tandem", "; it's a comment\n#TANDEM_HOST=h3\nOTHER=a (b\n TANDEM_HOST = \"h2\""),
        ("bin/tandem", "#!/bin/sh\necho \"$TANDEM_HOST $TANDEM_CONFIG $*\"\n"),
    ] {
        let path = root.path().join(file);
        fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        fs::write(path, text)?;
    }
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755))?;
    for (operation, expected) in
        [("reconnect", ""), ("prepare", "h2 /a b/c=d.toml libvirt-hook -- guest prepare\n")]
    {
        let mut hook = Command::new("/bin/sh");
        hook.args(["-c", &script, "hook", "guest", operation]).env("PATH", root.path().join("bin"));
        let output = hook.output()?;
        assert!(output.status.success(), "{output:?}");
        assert_eq!(String::from_utf8(output.stdout)?, expected);
    }
    Ok(())
}

#[test]
fn a_checkpoint_of_a_guests_group_covers_its_printed_and_shared_disks_even_while_it_is_off()
-> Result<()> {
    let cluster = running_guest()?;
    assert!(hook(&cluster, "h1", &END)?);
    cluster.create_disk("common", "16M")?;
    cluster.run(&["disk", "set", "common", "--shared"])?;
    let fixed = |name| cluster.dir().join(format!("sockets/h1/{name}.vhost"));
    let printed = cluster.attach("data", "h1")?.vhost_user.expect("it has one");
    for (sockets, expected) in [
        (vec![fixed("root"), printed.clone(), fixed("common")], vec!["common", "data", "root"]),
        (vec![fixed("root"), printed], vec!["data", "root"]),
    ] {
        let disk = |it| format!("<disk type='vhostuser'><source type='unix' path={it:?}/></disk>");
        let disks = String::from_iter(sockets.into_iter().map(disk));
        let domain = format!("<domain><name>guest</name><devices>{disks}</devices></domain>");
        assert!(hook_with_definition(&cluster, "h1", &[&BOOT[..], &END].concat(), &domain)?);
        assert_eq!(cluster.json::<Value>(&["disk", "show", "data"])?["group"], "guest");

        let checkpoint = ["disk", "checkpoint", "--group", "guest", "--job", "a"];
        let made: Value = cluster.json(&checkpoint)?;
        assert_eq!(Vec::from_iter(made["disks"].as_object().expect("it is one").keys()), expected);
        cluster.run(&[&checkpoint[..], &["--release"]].concat())?;
    }
    Ok(())
}

fn with_sockets(sockets: &[&Path]) -> String {
    let disk = |it| format!("<disk type='vhostuser'><source type='unix' path={it:?}/></disk>");
    let disks = String::from_iter(sockets.iter().map(disk));
    format!("<domain><name>guest</name><devices>{disks}</devices></domain>")
}

/// The disks that a checkpoint of the guest's group covers.
fn covered(cluster: &Cluster) -> Result<Vec<String>> {
    let checkpoint = ["disk", "checkpoint", "--group", "guest", "--job", "a"];
    let made: Value = cluster.json(&checkpoint)?;
    cluster.run(&[&checkpoint[..], &["--release"]].concat())?;
    Ok(made["disks"].as_object().expect("it is one").keys().cloned().collect())
}

#[test]
fn a_guest_whose_stop_nobody_has_noted_is_refused_beside_a_shared_disk() -> Result<()> {
    // The hook of release 0.6.0 leaves a ticket, and no guest's name.
    let cluster = running_guest()?;
    let tickets = serde_json::from_value(json!({"changes": 2, "present": "void"}))?;
    wait_for("the entry to be still", || cluster.edit_entry("root", |it| it.tickets = tickets))?;
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    cluster.create_disk("common", "16M")?;
    cluster.run(&["disk", "set", "common", "--shared"])?;
    cluster.attach("common", "h1")?;
    let error = format!("{:#}", covered(&cluster).expect_err("the guest may have that disk"));
    assert!(error.contains("it is not known whether common"), "{error}");
    assert!(hook(&cluster, "h1", &END)?);
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    Ok(())
}

#[test]
fn a_start_with_another_hosts_printed_address_leaves_the_group_as_it_is() -> Result<()> {
    let cluster = running_guest()?;
    let printed = cluster.attach("data", "h1")?.vhost_user.expect("it has one");
    let on_h2 = cluster.dir().join("sockets/h2").join(printed.file_name().expect("it has one"));
    assert!(hook_with_definition(&cluster, "h2", &BOOT[..1], &with_sockets(&[&on_h2]))?);
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    Ok(())
}

/// A cluster with a guest that has stopped on h1, and had hot-plugged `plugged` at its printed address.
fn stopped_guest_with_plugged_disk() -> Result<Cluster> {
    let cluster = running_guest()?;
    cluster.create_disk("plugged", "16M")?;
    let printed = cluster.attach("plugged", "h1")?.vhost_user.expect("it has one");
    let fixed = |name| cluster.dir().join(format!("sockets/h1/{name}.vhost"));
    let domain = with_sockets(&[&fixed("root"), &fixed("data"), &printed]);
    assert!(hook_with_definition(&cluster, "h1", &END, &domain)?);
    assert_eq!(covered(&cluster)?, ["data", "plugged", "root"]);
    Ok(cluster)
}

#[test]
fn a_stopped_guests_group_covers_its_hot_plugged_disk_after_a_tool_has_opened_it() -> Result<()> {
    let cluster = stopped_guest_with_plugged_disk()?;
    let uri = cluster.attach("plugged", "h1")?.nbd;
    let guest = qemu_with(Some("guest"), &uri)?;
    assert_eq!(covered(&cluster)?, ["data", "plugged", "root"]);
    drop(guest);
    let tool = qemu_with(None, &format!("{uri},readonly=on"))?;
    assert_eq!(covered(&cluster)?, ["data", "plugged", "root"]);
    drop(tool);
    assert_eq!(covered(&cluster)?, ["data", "plugged", "root"]);
    Ok(())
}

#[test]
fn a_stopped_guests_group_lacks_a_plugged_disk_that_was_detached_or_replaced() -> Result<()> {
    for is_replaced in [false, true] {
        let cluster = stopped_guest_with_plugged_disk()?;
        cluster.run(&["disk", "detach", "plugged"])?;
        if is_replaced {
            cluster.run(&["disk", "remove", "plugged"])?;
            fs::remove_file(cluster.array_path("plugged"))?;
            cluster.create_disk("plugged", "16M")?;
        }
        cluster.attach("plugged", "h1")?;
        assert_eq!(covered(&cluster)?, ["data", "root"]);
        cluster.kill("h1")?;
        cluster.run(&["host", "failover", "h1", "--to", "h2"])?;
        assert_eq!(covered(&cluster)?, ["data", "root"]);
    }
    Ok(())
}

#[test]
fn a_stopped_guests_group_keeps_a_plugged_disk_that_fails_over_with_it() -> Result<()> {
    let cluster = stopped_guest_with_plugged_disk()?;
    for (from, to) in [("h1", "h2"), ("h2", "h3"), ("h3", "h2"), ("h2", "h1")] {
        assert_eq!(
            covered_after_failover(&cluster, from, to)?,
            ["data", "plugged", "root"],
            "on {to}"
        );
    }
    // No later fail-over brings back a disk that was given away.
    cluster.run(&["disk", "detach", "plugged"])?;
    cluster.attach("plugged", "h1")?;
    for (from, to) in [("h1", "h2"), ("h2", "h1")] {
        assert_eq!(covered_after_failover(&cluster, from, to)?, ["data", "root"], "on {to}");
    }
    Ok(())
}

#[test]
fn a_stopped_guests_group_keeps_a_plugged_disk_whose_migration_is_aborted() -> Result<()> {
    let cluster = stopped_guest_with_plugged_disk()?;
    for (from, to) in [("h1", "h2"), ("h2", "h1")] {
        cluster.run(&["disk", "migrate", "plugged", "--to", "h3"])?;
        cluster.run(&["disk", "migrate", "plugged", "--abort"])?;
        assert_eq!(covered(&cluster)?, ["data", "plugged", "root"], "on {from}");
        assert_eq!(
            covered_after_failover(&cluster, from, to)?,
            ["data", "plugged", "root"],
            "on {to}"
        );
    }
    Ok(())
}

fn covered_after_failover(cluster: &Cluster, from: &str, to: &str) -> Result<Vec<String>> {
    cluster.kill(from)?;
    cluster.run(&["host", "failover", from, "--to", to])?;
    cluster.start(from)?;
    covered(cluster)
}

#[test]
fn a_stopped_guests_group_lacks_a_plugged_disk_that_another_guest_opens() -> Result<()> {
    let cluster = stopped_guest_with_plugged_disk()?;
    let another = qemu_with(Some("another"), &cluster.attach("plugged", "h1")?.nbd)?;
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    wait_for("etcd to hear of that", || {
        anyhow::ensure!(cluster.entry("plugged")?.last_guest() == Some("another"));
        Ok(())
    })?;
    drop(another);
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    Ok(())
}

#[test]
fn a_plugged_disk_that_has_been_in_another_guests_group_does_not_come_back() -> Result<()> {
    let cluster = stopped_guest_with_plugged_disk()?;
    let fixed = cluster.dir().join("sockets/h1/plugged.vhost");
    let domain = with_sockets(&[&fixed]).replace(">guest<", ">another<");
    assert!(hook_of("another", &cluster, "h1", &[&BOOT[..], &END].concat(), &domain)?);
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    cluster.run(&["disk", "set", "plugged", "--group", ""])?;
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    Ok(())
}

#[test]
fn a_guests_group_lacks_a_plugged_disk_once_it_has_booted_without_that() -> Result<()> {
    let cluster = stopped_guest_with_plugged_disk()?;
    assert!(hook(&cluster, "h2", &BOOT)?);
    assert_eq!(covered(&cluster)?, ["data", "root"]);
    Ok(())
}

#[test]
fn a_stopped_guests_group_covers_its_hot_plugged_disk_but_not_once_the_members_have_left()
-> Result<()> {
    let cluster = stopped_guest_with_plugged_disk()?;
    cluster.run(&["disk", "set", "root", "data", "--group", "renamed"])?;
    let error = format!("{:#}", covered(&cluster).expect_err("that is only a part of the guest"));
    assert!(error.contains("no disk is in the group"), "{error}");
    Ok(())
}
