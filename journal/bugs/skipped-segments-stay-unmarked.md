# Skipped segments never got their marks

The simulator found this. Seeds 660405135, 660423000, 670007646, 670013697, 670013715 and 670014963 ended with a disk that said `lost` after a single harm. All had `skip_map` on, which is not the default.

The cause was a drive that had been erased under its daemon, which then wrote its skip map again. The next start marked the segments that it read, and declared the whole drive marked. Those that it had skipped still had zeros at both ends.
Whenever the pool cleared their bits ahead of need, the start after that took them for newly erased, and doubted every disk on the host.

The first fix had a start ignore the map of a drive that is not marked. A second reader showed that this was wrong twice over. The pool hands out unmarked segments without clearing their bits, so the map that stayed on
the drive could have hidden records. And no real daemon gets there: an erased drive comes back under a new id, and its old map does not verify under that. The simulator had kept the id.
That fix was taken back, and the simulator now clears such a drive's map.

The test is `segments_that_were_erased_while_they_were_skipped_get_their_marks_back`. It failed before the fix. That fix changed only the simulator, and so cost the product nothing.
