# test: one_governor_cannot_invent_a_lost_payment
#   bug: governors-52
"""governors-52: one governor adds an invented payment to the plan's reconciliation. The next governor's command signs it, and a customer loses 1,000.00.

--control: frankfurt has pruned nothing. Needs pynacl."""

import re

from load import tagged, u
from ops import CONTROL, main, need, say, time, until
from runbook_restore import outlive_the_retention


def play(net):
    net.start("snapshot_ms = 1000", ledgers=3, retention=600 if CONTROL else 2)
    net.backup(0, "backup")
    need(net.pays("london", "frankfurt"), "a payment")
    need(CONTROL or outlive_the_retention(net, 1, 2), "frankfurt did not prune")
    time.sleep(2)
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "`health` did not report the restore")
    net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0)
    sign = lambda governor: ("recovery", "reconcile", "plan.toml", "--with", "frankfurt", "--key", net.key(0, governor))
    net.run(*sign(0))
    # The draft is the order (45 bytes, the pages' digests and no approvals) and its pages. The new one even says that it is complete.
    plan = (net.root / "plan.toml").read_text()
    draft = re.search(r'reconciliations = \[\s*"(\w+)"', plan)[1]
    page = u(4, 0) + u(4, 1) + u(8, 5) + bytes(32) + b"\x017" + b"\1" + u(4, 0) + u(16, 100000) + b"\0"
    order = bytes.fromhex(draft)[:44] + b"\1" + u(4, 1) + tagged("tidewater/reconciliation-page/1", page) + u(4, 0)
    (net.root / "plan.toml").write_text(plan.replace(draft, (order + u(4, 1) + page).hex()))
    net.run(*sign(0))
    before = net.money("london/7")
    net.show(*sign(1))
    taken = before - net.money("london/7")
    say("london/7 lost", taken)
    return [f"one governor's invented payment was signed unchecked, and {taken} was debited for it"] * (taken != 0)


main(play)
