# The three failures together, on real processes

Debt, a repair storm and a wave of maintenance had met only in the simulator. [lab/storm](../lab/storm/README.md) plays them on real processes.

## The question that only many machines can answer

With 240 hosts in debt at 2 million writes a second, do repair and evacuation spread over the fleet and end near the network's limit, while disks
within their fair share never wait for a second? One machine cannot say, for three reasons:

- It has cores for four hosts at the peak's rate, or for thirty at a thirtieth of it. Its repairs are of megabytes, so they show only fixed delays.
- A rack there is a quarter or a sixth of the fleet, and not a twelfth. Every host is every other's partner, so no host can be overrun by its 24.
- A rack's death or evacuation moves 420 disks at once, through one etcd, while twenty commands each look at 240 hosts.

## Choices

**Guests stay on their machine.** A guest that followed its disk would need its ledger sent along, and a host that is cut off cannot send it. So a guest
reaches a moved disk through a forwarder, and one process holds both its old and its new connection. Moved disks pay a round trip and NBD for that.

**Machines meet at a barrier, and have no timetable.** With fixed times, each act would last for its worst case, and a rack could be killed while
the last host's repair still ran. That may lose data within the promises.

**A host cuts off its own daemon,** with firewall rules for that daemon's group. Its guests and the operator's commands keep the network.

**Only the quieter half of the disks is aged.** At the peak's rate, 14 GiB of flash holds under three minutes of log, so the busier disks must be destaged as the
run goes on. They are small. The quieter ones get scattered sectors that take minutes to destage. At an eighth of the sizes and rates, four hosts
were 25%, 31%, 35% and 38% full after each 40 s of load, and their oldest log was never freed.

**Hours of hedges cannot be made in a minute here.** The known issues' scripts get 2,000 a second, because their owner never pauses and has a quick mirror. When every
host is an owner, its own pauses lengthen the round trip that it expects. These are a host's hedges in 10 s, with eleven disks being aged, on four busy cores:

| pause | runs between pauses, in pauses | hedges |
| ---: | --- | ---: |
| 3 ms | 1 to 4 | 225 |
| 6 ms | 0.5 to 2.5 | 277 |
| 6 ms | 1 to 4 | 452 |
| 20 ms | 0.2 to 1.2 | 409 |
| 20 ms | 0.5 to 2.5 | 1,212 |
| 20 ms | 1 to 4 | 1,436 |

With cores to spare, pauses of 22 ms gave 9,500 in 30 s. The default of 100 s so gives 10,000 to 30,000, which is 5 to 14 minutes at the 37 a second of
[the last run on 240 hosts](where-the-time-goes.md). What a million hedges cost must be measured on one host.

**Two mistakes in the script showed in rehearsals.** The first run had 130 spells of long waits, of up to 6.7 s. Its generators had shared their processor time with dozens of
commands. With a session and a priority of their own, the next run had three, of 1.0 s. Later, an evacuation that was given up passed for a repair that had ended.

## The rehearsals

Each is one run, on a machine that others were using. None lost anything or gave a wrong answer.

| hosts, racks | cores | writes a second for a host | build | waits of a second within a fair share | fullest |
| --- | ---: | ---: | --- | --- | ---: |
| 12, 4 | 4 | 500 | b40cb67d | 3, of 1.0 s | 79% |
| 12, 4 | 4 | 300 | b40cb67d | none | 64% |
| 12, 4 | 4 | 300 | 527c8d5e | 1, of 1.0 s | 64% |
| 30, 6 | 22 | 250 | 527c8d5e | none | 56% |
| 4, 4, with only a host's death | 22 | 8,333 | 527c8d5e | none | 54% |
| 12, 4, with too little flash | 4 | 300 | b40cb67d | 67, of up to 62 s | **100%** |
| 12, 4, with too little flash | 22 | 300 | 527c8d5e | 98, of up to 61 s | **100%** |

The waits of 1.0 s came while disks migrated, on four cores with no idle time. In those runs the slowest `--finish` took about as long. With 22 cores it took 0.46 s.
At the peak's rate, 965 MB had two copies again 3.2 s after the death, which is 87 MB a second for each survivor.

### The hard case: an evacuation without room

    lab/storm/run rehearse --kit target/storm --flash-mib 512 --array-iops 40 --load-seconds 40 --wave-racks 1 --patience 60

Eight survivors were up to 68% full when three of them were evacuated, so the other five had no room for it. Repair stopped neither at 90% nor at its own
mark of 95%: one host went from 79% to 100% in under two seconds. Every disk of the full hosts then wrote through, and a third of the offered writes were done. What the arrays took in fell from 1.1 MB a second for a host to
0.38, and to 0.23 with the later build. In the first run that host was still 97% full twenty seconds later, and the evacuations were given up after a minute.
[marks-of-space.md](marks-of-space.md) has what became of this.

## Thirty hosts on one machine

This is the report of the fourth run above. Each host had 21 disks, 512 MiB of flash and 60 operations a second at the array. The other options were
`--hot-mib 32 --aged-mib 32 --age-rate 60 --load-seconds 20`. All hosts shared the same 22 cores, at low priority.

### Verdicts

| claim | holds | evidence |
| --- | --- | --- |
| Every step ran. | yes | 35 machines reported. |
| Nothing is lost, and no answer is wrong. | yes | Reads checked 3,751,980 sectors. The arrays' files were checked in 24,754,880 of 24,760,320; the rest were last given a write that was not acknowledged. 54 old guests were not served by their stale owners. |
| Repair ends while the load goes on. | yes | There were 4 faults. |
| No disk within its fair share waits for a second, unless its own host has failed. | yes | Disks whose host had failed had 184 such spells, with waits of up to 4.1 s. |
| No host passes 90% full. | yes | The fullest reached 56.1%. |

### Phases

Seconds from the start of the act, among the machines that had such a phase.

| act | phase | machines | half | 90% | last | the last |
| --- | --- | --- | --- | --- | --- | --- |
| `up` | done | 35 | 2.8 | 2.9 | 2.9 | h7, h26, h14 |
| `up` | **the whole act** | 35 |  |  | 2.9 |  |
| `disks` | done | 35 | 6.4 | 6.4 | 6.5 | h27, h19, h15 |
| `disks` | **the whole act** | 35 |  |  | 6.5 |  |
| `age` | **the whole act** | 35 |  |  | 30 |  |
| `load` | **the whole act** | 35 |  |  | 20 |  |
| `host` | its disks have their copies | 9 | 1.9 | 2 | 2 | h23, h15, h7 |
| `host` | failed over | 1 | 2 | 2 | 2 | h11 |
| `host` | restarted guests have caught up | 1 | 2 | 2 | 2 | h11 |
| `host` | **the whole act** | 35 |  |  | 8.7 |  |
| `rack` | its disks have their copies | 21 | 2.4 | 2.7 | 2.8 | h18, h20, h27 |
| `rack` | failed over | 6 | 2.6 | 2.7 | 2.7 | h34, h28, h10 |
| `rack` | restarted guests have caught up | 6 | 2.6 | 2.7 | 2.7 | h34, h28, h10 |
| `rack` | **the whole act** | 35 |  |  | 8.8 |  |
| `wave rack2` | migrated away | 11 | 2.3 | 3.6 | 3.7 | h24, h18, h12 |
| `wave rack2` | taken from a stale owner | 6 | 7.6 | 7.8 | 7.8 | h6, h30, h22 |
| `wave rack2` | restarted guests have caught up | 6 | 7.6 | 7.8 | 7.8 | h6, h30, h22 |
| `wave rack2` | its disks have their copies | 19 | 11 | 12 | 12 | h21, h23, h29 |
| `wave rack2` | evacuated | 5 | 14 | 15 | 15 | h18, h12, h6 |
| `wave rack2` | restarted | 5 | 15 | 15 | 15 | h18, h12, h24 |
| `wave rack2` | **the whole act** | 35 |  |  | 16 |  |
| `back to rack2` | migrated back | 5 | 3.4 | 3.5 | 3.5 | h30, h12, h6 |
| `back to rack2` | **the whole act** | 35 |  |  | 3.5 |  |
| `wave rack3` | migrated away | 11 | 2 | 3.4 | 3.4 | h13, h25, h31 |
| `wave rack3` | taken from a stale owner | 8 | 7.1 | 7.4 | 7.4 | h31, h7, h16 |
| `wave rack3` | restarted guests have caught up | 8 | 7.1 | 7.4 | 7.4 | h31, h7, h16 |
| `wave rack3` | its disks have their copies | 17 | 11 | 11 | 11 | h8, h26, h27 |
| `wave rack3` | evacuated | 5 | 13 | 13 | 13 | h19, h7, h13 |
| `wave rack3` | restarted | 5 | 14 | 14 | 14 | h19, h7, h13 |
| `wave rack3` | **the whole act** | 35 |  |  | 14 |  |
| `back to rack3` | migrated back | 5 | 2 | 2 | 2 | h31, h25, h7 |
| `back to rack3` | **the whole act** | 35 |  |  | 2 |  |
| `verify` | read back | 30 | 14 | 16 | 16 | h16, h34, h26 |
| `verify` | drained | 30 | 18 | 18 | 19 | h16, h34, h28 |
| `verify` | array checked | 2 | 19 | 19 | 19 | a4, a3 |
| `verify` | **the whole act** | 35 |  |  | 20 |  |

### Repair and its limit

The limit is the bytes that were copied, spread evenly over all live hosts at the lesser of the median link's speed and `repair_bytes_per_second`. Links were measured before the load, all at once. Copying lasts from the first byte to the last.

| act | MB copied | ended at, s | copying, s | MB/s a host | link, MB/s | limit, s | copying over it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `host` | 40 | 2 | 2.5 | 0.55 | 875 | 0.002 | 1,590 |
| `rack` | 389 | 2.8 | 3.3 | 4.9 | 875 | 0.02 | 179 |
| `wave rack2` | 456 | 12 | 8.6 | 2.2 | 875 | 0.02 | 397 |
| `wave rack3` | 545 | 11 | 8 | 2.8 | 875 | 0.03 | 308 |

### Load, debt and destage

Three figures are the median host's, the 90% host's and the highest. Each row ranks by itself.

|  | `age` | `load` | `host` | `rack` | `wave rack2` | `back to rack2` | `wave rack3` | `back to rack3` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| writes a second: offered, done | 20,977 / 20,978 | 7,495 / 7,497 | 7,480 / 7,477 | 7,120 / 7,103 | 7,545 / 7,513 | 7,532 / 7,536 | 7,497 / 7,461 | 7,523 / 7,521 |
| a typical write, ms | 6.7 / 7 / 7.2 | 0.89 / 0.91 / 0.93 | 1.2 / 1.3 / 1.6 | 1.7 / 1.9 / 2.1 | 2.2 / 2.5 / 2.7 | 3.5 / 3.9 / 4.2 | 1.5 / 1.8 / 2 | 1.2 / 1.6 / 1.8 |
| its limit, a bare round trip | 0.23 / 0.28 / 0.47 | 0.18 / 0.2 / 0.21 | 0.2 / 0.31 / 0.43 | 0.21 / 0.38 / 0.67 | 0.2 / 0.27 / 0.36 | 0.29 / 0.72 / 1.3 | 0.18 / 0.23 / 0.33 | 0.18 / 0.53 / 0.85 |
| the slowest 1% of writes, ms | 42 / 44 / 46 | 9.9 / 11 / 12 | 12 / 15 / 24 | 16 / 18 / 28 | 22 / 36 / 3,555 | 18 / 58 / 84 | 19 / 1,219 / 3,561 | 8.5 / 58 / 281 |
| the slowest 1% of reads, ms | 38 / 44 / 49 | 11 / 13 / 14 | 13 / 15 / 1,985 | 17 / 2,492 / 2,727 | 22 / 3,145 / 4,066 | 21 / 31 / 121 | 20 / 3,875 / 3,995 | 9.1 / 55 / 456 |
| flash at its fullest, % | 12 / 14 / 15 | 18 / 21 / 22 | 22 / 25 / 25 | 30 / 32 / 33 | 42 / 47 / 50 | 43 / 48 / 51 | 53 / 55 / 56 | 52 / 55 / 55 |
| own logs at the start, MB | 0.32 / 0.39 / 0.45 | 24 / 26 / 27 | 40 / 48 / 51 | 45 / 61 / 65 | 57 / 81 / 95 | 85 / 120 / 157 | 74 / 105 / 132 | 100 / 133 / 186 |
| age of the oldest at the start, s | 0 / 0 / 0 | 30 / 30 / 30 | 50 / 50 / 50 | 53 / 59 / 60 | 62 / 68 / 69 | 77 / 78 / 78 | 81 / 82 / 83 | 95 / 96 / 97 |
| hedges before the start | 57 / 66 / 73 | 2,744 / 2,825 / 2,894 | 2,862 / 3,023 / 3,059 | 2,921 / 3,122 / 3,130 | 2,984 / 3,177 / 3,207 | 3,032 / 3,323 / 3,350 | 3,054 / 3,342 / 3,391 | 3,130 / 3,344 / 3,536 |
| writes that went through | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 350 | 0 / 0 / 0 | 0 / 0 / 268 | 0 / 0 / 0 |
| repair of its disks, MB/s | 0 / 0 / 0 | 0 / 0 / 0 | 0.15 / 0.34 / 0.87 | 1.8 / 3.1 / 4.3 | 1.3 / 2.1 / 2.4 | 0 / 0 / 0 | 1.8 / 2.8 / 3.4 | 0 / 0 / 0 |
| destage, operations a second (budget: 60) | 53 / 53 / 53 | 56 / 57 / 58 | 57 / 58 / 59 | 65 / 79 / 86 | 86 / 92 / 97 | 78 / 93 / 101 | 71 / 84 / 96 | 60 / 102 / 143 |
| a switch-over: the last answers, longest ms | - | - | - | - | 6 / 10 / 10 | 9 / 12 / 12 | 8 / 10 / 19 | 6 / 8 / 8 |
| a switch-over: connecting, longest ms | - | - | - | - | 19 / 22 / 37 | 50 / 73 / 73 | 15 / 27 / 29 | 32 / 47 / 47 |
| a switch-over: `--finish`, longest ms | - | - | - | - | 280 / 436 / 463 | 204 / 222 / 222 | 224 / 296 / 304 | 182 / 441 / 441 |
| destage, MB/s a host, by array | 0.43 / 0.45 / 0.45 | 1.2 / 1.3 / 1.3 | 1.2 / 1.3 / 1.3 | 1.2 / 1.7 / 1.7 | 1.2 / 1.5 / 1.5 | 1.1 / 1.2 / 1.2 | 1.5 / 1.5 / 1.5 | 1.1 / 1.2 / 1.2 |

### Where the time went

These are medians of the hosts. Shares of a write's time are from a trace of the act's first seconds: of all small writes, and then of the slowest 1%.

|  | `age` | `load` | `host` | `rack` | `wave rack2` | `back to rack2` | `wave rack3` | `back to rack3` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the machine's cores: idle, % | 14 | 28 | 18 | 13 | 11 | 6.1 | 16 | 18 |
| taken by a hypervisor, % | 0.73 | 0.3 | 0.28 | 0.12 | 0.34 | 0.27 | 0.18 | 0.11 |
| the daemon's cores | 0.37 | 0.36 | 0.33 | 0.42 | 0.47 | 0.42 | 0.5 | 0.48 |
| the link: sending, % of its speed | 0.19 | 0.31 | 0.36 | 0.65 | 0.72 | 0.59 | 0.77 | 0.82 |
| the busiest etcd's cores | 0.12 | 0.11 | 0.15 | 0.24 | 0.43 | 0.93 | 0.52 | 1 |
| the busiest array's cores | 0.31 | 0.38 | 0.38 | 0.4 | 0.39 | 0.4 | 0.37 | 0.44 |
| a write: computing, % | 34 / 39 | 18 / 23 | 20 / 23 | 24 / 36 | 25 / 14 | - / - | 25 / 15 | - / - |
| a write: sending, % | 46 / 48 | 69 / 63 | 67 / 61 | 62 / 49 | 56 / 22 | - / - | 56 / 26 | - / - |
| a write: on flash, % | 3 / 2 | 6 / 2 | 7 / 4 | 8 / 6 | 8 / 7 | - / - | 9 / 3 | - / - |
| a write: behind the disk's earlier writes, % | 1 / 0 | 2 / 0 | 2 / 1 | 2 / 1 | 3 / 2 | - / - | 3 / 1 | - / - |
| a write: for a late or missing mirror, % | 15 / 9 | 3 / 7 | 3 / 5 | 2 / 4 | 2 / 3 | - / - | 2 / 5 | - / - |
| a write: for the array, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | - / - | 0 / 0 | - / - |
| a write: for space, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | - / - | 0 / 0 | - / - |
| a write: for a takeover, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 5 / 42 | - / - | 3 / 38 | - / - |
| its data thread meanwhile: serving requests, % | 8 / 6 | 13 / 7 | 12 / 7 | 11 / 9 | 11 / 8 | - / - | 10 / 9 | - / - |
| its data thread meanwhile: in repair and other background work, % | 1 / 1 | 2 / 3 | 2 / 3 | 3 / 4 | 3 / 3 | - / - | 3 / 3 | - / - |
| its data thread meanwhile: idle, % | 40 / 38 | 48 / 20 | 44 / 13 | 31 / 6 | 27 / 19 | - / - | 27 / 21 | - / - |
| its data thread meanwhile: without a core, % | 50 / 54 | 36 / 69 | 42 / 76 | 54 / 78 | 58 / 65 | - / - | 59 / 67 | - / - |

### Why the last were last

The median of the first 90% of hosts to have their copies again, and then of the last 10%.

|  | `host` | `rack` | `wave rack2` | `wave rack3` |
| --- | --- | --- | --- | --- |
| began to lack copies, s | 0.3 / 2 | 0.72 / 2 | 5.2 / 12 | 4.8 / 11 |
| had them again, s | 0.3 / 2 | 2.3 / 2.7 | 8.1 / 12 | 7.5 / 11 |
| more work: MB repaired | 1.8 / 0.31 | 15 / 15 | 21 / 31 | 26 / 29 |
| more work: load, over the mean | 0.81 / 0.64 | 1 / 0.71 | 0.91 / 0.64 | 0.84 / 0.5 |
| more work: hedges | 2,859 / 2,904 | 2,997 / 2,877 | 3,102 / 3,077 | 3,157 / 3,157 |
| a slower machine: link, MB/s | 846 / 823 | 873 / 918 | 875 / 823 | 910 / 944 |
| a slower machine: round trip, ms | 0.19 / 0.14 | 0.21 / 0.18 | 0.2 / 0.16 | 0.17 / 0.19 |
| a slower machine: cores taken, % | 0.27 / 0.27 | 0.12 / 0.11 | 0.34 / 0.34 | 0.18 / 0.18 |
| a fault: cut off | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| waiting for others: idle cores, % | 18 / 17 | 14 / 13 | 11 / 11 | 16 / 16 |
| what they named most as slow | array / array | array / array | array / array | array / array |

The busiest generator had work for 5% of its time.
