# test: a_claim_from_after_the_backup_is_paid_once
#   bug: ops-8
"""A claim that was made after the backup, and paid to an account that was opened after it, is paid
twice.

The first payee has spent the value, so the restore leaves that lost account a debt. The refund is
delivered again, and makes the claim anew. `LostAccountOwes` guards only the claims that the backup
had, so step 5 of after-a-restore.md pays it again.

--control: the backup is made after the claim. The second pay-out is then refused.
"""

import re

from common import CONTROL, main, need, until

LANE = "frankfurt/london"


def play(net):
    def suspend():
        net.run("limits", "set", LANE, "--cap", 0, *net.keys(0))
        net.run("limits", "resume", LANE, *net.keys(0))

    def has_claim():
        return until(lambda: net.json("limits", "claims", LANE)["claims"], 60)

    def total():
        return sum(
            net.money(f"{ledger}/{it}") for ledger in ("london", "frankfurt") for it in range(20)
        )

    net.start()
    genesis = total()
    net.pay("frankfurt/0", "london/0", 1000, "--wait")
    net.run("limits", "pause", LANE, *net.keys(0))
    net.pay("london/1", "frankfurt/nobody", 500)
    CONTROL or net.run("backup", "monday")
    suspend()
    need(has_claim(), "the refund was not suspended")
    CONTROL and net.run("backup", "monday")

    public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
    account = re.search(
        r"london/(\d+)", net.run("keys", "open", public, "--from", "london/1").stdout
    )[1]
    net.show("limits", "pay-out", LANE, "--claim", 0, "--to", account, *net.keys(0), check=True)
    net.pay(f"london/{account}", "frankfurt/2", 500, "--key", "owner.key", "--wait")
    need(total() == genesis, "the books before the restore")

    net.lose_and_restore(0, "monday")
    net.run("recovery", "propose", "plan.toml")
    net.sign("order", "plan.toml", 0)
    suspend()  # Step 2 repeats the orders. The pay-out cannot be repeated yet.
    net.show("limits", "pay-out", LANE, "--claim", 0, "--to", account, *net.keys(0))
    need("is reconciled with" in net.sign("reconcile", "plan.toml", 0).text, "the reconciliation")
    net.sign("adopt", "plan.toml", 1, "--from", "london")
    need(has_claim(), "the claim is not open again")
    net.show("limits", "claims", LANE)
    net.show("limits", "pay-out", LANE, "--claim", 0, *net.keys(0))
    net.show("positions")
    return [
        f"the claim was paid twice, and the accounts hold {total() - genesis} EUR more than at "
        "genesis"
    ] * (total() != genesis)


main(play)
