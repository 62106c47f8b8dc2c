//! Who can talk to whom.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustls::Connection;
use tandem_tls::{Authority, Credentials, Role, TlsError};
use tempfile::tempdir;

fn host(name: &str) -> Role {
    Role::Host(name.parse().unwrap())
}

fn credentials(dir: &Path, role: Role) -> Credentials {
    Authority::open(dir).unwrap().issue(role, &[]).unwrap();
    Credentials::load(dir, role).unwrap()
}

/// The client's role, as the server sees it.
fn handshake(
    client: &Credentials,
    expected: Role,
    server: &Credentials,
) -> Result<Option<Role>, rustls::Error> {
    let mut ends: [Connection; 2] =
        [client.connect(expected).unwrap().into(), server.accept().unwrap().into()];
    for turn in 0..4 {
        let mut wire = Vec::new();
        while ends[turn % 2].wants_write() {
            ends[turn % 2].write_tls(&mut wire).unwrap();
        }
        let mut rest = &wire[..];
        while !rest.is_empty() {
            ends[1 - turn % 2].read_tls(&mut rest).unwrap();
            ends[1 - turn % 2].process_new_packets()?;
        }
    }
    Ok(Role::of_peer(&ends[1]))
}

#[test]
fn a_server_learns_the_role_of_its_caller() {
    let dir = tempdir().unwrap();
    let server = credentials(dir.path(), Role::Array);
    for role in [host("h1"), host("admin"), host("7"), Role::Admin, Role::Etcd] {
        let client = credentials(dir.path(), role);
        assert_eq!(handshake(&client, Role::Array, &server), Ok(Some(role)));
    }
}

#[test]
fn one_role_cannot_answer_for_another() {
    let dir = tempdir().unwrap();
    let client = credentials(dir.path(), Role::Admin);
    let server = credentials(dir.path(), host("array"));
    assert!(handshake(&client, Role::Array, &server).is_err());
    assert!(handshake(&client, host("h2"), &server).is_err());
}

#[test]
fn a_certificate_from_another_cluster_is_refused() {
    let (ours, theirs) = (tempdir().unwrap(), tempdir().unwrap());
    let server = credentials(ours.path(), Role::Array);
    credentials(theirs.path(), Role::Admin);
    fs::copy(ours.path().join("ca.crt"), theirs.path().join("ca.crt")).unwrap();
    let intruder = Credentials::load(theirs.path(), Role::Admin).unwrap();
    assert!(handshake(&intruder, Role::Array, &server).is_err());
}

#[test]
fn an_address_cannot_smuggle_in_a_role() {
    let dir = tempdir().unwrap();
    let result = Authority::open(dir.path()).unwrap().issue(host("h1"), &["Array.Tandem".into()]);
    assert!(matches!(result, Err(TlsError::Name(_))));
}

#[test]
fn issuing_again_changes_nothing_until_an_address_is_added() {
    let dir = tempdir().unwrap();
    let issue = |addresses: &[String]| {
        let paths = Authority::open(dir.path()).unwrap().issue(Role::Etcd, addresses).unwrap();
        assert_eq!(fs::metadata(&paths.key).unwrap().permissions().mode() & 0o777, 0o600);
        fs::read(paths.cert).unwrap()
    };
    let first = issue(&["127.0.0.1".into()]);
    assert_eq!(issue(&["127.0.0.1".into()]), first);
    assert_ne!(issue(&["127.0.0.1".into(), "etcd.example".into()]), first);
}
