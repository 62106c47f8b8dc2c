//! What an adopted guest's saved definition remembers of each disk, for `release` and for a repeated command.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// The element of a guest's metadata that has its records, as JSON.
pub const ELEMENT: (&str, &str) = ("urn:tandem:libvirt:adopted:1", "adopted");
const PASSWORD_VARIABLE: &str = "LIBISCSI_CHAP_PASSWORD";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The disk's name in the guest's definition, such as `vda`.
    pub target: String,
    /// Its name in Tandem.
    pub name: String,
    /// Its volume's URI, without a CHAP user or password.
    pub volume: String,
    pub chap_user: Option<String>,
    pub size_bytes: u64,
    /// Where its overlay is, whenever it has one.
    pub overlay: PathBuf,
    /// Its `<disk>` element from before the adoption.
    pub original: String,
    /// Whether Tandem may have been sent a part of the overlay.
    pub has_begun_copy: bool,
}

impl Record {
    /// The URI with which to log in. Its parser takes the password from the environment.
    pub fn login(&self) -> Result<String> {
        let Some(user) = &self.chap_user else { return Ok(self.volume.clone()) };
        ensure!(
            std::env::var_os(PASSWORD_VARIABLE).is_some(),
            "the LUN needs the CHAP password of {user}: put it in {PASSWORD_VARIABLE}"
        );
        Ok(self.volume.replacen("://", &format!("://{user}@"), 1))
    }
}
