# A caretaker's test waited for less than `hold`

`a_standby_that_is_restarted_beside_a_dead_owner_strands_nothing` failed once on a busy machine. A caretaker had the disk, with all of its copies, and did not drain it in three minutes.

The standby had become caretaker as it stopped, closed its epoch, and opened another after its restart. A caretaker destages when `hold` has passed, like any owner, or sooner if repair stalls.
The test set `hold` to an hour, so it passed only if repair stalled. That is read from the code and the one run's logs.

It now sets `hold` to 20 s. The owner is killed right after the write, and the checks are unchanged.

The test suite found this, and the product is unchanged.
A second reader saw that with 20 s the test could pass without a caretaker's drain. It now begins with an hour again, and lowers `hold` once the owner is dead.
