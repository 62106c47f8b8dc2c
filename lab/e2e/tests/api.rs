//! The `disk` and `host` commands through the admin API, as `curl` sends them.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};
use tandem_admin::api::{CallError, Overrides, Verb};
use tandem_admin::operations::Subject;
use tandem_admin::{Config, Operator};
use tandem_cluster::harness::{Cable, Ceph, Cluster, KillOnDrop, San, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;
use tandem_tls::{Credentials, Role};
use tokio::task::JoinSet;

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"))
        .hosts(4)
        .flash_size("64M")
        .set("hold", "1h")
        .up()
}

/// One host's API, as the holder of one key finds it.
struct Api {
    config: Config,
    host: &'static str,
    key: &'static str,
}

impl Api {
    fn new(cluster: &Cluster, host: &'static str, key: &'static str) -> Result<Self> {
        Ok(Self { config: Config::load(&cluster.config_path())?, host, key })
    }

    fn call(&self, method: &str, path: &str, options: &[&str]) -> Result<(u16, Value)> {
        let (key, address) = (self.key, &self.config.host(self.host.parse()?)?.admin);
        let mut curl = Command::new("curl");
        curl.current_dir(&self.config.certs).args(["-sS", "--noproxy", "*", "--cacert", "ca.crt"]);
        curl.args(["--cert", &format!("{key}.crt"), "--key", &format!("{key}.key")]);
        curl.args(["-w", "\n%{http_code}", "-X", method, &format!("https://{address}{path}")]);
        let output = run_tool(curl.args(options))?;
        let (body, status) = output.rsplit_once('\n').context("no status")?;
        Ok((status.parse()?, serde_json::from_str(body).context(output.clone())?))
    }

    /// The header that names the present version of what `request` is about. It is read from etcd, since
    /// some tests cut this host off.
    fn condition(&self, request: &Value) -> Result<String> {
        let names = request["name"].as_array().cloned().unwrap_or(vec![request["name"].clone()]);
        let names = Vec::from_iter(names.iter().filter_map(|it| Some(it.as_str()?.to_owned())));
        let subject = match names.first() {
            Some(host) if request["command"].to_string().contains("host ") => {
                Subject::Host(host.parse()?)
            }
            _ => Subject::Disks(names),
        };
        let operator = Operator::new(self.config.clone())?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let version = runtime.block_on(operator.within(TIMEOUT, operator.version_of(&subject)))?;
        Ok(format!("If-Match: \"{version}\""))
    }

    fn send(&self, method: &str, path: &str, request: &Value) -> Result<(u16, Value)> {
        self.call(method, path, &["-H", &self.condition(request)?, "-d", &request.to_string()])
    }

    fn put(&self, id_and_query: &str, request: &Value) -> Result<(u16, Value)> {
        self.send("PUT", &format!("/v1/operations/{id_and_query}"), request)
    }

    fn post(&self, request: Value) -> Result<(u16, Value)> {
        loop {
            let answer = self.send("POST", "/v1/operations?wait=1h", &request)?;
            if answer.1["error"]["code"] != "changed" {
                return Ok(answer);
            }
        }
    }

    /// Reads the version for `request`, and sends the request only after `meanwhile`. It must be refused.
    fn send_late<T>(&self, request: &Value, meanwhile: impl FnOnce() -> Result<T>) -> Result<T> {
        let (seen, outcome) = (self.condition(request)?, meanwhile()?);
        let options = ["-H", &seen, "-d", &request.to_string()];
        let (_, answer) = self.call("POST", "/v1/operations?wait=1h", &options)?;
        ensure!(answer["error"]["code"] == "changed", "{answer}");
        Ok(outcome)
    }

    /// Leaves `request` waiting for `what` while `meanwhile` runs. It must then give up.
    fn stall(&self, request: &Value, what: &str, meanwhile: impl Fn() -> Result<()>) -> Result<()> {
        let (mut ids, mut id) = (1.., 0);
        wait_for(what, || {
            let (status, operation) = self.put(&format!("{id}?wait=0"), request)?;
            if status == 422 {
                id = ids.next().context("no id")?;
            }
            ensure!(operation["progress"].to_string().contains(what), "{operation}");
            Ok(())
        })?;
        meanwhile()?;
        let (_, ended) = self.call("GET", &format!("/v1/operations/{id}?wait=1h"), &[])?;
        ensure!(ended["error"]["code"] == "unavailable", "{ended}");
        Ok(())
    }

    /// Returns the result of a command that succeeds.
    fn run(&self, request: Value) -> Result<Value> {
        let (status, mut operation) = self.post(request)?;
        ensure!(status == 200 && operation["state"] == "done", "{operation}");
        Ok(operation["result"].take())
    }

    /// Opens a connection with the control plane's key, and has the host answer once on it.
    fn keep_connection(&self) -> Result<KeptConnection> {
        let host = self.host.parse()?;
        let keys = Credentials::load(&self.config.certs, Role::Control)?;
        let tls = ClientConnection::new(keys.client_config(), Role::Host(host).server_name()?)?;
        let socket = TcpStream::connect(&self.config.host(host)?.admin)?;
        let mut connection = KeptConnection(BufReader::new(StreamOwned::new(tls, socket)));
        connection.ask("GET", "none", "Accept: */*", "").map(|_| connection)
    }

    fn etcdctl(&self, words: &[&str]) -> Result<String> {
        let address = self.config.etcd.addresses().next().context("no etcd")?;
        let mut command = Command::new("etcdctl");
        command.current_dir(&self.config.certs).arg(format!("--endpoints=https://{address}"));
        run_tool(
            command.args(["--cacert=ca.crt", "--cert=admin.crt", "--key=admin.key"]).args(words),
        )
    }

    /// The host's present lease in etcd.
    fn lease(&self) -> Result<i64> {
        let key = format!("{}/fleet/live/{}", self.config.etcd.prefix, self.host);
        let live: Value = self.etcdctl(&["get", &key, "-w", "json"])?.parse()?;
        live["kvs"][0]["lease"].as_i64().context("no lease")
    }

    fn dirty_disk(&self) -> Result<Client> {
        self.run(json!({ "command": "disk create", "name": "vm", "size": "16M" }))?;
        let mut client =
            connect(&self.run(json!({ "command": "disk attach", "name": "vm", "host": "h1" }))?)?;
        client.write(0, &[7; 4096])?;
        Ok(client)
    }
}

struct KeptConnection(BufReader<StreamOwned<ClientConnection, TcpStream>>);

impl KeptConnection {
    fn send(&mut self, method: &str, id: &str, header: &str, body: &str) -> Result<()> {
        let head = format!("{method} /v1/operations/{id} HTTP/1.1\r\nhost: any\r\n{header}\r\n");
        let request = format!("{head}content-length: {}\r\n\r\n{body}", body.len());
        self.0.get_mut().write_all(request.as_bytes())?;
        Ok(self.0.get_mut().flush()?)
    }

    /// Returns the answer's status.
    fn ask(&mut self, method: &str, id: &str, header: &str, body: &str) -> Result<u16> {
        self.send(method, id, header, body)?;
        let lines = self.0.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
        let length = head.iter().find_map(|it| it.strip_prefix("content-length: "));
        self.0.read_exact(&mut vec![0; length.context("no answer")?.parse()?])?;
        Ok(head[0].split(' ').nth(1).context("no status")?.parse()?)
    }
}

fn connect(sockets: &Value) -> Result<Client> {
    Ok(Client::connect(sockets["nbd"].as_str().context("no address")?, TIMEOUT)?)
}

#[test]
fn a_control_plane_takes_a_disk_through_its_life_by_asking_a_host_that_never_has_it() -> Result<()>
{
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    drop(api.dirty_disk()?);
    let has_data = |sockets: &Value| anyhow::Ok(connect(sockets)?.read(0, 4096)? == [7; 4096]);

    let set =
        api.run(json!({ "command": "disk set", "name": ["vm"], "group": "web", "serial": "v-1" }))?;
    assert_eq!(set, cluster.json::<Value>(&["disk", "set", "vm", "--weight", "1"])?);
    assert_eq!(json!([set["group"], set["serial"]]), json!(["web", "v-1"]));
    assert_eq!(
        api.run(json!({ "command": "disk resize", "name": "vm", "size": 32 << 20 }))?["size"],
        32 << 20
    );
    assert!(has_data(
        &api.run(json!({ "command": "disk checkpoint", "name": "vm", "job": "j" }))?
    )?);
    api.run(json!({ "command": "disk checkpoint", "name": "vm", "job": "j", "release": true }))?;
    assert!(has_data(&api.run(json!({ "command": "disk migrate", "name": "vm", "to": "h2" }))?)?);
    api.run(json!({ "command": "disk migrate", "name": "vm", "finish": true }))?;
    api.run(json!({ "command": "host evacuate", "name": "h1" }))?;
    api.run(json!({ "command": "host resume", "name": "h1" }))?;

    cluster.kill("h2")?;
    let failover = api.run(json!({ "command": "host failover", "name": "h2", "to": "h3" }))?;
    assert!(has_data(&failover["disks"][0])?);
    assert_eq!(api.run(json!({ "command": "disk list", "host": "h3" }))?["disks"][0]["name"], "vm");
    api.run(json!({ "command": "disk detach", "name": "vm", "force": true }))?;
    let volume = api.run(json!({ "command": "disk show", "name": "vm" }))?["volume"].take();
    for _ in 0..2 {
        api.run(json!({ "command": "disk remove", "name": "vm" }))?;
    }
    let (status, gone) = api.post(json!({ "command": "disk show", "name": "vm" }))?;
    assert_eq!((status, &gone["error"]["code"]), (422, &json!("no-such-disk")));

    api.run(json!({ "command": "disk add", "name": "again", "volume": volume, "size": "32M" }))?;
    assert!(has_data(
        &api.run(json!({ "command": "disk attach", "name": "again", "host": "h1" }))?
    )?);
    Ok(())
}

#[test]
fn a_host_adds_and_removes_real_volumes_while_it_serves_them_too() -> Result<()> {
    let (ceph, san, cluster) = (Ceph::start()?, San::tgt(128 << 20)?, cluster()?);
    let api = Api::new(&cluster, "h1", "control")?;
    let volumes = [
        ("image", ceph.create_image("a", 16 << 20)?),
        ("lun", san.uri()),
        ("last", ceph.create_image("b", 16 << 20)?),
    ];
    let mut clients = Vec::new();
    for (name, volume) in &volumes {
        let mut add =
            json!({ "command": "disk add", "name": name, "volume": volume, "size": "16M" });
        add["allow_preempt_without_abort"] = (*name == "lun").into();
        api.run(add)?;
        clients.push(connect(
            &api.run(json!({ "command": "disk attach", "name": name, "host": "h1" }))?,
        )?);
    }
    for ((name, _), mut client) in volumes.iter().zip(clients) {
        client.write(0, &[7; 4096])?;
        api.run(json!({ "command": "disk detach", "name": name, "force": true }))?;
        api.run(json!({ "command": "disk remove", "name": name }))?;
    }
    for image in [&*ceph.export("a")?, &san.lun_path(), &ceph.export("b")?] {
        assert!(std::fs::read(image)?.starts_with(&[7; 4096]));
    }
    Ok(())
}

#[test]
fn a_ceph_configuration_that_crashes_librados_is_refused_and_the_daemon_goes_on() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h1", "control")?;
    let (mut guest, conf) = (api.dirty_disk()?, cluster.dir().join("ceph.conf"));
    let plain = "[global]\nmon_host = 127.0.0.1:1\n";
    for text in [format!("\u{feff}{plain}"), format!("{plain}ms_type = asnyc\n")] {
        std::fs::write(&conf, text)?;
        let volume = format!("rbd://pool/image?conf={}", conf.display());
        let (status, answer) =
            api.post(json!({ "command": "disk add", "name": "new", "volume": volume }))?;
        assert!(status >= 400 && answer.to_string().contains("librados crashes"), "{answer}");
    }
    Ok(guest.write(0, &[8; 4096])?)
}

#[test]
fn a_uri_with_a_nul_is_refused() -> Result<()> {
    let cluster = cluster()?;
    let volume = "iscsi://127.0.0.1:1/iqn.2027-01.test:a\0b/1";
    let add = json!({ "command": "disk add", "name": "vm", "volume": volume, "timeout": "180s" });
    let (_, answer) = Api::new(&cluster, "h1", "control")?.post(add)?;
    ensure!(answer.to_string().contains("NUL character"), "{answer}");
    Ok(())
}

#[test]
fn a_long_operation_outlives_its_caller_and_can_be_followed_or_cancelled() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h2", "control")?;
    api.dirty_disk()?;
    cluster.pause("array")?;
    let drain = json!({ "command": "disk drain", "name": "vm" });
    let impatient = ["--max-time", "1", "-d", &drain.to_string()];
    wait_for("the operation to say what it waits for", || {
        ensure!(api.call("PUT", "/v1/operations/kept?wait=1h", &impatient).is_err());
        let (status, running) = api.call("GET", "/v1/operations/kept?wait=0", &[])?;
        ensure!(status == 202 && running["progress"]["remaining_bytes"] == 4096, "{running}");
        Ok(())
    })?;
    assert_eq!(api.put("dropped?wait=0", &drain)?.0, 202);
    assert_eq!(api.call("DELETE", "/v1/operations/dropped", &[])?.1["error"]["code"], "cancelled");
    let (_, running) = api.call("GET", "/v1/operations", &[])?;
    assert_eq!(json!([running[0]["id"], running[1]]), json!(["kept", null]));

    cluster.resume("array")?;
    assert_eq!(api.call("GET", "/v1/operations/kept?wait=1h", &[])?.1["state"], "done");
    assert!(std::fs::read(cluster.array_path("vm"))?.starts_with(&[7; 4096]));

    cluster.kill("h2")?;
    cluster.start("h2")?;
    cluster.wait_until_up("h2")?;
    assert_eq!(api.call("GET", "/v1/operations/kept", &[])?.1["code"], "no-such-operation");
    assert_eq!(api.put("kept?wait=1h", &drain)?.0, 200);
    Ok(())
}

#[test]
fn a_late_repeat_of_a_forced_detach_leaves_the_next_guest_alone() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h2", "control")?;
    api.dirty_disk()?;
    let detach = json!({ "command": "disk detach", "name": "vm", "force": true, "no_wait": true });
    let first = api.put("one?wait=1h", &detach)?;
    let mut next = Client::connect(&cluster.attach("vm", "h3")?.nbd, TIMEOUT)?;
    assert_eq!((200, first.1), api.put("one", &detach)?);
    next.write(0, &[1; 512])?;
    assert_eq!(api.put("one", &json!({ "command": "disk drain", "name": "vm" }))?.0, 409);
    Ok(())
}

#[test]
fn a_late_copy_of_a_request_leaves_alone_what_its_caller_has_done_since() -> Result<()> {
    let cluster = cluster()?;
    let (late, other) =
        (Api::new(&cluster, "h4", "control")?, Api::new(&cluster, "h2", "control")?);
    cluster.create_disk("vm", "16M")?;
    let send = |api: &Api, seen: &Value, request: &Value| {
        let header = format!("If-Match: {}", seen["etag"].as_str().context("no version")?);
        let options = ["-H", &header, "-d", &request.to_string()];
        anyhow::Ok(api.call("POST", "/v1/operations?wait=1h", &options)?.1)
    };
    let remove = json!({ "command": "disk remove", "name": "vm", "discard": true });
    let detach = json!({ "command": "disk detach", "name": "vm", "force": true });
    let evacuate = json!({ "command": "host evacuate", "name": "h3" });
    let (_, unnamed) = late.call("POST", "/v1/operations?wait=1h", &["-d", &remove.to_string()])?;
    assert_eq!(unnamed["error"]["code"], "version-needed", "{unnamed}");
    let attach = ["disk", "attach", "vm", "--host", "h1"];
    let cases: [(&str, &Value, &[&str]); 3] = [
        ("disks/vm", &remove, &["disk", "create", "vm", "--size", "16M"]),
        ("hosts/h3", &evacuate, &["host", "resume", "h3"]),
        ("disks/vm", &detach, &attach),
    ];
    for (subject, request, next) in cases {
        let (_, seen) = late.call("GET", &format!("/v1/versions/{subject}"), &[])?;
        assert_eq!(send(&other, &seen, request)?["state"], "done", "{request}");
        if *request == remove {
            std::fs::remove_file(cluster.array_path("vm")).ok();
        }
        cluster.run(next)?;
        let answer = send(&late, &seen, request)?;
        assert_eq!(answer["error"]["code"], "changed", "{answer}");
    }
    assert_eq!(late.run(json!({ "command": "disk show", "name": "vm" }))?["attached_to"], "h1");
    Ok(())
}

#[test]
fn a_late_request_does_not_bring_back_a_disk_that_was_made_and_removed_since() -> Result<()> {
    let cluster = cluster()?;
    let (late, other) =
        (Api::new(&cluster, "h4", "control")?, Api::new(&cluster, "h2", "control")?);
    let create = json!({ "command": "disk create", "name": "vm", "size": "16M" });
    let add = json!({ "command": "disk add", "name": "vm", "size": "16M", "volume": "vm.raw" });
    for request in [create, add] {
        late.send_late(&request, || {
            other.run(request.clone())?;
            cluster.run(&["disk", "remove", "vm"])?;
            if request["command"] == "disk create" {
                std::fs::rename(cluster.array_path("vm"), cluster.array_path("kept"))?;
            }
            Ok(())
        })?;
        assert!(cluster.refusal(&["disk", "show", "vm"])?.contains("no disk"));
        std::fs::rename(cluster.array_path("kept"), cluster.array_path("vm")).ok();
    }
    Ok(())
}

#[test]
fn a_late_request_for_a_disk_leaves_alone_what_has_been_done_to_its_group_since() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    for disk in ["root", "data"] {
        cluster.create_disk(disk, "16M")?;
        cluster.run(&["disk", "set", disk, "--group", "web"])?;
    }
    cluster.attach("root", "h1")?;
    for request in [
        json!({ "command": "disk attach", "name": "root", "host": "h2", "force": true }),
        json!({ "command": "disk migrate", "name": "root", "to": "h2" }),
        json!({ "command": "disk migrate", "name": "root", "abort": true }),
        json!({ "command": "disk migrate", "name": "root", "finish": true }),
    ] {
        let sockets = api.send_late(&request, || cluster.attach("data", "h1"))?;
        Client::connect(&sockets.nbd, TIMEOUT)?.write(0, &[1; 512])?;
        cluster.run(&["disk", "detach", "data", "--force"])?;
    }
    // A command that concerns one disk alone does not mind the others.
    let detach = json!({ "command": "disk detach", "name": "root" });
    let seen = api.condition(&detach)?;
    cluster.attach("data", "h1")?;
    let options = ["-H", &seen, "-d", &detach.to_string()];
    let (status, answer) = api.call("POST", "/v1/operations?wait=1h", &options)?;
    ensure!(status == 200, "{answer}");
    Ok(())
}

#[test]
fn a_late_request_for_a_host_is_refused_after_its_repeat_or_the_hosts_return() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "admin")?;
    let failover = json!({ "command": "host failover", "name": "h1", "force": true });
    let excuse = json!({ "command": "host excuse", "name": "h1" });
    let retire = json!({ "command": "host retire", "name": "h1", "keep_key": true });
    for request in [&failover, &excuse, &retire] {
        cluster.kill("h1")?;
        api.send_late(request, || {
            cluster.start("h1")?;
            cluster.wait_until_up("h1")
        })?;
    }
    cluster.kill("h1")?;
    // These find nothing to do, except for the first retirement.
    for request in [&failover, &excuse, &retire, &retire] {
        let seen = api.condition(request)?;
        api.send_late(request, || wait_for("the repeat", || api.run(request.clone())))?;
        let (_, step) = api.call("POST", "/v1/excuses/h1", &["-H", &seen])?;
        assert_eq!(step["reason"], "changed", "{step}");
    }
    Ok(())
}

#[test]
fn a_failover_that_has_waited_leaves_alone_a_host_that_has_returned() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(4).flash_size("64M").netns().up()?;
    let api = Api::new(&cluster, "h4", "control")?;
    cluster.create_disk("vm", "16M")?;
    let sockets = cluster.attach("vm", "h1")?;
    cluster.kill("h1")?;
    cluster.cut(&["h4"], &["h3"])?;
    let failover = json!({ "command": "host failover", "name": "h1", "to": "h3", "force": true });
    api.stall(&failover, "h3 is not up", || {
        cluster.start("h1")?;
        cluster.wait_until_up("h1")?;
        cluster.heal()
    })?;
    Ok(wait_for("h1 to serve", || Ok(Client::connect(&sockets.nbd, TIMEOUT)?))?
        .write(0, &[1; 512])?)
}

#[test]
fn a_retirement_that_has_waited_yields_to_a_later_command() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(3).flash_size("64M").netns().up()?;
    cluster.cut(&["h3"], &["h1", "h2"])?;
    let retire = json!({ "command": "host retire", "name": "h3", "keep_key": true });
    Api::new(&cluster, "h1", "admin")?.stall(&retire, "still renews its lease", || {
        cluster.run(&["host", "resume", "h3"])?;
        cluster.kill("h3")
    })?;
    // It refuses a host that is retired.
    cluster.run(&["host", "resume", "h3"]).map(drop)
}

#[test]
fn an_excuse_that_has_waited_yields_to_a_later_command() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(3).flash_size("64M").set("hold", "1h").up()?;
    let api = Api::new(&cluster, "h1", "admin")?;
    let mut guest = api.dirty_disk()?;
    std::thread::scope(|scope| {
        scope.spawn(|| while guest.write(0, &[1; 4096]).is_ok() {});
        cluster.kill_together(&["h1", "h2", "h3"])
    })?;
    cluster.start("h1")?;
    let absent = wait_for("the disk to wait", || {
        let disk: Value = cluster.json(&["disk", "show", "vm"])?;
        Ok(disk["waiting_for"][0].as_str().context("it waits for nobody")?.to_owned())
    })?;
    let excuse = json!({ "command": "host excuse", "name": absent, "timeout": "60s" });
    api.stall(&excuse, "disks that wait", || cluster.run(&["host", "resume", &absent]).map(drop))
}

#[test]
fn an_operation_that_was_accepted_without_etcd_leaves_a_later_attachment_alone() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(4).flash_size("64M").netns().up()?;
    let api = Api::new(&cluster, "h4", "control")?;
    cluster.create_disk("vm", "16M")?;
    let detach = json!({ "command": "disk detach", "name": "vm", "force": true });
    let mut ids = 0..;
    // On a busy machine the cut can outlast the lease, which ends the operation too.
    wait_for("an operation that outlives the cut", || {
        let id = ids.next().context("no id")?;
        cluster.cut(&["h4"], &["etcd"])?;
        let (status, _) = api.put(&format!("{id}?wait=0"), &detach)?;
        let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
        cluster.heal()?;
        let (_, ended) = api.call("GET", &format!("/v1/operations/{id}?wait=1h"), &[])?;
        assert_ne!(ended["state"], "done", "{ended}");
        ensure!(status == 202 && ended["error"]["code"] == "changed", "{ended}");
        Ok(guest.write(0, &[1; 512])?)
    })
}

#[test]
fn a_drives_host_refuses_a_late_addition_of_a_drive_that_was_removed_since() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(2).flash_size("32M").up()?;
    let (api, path) = (Api::new(&cluster, "h1", "admin")?, cluster.dir().join("new"));
    let request =
        |verb| json!({ "command": format!("host drive {verb}"), "name": "h1", "path": path });
    let seen = api.condition(&request("add"))?;
    api.run(request("add"))?;
    api.run(request("remove"))?;
    let step = json!({ "path": path, "erase": true }).to_string();
    let (_, late) = api.call("POST", "/v1/drives", &["-H", &seen, "-d", &step])?;
    assert_eq!(late["reason"], "changed", "{late}");
    Ok(())
}

#[test]
fn a_host_that_was_down_does_not_carry_out_what_it_was_asked_before() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(4).flash_size("64M").netns().up()?;
    let api = Api::new(&cluster, "h4", "control")?;
    cluster.create_disk("vm", "16M")?;
    cluster.cut(&["h4"], &["etcd"])?;
    let requests = [
        json!({ "command": "disk remove", "name": "vm", "discard": true }),
        json!({ "command": "disk detach", "name": "vm", "force": true }),
        json!({ "command": "disk attach", "name": "vm", "host": "h3", "force": true }),
        json!({ "command": "host evacuate", "name": "h2" }),
    ];
    for (id, request) in requests.iter().enumerate() {
        assert_eq!(api.put(&format!("{id}?wait=0"), request)?.0, 202);
    }
    wait_for("h4's lease to lapse", || {
        ensure!(cluster.status()?["hosts"][3]["registered"] == false);
        Ok(())
    })?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    cluster.heal()?;
    for id in 0..requests.len() {
        let (_, ended) = api.call("GET", &format!("/v1/operations/{id}?wait=1h"), &[])?;
        assert_eq!(ended["error"]["code"], "unavailable", "{ended}");
    }
    guest.write(0, &[1; 512])?;
    wait_for("h4 to take commands again", || api.run(requests[1].clone())).map(drop)
}

#[test]
fn an_attach_that_has_waited_leaves_a_later_attachment_alone() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    api.dirty_disk()?;
    cluster.kill("h3")?;
    let force = json!({ "command": "disk attach", "name": "vm", "host": "h3", "force": true });
    wait_for("the force to wait for h3", || {
        let (status, operation) = api.put("late?wait=0", &force)?;
        ensure!(status != 202 || operation["progress"].to_string().contains("h3"), "{operation}");
        Ok(())
    })?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    cluster.start("h3")?;
    let (_, ended) = api.put("late?wait=1h", &force)?;
    assert_eq!(ended["error"]["code"], "superseded", "{ended}");
    Ok(guest.write(0, &[1; 512])?)
}

#[test]
fn each_key_is_held_to_its_own_commands() -> Result<()> {
    let cluster = cluster()?;
    let [admin, control, monitor, host] =
        ["admin", "control", "monitor", "host-h2"].map(|key| Api::new(&cluster, "h1", key));
    let (admin, control, monitor, host) = (admin?, control?, monitor?, host?);
    admin.dirty_disk()?;
    for request in [
        json!({ "command": "disk attach", "name": "vm", "host": "h1", "accept_loss": true }),
        json!({ "command": "disk add", "name": "a", "volume": "a.raw", "recover": true }),
        json!({ "command": "host retire", "name": "h2", "keep_key": true }),
        json!({ "command": "host reload" }),
    ] {
        assert_eq!(control.post(request.clone())?.0, 403, "{request}");
        assert_ne!(admin.post(request.clone())?.0, 403, "{request}");
    }
    let backup = Api::new(&cluster, "h1", "backup")?;
    for command in ["disk show", "disk drain", "disk detach", "disk remove"] {
        assert_eq!(backup.post(json!({ "command": command, "name": "vm" }))?.0, 403, "{command}");
    }
    assert_eq!(admin.post(json!({ "command": "host retire", "name": "h2" }))?.0, 403);
    admin.run(json!({ "command": "host trace", "name": "h2", "for": "10ms" }))?;

    let show = json!({ "command": "disk show", "name": "vm" });
    assert_eq!(admin.put("admins?wait=1h", &show)?.0, 200);
    let deputy = ["-H", "tandem-on-behalf-of: admin.tandem", "-d", &show.to_string()];
    for other in [&control, &monitor, &host] {
        assert_eq!(other.call("GET", "/v1/operations/admins", &[])?.0, 404);
        assert_eq!(other.call("POST", "/v1/ledger?freeze=9", &deputy)?.0, 403);
    }
    for other in [&monitor, &host] {
        assert_eq!(other.call("POST", "/v1/operations", &deputy)?.0, 403);
    }
    assert_eq!(control.call("POST", "/v1/ledger?freeze=0", &deputy)?.0, 403);
    for path in ["/v1/takeovers", "/v1/starts", "/v1/guests/vm"] {
        assert_eq!(host.call("POST", path, &["-d", "[]"])?.0, 403, "{path}");
    }
    let volume = admin.run(show.clone())?["volume"].to_string();
    for (path, has_volume) in [("/v1/ledger", true), ("/v1/known-entries", false)] {
        let (status, answer) = admin.call("POST", path, &[])?;
        assert_eq!((status, answer.to_string().contains(&volume)), (200, has_volume), "{path}");
    }
    // A host's key gets nowhere by claiming to have a caller. Its daemon does not confirm the step.
    let forged = ["-H", "tandem-step: 0123456789abcdef0123456789abcdef"];
    for thief in [host, Api::new(&cluster, "h1", "host-h1")?] {
        for path in ["/v1/ledger?freeze=0", "/v1/known-entries", "/v1/disks/vm/attach?force=true"] {
            for claim in [&[], &deputy[..2], &forged] {
                assert_eq!(thief.call("POST", path, claim)?.0, 403, "{path} {claim:?}");
            }
        }
    }
    Ok(())
}

#[test]
fn an_operation_compares_etcd_with_what_hosts_know_although_it_gets_no_ledger() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    api.dirty_disk()?;
    api.run(json!({ "command": "disk create", "name": "other", "size": "16M" }))?;
    // The repeat has only a tombstone to go by, so it compares every entry, that of `vm` included.
    for _ in 0..2 {
        api.run(json!({ "command": "disk remove", "name": "other" }))?;
    }
    Ok(())
}

/// No host follows a detached disk, so its ledgers keep a password that they cannot decrypt.
#[test]
fn an_operation_takes_no_lost_password_for_a_loss_in_etcd() -> Result<()> {
    let (san, cluster) = (San::tgt(128 << 20)?, cluster()?);
    let api = Api::new(&cluster, "h4", "control")?;
    let mut add =
        json!({ "command": "disk add", "name": "vm", "volume": san.uri(), "size": "16M" });
    add["allow_preempt_without_abort"] = true.into();
    api.run(add)?;
    api.run(json!({ "command": "disk set", "name": "vm", "weight": 2 }))?;
    for host in cluster.hosts() {
        cluster.stop(&host)?;
        std::fs::remove_file(cluster.dir().join("state").join(&host).join("passwords.key"))?;
        cluster.start(&host)?;
    }
    api.run(json!({ "command": "disk set", "name": "vm", "weight": 3 })).map(drop)
}

#[test]
fn the_key_of_a_dead_host_cannot_pass_a_request_off_as_a_step() -> Result<()> {
    let cluster = cluster()?;
    let mut guest = Api::new(&cluster, "h2", "control")?.dirty_disk()?;
    cluster.kill("h2")?;
    let (thief, forged) = (Api::new(&cluster, "h1", "host-h2")?, ["-H", "tandem-step: 1f"]);
    let (status, problem) = thief.call("POST", "/v1/disks/vm/detach?force=true", &forged)?;
    assert!(
        status == 503 && problem["message"].to_string().contains("cannot confirm"),
        "{problem}"
    );
    Ok(guest.write(0, &[1; 512])?)
}

#[test]
fn a_bad_request_is_refused_with_its_cause_even_while_etcd_is_down() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h1", "admin")?;
    cluster.kill("etcd")?;
    let (large, deep) = ("x".repeat(65 << 10), "[".repeat(60_000));
    let cases: [(&str, &[&str], u16, &str); 10] = [
        ("operations", &["-d", "{"], 400, "not the expected JSON"),
        ("operations", &["-d", &format!(r#"{{"name":{deep}"#)], 400, "recursion limit"),
        ("operations", &["-d", r#"{"command":"recover"}"#], 400, "disk attach"),
        (
            "operations",
            &["-d", r#"{"command":"disk create","name":"a","size":"big"}"#],
            400,
            "--size",
        ),
        ("operations?wait=soon", &["-d", r#"{"command":"host list"}"#], 400, "soon"),
        ("operations", &["-H", "Content-Length: 99999999999", "-d", "{"], 413, "65536 bytes"),
        ("operations", &["-H", "Transfer-Encoding: chunked", "-d", &large], 413, "65536 bytes"),
        ("operations", &["-H", "Content-Length: 9", "-d", "{"], 400, "did not arrive"),
        ("disks/vm/explode", &[], 400, "explode"),
        ("nothing", &[], 404, "openapi.json"),
    ];
    for (path, options, expected, cause) in cases {
        let (status, problem) = api.call("POST", &format!("/v1/{path}"), options)?;
        assert!(
            status == expected && problem["message"].to_string().contains(cause),
            "{status} {problem}"
        );
    }
    Ok(())
}

/// Asks h1 for drains of `vm`, whose array is paused, until it has turned one away.
async fn fill_with_drains(operator: &Operator) -> Result<JoinSet<Result<Value, CallError>>> {
    let (client, mut drains) = (operator.client("h1".parse()?).await?, JoinSet::new());
    for _ in 0..300 {
        let caller = client.clone();
        drains.spawn(async move {
            caller.command::<Value>("vm", Verb::Drain, Overrides::default(), None).await
        });
        operator.within(TIMEOUT, operator.await_host(client.host)).await?;
    }
    let first = drains.join_next().await.context("no drain")??;
    ensure!(first.is_err(), "a drain has ended without the array");
    Ok(drains)
}

#[test]
fn drains_that_wait_leave_room_for_other_requests() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h1", "admin")?;
    api.dirty_disk()?;
    cluster.pause("array")?;
    let operator = Operator::new(api.config)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let _waiting = fill_with_drains(&operator).await?;
        cluster.resume("array")?;
        Ok(operator.within(TIMEOUT, operator.drain("vm")).await?)
    })
}

#[test]
fn an_operation_whose_caller_left_before_its_first_read_is_begun_afresh_by_a_repeat() -> Result<()>
{
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    let discard = json!({ "command": "disk remove", "name": "vm", "discard": true });
    cluster.create_disk("vm", "16M")?;
    let mut ids = (0..).map(|number| format!("late-{number}?wait=1h"));
    // On a busy machine the pause can outlast the lease, which ends an operation for good.
    wait_for("a repeat to succeed", || {
        let (id, mut connection) = (ids.next().context("no id")?, api.keep_connection()?);
        let seen = api.condition(&discard)?;
        cluster.pause("etcd")?;
        let sent = connection.send("PUT", &id, &seen, &discard.to_string());
        let running = api.call("GET", "/v1/operations", &[]);
        drop(connection);
        cluster.resume("etcd")?;
        ensure!(sent.and(running)?.1[0]["command"] == "disk remove");
        let (_, late) = api.call("GET", &format!("/v1/operations/{id}"), &[])?;
        assert_eq!(late["error"]["code"], "unavailable", "{late}");
        ensure!(api.put(&id, &discard)?.0 == 200);
        Ok(())
    })
}

#[test]
fn a_connection_that_has_outlived_a_lease_is_told_to_ask_again() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h1", "control")?;
    let resume = json!({ "command": "host resume", "name": "h1" });
    // The host closes a connection that is idle for 5 s, so a busy machine may need another try.
    wait_for("a connection that lasts", || {
        let mut connection = api.keep_connection()?;
        let lease = api.lease()?;
        api.etcdctl(&["lease", "revoke", &format!("{lease:x}")])?;
        wait_for("h1 to take commands again", || api.run(resume.clone()))?;
        let seen = api.condition(&resume)?;
        let mut put =
            || connection.ask("PUT", &format!("{lease}?wait=1h"), &seen, &resume.to_string());
        assert_eq!(put()?, 503);
        ensure!(put()? == 200);
        Ok(())
    })
}

#[test]
fn a_host_with_a_new_address_is_found_by_those_that_have_the_old_config() -> Result<()> {
    let cluster = cluster()?;
    let old = Config::load(&cluster.config_path())?;
    let machine = old.host("h3".parse()?)?.admin.rsplit_once(':').context("no port")?.0;
    cluster.stop("h3")?;
    cluster.edit_config(|it| it["hosts"]["h3"]["admin"] = format!("{machine}:7431").into())?;
    let _moved = KillOnDrop(cluster.command(&["host", "run", "h3"]).stderr(Stdio::null()).spawn()?);
    cluster.wait_until_up("h3")?;
    for (asked, host) in [("h1", "h3"), ("h3", "h1")] {
        cluster.create_disk(host, "16M")?;
        let attach = json!({ "command": "disk attach", "name": host, "host": host });
        Api::new(&cluster, asked, "control")?.run(attach)?;
    }
    let on_h1 = Operator::with_role(Role::Host("h1".parse()?), old)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    wait_for("h1's status to show h3", || {
        let status = serde_json::to_value(runtime.block_on(on_h1.status())?)?;
        ensure!(status["hosts"][2]["state"] == "up", "{status}");
        Ok(())
    })
}

/// Leaves `request` waiting at h4, which keeps its lease but reaches neither h1 nor the array, while `later` runs.
/// h1 has the disk `vm`, and h2 has `web`.
fn overtake(request: Value, later: &[&str]) -> Result<Cluster> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(4).flash_size("64M").netns().up()?;
    for (disk, host) in [("vm", "h1"), ("web", "h2")] {
        cluster.create_disk(disk, "16M")?;
        cluster.attach(disk, host)?;
    }
    let api = Api::new(&cluster, "h4", "control")?;
    cluster.cut(&["h4"], &["h1", "array"])?;
    wait_for("the operation to get past etcd", || {
        let (status, operation) = api.put("late?wait=0", &request)?;
        let waiting = operation["progress"]["waiting"].as_str().unwrap_or_default();
        // On a busy machine the lease may lapse, which ends the operation in the same way.
        ensure!(status == 422 || !(waiting.is_empty() || waiting.contains("etcd")), "{operation}");
        Ok(())
    })?;
    cluster.run(later)?;
    cluster.heal()?;
    let (_, ended) = api.call("GET", "/v1/operations/late?wait=1h", &[])?;
    ensure!(ended["error"]["code"] == "unavailable", "{ended}");
    Ok(cluster)
}

#[test]
fn an_overtaken_setting_is_not_made_late() -> Result<()> {
    let set = json!({ "command": "disk set", "name": ["vm", "web"], "read_only": true });
    let cluster = overtake(set, &["disk", "set", "web", "--read-only=false"])?;
    Ok(Client::connect(&cluster.attach("web", "h2")?.nbd, TIMEOUT)?.write(0, &[1; 512])?)
}

#[test]
fn a_control_plane_checkpoints_named_disks_together_or_not_at_all() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    for name in ["a", "b", "c"] {
        cluster.create_disk(name, "1M")?;
        cluster.attach(name, "h1")?;
    }
    cluster.run(&["disk", "set", "c", "--policy", "write-through"])?;
    let (status, _) =
        api.post(json!({ "command": "disk checkpoint", "group": "g", "job": "j" }))?;
    assert_eq!(status, 400);
    let (_, refused) =
        api.post(json!({ "command": "disk checkpoint", "name": ["a", "b", "c"], "job": "j" }))?;
    assert_eq!(refused["error"]["code"], "no-checkpoint");
    let made = api.run(json!({ "command": "disk checkpoint", "name": ["a", "b"], "job": "k" }))?;
    ["a", "b"].iter().try_for_each(|name| connect(&made["disks"][name]).map(drop))
}

#[test]
fn an_overtaken_checkpoint_is_not_made_late() -> Result<()> {
    let make = json!({ "command": "disk checkpoint", "name": "vm", "job": "one" });
    let cluster = overtake(make, &["disk", "checkpoint", "vm", "--job", "one", "--release"])?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", "two"]).map(drop)
}

#[test]
fn an_overtaken_resize_is_not_made_late() -> Result<()> {
    let grow = json!({ "command": "disk resize", "name": "web", "size": "32M" });
    let keep = ["disk", "resize", "web", "--size", "16M"];
    overtake(grow, &keep)?.run(&keep).map(drop)
}

fn cable_from_h4_to_etcd(cluster: &Cluster, api: &Api) -> Result<Cable> {
    let etcd = api.config.etcd.addresses().next().context("no etcd")?.to_owned();
    let cable = Cable::new(etcd.parse()?)?;
    let use_etcd_at =
        |address: String| cluster.edit_config(|it| it["etcd"]["endpoints"] = vec![address].into());
    cluster.stop("h4")?;
    use_etcd_at(cable.address().to_string())?;
    cluster.start("h4")?;
    cluster.wait_until_up("h4")?;
    use_etcd_at(etcd)?;
    Ok(cable)
}

#[test]
fn a_force_that_stalls_after_comparing_its_version_leaves_the_next_guest_alone() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    cluster.create_disk("vm", "16M")?;
    let cable = cable_from_h4_to_etcd(&cluster, &api)?;
    let force = json!({ "command": "disk attach", "name": "vm", "host": "h3", "force": true });
    // The answer 202 follows h4's first read of the entry, and another force then fits before its second.
    for (id, host) in ["h1", "h2"].into_iter().enumerate() {
        cable.delay_by(Duration::from_millis(15));
        wait_for("h4 to take it", || {
            ensure!(api.put(&format!("{id}?wait=0"), &force)?.0 != 503);
            Ok(())
        })?;
        cable.delay_by(Duration::from_millis(150));
        let sockets = wait_for("the other force", || cluster.force_attach("vm", host))?;
        api.call("GET", &format!("/v1/operations/{id}?wait=1h"), &[])?;
        Client::connect(&sockets.nbd, TIMEOUT)?.write(0, &[1; 512])?;
    }
    Ok(())
}

#[test]
fn an_overtaken_evacuation_or_resumption_is_not_made_late() -> Result<()> {
    let cluster = cluster()?;
    let api = Api::new(&cluster, "h4", "control")?;
    let cable = cable_from_h4_to_etcd(&cluster, &api)?;
    // Other commands now fit between h4's read of a host's record and its swap.
    cable.delay_by(Duration::from_millis(200));
    let rival = Operator::new(api.config.clone())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (h1, mut ids) = ("h1".parse()?, 0..);
    for (late, rival_evacuates) in [("host evacuate", false), ("host resume", true)] {
        let overtake = || match rival_evacuates {
            true => runtime.block_on(rival.within(TIMEOUT, rival.take_out_of_service(h1))),
            false => runtime.block_on(rival.within(TIMEOUT, rival.resume(h1))),
        };
        // On a busy machine the operation can come first, and end well.
        wait_for("an operation that is overtaken", || {
            let (id, lease) = (ids.next().context("no id")?, api.lease()?);
            overtake()?;
            let request = json!({ "command": late, "name": "h1", "timeout": "30s" });
            ensure!(api.put(&format!("{id}?wait=0"), &request)?.0 != 503);
            let (_, ended) = std::thread::scope(|scope| {
                let end =
                    scope.spawn(|| api.call("GET", &format!("/v1/operations/{id}?wait=1h"), &[]));
                while !end.is_finished() {
                    overtake()?;
                    // A flood of changes would hold up h4's lease too.
                    std::thread::sleep(Duration::from_millis(200));
                }
                end.join().expect("it does not panic")
            })?;
            ensure!(ended["error"]["code"] == "unavailable", "{ended}");
            ensure!(
                api.lease()? == lease,
                "a lease that lapses ends the operation in the same way"
            );
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_command_for_a_drive_is_not_made_after_its_caller_has_left() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(2).drives(2).flash_size("32M").up()?;
    let api = Api::new(&cluster, "h2", "admin")?;
    let (old, new) = (&cluster.process("h1")?.drives[0], cluster.dir().join("new"));
    for (verb, path) in [("remove", old), ("add", &new)] {
        let request =
            json!({ "command": format!("host drive {verb}"), "name": "h1", "path": path });
        cluster.pause("h1")?;
        wait_for("h2 to take it", || {
            ensure!(api.put(&format!("{verb}?wait=0"), &request)?.0 != 503);
            Ok(())
        })?;
        cluster.resume("h1")?;
        let (_, ended) = api.call("GET", &format!("/v1/operations/{verb}?wait=1h"), &[])?;
        ensure!(ended["error"]["code"] == "unavailable", "{ended}");
        // The same goes through for a caller that waits.
        wait_for("a repeat to succeed", || api.run(request.clone()))?;
    }
    Ok(())
}

#[test]
fn settings_whose_callers_wait_all_succeed_side_by_side() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "16M")?;
    let api = &Api::new(&cluster, "h4", "control")?;
    // A lease that lapses on a busy machine fails a round.
    wait_for("a round without a failure", || {
        std::thread::scope(|scope| {
            let set = |weight| json!({ "command": "disk set", "name": ["vm"], "weight": weight });
            let all = Vec::from_iter((1..=8).map(|it| scope.spawn(move || api.run(set(it)))));
            all.into_iter().try_for_each(|it| it.join().expect("it does not panic").map(drop))
        })
    })
}

#[test]
fn a_drain_that_finds_no_room_to_wait_is_carried_out_all_the_same() -> Result<()> {
    let (san, cluster) = (San::tgt(128 << 20)?, cluster()?);
    let (api, lun) = (Api::new(&cluster, "h1", "admin")?, san.uri());
    cluster.create_disk("vm", "16M")?;
    let risk = "--allow-preempt-without-abort";
    cluster.run(&["disk", "add", "well", "--volume", &lun, "--size", "16M", risk])?;
    for disk in ["vm", "well"] {
        Client::connect(&cluster.attach(disk, "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
    }
    cluster.pause("array")?;
    let operator = Operator::new(api.config)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let _waiting = fill_with_drains(&operator).await?;
        anyhow::Ok(operator.within(TIMEOUT, operator.drain("well")).await?)
    })?;
    assert!(std::fs::read(san.lun_path())?.starts_with(&[7; 4096]));
    Ok(())
}
