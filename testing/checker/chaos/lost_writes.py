"""A fault for the scripts of play.py: a power cut, which loses the writes that no sync has covered."""

import os
import sys
import time
from collections import Counter
from collections.abc import Callable

import __main__ as play

sys.path.append(f"{play.ROOT}/testing/regressions/power")
import powercut  # noqa: E402

SYNC_US = 1000
# The nodes go on talking for this long after their disks have stopped.
STALL_S = 0.3


def folder_of(node: play.Node) -> str:
    return "sqlite" if node.name.startswith("connector") else node.dir


class Power:
    """The disks of some nodes. With SYNCS_LIE=1 a sync does nothing, and the check must fail."""

    def __init__(self, nodes: list[play.Node]) -> None:
        library, syncs_lie = powercut.build("."), bool(os.environ.get("SYNCS_LIE"))
        folders = sorted(set(map(folder_of, nodes)))
        self.disks = {it: powercut.Disk(it, library, SYNC_US, syncs_lie) for it in folders}

    def connect(self, victims: list[play.Node]) -> Callable[[], object]:
        """A fault that kills the nodes, and starts them on disks that can lose power."""
        for node in victims:
            node.environment = self.disks[folder_of(node)].env
        return play.kill(victims)

    def cut(self, victims: list[play.Node]) -> Callable[[], object]:
        """A fault in which each disk loses all of its unsynced changes, or half of them."""
        for disk in self.disks.values():
            disk.stall()
        time.sleep(STALL_S)
        start = play.kill(victims)
        time.sleep(0.2)
        lost: Counter[str] = Counter()
        for disk in self.disks.values():
            lost.update(disk.cut(play.rng.choice([0, 0, 0.5]), rng=play.rng))
        play.note("lost writes" if lost["sectors"] else "lost no write", **lost)
        for node in victims:
            node.environment = {}
        return start
