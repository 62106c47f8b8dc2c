//! Writing the XML that gives a disk another source.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use roxmltree::{Document, Node};
use tandem_array::VolumeUri;

use super::definition::{Definition, Source, child};
use super::record::Record;
use crate::libvirt::domain::Domain;

/// The children of a `<disk>` that say where its data is.
const OF_SOURCE: [&str; 4] = ["source", "auth", "backingStore", "mirror"];
/// Those that say where the guest finds it.
const OF_PLACE: [&str; 4] = ["target", "address", "boot", "alias"];
/// The attributes of a `<disk>` that do not depend on its source.
const KEPT_ATTRIBUTES: [&str; 2] = ["device", "model"];
const SHARED_MEMORY: &str =
    "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>";
/// The most that a vhost-user disk can have. QEMU's default is one for each vCPU.
const MOST_QUEUES: u32 = 64;

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('\'', "&apos;")
}

fn escape_path(path: &Path) -> String {
    escape(&path.to_string_lossy())
}

fn children(node: Node<'_, '_>, is_wanted: impl Fn(&str) -> bool) -> String {
    let wanted = node.children().filter(|it| it.is_element() && is_wanted(it.tag_name().name()));
    wanted.map(|it| &node.document().input_text()[it.range()]).collect()
}

fn attributes(node: Node<'_, '_>, names: &[&str]) -> String {
    let written = |name: &&str| Some(format!(" {name}='{}'", escape(node.attribute(*name)?)));
    names.iter().filter_map(written).collect()
}

/// The `<source>` of a Tandem disk over NBD.
pub fn nbd_source(name: &str, socket: &Path) -> String {
    let (name, socket) = (escape(name), escape_path(socket));
    format!(
        "<source protocol='nbd' name='{name}'><host transport='unix' socket='{socket}'/>\
         <reconnect delay='3600'/></source>"
    )
}

/// The disk's `<source>` from before its adoption, cut to `size_bytes`.
pub fn volume_source(record: &Record, size_bytes: u64) -> Result<String> {
    let original = Document::parse(&record.original)?;
    let source = child(original.root_element(), "source").context("its record has no source")?;
    if let Some(device) = source.attribute("dev") {
        // The guest may have moved to a machine on which that name is another LUN's.
        let found = VolumeUri::of_device(device.as_ref())?.to_string();
        ensure!(
            found == record.volume,
            "{device} is {found} on this machine, and not {}: release the guest where it was adopted",
            record.volume
        );
    }
    let slice = format!("<slices><slice type='storage' offset='0' size='{size_bytes}'/></slices>");
    Ok(format!(
        "<source{}>{}{}{slice}</source>",
        attributes(source, &["dev", "protocol", "name"]),
        children(source, |it| it != "slices"),
        children(original.root_element(), |it| it == "auth"),
    ))
}

/// The `type` of a disk with a `<source>` that this file has written.
fn type_of(source: &str) -> &'static str {
    if source.starts_with("<source dev=") { "block" } else { "network" }
}

/// What `virsh blockcopy` takes as its destination.
pub fn destination(source: &str) -> String {
    format!("<disk type='{}'><driver type='raw'/>{source}</disk>", type_of(source))
}

/// What `virsh snapshot-create` takes to put one disk on its overlay.
pub fn snapshot(live: &Definition, record: &Record) -> String {
    let file = escape_path(&record.overlay);
    let disks = live.disks.iter().map(|disk| match escape(&disk.target) {
        name if disk.target == record.target => format!(
            "<disk name='{name}' snapshot='external' type='file'>\
             <driver type='qcow2'/><source file='{file}'/></disk>"
        ),
        name => format!("<disk name='{name}' snapshot='no'/>"),
    });
    format!("<domainsnapshot><disks>{}</disks></domainsnapshot>", String::from_iter(disks))
}

/// `saved` with the disk at a raw `source`, or on its overlay above that.
pub fn with_source(
    saved: &Definition,
    record: &Record,
    source: &str,
    has_overlay: bool,
) -> Result<String> {
    let disk = saved.disk(&record.target)?;
    let (now, original) =
        (Document::parse(&saved.xml[disk.place.clone()])?, Document::parse(&record.original)?);
    // A vhost-user disk has lost the settings that only QEMU's own disks can have.
    let settings = if matches!(disk.source, Source::VhostUser(_)) { &original } else { &now };
    let (now, settings) = (now.root_element(), settings.root_element());
    let driver = child(settings, "driver").context("the disk has no <driver>")?;
    let tuning = Vec::from_iter(driver.attributes().map(|it| it.name()).filter(|it| *it != "type"));
    let overlay = format!(
        "<source file='{}'/><backingStore type='{}'><format type='raw'/>{source}\
         <backingStore/></backingStore>",
        escape_path(&record.overlay),
        type_of(source)
    );
    let (kind, format, source) =
        if has_overlay { ("file", "qcow2", &*overlay) } else { (type_of(source), "raw", source) };
    let element = format!(
        "<disk type='{kind}'{}><driver type='{format}'{}>{}</driver>{source}{}{}</disk>",
        attributes(now, &KEPT_ATTRIBUTES),
        attributes(driver, &tuning),
        children(driver, |_| true),
        children(settings, |it| it != "driver"
            && !OF_SOURCE.contains(&it)
            && !OF_PLACE.contains(&it)),
        children(now, |it| OF_PLACE.contains(&it)),
    );
    with_disk(saved, &record.target, &element)
}

/// `saved` with another element for one disk.
pub fn with_disk(saved: &Definition, target: &str, element: &str) -> Result<String> {
    let mut xml = saved.xml.clone();
    xml.replace_range(saved.disk(target)?.place.clone(), element);
    Ok(xml)
}

/// `saved` with the memory that vhost-user needs, unless it has settings of its own for that.
pub fn with_shared_memory(saved: &Definition) -> Result<String> {
    let (whole, mut xml) = (Document::parse(&saved.xml)?, saved.xml.clone());
    if child(whole.root_element(), "memoryBacking").is_none() {
        let devices = child(whole.root_element(), "devices").context("the guest has no devices")?;
        xml.insert_str(devices.range().start, SHARED_MEMORY);
    }
    Ok(xml)
}

/// The disk's element on vhost-user, and the serial number that Tandem must then give it. The error says
/// what the guest would lose by that.
pub fn vhost_user_disk(
    saved: &Definition,
    target: &str,
    socket: &Path,
) -> Result<(String, Option<String>)> {
    let whole = Document::parse(&saved.xml)?;
    let disk = Document::parse(&saved.xml[saved.disk(target)?.place.clone()])?;
    let (root, disk) = (whole.root_element(), disk.root_element());
    let bus = child(disk, "target").and_then(|it| it.attribute("bus"));
    ensure!(bus == Some("virtio"), "it is not a virtio-blk disk");
    let known = [&OF_SOURCE[..], &OF_PLACE, &["driver", "serial"]].concat();
    let mut names = disk.children().filter(Node::is_element).map(|it| it.tag_name().name());
    if let Some(other) = names.find(|it| !known.contains(it)) {
        bail!("a vhost-user disk cannot have its <{other}>");
    }
    let (domain, has_backing) =
        (Domain::parse(&saved.xml)?, child(root, "memoryBacking").is_some());
    let is_special = |it: Node<'_, '_>| {
        it.attribute("memAccess") == Some("private")
            || it.has_tag_name("launchSecurity")
            || it.has_tag_name("memory") && it.has_attribute("model")
    };
    ensure!(
        (!has_backing || domain.shares_memory && domain.is_in_ram)
            && !root.descendants().any(is_special),
        "vhost-user needs shared memory, and the guest's has settings of its own"
    );
    let queues = child(disk, "driver").and_then(|it| it.attribute("queues"));
    let queues = queues.or_else(|| child(root, "vcpu")?.text()).and_then(|it| it.parse().ok());
    let element = format!(
        "<disk type='vhostuser' snapshot='no'{}><driver name='qemu' type='raw' queues='{}'/>\
         <source type='unix' path='{}'><reconnect enabled='yes' timeout='1'/></source>{}</disk>",
        attributes(disk, &KEPT_ATTRIBUTES),
        queues.unwrap_or(1).min(MOST_QUEUES),
        escape_path(socket),
        children(disk, |it| OF_PLACE.contains(&it)),
    );
    Ok((element, child(disk, "serial").and_then(|it| it.text()).map(str::to_owned)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const GUEST: &str = "<domain><vcpu>96</vcpu><devices><disk type='network' device='disk'>
        <driver name='qemu' type='raw' cache='none'/><auth username='vms'/>
        <source protocol='rbd' name='p/it&apos;s'/><target dev='vda' bus='virtio'/>
        <serial>one</serial><boot order='1'/></disk></devices></domain>";

    fn on_vhost_user(xml: &str) -> Result<(String, Option<String>)> {
        let saved = Definition::parse(with_shared_memory(&Definition::parse(xml.into())?)?)?;
        let (element, serial) = vhost_user_disk(&saved, "vda", Path::new("/run/<&'>.vhost"))?;
        Ok((with_disk(&saved, "vda", &element)?, serial))
    }

    #[test]
    fn a_disk_comes_back_from_vhost_user_with_its_old_settings_and_its_new_place() {
        let (xml, serial) = on_vhost_user(GUEST).unwrap();
        assert!(Domain::parse(&xml).unwrap().shares_memory && xml.contains("queues='64'"));
        assert_eq!(serial.as_deref(), Some("one"));
        let adopted = Definition::parse(xml.replace("order='1'", "order='2'")).unwrap();
        assert_eq!(adopted.disks[0].source, Source::VhostUser("/run/<&'>.vhost".into()));

        let record = Record {
            target: "vda".into(),
            name: "g-vda".into(),
            volume: "rbd://p/it's".into(),
            chap_user: None,
            size_bytes: 512,
            overlay: "/it's".into(),
            original: GUEST[Definition::parse(GUEST.into()).unwrap().disks[0].place.clone()].into(),
            has_begun_copy: false,
        };
        let (source, volume) =
            (volume_source(&record, 512).unwrap(), Source::Volume(record.volume.clone()));
        let overlay = Source::Overlay { file: record.overlay.clone(), base: volume.clone().into() };
        for (has_overlay, expected) in [(false, volume), (true, overlay)] {
            let xml = with_source(&adopted, &record, &source, has_overlay).unwrap();
            for kept in ["cache='none'", "<serial>one<", "username='vms'", "order='2'"] {
                assert!(xml.contains(kept), "{kept} is not in {xml}");
            }
            assert_eq!(Definition::parse(xml).unwrap().disks[0].source, expected);
        }
    }

    #[test]
    fn a_disk_stays_on_nbd_if_the_guest_would_lose_a_setting() {
        for (plain, other) in [
            ("'virtio'", "'scsi'"),
            ("</disk>", "<iotune/></disk>"),
            ("</vcpu>", "</vcpu><memoryBacking><locked/></memoryBacking>"),
            ("</devices>", "<memory model='nvdimm'/></devices>"),
        ] {
            assert!(on_vhost_user(&GUEST.replace(plain, other)).is_err(), "{other}");
        }
    }
}
