//! `tandem host failover`, on real processes.

mod idle_qemu;

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tandem_array::VolumeFault;
use tandem_cluster::harness::{Builder, Cable, CableFault, Cluster, wait_for, wait_until};
use tandem_guest::Client;

use crate::idle_qemu::qemu_with;

const PATIENCE: Duration = Duration::from_secs(120);
const FAILOVER: [&str; 3] = ["host", "failover", "h1"];

#[derive(Debug, Deserialize, PartialEq)]
struct Moved {
    name: String,
    host: String,
    nbd: Option<String>,
    problem: Option<String>,
    moved_earlier: bool,
}

#[derive(Deserialize)]
struct Failover {
    disks: Vec<Moved>,
}

/// Nothing is destaged, so what a disk reads after its move came from a mirror.
fn hosts(count: usize) -> Builder {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    builder.hosts(count).flash_size("256M").set("hold", "1h")
}

fn data(disk: &str) -> Vec<u8> {
    disk.bytes().cycle().take(64 << 10).collect()
}

/// Makes the disks d0, d1 and so on, each dirty on h1. Returns their guests.
fn dirty_disks(cluster: &Cluster, count: usize) -> Result<Vec<Client>> {
    let make = |number| {
        let disk = format!("d{number}");
        cluster.create_disk(&disk, "64M")?;
        let mut guest = Client::connect(&cluster.attach(&disk, "h1")?.nbd, PATIENCE)?;
        guest.write(0, &data(&disk))?;
        Ok(guest)
    };
    (0..count).map(make).collect()
}

fn fail_over(cluster: &Cluster) -> Result<Vec<Moved>> {
    Ok(cluster.json::<Failover>(&FAILOVER)?.disks)
}

/// Checks that there are `count` disks, each served where it is said to be, with its data.
fn check_served(cluster: &Cluster, disks: &[Moved], count: usize) -> Result<()> {
    assert_eq!(disks.len(), count, "{disks:?}");
    for Moved { name, host, nbd, .. } in disks {
        let mut guest = Client::connect(nbd.as_ref().context("no address")?, PATIENCE)?;
        assert!(guest.read(0, 64 << 10)? == data(name), "{name} has lost its data");
        guest.write(1 << 20, &[1; 4096])?;
        assert!(host != "h1" && cluster.show(name)?.owner.as_ref() == Some(host), "{disks:?}");
    }
    Ok(())
}

fn addresses(disks: &[Moved]) -> Vec<&Option<String>> {
    disks.iter().map(|disk| &disk.nbd).collect()
}

#[test]
fn it_spreads_the_disks_over_the_hosts_in_service_and_a_repeat_says_where_they_went() -> Result<()>
{
    let cluster = hosts(5).up()?;
    cluster.run(&["host", "evacuate", "h5"])?;
    dirty_disks(&cluster, 9)?;
    cluster.create_disk("other", "64M")?;
    cluster.attach("other", "h2")?;
    cluster.kill("h1")?;

    let first = fail_over(&cluster)?;
    check_served(&cluster, &first, 9)?;
    for host in ["h2", "h3", "h4"] {
        assert!((2..=4).contains(&first.iter().filter(|it| it.host == host).count()), "{first:?}");
    }
    assert!(first.iter().all(|it| it.host != "h5" && !it.moved_earlier), "{first:?}");

    let again = fail_over(&cluster)?;
    assert_eq!(addresses(&again), addresses(&first));
    assert_eq!(cluster.run(&FAILOVER)?.matches("moved earlier").count(), 9);

    cluster.start("h1")?;
    wait_for("h1 to have no disks to speak of", || {
        ensure!(cluster.run(&FAILOVER)? == "No disk is attached to h1.\n");
        Ok(())
    })
}

#[test]
fn a_repeat_says_where_the_disks_went_although_etcd_has_been_lost_since() -> Result<()> {
    let cluster = hosts(3).up()?;
    dirty_disks(&cluster, 2)?;
    cluster.kill("h1")?;
    let first = fail_over(&cluster)?;
    // No daemon is left that remembers h1's record.
    cluster.kill_together(&["h2", "h3", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h2", "h3"].into_iter().try_for_each(|process| cluster.start(process))?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes", "--gone", "h1"]))?;

    let places = |disks: &[Moved]| Vec::from_iter(disks.iter().map(|it| it.host.clone()));
    let again = fail_over(&cluster)?;
    assert_eq!(places(&again), places(&first));
    assert!(again.iter().all(|it| it.moved_earlier), "{again:?}");
    check_served(&cluster, &again, 2)
}

#[test]
fn it_waits_for_an_heir_that_is_slow_to_answer_while_that_keeps_its_lease() -> Result<()> {
    let cluster = hosts(3).up()?;
    let _guests = dirty_disks(&cluster, 1)?;
    cluster.kill("h1")?;
    cluster.run(&[&FAILOVER[..], &["--to", "h2"]].concat())?;

    let mut config: toml::Table = std::fs::read_to_string(cluster.config_path())?.parse()?;
    let admin = &mut config["hosts"]["h2"]["admin"];
    let cable = Cable::new(admin.as_str().context("no address")?.parse()?)?;
    *admin = cable.address().to_string().into();
    let path = cluster.dir().join("slow.toml");
    std::fs::write(&path, config.to_string())?;
    cable.fail(CableFault::Silent)?;
    let mut repeat = cluster.command(&[&FAILOVER[..], &["--json"]].concat());
    let repeat = repeat.env("TANDEM_CONFIG", path).stdout(Stdio::piped()).spawn()?;
    std::thread::sleep(Duration::from_secs(12));
    cable.mend();
    let output = repeat.wait_with_output()?;
    ensure!(output.status.success(), "{output:?}");
    check_served(&cluster, &serde_json::from_slice::<Failover>(&output.stdout)?.disks, 1)
}

#[test]
fn a_disk_goes_to_the_host_that_has_its_log() -> Result<()> {
    let cluster = hosts(6).set("standbys", "0").up()?;
    dirty_disks(&cluster, 1)?;
    let holders = cluster.show("d0")?.holders;
    cluster.kill("h1")?;
    assert_eq!(holders, ["h1", &fail_over(&cluster)?[0].host]);
    Ok(())
}

#[test]
fn a_host_that_is_alive_keeps_its_disks_unless_they_are_taken_by_force() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut guest = dirty_disks(&cluster, 1)?.remove(0);
    assert!(cluster.refusal(&FAILOVER)?.contains("h1 is not dead"));

    // Only the operator's own way to the host is broken.
    let mut config: toml::Table = std::fs::read_to_string(cluster.config_path())?.parse()?;
    config["hosts"]["h1"]["admin"] = "127.0.0.1:1".into();
    let blind = cluster.dir().join("blind.toml");
    std::fs::write(&blind, config.to_string())?;
    let blind = ["--config", blind.to_str().context("a strange path")?];
    let refusal = cluster.refusal(&[&FAILOVER[..], &blind].concat())?;
    assert!(refusal.contains("it has just answered h"), "{refusal}");
    guest.write(4 << 20, &[1; 512])?;

    let forced: Failover = cluster.json(&[&FAILOVER[..], &["--force"]].concat())?;
    check_served(&cluster, &forced.disks, 1)?;
    assert!(guest.write(0, &[1; 512]).is_err());
    Ok(())
}

/// Writes the config of a machine that has no route to h1, and returns its path.
fn config_from_afar(cluster: &Cluster) -> Result<String> {
    let mut config: toml::Table = std::fs::read_to_string(cluster.config_path())?.parse()?;
    config["hosts"]["h1"]["admin"] = "127.0.0.1:1".into();
    let path = cluster.dir().join("afar.toml");
    std::fs::write(&path, config.to_string())?;
    Ok(path.to_str().context("a strange path")?.to_owned())
}

/// Runs `work` while h1 answers no peer, and etcd has it as live. A starved host could miss a renewal,
/// so its key is taken off its lease, and h1 is kept from putting that right.
fn while_only_etcd_hears_h1(cluster: &Cluster, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let etcd = tandem_admin::Config::load(&cluster.config_path())?.etcd;
    let key = format!("{}/fleet/live/h1", etcd.prefix);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let connect = || etcd_client::Client::connect(&etcd.endpoints, None);
    cluster.cut(&["h1"], &["h2", "h3", "etcd"])?;
    runtime.block_on(async { connect().await?.put(&*key, "", None).await })?;
    work()?;
    runtime.block_on(async { connect().await?.delete(&*key, None).await })?;
    cluster.heal()
}

#[test]
fn a_host_that_only_etcd_hears_keeps_its_disks() -> Result<()> {
    let cluster = hosts(3).netns().args(["--no-tls"]).up()?;
    let mut guest = dirty_disks(&cluster, 1)?.remove(0);
    let afar = config_from_afar(&cluster)?;
    let fail_over = [&FAILOVER[..], &["--config", &afar]].concat();
    while_only_etcd_hears_h1(&cluster, || cluster.waits_for(&fail_over, "still renews its lease"))?;
    Ok(guest.write(0, &[1; 512])?)
}

#[test]
fn status_does_not_call_a_host_down_that_is_only_out_of_reach() -> Result<()> {
    let cluster = hosts(3).up()?;
    let afar = config_from_afar(&cluster)?;
    let says = |code: &str, not: &str| {
        wait_for(code, || {
            let status = cluster.run(&["status", "--config", &afar])?;
            ensure!(status.contains(&format!("h1 [{code}]")) && !status.contains(not), "{status}");
            Ok(())
        })
    };
    says("host-unreachable", "down")?;
    cluster.kill("h1")?;
    says("host-down", "unreachable")
}

#[test]
fn a_host_that_only_etcd_or_only_its_peers_hear_is_not_retired() -> Result<()> {
    let cluster = hosts(3).netns().args(["--no-tls"]).up()?;
    let mut guest = dirty_disks(&cluster, 1)?.remove(0);
    let afar = config_from_afar(&cluster)?;
    let retire = ["host", "retire", "h1", "--keep-key", "--config", &afar];
    cluster.cut(&["h1"], &["etcd"])?;
    wait_for("its lease to lapse", || {
        ensure!(cluster.status()?["hosts"][0]["registered"] == false);
        Ok(())
    })?;
    let refusal = cluster.refusal(&[&retire[..], &["--timeout", "2m"]].concat())?;
    ensure!(refusal.contains("still running"), "{refusal}");

    cluster.heal()?;
    wait_for("its new lease", || {
        ensure!(cluster.status()?["hosts"][0]["registered"] == true);
        Ok(())
    })?;
    while_only_etcd_hears_h1(&cluster, || cluster.waits_for(&retire, "still renews its lease"))?;
    Ok(guest.write(0, &[1; 512])?)
}

#[test]
fn a_moment_of_silence_does_not_retire_a_host_that_has_no_lease() -> Result<()> {
    let cluster = hosts(3).up()?;
    let afar = config_from_afar(&cluster)?;
    cluster.pause("h1")?;
    wait_for("its lease to lapse", || {
        ensure!(cluster.status()?["hosts"][0]["registered"] == false);
        Ok(())
    })?;
    cluster.refusal(&[
        "host",
        "retire",
        "h1",
        "--keep-key",
        "--config",
        &afar,
        "--timeout",
        "2s",
    ])?;
    cluster.resume("h1")?;
    cluster.wait_until_up("h1")
}

#[test]
fn runs_at_once_agree_on_the_disks_of_a_silent_host_and_its_guests_stay_out() -> Result<()> {
    let cluster = hosts(4).up()?;
    let mut guests = dirty_disks(&cluster, 6)?;
    cluster.pause("h1")?;
    let runs = std::thread::scope(|scope| {
        let runs: Vec<_> = (0..3).map(|_| scope.spawn(|| fail_over(&cluster))).collect();
        runs.into_iter()
            .map(|run| run.join().expect("it does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    assert!(runs.iter().all(|run| addresses(run) == addresses(&runs[0])), "{runs:?}");
    cluster.resume("h1")?;
    assert!(guests.iter_mut().all(|guest| guest.write(0, &[9; 512]).is_err()));
    check_served(&cluster, &runs[0], 6)
}

#[test]
fn a_run_that_is_killed_halfway_is_finished_by_the_next() -> Result<()> {
    let cluster = hosts(3).up()?;
    dirty_disks(&cluster, 4)?;
    cluster.kill("h1")?;
    // No takeover ends without the array.
    cluster.pause("array")?;
    let mut run = cluster.command(&FAILOVER).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    wait_for("a disk to leave h1", || {
        let disks = cluster.status()?["disks"].take();
        ensure!(disks.as_array().into_iter().flatten().any(|it| it["attached_to"] != "h1"));
        Ok(())
    })?;
    run.kill()?;
    run.wait()?;
    cluster.resume("array")?;
    let disks = wait_for("the disks to be served", || fail_over(&cluster))?;
    assert!(disks.iter().any(|it| it.moved_earlier), "{disks:?}");
    check_served(&cluster, &disks, 4)
}

#[test]
fn a_disk_that_must_wait_is_named_and_does_not_hold_up_the_others() -> Result<()> {
    let cluster = hosts(4).set("standbys", "0").up()?;
    dirty_disks(&cluster, 1)?;
    let mirror = cluster.show("d0")?.holders.remove(1);
    // This one has all of its data on the array.
    cluster.run(&["disk", "create", "d1", "--size", "64M", "--policy", "write-through"])?;
    Client::connect(&cluster.attach("d1", "h1")?.nbd, PATIENCE)?.write(0, &data("d1"))?;
    // A mirror that had restarted could not vouch for the log alone, so this one is only paused.
    cluster.pause(&mirror)?;
    cluster.kill("h1")?;

    let output = cluster.command(&FAILOVER).arg("--json").output()?;
    let (message, mut disks) = (
        String::from_utf8(output.stderr)?,
        serde_json::from_slice::<Failover>(&output.stdout)?.disks,
    );
    assert!(!output.status.success() && message.contains("d0: "), "{message}");
    let waiting = disks.remove(0);
    assert!(waiting.nbd.is_none() && waiting.problem.is_some_and(|it| it.contains(&mirror)));
    check_served(&cluster, &disks, 1)?;

    cluster.resume(&mirror)?;
    let disks = wait_for("d0 to be served", || fail_over(&cluster))?;
    assert_eq!(disks[0].host, waiting.host);
    check_served(&cluster, &disks, 2)
}

/// Fails a dirty disk over to h2, which pauses in its load, and changes the disk there in every way.
/// Returns the guest, and what the start of the disk must now hold.
fn change_during_a_load(cluster: &Cluster, pause: &str) -> Result<(Client, Vec<u8>)> {
    cluster.rebuild_host("h2", 256 << 20, ("index_load_pause", pause))?;
    let mut image: Vec<u8> = (0..4 << 20).map(|at| (at % 251) as u8).collect();
    dirty_disks(cluster, 1)?[0].write(0, &image)?;
    cluster.kill("h1")?;
    let mut guest = Client::connect(&cluster.force_attach("d0", "h2")?.nbd, PATIENCE)?;
    // Part of a block, a whole block, a write that travels as drafts, and zeros.
    for (at, len, byte) in [(512, 512, 1), (8192, 4096, 2), (1 << 20, 1 << 20, 3), (65536, 8192, 0)]
    {
        let new = &mut image[at..at + len];
        new.fill(byte);
        match byte {
            0 => guest.zero(at as u64, len as u32)?,
            _ => guest.write(at as u64, new)?,
        }
        assert!(guest.read(at as u64, len as u32)? == new);
    }
    Ok((guest, image))
}

#[test]
fn a_read_that_waits_for_the_index_sees_the_old_log_under_the_new_writes() -> Result<()> {
    let cluster = hosts(3).up()?;
    let (mut guest, image) = change_during_a_load(&cluster, "3s")?;
    assert!(guest.read(0, 4 << 20)? == image);
    Ok(())
}

#[test]
fn what_was_written_during_a_load_that_never_ended_survives_the_next_takeover() -> Result<()> {
    let cluster = hosts(3).up()?;
    let (mut guest, mut image) = change_during_a_load(&cluster, "1h")?;
    cluster.wait_for_disk("d0", "to be repaired", |it| it.underprotected_bytes == Some(0))?;
    // Without peers, this write goes to the array, over a dirty block that h2 knows nothing of.
    cluster.kill("h3")?;
    cluster.wait_for_disk("d0", "to write through", |it| it.state == "write-through")?;
    image[3 << 20..][..4096].fill(4);
    guest.write(3 << 20, &[4; 4096])?;
    assert_eq!(cluster.show("d0")?.dirty_bytes, None);

    cluster.start("h3")?;
    let mut guest = Client::connect(&cluster.force_attach("d0", "h3")?.nbd, PATIENCE)?;
    assert!(guest.read(0, 4 << 20)? == image);
    Ok(())
}

/// Each `disk set` is counted in the entry, and several fit into the time that a silent host has to answer.
#[test]
fn commands_that_keep_coming_do_not_hold_a_failover_up() -> Result<()> {
    let cluster = hosts(3).up()?;
    dirty_disks(&cluster, 1)?;
    cluster.pause("h1")?;
    let disks = std::thread::scope(|scope| {
        let failover = scope.spawn(|| fail_over(&cluster));
        while !failover.is_finished() {
            cluster.run(&["disk", "set", "d0", "--weight", "1"])?;
            std::thread::sleep(Duration::from_millis(100));
        }
        failover.join().expect("it does not panic")
    })?;
    check_served(&cluster, &disks, 1)
}

#[test]
fn a_host_that_reaches_neither_its_peers_nor_the_array_says_so_and_needs_no_force() -> Result<()> {
    let cluster = hosts(3).netns().up()?;
    dirty_disks(&cluster, 2)?;
    cluster.cut(&["h1"], &["h2", "h3"])?;
    cluster.refusal(&FAILOVER)?;

    cluster.cut(&["h1"], &["array"])?;
    wait_for("status to name the host", || {
        let status = cluster.status()?;
        let problems = status["problems"].as_array().context("no problems")?;
        ensure!(problems.iter().any(|it| it["code"] == "host-isolated" && it["hosts"][0] == "h1"));
        Ok(())
    })?;
    check_served(&cluster, &fail_over(&cluster)?, 2)
}

#[test]
fn a_host_that_has_lost_etcd_too_is_still_named_as_isolated() -> Result<()> {
    let cluster = hosts(3).netns().up()?;
    dirty_disks(&cluster, 1)?;
    cluster.cut(&["h1"], &["h2", "h3", "array", "etcd"])?;
    wait_for("status to name both troubles", || {
        let status = cluster.status()?;
        let problems = status["problems"].as_array().context("no problems")?;
        for code in ["host-isolated", "etcd-unreachable"] {
            ensure!(problems.iter().any(|it| it["code"] == code && it["hosts"][0] == "h1"));
        }
        Ok(())
    })
}

#[test]
fn after_a_power_cut_a_busy_disk_goes_on_without_a_host_that_is_excused() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut guest = dirty_disks(&cluster, 1)?.remove(0);
    let writer = std::thread::spawn(move || {
        while guest.write(1 << 20, &[1; 4096]).is_ok() {
            std::thread::sleep(Duration::from_millis(5));
        }
    });
    cluster.kill_together(&["h1", "h2", "h3"])?;
    writer.join().expect("the writer only stops");
    ["h1", "h2"].into_iter().try_for_each(|host| cluster.start(host))?;
    wait_for("the disk to wait for h3 alone", || {
        let disk: serde_json::Value = cluster.json(&["disk", "show", "d0"])?;
        ensure!(disk["state"] == "waiting" && disk["waiting_for"] == serde_json::json!(["h3"]));
        Ok(())
    })?;
    assert!(cluster.run(&["status"])?.contains("`host excuse`"));
    assert!(cluster.json::<serde_json::Value>(&["host", "excuse", "h9"]).is_err());
    cluster.json::<serde_json::Value>(&["host", "excuse", "h3"])?;
    let mut guest = Client::connect(&cluster.attach("d0", "h1")?.nbd, PATIENCE)?;
    assert!(guest.read(0, 64 << 10)? == data("d0"));
    Ok(())
}

#[test]
fn an_excuse_that_comes_before_any_takeover_does_not_pass_for_done() -> Result<()> {
    let cluster = hosts(3).up()?;
    dirty_disks(&cluster, 1)?;
    cluster.kill_together(&["h1", "h2", "h3"])?;
    let refusal = cluster.run(&["host", "excuse", "h1"]).err().context("it succeeded")?;
    ensure!(format!("{refusal:#}").contains("nothing to excuse"), "{refusal:#}");
    Ok(())
}

#[test]
fn a_disk_whose_size_no_host_can_check_does_not_hold_up_the_answer() -> Result<()> {
    let (san, cluster) = (tandem_cluster::harness::San::tgt(200 << 20)?, hosts(3).up()?);
    let risk = "--allow-preempt-without-abort";
    cluster.run(&["disk", "add", "lun", "--size", "8M", "--volume", &san.uri(), risk])?;
    drop((san, dirty_disks(&cluster, 1)?));
    cluster.kill("h1")?;
    // As a disk of release 0.3.0 is, if its first host has died before opening it.
    cluster.edit_entry("lun", |entry| {
        let (host, generation) = ("h1".parse().unwrap(), tandem_protocol::Generation(1));
        entry.attachment = Some(tandem_protocol::Attachment { host, generation });
        (entry.generation, entry.stamp) = (generation, Default::default());
    })?;
    let output =
        cluster.command(&[&FAILOVER[..], &["--json", "--timeout", "10m"]].concat()).output()?;
    let Failover { disks } = serde_json::from_slice(&output.stdout)?;
    let outcomes = Vec::from_iter(disks.iter().map(|it| (&*it.name, it.nbd.is_some())));
    assert_eq!(outcomes, [("d0", true), ("lun", false)], "{disks:?}");
    Ok(())
}

/// Aborts h1's daemon until that holds d0 back. It has d1 too.
fn hold_back_d0(cluster: &Cluster) -> Result<()> {
    drop(dirty_disks(cluster, 2)?);
    // From now on d0 has a request at the array whenever a host has claimed it.
    cluster.spoil_volume("d0", VolumeFault::LoseCommands(u32::MAX))?;
    cluster.kill("h1")?;
    let is_held_back = || {
        let detail = cluster.show("d0")?.detail.unwrap_or_default();
        let seconds = detail.split_once("alone for ").and_then(|it| it.1.split(' ').next());
        anyhow::Ok(seconds.and_then(|it| it.parse().ok()) > Some(60_u64))
    };
    let mut aborts = 0;
    loop {
        cluster.start("h1")?;
        Client::connect(&cluster.attach("d1", "h1")?.nbd, PATIENCE)?.write(1 << 20, &[1; 512])?;
        if is_held_back()? {
            break;
        }
        ensure!(aborts < 10, "{:?}", cluster.show("d0")?);
        cluster.wait_for_disk("d0", "a claim", |it| it.state == "recovering")?;
        kill_process(
            Pid::from_raw(cluster.process("h1")?.pid as i32).context("a pid")?,
            Signal::ABORT,
        )?;
        wait_until("the abort", || !cluster.is_alive("h1"))?;
        aborts += 1;
    }
    ensure!(aborts >= 2 && cluster.run(&["status"])?.contains("crashed again and again"));
    cluster.spoil_volume("d0", VolumeFault::Heal).map(drop)
}

#[test]
fn it_passes_over_a_host_that_holds_the_disk_back() -> Result<()> {
    let cluster = hosts(3).up()?;
    hold_back_d0(&cluster)?;
    // h1 is now the host with the least load.
    cluster.force_attach("d1", "h3")?;
    for name in ["a", "b", "c", "d"] {
        cluster.create_disk(name, "8M")?;
        cluster.attach(name, "h3")?;
    }
    cluster.force_attach("d0", "h2")?;
    cluster.kill("h2")?;
    let Failover { disks } = cluster.json(&["host", "failover", "h2"])?;
    check_served(&cluster, &disks, 1)
}

#[test]
fn it_passes_over_a_host_that_holds_a_hot_plugged_disk_back() -> Result<()> {
    let cluster = hosts(3).up()?;
    hold_back_d0(&cluster)?;
    // The group goes to h1, which has the least load.
    for name in ["a", "b", "c", "d"] {
        cluster.create_disk(name, "8M")?;
        cluster.attach(name, "h3")?;
    }
    cluster.force_attach("d1", "h2")?;
    cluster.run(&["disk", "set", "d1", "--group", "guest"])?;
    let qemu = qemu_with(Some("guest"), &cluster.force_attach("d0", "h2")?.nbd)?;
    cluster.run(&["disk", "checkpoint", "--group", "guest", "--job", "a"])?;
    cluster.run(&["disk", "checkpoint", "--group", "guest", "--job", "a", "--release"])?;
    cluster.kill("h2")?;
    drop(qemu);
    let Failover { mut disks } = cluster.json(&["host", "failover", "h2"])?;
    disks.retain(|it| it.name == "d0");
    check_served(&cluster, &disks, 1)
}

#[test]
fn a_daemon_that_aborts_again_and_again_on_one_disk_holds_only_that_one_back() -> Result<()> {
    let cluster = hosts(2).up()?;
    hold_back_d0(&cluster)?;
    cluster.stop("h1")?;
    cluster.start("h1")?;
    let mut guest = Client::connect(&cluster.attach("d0", "h1")?.nbd, PATIENCE)?;
    ensure!(guest.read(0, 64 << 10)? == data("d0"));
    Ok(())
}
