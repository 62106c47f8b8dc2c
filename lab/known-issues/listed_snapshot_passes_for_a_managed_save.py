"""A snapshot of a running guest's memory is restored although libvirt on that very host lists it,
if the run ended in `virsh managedsave`. The guest goes on from memory that its disk has left
behind, and overwrites what it had written since. Its real, managed save is ruined too.

It takes no fault: `snapshot-create-as --memspec`, `managedsave` (which libvirt-guests can do at a
host's shutdown), and `virsh restore` of the snapshot's file.

Promise: docs/install.md, Tickets: "A snapshot of a running guest's memory cannot be restored,
because the guest has gone on writing." The known issue needs a host whose libvirt does not list the
snapshot. Here it is listed.

Cause: `may_be_snapshot` in crates/tandem/src/libvirt/snapshots.rs believes the ticket whenever
GUEST.save exists. It takes that file's existence for proof that it is the one being restored, but
libvirt lets `virsh restore FILE` pass a managed save.

Remedy: tell the two files apart. For instance, look among the caller's open files for the managed
save, or refuse both until the snapshot is unlisted.
"""
# needs: cores=1 gib=1

from cluster import Cluster
from common import finish, say
from libvirt_guests import count_on_disk, counting, ok, works
from libvirt_hosts import DISK, Libvirtd, domain


def go_back(c, h1, name, ending):
    """Returns the last count that the guest had written, and the count on the disk once the snapshot has run, or None if that was refused."""
    ok(h1, "start example")
    assert works(h1)
    ok(
        h1,
        f"snapshot-create-as example {name} --memspec file={c.dir / name},snapshot=external --diskspec vda,snapshot=no",
    )
    assert works(h1, 60)
    ok(h1, ending)
    written = count_on_disk(c, "h1")
    assert name in ok(h1, "snapshot-list example --name")
    restored = h1.virsh(f"restore {c.dir / name}")
    say(f"after `{ending}`, restoring the listed snapshot:", restored)
    if not restored[0]:
        return written, None
    assert works(h1, 2)
    ok(h1, "destroy example")
    return written, count_on_disk(c, "h1")


with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", DISK, "--size", "128M")
    with Libvirtd(c, "h1") as h1:
        ok(h1, f"define {domain(c, edit=counting)}")
        assert go_back(c, h1, "control", "save example /run/saved")[1] is None
        written, found = go_back(c, h1, "case", "managedsave example")
        say("the guest had written", written, "and the disk now has", found)
finish(
    found is not None and found < written,
    f"a listed snapshot of memory was restored, and put count {found} over the acknowledged {written}",
)
