# A drive that had been erased got guests' data again

**Found by** a tester of the operator's tools.

**How it showed.** A drive was removed and erased, and the daemon restarted before it was pulled. The config named it by another path, so the host formatted it and filled it. Two drives that changed paths had the same effect.

**Cause.** The erasure wiped the drive's id. Only the text of its last path then kept a start from formatting it.

**Fix.** The erasure's last write replaces the first superblock with a tombstone, which is one sector with a sentence and the drive's id. A host treats that id as it treats the superblock of a drive that was removed with `--keep-data`. To `host drive add`, and to any other host, the drive is blank.

Two other marks were weighed. The mark of an unused segment would be blank to 0.6.0 too, but has no id, so one erased drive would pass for another. Comparing device numbers does not outlast a boot.

**Cost.** Release 0.6.0 takes the tombstone for somebody else's data. It leaves the drive alone, and adds it only once the first MiB has been zeroed, as its error says. A drive that 0.6.0 erased has no tombstone, and is still known only by its path.

**Test.** `an_erased_drive_stays_out_at_any_path_until_it_is_added_again`.
