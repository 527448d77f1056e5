# test: a_backup_completes_the_repair_of_a_mirror_whose_store_is_lost
#   bug: tops-5
"""The store's disk is lost, and the mirror has a flipped bit in an old block, which the backup has.

--control: the mirror is intact.
"""

import shutil

from common import CONTROL, main, need, until
from fixture import Disks


def play(net):
    net.init(replicas=(1, 4))
    mirror, config = net.root / "mirror", net.host / "ledger-0-0.toml"
    mirror.mkdir()
    config.write_text(f'mirror = "{mirror}"\n' + config.read_text())
    need(net.up() and net.all_ready(), "up")
    for number in range(5):
        net.pay("london/1", "frankfurt/1", 1, "--wait", "--reference", f"EARLY-{number}")
    net.run("backup", "monday")
    opening = net.money("frankfurt/3")
    net.run("nodes", "stop", "relayer/0")
    net.pay("london/3", "frankfurt/3", 500)
    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(net.data(0, 0))
    file = next(mirror.glob("blocks-*"))
    CONTROL or file.write_bytes(file.read_bytes().replace(b"EARLY-2", b"DARLY-2"))
    net.show("restore", "monday", "--ledger", "london")
    net.run("nodes", "start", "relayer/0")
    net.run("nodes", "start", "ledger/0/0", check=False)

    def is_unproven():
        return "too few replicas have their own data" in net.run("health", check=False).text

    if not until(lambda: net.is_ready("ledger/0/0") or is_unproven(), 60):
        return ["after `restore` london neither runs nor asks for a word"]
    if is_unproven():
        Disks(net.root, 0).vouch()
    has_arrived = until(lambda: net.money("frankfurt/3") == opening + 500, 60)
    return ["the payment that only the mirror had is lost"] * (not has_arrived)


main(play)
