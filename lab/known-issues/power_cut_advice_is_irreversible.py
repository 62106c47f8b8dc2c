"""After a power cut with one host left off, `status` advises `host retire` (cannot be undone), and never `host excuse`, which suffices."""

import subprocess

from cluster import Cluster
from common import attach, brief, connect, fill, finish, say, show, wait

with Cluster(hosts=4, flash_size="128M", polling="never") as c:
    c.run("disk", "create", "d", "--size", "64M")
    n = connect(attach(c, "h1"))
    off = brief(c)["holders"][1]
    fill(n, 2, b"a")
    c.kill(*c.hosts)
    for h in c.hosts:
        if h != off:
            c.start(h)
    assert wait(40, lambda: show(c)["state"] == "waiting")
    text = subprocess.run(
        [c.binary, "status", "--config", c.dir / "tandem.toml"], capture_output=True, text=True
    ).stdout
    print(text)
    c.run("host", "excuse", off)
    opened = wait(30, lambda: show(c)["state"] == "write-back")
    say("opened after excuse:", opened)
    finish(
        opened and "retire" in text and "excuse" not in text,
        "status names only the irreversible remedy",
    )
