# A backup on one host destroyed the run that was under way on another

A tester of backups ran the same job on two hosts, with the folder on NFS. The host that lacked the guest took the other's run for a dead one, released its checkpoint and deleted its folder.

The cause was that a run locked the folder itself, and Linux sends only the locks of regular files to a file server.

Now a run also locks the file `.lock`. It still locks the folder, which is all that 0.6.0 looks at. Before that, it asks where its disks are attached, and stops if this machine has no socket for them. So it does not take the lock from the right host either, and does not harm a run of 0.6.0 there.

The tests are `nothing_from_a_full_run_on_needs_an_earlier_folder` and `a_run_on_a_machine_that_lacks_the_disk_changes_nothing` in `lab/e2e/tests/backups.rs`.
