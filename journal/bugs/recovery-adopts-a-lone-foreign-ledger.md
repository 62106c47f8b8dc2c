# A recovery adopted a lone foreign ledger

Two of 2,200 simulated runs [with denser faults](../refused-work.md#looking-for-that-drain) found this.

## How it showed

etcd had been emptied, and none of the cluster's three hosts could read its ledger. A fourth machine answered with another cluster's flash. Once the operator had given the three up, `tandem recover` halted etcd for an era
that followed that flash's, and went on to freeze it. It would have imported the other cluster's disks, and fenced their volumes.

## Cause

An empty etcd is taken to have held the only cluster with any disk, if most hosts belong to that. Only hosts with a readable ledger were counted, so the stranger was a majority of one.

## Options

| option | verdict |
| --- | --- |
| Excuse it in the simulator, since the operator sees the plan. | The plan did not say that it was a guess, and a foreign disk can have a familiar name. |
| Count every host that is given up against the guess. | The last survivor of three would always need `--cluster`. |
| Doubt only a lone ledger that names no other of the hosts. | Chosen. |

## Fix

Once any other host is given up, the guess needs a second host: one that has been in that cluster, or one that the ledger lists as holding a disk's records (`DoubtLoneLedger`). Otherwise nothing changes until the operator passes `--cluster`.
The message for that case no longer advises erasing the flash, which may be the only copy.

A last survivor whose disks list no other holder now needs `--cluster`.

## Hosts with the same names

Foreign flash still passed for the cluster's own if no ledger of that was left, and the two clusters shared hosts' names. That was listed as a change which Tandem cannot see.
But the caller has a certificate, and each cluster's authority has a name of its own.

| option | verdict |
| --- | --- |
| Never guess, and always ask for `--cluster`. | The runbook's plain recovery after a power cut would stop working. |
| Keep the cluster's id in the state directory. | A host that was installed afresh with a used drive has none. |
| Derive the cluster's id from its authority. | Existing clusters have their ids, and an authority can be replaced. |
| Have the ledger name the authority of its host's certificate. | Chosen (`DoubtOtherAuthority`). |

A host writes that once it has joined in format 4, and again when its certificate is replaced. If the ledgers name authorities and none is the caller's, nothing changes until the operator passes `--cluster`.
That is also needed if the authority was replaced while all of those hosts were off, or after etcd was lost.

The guess still stands for flash that has never been in format 4, and for two clusters that share one authority or run without TLS.

## Test

`a_recovery_adopts_the_only_ledger_that_answers` in `lab/sim/tests/rules` fails without the rule, and so does `a_recovery_adopts_a_cluster_whose_hosts_have_the_same_names` without the second.
`a_recovery_does_not_adopt_another_cluster_whose_hosts_have_the_same_names` and `an_emptied_etcd_is_recovered_after_the_authority_was_replaced` in `lab/e2e` use real clusters.
