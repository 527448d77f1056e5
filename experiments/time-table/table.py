#!/usr/bin/env python3
"""Plays a scenario, and prints where its time went. It needs `perf`, root and a release build.

    experiments/time-table/table.py target/release/tidewater-harness SCENARIO [FROM_S TO_S]

The processes' times cover the seconds FROM_S to TO_S of the load, 15 to 45 by default.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# A kernel stack belongs to the first class that one of its functions matches.
KERNEL_WORK = {
    "send": re.compile(r"\b(tcp_|sock_|inet_|unix_stream|net_rx)"),
    "disk": re.compile(r"\b(ext4_|blk_|jbd2_|vfs_fsync|filemap_)"),
    "wake": re.compile(r"\b(futex|do_futex|do_epoll|ep_|schedule|eventfd|hrtimer)"),
}
PHASES = ["send_to_final", "final_to_applied", "applied_to_receipt", "end_to_end"]


@dataclass
class Sweep:
    """One reading of every thread of the bench's descendants."""

    at_s: float
    queued_s: dict[tuple[int, int], float] = field(default_factory=dict)
    # For each process: R if a thread runs or is ready to, else D if one waits for the disk, else S.
    states: dict[int, str] = field(default_factory=dict)


def role_of(pid: int) -> str:
    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    if not words[0]:
        # A process that is ending has no command line, and keeps the role that it had.
        raise ProcessLookupError(pid)
    if "postgres" in words[0]:
        return "database"
    names = {"attack": "attacker", "bench": "load"}
    known = ["attack", "bench", "replica", "validator", "relayer", "agent", "explorer"]
    return next((names.get(it, it) for it in known if it in words[1:3]), "other")


def sweep(root: int, roles: dict[int, str]) -> Sweep:
    reading, waiting = Sweep(time.monotonic()), [root]
    while waiting:
        pid, states = waiting.pop(), set()
        with suppress(OSError):
            roles[pid] = role_of(pid)
            for task in Path(f"/proc/{pid}/task").iterdir():
                waiting += map(int, (task / "children").read_text().split())
                states.add((task / "stat").read_text().rpartition(")")[2].split()[0])
                queued_ns = int((task / "schedstat").read_text().split()[1])
                reading.queued_s[pid, int(task.name)] = queued_ns / 1e9
            reading.states[pid] = next((it for it in "RD" if it in states), "S")
    return reading


def samples(profile: Path) -> Iterator[tuple[int, float, str]]:
    """Yields each sample's process, its time, and what the processor did."""
    command = ["perf", "script", "-i", str(profile), "-F", "pid,time,ip,sym"]
    for sample in subprocess.check_output(command, text=True, errors="replace").split("\n\n"):
        if head := re.match(r"\s*(\d+)\s+([\d.]+):\s+(\w+)", sample):
            kind = next((name for name, it in KERNEL_WORK.items() if it.search(sample)), "kernel")
            yield int(head[1]), float(head[2]), kind if head[3].startswith("ffff") else "user"


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))] if values else float("nan")


def print_replicas(network: Path, from_us: float, to_us: float) -> None:
    """Prints how long after a block's first decision each of its replicas had stored it."""
    blocks: dict[tuple[str, int], list[tuple[int, int, str]]] = defaultdict(list)
    for file in network.rglob("*.timings"):
        for line in file.read_text().splitlines()[:-1]:
            height, final_us, stored_us = map(int, line.split())
            blocks[file.stem.rpartition("-")[0], height].append((stored_us, final_us, file.stem))
    whole = [sorted(it) for it in blocks.values() if len(it) == 4 and from_us < it[0][1] < to_us]
    for rank in (1, 2, 3) if whole else ():
        delays = [(it[rank][0] - min(noted[1] for noted in it)) / 1e3 for it in whole]
        print(f"stored by {rank + 1}: {quantile(delays, 0.5):.1f} {quantile(delays, 0.99):.1f}")
    if last := Counter(it[3][2] for it in whole):
        shares = [count * len(last) / 4 / len(whole) for count in last.values()]
        print(f"each replica is last in {min(shares):.0%} to {max(shares):.0%} of its blocks")


def sync_ms(folder: Path) -> float:
    """The median time of appending a page and syncing it, on the idle disk."""
    times = []
    with open(folder / "probe", "wb", buffering=0) as file:
        for _ in range(300):
            began = time.perf_counter()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            times.append((time.perf_counter() - began) * 1e3)
    return quantile(times, 0.5)


def print_roles(profile: Path, sweeps: list[Sweep], roles: dict[int, str], hertz: int) -> None:
    first, last = sweeps[0], sweeps[-1]
    span_s = last.at_s - first.at_s
    cores: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for pid, at_s, kind in samples(profile):
        if pid in roles and first.at_s <= at_s <= last.at_s:
            cores[roles[pid]][kind] += 1 / hertz / span_s
    for thread, queued_s in last.queued_s.items():
        cores[roles[thread[0]]]["queued"] += (queued_s - first.queued_s.get(thread, 0)) / span_s
    kinds = ["user", *KERNEL_WORK, "kernel", "queued"]
    print("role count | cores:", *kinds, "| % of the time: busy, on disk, asleep")
    for role, used in sorted(cores.items()):
        states = Counter(s for it in sweeps for pid, s in it.states.items() if roles[pid] == role)
        shares = [round(100 * states[it] / max(states.total(), 1)) for it in "RDS"]
        count = sum(roles[pid] == role for pid in last.states)
        print(role, count, "|", *(f"{used[it]:.2f}" for it in kinds), "|", *shares)


def print_report(report: dict[str, Any]) -> None:
    latency = report["latency"]
    for name in PHASES:
        if phase := latency[name]:
            print(name, *(f"{phase[it]:.1f}" for it in ("p50_ms", "p99_ms", "max_ms")))
    seconds = [it["end_to_end_p99_ms"] or 0 for it in latency["timeline"]]
    worst = sorted(range(len(seconds)), key=lambda it: -seconds[it])[:4]
    print(f"p99 of the median second {quantile(seconds, 0.5):.0f}, and of the worst:", end=" ")
    print(*(f"{seconds[it]:.0f}@{it}" for it in worst))
    print(f"rate {report['rate']:.0f} cores {report['cores']:.1f} audit {report['audit_clean']}")


def main() -> None:
    harness, scenario, *window = sys.argv[1:]
    from_s, to_s = map(float, window or (15, 45))
    hertz = 49
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        folder = Path(name)
        folder.chmod(0o755)
        idle_sync_ms = sync_ms(folder)
        # Samples of single threads miss most of those that run briefly, so every core is sampled.
        perf = ["perf", "record", "-qag", f"-F{hertz}", "-ecpu-clock", "-kmonotonic"]
        bench = [harness, "bench", scenario, "--json", "--keep", "--under", name]
        roles: dict[int, str] = {}
        sweeps = []
        with open(folder / "report", "w") as out, open(folder / "log", "w") as log:
            command = [*perf, "-o", f"{name}/profile", "--", *bench]
            process = subprocess.Popen(command, stdout=out, stderr=log)
            while process.poll() is None:
                sweeps.append(sweep(process.pid, roles))
                time.sleep(0.3)
        report = json.loads((folder / "report").read_text() or "{}")
        if "latency" not in report:
            sys.exit(f"the bench failed: {report} {(folder / 'log').read_text()[-1000:]}")
        start_us = report["start_us"]
        start_s = start_us / 1e6 - time.time() + time.monotonic()
        print(f"{Path(scenario).name}: an idle sync takes {idle_sync_ms:.2f} ms. ms: p50 p99 max")
        print_report(report)
        print_replicas(folder, start_us + from_s * 1e6, start_us + to_s * 1e6)
        within = [it for it in sweeps if from_s <= it.at_s - start_s <= to_s]
        print_roles(folder / "profile", within, roles, hertz)


if __name__ == "__main__":
    main()
