//! Replacing the authority under a running cluster, and the keys with which that is checked.
//!
//! | step | `ca.crt` | signs | also in the folder |
//! | --- | --- | --- | --- |
//! | begin | old and new | old | `next-ca.key` |
//! | switch | old and new | new | `old-ca.key`, `old-ca.crt` |
//! | finish | new | new | the same, to prove that nothing trusts them |
//!
//! A process that is one step behind another can talk to it. Each step takes effect by one rename,
//! and does nothing if it is repeated.

use std::fs;

use super::signer::Signer;
use super::{Authority, BARRED_FROM_ETCD, CA_CERT, CA_KEY, write_pair};
use crate::files::{PUBLIC, SECRET, read_certificates, replace_file};
use crate::{Certificate, Credentials, Role, Serial, TlsError};

const NEXT_KEY: &str = "next-ca.key";
const OLD_KEY: &str = "old-ca.key";
const OLD_CERT: &str = "old-ca.crt";

/// How far a rotation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// None is under way.
    None,
    /// The new authority is trusted, and signs nothing yet.
    Begun,
    /// The new authority signs, and the old one is still trusted.
    Switched,
}

/// A kind of key with which to knock at a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// The admin's, which every port admits.
    Admin,
    /// One from the authority that is about to sign.
    NextAuthority,
    /// One from the authority that the last rotation replaced.
    OldAuthority,
    /// A host's, with the revocation list's last serial number. A list that has that has all the others.
    Revoked,
    /// The monitor's.
    Monitor,
}

impl Authority {
    /// How far a rotation has come.
    pub fn rotation(&self) -> Rotation {
        match &self.trusted[..] {
            [_] => Rotation::None,
            [.., newest] if *newest == self.signer.certificate => Rotation::Switched,
            _ => Rotation::Begun,
        }
    }

    /// Makes a new authority, and adds it to those that are trusted.
    pub fn begin_rotation(&mut self) -> Result<(), TlsError> {
        if self.rotation() != Rotation::None {
            return Ok(());
        }
        let next = Signer::generate()?;
        replace_file(&self.dir.join(NEXT_KEY), next.key_pem().as_bytes(), SECRET)?;
        self.trust(vec![self.signer.certificate.clone(), next.certificate])
    }

    /// Lets the new authority sign. Every certificate must then be [issued](Self::issue) again.
    pub fn switch_authority(&mut self) -> Result<(), TlsError> {
        let Some(next) = self.next_signer()? else { return Ok(()) };
        let [key, next_key, old_key, old_cert] =
            [CA_KEY, NEXT_KEY, OLD_KEY, OLD_CERT].map(|name| self.dir.join(name));
        write_pair((&old_key, self.signer.key_pem()), (&old_cert, &self.signer.certificate))?;
        replace_file(&key, next.key_pem().as_bytes(), SECRET)?;
        self.signer = next;
        // It is only a copy of ca.key by now, and the next rotation replaces it.
        let _ = fs::remove_file(next_key);
        self.add_to_list([])
    }

    /// Stops trusting the old authority.
    pub fn finish_rotation(&mut self) -> Result<(), TlsError> {
        match self.rotation() {
            Rotation::Switched => self.trust(vec![self.signer.certificate.clone()]),
            _ => Ok(()),
        }
    }

    /// A key of this kind, unless there is no such thing now.
    pub fn trial_key(&self, trial: Trial) -> Result<Option<Credentials>, TlsError> {
        self.trial_key_for(trial, &[])
    }

    /// The same, with a certificate that names these machines, as a host's names its own.
    pub fn trial_key_for(
        &self,
        trial: Trial,
        machines: &[String],
    ) -> Result<Option<Credentials>, TlsError> {
        let mint = |signer: &Signer, role| self.mint(signer, role, &Serial::of(role, 0), machines);
        match trial {
            Trial::Admin => Some(mint(&self.signer, Role::Admin)),
            Trial::Monitor => Some(mint(&self.signer, Role::Monitor)),
            Trial::NextAuthority => self.next_signer()?.map(|next| mint(&next, Role::Admin)),
            Trial::OldAuthority => self.old_signer()?.map(|old| mint(&old, Role::Admin)),
            Trial::Revoked => {
                let host = Role::Host("revoked".parse().expect("it is a valid name"));
                let of_hosts = &self.revoked.serials()[BARRED_FROM_ETCD.len()..];
                of_hosts.last().map(|serial| self.mint(&self.signer, host, serial, machines))
            }
        }
        .transpose()
    }

    fn next_signer(&self) -> Result<Option<Signer>, TlsError> {
        match self.rotation() {
            Rotation::Begun => Signer::read(&self.dir.join(NEXT_KEY), &self.trusted),
            _ => Ok(None),
        }
    }

    /// The authority that was replaced, once it is no longer trusted.
    fn old_signer(&self) -> Result<Option<Signer>, TlsError> {
        let (key, certificate) = (self.dir.join(OLD_KEY), self.dir.join(OLD_CERT));
        if self.rotation() != Rotation::None || !key.exists() {
            return Ok(None);
        }
        Signer::read(&key, &read_certificates(&certificate)?)
    }

    fn trust(&mut self, authorities: Vec<Certificate>) -> Result<(), TlsError> {
        let pem: String = authorities.iter().map(Certificate::to_pem).collect();
        replace_file(&self.dir.join(CA_CERT), pem.as_bytes(), PUBLIC)?;
        self.trusted = authorities;
        Ok(())
    }
}
