//! One process's certificate, ready for rustls, and whom that process admits.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ::aws_lc_rs::digest::{SHA256, digest};
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::WebPkiClientVerifier;
use rustls::{
    ClientConfig, ClientConnection, CommonState, RootCertStore, ServerConfig, ServerConnection,
};
use tokio::sync::watch;

use crate::files::{read, read_certificates};
use crate::verifier::LeafOnly;
use crate::{Certificate, PemPaths, RevocationList, Role, Serial, TlsError};

/// How often a daemon looks at its files.
const RELOAD_PERIOD: Duration = Duration::from_millis(500);
/// Files that differ after this long are still being copied.
const SETTLING_TIME: Duration = Duration::from_millis(100);

/// A role's certificate and key, the authorities that it trusts, and the keys that it refuses.
/// Clones share them, and see them change.
#[derive(Clone, Debug)]
pub struct Credentials {
    role: Role,
    dir: PathBuf,
    current: Arc<watch::Sender<Loaded>>,
}

/// What a role's files hold.
#[derive(Debug, PartialEq)]
pub(crate) struct Contents {
    pub authorities: Vec<Certificate>,
    pub own: Certificate,
    pub key: PrivateKeyDer<'static>,
    pub revoked: RevocationList,
}

#[derive(Debug)]
struct Loaded {
    contents: Contents,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Contents {
    fn read(dir: &Path, role: Role) -> Result<Self, TlsError> {
        let paths = PemPaths::new(dir, role);
        let authorities = read_certificates(&paths.ca)?;
        let own = read_certificates(&paths.cert)?.remove(0);
        if own.role != Some(role) {
            return Err(TlsError::WrongRole { path: paths.cert, expected: role });
        }
        let key = PrivateKeyDer::from_pem_slice(&read(&paths.key)?)
            .map_err(|error| TlsError::file(&paths.key, error))?;
        let revoked = RevocationList::read(dir, &authorities)?;
        Ok(Self { authorities, own, key, revoked })
    }

    fn revokes(&self, certificate: &Certificate) -> bool {
        match certificate.role {
            Some(Role::Host(_)) => self.revoked.contains(&certificate.serial),
            Some(Role::Backup) => {
                self.revoked.contains(&Serial::of_backups(certificate.generation))
            }
            _ => false,
        }
    }

    fn load(self) -> Result<Loaded, TlsError> {
        let mut roots = RootCertStore::empty();
        self.authorities.iter().try_for_each(|it| roots.add(it.der.clone()))?;
        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));
        let chain = vec![self.own.der.clone()];
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .expect("there is an authority, and rustls is given no revocation list");
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(LeafOnly(verifier)))
            .with_client_auth_cert(chain.clone(), self.key.clone_key())?;
        client.resumption = rustls::client::Resumption::disabled();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .expect("there is an authority, and rustls is given no revocation list");
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(LeafOnly(verifier)))
            .with_single_cert(chain, self.key.clone_key())?;
        server.ignore_client_order = true;
        // Connections are long-lived, and without resumption each one shows a certificate.
        server.send_tls13_tickets = 0;
        Ok(Loaded { contents: self, client: Arc::new(client), server: Arc::new(server) })
    }
}

impl Credentials {
    /// Reads the files of `role` from a directory that an [`Authority`](crate::Authority) filled.
    pub fn load(dir: &Path, role: Role) -> Result<Self, TlsError> {
        Self::new(dir, role, Contents::read(dir, role)?)
    }

    pub(crate) fn new(dir: &Path, role: Role, contents: Contents) -> Result<Self, TlsError> {
        install_provider();
        let current = Arc::new(watch::Sender::new(contents.load()?));
        Ok(Self { role, dir: dir.to_owned(), current })
    }

    /// Starts a thread that reads the files again whenever they change, for as long as the process
    /// lives. Files that cannot be used are passed over.
    pub fn follow_files(&self) -> io::Result<()> {
        let this = self.clone();
        let follow = move || {
            let mut last_trouble = None;
            loop {
                let trouble = this.reload().err().map(|error| error.to_string());
                if let Some(error) = trouble.as_ref().filter(|_| trouble != last_trouble) {
                    tracing::warn!(error, "going on with the certificates that are in memory");
                }
                last_trouble = trouble;
                std::thread::sleep(RELOAD_PERIOD);
            }
        };
        std::thread::Builder::new().name("certificates".into()).spawn(follow).map(drop)
    }

    /// Takes in any change to the files, and stores every revocation that is in force. No change to
    /// the files takes one back.
    pub fn reload(&self) -> Result<(), TlsError> {
        let taken_in = self.take_in_files();
        let trusted = self.current.borrow().contents.authorities.clone();
        self.revocations().store(&self.dir, &trusted).and(taken_in)
    }

    fn take_in_files(&self) -> Result<(), TlsError> {
        let read = || -> Result<_, TlsError> {
            let mut found = Contents::read(&self.dir, self.role)?;
            found.revoked = found.revoked.merged(&self.revocations(), &found.authorities);
            Ok(found)
        };
        let found = read()?;
        if found == self.current.borrow().contents {
            return Ok(());
        }
        std::thread::sleep(SETTLING_TIME);
        if found != read()? {
            return Ok(());
        }
        let mut loaded = found.load()?;
        self.current.send_if_modified(|current| {
            // A list may have been learned meanwhile.
            let Contents { revoked, authorities, .. } = &mut loaded.contents;
            *revoked = std::mem::take(revoked).merged(&current.contents.revoked, authorities);
            let is_new = current.contents != loaded.contents;
            if is_new {
                tracing::info!("the certificates have changed");
                warn_if_divided(&loaded.contents.revoked);
            }
            *current = loaded;
            is_new
        });
        Ok(())
    }

    /// The revocation list in force.
    pub fn revocations(&self) -> RevocationList {
        self.current.borrow().contents.revoked.clone()
    }

    /// As much of `list` as the authorities that this process trusts have signed.
    pub fn believed(&self, list: &RevocationList) -> RevocationList {
        list.signed_by(&self.current.borrow().contents.authorities)
    }

    /// Puts in force as much of a list as is authentic. It does no I/O: the next
    /// [reload](Self::reload) stores it.
    pub fn learn(&self, list: RevocationList) {
        let list = self.believed(&list);
        self.current.send_if_modified(|Loaded { contents, .. }| {
            let merged = contents.revoked.clone().merged(&list, &contents.authorities);
            let is_news = !contents.revoked.covers(&merged);
            if is_news {
                tracing::info!("a host's key has been revoked");
                warn_if_divided(&merged);
            }
            contents.revoked = merged;
            is_news
        });
    }

    /// Signals every change to these credentials, after which a connection may no longer be
    /// [admitted](Self::admits).
    pub fn changes(&self) -> Changes {
        Changes(self.current.subscribe())
    }

    /// Whose these are.
    pub fn role(&self) -> Role {
        self.role
    }

    /// The files that these came from.
    pub fn paths(&self) -> PemPaths {
        PemPaths::new(&self.dir, self.role)
    }

    /// Whether this process's own key has been revoked.
    pub fn is_revoked(&self) -> bool {
        let contents = &self.current.borrow().contents;
        contents.revokes(&contents.own)
    }

    /// When the certificate ends, or its authority if that is sooner.
    pub fn expires_at(&self) -> SystemTime {
        let Contents { own, authorities, .. } = &self.current.borrow().contents;
        let issuers = authorities.iter().filter(|authority| own.is_from(authority));
        issuers.map(|it| it.expires_at).fold(own.expires_at, SystemTime::min)
    }

    /// Settings for calling out. Use them with the expected peer's [`Role::server_name`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.current.borrow().client.clone()
    }

    /// Settings that let in any certificate of the cluster. Call [`Self::admit`] afterwards.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.current.borrow().server.clone()
    }

    /// The certificate of the other end of a connection whose handshake is complete, unless it has
    /// been revoked.
    pub fn admit(&self, connection: &CommonState) -> io::Result<Certificate> {
        let refusal = |reason| io::Error::new(io::ErrorKind::PermissionDenied, reason);
        let chain = connection.peer_certificates().filter(|_| !connection.is_handshaking());
        let leaf = chain.and_then(<[_]>::first).ok_or_else(|| "it shows no certificate".into());
        let peer = leaf.and_then(Certificate::parse).map_err(refusal)?;
        if self.admits(&peer) { Ok(peer) } else { Err(refusal("its key has been revoked".into())) }
    }

    /// Whether a certificate that was once admitted still would be.
    pub fn admits(&self, peer: &Certificate) -> bool {
        let contents = &self.current.borrow().contents;
        !contents.revokes(peer) && contents.authorities.iter().any(|it| peer.is_from(it))
    }

    /// Returns when `peer` is no longer [admitted](Self::admits). Without TLS, that is never.
    pub async fn until_barred(this: Option<&Self>, peer: Option<&Certificate>) {
        let Some((this, peer)) = this.zip(peer) else { return std::future::pending().await };
        let mut changes = this.changes();
        while this.admits(peer) {
            changes.next().await;
        }
    }

    /// Tells the authority that has issued this process's certificate from any other. Ledgers store it.
    pub fn authority_digest(&self) -> u64 {
        let digest = digest(&SHA256, &self.current.borrow().contents.own.issuer);
        u64::from_le_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes"))
    }

    /// Whether one authority has issued both this process's certificate and `other`.
    pub fn shares_authority_with(&self, other: &Certificate) -> bool {
        self.current.borrow().contents.own.issuer == other.issuer
    }

    /// Starts a handshake that only `peer` can complete.
    pub fn connect(&self, peer: Role) -> Result<ClientConnection, TlsError> {
        Ok(ClientConnection::new(self.client_config(), peer.server_name()?)?)
    }

    /// Starts a handshake with a caller.
    pub fn accept(&self) -> Result<ServerConnection, TlsError> {
        Ok(ServerConnection::new(self.server_config())?)
    }
}

fn warn_if_divided(list: &RevocationList) {
    if list.is_divided() {
        tracing::warn!(
            "two copies of the authority's folder have each revoked a key; both are refused, and \
             `tandem certs check` makes one list of them"
        );
    }
}

/// See [`Credentials::changes`].
pub struct Changes(watch::Receiver<Loaded>);

impl Changes {
    /// Waits for a change that this has not yet reported.
    pub async fn next(&mut self) {
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

/// Makes our ciphers the default for libraries that build their own rustls settings.
pub fn install_provider() {
    // Failure means that a default is there already.
    let _ = provider().install_default();
}

pub(crate) fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite::*;
    // Every mirrored write is encrypted and decrypted, so the fastest cipher goes first.
    let cipher_suites =
        vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    let kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
    CryptoProvider { cipher_suites, kx_groups, ..aws_lc_rs::default_provider() }
}
