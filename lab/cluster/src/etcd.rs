//! The command line of an etcd member, for local clusters and for tests that start their own.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;

use tandem_tls::{ETCD_CIPHER_SUITES, PemPaths, RevocationList, Role};

/// Where one member of an etcd cluster listens and keeps its data. Addresses are `HOST:PORT`.
#[derive(Clone, Debug)]
pub struct Member {
    /// Its name, which must stay the same for as long as its data is kept.
    pub name: String,
    /// Where clients reach it.
    pub client_address: String,
    /// Where the other members reach it.
    pub peer_address: String,
    /// Its data directory.
    pub data_dir: PathBuf,
}

/// An etcd cluster that may not have been started.
#[derive(Clone, Debug)]
pub struct Ensemble {
    /// Every member.
    pub members: Vec<Member>,
    /// The directory that `tandem certs` filled, or `None` to go without TLS.
    pub certs: Option<PathBuf>,
}

impl Ensemble {
    /// The program and arguments that run the member at `index`.
    pub fn command_line(&self, index: usize) -> Vec<OsString> {
        let Member { name, client_address, peer_address, data_dir } = &self.members[index];
        let scheme = if self.certs.is_some() { "https" } else { "http" };
        let url = |address| format!("{scheme}://{address}");
        let (client_url, peer_url) = (url(client_address), url(peer_address));
        let everyone =
            self.members.iter().map(|it| format!("{}={}", it.name, url(&it.peer_address)));
        let everyone = everyone.collect::<Vec<_>>().join(",");
        let flags = format!(
            "etcd --name={name} --logger=zap --log-level=warn --enable-grpc-gateway=false
             --listen-client-urls={client_url} --advertise-client-urls={client_url}
             --listen-peer-urls={peer_url} --initial-advertise-peer-urls={peer_url}
             --initial-cluster={everyone}
             --auto-compaction-retention=1m --snapshot-count=10000"
        );
        let mut words: Vec<OsString> = flags.split_whitespace().map(Into::into).collect();
        if self.members.len() == 1 {
            // A lone member has no rival to wait for.
            words.extend(["--heartbeat-interval=20", "--election-timeout=100"].map(Into::into));
        }
        let mut add_path = |flag: String, path: PathBuf| words.extend([flag.into(), path.into()]);
        add_path("--data-dir".into(), data_dir.clone());
        if let Some(certs) = &self.certs {
            let pem = PemPaths::new(certs, Role::Etcd);
            for side in ["--", "--peer-"] {
                add_path(format!("{side}trusted-ca-file"), pem.ca.clone());
                add_path(format!("{side}cert-file"), pem.cert.clone());
                add_path(format!("{side}key-file"), pem.key.clone());
            }
            add_path("--client-crl-file".into(), RevocationList::path(certs));
            words.push(format!("--peer-cert-allowed-cn={}", Role::Etcd.dns_name()).into());
            words.push(format!("--cipher-suites={ETCD_CIPHER_SUITES}").into());
            words.extend(["--client-cert-auth", "--peer-client-cert-auth"].map(Into::into));
        }
        words
    }

    /// The same as a command, not yet started.
    pub fn command(&self, index: usize) -> Command {
        let words = self.command_line(index);
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]);
        command
    }
}
