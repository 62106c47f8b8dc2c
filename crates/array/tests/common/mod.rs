//! A host as the tests need it, and what every kind of array must promise.
#![allow(dead_code, clippy::unwrap_used)]

pub mod contract;
pub mod images;

use std::collections::HashMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use tandem_array::{ArrayAdmin, ArrayClient, ClientOptions, VolumeUri};
use tandem_cluster::harness::{Valve, wait_for};
use tandem_log::{DiskId, Epoch};
use tandem_protocol::{ArrayError, ArrayOp, DiskOnVolume, OpId, SessionsOf, Token, Volume};
use tandem_test_array::{Server, ServerConfig};
use tandem_tls::{Authority, Credentials, Role};
use tempfile::TempDir;

pub type Outcome = Result<Bytes, ArrayError>;

pub const VOLUME_BYTES: u64 = 2 << 30;

pub const fn token(epoch: u64, connection: u64) -> Token {
    Token { epoch: Epoch(epoch), connection }
}

pub fn write(offset: u64, fill: u8, len: usize) -> ArrayOp {
    ArrayOp::Write { offset, data: vec![fill; len].into(), durable: false }
}

pub fn is_broken(outcome: &Outcome) -> bool {
    matches!(outcome, Err(ArrayError::Broken(_)))
}

pub fn block_on<T>(future: impl Future<Output = T> + Send) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// Repeats an ending of sessions, as hosts do, but only if the target was too slow for it. An emulated one can be.
pub fn despite_silence<T, E: Display>(mut end: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    const SILENCES: [&str; 2] = ["has been silent for", "has not finished ending a session"];
    let answer = || match end() {
        Err(why) if SILENCES.iter().any(|it| why.to_string().contains(it)) => {
            Err(std::io::Error::other(why.to_string()).into())
        }
        result => Ok(result),
    };
    wait_for("the target's answer", answer).unwrap()
}

/// Any kind of array, with one volume.
pub trait Array {
    /// How much space the volume takes.
    fn allocated_bytes(&self) -> u64;

    /// A new host.
    fn host(&self) -> Host;

    /// A new host, and a way to hold its requests in the network.
    fn holdable_host(&self) -> (Host, impl Hold);
}

/// The methods of a [`Valve`], for an array whose clients cannot be led through one.
pub trait Hold {
    fn allow(&self, bytes: usize);
    fn is_shut(&self) -> bool;
    fn spare_new_connections(&self);
}

impl Hold for Valve {
    fn allow(&self, bytes: usize) {
        Valve::allow(self, bytes);
    }

    fn is_shut(&self) -> bool {
        Valve::is_shut(self)
    }

    fn spare_new_connections(&self) {
        Valve::spare_new_connections(self);
    }
}

/// An array that is reached at one address.
pub trait Relayed {
    fn socket(&self) -> SocketAddr;

    /// The sparse file behind the volume.
    fn raw_file(&self) -> PathBuf;

    /// A new host, which reaches the array at `address`.
    fn host_via(&self, address: SocketAddr) -> Host;
}

impl<T: Relayed> Array for T {
    fn allocated_bytes(&self) -> u64 {
        self.raw_file().metadata().unwrap().blocks() * 512
    }

    fn host(&self) -> Host {
        self.host_via(self.socket())
    }

    fn holdable_host(&self) -> (Host, impl Hold) {
        let valve = Valve::new(self.socket()).unwrap();
        (self.host_via(valve.address()), valve)
    }
}

/// A client that uses one volume at a time.
pub struct Host {
    client: ArrayClient,
    volume: Arc<Volume>,
    pub disk: DiskId,
    /// It matters only to an RBD image.
    pub disk_bytes: u64,
    /// So does this.
    pub may_make_room: bool,
    completions: mpsc::Receiver<(OpId, Outcome)>,
    done: HashMap<OpId, Outcome>,
    submitted: u64,
}

impl Host {
    pub fn new(uri: &str, options: ClientOptions) -> Self {
        Self::on(Volume { uri: uri.to_owned(), identity: None, journal_bytes: 0 }, options)
    }

    pub fn on(volume: Volume, mut options: ClientOptions) -> Self {
        options.host.get_or_insert_with(|| format!("h{}", fastrand::u64(..)).parse().unwrap());
        let (sender, completions) = mpsc::channel();
        let client = ArrayClient::start(options, move |op, result| drop(sender.send((op, result))));
        let volume = Arc::new(volume);
        Self {
            client: client.unwrap(),
            volume,
            disk: DiskId::default(),
            disk_bytes: 0,
            may_make_room: false,
            completions,
            done: HashMap::new(),
            submitted: 0,
        }
    }

    /// Directs what follows to another volume, through the same client.
    pub fn at(&mut self, volume: &Volume) -> &mut Self {
        self.volume = Arc::new(volume.clone());
        self
    }

    pub fn submit(&mut self, token: Token, request: ArrayOp) -> OpId {
        self.submitted += 1;
        self.client.submit(
            OpId(self.submitted),
            self.volume.clone(),
            DiskOnVolume {
                id: self.disk,
                size_bytes: self.disk_bytes,
                may_make_room: self.may_make_room,
            },
            token,
            request,
        );
        OpId(self.submitted)
    }

    pub fn end_sessions(&mut self, whose: SessionsOf) -> Outcome {
        let op = self.begin_ending(whose);
        self.wait(op)
    }

    /// For an ending that must succeed, however slow the target is.
    pub fn must_end_sessions(&mut self, whose: SessionsOf) {
        despite_silence(|| self.end_sessions(whose.clone())).unwrap();
    }

    pub fn begin_ending(&mut self, whose: SessionsOf) -> OpId {
        self.submitted += 1;
        self.client.end_sessions(OpId(self.submitted), self.volume.clone(), whose, None);
        OpId(self.submitted)
    }

    pub fn release(&self, token: Token) {
        self.client.release(self.volume.clone(), token);
    }

    pub fn wait(&mut self, op: OpId) -> Outcome {
        while !self.done.contains_key(&op) {
            let (op, outcome) = self.completions.recv_timeout(Duration::from_secs(300)).unwrap();
            assert!(self.done.insert(op, outcome).is_none(), "{op:?} completed twice");
        }
        self.done.remove(&op).unwrap()
    }

    /// How many operations have completed that nobody has waited for.
    pub fn completed(&mut self) -> usize {
        self.done.extend(self.completions.try_iter());
        self.done.len()
    }

    pub fn has_completed(&mut self, op: OpId) -> bool {
        self.completed() > 0 && self.done.contains_key(&op)
    }

    pub fn run(&mut self, token: Token, request: ArrayOp) -> Outcome {
        let op = self.submit(token, request);
        self.wait(op)
    }

    pub fn fence(&mut self, token: Token) {
        let mut fenced = self.run(token, ArrayOp::Fence);
        for _ in 0..2 {
            if fenced.as_ref().is_err_and(ArrayError::is_step_of_a_fence) {
                fenced = self.run(token, ArrayOp::Probe);
            }
        }
        fenced.unwrap();
    }

    pub fn read(&mut self, token: Token, offset: u64, len: u64) -> Bytes {
        self.run(token, ArrayOp::Read { offset, len }).unwrap()
    }
}

/// A test array with TLS, and one volume called `v`.
pub struct TestArray {
    pub dir: TempDir,
    config: ServerConfig,
    server: Option<Server>,
}

impl TestArray {
    pub fn start(iops: u64, latency: Duration) -> Self {
        let dir = tandem_cluster::harness::scratch().unwrap();
        let mut config = ServerConfig {
            operation_bytes: 64 << 10,
            listen: "127.0.0.1:0".parse().unwrap(),
            dir: dir.path().join("array"),
            iops,
            write_early: false,
            latency,
            credentials: Some(credentials(&dir, Role::Array)),
        };
        // An address of its own, so that no other test takes its port during a restart.
        config.listen.set_ip([127, 77, fastrand::u8(..), fastrand::u8(1..255)].into());
        let server = Server::start(config.clone()).unwrap();
        config.listen = server.address();
        let array = Self { dir, config, server: Some(server) };
        block_on(array.admin().create(&array.uri("v"), VOLUME_BYTES)).unwrap();
        array
    }

    pub fn fast() -> Self {
        Self::start(150_000, Duration::from_micros(100))
    }

    pub fn config(&self) -> ServerConfig {
        self.config.clone()
    }

    pub fn stop(&mut self) {
        self.server = None;
    }

    pub fn restart(&mut self) {
        self.stop();
        self.server = Some(Server::start(self.config()).unwrap());
    }

    pub fn address(&self) -> String {
        self.config.listen.to_string()
    }

    pub fn uri(&self, name: &str) -> VolumeUri {
        VolumeUri::test(&self.address(), name).unwrap()
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.config.dir.join(name)
    }

    pub fn options(&self, role: Role) -> ClientOptions {
        ClientOptions {
            credentials: Some(credentials(&self.dir, role)),
            ..ClientOptions::default()
        }
    }

    pub fn admin(&self) -> ArrayAdmin {
        ArrayAdmin::new(self.options(Role::Admin))
    }
}

impl Relayed for TestArray {
    fn socket(&self) -> SocketAddr {
        self.config.listen
    }

    fn raw_file(&self) -> PathBuf {
        self.file("v.raw")
    }

    fn host_via(&self, address: SocketAddr) -> Host {
        Host::new(&format!("tandem://{address}/v"), self.options(Role::Host("h1".parse().unwrap())))
    }
}

fn credentials(dir: &TempDir, role: Role) -> Credentials {
    let certs = dir.path().join("certs");
    Authority::open(&certs).unwrap().issue(role, &[]).unwrap();
    Credentials::load(&certs, role).unwrap()
}
