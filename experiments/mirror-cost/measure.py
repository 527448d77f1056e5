"""Measures what a mirror costs: `testing/regressions/run experiments/mirror-cost/measure.py RATE`.

Two ledgers of four replicas carry the same load at once, so that a busy machine slows both.
One has mirrors, on the same disk as its stores, and the two swap that role in each of four rounds.
"""

import os
import statistics
import sys
import time
from pathlib import Path

from fixture import Network, main  # type: ignore[import-not-found]
from tidewater import Transfer

SECONDS = 12


def usage(pids: list[int]) -> tuple[float, int]:
    """The processor time in seconds, and the bytes written to the disk, of these processes."""
    ticks = written = 0
    for pid in pids:
        ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
        written += int(Path(f"/proc/{pid}/io").read_text().split("\nwrite_bytes:")[1].split()[0])
    return ticks / os.sysconf("SC_CLK_TCK"), written


def play(mirrored: int) -> None:
    net = Network.local("reference,reference")
    net.down()
    for index in range(4):
        (net.root / f"mirror-{index}").mkdir()
        config = net.config(f"ledger/{mirrored}/{index}")
        config.write_text(f'mirror = "{net.root}/mirror-{index}"\n' + config.read_text())
    net.up("--load", sys.argv[1])
    net.await_ready()
    pids = [[net.pid(f"ledger/{it}/{index}") or 0 for index in range(4)] for it in (0, 1)]
    latencies: list[list[float]] = [[], []]
    before, began = [usage(it) for it in pids], time.monotonic()
    with net.client() as client:
        payers = [client.faucet(it, net.account(it, 0).key) for it in (0, 1)]
        while time.monotonic() < began + SECONDS:
            for ledger in (0, 1):
                sent = time.monotonic()
                client.send(payers[ledger], 1 - ledger, 9, Transfer(0, 1))
                latencies[ledger].append(1000 * (time.monotonic() - sent))
    replica_seconds = 4 * (time.monotonic() - began)
    for ledger, name in ((1 - mirrored, "plain"), (mirrored, "mirrored")):
        cpu, written = (b - a for a, b in zip(before[ledger], usage(pids[ledger]), strict=True))
        deciles = statistics.quantiles(latencies[ledger], n=10)
        print(
            f"{name:8} {100 * cpu / replica_seconds:5.1f}% of a core, "
            f"{written / replica_seconds / 1e6:5.2f} MB/s, final after {deciles[4]:.0f} ms, "
            f"p90 {deciles[8]:.0f} ms, of {len(latencies[ledger])}"
        )
    net.down()


def check() -> None:
    for mirrored in (0, 1, 0, 1):
        play(mirrored)


main(check)
