# How records lie on flash

A sector that holds a needed record is never rewritten, so every record is padded to the flash's sector, and its header must go somewhere.

| flash bytes for each guest byte (arithmetic) | 512 B write | 4 KiB | 32 KiB |
| --- | --- | --- | --- |
| a header sector a record, 512-byte sectors (the default) | 2 | 1.125 | 1.016 |
| the same, 4 KiB sectors (`flash_sector_size`) | 8 | 2 | 1.125 |
| a header and checksum for each 4 KiB, 512-byte sectors (not built) | 2 | 1.125 | 1.125 |

Both sector sizes are built, and the simulator draws either. On `peak`, one run each gave a p50 of 101 µs with 512-byte sectors and 115 µs with
4 KiB. The p99s were 300 and 956, the second in a run with a stall of several milliseconds, so only the medians say much. With 4 KiB sectors a
burst fills the flash in a little over half the time: format drives with 512-byte sectors where they allow it.

Sharing one padded sector among several writes would help only when they arrive together on one disk. At 400 writes a second a disk they seldom do.

One checksum covers a whole record, so reading 4 KiB of a large write reads 32 KiB. We took that for having one unit that is written, sent,
verified and repaired. It is why records are no larger.
