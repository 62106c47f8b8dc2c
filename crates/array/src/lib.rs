//! Clients for the array.
//!
//! A host does its I/O through an [`ArrayClient`], under the contract of
//! [`ArrayOp`](tandem_protocol::ArrayOp). The operator's commands use an [`ArrayAdmin`].
//! Both reach the back end that a [`VolumeUri`] names, through the traits in `backend.rs`.
//! Modules import only downwards, and `tests/layers.rs` lists their layers.

mod admin;
mod backend;
pub mod carrier;
mod client;
mod contents;
mod drivers;
mod dynamic;
mod iscsi;
mod journal_area;
mod kernel;
mod labels;
pub mod liveness;
mod login;
mod lun;
mod machine;
mod rbd;
mod recheck;
mod scsi;
mod test_array;
mod types;
mod uri;
pub mod wire;

pub use admin::ArrayAdmin;
pub use client::ArrayClient;
pub use contents::CutOff;
#[doc(hidden)]
pub use iscsi::count_target_ports;
pub use journal_area::ForeignData;
pub use labels::Label;
pub use machine::initiator_name;
pub use rbd::{fence as rbd_fence, run_ceph_trial, try_ceph_with};
pub use types::{
    AdminError, Adopted, BadUri, ClientOptions, FenceTrial, OutdatedLogins, is_volume_name,
};
pub use uri::VolumeUri;
pub use wire::{ArrayStats, BudgetStats, VolumeFault, VolumeInfo};
