# test: no_governor_has_later_refunds_dropped
#   bug: governors-71
"""One governor raises `answers_end` in the plan's reconciliation. The next, who is told to add --override, signs it unseen. Every later refund from that ledger is then dropped.

--control: the plan is left as the command wrote it. Needs pynacl."""

import re

from load import u
from ops import CONTROL, main, need, say, time, until
from runbook_restore import outlive_the_retention


def play(net):
    net.start("snapshot_ms = 1000", ledgers=3, retention=2)
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt"), "a payment"), time.sleep(2)
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0)
    sign = lambda governor, *flags: ("recovery", "reconcile", "plan.toml", "--key", net.key(0, governor), *flags)
    net.run(*sign(0))
    need(outlive_the_retention(net, 1, 2), "frankfurt did not prune")
    if not CONTROL:  # The order begins with the lane (4 bytes), the two eras, `known_from`, `decided` and `answers_end`.
        plan = (net.root / "plan.toml").read_text()
        draft = re.search(r'"(00010000\w{80,})"', plan[plan.index("reconciliations"):])[1]
        (net.root / "plan.toml").write_text(plan.replace(draft, draft[:72] + u(8, 2**62).hex() + draft[88:]))
    net.run(*sign(0, "--override"))
    net.show(*sign(1, "--with", "frankfurt"))
    net.show(*sign(1, "--override"))
    net.adopt("plan.toml", 1, "london")
    if not net.pays("london", "frankfurt"):
        return []  # The governors signed different orders, so nothing took effect.
    before = net.money("london/7")
    sent = net.json("send", "transfer", "--from", "london/7", "--to", "frankfurt/nobody", "--amount", 1000, "--wait", check=False)
    say(sent)
    until(lambda: net.money("london/7") == before, 10)
    net.show("limits", "claims", "frankfurt/london"), net.show("positions")
    lost = before - net.money("london/7")
    return [f"a new payment was refused, and its refund of {lost} was dropped"] * (lost != 0)


main(play)
