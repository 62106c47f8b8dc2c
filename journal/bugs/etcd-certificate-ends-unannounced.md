# Nothing warned that etcd's certificate was about to end

## How it showed

etcd's certificate ended with no word from `status --check`, `certs check` or any metric. Daemons lived on their open connections, and a dead host could not be failed over.

Found by the review of eb67427.

## Cause

Only a host's own certificate was looked at. Any bundle in the last year renews that, so the hosts' alert need never fire while a machine that runs only etcd keeps its old one.

## Fix

A daemon notes when the certificate ends that each member last showed it, and reports the earliest. That gives the problem `etcd-certificate-ending`, a metric and an alert. It is kept apart from the host's own, or the operator would be told to renew every host.

A connection can stay open for years, so the daemon also shakes hands afresh. It did so already to compare several members. It now does so with a lone member too, and every ten minutes waits for members that are too slow for a comparison.

`certs check` fails for any port whose certificate has under 30 days left, and so names the member. That does not hold up a rotation or a revocation.

## Test

`etcds_certificate_is_about_to_end_and_is_renewed` in `lab/e2e/tests/monitoring/alerts.rs`.

## Cost

A lone member has one more handshake from each host every 15 s.
