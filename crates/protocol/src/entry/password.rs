//! The CHAP password in a volume's URI, which is the only secret in an entry.
//!
//! A ledger stores it encrypted, in the same place. A host that has lost its key reads the entry as it
//! is stored, so every part but the password is still whole.

use super::{Scheme, Volume};

/// Begins a password that is encrypted.
const ENCRYPTED: &str = "{encrypted}";
/// One byte and a tag of 16, in Base64.
const SHORTEST_CIPHERTEXT: usize = 23;

/// The parts of `iscsi://USER%PASSWORD@PLACE`.
struct Login<'a> {
    scheme_and_user: &'a str,
    password: &'a str,
    place: &'a str,
}

impl<'a> Login<'a> {
    fn of(uri: &'a str) -> Option<Self> {
        Scheme::split(uri).filter(|(scheme, _)| *scheme == Scheme::Iscsi)?;
        let (login, place) = uri.rsplit_once('@')?;
        let (scheme_and_user, password) = login.split_once('%')?;
        Some(Self { scheme_and_user, password, place })
    }
}

/// The ciphertext in a password that is encrypted. A password that merely begins like one is clear.
fn ciphertext_in(password: &str) -> Option<&str> {
    let is_base64 = |it: u8| it.is_ascii_alphanumeric() || b"-_".contains(&it);
    let rest = password.strip_prefix(ENCRYPTED)?;
    (rest.len() >= SHORTEST_CIPHERTEXT && rest.bytes().all(is_base64)).then_some(rest)
}

/// The password in a URI, unless it has none or that is encrypted.
pub(crate) fn clear_password(uri: &str) -> Option<&str> {
    Some(Login::of(uri)?.password).filter(|it| ciphertext_in(it).is_none())
}

impl Volume {
    /// Its password's ciphertext, if the entry is from a ledger whose host could not decrypt that.
    pub fn encrypted_password(&self) -> Option<&str> {
        ciphertext_in(Login::of(&self.uri)?.password)
    }

    /// The same volume with another password, if it has one at all.
    pub fn with_password(&self, password: &str) -> Self {
        let uri = Login::of(&self.uri).map_or(self.uri.clone(), |login| {
            format!("{}%{password}@{}", login.scheme_and_user, login.place)
        });
        Self { uri, ..self.clone() }
    }

    /// The same with a password that is encrypted. The ciphertext must be URL-safe Base64.
    pub fn with_encrypted_password(&self, ciphertext: &str) -> Self {
        self.with_password(&format!("{ENCRYPTED}{ciphertext}"))
    }

    /// Whether both are the same, as far as can be told. An encrypted password may be any.
    pub(crate) fn may_be(&self, other: &Self) -> bool {
        match self.encrypted_password().or(other.encrypted_password()) {
            Some(_) => self.with_password("") == other.with_password(""),
            None => self == other,
        }
    }

    /// Replaces a password that is encrypted, if `other` has a clear one for the same user.
    pub(crate) fn borrow_password(&mut self, other: &Self) {
        let [own_user, user] = [&*self, other].map(|it| Some(Login::of(&it.uri)?.scheme_and_user));
        if let Some(password) = clear_password(&other.uri)
            && self.encrypted_password().is_some()
            && own_user == user
        {
            *self = self.with_password(password);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const XYZ: &str = "xyz-xyz_xyz-xyz_xyz-xyz";

    fn volume(uri: &str) -> Volume {
        Volume { uri: uri.into(), identity: None, journal_bytes: 0 }
    }

    #[test]
    fn a_password_may_hold_any_character() {
        let clear = volume("iscsi://vm%a@b%c?\"/@san/iqn.x/1?mark=9");
        assert_eq!(clear_password(&clear.uri), Some("a@b%c?\"/"));
        let stored = clear.with_encrypted_password(XYZ);
        assert_eq!(stored.uri, format!("iscsi://vm%{{encrypted}}{XYZ}@san/iqn.x/1?mark=9"));
        assert_eq!((clear_password(&stored.uri), stored.encrypted_password()), (None, Some(XYZ)));
        assert_eq!(stored.with_password("a@b%c?\"/"), clear);
    }

    #[test]
    fn a_password_that_only_begins_like_an_encrypted_one_is_clear() {
        for rest in ["", "s3cret", &XYZ[1..], &format!("{XYZ}!")] {
            let password = format!("{ENCRYPTED}{rest}");
            let volume = volume(&format!("iscsi://vm%{password}@san/iqn.x/1"));
            assert_eq!(clear_password(&volume.uri), Some(&*password));
            assert_eq!(volume.encrypted_password(), None);
        }
    }

    #[test]
    fn other_uris_have_no_password() {
        for uri in ["", "iscsi://san/iqn.x/1", "rbd://pool/image?conf=/a%b@c"] {
            assert_eq!(clear_password(uri), None);
            assert_eq!(volume(uri).with_encrypted_password(XYZ).uri, uri);
        }
    }

    #[test]
    fn an_encrypted_password_matches_any_but_hides_no_other_difference() {
        let clear = volume("iscsi://vm%one@san/iqn.x/1");
        let stored = clear.with_encrypted_password(XYZ);
        assert!(stored.may_be(&clear) && clear.may_be(&stored));
        assert!(!clear.may_be(&clear.with_password("two")));
        for other in ["iscsi://db%one@san/iqn.x/1", "iscsi://vm%one@san/iqn.x/2"] {
            assert!(!stored.may_be(&volume(other)));
        }
    }

    #[test]
    fn only_the_same_users_password_is_borrowed() {
        let mut stored = volume("iscsi://vm%one@san/iqn.x/1").with_encrypted_password(XYZ);
        for other in ["db%one", &format!("vm%{ENCRYPTED}a{XYZ}"), "vm%two", "vm%three"] {
            stored.borrow_password(&volume(&format!("iscsi://{other}@old/iqn.x/1")));
        }
        assert_eq!(stored.uri, "iscsi://vm%two@san/iqn.x/1");
    }
}
