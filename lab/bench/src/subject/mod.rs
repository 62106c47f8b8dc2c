//! The things that can be measured, and how each is started.

pub mod array;
pub mod ceph;
pub mod cluster;
pub mod peers;
pub mod usage;

use std::path::PathBuf;
use std::str::FromStr;

#[derive(Clone, Debug)]
pub enum Subject {
    /// A local cluster, of this build unless `binary` names another.
    Tandem { name: String, binary: Option<PathBuf> },
    /// The least that any program with Tandem's hops could do.
    Floor,
    /// QEMU's synchronous mirror: a `quorum` of a local file and an NBD server.
    Qemu,
    /// One copy in a file: the ceiling for an NBD server that sleeps.
    Nbdkit,
    /// Ceph's RBD with two copies, behind `qemu-nbd`.
    Ceph,
    /// Whatever serves the URIs on the command line.
    Uris,
}

impl Subject {
    pub fn name(&self) -> &str {
        match self {
            Self::Tandem { name, .. } => name,
            Self::Floor => "floor",
            Self::Qemu => "qemu",
            Self::Nbdkit => "nbdkit",
            Self::Ceph => "ceph",
            Self::Uris => "uris",
        }
    }
}

impl FromStr for Subject {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some((name, binary)) = text.split_once('=') {
            return Ok(Self::Tandem { name: name.into(), binary: Some(binary.into()) });
        }
        [
            Self::Tandem { name: "tandem".into(), binary: None },
            Self::Floor,
            Self::Qemu,
            Self::Nbdkit,
            Self::Ceph,
        ]
        .into_iter()
        .find(|subject| subject.name() == text)
        .ok_or("write tandem, floor, qemu, nbdkit, ceph, or NAME=PATH for another build")
    }
}
