# test: adopt_trusts_no_committee_that_the_plan_removes
#   bug: governors-33
"""Governors who adopt with a plan never trust a committee that the plan removes.

The plan replaces validators 0 to 2. London's governors begin their era with the old committee instead, and that committee hands over to
the plan's. Frankfurt's governors then adopt, with the plan and no --override. --control: the old committee does not hand over."""
from ops import CONTROL, main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    for it in (4, 5, 6):
        net.run("committee", "candidate", f"validator/{it}")
    change = ["--remove", "validator/0..2", "--add", *(f"validator-{it}.member" for it in (4, 5, 6))]
    net.run("recovery", "propose", "plan.toml", *change)
    net.run("recovery", "propose", "old.toml")
    net.order("old.toml", 0)
    lane = lambda: next(it for it in net.json("lanes")["lanes"] if it["source"] == 0)
    need(until(lambda: lane()["unadopted_era"]), "london's era did not begin")
    if not CONTROL:
        net.change(*change)
        need(until(lambda: all(it.get("epoch") == 1 for it in net.json("committee", "show")["ledgers"])), "the handover")
        until(lambda: False, 3)
    net.run("recovery", "trust", "plan.toml", "--key", *map(net.vote_key, range(3, 7)))
    for governor in (0, 1):
        done = net.show("recovery", "adopt", "plan.toml", "--from", "london", "--key", net.key(1, governor))
    return ["with a plan that removes validators 0 to 2, frankfurt adopted an era that begins with them. They were not shown, and nothing objected"] * ("has adopted" in done.stdout)


main(play)
