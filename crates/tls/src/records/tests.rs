//! The other end is always rustls's own record layer, so two equal mistakes cannot cancel out.

use std::io::{Read, Write};
use std::sync::Arc;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::{Connection, ServerConfig, SupportedCipherSuite};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::credentials::provider;
use crate::files::read_certificates;
use crate::{Authority, Credentials, Role};

fn credentials() -> (tempfile::TempDir, Credentials) {
    let dir = tempfile::tempdir().unwrap();
    Authority::open(dir.path()).unwrap().issue(Role::Array, &[]).unwrap();
    let credentials = Credentials::load(dir.path(), Role::Array).unwrap();
    (dir, credentials)
}

async fn as_client(suite: SupportedCipherSuite) -> (Session, Connection) {
    let (_dir, credentials) = credentials();
    let chain = vec![read_certificates(&credentials.paths().cert).unwrap().remove(0).der];
    let key = PrivateKeyDer::from_pem_file(credentials.paths().key).unwrap();
    let provider = CryptoProvider { cipher_suites: vec![suite], ..provider() };
    let mut config = ServerConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .unwrap();
    config.send_tls13_tickets = 0;
    let (mut ours, theirs) = tokio::io::duplex(1 << 16);
    let (session, stream) = tokio::join!(
        Session::connect(&mut ours, &credentials, Role::Array),
        TlsAcceptor::from(Arc::new(config)).accept(theirs),
    );
    (session.unwrap().0, stream.unwrap().into_inner().1.into())
}

async fn as_server() -> (Session, Connection) {
    let (_dir, credentials) = credentials();
    let (mut ours, theirs) = tokio::io::duplex(1 << 16);
    let name = Role::Array.server_name().unwrap();
    let (accepted, stream) = tokio::join!(
        Session::accept(&mut ours, &credentials),
        TlsConnector::from(credentials.client_config()).connect(name, theirs),
    );
    let (session, caller) = accepted.unwrap();
    assert_eq!(caller.role(), Some(Role::Array));
    (session, stream.unwrap().into_inner().1.into())
}

fn seal_theirs(theirs: &mut Connection, plaintext: &[u8]) -> Vec<u8> {
    theirs.writer().write_all(plaintext).unwrap();
    let mut wire = Vec::new();
    while theirs.wants_write() {
        theirs.write_tls(&mut wire).unwrap();
    }
    wire
}

fn open_ours(ours: &mut Session, wire: &[u8]) -> Result<Vec<u8>, RecordError> {
    let (mut wire, mut at, mut plaintext) = (wire.to_vec(), 0, Vec::new());
    while let Some(opened) = ours.open(&mut wire[at..])? {
        plaintext.extend_from_slice(opened.plaintext);
        at += opened.record_bytes;
    }
    Ok(plaintext)
}

#[track_caller]
fn exchange(ours: &mut Session, theirs: &mut Connection, len: usize) {
    // It ends in zeros, which must not be taken for padding.
    let sent: Vec<u8> = (0..len).rev().map(|i| (i / 3) as u8).collect();
    assert_eq!(open_ours(ours, &seal_theirs(theirs, &sent)).unwrap(), sent);

    let (mut wire, mut received) = (Vec::new(), Vec::new());
    ours.seal(&sent, &mut wire).unwrap();
    let mut wire = &wire[..];
    while !wire.is_empty() {
        theirs.read_tls(&mut wire).unwrap();
        theirs.process_new_packets().unwrap();
        // This ends with `WouldBlock`, having appended what there was.
        theirs.reader().read_to_end(&mut received).unwrap_err();
    }
    assert_eq!(received, sent);
}

#[tokio::test]
async fn rustls_understands_every_cipher_and_length_in_both_roles() {
    let mut pairs = vec![as_server().await];
    for suite in provider().cipher_suites {
        pairs.push(as_client(suite).await);
    }
    for (mut ours, mut theirs) in pairs {
        // The count of records must carry into a second byte of the nonce.
        for len in (0..300).chain([4700, 16383, 16384, 16385, 60_000]) {
            exchange(&mut ours, &mut theirs, len);
        }
    }
}

#[tokio::test]
async fn a_key_is_replaced_when_it_has_been_used_enough_or_the_peer_asks() {
    for (mut ours, mut theirs) in [as_server().await, as_client(provider().cipher_suites[0]).await]
    {
        exchange(&mut ours, &mut theirs, 40_000);
        theirs.refresh_traffic_keys().unwrap();
        exchange(&mut ours, &mut theirs, 1);
        assert_eq!((ours.sending.records, ours.receiving.records), (1, 1));

        ours.records_per_key = 4;
        for _ in 0..10 {
            exchange(&mut ours, &mut theirs, 40_000);
            assert!(ours.sending.records <= 4);
        }
    }
}

#[tokio::test]
async fn a_record_that_is_altered_repeated_or_out_of_order_yields_nothing() {
    let (mut ours, mut theirs) = as_server().await;
    let [first, second] = [b"one", b"two"].map(|text| seal_theirs(&mut theirs, text));
    for at in 0..first.len() {
        let mut altered = [&first[..], &[0; 256]].concat();
        altered[at] ^= 1;
        ours.receiving.records = 0;
        assert!(ours.open(&mut altered).is_err(), "byte {at}");
    }
    ours.receiving.records = 0;
    assert!(matches!(open_ours(&mut ours, &second), Err(RecordError::Forged)));
    ours.receiving.records = 0;
    assert_eq!(open_ours(&mut ours, &first).unwrap(), b"one");
    assert!(matches!(open_ours(&mut ours, &first), Err(RecordError::Forged)));
}

#[tokio::test]
async fn an_alert_or_an_impossible_length_ends_the_session() {
    let (mut ours, mut theirs) = as_server().await;
    theirs.send_close_notify();
    let alert = seal_theirs(&mut theirs, &[]);
    assert!(matches!(open_ours(&mut ours, &alert), Err(RecordError::Alert(_))));
    assert!(matches!(open_ours(&mut ours, &[23, 3, 3, 0x41, 1]), Err(RecordError::Malformed)));
    assert!(matches!(open_ours(&mut ours, &[23, 3, 3, 0, 0]), Err(RecordError::Forged)));
}
