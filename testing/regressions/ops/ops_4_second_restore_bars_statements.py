# test: heavy::a_second_restore_does_not_bar_the_first_ones_statements
#   bug: ops-4
"""After a second restore, `limits credit` and `limits debit` refuse every payment that the first
restore lost.

Frankfurt is restored after london has pruned. It skips london's payment of 500, and its own payment
of 70 is not listed. It makes a new backup, and then mends both by statements. It is restored again,
from the new backup. Step 2 of after-a-restore.md has the governors repeat their orders, and both
are refused as "in the backup", which has the effect of neither. Needs pynacl.

--control: the new backup is made after the statements.
"""

from common import CONTROL, FORGETFUL, main, need

HEADER = "message,sender,amount,asset,payee\n"


def play(net):
    def mend():
        net.show("limits", "debit", "frankfurt/london", "--statement", "debit.csv", *net.keys(1))
        net.show("limits", "credit", "london/frankfurt", "--statement", "credit.csv", *net.keys(1))
        for it in net.json("limits", "claims", "london/frankfurt")["claims"]:
            net.show("limits", "pay-out", "london/frankfurt", "--claim", it["claim"], *net.keys(1))

    def changes():
        return [net.money(f"frankfurt/{it}") - opening for it in (3, 4)]

    net.start(replicas=(1, 4), **FORGETFUL)
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("backup", "monday", "--ledger", "frankfurt")
    opening = net.money("frankfurt/3")
    (net.root / "credit.csv").write_text(
        HEADER + net.pay("london/3", "frankfurt/3", 500, "--wait") + ",3,500.00,EUR,3\n"
    )
    (net.root / "debit.csv").write_text(
        HEADER + net.pay("frankfurt/4", "london/4", 70, "--wait") + ",4,70.00,EUR,4\n"
    )
    net.prune(0, 1, lambda: net.json("health", "--lane", "london/frankfurt").get("oldest"))

    net.lose_and_restore(1, "monday")
    need(
        "can no longer prove" in net.recover(1, "first.toml", [0]).text,
        "london has kept its blocks",
    )
    net.run("limits", "skip", "london/frankfurt", *net.keys(1))
    need(net.pays("london", "frankfurt", 60), "a payment after the skip")
    CONTROL or net.run("backup", "tuesday", "--ledger", "frankfurt")
    mend()
    need(changes() == [500, -70], f"the statements did not mend the books: {changes()}")
    CONTROL and net.run("backup", "tuesday", "--ledger", "frankfurt")
    need(net.pays("frankfurt", "london"), "a payment after the backup")

    net.lose_and_restore(1, "tuesday")
    net.recover(1, "second.toml", [0])
    CONTROL or mend()
    need(net.pays("london", "frankfurt", 60), "a payment after the second restore")
    net.show("positions")
    credited, debited = changes()
    return [
        f"the payee of 500 has got {credited}, and the payer of 70 has paid {-debited}, for good"
    ] * (changes() != [500, -70])


main(play)
