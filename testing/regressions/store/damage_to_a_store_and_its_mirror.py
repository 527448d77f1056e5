# test: heavy::a_start_repairs_either_copy_from_the_other_or_changes_nothing
"""The identity, blocks and history of a stopped replica's store and of its mirror are in turn
lost, halved or given a flipped bit. Then both copies are damaged.

Each start must keep every block, and leave the damaged file whole. If one file is damaged in
both copies, it must change nothing.
"""

import os

from common import Net, failed, flip, until, verdict

NAME = "ledger/0/0"


def halve(file):
    os.truncate(file, file.stat().st_size // 2)


with Net() as net:
    net.init(replicas=1)
    folders = [net.data(NAME) / "store", net.root / "mirror"]
    folders[1].mkdir()
    net.set(NAME, "mirror", folders[1])
    net.up()
    net.notices(0, 2)
    net.pay("london/7", "frankfurt/7", 500, "--wait")
    paid = net.balance("london/7")
    until(lambda: all((it / "seal").exists() for it in folders), 30) or failed("no seals")
    net.run("nodes", "stop", NAME)
    names = ["identity-0", "blocks-0-1-0", "history-1-1"]

    def start_after(*faults):
        # A stop may cut the last write short, so only what both copies have must stay.
        whole = {
            file: min(((it / file.name).read_bytes() for it in folders), key=len)
            for _, file in faults
        }
        for fault, file in faults:
            fault(file)
        replica = net.spawn("replica", "replica", "--config", net.config(NAME))
        until(lambda: replica.poll() is not None or net.is_ready(NAME), 60, pause=0.05)
        balance = replica.poll() is None and until(lambda: net.balance("london/7"), 60)
        replica.kill()
        replica.wait()
        if balance != paid or not all(it.read_bytes().startswith(whole[it]) for it in whole):
            verdict(False, f"after {faults}: {(net.root / 'replica.err').read_text()[-600:]}")

    for folder in folders:
        for name in names:
            for fault in (os.unlink, halve, flip):
                start_after((fault, folder / name))
    for first, second in (folders, reversed(folders)):
        start_after((flip, first / names[1]), (flip, second / names[2]))

    def contents():
        return {it: it.read_bytes() for folder in folders for it in folder.iterdir()}

    for folder in folders:
        flip(folder / names[1], 100)
    before = contents()
    refused = net.run("replica", "--config", net.config(NAME), check=False)
    verdict(
        "is damaged" in refused.stderr and contents() == before,
        f"with one block damaged in both copies, the files are unchanged: {contents() == before}",
    )
