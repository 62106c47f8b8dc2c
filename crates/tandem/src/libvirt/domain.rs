//! Finding Tandem's disks in libvirt's description of a guest.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use roxmltree::{Document, Node};
use tandem_log::HostId;
use tandem_protocol::Ticket;

use super::forced::{self, Counts};
use super::identities::{self, Identities};
use super::{arguments, origin, sockets, ticket};

const QEMU_NAMESPACE: &str = "http://libvirt.org/schemas/domain/qemu/1.0";
/// A version follows this.
const NOVA_NAMESPACE: &str = "http://openstack.org/xmlns/libvirt/nova/";

pub struct Domain {
    pub name: String,
    /// Those that are served from Unix sockets, by Tandem or not.
    pub disks: Vec<GuestDisk>,
    /// Whether another process can map its memory, as vhost-user needs.
    pub shares_memory: bool,
    /// Whether that memory is a memfd or huge pages. Otherwise libvirt makes a file for it.
    pub is_in_ram: bool,
    /// What the hook gave it at its last boot, arrival or restore.
    pub ticket: Option<Ticket>,
    /// The number that libvirt has given to this run of the guest on this host.
    pub id: Option<u32>,
    /// How often each of its disks had been taken by force when it booted.
    pub forced: Counts,
    /// Where it has last been started or received.
    pub host: Option<HostId>,
    /// Which disks it had when it last booted or was restored. An earlier release did not say.
    pub identities: Option<Identities>,
    /// Whether Nova runs it. Cinder then decides who has its disks, which are at printed addresses.
    pub is_novas: bool,
}

pub struct GuestDisk {
    socket: PathBuf,
    pub form: Form,
    /// Whether QEMU holds its requests while the socket is gone.
    pub reconnects: bool,
}

/// How a disk is written in the XML.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    VhostUser,
    Nbd,
    /// Either, in arguments that libvirt passes to QEMU unread.
    QemuArguments,
}

impl Domain {
    pub fn parse(xml: &str) -> Result<Self, roxmltree::Error> {
        let document = Document::parse(xml)?;
        let elements = document.descendants().filter(|node| node.has_tag_name("disk"));
        let arguments =
            document.descendants().filter(|it| it.has_tag_name((QEMU_NAMESPACE, "arg")));
        let in_arguments = arguments.filter_map(|it| it.attribute("value")).flat_map(in_argument);
        let shares_memory = document.descendants().any(|node| {
            let mode = if node.has_tag_name("access") { "mode" } else { "memAccess" };
            node.attribute(mode) == Some("shared")
        });
        let backing = section(&document, "memoryBacking").into_iter().flat_map(|it| it.children());
        let is_in_ram = { backing }
            .any(|it| it.has_tag_name("hugepages") || it.attribute("type") == Some("memfd"));
        let text_of = |element| in_metadata(&document, element).and_then(|it| it.text());
        Ok(Self {
            name: section(&document, "name").and_then(|it| it.text()).unwrap_or_default().into(),
            id: document.root_element().attribute("id").and_then(|it| it.parse().ok()),
            forced: Counts::parse(text_of(forced::ELEMENT).unwrap_or_default()),
            host: text_of(origin::ELEMENT).and_then(|it| it.trim().parse().ok()),
            identities: in_metadata(&document, identities::ELEMENT)
                .map(|it| Identities::parse(it.text().unwrap_or_default())),
            is_novas: document.descendants().any(|it| {
                it.tag_name().namespace().is_some_and(|it| it.starts_with(NOVA_NAMESPACE))
            }),
            disks: elements.flat_map(in_element).chain(in_arguments).collect(),
            shares_memory,
            is_in_ram,
            ticket: text_of(ticket::ELEMENT).and_then(|it| it.trim().parse().ok()),
        })
    }

    /// The disks at fixed sockets in `socket_dir`, with their names. An attachment's own socket
    /// cannot follow a guest.
    pub fn disks_in(&self, socket_dir: &Path) -> impl Iterator<Item = (String, &GuestDisk)> {
        let name = |disk: &GuestDisk| sockets::disk_at(&disk.socket, socket_dir);
        self.disks.iter().filter_map(move |disk| Some((name(disk)?, disk)))
    }

    /// The file names of those attachments' own sockets that are the hook's to check.
    pub fn printed_in(&self, socket_dir: &Path) -> BTreeSet<String> {
        self.own_sockets_in(socket_dir).filter(|_| !self.is_novas).collect()
    }

    /// The file names of those that are Cinder's.
    pub fn volumes_in(&self, socket_dir: &Path) -> BTreeSet<String> {
        self.own_sockets_in(socket_dir).filter(|_| self.is_novas).collect()
    }

    fn own_sockets_in(&self, socket_dir: &Path) -> impl Iterator<Item = String> {
        self.disks.iter().filter_map(|disk| sockets::printed_at(&disk.socket, socket_dir))
    }
}

/// The same definition with this element in its metadata, in place of any earlier one. libvirt's
/// definitions all have a UUID. One without is from a caller that would not take it back, and gets none.
pub fn with_element(
    xml: &str,
    (namespace, name): (&str, &str),
    text: &str,
) -> Result<Option<String>, roxmltree::Error> {
    let document = Document::parse(xml)?;
    let Some(uuid) = section(&document, "uuid") else { return Ok(None) };
    let element = format!("<tandem:{name} xmlns:tandem='{namespace}'>{text}</tandem:{name}>");
    let wrapped = format!("<metadata>{element}</metadata>");
    let metadata = section(&document, "metadata");
    let earlier = in_metadata(&document, (namespace, name));
    let (place, text) = match (earlier, metadata.map(|it| (it, it.first_child()))) {
        (Some(earlier), _) => (earlier.range(), element),
        (None, Some((_, Some(first)))) => (first.range().start..first.range().start, element),
        (None, Some((empty, None))) => (empty.range(), wrapped),
        (None, None) => (uuid.range().end..uuid.range().end, wrapped),
    };
    Ok(Some([&xml[..place.start], &text, &xml[place.end..]].concat()))
}

fn section<'a, 'xml>(document: &'a Document<'xml>, name: &str) -> Option<Node<'a, 'xml>> {
    document.root_element().children().find(|node| node.has_tag_name(name))
}

fn in_metadata<'a, 'xml>(
    document: &'a Document<'xml>,
    element: (&str, &str),
) -> Option<Node<'a, 'xml>> {
    section(document, "metadata")?.children().find(|node| node.has_tag_name(element))
}

fn in_element(disk: Node<'_, '_>) -> Vec<GuestDisk> {
    let is_on = |it: Node<'_, '_>| {
        it.attribute("enabled") == Some("yes") || it.attribute("delay").is_some_and(|it| it != "0")
    };
    let reconnects = disk.descendants().filter(|it| it.has_tag_name("reconnect")).any(is_on);
    let sockets = disk.descendants().filter_map(|node| match node.tag_name().name() {
        "source" => Some((node.attribute("path")?, Form::VhostUser)),
        "host" => Some((node.attribute("socket")?, Form::Nbd)),
        _ => None,
    });
    sockets.map(|(socket, form)| GuestDisk { socket: socket.into(), form, reconnects }).collect()
}

fn in_argument(argument: &str) -> impl Iterator<Item = GuestDisk> {
    let (form, reconnects) = (Form::QemuArguments, arguments::reconnects(argument));
    arguments::paths(argument).into_iter().map(move |socket| GuestDisk { socket, form, reconnects })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disks(xml: &str) -> Vec<(String, Form, bool)> {
        let domain = Domain::parse(xml).unwrap();
        let ours = domain.disks_in(Path::new("/run/tandem"));
        ours.map(|(name, disk)| (name, disk.form, disk.reconnects)).collect()
    }

    #[test]
    fn each_example_names_its_disk_and_reconnects() {
        let vhost_user = include_str!("../../../../packaging/libvirt/domain.xml");
        assert_eq!(disks(vhost_user), [("example-root".into(), Form::VhostUser, true)]);
        assert!(Domain::parse(vhost_user).unwrap().shares_memory);
        let nbd = include_str!("../../../../packaging/libvirt/domain-nbd.xml");
        assert_eq!(disks(nbd), [("example-root".into(), Form::QemuArguments, true)]);
    }

    #[test]
    fn shared_memory_is_a_file_unless_it_is_said_to_be_a_memfd_or_huge_pages() {
        let (example, memfd) =
            (include_str!("../../../../packaging/libvirt/domain.xml"), "<source type='memfd'/>");
        let is_in_ram = |source| Domain::parse(&example.replace(memfd, source)).unwrap().is_in_ram;
        let sources = [memfd, "<hugepages/>", "<source type='file'/>", ""];
        assert_eq!(sources.map(is_in_ram), [true, true, false, false]);
    }

    #[test]
    fn a_socket_is_found_in_each_of_qemus_spellings() {
        for (argument, reconnects) in [
            (r#"{"server":{"path":"/run/tandem/db.nbd"}, "reconnect-delay": 60}"#, true),
            ("file=nbd+unix:///db?socket=/run/tandem/db.nbd,file.reconnect-delay=60", true),
            ("driver=nbd,server.path=/run/tandem/db.nbd,reconnect-delay=0", false),
            ("driver=nbd,server.path=/run/tandem/db.nbd", false),
            ("{'server':{'path':'/run/tandem/db.nbd'},'reconnect-delay':60}", true),
            (r#"{"server":{"path":"\/run\/tandem\/\u0064b.nbd"}}"#, false),
            ("file=nbd+unix:///db?socket=%2Frun%2Ftandem%2Fdb.nbd", false),
            ("file=nbd:unix:/run/tandem/db.nbd:exportname=db", false),
            ("driver=nbd,server.path=run/tandem/db.nbd", false),
            ("socket,id=d,path=/run/tandem/db.vhost,reconnect=1", true),
            ("socket,id=d,reconnect-ms=100,path=/run/tandem/db.vhost", true),
            ("socket,id=d,path=/run/tandem/db.vhost", false),
        ] {
            let value = argument.replace('\'', "&apos;");
            let xml =
                format!("<domain xmlns:q='{QEMU_NAMESPACE}'><q:arg value='{value}'/></domain>");
            assert_eq!(disks(&xml), [("db".into(), Form::QemuArguments, reconnects)], "{argument}");
        }
    }

    #[test]
    fn a_ticket_replaces_the_last_and_leaves_other_metadata_alone() {
        let theirs = "<o:owner>them</o:owner>";
        let with_theirs = format!("<metadata xmlns:o='urn:other'>\n  {theirs}</metadata>");
        for metadata in ["", "<metadata/>", "<metadata></metadata>", &with_theirs] {
            let mut xml = format!("<domain><uuid>1</uuid>{metadata}<devices/></domain>");
            for ticket in [Ticket(0xf1), Ticket(2)] {
                xml = with_element(&xml, ticket::ELEMENT, &ticket.to_string()).unwrap().unwrap();
                assert_eq!(Domain::parse(&xml).unwrap().ticket, Some(ticket), "{xml}");
            }
            assert_eq!((xml.matches("<metadata").count(), xml.matches("f1").count()), (1, 0));
            assert_eq!(xml.contains(theirs), metadata.contains(theirs));
        }
    }

    #[test]
    fn a_printed_address_is_checked_unless_nova_runs_the_guest() {
        let printed = |metadata: &str| {
            let disk = "<disk><source path='/run/tandem/db@1-ab.vhost'/></disk>";
            let xml = format!("<domain><metadata>{metadata}</metadata>{disk}</domain>");
            Vec::from_iter(Domain::parse(&xml).unwrap().printed_in(Path::new("/run/tandem")))
        };
        assert_eq!(printed(""), ["db@1-ab.vhost"]);
        assert!(printed(&format!("<nova:instance xmlns:nova='{NOVA_NAMESPACE}1.1'/>")).is_empty());
    }

    #[test]
    fn other_servers_sockets_are_not_ours() {
        for socket in ["/run/other/db.nbd", "/run/tandem/db.sock", "/run/tandem/x/db.vhost"] {
            assert_eq!(disks(&format!("<disk><source path='{socket}'/></disk>")), []);
        }
    }
}
