"""A repair never ends if the new store skips a finality proof.

london has a light load. Its replicas are down for longer than the retention, and one bit of one
store changes. That is repeated up to 6 times, since it is a race. --control has a retention that is
longer than the test, so that no proof is skipped.
"""

import contextlib
import threading
import time

from common import CONTROL, Net, failed, flip, say, until, verdict
from tidewater import Notice

with Net() as net:
    net.init(f"retention_s = {600 if CONTROL else 2}\nkeep_bytes = 2000000000")
    net.up()

    def load(number):
        with contextlib.suppress(Exception), net.client() as client:
            for _ in range(4000):
                client.send(net.account(0, number), 1, 20, Notice(b"x"))

    [threading.Thread(target=load, args=(it,), daemon=True).start() for it in (20, 21)]
    for round in range(6):
        name = f"ledger/0/{round % 4}"
        store, stopped = net.data(name) / "store", "ledger/0/0..3"
        time.sleep(1)
        net.run("nodes", "stop", stopped)
        flip(store / "identity-0", 30)
        time.sleep(2.5)
        net.run("nodes", "start", stopped, check=False)
        until(lambda name=name: net.is_ready(name)) or failed("not ready")
        if not until(lambda store=store: not any(store.glob("damaged-*")), 30):
            verdict(
                False,
                f"round {round}: 30 s after {name} was ready, storage_repairing is "
                f"{net.metric(name, 'storage_repairing')}, and damaged-* remains",
            )
        say("repaired", name)
    verdict(True, "every repair ended")
