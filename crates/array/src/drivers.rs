//! The one place that tells the kinds of array apart. Every match here names each kind.

use std::ops::Deref;

use tandem_protocol::{Scheme, Volume, VolumeId};

use crate::backend::{Backend, Connect, Host, OnHost};
use crate::iscsi::{Lun, OwnSessions};
use crate::rbd::{Ceph, RbdImage};
use crate::test_array::{Links, TestVolume};
use crate::{BadUri, ClientOptions};

/// One volume, on its kind of array.
pub(crate) enum Driver {
    TestArray(TestVolume),
    Iscsi(Lun),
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
            Scheme::Rbd => RbdImage::parse(rest, identity).map(Self::Rbd),
        }
    }

    /// The same, for a disk's volume.
    pub fn of(volume: &Volume, options: &ClientOptions) -> Result<Self, BadUri> {
        Self::open(&volume.uri, volume.identity.clone(), options)
    }

    /// Whether the journal takes none of the volume's own space.
    pub fn keeps_journal_apart(&self) -> bool {
        let scheme = match self {
            Self::TestArray(_) => Scheme::TestArray,
            Self::Iscsi(_) => Scheme::Iscsi,
            Self::Rbd(_) => Scheme::Rbd,
        };
        scheme.traits().keeps_journal_apart
    }

    pub fn on<'a>(self, resources: &'a mut HostResources) -> Box<dyn Connect + 'a> {
        let HostResources { host, test_arrays, iscsi, ceph } = resources;
        match self {
            Self::TestArray(volume) => Box::new(OnHost { volume, shared: test_arrays, host }),
            Self::Iscsi(volume) => Box::new(OnHost { volume, shared: iscsi, host }),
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
            Self::Rbd(volume) => volume,
        }
    }
}

/// All that a host's sessions share.
pub(crate) struct HostResources {
    pub host: Host,
    iscsi: OwnSessions,
    test_arrays: Links,
    ceph: Ceph,
}

impl HostResources {
    pub fn new(host: Host, options: &ClientOptions) -> Self {
        let iscsi = OwnSessions::new(options.host);
        Self { host, iscsi, test_arrays: Links::default(), ceph: Ceph::default() }
    }
}
