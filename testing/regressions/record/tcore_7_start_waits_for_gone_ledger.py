# test: heavy::a_newcomer_starts_without_a_ledger_that_was_gone_before_it
#   bug: tcore-7
# test: heavy::a_founder_starts_without_a_gone_ledger_that_it_never_opened
#   arguments: --founder
#   bug: tcore-7
"""tcore-7: no starting ledger may wait for a gone one, even if their lanes were never opened.

frankfurt leaves, new-york joins, and then restarts while two validators have new disks.
--founder: new-york joins and is gone, and london restarts.
--control: london restarts, whose lanes with the gone frankfurt are closed.
"""

import shutil
import sys
import time

from lib import CONTROL, main, until
from runbooks import Runbooks

FOUNDER = "--founder" in sys.argv


def play(net):
    books = Runbooks(net, "rr", "open = true")
    books.deliver(0, 1)
    if FOUNDER:
        books.join(2)
        books.stop_for_good(2)
    else:
        books.leave(1)
        books.stop_for_good(1)
        books.join(2)
    ledger = 0 if CONTROL or FOUNDER else 2
    books.nodes("stop", ledger)
    for it in 0, 1:
        net.run("nodes", "stop", f"validator/{it}")
        shutil.rmtree(net.host / f"data/validator-{it}")
        net.run("nodes", "start", f"validator/{it}")
        time.sleep(2)
    books.nodes("start", ledger)
    if not until(lambda: books.is_ready(ledger), 40, 1):
        net.show("health")
        yield "the ledger does not start without the one that is gone"


main(lambda net: list(play(net)))
