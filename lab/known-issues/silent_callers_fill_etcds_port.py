"""A caller with no key opens connections to etcd's client port, and sends nothing. etcd keeps each for ever, and once they have all of its
descriptors it takes no new connection. Those that are open go on, but no command works, and a daemon that restarts cannot join.

Cause: etcd 3.4 has no time limit on a handshake at that port, and no setting for one. Tandem's own ports have one, and a short queue.
Remedy: None in Tandem, short of standing between etcd and its clients. A firewall can limit who reaches the port, and how often."""
# needs: cores=1 gib=1
import resource
from locks_and_keys import *

with Cluster(hosts=2, flash_size="64M") as c:
    # A low limit only spares this machine the 65,536 connections that Debian's would take.
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    c.kill("etcd"); c.start("etcd")
    admin = steal(c, "admin"); assert etcdctl(c, admin, "get", "x") is not None
    held = [socket.create_connection(split(config(c)["etcd"]["endpoints"][0]), 5) for _ in range(950)]
    time.sleep(15)
    is_shut = etcdctl(c, admin, "get", "x") is None; say("the admin is shut out:", is_shut)
    for connection in held: connection.close()
    assert wait(30, lambda: etcdctl(c, admin, "get", "x") is not None)
finish(is_shut, "callers that have no key, and send nothing, keep everyone else out of etcd")
