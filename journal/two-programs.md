# Two programs, and what they share

Two fifths of the source was test tooling, and all of it was linked into the daemon that holds customers' data. `tandem` now links nothing
from `lab/`, and a test reads `cargo tree` to keep it so. Stripped, it went from 22.9 MB to 17.1 MB. `tandem-lab` depends on `tandem` as
a library, for the options that every command takes, for logging and for the manual.

## Giving the tests both programs

Cargo builds only a package's own binaries for its tests, and nearly every test of a cluster needs both programs.

| option | for | against |
| --- | --- | --- |
| look for `tandem-lab` in `target/` | nothing to change | `cargo test -p tandem` would silently use a stale one |
| run `cargo build` from the harness | the tests stay where they were | other features are unified, so crates are compiled twice; an edit during a run changes the program under test |
| a nextest setup script | builds once | `cargo test` does not run it |
| artifact dependencies | exactly what is wanted | nightly only |
| **a package that links both again** | Cargo itself keeps them fresh, under any runner | two more links in each build; the binaries need other names |

The last is `lab/e2e`. The other options were weighed and not measured. The two programs find each other by adding or removing `-lab`, so
`e2e-tandem` and `e2e-tandem-lab` need no special case. A `tandem` with no `-lab` beside it is asked whether it has `local` itself, as
releases up to 0.2.0 do. That keeps them usable as the benchmark's baselines.

## What was written twice

NBD's numbers, etcd's command line and the plots' page, palette and legend are now written once. The lab's client used to keep its own
NBD numbers so that a wrong one in the server would not be matched. Tests against libnbd and QEMU already guard against that on both sides.

**The simulator keeps its own stamps.** The stamp in `lab/guest` fills a sector with a random stream, so that no real device can compress it.
The simulator's repeats 16 bytes, so that a fleet's flash fits in RAM. I expected that the simulator could use the first and still store
only its fields, at little cost. It can, and 300 seeds print the same totals, but every sector that is stored, read or checked then
has to be generated again:

| stamp | CPU seconds for 300 seeds, two runs on a busy machine |
| --- | --- |
| the simulator's own | 10.9, 11.4 |
| the one from `lab/guest` | 21.8, 22.0 |

Fifty lines are not worth half of the seeds. Separate stamps also leave the two history checkers with no code in common.

## The OpenAPI document

The hand-written document had three tests to keep it true, and every new field had to be described twice. It now comes from the handlers
and their types, through `utoipa`, so the routes and the document cannot differ. The price is a derive on a few types in `log` and `protocol`.
