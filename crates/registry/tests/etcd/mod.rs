//! A real etcd for one test, on a loopback address of its own.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use etcd_client::{AlarmAction, AlarmOptions, AlarmType};
use tandem_cluster::etcd::{Ensemble, Member};
use tandem_cluster::harness::{FaultyFile, FileMode, run_tool, scratch, wait_for, wait_until};
use tandem_registry::{Registry, Settings};
use tempfile::TempDir;

/// Far longer than anything should take, even on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Etcd {
    _dir: TempDir,
    ensemble: Ensemble,
    members: Vec<Option<Child>>,
}

impl Etcd {
    pub fn start(members: usize) -> Self {
        let network = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(1..));
        let dir = scratch().unwrap();
        let member = |index: usize| Member {
            name: format!("m{index}"),
            client_address: format!("{network}.{}:7579", index + 1),
            peer_address: format!("{network}.{}:7580", index + 1),
            data_dir: dir.path().join(index.to_string()),
        };
        let ensemble = Ensemble { members: (0..members).map(member).collect(), certs: None };
        let mut etcd = Self { _dir: dir, ensemble, members: (0..members).map(|_| None).collect() };
        (0..members).for_each(|member| etcd.revive(member));
        etcd
    }

    pub fn address(&self, member: usize) -> String {
        self.ensemble.members[member].client_address.clone()
    }

    pub fn registry(&self) -> Registry {
        registry_at((0..self.members.len()).map(|member| self.address(member)).collect())
    }

    /// Restarts a lone member, and starts a copy of it as it is now, at another address.
    pub fn copy(&mut self) -> Self {
        let mut copy = Self::start(1);
        copy.kill(0);
        self.kill(0);
        let [from, to] = [&*self, &copy].map(|it| it.ensemble.members[0].data_dir.clone());
        std::fs::remove_dir_all(&to).ok();
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        self.revive(0);
        copy.revive(0);
        copy
    }

    fn etcdctl(&self, args: &[&str]) {
        let mut command = Command::new("etcdctl");
        command.env("ETCDCTL_API", "3").args(["--endpoints", &self.address(0)]).args(args);
        wait_for("etcdctl", || run_tool(&mut command)).unwrap();
    }

    /// Saves a snapshot, and restores every member from it as etcd's manual says to.
    pub fn restore_as_it_is(&mut self) {
        let file = self._dir.path().join("snapshot").display().to_string();
        self.etcdctl(&["snapshot", "save", &file]);
        let members = self.ensemble.members.clone();
        let url = |it: &Member| format!("http://{}", it.peer_address);
        let all = Vec::from_iter(members.iter().map(|it| format!("{}={}", it.name, url(it))));
        for (index, member) in members.iter().enumerate() {
            self.kill(index);
            std::fs::remove_dir_all(&member.data_dir).unwrap();
            let flags = [
                format!("--name={}", member.name),
                format!("--data-dir={}", member.data_dir.display()),
                format!("--initial-cluster={}", all.join(",")),
                format!("--initial-advertise-peer-urls={}", url(member)),
            ];
            let flags = flags.each_ref().map(String::as_str);
            self.etcdctl(&[&["snapshot", "restore", &file][..], &flags].concat());
        }
        (0..members.len()).for_each(|member| self.revive(member));
    }

    pub fn revive(&mut self, member: usize) {
        self.revive_with(member, &[]);
    }

    pub fn revive_with(&mut self, member: usize, flags: &[&str]) {
        let child = self.ensemble.command(member).args(flags).stderr(Stdio::null()).spawn();
        self.members[member] = Some(child.expect("etcd is installed: run scripts/install-deps"));
    }

    /// Restarts a member on a write-ahead log that can be made to hang.
    pub fn restart_on_faulty_log(&mut self, member: usize) -> FaultyFile {
        self.kill(member);
        let logs = self.ensemble.members[member].data_dir.join("member/wal");
        let mut files = logs.read_dir().unwrap().map(|it| it.unwrap().path());
        let log = files.find(|it| it.extension() == Some("wal".as_ref())).unwrap();
        let start = || {
            self.revive(member);
            let mut read = Command::new("etcdctl");
            read.env("ETCDCTL_API", "3").args(["--endpoints", &self.address(member), "get", "any"]);
            wait_until("the member", || read.output().unwrap().status.success())
        };
        FaultyFile::interpose(&log, FileMode::Working, start).unwrap()
    }

    pub async fn is_leader(&self, member: usize) -> bool {
        let mut client = etcd_client::Client::connect([self.address(member)], None).await.unwrap();
        let status = client.status().await.unwrap();
        status.leader() == status.header().unwrap().member_id()
    }

    pub fn kill(&mut self, member: usize) {
        if let Some(mut child) = self.members[member].take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    /// Kills a lone member and starts it on the folder that it left at the last call, or at first on
    /// an empty one.
    pub fn switch_history(&mut self) {
        self.kill(0);
        let current = &self.ensemble.members[0].data_dir;
        let other = if current.ends_with("0") { "other" } else { "0" };
        self.ensemble.members[0].data_dir = current.with_file_name(other);
        self.revive(0);
    }

    pub fn signal(&self, member: usize, signal: &str) {
        let pid = self.members[member].as_ref().unwrap().id();
        let kill = Command::new("sh").arg("-c").arg(format!("kill -{signal} {pid}")).status();
        assert!(kill.unwrap().success());
    }

    /// Ends every alarm.
    pub async fn disarm(&self) {
        let mut client = etcd_client::Client::connect([self.address(0)], None).await.unwrap();
        let raised = client.alarm(AlarmAction::Get, AlarmType::None, None).await.unwrap();
        for alarm in raised.alarms() {
            let mut options = AlarmOptions::new();
            options.with_member(alarm.member_id());
            client.alarm(AlarmAction::Deactivate, alarm.alarm(), Some(options)).await.unwrap();
        }
    }

    /// Throws away all history before the present.
    pub async fn compact(&self) {
        let mut client = etcd_client::Client::connect([self.address(0)], None).await.unwrap();
        let now = client.get("any", None).await.unwrap().header().unwrap().revision();
        client.compact(now, None).await.unwrap();
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        (0..self.members.len()).for_each(|member| self.kill(member));
    }
}

pub fn registry_at(addresses: Vec<String>) -> Registry {
    Registry::new(Settings { addresses, prefix: "/test".into(), credentials: None })
}

pub async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future).await.unwrap_or_else(|_| panic!("no sign of {what}"))
}

/// Repeats a call until etcd answers it.
pub async fn answered<T>(call: impl AsyncFn() -> Result<T, tandem_registry::Error>) -> T {
    let asking = async {
        loop {
            match call().await {
                Err(tandem_registry::Error::Unavailable(_)) => {}
                answer => return answer.unwrap(),
            }
        }
    };
    in_time("an answer from etcd", asking).await
}
