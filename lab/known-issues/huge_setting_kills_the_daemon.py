"""`host reload` accepts the largest `large_write_window_bytes`, and the next large write kills the
daemon.

That breaks D14, "Bad input, from ... an operator, gets a clear error. The daemon stays up", and
C16.

Cause: `WritePath::large_may_go` (crates/protocol/src/owner/write/large.rs) adds to the setting, and
releases check for overflow. `2 * hedge_after` in `Owner::time_for_reply` (owner/detour.rs) looks
alike.

Remedy: saturate, or refuse such values.
"""
# needs: cores=1 gib=1

from cluster import Cluster, CommandError
from common import M, attach, connect, finish, log, say, within, write


def survives(value):
    with Cluster(hosts=2, flash_size="64M", polling="never", set="fetch_ahead=false") as c:
        c.run("disk", "create", "d", "--size", "1G")
        guest, config = connect(attach(c, "h1")), c.dir / "tandem.toml"
        lines = [
            line
            for line in config.read_text().splitlines()
            if not line.startswith("large_write_window_bytes")
        ]
        config.write_text(
            "\n".join(lines).replace("[tuning]", f'[tuning]\nlarge_write_window_bytes = "{value}"')
        )
        try:
            c.run("host", "reload")
        except CommandError as error:
            say("refused:", error)
        answers = [within(10, write, guest, at * M, b"x", M) for at in range(4)]
        is_alive = c.alive("h1", wait=5)
        say(
            f"{value}: answers {answers}, alive {is_alive}",
            [
                line
                for line in log(c, "h1").splitlines()
                if "panicked" in line or "overflow" in line
            ][:2],
        )
        return is_alive and answers == [0] * 4


assert survives("16M")
finish(not survives(2**64 - 1), "a setting that `host reload` had accepted killed the daemon")
