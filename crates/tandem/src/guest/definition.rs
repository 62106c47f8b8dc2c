//! Reading where a guest's disks are from one of its definitions.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result};
use roxmltree::{Document, Node};
use tandem_array::VolumeUri;

use super::plan::{self, Plan};
use super::record::{self, Record};
use crate::libvirt::note::DEFINITIONS;

/// The element of a running guest's metadata which says that `tandem guest` has paused it.
pub const PAUSED: (&str, &str) = ("urn:tandem:libvirt:paused:1", "paused");

pub struct Definition {
    pub xml: String,
    pub name: String,
    pub uuid: String,
    /// Whether this describes a QEMU that exists, paused or not.
    pub is_live: bool,
    pub is_paused_for_switch: bool,
    pub disks: Vec<Disk>,
    pub records: Vec<Record>,
    pub plans: Vec<Plan>,
}

#[derive(Clone)]
pub struct Disk {
    pub target: String,
    /// Where its element is in the definition.
    pub place: Range<usize>,
    pub source: Source,
    pub is_read_only: bool,
    pub chap_user: Option<String>,
    pub ceph_conf: Option<String>,
    pub job: Option<Job>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    /// A LUN or an RBD image. This is its URI, without a login or options.
    Volume(String),
    Nbd(PathBuf),
    VhostUser(PathBuf),
    Overlay {
        file: PathBuf,
        base: Box<Source>,
    },
    /// Anything else, with the reason why it cannot be adopted.
    Unsupported(&'static str),
}

/// A copy or a commit.
#[derive(Clone)]
pub struct Job {
    pub is_ready: bool,
    /// Whether QEMU would wait for the destination's server to come back.
    pub reconnects: bool,
}

impl Definition {
    /// A guest's saved definition, from libvirt's file. A hook cannot ask for it, since libvirt holds the guest's lock.
    pub fn saved_as(guest: &str) -> Result<Option<Self>> {
        match std::fs::read_to_string(format!("{DEFINITIONS}/{guest}.xml")) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
            read => {
                Self::parse(read.context("cannot read the guest's saved definition")?).map(Some)
            }
        }
    }

    pub fn parse(xml: String) -> Result<Self> {
        let document = Document::parse(&xml).context("cannot read the guest's XML")?;
        let root = document.root_element();
        let within = |section| child(root, section).into_iter().flat_map(|it| it.children());
        let metadata = |name: (&str, &str)| within("metadata").find(|it| it.has_tag_name(name));
        let list = |element| metadata(element).and_then(|it| it.text()).unwrap_or("[]");
        Ok(Self {
            name: child(root, "name").and_then(|it| it.text()).unwrap_or_default().into(),
            uuid: child(root, "uuid").and_then(|it| it.text()).unwrap_or_default().into(),
            is_live: root.attribute("id").is_some_and(|id| id != "-1"),
            is_paused_for_switch: metadata(PAUSED).is_some(),
            disks: within("devices").filter(|it| it.has_tag_name("disk")).map(disk).collect(),
            records: serde_json::from_str(list(record::ELEMENT))
                .context("cannot read <tandem:adopted> in the guest's metadata")?,
            plans: serde_json::from_str(list(plan::ELEMENT))
                .context("cannot read <tandem:next-boot> in the guest's metadata")?,
            xml: xml.clone(),
        })
    }

    pub fn disk(&self, target: &str) -> Result<&Disk> {
        let name = &self.name;
        self.disks.iter().find(|it| it.target == target).with_context(|| match self.is_live {
            true => format!("{name} has no disk {target}: `virsh domblklist` lists them"),
            false => {
                format!("the saved definition of {name} has no disk {target}: see `virsh edit`")
            }
        })
    }
}

pub fn child<'a, 'xml>(node: Node<'a, 'xml>, name: &str) -> Option<Node<'a, 'xml>> {
    node.children().find(|it| it.has_tag_name(name))
}

fn disk(node: Node<'_, '_>) -> Disk {
    let source = child(node, "source").unwrap_or(node);
    let setting = |element, name| {
        child(source, element).or(child(node, element))?.attribute(name).map(str::to_owned)
    };
    let job = child(node, "mirror").map(|mirror| Job {
        is_ready: mirror.attribute("ready") == Some("yes"),
        reconnects: mirror.descendants().any(|it| it.has_tag_name("reconnect")),
    });
    Disk {
        target: setting("target", "dev").unwrap_or_default(),
        place: node.range(),
        source: if node.attribute("device").is_some_and(|it| it != "disk") {
            Source::Unsupported("it is not a plain disk, and Tandem passes no SCSI commands on")
        } else if child(node, "shareable").or(child(node, "transient")).is_some() {
            Source::Unsupported("it is <shareable/> or <transient/>")
        } else if node.descendants().any(|it| it.has_tag_name("encryption")) {
            Source::Unsupported("QEMU encrypts it")
        } else if node.attribute("type") == Some("block")
            && !matches!(setting("driver", "cache").as_deref(), Some("none" | "directsync"))
        {
            // After a release, that cache would still show what the LUN had before the adoption.
            Source::Unsupported("it goes through this machine's page cache, and needs cache='none'")
        } else {
            layer(node)
        },
        is_read_only: child(node, "readonly").is_some(),
        chap_user: setting("auth", "username")
            .filter(|_| source.attribute("protocol") == Some("iscsi")),
        ceph_conf: setting("config", "file"),
        job,
    }
}

/// Reads a `<disk>` or a `<backingStore>`.
fn layer(node: Node<'_, '_>) -> Source {
    known_layer(node).unwrap_or(Source::Unsupported(
        "it is not a raw iSCSI LUN or RBD image (type='network'), or a whole raw SCSI LUN (type='block')",
    ))
}

fn known_layer(node: Node<'_, '_>) -> Option<Source> {
    let source = child(node, "source")?;
    let format = child(node, "driver").or(child(node, "format"))?.attribute("type");
    let mut slices = source.descendants().filter(|it| it.has_tag_name("slice"));
    if slices.any(|it| it.attribute("offset") != Some("0")) || child(source, "snapshot").is_some() {
        return Some(Source::Unsupported("it is a snapshot, or starts within its volume"));
    }
    let (name, host) = (source.attribute("name"), child(source, "host"));
    Some(match (node.attribute("type")?, source.attribute("protocol"), format) {
        ("vhostuser", ..) => Source::VhostUser(source.attribute("path")?.into()),
        ("network", Some("nbd"), Some("raw")) => Source::Nbd(host?.attribute("socket")?.into()),
        ("network", Some("rbd"), Some("raw")) => Source::Volume(format!("rbd://{}", name?)),
        ("network", Some("iscsi"), Some("raw")) => {
            let (address, port) = (host?.attribute("name")?, host?.attribute("port")?);
            let address = if address.contains(':') { &format!("[{address}]") } else { address };
            let (target, lun) = name?.split_once('/').unwrap_or((name?, "0"));
            Source::Volume(format!("iscsi://{address}:{port}/{target}/{lun}"))
        }
        ("block", _, Some("raw")) => Source::Volume(
            VolumeUri::of_device(source.attribute("dev")?.as_ref()).ok()?.to_string(),
        ),
        ("file", _, Some("qcow2")) => Source::Overlay {
            file: source.attribute("file")?.into(),
            base: known_layer(child(node, "backingStore")?)?.into(),
        },
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const LUN: &str = "<disk type='network' device='disk'><driver name='qemu' type='raw'/>
        <source protocol='iscsi' name='iqn.x/1'><host name='fd00::1' port='3260'/></source>
        <target dev='vda' bus='virtio'/></disk>";

    fn source(disk: &str) -> Source {
        let definition = Definition::parse(format!("<domain><devices>{disk}</devices></domain>"));
        definition.unwrap().disk("vda").unwrap().source.clone()
    }

    #[test]
    fn only_a_whole_raw_volume_of_one_guest_can_be_adopted() {
        assert_eq!(source(LUN), Source::Volume("iscsi://[fd00::1]:3260/iqn.x/1".into()));
        for (plain, other) in [
            ("'raw'", "'qcow2'"),
            ("'network'", "'block'"),
            ("device='disk'", "device='lun'"),
            ("</disk>", "<shareable/></disk>"),
            ("</source>", "<encryption format='luks'/></source>"),
            ("</source>", "<snapshot name='old'/></source>"),
            ("</source>", "<slices><slice offset='512' size='512'/></slices></source>"),
        ] {
            let found = source(&LUN.replace(plain, other));
            assert!(matches!(found, Source::Unsupported(_)), "{other}: {found:?}");
        }
    }
}
