# test: a_distant_governor_adopts_a_hundred_lost_payments_on_a_ledger_of_one_replica
#   bug: ops-7
"""`recovery adopt` fails every time if the adopting ledger has one replica.

London makes 100 payments, which its fork abandons. The command reads 32 blocks at once, each by a
stream of its own, and a replica allows 16 streams on a connection. The governors are 20 ms away.

--control: frankfurt has four replicas.
"""

from common import CONTROL, main
from fixture import Disks


def play(net):
    net.start(replicas=(4, 4 if CONTROL else 1), parameters="recovery_delay_ms = 0")
    london = Disks(net.root, 0)
    london.snapshot()
    for _ in range(100):
        net.pay("london/1", "frankfurt/1", 1, "--wait")
    london.fork()
    flags = "--from", "london", "--timeout", 120, "--dir", net.far_folder("far", 1, 0.02)
    done = net.sign("adopt", london.plan, 1, *flags, run=net.show)
    if "has adopted" not in done.text:
        return ["`recovery adopt` fails, so the lane from london stands"]
    return ["no payment arrives"] * (not net.pays("london", "frankfurt", 60))


main(play)
