# A new disk got the serial number that was chosen for another

A tester of the commands gave one disk the serial number `data-1`, and then made a disk of that name. Both had the same number.

A clash was looked for only if the name had at least 20 bytes, as if only names could clash. It is now looked for with every name.

The test is `a_new_disk_does_not_take_a_short_serial…` in `lab/e2e/tests/serials.rs`. Making a disk costs one more search of etcd's index.
