# One removal removed two disks of the same name

## How it showed

A tester of the operator's commands paused a host, ran `disk remove --discard`, and added a new disk of that name as soon as it was free. The same command then discarded the new disk, with an acknowledged write, and exited with 0.

## Cause

Commands looked their disk up by name at every step. `remove` and `discard` went round again after their own success. In the same way, `migrate --abort` ended any intent that it met,
`--finish` finished any, and a refused `migrate --from` undid any.

## Fix

Leaving the two loops after a success was the obvious remedy. It misses a command that stalls before its own removal, while another removes the disk. So the `Operator` now remembers the id that it first found under
each name, and finds no other for the rest of that command. An abort and a finish name their intent. A command that would change something later fails with `superseded`.

A request to a host has only a name and a count of decisions, and two disks with the same history had the same count. A header with the id would be ignored by older hosts. Instead, a new disk's count starts at random, which every release already compares.

## Tests

`lab/e2e/tests/late_commands.rs`.

## Cost

`disk add` and `disk create` read the name's index twice more, so that a late one does not bring back a disk that was added and removed meanwhile. Before an upgrade from 0.3 is committed, each such read takes every entry.
