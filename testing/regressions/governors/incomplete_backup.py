# test: a_backup_that_was_copied_in_part_stops_a_restore
"""P103: if the newest backup is damaged, `restore` stops, and does not fall back without a word.

A file of the backup is cut short or missing, as after an interrupted transfer.
"""

import json
import os
import shutil

from ops import main, need, say

DAMAGE = {"cut short": lambda it: os.truncate(it, it.stat().st_size // 2), "missing": os.remove}


def play(net):
    net.start()
    for name in ("old", "new"):
        need(net.pays("london", "frankfurt", 60), "a payment")
        height = net.json("backup", name, "--ledger", "london")["ledgers"][0]["height"]
    net.down()
    bugs = []
    for file, how in [("history", "cut short"), ("history", "missing"), ("identity", "missing")]:
        for folder in [*net.host.glob("data/ledger-0-*"), *net.root.glob("damaged")]:
            shutil.rmtree(folder)
        damaged = shutil.copytree(net.root / "new", net.root / "damaged")
        DAMAGE[how](max(damaged.glob(f"ledger-0/store/{file}-*")))
        done = net.run("restore", "old", "damaged", "--ledger", "london", "--json", check=False)
        say(file, how, done.stdout)
        if done.returncode == 0:
            reached = json.loads(done.stdout)["ledgers"][0]["replicas"][0]["height"]
            if reached != height:
                bugs.append(f"restore went on, at height {reached} of {height}: {file} is {how}")
    return bugs


main(play)
