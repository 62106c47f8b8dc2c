"""Commands that may fail, run by any release and against any config."""

import os
import subprocess
import tempfile


def begin(c, *args, binary=None, config=None, env={}):
    env = {**os.environ, "TANDEM_CONFIG": str(config or c.dir / "tandem.toml"), **env}
    out = tempfile.TemporaryFile("w+")
    p = subprocess.Popen(
        [binary or c.binary, *map(str, args)],
        env=env,
        stdin=subprocess.DEVNULL,
        stdout=out,
        stderr=out,
        start_new_session=True,
    )
    p.out = out
    return p


def end(p, seconds=120):
    """(exit status, all output). The status is None if it had to be killed."""
    try:
        code = p.wait(seconds)
    except subprocess.TimeoutExpired:
        p.kill()
        p.wait()
        code = None
    p.out.seek(0)
    text = p.out.read().strip()
    p.out.close()
    return code, text


def cli(c, *args, timeout=60, **more):
    return end(begin(c, *args, "--timeout", f"{timeout}s", **more), timeout + 15)
