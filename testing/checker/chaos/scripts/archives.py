"""Faults of archives and of a webhook's receiver, beside those of their ledgers, while every ledger prunes.

It needs --archives. Random faults come first, for --seconds. Then each archive is away for longer than
the retention, returns from an old copy, and begins anew, unless NO_GAPS is set. With --cap 10000000
and --load 0, some lanes are at their caps.
"""

import os
import subprocess
import time

import __main__ as play

ARCHIVES, RETENTION = play.nodes("archive/.*"), play.A.retention


def prune_databases():
    statement = f"select tidewater_private.prune(now() - interval '{RETENTION} s')"
    while not os.path.exists("stop"):
        for ledger in play.PG:
            url = play.LEDGERS[ledger]["url"].replace("ledger_app", "postgres")
            subprocess.run(["psql", "-w", url, *["-c", statement] * 3], capture_output=True)
        time.sleep(3)


def trouble_archives(until):
    """Short faults, one after another, whatever else is failing."""
    while time.time() < until:
        victim = play.rng.choice(ARCHIVES + play.nodes("receiver/.*"))
        name, begin = play.rng.choice([("kill", play.kill), ("kill", play.kill), ("pause", play.pause)])
        play.fault(f"{name} {victim.name.split('/')[0]}", [victim], False, begin, play.rng.uniform(0.1, 2))
        time.sleep(play.rng.uniform(0, 2))


def fill_caps():
    """Brings the lanes from ledger 0 to their caps of the second asset, where our payments then hover."""
    for ledger in range(1, play.A.ledgers):
        amount = play.A.cap // 100
        while amount := amount // 2:
            ends = "--from", "0/20", "--to", f"{ledger}/20"
            play.command("send", "transfer", *ends, "--asset", 1, "--amount", amount, check=False)


def alone(name, victims, begin, seconds):
    play.fault(name, victims, False, begin, seconds)
    play.settle(name)
    time.sleep(5)


fill_caps()
play.note("pruning")
play.background(prune_databases)
end = time.time() + play.A.seconds
play.A.only = play.A.only or "^(?!.*(archive|receiver))(kill|pause|cut) (?!everything)"
troubles = play.background(trouble_archives, end)
while time.time() < end:
    play.episode()
troubles.join()
alone("kill archives, stale disk", ARCHIVES, lambda victims: play.kill(victims, "stale"), 1)
if not os.environ.get("NO_GAPS"):
    for archive in ARCHIVES:
        play.backup(archive)
    alone("kill archives", ARCHIVES[::2], play.kill, 2 * RETENTION)
    alone("kill archives, stale disk", ARCHIVES[1::2], lambda victims: play.kill(victims, "stale"), 1)
    alone("kill archive, empty disk", ARCHIVES[:1], lambda victims: play.kill(victims, "empty"), 1)
