"""Prints one JSON line a second about a replica: its readiness, its views, and its machine's traffic.

    python3 sample.py METRICS_ADDRESS
"""

import json
import sys
import time
import urllib.error
import urllib.request

WANTED = ("ledger_", "leader_", "view_", "block_limit", "pending_", "submissions_invalid", "lane_sent")


def get(path):
    try:
        with urllib.request.urlopen(f"http://{sys.argv[1]}{path}", timeout=1) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return 0, ""


while True:
    time.sleep(1 - time.time() % 1)
    sample = {"time": round(time.time())}
    sample["ready"], sample["why"] = get("/readyz")
    for line in get("/metrics")[1].splitlines():
        name, _, value = line.removeprefix("tidewater_").rpartition(" ")
        if name.startswith(WANTED):
            sample[name] = float(value)
    with open("/proc/net/dev") as devices:
        rows = [line.replace(":", " ").split() for line in list(devices)[2:]]
    sample["bytes"] = {row[0]: (int(row[1]), int(row[9])) for row in rows}
    print(json.dumps(sample), flush=True)
