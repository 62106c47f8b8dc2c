//! Who can talk to whom.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{CertificateError, ClientConnection, Connection, ServerConnection};
use tandem_tls::{Authority, Credentials, RevocationList, Role, TlsError};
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
    converse(&mut ends)?;
    Ok(server.admit(&ends[1]).ok().and_then(|caller| caller.role()))
}

fn converse(ends: &mut [Connection; 2]) -> Result<(), rustls::Error> {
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
    Ok(())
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

fn revoke(dir: &Path, name: &str) -> RevocationList {
    let mut authority = Authority::open(dir).unwrap();
    authority.revoke(name.parse().unwrap(), &RevocationList::default()).unwrap();
    authority.revocations().clone()
}

#[test]
fn revoking_a_host_covers_every_key_that_it_has_had_and_not_its_next() {
    let dir = tempdir().unwrap();
    let server = credentials(dir.path(), Role::Array);
    let first = credentials(dir.path(), host("h1"));
    fs::remove_file(first.paths().key).unwrap();
    let second = credentials(dir.path(), host("h1"));
    server.learn(revoke(dir.path(), "h1"));
    let next = credentials(dir.path(), host("h1"));
    for (client, seen) in [(first, None), (second, None), (next, Some(host("h1")))] {
        assert_eq!(handshake(&client, Role::Array, &server), Ok(seen));
    }
}

#[test]
fn a_folder_from_a_backup_revokes_the_key_that_a_host_has_been_given_since() {
    let (dir, backup) = (tempdir().unwrap(), tempdir().unwrap());
    credentials(dir.path(), host("h1"));
    for file in ["ca.crt", "ca.key", "host-h1.crt", "host-h1.key"] {
        fs::copy(dir.path().join(file), backup.path().join(file)).unwrap();
    }
    let published = revoke(dir.path(), "h1");
    let h1 = credentials(dir.path(), host("h1"));

    let mut restored = Authority::open(backup.path()).unwrap();
    restored.revoke("h1".parse().unwrap(), &published).unwrap();
    h1.learn(restored.revocations().clone());
    assert!(h1.is_revoked());
}

#[test]
fn an_authority_that_has_lost_its_certificate_keeps_its_key() {
    let dir = tempdir().unwrap();
    let (certificate, key) =
        (credentials(dir.path(), Role::Admin).paths().ca, dir.path().join("ca.key"));
    let before = fs::read(&key).unwrap();
    fs::remove_file(&certificate).unwrap();
    let outcome = Authority::open(dir.path());
    assert!(matches!(outcome, Err(TlsError::File { path, .. }) if path == certificate));
    assert_eq!(fs::read(&key).unwrap(), before);
}

#[test]
fn a_key_that_is_restored_alone_is_kept() {
    let (dir, restored) = (tempdir().unwrap(), tempdir().unwrap());
    let server = credentials(dir.path(), Role::Array);
    let [from, to] = [&dir, &restored].map(|it| it.path().join("ca.key"));
    fs::copy(&from, &to).unwrap();
    assert!(Authority::open(restored.path()).is_err());
    assert_eq!(fs::read(to).unwrap(), fs::read(from).unwrap());

    fs::copy(server.paths().ca, restored.path().join("ca.crt")).unwrap();
    let client = credentials(restored.path(), Role::Admin);
    assert_eq!(handshake(&client, Role::Array, &server), Ok(Some(Role::Admin)));
}

#[test]
fn an_authority_whose_founding_was_interrupted_is_completed() {
    for has_certificate in [false, true] {
        let (dir, half) = (tempdir().unwrap(), tempdir().unwrap());
        let ca = credentials(dir.path(), Role::Admin).paths().ca;
        fs::copy(dir.path().join("ca.key"), half.path().join("ca.key.new")).unwrap();
        if has_certificate {
            fs::copy(ca, half.path().join("ca.crt")).unwrap();
        }
        credentials(half.path(), Role::Admin);
        assert!(!half.path().join("ca.key.new").exists());
    }
}

#[test]
fn a_list_from_another_authority_is_not_believed() {
    let (ours, theirs) = (tempdir().unwrap(), tempdir().unwrap());
    let h1 = credentials(ours.path(), host("h1"));
    h1.learn(revoke(theirs.path(), "h1"));
    assert!(!h1.is_revoked());
    h1.learn(revoke(ours.path(), "h1"));
    assert!(h1.is_revoked());
}

#[test]
fn an_older_list_undoes_no_revocation_and_is_replaced() {
    let dir = tempdir().unwrap();
    let h1 = credentials(dir.path(), host("h1"));
    let (older, newer) = (revoke(dir.path(), "h2"), revoke(dir.path(), "h1"));
    h1.reload().unwrap();
    h1.learn(older.clone());
    fs::write(RevocationList::path(dir.path()), older.pem()).unwrap();
    h1.reload().unwrap();
    assert!(h1.is_revoked());
    assert_eq!(fs::read(RevocationList::path(dir.path())).unwrap(), newer.pem());
}

#[test]
fn a_signed_list_is_not_believed_in_a_wrapping_that_etcd_cannot_read() {
    let dir = tempdir().unwrap();
    let server = credentials(dir.path(), Role::Array);
    let copy = copy_of(dir.path());
    let list = revoke(copy.path(), "h1");
    let der = pem::parse(list.pem()).unwrap().into_contents();
    let (digits, body) = der[2..].split_at(usize::from(der[1] & 0x7f));
    let with_tail = [&der[..], b"x"].concat();
    let with_padded_length = [&[der[0], der[1] + 1, 0], digits, body].concat();
    for forged in [with_tail, with_padded_length] {
        let forged = pem::encode(&pem::Pem::new("X509 CRL", forged));
        server.learn(RevocationList::parse(forged.as_bytes()).unwrap_or_default());
    }
    server.learn(list.clone());
    server.reload().unwrap();
    assert!(fs::read(RevocationList::path(dir.path())).unwrap() == list.pem());
}

#[test]
fn a_bundles_list_that_is_cut_short_is_not_said_to_be_accepted() {
    let dir = tempdir().unwrap();
    credentials(dir.path(), host("h1"));
    let list = revoke(copy_of(dir.path()).path(), "h1");
    fs::write(list.bundled_path(dir.path()), &list.pem()[..100]).unwrap();
    assert!(RevocationList::accept_bundled(dir.path()).is_err());
    fs::write(list.bundled_path(dir.path()), list.pem()).unwrap();
    RevocationList::accept_bundled(dir.path()).unwrap();
    assert!(fs::read(RevocationList::path(dir.path())).unwrap() == list.pem());
}

/// Another copy of an authority's folder, from before any revocation.
fn copy_of(dir: &Path) -> tempfile::TempDir {
    let copy = tempdir().unwrap();
    for file in fs::read_dir(dir).unwrap().flatten().filter(|it| it.path().is_file()) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    copy
}

#[test]
fn lists_from_two_copies_of_the_folder_are_both_kept_through_a_restart() {
    let dir = tempdir().unwrap();
    let thieves = ["h1", "h2"].map(|name| credentials(dir.path(), host(name)));
    let server = credentials(dir.path(), Role::Array);
    let copies = [copy_of(dir.path()), copy_of(dir.path())];
    server.learn(revoke(copies[0].path(), "h1"));
    fs::write(RevocationList::path(dir.path()), revoke(copies[1].path(), "h2").pem()).unwrap();
    server.reload().unwrap();
    for server in [server, Credentials::load(dir.path(), Role::Array).unwrap()] {
        assert!(thieves.iter().all(|it| handshake(it, Role::Array, &server) == Ok(None)));
    }
}

#[test]
fn a_trial_key_is_refused_only_where_every_revoked_key_is() {
    let dir = tempdir().unwrap();
    let server = credentials(dir.path(), Role::Array);
    credentials(dir.path(), host("h2"));
    let copy = copy_of(dir.path());
    let published = revoke(dir.path(), "h1");
    server.learn(published.clone());
    revoke(copy.path(), "h2");
    let mut authority = Authority::open(copy.path()).unwrap();
    authority.revoke("h2".parse().unwrap(), &published).unwrap();
    let trial = authority.trial_key(tandem_tls::Trial::Revoked).unwrap().unwrap();
    assert_ne!(handshake(&trial, Role::Array, &server), Ok(None));
    server.learn(authority.revocations().clone());
    assert_eq!(handshake(&trial, Role::Array, &server), Ok(None));
}

#[test]
fn a_copy_that_has_learnt_of_a_revocation_still_revokes_the_next_key_and_only_once() {
    let dir = tempdir().unwrap();
    credentials(dir.path(), host("h1"));
    let copy = copy_of(dir.path());
    let published = revoke(dir.path(), "h1");
    let h1 = credentials(dir.path(), host("h1"));
    Authority::open(copy.path()).unwrap().revoke("h2".parse().unwrap(), &published).unwrap();
    let list = revoke(copy.path(), "h1");
    assert_eq!(revoke(copy.path(), "h1"), list);
    h1.learn(list);
    assert!(h1.is_revoked());
}

#[test]
fn locks_on_all_that_any_user_can_open_hold_nothing_up() {
    let dir = tempdir().unwrap();
    let h1 = credentials(dir.path(), host("h1"));
    let copy = copy_of(dir.path());
    h1.learn(revoke(copy.path(), "h1"));
    let folders = [dir.path().to_owned(), dir.path().join("revoked")];
    let files = folders.iter().flat_map(|it| fs::read_dir(it).unwrap().flatten());
    let is_public = |it: &fs::Metadata| it.is_file() && it.permissions().mode() & 0o077 != 0;
    let public = files.filter(|it| is_public(&it.metadata().unwrap())).map(|it| it.path());
    let open: Vec<_> =
        public.chain(folders.clone()).map(|it| fs::File::open(it).unwrap()).collect();
    open.iter().for_each(|file| file.lock().unwrap());

    let ((done, finished), path) = (std::sync::mpsc::channel(), dir.path().to_owned());
    std::thread::spawn(move || {
        h1.reload().unwrap();
        assert!(Credentials::load(&path, host("h1")).unwrap().is_revoked());
        done.send(revoke(&path, "h2")).unwrap();
    });
    finished.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
}

#[test]
fn files_that_do_not_belong_together_leave_the_credentials_as_they_were() {
    let dir = tempdir().unwrap();
    let (server, client) =
        (credentials(dir.path(), Role::Array), credentials(dir.path(), Role::Admin));
    fs::copy(server.paths().key, client.paths().key).unwrap();
    assert!(client.reload().is_err());
    assert_eq!(handshake(&client, Role::Array, &server), Ok(Some(Role::Admin)));
}

/// What comes of showing this chain to a member of the cluster: as its caller, and as its server.
fn show_chain(
    member: &Credentials,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> [Result<(), rustls::Error>; 2] {
    let (mut client, mut server) =
        ((*member.client_config()).clone(), (*member.server_config()).clone());
    let key = CertifiedKey::from_der(chain, key, client.crypto_provider()).unwrap();
    let shown = Arc::new(SingleCertAndKey::from(key));
    (client.client_auth_cert_resolver, server.cert_resolver) = (shown.clone(), shown);
    let name = member.role().server_name().unwrap();
    let client = ClientConnection::new(client.into(), name).unwrap();
    let server = ServerConnection::new(server.into()).unwrap();
    [
        converse(&mut [client.into(), member.accept().unwrap().into()]),
        converse(&mut [member.connect(member.role()).unwrap().into(), server.into()]),
    ]
}

#[test]
fn a_strangers_chain_is_not_searched_for_a_path_to_the_authority() {
    let dir = tempdir().unwrap();
    let (member, key) = (credentials(dir.path(), host("h1")), rcgen::KeyPair::generate().unwrap());
    let params = |level: usize| {
        let mut params = rcgen::CertificateParams::default();
        params.distinguished_name.push(rcgen::DnType::CommonName, level.to_string());
        if level > 0 {
            params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        }
        params
    };
    // Six levels of ten issuers each make a million paths. A search ends in another error.
    let chain = (0..7).flat_map(|level| {
        let signed = params(level).signed_by(&key, &rcgen::Issuer::new(params(level + 1), &key));
        vec![signed.unwrap().der().clone(); if level == 0 { 1 } else { 10 }]
    });
    let shown = show_chain(&member, chain.collect(), key.serialize_der().try_into().unwrap());
    assert_eq!(shown, [(); 2].map(|()| Err(CertificateError::UnknownIssuer.into())));
}

#[test]
fn the_authoritys_certificate_may_follow_a_members_own() {
    let dir = tempdir().unwrap();
    let member = credentials(dir.path(), host("h1"));
    let paths = member.paths();
    let chain = [paths.cert, paths.ca].map(|it| CertificateDer::from_pem_file(it).unwrap());
    let key = PrivateKeyDer::from_pem_file(paths.key).unwrap();
    assert_eq!(show_chain(&member, chain.into(), key), [Ok(()), Ok(())]);
}
