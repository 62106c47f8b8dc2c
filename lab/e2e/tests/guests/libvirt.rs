//! The packaged hook and example domain, under a real libvirtd on each host.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Cluster, KillOnDrop, run_tool, wait_for};

use crate::image::Image;
use crate::vm::progress_in;

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");
pub const DISK: &str = "example-root";
pub const VHOST_USER_EXAMPLE: &str = include_str!("../../../../packaging/libvirt/domain.xml");
pub const NBD_EXAMPLE: &str = include_str!("../../../../packaging/libvirt/domain-nbd.xml");

/// One host's libvirtd. Its guests end with it.
pub struct Libvirtd {
    process: KillOnDrop,
    root: PathBuf,
}

/// What runs a host's guests.
#[derive(Clone, Copy)]
pub enum Stack {
    /// The system's libvirt, with QEMU as root.
    System,
    /// A newer libvirt and QEMU, as sites run them: QEMU is `libvirt-qemu`, and libvirt gives it its files.
    Backported,
}

impl Stack {
    pub fn start(self, cluster: &Cluster, host: &str) -> Result<Libvirtd> {
        match self {
            Self::System => Libvirtd::start(cluster, host),
            Self::Backported => Libvirtd::start_backported(cluster, host, "libvirt-qemu"),
        }
    }

    /// An image that this stack's QEMU can read, wherever the checkout is.
    pub fn image(self, cluster: &Cluster) -> Result<Image> {
        let image = Image::build(cluster.dir())?;
        let Self::Backported = self else { return Ok(image) };
        let kernel = image.dir.join("kernel");
        fs::copy(&image.kernel, &kernel)?;
        fs::set_permissions(&image.dir, fs::Permissions::from_mode(0o755))?;
        Ok(Image { qemu: "/usr/bin/qemu-system-x86_64".into(), kernel, ..image })
    }
}

/// Makes two tests of each function that takes a [`Stack`].
macro_rules! on_each_stack {
    ($($test:ident,)*) => {$(
        mod $test {
            #[test]
            fn on_the_systems_libvirt() -> anyhow::Result<()> {
                super::$test(crate::libvirt::Stack::System)
            }

            #[test]
            fn on_backported_libvirt() -> anyhow::Result<()> {
                super::$test(crate::libvirt::Stack::Backported)
            }
        }
    )*};
}
pub(crate) use on_each_stack;

impl Libvirtd {
    pub fn start(cluster: &Cluster, host: &str) -> Result<Self> {
        Self::start_with(cluster, host, &[])
    }

    /// A libvirt that can make NBD reconnect. Its machine has a QEMU with iSCSI and RBD in `/usr/bin`.
    pub fn start_backported(cluster: &Cluster, host: &str, qemu_user: &str) -> Result<Self> {
        let fetch = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fetch-guest-tools");
        let tools = run_tool(Command::new(fetch).arg("--libvirt"))?;
        Self::start_with(
            cluster,
            host,
            &[&format!("{}/libvirt-backports", tools.trim()), qemu_user],
        )
    }

    fn start_with(cluster: &Cluster, host: &str, options: &[&str]) -> Result<Self> {
        let root = cluster.dir().join(host);
        let namespaces = "--pdeathsig KILL unshare --mount --uts --pid --mount-proc --kill-child";
        let mut command = Command::new("setpriv");
        command.args(namespaces.split(' '));
        command.args([concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guests/run-libvirtd"), host]);
        command.arg(&root).arg(cluster.dir()).arg(TANDEM).args(options).stdin(Stdio::null());
        let mut libvirtd = Self { process: KillOnDrop(command.spawn()?), root };
        wait_for("libvirtd to answer", || match libvirtd.process.try_wait()? {
            Some(status) => Ok(Err(anyhow::anyhow!("libvirtd ended: {status}"))),
            None => libvirtd.virsh("list").map(Ok),
        })??;
        Ok(libvirtd)
    }

    /// The process whose namespaces are this machine's.
    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Kills every process of this machine.
    pub fn kill(&mut self) -> Result<()> {
        Ok(self.process.kill()?)
    }

    fn uri(&self) -> String {
        format!("qemu+unix:///system?socket={}/run/libvirt/libvirt-sock", self.root.display())
    }

    pub fn virsh(&self, line: &str) -> Result<String> {
        let mut virsh = Command::new("virsh");
        run_tool(virsh.args(["--keepalive-interval=0", "--connect", &self.uri(), line]))
    }

    pub fn migrate_to(&self, other: &Self) -> Result<String> {
        self.migrate_with("--live", other)
    }

    pub fn migrate_with(&self, flags: &str, other: &Self) -> Result<String> {
        self.migrate_guest("example", flags, other)
    }

    pub fn migrate_guest(&self, guest: &str, flags: &str, other: &Self) -> Result<String> {
        // An emulated guest on a busy machine may never converge on a shorter pause.
        self.virsh(&format!("migrate-setmaxdowntime {guest} 1000"))?;
        let stream = other.root.join("migration");
        let (uri, stream) = (other.uri(), stream.display());
        self.virsh(&format!("migrate {flags} {guest} {uri} --migrateuri unix://{stream}"))
    }

    /// A file of this libvirtd's machine.
    pub fn path_of(&self, file: &str) -> PathBuf {
        format!("/proc/{}/root{file}", self.process.id()).into()
    }

    /// Runs a line of shell among its mounts.
    pub fn shell(&self, line: &str) -> Result<String> {
        let pid = self.process.id().to_string();
        run_tool(Command::new("nsenter").args(["--mount", "--target", &pid, "sh", "-c", line]))
    }

    /// Runs a line of virsh as if Tandem were not installed.
    pub fn virsh_without_hook(&self, line: &str) -> Result<String> {
        self.virsh_unheard("$2", line)
    }

    /// Adds a hook that runs this line of shell, or replaces the one of that name.
    pub fn add_hook(&self, name: &str, line: &str) -> Result<()> {
        let hook = self.path_of(&format!("/etc/libvirt/hooks/qemu.d/{name}"));
        fs::write(&hook, format!("#!/bin/sh\n{line}\n"))?;
        Ok(fs::set_permissions(hook, fs::metadata(TANDEM)?.permissions())?)
    }

    /// Runs a line of virsh while Tandem's hook does not hear of `operation`.
    pub fn virsh_unheard(&self, operation: &str, line: &str) -> Result<String> {
        let hook = self.path_of("/etc/libvirt/hooks/qemu.d/tandem");
        let script = fs::read_to_string(&hook)?;
        self.add_hook("tandem", &format!("[ $2 != {operation} ] || exit 0\n{script}"))?;
        let said = self.virsh(line);
        fs::write(hook, script)?;
        said
    }

    /// From now on the hook runs from a file that is gone, as it is after an upgrade.
    fn delete_program_under_each_hook(&self) -> Result<()> {
        let (path, link) = (self.root.join("bin/tandem"), format!("{TANDEM}.{}.$$", self.pid()));
        let run =
            format!("ln {TANDEM} {link} && exec 9<{link} && rm {link} && exec /proc/self/fd/9");
        fs::remove_file(&path)?;
        fs::write(&path, format!("#!/bin/sh\n{run} \"$@\"\n"))?;
        Ok(fs::set_permissions(path, fs::metadata(TANDEM)?.permissions())?)
    }

    /// A command on this libvirtd's machine.
    pub fn tandem(&self, args: &[&str]) -> Command {
        let pid = self.process.id();
        let mut nsenter = Command::new("nsenter");
        nsenter.args(["--mount", "--uts", &format!("--pid=/proc/{pid}/ns/pid_for_children")]);
        nsenter.args(["--target", &pid.to_string(), TANDEM]).args(args);
        nsenter
    }

    /// What `tandem doctor` says there.
    fn doctor(&self) -> Result<String> {
        let output = self.tandem(&["doctor"]).output()?;
        Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    }

    /// What the last guest here has printed.
    pub fn console(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.root.join("run/console"))?).into_owned())
    }

    /// Waits until the guest has done and verified more I/O here.
    pub fn expect_work(&self) -> Result<()> {
        let progress = || progress_in(&self.console()?);
        let target = progress()?.unwrap_or(0) + 4;
        wait_for("the guest to work", || match progress() {
            Ok(now) if now < Some(target) => {
                let console = self.console()?;
                anyhow::bail!("it is at {now:?}, and its console has:\n{console}")
            }
            settled => Ok(settled),
        })?
        .map(drop)
    }
}

/// The example, changed only to run the test's kernel under emulation.
pub fn write_domain(image: &Image, example: &str) -> Result<String> {
    let [qemu, kernel, initrd] = [&image.qemu, &image.kernel, &image.initrd].map(|it| it.display());
    let boot = format!(
        "<kernel>{kernel}</kernel><initrd>{initrd}</initrd>
         <cmdline>console=ttyS0 quiet no_timer_check maxcpus=1 job=churn</cmdline></os>"
    );
    let console = "<serial type='file'><source path='/run/console'/></serial>";
    let domain = example
        .replace("type='kvm'", "type='qemu'")
        .replace(">1024<", ">256<")
        .replace("</os>", &boot)
        .replace("<console type='pty'/>", &format!("{console}<emulator>{qemu}</emulator>"));
    let path = image.dir.join("domain.xml");
    fs::write(&path, domain)?;
    Ok(path.display().to_string())
}

/// The same under an emulator whose name does not show that it is QEMU.
pub fn write_domain_with_renamed_emulator(cluster: &Cluster) -> Result<String> {
    let mut image = Image::build(cluster.dir())?;
    let emulator = image.dir.join("emulator");
    let launcher = fs::read_to_string(&image.qemu)?.replace("exec ", "exec -a emulator ");
    let launcher = launcher.replace("$0", &image.qemu.display().to_string());
    fs::write(&emulator, format!("#!/bin/bash\n{launcher}"))?;
    fs::set_permissions(&emulator, fs::metadata(&image.qemu)?.permissions())?;
    image.qemu = emulator;
    write_domain(&image, VHOST_USER_EXAMPLE)
}

pub fn empty_cluster() -> Result<Cluster> {
    run_tool(Command::new("unshare").args(["--net", "--mount", "true"]))
        .context("each libvirtd needs namespaces of its own: run this test as root")?;
    Cluster::builder(TANDEM).flash_size("256M").array_iops(100).up()
}

fn with_disk(cluster: Cluster) -> Result<Cluster> {
    cluster.create_disk(DISK, "128M")?;
    Ok(cluster)
}

pub fn cluster_with_disk() -> Result<Cluster> {
    with_disk(empty_cluster()?)
}

/// A shared disk gets no ticket.
pub fn cluster_with_shared_disk() -> Result<Cluster> {
    let cluster = cluster_with_disk()?;
    cluster.run(&["disk", "set", DISK, "--shared"])?;
    Ok(cluster)
}

pub fn expect_settled_at(cluster: &Cluster, host: &str) -> Result<()> {
    wait_for(&format!("the disk to be at {host} alone"), || {
        let view: serde_json::Value = cluster.json(&["disk", "show", DISK])?;
        ensure!(view["owner"] == host && view["migrating_to"].is_null(), "{view}");
        Ok(())
    })
}

#[test]
fn virsh_starts_and_migrates_a_guest_with_no_other_step() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&format!("create {domain}"))?;
    h1.expect_work()?;

    let refusal = h2.virsh(&format!("create {domain}")).err().context("it started twice")?;
    assert!(refusal.to_string().contains("attached to h1"), "{refusal}");

    h1.migrate_to(&h2)?;
    h2.expect_work()?;
    expect_settled_at(&cluster, "h2")?;

    h2.virsh("migrate-setspeed example 1")?;
    std::thread::scope(|scope| {
        let crawling = scope.spawn(|| h2.migrate_to(&h1));
        wait_for("a migration to cancel", || h1.virsh("domstate example"))?;
        wait_for("it to be cancelled", || h2.virsh("domjobabort example"))?;
        ensure!(crawling.join().is_ok_and(|moved| moved.is_err()), "it was not cancelled");
        Ok(())
    })?;
    h2.expect_work()?;
    expect_settled_at(&cluster, "h2")?;

    h2.virsh("migrate-setspeed example 4096")?;
    h2.migrate_to(&h1)?;
    h1.expect_work()?;
    expect_settled_at(&cluster, "h1")
}

/// The old guest's daemon is dead throughout, so nothing at its host can help or hinder.
#[test]
fn a_guest_that_was_forced_out_neither_migrates_nor_is_restored_and_its_heir_does_both()
-> Result<()> {
    let cluster = cluster_with_shared_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let h3 = Libvirtd::start(&cluster, "h3")?;
    let saved = cluster.dir().join("saved").display().to_string();
    let expect_refusal = |outcome: Result<String>| {
        let refusal = outcome.err().context("the old guest was let in")?.to_string();
        ensure!(refusal.contains("taken by force"), "{refusal}");
        Ok(())
    };
    h1.virsh(&format!("create {domain} --paused"))?;
    cluster.kill("h1")?;
    cluster.run(&["disk", "attach", DISK, "--host", "h2", "--force"])?;
    h2.virsh(&format!("create {domain}"))?;
    h2.expect_work()?;

    expect_refusal(h1.migrate_to(&h3))?;
    expect_settled_at(&cluster, "h2")?;
    h2.migrate_to(&h3)?;
    h3.expect_work()?;
    expect_settled_at(&cluster, "h3")?;
    expect_refusal(h1.migrate_to(&h2))?;

    h1.virsh(&format!("save example {saved}-old"))?;
    h3.virsh(&format!("save example {saved}"))?;
    expect_refusal(h3.virsh(&format!("restore {saved}-old")))?;
    h3.virsh(&format!("restore {saved} --paused"))?;

    // The runbook's way to vouch for a guest that has lost its count.
    let metadata = "metadata example urn:tandem:libvirt:forced:1 --live";
    h3.virsh(&format!("{metadata} --remove"))?;
    expect_refusal(h3.migrate_to(&h2))?;
    h3.virsh(&format!("{metadata} --key tandem --set '<forced>{DISK}=1</forced>'"))?;
    h3.migrate_to(&h2)?;
    expect_settled_at(&cluster, "h2")
}

/// A migration whose last answer is lost leaves such a guest at its source, and so does this.
#[test]
fn a_guest_whose_disk_was_handed_to_another_host_does_not_migrate() -> Result<()> {
    let cluster = cluster_with_shared_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let finish = ["disk", "migrate", DISK, "--finish", "--force"];
    let move_disk = |to| cluster.migrate(DISK, to).and_then(|_| cluster.run(&finish));
    let expect_refusal = |from: &Libvirtd, to| {
        move_disk("h3")?;
        let refusal = from.migrate_to(to).err().context("the old guest was let in")?.to_string();
        ensure!(refusal.contains("attached to h3, and this guest comes from"), "{refusal}");
        expect_settled_at(&cluster, "h3")
    };
    let metadata = "metadata example urn:tandem:libvirt:host:1 --live";
    let boot_on_h1 = || {
        h1.virsh(&format!("create {domain} --paused"))?;
        wait_for("the guest to be told its host", || h1.virsh(metadata))
    };
    boot_on_h1()?;
    expect_refusal(&h1, &h2)?;

    h1.virsh("destroy example")?;
    move_disk("h1")?;
    boot_on_h1()?;
    h1.migrate_to(&h2)?;
    expect_settled_at(&cluster, "h2")?;
    expect_refusal(&h2, &h1)?;

    // The runbook's way to vouch for a guest.
    h2.virsh(&format!("{metadata} --remove"))?;
    h2.migrate_to(&h1).map(drop)
}

#[test]
fn a_migration_that_moves_no_guest_lets_none_start_at_its_destination() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let image = Image::build(cluster.dir())?;
    let domain = write_domain(&image, VHOST_USER_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&format!("define {domain}"))?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    let expect_no_start = || {
        let refusal = h2.virsh("start example").err().context("it started twice")?;
        ensure!(refusal.to_string().contains("attached to h1"), "{refusal}");
        expect_settled_at(&cluster, "h1")
    };
    // The second time, h2 has a definition already.
    for _ in 0..2 {
        h1.migrate_with("--offline --persistent", &h2)?;
        expect_no_start()?;
    }

    // Nor does it help to take the stored definition away again.
    h1.migrate_with("--offline --persistent", &h2)?;
    let (stored, copy) = (h2.virsh("dumpxml example")?, image.dir.join("copy.xml"));
    fs::write(&copy, stored)?;
    h2.virsh("undefine example")?;
    let created = h2.virsh(&format!("create {}", copy.display()));
    ensure!(created.is_err_and(|it| it.to_string().contains("attached to h1")), "it started twice");
    h2.virsh(&format!("define {}", copy.display()))?;

    // The destination looks for a security driver after `migrate`, and before `prepare`.
    let running = h1.virsh("dumpxml --migratable example")?;
    let unfit = image.dir.join("unfit.xml");
    let label = "<seclabel type='dynamic' model='selinux'/></domain>";
    fs::write(&unfit, running.replace("</domain>", label))?;
    let refused = h1.migrate_with(&format!("--live --xml {}", unfit.display()), &h2);
    ensure!(refused.is_err_and(|it| it.to_string().contains("selinux")));
    ensure!(cluster.dir().join("sockets/h2/example.hook").exists(), "the hook was not reached");
    expect_no_start()?;

    h1.migrate_with("--live --persistent", &h2)?;
    h2.expect_work()?;
    expect_settled_at(&cluster, "h2")
}

#[test]
fn a_boot_soon_lets_go_of_libvirt_and_an_autostart_still_outlasts_etcds_absence() -> Result<()> {
    autostarts_once_etcd_is_back(cluster_with_disk()?)
}

#[test]
fn an_autostart_that_has_waited_for_etcd_ends_a_leftover_migration() -> Result<()> {
    let cluster = cluster_with_disk()?;
    cluster.attach(DISK, "h1")?;
    cluster.migrate(DISK, "h2")?;
    autostarts_once_etcd_is_back(cluster)
}

fn autostarts_once_etcd_is_back(cluster: Cluster) -> Result<()> {
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}"))?;
    h1.virsh("autostart example")?;
    h1.delete_program_under_each_hook()?;
    cluster.kill("etcd")?;
    let refusal = h1.virsh("start example").err().context("it started without etcd")?.to_string();
    assert!(refusal.contains("after 30s") && refusal.contains("will be started"), "{refusal}");
    assert!(h1.virsh("list --all")?.contains("shut off"));

    cluster.start("etcd")?;
    wait_for("the guest to start", || {
        ensure!(h1.virsh("domstate example")?.contains("running"));
        Ok(())
    })?;
    h1.expect_work()
}

on_each_stack! {
    a_managed_save_outlasts_a_start_that_gives_up_or_whose_hook_is_broken,
    the_first_arrival_at_a_host_is_not_taken_for_a_boot_however_long_it_is_held_up,
}

fn the_first_arrival_at_a_host_is_not_taken_for_a_boot_however_long_it_is_held_up(
    stack: Stack,
) -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&stack.image(&cluster)?, VHOST_USER_EXAMPLE)?;
    let (h1, h2) = (stack.start(&cluster, "h1")?, stack.start(&cluster, "h2")?);
    h1.virsh(&format!("create {domain} --paused"))?;
    wait_for("its ticket", || h1.virsh("metadata example urn:tandem:libvirt:ticket:1 --live"))?;
    let age = "touch --no-create --date '-1 hour' /run/tandem/example.hook";
    h2.add_hook("zz", &format!("cat >/dev/null; [ $2 != migrate ] || {age}"))?;
    h1.migrate_to(&h2)?;
    expect_settled_at(&cluster, "h2")
}

fn a_managed_save_outlasts_a_start_that_gives_up_or_whose_hook_is_broken(
    stack: Stack,
) -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&stack.image(&cluster)?, VHOST_USER_EXAMPLE)?;
    let h1 = stack.start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}"))?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    h1.virsh("managedsave example")?;
    let expect_failure = |why: &str| {
        let refusal = h1.virsh("start example").err().context("it was said to have started")?;
        ensure!(refusal.to_string().contains(why), "{refusal}");
        ensure!(h1.path_of("/var/lib/libvirt/qemu/save/example.save").exists(), "the save is gone");
        Ok(())
    };
    fs::write(h1.path_of("/etc/default/tandem"), "TANDEM_HOST=/\n")?;
    expect_failure("--host")?;
    fs::remove_file(h1.path_of("/etc/default/tandem"))?;

    h1.virsh("autostart example")?;
    cluster.kill("etcd")?;
    expect_failure("will be started")?;
    cluster.start("etcd")?;
    wait_for("the guest to be restored", || {
        ensure!(h1.virsh("domstate example --reason")?.contains("running (restored)"));
        Ok(())
    })?;
    h1.expect_work()
}

#[test]
fn a_restore_that_gives_up_is_not_followed_by_a_boot() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}"))?;
    for line in ["autostart example", "start example --paused", "save example /run/saved"] {
        h1.virsh(line)?;
    }
    cluster.kill("etcd")?;
    let refusal = h1.virsh("restore /run/saved").err().context("it needed no etcd")?.to_string();
    assert!(refusal.contains("after 30s") && !refusal.contains("will be started"), "{refusal}");
    cluster.start("etcd")?;
    wait_for("the guest to be restored", || h1.virsh("restore /run/saved")).map(drop)
}

/// Begins these a second apart while etcd is away, and checks that the saved guest is not booted.
fn expect_no_boot_after(lines: [&str; 2]) -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}"))?;
    for line in ["autostart example", "start example --paused", "save example /run/saved"] {
        h1.virsh(line)?;
    }
    cluster.kill("etcd")?;
    std::thread::scope(|scope| {
        let first = scope.spawn(|| h1.virsh(lines[0]));
        std::thread::sleep(Duration::from_secs(1));
        ensure!(h1.virsh(lines[1]).is_err() && first.join().is_ok_and(|it| it.is_err()));
        Ok(())
    })?;
    cluster.start("etcd")?;
    cluster.attach(DISK, "h1")?;
    // A process that waited for the disk has had it by now.
    std::thread::sleep(Duration::from_secs(5));
    ensure!(h1.virsh("domstate example")?.contains("shut off"), "it has been booted");
    h1.virsh("restore /run/saved")?;
    ensure!(!cluster.dir().join("sockets/h1/example.restoring").exists());
    Ok(())
}

#[test]
fn a_restore_that_waits_behind_another_is_not_followed_by_a_boot() -> Result<()> {
    expect_no_boot_after(["restore /run/saved", "restore /run/saved"])
}

#[test]
fn a_restore_calls_off_the_boot_that_an_earlier_start_has_left_waiting() -> Result<()> {
    expect_no_boot_after(["start example", "restore /run/saved"])
}

#[test]
fn a_restore_that_cannot_be_noted_is_refused_if_a_boot_could_follow() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}"))?;
    for line in ["autostart example", "start example --paused", "save example /run/saved"] {
        h1.virsh(line)?;
    }
    // The socket folder is a mount here, and cannot go missing. This keeps the note out just as well.
    fs::create_dir(cluster.dir().join("sockets/h1/example.restoring"))?;
    cluster.kill("etcd")?;
    let refusal = h1.virsh("restore /run/saved").err().context("it needed no etcd")?.to_string();
    assert!(refusal.contains("cannot write") && !refusal.contains("will be started"), "{refusal}");
    cluster.start("etcd")?;
    h1.virsh("autostart example --disable")?;
    wait_for("the guest to be restored", || h1.virsh("restore /run/saved")).map(drop)
}

#[test]
fn the_nbd_example_migrates_and_outlives_its_daemon() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, NBD_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&format!("create {domain}"))?;
    h1.expect_work()?;
    let said = h1.doctor()?;
    assert!(said.contains("have 1 disk here, and none is at risk"), "{said}");

    cluster.stop("h1")?;
    cluster.start("h1")?;
    h1.expect_work()?;
    h1.migrate_to(&h2)?;
    h2.expect_work()?;
    expect_settled_at(&cluster, "h2")?;
    cluster.kill("h2")?;
    cluster.start("h2")?;
    h2.expect_work()
}

#[test]
fn doctor_names_an_nbd_guest_that_gets_errors_when_its_daemon_restarts() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    // These versions accept the element, and drop it.
    let is_dropped = ["9.0.", "9.1."]
        .iter()
        .any(|it| h1.virsh("--version").is_ok_and(|version| version.starts_with(it)));
    let reconnect = if is_dropped { "<reconnect delay='3600'/>" } else { "" };
    let disk = format!(
        "<devices><disk type='network' device='disk'><driver name='qemu' type='raw'/>
           <source protocol='nbd' name='{DISK}'>
             <host transport='unix' socket='/run/tandem/{DISK}.nbd'/>{reconnect}
           </source><target dev='vda' bus='virtio'/></disk>"
    );
    let (without_disk, _) = NBD_EXAMPLE.split_once("<qemu:commandline>").context("no arguments")?;
    let example = without_disk.replace("<devices>", &disk) + "</domain>";
    h1.virsh(&format!("create {}", write_domain(&Image::build(cluster.dir())?, &example)?))?;
    h1.expect_work()?;
    let said = h1.doctor()?;
    assert!(said.contains("example gets I/O errors when the daemon restarts"), "{said}");

    cluster.kill("h1")?;
    ensure!(
        h1.expect_work().is_err_and(|it| format!("{it:#}").contains("I/O error")),
        "it had no error"
    );
    Ok(())
}
