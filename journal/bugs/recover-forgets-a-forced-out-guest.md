# A recovery forgot the latest forced-out guest

A tester of the operator's tools found this.

A disk had once been taken by force from four hosts, which had all reported their guests gone. It was then taken from a fifth, whose guest ran on. After etcd was restored from an older snapshot, `tandem recover` listed the four and not the fifth.
The stale guest was let in by a migration, and overwrote an acknowledged write.

A recovery merges the lists of all copies of the entry, and a list has room for four hosts. It put each further copy's hosts first, however old that copy was. It now puts first the hosts of whichever copy has the later attachment.

The test is `a_recovery_does_not_let_an_older_copys_hosts_crowd_out_the_latest` in `crates/protocol/src/entry/forced_out.rs`. The fix costs nothing.
The list still forgets the earliest of five hosts that have all stayed silent.
