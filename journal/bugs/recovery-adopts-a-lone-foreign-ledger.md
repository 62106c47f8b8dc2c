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

A last survivor whose disks list no other holder now needs `--cluster`. Foreign flash still passes for the cluster's own if no ledger of that is left, and the two clusters share hosts' names.

## Test

`a_recovery_adopts_the_only_ledger_that_answers` in `lab/sim/tests/rules` fails without the rule.
