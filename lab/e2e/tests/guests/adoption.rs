//! `tandem guest adopt` and `release`, on a real guest whose disk is on tgt, Ceph or Fibre Channel.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::fs::symlink;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Cable, CableFault, Ceph, Cluster, Fabric, San, run_tool, wait_for};
use tempfile::TempDir;

use crate::image::Image;
use crate::kernel_lun::{KernelLun, SOCKET};
use crate::libvirt::{Libvirtd, NBD_EXAMPLE, Stack, empty_cluster, write_domain};
use crate::vm::{STEPS_PER_SWEEP, progress_in};

const DISK_BYTES: u64 = 32 << 20;
const SECRET: &str = "00000000-0000-4000-8000-000000000001";
const OVERLAYS: &str = "/run/overlays";
const LACKS_WRITES: &str = "last wrote vda to a snapshot or a copy";
const WITHOUT_ABORT: &str = "--allow-preempt-without-abort";

enum Array {
    San(San),
    Ceph(Ceph),
    Kernel(Box<KernelLun>),
}

fn lun() -> Result<Array> {
    San::tgt(DISK_BYTES).map(Array::San)
}

fn image() -> Result<Array> {
    let ceph = Ceph::start()?;
    ceph.create_image("vm", DISK_BYTES).map(|_| Array::Ceph(ceph))
}

impl Array {
    /// The guest's `<source>`, its secret, and the option with which virsh reads that.
    fn source(&self) -> Result<(String, String, &str)> {
        let auth = |user, kind| {
            format!(
                "<auth username='{user}'><secret type='{kind}' uuid='{SECRET}'/></auth></source>"
            )
        };
        Ok(match self {
            Self::San(san) => {
                let (uri, portal) = (san.uri(), san.portal());
                let source = format!(
                    "<source protocol='iscsi' name='{}'><host name='{}' port='{}'/>",
                    uri.splitn(4, '/').last().context("it has no target")?,
                    portal.ip(),
                    portal.port()
                );
                (source + &auth("tandem", "iscsi"), San::PASSWORD.into(), "--plain")
            }
            Self::Kernel(lun) => (format!("<source dev='{}'/>", lun.device()), String::new(), ""),
            Self::Ceph(ceph) => {
                let conf = ceph.conf().display().to_string();
                let source =
                    format!("<source protocol='rbd' name='rbd/vm'><config file='{conf}'/>");
                (source + &auth("plain", "ceph"), ceph.run("ceph auth get-key client.plain")?, "")
            }
        })
    }

    fn give_secret_to(&self, host: &Libvirtd) -> Result<()> {
        let usage = match self {
            Self::San(_) => "<usage type='iscsi'><target>vm</target></usage>",
            Self::Ceph(_) => "<usage type='ceph'><name>vm</name></usage>",
            Self::Kernel(lun) => return lun.show_to(host, Fabric::URI),
        };
        let ((_, secret, encoding), file) = (self.source()?, host.path_of("/run/secret"));
        fs::write(&file, format!("<secret ephemeral='yes'><uuid>{SECRET}</uuid>{usage}</secret>"))?;
        host.virsh(&format!("secret-define {}", file.display()))?;
        fs::write(&file, secret)?;
        host.virsh(&format!("secret-set-value {SECRET} --file {} {encoding}", file.display()))?;
        Ok(())
    }
}

/// A guest that runs on h1, straight on its volume.
struct Scene {
    /// A daemon finds a QEMU by its name, and sees those of other tests too.
    name: String,
    h1: Libvirtd,
    cluster: Cluster,
    array: Array,
    overlays: TempDir,
}

impl Scene {
    fn new(array: Array, job: &str) -> Result<Self> {
        let scene = Self::without_room(array, job)?;
        scene.make_room().map(|()| scene)
    }

    fn without_room(array: Array, job: &str) -> Result<Self> {
        let scene = Self::defined(array, job, "")?;
        scene.virsh("start GUEST")?;
        scene.h1.expect_work().map(|()| scene)
    }

    /// The guest is off. `features` are added to those of its definition.
    fn defined(array: Array, job: &str, features: &str) -> Result<Self> {
        let (cluster, kind) = match &array {
            Array::Kernel(lun) => (lun.cluster()?, "block"),
            _ => (empty_cluster()?, "network"),
        };
        let h1 = match &array {
            Array::San(_) => Stack::Backported.start(&cluster, "h1")?,
            // Their configuration and devices are root's.
            _ => Libvirtd::start_backported(&cluster, "h1", "root")?,
        };
        array.give_secret_to(&h1)?;
        let disk = format!(
            "<devices><disk type='{kind}' device='disk'>
               <driver name='qemu' type='raw' cache='directsync'/>{}
               <target dev='vda' bus='virtio'/><serial>root-1</serial></disk>",
            array.source()?.0
        );
        let (start, _) = NBD_EXAMPLE.split_once("<qemu:commandline>").context("no arguments")?;
        let start = start.replace("</features>", &format!("{features}</features>"));
        let image = Stack::Backported.image(&cluster)?;
        let domain = write_domain(&image, &(start.replace("<devices>", &disk) + "</domain>"))?;
        let folder = cluster.dir().file_name().context("it has no name")?;
        let name = folder.to_string_lossy().into_owned();
        let xml = fs::read_to_string(&domain)?.replace("job=churn", &format!("job={job}"));
        fs::write(&domain, xml.replace(">example<", &format!(">{name}<")))?;
        h1.virsh(&format!("define {domain}"))?;
        // The cluster's own folder is in memory, and QEMU's user may be unable to reach the checkout.
        let overlays = TempDir::new_in(env!("CARGO_TARGET_TMPDIR"))?;
        let scene = Self { name, h1, cluster, array, overlays };
        scene.share_overlays_with(&scene.h1).map(|()| scene)
    }

    fn share_overlays_with(&self, host: &Libvirtd) -> Result<()> {
        let folder = self.overlays.path().display();
        let line =
            format!("chmod 711 {folder} && mkdir {OVERLAYS} && mount --bind {folder} {OVERLAYS}");
        host.shell(&line).map(drop)
    }

    /// `GUEST` stands for the guest's name.
    fn virsh(&self, line: &str) -> Result<String> {
        self.h1.virsh(&line.replace("GUEST", &self.name))
    }

    fn disk(&self) -> String {
        format!("{}-vda", self.name)
    }

    fn make_room(&self) -> Result<()> {
        let Array::San(san) = &self.array else { return Ok(()) };
        self.virsh("suspend GUEST")?;
        // tgt reads a LUN's size only when it maps it.
        fs::File::options().write(true).open(san.lun_path())?.set_len(DISK_BYTES + (65 << 20))?;
        san.remap(&san.lun_path())?;
        self.virsh("resume GUEST").map(drop)
    }

    fn bare(&self, verb: &str) -> Command {
        let mut command = self.h1.tandem(&["guest", verb, &self.name]);
        command.env("LIBISCSI_CHAP_PASSWORD", San::PASSWORD);
        if let Array::Kernel(lun) = &self.array {
            command.env(SOCKET, &lun.socket);
        }
        command
    }

    fn command(&self, verb: &str) -> Command {
        let mut command = self.bare(verb);
        if verb == "adopt" {
            command.args(["--trust-overlay-dir", "--overlay-dir", OVERLAYS]);
            match &self.array {
                Array::San(_) => command.arg(WITHOUT_ABORT),
                Array::Ceph(ceph) => command.arg("--ceph-conf").arg(ceph.conf()),
                Array::Kernel(_) => &mut command,
            };
        }
        command
    }

    /// Runs the command to its end, and checks that nothing is left half done.
    fn finish(&self, verb: &str) -> Result<()> {
        run_tool(&mut self.command(verb))?;
        self.expect_adopted(verb == "adopt")
    }

    fn expect_adopted(&self, is_adopted: bool) -> Result<()> {
        for dump in ["dumpxml GUEST", "dumpxml GUEST --inactive"] {
            let xml = self.virsh(dump)?;
            ensure!(
                [
                    xml.contains("/run/tandem/"),
                    !xml.contains("<secret ") && !xml.contains("<source dev=")
                ] == [is_adopted; 2],
                "{xml}"
            );
            ensure!(!xml.contains("type='qcow2'") && !xml.contains("tandem:paused"), "{xml}");
        }
        ensure!(self.virsh("dumpxml GUEST --inactive")?.contains("tandem:adopted") == is_adopted);
        ensure!(self.cluster.show(&self.disk()).is_ok() == is_adopted);
        ensure!(fs::read_dir(&self.overlays)?.count() == 0, "an overlay is left");
        ensure!(!self.virsh("domstate GUEST")?.contains("paused"));
        Ok(())
    }

    /// Runs the command with `interrupting-virsh`, which takes these variables.
    fn run_until_killed(
        &self,
        verb: &str,
        variables: &[(&str, &str)],
    ) -> Result<(Output, TempDir)> {
        let dir = TempDir::new_in(self.cluster.dir())?;
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guests/interrupting-virsh");
        symlink(script, dir.path().join("virsh"))?;
        let path = format!("{}:{}", dir.path().display(), std::env::var("PATH")?);
        Ok((self.command(verb).env("PATH", path).envs(variables.iter().copied()).output()?, dir))
    }

    /// Returns false if the command was done before it could be killed.
    fn interrupt(&self, verb: &str, at: &str, delay: &str) -> Result<bool> {
        let (output, _virsh) =
            self.run_until_killed(verb, &[("KILL_AT", at), ("KILL_DELAY", delay)])?;
        ensure!(output.status.code() != Some(1), "{}", String::from_utf8_lossy(&output.stderr));
        eprintln!("{verb}, to be killed at {at} {delay}: {}", output.status);
        // Nobody repeats the command.
        wait_for("the guest to go on", || {
            ensure!(!self.virsh("dumpxml GUEST")?.contains("tandem:paused"), "it is paused");
            Ok(())
        })?;
        ensure!(self.virsh("domstate GUEST")?.contains("running"));
        Ok(!output.status.success())
    }

    /// Puts the saved definition on vhost-user under the running guest, as release 0.6.0 did.
    fn diverge(&self) -> Result<()> {
        let saved = self.virsh("dumpxml GUEST --inactive")?;
        let (before, _) = saved.split_once("<disk ").context("no disk")?;
        let (_, after) = saved.split_once("</disk>").context("no disk")?;
        let (file, disk) = (self.cluster.dir().join("diverged.xml"), self.disk());
        let memory = "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>";
        let before = match before.contains("<memoryBacking>") {
            true => before.to_owned(),
            false => before.replace("<devices>", &format!("{memory}<devices>")),
        };
        let diverged = format!(
            "{before}<disk type='vhostuser' snapshot='no'><driver name='qemu' type='raw'/>
               <source type='unix' path='/run/tandem/{disk}.vhost'/><target dev='vda' bus='virtio'/></disk>{after}"
        );
        fs::write(&file, diverged)?;
        self.virsh(&format!("define {}", file.display())).map(drop)
    }

    /// The command with which the hook's refusal of `start` says that the guest gets its newest writes.
    fn advice_of_refused(&self, start: &str, reason: &str) -> Result<String> {
        let refusal = self.virsh(start).err().context("it started")?.to_string();
        ensure!(refusal.contains(reason), "{refusal}");
        let advice = refusal.split('`').find(|it| it.starts_with("virsh "));
        Ok(advice.with_context(|| refusal.clone())?.to_owned())
    }

    /// Waits until a stop has put the saved definition on vhost-user.
    fn expect_move(&self) -> Result<()> {
        wait_for("the definition to be on vhost-user", || {
            let saved = self.virsh("dumpxml GUEST --inactive")?;
            ensure!(saved.contains("type='vhostuser'") && !saved.contains("next-boot"), "{saved}");
            Ok(())
        })
    }

    /// Waits until the guest has checked every sector that it uses.
    fn expect_sweep(&self) -> Result<()> {
        (0..STEPS_PER_SWEEP / 4).try_for_each(|_| self.h1.expect_work())
    }

    /// Cuts the counting guest's power, does `meanwhile`, and checks that its next boot finds its last count.
    fn power_cycle(&self, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        self.virsh("destroy GUEST")?;
        let last = progress_in(&self.h1.console()?)?.context("it has not counted")?;
        meanwhile()?;
        if let Err(refusal) = self.virsh("start GUEST") {
            ensure!(refusal.to_string().contains("Hook script"), "{refusal}");
            expect_refusal(&mut self.command("release"), "can be started now")?;
            self.virsh("start GUEST")?;
        }
        let found: u64 = wait_for("the guest to read its disk", || {
            let console = self.h1.console()?;
            progress_in(&console)?.context("it has not counted")?;
            Ok(console
                .lines()
                .find_map(|it| it.strip_prefix("found "))
                .context("no count")?
                .parse()?)
        })?;
        ensure!(found >= last, "it had written {last}, and found {found}");
        Ok(())
    }
}

fn expect_refusal(command: &mut Command, reason: &str) -> Result<()> {
    let refusal = run_tool(command).err().context("it was not refused")?.to_string();
    ensure!(refusal.contains(reason), "{refusal}");
    Ok(())
}

fn adopt_restart_and_release(array: Array) -> Result<()> {
    let scene = Scene::new(array, "churn")?;
    ensure!(scene.interrupt("adopt", "blockcopy", "")?);
    scene.h1.expect_work()?;
    scene.finish("release")?;
    scene.h1.expect_work()?;

    ensure!(scene.interrupt("adopt", "--pivot", "")?);
    scene.finish("adopt")?;
    scene.finish("adopt")?;
    scene.cluster.kill("h1")?;
    scene.cluster.start("h1")?;
    scene.h1.expect_work()?;

    ensure!(scene.interrupt("release", "blockcopy", "")?);
    scene.h1.expect_work()?;
    scene.finish("release")?;
    scene.finish("release")?;
    scene.expect_sweep()
}

#[test]
fn a_guest_on_a_lun_is_adopted_outlives_its_daemon_and_is_released() -> Result<()> {
    adopt_restart_and_release(lun()?)
}

#[test]
fn a_guest_on_ceph_is_adopted_outlives_its_daemon_and_is_released() -> Result<()> {
    adopt_restart_and_release(image()?)
}

#[test]
#[ignore = "it takes minutes: run `make fibre-channel`"]
fn a_guest_on_fibre_channel_is_adopted_outlives_its_daemon_and_is_released() -> Result<()> {
    adopt_restart_and_release(Array::Kernel(KernelLun::start(DISK_BYTES)?.into()))
}

#[test]
#[ignore = "it takes minutes: run `make fibre-channel`"]
fn a_guest_on_fibre_channel_is_not_released_to_a_device_that_is_another_lun() -> Result<()> {
    let scene = Scene::new(Array::Kernel(KernelLun::start(DISK_BYTES)?.into()), "churn")?;
    scene.finish("adopt")?;
    let Array::Kernel(lun) = &scene.array else { unreachable!() };
    lun.show_to(&scene.h1, "scsi://naa.6001405000000001")?;
    expect_refusal(&mut scene.command("release"), "on this machine, and not")?;
    scene.h1.expect_work()?;
    lun.show_to(&scene.h1, Fabric::URI)?;
    scene.finish("release")?;
    scene.expect_sweep()
}

#[test]
fn an_adopted_guest_migrates_and_is_released_only_where_qemu_can_open_its_lun() -> Result<()> {
    let scene = Scene::new(lun()?, "churn")?;
    let h2 = Stack::Backported.start(&scene.cluster, "h2")?;
    scene.finish("adopt")?;
    scene.h1.migrate_guest(&scene.name, "--live --persistent", &h2)?;
    expect_refusal(&mut scene.command("release"), "attached to h2")?;
    scene.share_overlays_with(&h2)?;
    let mut release = h2.tandem(&["guest", "release", &scene.name]);
    expect_refusal(&mut release, "the guest stays on Tandem")?;
    h2.expect_work()?;
    scene.array.give_secret_to(&h2)?;
    run_tool(&mut release)?;
    h2.expect_work()
}

/// Its QEMU lacks the sockets' group, and has a second process.
#[test]
fn a_guest_that_is_older_than_the_install_is_adopted_saved_and_migrated() -> Result<()> {
    let scene = Scene::defined(lun()?, "count", "<async-teardown enabled='yes'/>")?;
    scene.h1.shell("sed -i 's/^tandem:.*/tandem:x:64999:/' /etc/group")?;
    scene.h1.virsh_without_hook(&format!("start {}", scene.name))?;
    scene.h1.expect_work()?;
    scene.make_room()?;
    expect_refusal(scene.command("adopt").arg("--dry-run"), "usermod")?;
    scene.h1.shell("sed -i 's/^tandem:.*/&libvirt-qemu/' /etc/group")?;
    scene.finish("adopt")?;
    scene.cluster.stop("h1")?;
    scene.cluster.start("h1")?;
    scene.h1.expect_work()?;

    scene.virsh("managedsave GUEST")?;
    scene.virsh("start GUEST")?;
    ensure!(scene.virsh("domstate GUEST --reason")?.contains("restored"));
    scene.h1.expect_work()?;
    ensure!(!scene.virsh("dumpxml GUEST --inactive")?.contains("vhostuser"));
    let h2 = Stack::Backported.start(&scene.cluster, "h2")?;
    scene.h1.migrate_guest(&scene.name, "--live --persistent", &h2)?;
    h2.expect_work()
}

#[test]
fn a_guest_that_is_older_than_the_hook_is_adopted_and_migrates() -> Result<()> {
    let scene = Scene::defined(lun()?, "count", "")?;
    scene.h1.virsh_without_hook(&format!("start {}", scene.name))?;
    scene.h1.expect_work()?;
    scene.make_room()?;
    let h2 = Stack::Backported.start(&scene.cluster, "h2")?;
    scene.finish("adopt")?;
    scene.h1.migrate_guest(&scene.name, "--live --persistent", &h2)?;
    h2.expect_work()
}

const SNAPSHOT: &str =
    "snapshot-create-as GUEST --disk-only --no-metadata --diskspec vda,file=/run/top";

#[test]
fn an_adopted_guest_boots_with_what_it_has_written_to_a_snapshot_or_a_copy() -> Result<()> {
    let scene = Scene::new(lun()?, "count")?;
    scene.finish("adopt")?;
    scene.virsh(SNAPSHOT)?;
    scene.h1.expect_work()?;
    scene.power_cycle(|| Ok(()))?;
    scene.virsh("blockcommit GUEST vda --active --pivot")?;
    scene.virsh("blockcopy GUEST vda /run/copy --format raw --transient-job --pivot")?;
    scene.h1.expect_work()?;
    scene.power_cycle(|| Ok(()))
}

#[test]
fn a_definition_that_went_to_vhost_user_under_its_running_guest_is_mended_or_not_started()
-> Result<()> {
    let scene = Scene::new(lun()?, "count")?;
    scene.finish("adopt")?;
    scene.diverge()?;
    scene.finish("adopt")?;
    ensure!(!scene.virsh("dumpxml GUEST --inactive")?.contains("vhostuser"));

    scene.diverge()?;
    scene.virsh(SNAPSHOT)?;
    scene.h1.expect_work()?;
    scene.power_cycle(|| {
        expect_refusal(&mut scene.command("release"), LACKS_WRITES)?;
        expect_refusal(&mut scene.command("adopt"), LACKS_WRITES)?;
        scene.virsh("domrename GUEST GUEST-renamed")?;
        scene.advice_of_refused("start GUEST-renamed", LACKS_WRITES)?;
        scene.virsh("domrename GUEST-renamed GUEST")?;
        scene.h1.shell(&scene.advice_of_refused("start GUEST", LACKS_WRITES)?).map(drop)
    })
}

#[test]
fn a_guest_is_not_started_without_the_tandem_disk_that_it_was_copied_to() -> Result<()> {
    let scene = Scene::new(lun()?, "count")?;
    scene.finish("adopt")?;
    scene.diverge()?;
    scene.cluster.run(&["disk", "create", "other", "--size", &DISK_BYTES.to_string()])?;
    scene.cluster.run(&["disk", "attach", "other", "--host", "h1", "--guest", &scene.name])?;
    let file = scene.cluster.dir().join("other.xml");
    let other = "<disk type='network'><driver type='raw'/><source protocol='nbd' name='other'>
        <host transport='unix' socket='/run/tandem/other.nbd'/></source></disk>";
    fs::write(&file, other)?;
    let how = "--reuse-external --transient-job --pivot";
    scene.virsh(&format!("blockcopy GUEST vda --xml {} {how}", file.display()))?;
    scene.h1.expect_work()?;
    scene.power_cycle(|| {
        scene.h1.shell(&scene.advice_of_refused("start GUEST", LACKS_WRITES)?).map(drop)
    })
}

#[test]
fn a_disk_that_has_grown_and_been_removed_by_hand_is_released_whole() -> Result<()> {
    let scene = Scene::new(image()?, "count")?;
    scene.finish("adopt")?;
    scene.virsh("destroy GUEST")?;
    scene.cluster.run(&["disk", "resize", &scene.disk(), "--size", "64M"])?;
    scene.cluster.force_detach(&scene.disk())?;
    scene.cluster.run(&["disk", "remove", &scene.disk()])?;
    scene.finish("release")?;
    let saved = scene.virsh("dumpxml GUEST --inactive")?;
    ensure!(saved.contains(&format!("size='{}'", 64 << 20)), "{saved}");
    Ok(())
}

#[test]
fn a_release_that_could_not_remove_its_disk_is_refused_before_any_pause() -> Result<()> {
    let scene = Scene::new(lun()?, "count")?;
    let (Array::San(san), disk) = (&scene.array, &scene.disk()) else { unreachable!() };
    scene.finish("adopt")?;
    scene.cluster.run(&["disk", "checkpoint", disk, "--job", "a"])?;
    expect_refusal(scene.command("release").arg("--dry-run"), "has a checkpoint")?;
    scene.cluster.run(&["disk", "checkpoint", disk, "--job", "a", "--release"])?;

    let second = Cable::new(san.portal())?;
    scene.cluster.run(&["disk", "set", disk, "--portal", &second.address().to_string()])?;
    scene.cluster.stop("h1")?;
    scene.cluster.start("h1")?;
    scene.h1.expect_work()?;
    second.fail(CableFault::Closed)?;
    expect_refusal(&mut scene.command("release"), "each portal")?;
    scene.expect_adopted(true)?;
    scene.h1.expect_work()
}

#[test]
fn a_release_is_finished_after_its_paused_guest_has_been_saved_and_restored() -> Result<()> {
    let scene = Scene::new(lun()?, "churn")?;
    scene.finish("adopt")?;
    scene.run_until_killed("release", &[("KILL_AT", "snapshot-create"), ("KILL_STAND_IN", "1")])?;
    scene.virsh("managedsave GUEST")?;
    scene.virsh("start GUEST")?;
    ensure!(scene.virsh("domstate GUEST")?.contains("paused"));
    scene.finish("release")?;
    scene.expect_sweep()
}

/// The commands lack root's way past a file's mode, as they do on NFS with `root_squash`.
#[test]
fn a_guest_is_adopted_and_released_by_way_of_a_folder_that_only_its_qemu_can_use() -> Result<()> {
    let scene = Scene::new(lun()?, "count")?;
    scene.h1.shell(&format!("chmod 700 {OVERLAYS}"))?;
    expect_refusal(scene.command("adopt").arg("--dry-run"), "QEMU cannot enter")?;
    scene.h1.shell(&format!("chown libvirt-qemu {OVERLAYS} && chmod 711 {OVERLAYS}"))?;
    for verb in ["adopt", "release"] {
        let usual = scene.command(verb);
        let mut args = Vec::from_iter(usual.get_args());
        let program = args.iter().position(|it| *it == "guest").context("no command")? - 1;
        let squash = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"];
        args.splice(program..program, squash.map(OsStr::new));
        let mut squashed = Command::new(usual.get_program());
        run_tool(squashed.args(args).env("LIBISCSI_CHAP_PASSWORD", San::PASSWORD))?;
        scene.expect_adopted(verb == "adopt")?;
    }
    scene.h1.expect_work()
}

#[test]
fn a_guest_that_stops_in_its_adoption_finds_its_data_and_later_boots_on_vhost_user() -> Result<()> {
    let scene = Scene::new(lun()?, "count")?;
    ensure!(scene.interrupt("adopt", "blockcopy", "")?);
    scene.h1.expect_work()?;
    scene.power_cycle(|| {
        let refusal = scene.virsh("start GUEST").err().context("it started")?;
        ensure!(refusal.to_string().contains("while it was being adopted"), "{refusal}");
        Ok(())
    })?;
    scene.finish("adopt")?;
    scene.h1.expect_work()?;
    scene.power_cycle(|| scene.expect_move())?;
    ensure!(scene.virsh("dumpxml GUEST")?.contains("type='vhostuser'"));
    ensure!(scene.cluster.run(&["disk", "show", &scene.disk()])?.contains("root-1"));
    expect_refusal(&mut scene.command("release"), "cannot move a vhost-user disk")?;
    scene.power_cycle(|| scene.finish("release"))
}

#[test]
fn a_guest_is_not_started_if_the_move_to_vhost_user_has_undone_a_change_of_its_disk() -> Result<()>
{
    let scene = Scene::new(lun()?, "count")?;
    scene.finish("adopt")?;
    let (dir, name) = (scene.cluster.dir().join("late"), &scene.name);
    fs::create_dir(&dir)?;
    let changed = scene.virsh("dumpxml GUEST --inactive")?.replace("root-1", "root-2");
    fs::write(dir.join("changed.xml"), changed)?;
    // This virsh lets another program define the guest between the last look and the move.
    let late = r#"#!/bin/sh
        PATH=${PATH#*:}
        case $* in *update-device*) virsh define "${0%/*}/changed.xml"; esac
        exec virsh "$@""#;
    fs::write(dir.join("virsh"), late)?;
    run_tool(Command::new("chmod").arg("+x").arg(dir.join("virsh")))?;

    // With the guest's lock taken, the hook leaves the move to the test.
    let lock = format!("/run/tandem-guest-{}.lock", scene.virsh("domuuid GUEST")?.trim());
    scene.h1.shell(&format!("flock {lock} virsh destroy {name}"))?;
    let tandem = scene.cluster.command(&[]).get_program().to_owned();
    let (dir, tandem) = (dir.display(), tandem.display());
    scene.h1.shell(&format!("PATH={dir}:$PATH {tandem} guest next-boot {name} vda"))?;
    scene.advice_of_refused("start GUEST", "may have undone a change")?;
    scene.h1.shell(&scene.advice_of_refused("start GUEST", "may have undone a change")?)?;
    scene.virsh("start GUEST")?;
    ensure!(scene.virsh("dumpxml GUEST")?.contains("root-2"));
    Ok(())
}

#[test]
fn an_adoption_that_cannot_be_safe_is_refused_and_leaves_the_guest_as_it_was() -> Result<()> {
    let scene = Scene::without_room(lun()?, "churn")?;
    let (adopt, saved) = (|| scene.command("adopt"), || scene.virsh("dumpxml GUEST --inactive"));
    let before = saved()?;
    for obstacle in ["grow it by 65M", "is in memory"] {
        expect_refusal(adopt().args(["--dry-run", "--overlay-dir", "/dev/shm"]), obstacle)?;
    }
    scene.make_room()?;
    expect_refusal(adopt().env_remove("LIBISCSI_CHAP_PASSWORD"), "needs the CHAP password")?;
    expect_refusal(adopt().args(["--disk", "vdb"]), "has no disk vdb")?;
    let mut plain = scene.bare("adopt");
    expect_refusal(plain.args(["--overlay-dir", OVERLAYS]), "outlive this host")?;
    expect_refusal(plain.arg("--trust-overlay-dir"), WITHOUT_ABORT)?;
    ensure!(run_tool(adopt().arg("--dry-run"))?.contains("would become the Tandem disk"));
    ensure!(saved()? == before);
    scene.expect_adopted(false)?;
    scene.h1.expect_work()
}

#[test]
fn a_libvirt_that_cannot_reconnect_nbd_is_refused() -> Result<()> {
    let cluster = empty_cluster()?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    h1.virsh(&format!("define {}", write_domain(&Image::build(cluster.dir())?, NBD_EXAMPLE)?))?;
    let version = h1.virsh("--version")?;
    let is_too_old = ["8.", "9.0.", "9.1."].iter().any(|it| version.starts_with(it));
    let said = String::from_utf8(h1.tandem(&["guest", "adopt", "example"]).output()?.stderr)?;
    ensure!(said.contains("install libvirt 9.2") == is_too_old, "{version}: {said}");
    Ok(())
}

#[test]
fn all_of_a_guests_disks_are_adopted_unless_one_cannot_be() -> Result<()> {
    let scene = Scene::new(image()?, "churn")?;
    let Array::Ceph(ceph) = &scene.array else { unreachable!() };
    ceph.create_image("data", 1 << 40)?;
    let (file, swap) = (scene.cluster.dir().join("disk.xml"), scene.cluster.dir().join("swap"));
    let disk = format!(
        "<disk type='network'><driver name='qemu' type='raw'/>{}<target dev='sda' bus='usb'/></disk>",
        scene.array.source()?.0.replace("rbd/vm", "rbd/data")
    );
    fs::write(&file, disk)?;
    fs::write(&swap, [0; 4096])?;
    scene.virsh(&format!("attach-device GUEST {} --persistent", file.display()))?;
    scene
        .virsh(&format!("attach-disk GUEST {} sdb --targetbus usb --persistent", swap.display()))?;
    expect_refusal(&mut scene.command("adopt"), "sdb: it is not a raw iSCSI LUN")?;
    scene.expect_adopted(false)?;

    let said = run_tool(scene.command("adopt").args(["--disk", "vda", "--disk", "sda"]))?;
    ensure!(said.contains("on vhost-user") && said.contains("stays on NBD"), "{said}");
    scene.expect_adopted(true)?;
    scene.finish("release")?;
    scene.h1.expect_work()
}

/// Kills each command after each of its changes in libvirt, and at times within Tandem's own steps.
fn at_each_step(mut trial: impl FnMut(&str, &str, &str) -> Result<bool>) -> Result<()> {
    for (verb, before_own_steps) in [("adopt", "resume"), ("release", "blockcopy")] {
        for call in 1.. {
            if !trial(verb, &call.to_string(), "")? {
                ensure!(call > 8, "{verb} was not killed");
                break;
            }
        }
        for delay in ["0.1", "0.2", "0.3", "0.5", "0.8", "1.3", "1.6", "2", "3"] {
            trial(verb, before_own_steps, delay)?;
        }
    }
    Ok(())
}

fn opposite(verb: &str) -> &str {
    if verb == "adopt" { "release" } else { "adopt" }
}

fn kill_at_each_step(array: Array) -> Result<()> {
    let scene = Scene::new(array, "churn")?;
    at_each_step(|verb, at, delay| {
        scene.finish(opposite(verb))?;
        if verb == "adopt" {
            scene.interrupt(verb, at, delay)?;
            scene.finish("release")?;
        }
        let was_killed = scene.interrupt(verb, at, delay)?;
        scene.finish(verb)?;
        scene.h1.expect_work().map(|()| was_killed)
    })?;
    scene.expect_sweep()
}

#[test]
#[ignore = "takes half an hour: `make adoptions`"]
fn every_step_on_a_lun_can_be_repeated_or_undone() -> Result<()> {
    kill_at_each_step(lun()?)
}

#[test]
#[ignore = "takes half an hour: `make adoptions`"]
fn every_step_on_ceph_can_be_repeated_or_undone() -> Result<()> {
    kill_at_each_step(image()?)
}

#[test]
#[ignore = "takes half an hour: `make adoptions`"]
fn at_every_step_the_guest_boots_with_its_newest_data_or_not_at_all() -> Result<()> {
    let scene = Scene::new(lun()?, "count")?;
    // The first release cuts the LUN to size. Without that, a boot would take the journal's room.
    scene.finish("adopt")?;
    at_each_step(|verb, at, delay| {
        scene.finish(opposite(verb))?;
        let was_killed = scene.interrupt(verb, at, delay)?;
        scene.h1.expect_work()?;
        scene.power_cycle(|| Ok(()))?;
        match scene.virsh("dumpxml GUEST")?.contains("type='vhostuser'") {
            true => scene.power_cycle(|| scene.finish("release"))?,
            false => scene.finish("release")?,
        }
        Ok(was_killed)
    })
}
