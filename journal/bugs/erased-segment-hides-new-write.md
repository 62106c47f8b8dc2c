# An erased segment hid the next write

## How it showed

The owner's segments turned to zeros under its daemon while nothing was dirty. A later write was acknowledged. Then the power failed, and the
mirror's flash did not come back. The write was intact on the owner's flash, but the guest read the old data, and nothing said `lost`.
The simulator first showed it as seed 90508462.

The review of eb67427 traced that seed to this bug.

## Cause

A start knows an open segment by its first record or by its label, and takes one that is blank at both ends for empty. The label was written
only once, before the first record. A segment stays open when all its records have been destaged, and probes and the scrub look only at
segments that are needed. So nobody saw that both ends were gone, and new records went into the middle.

## Fix

`Rule::LabelAgain`: a record that goes into a segment in which nothing is needed is preceded by the label. Writes to a segment count in
order, so the record counts only once the label is durable. From then on the segment is needed, and is watched. Two labels can now be in
flight at one offset, so a completion passes over those that have finished.

Closing the segment when it is released would do as well, but would waste the rest of it at every sweep.

## Test

`an_erased_segment_hides_its_next_record` in `lab/sim/tests/rules`.

## Cost

One more write of one sector on each holder, beside the first record after a sweep that left nothing dirty. The format is the same.

## Attack

Twenty rounds of the audit's `zeroed-flash`, with 86 zeroings under load, found nothing.
