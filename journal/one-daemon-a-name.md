# One running daemon for each host's name

## The problem

In 0.2.0 joining never refused. A second daemon under a live host's name (an old chassis that was switched on again, or a
cloned image) saw the host's disks attached to itself, and claimed them. The first daemon saw its claims superseded, and
claimed them back. On a local cluster the two used about 700 epochs a second. A reservation key had 24 bits for the epoch,
so after seven hours a disk on a LUN could never be opened again.

## Who may take the name

| option | why not, or why |
| --- | --- |
| Compare flash ids | A cloned image has the same id, and a restart on new flash has another. |
| The newest daemon always wins | Under `Restart=always` the two take turns for ever, and the wrong one starts by winning. |
| Always wait for the old lease | Every crash would cost guests up to 3 s more. A restart with 8 GB dirty took 1 s in all. |
| Call the old address | A refused connection can come from a firewall, and a timeout proves nothing. |
| **Prove the predecessor dead, or else wait** | Chosen. |

The proof is the peer port. A run records its kernel's boot id, its network namespace and the address that it listens on.
Only one process can listen there, so a run that holds the same three knows that the other has exited. That covers `kill -9`
with the same flash or with none. A reboot outlasts the lease anyway. A container that gets a new namespace at each start
waits for the lease.

Otherwise the newcomer reads the lease's time to live. A fixed wait would be wrong, because every new etcd leader extends
every lease, so a dead host's lease can last for any time. The newcomer refuses only once the expiry has moved within one
leader's term. It then exits with status 78, which the unit does not restart: a twin that kept trying would take the name
during the real host's next reboot.

## The daemon that was displaced

A daemon that is paused or cut off for 3 s can lose its name. Joining writes `runs/HOST`, and each compare-and-swap is
conditional on that key naming the run. The displaced daemon learns its fate when its lease has lapsed or a compare-and-swap is
refused, and exits with an ordinary failure. Its next start is refused if the twin still runs, and takes the name back if not.

An etcd that was emptied or restored also fails that condition, and a daemon must not exit under its guests for that.

| how to tell the two apart | why not, or why |
| --- | --- |
| The key's revision is later than the run's own | This was the first design, and it was wrong both ways. Revisions go back with etcd. In a random fault run, a daemon that had joined after one restore met its own predecessor at a higher revision after the next, and exited. A twin that joined at a lower revision went unnoticed. |
| Compare start times | It trusts the clocks of two machines, one of which may have been off for months. |
| Count starts on the flash | Flash is wiped, rolled back and cloned. |
| **Joining notes which run it replaced. A run that is not named there joins again** | Chosen. It needs no order among runs. A dead predecessor's lease lapses, and a live twin's is seen to be renewed. |

A daemon checks its keys on each new connection and every 10 s, because deleting them does not end its lease. If a twin is waiting when
an empty etcd is recovered, whichever joins first keeps the name, and the other stops.

No promise rests on any of this. In the simulator a twin does not even wait for the lease, some peers stay connected to the
first daemon, and both have guests. The protocol needed no change for that, because it knows holders by incarnation.

A copy of a *running* virtual machine has the same boot id, namespace and address, and defeats the proof. The newcomer
revokes the old lease, so the other stops, but two such machines would take the name from each other at every restart.

## The second line of defence

A host may claim one disk 16 times in a row, and then once every 10 s. A new attachment or migration refills that, so an
operator never waits. We chose a token bucket over a back-off that doubles after each superseded claim, because it also
bounds claims that end for any other reason, and its longest wait is short. The limit is kept in memory, so a daemon that
crashes after each claim still uses an epoch at each start.

A disk that had run out needed a way back. Resetting the fence would break the rule that it never moves back. Taking bits
from the connection number would reorder existing keys. So the epoch now carries into the key's first byte, up to 2^28. Old
keys keep their values, and 0.2.0 takes the new ones for another program's and stays away. Two claimants at the limit would
need 42 years to use them all.

## Retiring

`host retire` named only the flash that the host had last started with, while entries can list any earlier one. The host's
record now keeps them all. Retiring also takes every flash that an entry lists, for records that 0.2.0 wrote.
