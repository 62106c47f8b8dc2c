# An owner that takes over from itself after a recovery

`tandem recover` raises every disk's epoch, so each healthy owner loses its claim and takes over from itself. That takeover treated the old
owner as a stranger, and asked the write set where the log ended. Three simulator seeds showed the price. In two, the owner was cut off from
its peers just after the recovery, and waited for them instead of writing through to the array. In the third, both other members had lost
their flash, and a drained disk said `lost` although its owner had never stopped. The lazy index was suspected first, and had no part in it.

| option | |
| --- | --- |
| Have the simulator wait for the takeover, and wipe less | It hides a wait that the promises do not list. |
| Trust the owner's flash if its run is the same | It is wrong: a write can commit at two mirrors before it is on the owner's flash. |
| **Remember the final commit point when a claim ends** | Built. If the log that is found reaches it, no acknowledged write is out of sight. |

The rule applies only to a rebuilt entry. Any other may come from a restored registry that has forgotten a later epoch, which the holders
would reveal. A rebuilt entry can be restored too, and then the array's fence stops the old owner. An owner that restarts has forgotten its commit point, and waits for its mirrors as before.
