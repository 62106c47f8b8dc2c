# A caller with no key cut a host off from etcd and its peers

## How it showed

A stranger sent a chain of its own making, with six levels and many copies of each. Each handshake took about 8 s of the thread that renews the lease, or of the one that connects to peers.

Found by the review of eb67427.

## Cause

webpki tries up to 200,000 paths through the certificates that it is shown before it checks any signature. And the admin API shared the lease's thread.

## Fix

The authority issues no intermediate certificate, so both verifiers are given none. The client's matters too, because a stranger can answer at a dead host's address. Chains are not refused,
since curl and Python send the authority's certificate after their own.

The admin API has its own thread. Its calls to etcd still run on the control thread, or the connection that carries the lease could be made on the API's.

## Test

`a_strangers_chain_is_not_searched_for_a_path_to_the_authority` in `crates/tls/tests/roles.rs`, for both ends. `the_authoritys_certificate_may_follow_a_members_own` guards the other side.

## Cost

One more thread, which systemd's watchdog does not cover. If it hung, `status` would show the host as not answering.

## Attack

The long chain now costs under 0.1 s at the peer port, and eight of them at the admin port left the lease and the guest alone. Every TLS connection of Tandem's own takes its verifier from one place.
No test showed the API's thread. `a_strangers_handshakes_are_worked_on_by_a_thread_that_only_serves_the_api` in `lab/e2e/tests/closed_doors.rs` does, and fails if the API is put back on the control thread.
