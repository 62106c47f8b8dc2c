//! Guests whose QEMU is not the process that connects to the disk's socket.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Context, Result, bail};
use tandem_cluster::harness::{KillOnDrop, TIMEOUT, run_tool, wait_for, wait_until};
use tandem_guest::{Client, Request};

use crate::vm::{FrontEnd, Vm};
use crate::{DISK, Site};

impl Site {
    /// This one process connects for every QEMU. Over NBD it is a proxy, and over vhost-user it passes the socket on.
    fn boot_hidden(&self) -> Result<Vm> {
        let path = self.at_h1.vhost_user.as_ref().context("there is no socket")?;
        let socket = match self.front_end {
            FrontEnd::Nbd => proxy(UnixStream::connect(path.with_extension("nbd"))?)?,
            _ => UnixStream::connect(path)?,
        };
        self.machine("churn").boot_paused_on(OwnedFd::from(socket))
    }
}

fn proxy(server: UnixStream) -> io::Result<UnixStream> {
    let (near, far) = UnixStream::pair()?;
    for (mut from, mut to) in [(near.try_clone()?, server.try_clone()?), (server, near)] {
        thread::spawn(move || {
            io::copy(&mut from, &mut to).ok();
            to.shutdown(Shutdown::Both)
        });
    }
    Ok(far)
}

/// Serves `guest` with NBD's old style of handshake, and makes its requests anew at `disk`.
fn translate(mut guest: UnixStream, mut disk: Client) -> Result<()> {
    let [magic, size] = [0x4202_8186_1253, disk.size_bytes()].map(u64::to_be_bytes);
    guest.write_all(&[&b"NBDMAGIC"[..], &magic, &size, &[0, 0, 0, 1], &[0; 124]].concat())?;
    loop {
        let mut header = [0; 28];
        guest.read_exact(&mut header)?;
        let offset = u64::from_be_bytes(header[16..24].try_into()?);
        let len = u32::from_be_bytes(header[24..].try_into()?);
        let answer = match header[7] {
            0 => disk.read(offset, len),
            1 => {
                let mut data = vec![0; len as usize];
                guest.read_exact(&mut data)?;
                disk.write(offset, &data).map(|()| Vec::new())
            }
            other => bail!("command {other} was not offered"),
        };
        let [magic, errno] = [0x6744_6698, 5 * u32::from(answer.is_err())].map(u32::to_be_bytes);
        guest.write_all(&[&magic, &errno, &header[8..16], &answer.unwrap_or_default()].concat())?;
    }
}

/// Nothing tells such a guest from a tool.
#[test]
fn a_guest_behind_a_proxy_that_speaks_nbd_itself_never_writes_beside_another() -> Result<()> {
    Site::run(FrontEnd::Nbd, |site| {
        let boot_behind_proxy = || {
            let (near, far) = UnixStream::pair()?;
            let disk = Client::connect(&site.at_h1.nbd, TIMEOUT)?;
            thread::spawn(move || translate(near, disk));
            let mut vm = site.machine("churn").boot_paused_on(far.into())?;
            vm.resume().map(|()| vm)
        };
        let boot_plainly = || site.machine("churn").boot_paused(&site.at_h1);
        let first = boot_behind_proxy()?;
        first.expect_work()?;
        assert!(boot_plainly().is_err(), "a QEMU was served beside it");
        let proxy = format!("the writer in process {}", std::process::id());
        site.wait_for_note(&format!("because {proxy} has the disk"))?;
        first.kill()?;

        let plain = wait_for("the disk to be free", boot_plainly)?;
        boot_behind_proxy()?.expect_io_error()?;
        site.wait_for_note(&format!("{proxy} was refused, because QEMU process {}", plain.pid()))
    })
}

pub fn a_qemu_that_another_process_connects_for_is_one_guest_like_any_other(
    site: &Site,
) -> Result<()> {
    let boot_plainly = || site.machine("churn").boot_paused(&site.at_h1);
    let plain = boot_plainly()?;
    assert!(site.boot_hidden().is_err(), "it was served beside a QEMU");
    plain.kill()?;

    let mut first = wait_for("the disk to be free", || site.boot_hidden())?;
    first.resume()?;
    first.expect_work()?;
    assert!(site.boot_hidden().is_err(), "two of its kind were served");
    if let FrontEnd::VhostUser = site.front_end {
        let relay = site.cluster.relay_of("h1")?;
        site.crash_under(&first, "h1")?;
        relay.wait_for_exit()?;
    }
    assert!(boot_plainly().is_err(), "a QEMU was served beside it");
    site.wait_for_note("because a QEMU behind process")?;
    run_tool(&mut site.reader())?;
    assert!(run_tool(&mut site.writer()).is_err(), "a tool wrote beside it");
    first.expect_work()?;
    first.kill()?;

    let _next = wait_for("the disk to be free", || site.boot_hidden())?;
    site.cluster.run(&["disk", "set", DISK, "--shared"])?;
    wait_for("a second QEMU", || site.boot_hidden()).map(drop)
}

pub fn qemu_nbd_takes_a_guests_place_only_if_it_can_write(site: &Site) -> Result<()> {
    let serve = |name: &str, options: &[&str]| {
        let socket = site.cluster.dir().join(name);
        let mut command = Command::new("qemu-nbd");
        command.args(options).args(["--persistent", "-f", "raw", "-k"]).arg(&socket);
        let server = KillOnDrop(command.arg(&site.at_h1.nbd).spawn()?);
        let uri = format!("nbd+unix:///?socket={}", socket.display());
        let read = ["-r", "-f", "raw", "-c", "read -q 0 512", &uri];
        wait_for("qemu-nbd", || run_tool(Command::new("qemu-io").args(read))).map(|_| server)
    };
    let boot_plainly = || site.machine("churn").boot_paused(&site.at_h1);
    let writer = serve("writer", &[])?;
    assert!(boot_plainly().is_err(), "a QEMU was served beside it");
    drop(writer);

    let _backups = [serve("long", &["--read-only"])?, serve("short", &["-r"])?];
    boot_plainly()?.kill()?;
    wait_for("the disk to be free", || site.boot_hidden()).map(drop)
}

/// The old relay starts the rings before it says whose they are.
#[test]
fn a_write_that_is_in_a_ring_at_a_restart_is_judged_by_its_own_process() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let socket = site.at_h1.vhost_user.as_ref().context("there is no socket")?;
        let write_across_a_restart = |vmm: &mut Client| {
            site.cluster.kill("h1")?;
            vmm.submit(0, Request::Write { offset: 0, data: &[2; 512], fua: false })?;
            site.cluster.start("h1")?;
            wait_for("the answer", || {
                let mut has_written = None;
                vmm.poll(|it| has_written = Some(it.result.is_ok()))?;
                has_written.context("it waits")
            })
        };
        let connect = || Client::connect(&socket.display().to_string(), TIMEOUT);
        let mut vmm = connect()?;
        vmm.write(0, &[1; 512])?;
        assert!(write_across_a_restart(&mut vmm)?, "the writer lost its right");
        drop(vmm);

        // This one sets its ring up only while no daemon runs, and by then a tool has the place.
        let late = Client::prepare(&socket.display().to_string().parse()?, TIMEOUT)?;
        let mut tool = Command::new("qemu-io");
        tool.args(["-f", "raw", &site.at_h1.nbd]).stdin(Stdio::piped()).stdout(Stdio::null());
        let mut tool = KillOnDrop(tool.spawn()?);
        tool.stdin.as_mut().context("it is piped")?.write_all(b"write -P 3 0 512\n")?;
        let read = || Client::connect(&site.at_h1.nbd, TIMEOUT)?.read(0, 512);
        wait_until("the tool's write", || read().is_ok_and(|it| it == [3; 512]))?;
        site.cluster.kill("h1")?;
        let mut vmm = late.start()?;
        vmm.submit(0, Request::Write { offset: 0, data: &[2; 512], fua: false })?;
        site.cluster.start("h1")?;
        site.wait_for_note(&format!("was refused, because the writer in process {}", tool.id()))?;
        assert_eq!(read()?, [3; 512]);
        Ok(())
    })
}

/// This process is that VMM.
#[test]
fn a_vmm_of_no_known_name_is_one_guest_like_any_other() -> Result<()> {
    Site::run(FrontEnd::VhostUser, |site| {
        let socket = site.at_h1.vhost_user.as_ref().context("there is no socket")?;
        let start_vmm = || {
            let mut vmm = Client::connect(&socket.display().to_string(), TIMEOUT)?;
            vmm.write(100 << 20, &[1; 512])?;
            anyhow::Ok(vmm)
        };
        let boot = || site.machine("churn").boot_paused(&site.at_h1);
        let mut devices = [start_vmm()?, start_vmm()?];
        assert!(boot().is_err(), "a QEMU was served beside it");
        site.cluster.kill("h1")?;
        site.cluster.start("h1")?;
        devices.iter_mut().try_for_each(|it| it.write(100 << 20, &[2; 512]))?;
        drop(devices);

        let _qemu = wait_for("the disk to be free", boot)?;
        assert!(start_vmm().is_err(), "it was served beside a QEMU");
        site.wait_for_note("was refused, because QEMU process")
    })
}
