# Measuring what production runs, and comparing designs

## The problem

Every figure up to 0.3.0 came from flash that was mapped into memory. Real drives are reached by io_uring with direct I/O, so the
benchmark left out code that every user runs. And whole runs could not compare designs: one binary's p99 ranged from 155 to 1,503 µs.

## What plays the drive

These figures are from a prototype on 0.3.0, in µs as p50/p99.

| | the device alone, beside bulk | Tandem, mixed traffic |
| --- | ---: | ---: |
| mapped memory | | 66/140 |
| **a file in memory, copied by a polling kernel thread** | 3/86 | 72/181 |
| a loop device | 47/1,909 | 118/528 |
| a file, copied by the kernel's workers | 26/116 | 232/1,599 |

The polling thread was chosen. It runs the real io_uring code, and like a drive it copies beside the host's cores and needs no waking.
It is kinder than a drive in two ways: it skips the block layer, and the system call that submits. It is harsher in one: it does one
copy at a time, at up to 2.8 GB/s. So tests of correctness still use loop devices.

It costs the product one setting, `flash_stand_in`, and about 70 lines.

## Comparing two designs

| option | what it leaves in the product | outcome |
| --- | --- | --- |
| One daemon switches between variants every 25 ms, as in [tail.md](tail.md). | A switch for each experiment. It cannot compare two layouts of threads or of flash. | Not built again. |
| Two clusters run at once on different cores. | Nothing. | Not built: two clusters of three hosts take 30 cores before any load, and cores differ in their noise. |
| **Two clusters take turns on the same cores.** The waiting one's hosts get SIGSTOP. | Nothing. | `bench --turns`. |

The first version filled both caches at once, and took turns only for the measurement. That was a wrong guess. Two spinning
generators and two polling stand-ins on each core passed work to one another once in each slice of the scheduler. One fill could not
outrun destage, and another had not ended after five minutes. Clusters now take turns from their first write to their last check.

One build against itself, under `mixed` for 3 s on two hosts of three cores, on a machine that was also compiling:

| µs | first | second |
| --- | ---: | ---: |
| small writes' p50 | 79.3 | 80.2 |
| p99 | 653 | 513 |
| the median of each turn's p99 | 284 | 331 |

So on a busy machine a short run in turns shows a change of a few percent in p50, but in p99 only one of over a quarter.

## The floor for a MiB

The goal for a MiB's processor time is twice 610 µs. That floor adds up parts that were measured apart, on loopback: 380 µs at the owner
and 230 at the mirror, for copies, checksums, encryption and TCP. It is a constant, so it does not follow the machine as the floor for
latency does. The first measurement, with polling off, was 2,448 and 2,510 µs.

## The goals at f3d20821

**Every goal that was measured is missed.** These are the median (and the worst) of three runs of `tandem-lab bench-goals -- --no-drain --duration 2500ms` at f3d20821,
on the polled drive with default settings. The machine is virtual, with 32 cores. Its hypervisor held cores back during two of the runs, so the undisturbed
one is shown too. Latencies are small writes' p99 in µs. The floor took 106 (132), and 120 (133) at the quiet rate.

| goal | median (worst) | undisturbed run | limit |
| --- | ---: | ---: | ---: |
| `peak` | 278 (321) | 278 | 200 |
| `quiet` | 296 (303) | 296 | 200 |
| `mixed` | 2,080 (4,387) | 4,387 | 212 |
| `database` | 4,946 (22,769) | 1,357 | 212 |
| `mixed-migrating`, one run | | 1,456 | 258 |
| `two-cores` | 85,224 (fell behind) | 85,224 | 318 |
| `mixed-nbd` | 9,497 (10,171) | 7,602 | 300 |
| `twice-peak` | 30,519 (1.5 s) | 30,519 | 1,000 |
| `plain-nbd`, where QEMU took 893 (40,315) | 241 (2,303) | 241 | 179 |
| `peak-cores` | 1.78 (2.35) | 1.71 | 1.25 |
| `mixed-cores` | 3.34 (3.55) | 3.33 | 2 |
| `mib` | 4,196 (6,155) | 3,684 | 1,220 |

`database-migrating` and `max-rate` were not run.

## How Tandem is measured

The job is to acknowledge a VM's small write, durable on two hosts' flash, while the fleet is at peak and
destage runs. **The main number** is p99 of writes up to 16 KiB, on the worst host. The goal is under 200 µs.
This section gives the method; [benchmarks.md](../docs/benchmarks.md) has the results.

    tandem-lab bench                  # the main number, beside the floor
    tandem-lab bench --workload mixed --runs 5 --subjects tandem,old=/path/to/old/tandem,floor
    tandem-lab bench-goals            # every goal of the data path, a line each
    make bench                        # every comparison, five times each; redraws docs/plots
    make bench BASELINE=v0.2.0=/path/to/old/tandem
    tandem-lab bench-plot docs/plots/peak-vhost.csv    # draws a plot again from its figures

`make bench` measures the profile-guided build, as the packages have it. `make pgo` leaves that in `target/pgo`, with a `tandem-lab`
beside it that measures it. `target/release` has the plain build, which is slower.

It prints one table, with a column for each subject: the median of its runs, the worst run in brackets, and ratios to the
floor. `--details` adds every figure of every run, and `--json` prints them all as one document. A wrong read or a lost
connection ends the benchmark with an error and no figures. Use a quiet machine: threads are pinned, so they cannot move
away from other work.

### The conditions

`tandem-lab bench` starts a local cluster in `/dev/shm`, and removes it afterwards. The processes and
the rates are real. The sizes are scaled, and flash and the array are files with injected waits.

| | |
| --- | --- |
| load | 8,333 writes a second and 21 disks for an average host. Every host also mirrors. |
| skew | The busiest host has 1.5 times the mean. The busiest tenth of disks makes 40% of the writes. |
| flash | A file in memory, reached by io_uring with direct I/O. A kernel thread on a core of its own plays the drive: a write takes at least 20 µs, and a read 80 µs. That thread's time is left out of a host's cores. `--flash-io mapped` maps the file instead, and reads then take 20 µs too. It is sized so that the run leaves it about 70% full. |
| array | Its own process: 4 ms, and 625 operations a second for each host, one for each started 64 KiB. |
| start | Each host's own dirty data is at least 13% of its flash, written in the workload's own shape, and destage is under way. |
| disks | For `plain` and `peak`, four times the flash for each host, so that few writes are overwrites. For `mixed` and `database`, the part in use is 17% of the flash. A disk's size follows its load. |
| cores | Four for each host, two for the array and etcd, and one for each thread of the generator. |
| front end | vhost-user-blk, unless you pass `--front-end nbd`. |
| settings | The defaults, TLS included, unless you pass `--set`, `--polling` or `--no-tls`. |

`--cores N` gives each host N cores, and `--cores 0` lets everything share the machine, as it also does on a machine too small
for four. The table's heading says which it was. `--machine-cores LIST` keeps the whole run on those cores. `--busy` runs a
spinning thread on every core that is left over. A release too old to have the `cores` setting is confined from outside.

If the cluster would not fit in `--dir`, the run is shortened, and says so.

To measure a real disk, pass `--flash-dir` a folder on it. The array and etcd stay in memory, since they stand for other
machines; `--dir` would put them on the disk too. Every host's flash then shares that disk, so three hosts at peak ask it for
50,000 durable writes a second. Lower `--rate` until the disk keeps up.

Every report says how flash was reached, as `/proc` shows it. `--loop-device` gives each host a loop device in memory instead, which it reaches as it would a drive: by io_uring
and direct I/O. A loop device has one worker that does all its copying, which slows the floor too.
`--link 10` puts each host in a network namespace, behind a link of 10 Gbit/s each way, and `--link 0.3` behind one of 300 Mbit/s. Both need root.

| `--workload` | requests |
| --- | --- |
| `plain` | Aligned, random 4 KiB writes. |
| `peak` | 80% of writes are 4 KiB, the rest 512 B to 16 KiB, and 3% are misaligned. A sixth of requests come in bursts of up to 15, 30 µs apart. For 100 writes there are 10 reads and 2 flushes. |
| `mixed` | As traced VMs behave. Half are reads. Writes and reads alike are 512 B to 1 MiB: 24% under 4 KiB, 37% exactly 4 KiB and 85% at most 16 KiB, with a mean of 21.5 kB, and 19% are sequential. Every fourth guest is misaligned. A fifth of requests come in surges, and the rest have `peak`'s bursts. |
| `database` | Half of the writes are FUA appends of 512 B to 8 KiB to a log. The other half are pages of 8 or 16 KiB, and all come in surges. For 100 writes there are 70 reads of pages and 5 flushes. Over vhost-user, which has no FUA, an append is a write and then a flush, timed as one. |
| `debt` | Two bulk writers a host, flat out with random 64 KiB writes, beside 19 disks that ask for half of their share of the array. |

`--bulk 500` adds bulk writing to a workload. The busiest host's quietest
disk also writes 1 MiB blocks at 500 MB a second and 2,000 blocks of 4 KiB a second, both with random arrivals. Flash is enlarged
to hold it all, so the dirty share at the start is under 13%. The bulk writes, and all small writes of that disk, are
reported apart, and are not in the main number.

A *surge* adds ten times a disk's mean rate for 1 to 9 ms. Each disk has its own, at random.

For `mixed` and `database` each disk is first written from end to end, three quarters of it by writes of 1 MiB, and reads land
anywhere in it. So a small read often falls inside a large write, and a large read spans many small ones. In `peak`, reads are of
recent writes. In all three, one or two reads for every 100 writes are *cold*: of a block that nobody has touched. The array
could not serve many more. Cold reads are reported apart, and `read_hit_share` is the hosts' own count.

### The generator

- **Open loop.** Each disk's requests fall due at random, and latency counts from then. A request that was still
  unsent a second after the end is counted as `unsent`, with the time that it had waited.
- **Lateness** is the part of latency for which the generator could have sent a request and had not. It is included in
  every latency, and also shown by itself. If its p99 is not small beside the result, the machine was too busy.
- **Data is never handled while a request is timed.** A write's data is made in the guest's own memory up to 2 ms before it is
  due, and a read is checked there after its answer has been timed. Both go 8 KiB at a step, the most urgent first, and every guest
  is polled again within about 2 µs. Over NBD the data must also cross a socket, which it does 32 KiB at a time.
- Its threads spin, one for each host or more. With no cores to spare they sleep instead, lateness grows, and the report says
  `generator polls false`.
- Two requests in flight never share a sector. One that would is moved elsewhere, and keeps its kind and its size.
- **Every sector says who wrote it**: the run, the disk, the sector and a version, in data that does not compress. Every
  read is compared with a ledger. So is every sector of the array's files, after a final drain.
- That drain would take hours at 625 operations a second, so once the measuring is over the array is restarted
  with a vast budget. `--no-drain` leaves that check out, for quick trials, and the report says so.
- Percentiles are exact: every request's latency is kept. The first half second is a warm-up, and is left out.

### What it is compared with

`--subjects` takes a list, and `--runs 5` goes through it five times. Machines are noisy: quote the ratio and the worst run.

| subject | is |
| --- | --- |
| `tandem` | This build, or `--binary PATH`. |
| `'NAME=[PATH] [FLAGS]'` | A variant: another build, or this one, with its own `--cores`, `--flash-io`, `--busy`, `--front-end`, `--loop-device`, `--link`, `--set`, `--env`, `--polling` or `--no-tls`. Keep a build's `tandem-lab` beside its `tandem`, as `PATH-lab`. |
| `floor` | [The least that a mirrored write could cost](#the-floor), under the same generator and workload, on the same cores and flash. It has vhost-user only, whatever `--front-end` says. |
| `qemu` | QEMU's `quorum` of a local file and a second process over TCP, with an I/O thread for each disk. Use QEMU 10: 7.2 stalls for tens of milliseconds. |
| `nbdkit` | One copy, in a file. NBD only. |
| `ceph` | RBD with two copies: a BlueStore OSD for each host, and a `qemu-nbd` for each disk, with no client cache. NBD only. |
| `--uri URI` | Any NBD export or vhost-user socket, once for each disk. **Its data is overwritten.** |

QEMU, nbdkit and Ceph get no injected wait and no TLS, which favours them.

Ceph is measured only on request. It needs far more processor time for each write than the others, so give it a rate that it can hold.
A variant with `--on-ceph` is Tandem in front of the same Ceph, whose OSDs then run on cores that the hosts do not use. It has the peers' small disks and
starts with no backlog, and its images are checked after a drain. `make deps` installs Ceph. The script unpacks QEMU's driver for it into `.tools/`:

    export PATH=$(scripts/fetch-ceph):$PATH
    tandem-lab bench --subjects 'tandem-on-ceph=--on-ceph,ceph' --front-end nbd --workload plain --rate 1000 --runs 3

### The floor

[`lab/floor`](../lab/floor/src/lib.rs) is a whole data path and nothing else. It has no recovery, no control plane and no array. Each host is a process, and is mirrored by the next.
A write is copied from the guest, escaped, summed, given a digest, encrypted, sent over TCP, verified, stored on both hosts and committed in order.
A read is fetched and verified, and waits for its proof from the mirror. Destage's reads are imitated, and a cold read returns zeros at once.

One thread makes every decision. Each further core of a host, up to three, has a link thread, and those take the batches in turn. With one link thread, large writes go in pieces of 32 KiB
with 64 KiB in flight. With more, both sizes are halved. Large reads reach the drive 32 KiB at a time, 20 µs apart. Every thread always polls, so the floor says nothing about cores burnt,
and its times mean little unless its hosts have cores of their own.

### On your own cluster

`tandem-lab bench site` runs the same generator against one host of a running cluster, and so measures its real drives, network and array.
Attach some scratch disks to the host, and name their sockets, the one that is to be busiest first. **Their data is overwritten.**

    h2$ tandem-lab bench-echo 192.0.2.12:7420
    h1$ tandem-lab bench site --machine-cores 0-1 --echo 192.0.2.12:7420 --duration 20s --uri /run/tandem/scratch{1..21}.vhost

It prints the small writes' latency beside a bare round trip of 4 KiB to the hosts in `--echo`, which it times under the same load. A write
cannot take less than that round trip and one write to flash. `tandem host trace h1`, run meanwhile, says where the rest went.
The echo admits anyone and has no TLS, so stop it afterwards.

| flag | |
| --- | --- |
| `--workload`, `--rate` | As above. The default is `peak` at 8,333 writes a second. |
| `--machine-cores` | Cores that the daemon does not use. The generator spins on the last of them. |
| `--start-at TIME` | Run the command on every host with the same time, to load the whole cluster at once. `--details` shows each second's p99 and longest write. |
| `--ledgers DIR` | Keeps a record of what was acknowledged, even if the host dies, so that the next run on the same disks checks that too. |
| `--no-drain` | Leaves out the last step, which reads every disk from end to end and checks all that was written. On large disks that step is long. |

### Comparing two designs

Whole runs of one build can differ by more than most changes gain. `--turns` compares up to four variants within one run:

    tandem-lab bench --turns --workload mixed --subjects tandem,old=/path/to/old/tandem

All their clusters are up at once, on the same cores. Each gets a turn of 0.1 s with the same arrivals, while the others' hosts are
stopped. The 15 ms that lead into a turn are not measured. This works for `latency`, `reads`, `max-rate`, `bandwidth` and `one-disk`.
Use it to choose between designs, and whole runs for figures to publish, since a backlog cannot outlast a turn.

On a busy machine, compare `typical_p99_us`. It is the median of the p99s of each tenth of a second, so it hides rare stalls.

### The goals

`tandem-lab bench-goals` measures each goal three times, in turn with what it is compared with, and prints a line for each. Name goals
to measure only those. Flags after `--` go to every run, as in `bench-goals mixed,two-cores -- --duration 3s --no-drain`.
A goal is judged by its median unless its limit says otherwise, and is missed if any run has an error or falls behind.
With `--faults` it measures the goals for how long a fault may hold a guest instead, which needs root. `settled_p99_us` and `settled_read_p99_us` are those of small writes and of hits, from two seconds after the fault.

| goal | figure | limit |
| --- | --- | --- |
| `peak`, `quiet` | Small writes' p99 under `peak`, and at a fiftieth of its rate. | 200 µs in every run |
| `mixed`, `database` | The same under those workloads. | 200 µs |
| `two-cores`, `database-two-cores` | `mixed` and `database` on two cores. | 1.5 times the floor's on two cores |
| `twice-peak`, `database-twice` | `mixed` and `database` at twice their rate. | 1 ms |
| `destage` | The share of the array that destage uses under `mixed`. | 0.95 |
| `bulk` | What one disk writes of the 2 GB a second that it offers beside `mixed`. | 1,500 MB/s |
| `far-mirror` | What one disk writes of 6,000 writes a second, on flash that takes 10 ms. | 5,900 |
| `repair` | What a host repairs under `mixed`. | half of an idle host's |
| `beside-bulk` | The other disks under `mixed`, while one writes 1 MiB blocks at 2 GB a second. | 400 µs |
| `mixed-migrating`, `database-migrating` | The disks that stay, while ten migrate. | 400 µs |
| `repairing` | `mixed` during the repair after a mirror's death. | 400 µs |
| `mixed-nbd` | `mixed` over NBD. | twice that over vhost-user |
| `plain-nbd` | `plain` over NBD. | a fifth of QEMU's |
| `mib` | The owner's and the mirror's processor time for a MiB written, with polling off. | 1,750 µs |
| `max-rate` | Small writes a second on a host that also mirrors, on mapped flash. | at least 500,000 |
| `peak-cores` | The cores that an average host burns under `peak`, without its stand-in's. | 2 |

Where the floor itself takes over 160 µs under the same workload, 1.25 times the floor counts in place of 200 µs. The table shows the floor under `beside`, and the limit that applied.

### Scenarios

| `tandem-lab bench …` | does | its figures |
| --- | --- | --- |
| `latency` (the default) | Runs the workload. | `worst_host_p99_us` |
| `search` | Doubles, then bisects, with a fresh cluster for each rate, until p99 just holds `--goal`. Hosts are even in `plain`, the default. | `highest_rate_within_goal` |
| `max-rate` | Keeps 16 writes in flight on every disk. It starts with 128 MB dirty, and `--rate` is only a guess that sizes the flash. | `writes_per_second_per_host` |
| `overload` | Finds one host's limit as `max-rate` does, and offers a fresh cluster twice that in an open loop. | `share_of_limit_when_overloaded` |
| `machine` | `max-rate`, with as many hosts as the machine has cores for, generators included. | `achieved_writes_per_second` |
| `bandwidth` | One host writes 64 KiB to 1 MiB flat out, and then reads the same sizes from flash. | `write_megabytes_per_second`, `read_megabytes_per_second` |
| `one-disk` | The same for one disk, with `--depth` requests of 1 MiB in flight. `--rate` is a guess in MiB a second, which sizes the flash. | the same |
| `reads` | `peak`, with reads of dirty, clean and cold blocks. | `small_read_p99_us`, `miss_over_bare_array_p50` and `_p99` |
| `operations` | On one idle disk, one request at a time: reads of 4 KiB and 1 MiB from the disk and from a checkpoint's export, and trims and zeroes of 4 KiB and 16 MiB. It drains 520 MiB, one block, the trims and the zeroes, with an array that has operations to spare. | `small_read_p50_us` and the like, `drain_megabytes_per_second`, `small_drain_seconds` |
| `idle` | Leaves the disks attached and connected. | `host_cores_most` |
| `mirror-loss` | At peak, kills a fourth host that only mirrors, or stops it with `--fault pause`. With `--bulk`, the disks that it mirrors take the turns, and the fault comes at a random moment. | `longest_write_us`, `longest_small_write_us`, `p99_during_repair_us`, `protected_again_after_seconds` |
| `dead-flash` | Dirties one disk with 800M, pauses the array, and makes the mirror's flash fail every request. When the disk is protected again, destroys its owner and checks every sector. It needs root, for FUSE. | `most_underprotected_bytes`, `shown_after_seconds`, `protected_again_after_seconds` |
| `hung-flash` | At peak, hangs the busiest host's flash for good, and then drains that host's disks at the array's budget. It needs root too. | `longest_request_us`, `drain_seconds` |
| `slow-flash`, `slow-mirror` | Restarts the busiest host, or one that only mirrors, with flash that takes 20 ms, and then runs the peak. | `longest_request_us`, `longest_small_write_us`, `settled_p99_us` |
| `slow-holder` | Migrates a host's disks away, and at peak slows that host's link to 10 Mbit/s. It needs root. | The same. |
| `slow-array` | At peak, restarts the array with three times its latency. The waits include the restart. | The same. |
| `power-cut` | Kills every process under dirty disks, and starts them again, etcd last. | `served_after_seconds` |
| `failover` | Dirties one disk (`--dirty`), kills its owner and forces it to another host. Then kills and restarts that host. Each time ends when old data has been read and a write acknowledged. | `failover_seconds`, `restart_seconds` |
| `host-failover` | With every host under `mixed` at the peak's mean, kills one that has `--lost-disks` (10) and `--dirty` (2.4 GB), or stops it with `--fault pause`, and runs `tandem host failover` at once. Each guest then makes one write and one read of a random block, and goes on at its old rate. The run ends when all is protected, or after `--duration`. | See [below](#a-hosts-death). |
| `cold-start` | As `host-failover`, but no survivor has any of the lost disks' data, so each of their reads misses at first. They ask for about twice what the whole array can give. The misses that count are the survivors' own cold reads, from the kill on. | `miss_over_bare_array_p99`, `array_busy_share` and `_before`, `cold_disk_reads_per_second` |
| `clean-restart` | Runs `mixed` on one host, stops it for `--duration` (60 s) while caretakers take its disks, and runs `mixed` again for 2 s from its start. Then overwrites everything, stops it again, puts back the flash of the first stop, and checks every read. | `hit_share_before_stop`, `_after_stop` and `_on_older_flash`, `stop_seconds` |
| `replay` | Plays the trace in `--requests` on an empty cache, one request at a time for each disk. A line is a disk's number, `R` or `W`, the first sector and the number of sectors. | `read_misses`, `array_read_ops`, `reading_seconds` |
| `full-size-failover`, `full-size-restart` | 21 disks of 300 GB have `--dirty` (400 GB) in 4 KiB records. Their host dies and the other `--hosts` take them, or it restarts. The hosts are the production protocol inside the benchmark, on three threads each and the real clock. Flash is made up, at 3 GB/s, and so are links of `--link` (10) Gbit/s. There is no TLS and no other load, and etcd and the array answer at once. A restart needs 8 GB of RAM. | `first_write_seconds`, `first_read_seconds`, `indexes_loaded_seconds` |
| `migration` | Under `mixed` at peak, moves the ten busiest disks of the busiest host at once. As QEMU does, each guest connects to its destination early, and at the switch finishes what is in flight and starts its ring there. Unlike a paused VM's, its requests fall due meanwhile. With `--workload peak`, reads are of clean data that the source had cached. Hits are the destinations' own count. etcd gets two spare cores, if there are any. | `longest_wait_us` of any request, `longest_small_write_us`, `other_disks_p99_us`, and the first and third from before the move; `first_second_hit_share`; the guests' own `longest_stop_us` and `longest_ring_start_us` |
| `debt` | Waits until dirty data stops growing, and holds the cache full for `--duration`. | `fair_share_p99_us`, `seconds_without_progress`, `underprotected_most_bytes` |
| `flood` | On loop devices and links of 1 Gbit/s, for ten minutes, one host's guests read cold disks, fragments, and disks that keep failing over, and write flat out, beside a neighbour that reads 200 cached blocks a second. `make flood` runs it, as root. | `flash_failures`, `link_drops`, `ram_beyond_index_most_bytes`, `neighbour_read_longest_us`, `neighbour_read_once_sent_longest_us` |
| `fleet` | Runs `--hosts` at 100 writes a second each, with the array's budget scaled alike. | `status_seconds`, `etcd_writes_per_second`, `host_cores_mean` |

#### A host's death

In `host-failover` every time counts from the signal. The lost disks are written once from end to end, in pieces of up to 1 MiB or, with
`--small-records`, of 4 KiB. Their guests have nothing in flight when the host dies. Each survivor starts with 512 MB dirty.

| figure | means |
| --- | --- |
| `dirty_at_failover_bytes` | What the lost disks really had dirty. Their host holds destage back until its flash is 55% full, so nearly every block that a first read can pick is dirty. |
| `first_write_seconds`, `first_read_seconds`, `served_after_seconds` | Of the slowest disk, and the later of the two. Guests start when the command has returned for all disks, which is `failover_command_seconds`. |
| `moved_protected_after_seconds`, `protected_again_after_seconds` | When `status` first showed the lost disks protected, and all disks. `null` if it never did, and then `ended_unprotected` is 1: medians leave such runs out. With `--fault pause` each look takes half a second or more. |
| `repair_megabytes_per_second`, `best_repair_…` | The bytes repaired, for each survivor on average: from the signal to the end, and in the best second. |
| `p99_during_repair_us`, `longest_small_write_us` | The survivors' own small writes, from the signal to the end, on the worst host. |
| `p99_after_repair_us` | The same in the two seconds that follow, when the survivors have the moved guests and nothing to repair. |

#### Some common questions

Each follows `tandem-lab bench --runs 5`.

| question | arguments |
| --- | --- |
| Does traced traffic fit at twice the peak? | `--workload mixed --rate 16666` |
| What does one host do at a given rate? | `--owners 1 --workload plain --rate 200000 --duration 2s` |
| What do more cores buy? | `max-rate --subjects 'one=--cores 1,four=--cores 4'` |
| Do small writes wait for bulk? | `--workload mixed --bulk 500` |
| And when the mirror goes silent? | `mirror-loss --fault pause --workload mixed --bulk 500` |
| Where did the slow writes wait? | `--trace 4s`, with any scenario |
| How long does a fail-over take with 20 GB dirty? | `host-failover --dirty 20G --small-records --duration 3s --no-drain` |
| How fast is it on a block device? | `--loop-device` |
| What does a full hypervisor cost? | `--subjects tandem,full=--busy` |
| Does it work on two cores? | `--machine-cores 0-1 --subjects tandem` |

### The figures beside the number

| figure | means |
| --- | --- |
| `worst_host_p50_us`, `_p99_us`, `_p99_9_us` | Writes up to 16 KiB, on the host where each is highest. Tables call them small writes. |
| `small_read_…`, `large_read_…`, `large_write_…` | On the host where their p99 is highest. Small is up to 16 KiB, and these reads are of cached data. |
| `bulk_write_…`, `small_write_beside_bulk_…`, `bulk_achieved_megabytes_per_second` | With `--bulk`: the 1 MiB writes, and the small writes of the disk that is making them. |
| `backlog_at_end_us`, `hosts_that_fell_behind` | The median wait of the requests due in the last tenth of the run, on the worst host; and the hosts where that is over 10 ms. |
| `generator_busy_share` | How much of its time the busiest thread of the generator had work. Near 1 it may be what limits the rate: raise `--threads`. |
| `least_dirty_share_at_start` | Dirty data over flash, on the owner that has least. |
| `worst_disk`, `worst_second` | The small writes of the disk, or the second, with the highest p99. |
| `bare_array_…` | In `reads`: the array by itself, through the hosts' own client, before the disks are written. |
| `array_busy_share`, `array_reads_busy_share` | How much of its write budget, and of its read budget, was used during the run, by its own count. |
| `guest_writes_per_array_op` | Writes settled during the run, by overwriting or destage, over the array's write operations. Writes that only added to the dirty data don't count. Dirty data falls in steps, so use a run of 10 s or more. |
| `array_ops_over_fewest` | All write operations, the final drain's included, over the fewest that cover exactly the written sectors. Bridging gaps can take it below 1. |
| `full_size_peak_lasts_hours` | At those writes for each operation, how long a host with 3 TB, which starts with 400 GB dirty and mirrors as much, could take 8,333 writes a second. It is computed, not measured. |
| `host_cores_…`, `host_ram_most_bytes` | From `/proc`, polling included. RAM is anonymous memory. |
