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
