# test: heavy::a_start_repairs_either_copy_from_the_other_or_keeps_both
"""The identity, blocks and history of a stopped replica's store and of its mirror are in turn
lost, halved or given a flipped bit. Then both copies are damaged.

Each start must keep every block. With one intact copy it must leave the damaged file whole. If one
block is damaged in both copies, the ledger must wait, and each file must keep its bytes.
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
    receipt = f"/v1/messages/{net.pay('frankfurt/8', 'london/8', 1, '--wait')['message']}/receipt"
    net.notices(0, 2)
    net.pay("london/7", "frankfurt/7", 500, "--wait")
    paid = net.balance("london/7")
    until(lambda: all((it / "seal").exists() for it in folders)) or failed("no seals")
    net.run("nodes", "stop", NAME)
    names = ["identity-0", "blocks-0-1-0", "history-1-1"]

    def is_repaired():
        is_sealed = all((it / "seal").exists() for it in folders)
        return is_sealed and not any(any(it.glob("damaged-*")) for it in folders)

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
        # Two damaged copies are sources of a new store, which has other checksums.
        is_whole = (
            balance and until(is_repaired, 60) and net.get(receipt)[0] == 200
            if len(faults) > 1
            else all(it.read_bytes().startswith(whole[it]) for it in whole)
        )
        replica.kill()
        replica.wait()
        if balance != paid or not is_whole:
            verdict(False, f"after {faults}: {(net.root / 'replica.err').read_text()[-600:]}")

    for folder in folders:
        for name in names:
            for fault in (os.unlink, halve, flip):
                start_after((fault, folder / name))
    for first, second in (folders, reversed(folders)):
        start_after((flip, first / names[1]), (flip, second / names[2]))

    def contents(folder):
        return {it.read_bytes() for it in folder.glob("*[0-9]") if "ages" not in it.name}

    for folder, at in zip(folders, (100, 101), strict=True):
        flip(folder / names[1], at)
    before = contents(folders[0]) | contents(folders[1])
    net.spawn("replica", "replica", "--config", net.config(NAME))
    until(lambda: net.metric(NAME, "storage_repairing")) or failed("no repair began")
    is_kept = all(before <= contents(it) for it in folders)
    verdict(
        is_kept and not net.is_ready(NAME),
        f"with one block damaged in both copies, each folder has both copies' files: {is_kept}",
    )
