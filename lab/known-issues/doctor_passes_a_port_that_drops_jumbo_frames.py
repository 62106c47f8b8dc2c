"""A host has an MTU of 9000, and its switch port begins to pass only 1500. `status` says that nothing needs attention, and `doctor` on that host
says that it reaches its peers. A migration to it times out without a cause. An attach there times out with "mend what `tandem status` names", and
`status` still names nothing.

Cause: The checks send only small packets: doctor's `peers` and `etcd`, and the pings between hosts.
Remedy: Have doctor, and now and then the pings, send one full-sized frame each way, and name the MTU if only that is lost.
Control: The same host serves a guest while its port is right."""

# needs: seconds=200
import time

from cluster import CommandError
from common import connect, finish, say, within, write
from installed_site import Site, sh


class Jumbo(Site):
    def machine(self, n):
        is_new, enter = n not in self.machines, super().machine(n)
        if (
            is_new
        ):  # Without gso_max_segs, a veth pair passes a batch of frames whatever their size.
            sh(
                f"ip -n {self.tag}m{n} link set eth0 mtu 9000 gso_max_segs 1; ip link set v{self.tag}{n} mtu 9000"
            )
        return enter


def serves(s, disk, host):
    try:
        result = within(20, write, connect(s.disk(disk, host)), 0, b"a")
    except CommandError as error:
        result = str(error)[-300:]
    say(f"a new disk's first write at {host} gave", result)
    return result == 0


with Jumbo(hosts=4, members=(21,)) as s:
    assert serves(s, "control", "h4")
    s.run("disk", "detach", "control", "--force")
    s.run("disk", "attach", "control", "--host", "h1")
    sh(f"ip link set v{s.tag}14 mtu 1500")
    time.sleep(10)
    say("migrate --to h4:", s.t("disk", "migrate", "control", "--to", "h4", "--timeout", "15s"))
    problems = s.problems()
    s.t("disk", "migrate", "control", "--abort")
    code, text = s.t("doctor", on="h4")
    lines = [
        line
        for line in text.splitlines()
        if line.split()[1] not in ("cores", "flash", "qemu", "libvirt") and "->" not in line
    ]
    say("status:", problems)
    say("doctor on h4:", code, *lines)
    is_unnoticed = not problems and all(line.startswith("ok") for line in lines)
    is_served = serves(s, "d", "h4")
    say("status:", s.t("status")[1].split("\n\n")[0])
finish(
    is_unnoticed and not is_served,
    "status and doctor pass a host whose port drops jumbo frames, and it can serve no guest",
)
