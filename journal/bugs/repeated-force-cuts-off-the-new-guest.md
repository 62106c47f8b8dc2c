# A force that was repeated after a restart ended the rightful guest

A tester of the operator's commands forced a disk to a host, restarted that daemon, and repeated the command. The new guest got errors, because the time of the last force was only in the daemon's memory.

The entry shows that a force gave the attachment, but not when, and the protocol has no calendar. Starting the five minutes anew at each restart would have made a real force do nothing.
So the daemon leaves an empty file in `socket_dir/.forces` before it answers, and goes by that file's age. It is deleted after five minutes, unless the daemon restarts first.

The test is `a_force_that_is_repeated_after_a_restart…` in `lab/e2e/tests/detach.rs`. The cost is one empty file for each force. A repeat after five minutes, or after a reboot has emptied the folder, is still a new force.
