//! `iscsi://[USER%PASSWORD@]HOST[:PORT]/IQN/LUN`, and what `disk add` appends to it.

use std::fmt;
use std::net::SocketAddr;

use tandem_protocol::VolumeId;

use super::address::MAX_LUN;
use super::kind::Kind;
use crate::types::{BadUri, has_port};

const DEFAULT_PORT: u16 = 3260;
const MAX_PORTALS: usize = 16;
/// Where libiscsi's own tools look, so that a password need not be on a command line.
const PASSWORD_VARIABLE: &str = "LIBISCSI_CHAP_PASSWORD";

pub(crate) type Lun = crate::lun::Lun<Target>;

/// Where a LUN is on an iSCSI target. Neither `Display` nor `Debug` shows its password.
#[derive(Clone, Debug)]
pub(crate) struct Target {
    // CHAP is off unless the URI names a user, since only the operator has the secret. It gains a
    // login to a target that demands it, and encrypts nothing; no gain or cost was measured. Use it
    // when the target asks for it. No journal entry covers the default;
    // journal/bugs/new-san-password-strands-disks.md tells how a password is changed.
    pub(super) chap: Option<Chap>,
    /// The one in the URI's authority, and then one for each `portal=HOST[:PORT]`.
    pub(super) portals: Vec<String>,
    pub(super) target: String,
    pub(super) number: u16,
    /// It is not in the URI. It follows from the LUN's identity, until a fence has asked the target.
    pub(super) kind: Kind,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Chap {
    pub user: String,
    password: String,
}

impl Chap {
    fn parse(text: &str) -> Result<Self, BadUri> {
        let (user, password) = match text.split_once('%') {
            Some((user, password)) => (user, password.to_owned()),
            None => (text, std::env::var(PASSWORD_VARIABLE).unwrap_or_default()),
        };
        if user.is_empty() || password.is_empty() {
            return Err(BadUri("needs both a user and a password"));
        }
        Ok(Self { user: user.to_owned(), password })
    }

    pub(super) fn password(&self) -> &str {
        &self.password
    }
}

impl fmt::Debug for Chap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Chap").field("user", &self.user).finish_non_exhaustive()
    }
}

impl Lun {
    /// Parses what follows `iscsi://`. A password may hold any character.
    pub(crate) fn parse(text: &str, identity: Option<VolumeId>) -> Result<Self, BadUri> {
        let (chap, text) = match text.rsplit_once('@') {
            Some((chap, rest)) => (Some(Chap::parse(chap)?), rest),
            None => (None, text),
        };
        let (path, options) = text.split_once('?').unwrap_or((text, ""));
        let [host, target, number] = path.split('/').collect::<Vec<_>>()[..] else {
            return Err(BadUri("needs a host, a target and a LUN"));
        };
        if host.is_empty() || target.is_empty() {
            return Err(BadUri("needs a host and a target"));
        }
        let address = Target {
            chap,
            kind: Kind::of_identity(identity.as_ref()),
            portals: Vec::new(),
            target: target.to_owned(),
            number: number
                .parse()
                .ok()
                .filter(|it| *it <= MAX_LUN)
                .ok_or(BadUri("needs a LUN from 0 to 16383"))?,
        };
        let mut lun = Self::at(address, identity);
        lun.add_portal(host)?;
        for option in options.split_terminator('&') {
            match option.split_once('=') {
                Some(("abort", "no")) => lun.abort = false,
                Some(("portal", portal)) => lun.add_portal(portal)?,
                _ => lun.set_option(option)?,
            }
        }
        Ok(lun)
    }

    pub(super) fn add_portal(&mut self, text: &str) -> Result<(), BadUri> {
        let portal = with_port(text);
        let (host, _) = portal.rsplit_once(':').unwrap_or_default();
        let is_name = host.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_.".contains(&c));
        if host.is_empty() || !(is_name || portal.parse::<SocketAddr>().is_ok()) {
            return Err(BadUri("has a portal that is not HOST or HOST:PORT"));
        }
        if !self.portals.contains(&portal) {
            self.address.portals.push(portal);
        }
        (self.portals.len() <= MAX_PORTALS).then_some(()).ok_or(BadUri("has over 16 portals"))
    }

    pub(super) fn to_uri(&self) -> String {
        let chap = self.chap.as_ref().map(|chap| format!("{}%{}@", chap.user, chap.password));
        let abort = (!self.abort).then(|| "abort=no".to_owned());
        let portals = self.portals[1..].iter().map(|portal| format!("portal={portal}"));
        let (portal, Target { target, number, .. }) = (&self.portals[0], &self.address);
        let place = format!("iscsi://{}{portal}/{target}/{number}", chap.unwrap_or_default());
        place + &self.options(abort, portals)
    }
}

pub(super) fn with_port(host: &str) -> String {
    if has_port(host) { host.to_owned() } else { format!("{host}:{DEFAULT_PORT}") }
}

/// Only what identifies the LUN.
impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "iscsi://{}/{}/{}", self.portals[0], self.target, self.number)
    }
}

#[cfg(test)]
mod tests {
    use crate::VolumeUri;

    #[test]
    fn a_password_is_stored_but_never_shown() {
        let stored = "iscsi://vm%s3cret/@%?@[::1]:3261/iqn.2026-01.example:t/3?abort=no&mark=9";
        let uri: VolumeUri = stored.parse().unwrap();
        assert_eq!(uri.to_stored(), stored);
        assert_eq!(uri.to_string(), "iscsi://[::1]:3261/iqn.2026-01.example:t/3");
        assert!(!format!("{uri:?}").contains("s3cret"));
    }

    #[test]
    fn the_port_is_optional() {
        let uri: VolumeUri = "iscsi://san/iqn.x/0".parse().unwrap();
        assert_eq!(uri.to_stored(), "iscsi://san:3260/iqn.x/0");
    }

    #[test]
    fn further_portals_are_replaced_and_never_change_the_volumes_name() {
        let uri: VolumeUri = "iscsi://a/iqn.x/16383?portal=b&mark=9".parse().unwrap();
        let portals = ["c:1", "a", "[::1]", "c:1"].map(String::from);
        let changed = uri.with_portals(&portals).unwrap();
        assert_eq!(
            changed.to_stored(),
            "iscsi://a:3260/iqn.x/16383?portal=c:1&portal=[::1]:3260&mark=9"
        );
        assert_eq!(changed.to_string(), uri.to_string());
        for bad in ["", "b&mark=1", "u@b", "b:port", "iscsi://b"] {
            assert!(uri.with_portals(&[bad.into()]).is_err(), "{bad}");
        }
    }

    #[test]
    fn malformed_uris_are_refused() {
        for rest in
            ["", "san/iqn.x", "san/iqn.x/16384", "/iqn.x/0", "u%@san/iqn.x/0", "s/i/0?abort"]
        {
            assert!(format!("iscsi://{rest}").parse::<VolumeUri>().is_err(), "{rest}");
        }
    }
}
