//! `tandem doctor` finds faults that were planted on a host. `guests/libvirt.rs` has those of guests.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_admin::config::FLASH_IN_MEMORY;
use tandem_cluster::harness::{Cluster, KillOnDrop, wait_for};

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("32M").up()
}

/// Waits until one of h1's findings has this check, this verdict and these words.
fn expect(cluster: &Cluster, check: &str, verdict: &str, words: &str) -> Result<()> {
    wait_for(&format!("{check} to say {words}"), || {
        let mut doctor = cluster.command(&["doctor", "--host", "h1", "--json"]);
        let output = doctor.env("STATE_DIRECTORY", cluster.dir().join("state/h1")).output()?;
        let findings = serde_json::from_slice::<Value>(&output.stdout)?["findings"].take();
        let all = || findings.as_array().into_iter().flatten();
        assert_eq!(output.status.success(), all().all(|it| it["verdict"] != "failed"));
        let is_it = |it: &Value| {
            it["check"] == check && it["verdict"] == verdict && it.to_string().contains(words)
        };
        ensure!(all().any(is_it), "{findings:#}");
        Ok(())
    })
}

fn set(cluster: &Cluster, field: &str, value: impl Into<toml::Value>) -> Result<()> {
    cluster.edit_config(|config| {
        config["hosts"]["h1"].as_table_mut().map(|host| host.insert(field.into(), value.into()));
    })
}

#[test]
fn it_finds_mistakes_in_a_hosts_section_and_touches_no_flash() -> Result<()> {
    let cluster = cluster()?;
    expect(&cluster, "flash", "ok", "is h1's, with 32M")?;
    expect(&cluster, "daemon", "ok", "is serving")?;

    set(&cluster, "cores", vec![1000, 1001])?;
    expect(&cluster, "cores", "failed", "core 1000 is missing")?;
    expect(&cluster, "daemon", "warning", "hosts.NAME.cores from unset to [1000, 1001]")?;
    set(&cluster, "flash_sector_size", 4096)?;
    expect(&cluster, "flash", "failed", "formatted with sectors of 512 bytes")?;

    let [new, foreign] = ["new", "foreign"].map(|name| cluster.dir().join(name));
    fs::write(&foreign, vec![7; 8 << 20])?;
    fs::write(&new, "")?;
    let missing = cluster.dir().join("missing");
    for (flash, verdict, words) in [
        (&cluster.flash_path("h2")?, "failed", "it belongs to host h2"),
        (&"/dev/disk/by-id/none".into(), "failed", "there is no such device"),
        (&missing, "failed", "there is no such file"),
        (&foreign, "failed", "holds data but no intact Tandem superblock"),
        (&new, "ok", "is blank, and the daemon will format 32M"),
    ] {
        set(&cluster, "flash", &*flash.to_string_lossy())?;
        expect(&cluster, "flash", verdict, words)?;
    }
    set(&cluster, "flash_size", "1000T")?;
    expect(&cluster, "flash", "failed", "its file system has only")?;
    assert!(!missing.exists() && fs::read(&new)?.is_empty());
    assert!(fs::read(&foreign)? == vec![7; 8 << 20]);

    set(&cluster, "socket_dir", &*foreign.join("sockets").to_string_lossy())?;
    expect(&cluster, "sockets", "failed", "is not a folder")?;
    fs::remove_file(cluster.dir().join("certs/host-h1.key"))?;
    expect(&cluster, "keys", "failed", "tandem host bundle h1")
}

#[test]
fn it_warns_against_a_restart_without_etcd_and_explains_the_wait_after_one() -> Result<()> {
    let cluster = cluster()?;
    expect(&cluster, "etcd", "ok", "has a quorum")?;
    expect(&cluster, "peers", "ok", "it reaches 1 host")?;
    cluster.kill_together(&["etcd", "h1", "h2"])?;
    expect(&cluster, "etcd", "failed", "do not restart the daemon")?;
    expect(&cluster, "peers", "warning", "peer port of h2")?;
    cluster.start("h1")?;
    expect(&cluster, "daemon", "failed", "Its guests wait, without errors")?;
    cluster.start("etcd")?;
    expect(&cluster, "daemon", "ok", "is serving")
}

/// Sets h1 up as the package and its bundle would, in a mount namespace, and then makes a mistake.
/// Returns what is found wrong with its files.
fn findings_after(cluster: &Cluster, mistake: &str) -> Result<Vec<String>> {
    let script = format!(
        "mount -t tmpfs -o mode=755 none /etc
         mount -t tmpfs -o mode=755 none /mnt
         printf 'root:x:0:0::/:\\ntandem:x:990:990::/:\\n' > /etc/passwd
         printf 'root:x:0:\\ntandem:x:990:\\n' > /etc/group
         mkdir /etc/tandem /mnt/flash /mnt/sockets
         touch /mnt/flash/h1
         chown tandem /mnt/flash/h1 /mnt/sockets
         cd /etc/tandem
         tar -xf \"$1\"
         {mistake}
         exec \"$0\" doctor --json --config /etc/tandem/tandem.toml"
    );
    let mut unshare = Command::new("unshare");
    unshare.args(["--mount", "sh", "-ec", &script, env!("CARGO_BIN_EXE_e2e-tandem")]);
    let output =
        unshare.env(FLASH_IN_MEMORY, "1").arg(cluster.dir().join("machines/h1.tar")).output()?;
    ensure!(!output.stdout.is_empty(), "{output:?}");
    let findings = serde_json::from_slice::<Value>(&output.stdout)?["findings"].take();
    let found = findings.as_array().into_iter().flatten().filter_map(|it| it["found"].as_str());
    let is_of_access = |it: &&str| it.starts_with("tandem cannot") || it.contains("owner's alone");
    Ok(found.filter(is_of_access).map(str::to_owned).collect())
}

#[test]
fn it_finds_files_that_the_service_cannot_use_and_a_key_that_others_can() -> Result<()> {
    let cluster = cluster()?;
    set(&cluster, "flash", "/mnt/flash/h1")?;
    set(&cluster, "socket_dir", "/mnt/sockets")?;
    cluster.unpack_bundle("h1")?;
    assert_eq!(findings_after(&cluster, "")?, [""; 0]);
    for (mistake, words) in [
        ("chown root certs/host-h1.key", "cannot read /etc/tandem/certs/host-h1.key"),
        ("chmod 640 certs/host-h1.key", "host-h1.key is not its owner's alone"),
        ("chmod 600 certs/ca.crt", "cannot read /etc/tandem/certs/ca.crt"),
        ("chmod 600 tandem.toml", "cannot read /etc/tandem/tandem.toml"),
        ("chown root certs/revoked", "cannot write in /etc/tandem/certs/revoked"),
        ("chown root /mnt/flash/h1", "cannot write /mnt/flash/h1"),
        ("rm /mnt/flash/h1; truncate -s 32M /mnt/flash/h1", "cannot write /mnt/flash/h1"),
        ("chown root /mnt/sockets", "cannot write in /mnt/sockets"),
    ] {
        let found = findings_after(&cluster, mistake)?;
        assert!(matches!(&found[..], [one] if one.contains(words)), "after {mistake}: {found:?}");
    }
    Ok(())
}

#[test]
fn a_host_with_another_sector_size_is_refused_until_the_whole_cluster_has_it() -> Result<()> {
    let cluster = cluster()?;
    cluster.kill("h1")?;
    cluster.wipe_flash("h1")?;
    set(&cluster, "flash_sector_size", 4096)?;
    ensure!(cluster.start("h1").is_err(), "h1 has joined");
    ensure!(cluster.log("h1")?.contains("is 4096, but the cluster's is 512, as on h2"));

    cluster.kill("h2")?;
    cluster.wipe_flash("h2")?;
    cluster.edit_config(|config| {
        let h2 = config["hosts"]["h2"].as_table_mut();
        h2.map(|host| host.insert("flash_sector_size".into(), 4096.into()));
    })?;
    wait_for("h2's lease to lapse", || cluster.start("h1"))?;
    cluster.start("h2")
}

#[test]
fn another_sector_size_is_refused_after_a_power_cut_if_a_disk_is_attached() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "16M")?;
    cluster.attach("vm", "h2")?;
    cluster.kill_together(&["h1", "h2"])?;
    wait_for("the leases to lapse", || {
        let hosts = cluster.status()?["hosts"].take();
        ensure!((0..2).all(|it| hosts[it]["registered"] == false), "{hosts}");
        Ok(())
    })?;
    cluster.wipe_flash("h1")?;
    set(&cluster, "flash_sector_size", 4096)?;
    ensure!(cluster.start("h1").is_err(), "h1 has joined");
    ensure!(cluster.log("h1")?.contains("is 4096, but the cluster's is 512"));
    Ok(())
}

#[test]
fn flash_in_memory_is_refused_except_in_a_trial_that_asks_for_it() -> Result<()> {
    let (cluster, memory) = (cluster()?, tempfile::tempdir_in("/dev/shm")?);
    cluster.kill("h1")?;
    set(&cluster, "flash", &*memory.path().join("flash").to_string_lossy())?;
    expect(&cluster, "flash", "failed", "there is no such file")?;
    fs::write(memory.path().join("flash"), "")?;
    expect(&cluster, "flash", "warning", "it is in memory")?;
    let log = cluster.dir().join("by-hand.log");
    let mut by_hand = cluster.command(&["host", "run", "h1"]);
    by_hand.env_remove(FLASH_IN_MEMORY).stderr(fs::File::create(&log)?);
    let mut daemon = KillOnDrop(by_hand.spawn()?);
    wait_for("a refusal", || daemon.try_wait()?.context("h1 runs"))?;
    ensure!(fs::read_to_string(log)?.contains("a power cut would lose acknowledged writes"));

    cluster.edit_config(|config| drop(config.remove("array")))?;
    expect(&cluster, "flash", "failed", "it is in memory")?;
    ensure!(cluster.start("h1").is_err(), "h1 has started");
    ensure!(cluster.log("h1")?.contains("a power cut would lose acknowledged writes"));
    Ok(())
}

#[test]
fn it_does_not_call_flash_blank_whose_file_system_is_not_mounted() -> Result<()> {
    let cluster = cluster()?;
    let note = r#"{ "/tandem-mount/flash": { "point": "/tandem-mount", "root_inode": 2 } }"#;
    fs::write(cluster.dir().join("state/h1/mounts.json"), note)?;
    set(&cluster, "flash", "/tandem-mount/flash")?;
    expect(&cluster, "flash", "failed", "is not mounted at /tandem-mount")
}

#[test]
fn it_and_status_name_a_host_whose_large_packets_are_dropped() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(3).netns().flash_size("32M").up()?;
    let doctor = || {
        let (own, mut ip) = (cluster.command(&["doctor", "--host", "h1"]), Command::new("ip"));
        ip.args(["netns", "exec", &cluster.process("h1")?.netns.context("a namespace")?]);
        ip.arg(own.get_program()).args(own.get_args()).env("TANDEM_CONFIG", cluster.config_path());
        anyhow::Ok(String::from_utf8(ip.output()?.stdout)?)
    };
    let status_says = |words: &str, is_so: bool| {
        wait_for("status", || {
            let status = cluster.run(&["status"])?;
            ensure!(status.contains(words) == is_so, "{status}");
            Ok(())
        })
    };
    cluster.pause("h2")?;
    ensure!(doctor()?.contains("it reaches 2 hosts"), "a stalled daemon passes for a bad network");
    cluster.resume("h2")?;
    cluster.drop_large_packets("h1", 1400)?;
    ensure!(doctor()?.contains("only small packets get from here to h2, h3"));
    status_says("large packets, most of all at h1", true)?;
    cluster.heal()?;
    status_says("large-packets-lost", false)
}
