# dpkg's copy of the hook stopped every start

A tester of upgrades edited the libvirt hook, and upgraded the package from 0.6.0. No guest could then start on that host, and a managed save lost its ticket.
Without any edit, the same held from when dpkg had unpacked the package until it configured it.

## Cause

libvirt runs every executable in `hooks/qemu.d`, and dpkg leaves `tandem.dpkg-new`, `-dist` or `-old` there. The first `started` took the hook's note, and the second failed for its lack.

## Options

| option | verdict |
| --- | --- |
| Let the program pass over a second call. | It cannot tell who has called it, because the script ends in `exec`. A missing note must stay an error. It would not help after a downgrade either. |
| Make the copies unexecutable in `postinst`. | Undone, as told below. It also comes too late for `.dpkg-new`, and misses editors' copies. |
| Let a copy exit at once. | Done, but 0.6.0's script lacks those lines. |
| Let the hook exit if such an old copy lies beside it. | Done. The old script then acts alone, and calls the same program. |

## Tests

`exactly_one_hook_acts_whatever_copy_lies_beside_it` in `lab/e2e/tests/package_scripts.rs`, and `only_an_executable_copy_of_the_hook_is_reported`.

## What is left

Two executable scripts that are both from 0.6.0 or earlier still both act, as they did in that release. `tandem doctor` names the copy.

## A regression of this fix

A tester of the fix kept an edited hook, and then ran `mv tandem.dpkg-dist tandem`. That file was no longer executable, so no hook acted, and a saved guest resumed on a changed disk.

`postinst` now changes no mode. `.dpkg-dist` exits at once under that name. Leaving `.dpkg-old` alone too was rejected: 0.6.0's script would act in the new hook's place, and it loses a managed save under libvirt 11.3. So `postinst` moves that copy one folder up, and says so. The test is `a_copy_that_dpkg_has_left_acts_once_it_is_moved_into_place`.
