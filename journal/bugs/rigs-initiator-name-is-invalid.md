# The OpenStack rig could not revert a volume on LIO

The first whole run of the scenario for `lio` failed at `revert`. Thin LVM has no revert of its own, so Cinder attaches the volume to the storage node and copies the snapshot.
The rig had named that node `iqn.2026-01.example:storage`, and LIO's tools refuse a domain without a dot.

The node has a valid name now, and the step passed. It is its own test. The product did not change.
