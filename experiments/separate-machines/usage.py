"""Prints, every two seconds, the machine's busy and stolen cores and each role's memory (PSS, in MB)."""

import collections
import glob
import json
import os
import time

ROLES = {"agent", "validator", "relayer", "load", "audit"}


def ticks():
    user, nice, system, _, _, irq, softirq, steal = map(int, open("/proc/stat").readline().split()[1:9])
    return time.time(), user + nice + system + irq + softirq, steal


def memory():
    total = collections.Counter()
    for process in glob.glob("/proc/[0-9]*"):
        try:
            name = open(f"{process}/comm").read().strip()
            if name.startswith("tidewater"):
                name = min(ROLES & set(open(f"{process}/cmdline").read().split("\0")), default="up")
            elif name != "postgres":
                continue
            total[name] += sum(int(it.split()[1]) for it in open(f"{process}/smaps_rollup") if it.startswith("Pss:"))
        except OSError:
            pass
    return {name: size * 1024 // 10**6 for name, size in total.items()}


before = ticks()
while True:
    time.sleep(2)
    now = ticks()
    busy, stolen = (round((now[at] - before[at]) / (now[0] - before[0]) / os.sysconf("SC_CLK_TCK"), 2) for at in (1, 2))
    print(json.dumps({"time": round(now[0]), "busy": busy, "stolen": stolen, **memory()}), flush=True)
    before = now
