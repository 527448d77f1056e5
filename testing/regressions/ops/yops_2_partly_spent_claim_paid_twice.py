# test: a_second_restore_pays_no_partly_spent_claim_twice
#   bug: yops-2
"""A second restore pays a claim twice if its own lost account had spent any of it.

As in uops-3, a lost account's claim of 500 is paid to a new account, which spends it, and the
ledger is restored from the same backup again. Here the first account had paid 1 EUR on. The guard
lets any debtor's own claim pass, although that debt is 1 and the second account owes 499.

--control: the first account spends nothing. The second pay-out is then refused.
"""

import re

from common import CONTROL, main, need, until

LANE = "frankfurt/london"


def play(net):
    def open_account():
        opened = net.run("keys", "open", public, "--from", "london/1").stdout
        return re.search(r"london/(\d+)", opened)[1]

    def spend(account, amount):
        net.pay(f"london/{account}", "frankfurt/2", amount, "--key", "owner.key", "--wait")

    def restore_and_pay_out(plan):
        net.lose_and_restore(0, "monday")
        net.recover(0, plan, [1])
        need(until(lambda: net.json("limits", "claims", LANE)["claims"], 60), "the claim")
        account = open_account()
        net.show("limits", "claims", LANE)
        net.show("limits", "pay-out", LANE, "--claim", 0, "--to", account, *net.keys(0))
        return account

    net.start(replicas=(1, 1))
    opening = net.money("frankfurt/2")
    net.run("backup", "monday", "--ledger", "london")
    public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
    first = open_account()
    net.pay("frankfurt/1", f"london/{first}", 500, "--wait")
    if not CONTROL:
        spend(first, 1)
    need(net.pays("london", "frankfurt", 60), "a payment")

    second = restore_and_pay_out("first.toml")
    spend(second, net.money(f"london/{second}"))

    third = restore_and_pay_out("second.toml")
    for account in first, second, third:
        net.show("balance", f"london/{account}")
    net.show("positions")
    got = net.money(f"london/{third}") + net.money("frankfurt/2") - opening
    return [f"the claim was paid twice: its owner has had {got} EUR for 500"] * (got != 500)


main(play)
