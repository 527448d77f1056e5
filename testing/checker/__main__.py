"""Plays faults against a network, checks the records, and prints the results as a table in Markdown."""

import argparse
import asyncio
import fcntl
import gc
import logging
import os
import random
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from . import falsified, vectors
from .checks import CHECKS, tally
from .history import History
from .mixed.history import MixedHistory
from .plays import FULL, PLAYS, SMALL
from .runner import perform


def options():
    parser = argparse.ArgumentParser("testing/checker/run", description=__doc__)
    parser.add_argument("binary", type=Path, help="the `tidewater` to check")
    parser.add_argument("--full", action="store_true", help="full size and load, held to the promised speed")
    parser.add_argument("--commit", default="unknown", help="what the binary was built from, for the table")
    parser.add_argument("--plays", nargs="+", choices=PLAYS, default=list(PLAYS))
    parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="for the load and the clients")
    parser.add_argument("--lock", default=os.devnull, help="a file to flock during each play, on a shared machine")
    parser.add_argument("--recheck", type=Path, help="play nothing, and check the records that a failed run kept")
    return parser.parse_args()


def judge(folder, falsify):
    gc.disable()  # a history is millions of tuples, and none is garbage
    history = MixedHistory(folder) if folder.name == "mixed" else History(folder)
    tallies = [tally(check, history) for check in CHECKS]
    missed = list(falsified.unnoticed(history, folder.name)) if falsify and "done" in history.scenes else []
    load = max(average for *_, average in history.notes["scene"])
    return tallies, missed, load


def cell(found):
    verdict = f"**FAILED** {len(found.violations):,} of" if found.violations else "held,"
    figures = f": {found.figures.strip('. ')}" if found.figures else ""
    return f"{verdict} {found.compared:,}{figures}" if found.compared else "nothing to check"


def main():
    asked = options()
    if wrong := list(vectors.disagreements()):
        sys.exit("\n".join(wrong))
    folder = asked.recheck or Path(tempfile.mkdtemp(prefix="tidewater-checker-", dir="/var/tmp"))
    logging.disable(logging.ERROR)  # grpclib complains of each connection that a fault broke
    for name in [] if asked.recheck else asked.plays:
        with open(asked.lock, "a") as lock:
            if asked.lock != os.devnull:
                fcntl.flock(lock, fcntl.LOCK_EX)
            print(f"Playing {name} in {folder}", file=sys.stderr)
            binary, size = asked.binary.resolve(), FULL if asked.full else SMALL
            asyncio.run(perform(PLAYS[name], binary, folder / name, size, asked.seed))
        shutil.rmtree(folder / name / "net/hosts/local/data", ignore_errors=True)
    with ProcessPoolExecutor(len(asked.plays)) as pool:
        judged = [pool.submit(judge, folder / name, not asked.full) for name in asked.plays]
        tallies, missed, loads = zip(*(future.result() for future in judged))

    machine = f"{os.cpu_count()} cores, load average up to {max(loads):.0f}"
    print(f"Commit `{asked.commit}`, {'full' if asked.full else 'small'} size, seed {asked.seed}, {machine}.\n")
    print(f"| check | {' | '.join(asked.plays)} |\n| --- |{' --- |' * len(asked.plays)}")
    failures = [f"a falsified record passed: {name}" for names in missed for name in names]
    for number, (check, row) in enumerate(zip(CHECKS, zip(*tallies)), 1):
        print(f"| {number}. {check.__name__.replace('_', ' ')} | {' | '.join(map(cell, row))} |")
        failures += [f"{play}, check {number}: {v}" for play, t in zip(asked.plays, row) for v in t.violations[:3]]
        if len(asked.plays) == len(PLAYS) and not any(found.compared for found in row):
            failures.append(f"check {number} had nothing to check")
    print()
    if failures:
        print(f"The records and logs are in {folder}", *(f"- {failure}" for failure in failures), sep="\n")
        sys.exit(1)
    if not asked.full:
        print(
            f"All {sum(play in asked.plays for _, play, _ in falsified.FALSIFICATIONS)} falsified records were caught."
        )
    if not asked.recheck:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
