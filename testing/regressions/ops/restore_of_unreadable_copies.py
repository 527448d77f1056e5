# test: an_unreadable_copy_stops_the_restore_of_its_own_ledger_and_of_no_other
#   bug: restore-of-unreadable-copies
"""`restore` is given a backup, and a newer data folder of london that has lost a file. Then it is
given the backup with a damaged manifest of london.
"""

import shutil

from common import main, need, until


def play(net):
    net.start(replicas=(1, 1))
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    height = net.json("backup", "monday")["ledgers"][0]["height"]
    net.pay("london/3", "frankfurt/3", 500, "--wait")
    seal = net.data(0, 0) / "store/seal"
    need(
        until(lambda: seal.exists() and int.from_bytes(seal.read_bytes()[-8:]) > height),
        "a seal",
    )
    net.down()
    survivor = net.data(0, 0).rename(net.root / "survivor")

    def check(what, *folders):
        shutil.rmtree(net.host / "data")
        own, other = (net.show("restore", *folders, "--ledger", it).returncode for it in (0, 1))
        return [f"london's {what} is passed over"] * (own == 0) + [
            f"london's {what} fails frankfurt's restore"
        ] * (other != 0)

    bugs = []
    for kind in ("identity", "history"):
        folder = shutil.copytree(survivor, net.root / kind / "ledger-0-0")
        next(folder.glob(f"store/{kind}-*")).unlink()
        bugs += check(f"newest folder without its {kind}", "monday", folder)
    net.run("restore", "monday", survivor)
    (net.root / "monday/ledger-0/backup-manifest").write_bytes(b"")
    return bugs + check("unreadable manifest", "monday")


main(play)
