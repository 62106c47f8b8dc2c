# One disk must not crash host after host

librbd runs inside the daemon. [One image](bugs/migrating-rbd-image-aborts-daemons.md) aborted its owner, and then each caretaker in turn. Each restarted host aborted again, with all of its guests. That image is refused now, but any library can have another such fault.

## Options

| option | verdict |
| --- | --- |
| Run librbd in a process of its own. | It is the only way to lose no host at all. But it covers one library, adds a copy to every miss, and needs a process for each disk, or else one disk would still break the others' logins. Not built. |
| Count deaths in the entry, and stop the disk. | A kill or a power cut looks the same there, so ordinary faults would need an operator. |
| Count deaths in the entry, and only wait. | Chosen for hosts that stay down. It cannot serve for a host's own disks, where a few kills in a row would then cost a guest minutes. |
| Have the dying daemon write down what it was doing. | Chosen for hosts that restart. A kill, a stop or a power cut writes nothing, so they cost nothing. |

## A host that restarts

A handler of `SIGABRT` and of the signals for faults writes which disks have a request at an array (`crates/runtime/src/crashes`). A library's threads serve all disks, so the crashing thread names none.

The first crash changes nothing. After a second within an hour, the suspects are the disks that were in both. If there is one, the host holds it back for five minutes, and twice as long after each further crash. If there are several, it lets half of them run, and holds all other busy disks back for 20 s. A crash in that time clears the other half. Holding back only that half was tried first, and in the model it blamed innocent disks when there were two culprits.
In the model in `suspects.rs`, where every disk is always busy, finding the culprit takes 2 crashes among one disk, and at most 4 among two and 14 among 64.

The host makes no claim on a disk that it holds back. Failing its logins instead was rejected: a claim without a login gives way to another host, which would crash next. The host is alive and has the attachment or the last claim, so no caretaker steps in.

## Hosts that stay down

A caretaker's claim lists the takers that have died before it in a row. While the last three are all absent, caretakers wait five minutes longer, and twice as long after each further death. A host that returns, or is retired or evacuated, no longer counts. A fail-over does not wait.

Two deaths would be a tighter bound. But an owner and its caretaker die together in ordinary faults, and repair is most urgent just then.

## Costs and limits

- A disk that is held back or passed over is not repaired meanwhile, and its guest waits.
- An innocent disk is held back if it alone was busy at two crashes that had another cause.
- A crash while no request is at an array names no suspect. Nor does a fault on a thread that blocks its signal.
- A host on 0.6.0 keeps the list of dead takers, but neither adds to it nor waits.

## Tests

`lab/sim/tests/rules/crashes.rs` has the stories. `a_daemon_that_aborts_again_and_again_on_one_disk_holds_only_that_one_back`, in `lab/e2e/tests/failover.rs`, aborts a real daemon.
