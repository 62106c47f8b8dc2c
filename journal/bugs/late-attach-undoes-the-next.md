# An attach that waited at a host without etcd was made after a later one had taken it back

## How it showed

h2 was cut off from etcd, and `disk attach --host h2 --force` was interrupted. The closing of its connection was lost too. `disk attach --host h1 --force` then exited with 0. h2 got etcd back and took the disk, and the guest at h1 got errors.
In the same way an intent appeared after `disk migrate --abort` had succeeded. Both showed on real processes when the cut healed at once, and neither when it lasted 3 s more, because a host gives its first look at etcd 2 s. Its later looks have no such limit.

Who found it was not recorded.

## Cause

A command that finds nothing to do [makes every swap fail that has been sent](late-swap-undoes-next-command.md). But a host that has not heard that its caller is gone reads the entry again, and sends another. Nothing in the entry told it that a later command had come.

## Fix

The entry now counts the commands that decide where a disk is, in `decisions`, whether or not they change anything. That takes the place of the swap of the entry for itself. No such command succeeds until the count has moved past the one that it read.

`attach`, `migrate --to`, `migrate --abort`, `host failover` and the libvirt hook read the entry before they ask a host, and now send that count along. The host changes neither the attachment nor the intent unless the swap replaces an entry with that count (`Rule::LastMoveDecides`).
Otherwise it answers `changed-meanwhile`, and a caller that is still there reads the entry and asks again.

A caller reads its count before it gives up, and so before the next command begins. That command moves the count before it succeeds. So the earlier swap has landed by then, and has been judged, or it never will.

Sending the entry's revision would have needed no new field. But a busy owner raises that all the time, so a slow host might never have found it unchanged.

## Test

`a_command_that_waits_at_a_host_without_etcd_does_not_undo_a_later_one` in `lab/e2e/tests/commands.rs`, and `an_attach_that_was_taken_back_is_made` in `lab/sim/tests/rules`.

## Cost

The entry has a new optional field. No command makes more requests to etcd than before, unless it meets another. The count travels in the header `tandem-as-of`, because a host of an earlier release refuses a query that it does not know. Such a host has no guard, and nor has a caller of the API that sends no count.

The count is in etcd, and goes back if that is restored.

## Attack

A `detach` sent no count, and [undid a later attach](late-detach-undoes-the-next.md). That is fixed.

On real processes, up to eight equal or rival commands ran at once: attaches with and without `--force`, `migrate --to` and `--abort`, `detach`, `resize`, `set`, and three runs of `host failover`. Forced attaches also ran
beside two loops of `disk set`, and after a restore of etcd and a recovery. None was refused as overtaken, went round for long or timed out. A lone attach or `migrate --to` that has nothing to do makes one write to etcd, as before.

A second attack found that `migrate --finish` [had no part in the count](finish-is-not-counted.md), and that a stream of commands [kept a fail-over from ending](failover-is-always-overtaken.md). Both are fixed.
A forced attach that was held up in the network was refused, as it should be. After etcd had been restored or emptied, the commands were refused until the recovery, and then attach, migrate and detach all succeeded. The count went back, from 4 to 1 in one case.

A command of eb67427 cannot read the entries of these daemons, and changes nothing. The reverse is not refused: with daemons of eb67427 still running, `detach`, `migrate --abort` and `disk set` of this release store the count, and so an entry that those daemons cannot read.
`migrate --finish` now takes the same step. [The upgrade](../../docs/upgrades.md) stops them first. When it was made only after such a command, the writes from before and after that command were there.
