# The monitor's key shut the admin out, and cut a host off from etcd

## How it showed

With GETs alone, the monitor's key held all 256 places of a host's admin API, so that nothing could be attached there. With pipelined requests it kept the control thread so busy that the host lost its lease.

Found by the review of eb67427.

## Cause

All keys shared the places, a connection could stay for ever, and requests ran on the thread that renews the lease.

## Fix

Keys other than the admin's and the hosts' have eight places of their own. They wait for none, and each connection carries one request. The API has
[its own thread](stranger-freezes-control-thread.md).

## Test

`the_monitor_has_a_few_places_of_its_own_and_one_request_in_each` in `lab/e2e/tests/closed_doors.rs`.

## Cost

Each scrape makes a handshake, and a ninth at the same moment is turned away.

## Attack

The test above does not show the limit on the monitor's places, since a place that is not used lapses after 5 s. `no_more_than_eight_of_the_monitors_connections_are_served_at_once` counts them, and fails without the limit.
