# An emulated guest lost its second CPU's timer while it booted

**It was seen once, and could not be repeated. Guests now avoid the state in which it happened, but the fault in QEMU or Linux is not known.**

## How it showed

In CI, a guest on QEMU 10 under TCG printed no progress for 180 s. It had no disk of Tandem's. Its console had RCU stalls every 21 s, with `Possible timer handling issue on cpu=1`.

## Cause

The console shows this much.

- CPU 1 got no timer interrupts. Its count of timer softirqs stayed at 9 for over two minutes, while other interrupts still woke it. RCU's thread slept on that CPU, so each grace period took 21 s.
- That began about two seconds into the boot, in the tenth grace period or so. It followed 128 ticks on CPU 1 within about 30 of CPU 0, so the host had held CPU 0 up for about 0.4 s.
- All lines of the first report have one time, and later ones differ. That suggests that the kernel had yet to switch from jiffies to the HPET.

## What was tried

These ran on QEMU 10 with two CPUs, at load averages of 50 to 80. None hung.

| attempt | runs |
| --- | --- |
| Boots up to the start of networking, half of them with the whole QEMU stopped for up to 40 ms at a time | 586 |
| Whole boots, with one CPU's thread stopped for 20 to 500 ms at a time | 478 |
| Replays from a snapshot of the switch of clock source, some from before CPU 1's start, with one thread stopped for up to 300 ms | 2,529 |

The first guess was that the APIC timer had failed its verification. No boot printed that. `nohz=off highres=off` was rejected, since the timer seems to have been lost before either matters.
A single CPU would end every such race, but guests would then use only one of their disk's queues.

## Fix

Every emulated guest with two CPUs boots with `maxcpus=1`, and its first process starts the second. So CPU 1 does not exist while the kernel sets its clocks up, and the tests' workloads still run on two.
The iSCSI target's machine and OpenStack's instances have one CPU.

## Test

None shows the fault. Every test in `lab/e2e/tests/guests` that runs a guest boots it in the new way.
[A guest that printed no progress](guest-printed-no-progress-once.md) was on QEMU 10 and an overloaded machine too, and may have been the same.

## Cost

None that was measured.
