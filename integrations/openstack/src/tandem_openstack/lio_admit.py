"""Lets any initiator that knows a CHAP secret use a LIO target. The LVM driver runs this as root."""

import argparse


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "iqn", "user", "password":
        parser.add_argument(f"--{name}", required=True)
    arguments = parser.parse_args()

    import rtslib_fb  # Only a machine with LIO has it.

    target = rtslib_fb.Target(rtslib_fb.FabricModule("iscsi"), arguments.iqn, mode="lookup")
    for portals in target.tpgs:
        portals.chap_userid, portals.chap_password = arguments.user, arguments.password
        portals.set_attribute("authentication", "1")
        portals.set_attribute("demo_mode_write_protect", "0")
        # Without this, a reservation would end with its session.
        portals.set_attribute("cache_dynamic_acls", "1")
        portals.set_attribute("generate_node_acls", "1")
