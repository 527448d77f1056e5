"""P101, P102, P104, P111: backups and a restore under recorded load, while nodes fail.

Usage: backups_under_load.py SURVIVORS [--prune]. All of london's replicas are killed at once,
and all but SURVIVORS lose their data. Both commands are also killed half-way, and repeated.
The newest backup is older than the retention. With --prune, `keep_bytes` is 0.
"""

import random
import shutil
import sys
import threading
import time

from load import Faults, Load
from ops import main, need, say, until

SURVIVORS, RETENTION = int(sys.argv[1]), 5


def interrupt(net, draw, seconds, *args):
    child = net.background(*args)
    time.sleep(draw.uniform(0, seconds))
    child.kill()
    child.communicate()


def fill_segments(net, load):
    """Sends large notices both ways, since only whole segments are pruned."""
    while not load.stopping:
        for source, to in ("01", "10"):
            flags = ["--from", f"{source}/50", "--to", f"{to}/50", "--timeout", 5]
            net.run("send", "notice", *flags, "--file", "notice", check=False)


def back_up(net, draw):
    """Returns what went wrong, and how long the last backup took."""
    bugs, faults = [], Faults(net, r"ledger/\d/\d|relayer/0|validator/0")
    for number in range(8):
        began = time.time()
        done = net.run("backup", f"backups/{number}", check=False)
        took = time.time() - began
        bugs += [f"a backup failed: {done.stderr}"] * (done.returncode != 0)
        interrupt(net, draw, took, "backup", f"backups/killed-{number}")
        time.sleep(1)
    faults.stop()
    return bugs, took


def play(net):
    keep = "keep_bytes = 0" * ("--prune" in sys.argv)
    net.start("snapshot_ms = 1000", retention=RETENTION, keep=keep)
    draw, load = random.Random(1), Load(net, (0, 1))
    data = [net.host / f"data/ledger-0-{it}" for it in range(4)]
    need(until(lambda: all((it / "store/seal").exists() for it in data)), "the seals")
    (net.root / "notice").write_text("x" * 1_000_000)
    threading.Thread(target=fill_segments, args=(net, load), daemon=True).start()
    need(until(lambda: len(list(data[0].glob("store/blocks-*"))) > 1, 120), "a second segment")
    bugs, took = back_up(net, draw)
    time.sleep(3 * RETENTION)
    need(net.pays("london", "frankfurt", 60), "a payment after the last backup")
    say(net.json("health", check=False).get("reach"))
    net.run("nodes", "stop", "ledger/0/0..3")
    for folder in data[SURVIVORS:]:
        shutil.rmtree(folder)
    for _ in range(6):
        interrupt(net, draw, 2 * took, "restore", "backups")
    restored = net.json("restore", "backups")["ledgers"][0]
    say(restored)
    bugs += ["restore gave the wrong verdict"] * (restored["nothing_lost"] != (SURVIVORS >= 2))
    net.run("nodes", "start", "ledger/0/0..3")

    def is_waiting():
        return "backup" in net.run("health", check=False).stdout

    if not until(lambda: is_waiting() or net.pays("london", "frankfurt", 3), 90):
        net.show("health")
        return ["london neither goes on nor says why"]
    if not is_waiting():
        return bugs + load.check()
    bugs += ["restore said that nothing was lost"] * restored["nothing_lost"]

    def takes_a_word():
        """Gives [whether it does] once that is known. A survivor may have had the last block."""
        done = net.run("vouch", "--ledger", 0, check=False)
        is_refused = "no word overrides that" in done.stderr
        return [True] if done.returncode == 0 else [False] if is_refused else None

    [is_taken] = until(takes_a_word, 120) or [None]
    if is_taken and SURVIVORS:
        return bugs + load.check()
    load.stop()
    return bugs + ["london neither takes the word nor refuses it, or takes a false one"] * (
        is_taken is not False
    )


main(play)
