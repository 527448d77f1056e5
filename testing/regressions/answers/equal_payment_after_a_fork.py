# test: a_payment_gets_no_receipt_of_an_equal_one_that_a_fork_lost_and_outlasts_a_second_recovery
#   bug: governors-69, governors-91, clients-80
"""After london's fork, a standing order's payment has the number and the content of a lost one.

Until frankfurt adopts the recovery it is not called applied, not even while london is silent.
London has a second recovery first, and frankfurt adopts only that. The payment is credited once.
"""

from fixture import Disks, Network, expect, main, need, until, within


def check():
    net = Network.local("reference,reference", replicas=1, recovery_delay=0)
    london = Disks(net.root, 0)
    london.snapshot()
    lost = [net.pay("london/1", "frankfurt/1", 500, "--wait") for _ in range(10)]
    london.fork()
    before = net.balance("frankfurt/1")
    message = net.pay("london/1", "frankfurt/1", 500)
    need(message.partition("@")[0] in lost, f"{message} has a new number")
    path = f"/v1/messages/{message}"

    def expect_no_receipt(when):
        stage, (code, _) = net.get(path)[1].get("stage"), net.get(f"{path}/receipt")
        expect(stage != "applied" and code != 200, f"{when} it is {stage}, with a receipt's {code}")

    until("the new era", lambda: net.get(path)[1].get("stage") in ("final", "certified"))
    expect_no_receipt("before the adoption")
    status = net.json("status", message, check=False)
    expect(status.get("stage") != "applied", f"`status` says {status}")
    net.run("proof", message, "--out", "new.proof", check=False)
    expect(net.run("verify", "new.proof", check=False).code != 0, "it is proved delivered")
    net.stop("ledger/0/0")
    expect_no_receipt("while london is silent")
    net.start("ledger/0/0")
    net.await_ready("ledger/0/0")
    need(net.balance("frankfurt/1") == before, "the payee was credited")

    london.begin_era()
    london.be_adopted(1)
    net.pay("london/2", "frankfurt/2", 1, "--wait", "--timeout", 120)
    gain = net.balance("frankfurt/1") - before
    expect(gain == 500, f"a final payment of 500 has credited {gain}")
    expect(within(120, lambda: net.get(path)[1].get("stage") == "applied"), "it has no receipt")


main(check)
