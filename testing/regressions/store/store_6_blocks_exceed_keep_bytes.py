"""With large messages a replica keeps many times its `keep_bytes` of blocks, and not "about 40 MiB
more".

keep_bytes is 100 MB, and the retention 2 s. london sends 450 MB of notices, within the default
budget. Nothing fails. --control sets keep_bytes to 0, which shows what the retention and the
snapshots need. The limit is the same in both.
"""

import contextlib
import time

from common import CONTROL, Net, verdict

KEEP = 100_000_000
# Blocks also stay until the older of two snapshots has passed them, which takes up to about 110 MB.
LIMIT = KEEP + (40 << 20) + 110_000_000
with Net() as net:
    net.init(f"retention_s = 2\nkeep_bytes = {0 if CONTROL else KEEP}", replicas=1)
    net.up()

    def blocks():
        with contextlib.suppress(FileNotFoundError):
            return sum(
                it.stat().st_size for it in (net.data("ledger/1/0") / "store").glob("blocks-*")
            )
        return 0

    most = 0
    for _ in range(30):
        net.notices(0, 15)
        most = max(most, blocks())
        if most > 1.5 * LIMIT:
            break
    time.sleep(6)
    verdict(
        most <= LIMIT,
        f"frankfurt's files of blocks reached {most // 10**6} MB, and are {blocks() // 10**6} MB "
        "three retentions later",
    )
