# A migration that moved nothing let a guest start twice

## How it showed

`virsh migrate --offline --persistent` copied a running guest's definition to h2, and left its disk migrating there for ever. `virsh start` on h2 was then allowed. The second
guest took the disk, and the first got I/O errors. Any migration that libvirt gave up before it started QEMU left the same.

Found by the review of eb67427.

## Cause

The hook made the intent at `migrate`, and libvirt calls `release`, which would undo it, only after `prepare`. And `prepare` took any intent for proof that the guest was arriving.

## Fix

Only `prepare` makes an intent, and only for a definition that is proved to be arriving. Any other is a boot, which must attach. `migrate` hands libvirt the definition back with a random
mark in its metadata, and notes that mark in `socket_dir`. `prepare` uses the note up. It needs the definition to have that mark, and libvirt not to have stored it.

| other evidence | why not |
| --- | --- |
| A note alone, while it is young | A start can follow an offline migration within 0.3 s. |
| A note, while the stored definition is unchanged | A migration that libvirt refuses between the two calls stores nothing, so a start just after it would pass. |
| libvirt's status file, which names the job | libvirt 9.0 has not written it by `prepare` or `start`. By `started`, a booted guest already runs. |

A stored definition can be undefined again. So `migrate` also leaves an empty `GUEST.xml.new` in libvirt's folder, and `prepare` needs to find it. libvirt stores a definition by writing that file and renaming it.
A definition with no UUID is not libvirt's. It gets no mark, and the note alone decides.

## Test

`a_migration_that_moves_no_guest_lets_none_start_at_its_destination` in `lab/e2e/tests/guests/libvirt.rs` has a real libvirtd make an offline migration and refuse a live one.
`a_start_right_after_a_migration_that_libvirt_refused_is_a_second_start` is in `lab/e2e/tests/libvirt_hook.rs`.

## Cost

A migrated guest has one more element in its metadata, and libvirt calls it tainted by a hook script. A migration is refused if libvirt takes over 30 s from one call to the next.
A migration that libvirt refuses between the calls leaves the empty file, which libvirt ignores. Where the hook cannot make that file, or if libvirt comes to store definitions otherwise, only the stored definition tells.

## Attack

All of this was with libvirt 9.0 and real guests.

At first the hook only read the stored definition. An offline migration, `dumpxml`, `undefine` and `create` then started the guest twice, within 2 s. The empty file closed that, and the test above has the case.

A second start was refused after an offline migration with `--p2p` or `--persistent-xml`, and after one that was followed by `define`, `setvcpus --config` or `domrename`. So were a `restore` on another host, and a start
on the host that a guest had just left. While an offline migration that was cut short has not stored its definition, libvirt itself refuses the start.

Nothing legitimate was refused, over vhost-user or NBD: live, paused, tunnelled and peer-to-peer migrations, `--dname`, `save` and `restore`, `managedsave`, and a stopped guest's move.
