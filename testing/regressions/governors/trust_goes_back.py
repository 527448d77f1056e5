# test: trusting_an_earlier_plan_again_changes_nothing
#   bug: governors-39
"""governors-39: repeating `recovery trust` with an earlier plan takes the nodes back to a committee that a later recovery has removed.

--control: the step is not repeated."""

from ops import CONTROL, main, need, time, until


def recover(net, plan, leavers, newcomers, members):
    for it in newcomers:
        net.run("committee", "candidate", f"validator/{it}")
    net.run("recovery", "propose", plan, "--remove", *(f"validator/{it}" for it in leavers), "--add", *(f"validator-{it}.member" for it in newcomers))
    net.run("recovery", "trust", plan, "--key", *map(net.vote_key, members))
    for ledger in (0, 1):
        net.order(plan, ledger)
    need(until(lambda: all(it["unadopted_era"] for it in net.json("lanes")["lanes"])), "the eras did not begin")
    net.adopt(plan, 0, "frankfurt"), net.adopt(plan, 1, "london")
    need(net.settled() and net.pays("london", "frankfurt", 120), f"the recovery by {plan}")


def play(net):
    net.start("--recovery-delay", 1)
    recover(net, "first.toml", [0], [4], [1, 2, 3, 4])
    recover(net, "second.toml", [1], [5], [2, 3, 4, 5])
    if not CONTROL:
        net.show("recovery", "trust", "first.toml", "--key", net.vote_key(2), net.vote_key(3))
    time.sleep(3)
    net.show("health"), net.show("committee", "show")
    pays = net.pays("london", "frankfurt", 20)
    net.show("health"), net.show("status", "london/frankfurt/2")
    return ["repeating `recovery trust` with the earlier plan took the nodes back to a removed committee, and no payment arrives"] * (not pays)


main(play)
