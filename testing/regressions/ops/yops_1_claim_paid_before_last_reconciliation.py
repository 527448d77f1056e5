# test: a_lost_accounts_claim_that_is_paid_between_two_reconciliations_is_not_paid_twice
#   bug: yops-1
# test: a_lost_accounts_debt_from_a_deferred_lane_is_taken_from_the_payee_of_its_claim
#   arguments: --deferred
#   bug: late-debt
"""A lost account's claim can be paid out before the lane on which it was spent is reconciled.

A user opens an account after the backup, gets 500 from frankfurt, and pays that to new-york. After
the restore new-york is down, so the governors go on with frankfurt, and pay its claim to the user's
new account. They defer nothing. The later debit falls on the lost account, and is never collected.

--deferred: they defer new-york, so the pay-out is admitted before the debt is known.
--control: new-york is reconciled before the pay-out.
"""

import re
import sys

from common import CONTROL, NAMES, main, need, until

LANE = "frankfurt/london"
DEFERRED = "--deferred" in sys.argv


def play(net):
    def open_account():
        opened = net.run("keys", "open", public, "--from", "london/1").stdout
        return re.search(r"london/(\d+)", opened)[1]

    def reconcile(other):
        done = net.sign("reconcile", "plan.toml", 0, "--with", NAMES[other], run=net.show)
        need("is reconciled with" in done.text, "the reconciliation")
        net.sign("adopt", "plan.toml", other, "--from", "london")

    def pay_out():
        net.show("limits", "claims", LANE)
        return net.show("limits", "pay-out", LANE, "--claim", 0, "--to", second, *net.keys(0))

    net.start(ledgers=3, replicas=(1, 1, 1))
    opening = net.money("new-york/2")
    net.run("backup", "monday", "--ledger", "london")
    public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
    first = open_account()
    net.pay("frankfurt/1", f"london/{first}", 500, "--wait")
    net.pay(f"london/{first}", "new-york/2", 500, "--key", "owner.key", "--wait")

    net.lose_and_restore(0, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 0)
    if CONTROL:
        reconcile(2)
    net.run("nodes", "stop", net.nodes(2))
    if DEFERRED:
        net.sign("reconcile", "plan.toml", 0, "--without", "new-york")
    reconcile(1)
    need(until(lambda: net.json("limits", "claims", LANE)["claims"], 60), "the claim")
    second = open_account()
    need(pay_out().returncode == 0 or not DEFERRED, "the pay-out")
    net.run("nodes", "start", net.nodes(2))
    need(net.all_ready(), "the return of new-york")
    if not CONTROL:
        reconcile(2)
    need(net.pays("london", "new-york", 60), "a payment after the restore")
    if net.json("limits", "claims", LANE)["claims"]:
        pay_out()
    net.show("balance", f"london/{first}")
    net.show("balance", f"london/{second}")
    net.show("positions")
    got = net.money(f"london/{second}") + net.money("new-york/2") - opening
    bug = f"the claim was paid although it had been spent: its owner has had {got} EUR for 500"
    return [bug] * (got != 500)


main(play)
