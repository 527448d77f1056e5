"""While blocks are written faster than 1 MiB a second, the scrubber never gets past them to the
other files.

london sends frankfurt 2 MB of notices a second, half of the default budget. One bit of a small file
in frankfurt's store changes. The script waits twice as long as the scrubber needs for the whole
store. --control ends the traffic when the bit changes. It takes up to 8 minutes.
"""

import contextlib
import threading
import time

from common import CONTROL, Net, failed, flip, verdict

NAME = "ledger/1/0"
with Net() as net:
    net.init("retention_s = 2\nkeep_bytes = 0", replicas=1)
    net.up()
    store = net.data(NAME) / "store"

    def passes():
        return net.metric(NAME, "storage_scrub_passes_total") or 0

    net.notices(
        0,
        340,
        # Files are scrubbed in the order of their names, so a pass does end when their numbers gain
        # a
        # digit.
    )
    is_loaded = True

    def load():
        for _ in range(900):
            due = time.time() + 1
            if not is_loaded:
                return
            net.notices(0, 2)
            time.sleep(max(0, due - time.time()))

    (sender := threading.Thread(target=load, daemon=True)).start()
    time.sleep(40)
    flip(store / "identity-0", 30)
    is_loaded = not CONTROL
    first, began, most = passes(), time.time(), 60 << 20

    def is_noticed():
        return "corrupt" in net.log(NAME)

    while not is_noticed() and time.time() - began < 2 * (most >> 20):
        with contextlib.suppress(FileNotFoundError):
            most = max(most, sum(it.stat().st_size for it in store.iterdir()))
        time.sleep(1)
    was_noticed, words = (
        is_noticed(),
        f"{time.time() - began:.0f} s and {max(0, passes() - first):.0f} passes over a store of "
        f"at most {most >> 20} MiB",
    )
    CONTROL or sender.is_alive() or failed("the traffic ended")
    is_loaded = False
    sender.join(30)
    verdict(was_noticed, f"the damage was {'' if was_noticed else 'not '}found after {words}")
