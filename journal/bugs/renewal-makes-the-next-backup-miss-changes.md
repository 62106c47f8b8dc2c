# A renewal made a second checkpoint, and later backups lacked the writes in between

A tester of backups stalled a run's destination, released its checkpoint, and detached and attached the disk. The run's next renewal made a new checkpoint under the same job name. The run exited with 0, and every later image lacked what was written between the two.

The cause was that only the job's name tied an image to its checkpoint, and that a renewal is the request that makes one.

Now a run holds to the ids that it was first given. It renews only while those exports exist. Before its release it asks once more, which also overtakes any renewal that was not answered, and fails unless the ids are the same. The release must then say that the checkpoint held. Each image records its checkpoint's id, and the next run is a full one unless the host lists that id among those that the bitmap goes back to.

A request that names an id would have been more direct. But a host of 0.6.0 refuses a field that it does not know, so the check above would have been needed as well. The id is in the URI on both releases.

The cost is one more operation in each run. The test is `an_image_is_never_taken_for_a_later_checkpoint_of_the_same_job` in `lab/e2e/tests/backups.rs`.
