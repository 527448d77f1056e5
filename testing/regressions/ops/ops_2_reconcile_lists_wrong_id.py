# test: reconcile_lists_a_lost_payment_with_its_era
#   bug: ops-2
"""`recovery reconcile` lists a lost payment without its era, and so calls another payment
delivered.

after-a-restore.md tells a sender that a lost payment "was made if step 3 lists it as delivered".
London is restored twice. Payment N of era 0 is never delivered. Payment N@1 is, and the second
reconciliation lists it as N.

--control: there is no first restore.
"""

import re
import time

from common import CONTROL, main, need


def play(net):
    net.start()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    never_delivered = []
    if not CONTROL:
        net.run("backup", "monday")
        net.run("nodes", "stop", "relayer/0")
        never_delivered = [net.pay("london/2", "frankfurt/2", 10) for _ in range(12)]
        time.sleep(2)
        net.lose_and_restore(0, "monday")
        net.run("nodes", "start", "relayer/0")
        net.recover(0, "first.toml", [1])
    net.run("backup", "tuesday")
    delivered = net.pay("london/2", "frankfurt/2", 10, "--wait")
    net.lose_and_restore(0, "tuesday")
    done = net.recover(0, "second.toml", [1], run=net.show)
    listed = need(re.findall(r"(london/frankfurt/\S+) delivered", done.text), "nothing is listed")
    other = " That is the id of a payment that was never delivered." * (
        listed[0] in never_delivered
    )
    return [f"the payment {delivered} is listed as `{listed[0]} delivered`.{other}"] * (
        listed != [delivered]
    )


main(play)
