//! Disks under load on real arrays, while paths and controllers fail.

mod load;
mod paths;

use tandem_cluster::harness::{Builder, Cluster};

fn cluster() -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"))
}
