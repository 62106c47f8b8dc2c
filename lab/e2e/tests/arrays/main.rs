//! Disks under load on real arrays, while paths fail and disks move.

mod ceph;
mod closed_connections;
mod fibre_channel;
mod load;
mod old_journals;
mod paths;
mod sessions;

use tandem_cluster::harness::{Builder, Cluster};

fn cluster() -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"))
}
