"""A host's only drive dies while a second is being formatted by `host drive add`. The command never
returns, and the new drive says `starting` for ever, with no reason. In the control the first drive
dies a moment after the command has returned, and the host goes on with the second. The simulator's
seed 660442446 ends in the same state, and by their rosters so do 660416600 and 660426075.

That breaks docs/drives.md ("the command returns when the drive takes records"; `host drive list`
gives each drive's true state).

Cause: `add` (crates/protocol/src/ledger/drives.rs) waits in `write_roster` for an earlier member,
with no limit. `add` in crates/admin/src/api/drives.rs checks for `NoWorkingDrive` only before it
formats, and then polls for as long as the drive is `starting`.

Remedy: Refuse with `no-working-drive` once no member has worked for a while, as `remove_drive`
does, and show the drive as `unused` with that reason.
"""
# needs: cores=1 gib=1

import threading
import time

from cluster import Cluster
from commands import attempt
from common import FaultyFile, M, faulty_flash, finish, say
from host_drives import states_by_name


def ends(dies_meanwhile):
    with Cluster(hosts=2, flash_size="32M", polling="never") as c, faulty_flash(c, "h1") as first:
        (new := c.dir / "flash" / "new.flash").write_bytes(bytes(32 * M))
        with FaultyFile(new) as second:
            second.set("hang")  # Formatting a real drive takes a minute.
            answer = []
            adding = threading.Thread(
                target=lambda: answer.append(
                    attempt(c, "host", "drive", "add", "h1", new, timeout=90)
                ),
                daemon=True,
            )
            adding.start()
            time.sleep(2)
            if dies_meanwhile:
                first.set("eio")
            second.set("ok")
            adding.join(60)
            first.set("eio")
            time.sleep(2)
            say(
                "the command says",
                answer or "nothing yet",
                "and the drives are",
                states_by_name(c, "h1"),
            )
            return bool(answer)


assert ends(False), "the control failed"
finish(not ends(True), "`host drive add` never returns if the host's other drive dies meanwhile")
