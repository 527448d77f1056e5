# test: an_old_plan_abandons_no_later_loss
#   bug: ops-13
# test: an_old_plan_with_an_edited_time_abandons_no_later_loss
#   arguments: --edited
#   bug: ops-13
# test: a_plan_with_a_future_time_abandons_no_later_loss
#   arguments: --future
#   bug: ops-13
"""A plan and a signature from before a loss abandon that loss's blocks, so one governor decides it
alone.

recovery.md: "A plan abandons a ledger's lost blocks only if it was written after the loss ...
`order` refuses any other plan." One governor signs after a first loss, which a newer copy then
heals. After a second loss, another governor signs the old plan.

--control: the plan was written and signed without any loss.
--edited: the second governor changes the time in the plan.
--future: that governor changes it before the first one signs.
"""

import shutil
import sys

from common import CONTROL, main, need


def play(net):
    def edit_time():
        plan = net.root / "plan.toml"
        plan.write_text(plan.read_text().replace("until_ms = ", "until_ms = 1"))

    net.start()
    net.run("backup", "monday", "--ledger", "london")
    need(net.pays("london", "frankfurt"), "a payment")
    if not CONTROL:
        net.run("nodes", "stop", "ledger/0/0..3")
        for it in range(4):
            net.data(0, it).rename(net.root / f"newest-{it}")
            net.data(0, it).mkdir()
        net.lose_and_restore(0, "monday")
    net.run("recovery", "propose", "plan.toml")
    if is_future := "--future" in sys.argv:
        edit_time()
    net.show("recovery", "order", "plan.toml", "--key", net.key(0, 0), check=not is_future)
    if not CONTROL:
        net.run("nodes", "stop", "ledger/0/0..3")
        for it in range(4):
            shutil.rmtree(net.data(0, it))
            (net.root / f"newest-{it}").rename(net.data(0, it))
        net.run("nodes", "start", "ledger/0/0..3")
    need(net.pays("london", "frankfurt", 60), "a payment after the first signature")

    net.lose_and_restore(0, "monday")
    if "--edited" in sys.argv:
        edit_time()
    done = net.show("recovery", "order", "plan.toml", "--key", net.key(0, 1))
    return [
        "one governor has abandoned blocks that did not exist when the plan was written and the "
        "other signed"
    ] * ("has begun era" in done.text)


main(play)
