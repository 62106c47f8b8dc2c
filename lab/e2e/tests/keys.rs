//! What each key can do, revoking one, and replacing them all.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use rustls::{ClientConnection, StreamOwned};
use serde_json::Value;
use tandem_admin::Config;
use tandem_cluster::etcd::{Ensemble, Member};
use tandem_cluster::harness::{Cluster, KillOnDrop, TIMEOUT, run_tool, wait_for, wait_until};
use tandem_guest::Client;
use tandem_log::{FlashId, HostId};
use tandem_protocol::{Identity, Incarnation, Lane, WIRE_VERSIONS};
use tandem_tls::{Credentials, Knock, PemPaths, RevocationList, Role, knock};

type Tls = StreamOwned<ClientConnection, TcpStream>;

fn cluster() -> Result<Cluster> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("32M").up()?;
    cluster.create_disk("vm", "16M")?;
    Ok(cluster)
}

fn host(name: &str) -> HostId {
    name.parse().expect("it is a host's name")
}

fn block_on<T>(future: impl Future<Output = T>) -> Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}

/// Somebody who has copied a key, and pays no heed to the revocation list.
struct Thief {
    config: Config,
    key: Credentials,
}

impl Thief {
    fn of(cluster: &Cluster, role: Role) -> Result<Self> {
        let config = Config::load(&cluster.config_path())?;
        let loot = tempfile::tempdir_in(cluster.dir())?.keep();
        let [from, to] = [&config.certs, &loot].map(|dir| PemPaths::new(dir, role));
        for (from, to) in [(from.ca, to.ca), (from.cert, to.cert), (from.key, to.key)] {
            fs::copy(from, to)?;
        }
        Ok(Self { key: Credentials::load(&loot, role)?, config })
    }

    fn trusting(self, authority: &Path) -> Result<Self> {
        fs::copy(authority, self.key.paths().ca)?;
        self.key.reload()?;
        Ok(self)
    }

    fn connect(&self, address: &str, server: Role) -> Result<Tls> {
        let socket = TcpStream::connect(address)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        Ok(StreamOwned::new(self.key.connect(server)?, socket))
    }

    /// The status of the answer, or `None` if the host hangs up.
    fn post(&self, to: &str, path: &str) -> Result<Option<u16>> {
        self.send(to, path, "")
    }

    fn send(&self, to: &str, path: &str, body: &str) -> Result<Option<u16>> {
        let mut stream = self.connect(&self.config.host(host(to))?.admin, Role::Host(host(to)))?;
        let mut line = [0; 12];
        let head = format!("POST {path} HTTP/1.1\r\nHost: h\r\nContent-Length: {}", body.len());
        let asked = write!(stream, "{head}\r\n\r\n{body}");
        let answered = asked.and_then(|()| stream.read_exact(&mut line)).ok();
        Ok(answered.map(|()| String::from_utf8_lossy(&line[9..]).parse()).transpose()?)
    }

    fn can_write_etcd(&self) -> Result<bool> {
        let record = self.config.host(host("h1"))?.record(host("h1"), FlashId(fastrand::u64(..)));
        let registry = self.config.registry(Some(self.key.clone()));
        block_on(async { registry.update_host(host("planted"), |_| Some(record.clone())).await })
            .map(|written| written.is_ok())
    }

    /// A connection to a host's peer port, if the hello of `name` is answered there.
    fn call_as(&self, name: &str, to: &str) -> Result<Option<Tls>> {
        let mut stream = self.connect(&self.config.host(host(to))?.peer, Role::Host(host(to)))?;
        let from = Identity { host: host(name), incarnation: Incarnation(1), flash: FlashId(1) };
        let rest = postcard::to_stdvec(&(from, host(to), Lane::Fast, 512u64, 0u8, 0u16))?;
        let hello =
            [&b"TANDEM"[..], &WIRE_VERSIONS.newest.to_le_bytes(), &[rest.len() as u8], &rest]
                .concat();
        let answered = stream.write_all(&hello).and_then(|()| stream.read(&mut [0; 512]));
        if !answered.is_ok_and(|len| len > 0) {
            return Ok(None);
        }
        stream.write_all(&[0; 9 << 10])?;
        Ok(Some(stream))
    }

    fn is_answered_by(&self, address: &str, server: Role, request: &[u8]) -> Result<bool> {
        Ok(matches!(block_on(knock(address, &self.key, server, request))??, Knock::Admitted(_)))
    }

    fn can_use_array(&self) -> Result<bool> {
        self.is_answered_by(&self.config.array()?.address, Role::Array, &tandem_array::wire::HELLO)
    }

    /// Tries every port of the cluster, and every route of the admin API that is not a `GET`.
    fn assert_powerless(&self) -> Result<()> {
        let (address, port) = self.config.etcd.endpoints[0].rsplit_once(':').context("a port")?;
        let raft = format!("{address}:{}", port.parse::<u16>()? + 1);
        assert!(!self.is_answered_by(&raft, Role::Etcd, b"GET /version HTTP/1.0\r\n\r\n")?);
        assert!(!self.can_write_etcd()?);
        assert!(!self.can_use_array()?);
        assert!(self.call_as("h3", "h1")?.is_none());
        let document: Value = serde_json::from_str(&tandem_admin::api::openapi())?;
        let paths = document["paths"].as_object().context("it has paths")?;
        let changes: Vec<_> = paths.iter().filter(|(_, it)| it.get("post").is_some()).collect();
        assert!(changes.len() >= 6);
        let is_its_own = |path| {
            matches!(self.key.role(), Role::Control | Role::Backup) && path == "/v1/operations"
        };
        for (path, _) in changes.into_iter().filter(|(path, _)| !is_its_own(*path)) {
            let path = path.replace("{name}", "vm").replace("{verb}", "abort-migration");
            let status = self.post("h1", &path.replace("{host}", "h2").replace("{id}", "1"))?;
            assert!(matches!(status, None | Some(403)), "{path} answered {status:?}");
        }
        Ok(())
    }
}

/// A daemon that has only what its bundle holds, as on a machine of its own.
struct Machine {
    config: PathBuf,
    daemon: KillOnDrop,
}

impl Machine {
    fn start(cluster: &Cluster, name: &str) -> Result<Self> {
        if cluster.is_alive(name) {
            cluster.stop(name)?;
        }
        let config = cluster.unpack_bundle(name)?;
        let log = config.with_file_name("log");
        let mut command = cluster.command(&["host", "run", name, "--config"]);
        let daemon = KillOnDrop(command.arg(&config).stderr(File::create(&log)?).spawn()?);
        wait_until("the daemon", || {
            fs::read_to_string(&log).is_ok_and(|it| it.contains(" ready "))
        })?;
        Ok(Self { config, daemon })
    }

    fn revocations(&self) -> Result<Vec<u8>> {
        Ok(fs::read(RevocationList::path(&self.config.with_file_name("certs")))?)
    }
}

fn restart_etcd(cluster: &Cluster) -> Result<()> {
    cluster.kill("etcd")?;
    cluster.start("etcd")
}

fn assert_serves(cluster: &Cluster, host: &str) -> Result<()> {
    let mut guest = Client::connect(&cluster.force_attach("vm", host)?.nbd, TIMEOUT)?;
    guest.write(0, &[7; 4096])?;
    cluster.drain("vm")
}

#[test]
fn the_monitors_key_can_change_nothing() -> Result<()> {
    let cluster = cluster()?;
    let thief = Thief::of(&cluster, Role::Monitor)?;
    thief.assert_powerless()?;
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    thief.assert_powerless()
}

#[test]
fn a_control_planes_key_can_change_nothing_except_by_an_operation() -> Result<()> {
    let cluster = cluster()?;
    Thief::of(&cluster, Role::Control)?.assert_powerless()
}

#[test]
fn the_backups_key_can_change_nothing_except_by_an_operation() -> Result<()> {
    let cluster = cluster()?;
    Thief::of(&cluster, Role::Backup)?.assert_powerless()
}

#[test]
fn a_retired_hosts_key_can_change_nothing_even_after_the_name_is_used_again() -> Result<()> {
    let cluster = cluster()?;
    let _h1 = Machine::start(&cluster, "h1")?;
    let thief = Thief::of(&cluster, Role::Host(host("h3")))?;
    cluster.kill("h3")?;
    assert!(thief.can_use_array()?);
    assert_eq!(thief.post("h1", "/v1/disks/vm/abort-migration")?, Some(200));
    let to_peer = thief.call_as("h3", "h1")?.context("its hello is answered")?;
    let mut to_array = thief.connect(&thief.config.array()?.address, Role::Array)?;
    to_array.write_all(&tandem_array::wire::HELLO)?;
    to_array.read_exact(&mut [0])?;

    cluster.run(&["host", "retire", "h3"])?;
    thief.assert_powerless()?;
    for mut open in [to_peer, to_array] {
        let ended = open.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert_ne!(ended, Err(std::io::ErrorKind::WouldBlock), "its connection was left open");
    }

    cluster.wipe_flash("h3")?;
    assert!(cluster.refusal(&["host", "run", "h3"])?.contains("tandem host bundle h3"));
    cluster.start("h3")?;
    assert_serves(&cluster, "h3")?;
    thief.assert_powerless()?;
    assert!(Thief::of(&cluster, Role::Host(host("h3")))?.can_write_etcd()?);
    Ok(())
}

#[test]
fn a_revocation_outlasts_etcds_data_and_reaches_a_host_that_was_down() -> Result<()> {
    let cluster = cluster()?;
    assert_serves(&cluster, "h2")?;
    let mut h1 = Machine::start(&cluster, "h1")?;
    let thief = Thief::of(&cluster, Role::Host(host("h3")))?;
    h1.daemon.kill()?;
    cluster.kill("h3")?;
    assert!(cluster.run(&["host", "retire", "h3"])?.contains("Not checked: host h1"));

    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    assert!(!thief.can_write_etcd()?);
    let mut command = cluster.command(&["host", "run", "h1", "--config"]);
    h1.daemon = KillOnDrop(command.arg(&h1.config).stderr(std::process::Stdio::null()).spawn()?);
    wait_for("the recovery", || cluster.run(&["recover", "--yes", "--gone", "h3"]))?;
    let current = fs::read(RevocationList::path(&thief.config.certs))?;
    wait_until("h1 to store the list", || h1.revocations().is_ok_and(|list| list == current))?;
    thief.assert_powerless()
}

#[test]
fn a_host_whose_key_alone_is_revoked_stops_and_comes_back_with_its_flash() -> Result<()> {
    let cluster = cluster()?;
    let mut h1 = Machine::start(&cluster, "h1")?;
    assert_serves(&cluster, "h1")?;
    cluster.run(&["certs", "revoke", "h1"])?;
    wait_until("h1 to stop", || matches!(h1.daemon.try_wait(), Ok(Some(_))))?;
    assert_eq!(h1.revocations()?, fs::read(RevocationList::path(&cluster.dir().join("certs")))?);
    let _h1 = Machine::start(&cluster, "h1")?;
    assert_serves(&cluster, "h1")
}

#[test]
fn a_key_is_revoked_while_etcd_is_down_and_a_bundle_carries_that() -> Result<()> {
    let cluster = cluster()?;
    let _h1 = Machine::start(&cluster, "h1")?;
    let thief = Thief::of(&cluster, Role::Host(host("h3")))?;
    cluster.kill_together(&["etcd", "h3"])?;
    assert!(cluster.refusal(&["certs", "revoke", "h3", "--timeout", "6s"])?.contains("etcd"));
    assert!(thief.call_as("h3", "h1")?.is_some());
    cluster.unpack_bundle("h1")?;
    wait_until("h1 to refuse the key", || matches!(thief.call_as("h3", "h1"), Ok(None)))?;

    cluster.start("etcd")?;
    assert!(!thief.can_write_etcd()?);
    cluster.run(&["certs", "revoke", "h3"])?;
    thief.assert_powerless()
}

/// A copy of the config and of the authority's folder as they are now. Returns the config's path.
fn back_up(cluster: &Cluster) -> Result<String> {
    let backup = cluster.dir().join("backup");
    fs::create_dir(&backup)?;
    run_tool(Command::new("cp").arg("-a").args([&cluster.dir().join("certs"), &backup]))?;
    let mut config: toml::Table = fs::read_to_string(cluster.config_path())?.parse()?;
    config.remove("certs");
    fs::write(backup.join("tandem.toml"), config.to_string())?;
    Ok(backup.join("tandem.toml").to_string_lossy().into())
}

/// Unpacks a bundle's certificates in the folder that etcd uses.
fn unpack_at_etcd(cluster: &Cluster, archive: &str) -> Result<()> {
    run_tool(Command::new("tar").args(["-xf", archive, "certs"]).current_dir(cluster.dir()))
        .map(drop)
}

#[test]
fn no_bundle_undoes_a_revocation_on_a_machine_that_runs_only_etcd() -> Result<()> {
    let cluster = cluster()?;
    let [h2, h3] = ["h2", "h3"].map(|it| Thief::of(&cluster, Role::Host(host(it))));
    let (h2, h3, backup) = (h2?, h3?, back_up(&cluster)?);
    let archive = cluster.dir().join("old.tar").to_string_lossy().into_owned();
    cluster.run(&["host", "bundle", "h1", "--output", &archive])?;
    cluster.kill_together(&["h1", "h2", "h3", "array"])?;
    cluster.run(&["certs", "revoke", "h3"])?;
    unpack_at_etcd(&cluster, &archive)?;
    assert!(h2.can_write_etcd()? && !h3.can_write_etcd()?);

    // The older copy of the folder revokes another key, and cannot learn of the first.
    cluster.kill("etcd")?;
    cluster.refusal(&["certs", "revoke", "h2", "--timeout", "6s", "--config", &backup])?;
    cluster.run(&["host", "bundle", "h1", "--output", &archive, "--config", &backup])?;
    unpack_at_etcd(&cluster, &archive)?;
    cluster.run(&["certs", "accept"])?;
    cluster.start("etcd")?;
    wait_until("etcd to admit h1", || {
        Thief::of(&cluster, Role::Host(host("h1")))
            .and_then(|it| it.can_write_etcd())
            .is_ok_and(|it| it)
    })?;
    assert!(!h2.can_write_etcd()? && !h3.can_write_etcd()?);
    Ok(())
}

#[test]
fn revocations_from_two_copies_of_the_folder_both_spread() -> Result<()> {
    let cluster = cluster()?;
    let (h1, backup) = (Machine::start(&cluster, "h1")?, back_up(&cluster)?);
    let [h2, h3] = ["h2", "h3"].map(|it| Thief::of(&cluster, Role::Host(host(it))));
    let (h2, h3) = (h2?, h3?);
    cluster.kill("h3")?;
    cluster.run(&["certs", "revoke", "h3"])?;
    cluster.kill_together(&["etcd", "h2"])?;
    cluster.refusal(&["certs", "revoke", "h2", "--timeout", "6s", "--config", &backup])?;
    let archive = cluster.dir().join("h1.tar").to_string_lossy().into_owned();
    cluster.run(&["host", "bundle", "h1", "--output", &archive, "--config", &backup])?;
    let folder = h1.config.with_file_name("");
    run_tool(Command::new("tar").args(["-xf", &archive]).current_dir(folder))?;
    wait_until("h1 to refuse h2's key", || matches!(h2.call_as("h2", "h1"), Ok(None)))?;
    assert!(h3.call_as("h3", "h1")?.is_none());

    // h1 gives etcd both lists, and the first copy of the folder learns the second's from there.
    cluster.start("etcd")?;
    wait_for("a check that knows that h2 is revoked", || cluster.run(&["certs", "check"]))?;
    assert!(!h2.can_write_etcd()? && !h3.can_write_etcd()?);
    Ok(())
}

#[test]
fn a_member_that_a_thief_gave_etcd_fails_the_revocation_and_the_check() -> Result<()> {
    let cluster = cluster()?;
    let thief = Thief::of(&cluster, Role::Host(host("h3")))?;
    let etcd = &thief.config.etcd.endpoints[0];
    let etcdctl = |paths: PemPaths, words: &[&str]| {
        let mut command = Command::new("etcdctl");
        command.arg(format!("--endpoints=https://{etcd}")).arg("--cacert").arg(paths.ca);
        run_tool(command.arg("--cert").arg(paths.cert).arg("--key").arg(paths.key).args(words))
    };
    // It is on etcd's own machine and uses TLS, so only the whole URL gives it away.
    let url = format!("https://{}:1", etcd.rsplit_once(':').context("a port")?.0);
    etcdctl(thief.key.paths(), &["member", "add", "x", "--learner", "--peer-urls", &url])?;
    cluster.kill("h3")?;
    let refusal = cluster.refusal(&["host", "retire", "h3"])?;
    assert!(refusal.contains(&url) && refusal.contains("flash is retired"), "{refusal}");
    restart_etcd(&cluster)?;
    wait_for("the check to name the member", || {
        let check = cluster.command(&["certs", "check"]).output()?;
        ensure!(!check.status.success() && String::from_utf8(check.stdout)?.contains(&url));
        Ok(())
    })?;

    let (_, rest) = refusal.split_once("etcd member ").context("it names the member")?;
    let id = rest.split(' ').next().context("an id")?;
    let admin = PemPaths::new(&thief.config.certs, Role::Admin);
    etcdctl(admin, &["member", "remove", id])?;
    cluster.run(&["host", "retire", "h3"]).map(drop)
}

#[test]
fn a_member_that_the_config_owns_to_is_no_stranger_at_any_port_or_as_a_learner() -> Result<()> {
    let cluster = cluster()?;
    let config = Config::load(&cluster.config_path())?;
    let first = config.etcd.addresses().next().context("an endpoint")?;
    let (machine, port) = first.rsplit_once(':').context("a port")?;
    let member = |name: &str, client: u16, peer: u16| Member {
        name: name.into(),
        client_address: format!("{machine}:{client}"),
        peer_address: format!("{machine}:{peer}"),
        data_dir: cluster.dir().join(name),
    };
    // The machine's address is this cluster's alone.
    let port = port.parse()?;
    let learner = member("learner", port + 10, port + 20);
    // A member's calls come from this address, and the others hold its certificate to that.
    config.authority()?.issue(Role::Etcd, &[machine.into(), "127.0.0.1".into()])?;
    let PemPaths { ca, cert, key } = PemPaths::new(&config.certs, Role::Admin);
    let etcdctl = |at: &str, words: &[&str]| {
        let mut command = Command::new("etcdctl");
        command.arg(format!("--endpoints=https://{at}")).arg("--cacert").arg(&ca);
        run_tool(command.arg("--cert").arg(&cert).arg("--key").arg(&key).args(words))
    };
    let url = format!("https://{}", learner.peer_address);
    etcdctl(first, &["member", "add", "x", "--learner", "--peer-urls", &url])?;
    let members = vec![member("local", port, port + 1), learner.clone()];
    let mut etcd = Ensemble { members, certs: Some(config.certs.clone()) }.command(1);
    let _etcd = KillOnDrop(etcd.arg("--initial-cluster-state=existing").spawn()?);
    wait_for("the learner", || etcdctl(&learner.client_address, &["endpoint", "status"]))?;
    let refusal = cluster.refusal(&["certs", "revoke", "h3"])?;
    assert!(refusal.contains("etcd.peers"), "{refusal}");

    cluster.edit_config(|it| {
        let etcd = it["etcd"].as_table_mut().expect("it is a section");
        etcd.insert("endpoints".into(), vec![first, &learner.client_address].into());
        etcd.insert("peers".into(), vec![learner.peer_address.as_str()].into());
    })?;
    cluster.run(&["certs", "revoke", "h3"])?;
    cluster.run(&["certs", "check"]).map(drop)
}

#[test]
fn a_peer_port_that_answers_others_than_members_fails_the_check_and_a_revocation() -> Result<()> {
    let cluster = cluster()?;
    let config = Config::load(&cluster.config_path())?;
    let first = config.etcd.addresses().next().context("an endpoint")?;
    let (machine, port) = first.rsplit_once(':').context("a port")?;
    let [client_address, peer_address] =
        [10, 20].map(|more| format!("{machine}:{}", port.parse().unwrap_or(0) + more));
    let url = format!("https://{peer_address}");
    let PemPaths { ca, cert, key } = PemPaths::new(&config.certs, Role::Admin);
    let mut etcdctl = Command::new("etcdctl");
    etcdctl.arg(format!("--endpoints=https://{first}")).arg("--cacert").arg(ca);
    etcdctl.arg("--cert").arg(cert).arg("--key").arg(key);
    run_tool(etcdctl.args(["member", "add", "x", "--learner", "--peer-urls", &url]))?;
    cluster.edit_config(|it| {
        let etcd = it["etcd"].as_table_mut().expect("it is a section");
        etcd.insert("peers".into(), vec![peer_address.as_str()].into());
    })?;
    for command in [&["certs", "check"][..], &["certs", "revoke", "h3"]] {
        let said = cluster.run(command)?;
        assert!(said.contains("Not checked") && said.contains(&url), "{said}");
    }

    let foreign = cluster.dir().join("foreign");
    tandem_tls::Authority::open(&foreign)?.issue(Role::Etcd, &[machine.into()])?;
    let any_key = &["--peer-cert-allowed-cn"][..];
    let no_key =
        &["--peer-cert-allowed-cn", "--peer-client-cert-auth", "--peer-trusted-ca-file"][..];
    for (certs, left_out) in [(config.certs.clone(), any_key), (foreign, no_key)] {
        let (client_address, peer_address) = (client_address.clone(), peer_address.clone());
        let data_dir = tempfile::tempdir_in(cluster.dir())?.keep();
        let members = vec![Member { name: "x".into(), client_address, peer_address, data_dir }];
        let mut words = Ensemble { members, certs: Some(certs) }.command_line(0).into_iter();
        let mut etcd = Command::new(words.next().context("a program")?);
        while let Some(word) = words.next() {
            match left_out.iter().find(|it| word.to_string_lossy().starts_with(*it)) {
                Some(flag) if flag.ends_with("-file") => _ = words.next(),
                Some(_) => {}
                None => _ = etcd.arg(word),
            }
        }
        let _etcd = KillOnDrop(etcd.spawn()?);
        wait_for("the check to name the port", || {
            let check = cluster.command(&["certs", "check"]).output()?;
            let said = String::from_utf8(check.stdout)?;
            ensure!(
                !check.status.success() && said.contains("answers others than members"),
                "{said}"
            );
            Ok(())
        })?;
        let refusal = cluster.refusal(&["certs", "revoke", "h3"])?;
        assert!(refusal.contains(&url), "{refusal}");
    }
    Ok(())
}

#[test]
fn a_peer_port_without_tls_fails_the_check_and_a_retirement() -> Result<()> {
    let cluster = cluster()?;
    let config = Config::load(&cluster.config_path())?;
    let etcd = config.etcd.addresses().next().context("an endpoint")?;
    let (machine, port) = etcd.rsplit_once(':').context("a port")?;
    let PemPaths { ca, cert, key } = PemPaths::new(&config.certs, Role::Admin);
    let etcdctl = |words: &[&str]| {
        let mut command = Command::new("etcdctl");
        command.arg(format!("--endpoints=https://{etcd}")).arg("--cacert").arg(&ca);
        run_tool(command.arg("--cert").arg(&cert).arg("--key").arg(&key).args(words))
    };
    let members = etcdctl(&["member", "list"])?;
    let id = members.split(',').next().context("an id")?;
    let url = format!("http://{machine}:{}", port.parse::<u16>()? + 1);
    etcdctl(&["member", "update", id, "--peer-urls", &url])?;

    cluster.kill("h3")?;
    let refusal = cluster.refusal(&["host", "retire", "h3"])?;
    assert!(
        refusal.contains("no TLS on its peer port") && refusal.contains("flash is retired"),
        "{refusal}"
    );
    let check = cluster.command(&["certs", "check"]).output()?;
    assert!(!check.status.success() && String::from_utf8(check.stdout)?.contains(&url));
    Ok(())
}

#[test]
fn retiring_says_so_if_etcd_has_not_been_given_the_list() -> Result<()> {
    let cluster = cluster()?;
    let elsewhere = cluster.dir().join("elsewhere");
    fs::create_dir(&elsewhere)?;
    run_tool(
        std::process::Command::new("cp").arg("-a").args([&cluster.dir().join("certs"), &elsewhere]),
    )?;
    let mut config: toml::Table = fs::read_to_string(cluster.config_path())?.parse()?;
    config.remove("certs");
    let path = elsewhere.join("tandem.toml");
    fs::write(&path, config.to_string())?;
    let retire = ["host", "retire", "h3", "--config", path.to_str().context("a path")?];

    cluster.kill_together(&["h1", "h2", "h3"])?;
    let refusal = cluster.refusal(&retire)?;
    assert!(refusal.contains("etcd at") && refusal.contains("still admits"), "{refusal}");
    // A daemon on etcd's machine is enough.
    cluster.start("h1")?;
    cluster.run(&retire).map(drop)
}

#[test]
fn a_hosts_key_may_bring_a_disk_to_that_host_and_never_by_force() -> Result<()> {
    let cluster = cluster()?;
    let [h1, h2, h3] = ["h1", "h2", "h3"].map(|it| Thief::of(&cluster, Role::Host(host(it))));
    let (h1, h2, h3) = (h1?, h2?, h3?);
    for (caller, to, request, expected) in [
        (&h2, "h1", "attach", 403),
        (&h1, "h1", "attach", 200),
        (&h2, "h2", "attach", 409),
        (&h2, "h2", "attach?force=true", 403),
        (&h1, "h1", "attach?accept_loss=true", 403),
        (&h1, "h1", "attach?accept_restore=true", 403),
        (&h1, "h1", "detach", 403),
        (&h3, "h2", "prepare-migration", 403),
        (&h2, "h2", "prepare-migration", 200),
        (&h3, "h3", "abort-migration", 403),
        (&h3, "h2", "finish-migration", 403),
        (&h1, "h2", "finish-migration", 200),
    ] {
        let status = caller.post(to, &format!("/v1/disks/vm/{request}"))?;
        assert_eq!(status, Some(expected), "{} asks {to} for {request}", caller.key.role());
    }
    Ok(())
}

#[test]
fn a_bundle_has_one_hosts_key_which_can_look_but_not_operate() -> Result<()> {
    let cluster = cluster()?;
    let config = cluster.unpack_bundle("h2")?;
    let certs = fs::read_dir(config.with_file_name("certs"))?.flatten().map(|it| it.path());
    let keys: Vec<_> = certs.filter(|it| it.extension().is_some_and(|it| it == "key")).collect();
    assert_eq!(keys, [config.with_file_name("certs/host-h2.key")]);
    let config = config.to_str().context("a path")?;
    assert!(cluster.run(&["disk", "show", "vm", "--config", config])?.contains("vm"));
    assert!(cluster.refusal(&["disk", "remove", "vm", "--config", config])?.contains("admin.key"));
    assert!(cluster.refusal(&["host", "bundle", "h1", "--config", config])?.contains("ca.key"));
    assert!(cluster.refusal(&["host", "bundle", "h9"])?.contains("[hosts.h9]"));
    Ok(())
}

#[test]
fn a_machine_without_the_authority_makes_no_new_one_for_a_running_cluster() -> Result<()> {
    let cluster = cluster()?;
    let path = cluster.unpack_bundle("h2")?;
    let (certs, archive) = (path.with_file_name("certs"), path.with_file_name("h1.tar"));
    fs::remove_dir_all(&certs)?;
    let [config, archive] = [&path, &archive].map(|it| it.to_string_lossy());
    let bundle = ["host", "bundle", "h1", "--config", &config, "--output", &archive];
    assert!(cluster.refusal(&bundle)?.contains("restore that folder"));
    assert!(!certs.exists());
    cluster.run(&["certs", "--config", &config])?;
    cluster.run(&bundle).map(drop)
}

#[test]
fn etcd_speaks_only_tls_1_3_even_to_a_caller_that_has_a_key() -> Result<()> {
    let cluster = cluster()?;
    let config = Config::load(&cluster.config_path())?;
    let (machine, port) = config.etcd.endpoints[0].rsplit_once(':').context("a port")?;
    let PemPaths { cert, key, .. } = PemPaths::new(&config.certs, Role::Etcd);
    for port in [port.parse()?, port.parse::<u16>()? + 1] {
        let speaks = |version| {
            let mut openssl = Command::new("openssl");
            openssl.args(["s_client", version, "-connect", &format!("{machine}:{port}")]);
            run_tool(openssl.arg("-cert").arg(&cert).arg("-key").arg(&key)).is_ok()
        };
        assert_eq!(["-tls1_2", "-tls1_3"].map(speaks), [false, true], "at port {port}");
    }

    // A real member is set up by its bundle.
    let archive = cluster.dir().join("etcd.tar").to_string_lossy().into_owned();
    cluster.run(&["host", "bundle", machine, "--output", &archive])?;
    let settings = run_tool(Command::new("tar").args(["-xOf", &archive, "etcd.env"]))?;
    assert!(settings.contains("\nETCD_CIPHER_SUITES=TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256\n"));
    Ok(())
}

#[test]
fn each_change_is_logged_with_who_asked_and_without_passwords() -> Result<()> {
    let cluster = cluster()?;
    cluster.kill("h1")?;
    let volume = "iscsi://chap%hunter2@127.0.0.1:1/iqn.2000-01.test:t/1?target_password=hunter3";
    for (words, logged) in [
        (&["disk", "set", "vm", "--weight", "3"][..], "disk set vm --weight 3"),
        (&["disk", "attach", "vm", "--host", "h2"], "uri=\"/v1/disks/vm/attach"),
        (&["disk", "add", "x", "--volume", volume, "--timeout", "2s"], "iscsi://127.0.0.1:1/iqn"),
    ] {
        cluster.command(words).env("SUDO_USER", "alice").output()?;
        wait_for(logged, || {
            let log = cluster.log("h2")? + &cluster.log("h3")?;
            assert!(!log.contains("hunter"));
            let line = log.lines().find(|line| line.contains(logged)).context(log.clone())?;
            let who = ["key=\"admin.tandem\"", "from=127.", "user=\"alice\""];
            ensure!(who.iter().all(|part| line.contains(part)), "{line}");
            Ok(())
        })?;
    }
    Ok(())
}

/// Writes and reads back until `is_over`.
fn work(uri: &str, is_over: &AtomicBool) -> Result<()> {
    let mut guest = Client::connect(uri, TIMEOUT)?;
    for round in (0..=u8::MAX).cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
        let offset = u64::from(round % 7) << 12;
        guest.write(offset, &[round; 4096])?;
        ensure!(guest.read(offset, 4096)? == [round; 4096], "a wrong read");
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    Ok(())
}

fn rotate(cluster: &Cluster) -> Result<()> {
    let step = |name| wait_for(name, || cluster.run(&["certs", "rotate", name]));
    let refusal = |words: &[&str]| -> Result<_> {
        Ok(String::from_utf8(
            cluster.command(words).output().map(|it| [it.stdout, it.stderr].concat())?,
        )?)
    };
    let distribute =
        || cluster.hosts().iter().try_for_each(|it| cluster.unpack_bundle(it).map(drop));

    ensure!(refusal(&["certs", "rotate", "switch"])?.contains("rotate begin"));
    step("begin")?;
    step("begin")?;
    let early = refusal(&["certs", "rotate", "switch"])?;
    ensure!(early.contains("host h2 at") && early.contains("restart etcd"), "{early}");
    distribute()?;
    restart_etcd(cluster)?;

    step("switch")?;
    step("switch")?;
    ensure!(refusal(&["certs", "rotate", "finish"])?.contains("certificate from the old"));
    distribute()?;

    step("finish")?;
    step("finish")?;
    ensure!(refusal(&["certs", "check"])?.contains("still trusts the old"));
    distribute()?;
    restart_etcd(cluster)?;
    wait_for("a clean check", || cluster.run(&["certs", "check"])).map(drop)
}

/// The ledgers must have followed, or their flash would pass for another cluster's.
#[test]
fn an_emptied_etcd_is_recovered_after_the_authority_was_replaced() -> Result<()> {
    let cluster = cluster()?;
    let hosts = cluster.hosts().into_iter().map(|name| Machine::start(&cluster, &name));
    let hosts = hosts.collect::<Result<Vec<_>>>()?;
    rotate(&cluster)?;
    assert_serves(&cluster, "h1")?;
    drop(hosts);
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    cluster.hosts().iter().try_for_each(|host| cluster.start(host))?;
    wait_for("a recovery", || cluster.run(&["recover", "--yes"]))?;
    assert_serves(&cluster, "h2")
}

#[test]
fn the_authority_is_replaced_under_a_running_guest_with_no_daemon_restarted() -> Result<()> {
    let cluster = cluster()?;
    let hosts = cluster.hosts().into_iter().map(|name| Machine::start(&cluster, &name));
    let mut hosts = hosts.collect::<Result<Vec<_>>>()?;
    let old_key = fs::read(cluster.dir().join("certs/host-h3.key"))?;
    let thieves = [Role::Admin, Role::Host(host("h3"))].map(|role| Thief::of(&cluster, role));
    let (uri, is_over) = (cluster.attach("vm", "h1")?.nbd, AtomicBool::new(false));
    std::thread::scope(|scope| {
        let guest = scope.spawn(|| work(&uri, &is_over));
        let rotated = rotate(&cluster).and_then(|()| cluster.drain("vm"));
        is_over.store(true, Ordering::Relaxed);
        rotated.and(guest.join().expect("it does not panic"))
    })?;

    assert!(hosts.iter_mut().all(|it| matches!(it.daemon.try_wait(), Ok(None))));
    assert_ne!(fs::read(cluster.dir().join("certs/host-h3.key"))?, old_key);
    cluster.wait_for_disk("vm", "its mirrors", |it| it.holders.len() > 1)?;
    for thief in thieves {
        // It would have refused the new certificates itself, which proves nothing.
        thief?.trusting(&cluster.dir().join("certs/ca.crt"))?.assert_powerless()?;
    }
    Thief::of(&cluster, Role::Monitor)?.assert_powerless()
}

#[test]
fn the_backups_key_ends_with_any_host_and_backups_go_on_with_their_hosts_key() -> Result<()> {
    let cluster = cluster()?;
    cluster.attach("vm", "h1")?;
    let config = cluster.unpack_bundle("h1")?;
    let (certs, folder) = (config.with_file_name("certs"), cluster.dir().join("backups"));
    let first = Thief::of(&cluster, Role::Backup)?;
    for path in [first.key.paths().cert, first.key.paths().key] {
        fs::copy(&path, certs.join(path.file_name().context("a name")?))?;
    }
    let is_admitted =
        |it: &Thief| Ok::<_, anyhow::Error>(it.post("h1", "/v1/operations")?.is_some());
    assert!(is_admitted(&first)?);

    cluster.run(&["certs", "revoke", "h3"])?;
    let second = Thief::of(&cluster, Role::Backup)?;
    assert!(!is_admitted(&first)? && is_admitted(&second)? && !second.can_write_etcd()?);
    cluster.run(&["certs", "revoke", "h3"])?;
    assert!(is_admitted(&second)?, "a repeat has replaced the key again");

    let checkpoint =
        ["disk", "checkpoint", "vm", "--job", "own", "--config", &config.to_string_lossy()];
    assert!(cluster.refusal(&checkpoint)?.contains("copy it again"));
    // A daemon keeps its own folder's list current.
    fs::copy(RevocationList::path(&first.config.certs), RevocationList::path(&certs))?;
    let [config, folder] = [&config, &folder].map(|it| it.to_string_lossy());
    cluster.wait_for_disk("vm", "a mirror", |it| it.holders.len() > 1)?;
    cluster.run(&["backup", "vm", "--to", &folder, "--config", &config])?;
    cluster.run(&checkpoint)?;

    cluster.run(&["certs", "revoke", "h2"])?;
    assert!(!is_admitted(&second)?);
    Ok(())
}

#[test]
fn a_hosts_key_may_start_no_operation_but_a_checkpoint_at_that_host() -> Result<()> {
    let cluster = cluster()?;
    let h1 = Thief::of(&cluster, Role::Host(host("h1")))?;
    assert_eq!(h1.post("h2", "/v1/operations")?, Some(403));
    let removal = r#"{"command": "disk remove", "name": "vm"}"#;
    assert_eq!(h1.send("h1", "/v1/operations", removal)?, Some(403));
    Ok(())
}
