#!/usr/bin/env python3
# test: an_operators_word_that_is_called_accepted_counts
#   bug: ledger-18
"""ledger-18: `--vote-without-log` reports success for a word that a starting replica throws away.

Replica 0 has lost its disk and replica 3 is down. The command is typed while replica 0 is (re)starting. If it succeeds, the replica must vote.
--control types it once `health` asks for it.
"""

import shutil

from lib import *

with Net() as net:
    net.start(*SMALL)
    net.run("nodes", "stop", "ledger/0/3")
    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(net.host / "data/ledger-0-0")
    net.run("nodes", "start", "ledger/0/0")
    until(lambda: "--vote-without-log" in net.run("health", check=False).stdout) or failed("health did not ask for the word")
    if not CONTROL:
        net.run("nodes", "stop", "ledger/0/0")
    word = net.spawn("replica", "--config", net.host / "ledger-0-0.toml", "--vote-without-log", name="word")
    if not CONTROL:
        until((net.host / "data/ledger-0-0/vote-without-log").exists, 5)
        net.run("nodes", "start", "ledger/0/0")
    if word.wait(60) != 0:
        verdict(not CONTROL, "the command refused the word")
    is_paid = net.run("send", "transfer", "--from", "0/9", "--to", "1/9", "--amount", "1", "--timeout", "25", check=False).returncode == 0
    waits = "--vote-without-log" in net.run("health", check=False).stdout
    verdict(is_paid or not waits, f"the command said {(net.root / 'word.out').read_text().strip()!r}. The replica still waits for its operator: {waits}")
