//! A cluster set up as on real machines: a written config, DNS names, `certs` and `host run`.

use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use tandem_admin::config::FLASH_IN_MEMORY;
use tandem_cluster::etcd::{Ensemble, Member};
use tandem_cluster::harness::{KillOnDrop, TIMEOUT, run_tool, wait_guarded};
use tandem_guest::Client;

/// Processes that must all keep running.
#[derive(Default)]
struct Daemons(Vec<(KillOnDrop, PathBuf)>);

impl Daemons {
    fn start(&mut self, command: &mut Command, log: PathBuf) -> Result<()> {
        self.0.push((KillOnDrop(command.stderr(File::create(&log)?).spawn()?), log));
        Ok(())
    }

    fn check_alive(&mut self) -> Result<()> {
        for (process, log) in &mut self.0 {
            if let Some(status) = process.try_wait()? {
                bail!("{} ends with {status}:\n{}", log.display(), fs::read_to_string(&log)?);
            }
        }
        Ok(())
    }

    /// Runs a command. It would wait for ever for a daemon that has exited, so it is given up and
    /// repeated now and then. Any other failure is final.
    fn ask(&mut self, dir: &Path, line: &str) -> Result<Value> {
        let attempt = || match json(dir, &format!("{line} --timeout 5s")) {
            Err(error) if error.to_string().contains("gave up after") => Err(error),
            finished => Ok(finished),
        };
        wait_guarded(line, || self.check_alive(), attempt)?
    }
}

fn tandem(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e-tandem"));
    command
        .env("TANDEM_CONFIG", dir.join("tandem.toml"))
        .env(FLASH_IN_MEMORY, "1")
        .args(line.split(' '));
    command
}

fn json(dir: &Path, line: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_tool(tandem(dir, line).arg("--json"))?)?)
}

/// Ports below the range that the kernel gives to outgoing connections, so they stay free.
fn free_ports() -> impl Iterator<Item = u16> {
    (fastrand::u16(10_000..30_000)..).filter(|port| TcpListener::bind(("0.0.0.0", *port)).is_ok())
}

#[test]
fn hosts_known_only_by_name_find_each_other_and_mirror() -> Result<()> {
    let scratch = tandem_cluster::harness::scratch()?;
    let (dir, mut ports) = (scratch.path(), free_ports());
    let mut address = || format!("localhost:{}", ports.next().unwrap_or_default());
    let (etcd, etcd_peer) = (address(), address());
    let mut config = format!("etcd.endpoints = ['{etcd}']\n");
    config += &format!("array = {{ address = '{}', dir = 'array' }}\n", address());
    for host in ["east", "west"] {
        config += &format!("[hosts.{host}]\npeer = '{}'\nadmin = '{}'\n", address(), address());
        config += &format!("flash = '{host}.flash'\nflash_size = '32M'\nsocket_dir = '{host}'\n");
        File::create(dir.join(format!("{host}.flash")))?;
    }
    fs::write(dir.join("tandem.toml"), config)?;
    json(dir, "certs")?;

    let mut daemons = Daemons::default();
    for host in ["east", "west"] {
        daemons.start(tandem(dir, "host run").arg(host), dir.join(format!("{host}.log")))?;
    }
    let mut array = Command::new(env!("CARGO_BIN_EXE_e2e-tandem-lab"));
    array.args(["array", "run", "--config"]).arg(dir.join("tandem.toml"));
    daemons.start(&mut array, dir.join("array.log"))?;
    let member = Member {
        name: "etcd".into(),
        client_address: etcd,
        peer_address: etcd_peer,
        data_dir: dir.join("etcd"),
    };
    let ensemble = Ensemble { members: vec![member], certs: Some(dir.join("certs")) };
    daemons.start(&mut ensemble.command(0), dir.join("etcd.log"))?;

    // Until a host has founded the cluster in etcd, commands are refused.
    let is_ready = || {
        let log = fs::read_to_string(dir.join("east.log"))?;
        ensure!(log.contains(" ready "), "{log}");
        Ok(())
    };
    wait_guarded("the first host", || daemons.check_alive(), is_ready)?;
    daemons.ask(dir, "disk create vm --size 8M")?;
    let sockets = daemons.ask(dir, "disk attach vm --host east")?;
    let mut guest = Client::connect(sockets["nbd"].as_str().unwrap_or_default(), TIMEOUT)?;
    wait_guarded(
        "a mirror",
        || daemons.check_alive(),
        || {
            guest.write(0, &[1; 4096])?;
            let shown = json(dir, "disk show vm --timeout 5s")?;
            ensure!(shown["state"] == "write-back" && shown["holders"][1] == "west", "{shown}");
            Ok(())
        },
    )
}
