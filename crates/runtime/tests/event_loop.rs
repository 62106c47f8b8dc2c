//! A real host on the real loop, with a registry that knows no disks.

use std::path::Path;
use std::thread::JoinHandle;
use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{
    Command, Event, HostInfo, Identity, Outcome, Refusal, RegistryOp, RegistryReply, Revision,
    Stored, Tuning,
};
use tandem_runtime::{FlashSettings, Handle, Polling, RegistryCall, Runtime, Settings, Stopped};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(60);

struct Daemon {
    identity: Identity,
    handle: Handle,
    thread: JoinHandle<Result<(), tandem_runtime::Error>>,
}

impl Daemon {
    fn start(dir: &Path, polling: Polling) -> Self {
        let flash = FlashSettings {
            path: dir.join("flash"),
            size_bytes: Some(32 << 20),
            sector_bytes: 512,
            may_be_in_memory: true,
            latency: Duration::from_micros(200),
            stand_in: None,
        };
        std::fs::File::options().append(true).create(true).open(&flash.path).expect("a file");
        let settings = Settings {
            name: "h1".parse().expect("a host name"),
            listen: ([127, 0, 0, 1], 0).into(),
            flash: vec![flash],
            state_dir: None,
            is_flash_retired: false,
            socket_dir: dir.join("sockets"),
            credentials: None,
            tuning: Tuning::default(),
            polling,
            has_bulk_thread: true,
            link_cores: vec![None; 2],
            shard_cores: vec![None; 3],
        };
        let runtime = Runtime::open(settings).expect("a runtime");
        let (identity, handle, replies) = (runtime.identity(), runtime.handle(), runtime.handle());
        handle.deliver(Event::Fleet(vec![HostInfo {
            host: identity.host,
            domain: "rack".into(),
            flash: identity.flash,
            live: true,
            evacuating: false,
            retired: Vec::new(),
        }]));
        let registry = move |call| answer(call).into_iter().for_each(|it| replies.deliver(it));
        Self { identity, handle, thread: std::thread::spawn(|| runtime.run(registry)) }
    }

    async fn until_ready(&self) {
        let report = || self.handle.command(Command::Report);
        while !matches!(report().await, Ok(Ok(Outcome::Report(report))) if report.ready) {
            sleep(Duration::from_millis(10)).await;
        }
    }

    fn stop(self) {
        self.handle.stop();
        self.thread.join().expect("no panic").expect("no error");
    }
}

fn answer(call: RegistryCall) -> Option<Event> {
    let absent = |disk| Stored { disk, revision: Revision(1), entry: None };
    match call {
        RegistryCall::Op { op, request } => {
            let reply = match request {
                RegistryOp::Get(disk) | RegistryOp::GetIfWritable(disk) => {
                    RegistryReply::Current(absent(disk).into())
                }
                RegistryOp::Halt { reason, .. } => panic!("{reason}"),
                RegistryOp::Scan(_) => RegistryReply::Found(Vec::new()),
                RegistryOp::CompareAndSwap { .. } => RegistryReply::Unknown,
            };
            Some(Event::RegistryDone { op, reply })
        }
        RegistryCall::Watch(disk) => Some(Event::Entry(absent(disk).into())),
        RegistryCall::Unwatch(_) => None,
    }
}

#[tokio::test]
async fn a_host_reads_its_flash_and_answers_commands_however_it_waits() {
    for polling in [Polling::Always, Polling::Never, Polling::Adaptive] {
        let dir = TempDir::new().unwrap();
        let daemon = Daemon::start(dir.path(), polling);
        timeout(TIMEOUT, daemon.until_ready()).await.unwrap();
        let attach = Command::Attach { disk: DiskId(1), force: false, accept_loss: false };
        let result = timeout(TIMEOUT, daemon.handle.command(attach)).await.unwrap();
        assert_eq!(result, Ok(Err(Refusal::NoSuchDisk)));
        assert!(daemon.handle.latencies().await.unwrap().write.is_empty());
        daemon.stop();
    }
}

#[tokio::test]
async fn a_stopped_host_says_so_and_starts_again_as_a_new_incarnation_of_the_same_flash() {
    let dir = TempDir::new().unwrap();
    let first = Daemon::start(dir.path(), Polling::Adaptive);
    let (before, handle) = (first.identity, first.handle.clone());
    first.stop();
    assert_eq!(handle.command(Command::Report).await, Err(Stopped));

    let second = Daemon::start(dir.path(), Polling::Adaptive);
    assert_eq!(second.identity.flash, before.flash);
    assert_ne!(second.identity.incarnation, before.incarnation);
    second.stop();
}
