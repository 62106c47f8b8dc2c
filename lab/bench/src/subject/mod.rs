//! The things that can be measured, and how each is started.

pub mod array;
pub mod ceph;
pub mod cluster;
pub mod floor;
pub mod peers;
pub mod usage;

use std::str::FromStr;

use clap::Parser;

use crate::args::Build;

#[derive(Clone, Debug)]
pub enum Subject {
    /// A local cluster. `variant` has what differs from the rest of the command line.
    Tandem { name: String, variant: Build },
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

#[derive(Parser)]
#[command(name = "NAME=", no_binary_name = true)]
struct Variant {
    path: Option<std::path::PathBuf>,
    #[command(flatten)]
    build: Build,
}

impl Subject {
    pub fn tandem() -> Self {
        Self::Tandem { name: "tandem".into(), variant: Build::default() }
    }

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
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if let Some((name, words)) = text.split_once('=') {
            let parsed = Variant::try_parse_from(words.split_whitespace());
            let Variant { path, build } = parsed.map_err(|error| error.to_string())?;
            let variant = Build { binary: path.or(build.binary), ..build };
            return Ok(Self::Tandem { name: name.into(), variant });
        }
        [Self::tandem(), Self::Floor, Self::Qemu, Self::Nbdkit, Self::Ceph]
            .into_iter()
            .find(|subject| subject.name() == text)
            .ok_or("write a subject that --help lists, or 'NAME=[PATH] [FLAGS]'".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_variant_has_a_binary_or_flags_or_both() {
        let variant = |text: &str| match text.parse() {
            Ok(Subject::Tandem { variant, .. }) => Some(variant),
            _ => None,
        };
        let both = variant("old=/bin/old --cores 1 --set a=b --env C=d").unwrap();
        assert_eq!((both.binary, both.cores), (Some("/bin/old".into()), Some(1)));
        assert_eq!(both.tuning, ["a=b"]);
        assert_eq!(both.environment, [("C".into(), "d".into())]);
        assert!(variant("busy=--busy").is_some_and(|it| it.busy && it.binary.is_none()));
        assert!(variant("wrong=--rate 5").is_none());
    }
}
