//! A QEMU process, set up as `docs/front-ends.md` tells operators to.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tandem_cluster::harness::{Attachment, KillOnDrop, run_tool, wait_for};
use tempfile::TempDir;

use crate::image::Image;
use crate::qmp::Qmp;

/// An emulated guest on a busy machine may never converge on a shorter pause.
pub const LONG_PAUSE: Duration = Duration::from_secs(1);
/// A running guest always has more dirty memory than can be sent in this time.
pub const IMPOSSIBLE_PAUSE: Duration = Duration::from_millis(1);
/// How much progress it takes the guest to check every sector that it uses.
pub const STEPS_PER_SWEEP: u64 = 68;

#[derive(Clone, Copy, Debug)]
pub enum FrontEnd {
    Nbd,
    VhostUser,
    /// As a guest has it that booted when the daemon did not say whether it has a write cache.
    VhostUserWithoutCacheMode,
}

/// All that the QEMUs of one guest have in common.
pub struct Machine<'a> {
    pub image: &'a Image,
    pub front_end: FrontEnd,
    /// One of the functions in `inside/init`.
    pub job: &'static str,
}

impl Machine<'_> {
    pub fn boot(&self, disk: &Attachment) -> Result<Vm> {
        self.launch(disk, "")
    }

    /// Opens the disk, and runs no guest. It fails if the disk is refused.
    pub fn boot_paused(&self, disk: &Attachment) -> Result<Vm> {
        let mut vm = self.launch(disk, "-S")?;
        vm.call("query-status", json!({})).map(|_| vm)
    }

    /// Like [`Self::boot_paused`], for a QEMU that is handed a connected socket.
    pub fn boot_paused_on(&self, socket: OwnedFd) -> Result<Vm> {
        let options = match self.front_end {
            FrontEnd::Nbd => {
                "-S -blockdev driver=nbd,node-name=disk,server.type=fd,server.str=0 \
                 -device virtio-blk-pci,drive=disk,write-cache=off"
            }
            _ => "-S -chardev socket,id=disk,fd=0 -device vhost-user-blk-pci,chardev=disk",
        };
        let mut vm = self.spawn(options, socket.into())?;
        vm.call("query-status", json!({})).map(|_| vm)
    }

    /// Starts the destination of a live migration.
    pub fn await_migration(&self, disk: &Attachment) -> Result<Vm> {
        let mut vm = self.launch(disk, "-incoming defer")?;
        vm.qmp.call("migrate-incoming", json!({"uri": vm.migration_uri()}))?;
        Ok(vm)
    }

    fn launch(&self, disk: &Attachment, extra: &str) -> Result<Vm> {
        self.spawn(&format!("{} {extra}", self.disk_options(disk)?), Stdio::null())
    }

    fn spawn(&self, extra: &str, input: Stdio) -> Result<Vm> {
        let dir = TempDir::with_prefix_in("vm-", &self.image.dir)?;
        // 256 MiB and 8 KiB. For a multiple of 256 KiB, QEMU 7.2 syncs its dirty bitmap by a fast path
        // that does not reset TCG's TLB, and can then miss a page that the guest writes in mid-move.
        let options = format!(
            "-accel tcg -smp 2 -nodefaults -display none -no-reboot \
             -machine q35,memory-backend=ram -m 262152K \
             -object memory-backend-memfd,id=ram,size=262152K,share=on \
             -serial file:console -qmp unix:qmp,server=on,wait=off {extra}"
        );
        let process = Command::new("setpriv")
            .args(["--pdeathsig", "KILL"])
            .arg(&self.image.qemu)
            .args(options.split_whitespace())
            .arg("-kernel")
            .arg(&self.image.kernel)
            .arg("-initrd")
            .arg(&self.image.initrd)
            .args([
                "-append",
                &format!("console=ttyS0 quiet no_timer_check maxcpus=1 job={}", self.job),
            ])
            .current_dir(&dir)
            .stdin(input)
            .stderr(File::create(dir.path().join("errors"))?)
            .spawn()?;
        let mut process = Process { child: KillOnDrop(process), dir };
        let qmp = Qmp::connect(&process.file("qmp"), || process.expect_alive());
        let qmp = qmp.with_context(|| process.output())?;
        Ok(Vm { process, qmp })
    }

    fn disk_options(&self, disk: &Attachment) -> Result<String> {
        Ok(match self.front_end {
            FrontEnd::Nbd => format!(
                "-drive id=disk,if=none,format=raw,discard=unmap,file={},file.reconnect-delay=3600,werror=report \
                 -device virtio-blk-pci,drive=disk,write-cache=off",
                disk.nbd
            ),
            FrontEnd::VhostUserWithoutCacheMode => {
                let usual = Machine { front_end: FrontEnd::VhostUser, ..*self };
                usual.disk_options(disk)? + ",config-wce=off"
            }
            FrontEnd::VhostUser => {
                let help = run_tool(Command::new(&self.image.qemu).arg("-help"))?;
                let retry =
                    if help.contains("reconnect-ms") { "reconnect-ms=100" } else { "reconnect=1" };
                format!(
                    "-chardev socket,id=disk,path={},{retry} \
                     -device vhost-user-blk-pci,chardev=disk,num-queues=2",
                    disk.vhost_user
                        .as_ref()
                        .context("the disk has no vhost-user socket")?
                        .display()
                )
            }
        })
    }
}

struct Process {
    child: KillOnDrop,
    dir: TempDir,
}

impl Process {
    fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn expect_alive(&mut self) -> Result<()> {
        self.child.try_wait()?.map_or(Ok(()), |status| Err(anyhow!("QEMU has ended: {status}")))
    }

    fn output(&self) -> String {
        let files = ["console", "errors"].map(|name| fs::read(self.file(name)).unwrap_or_default());
        String::from_utf8_lossy(&files.concat()).into_owned()
    }
}

/// The highest figure that a guest has reported. Fails if it has reported any trouble.
pub fn progress_in(console: &str) -> Result<Option<u64>> {
    let troubled = ["FAILED", "I/O error", "Kernel panic"].iter().any(|it| console.contains(it));
    ensure!(!troubled, "the guest is in trouble:\n{console}");
    Ok(console.lines().filter_map(|line| line.strip_prefix("progress ")?.parse().ok()).max())
}

pub struct Vm {
    process: Process,
    qmp: Qmp,
}

impl Vm {
    fn progress(&self) -> Result<Option<u64>> {
        progress_in(&self.process.output())
    }

    pub fn wait_for_progress(&self, target: u64) -> Result<u64> {
        wait_for(&format!("the guest to reach {target}"), || {
            self.progress()
                .map(|now| now.filter(|&now| now >= target))
                .transpose()
                .with_context(|| self.process.output())
        })?
    }

    /// Waits until the guest has done and verified more I/O, all of it begun after this call.
    pub fn expect_work(&self) -> Result<()> {
        self.expect_steps(4)
    }

    /// Waits until the guest's progress has risen by `steps`.
    pub fn expect_steps(&self, steps: u64) -> Result<()> {
        let start = self.wait_for_progress(0)?;
        (1..=steps).try_for_each(|step| self.wait_for_progress(start + step).map(drop))
    }

    /// How long each of its slow requests has waited under this QEMU, oldest first. The guest's
    /// clock stands still while QEMU has it stopped.
    pub fn long_waits(&self) -> Vec<Duration> {
        let output = self.process.output();
        let waits = output.lines().filter_map(|line| line.strip_prefix("waited ")?.parse().ok());
        waits.map(Duration::from_millis).collect()
    }

    /// Waits until the guest has had an error from its disk.
    pub fn expect_io_error(&self) -> Result<()> {
        wait_for("an I/O error", || {
            let output = self.process.output();
            ensure!(output.contains("I/O error"), "{output}");
            Ok(())
        })
    }

    pub fn pid(&self) -> u32 {
        self.process.child.id()
    }

    /// Runs a command of QEMU's monitor.
    pub fn call(&mut self, command: &str, arguments: Value) -> Result<Value> {
        self.qmp.call(command, arguments)
    }

    /// Sends QEMU a signal.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.process.child), signal)?)
    }

    /// QEMU's monitor answers nothing while it starts the disk, which comes before the CPUs.
    pub fn expect_never_to_have_run(mut self) -> Result<()> {
        let status = self.qmp.call_within(Duration::from_secs(2), "query-status");
        ensure!(status.is_err(), "QEMU has got past starting its disk: {status:?}");
        ensure!(fs::read(self.process.file("console"))?.is_empty(), "{}", self.process.output());
        Ok(())
    }

    pub fn pause(&mut self) -> Result<()> {
        self.qmp.call("stop", json!({})).map(drop)
    }

    /// QEMU accepts `cont` while it is still loading a paused guest, and then leaves it paused.
    pub fn wait_until_loaded_paused(&mut self) -> Result<()> {
        wait_for("the guest to be loaded", || {
            let status = self.call("query-status", json!({}))?;
            anyhow::ensure!(status["status"] == "paused", "{status}");
            Ok(())
        })
    }

    /// Runs the guest on after a pause, or at the source of a migration.
    pub fn resume(&mut self) -> Result<()> {
        self.qmp.call("cont", json!({})).map(drop)
    }

    /// Cuts the power, and returns the last progress.
    pub fn kill(mut self) -> Result<Option<u64>> {
        self.process.child.kill()?;
        self.process.child.wait()?;
        self.progress()
    }

    pub fn begin_migration(&mut self, to: &Self, bytes_per_second: u64) -> Result<()> {
        self.set_migration_limits(bytes_per_second, LONG_PAUSE)?;
        self.migrate(to)
    }

    /// Begins a migration with the limits that were last set.
    pub fn migrate(&mut self, to: &Self) -> Result<()> {
        self.qmp.call("migrate", json!({"uri": to.migration_uri()})).map(drop)
    }

    /// QEMU switches over once it can send what is left within `pause`.
    pub fn set_migration_limits(&mut self, bytes_per_second: u64, pause: Duration) -> Result<()> {
        let limits =
            json!({"max-bandwidth": bytes_per_second, "downtime-limit": pause.as_millis()});
        self.qmp.call("migrate-set-parameters", limits).map(drop)
    }

    /// Waits until the migration has sent every page at least once.
    pub fn wait_for_first_pass(&mut self) -> Result<()> {
        wait_for("a first pass over memory", || {
            let report = self.qmp.call("query-migrate", json!({}))?;
            ensure!(report["ram"]["dirty-sync-count"].as_u64() > Some(1), "{report}");
            Ok(())
        })
    }

    /// Waits for the migration to end. The inner error is QEMU's reason for giving it up.
    pub fn migration_outcome(&mut self) -> Result<Result<(), String>> {
        let ended =
            |report: &Value| report["status"] == "completed" || report["status"] == "failed";
        let report =
            wait_for("the migration to end", || match self.qmp.call("query-migrate", json!({})) {
                Ok(report) if !ended(&report) => Err(anyhow!("{report}")),
                answer => Ok(answer),
            });
        let report = report.flatten().with_context(|| self.process.output())?;
        Ok(if report["status"] == "completed" { Ok(()) } else { Err(report.to_string()) })
    }

    pub fn cancel_migration(&mut self) -> Result<()> {
        self.qmp.call("migrate_cancel", json!({})).map(drop)
    }

    pub fn wait_for_migration(&mut self, wanted: &str) -> Result<()> {
        let report: Value = wait_for(&format!("the migration to be {wanted}"), || {
            let report = self.qmp.call("query-migrate", json!({}))?;
            ensure!(report["status"] == wanted || report["status"] == "failed", "{report}");
            Ok(report)
        })?;
        ensure!(report["status"] == wanted, "{report}\n{}", self.process.output());
        Ok(())
    }

    fn migration_uri(&self) -> String {
        format!("unix:{}", self.process.file("migration").display())
    }
}
