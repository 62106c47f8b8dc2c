//! `status`, the lists and errors' codes, as an operator and a script see them.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Builder, Cluster, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;

fn hosts(count: usize) -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(count).flash_size("32M")
}

/// Waits until `status --check` exits with `code` and says `text`. Returns all that it says.
fn wait_for_check(cluster: &Cluster, code: i32, text: &str) -> Result<String> {
    wait_for(text, || {
        let output = cluster.command(&["status", "--check"]).output()?;
        let said = String::from_utf8(output.stdout)?;
        ensure!(output.status.code() == Some(code) && said.contains(text), "{said}");
        Ok(said)
    })
}

fn wait_for_names(cluster: &Cluster, line: &str, expected: &str) -> Result<()> {
    let args: Vec<_> = line.split(' ').chain(["--quiet"]).collect();
    wait_for(line, || {
        let names = cluster.run(&args)?.split_whitespace().collect::<Vec<_>>().join(" ");
        ensure!(names == expected, "it lists {names:?}");
        Ok(())
    })
}

#[test]
fn a_rack_that_is_down_comes_first_in_status_and_the_lists_find_what_it_concerns() -> Result<()> {
    let cluster = hosts(6).args(["--racks", "3"]).up()?;
    for (number, host) in cluster.hosts().iter().enumerate() {
        let disk = format!("vm{}", number + 1);
        cluster.create_disk(&disk, "8M")?;
        Client::connect(&cluster.attach(&disk, host)?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    }
    cluster.create_disk("spare", "8M")?;
    let healthy = wait_for_check(&cluster, 0, "OK")?;
    assert!(healthy.contains("6 write-back, 1 detached") && !healthy.contains("vm1"), "{healthy}");
    wait_for_names(&cluster, "disk list --state detached", "spare")?;
    wait_for_names(&cluster, "disk list vm --domain rack1", "vm1 vm4")?;
    wait_for_names(&cluster, "disk list --host h3", "vm3")?;
    wait_for_names(&cluster, "disk list --problem", "")?;

    cluster.kill("h2")?;
    wait_for_check(&cluster, 1, "1 host down: h2 [host-down]")?;
    cluster.kill("h5")?;
    let text = wait_for_check(&cluster, 2, "2 disks kept by caretakers")?;
    assert!(text.starts_with("CRITICAL  rack2 is down"), "{text}");
    cluster.run(&["status"])?;
    wait_for_names(&cluster, "host list --problem domain-down", "h2 h5")?;
    wait_for_names(&cluster, "host list --state up --domain rack3", "h3 h6")?;
    wait_for_names(&cluster, "disk list --problem caretaker", "vm2 vm5")?;

    // The config says which rack a host is in when etcd cannot.
    cluster.kill("etcd")?;
    assert!(wait_for_check(&cluster, 2, "[etcd-down]")?.contains("rack2 is down"));
    cluster.up_again()?;
    wait_for_check(&cluster, 0, "OK").map(drop)
}

#[test]
fn status_warns_of_a_member_of_etcd_that_is_silent_while_etcd_serves() -> Result<()> {
    let cluster = hosts(2).up()?;
    wait_for_check(&cluster, 0, "OK")?;
    let silent = std::net::TcpListener::bind("127.0.0.1:0")?;
    let address = silent.local_addr()?.to_string();
    cluster.edit_config(|config| {
        let endpoints = config["etcd"]["endpoints"].as_array_mut();
        endpoints.into_iter().for_each(|all| all.push(address.clone().into()));
    })?;
    let text = wait_for_check(&cluster, 1, "lacks 1 member [etcd-member-down]")?;
    assert!(text.contains(&format!("{address}: timed out")), "{text}");
    cluster.kill("etcd")?;
    assert!(!wait_for_check(&cluster, 2, "[etcd-down]")?.contains("etcd-member-down"));
    Ok(())
}

#[test]
fn status_says_that_a_daemon_which_started_without_etcd_keeps_its_guests_waiting() -> Result<()> {
    let cluster = hosts(2).up()?;
    cluster.kill_together(&["etcd", "h1"])?;
    cluster.start("h1")?;
    wait_for_check(&cluster, 2, "started without etcd, and guests there wait for it: h1")?;
    wait_for_names(&cluster, "host list --problem etcd-unreachable", "h2")?;
    cluster.start("etcd")?;
    wait_for_check(&cluster, 0, "OK").map(drop)
}

#[test]
fn with_json_an_error_is_one_document_with_a_code() -> Result<()> {
    let cluster = hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let _guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    for (line, code, exit) in [
        ("disk show other", "no-such-disk", 1),
        ("disk list --host h9", "no-such-host", 1),
        ("disk attach vm --host h2", "attached-elsewhere", 1),
        ("disk detach vm", "clients-connected", 1),
        ("disk create vm --size 16M", "different", 1),
        ("host retire h1", "still-running", 1),
        ("disk list --state sleepy", "usage", 2),
        ("status --check --config /no/such/file", "config", 3),
    ] {
        let output = cluster.command(&["--json"]).args(line.split(' ')).output()?;
        let error = serde_json::from_slice::<Value>(&output.stdout)?["error"].take();
        assert_eq!(
            (error["code"].as_str(), output.status.code()),
            (Some(code), Some(exit)),
            "{line}"
        );
        let message = error["message"].as_str().unwrap_or_default();
        assert!(!message.is_empty() && String::from_utf8(output.stderr)?.contains(message));
    }
    Ok(())
}

#[test]
fn tuning_reloads_under_a_guest_and_status_names_the_hosts_that_differ() -> Result<()> {
    let cluster = hosts(3).set("hold", "1h").up()?;
    cluster.create_disk("vm", "8M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(0, &[1; 4096])?;
    let epoch = cluster.show("vm")?.epoch;

    cluster.edit_config(|config| {
        config["tuning"]["hold"] = "10ms".into();
        config["hosts"]["h1"]["flash_latency"] = "1ms".into();
    })?;
    let said = cluster.run(&["host", "reload", "h1"])?;
    assert!(said.contains(r#"changed tuning.hold from "1h" to "10ms""#), "{said}");
    assert!(said.contains("a restart would change hosts.NAME.flash_latency"), "{said}");
    cluster.wait_for_disk("vm", "it to drain", |it| it.dirty_bytes == Some(0))?;
    wait_for_check(&cluster, 0, r#"tuning.hold is "1h" on h2, h3; "10ms" on h1"#)?;

    let pid = cluster.process("h2")?.pid.to_string();
    run_tool(Command::new("sh").args(["-c", "kill -HUP $0", &pid]))?;
    wait_for_names(&cluster, "host list --problem settings-differ", "h3")?;
    cluster.run(&["host", "reload"])?;
    wait_for_check(&cluster, 0, "OK")?;

    // The command has a sound copy, and the daemons' own file is broken.
    let copy = cluster.dir().join("copy.toml");
    std::fs::copy(cluster.config_path(), &copy)?;
    cluster.edit_config(|config| config["tuning"]["hold"] = "soon".into())?;
    let refusal = cluster.refusal(&["host", "reload", "--config", &copy.to_string_lossy()])?;
    assert!(refusal.contains("3 hosts did not reload"), "{refusal}");
    std::fs::rename(copy, cluster.config_path())?;
    guest.write(0, &[2; 4096])?;
    let view = cluster.wait_for_disk("vm", "it to drain", |it| it.dirty_bytes == Some(0))?;
    assert_eq!(view.epoch, epoch);
    Ok(())
}

#[test]
fn a_command_without_a_terminal_says_that_it_waits_for_etcd_and_then_goes_on() -> Result<()> {
    let cluster = hosts(2).up()?;
    cluster.kill("etcd")?;
    let mut create = cluster.command(&["disk", "create", "vm", "--size", "8M"]);
    let mut create = create.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let mut said = String::new();
    BufReader::new(create.stderr.as_mut().expect("it is piped")).read_line(&mut said)?;
    ensure!(said.starts_with("tandem: still waiting: etcd does not answer"), "{said}");
    cluster.start("etcd")?;
    ensure!(create.wait()?.success());
    Ok(())
}
