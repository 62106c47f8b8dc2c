//! What a world is made of: its hosts, its disks and the speed of everything.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use tandem_log::{DiskId, Geometry, HostId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{DiskSpec, FORMATS, Tuning, Volume};

use crate::Processors;
use crate::dice::{ms, us};

/// A host, by its place in the layout. The first is called `h1`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(pub usize);

impl Node {
    /// The name that the protocol knows it by.
    pub fn id(self) -> HostId {
        format!("{self:?}").parse().expect("a letter and digits make a host name")
    }

    /// The node with this name.
    pub fn of(host: HostId) -> Self {
        let number: usize = host.as_str()[1..].parse().expect("hosts know only simulated names");
        Self(number - 1)
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "h{}", self.0 + 1)
    }
}

/// One host's hardware and settings.
#[derive(Clone, Debug)]
pub struct HostLayout {
    /// Its fault domain.
    pub domain: u16,
    /// That of each of its drives.
    pub geometry: Geometry,
    /// How many drives it has. All but the first join it once it runs.
    pub drives: usize,
    /// Whether its flash starts with all segments marked. Otherwise it is as 0.3.0 formatted it.
    pub has_marked_flash: bool,
    /// The size of its drives' physical sectors. If that is more than the geometry's sector, a torn
    /// write can destroy its neighbours.
    pub physical_bytes: u64,
    /// Its settings.
    pub tuning: Tuning,
    /// The nanoseconds that its clock counts in a true microsecond.
    pub clock_rate: u64,
    /// How many threads its data path has.
    pub shards: usize,
}

/// One disk.
#[derive(Clone, Debug)]
pub struct DiskLayout {
    /// What the operator chose.
    pub spec: DiskSpec,
    /// Whether its volume starts with data in every sector, rather than zeros.
    pub prefilled: bool,
    /// Whether its volume is an RBD image, and so is fenced by a blocklist.
    pub is_on_ceph: bool,
}

impl DiskLayout {
    /// The smallest journal that has room for all that a disk has in flight.
    pub const JOURNAL_BYTES: u64 = 1 << 20;
    /// A journal whose ring is too small for any frame, and so is always full.
    pub const FULL_JOURNAL_BYTES: u64 = JournalSuperblock::BYTES + SECTOR_BYTES;

    /// A write-back disk with two copies and a small journal. `number` starts at 1.
    pub fn new(number: u64, size_bytes: u64) -> Self {
        let name = format!("d{number}");
        let spec = DiskSpec::new(
            DiskId(number),
            name.clone(),
            size_bytes,
            Volume { uri: name, identity: None, journal_bytes: Self::JOURNAL_BYTES },
        );
        Self { spec, prefilled: false, is_on_ceph: false }
    }

    /// Makes its volume an iSCSI LUN, whose entry lists the hosts that have logged in.
    pub fn put_on_a_lun(&mut self) {
        self.spec.volume.uri = format!("iscsi://{}", self.spec.name);
    }
}

/// How fast things are when nothing is wrong.
#[derive(Clone, Debug)]
pub struct Speeds {
    /// A message, one way.
    pub network: Duration,
    /// What one host can send.
    pub link_bytes_per_second: u64,
    /// A flash read or write.
    pub flash: Duration,
    /// How many operations the flash takes at once. The rest wait in the driver, in order.
    pub flash_depth: usize,
    /// A request to the array, there and back.
    pub array: Duration,
    /// The array's budget for writes, and again for reads.
    pub array_ops_per_second: u64,
    /// It charges one operation for each of these that is started.
    pub array_operation_bytes: u64,
    /// Whether reads of journals and superblocks count against that budget.
    pub charges_journal_reads: bool,
    /// A request to the registry, there and back.
    pub registry: Duration,
    /// Without these, hosts' code takes no time.
    pub processors: Option<Processors>,
}

impl Default for Speeds {
    fn default() -> Self {
        Self {
            network: us(15),
            link_bytes_per_second: 25_000_000_000 / 8,
            flash: us(20),
            flash_depth: usize::MAX,
            array: ms(4),
            array_ops_per_second: 150_000,
            array_operation_bytes: 64 << 10,
            charges_journal_reads: true,
            registry: ms(2),
            processors: None,
        }
    }
}

/// Small mishaps that go on all the time. Each happens once in so many chances, or never if zero.
#[derive(Clone, Debug, Default)]
pub struct Weather {
    /// A message is lost.
    pub lost_message: u32,
    /// A message arrives twice.
    pub repeated_message: u32,
    /// A message is up to seconds late.
    pub late_message: u32,
    /// A message passes those sent before it.
    pub reordered_message: u32,
    /// A message that cannot be delivered brings its sender no hint.
    pub missing_hint: u32,
    /// A flash operation is up to a second late.
    pub late_flash: u32,
    /// An array request, or its reply, is up to seconds late.
    pub late_array: u32,
    /// An array request breaks its connection.
    pub broken_array: u32,
    /// A registry request, reply or watch event is up to seconds late.
    pub late_registry: u32,
    /// A registry request gets no answer, whether or not it takes effect.
    pub unknown_outcome: u32,
    /// A host takes its next event before it does its other work.
    pub deferred_work: u32,
    /// A host is busy when an event comes, and then takes all that have come before it acts.
    pub late_turn: u32,
    /// A host's other work stops for a moment, so that events come between any two steps of it.
    pub interrupted_work: u32,
}

/// Everything that a world starts from.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The hosts.
    pub hosts: Vec<HostLayout>,
    /// The disks, none of them attached yet.
    pub disks: Vec<DiskLayout>,
    /// How fast things are.
    pub speeds: Speeds,
    /// The cluster's format. Under an older one, the hosts run this release and write as that did.
    pub format: u16,
}

impl Layout {
    /// Like hosts, each in a fault domain of its own, and one disk of 1 MiB.
    pub fn plain(hosts: u16) -> Self {
        let host = |domain| HostLayout {
            domain,
            geometry: Geometry::new(512, 128 << 10, 128),
            tuning: Tuning::default(),
            drives: 1,
            has_marked_flash: true,
            physical_bytes: 512,
            clock_rate: 1000,
            shards: 1,
        };
        Self {
            hosts: (0..hosts).map(host).collect(),
            disks: vec![DiskLayout::new(1, 1 << 20)],
            speeds: Speeds::default(),
            format: FORMATS.newest,
        }
    }

    /// Every host.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.hosts.len()).map(Node)
    }

    /// The host with this name, if there is one.
    pub fn find(&self, host: HostId) -> Option<Node> {
        let number: usize = host.as_str().strip_prefix('h')?.parse().ok()?;
        let node = Node(number.checked_sub(1)?);
        // `h01` is not `h1`.
        (node.0 < self.hosts.len() && !host.as_str().starts_with("h0")).then_some(node)
    }

    /// How many fault domains these hosts are in.
    pub fn domains(&self, nodes: impl IntoIterator<Item = Node>) -> usize {
        nodes.into_iter().map(|node| self.hosts[node.0].domain).collect::<BTreeSet<_>>().len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_of_simulated_hosts_are_found() {
        let find = |name: &str| Layout::plain(4).find(name.parse().expect("a host name"));
        assert_eq!([find("h1"), find("h4")], [Some(Node(0)), Some(Node(3))]);
        assert_eq!(["h", "h0", "h01", "h5", "hx", "x1"].map(find), [None; 6]);
    }
}
