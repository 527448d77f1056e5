# test: a_copy_whose_last_payment_was_replaced_opens_no_successor
"""London's newest backup has a payment that no validator saw. London goes on from an older one, by
its operator's word, and another account's payment of the same amount gets that number."""

from fixture import Disks, Network, expect, main
from steps import euros, write_file

PEERS = {"frankfurt": 1}
WITNESSES = "validator/0..3", "relayer/0"


def check():
    net = Network.local("reference,reference", replicas=1)
    london = Disks(net.root, 0)
    # A validator that signed any block after the older backup would refuse the other branch.
    net.stop(*WITNESSES)
    net.run("backup", "older", "--ledger", "london")
    net.pay("london/1", "frankfurt/1", 5)
    net.run("backup", "newer", "--ledger", "london")
    london.restore("older")
    net.start(*WITNESSES)
    london.vouch()
    net.pay("london/2", "frankfurt/1", 5, "--wait", "--timeout", 180)
    net.stop("ledger/0/0")

    cents = euros(write_file(net, "london", "madrid", PEERS, "--copy", "older"))
    expect(cents["1"] == cents["2"] + 500, f"the older backup gives {cents['1']}, {cents['2']}")
    done = net.run("ledger", "succeed", "london", "--as", "paris", "--copy", "newer", check=False)
    expect("of another history" in done.stderr, f"the wrong account is debited: {done.text}")


main(check)
