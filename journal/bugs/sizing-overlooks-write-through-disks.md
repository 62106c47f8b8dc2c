# `tandem sizing` overlooked write-through disks

A tester of the monitoring found that `tandem sizing` said that a load fitted, although write-through disks took much of the array. It gave destage the array's whole rate.

It now takes those disks' writes off that rate when it reads a running cluster. The test is `what_write_through_disks_take_of_the_array…`. It costs nothing.

`FULL IN` made the same mistake, and now leaves out the writes of disks that log nothing. That was checked on real processes, and has no test of its own.
