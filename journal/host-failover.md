# Failing a whole host over

## The problem

When a host died, the operator ran `disk attach --force` for each of its disks, and had to choose each one's host with no idea where its log was.

## The options

They were compared on paper.

| question | chosen | rejected |
| --- | --- | --- |
| How does a survivor take a disk? | Only if the entry still attaches it to the dead host, in the same compare-and-swap. | A forced attach. A second run, or an operator's own `disk attach`, could then take a disk from a guest that had just started. |
| How does a repeated run know where disks went? | The dead host's record in etcd lists them before any moves, until it next starts. That costs one write. | Printing only what this run moved. After an interruption nobody would know which guests to start. The entry cannot say: it lists the dead host as a holder of disks that it only mirrored, too. |
| Is the host dead? | It is not if it answers the command, or a fresh ping from any peer, within 250 ms, which a fail-over from a silent machine always waits. On a busy machine, writes to live hosts waited for up to 100 ms. | Waiting for its lease in etcd, which lasts three seconds. Asking only the host: the operator's own route may be what is broken. |
| What is a disk's load? | One, plus its log as a multiple of the mean disk's. | Its rate of writes. That of a dead host's disk is unknown, and a survivor's needs two readings some time apart. The price is that a disk which was busy an hour ago still counts as busy. |
| Load or locality? | An arriving disk counts four times, and once more as much on a host that lacks its log. | Always the holder: a host's disks may have few mirrors between them. Always the least loaded: one empty host would get every takeover and every repair. |

The factor of four is a judgement, and has not been tuned.

## A wrong guess

A test expected a disk whose owner and mirror had both been killed to open once the mirror was back. It rightly waits for the owner too, because a
restarted mirror may have come back with an old copy of its flash.
