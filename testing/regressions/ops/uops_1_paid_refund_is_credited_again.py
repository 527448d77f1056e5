# test: a_refund_that_was_paid_out_is_not_credited_again
#   bug: uops-1
# test: a_refund_that_may_be_spent_on_a_deferred_lane_is_not_credited_again
#   arguments: --deferred
#   bug: uops-1
# test: a_refund_that_arrives_between_two_reconciliations_is_not_credited_again
#   arguments: --between
#   bug: uops-1
# test: a_lost_sends_refund_that_was_paid_out_is_not_kept_too
#   arguments: --lost-send
#   fails with: BUG: the refund was paid twice
#   bug: uops-1
"""A refund that the lost history paid out to a new account is paid again if no claim is made anew.

As in ops-8, a refund becomes a claim after the backup, and is paid to an account that was opened
after it, which spends it. The fix of ops-8 guards only a second pay-out. Here the governors have
also raised the cap again, so after the restore the refund is simply credited to its sender.

--between: it is spent on a third ledger, which is reconciled only after the refund has arrived.
--deferred: likewise, but the governors have first gone on without that ledger.
--lost-send: the refused payment was sent after the backup too, so its sender is never debited.
--control: the claim is paid to its own account, which spends it.
"""

import re
import sys

from common import CONTROL, NAMES, main, need, until

LANE = "frankfurt/london"
LOST_SEND = "--lost-send" in sys.argv
DEFERRED = "--deferred" in sys.argv
BETWEEN = "--between" in sys.argv
HAS_THIRD = DEFERRED or BETWEEN
LEDGERS = NAMES if HAS_THIRD else NAMES[:2]


def play(net):
    def order(verb, *flags):
        return net.show("limits", verb, LANE, *flags, *net.keys(0))

    def total():
        return sum(net.money(f"{ledger}/{it}") for ledger in LEDGERS for it in range(20))

    net.start(ledgers=len(LEDGERS), replicas=(1, 1, 1))
    genesis = total()
    net.pay("frankfurt/0", "london/0", 1000, "--wait")
    order("pause")
    LOST_SEND and net.run("backup", "monday")
    refused = net.pay("london/1", "frankfurt/nobody", 500)
    LOST_SEND or net.run("backup", "monday")
    order("set", "--cap", 0)
    order("resume")
    need(until(lambda: net.json("limits", "claims", LANE)["claims"], 60), "a suspended refund")

    account, key = "1", []
    if not CONTROL:
        public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
        opened = net.run("keys", "open", public, "--from", "london/1").stdout
        account, key = re.search(r"london/(\d+)", opened)[1], ["--key", "owner.key"]
    need(order("pay-out", "--claim", 0, "--to", account).returncode == 0, "the pay-out")
    order("set", "--cap", 1_000_000)
    net.pay(f"london/{account}", f"{LEDGERS[-1]}/2", 500, *key, "--wait")
    need(total() == genesis, "the books before the restore")

    net.lose_and_restore(0, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 0)
    # Step 2 of after-a-restore.md repeats every order.
    order("set", "--cap", 0)
    order("resume")
    order("pay-out", "--claim", 0, "--to", account)
    order("set", "--cap", 1_000_000)
    if DEFERRED:
        net.sign("reconcile", "plan.toml", 0, "--without", "new-york")
    reconciled = net.sign("reconcile", "plan.toml", 0, "--with", "frankfurt", run=net.show)
    need("is reconciled with" in reconciled.text, "the reconciliation")
    net.sign("adopt", "plan.toml", 1, "--from", "london")
    if BETWEEN:
        need(until(lambda: net.offers_backlog(1, 0), 60), "the refund's arrival")
        net.sign("reconcile", "plan.toml", 0)
    need(net.pays("frankfurt", "london", 60), "a payment after the restore")
    if DEFERRED:
        net.sign("reconcile", "plan.toml", 0)
    net.show("limits", "claims", LANE)
    order("pay-out", "--claim", 0, "--to", account)
    net.show("status", refused)
    net.show("balance", f"london/{account}")
    net.show("positions")
    excess = total() - genesis
    return [f"the refund was paid twice: the accounts hold {excess} EUR more than at genesis"] * (
        excess != 0
    )


main(play)
