//! The operator's commands: what they print, what they refuse, and that no dead part hangs them.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tandem_admin::Config;
use tandem_cluster::harness::{
    Builder, Cluster, KillOnDrop, TIMEOUT, run_tool, wait_for, wait_until,
};
use tandem_guest::{Client, Error};

const DATA: [u8; 4096] = [7; 4096];

/// Dirty data stays dirty until something asks for it to be drained.
fn cluster() -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M").set("hold", "1h")
}

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn run(cluster: &Cluster, line: &str) -> Result<Value> {
    cluster.json(&words(line))
}

fn assert_refused(cluster: &Cluster, line: &str, hint: &str) -> Result<()> {
    let message = cluster.refusal(&words(line))?;
    ensure!(message.contains(hint), "{line}: {message}");
    Ok(())
}

/// Makes the disk `vm`, with one dirty block, on h1.
fn dirty_disk(cluster: &Cluster) -> Result<Client> {
    cluster.create_disk("vm", "16M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(0, &DATA)?;
    Ok(guest)
}

fn is_on_the_array(cluster: &Cluster) -> Result<bool> {
    Ok(std::fs::read(cluster.array_path("vm"))?.starts_with(&DATA))
}

fn wait_for_host(cluster: &Cluster, index: usize, field: &str, value: bool) -> Result<()> {
    wait_for(field, || {
        let host = cluster.status()?["hosts"][index].take();
        ensure!(host[field] == value, "{host}");
        Ok(())
    })
}

fn wait_to_hear_that_h1_lacks_etcd(cluster: &Cluster) -> Result<()> {
    wait_for("h1 to say why it waits", || {
        let status = cluster.status()?;
        ensure!(status["hosts"][0]["detail"].to_string().contains("cannot use etcd"), "{status}");
        Ok(())
    })
}

#[test]
fn create_can_be_repeated_but_not_contradicted() -> Result<()> {
    let cluster = cluster().hosts(1).up()?;
    let made = run(&cluster, "disk create vm --size 16M")?;
    assert_eq!(run(&cluster, "disk create vm --size 16M")?, made);
    for (line, hint) in [
        ("disk create vm --size 32M", "another size"),
        ("disk create vm --size 16M --copies 3", "another number of copies"),
        ("disk create ../vm --size 16M", "not a disk name"),
        ("disk create odd --size 1000", "multiple of 512"),
        ("disk create lone --size 1M --copies 1", "2 or 3"),
        ("disk attach none --host h1", "no disk none"),
        ("disk attach vm --host h9", "no host h9"),
        ("disk migrate vm --finish", "not migrating"),
        ("host evacuate h9", "no host h9"),
    ] {
        assert_refused(&cluster, line, hint)?;
    }

    run(&cluster, "disk drain vm")?;
    run(&cluster, "disk detach vm")?;
    run(&cluster, "disk set vm --write-limit 500 --weight 3")?;
    let shown = run(&cluster, "disk show vm")?;
    let fields = ["state", "owner", "dirty_bytes", "guest_writes", "write_limit", "weight"];
    assert_eq!(json!(fields.map(|it| &shown[it])), json!(["detached", null, 0, null, 500, 3]));
    Ok(())
}

#[test]
fn a_removed_disks_volume_can_be_added_again_with_its_data() -> Result<()> {
    let cluster = cluster().up()?;
    dirty_disk(&cluster)?;
    assert_refused(&cluster, "disk remove vm", "detach")?;
    assert_refused(&cluster, "disk add twin --volume vm.raw --size 16M", "belongs to disk vm")?;
    cluster.detach("vm")?;
    for _ in 0..2 {
        run(&cluster, "disk remove vm")?;
    }

    assert_refused(&cluster, "disk create vm --size 16M", "has been used")?;
    assert_refused(&cluster, "disk add old --volume vm.raw --size 1G", "has only")?;
    assert_eq!(
        run(&cluster, "disk add old --volume vm.raw --size 16M")?["journal_bytes"],
        64 << 20
    );
    let mut guest = Client::connect(&cluster.attach("old", "h2")?.nbd, TIMEOUT)?;
    assert_eq!(guest.read(0, 4096)?, DATA);
    Ok(())
}

#[test]
fn a_drain_sent_to_a_paused_owner_is_finished_by_the_caretaker() -> Result<()> {
    let cluster = cluster().up()?;
    dirty_disk(&cluster)?;
    cluster.pause("h1")?;
    cluster.drain("vm")?;
    assert!(is_on_the_array(&cluster)?);
    Ok(())
}

#[test]
fn detach_under_a_client_is_refused_unless_forced() -> Result<()> {
    let cluster = cluster().up()?;
    let mut guest = dirty_disk(&cluster)?;
    assert_refused(&cluster, "disk detach vm", "would fail from then on")?;
    guest.write(0, &DATA)?;

    cluster.force_detach("vm")?;
    assert!(is_on_the_array(&cluster)?);
    assert!(guest.write(0, &DATA).is_err());

    // The stale connection is still open, and is no reason to refuse.
    let socket = cluster.attach("vm", "h1")?.vhost_user.expect("there is a vhost-user socket");
    let vhost_guest = Client::connect(&format!("vhost-user:{}", socket.display()), TIMEOUT)?;
    assert_refused(&cluster, "disk detach vm", "1 open connection")?;
    drop(vhost_guest);
    cluster.detach("vm")
}

#[test]
fn a_disk_can_be_detached_after_its_host_has_shut_down_but_only_by_force() -> Result<()> {
    let cluster = cluster().up()?;
    dirty_disk(&cluster)?;
    cluster.stop("h1")?;
    assert_refused(&cluster, "disk detach vm", "bring h1 back, or pass --force")?;
    cluster.force_detach("vm")?;
    assert!(is_on_the_array(&cluster)?);
    cluster.attach("vm", "h2").map(drop)
}

#[test]
fn an_attach_waits_for_the_disks_sockets_and_says_so() -> Result<()> {
    let cluster = cluster().up()?;
    cluster.create_disk("vm", "16M")?;
    let obstacle = cluster.dir().join("sockets/h1/vm.nbd");
    std::fs::create_dir_all(obstacle.join("in the way"))?;
    wait_for("the attach to get that far", || {
        assert_refused(&cluster, "disk attach vm --host h1 --timeout 3s", "the disk's sockets")
    })?;
    ensure!(cluster.show("vm")?.detail.is_some_and(|it| it.contains("the disk's sockets")));
    std::fs::remove_dir_all(obstacle)?;
    Ok(Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &DATA)?)
}

#[test]
fn a_deleted_socket_is_made_again_and_no_attach_prints_it_before() -> Result<()> {
    let cluster = cluster().up()?;
    cluster.create_disk("vm", "16M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    let delete = || std::fs::remove_file(uri.rsplit("socket=").next().unwrap_or_default());
    delete()?;
    wait_for("the socket to be back", || Ok(Client::connect(&uri, TIMEOUT)?))?;
    delete()?;
    Ok(Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &DATA)?)
}

#[test]
fn a_disk_is_discarded_with_or_without_its_volume_and_frees_its_hosts() -> Result<()> {
    for is_deleted in [true, false] {
        let cluster = cluster().up()?;
        let mut guest = dirty_disk(&cluster)?;
        if is_deleted {
            cluster.kill_together(&["array", "h1"])?;
            std::fs::remove_file(cluster.array_path("vm"))?;
            cluster.start("array")?;
            cluster.start("h1")?;
        }
        assert_refused(&cluster, "disk remove vm --keep-fence", "detach")?;
        for _ in 0..2 {
            run(&cluster, "disk remove vm --discard")?;
        }
        ensure!(!cluster.run(&["disk", "remove", "vm"])?.contains("plain image"));
        wait_until("the guest's errors", || guest.write(0, &DATA).is_err())?;
        for host in cluster.hosts() {
            cluster.run(&["host", "evacuate", &host])?;
        }
        // Nobody has taken the fence for a sign that etcd has lost data.
        cluster.create_disk("next", "16M")?;
    }
    Ok(())
}

#[test]
fn a_command_that_finds_nothing_to_do_lets_no_earlier_swap_land() -> Result<()> {
    let cluster = cluster().up()?;
    let overtakes = |line: &str| {
        // This swap expects the revision from before the command.
        let mut outcome = Ok(Value::Null);
        let late = cluster.edit_entry("vm", |_| outcome = run(&cluster, line));
        outcome?;
        ensure!(late.is_err_and(|it| it.to_string().contains("changed meanwhile")), "{line}");
        Ok(())
    };
    cluster.create_disk("vm", "16M")?;
    overtakes("disk detach vm")?;
    overtakes("disk migrate vm --abort")?;
    overtakes("disk set vm --weight 1")?;
    overtakes("disk resize vm --size 16M")?;
    cluster.attach("vm", "h1")?;
    cluster.drain("vm")?;
    overtakes("disk attach vm --host h1")?;
    cluster.migrate("vm", "h2")?;
    overtakes("disk migrate vm --to h2")
}

/// To a host, a caller that is stopped is like one whose hanging up has been lost in the network.
#[test]
fn a_command_that_waits_at_a_host_without_etcd_does_not_undo_a_later_one() -> Result<()> {
    let cluster = cluster().netns().up()?;
    let mut guest = dirty_disk(&cluster)?;
    let signal = |name, pid: u32| run_tool(Command::new("kill").arg(name).arg(pid.to_string()));
    let overtake = |earlier: &str, path: &str, later: &str| {
        let logged = |word: &str| {
            let log = cluster.log("h2").unwrap_or_default();
            log.lines().filter(|it| it.contains(path) && it.contains(word)).count()
        };
        cluster.cut(&["h2"], &["etcd"])?;
        let caller = KillOnDrop(cluster.command(&words(earlier)).spawn()?);
        wait_until("h2 to be asked", || logged("access: asked") > 0)?;
        signal("-STOP", caller.id())?;
        run(&cluster, later)?;
        cluster.heal()?;
        wait_until("h2 to answer", || logged("access: ") >= 2 * logged("access: asked"))?;
        let view = run(&cluster, "disk show vm")?;
        ensure!(view["attached_to"] == "h1" && view["migrating_to"].is_null(), "{earlier}: {view}");
        Ok(caller)
    };
    overtake("disk attach vm --host h2 --force", "/attach", "disk attach vm --host h1")?;
    guest.write(0, &DATA)?;
    let mut caller = overtake("disk migrate vm --to h2", "/prepare", "disk migrate vm --abort")?;

    // A caller that is still there asks again.
    signal("-CONT", caller.id())?;
    ensure!(caller.wait()?.success() && run(&cluster, "disk show vm")?["migrating_to"] == "h2");
    Ok(())
}

/// Interrupts a command whose request is held up on its way to `host`. Returns what delivers that request
/// and waits for the answer. The cluster must have no TLS.
fn hold_up(cluster: &Cluster, host: &str, line: &str) -> Result<impl FnOnce() -> Result<()>> {
    let real = Config::load(&cluster.config_path())?.hosts[&host.parse()?].admin.clone();
    let (network, detour) = (TcpListener::bind("127.0.0.1:0")?, cluster.dir().join("detour.toml"));
    let config = std::fs::read_to_string(cluster.config_path())?;
    std::fs::write(&detour, config.replace(&real, &network.local_addr()?.to_string()))?;
    let _caller = KillOnDrop(cluster.command(&words(line)).env("TANDEM_CONFIG", detour).spawn()?);
    network.set_nonblocking(true)?;
    let request = wait_for("the request", || {
        let (mut caller, mut head) = (BufReader::new(network.accept()?.0), String::new());
        while caller.read_line(&mut head)? > "\r\n".len() {}
        ensure!(head.starts_with("POST /v1/disks/") && head.ends_with("\r\n\r\n"), "{head}");
        Ok(head)
    })?;
    Ok(move || {
        let mut host = TcpStream::connect(real)?;
        host.set_read_timeout(Some(TIMEOUT))?;
        host.write_all(request.as_bytes())?;
        let mut answer = String::new();
        BufReader::new(host).read_line(&mut answer)?;
        ensure!(answer.contains("409"), "{answer}");
        Ok(())
    })
}

#[test]
fn an_interrupted_attach_does_not_undo_a_finished_migration() -> Result<()> {
    let cluster = cluster().args(["--no-tls"]).up()?;
    dirty_disk(&cluster)?;
    let mut guest = Client::connect(&cluster.migrate("vm", "h2")?.nbd, TIMEOUT)?;
    let deliver = hold_up(&cluster, "h1", "disk attach vm --host h1 --force")?;
    cluster.finish_migration("vm")?;
    deliver()?;
    Ok(guest.write(0, &DATA)?)
}

#[test]
fn an_interrupted_detach_does_not_undo_a_later_attach() -> Result<()> {
    let cluster = cluster().args(["--no-tls"]).up()?;
    let mut guest = dirty_disk(&cluster)?;
    let deliver = hold_up(&cluster, "h1", "disk detach vm --force")?;
    cluster.attach("vm", "h1")?;
    deliver()?;
    Ok(guest.write(0, &DATA)?)
}

#[test]
fn an_interrupted_finish_does_not_finish_the_next_migration() -> Result<()> {
    let cluster = cluster().args(["--no-tls"]).up()?;
    let mut guest = dirty_disk(&cluster)?;
    cluster.migrate("vm", "h2")?;
    let deliver = hold_up(&cluster, "h2", "disk migrate vm --finish")?;
    run(&cluster, "disk migrate vm --abort")?;
    cluster.migrate("vm", "h2")?;
    deliver()?;
    guest.write(0, &DATA)?;
    cluster.finish_migration("vm")
}

#[test]
fn an_interrupted_release_does_not_release_the_next_checkpoint() -> Result<()> {
    let cluster = cluster().args(["--no-tls"]).up()?;
    dirty_disk(&cluster)?;
    run(&cluster, "disk checkpoint vm --job a")?;
    let deliver = hold_up(&cluster, "h1", "disk checkpoint vm --job a --release")?;
    run(&cluster, "disk checkpoint vm --job a --release")?;
    run(&cluster, "disk checkpoint vm --job a")?;
    deliver()?;
    ensure!(run(&cluster, "disk show vm")?["checkpoint"].is_object());
    Ok(())
}

#[test]
fn an_interrupted_checkpoint_is_not_made_after_a_release() -> Result<()> {
    let cluster = cluster().args(["--no-tls"]).up()?;
    dirty_disk(&cluster)?;
    let deliver = hold_up(&cluster, "h1", "disk checkpoint vm --job a")?;
    run(&cluster, "disk checkpoint vm --job a --release")?;
    deliver()?;
    ensure!(!run(&cluster, "disk show vm")?["checkpoint"].is_object());
    Ok(())
}

#[test]
fn a_discard_that_is_interrupted_fences_its_volume_when_it_is_repeated() -> Result<()> {
    let cluster = cluster().up()?;
    let mut guest = dirty_disk(&cluster)?;
    let epoch = cluster.show("vm")?.epoch;
    cluster.pause("array")?;
    cluster.refusal(&words("disk remove vm --discard --timeout 3s"))?;
    cluster.kill("array")?;
    cluster.start("array")?;
    run(&cluster, "disk remove vm --discard")?;
    let fence = std::fs::read_to_string(cluster.array_path("vm").with_extension("fence"))?;
    ensure!(words(&fence)[0].parse::<u64>()? > epoch, "the fence is at {fence}");
    wait_until("the guest's errors", || guest.write(0, &DATA).is_err())?;
    cluster.create_disk("next", "16M").map(drop)
}

#[test]
fn status_shows_what_it_can_while_etcd_is_down_and_a_host_is_paused() -> Result<()> {
    let cluster = cluster().hosts(4).up()?;
    dirty_disk(&cluster)?;
    cluster.kill("etcd")?;
    cluster.pause("h4")?;
    wait_for("status from the hosts' reports", || {
        let status = cluster.status()?;
        let up: Vec<_> = (0..4).map(|host| &status["hosts"][host]["up"]).collect();
        ensure!(up == [true, true, true, false] && status["disks"][0]["owner"] == "h1", "{status}");
        Ok(())
    })?;
    let shown = cluster.show("vm")?;
    assert_eq!((shown.size, shown.guest_writes), (16 << 20, Some(1)));
    assert_refused(&cluster, "disk create more --size 1M --timeout 1s", "etcd")
}

#[test]
fn a_discard_does_not_count_as_dirty_data_and_is_not_taken_for_clean() -> Result<()> {
    let cluster = cluster().up()?;
    let mut guest = dirty_disk(&cluster)?;
    let figures = || -> Result<_> {
        let shown = run(&cluster, "disk show vm")?;
        Ok(json!([shown["dirty_bytes"], shown["dirty_zero_bytes"]]))
    };
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    guest.write(0, &DATA)?;
    guest.trim(8 << 20, 8 << 20)?;
    assert_eq!(figures()?, json!([4096, 8 << 20]));
    guest.trim(0, 8 << 20)?;
    assert_eq!(figures()?, json!([512, 16 << 20]));
    cluster.drain("vm")?;
    assert_eq!(figures()?, json!([0, 0]));
    Ok(())
}

#[test]
fn figures_that_no_host_can_give_are_null() -> Result<()> {
    let cluster = cluster().up()?;
    dirty_disk(&cluster)?;
    cluster.kill_together(&["h1", "h2", "h3"])?;
    let shown = cluster.show("vm")?;
    assert_eq!((shown.owner.as_deref(), &*shown.state), (Some("h1"), "unknown"));
    assert_eq!([shown.dirty_bytes, shown.underprotected_bytes, shown.guest_writes], [None; 3]);
    assert!(shown.holders.len() >= 2);
    assert_refused(&cluster, "disk drain vm --timeout 3s", "h1 does not answer")
}

#[test]
fn a_migration_is_aborted_even_if_its_destination_is_paused() -> Result<()> {
    let cluster = cluster().up()?;
    let mut source = dirty_disk(&cluster)?;
    let mut destination = Client::connect(&cluster.migrate("vm", "h2")?.nbd, TIMEOUT)?;
    run(&cluster, "disk migrate vm --abort")?;
    assert!(destination.read(0, 4096).is_err());
    assert_refused(&cluster, "disk migrate vm --finish", "not migrating")?;

    cluster.migrate("vm", "h3")?;
    cluster.pause("h3")?;
    for _ in 0..2 {
        assert_eq!(run(&cluster, "disk migrate vm --abort")?["attached_to"], "h1");
    }
    source.write(0, &DATA)?;

    cluster.migrate("vm", "h2")?;
    for _ in 0..2 {
        cluster.finish_migration("vm")?;
    }
    assert!(source.write(0, &DATA).is_err());
    Ok(())
}

#[test]
fn finish_succeeds_only_if_the_disk_is_where_it_was_last_sent() -> Result<()> {
    let cluster = cluster().up()?;
    dirty_disk(&cluster)?;
    let is_refused = || assert_refused(&cluster, "disk migrate vm --finish", "not migrating");
    is_refused()?;
    cluster.migrate("vm", "h1")?;
    cluster.finish_migration("vm")?;

    cluster.migrate("vm", "h2")?;
    cluster.force_attach("vm", "h3")?;
    is_refused()?;

    cluster.migrate("vm", "h2")?;
    cluster.force_attach("vm", "h2")?;
    cluster.finish_migration("vm")
}

#[test]
fn an_attach_or_a_migration_that_times_out_gives_its_own_advice() -> Result<()> {
    let cluster = cluster().up()?;
    cluster.create_disk("d", "16M")?;
    cluster.kill("etcd")?;
    for (line, advice) in [
        ("attach d --host h1", "Start no guest"),
        ("migrate d --to h2", "call it off"),
        ("migrate d --finish", "may have moved"),
        ("migrate d --abort", "Stop that QEMU"),
    ] {
        let said = run(&cluster, &format!("disk {line} --timeout 1s")).unwrap_err().to_string();
        assert!(said.contains(advice) && !said.contains("drain"), "{said}");
    }
    Ok(())
}

#[test]
fn a_migration_to_a_host_that_is_down_is_refused_and_changes_nothing() -> Result<()> {
    let cluster = cluster().up()?;
    dirty_disk(&cluster)?;
    cluster.kill("h3")?;
    assert_refused(&cluster, "disk migrate vm --to h3", "h3 is down")?;
    cluster.migrate("vm", "h2").map(drop)
}

#[test]
fn evacuation_names_attached_disks_and_leaves_nothing_on_the_host() -> Result<()> {
    let cluster = cluster().hosts(4).up()?;
    dirty_disk(&cluster)?;
    assert_refused(&cluster, "host evacuate h1", "still serves vm")?;
    assert_refused(&cluster, "host evacuate h1", "out of service until `tandem host resume h1`")?;
    ensure!(!cluster.refusal(&words("host evacuate h9"))?.contains("out of service"));
    cluster.migrate("vm", "h2")?;
    cluster.finish_migration("vm")?;
    run(&cluster, "host evacuate h1")?;

    // With h1 off, the disk must still survive its owner's death.
    cluster.kill_together(&["h1", "h2"])?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h3")?.nbd, TIMEOUT)?;
    assert_eq!(guest.read(0, 4096)?, DATA);

    cluster.start("h1")?;
    wait_for_host(&cluster, 0, "evacuating", true)?;
    run(&cluster, "host resume h1")?;
    wait_for_host(&cluster, 0, "evacuating", false)
}

#[test]
fn a_retired_host_comes_back_only_with_new_flash() -> Result<()> {
    let cluster = cluster().up()?;
    assert_refused(&cluster, "host retire h3", "still running")?;
    cluster.pause("h3")?;
    for _ in 0..2 {
        run(&cluster, "host retire h3")?;
    }
    cluster.resume("h3")?;
    wait_until("h3 to stop by itself", || !cluster.is_alive("h3"))?;
    assert_refused(&cluster, "host run h3", "was retired")?;

    cluster.wipe_flash("h3")?;
    cluster.start("h3")?;
    wait_for_host(&cluster, 2, "up", true)?;
    wait_for_host(&cluster, 2, "retired", false)
}

#[test]
fn a_host_started_while_etcd_is_down_waits_for_it() -> Result<()> {
    let cluster = cluster().up()?;
    dirty_disk(&cluster)?;
    cluster.kill_together(&["etcd", "h1"])?;
    cluster.start("h1")?;
    wait_to_hear_that_h1_lacks_etcd(&cluster)?;
    cluster.start("etcd")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    assert_eq!(guest.read(0, 4096)?, DATA);
    Ok(())
}

#[test]
fn a_host_cut_off_from_etcd_says_so_and_hears_what_it_missed_once_healed() -> Result<()> {
    let cluster = cluster().netns().up()?;
    let mut stale = dirty_disk(&cluster)?;
    cluster.isolate("h1")?;
    wait_for_host(&cluster, 0, "registered", false)?;
    wait_to_hear_that_h1_lacks_etcd(&cluster)?;
    cluster.force_attach("vm", "h2")?;
    cluster.drain("vm")?;

    cluster.heal()?;
    wait_for_host(&cluster, 0, "registered", true)?;
    assert!(matches!(stale.write(0, &DATA), Err(Error::Refused(_) | Error::Lost(_))));
    assert_eq!(cluster.show("vm")?.owner.as_deref(), Some("h2"));
    Ok(())
}

#[test]
fn a_host_that_cannot_reach_the_volume_is_not_ready_for_a_migration() -> Result<()> {
    let cluster = cluster().netns().up()?;
    let mut guest = dirty_disk(&cluster)?;
    cluster.cut(&["h2"], &["array"])?;
    cluster.waits_for(&words("disk migrate vm --to h2"), "cannot reach the disk's volume")?;
    // No intent is left behind, or another destination would be refused.
    run(&cluster, "disk migrate vm --to h3")?;
    run(&cluster, "disk migrate vm --abort")?;
    guest.write(0, &DATA)?;

    cluster.heal()?;
    run(&cluster, "disk migrate vm --to h2")?;
    run(&cluster, "disk migrate vm --finish").map(drop)
}
