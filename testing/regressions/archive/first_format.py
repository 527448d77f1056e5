# test: an_archive_of_42474383_is_converted_whole_though_its_power_is_cut_again_and_again
#   bug: archive-lost-in-a-power-cut
"""Its statements, proofs and webhook go on. save_first_format.py has made the data."""

import itertools
import json
import random
import sys
from pathlib import Path

from cut_disk import CutArchive
from fixture import Network, execute, expect, main, say, until, within
from receiver import Receiver
from statements import proven, statement

sys.path.append(str(Path(__file__).parent.parent / "governors"))
from reseal import reseal


def convert(net, node):
    """Cuts the power at ever later calls, until the store is open before that call."""
    archive, rng = CutArchive(net, node, is_up=False), random.Random(1)
    for skip in itertools.count(0, 7):
        archive.disk.rule("[srcu]*", skip=skip)
        archive.start()
        if not archive.cut_at_rule(rng, archive.is_open):
            return say(f"converted after {skip // 7} cuts")


def check():
    net = Network()
    execute("tar", "-xJf", Path(__file__).with_name("first_format.tar.xz"), "-C", net.root)
    reseal(net.host)
    saved = json.loads((net.dir / "answers.json").read_text())
    convert(net, "archive/1")
    net.up()
    for subject, rows in saved["statements"].items():
        found = until("a statement", lambda it=subject: statement(net, it)["items"])
        found = [{key: it[key] for key in rows[0]} for it in found]
        expect(found == rows, f"{subject} had {rows}, and has {found}")
    later = statement(net, "frankfurt", "--after", saved["cursor"])["items"]
    expect(later == statement(net, "frankfurt")["items"][3:], f"a saved cursor leads to {later}")
    receiver = Receiver(net)
    net.pay("london/1", "frankfurt/2", 9, "--reference", "new", "--wait")
    due = ["paid-3", "paid-4", "paid-5", "", "new"]
    expect(within(120, lambda: receiver.booked() == due), f"it has booked {receiver.booked()}")

    net.stop("ledger/0/0", "ledger/1/0")
    outcome = proven(net, "london/frankfurt/0")["outcome"]
    expect(outcome == "delivered", f"the archives prove {outcome}")


main(check)
