"""Cinder drivers: `rbd.Driver`, `lvm.Driver`, and the mixin that they share."""
