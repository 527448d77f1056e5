#!/usr/bin/env python3
"""Prints what each role costs under one load, among more and more ledgers.

Usage: by-width.py PATH_OF_TIDEWATER [LEDGERS ...]
"""

import json
import subprocess
import sys
import tempfile

SCENARIO = """
[network]
ledgers = {ledgers}
replicas = 1
relayers = 2
checkpoint_ms = 250

[traffic]
accounts = 128_000

[[phase]]
name = "warm-up"
seconds = 5
rate = 10_000
measured = false

[[phase]]
name = "steady"
seconds = 12
rate = 10_000
"""


def play(program: str, ledgers: str) -> dict:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(SCENARIO.format(ledgers=ledgers))
        file.flush()
        return json.loads(subprocess.check_output([program, "bench", file.name, "--json"]))


def main(program: str, *widths: str) -> None:
    print("role: cores, MB/s in, MB/s out, GB of memory, GB of disk")
    for ledgers in widths or ["6", "24", "64", "128"]:
        report = play(program, ledgers)
        p99, proof = report["end_to_end_p99_ms"], report["pulse"]["proof_bytes_per_message"]
        print(f"{ledgers} ledgers: p99 {p99:.0f} ms, {proof:.0f} proof bytes a message")
        for role, traffic in report["traffic"].items():
            usage, disk = report["usage"][role], report["disk_gb_by_role"][role]
            rates = traffic["received_mb_s"], traffic["sent_mb_s"]
            figures = usage["cores"], *rates, usage["memory_gb"], disk
            print(f"  {role}:", ", ".join(f"{it:.2f}" for it in figures), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
