"""Makes `compute_driver = tandem.Driver` work. Nova loads drivers only from its own package."""

import argparse
import importlib.util
import sys
from pathlib import Path


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    nova = importlib.util.find_spec("nova")
    if not (nova and nova.origin):
        sys.exit(f"{sys.executable} cannot import Nova: install this package where Nova is")
    link = Path(nova.origin).parent / "virt" / "tandem.py"
    try:
        link.write_text("from tandem_openstack.compute.driver import Driver  # noqa: F401\n")
        link.chmod(0o644)
    except OSError as error:
        sys.exit(f"cannot write {link}: {error.strerror}. Run this as the owner of Nova's files")
    print(f"wrote {link}")
