# test: a_network_of_2fe935e7_with_finished_restores_survives_a_killed_upgrade
#   arguments: quiet
# test: a_network_of_2fe935e7_with_no_snapshot_since_its_restores_is_refused_and_left_as_it_was
#   arguments: busy
"""Upgrades the network that `save_2fe935e7.py` describes, at the moment that the argument names.

busy: the upgrade is refused. quiet: it is killed again and again. Afterwards every answer must be
as it was, but for the three payments that waited, and the old proofs, the open claim and the old
backup must still be of use.
"""

import itertools
import json
import os
import re
import shutil
import signal
import sys
from decimal import Decimal
from functools import partial
from pathlib import Path

import answers
import archives
from fixture import Network, Server, execute, expect, main, need, within
from saved_network import unpack

HERE, MOMENT = Path(__file__).resolve().parent, sys.argv[1]


def upgrade_under_kills(net):
    library = net.root / "kill.so"
    execute("cc", "-shared", "-fPIC", "-o", library, HERE.parent / "governors/kill_at_sync.c")
    for kills in itertools.count():
        killer = {"LD_PRELOAD": str(library), "KILL_AT_SYNC": str(1 + kills**2)}
        done = net.run("upgrade", check=False, env=os.environ | killer)
        if done.code != -signal.SIGKILL:
            return expect(done.code == 0, f"the upgrade is refused: {done.text}")


def compare(net, server):
    saved = json.loads((net.dir / "answers.json").read_text())
    messages = [it.removeprefix("status ") for it in saved if it.startswith("status ")]
    sends, received, balances = answers.QUERIES
    for account, change in (("london/6", -90), ("london/7", 2)):
        money = saved[f"balance {account}"]
        money["EUR"] = str(Decimal(money["EUR"]) + change)

    def differences():
        now = answers.read(net, server, messages)
        rows = {it: (set(saved[it].split()), set(now[it].split())) for it in answers.QUERIES}
        gone, new = ({it: rows[it][n] - rows[it][1 - n] for it in rows} for n in (0, 1))
        found = {
            it: (saved[it], now[it]) for it in saved if it not in rows and saved[it] != now[it]
        }
        if gone[sends] or [it.split("|")[2] for it in new[sends]] != ["delivered"]:
            found["sends"] = gone[sends], new[sends]
        arrived = sorted(it.split("|", 2)[2] for it in new[received])
        if gone[received] or arrived != ["6|90.00", "nobody|4.00"]:
            found["received"] = gone[received], new[received]
        before, after = (dict(it.rsplit("|", 1) for it in rows) for rows in rows[balances])
        moved = {
            it: Decimal(after.get(it, 0)) - Decimal(before.get(it, 0)) for it in before | after
        }
        if {it: by for it, by in moved.items() if by and it[0].isdigit()} != {
            "0|EUR": -2,
            "6|EUR": 90,
        }:
            found["books"] = gone[balances], new[balances]
        return found

    expect(within(120, lambda: not differences()), f"answers have changed: {differences()}")
    return saved


def is_applied(net, message):
    return net.json("status", message, check=False).get("stage") == "applied"


def busy(net, server):
    def contents():
        records = server.sql("select md5(it::text) from tidewater_private.records it order by 1")
        version = server.sql("select tidewater_private.schema_version()")
        return archives.fingerprint(net), records, version

    before = contents()
    for flags in (["--check"], []):
        done = net.run("upgrade", *flags, check=False)
        refused = re.findall(r"(ledger/\d/\d): .* no snapshot from after the end", done.text)
        restored = [*(f"ledger/0/{it}" for it in range(4)), "ledger/1/0"]
        expect(done.code == 1 and refused == restored, done.text)
    expect(contents() == before, "a refused upgrade has changed the data")


def quiet(net, server):
    # This replica begins at genesis, and must execute none of the restore's blocks.
    shutil.rmtree(net.data("ledger/0/3") / "store")
    upgrade_under_kills(net)
    net.run("postgres", "install", "--database", server.url(), "--checked")
    net.up()
    saved = compare(net, server)
    has_synced = within(120, lambda: net.is_ready("ledger/0/3"))
    expect(has_synced and "peers' snapshot" in net.log("ledger/0/3"), "a laggard has no snapshot")
    for proof in need(list(net.dir.glob("*.proof")), "the archive has no proofs"):
        is_refunded = saved.get(f"status {proof.stem.replace('-', '/')}") == "refunded"
        found = net.json("verify", proof, check=False)
        outcome = "failed and refunded" if is_refunded else "delivered"
        expect(found.get("outcome") == outcome, f"{proof.name} gives {found}")

    [(claim, _, amount)] = saved["claims"]
    before = net.balance("london/10")
    keys = ["--key", net.key(0, 0), "--key", net.key(0, 1)]
    net.run("limits", "pay-out", "frankfurt/london", "--claim", claim, "--to", 10, *keys)
    expect(net.balance("london/10") == before + Decimal(amount), "the open claim paid another sum")

    repeat = "select tidewater.pay('paid', '0', 'london', '2', 'EUR', 1, 'paid')"
    first = server.sql("select id from tidewater.sends where key = 'paid'")
    expect(server.sql(repeat) == first, "an old key has been forgotten")
    for to in ("frankfurt/11", "madrid/11"):
        message = net.pay("london/11", to, 1)
        expect(within(120, partial(is_applied, net, message)), f"{message} is not applied")

    net.down()
    for data in (net.host / "mirror", *net.host.glob("data/ledger-0-?")):
        shutil.rmtree(data)
    done = net.run("restore", net.dir / "backup", check=False)
    expect("Give a later copy" in done.text, f"a backup from before the snapshot: {done.text}")
    execute("tar", "-xJf", HERE / "backup_of_2fe935e7.tar.xz", "-C", net.dir)
    done = net.run("restore", net.dir / "backup", net.dir / "later-backup", check=False)
    expect(done.code == 0, f"the backup of 2fe935e7 is refused: {done.text}")


def check():
    net, server = Network(), Server()
    unpack(net, server, MOMENT)
    {"busy": busy, "quiet": quiet}[MOMENT](net, server)


main(check)
