# test: a_second_restore_from_one_backup_pays_no_claim_twice
#   bug: uops-3
"""A lost account's claim is paid twice if its ledger is restored twice from the same backup.

A user opens an account after the backup, and is paid 500. After the restore the governors pay that
claim to the user's new account, which spends it. The ledger is lost again before its next backup.
The claim is made anew, and step 5 pays it again. The fix of ops-8 guards a `delivered` claim only
if the backup itself shows an earlier restore.

--control: the second restore is from a backup that has the claim. The pay-out is then refused.
"""

import re

from common import CONTROL, main, need, until

LANE = "frankfurt/london"


def play(net):
    def open_account():
        opened = net.run("keys", "open", public, "--from", "london/1").stdout
        return re.search(r"london/(\d+)", opened)[1]

    def restore(backup, plan):
        net.lose_and_restore(0, backup)
        net.recover(0, plan, [1])
        need(until(lambda: net.json("limits", "claims", LANE)["claims"], 60), "the claim")

    def pay_out(account):
        net.show("limits", "claims", LANE)
        net.show("limits", "pay-out", LANE, "--claim", 0, "--to", account, *net.keys(0))

    net.start(replicas=(1, 1))
    opening = net.money("frankfurt/2")
    net.run("backup", "monday", "--ledger", "london")
    public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
    net.pay("frankfurt/1", f"london/{open_account()}", 500, "--wait")
    need(net.pays("london", "frankfurt", 60), "a payment")

    restore("monday", "first.toml")
    CONTROL and net.run("backup", "tuesday", "--ledger", "london")
    pay_out(second := open_account())
    net.pay(f"london/{second}", "frankfurt/2", 500, "--key", "owner.key", "--wait")

    restore("tuesday" if CONTROL else "monday", "second.toml")
    pay_out(third := open_account())
    net.show("balance", f"london/{second}")
    net.show("positions")
    got = net.money(f"london/{third}") + net.money("frankfurt/2") - opening
    return [f"the claim was paid twice: its owner has had {got} EUR for 500"] * (got != 500)


main(play)
