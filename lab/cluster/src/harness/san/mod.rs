//! Real iSCSI targets for tests, each with one LUN behind CHAP, and more if a test asks.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::{FaultyFile, FileMode, run_tool, wait_until};

const TARGET: &str = "iqn.2026-01.invalid.tandem:test";
const USER: &str = "tandem";

/// A target in a process of its own. Dropping it stops that.
pub struct San {
    dir: TempDir,
    script: PathBuf,
    portals: [SocketAddr; 3],
    /// On LIO, the portal group of each portal.
    groups: &'static str,
    number: u16,
    password: String,
    process: Option<Child>,
}

impl San {
    /// The CHAP password that it starts with.
    pub const PASSWORD: &str = "not-for-the-logs";

    /// Debian's `tgt`, which has neither PREEMPT AND ABORT nor reservations that outlive it.
    pub fn tgt(lun_bytes: u64) -> Result<Self> {
        Self::tgt_numbered(1, lun_bytes)
    }

    /// Linux's own target, in a QEMU guest. Its portals are in one portal group.
    pub fn lio(lun_bytes: u64) -> Result<Self> {
        Self::lio_numbered(1, lun_bytes)
    }

    /// [`Self::lio`], with a portal group for each portal. `disk add` takes only one of them.
    pub fn lio_with_three_groups(lun_bytes: u64) -> Result<Self> {
        Self::start("serve-lio", "1,2,3", 1, lun_bytes)
    }

    /// [`Self::tgt`], with another number for the LUN.
    pub fn tgt_numbered(number: u16, lun_bytes: u64) -> Result<Self> {
        Self::start("serve-tgt", "", number, lun_bytes)
    }

    /// [`Self::lio`], with another number for the LUN.
    pub fn lio_numbered(number: u16, lun_bytes: u64) -> Result<Self> {
        Self::start("serve-lio", "1,1,1", number, lun_bytes)
    }

    fn start(script: &str, groups: &'static str, number: u16, lun_bytes: u64) -> Result<Self> {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/harness/san").join(script);
        // Addresses of its own, so that nothing takes their ports before it listens.
        let portal = || {
            let address = [127, 78, fastrand::u8(..), fastrand::u8(1..255)];
            TcpListener::bind(SocketAddr::from((address, 0)))?.local_addr()
        };
        let portals = [portal()?, portal()?, portal()?];
        let (dir, password) = (super::scratch()?, Self::PASSWORD.to_owned());
        let mut san = Self { dir, script, portals, groups, number, password, process: None };
        if let Some(logs) = super::test_logs::new_folder()? {
            std::os::unix::fs::symlink(logs.join("target.log"), san.dir.path().join("log"))?;
        }
        File::create(san.lun_path())?.set_len(lun_bytes)?;
        san.restart_as(fastrand::u64(..))?;
        Ok(san)
    }

    /// Restarts the target with a LUN that claims this identity, as if another had been mapped.
    pub fn restart_as(&mut self, identity: u64) -> Result<()> {
        fs::write(self.dir.path().join("identity"), format!("{identity:016x}"))?;
        self.restart()
    }

    /// Restarts the target with another CHAP password, or without CHAP if that is empty.
    pub fn restart_with_password(&mut self, password: &str) -> Result<()> {
        password.clone_into(&mut self.password);
        self.restart()
    }

    /// Restarts the target with this many more LUNs of the same size, whose numbers follow the first's.
    /// Returns their URIs. LIO's guest has room for about twenty.
    pub fn restart_with_neighbours(&mut self, count: u16) -> Result<Vec<String>> {
        let (numbers, uri) = (self.number + 1..=self.number + count, self.uri());
        for number in numbers.clone() {
            let file = File::create(self.dir.path().join(format!("lun-{number}.raw")))?;
            file.set_len(self.lun_path().metadata()?.len())?;
        }
        self.restart()?;
        let (target, _) = uri.rsplit_once('/').context("a URI ends with its LUN")?;
        Ok(numbers.map(|number| format!("{target}/{number}")).collect())
    }

    /// Restarts the target on a drive that can be made to fail.
    pub fn restart_on_faulty_drive(&mut self) -> Result<FaultyFile> {
        FaultyFile::interpose(&self.lun_path(), FileMode::Working, || self.restart())
    }

    /// Restarts tgt so that it holds up the writes that start with the byte 1, and no others.
    pub fn restart_holding_writes(&mut self) -> Result<()> {
        let mut cc = Command::new("cc");
        cc.args(["-shared", "-fPIC", "-o", "hold-writes.so"]).current_dir(self.dir.path());
        run_tool(cc.arg(self.script.with_file_name("hold-writes.c")))?;
        File::create(self.dir.path().join("hold"))?;
        self.restart()
    }

    /// Whether it has held up a write.
    pub fn has_held_a_write(&self) -> bool {
        self.dir.path().join("holding").exists()
    }

    /// Lets those writes land.
    pub fn release_writes(&self) -> Result<()> {
        Ok(fs::remove_file(self.dir.path().join("hold"))?)
    }

    /// On tgt, maps another file as the LUN, while every session stays logged in.
    pub fn remap(&self, file: &Path) -> Result<()> {
        let script = "admin() { tgtadm --lld iscsi --mode logicalunit --tid 1 --lun 1 \"$@\"; }
            PATH=$PATH:/usr/sbin && admin --op delete && admin --op new --backing-store \"$0\"";
        let mut command = Command::new("sh");
        command.env("TGT_IPC_SOCKET", self.dir.path().join("control"));
        run_tool(command.args(["-c", script]).arg(file)).map(drop)
    }

    /// On tgt, maps the LUN anew with its own file and identity, as is done to grow it.
    pub fn map_anew(&self) -> Result<()> {
        self.remap(&self.lun_path())?;
        let script = "PATH=$PATH:/usr/sbin tgtadm --lld iscsi --mode logicalunit --tid 1 --lun 1 \
            --op update --params scsi_id=$(cat identity),thin_provisioning=1";
        let mut command = Command::new("sh");
        command.env("TGT_IPC_SOCKET", self.dir.path().join("control"));
        run_tool(command.args(["-c", script]).current_dir(self.dir.path())).map(drop)
    }

    /// On tgt, has later sessions wait to be asked for the data of every write.
    pub fn turn_off_immediate_data(&self) -> Result<()> {
        self.change_target(&["update", "--name", "ImmediateData", "--value", "No"])
    }

    /// On tgt, pings later sessions every second, even busy ones.
    pub fn ping_every_second(&self) -> Result<()> {
        self.change_target(&["update", "--name", "nop_interval", "--value", "1"])?;
        self.change_target(&["update", "--name", "nop_count", "--value", "60"])
    }

    /// On tgt, refuses later logins under any other initiator name.
    pub fn admit_only(&self, initiator: &str) -> Result<()> {
        self.change_target(&["unbind", "--initiator-address", "ALL"])?;
        self.change_target(&["bind", "--initiator-name", initiator])
    }

    fn change_target(&self, operation: &[&str]) -> Result<()> {
        let script = r#"PATH=$PATH:/usr/sbin tgtadm --lld iscsi --mode target --tid 1 --op "$@""#;
        let mut command = Command::new("sh");
        command.env("TGT_IPC_SOCKET", self.dir.path().join("control"));
        run_tool(command.args(["-c", script, "sh"]).args(operation)).map(drop)
    }

    /// Kills the target and starts it again. It keeps its data, and forgets its reservations.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        let log_path = self.dir.path().join("log");
        let log = File::create(&log_path)?;
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).arg(&self.script).current_dir(self.dir.path());
        command.args([TARGET, &self.number.to_string(), USER, &self.password]);
        command.args(self.portals.map(|portal| portal.to_string())).env("LIO_GROUPS", self.groups);
        command.stdin(Stdio::null()).stderr(log.try_clone()?).stdout(log);
        let process = self.process.insert(command.spawn().context("cannot run setpriv")?);

        let log = || fs::read_to_string(&log_path).unwrap_or_default();
        let is_ready = || log().contains("the target is ready");
        let ended =
            wait_until("the target", || is_ready() || !matches!(process.try_wait(), Ok(None)));
        anyhow::ensure!(ended.is_ok() && is_ready(), "the target did not start:\n{}", log());
        Ok(())
    }

    /// Where it listens.
    pub fn portal(&self) -> SocketAddr {
        self.portals[0]
    }

    /// On LIO, another portal that leads to the LUN.
    pub fn second_portal(&self) -> SocketAddr {
        self.portals[1]
    }

    /// On [`Self::lio_with_three_groups`], a target port that ALUA has on standby.
    pub fn standby_portal(&self) -> SocketAddr {
        self.portals[2]
    }

    /// The LUN's URI, with the password.
    pub fn uri(&self) -> String {
        self.uri_at(self.portal())
    }

    /// The same, through another address.
    pub fn uri_at(&self, portal: SocketAddr) -> String {
        let chap = (!self.password.is_empty()).then(|| format!("{USER}%{}@", self.password));
        format!("iscsi://{}{portal}/{TARGET}/{}", chap.unwrap_or_default(), self.number)
    }

    /// The file behind the LUN.
    pub fn lun_path(&self) -> PathBuf {
        self.dir.path().join("lun.raw")
    }

    /// How much space the LUN takes. It is thin.
    pub fn allocated_bytes(&self) -> Result<u64> {
        Ok(self.lun_path().metadata()?.blocks() * 512)
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            // It fails only if the process has gone already.
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

impl Drop for San {
    fn drop(&mut self) {
        self.kill();
    }
}
