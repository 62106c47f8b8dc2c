# dpkg's copy of the hook stopped every start

A tester of upgrades edited the libvirt hook, and upgraded the package from 0.6.0. No guest could then start on that host, and a managed save lost its ticket.
Without any edit, the same held from when dpkg had unpacked the package until it configured it.

## Cause

libvirt runs every executable in `hooks/qemu.d`, and dpkg leaves `tandem.dpkg-new`, `-dist` or `-old` there. The first `started` took the hook's note, and the second failed for its lack.

## Options

| option | verdict |
| --- | --- |
| Let the program pass over a second call. | It cannot tell who has called it, because the script ends in `exec`. A missing note must stay an error. It would not help after a downgrade either. |
| Make the copies unexecutable in `postinst`. | Done, but it comes too late for `.dpkg-new`, and misses editors' copies. |
| Let a copy exit at once. | Done, but 0.6.0's script lacks those lines. |
| Let the hook exit if such an old copy lies beside it. | Done. The old script then acts alone, and calls the same program. |

## Tests

`exactly_one_hook_acts_whatever_copy_lies_beside_it` in `lab/e2e/tests/package_scripts.rs`, and `only_an_executable_copy_of_the_hook_is_reported`.

## What is left

Two executable scripts that are both from 0.6.0 or earlier still both act, as they did in that release. `tandem doctor` names the copy.
