#!/usr/bin/env python3
"""Checks Tandem against PROMISES.md, from outside, while its processes fail under load. See README.md."""
import argparse
import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
import history  # noqa: E402
import images  # noqa: E402
import waits  # noqa: E402
from rig import Over, Rig  # noqa: E402
from round import Round  # noqa: E402
from scenarios import SCENARIOS  # noqa: E402

HERE = Path(__file__).resolve().parent
TOOLS = "cc etcd ip nft nsenter tc losetup tgtd tgtadm ceph-mon ceph-osd rbd mkfs.ext4 fsfreeze nbdcopy nbdinfo qemu-img".split()
EVERY_ROUND = "B2 C3 D1 D2 D3 D5 F28".split()  # what every round tries, whatever it plays
ALWAYS_NEEDED = {"writes": 1000, "reads": 300, "trims and zeros": 10, "flushes": 10, "requests over vhost-user": 500}
TRIED_BY = {"C1": "drains compared", "C4": "checkpoints read", "C5": "checkpoints compared on the array", "C6": "resizes",
            "C7": "settings changed", "C9": "write-through volumes compared", "C10": "checkpoints that held", "C16": "reloads",
            "C13": "disks removed and added again", "A6": "fault: array killed", "A1": "moves on a SAN",
            "A8": "moves on Ceph", "V8": "writes refused as read-only", "U1": "upgrades committed",
            "C27": "partial bitmaps", "C28": "joint checkpoints read", "C30": "maps with holes", "F39": "hosts lost after spare copies were freed",
            "F40": "guests served while their host read its flash", "F41": "erased drives searched"}


def variety(seed, scenario):
    """The settings that a scenario leaves open. None of them may affect safety."""
    pick = random.Random(seed).choice
    cluster = {"array_iops": pick([1500, 5000, 150000]), "array_latency": pick(["1ms", "4ms", "4ms"]), "polling": pick(["never"] * 5 + ["adaptive"]),
               "flash_latency": pick(["0us", "20us", "20us", "300us"]), "flash_sector": pick(["512", "512", "4K"])}
    tuning = {"standbys": pick([0, 1, 1]), "hold": pick(["100ms", "1s", "1s", "5s"]), "rotate_bytes": pick([16 << 20, 2 << 30]),
              "index_load_pause": pick(["0s", "0s", "200ms"]), "stamp_interval": pick(["1s", "10s"]),
              "repair_bytes_per_second": pick([20_000_000, 1_000_000_000])}
    if "PREVIOUS_TANDEM" not in os.environ:
        tuning |= {"array_operation_bytes": pick([64, 64, 256, 1024]) << 10}
    return cluster | scenario.cluster, tuning | scenario.tuning


def longest_waits(r, histories):
    """Of the requests that guests got answers to while their attachments lasted."""
    def settled(moment):
        return min([end for _, _, end in r.played if end > moment], default=float("inf"))
    faults = [waits.Fault(*fault, settled(fault[2])) for fault in r.rig.struck]
    requests = (waits.Request(op.source.host, op.begin, op.end) for record in histories.values() for op in record.ops
                if op.kind in "wzr" and op.status == history.OK and isinstance(op.source, history.Attachment) and op.end < op.source.may_end)
    return waits.longest(requests, faults, r.hosts)


def play_round(name, seed, seconds, folder):
    """One cluster's life, and the check of its histories. Leaves result.json in `folder`."""
    scenario = SCENARIOS[name]
    cluster, tuning = variety(seed, scenario)
    rig = Rig(seed, folder, tuning, **cluster)
    rig.say(f"{name}, seed {seed}: {cluster} {tuning}; CLOCK_MONOTONIC is {time.monotonic_ns()}")
    r, histories = Round(rig, scenario), {}
    with rig:
        try:
            r.play(seconds)
        except Over:
            pass
        except Exception:
            rig.broken("audit", traceback.format_exc())
        finally:
            rig.over = True
            for thread in rig.threads:
                thread.join()
            histories = {disk.name: disk.close() for disk in r.disks}
            for host in rig.hosts:
                for line in re.findall(r".*(?:panicked|stack overflow|memory allocation of).*\n?.*", rig.log(host))[:1]:
                    rig.broken("D5", f"{host} logged: {line}")
            shutil.copytree(rig.dir / "logs", folder / "logs")
    findings, counts = list(rig.findings), rig.counts
    images.share_instants(histories.values())
    for disk, record in histories.items():
        kinds = Counter()  # A flood of one kind of finding must not hide another kind.
        for promises, moment, text in itertools.chain(history.check(record), images.check(record)):
            kinds[kind := frozenset(promises)] += 1
            findings += [(promises, moment, f"{disk}: {text}")] * (kinds[kind] <= 50)
        counts.update(record.counts)
    findings.sort(key=lambda finding: finding[1])
    for index, (promises, moment, text) in enumerate(findings):
        story = next((story for story, since, _ in reversed(r.played) if since <= moment), None)
        # Later findings are often echoes. The first, unless it is more specific, is held against its episode's promises too.
        shared = [p for p in story.promises if p[0] in "FMC"] if story and not index and all(p[0] in "BD" for p in promises) else []
        findings[index] = sorted({*promises, *shared}), f"{history.clock(moment)} in {story.__name__ if story else 'the start'}: {text}"
    moves = sum(count for what, count in counts.items() if what.startswith("move: "))
    counts["moves on a SAN"], counts["moves on Ceph"] = rig.san * moves, rig.ceph * moves
    tried = Counter(EVERY_ROUND + [promise for story, _, end in r.played if end < float("inf") for promise in story.promises])
    tried.update({promise: counts[what] for promise, what in TRIED_BY.items() if counts[what]})
    (folder / "findings.txt").write_text("".join(f"{' '.join(promises)}: {text}\n" for promises, text in findings))
    (folder / "result.json").write_text(json.dumps({"findings": findings, "counts": counts, "tried": tried, "waits": longest_waits(r, histories)}))


def play_all(options, keep):
    """Yields (scenario, seed, result) as rounds end. Every scenario gets one, and more while there is time."""
    end, running = time.time() + options.minutes * 60, {}
    rounds = enumerate(itertools.cycle(options.scenario), options.seed)
    seed, name = next(rounds)
    try:
        while True:
            wanted = seed < options.seed + len(options.scenario) or time.time() + 2 * options.seconds < end
            if wanted and len(running) < options.jobs:
                (folder := keep / f"{name}-{seed}").mkdir()
                argv = [sys.executable, __file__, name, "--seed", seed, "--seconds", options.seconds, "--round-in", folder]
                running[name, seed, folder] = subprocess.Popen(list(map(str, argv)), start_new_session=True)
                seed, name = next(rounds)
            elif not running:
                return
            time.sleep(0.5)
            for key in [key for key, process in running.items() if process.poll() is not None]:
                code, folder = running.pop(key).returncode, key[2]
                result = {"findings": [(["audit"], f"the round exited with {code}")], "counts": {}, "tried": {}, "waits": {}}
                if not code:
                    result = json.loads((folder / "result.json").read_text())
                if not result["findings"]:
                    shutil.rmtree(folder)
                yield *key, result
    finally:
        for process in running.values():
            process.send_signal(signal.SIGINT)
        for (_, _, folder), process in running.items():
            process.wait()
            shutil.rmtree(folder)


def report(results, whole):
    """Prints a verdict for each promise that the audit checks, and returns the exit status."""
    totals, by_scenario, by_promise, broken = Counter(), defaultdict(Counter), defaultdict(Counter), defaultdict(list)
    for name, seed, _, result in results:
        counts = Counter(result["counts"])
        totals.update(counts)
        by_scenario[name].update(counts + Counter(rounds=1, failed=len(result["findings"])))
        faults = sum(count for what, count in counts.items() if what.startswith(("fault: ", "move: ")))
        for promise, times in result["tried"].items():
            by_promise[promise].update(times=times, requests=counts["requests"], faults=faults)
        for promise in {promise for promises, _ in result["findings"] for promise in promises}:
            broken[promise].append(f"{name}-{seed}")
    print("\n" + "\n".join(f"{count:>14,}  {what}" for what, count in sorted(totals.items(), key=lambda item: (":" in item[0], item[0]))))
    print("", *waits.table({folder.name: {label: waits.Wait(*wait) for label, wait in result["waits"].items()} for _, _, folder, result in results}), sep="\n")
    vacuous = [f"{name} had only {counts[what]} {what}" for name, counts in by_scenario.items() if not counts["failed"]
               for what, least in (ALWAYS_NEEDED | dict.fromkeys(filter(None, SCENARIOS[name].needs.split(", ")), 1)).items() if counts[what] < least]
    print(f"\n{'promise':8}{'verdict':10}{'tried':>7}{'requests':>13}{'faults':>8}  (in the rounds that tried it)")
    for promise, text, how in re.findall(r"^\| ([A-Z]+\d+) \| (.*?) \| (.*?) \|$", (HERE / "PROMISES.md").read_text(), re.M):
        seen = by_promise[promise]
        if seen or promise in broken or not how.startswith(("not checked", "under ")):
            verdict = "BROKEN" if promise in broken else "held" if seen else "not tried"
            vacuous += [f"{promise} was not tried"] * (whole and verdict == "not tried")
            note = " ".join(broken[promise][:4]) if promise in broken else text[:70]
            print(f"{promise:8}{verdict:10}{seen['times']:7,}{seen['requests']:13,}{seen['faults']:8,}  {note}")
    if whole:
        vacuous += [f"there were no {what}" for what in ("drained volumes compared", "strikes with dirty data", "cuts that dropped packets", "writes over 128K") if not totals[what]]
    for reason in vacuous:
        print("VACUOUS:", reason)
    if "audit" in broken:
        print("THE AUDIT ITSELF FAILED in", *broken["audit"])
    status = 1 if set(broken) - {"audit"} else 2 if broken or vacuous else 0
    print(["\nEvery promise that was tried held.", "\nPromises were broken.", "\nThis run proves too little."][status])
    return status


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="*", help="of " + ", ".join(SCENARIOS) + " (default: all)")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6) * 1000, help="of the first round; the next has one more")
    parser.add_argument("--minutes", type=float, default=10, help="about how long to go on; with 0, each scenario gets one")
    parser.add_argument("--seconds", type=float, default=60, help="for which a round starts new episodes")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="clusters side by side")
    parser.add_argument("--keep", type=Path, help="where failed rounds stay (default: a new temporary folder)")
    parser.add_argument("--round-in", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if unknown := set(options.scenario) - set(SCENARIOS):
        parser.error(f"there is no scenario {unknown.pop()}")
    if options.round_in:
        return play_round(*options.scenario, options.seed, options.seconds, options.round_in)
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.environ.setdefault("TANDEM_LOG", "info,tandem_protocol::holder::spares=debug")  # for returns.py
    tandem = os.path.abspath(os.environ.get("TANDEM", "target/release/tandem"))
    if missing := [need for need in (tandem, f"{tandem}-lab", *TOOLS) if not shutil.which(need)] + ["/dev/fuse"] * (not os.path.exists("/dev/fuse")) + ["root"] * bool(os.geteuid()):
        parser.error(f"it needs {', '.join(missing)}. Run it as root from the project's folder, after `make deps build`")
    whole, options.scenario = not options.scenario, options.scenario or list(SCENARIOS)
    keep = options.keep or Path(tempfile.mkdtemp(prefix="tandem-audit-"))
    keep.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = []
    with tempfile.TemporaryDirectory() as build, contextlib.ExitStack() as at_end:
        at_end.callback(lambda: options.keep or any(keep.iterdir()) or keep.rmdir())
        os.environ["AUDIT_GUEST"] = f"{build}/guest"
        subprocess.run(["cc", "-O2", "-o", f"{build}/guest", HERE / "guest.c"], check=True)
        print(f"Seeds from {options.seed}, {options.jobs} clusters at a time. Failed rounds stay in {keep}.", flush=True)
        for name, seed, folder, result in at_end.enter_context(contextlib.closing(play_all(options, keep))):
            results.append((name, seed, folder, result))
            kinds = {}
            for promises, text in result["findings"]:
                kinds.setdefault(" ".join(promises), text)
            first = "".join(f"\n    {kind}: {text[:900]}" for kind, text in kinds.items())
            print(f"{folder.name:28}{result['counts'].get('requests', 0):>10,} requests  {'FAILED' if first else 'ok'}{first}", flush=True)
    return report(results, whole)


if __name__ == "__main__":
    sys.exit(main())
