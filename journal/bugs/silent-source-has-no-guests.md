# A silent source counted as having no guests

A tester of migrations found this, and a tester of who may write found its neighbour below.

`disk migrate --to` and `--finish` asked the source for its guests, and took a time-out or any error for an empty list. With the source's daemon stopped for five seconds, both took the disk of a running guest, which then got errors.
The libvirt hook did the same when it asked its own daemon whether another guest had the disk, and could call off that guest's migration.

The answer is now `Guests::Named` or `Guests::Unknown`. The question is repeated for as long as the host has a lease.

The first plan was to go on once the lease had ended. But a lease lasts three seconds, so the same stall would still have taken the disk: a guest outlives its host's daemon. Each caller now handles `Unknown`:

| caller | with `Unknown` |
| --- | --- |
| `--finish` | It is refused with `source-silent`, unless it has `--force`. Cinder's driver then forces it, since Nova has said that the guest has left. |
| `--to`, for a shared disk | It is refused with `guests-uncounted`. |
| `--to`, for another disk | It goes on. An intent takes nothing. |
| the hook, at a guest's end | It reads its own notes of the host's other guests. A note that cannot be read counts as one. |

`--to` also counted guests only for a disk that was shared at that moment, although two guests keep a disk after `--shared=false`. It now counts them for every disk, and a QEMU with two connections counts once.

A migration by hand whose source has died needs `--finish --force`, where `--finish` was enough. `--to` can wait for a silent source until its lease has ended.

The tests are `a_finish_takes_no_disk_from_the_guest_of_a_source_that_is_silent` and `a_shared_disk_does_not_migrate_from_under_a_second_guest` in `lab/e2e/tests/guests/sharing.rs`,
and `while_the_daemon_is_down_a_guests_end_calls_off_only_its_own_migration` in `lab/e2e/tests/libvirt_hook.rs`.
