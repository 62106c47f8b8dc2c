# Six ways in which backups failed night after night

A tester of backups found the first four, and reading the code the last two.

| how it showed | cause | fix |
| --- | --- | --- |
| After one run on a full folder, every later one was refused. | `qemu-img create` deleted the file that was the only record of the disk's checkpoint. | An unfinished run has a separate empty file for each disk. Dead runs are removed before a new folder is made. |
| The checkpoint expired while a long chain was checked, and the command ignored signals. | The check came after the checkpoint, on the runtime's only thread. | It comes before, on other threads. The group is read again after it. |
| 44 of 300 runs that began together were refused. | A run asked each host once. | It asks again for five minutes. So a run with a wrong key now takes that long to fail, unless it has a `--timeout`. |
| A group of 64 disks ran out of descriptors. | All were copied at once. | Eight are. |
| Deleting a `.partial` folder by hand left a checkpoint that nothing released. | That folder was its only record. | A run releases any run's broken checkpoint that is in its way. The other run fails in any case. |
| A dead run had a disk that has since left the guest, and whose host is down. | A run had to release all of a dead run's checkpoints. | It tries for ten seconds, if it does not need that disk. |

The tests are `a_failed_run_does_not_stop_the_next`, `a_run_waits_for_hosts_that_do_not_answer_before_its_copy_and_after_it`, `a_chain_is_checked_before_the_checkpoint_is_made` and `a_large_group_is_copied_a_few_disks_at_a_time` in `lab/e2e/tests/backups.rs`.
