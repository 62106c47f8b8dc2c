# A change froze an owner that was cut off from its log

A tester of the core found this.

A dirty disk had migrated, and its new host then lost the peer network. The guest went on writing. A `disk resize` or `disk set --copies` closed the epoch, and the takeover that follows a change needs the whole log. Every request waited until the network was back.

A change is now refused while any of the log is out of reach. The owner looks at the start, and again just before it closes the epoch. A tester of the fix showed that a silent holder passes for up for a second, so the owner also pings its holders first. A cut that comes in the few round trips after that still stops the disk, as it does any takeover.

The test is `a_change_is_refused_while_no_takeover_could_follow_it` in `lab/sim/tests/caretakers.rs`. The cost is that a disk which says `waiting` or `lost` cannot be changed.

`still_open_a_cut_as_a_change_closes_the_epoch…`, there too, shows what is left. No last look can close that window. The owner would have to open its next epoch from its own memory, as a migration's destination does, and that has not been tried.
