# test: a_snapshot_from_before_a_restore_is_upgraded
#   arguments: before
# test: a_restore_that_is_not_reconciled_and_delivered_is_refused_and_left_as_it_was
#   arguments: unfinished
# test: a_restore_that_a_peer_has_yet_to_adopt_is_finished_after_the_upgrade
#   arguments: unadopted
# test: a_restored_ledger_keeps_its_debts_its_claim_and_its_range_of_nonces
#   arguments: finished
"""Upgrades the network that `save_restore.py` describes, at the moments that the argument names."""

import json
import sys
from decimal import Decimal
from pathlib import Path

import archives
from fixture import Network, expect, main, within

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
    expect(
        found == (opening - 2001, net.balance("frankfurt/5") + 2001), f"the balances are {found}"
    )


def unfinished():
    for moment in ("unreconciled", "undelivered"):
        net = Network()
        archives.unpack(net, ARCHIVE, moment)
        files = archives.fingerprint(net)
        done = net.run("upgrade", check=False)
        is_refused = done.code == 1 and "ledger/0/0: it has no snapshot from after" in done.text
        expect(is_refused, f"{moment}: {done.text}")
        expect(archives.fingerprint(net) == files, f"{moment}: files have changed")


def unadopted():
    net = upgraded("unadopted")
    net.run("recovery", "propose", "plan.toml")
    net.govern(1, "recovery", "adopt", "plan.toml", "--from", "london")
    net.pay("london/2", "frankfurt/2", 500, "--wait")
    moved = [net.balance(f"{it}/2") - net.balance(f"{it}/5") for it in ("london", "frankfurt")]
    expect(moved == [-1000, 1000], f"a lost payment and an equal one have moved {moved}")

    def is_agreed():
        return all(it["agreed"] for it in net.json("positions")["positions"])

    expect(within(120, is_agreed), "the positions differ")


def finished():
    net = upgraded("finished")
    saved = json.loads((net.dir / "answers.json").read_text())
    for account, said in saved["accounts"].items():
        now = net.json("balance", account)
        expect(now == said, f"{said} has become {now}")
    lost = net.run("balance", saved["lost"], check=False).text
    expect("owes 100.00 EUR" in lost, f"the lost account's debt is gone: {lost}")
    nonce = int(net.get("/v1/ledgers/0/accounts/3")[1]["next_nonce"])
    expect(nonce in NONCES_OF_ERA_1, f"the next nonce is {nonce}")

    # The lost blocks may have used any earlier nonce.
    opening = net.balance("london/3")
    send = ["send", "transfer", "--from", "london/3", "--to", "frankfurt/3", "--timeout", 5]
    done = net.run(*send, "--amount", 1, "--nonce", 0, check=False)
    expect(done.code != 0 and net.balance("london/3") == opening, "an old nonce pays")
    expect(net.pay("london/4", "frankfurt/4", 1, "--wait").endswith("@1"), "an id has no era")

    [claim] = net.json("limits", "claims", "frankfurt/london")["claims"]
    keys = ["--key", net.key(0, 0), "--key", net.key(0, 1)]
    net.run("limits", "pay-out", "frankfurt/london", "--claim", claim["claim"], "--to", 3, *keys)
    is_paid = within(120, lambda: net.balance("london/3") == opening + Decimal(800))
    expect(is_paid, "the pay-out does not keep back the lost account's debt")


main({it.__name__: it for it in (before, unfinished, unadopted, finished)}[sys.argv[1]])
