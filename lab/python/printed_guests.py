"""Guests under libvirt with a shell, whose disk is at a printed address, as Nova's are."""

import re
import socket
import subprocess
import threading
import uuid
from pathlib import Path

from cluster import Cluster
from common import wait
from libvirt_guests import console, migration, ok
from libvirt_hosts import DISK, Libvirtd, domain

SERIAL = (
    "<serial type='unix'><source mode='bind' path='/run/tty'/><log file='/run/console'/></serial>"
)
NOVA = "<metadata><n:instance xmlns:n='http://openstack.org/xmlns/libvirt/nova/1.1'/></metadata>"
COUNT = "echo $((n += 1)) >/n; dd if=/n of=/dev/vda conv=sync,fsync oflag=direct"

Address = dict[str, str]


def stem(address: Address) -> str:
    return "/run/tandem/" + Path(address["vhost_user"]).stem


def define(c: Cluster, host: Libvirtd, address: Address, novas: bool) -> None:
    def edit(xml: str) -> str:
        xml = re.sub("<serial.*</serial>", SERIAL, xml).replace("job=churn", "job=sh")
        xml = xml.replace("</name>", "</name>" + NOVA * novas)
        xml = xml.replace("'MiB'>256<", "'KiB'>262152<")
        return xml.replace(f"/run/tandem/{DISK}", stem(address))

    ok(host, f"define {domain(c, 'domain-nbd.xml', edit)}")


def boot(host: Libvirtd) -> None:
    (host.root / "run/console").unlink(missing_ok=True)
    ok(host, "start example")
    assert wait(120, lambda: "job control" in console(host))


def counts_on(host: Libvirtd, seconds: float = 30) -> int | None:
    """Has the guest write its next count, and returns that once it is acknowledged."""
    tag = uuid.uuid4().hex[:6]
    with socket.socket(socket.AF_UNIX) as tty:
        tty.connect(str(host.root / "run/tty"))
        tty.sendall(f"{COUNT} && echo {tag}=$n. || echo {tag}=$((0)).\n".encode())
        threading.Thread(target=tty.makefile("rb").read, daemon=True).start()
        said = wait(seconds, lambda: re.search(rf"{tag}=(\d+)\.", console(host)))
        tty.shutdown(socket.SHUT_RDWR)
    return int(said[1]) if said else None


def prepare_move(c: Cluster, source: Libvirtd, to: Libvirtd, old: Address) -> tuple[Address, str]:
    """Returns the new address, and the line for virsh."""
    new = c.run("disk", "migrate", DISK, "--to", to.root.name, "--from", old["nbd"])
    virsh = ["virsh", "--connect", source.uri, "dumpxml example --migratable"]
    moved = c.dir / "moved.xml"
    moved.write_text(subprocess.check_output(virsh, text=True).replace(stem(old), stem(new)))
    return new, f"{migration(to)} --xml {moved} --persistent --persistent-xml {moved}"
