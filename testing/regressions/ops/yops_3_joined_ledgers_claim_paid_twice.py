# test: a_second_restore_pays_no_claim_of_a_joined_ledgers_lane_twice
#   bug: yops-3
"""A second restore pays a claim twice if the backup is older than the join of the claim's source.

As in uops-3, a lost account's claim of 500 is paid to a new account, which spends it, and the
ledger is restored from the same backup again. Here the payer's ledger joined after that backup.

--control: the backup is taken after the join. The second pay-out is then refused.
"""

import re

from common import CONTROL, main, need, until

LANE = "new-york/london"


def play(net):
    def open_account():
        opened = net.run("keys", "open", public, "--from", "london/1").stdout
        return re.search(r"london/(\d+)", opened)[1]

    def open_lanes(ledger, *sources):
        net.run("limits", "open", ledger, *sources, "--cap", "EUR=50000", *net.keys(ledger))

    def join():
        net.run("ledger", "candidate", "new-york", "--accounts", 20)
        net.run("committee", "propose", "next.toml", "--add-ledger", "new-york.ledger")
        net.run("committee", "approve", "next.toml", "--key", *net.host.glob("keys/*.vote.key"))
        need(net.all_ready(), "the newcomer's start")
        need(until(lambda: net.json("committee", "show", check=False).get("settled"), 90), "join")
        open_lanes(0, "--from", "new-york")
        open_lanes(1, "--from", "new-york")
        open_lanes(2, "--from-all")
        need(until(lambda: net.pays("frankfurt", "new-york"), 60), "a payment to the newcomer")

    def restore_and_pay_out(plan):
        net.lose_and_restore(0, "monday")
        net.run("recovery", "propose", plan)
        net.sign("order", plan, 0)
        open_lanes(0, "--from", "new-york")
        need(net.sign("reconcile", plan, 0).text.count("is reconciled with") == 2, "reconcile")
        for other in 1, 2:
            net.sign("adopt", plan, other, "--from", "london")
        need(until(lambda: net.json("limits", "claims", LANE)["claims"], 60), "the claim")
        account = open_account()
        net.show("limits", "claims", LANE)
        net.show("limits", "pay-out", LANE, "--claim", 0, "--to", account, *net.keys(0))
        return account

    net.start(replicas=(1, 1), top="open = true")
    opening = net.money("frankfurt/2")
    CONTROL or net.run("backup", "monday", "--ledger", "london")
    join()
    CONTROL and net.run("backup", "monday", "--ledger", "london")
    public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
    net.pay("frankfurt/1", "new-york/1", 500, "--wait")
    need(until(lambda: net.pays("new-york", "london"), 60), "a payment from the newcomer")
    net.pay("new-york/1", f"london/{open_account()}", 500, "--wait")
    need(net.pays("london", "new-york", 60), "a payment")

    second = restore_and_pay_out("first.toml")
    net.pay(f"london/{second}", "frankfurt/2", 500, "--key", "owner.key", "--wait")

    third = restore_and_pay_out("second.toml")
    net.show("balance", f"london/{second}")
    net.show("positions")
    got = net.money(f"london/{third}") + net.money("frankfurt/2") - opening
    return [f"the claim was paid twice: its owner has had {got} EUR for 500"] * (got != 500)


main(play)
