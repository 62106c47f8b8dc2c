//! Bad input gets a clear error. The daemons stay up, and nothing is lost.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result};
use tandem_admin::Config;
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_guest::{Address, Client, Error, Request};

const DISK_BYTES: u64 = 16 << 20;
const DATA: [u8; 4096] = [0xa5; 4096];

/// A cluster with one disk on h1, which holds [`DATA`].
struct Scene {
    cluster: Cluster,
    uri: String,
    disk: Client,
}

impl Scene {
    fn new(flags: &[&str]) -> Result<Self> {
        let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("32M");
        let cluster = builder.args(flags.iter().copied()).up()?;
        cluster.create_disk("vm", &DISK_BYTES.to_string())?;
        let uri = cluster.attach("vm", "h1")?.nbd;
        let mut disk = Client::connect(&uri, TIMEOUT)?;
        disk.write(0, &DATA)?;
        Ok(Self { cluster, uri, disk })
    }

    fn config(&self) -> Result<Config> {
        Ok(Config::load(&self.cluster.config_path())?)
    }

    fn expect_refusal(&self, line: &str, clue: &str) -> Result<()> {
        let message = self.cluster.refusal(&line.split(' ').collect::<Vec<_>>())?;
        assert!(message.contains(clue), "`{line}` does not mention {clue:?}: {message}");
        Ok(())
    }

    fn assert_unharmed(mut self) -> Result<()> {
        self.disk.write(4096, &DATA)?;
        assert_eq!(self.disk.read(0, 8192)?, [DATA, DATA].concat());
        self.cluster.drain("vm")?;
        assert_eq!(std::fs::read(self.cluster.array_path("vm"))?[..8192], [DATA, DATA].concat());
        for name in ["h1", "h2", "h3", "array"] {
            assert!(self.cluster.is_alive(name), "{name} died: {}", self.cluster.log(name)?);
        }
        Ok(())
    }
}

fn garbage() -> Vec<Vec<u8>> {
    let mut random = fastrand::Rng::with_seed(1);
    let mut noise = |len| std::iter::repeat_with(|| random.u8(..)).take(len).collect();
    let mut all = vec![vec![], vec![0; 1 << 16], vec![0xff; 1 << 16], b"GET /\r\n\r\n".to_vec()];
    all.extend([1, 7, 28, 4096, 1 << 20].map(&mut noise));
    // A plausible length in either byte order, and then nonsense.
    all.extend([64u32, 64 << 24].map(|length| [length.to_le_bytes().into(), noise(64)].concat()));
    all
}

fn connect(uri: &str) -> Result<UnixStream> {
    let Address::NbdUnix { socket, .. } = uri.parse()? else { anyhow::bail!("{uri} is remote") };
    let stream = UnixStream::connect(socket)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    Ok(stream)
}

/// The shortest NBD handshake: fixed newstyle without padding, and then `NBD_OPT_EXPORT_NAME`.
fn negotiate(uri: &str) -> Result<UnixStream> {
    let mut stream = connect(uri)?;
    stream.read_exact(&mut [0; 18])?;
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x02vm")?;
    stream.read_exact(&mut [0; 10])?;
    Ok(stream)
}

#[test]
fn garbage_on_a_disks_socket_ends_only_that_connection() -> Result<()> {
    let scene = Scene::new(&[])?;
    for bytes in garbage() {
        for mut stream in [connect(&scene.uri)?, negotiate(&scene.uri)?] {
            // The server may hang up before it has read everything.
            let _ = stream.write_all(&bytes);
            let _ = stream.shutdown(std::net::Shutdown::Write);
            let end = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
            assert_ne!(end, Err(std::io::ErrorKind::WouldBlock), "the server never hung up");
        }
    }
    scene.assert_unharmed()
}

#[test]
fn a_write_that_is_cut_short_changes_nothing() -> Result<()> {
    let scene = Scene::new(&[])?;
    let header = [&b"\x25\x60\x95\x13\0\0\0\x01"[..], &[0; 16], &4096u32.to_be_bytes()].concat();
    let mut stream = negotiate(&scene.uri)?;
    stream.write_all(&[header, vec![0xee; 2048]].concat())?;
    stream.shutdown(std::net::Shutdown::Write)?;
    stream.read_to_end(&mut Vec::new())?;
    scene.assert_unharmed()
}

#[test]
fn a_request_out_of_range_or_out_of_line_fails_alone() -> Result<()> {
    let mut scene = Scene::new(&[])?;
    for offset in [DISK_BYTES, DISK_BYTES - 512, u64::MAX - 511, 100] {
        for request in [
            Request::Read { offset, len: 4096 },
            Request::Write { offset, data: &[1; 4096], fua: false },
            Request::Trim { offset, len: 4096 },
            Request::Zero { offset, len: 4096 },
        ] {
            let answer = scene.disk.call(request);
            assert!(matches!(answer, Err(Error::Refused(_))), "at {offset}: {answer:?}");
        }
    }
    assert_eq!(scene.disk.read(DISK_BYTES - 512, 512)?, [0; 512]);
    scene.assert_unharmed()
}

#[test]
fn garbage_on_every_port_harms_nothing_with_or_without_tls() -> Result<()> {
    for flags in [&[][..], &["--no-tls"]] {
        let scene = Scene::new(flags)?;
        let config = scene.config()?;
        let hosts = config.hosts.values().flat_map(|host| [&host.peer, &host.admin]);
        let mut left_open = Vec::new();
        for address in hosts.chain([&config.array()?.address]) {
            for bytes in garbage() {
                let mut stream = TcpStream::connect(address)?;
                stream.set_write_timeout(Some(TIMEOUT))?;
                let _ = stream.write_all(&bytes);
                left_open.push(stream);
            }
        }
        scene.assert_unharmed()?;
    }
    Ok(())
}

#[test]
fn a_mistaken_command_names_the_mistake() -> Result<()> {
    let scene = Scene::new(&[])?;
    for (line, clue) in [
        ("disk show ghost", "ghost"),
        ("disk drain ghost", "ghost"),
        ("disk detach ghost", "ghost"),
        ("disk attach ghost --host h1", "ghost"),
        ("disk attach vm --host h9", "h9"),
        ("disk attach vm --host h2", "h1"),
        ("disk migrate vm --to h9", "h9"),
        ("disk create vm --size 32M", "vm"),
        ("disk create ../escape --size 16M", "../escape"),
        ("disk create odd --size 1000", "512"),
        ("disk create odd --size lots", "lots"),
        ("disk create odd --size 16M --copies 1", "copies"),
    ] {
        scene.expect_refusal(line, clue)?;
    }
    scene.assert_unharmed()
}

#[test]
fn a_wrong_config_names_the_file_and_the_key() -> Result<()> {
    let scene = Scene::new(&[])?;
    let good = std::fs::read_to_string(scene.cluster.config_path())?;
    let path = scene.cluster.dir().join("wrong.toml");
    let path = path.to_str().context("the path is text")?;
    scene.expect_refusal(&format!("status --config {path}"), path)?;
    for (text, clue) in [
        ("not toml".to_owned(), path),
        (good.replace("flash_latency", "flash_latncy"), "flash_latncy"),
        (good.replace("\"20us\"", "\"soon\""), "flash_latency"),
        (good.replace(":7410", ""), "peer"),
    ] {
        std::fs::write(path, text)?;
        scene.expect_refusal(&format!("status --config {path}"), clue)?;
        scene.expect_refusal(&format!("host run h1 --config {path}"), clue)?;
    }
    scene.assert_unharmed()
}

#[test]
fn a_second_daemon_does_not_get_the_first_ones_files() -> Result<()> {
    let scene = Scene::new(&[])?;
    let message = scene.cluster.lab_refusal(&["array", "run"])?;
    assert!(message.contains(&*scene.config()?.array()?.dir.to_string_lossy()), "{message}");

    let text = std::fs::read_to_string(scene.cluster.config_path())?;
    let other_ports = scene.cluster.dir().join("other-ports.toml");
    std::fs::write(&other_ports, text.replace(":7410", ":7420").replace(":7411", ":7421"))?;
    let line = format!("host run h1 --config {}", other_ports.display());
    scene.expect_refusal(&line, "h1.flash")?;
    Client::connect(&scene.uri, TIMEOUT)?;
    scene.assert_unharmed()
}

#[test]
fn a_daemon_names_the_port_that_is_in_use() -> Result<()> {
    let scene = Scene::new(&[])?;
    let config = scene.config()?;
    let host = config.host("h3".parse()?)?;
    let array = config.array()?;
    for (name, address) in [("h3", &host.peer), ("h3", &host.admin), ("array", &array.address)] {
        scene.cluster.kill(name)?;
        let squatter = wait_for("the port to be free", || Ok(TcpListener::bind(address)?))?;
        let error = scene.cluster.start(name).expect_err("the port is taken");
        assert!(format!("{error:#}").contains(address), "{error:#}");
        drop(squatter);
        scene.cluster.start(name)?;
    }
    scene.assert_unharmed()
}

#[test]
fn a_host_does_not_format_somebody_elses_data() -> Result<()> {
    let scene = Scene::new(&[])?;
    let flash = scene.cluster.flash_path("h3")?;
    let foreign = b"a filesystem ".repeat(3 << 20);
    scene.cluster.kill("h3")?;
    std::fs::write(&flash, &foreign)?;
    scene.expect_refusal("host run h3", "h3.flash")?;
    assert!(std::fs::read(&flash)? == foreign);

    scene.cluster.wipe_flash("h3")?;
    scene.cluster.start("h3")?;
    scene.assert_unharmed()
}
