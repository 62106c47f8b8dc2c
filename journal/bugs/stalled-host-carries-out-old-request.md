# A host that came back carried out a request that its caller had given up

## How it showed

A tester of the admin API cut a host off after it had accepted a command. `status` called it down, so the tester sent the command to another host, as the manual says, and went on. When the first host
returned, its discard destroyed a new disk of that name, and its forced detach or attach ended the next guest.

## Cause

An operation outlives its caller and waits through outages, both on purpose. It looked its disk up only once etcd answered, and an attach that another command had overtaken simply asked again.

## Options

| option | verdict |
| --- | --- |
| The caller waits for the operation's `timeout`. | That is safe, but it is 30 days for a detach. |
| The caller gives a lease, as in `?lease=8s`, which each of its requests renews. | This was built first, and never released. It protects only a caller that asks for it, trusts the host's clock, and is refused by hosts of the last release. |
| The request names the disk's id and attachment. | This too protects only a caller that asks. |
| The operation depends on its host's lease in etcd. | Chosen. That lease is just what `status` goes by, and needs no second clock. |
| The operation keeps to the attachment that it found first. | Chosen as well, for a host that only etcd hears. |

## Fix

Before each call to etcd, an operation checks that its host is still live under the lease that it had when the request can first have been sent. Every entry is followed by such a call, so an operation acts only on entries from
before anybody could find its host down, and a later command makes its swap fail. It ends with `unavailable`, which the drivers for OpenStack already answer by asking another host.

An attach or a `migrate --to` that is overtaken asks again only if the disk has not changed hands. Otherwise it fails with `superseded`.

## Tests

`a_host_that_was_down_does_not…` and `an_attach_that_has_waited…` in `lab/e2e/tests/api.rs`.

## Cost, and what is left

An operation that changes something makes twice the calls to etcd. An outage of etcd that lets leases lapse now fails such operations, where they used to wait. Of two forces at once, one may fail.

A caller that passes over a host which is still up is protected only if that host had read the entry by then. A late checkpoint on such a host is still made.

The first version broke `disk attach --accept-restore`, as a tester of the fixes found: that command ends the attachment itself, and took this for another's doing. It now attaches a disk that it finds detached.
