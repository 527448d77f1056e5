# test: a_copy_whose_last_payment_was_replaced_opens_no_successor
"""London's newest backup has a payment that no validator saw. Its disk is then rolled back, and
another account's payment of the same amount gets that number. Only an older backup is true."""

from fixture import Disks, Network, expect, main
from steps import euros, write_file

PEERS = {"frankfurt": 1}


class UnnoticedRollback(Disks):
    def begin_era(self):
        pass


def check():
    net = Network.local("reference,reference", replicas=1)
    london = UnnoticedRollback(net.root, 0)
    net.run("backup", "older", "--ledger", "london")
    london.snapshot()
    net.stop("validator/0..3", "relayer/0")
    net.pay("london/1", "frankfurt/1", 5)
    net.run("backup", "newer", "--ledger", "london")
    london.fork()
    net.pay("london/2", "frankfurt/1", 5, "--wait")
    net.stop("ledger/0/0")

    cents = euros(write_file(net, "london", "madrid", PEERS, "--copy", "older"))
    expect(cents["1"] == cents["2"] + 500, f"the older backup gives {cents['1']}, {cents['2']}")
    done = net.run("ledger", "succeed", "london", "--as", "paris", "--copy", "newer", check=False)
    expect("of another history" in done.stderr, f"the wrong account is debited: {done.text}")


main(check)
