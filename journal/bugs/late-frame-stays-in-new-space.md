# A late frame stayed in a grown disk's new space

Seed 660411497 found bytes of the old journal in a disk that had grown.

A takeover zeroes the journal's old place. It may pass over a sector that cannot be written, if that sector reads as zeros and lies beyond all that the ring has ever held. The read alone proves nothing, since the
array's cache can show the zeros that it has just failed to write. The switch took the ring's end from the journal's tail. But a frame moves the tail only once it is counted, and a resize holds the counter.
So a frame whose records the mirrors had committed meanwhile was on the volume, and beyond the tail. One of its sectors went bad, the cache showed zeros, and a power loss brought the frame back.

| option | verdict |
| --- | --- |
| Have the resize wait for the frame. | The guest's writes are held then, and a journal that cannot be written would call every resize off. |
| Never pass over a sector. | One bad sector in 64 MiB of unused ring would stop a guest. |
| Note a frame's end before it is sent. | Built. It costs nothing. |

The test is `a_frame_that_is_on_its_way_at_the_switch_does_not_stay_in_the_new_space`, in `lab/sim/tests/changes.rs`. It failed before the fix.
