"""Admission control for tests: waits until the machine has room for one more.

Waiting tests queue for one lock, and share the newest sample of the processor's use. A sample shows
how many cores are free below the limit. Each test that starts takes `--start-cores` of those, since
its load has yet to show. When none is left, or the sample is old, the lock's holder takes another.
"""

import argparse
import fcntl
import json
import os
import time
from pathlib import Path

# With a test's own 900 s, this stays below the slow-timeout of .config/nextest.toml.
LONGEST_WAIT_S = 600
# A sample serves the tests that have waited for it, and no later one.
LONGEST_SHARING_S = 0.4


def ticks() -> tuple[int, int]:
    """Returns the busy and the total time of the cores that this process may use."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    busy = total = 0
    for name, *fields in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in cores:
            user, nice, system, idle, iowait, irq, softirq, steal = map(int, fields[:8])
            # Nice time is that of the background jobs, which give way to a test.
            used = user + system + iowait + irq + softirq + steal
            busy += used
            total += used + nice + idle
    return busy, total


def free_cores(limit_percent: int, sample_s: float) -> float:
    """Measures how many cores are unused below the limit. It is negative above the limit."""
    busy_before, total_before = ticks()
    time.sleep(sample_s)
    busy, total = ticks()
    used = (busy - busy_before) / max(total - total_before, 1)
    return (limit_percent / 100 - used) * len(os.sched_getaffinity(0))


def count_running(folder: Path) -> int:
    """Counts the admitted tests that still run, and forgets the others."""
    for test in folder.glob("*.pid"):
        if not Path("/proc", test.stem).exists():
            test.unlink()
    return len(list(folder.glob("*.pid")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="where the tests keep their queue")
    parser.add_argument("--busy-percent", type=int, required=True, help="admit below this use")
    parser.add_argument("--sample-s", type=float, required=True, help="measure for this long")
    parser.add_argument("--at-least", type=int, required=True, help="run this many at any use")
    parser.add_argument("--start-cores", type=int, required=True, help="what a new test may use")
    options = parser.parse_args()

    give_up = time.monotonic() + LONGEST_WAIT_S
    options.folder.mkdir(exist_ok=True)
    with (options.folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        sample = options.folder / "sample.json"
        free, valid_until = json.loads(sample.read_text()) if sample.exists() else (0, 0)
        if time.monotonic() > valid_until:
            free = 0
        while free <= 0 and count_running(options.folder) >= max(options.at_least, 1):
            free = free_cores(options.busy_percent, options.sample_s)
            valid_until = time.monotonic() + min(options.sample_s, LONGEST_SHARING_S)
            if time.monotonic() > give_up:
                break
        draft = sample.with_suffix(".draft")
        draft.write_text(json.dumps([free - options.start_cores, valid_until]))
        draft.replace(sample)
        # The caller runs the test, and lives as long as that does.
        (options.folder / f"{os.getppid()}.pid").touch()


if __name__ == "__main__":
    main()
