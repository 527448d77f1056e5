# test: a_dismissed_refund_is_not_called_refunded_after_a_restore
#   bug: clients-82
"""A payment's refund is suspended, and the governors dismiss the claim, so its stage is `resolved`. Its destination is restored, and repeats
the refusal. The stage is then `refunded`, although its sender never got the money.

--control: the backup is made after the refusal."""

from ops import CONTROL, main, need, say, until


def play(net):
    net.start()
    net.run("send", "transfer", "--from", "frankfurt/0", "--to", "london/0", "--amount", 100000, "--wait")
    CONTROL or net.backup(1, "backup")
    opening = net.money("london/2")
    net.run("limits", "pause", "frankfurt/london", *net.governors(0))
    name = net.json("send", "transfer", "--from", "london/2", "--to", "frankfurt/nobody", "--amount", 500)["message"]
    net.run("limits", "set", "frankfurt/london", "--asset", "EUR", "--cap", 0, *net.governors(0))
    net.run("limits", "resume", "frankfurt/london", *net.governors(0))
    stage = lambda: net.json("status", name, check=False).get("stage")
    need(until(lambda: stage() == "suspended", 60), "the refund was not suspended")
    net.run("limits", "dismiss", "frankfurt/london", "--claim", 0, "--through", 0, *net.governors(0))
    need(until(lambda: stage() == "resolved", 60), "the dismissal")
    net.run("limits", "set", "frankfurt/london", "--asset", "EUR", "--cap", 1000000, *net.governors(0))
    other = net.json("send", "transfer", "--from", "london/3", "--to", "frankfurt/nobody", "--amount", 7)["message"]
    other_stage = lambda: net.json("status", other, check=False).get("stage")
    need(until(lambda: other_stage() == "refunded", 60), "another payment's refund")
    CONTROL and net.backup(1, "backup")
    need(net.pays("frankfurt", "london", 60), "a payment to lose")

    net.restore(1, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 1), net.reconcile("plan.toml", 1), net.adopt("plan.toml", 0, "frankfurt")
    # The repeated refusal is ahead of the second of these in its lane.
    need(net.pays("london", "frankfurt", 60) and net.pays("frankfurt", "london", 60), "the lanes")
    need(net.money("london/2") == opening - 500, "the sender was credited")
    found = need(until(stage, 60), "`status`")
    say("its stage is", found)
    are_known = until(lambda: (stage(), other_stage()) == ("resolved", "refunded"), 30)
    return ["a payment whose refund was dismissed is called refunded"] * (found == "refunded") + ["a closed claim hides a refund's stage"] * (not are_known)


main(play)
