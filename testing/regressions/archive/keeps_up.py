# soak: an_archive_keeps_up_with_20000_messages_a_second_in_one_core
"""Measures the archives of two ledgers, each of which has every message.

The arguments are the rate and the seconds. Use an optimised program, and at least four idle cores.
"""

import os
import re
import sys
import time
from pathlib import Path

from fixture import Network, expect, main, need, say

RATE, SECONDS = map(int, sys.argv[1:3] or (20_000, 600))


def read(net):
    """The messages in an archive, how far it is behind, and its processor time, in seconds."""
    metrics = need(net.monitor("archive/0"), "the archive has no metrics")
    values = dict(re.findall(r"(?m)^tidewater_archive_(\w+) (\d+)", metrics))
    expect(values["gaps"] == "0", "the archive has a gap")
    ticks = Path(f"/proc/{net.pid('archive/0')}/stat").read_text().split()[13:15]
    used = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    return int(values["messages"]), time.time() - int(values["time_seconds"]), used


def check():
    flags = "--archives=true", f"--load={RATE}"
    net = Network.local("reference,reference", *flags, replicas=1, accounts=200_000)
    time.sleep(5)
    began, first, lag = time.monotonic(), read(net), 0
    while time.monotonic() - began < SECONDS:
        time.sleep(2)
        last = read(net)
        lag = max(lag, last[1])
    took, count, used = time.monotonic() - began, last[0] - first[0], last[2] - first[2]
    size = sum(it.stat().st_blocks * 512 for it in net.data("archive/0").rglob("*"))
    say(f"{count / took:.0f} a second in {used / took:.2f} cores, {1e6 * used / count:.1f} us each")
    say(f"at most {lag:.1f} s behind, with {size / last[0]:.0f} bytes on disk for each")
    need(count / took > 0.95 * RATE or lag > 5, "the ledgers did not carry the load")
    expect(lag < 5 and used < took, "the archive fell behind, or needed more than a core")


main(check)
