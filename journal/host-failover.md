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

## Where disks go, and when the command acts

The manual of 0.6.0 leaves these details out.

- **Where they go.** To hosts that are up and in service, spread by load. Among hosts of similar load, a disk goes to the one that holds
  its log. A host whose flash is nearly full or has failed is the last resort, and a disk that was migrating goes to its destination.
  A guest that waits there may be a stale copy, so it gets errors, and must be started again. If you know that its migration had completed, run `tandem disk migrate NAME --finish` first, and it runs on.
  It knows nothing of your hypervisors' RAM or cores. `--to` sends all of the disks to one host, except those that were migrating. A group always stays together.
- **If the host is alive**, and is not `host-isolated`, nothing is changed. The command listens for a second. It refuses if the host answers it or a partner, and waits for as long as the host renews its
  lease in etcd. It goes on when hosts in two other fault domains have heard nothing, or else when the lease has lapsed. `--force` takes the disks at once, so pass it if you have switched the host off yourself.
- **If a disk must wait** for five seconds, or has lost data, the command still prints all the disks, says what is wrong with that one, and
  exits non-zero. See TandemDiskWaiting.
- **If it finds no disk**, it compares etcd with the hosts' ledgers before it says so. If hosts in two fault domains are silent, it names them and exits non-zero.
  There is then nothing to do, unless etcd has been restored.
- **If other hosts are silent too**, and one is in another fault domain, it still exits with 0 once the disks have moved. But it says that its list is unconfirmed, and
  names those hosts. If etcd has been restored, only they know of the disks that were attached since the snapshot. Repeat the command when they are back.
- **Repeat it** after an interruption, or to see the addresses again. Until the dead host starts again it lists the disks that earlier runs
  moved, as `moved earlier`, and leaves them where they are. Two runs at once agree. That list survives `tandem recover`, after which it may also have disks from the host's earlier deaths.

With `--json` it prints `{"host", "disks": [{"name", "host", "nbd", "vhost_user", "problem", "moved_earlier"}], "unconfirmed": [HOST]}`. A disk with a `problem` has no addresses.
