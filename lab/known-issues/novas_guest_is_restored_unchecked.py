"""A guest whose definition has Nova's metadata is saved, and a tool writes to its disk. libvirt
restores the guest, which overwrites that write. The control lacks the metadata, and is refused.

Cause: Nova's hot-plugs give no tickets, so `Domain::printed_in`
(crates/tandem/src/libvirt/domain.rs) leaves its guests' disks out. See
journal/bugs/restored-guest-at-printed-address-overwrites.md.

Remedy: note the printed addresses that were given a ticket, and check those.
"""
# needs: cores=1 gib=1

from pathlib import Path

from cluster import Cluster
from common import finish
from libvirt_guests import counting, ok, resumes_over_a_write, works
from libvirt_hosts import DISK, Libvirtd, domain

NOVA = "<nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'/>"


def overwrites(metadata):
    with Cluster(hosts=2, flash_size="64M") as c, Libvirtd(c, "h1") as h1:
        c.run("disk", "create", DISK, "--size", "32M")
        printed = c.run("disk", "attach", DISK, "--host", "h1")

        def edit(xml):
            xml = counting(xml).replace(f"{DISK}.vhost", Path(printed["vhost_user"]).name)
            return xml.replace("</name>", f"</name><metadata>{metadata}</metadata>")

        ok(h1, f"create {domain(c, edit=edit)}")
        assert works(h1)
        ok(h1, "save example /run/saved")
        return resumes_over_a_write(c, h1, printed["nbd"], "restore /run/saved")


assert not overwrites(""), "the control failed"
finish(overwrites(NOVA), "a guest of Nova's was restored, and overwrote a later write")
