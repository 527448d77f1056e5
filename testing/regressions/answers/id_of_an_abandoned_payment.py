# test: open::the_id_of_a_payment_that_a_fork_lost_gets_no_later_payments_outcome
#   fails with: has a later payment's outcome
"""A fork abandons a payment that never left london. After the recovery, another gets its number.

Whoever kept only the first one's id must not hear that it was applied.
"""

from fixture import Disks, Network, expect, main, need


def check():
    net = Network.local("reference,reference", replicas=1, recovery_delay=0)
    london = Disks(net.root, 0)
    london.snapshot()
    net.stop("relayer/0")
    lost = [net.pay("london/1", "frankfurt/1", 500) for _ in range(3)]
    london.fork()
    london.be_adopted(1)
    later = net.pay("london/2", "frankfurt/2", 1, "--wait", "--timeout", 120).partition("@")[0]
    need(later in lost, f"{later} has a new number")
    status = net.get(f"/v1/messages/{later}")[1]
    expect(status.get("stage") != "applied", f"{later} has a later payment's outcome: {status}")


main(check)
