# test: a_snapshot_from_before_a_restore_is_upgraded
#   arguments: before
# test: a_restore_that_is_not_reconciled_delivered_and_adopted_is_refused_and_left_as_it_was
#   arguments: unfinished
# test: a_restored_ledger_keeps_its_debts_its_claim_and_its_range_of_nonces
#   arguments: finished
"""Upgrades the network that `save_restore.py` describes, at the moments that the argument names."""

import json
import sys
from decimal import Decimal
from pathlib import Path

import archives
from fixture import Network, expect, main, need, within

ARCHIVE = Path(__file__).with_name("restore_of_2fe935e7.tar.xz")
# ledger.md, "After a restore".
NONCES_OF_ERA_1 = range(2**52 + 2**40, 2**52 + 2 * 2**40)


def upgraded(moment):
    net = Network()
    archives.unpack(net, ARCHIVE, moment)
    done = net.run("upgrade", check=False)
    expect(done.code == 0, f"the upgrade is refused: {done.text}")
    net.up()
    return net


def before():
    net = upgraded("before")
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    opening = net.balance("london/5")
    found = net.balance("london/1"), net.balance("frankfurt/1")
    expect(found == (opening - 2001, net.balance("frankfurt/5") + 2001), f"the balances are {found}")


def unfinished():
    for moment in ("unreconciled", "undelivered", "unadopted"):
        net = Network()
        archives.unpack(net, ARCHIVE, moment)
        files = archives.fingerprint(net)
        done = net.run("upgrade", check=False)
        is_refused = done.code == 1 and "ledger/0/0: it has no snapshot from after" in done.text
        expect(is_refused, f"{moment}: {done.text}")
        expect(archives.fingerprint(net) == files, f"{moment}: files have changed")


def finished():
    net = upgraded("finished")
    saved = json.loads((net.dir / "answers.json").read_text())
    need(saved["accounts"]["london/2"]["debts"]["EUR"] == "500.00", "the archive has no debt")
    for account, said in saved["accounts"].items():
        now = net.json("balance", account)
        expect(now == said, f"{said} has become {now}")
    lost = net.run("balance", saved["lost"], check=False).text
    expect("owes 100.00 EUR" in lost, f"the lost account's debt is gone: {lost}")
    nonce = int(net.get("/v1/ledgers/0/accounts/3")[1]["next_nonce"])
    expect(nonce in NONCES_OF_ERA_1, f"the next nonce is {nonce}")

    # The lost blocks may have used any earlier nonce.
    opening = net.balance("london/3")
    local = ["send", "transfer", "--from", "london/3", "--to", "london/2", "--timeout", 5]
    done = net.run(*local, "--amount", 1, "--nonce", 0, check=False)
    expect(done.code != 0 and net.balance("london/3") == opening, "an old nonce pays")
    net.pay("frankfurt/4", "london/2", 600, "--wait")
    expect(net.balance("london/2") == 100, "a credit does not repay the debt")

    [claim] = net.json("limits", "claims", "frankfurt/london")["claims"]
    keys = ["--key", net.key(0, 0), "--key", net.key(0, 1)]
    net.run("limits", "pay-out", "frankfurt/london", "--claim", claim["claim"], "--to", 3, *keys)
    is_paid = within(120, lambda: net.balance("london/3") == opening + Decimal(800))
    expect(is_paid, "the pay-out does not keep back the lost account's debt")


main({"before": before, "unfinished": unfinished, "finished": finished}[sys.argv[1]])
