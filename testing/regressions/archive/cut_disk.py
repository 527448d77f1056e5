"""An archive whose data is on the model of a disk in ../power."""

import os
import shutil
import sys
from pathlib import Path

from fixture import BIN, expect, spawn, until

sys.path.append(str(Path(__file__).parent.parent / "power"))
import powercut


class CutArchive:
    """Takes over a node from `up`, if that runs."""

    def __init__(self, net, node, is_up=True):
        if is_up:
            until("the archive", lambda: net.is_ready(node))
            net.stop(node)
        self.net, self.node, self._log = net, node, net.root / "archive.log"
        self.disk = powercut.Disk(net.data(node), powercut.build(net.root))

    def wipe(self):
        shutil.rmtree(self.net.data(self.node) / "store")
        self.disk.settle()

    def start(self, stores=True):
        """Without `stores` it takes its disk for full, and so only answers."""
        config = self.net.config(self.node)
        if not stores:
            text, config = config.read_text(), config.with_suffix(".full")
            config.write_text(f"min_free_bytes = {2**62}\n{text}")
        with self._log.open("w") as log:
            env = os.environ | self.disk.env
            self.process = spawn(BIN, "archive", "--config", config, env=env, stderr=log)

    def log(self):
        return self._log.read_text()[-2000:]

    def has_ended(self):
        return self.process.poll() is not None

    def is_open(self):
        """Whether it has opened its store."""
        return self.net.monitor(self.node) is not None

    def serves(self):
        until("the archive", lambda: self.has_ended() or self.is_open())
        return not self.has_ended()

    def cut_at_rule(self, rng, is_too_late=lambda: False):
        """Cuts the power once the disk's rule has stalled it. Returns that call, or ""."""
        until("the call to cut at", lambda: self.disk.hit() or self.has_ended() or is_too_late())
        expect(not self.has_ended(), f"it has ended: {self.log()}")
        hit = self.disk.hit()
        self.cut(rng)
        return hit

    def cut(self, rng):
        """One cut in four keeps everything, as a kill does."""
        self.process.kill()
        self.process.wait()
        self.disk.rule("", count=0)
        self.disk.cut(keep=rng.choice([0, 0.5, 0.9, 1]), ordered=False, rng=rng)
