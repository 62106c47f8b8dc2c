"""After its first reboot, a machine that runs only etcd starts and fails tandem-host twice a second, for ever.

docs/install.md has the package installed on every machine, and gives such a machine a bundle by its address. The
package enables the unit. Its conditions pass, because the machine has the config and no ca.key. The daemon finds no
section for the machine and exits with 1, and the unit has no limit on restarts. So the journal of a machine whose disk
should hold "nothing else busy" gets over a million lines a day. The control is the machine that administers, on
which the conditions keep the unit from starting.

It breaks docs/install.md, by which the daemon starts at boot once "a host has its bundle".

Cause: the second `ConditionPathExists=|` of packaging/systemd/tandem-host.service, and `exit_code` in
crates/tandem/src/daemon/mod.rs, which gives 78 for only two mistakes of a config.

Remedy: have a bundle without a host bring a file that a condition names, or exit with 78 if the config has no section
for the machine.
"""

# needs: cores=2 gib=3
import time

from common import finish, say
from site_kit import Site


def starts_after_a_reboot(s, name):
    s.reboot(name)
    time.sleep(15)
    return int(s.unit(name, "NRestarts"))


with Site(flash="64M", etcd_only=["h3"], edit=lambda text: text[: text.index("[hosts.h3]")]) as s:
    assert starts_after_a_reboot(s, "admin") == 0 and s.unit("admin", "ActiveState") == "inactive"
    say("control: the machine that administers starts no daemon")
    starts = starts_after_a_reboot(s, "h3")
    assert s.unit("h3", "ActiveState", "etcd") == "active"
    s.tell(
        "h3",
        "journalctl -b -o cat -u tandem-host | wc -l; journalctl -b -o cat -u tandem-host -n 7",
    )
    finish(
        starts > 10,
        f"a machine that runs only etcd has restarted tandem-host {starts} times in the 15 s since it booted",
    )
