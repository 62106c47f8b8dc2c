# An early `host excuse` succeeded and did nothing

A tester of the commands ran it as soon as the other hosts were up after a power cut. It exited with 0, and the fail-over that followed still waited for the excused host.

An excuse reaches only the takeovers that are already waiting, and the command returned if there was none. It now waits for takeovers that are starting or have no verdict yet.
If it has excused nothing, and the host owns disks that nobody is taking over, it fails with `nothing-to-excuse`. Keeping the excuse for later takeovers was rejected, since the operator's word would then cover writes that came after it.

The test is `an_excuse_that_comes_before_any_takeover_does_not_pass_for_done`. A script that excuses before it fails over now gets that error.
