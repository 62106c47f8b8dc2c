# An accepted loss was followed by another

Seed 920365313 ended with a disk that said `lost` and never drained. One host had the only copy of its log, with bad sectors in three segments.

The operator accepted the loss that the takeover could see. Within 20 ms of the opening, a read of the log met the second damaged segment, and the disk said `lost` again. After a second acceptance it met the third.
A holder lists a record until somebody reads it, and no scrub had found these. The simulated operator gives up after three rounds. A real one would have had to repeat the command once for each segment.

| option | verdict |
| --- | --- |
| Give the simulated operator more rounds. | It hides a real fault: the manual says that the command opens what is left. |
| Let the acceptance last into the epoch. | Only a takeover can void records, and guests would have read data that is then taken back. |
| Read the whole log before opening. | Records that have all their copies are not part of this loss. |
| Read the records that are short of copies. | **Chosen.** Repair would read them next anyway. |

A record that fails ends the attempt, and the next attempt gives it up too. What has been read is not read again. The cost is that such a takeover reads those records one chunk at a time before the disk opens. That was not timed on a large log.

The first story passed without the rule. Its disk opened before the loss was known, and all the damage had been found by the time of the acceptance. In the present one a start finds the first damage, as in the seed.
