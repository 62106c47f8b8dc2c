//! `tandem-lab local`: the life of a cluster on one machine.

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use tandem_cluster::harness::{Builder, Cluster, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");
const LAB: &str = env!("CARGO_BIN_EXE_e2e-tandem-lab");
const EVERYONE: [&str; 5] = ["etcd", "array", "h1", "h2", "h3"];
const DATA: [u8; 4096] = [0x5a; 4096];

fn small() -> Builder {
    Cluster::builder(TANDEM).flash_size("32M")
}

/// Writes a block to a new disk on h1, and returns the disk's address.
fn write_a_block(cluster: &Cluster) -> Result<String> {
    cluster.create_disk("vm", "16M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    Client::connect(&uri, TIMEOUT)?.write(0, &DATA)?;
    Ok(uri)
}

fn read_the_block(uri: &str) -> Result<Vec<u8>> {
    let mut disk = wait_for("the disk to be served", || Ok(Client::connect(uri, TIMEOUT)?))?;
    Ok(disk.read(0, 4096)?)
}

fn pids(cluster: &Cluster) -> Result<Vec<u32>> {
    EVERYONE.iter().map(|name| Ok(cluster.process(name)?.pid)).collect()
}

#[test]
fn up_and_start_leave_running_processes_alone() -> Result<()> {
    let cluster = small().up()?;
    let before = pids(&cluster)?;
    cluster.up_again()?;
    cluster.start("h2")?;
    assert_eq!(pids(&cluster)?, before);

    let dir = cluster.dir().to_string_lossy();
    let message = cluster.lab_refusal(&["local", "up", "--dir", &dir, "--hosts", "5"])?;
    assert!(message.contains("tandem-lab local down"), "{message}");
    let message = cluster.lab_refusal(&["local", "start", "--dir", &dir, "h4"])?;
    assert!(message.contains("h1 to h3"), "{message}");
    assert!(EVERYONE.iter().all(|name| cluster.is_alive(name)));
    Ok(())
}

#[test]
fn start_does_not_wait_for_other_dead_processes() -> Result<()> {
    let cluster = small().up()?;
    let uri = write_a_block(&cluster)?;
    cluster.kill_together(&EVERYONE)?;
    for name in EVERYONE.iter().rev() {
        cluster.start(name)?;
        assert!(cluster.is_alive(name));
    }
    assert_eq!(read_the_block(&uri)?, DATA);
    Ok(())
}

#[test]
fn start_replaces_a_process_that_was_killed_an_instant_before() -> Result<()> {
    let cluster = small().up()?;
    let old = cluster.process("h1")?.pid;
    let script = format!(r#"kill -9 {old}; exec "$0" local start --dir "$1" h1"#);
    run_tool(Command::new("sh").args(["-c", &script, LAB]).arg(cluster.dir()))?;
    assert!(cluster.is_alive("h1"));
    assert_ne!(cluster.process("h1")?.pid, old);
    Ok(())
}

#[test]
fn down_ends_paused_processes_and_up_brings_the_data_back() -> Result<()> {
    let cluster = small().up()?;
    let uri = write_a_block(&cluster)?;
    cluster.pause("h1")?;
    cluster.pause("etcd")?;
    cluster.down()?;
    assert!(!EVERYONE.iter().any(|name| cluster.is_alive(name)));
    cluster.down()?;

    cluster.up_again()?;
    assert_eq!(read_the_block(&uri)?, DATA);
    Ok(())
}

#[test]
fn clusters_started_at_the_same_instant_are_separate() -> Result<()> {
    let starting = [small(), small().args(["--no-tls"]), small().hosts(2)];
    let starting = starting.map(|builder| std::thread::spawn(|| builder.up()));
    let clusters = starting.map(|thread| thread.join().expect("`up` does not panic"));
    for cluster in &clusters {
        let cluster = cluster.as_ref().expect("every cluster comes up");
        assert_eq!(cluster.status()?["disks"], serde_json::json!([]));
        assert_eq!(read_the_block(&write_a_block(cluster)?)?, DATA);
    }
    Ok(())
}

#[test]
fn a_lone_host_serves_a_disk_from_a_very_long_directory() -> Result<()> {
    let parent = tempfile::Builder::new().prefix(&"long name ".repeat(15)).tempdir()?;
    let cluster = small().hosts(1).under(parent.path()).up()?;
    assert_eq!(read_the_block(&write_a_block(&cluster)?)?, DATA);
    Ok(())
}

#[test]
fn an_up_that_fails_says_why_and_leaves_nothing_running() -> Result<()> {
    let cluster = small().up()?;
    cluster.down()?;
    let flash = cluster.flash_path("h2")?;
    std::fs::remove_file(&flash)?;
    std::fs::create_dir(&flash)?;

    let message =
        cluster.lab_refusal(&["local", "up", "--dir", &cluster.dir().to_string_lossy()])?;
    assert!(message.contains("h2 exited") && message.contains("h2.flash"), "{message}");
    assert!(!EVERYONE.iter().any(|name| cluster.is_alive(name)));
    Ok(())
}

#[test]
fn each_process_has_its_own_namespace_until_down() -> Result<()> {
    let cluster = small().netns().up()?;
    let uri = write_a_block(&cluster)?;
    let namespace_of = |name| {
        let netns = cluster.process(name).expect("it is on record").netns;
        netns.expect("it has a namespace")
    };
    for name in EVERYONE {
        let process = cluster.process(name)?;
        let pids = run_tool(Command::new("ip").args(["netns", "pids", &namespace_of(name)]))?;
        let is_its_relay = |pid: &&str| {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
            status.contains("Name:\ttandem-relay\n")
                && status.contains(&format!("PPid:\t{}\n", process.pid))
        };
        let pids: Vec<_> = pids.lines().filter(|pid| !is_its_relay(pid)).collect();
        assert_eq!(pids, [process.pid.to_string()]);
        let show = ["-n", &namespace_of(name), "-oneline", "address", "show", "scope", "global"];
        let addresses = run_tool(Command::new("ip").args(show))?;
        assert_eq!(addresses.lines().count(), 1, "{addresses}");
        assert!(addresses.contains(&format!("inet {}/", process.address)), "{addresses}");
    }

    cluster.kill("h1")?;
    cluster.isolate("h1")?;
    cluster.start("h1")?;
    cluster.heal()?;
    assert_eq!(read_the_block(&uri)?, DATA);

    cluster.down()?;
    assert!(!EVERYONE.iter().any(|name| Path::new("/run/netns").join(namespace_of(name)).exists()));
    cluster.up_again()?;
    assert_eq!(read_the_block(&uri)?, DATA);
    Ok(())
}

/// The cores that any of a process's threads may use.
fn cores_of(cluster: &Cluster, name: &str) -> Result<Vec<usize>> {
    let mut lists = Vec::new();
    for thread in std::fs::read_dir(format!("/proc/{}/task", cluster.process(name)?.pid))? {
        let status = std::fs::read_to_string(thread?.path().join("status")).unwrap_or_default();
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
        lists.extend(list.map(|list| list.trim().to_owned()));
    }
    tandem_cluster::cores::parse_list(&lists.join(","))
}

#[test]
fn a_host_keeps_to_its_own_cores_and_refuses_one_that_is_missing() -> Result<()> {
    let allowed = tandem_cluster::cores::allowed()?;
    let cluster = small().hosts(1).args(["--cores", "1"]).up()?;
    let own = allowed[allowed.len() - 1];
    assert_eq!(cores_of(&cluster, "h1")?, [own]);
    for service in ["array", "etcd"] {
        assert!(allowed.len() == 1 || !cores_of(&cluster, service)?.contains(&own), "{service}");
    }

    cluster.kill("h1")?;
    let config = std::fs::read_to_string(cluster.config_path())?;
    let config = config.replace(&format!("cores = [{own}]"), &format!("cores = [{own}, 1023]"));
    std::fs::write(cluster.config_path(), config)?;
    let message = cluster.refusal(&["host", "run", "h1"])?;
    assert!(message.contains("hosts.h1.cores") && message.contains("1023"), "{message}");
    Ok(())
}
