# test: the_ordered_one_of_two_plans_can_be_trusted_again
#   bug: governors-58
"""Of two plans for one epoch, the operators can trust the one that the governors have ordered, though they trusted it once before.

--control: it had not been trusted before."""
from ops import CONTROL, main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    keys = [net.vote_key(it) for it in range(6)]
    for plan, leaver, newcomer in (("a.toml", 3, 4), ("b.toml", 2, 5)):
        net.run("committee", "candidate", f"validator/{newcomer}")
        net.run("recovery", "propose", plan, "--remove", f"validator/{leaver}", "--add", f"validator-{newcomer}.member")
    for ledger in (0, 1):
        net.order("a.toml", ledger)
    need(until(lambda: all(it["unadopted_era"] for it in net.json("lanes")["lanes"])), "the eras did not begin")
    if not CONTROL:
        net.run("recovery", "trust", "a.toml", "--key", *keys)
    net.run("recovery", "trust", "b.toml", "--override", "--key", *keys)
    net.show("recovery", "trust", "a.toml", "--key", *keys)
    overriding = lambda *args: net.run(*args, "--override")
    net.adopt("a.toml", 0, "frankfurt", run=overriding), net.adopt("a.toml", 1, "london", run=overriding)
    pays = net.pays("london", "frankfurt", 25)
    net.show("health")
    return ["`recovery trust` of the plan that every ledger has is ignored for a rival of the same epoch, and no payment arrives"] * (not pays)


main(play)
