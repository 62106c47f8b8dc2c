//! The list of revoked keys, as it comes from etcd, where any host can write it.
#![no_main]

use std::sync::LazyLock;

use tandem_tls::{Authority, Credentials, RevocationList, Role};

/// A monitor's credentials, and a list that their authority has signed.
static TRUTH: LazyLock<(Credentials, RevocationList)> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    let mut authority = Authority::open(dir.path()).unwrap();
    authority.issue(Role::Monitor, &[]).unwrap();
    authority.revoke("h1".parse().unwrap(), &RevocationList::default()).unwrap();
    (Credentials::load(dir.path(), Role::Monitor).unwrap(), authority.revocations().clone())
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (credentials, truth) = &*TRUTH;
    let der = tandem_fuzz::distort(pem::parse(truth.pem()).unwrap().contents(), input);
    let distorted = pem::encode(&pem::Pem::new("X509 CRL", der));
    for text in [distorted.as_bytes(), &tandem_fuzz::distort(&truth.pem(), input)] {
        let Ok(list) = RevocationList::parse(text) else { continue };
        // What is believed goes into etcd's own file, so not even its wrapping may have changed.
        let believed = credentials.believed(&list);
        assert!(believed == *truth || believed == RevocationList::default());
        assert!(!input.is_empty() || believed == *truth);
        credentials.learn(list);
        assert_eq!(credentials.revocations(), *truth);
    }
});
