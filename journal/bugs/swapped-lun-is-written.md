# A LUN that was swapped in under a session was written to for a second

## How it showed

On tgt, a disk's LUN was deleted and another file was mapped at its number. The session stayed logged in, and got no unit attention. Writes that were sent within a second of the last look at the reservation landed on the other LUN.
The disk lost nothing, but the other LUN's data was overwritten. See [volume-identity.md](../volume-identity.md#a-lun).

## Cause

A write went out if the reservation had been seen within the last second, whatever had happened since.

## Options

| option | result |
| --- | --- |
| A conditional write | SCSI has none that depends on a LUN's identity. COMPARE AND WRITE depends on the blocks that it replaces, which can be equal on both LUNs, and would need a read before each write. Not tried. |
| A look before every write | It adds a command to each write of a deep queue, and a write can still be on its way during the swap. Not tried at first: see below. |
| A shorter time | Any limit is longer than some script's swap. |
| **A look whenever the session has been idle** | Chosen. It needs no limit. |

## Fix

An operation that finds no other under way forgets the last look, so the first write after any pause looks again. A busy session still looks once a second. It notices a swap sooner, since its commands fail while no LUN is mapped.

## Test

`a_lun_that_was_just_swapped_in_under_an_idle_session_is_not_written`, in `crates/array/tests/iscsi.rs`. It is the earlier test without its wait of a second.

## Cost

A write to an idle session waits for one READ RESERVATION, which the target answers from memory. At a depth of one, a write-through is four commands in place of three. The time was not measured. Mirrored writes do not wait for the array.

## A look before every write

A session with one slow read under way counted as busy, and wrote to the other LUN for up to a second. Now every write waits for a look that began after the write was ready, and those that wait together share one.
That needs neither the limit of a second nor a count of the operations under way. The test is `a_lun_that_was_just_swapped_in_under_a_busy_session_is_not_written` in `crates/array/tests/iscsi_errors.rs`.

A write to a busy LUN now waits for one or two READ RESERVATIONs, of which one is under way at a time. The effect on destage was not measured.

## A look before every command

That look came once for each operation. A tester of the fix swapped the LUN during a long trim, whose remaining commands zeroed 15 MiB of the other LUN.
The look is now made where commands are sent, so it also covers the copy of the fence and the trials of unmapping. Each command of a long trim costs one more round trip, which was not timed.
The test is `each_command_of_a_long_trim_follows_a_look_at_the_reservation` in `crates/array/tests/iscsi_errors.rs`.

## What is left, and why

A swap that happens between the look and the write's arrival cannot be seen: `still_open_a_write_that_is_on_its_way_during_a_swap…`. Only the target can close that, by the unit attention that the standard asks for.

## Attack on the limit

A second reader looked for a write that the other LUN would refuse. This was reasoned from the standards, and none of it was run.

| idea | why it fails |
| --- | --- |
| A command that names its LUN, as EXTENDED COPY does | Its data must first be on some LUN, and that write has the same gap. tgt lacks the command too. |
| COMPARE AND WRITE over the blocks and a mark | It takes one range, so the mark would have to lie beside every block. The volume would no longer be a plain image. |
| Protection information with a tag for each disk | A write is checked against the tag that it carries, and not against the one on the medium. |
| Sending the data only when the target asks for it | The swap can come before the command, and the new LUN then asks. A look between the two steps would narrow the gap, but adds a round trip to each write. |
| Reading the blocks just before, and putting them back | The read can reach the old LUN and the write the new one. Putting them back is a second write to somebody else's data. |

**Verdict.** The limit stands. The target redirects a command that has left the host, and nothing in a write can say which LUN it was meant for.
