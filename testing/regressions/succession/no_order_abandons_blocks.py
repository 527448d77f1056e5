# test: no_order_of_its_governors_makes_a_ledger_go_on_without_a_final_block
#   bug: governors-16, governors-17, governors-34
"""Three of london's replicas return from a backup. The fourth has every block, and is down.
Its governors try each plan that they have. Then the fourth returns, and no payment is missing."""

import shutil

from fixture import Network, expect, main, until

ROLLED_BACK = [f"ledger/0/{it}" for it in range(3)]


def check():
    net = Network.local("reference,reference")

    def order(plan, governor):
        flags = "--key", net.key(0, governor), "--timeout", 2, "--override"
        return net.run("recovery", "order", plan, *flags, check=False)

    net.run("recovery", "propose", "pending.toml")
    for governor in range(2):
        expect(order("pending.toml", governor).code == 0, "an ordinary order was refused")
    net.stop(*ROLLED_BACK)
    for index, replica in enumerate(ROLLED_BACK):
        shutil.copytree(net.data(replica), net.root / f"backup/{index}")
    net.start(*ROLLED_BACK)
    net.await_ready()
    net.pay("london/1", "frankfurt/1", 500, "--wait")
    balance = net.balance("london/1")

    net.stop("ledger/0/0..3")
    for index, replica in enumerate(ROLLED_BACK):
        shutil.rmtree(net.data(replica))
        shutil.copytree(net.root / f"backup/{index}", net.data(replica))
    net.start(*ROLLED_BACK)
    until("the loss", lambda: "old backup" in net.run("health", check=False).text)
    net.run("recovery", "propose", "later.toml", "--override")
    earlier_release = "abandons = [0]\n" + (net.root / "later.toml").read_text()
    (net.root / "abandoning.toml").write_text(earlier_release)
    for plan in "pending.toml", "later.toml":
        done = order(plan, 1)
        expect(done.code == 1 and "nothing was signed" in done.text, f"{plan}: {done.text}")
    done = order("abandoning.toml", 1)
    expect(done.code == 1 and "abandons" in done.text, f"an earlier release's plan: {done.text}")

    def is_back():
        net.run("vouch", "--ledger", "london", check=False)
        return net.run("balance", "london/1", check=False).code == 0

    net.start("ledger/0/3")
    until("london's return", is_back)
    expect(net.balance("london/1") == balance, "a delivered payment's debit is undone")


main(check)
