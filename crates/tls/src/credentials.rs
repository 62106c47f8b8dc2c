//! One process's certificate, ready for rustls.

use std::path::Path;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

use crate::{PemPaths, Role, TlsError};

/// A role's certificate and key, and the authority that it trusts. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Credentials {
    role: Role,
    paths: PemPaths,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Credentials {
    /// Reads the files of `role` from a directory that an [`Authority`](crate::Authority) filled.
    pub fn load(dir: &Path, role: Role) -> Result<Self, TlsError> {
        install_provider();
        let paths = PemPaths::new(dir, role);
        let mut roots = RootCertStore::empty();
        for ca in read_certificates(&paths.ca)? {
            roots.add(ca)?;
        }
        let chain = read_certificates(&paths.cert)?;
        if Role::of_chain(&chain) != Some(role) {
            return Err(TlsError::WrongRole { path: paths.cert, expected: role });
        }
        let key = PrivateKeyDer::from_pem_file(&paths.key)
            .map_err(|error| TlsError::file(&paths.key, error))?;

        let (roots, provider) = (Arc::new(roots), Arc::new(provider()));
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(|error| TlsError::file(&paths.ca, error))?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        server.ignore_client_order = true;
        // Connections are long-lived, and without resumption each one shows a certificate.
        server.send_tls13_tickets = 0;
        Ok(Self { role, paths, client: Arc::new(client), server: Arc::new(server) })
    }

    /// Whose these are.
    pub fn role(&self) -> Role {
        self.role
    }

    /// The files that these came from.
    pub fn paths(&self) -> &PemPaths {
        &self.paths
    }

    /// Settings for calling out. Use them with the expected peer's [`Role::server_name`].
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }

    /// Settings that admit any certificate of the cluster. Check [`Role::of_peer`] afterwards.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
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

pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| TlsError::file(path, error))
}
