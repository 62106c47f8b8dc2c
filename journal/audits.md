# Runs of the audit

[The audit](../lab/audit/README.md) checks [the list of promises](../lab/audit/PROMISES.md) from outside, on real processes that fail under load. Somebody who did not
write the code runs it after each batch of fixes, with simulator seeds that have never been run. Every run is added here, and the failed ones stay.
A round that fails once has found a bug, even if it then passes.

| commit | first seed | scenarios | rounds | failed | requests | faults | moves | promises tried | promises broken |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| eb67427 | several runs | 35 | 357 | 64 | 139 million | 8,669 | 11,038 | 55 | B1, B2, B3, B5, C2, D2, D4, D5, F6, F7, F13, M2, M5 |
| eb67427 | 730965000 | 35 | 40 | 4 | 17,576,080 | 1,085 | 1,376 | 55 | B1, B2, B3, B5, C2, D2, D4, F6, F7, F13, M5 |
| 82d1a02c | 513001000 | 35 | 51 | 1 | 25,163,617 | 1,264 | 1,320 | 55 | D5, F6 |
| 03e211f3 | 513002000 | 35 | 44 | 0 | 19,806,062 | 1,242 | 1,423 | 55 | none |
| 26ff7780 | 513003000 | 35 | 38 | 0 | 16,949,315 | 939 | 1,007 | 55 | none |
| b78756fa | 513004000 | 16 | 16 | 0 | 6,704,268 | 507 | 502 | 44 | none |
| 7dcb682d | 513005000 | 35 | 35 | 0 | 14,789,486 | 886 | 719 | 55 | none |
| 5d42cd5f | 514013000 | 5 | 6 | 2 | 1,803,023 | 100 | 25 | 36 | S1, V5 |
| b2df9d66 | 514014000 | 6 | 8 | 2 | 1,237,435 | 226 | 8 | 18 | A6, A9, B5, D2 |
| 988c4a26 | 513006000 | 35 | 35 | 0 | 14,075,583 | 862 | 792 | 55 | none, but one round was vacuous |
| 988c4a26 | 513006100 | 3 | 30 | 0 | 8,328,466 | 552 | 1,867 | 26 | none |
| 988c4a26 | 513006200 | 10 | 10 | 1 | 2,056,294 | 299 | 29 | 38 | B5, F1 |
| 04596983 | 513007000 | 35 | 35 | 0 | 14,061,203 | 991 | 929 | 55 | none |
| 8b2a2c8d | 513008000 | 35 | 35 | 0 | 13,383,673 | 853 | 715 | 55 | none |
| 8b2a2c8d | 513008100 | 10 | 10 | 0 | 1,753,208 | 338 | 24 | 41 | none |
| 6d676cba with the fix of eras | 513008200 | 3 | 3 | 0 | 891,685 | 107 | 58 | 24 | none |
| 810b9825 | 513009000 | 35 | 35 | 0 | 13,715,657 | 905 | 894 | 55 | none |
| 810b9825 | 513009100 | 10 | 10 | 1 | 2,119,956 | 293 | 39 | 42 | D5, F1 |
| ef88ce38 | 513009107 | 1 | 1 | 0 | 274,555 | 11 | 0 | 11 | none |
| ef88ce38 | 513009200 | 3 | 12 | 0 | 4,444,759 | 236 | 255 | 36 | none |
| cf162963 | 513010000 | 35 | 35 | 0 | 14,812,194 | 906 | 821 | 55 | none |
| cf162963 | 513010100 | 10 | 10 | 0 | 1,640,256 | 340 | 20 | 42 | none, but one round was vacuous |
| cf162963 | 513010101 | 1 | 1 | 0 | 463,516 | 6 | 2 | 11 | none |
| 810b9825 | 513010101 | 1 | 1 | 0 | 427,037 | 4 | 2 | 12 | none, but it was vacuous |
| cf162963 | 513010200 | 1 | 4 | 0 | 1,291,688 | 24 | 6 | 12 | none |
| 05f398ff | 513011000 | 35 | 35 | 0 | 13,763,839 | 823 | 741 | 55 | none |
| 05f398ff | 513011100 | 10 | 10 | 0 | 2,005,881 | 323 | 35 | 40 | none |
| 05f398ff with the fix of refused writes | 513011240 | 1 | 8 | 0 | 2,770,380 | 45 | 10 | 12 | none |
| 4abad847 | 513014000 | 35 | 35 | 1 | 13,103,790 | 811 | 778 | 55 | C1 |
| 4abad847 | 513015000 | 10 | 10 | 0 | 2,002,389 | 312 | 30 | 41 | none, but one round was vacuous |
| 4ecd4627 | 513020000 | 35 | 118 | 0 | 46,710,276 | 2,825 | 2,453 | 55 | none |
| 4ecd4627 | 513030000 | 10 | 10 | 0 | 1,584,432 | 285 | 18 | 40 | none |
| f6d062d4 | 513040000 | 35 | 35 | 4 | 11,817,262 | 650 | 351 | 55 | none, but four clusters did not start |
| f6d062d4 | 513040002 | 4 | 4 | 0 | 1,185,061 | 170 | 265 | 22 | none |
| 7e7709e2 | 610000000 | 45 | 45 | 0 | 16,294,428 | 1,246 | 1,026 | 62 | none |
| 6ed71b16 | 611000000 | 45 | 45 | 1 | 15,305,430 | 1,172 | 861 | 62 | none, but an episode's set-up failed, and C21 was not tried |
| 0979a5b8 | 641000000 | 45 | 45 | 0 | 15,627,473 | 1,197 | 852 | 63 | none, but `san-power-cuts` was vacuous |
| ab6db645 | 643000000 | 45 | 45 | 0 | 15,734,763 | 1,258 | 773 | 63 | none |
| c8f55164 | 657000000 | 45 | 45 | 0 | 15,585,187 | 1,085 | 557 | 63 | none |
| c8f55164 | 657001010 | 3 | 3 | 1 | 518,218 | 27 | 17 | 17 | none, but a new episode had a mistake |
| 18b5d28b | 657001020 | 1 | 1 | 0 | 429,184 | 14 | 6 | 11 | none, but the new `slow-links` was vacuous |
| 6d2ced94 | 657004000 | 5 | 5 | 2 | 10,381,871 | 87 | 97 | 32 | C6, D2, M4 |
| 96f5ba31 beside 0.3.0 | 657005000 | 4 | 4 | 0 | 2,118,772 | 107 | 93 | 35 | none, but `full` was vacuous |
| 96f5ba31 | 657005100 | 4 | 4 | 0 | 1,233,484 | 55 | 25 | 32 | none |
| e3325bef | 657006000 | 3 | 4 | 0 | 1,271,332 | 89 | 17 | 22 | none |
| 62aa93fb | 657007000 | 4 | 4 | 0 | 961,572 | 96 | 42 | 21 | none |
| 62aa93fb beside 0.3.0 | 657007100 | 1 | 1 | 0 | 88,512 | 26 | 2 | 17 | none |
| 67c30d73 | 657009000 | 10 | 10 | 0 | 3,105,159 | 138 | 96 | 39 | none |
| 67c30d73 | 657010000 | 1 | 4 | 0 | 1,186,371 | 35 | 12 | 15 | none |
| 67c30d73 | 657011000 | 3 | 3 | 0 | 4,108,446 | 61 | 45 | 30 | none |
| 51774539 | 657012000 | 4 | 5 | 0 | 1,176,911 | 51 | 11 | 26 | none |
| 86375f2a | 657013000 | 1 | 3 | 0 | 527,646 | 78 | 1 | 13 | none |
| 75c905b7 with drafts of the read proof and of logging again | 657014000 | 1 | 3 | 0 | 1,009,912 | 53 | 12 | 21 | none |
| the same | 657014100 | 3 | 4 | 0 | 1,336,138 | 53 | 25 | 20 | none |
| a draft of logging again | 657015000, 657015100 | 4 | 6 | 6 | 0 | 0 | 0 | 0 | none: the audit gave a setting that this build lacked, so no host started |
| 121829b8 with a draft of logging again | 657015010 | 1 | 2 | 0 | 521,458 | 23 | 18 | 22 | none |
| the same | 657015020 | 2 | 3 | 0 | 874,291 | 45 | 23 | 27 | none |
| the same | 657020000 | 54 | 54 | 0 | 23,616,492 | 1,274 | 633 | 63 | none, but no episode named A14, so it exited with 2 |
| 69d8e7a1 | 657015030 | 3 | 3 | 1 | 1,013,959 | 53 | 15 | 29 | B6, F14 |
| 69d8e7a1, with that episode corrected | 657015032 | 1 | 2 | 0 | 358,918 | 46 | 1 | 14 | none |
| 79b7c094, a release build | 668000000 | 54 | 54 | 0 | 22,123,924 | 1,269 | 842 | 64 | none |
| the same | 668002000 | 6 | 6 | 0 | 5,416,626 | 148 | 151 | 36 | none |
| the same | 668004000 | 4 | 24 | 0 | 3,707,833 | 442 | 59 | 34 | none |
| the same | 668005000 | 5 | 10 | 0 | 4,489,540 | 230 | 175 | 37 | none |
| the same, beside 0.3.0 | 668006000 | 6 | 6 | 0 | 2,539,145 | 157 | 108 | 41 | none |
| a draft of several drives | 668007000 | 4 | 4 | 1 | 1,265,711 | 96 | 11 | 15 | none, but a new episode had a mistake |
| the same, with three drives in older scenarios too | 668008000 | 16 | 18 | 2 | 5,112,627 | 502 | 187 | 40 | B6, F14, and one cluster did not start |
| 4e21f267 | 668009000 | 11 | 12 | 0 | 4,158,917 | 184 | 59 | 48 | none |
| 323dfc2b | 668010000 | 10 | 10 | 0 | 2,994,769 | 181 | 79 | 39 | none |
| eacf1af9 | 668008007 | 5 | 5 | 1 | 1,103,518 | 129 | 13 | 20 | F34, by a mistake in a new fault |
| eacf1af9, with that corrected | 668011000 | 5 | 16 | 0 | 3,436,907 | 410 | 48 | 20 | none |
| fd28a455, with several drives or nine hosts in older scenarios | 668012000 | 12 | 12 | 2 | 3,897,372 | 134 | 48 | 41 | C8, F6 |
| 9e501e32 with the fix of copysets | 668012002 | 1 | 3 | 0 | 1,318,659 | 106 | 180 | 17 | none |
| 45bb95c8, a release build | 668020000 | 64 | 64 | 1 | 33,477,497 | 1,446 | 804 | 66 | F6 |
| c40c212a, changed so that small drives have a skip map | 668021000 | 12 | 12 | 0 | 3,180,041 | 228 | 45 | 35 | none |
| 32e3ea19 | 668022000 | 1 | 1 | 1 | 198,377 | 15 | 2 | 10 | F6, because that build lacks `--gone-drives`, which the episode used |
| cf16bf1b | 668022000 | 1 | 1 | 0 | 293,277 | 30 | 3 | 11 | none |

| commit | the simulator's seeds | requests | faults | seeds that broke a promise |
| --- | --- | ---: | ---: | --- |
| eb67427 | 410,000,000 to 410,001,999 | 1,833,241 | 49,410 | none |
| 82d1a02c | 430,000,000 to 430,039,999 | 35,375,278 | 1,280,750 | 430,029,514 |
| 03e211f3 | 430,040,000 to 430,069,999 | 26,563,196 | 960,681 | none |
| 72b03987 | 440,000,000 to 440,029,999 | 26,515,389 | 962,994 | none |
| b78756fa | 440,100,000 to 440,139,999 | 35,059,739 | 1,287,928 | none |
| 7dcb682d | 440,140,000 to 440,154,999 | 13,294,970 | 483,404 | none |
| 988c4a26 | 440,300,000 to 440,339,999 | 35,240,235 | 1,280,078 | none |
| c5df4b97 with the fix of 647778aa | 440,400,000 to 440,401,999 | 1,785,748 | 65,282 | none |
| 04596983 | 440,410,000 to 440,441,999 | 28,081,260 | 1,028,090 | none |
| 8b2a2c8d | 440,520,000 to 440,551,999 | 28,537,148 | 1,027,719 | 440,531,473 |
| a build with the first part of the fix of eras | 440,552,000 to 440,559,999 | 7,334,050 | 255,422 | none |
| 6d676cba with the fix of eras | 440,560,000 to 440,565,999 | 5,395,460 | 192,052 | none |
| 549be333 | 440,566,000 to 440,669,999 | 92,995,238 | 3,340,972 | none |
| 810b9825 | 440,670,000 to 440,757,999 | 77,482,103 | 2,830,062 | 440,688,124 |
| cf162963 | 440,758,000 to 440,901,999 | 127,812,455 | 4,636,882 | 440,791,433 |

## What broke at eb67427

Every failure was in one of five scenarios. The second run found nothing that the first had not. It was made on a machine with about twice as much work as cores.

| scenario | failed in the first run | in the second | what it says | broken |
| --- | --- | --- | --- | --- |
| `restored-etcd` | 12 of 12 | 1 of 1 | The old owner's reads and writes "succeeded, though its attachment had ended", and give old data. `recover` then stops at "two histories". | B1, B2, B3, D4, F6, M5 |
| `zeroed-flash` | 17 of 17 | 1 of 1 | A disk is `lost`. In the first run, a zeroed host also "did not start" for want of a superblock. | B1, D2, D5, F7, F13 |
| `stranded` | 10 of 12 | 1 of 1 | The disk does not "drain unasked", and waits for its dead owner. | B5 |
| `untimely` | 17 of 17 | 1 of 1 | "`disk detach` succeeded without --force", while the guest's daemon was restarting. | C2 |
| `storm-without-etcd` | 8 of 16 | 0 of 1 | "`--finish` says that d1 is not migrating", after a `recover`. | M2 |

The list was then read against the documents again. It gained the ids D13, D14, F29 to F33, M9, M10, C19, C20, A9, A10, S8, S9 and U7, none of which the audit checks yet.

## What broke at 82d1a02c

The audit was the one that had been run at eb67427, unchanged. The five scenarios that failed there passed in both later runs, though most of them had only one or two rounds in each.
Neither run found a lost write or a wrong read. [The scripts of the known bugs](bugs/README.md#the-scripts-run-again) were run again on the same two builds.

**`etcd-lost-513001013` broke D5 and F6.** etcd was emptied while h3's flash was wiped, and h3 founded a new cluster in it. h4 had never heard of a disk, so it exited in order to join that cluster,
and `recover` waited for it. Nothing was lost. 03e211f3 still had that bug, and its run merely did not meet it. It was [fixed afterwards](bugs/empty-host-exits-to-rejoin.md).
One round with the same seed passed at 9c914ee3, but a seed does not fix the timing, so it may not have met the case.

**Seed 430029514 made a disk say `lost` although nothing was.** It was [fixed later](bugs/lost-although-owner-answers.md). Two hosts that did not hold the disk were wiped. 5 ms later a caretaker, which did not know that, listed both in the
write set of its new epoch. It had no guest, and destaged everything. When the attached host came back and took over, the caretaker answered from the same run, with its flash intact. But the takeover counted
two lost members of a write set with two copies, and asked for `--accept-loss`. [The promises](../docs/promises.md) admit this for a device that dies just as it joins a write set. The simulator
excuses it only if the swap that lists the host was already on its way. An owner that is still running knows where its acknowledged writes end, and could say so when it seals. That has not been tried.
The same number passes at 03e211f3, which shows nothing, because a seed means the same run only for the same code.

## What the ten new scenarios broke

The whole run at 7dcb682d was of the audit as it had been at eb67427. It then gained ten scenarios, which [its README](../lab/audit/README.md#what-a-pass-proves) lists with the build on which each was seen to fail.
The runs at 5d42cd5f and b2df9d66 were of those ten only, on debug builds. While they were being written, each also had some rounds at 7dcb682d, which the table leaves out.

| scenario | at 7dcb682d | later |
| --- | --- | --- |
| `ceph` | D5: [a command crashed as it gave up](bugs/command-crashes-leaving-ceph.md). This bug was new. | Passed three rounds with its fix. |
| `hostile` | D5, V2, S1, V5: a ring's address aborted the relay, and a file that hung stopped the neighbours. Both were known. | At 5d42cd5f a lingering socket, also known, kept new guests from starting. Passed three rounds at b2df9d66. |
| `full-volume` | A9, B5, D2: the neighbours' writes stopped. This was known. | The same at b2df9d66. |
| `slow-volume` | A6, B5: a neighbour's drain took 27 s, and not 0.2 s. This was known. | The same at b2df9d66. |
| the other six | Passed. | Passed. |

The first form of `slow-volume` only waited 90 s for the neighbour's drain, and passed at eb67427, where that took up to 77 s. It now allows ten times what the same drain took before, and 15 s.
The first forms of `adopted-tail` and `failed-syncs` missed their planted bugs too, and were sharpened until they caught them. Six episodes have not been seen to fail on any build, though others of their scenarios have:
`random_messages`, `scribbled_rings`, `volume_unwritable`, `volume_unreadable`, `flash_has_bad_sectors` and `owner_without_array`.

## The long runs with guests, and the fuzzers

These ran unchanged, with seed 1, on debug builds and 32 cores that other work shared. "The fix" is that of [a garbled inventory](bugs/garbled-inventory-stops-taker.md).

| commit | run | QEMU | load average at its start and end | result |
| --- | --- | --- | --- | --- |
| c8d57e35 | `make migrations` | 7.2.22 | 112, 106 | Passed. |
| c8d57e35 | `make migrations` | 10.0.2 | 112, 99 | Passed. |
| c8d57e35 | `make restarts` | 7.2.22 | 112, 114 | Passed. The longest wait was 1.54 s. |
| c8d57e35 | `make restarts` | 10.0.2 | 112, 109 | **Failed.** Seven of 50 migrations had a wait over 3 s, and the longest was 4.00 s. |
| 6364ecd5 with the fix | `make restarts` | 10.0.2 | 57, 97 | Passed. The longest wait was 2.30 s. |
| 6364ecd5 with the fix | `make restarts` | 7.2.22 | 92, 164 | Passed. The longest wait was 2.89 s. |
| 6364ecd5 with the fix | `make migrations` | 7.2.22 | 92, 130 | Passed. |
| 6364ecd5 with the fix | `make migrations` | 10.0.2 | 92, 107 | Passed. |

Nothing was changed to mend the failure. The second run on QEMU 10 was made to watch its threads, and showed that [the wait is the emulator's own](relay-replay.md#the-wait-at-the-start-of-a-first-migration).
The test can fail again on a machine as busy as that.

Each fuzzer had 300 s, with the options of `fuzz/run`. They ran side by side, and not in turn as under `make fuzz`. The table gives the number of inputs.

| target | c8d57e35 | 753d9fa1 with the fix and the wider targets |
| --- | ---: | ---: |
| `array_wire` | 260,922,986 | 184,531,930 |
| `flash_file` | 1,625,384 | 1,144,754 |
| `journal_frame` | 42,122,140 | 4,013,502 |
| `nbd` | 81,263,636 | 110,070,330 |
| `peer_message` | **crashed** after 6,986 | 78,867 in three runs |
| `record` | 35,092,216 | 24,605,394 |
| `revocation_list` | did not exist | 2,967,407 |
| `segment` | 33,427,081 | 25,640,705 |
| `vhost_user` | 67,863 | 29,504 |

There was no other crash. The first figure for `flash_file` proves little, because that target still wrote a superblock of version 1, which is refused at once.
It now writes version 2, with guards and marks. `journal_frame` has gained the slots of the journal's superblock, and `vhost_user` regions that come and go.
`peer_message` and `vhost_user` get through few inputs in five minutes. No target reaches the screen that reads an iSCSI target's answers, or the ledger's pages.

## What broke at 988c4a26

These runs were on a release build, at load averages of 25 to 200 on 32 cores. The first was of the audit as it had been at eb67427, unchanged. The second gave ten rounds each to `stranded`, `untimely` and `storm-without-etcd`,
which had failed there. The third gave one to each of the ten newer scenarios, and `full-volume` and `slow-volume` now passed. No run found a lost write or a wrong read.
[The bugs' scripts](bugs/README.md#the-scripts-run-again) were run on the same build.

**`half-connected-513006206` broke B5 and F1.** A dead host's disk did not drain, because the only hosts that had heard of it had no path to the array. [That bug](bugs/pathless-caretakers-tell-nobody.md) was new, and is fixed in 647778aa.

**The first run exited with 2, since `two-hosts-513006019` took no census.** That scenario has seven episodes, of which a round that has used up its minute need play only six, and only one of them takes a census. No promise went untried.
A further round with that seed and 110 s played all seven, took six censuses, and passed.

More fixes followed, so the unchanged audit was run once more at 04596983, where it exited with 0. The ten newer scenarios and the scripts were not run there.

## Runs made while fixing, from 7dcb682d on

These were made by whoever was fixing or attacking something, mostly on builds that no commit matches. They are given as they were reported, without their totals.

| build | rounds of the audit | failed |
| --- | --- | --- |
| with the marks on flash and the fixes of the index, debug | one each of `failing-flash`, `bad-flash`, `lost-flash`, `loop-devices` and `storm-with-rot`, and three of `zeroed-flash` | **`zeroed-flash-455352000`: F7.** Its two repeats passed, as did two at 7dcb682d, which proved nothing. [The cause](bugs/busy-host-closes-its-miss-window.md) was found later. |
| 36ca4927 | one each of eleven scenarios, most of them of flash and power | none |
| with dcc93214 | that seed of `zeroed-flash`, and one of `slow-array` | none |
| c4780aac | one of `slow-volume`, and five of `full-volume` | None, but two were vacuous, since the flash had not filled in 20 s. The episode now waits for 60 s. |
| with the fixes of stuck write-throughs and of many slow volumes | one each of `full-volume`, `slow-volume` and `bad-lun` | none |
| with the fixes of recovery | eight of `etcd-lost`, `restored-etcd` and `storm-without-etcd`, and two of `san` | **Both of `san`: C6.** [A fix](bugs/add-misses-journal-of-odd-size.md) refused small resizes, and that part was undone. |
| with that undone, and three more fixes | nine, two of them of `san` | none |
| with hosts that remember etcd's revision | four | **`etcd-lost-314000000`: F6,** by [a bug](bugs/idle-host-counts-as-lost-ledger.md) that was fixed after 988c4a26. **`storm-without-etcd-314000002`: D2, F6 and M4.** See below. |

`storm-without-etcd-314000002` waited 90 s for a read of a whole disk, on a build without dcc93214. Its histories have every sign of [the window for misses that closed](bugs/busy-host-closes-its-miss-window.md). The owner had one shard, and two cold disks under surges.
For 80 s some 460 reads waited on one of them, for up to 15 s each, while the shard finished about 125 slow reads a second from an array that could make 5,000. That array's quickest answers took 4.2 ms, and its mean was 7 ms.
The window itself was not logged, so this is a match and no proof. The scenario passed all of its eleven rounds at 988c4a26.

| the simulator's seeds | on a build with the fixes of | result |
| --- | --- | --- |
| 450,000,000 to 450,003,999 | changes and late swaps | none failed |
| 451,002,000 to 451,005,599 | recovery | None failed. The 2,000 before them were stopped without a result. |
| 452,000,000 to 452,003,999 | the index and the marks on flash | none failed |
| 453,000,000 to 453,002,999 | slow links | none failed |
| 454,000,000 to 454,006,999 | drains over a moving bad sector | None failed. The first 4,000 had an earlier form of that fix. |
| 455,000,000 to 455,001,999 | changes that time out | none failed |
| 456,000,000 to 456,003,599 | recovery, before and after the attack on them | None failed. A batch up to 456,006,000 timed out without a result. |
| 457,001,500 to 457,001,899 | the window for misses | None failed. The verdict on the 1,500 before them was not kept, and a further 1,000 timed out. |
| 458,000,000 to 458,000,999 | drafts on slow links | none failed |
| 459,000,000 to 459,001,499, and 459,004,000 to 459,004,999 | destage and the journal's room | none failed |
| 460,000,000 to 460,000,399 | an idle host's ledger | none failed |
| 461,000,000 to 461,000,999, and the odd ones of the next 1,500 | two histories | none failed |

## At 09b8bd3b

Its code is that of 04596983. Nothing failed in any of these.

| run | extent |
| --- | --- |
| the ten scenarios that lab/audit has gained | one round each, seeds from 513007000 |
| the simulator | seeds 440,500,000 to 440,511,999: 10,667,682 requests and 383,636 faults |
| `make packages` | all of it |
| the tests with real guests, libvirt's included | on QEMU 7.2 in `make test`, and all 36 again with `QEMU=backports` |
| the nine fuzzers | 300 s each, side by side. `peer_message` made only 18,476 runs in that time, and `vhost_user` 79,909. |

## What broke at 8b2a2c8d

These runs were on a release build, at load averages of 20 to 150 on 32 cores. The first was of the audit as it had been at eb67427, unchanged, and the second of the ten newer scenarios. Both exited with 0.

**Seed 440531473 brought back an attachment that had ended.** It needs the loss of etcd and of every ledger, and then the restore of a snapshot from before that. [The bug](bugs/snapshot-of-a-later-era.md) was new, and is fixed.
The three rounds with that fix were of `etcd-lost`, `restored-etcd` and `storm-without-etcd`.

The commands of `make power-cuts` and `make ceph` were each run once, side by side and not in turn. None of those in the table lost a write or broke any other promise.

| `tandem-lab chaos` | seed | trials | failed | requests | faults and moves | unsynced sectors lost |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `--flash device --scenario all` | 3261804386 | 72 | 0 | 1,806,499 | 409 | 2,569 |
| `--flash file --scenario all` | 127081555 | 72 | 0 | 1,407,671 | 409 | 3,097 |
| `--flash device --duration 20m --netns` | 3890182451 | 1 | 0 | 6,241,251 | 411 | 2,978 |
| `--flash file --duration 10m --netns` | 1464264251 | 1 | 0 | 3,199,845 | 224 | 1,959 |
| `--array ceph --scenario all` | 1968849724 | 70 | 0 | 3,061,720 | 405 | 642 |
| `--array ceph --duration 10m --netns` | 2795118139 | 1 | 0 | 1,938,669 | 102 | 253 |

**The first command of `make ceph` failed.** It times ten migrations at once, allows a wait of 50 ms, and asks for a quiet machine, which there was not. To tell the load from the code, it was then run twice on the daemons
of eb67427 and of 8b2a2c8d at the same moment. Every run failed, and none banned a client.

| build | load average | the longest wait in each round, ms |
| --- | ---: | --- |
| a few commits after 8b2a2c8d, alone | 54 | 95, 98, 92, 133, 141 |
| eb67427 | 49 to 82 | 171, 149, 126, 143, 145 |
| 8b2a2c8d, beside it | 49 to 82 | 177, 192, 168, 141, 163 |
| eb67427, under `nice -n -15` | about 108 | 70, 92, 96, 134, 115 |
| 8b2a2c8d, beside it, likewise | about 108 | 138, 138, 149, 165, 133 |

So the load alone breaks the limit. But the later build waited longer in nine rounds of ten, and a fence on Ceph [now visits every placement group](bugs/rbd-late-write-after-fence.md).
On a quiet machine it later passed, at 4c7b4f0b, with longest waits of 22 to 28 ms. [The figures of 21 to 35 ms](ceph.md#handing-over) are from before that fix.
The visits [turned out to have no part in it](bugs/unfenced-handover-forks-history.md#the-cost-on-ceph): the added wait is for the superblock.

## The packages and the long runs with guests, at ddf2b8a3

Each was run once, unchanged and with seed 1, on 32 cores that were busy with other work. The load average is the one at the run's end.

| commit | run | QEMU | load average | result |
| --- | --- | --- | ---: | --- |
| ddf2b8a3 | `make packages` | 7.2 | not noted | Passed, the roll-back and the upgrade from 0.2 included. The guests saw no error in 750 and 565 steps. |
| ddf2b8a3 | `make migrations` | 7.2.22 | 31 | Passed, with 103 daemons killed or stopped. |
| ddf2b8a3 | `make migrations` | 10.0.2 | 90 | Passed, with 117. |
| ddf2b8a3 | `make restarts` | 7.2.22 | 74 | Passed. The longest wait was 1.30 s. |
| ddf2b8a3 | `make restarts` | 10.0.2 | 93 | **Failed.** One of 50 migrations had a wait over 3 s, of 3.07 s. |
| 4c7b4f0b | `make restarts` | 10.0.2 | 20 | Passed. The longest wait was 0.95 s. That failure was not fixed: this machine was quiet. |
| 275e1fc3 | `make migrations` | 7.2.22 | 85 | Passed, with 116. This has the change that completes a read only after the writes before it. |

The failure was in a guest's first migration, and was the first wait in it. The daemon was restarted only after 19.5 s, and the next waits were of 0.78 s at most.
That fits [the emulator's own pause](relay-replay.md#the-wait-at-the-start-of-a-first-migration), which is a known issue, but no thread was timed. The run was not repeated.

## The floods at 8ab4088d

Each ran once, on a release build, at load averages of 30 to 100 on 32 cores. The last two ran side by side, with [a limit on the pace of overdue writes](bugs/deep-queue-fills-the-flash.md) added.

| run | exit | fail-overs | errors | link drops | peers taken for down | the neighbour's longest read |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `make flood` | 0 | 41 | 0 | 0 | 0 | 0.2 s |
| `bench flood --link 0.1 --set shards=3`, with the limit at 88%, which was kept | 0 | 13 | 0 | 0 | 1 | 315 s |
| the same, with the limit at 85% | 1 | one timed out | 0 | 0 | 2 | 282 s |

In `make flood` no flash failed, no command to the array timed out, and the daemon's memory beyond its index peaked at 419 MiB. The p99 of the neighbour's reads was 50 ms, and that of large writes 8.3 s.
At 100 Mbit/s, the neighbour's times include how far its open loop had fallen behind.

Seeds 468,000,000 to 468,004,999 passed at 8ab4088d, and 468,005,000 to 468,006,999 with that limit and [the waiters that keep their place](bugs/stuck-write-through-stops-destage.md#attack).

## What broke at 810b9825

These runs were on a release build, at load averages of 35 to 105 on 32 cores. The first was of the audit as it had been at eb67427, unchanged, and exited with 0. The second was of the ten newer scenarios, and exited with 1.
Neither found a lost write or a wrong read.

**`hostile-513009107` broke D5 and F1.** The relay panicked at a ring that had been given its addresses before its size, and closed that VMM's connection. [The bug](bugs/ring-without-a-size.md) came with 5be90b0a, and is fixed in ef88ce38.
F1 is named only because the logs are searched at a round's end, and the first finding is also held against the episode that was last played.

The runs at ef88ce38 were on a debug build. One was of the failed round's seed. The other gave four rounds each to `hostile`, `ceph` and `migrations`, since the stamp on RBD images and the count of overlapping writes had changed after 810b9825.

The command of `make paths` ran once, unchanged, at 0bef000c, and passed. Through twenty failures of the active portal, the longest wait was 4.99 s with write-back and 4.78 s with write-through. The limit is 10 s.

## The runs at cf162963

These were on a release build, at load averages of 30 to 75 on 32 cores. The first was of the audit as it had been at eb67427, unchanged, and exited with 0. The second, beside it, was of the ten newer scenarios.
No round of either broke a promise.

**The second exited with 2, since `full-volume-513010101` was vacuous.** It never saw the disk with the full volume say `write-through`, which is its sign that the flash has filled. Its other checks held. A round without a finding keeps no logs.

To find the cause, six rounds were run of a copy of that scenario that also prints the disk's state: that seed at cf162963 and at 810b9825, and four new seeds. They do not replace the first.
In three of them a disk said `throttled` for the whole 60 s, with 23 to 25 MB of log on a flash of 32 MiB. The log either stood still or grew by some 40 KB a second.
One of the three was at 810b9825, and was vacuous too, so this is older than the last fixes. The five others filled the flash in at least one episode. [The causes](#why-full-volume-did-not-always-fill-the-flash) were found later.

## The seeds and the storms from 549be333 to cf162963

No seed showed a lost write, a wrong read or a stale owner. Two failed, and both fail at 8b2a2c8d too.

**In seed 440688124 a guest's writes failed,** in space that [a recovery had taken back](bugs/guest-is-told-a-size-that-is-lost.md). That is fixed in cf162963.

**In seed 440791433 a recovery left a disk out.** Its owner could not write its ledger, and was cut off just after its first claim. The only other host had just been replaced by a twin with a copy of its flash, while the first daemon ran on.
That daemon had recorded the disk, on flash that no recovery asks, and [the checker overlooked that](bugs/displaced-ledger-is-not-counted.md).

`scripts/storms` ran in full at 549be333, and exited with 0. Its results are in [docs/storms](../docs/storms). It took 68 minutes on a loaded machine, nearly all of them for the maintenance of 240 hosts.

## Seeds that grow a disk into its journal

The random runs grow a disk only together with its volume. So they were changed for a trial: larger journals, resizes in nearly every run, and three in four of those taken from the start of the journal where that has room. The change was not kept, since it alters what every seed does.

Of the first 4,000 such seeds, 467003810 failed, and the fault was the checker's. etcd and the only ledger that knew of several resizes were lost. The first `recover` took the size from the superblock and left the disk stopped, as it should, and asked for a second run.
The simulator's operator never makes that run, and its excuse for a lost size did not apply, because the entry had the size by then. With an operator who runs the command twice, the seed opens the disk, and keeps every promise to its end.

At 05f398ff, 8,000 more passed with the first operator, from 471300000, and 8,000 with the second, from 471310000. None of them ended early for a lost size.

## The runs at 05f398ff

These were on a release build, at load averages of up to about 120 on 32 cores. The first was of the audit as it had been at eb67427, unchanged. The second, beside it, was of the ten newer scenarios. Both exited with 0.

## Why `full-volume` did not always fill the flash

Ten rounds at 05f398ff, from the seeds 513011200 and 513011210, were of a copy of that scenario that also logs its guests' progress. They broke none of its checks. In 4 of their 18 episodes the disk said `throttled` for the whole 60 s. There were two causes.

**In three, the throttle was working as it should.** A disk whose log is never freed is slowed to one record in 0.4 s by the time that flash is 85% full. Its guests got 2.5 answers a second, and its log grew by some 20 KB a second.
At that pace the last 5% of 32 MiB take 80 s, so the scenario was wrong to expect them in 60 s.

**In the fourth, the guests were hung.** The flash had been 90% full for a moment, and their writes had gone through to the full volume, where they stayed. [That bug](bugs/refused-write-through-outwaits-its-cause.md) is fixed.

The episode now has a second half. The first is as it was, with the same load, wait and checks. Then the neighbours rest until their logs are empty, and one more guest writes large records until the disk says `write-through`, for 300 s at most.
The neighbours go on, and are checked again. The flash counts as having been full only if the disk says so both before and after those checks. One sighting used to be enough, although it could last for just a moment.

| build | rounds of the new episode | result |
| --- | --- | --- |
| eb67427 | two, and one of the second half alone | All failed, with A9, as they should. |
| 05f398ff | four | Passed. |
| with the first attempt at that fix | six, stopped early | In one, the disk's writes hung and the flash never filled. The fix was changed for that. |
| with the fix | eight | Passed. All 13 episodes filled the flash, their second halves within 41 s. Two had not done so in the first 60 s. |

With the fix, one round each of `bad-lun` and `full` passed too, as did the seeds 471,100,000 to 471,102,999.

A second reader, who did not write the new episode, agrees that the old one was wrong: no promise says how soon a throttled disk fills the flash. The new one is as strict. It keeps the old load, wait and checks,
makes those checks twice, and needs more to count the flash as full. One more round of it failed with A9 at eb67427, and one passed at 4abad847. Neither episode checks that the full volume's own guests are served while the flash has room. The simulator's tests of that bug do.

## The runs at 4abad847

These were on a release build, at load averages of up to about 100 on 32 cores. The first was of the audit as it had been at eb67427, unchanged. The second, after it, was of the ten newer scenarios.

**The first exited with 1, since `storm-without-etcd-513014005` broke C1.** A drain waited for over 90 s, because a migration's destination [loaded the journal one frame at a time](bugs/destination-loads-journal-frame-by-frame.md). That is fixed. No read was wrong, and no write was lost.

**The second exited with 2, since `bad-lun-513015003` was vacuous.** None of its volume's syncs failed in the one episode in which one in five should. Its other checks held, and a round without a finding keeps no logs.
Three more rounds, of that seed and the next two, met the flaw and passed. They do not replace the first. In four rounds of that episode alone, with no sync made to fail, the volume had 53 to 822 syncs.
So the first round must have had far fewer. Its drains may have used up their one second each on the loaded machine, but that was not shown.

## The runs at 4ecd4627

These were on a release build, at load averages of up to about 180 on 32 cores. The first was of the audit as it had been at eb67427, unchanged. It took half an hour, and gave each scenario three or four rounds.
The second, beside it, was of the ten newer scenarios. Both exited with 0. The later fixes of bacfecfa and f6d062d4, to the libvirt hook and to releases, removals and evacuations, were not in that build.

[The bugs' scripts](bugs/README.md#the-scripts-run-again) were run on the same build, and each gave the verdict that it had at 05f398ff.

**`random_reads_outgrow_memory_budget` passed narrowly, and said `BUG` when it was run again.** The daemon grew by 41 and then 67 bytes for each block, of which `index_bytes` counted 28 and 29. At 4abad847 it grew by 32.
The script takes two samples of the daemon's resident memory, and allows 2 MiB between them beyond the index. No data is at risk.

In two more runs at 4ecd4627 the memory was sampled every 28,000 reads. Outside the index it grew by 8 and 14 bytes a block over 84,000 reads, where the bug took 30 to 100, and single samples rose by up to 1.7 MiB or fell by 1.2.
So the heap's own swings are about as large as the script's margin, and are the likely cause. That was not proved. A longer series failed, because its seven clusters ran the machine out of memory.

## The runs at f6d062d4

These were on a release build, on 32 cores that other tests shared. The first was of the audit as it had been at eb67427, unchanged, with one round of each scenario. The 31 rounds that ran broke no promise.

**It ended with "This run proves too little", since four clusters did not start.** `tandem-lab local up` outlasted its 60 s in `storm-with-changes-513040002`, `storm-on-drives-513040003`, `storm-on-two-hosts-513040004` and `storm-without-etcd-513040005`, before any request.
All four began in the same second, and in that minute the machine ran out of memory. Other tests' clusters held over 50 GB, the kernel killed processes to free some, and the load average passed 500.
That is the likely cause, but a cluster that does not start keeps no logs, so the step at which they waited is not known.

The second run was of those four seeds, once, with memory to spare and load averages of about 90 to 150. All four started and passed. They do not replace the first. The ten newer scenarios were not part of these runs.

## The long runs before the release

[earlier-runs.md](earlier-runs.md#the-last-runs-before-050) has those that were completed. Most ran side by side, at load averages of 100 to 200 on 32 cores.

| fresh seeds | commit | broken |
| ---: | --- | --- |
| 22,000 | b3da5701 | 441004804, [a read that saw a write too early](bugs/held-read-overtakes-repeated-write.md). It is fixed. |
| 14,000 | 127e49ee | none |
| 48,000 | 11646bb9 | none |
| 12,000 | 4ecd4627 | none |
| 66,000 | f6d062d4 | [441126843](bugs/write-spans-accepted-loss.md) and [441152179](bugs/adopted-frame-is-awaited-for-ever.md). Both were fixed later. |

That is 162,000, where 500,000 on the final code were the aim. Seeds from 441,166,000 to 449,999,999 are unused.

- **The flood with `--link 0.1 --set shards=3`** exited with 0 at 4ecd4627, but h1 dropped its fast connection to h3 once, since that was "too far behind". The modest neighbour's longest read took 459 s. Whether the load or a fix caused that was not looked into.
- **`make storms`** did not finish at 11646bb9. Five of its runs were killed when the machine ran out of memory, those of debt and maintenance among them. The deaths of a host and of a rack met their goals. The recorded files are still those of 549be333.
- A first `make paths`, a second `make flood`, an earlier run of Ceph's scenarios and one `.ci/run` were stopped unfinished, to make room. None had failed.
- `make restarts` and Ceph's timed migrations were not repeated.

## The seeds after the fixes for 0.4

| commit | fresh seeds | requests | faults | broken |
| --- | --- | ---: | ---: | --- |
| 7e7709e2 | 610,000,000 to 610,002,999 | | | none |
| e4e44822 | 620,000,000 to 620,011,999 | | | none |
| d38d1624 | 630,000,000 to 630,005,999 | | | six, all of them in format 1 |
| 0979a5b8 | 640,000,000 to 640,099,999 | 72,114,307 | 2,886,025 | [640040664](bugs/recovery-undoes-a-detach.md#that-was-not-enough) and [640086822](bugs/volume-goes-back-unnoticed.md#a-roll-back-in-mid-resize) |
| ab6db645 | 642,000,000 to 642,099,999 | 73,901,963 | 2,887,106 | [642000697, 642014331, 642049371 and 642066764](bugs/recovery-undoes-a-detach.md#that-was-not-enough) |
| c8f55164 | 644,000,000 to 644,019,999 | | | 644002653, [a detach](bugs/recovery-undoes-a-detach.md#the-second-fix), and 644013239, which was not traced and has passed since a resize stamps its zeros |
| a4b38357 | 645,000,000 to 645,029,999 | | | none |
| 69df55dd | 647,000,000 to 647,099,999 | 106,364,010 | 2,919,444 | none |

Two seeds that testers had found were traced to a volume that slipped back over a write-through in format 1, which has no counter. The six at d38d1624 were not traced, and pass now that the simulator leaves that fault out.
It first left out every slip in format 1. A second reader found that too wide, so it now does so only after a durable write.

A run from 631,000,000 was stopped unfinished, and gave no result. Testers used seeds from 604,000,000 to 617,999,999. Those from 660,000,000 on are unused.

## What broke at 6d2ced94

Two rounds failed on a development build, at load averages of about 90 on 32 cores. Both were stalls. No read was wrong, and no write was lost.

**`san-power-cuts-657004003` broke C6.** After a resize, the takeover zeroed 54 MB of the old journal with one request. The audit's thick LUN did not finish that in 15 s, nor in 30 s, and each try began again. The guest waited for over 100 s.

**`shared-clients-657004001` broke D2.** Ceph had slowed from 10 to 90 ms. One cold read then waited for 36 s, and reading a disk of 6 MB took over 90 s. That fits the window for misses that never forgot its best latency, but the window was not traced.

[Zeros are now sized by their time, and the windows by trials](array-windows.md). Later rounds of both scenarios passed, with other seeds.

## The scenarios that were added for 0.4

| scenario | what it is for | how it shows that it got there |
| --- | --- | --- |
| `slow-drives`, `slow-links` | going round a slow part | The drive's flaw was met, and packets were dropped. |
| `staggered-boots` | a power cut of the site, and `host excuse` | It counts the boots. It does not check that a disk was idle at the cut. |
| `cut-off-owners` | a holder that drains for a stranded owner, and the fail-over of an isolated host | The owner's log says that it made way. |
| `shared-sessions`, `shared-clients` | twelve disks on one target, or in one pool | It counts a host's connections. 0.3.0 fails that, with six for six disks. |
| `debt`, `compacting` | logging data again | An owner's `relogged_bytes` is above zero. |
| `busy-threads` | shards that change threads | It cannot see whether they did. |

Only `shared-clients` has been seen to fail. None was run against a build with a rule turned off.

The first `slow-links` was vacuous: it had dropped the large packets that a mirror sent, and a mirror sends hardly any. Lost packets and lost large packets are now two episodes, and both are played in each round.
The first plan was to delay packets with netem, which this kernel lacks. So links are narrowed, and the array is made slower by a restart with another latency.

Logging again was attacked only by `debt` and `compacting`, on drafts. In eight rounds, an owner had logged data again at seven of the censuses, each of which was followed by the loss of a host's flash. Nothing was lost. It was not tried on iSCSI or Ceph.

## What broke at 69d8e7a1

**`staggered-boots-657015032` waited for a host that it had excused.** The episode ran `host excuse` within 0.2 s of the last boot, before any takeover had begun to wait, so the command had nothing to do and returned at once.
The episode is meant to repeat it until the disk is open, but it took every state except `waiting` and `recovering` for open, `unknown` included. It now demands a state in which the disk is served. Nothing was lost.

An operator can meet the same: an excuse that is given before a disk says `waiting` has no effect on it, and must be repeated.

## The whole suite at 69df55dd

Five of 2,267 tests failed. Two were mistakes in tests. One showed [a missing alert](power-cut-of-the-site.md#the-stampede), and one [a bug in a recovery](bugs/search-takes-the-older-slot.md).
In `a_flooded_host_serves_every_guest…`, two hosts' loop devices stopped answering within a second of each other, before the flood began, while seeds loaded the machine. Their files share one disk, which probably stalled. That was not proved, and the test passed at 7d3bc6ff.

On Ceph, the fault scenario `owner-alone-then-destroyed` failed once at 6d2ced94, with seed 655000020 on overloaded cores. A caretaker took the disk before the scenario had seen its guest make progress. Its history was not checked.

## The attacks at 79b7c094

None of these lost a write or got a wrong read.

| what was attacked | how | result |
| --- | --- | --- |
| logging again | The three `copies-and-…` scenarios begin a fault, a move or a command as soon as the owner's `relogged_bytes` rises. | 122 episodes began so, and all passed. Checkpoints were seen to be refused or to break for want of space, so few can have held. Only the test array was used. |
| the search for a moved superblock | A script made one to three random resizes on tgt, lost etcd, put every ledger back, and stated wrong sizes before the right one. | All 43 disks opened at the right size, with every write. |
| boots and fail-overs | `unheard-hosts` adds one-way cuts, with old flash or a restored etcd. | All 12 rounds passed. |
| the bound on caretakers | A host died with 100 disks that had no live holder. | [36 never got a caretaker](bugs/orphans-past-the-bound-never-drain.md). |
| reads held behind a large vhost-user write | Three NBD readers compared their data with the guest's ring during 61 writes of 33 to 100 MiB. Restarts of the daemon interrupted 17. | None of 3,766 reads saw an unfinished write. This was not run on a build that has the bug. |
| two hosts of a write set die just after a drain | 24 hosts with 12 disks each | Six disks waited, and said `lost` once both hosts were retired. That is a documented limit. |
| a site's power cut, with one of 36 hosts left off | 756 disks, all just written | 42 waited for that host, as documented. No early host had over 71 claims. |

**The wait of 41 s in `slow-drives-380183000` was the audit's own.** A census pauses every host while it reads their flash, and it read the slow drive too, at 0.3 s a request. A replay kept the hosts paused for 42 s.
The table of waits now leaves that time out. In that replay, at a load average of about 100, small writes also waited for up to 17 s while their own host's drive took 0.3 s. That was not traced.

**An excuse did not free a disk without a standby,** in the round with seed 668008011. It had nothing to do with that round's several drives, and [is fixed](power-cut-of-the-site.md#why-a-busy-disk-needs-it).

## The attack on several drives

Five scenarios give each host three drives, which fail, hang, stay away, come back old, empty or at other paths, and are replaced amid storms. The draft had two bugs, both fixed in eacf1af9.

- A drive that was removed with `--force` counted as damage until its host had restarted once more. If two hosts had each had one, a plain power cut made a disk say `lost`, although nothing was. A script showed it, and a restart in between was the control.
- A daemon deadlocked as its drives joined, in 4 of 46 starts of a cluster of six hosts. Two threads took the roster's lock and the list of open drives in opposite orders.

Two rounds failed by mistakes in the new episodes. One did not add a drive again after removing its path. The other hid a drive behind a path that was merely an absent file, which a daemon rightly takes for blank flash. The path now leads to an absent device.

The scenarios were tried on builds with one guard taken out. `replaced-drives` caught a removal that moved no records, and `absent-drives` a drive that was let go before the repair, each in its first round.
`late-drives` missed a host that did not admit to an unread drive, because its disks said `lost` only until the drive was back. It now looks at their state meanwhile, and caught that in its next round.

## What broke at fd28a455 and at 45bb95c8

- **An evacuation never ended** on nine hosts with three copies. [It is fixed](bugs/copyset-recruits-an-evacuated-host.md), and `copysets` is now a scenario.
- **A recovery waited for ever for a drive that was back.** Its daemon had started without it while etcd was empty, and looked for late drives only once it had joined. That failed the rounds 668012005 and `lost-drives-668020044`.
  fbb84483 fixes it, with a test. Neither round was played again on a build with that fix.

No scenario has a drive that is large enough for a skip map. Twelve rounds passed on a build that gave small drives one, and so did 25 kills amid the reuse of a full drive of 1,100 MiB.
A script then [lost writes to an old map](bugs/old-skip-map-hides-records.md), which is now off by default. The rounds may have missed it because busy guests keep the map's only page being rewritten.

The whole audit has not run on a build after 45bb95c8.

## Power cuts at 45bb95c8

The four commands of `make power-cuts` ran side by side on the release build, with seeds 668030001 to 668030004. Random faults broke no promise in 20 minutes on devices, with 4,969,507 requests, or in 10 minutes on files.

All 80 scenarios of `make power-cuts` passed at 45bb95c8, on devices and on files.

## The first fixes after e2158fff

Three testers worked on e2158fff for about half an hour each, on the core, the clients and the operator's tools. They showed 21 bugs that had no script. The tester of the core checked 7.2 million recorded requests, and saw no lost write or stale read.
That record could not judge the promises of the API, OpenStack, libvirt, limits, upgrades, security, status or installing.

Five more testers then tried to break the fixes, and showed 25 bugs. Of those, 15 were new with a fix. Each bug's file says what was mended, and the known issues have the rest.
Nobody has yet tried to break those mends, or the fixes for hung, late and read-only drives.

| run | result |
| --- | --- |
| seeds 920000000 to 920004000, at e2158fff | all passed |
| 8,800 seeds below 920013000, at three commits on the way | all passed |
| seeds 920013000 to 920028000, at 220fe763 | [two hung](bugs/two-seeds-hang.md) |
| the audit's `takeovers`, `migrations` and `checkpoints`, with hosts changing between e2158fff and 220fe763 | 12 rounds and 5.9 million requests passed |

Second readers found these tests weaker than before:

- The simulator's calm restarts a host that has lost every drive, which would also end any other hang of that host. That host must now first answer its guests, unless their disk says that it needs the operator. A hung command or destage there would still be hidden.
- The simulator clears an unmarked drive's skip map. This was not restored: it concerns only runs with a skip map.
- The audit restarted a daemon that had no flash. It now waits for that daemon to exit by itself, and to say why. A round that was made to hide every drive passed that check three times.
- `a_daemon_that_cannot_see_its_clients…` opens the disk read-only, since a hidden QEMU tool can no longer write beside a guest. It now checks that refusal, and that another tool does write beside the guest.

## A second reading of the arguments that no fix is left

A reader who had written none of them judged these at 4249b2be.

| bug | verdict |
| --- | --- |
| A forced-out guest that is migrated by hand; too small a `--size`; the [three waits](bugs/waits-that-guard-against-a-loss.md) | Sound. |
| A small erasure | Sound, unless one host's loss in a power cut may always need an operator. |
| One `--job` twice | Sound while the scripts of 0.4.0 must keep working. |
| A held write on an unreserved LUN | It cannot be prevented, but could raise an alarm. |
| A guest at both ends | Left to try: keep the source's refusal in the entry, and send it the destination's revision. |
| A guest that a migration by hand leaves running | Left to try: require `--from`. |
| An unlisted snapshot of memory | Left to try: have the operator confirm a save that is not managed. |
| Other VMMs | Left to try: count any unknown vhost-user client as a guest. Sound for NBD proxies. |
| Flash in memory | Left to try: allow it only by an environment variable. |
| A late request | Left to try: tie checkpoints and settings to the disk that was first read. |
| A flatten on a full pool | Left to try: make a clone with snapshots wait for room. |

The skip map's weaker test went with the skip map. The tests of upgrades no longer wait out warnings of latency, which depend on the machine.

## Testing 8c7aaa76, and the fixes that followed

CI failed on 8c7aaa76 in three tests that had passed on a faster machine: [the benchmark's](bugs/benchmark-cannot-fill-a-slow-machines-cache.md), [the late drive's](bugs/late-drives-test-erases-the-only-copy.md) and [Ceph's](bugs/contract-test-hangs-on-ceph.md).

Three testers showed 18 new bugs in it, of which seven could lose data. Three more tried the fixes and showed 12, of which four could lose data and eight were new with a fix.
The tester of the core checked 7.1 million requests, which could judge 55 promises. One of its 30 rounds flagged C10: a checkpoint's export gave errors while its volume had unreadable sectors. That is probably right, and was not traced.
Nor were the stale reads of a round that mixed in 0.3.0 by mistake, after a short roll-back before the commit, which is a known issue.

No tester has tried the fixes to the commands after the abort's, the later changes to RBD's samples, LIO's new registration, Nova's reboot, or any mend of what the last three found.

| run | result |
| --- | --- |
| seeds 920064000 to 920094000, at 8c7aaa76 | 920091136 failed, as 920060266 had. Both pass now. |
| seeds 920094000 to 920104000, at 67c074e9 | all passed |
| seeds 920104000 to 920112000, at 04802652 | all passed |
| the whole audit from seed 599380000, at 04802652 | 67 rounds and 25.5 million requests passed |
| OpenStack's scenario for `nbd`, at 8c7aaa76 | all 27 steps passed; tempest and the other types were not run |
| the steps of `make demo` and `make packages`, at 67c074e9 | passed |

A second reader judged the arguments for the losses that are left. This replaces the table above where both name a bug.

| bug | left to try |
| --- | --- |
| Stale memory on a shared disk | Nothing. Requiring `--from` for a migration by hand is still untried. |
| A roll-back of an RBD image | Sample trims too, and always keep one sample. |
| An unmounted flash file | Read mount units, or wait if the host is known to have had flash. |
| A write-through that is lost with its owner | The counter in etcd worked, and was dropped for its cost. Try one swap for each batch, only while etcd answers. |
| A restored etcd with a witness's old flash | Refuse writes while the superblock refuses an opening. |
| A small format on former flash | Leave such a drive out until `drive add`. |
| A late request | Name the drive's or the disk's id in it. |
| A guest at both ends | Ask libvirt from the arrival's announcement on. |
| An unlisted snapshot of memory | Find the image among libvirtd's open files, and compare its time with the save's. |
| A flatten on a full pool | Provoke it first. Then try a separate handle while the pool is full. |

That reader also found these tests less strict, and they were left so. The tests of drives and of upgrades pass over warnings of slowness and of a full cache, which depend on the machine.
`every_portal_is_tried…` repeats its ending. Both tests of autostart run the hook from a deleted file. The test of an image's lock no longer looks at its metadata.

## Testing b317a4e9, and the release of 0.5.0

Three testers showed 15 different bugs in b317a4e9. Three more tried the fixes and showed 11, and two more tried those mends and showed 3. At least five of those 14 were new with a fix.
All are mended but four, which have scripts, and one that got an upgrade step. No tester has tried the last mend, of a checkpoint's export in the hook, though its finder's script passes.
The first tester of the core checked 16.9 million requests. One round was flagged for a [bug](bugs/setting-passes-over-a-host-without-etcd.md), and one because its own volume could not grow.

[earlier-runs.md](earlier-runs.md#the-runs-of-050) has the last run of each kind. These are the others.

| run | result |
| --- | --- |
| seeds 920112000 to 920188000, at b317a4e9 and 4d754a90 | all passed |
| seeds 920188000 to 920240000, at b7e61fd2 and 1072c192 | [two failed](bugs/four-seeds-fail.md) |
| seeds 920240000 to 920340000, at ffc2d3bb | two failed |
| the scenarios of `make power-cuts` on devices, at b317a4e9 | all 80 passed |
| the scenarios on Ceph, at b317a4e9 | stopped after 48 minutes without a verdict, since the code had changed |
| OpenStack's scenario and tempest for `vhost` and `nbd`, at b317a4e9 | passed |
| the audit's `debt` alone, on the seed that had not filled its flash | A first try was stopped after five minutes. The second filled it and broke no promise, but no owner logged data again. |

The loop that ran the seeds lost their exit status, so the failures were noticed only after the last fix.

Second readers judged the changed tests. Two had required a wrong answer: `nothing_waits_for_a_destination…`, and the one of a retirement in `recover.rs`, which also lost its case of a force after the retirement.
An audit beside an earlier release now empties a wiped host's flash file, where it used to delete it. The test of a medium error no longer needs its warning from the first read. The others are as strict.

The table above this section is now out of date. Each of its ideas has been built or argued against, and the bugs' files say how that ended. No second reader has checked those new arguments.

## Tests that became less strict after bd92db90

A second reader compared every changed test with its old form, and restored what it could. These stay weaker.

- `long_migrations` and `random_migrations` always run `--finish`, so they no longer show that a vhost-user guest gets its disk unaided.
- The audit shares the disks of all but [two scenarios](bugs/audit-passes-what-it-cannot-see.md#later-san-power-cuts-and-the-default-of-one-writer), so only those run the default of one writer.
- Seed 920310516 has no test, and nor has an earlier flash file under a mount point.
- Three tests of libvirt on a cluster without tickets are gone, and none runs libvirt in format 3.
- A quarter of the simulator's runs begin before the commit. It was three in eight.

Four more had become weaker, and were restored.

| test | what it had stopped seeing | now |
| --- | --- | --- |
| the simulator's check of a release | Bytes that the releasing host had forgotten passed for a copy. | That host counts only if it also lists the record. |
| the simulator's check of drives | It restarted any host with a drive that had gone back, which could hide a hang or a missing frame. | It does so only after an erasure under the daemon, with no frame begun since, and first checks that no request hangs. |
| `data_threads.rs` | It sampled the link threads' state, which misses a timer. | It also counts their context switches, and allows only those of heartbeats and the watchdog. |
| `osd-stalled` | No login was overdue, and nobody's ban was checked. | The stall must not ban the owner, and the takeover must. `osd-stalled-owner-restarted` has the overdue login. Its first form banned the owner's client from outside, and failed once in four: a client whose requests all wait in the stalled OSD never hears of its ban. |

`debt` was vacuous whenever its steady load did not happen to fill flash, or to leave the log mostly overwritten at the right fullness. It now raises the load until flash is full,
and after its 30 s of waiting it steers the load by the hosts' fullness until data is logged again.

## The scenarios that were added for 0.6

The audit neither listed nor checked what is new in 0.6. Eight scenarios were added, and `replaced-drives` now searches erased drives. The two lists of promises became one.

At d56d718e, from seed 600902000, each of the nine played ten rounds, with 14.5 million requests in all. No promise broke. One round of `replaced-drives` failed in the audit itself, whose search
met a drive that was being made to give errors. That search also synced the drive, so no power cut could have undone an erasure. It now waits until the host has died.

| promise | what those rounds judged | what the check caught on real processes |
| --- | --- | --- |
| C27 | 265 bitmaps that did not mark everything: 92 across a move, and 87 across a restart | a bitmap with one extent dropped |
| C28 | 42 joint checkpoints, and parts of 26 more | one command for each disk, all begun at once |
| C29 | 55 incremental runs, 54 that were killed half-way, and 20 images restored to disks | a chain with one run left out |
| C30 | 336 maps with holes | holes that were made 4 KiB longer |
| F39 | 19 losses of a host just after spare copies were freed | not tried. It uses the usual checks of reads |
| F40 | 43 starts that served while flash was read | not tried, for the same reason |
| F41 | 36 erased drives | `--keep-data` |
| M14 | 96 copies of a guest that had to wait | a tool in the guest's place |

These faults were planted in the audit's own commands. No build with a rule turned off was tried.

`replaced-drives-95122000` later broke F35: `host drive remove` had not finished after 110 s. The machine had a load of over 250 and almost no free memory. The host's other two drives were 78% and 87% full,
and were repeatedly taken for failed because their operations were overdue. No read was wrong. The same seed passed at a lower load. That points to the starved machine, but does not prove it.

`slow-starts` first slowed the FUSE drive instead of setting `flash_latency`. The daemon then began to serve after 69 s with 200 ms for each operation, and after 17 s with 50 ms.
So a start seems to wait for about 340 operations in turn that `flash_latency` does not delay. We did not find out which they are.

## The long runs before 0.6.0

They ran on the programs of 815112e8, side by side on six cores of a machine whose load was 50 to 270. [testing.md](../docs/testing.md#what-has-been-run-on-this-release) has the results.
Each scenario had its own process, so that an error could hide no later one. The fuzzers were those of 036ed639: `relay_will` made 8,968 runs, `scsi_carrier` 1,141,343 and `stored_password` 434,144.

| random faults | seed | requests |
| --- | ---: | ---: |
| on devices, for 20 minutes | 4278919146 | 3,192,703 |
| on files, for 10 minutes | 3277868828 | 1,517,789 |
| on Ceph, for 10 minutes | 2110871372 | 1,564,719 |

**Two scenarios raced with a caretaker.** On Ceph, `owner-alone-then-destroyed` (seed 2711373946) and `owner-alone-then-rolled-back` (seed 669459720) gave up waiting for their guests.
Each cut h1 off from etcd and its peers, and then waited for progress. A peer rightly became caretaker after about five seconds, and a slow Ceph had not made that progress by then.
The guest then waited for a cut that the story never healed. The first had failed in this way once before. Now the peers lose etcd too, so no caretaker can come.
Each has passed with its seed on Ceph, and ten times on the test array. With `Supersede` turned off, the first still fails `nothing-is-acknowledged-unprotected`. A second reader, also a model, found them as strict as before.

**A slow Ceph left disks stopped.** In `etcd-deleted` (seed 2688769437), `tandem recover` could not read 28 of 52 volumes within its `CALL_TIMEOUT` of 10 s, and left those disks stopped.
Ceph was starved: adding and attaching a disk took about 9 s. No read had been wrong, but the scenario ended there, so the disks were not read back.
As a control, the same seed passed on quieter cores in 225 s, where the failed run had taken 751. That does not replace the failure. A recovery could try such a volume again while others still answer.

**Migrations on Ceph wait longer than under 0.5.0.** These are the longest waits of the five rounds, in ms, with release daemons under an unoptimized client. The last five runs were made in turn.

| build | waits |
| --- | --- |
| 815112e8 | 295, 181, 218, 391, 657 |
| 0.5.0 | 123, 131, 168, 163, 172 |
| 815112e8 | 224, 250, 238, 477, 309 |
| 0.5.0 | 133, 148, 158, 202, 229 |
| 815112e8 | 196, 170, 224, 258, 177 |
| 0.5.0 | 129, 160, 145, 142, 178 |

The median round of the runs in turn took 231 ms, against 158. The cause was not traced, and neither build was timed on a quiet machine.

`stalled_lun_stops_all_on_fileio` ran out of its 300 s, of which its control had taken 169. On quieter cores it showed its bug in 52 s.

### The audit, seeds, storms, packages and OpenStack

The audit ran with the daemon of 387b110a, from seed 212265000: 77 rounds, 29,151,920 requests, and no promise broken. One earlier round of `replaced-drives` (95122000) had left `host drive remove` unfinished after 110 s, at a load average of 250. Its cause was not proved.

Seeds 920386000..920441000 ran before `Owner` was split, which kept the fingerprints of 300 seeds, and 920441000..920486000 after. [920392327](bugs/write-fails-on-a-rotten-journal.md) and [920433995](bugs/lost-then-waiting.md) failed.

The storms on 240 hosts have grown. They took 16 to 20 GB each, where their script said 7, and three were killed for lack of memory at the first try. Whether the protocol or the simulator's checks take that memory was not traced.
`debt` took 23 minutes of one core, `rack` 15 and `reprotection` 8. `maintenance` had not finished after 59. The debt also drained in 30 s, where it had taken 13.

`make power-cuts` and `make paths` were repeated on that daemon, and passed. The first repeat of `make paths` was cut off by a runner's limit of 16 minutes, at a load average of 150, after its write-back half had waited 9.9 s. The second waited 5.3 and 7.5 s.

`make packages` failed at first, because `next-release.patch` was stale and `patch` put a hunk into the wrong function. It is now applied without fuzz.

| OpenStack, at 815112e8 | result |
| --- | --- |
| the scenario over vhost-user | 27 of 27 steps |
| the scenario over NBD | 27 of 27, in two parts. `revert` hung at first, probably because the rig's guest had made a plain file at its unplugged disk's name. |
| tempest over NBD | 76 passed, 23 skipped |
| tempest over vhost-user | stopped after 48 had passed and 16 were skipped |
| the scenario on LIO | stopped after 15 of 22 steps. One failed because the steps were run out of order. |
| the scenario on tgt | stopped after 8 of 22 |
