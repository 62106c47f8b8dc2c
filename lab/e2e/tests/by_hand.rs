//! A cluster set up as on real machines: a written config, DNS names, `certs` and `host run`.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{KillOnDrop, PATIENCE, run_tool, wait_for};
use tandem_guest::Client;

fn start_daemon(command: &mut Command) -> Result<KillOnDrop> {
    Ok(KillOnDrop(command.stderr(Stdio::null()).spawn()?))
}

fn tandem(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e-tandem"));
    command.env("TANDEM_CONFIG", dir.join("tandem.toml")).args(line.split(' '));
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
    let scratch = tempfile::tempdir()?;
    let (dir, mut ports) = (scratch.path(), free_ports());
    let mut address = || format!("localhost:{}", ports.next().unwrap_or_default());
    let (etcd, etcd_peer) = (address(), address());
    let mut config = format!("etcd.endpoints = ['{etcd}']\n");
    config += &format!("array = {{ address = '{}', dir = 'array' }}\n", address());
    for host in ["east", "west"] {
        config += &format!("[hosts.{host}]\npeer = '{}'\nadmin = '{}'\n", address(), address());
        config += &format!("flash = '{host}.flash'\nflash_size = '32M'\nsocket_dir = '{host}'\n");
    }
    std::fs::write(dir.join("tandem.toml"), config)?;
    json(dir, "certs")?;

    let mut daemons = Vec::new();
    for line in ["host run east", "host run west"] {
        daemons.push(start_daemon(&mut tandem(dir, line))?);
    }
    let mut array = Command::new(env!("CARGO_BIN_EXE_e2e-tandem-lab"));
    daemons
        .push(start_daemon(array.args(["array", "run", "--config"]).arg(dir.join("tandem.toml")))?);
    let flags = format!(
        "--listen-client-urls=https://{etcd} --advertise-client-urls=https://{etcd}
         --listen-peer-urls=http://{etcd_peer} --client-cert-auth --trusted-ca-file=certs/ca.crt
         --cert-file=certs/etcd.crt --key-file=certs/etcd.key"
    );
    daemons
        .push(start_daemon(Command::new("etcd").args(flags.split_whitespace()).current_dir(dir))?);

    json(dir, "disk create vm --size 8M")?;
    let sockets = json(dir, "disk attach vm --host east")?;
    let mut guest = Client::connect(sockets["nbd"].as_str().unwrap_or_default(), PATIENCE)?;
    wait_for("a mirror", || {
        guest.write(0, &[1; 4096])?;
        let shown = json(dir, "disk show vm")?;
        ensure!(shown["state"] == "write-back" && shown["holders"][1] == "west", "{shown}");
        Ok(())
    })
}
