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

## 240 hosts on 267 machines

This is build 8d3a690c, without link-time optimisation, with the default options. It took 295 core-hours, after 7 for a trial on 15 machines.
Flash was in memory. The machines were virtual, and joined by tunnels that use their cores, so a bare round trip took 2 to 5 ms and a link carried about 150 MB a second.
At any moment, the hypervisor took over a quarter of the cores' time from 13 to 22 hosts. So this run says nothing of 200 µs. The logs were minutes old, with about 20,000 hedges on a host, and not hours.

Nothing was lost, repair ended under load each time, and no host passed 59%. **The claim about waits failed,** and repair took 26 to 32 times its limit.

### Who waited

Guests write at a fixed rate, and a wait counts from when the request was due. A host that cannot keep up therefore shows waits that grow for as long as that lasts.

| the 240 spells of disks within their fair share | spells | hosts | median, s | longest, s |
| --- | ---: | ---: | ---: | ---: |
| The guest's own machine had over a quarter of its time taken. | 195 | 17 | 1.6 | 181 |
| The disk had moved to another host, which the guest reached through a forwarder. | 38 | 18 | 1.8 | 78 |
| Neither. | 7 | 5 | 1.2 | 2.2 |

The first of those, h90, lost 64% of its time and fell behind half a second into `load`, before any fault. The second row was not traced disk by disk.
A fail-over chooses hosts by their data and room, and cannot see a starved machine, so it may have sent some there.

### What stands in the way of repair

Half of the hosts had their copies 5 s after a rack's death, 90% after 12 s, and the last after 48 s. The limit of 1.8 s assumes idle links and even work. The load
already took 43% of each link, and the last tenth of the hosts had four times as much to repair. Of the three last, two had a fifth or more of their time taken.

The third, h68, was healthy, and repaired at 10 MB a second for 40 s. Its busiest disk had just been given h133, a starved machine, as a member, and its writes fell 91 s behind.
The logs do not say which member was active, so that is a likely cause and not a proved one. Two things follow from the code:

- A mirror that is always slow raised the delay of a hedge above its own time. [That is mended](bugs/disk-stays-on-a-slow-mirror.md), but was not run at this size again.
- A target keeps a stretch of the log until the round ends, however slowly it copies, and nothing replaces a member for being slow. That is left. It costs nothing where machines are alike.

### The trial

On 12 hosts, of which four were dead and three were being evacuated, the last five could not carry the load. The three evacuations each still had 3 to 7 MB to copy after two minutes.
They said that another fault domain with room was needed, while the fullest host was at 84%.

### Verdicts

| claim | holds | evidence |
| --- | --- | --- |
| Every step ran. | yes | 267 machines reported. |
| Nothing is lost, and no answer is wrong. | yes | Reads checked 657,510,336 sectors. The arrays' files were checked in 2,956,492,621 of 2,956,492,800; the rest were last given a write that was not acknowledged. 107 old guests were not served by their stale owners. |
| Repair ends while the load goes on. | yes | There were 4 faults. |
| No disk within its fair share waits for a second, unless its own host has failed. | **NO** | Disks beyond their fair share had 112 such spells, with waits of up to 157.8 s. Disks whose host had failed had 549 such spells, with waits of up to 8.6 s. |
| No host passes 90% full. | yes | The fullest reached 58.9%. |

### Phases

Seconds from the start of the act, among the machines that had such a phase.

| act | phase | machines | half | 90% | last | the last |
| --- | --- | --- | --- | --- | --- | --- |
| `up` | done | 267 | 45 | 55 | 78 | h144, h96, h86 |
| `up` | **the whole act** | 267 |  |  | 78 |  |
| `disks` | done | 267 | 50 | 50 | 51 | h90, h126, h152 |
| `disks` | **the whole act** | 267 |  |  | 51 |  |
| `age` | **the whole act** | 267 |  |  | 100 |  |
| `load` | **the whole act** | 267 |  |  | 30 |  |
| `host` | its disks have their copies | 31 | 4.2 | 5 | 11 | h141, h182, h148 |
| `host` | failed over | 1 | 4.4 | 4.4 | 4.4 | h75 |
| `host` | restarted guests have caught up | 1 | 4.4 | 4.4 | 4.4 | h75 |
| `host` | **the whole act** | 267 |  |  | 12 |  |
| `rack` | its disks have their copies | 194 | 5.3 | 12 | 48 | h68, h90, h187 |
| `rack` | failed over | 21 | 5.9 | 8.4 | 8.4 | h230, h158, h218 |
| `rack` | restarted guests have caught up | 21 | 6.2 | 8.5 | 8.6 | h230, h158, h218 |
| `rack` | **the whole act** | 267 |  |  | 49 |  |
| `wave rack4` | migrated away | 29 | 4.5 | 5.1 | 6.5 | h256, h124, h160 |
| `wave rack4` | taken from a stale owner | 5 | 11 | 11 | 11 | h220, h28, h124 |
| `wave rack4` | restarted guests have caught up | 5 | 11 | 12 | 12 | h220, h124, h172 |
| `wave rack4` | its disks have their copies | 187 | 18 | 28 | 52 | h262, h73, h133 |
| `wave rack4` | evacuated | 20 | 37 | 54 | 55 | h232, h196, h112 |
| `wave rack4` | restarted | 20 | 39 | 56 | 57 | h232, h196, h112 |
| `wave rack4` | **the whole act** | 267 |  |  | 58 |  |
| `back to rack4` | migrated back | 20 | 4.2 | 4.5 | 5.5 | h256, h232, h76 |
| `back to rack4` | **the whole act** | 267 |  |  | 5.5 |  |
| `wave rack5` | migrated away | 41 | 4.1 | 5.8 | 12 | h221, h173, h53 |
| `wave rack5` | taken from a stale owner | 11 | 16 | 18 | 20 | h125, h29, h77 |
| `wave rack5` | restarted guests have caught up | 11 | 17 | 18 | 20 | h125, h29, h77 |
| `wave rack5` | its disks have their copies | 196 | 28 | 37 | 74 | h211, h133, h119 |
| `wave rack5` | evacuated | 20 | 42 | 59 | 76 | h77, h197, h89 |
| `wave rack5` | restarted | 20 | 44 | 61 | 77 | h77, h197, h89 |
| `wave rack5` | **the whole act** | 267 |  |  | 78 |  |
| `back to rack5` | migrated back | 20 | 4.3 | 4.7 | 6.8 | h173, h221, h65 |
| `back to rack5` | **the whole act** | 267 |  |  | 6.8 |  |
| `verify` | read back | 240 | 5 | 7.4 | 18 | h180, h173, h228 |
| `verify` | drained | 240 | 21 | 22 | 44 | h90, h146, h62 |
| `verify` | array checked | 24 | 49 | 51 | 56 | a15, a24, a22 |
| `verify` | **the whole act** | 267 |  |  | 57 |  |

### Repair and its limit

The limit is the bytes that were copied, spread evenly over all live hosts at the lesser of the median link's speed and `repair_bytes_per_second`. Links were measured before the load, all at once. Copying lasts from the first byte to the last. In a wave that includes the seconds for which stale owners are left cut off.

| act | MB copied | ended at, s | copying, s | MB/s a host | link, MB/s | limit, s | copying over it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `host` | 3,280 | 11 | 12 | 1.2 | 154 | 0.089 | 129 |
| `rack` | 62,258 | 48 | 48 | 5.9 | 154 | 1.8 | 26 |
| `wave rack4` | 57,745 | 52 | 51 | 5.2 | 154 | 1.7 | 30 |
| `wave rack5` | 76,514 | 74 | 74 | 4.7 | 154 | 2.3 | 32 |

### Load, debt and destage

Three figures are the median host's, the 90% host's and the highest. Each row ranks by itself.

|  | `age` | `load` | `host` | `rack` | `wave rack4` | `back to rack4` | `wave rack5` | `back to rack5` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| writes a second: offered, done | 978,461 / 978,436 | 1,999,909 / 1,996,132 | 1,996,384 / 1,992,434 | 1,979,310 / 1,972,585 | 1,999,422 / 1,982,930 | 2,000,158 / 1,987,761 | 1,998,809 / 1,987,793 | 1,998,632 / 1,993,145 |
| a typical write, ms | 8.2 / 14 / 76 | 4.7 / 8.1 / 243 | 4.8 / 7.9 / 778 | 6.2 / 15 / 15,007 | 7.9 / 19 / 44,836 | 7.2 / 17 / 47,280 | 7.5 / 16 / 22,171 | 5.9 / 12 / 2,254 |
| its limit, a bare round trip | 2.6 / 4.4 / 13 | 3.6 / 6.7 / 23 | 3.6 / 7.3 / 24 | 4 / 10 / 29 | 4.6 / 11 / 41 | 4.3 / 10 / 54 | 4.5 / 9.9 / 41 | 4.1 / 8.5 / 29 |
| the slowest 1% of writes, ms | 44 / 58 / 944 | 17 / 41 / 103,083 | 18 / 41 / 154,701 | 26 / 309 / 179,595 | 46 / 2,555 / 147,653 | 28 / 374 / 92,080 | 38 / 2,195 / 84,044 | 24 / 187 / 7,715 |
| the slowest 1% of reads, ms | 41 / 67 / 1,489 | 17 / 44 / 102,966 | 17 / 44 / 154,611 | 23 / 286 / 179,579 | 35 / 2,565 / 147,698 | 25 / 355 / 92,071 | 32 / 2,187 / 84,077 | 22 / 189 / 7,717 |
| flash at its fullest, % | 10 / 13 / 17 | 21 / 25 / 29 | 25 / 29 / 34 | 35 / 40 / 55 | 45 / 50 / 58 | 45 / 50 / 56 | 53 / 55 / 59 | 22 / 38 / 51 |
| own logs at the start, MB | 4.1 / 5.4 / 6.7 | 636 / 828 / 964 | 1,457 / 1,879 / 2,191 | 1,659 / 2,172 / 2,726 | 2,380 / 3,008 / 5,164 | 2,968 / 3,903 / 5,734 | 2,796 / 3,618 / 5,585 | 994 / 3,808 / 6,526 |
| age of the oldest at the start, s | 1 / 1 / 1 | 95 / 96 / 102 | 99 / 102 / 132 | 112 / 114 / 145 | 162 / 164 / 180 | 210 / 219 / 237 | 198 / 225 / 244 | 33 / 257 / 321 |
| hedges before the start | 43 / 56 / 75 | 18,888 / 21,458 / 23,739 | 19,260 / 21,885 / 24,079 | 19,474 / 22,079 / 24,392 | 20,759 / 23,443 / 25,937 | 22,517 / 25,613 / 28,511 | 22,660 / 25,857 / 28,756 | 24,565 / 28,690 / 31,925 |
| writes that went through | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 3,762 | 0 / 0 / 0 | 0 / 0 / 3,036 | 0 / 0 / 0 |
| repair of its disks, MB/s | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 3 / 50 | 3.5 / 14 / 52 | 3.8 / 11 / 17 | 0 / 0 / 2.7 | 3.6 / 9.9 / 18 | 0 / 0 / 0.037 |
| destage, operations a second (budget: 625) | 610 / 655 / 806 | 622 / 651 / 739 | 626 / 659 / 710 | 646 / 798 / 1,343 | 697 / 922 / 1,352 | 673 / 919 / 1,294 | 717 / 881 / 1,132 | 672 / 874 / 1,102 |
| a switch-over: the last answers, longest ms | - | - | - | - | 18 / 47 / 127 | 87 / 1,335 / 2,725 | 19 / 40 / 158 | 38 / 106 / 1,843 |
| a switch-over: connecting, longest ms | - | - | - | - | 77 / 331 / 478 | 36 / 56 / 126 | 79 / 273 / 1,006 | 31 / 76 / 124 |
| a switch-over: `--finish`, longest ms | - | - | - | - | 374 / 699 / 942 | 243 / 367 / 453 | 322 / 806 / 1,535 | 412 / 484 / 513 |
| destage, MB/s a host, by array | 8.5 / 9.5 / 10 | 16 / 17 / 17 | 17 / 18 / 18 | 17 / 17 / 18 | 17 / 18 / 18 | 17 / 18 / 20 | 24 / 28 / 28 | 36 / 38 / 38 |

### Where the time went

These are medians of the hosts. Shares of a write's time are from a trace of the act's first seconds: of all small writes, and then of the slowest 1%.

|  | `age` | `load` | `host` | `rack` | `wave rack4` | `back to rack4` | `wave rack5` | `back to rack5` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the machine's cores: idle, % | 44 | 25 | 25 | 25 | 23 | 25 | 24 | 24 |
| taken by a hypervisor, % | 5.6 | 5.5 | 5.1 | 5.4 | 5.5 | 5.2 | 5.3 | 3.5 |
| the daemon's cores | 1.4 | 1.8 | 1.8 | 1.7 | 1.7 | 1.6 | 1.7 | 1.7 |
| the link: sending, % of its speed | 15 | 43 | 44 | 53 | 57 | 57 | 62 | 67 |
| the busiest etcd's cores | 0.61 | 0.62 | 0.63 | 0.73 | 0.94 | 1.4 | 1.1 | 1.4 |
| the busiest array's cores | 1.2 | 1.3 | 1.2 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 |
| a write: computing, % | 23 / 28 | 4 / 2 | 4 / 2 | 4 / 1 | 5 / 1 | - / - | 5 / 2 | 5 / 2 |
| a write: sending, % | 63 / 58 | 92 / 83 | 92 / 81 | 90 / 79 | 86 / 56 | - / - | 88 / 70 | 89 / 80 |
| a write: on flash, % | 2 / 2 | 3 / 3 | 3 / 3 | 3 / 3 | 4 / 3 | - / - | 4 / 4 | 4 / 4 |
| a write: behind the disk's earlier writes, % | 2 / 2 | 1 / 1 | 1 / 0 | 1 / 2 | 2 / 13 | - / - | 1 / 7 | 1 / 1 |
| a write: for a late or missing mirror, % | 10 / 9 | 1 / 8 | 1 / 10 | 1 / 9 | 1 / 6 | - / - | 1 / 8 | 1 / 7 |
| a write: for the array, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | - / - | 0 / 0 | 0 / 0 |
| a write: for space, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | - / - | 0 / 0 | 0 / 0 |
| a write: for a takeover, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 1 / 8 | - / - | 0 / 0 | 0 / 0 |
| its data thread meanwhile: serving requests, % | 19 / 15 | 36 / 33 | 36 / 34 | 41 / 39 | 42 / 40 | - / - | 42 / 40 | 42 / 40 |
| its data thread meanwhile: in repair and other background work, % | 4 / 3 | 7 / 6 | 8 / 7 | 11 / 11 | 10 / 10 | - / - | 9 / 9 | 12 / 11 |
| its data thread meanwhile: idle, % | 36 / 32 | 50 / 52 | 49 / 49 | 40 / 40 | 34 / 36 | - / - | 36 / 33 | 31 / 33 |
| its data thread meanwhile: without a core, % | 42 / 50 | 6 / 7 | 6 / 7 | 8 / 8 | 10 / 10 | - / - | 12 / 16 | 10 / 11 |

### Why the last were last

The median of the first 90% of hosts to have their copies again, and then of the last 10%.

|  | `host` | `rack` | `wave rack4` | `wave rack5` |
| --- | --- | --- | --- | --- |
| began to lack copies, s | 3.9 / 1.1 | 1.2 / 1.2 | 8.5 / 8.3 | 14 / 14 |
| had them again, s | 4.1 / 6.9 | 5 / 17 | 18 / 32 | 28 / 39 |
| more work: MB repaired | 38 / 435 | 175 / 763 | 230 / 469 | 287 / 569 |
| more work: load, over the mean | 0.57 / 1.1 | 0.98 / 0.69 | 0.97 / 1.1 | 1 / 0.96 |
| more work: hedges | 18,467 / 18,596 | 20,625 / 19,723 | 22,944 / 21,256 | 25,304 / 22,616 |
| a slower machine: link, MB/s | 144 / 101 | 154 / 144 | 157 / 104 | 155 / 153 |
| a slower machine: round trip, ms | 3.7 / 3.4 | 4.1 / 7 | 4.8 / 8.8 | 4.5 / 8.9 |
| a slower machine: cores taken, % | 6.4 / 3.7 | 5.4 / 7.5 | 5.5 / 12 | 5.1 / 11 |
| a fault: cut off | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| waiting for others: idle cores, % | 25 / 26 | 25 / 22 | 23 / 19 | 24 / 18 |
| what they named most as slow | link / array | link / link | link / link | link / link |

The busiest generator had work for 48% of its time.
