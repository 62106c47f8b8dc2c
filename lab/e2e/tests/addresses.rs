//! Whom a disk's addresses serve. The clients are QEMU's own, or this process, which is older than
//! every attachment. `guests/stale.rs` does the same with whole VMs.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{
    Attachment, Cluster, KillOnDrop, TIMEOUT, run_tool, wait_for, wait_until,
};
use tandem_guest::{Client, Request};

fn disk_at_h1() -> Result<(Cluster, Attachment)> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M").up()?;
    cluster.create_disk("vm", "16M")?;
    let printed = cluster.attach("vm", "h1")?;
    Ok((cluster, printed))
}

fn nbd_socket(addresses: &Attachment) -> Result<PathBuf> {
    Ok(addresses.vhost_user.as_ref().context("there is no socket")?.with_extension("nbd"))
}

/// A `qemu-io` that keeps running, and reconnects as a VM's QEMU would.
struct QemuIo(KillOnDrop);

impl QemuIo {
    fn start(addresses: &Attachment) -> Result<Self> {
        let socket = nbd_socket(addresses)?;
        let options = format!(
            "driver=nbd,server.type=unix,server.path={0},reconnect-delay={1},open-timeout={1}",
            socket.display(),
            TIMEOUT.as_secs()
        );
        let mut command = Command::new("qemu-io");
        command.args(["--image-opts", &options]).stdin(Stdio::piped()).stdout(Stdio::piped());
        Ok(Self(KillOnDrop(command.spawn()?)))
    }

    /// Writes one block. Returns false for an error from the daemon, and fails if there is no answer.
    fn writes(&mut self) -> Result<bool> {
        let asked = std::time::Instant::now();
        self.0.stdin.as_mut().context("it is piped")?.write_all(b"write 0 4k\n")?;
        let (mut output, mut byte) = (String::new(), [0]);
        while !output.contains("wrote") && !output.contains("failed") {
            self.0.stdout.as_mut().context("it is piped")?.read_exact(&mut byte)?;
            output.push(byte[0].into());
        }
        ensure!(asked.elapsed() < TIMEOUT, "QEMU gave up reconnecting");
        Ok(output.contains("wrote"))
    }
}

#[test]
fn forced_out_clients_get_errors_from_a_restarted_daemon_while_the_disk_is_away() -> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    cluster.run(&["disk", "set", "vm", "--shared"])?;
    let mut clients = [QemuIo::start(&printed)?, QemuIo::start(&printed.fixed("vm")?)?];
    for client in &mut clients {
        assert!(client.writes()?);
    }
    cluster.kill("h1")?;
    cluster.force_attach("vm", "h2")?;
    cluster.start("h1")?;
    for client in &mut clients {
        assert!(!client.writes()?);
    }
    Ok(())
}

#[test]
fn so_does_the_only_writer_of_a_disk_that_is_not_shared() -> Result<()> {
    for is_fixed in [false, true] {
        let (cluster, printed) = disk_at_h1()?;
        let mut client = QemuIo::start(&if is_fixed { printed.fixed("vm")? } else { printed })?;
        assert!(client.writes()?);
        cluster.kill("h1")?;
        cluster.force_attach("vm", "h2")?;
        cluster.start("h1")?;
        assert!(!client.writes()?);
    }
    Ok(())
}

#[test]
fn a_client_that_starts_as_soon_as_attach_returns_is_served_at_the_fixed_address() -> Result<()> {
    let (cluster, _) = disk_at_h1()?;
    for host in ["h2", "h1"].repeat(10) {
        let fixed = cluster.migrate("vm", host)?.fixed("vm")?;
        assert!(QemuIo::start(&fixed)?.writes()?);
    }
    Ok(())
}

#[test]
fn a_new_disk_with_an_old_name_serves_none_of_the_old_disks_clients() -> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    let mut at_fixed = QemuIo::start(&printed.fixed("vm")?)?;
    assert!(at_fixed.writes()?);
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&["disk", "add", "vm", "--volume", "vm.raw", "--size", "16M"])?;
    assert_ne!(cluster.attach("vm", "h1")?, printed);

    cluster.kill("h1")?;
    cluster.start("h1")?;
    assert!(!at_fixed.writes()?);
    assert!(Client::connect(&printed.nbd, TIMEOUT)?.write(0, &[1; 512]).is_err());
    assert!(QemuIo::start(&printed.fixed("vm")?)?.writes()?);
    Ok(())
}

#[test]
fn a_guest_that_starts_before_its_daemon_is_served_although_a_reboot_emptied_the_sockets()
-> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    let copies = cluster.dir().join("state/h1/offers");
    let is_offer = |file: fs::DirEntry| file.path().extension().is_some_and(|it| it == "offer");
    wait_until("a copy", || fs::read_dir(&copies).is_ok_and(|it| it.flatten().any(is_offer)))?;
    cluster.kill("h1")?;
    fs::remove_dir_all(cluster.dir().join("sockets/h1"))?;
    let mut guest = QemuIo::start(&printed.fixed("vm")?)?;
    cluster.start("h1")?;
    assert!(guest.writes()?);
    Ok(())
}

#[test]
fn with_both_directories_wiped_an_older_process_needs_the_printed_address() -> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    let fixed = printed.fixed("vm")?;
    let mut guest = QemuIo::start(&fixed)?;
    assert!(guest.writes()?);
    cluster.kill("h1")?;
    fs::remove_dir_all(cluster.dir().join("sockets/h1"))?;
    fs::remove_dir_all(cluster.dir().join("state/h1"))?;
    cluster.start("h1")?;
    wait_for("the printed address", || Ok(Client::connect(&printed.nbd, TIMEOUT)?))?;
    assert!(Client::connect(&fixed.nbd, TIMEOUT).is_err());

    // The guest is turned away, which is no error, until the operator vouches for it.
    let turned_away = format!("process {} started before", guest.0.id());
    std::thread::scope(|scope| {
        let write = scope.spawn(|| guest.writes());
        wait_until("a refusal", || cluster.log("h1").is_ok_and(|it| it.contains(&turned_away)))?;
        fs::remove_file(nbd_socket(&fixed)?)?;
        symlink(nbd_socket(&printed)?, nbd_socket(&fixed)?)?;
        ensure!(write.join().is_ok_and(|written| matches!(written, Ok(true))), "it had an error");
        Ok(())
    })?;

    // The link does not lead the next attachment's guest astray.
    cluster.force_detach("vm")?;
    cluster.attach("vm", "h1")?;
    run_tool(Command::new("qemu-io").args(["-f", "raw", "-c", "write 0 4k", &fixed.nbd])).map(drop)
}

#[test]
fn detach_refuses_under_an_idle_client_that_its_restarted_daemon_cannot_see() -> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    let mut guest = QemuIo::start(&printed)?;
    assert!(guest.writes()?);
    let expect_a_refusal = |clients: usize| {
        let refusal = cluster.refusal(&["disk", "detach", "vm"])?;
        ensure!(refusal.contains(&format!("{clients} open connection")), "{refusal}");
        Ok(())
    };
    // An older kernel cannot show that it is the same client that comes back, so its absence counts too.
    let is_old_kernel = is_before_linux_6_9()?;
    expect_a_refusal(1)?;
    cluster.kill("h1")?;
    // The first of these inherits a pid from another namespace, and the second has none.
    for _ in 0..2 {
        let daemon = cluster.start_in_a_pid_namespace("h1")?;
        expect_a_refusal(1)?;
        assert!(guest.writes()?);
        expect_a_refusal(1 + usize::from(is_old_kernel))?;
        drop(daemon);
        let address = nbd_socket(&printed)?;
        wait_until("the daemon to end", || UnixStream::connect(&address).is_err())?;
    }

    let _daemon = cluster.start_in_a_pid_namespace("h1")?;
    assert!(guest.writes()?);
    drop(guest);
    if is_old_kernel {
        return wait_for("only the client's absence to count", || expect_a_refusal(1));
    }
    wait_for("the disk to detach", || cluster.detach("vm"))
}

fn is_before_linux_6_9() -> Result<bool> {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease")?;
    let numbers = release.split(|it: char| !it.is_ascii_digit());
    Ok(numbers.map_while(|it| it.parse::<u32>().ok()).lt([6, 9]))
}

/// This process is that writer. Each daemon has a PID namespace of its own, as in a container.
#[test]
fn an_unseen_writer_that_has_lost_its_place_in_a_restart_never_writes_again() -> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    let (address, connect) = (nbd_socket(&printed)?, || Client::connect(&printed.nbd, TIMEOUT));
    let restart = |daemon: KillOnDrop| {
        drop(daemon);
        wait_until("the daemon to end", || UnixStream::connect(&address).is_err())?;
        cluster.start_in_a_pid_namespace("h1")
    };
    cluster.kill("h1")?;
    let mut daemon = cluster.start_in_a_pid_namespace("h1")?;
    let mut connections = Vec::new();
    for _ in 0..2 {
        connections.push_mut(connect()?).write(0, &[1; 512])?;
        daemon = restart(daemon)?;
    }
    run_tool(Command::new("qemu-io").args(["-f", "raw", "-c", "write -P 2 0 512", &printed.nbd]))?;
    if is_before_linux_6_9()? {
        return Ok(());
    }
    for _ in 0..2 {
        assert!(connect()?.write(0, &[1; 512]).is_err(), "its repeat has replaced a later write");
        assert_eq!(connect()?.read(0, 512)?, [2; 512]);
        wait_for_note(&cluster, "another client has taken the disk")?;
        daemon = restart(daemon)?;
    }
    let renewed = cluster.force_attach("vm", "h1")?;
    Ok(Client::connect(&renewed.nbd, TIMEOUT)?.write(0, &[3; 512])?)
}

fn wait_for_note(cluster: &Cluster, words: &str) -> Result<()> {
    let has_note = |detail: &String| detail.contains(words);
    cluster.wait_for_disk("vm", words, |it| it.detail.iter().any(has_note)).map(drop)
}

/// Starts a proxy that forks for each connection, and returns it with its addresses.
fn forking_proxy(cluster: &Cluster, to: &Attachment) -> Result<(KillOnDrop, Attachment)> {
    const SCRIPT: &str = "
import os, select, socket, sys
listener = socket.create_server(sys.argv[1], family=socket.AF_UNIX)
while True:
    with listener.accept()[0] as near:
        if not os.fork():
            far = socket.socket(socket.AF_UNIX)
            far.connect(sys.argv[2])
            while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 20):
                (far if source is near else near).sendall(data)
            os._exit(0)
";
    let socket = cluster.dir().join("proxy.nbd");
    let mut command = Command::new("python3");
    let proxy = KillOnDrop(command.args(["-c", SCRIPT]).arg(&socket).arg(nbd_socket(to)?).spawn()?);
    wait_until("the proxy to listen", || UnixStream::connect(&socket).is_ok())?;
    let nbd = format!("nbd+unix:///vm?socket={}", socket.display());
    Ok((proxy, Attachment { nbd, vhost_user: Some(socket) }))
}

#[test]
fn a_client_behind_a_forking_proxy_keeps_its_place_until_it_is_back_or_the_proxy_ends() -> Result<()>
{
    let (cluster, printed) = disk_at_h1()?;
    let (proxy, proxied) = forking_proxy(&cluster, &printed)?;
    let write_through = |it: &Attachment| {
        let mut client = Client::connect(&it.nbd, TIMEOUT)?;
        anyhow::Ok(client.write(0, &[1; 512]).map(|()| client)?)
    };
    let restart = || {
        cluster.kill("h1")?;
        cluster.start("h1")?;
        ensure!(write_through(&printed).is_err(), "another has written in its absence");
        anyhow::Ok(())
    };
    // Behind a proxy, this counts as a guest. The second daemon never sees it.
    let mut guest = QemuIo::start(&proxied)?;
    assert!(guest.writes()?);
    (0..2).try_for_each(|_| restart())?;
    wait_for_note(&cluster, &format!("a QEMU behind process {} has the disk", proxy.id()))?;
    assert!(write_through(&proxied).is_err(), "a tool has taken a guest's place");
    assert!(guest.writes()?);
    drop(guest);

    let _tool = wait_for("the disk to be free", || write_through(&proxied))?;
    restart()?;
    Client::connect(&proxied.nbd, TIMEOUT)?.read(0, 512)?;
    assert!(write_through(&printed).is_err(), "a reader has ended a writer's place");
    drop(write_through(&proxied)?);
    wait_for("the disk to be free", || write_through(&printed))?;

    let _tool = wait_for("the disk to be free", || write_through(&proxied))?;
    restart()?;
    drop(proxy);
    wait_for("the disk to detach", || cluster.detach("vm"))
}

#[test]
fn a_guest_behind_a_forking_proxy_still_reads_its_read_only_disk_after_a_restart() -> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    let (_proxy, proxied) = forking_proxy(&cluster, &printed)?;
    let mut guest = QemuIo::start(&proxied)?;
    assert!(guest.writes()?);
    cluster.run(&["disk", "set", "vm", "--read-only"])?;
    cluster.kill("h1")?;
    cluster.start("h1")?;
    // An answer shows that it has accepted its new connection.
    assert!(!guest.writes()?);
    Ok(())
}

/// This process stands for a proxy that speaks NBD itself, at both ends.
#[test]
fn after_migrate_from_an_unknown_writer_gets_the_disk_only_by_finish() -> Result<()> {
    let (cluster, printed) = disk_at_h1()?;
    let mut source = Client::connect(&printed.nbd, TIMEOUT)?;
    source.write(0, &[1; 1024])?;
    let new: Attachment =
        cluster.json(&["disk", "migrate", "vm", "--to", "h2", "--from", &printed.nbd])?;
    let begin_write = |offset| {
        let mut copy = Client::connect(&new.nbd, TIMEOUT)?;
        copy.submit(0, Request::Write { offset, data: &[2; 512], fua: false })?;
        // A read is answered after the daemon has seen the write before it.
        copy.submit(1, Request::Read { offset: 4096, len: 512 })?;
        wait_until("the read", || {
            let mut has_read = false;
            copy.poll(|it| has_read |= it.tag == 1).is_ok() && has_read
        })?;
        anyhow::Ok(copy)
    };
    let stale = begin_write(0)?;
    wait_for_note(&cluster, "its guest has arrived at another host")?;
    source.write(0, &[3; 512])?;
    drop(stale);

    let mut rightful = begin_write(512)?;
    drop(source);
    cluster.finish_migration("vm")?;
    wait_until("its write", || {
        rightful.poll(|it| assert!(it.result.is_ok())).is_ok() && rightful.in_flight() == 0
    })?;
    assert_eq!(rightful.read(0, 1024)?, [[3; 512], [2; 512]].concat());
    Ok(())
}
