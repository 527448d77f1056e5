# test: the_rest_of_a_lost_credit_is_listed_under_its_own_id
#   bug: vops-3
"""The rest of a partly paid `lost_credit` is listed under another message's id.

A lost account is paid only its debt. The rest becomes a new claim, with no transfer's amount.

--control: the account has spent nothing, so the claim stays whole.
"""

import re

from common import CONTROL, main, need, until

LANE = "london/frankfurt"


def play(net):
    net.start(replicas=(1, 1))
    net.run("backup", "monday")
    public = re.search(r"[0-9a-f]{64}", net.run("keys", "new", "owner.key").stdout)[0]
    opened = net.run("keys", "open", public, "--from", "frankfurt/1").stdout
    payee = re.search(r"frankfurt/\d+", opened)[0]
    paid = net.pay("london/3", payee, 500, "--wait")
    net.lose_and_restore(0, "monday")
    net.recover(0, "first.toml", [1])
    net.pay("london/4", "frankfurt/4", 7, "--wait")
    CONTROL or net.pay(payee, "london/2", 100, "--key", "owner.key", "--wait")
    need(net.pays("frankfurt", "london", 60), "a payment")
    net.lose_and_restore(1, "monday")
    net.recover(1, "second.toml", [0])
    net.sign("adopt", "second.toml", 1, "--from", "london")
    need(until(lambda: net.json("limits", "claims", LANE)["claims"], 60), "the claim")
    net.show("limits", "claims", LANE)
    CONTROL or net.show("limits", "pay-out", LANE, "--claim", 0, *net.keys(1), check=True)
    listed = re.search(rf"{LANE}/\S+", net.show("limits", "claims", LANE).stdout)[0]
    net.show("status", listed)
    return [f"the rest of the claim of {paid} is listed as {listed}"] * (listed != paid)


main(play)
