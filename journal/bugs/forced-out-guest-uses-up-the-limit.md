# A forced-out guest's queue used up its successor's limit

A tester of the core queued 128 reads behind a limit of five a second, and forced the disk on the same host. The new guest's first read took 23 s.

The limiter let its queue go only once the host had no attachment at all. So the old guest's reads were paid for one by one, although each then got an error.
It now lets go, unpaid, whatever belongs to an attachment that has ended.

The test is `a_forced_out_guests_queue_does_not_use_up_its_successors_limit` in the simulator. The fix costs one pass over the queue when the attachment changes.
