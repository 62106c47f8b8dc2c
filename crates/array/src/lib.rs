//! Clients for the array.
//!
//! A host does its I/O through an [`ArrayClient`], under the contract of
//! [`ArrayOp`](tandem_protocol::ArrayOp). The operator's commands use an [`ArrayAdmin`].
//! Both reach the back end that a [`VolumeUri`] names, through the traits in `backend.rs`.

mod admin;
mod backend;
mod client;
mod contents;
mod dynamic;
mod iscsi;
mod journal_area;
mod labels;
pub mod liveness;
mod login;
mod rbd;
mod recheck;
mod test_array;
mod uri;
pub mod wire;

use std::net::IpAddr;

pub use admin::{AdminError, Adopted, ArrayAdmin, FenceTrial};
pub use client::ArrayClient;
pub use contents::CutOff;
pub use iscsi::initiator_name;
pub use journal_area::ForeignData;
pub use labels::Label;
pub use rbd::{fence as rbd_fence, run_ceph_trial, try_ceph_with};
pub use uri::{BadUri, VolumeUri, is_volume_name};
pub use wire::{ArrayStats, BudgetStats, VolumeFault, VolumeInfo};

/// Takes the disk and the token of each login that its host should replace, although no request may have failed.
pub type OutdatedLogins =
    tokio::sync::mpsc::UnboundedSender<(tandem_log::DiskId, tandem_protocol::Token)>;

/// How to reach arrays.
#[derive(Clone, Debug, Default)]
pub struct ClientOptions {
    /// A host's or an admin's certificate for the test array, or `None` to go without TLS.
    pub credentials: Option<tandem_tls::Credentials>,
    /// The address that connections to the test array come from.
    pub source: Option<IpAddr>,
    /// The host that this client serves. It fixes the ISIDs of its iSCSI sessions, which are otherwise random.
    pub host: Option<tandem_log::HostId>,
    /// Without this, nothing watches over an idle login.
    pub outdated: Option<OutdatedLogins>,
}
