# Under a limit, a small write waited until a large one was paid for

A reader of the journal found that this breaks LIM8, by which small and large requests pass one another. At two writes a second, a small write waited for 15 s behind one of a MiB.

A request pays after it goes, and all requests shared one debt and one queue. Small and large ones now each have their own. While both are in debt, each gets half of the rate.
Admitting a large write record by record was the suggested remedy. That would have put the limiter back into the write path, and done nothing for reads.

The test is `small_and_large_writes_pass_each_other_and_share_one_limit` in the simulator.

The cost is that a disk can be ahead of its limit by one small request more, and that a large request beside a stream of small ones can take twice as long to pay for.

The test of a dead client held a small write behind a large one, so this fix broke it. It now holds a large one.
