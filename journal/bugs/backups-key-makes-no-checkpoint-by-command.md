# `disk checkpoint` ignored the backups' key

A tester followed the manual's recipe for one's own backup program, on a host that had the backups' key. The command said that the machine had only a host's key.

The cause was that the command writes etcd itself, which takes the admin's key. Now, where a machine has the backups' key and not the admin's, it has a host carry the command out, as `tandem backup` does.

The test is `the_backups_key_makes_and_releases_checkpoints_by_command` in `lab/e2e/tests/backups.rs`.
