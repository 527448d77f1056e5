# test: heavy::backups_of_a_whole_network_give_the_opening_balances_of_a_new_one
"""All that is left of a network is one backup of each ledger, from different moments. Each stands
in for its ledger's records, and a successor joins a network that is founded anew."""

import json

from fixture import Network, expect, main, until
from steps import change_committee, insist


def check():
    old = Network.local("reference,reference", replicas=1)
    opening = old.balance("london/1")
    old.pay("london/1", "frankfurt/1", 1, "--wait")
    old.run("backup", "london", "--ledger", "london")
    old.pay("london/1", "frankfurt/1", 2, "--wait")
    old.pay("london/1", "frankfurt/999999", 4, "--wait")
    old.pay("frankfurt/2", "london/2", 8, "--wait")
    # Frankfurt's copy is to know that london has credited this, which london's own copy lacks.
    until("the outcome", lambda: old.json("lanes")["lanes"][1]["acknowledged"] == 2)
    old.stop("ledger/0/0")
    old.pay("frankfurt/2", "london/2", 16)
    old.run("backup", "frankfurt", "--ledger", "frankfurt")
    words = "--as", "leeds", "--copy", "london", "--peer-copy", "frankfurt=frankfurt"
    early = old.run("ledger", "succeed", "london", *words, check=False)
    expect(early.code == 3, f"a network that runs was taken for one that has ended: {early.text}")
    old.down()

    gains = {}
    for ended, other, name in ("london", "frankfurt", "leeds"), ("frankfurt", "london", "bonn"):
        words = "--as", name, "--copy", ended, "--peer-copy", f"{other}={other}"
        print(old.run("ledger", "succeed", ended, *words).text)
        file = json.loads((old.root / f"{name}.succession/opening.json").read_text())
        expect(not file["suspense"], f"not every cent is explained: {file['suspense']}")
        gains[name] = [it["balances"]["EUR"] / 100 - float(opening) for it in file["accounts"][1:3]]
    expect(gains == {"leeds": [-3, 8], "bonn": [3, -8]}, f"the accounts have gained {gains}")

    new = Network.local("reference,reference", replicas=1)
    new.run("ledger", "candidate", "leeds", "--succeeds", old.root / "leeds.succession")
    change_committee(new, "next.toml", "--add-ledger", "leeds.ledger")
    new.await_ready()
    insist(new, "balance", "leeds/2")
    expect(new.balance("leeds/2") == opening + 8, "leeds has other balances")


main(check)
