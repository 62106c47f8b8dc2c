//! Where a disk is served.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use crate::Error;

const NBD_PORT: u16 = 10809;

/// A disk's address, parsed from a URI.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Address {
    /// `nbd+unix:///EXPORT?socket=PATH`
    NbdUnix { socket: PathBuf, export: String },
    /// `nbd://HOST[:PORT]/EXPORT`
    NbdTcp { host_and_port: String, export: String },
    /// `vhost-user:PATH`, or a bare absolute path.
    VhostUser { socket: PathBuf },
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        parse(text).ok_or_else(|| Error::Address(text.to_owned()))
    }
}

fn parse(text: &str) -> Option<Address> {
    if let Some(rest) = text.strip_prefix("nbd+unix://") {
        let (export, query) = rest.split_once('?')?;
        let socket = query.split('&').find_map(|pair| pair.strip_prefix("socket="))?;
        let export = unescape(export.strip_prefix('/').unwrap_or(export))?;
        return Some(Address::NbdUnix { socket: unescape(socket)?.into(), export });
    }
    if let Some(rest) = text.strip_prefix("nbd://") {
        let (host, export) = rest.split_once('/').unwrap_or((rest, ""));
        let has_port = host.contains(':') && !host.ends_with(']');
        let host_and_port = if has_port { host.to_owned() } else { format!("{host}:{NBD_PORT}") };
        return Some(Address::NbdTcp { host_and_port, export: unescape(export)? });
    }
    let socket = text.strip_prefix("vhost-user:").or(text.starts_with('/').then_some(text))?;
    Some(Address::VhostUser { socket: socket.into() })
}

fn unescape(text: &str) -> Option<String> {
    let mut parts = text.split('%');
    let mut bytes = parts.next()?.as_bytes().to_vec();
    for part in parts {
        let (hex, rest) = part.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(hex, 16).ok()?);
        bytes.extend_from_slice(rest.as_bytes());
    }
    String::from_utf8(bytes).ok()
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NbdUnix { socket, export } => {
                write!(f, "nbd+unix:///{export}?socket={}", socket.display())
            }
            Self::NbdTcp { host_and_port, export } => write!(f, "nbd://{host_and_port}/{export}"),
            Self::VhostUser { socket } => write!(f, "vhost-user:{}", socket.display()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_is_understood() {
        for (text, meaning) in [
            ("nbd+unix:///db?socket=/run/a%20b", "nbd+unix:///db?socket=/run/a b"),
            ("nbd+unix://?socket=/s", "nbd+unix:///?socket=/s"),
            ("nbd://localhost", "nbd://localhost:10809/"),
            ("nbd://[::1]/db", "nbd://[::1]:10809/db"),
            ("nbd://127.0.0.1:99/db", "nbd://127.0.0.1:99/db"),
            ("/run/db.vhost", "vhost-user:/run/db.vhost"),
        ] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), meaning);
        }
    }

    #[test]
    fn nonsense_is_an_error() {
        for text in ["", "db", "nbd+unix:///db", "nbd+unix:///db?socket=%z", "http://x/"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
