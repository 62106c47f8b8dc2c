//! The one place that tells the kinds of array apart. Every match here names each kind.

use std::ops::Deref;

use tandem_protocol::{Scheme, Volume, VolumeId};

use crate::backend::{Backend, Connect, Host, JournalApart, OnHost, Portals, Reserved};
use crate::iscsi::{Lun, OwnSessions};
use crate::kernel::{self, OwnPaths};
use crate::rbd::{Ceph, RbdImage};
use crate::test_array::{Links, TestVolume};
use crate::{BadUri, ClientOptions};

/// One volume, on its kind of array.
pub(crate) enum Driver {
    TestArray(TestVolume),
    Iscsi(Lun),
    Kernel(kernel::Lun),
    Rbd(RbdImage),
}

impl Driver {
    /// Parses `uri`. If there is an `identity`, nothing is done to a volume that has another.
    pub fn open(
        uri: &str,
        identity: Option<VolumeId>,
        options: &ClientOptions,
    ) -> Result<Self, BadUri> {
        if uri.contains('\0') {
            return Err(BadUri("has a NUL character"));
        }
        let (scheme, rest) = Scheme::split(uri).ok_or(BadUri("has an unknown scheme"))?;
        match scheme {
            Scheme::TestArray => TestVolume::parse(rest, identity, options).map(Self::TestArray),
            Scheme::Iscsi => Lun::parse(rest, identity).map(Self::Iscsi),
            Scheme::Scsi => kernel::Lun::from_wwid(rest, identity, options).map(Self::Kernel),
            Scheme::Rbd => RbdImage::parse(rest, identity).map(Self::Rbd),
        }
    }

    /// The same, for a disk's volume.
    pub fn of(volume: &Volume, options: &ClientOptions) -> Result<Self, BadUri> {
        Self::open(&volume.uri, volume.identity.clone(), options)
    }

    /// Whether the journal takes none of the volume's own space.
    pub fn keeps_journal_apart(&self) -> bool {
        self.journal_apart().is_some()
    }

    pub fn journal_apart(&self) -> Option<&dyn JournalApart> {
        match self {
            Self::Rbd(image) => Some(image),
            Self::TestArray(_) | Self::Iscsi(_) | Self::Kernel(_) => None,
        }
    }

    pub fn reserved(&self) -> Option<&dyn Reserved> {
        match self {
            Self::Iscsi(lun) => Some(lun),
            Self::Kernel(lun) => Some(lun),
            Self::TestArray(_) | Self::Rbd(_) => None,
        }
    }

    pub fn in_kernel(&self) -> Option<&kernel::Lun> {
        match self {
            Self::Kernel(lun) => Some(lun),
            Self::TestArray(_) | Self::Iscsi(_) | Self::Rbd(_) => None,
        }
    }

    pub fn paths(&self) -> Option<&dyn Portals> {
        match self {
            Self::Iscsi(lun) => Some(lun),
            Self::TestArray(_) | Self::Kernel(_) | Self::Rbd(_) => None,
        }
    }

    pub fn portals(&self) -> &[String] {
        self.paths().map_or(&[], Portals::portals)
    }

    pub fn on<'a>(self, resources: &'a mut HostResources) -> Box<dyn Connect + 'a> {
        let HostResources { host, test_arrays, iscsi, kernel, ceph } = resources;
        match self {
            Self::TestArray(volume) => Box::new(OnHost { volume, shared: test_arrays, host }),
            Self::Iscsi(volume) => Box::new(OnHost { volume, shared: iscsi, host }),
            Self::Kernel(volume) => Box::new(OnHost { volume, shared: kernel, host }),
            Self::Rbd(volume) => Box::new(OnHost { volume, shared: ceph, host }),
        }
    }
}

impl Deref for Driver {
    type Target = dyn Backend;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::TestArray(volume) => volume,
            Self::Iscsi(volume) => volume,
            Self::Kernel(volume) => volume,
            Self::Rbd(volume) => volume,
        }
    }
}

/// All that a host's sessions share.
pub(crate) struct HostResources {
    pub host: Host,
    iscsi: OwnSessions,
    kernel: OwnPaths,
    test_arrays: Links,
    ceph: Ceph,
}

impl HostResources {
    pub fn new(host: Host, options: &ClientOptions) -> Self {
        let (iscsi, kernel) = (OwnSessions::new(options.host), OwnPaths::new(options.host));
        Self { host, iscsi, kernel, test_arrays: Links::default(), ceph: Ceph::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_array_provides_what_its_traits_tell_hosts_to_expect() {
        for uri in [
            "tandem://san:1/a",
            "iscsi://san:1/iqn.2026-01.example:a/1",
            "scsi://naa.6001405abcd00010",
            "rbd://pool/a",
        ] {
            let driver = Driver::open(uri, None, &ClientOptions::default()).unwrap();
            let traits = Scheme::split(uri).unwrap().0.traits();
            assert_eq!(driver.reserved().is_some(), traits.is_reserved, "{uri}");
            assert!(traits.is_reserved || !traits.sessions_outlive_fence, "{uri}");
        }
    }
}
