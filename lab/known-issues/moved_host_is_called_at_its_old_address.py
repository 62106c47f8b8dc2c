"""A host is replaced by a machine with another address, under its old name, as adding-a-host.md and
the runbook say. It comes up, and mirrors for the others. But every other daemon goes on calling its
admin port at the old address. So no operation of the admin API that involves the new machine ends:
neither one that another host is asked to carry out there, nor one that it is asked to carry out
elsewhere, since the other host calls it back. Cinder works only through that API. A new bundle for
every machine and `host reload` do not help: the reload says "nothing to change", and `doctor` and
`status --check` find nothing. Only a restart of every daemon in the cluster ends it.

Breaks: INS10 (adding-a-host.md: "No other host restarts or needs a new config, because hosts learn
of each other from etcd"), API1 (api.md: any host "finds the hosts that it needs by itself"), CHG12
(a reload says what waits for a restart) and OBS21 (`doctor` says when a daemon differs from its
file).

Cause: `Operator::client` (crates/admin/src/operations/mod.rs) prefers the config's address to the
one in etcd, and a daemon's operations use the config that it started with.
`RunningConfig::apply_file` (crates/admin/src/settings.rs) takes only `[tuning]` from the file, and
`Config::settings_of` leaves other hosts' sections out.

Remedy: prefer the address that the host has registered while its lease is current. At least, let a
reload take in the other hosts' sections.
"""
# needs: seconds=240 cores=1 gib=1

import json

from common import finish, say
from installed_site import Site


def operation(s, asked, **request):
    status, text = s.https(
        s.hosts[asked]["at"],
        7411,
        "POST",
        "/v1/operations?wait=30s",
        {**request, "timeout": "15s"},
        key="control",
    )
    say(
        f"{asked} is asked for {request}: {status}",
        (json.loads(text).get("error") or {}).get("message", "")[:90],
    )
    return status == 200


def replace(s, machine):
    s.run("host", "evacuate", "h3")
    s.stop("h3")
    s.run("host", "retire", "h3", "--keep-key")
    (s.etc("h3") / "flash").unlink()
    s.hosts["h3"]["at"] = machine
    s.save()
    s.bundle("h3")
    s.start("h3")
    assert s.settled()


def both_ways(s, tag):
    for name in f"{tag}1", f"{tag}2":
        s.run("disk", "create", name, "--size", "16M")
    return [
        operation(s, "h1", command="disk attach", name=f"{tag}1", host="h3"),
        operation(s, "h3", command="disk attach", name=f"{tag}2", host="h1"),
    ]


with Site(members=(9,), flash="64M") as s:
    replace(s, 13)
    assert all(both_ways(s, "same")), "the control failed: a replacement at the same address"
    s.run("disk", "detach", "same1")
    replace(s, 23)
    as_written = both_ways(s, "moved")
    s.distribute()
    s.tell("host", "reload")
    after_reload = both_ways(s, "reloaded")
    say(
        "status --check exits with",
        s.t("status", "--check")[0],
        "and doctor on h1 says:",
        [it for it in s.t("doctor", on="h1")[1].splitlines() if " daemon " in it],
    )
    s.stop("h1")
    s.start("h1")
    assert all(both_ways(s, "restarted")), "a restart did not mend it either"
finish(
    not all(as_written + after_reload),
    f"after a host's replacement at a new address, operations to it and from it succeed: {as_written}, and after a reload: {after_reload}",
)
