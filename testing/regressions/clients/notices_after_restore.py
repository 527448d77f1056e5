# test: a_reader_of_notices_skips_none_after_a_fork
#   bug: clients-35
"""A reader of notices misses none after its ledger has forked: it gets them, or an error. `--control` leaves out the fork."""

import sys
import time

from common import SMALL, Net, http, until, verdict
from fixture import Disks

with Net() as net:
    assert net.up(*SMALL, "--recovery-delay", 0)
    london = Disks(net.root, 0)
    london.snapshot()
    notify = lambda text: net.run("send", "notice", "--from", "frankfurt/1", "--to", "london/1", "--text", text, "--wait", "--timeout", "90")
    path = f"{net.url}/v1/ledgers/0/accounts/1/notices"
    height = lambda: net.json("lanes")["ledgers"][0]["height"] or 0
    start = height()
    # Payments make blocks, so the history that will be lost is a long one.
    end = time.time() + 40
    while height() < start + 200 and time.time() < end:
        for _ in range(10):
            net.run("send", "transfer", "--from", "london/2", "--to", "2/2", "--amount", "1")
    notify("first")
    cursor = http(path)[1]["next"]
    if "--control" not in sys.argv:
        time.sleep(2)
        london.fork()
    notify("margin call")
    status, page = http(f"{path}?after={cursor}")
    print("all notices:", http(path), f"\nafter the cursor {cursor}:", status, page)
    is_seen = status != 200 or any(it["data"] == b"margin call".hex() for it in page["items"])
    verdict(is_seen, "a reader's cursor from before a fork skips a new notice without a word")
