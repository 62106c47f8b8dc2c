"""`tandem upgrade commit` exits with 0, and commits nothing, if every host still runs 0.5.0.

The package "replaces the program, and restarts nothing". If a roll-out installs it everywhere and its restarts are left
out, or if all hosts have gone back, the new `tandem upgrade commit` succeeds. It prints the table of `upgrade status`, and
"There is nothing to commit", as it does for a repeat of a real commit. With one host upgraded it is refused, as it
should be. A script goes on as if the fixes that need the commit were in force, and the CHAP passwords on flash
encrypted.

It breaks docs/upgrades.md: "The commit is refused while any host that is not retired last ran the older release", and
docs/scripting.md: "Exit status 0 means that the command is done and durable."

The cause: `UpgradeView::laggards` (crates/admin/src/operations/upgrade.rs) compares the hosts only with one another.
With none ahead, `commit_upgrade` finds `to <= view.format`, and takes that for a repeat of a commit.

The remedy: compare each host with the newest format of the program that runs the command, and fail with
`not-all-upgraded` unless the cluster has that format afterwards.
"""

# needs: seconds=120 cores=2 gib=1
import os

from cluster import Cluster
from common import finish, say
from tools_kit import cli

c = Cluster(hosts=3, polling="never", flash_size="64M")
c.launches = os.environ["PREVIOUS_TANDEM"]


def format_now():
    return c.run("upgrade", "status")["format"]


with c:
    assert format_now() == 3
    code, text = cli(c, "upgrade", "commit")
    format = format_now()
    say(
        f"with every host on 0.5.0, the commit exits with {code}, and the format is {format}:\n{text}"
    )

    c.launches = None
    c.kill("h1")
    c.start("h1")
    control, text = cli(c, "upgrade", "commit")
    say(f"control: with h1 upgraded it exits with {control}: {text}")
    assert control == 1 and format_now() == 3
    for host in "h2", "h3":
        c.kill(host)
        c.start(host)
    assert cli(c, "upgrade", "commit")[0] == 0 and format_now() == 4
    finish(
        code == 0 and format == 3,
        "the commit has exited with 0, although no host is upgraded and nothing is committed",
    )
