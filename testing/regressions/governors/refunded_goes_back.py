# test: a_refunded_payment_stays_refunded_after_its_destinations_restore
#   bug: governors-92
"""A payment is refused and refunded. Its destination is restored, and repeats the refusal. The payment's stage goes back from `refunded` to `refused` for good,
which says that the refund has yet to arrive.

--control: the backup is made after the refusal."""

from ops import CONTROL, main, need, say, until


def play(net):
    net.start()
    CONTROL or net.backup(0, "backup")
    opening = net.money("frankfurt/2")
    name = net.json("send", "transfer", "--from", "frankfurt/2", "--to", "london/nobody", "--amount", 500)["message"]
    stage = lambda: net.json("status", name, check=False).get("stage")
    need(until(lambda: stage() == "refunded", 60), "the refund")
    CONTROL and net.backup(0, "backup")
    need(net.pays("london", "frankfurt", 60), "a payment to lose")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0), net.reconcile("plan.toml", 0), net.adopt("plan.toml", 1, "london")
    # The repeated refusal is ahead of the second of these in its lane.
    need(net.pays("frankfurt", "london", 60) and net.pays("london", "frankfurt", 60), "the lanes")
    need(net.money("frankfurt/2") == opening, "the refund was not credited once")
    found = need(until(lambda: (it := stage()) not in (None, "unknown") and it, 30), "`status`")
    net.show("status", name), net.show("proof", name)
    return [f"the stage of a refunded payment has gone back to `{found}`"] * (found != "refunded")


main(play)
