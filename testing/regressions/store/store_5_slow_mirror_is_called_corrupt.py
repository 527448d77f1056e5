"""A slow mirror makes the replica call an intact file corrupt, and exit.

london has one replica. Each rename on its mirror's volume takes 0.3 s, as on a busy network disk.
Nothing fails. It needs `cc`. --control puts the same delay on the store's own volume.
"""

import re
import subprocess

from common import CONTROL, Net, until, verdict

NAME = "ledger/0/0"
SLOW = """#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    if (strstr(to, getenv("SLOW_FOLDER"))) usleep(300000);
    return renameat(AT_FDCWD, from, AT_FDCWD, to);
}"""
with Net() as net:
    net.init("retention_s = 4\nkeep_bytes = 0", replicas=1)  # so that new files are frequent
    mirror = net.root / "mirror"
    mirror.mkdir()
    net.set(NAME, "mirror", mirror)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-o", net.root / "slow.so", "-"],
        input=SLOW.encode(),
        check=True,
    )
    net.up(
        env={
            "LD_PRELOAD": str(net.root / "slow.so"),
            "SLOW_FOLDER": "ledger-0-0/store/" if CONTROL else f"{mirror}/",
        }
    )

    def exits():
        return re.findall(r"(?m)^error: .*", net.log(NAME))

    until(lambda: len(exits()) >= 3, 45)
    verdict(
        not exits(),
        f"with a slow disk and no damage, the replica exited {len(exits())} times {exits()[:2]}",
    )
