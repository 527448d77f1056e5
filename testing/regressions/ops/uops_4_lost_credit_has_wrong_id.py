# test: a_lost_credit_is_listed_under_its_own_id
#   bug: uops-4
"""`limits claims` lists a `lost_credit` under the id of another message.

London is restored, and debits a lost payment again. Frankfurt is then restored from before it, and
makes it a claim. The list tells the governors to ask london's operators about that transfer, and
names the one that has reused its number.

--control: the claim is of a payment to a lost account, and london is not restored.
"""

import re

from common import CONTROL, main, need, until

LANE = "london/frankfurt"


def play(net):
    net.start(replicas=(1, 1))
    net.run("backup", "monday")
    payee = "frankfurt/3"
    if CONTROL:
        public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
        opened = net.run("keys", "open", public, "--from", "frankfurt/1").stdout
        payee = re.search(r"frankfurt/\d+", opened)[0]
    paid = net.pay("london/3", payee, 500, "--wait")
    if not CONTROL:
        net.lose_and_restore(0, "monday")
        net.recover(0, "first.toml", [1])
    need(net.pays("frankfurt", "london", 60), "a payment")
    net.lose_and_restore(1, "monday")
    net.recover(1, "second.toml", [0])
    CONTROL or net.sign("adopt", "second.toml", 1, "--from", "london")
    need(until(lambda: net.json("limits", "claims", LANE)["claims"], 60), "the claim")
    listed = re.search(rf"{LANE}/\S+", net.show("limits", "claims", LANE).stdout)[0]
    net.show("status", listed)
    return [f"the claim of {paid} is listed as {listed}"] * (listed != paid)


main(play)
