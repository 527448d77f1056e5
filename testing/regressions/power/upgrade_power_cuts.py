# soak: upgrade::survives_a_power_cut_at_any_step
"""P12: the power fails at each file that `tidewater upgrade` replaces, and just after its end.

It needs the program of 488b43de in TIDEWATER_OLD_BIN. An interrupted upgrade is repeated.
If the files then differ from all that were seen so far, the network must start with its books.
With --all it also fails at each sync of a folder, which takes six times as long.
"""

import hashlib
import itertools
import os
import random
import shutil
import sys

from lab import SMALL, Lab, common, failed, until, verdict

NEW, OLD = common.BIN, os.environ.get("TIDEWATER_OLD_BIN") or failed("set TIDEWATER_OLD_BIN")
FILES = "*" if "--all" in sys.argv else "*draft"


def fingerprint(net):
    files = (it for it in net.dir.rglob("*") if it.is_file() and it.suffix != ".lock")
    return frozenset((it, hashlib.sha256(it.read_bytes()).digest()) for it in files)


def books(net):
    shown = (net.json("balance", it, check=False) for it in ("london/0", "frankfurt/1"))
    return [it.get("balances") for it in shown]


def interrupted_upgrades(net):
    """Yields the name of each cut, with the data as that cut and a repeated upgrade leave it."""
    shutil.copytree(net.dir, net.top / "stopped")
    for step in itertools.count():
        for keep in 0, 0.5:
            shutil.rmtree(net.dir)
            shutil.copytree(net.top / "stopped", net.dir)
            net.disk.settle()
            # A cut before a sync or a rename covers the calls before it.
            net.disk.rule(f"[rs]* ./.tidewater/{FILES}", skip=step)
            child = net.spawn("upgrade", name="upgrade")
            until(lambda child=child: net.disk.hit() or child.poll() is not None, 120)
            call = net.disk.hit()
            net.power_cut(keep)
            again = call and net.run("upgrade", check=False)
            yield f"{call or 'the end'}, keeping {keep}", again and again.returncode and again
        if not call:
            return


def play(net):
    common.BIN = OLD
    net.start(*SMALL)
    net.pay() or failed("a payment")
    expected, seen = books(net), set()
    net.down()
    common.BIN = NEW
    for cut, failure in interrupted_upgrades(net):
        print(cut, flush=True)
        if failure:
            yield f"after a cut at {cut}, the upgrade fails: {failure.stderr}"
        elif (files := fingerprint(net)) not in seen:
            seen.add(files)
            if not (net.up(wait_s=60) and common.all_have_started(net.host)):
                yield f"after a cut at {cut}, a node does not start: {net.errors()[-400:]}"
            elif not (
                until(lambda: books(net) == expected, 60) and net.leave_rules_1() and net.pay()
            ):
                yield f"after a cut at {cut}, the books are {books(net)}, or no payment arrives"
            net.kill()
    print(len(seen), "different sets of files were started")


random.seed(1)
with Lab() as lab:
    verdict(list(play(lab)))
