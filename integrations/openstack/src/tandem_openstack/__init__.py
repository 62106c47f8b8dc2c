"""Tandem under OpenStack. This module has the names that the Cinder and Nova drivers agree on."""

# The `driver_volume_type` of an attachment that goes through Tandem.
CONNECTION_TYPE = "tandem"
# The key of a connector, and of a connection, that has the compute host's name in Tandem.
HOST_KEY = "tandem_host"
# The two front ends, spelled as the keys of their addresses in Tandem's answers.
VHOST_USER = "vhost_user"
NBD = "nbd"
# A snapshot's `progress` once its instant is fixed. Its guest may write again from then on.
CAPTURED = "captured"
