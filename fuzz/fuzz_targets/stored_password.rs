//! Any password survives its encryption in a URI, and no other text decrypts.
#![no_main]

use std::sync::LazyLock;

use tandem_log::DiskId;
use tandem_protocol::{PasswordCipher, Volume};
use tandem_runtime::PasswordKey;

static KEY: LazyLock<PasswordKey> = LazyLock::new(|| PasswordKey::open(None).unwrap());

libfuzzer_sys::fuzz_target!(|input: (u64, &str, &str)| {
    let (disk, password, rest) = (DiskId(input.0), input.1, input.2);
    assert_eq!(KEY.decrypt(disk, password), None);

    let volume = Volume { uri: format!("iscsi://{rest}"), identity: None, journal_bytes: 0 };
    let stored = volume.with_encrypted_password(&KEY.encrypt(disk, password));
    assert_eq!(stored.place(), volume.place());
    match stored.encrypted_password() {
        Some(ciphertext) => assert_eq!(KEY.decrypt(disk, ciphertext).as_deref(), Some(password)),
        // No URI with an empty password is accepted.
        None => assert!(stored == volume || password.is_empty()),
    }
    assert_eq!(stored.with_password(password), volume.with_password(password));
});
