# test: a_lanes_pages_miss_no_payment_after_a_fork
#   bug: api-2
"""A reader who follows `next` through a lane's messages misses payments after the source's fork,
with no error.

`--control` leaves out the fork.
"""

from common import CONTROL, Net, http, verdict
from fixture import Disks

with Net() as net:
    net.open(2)
    london = Disks(net.root, 0)
    net.pay("london/1", "frankfurt/1")
    london.snapshot()
    for _ in range(12):
        net.pay("london/1", "frankfurt/1")
    read, cursor = [], None

    def follow():
        """Reads to the end. Returns whether the gateway ever answered with an error."""
        global cursor
        for _ in range(50):
            status, page = http(
                f"{net.url}/v1/lanes/london/frankfurt/messages"
                + (f"?after={cursor}" if cursor else "")
            )
            if status != 200:
                print("the reader is told:", page)
                return True
            read.extend(it["body"]["amount"] for it in page["items"])
            cursor = page["next"]
            if not page["items"]:
                return False

    assert follow() is False and len(read) == 13, read
    if not CONTROL:
        london.fork()
        london.be_adopted(1)
    paid, was_told = [], False
    for amount in (f"{it}.00" for it in range(100, 114)):
        net.pay("london/2", "frankfurt/7", amount)
        paid.append(amount)
        was_told |= follow()
    missed = [it for it in paid if it not in read]
    print("delivered:", paid, "\nthe reader got:", read)
    verdict(
        was_told or not missed,
        f"following `next` leaves out delivered payments, and every page is a 200: {missed}",
    )
