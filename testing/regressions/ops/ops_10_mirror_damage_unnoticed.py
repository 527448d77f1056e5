# test: a_mirrors_damage_is_noticed_while_the_store_is_intact
#   bug: ops-10
"""A replica does not stop when its mirror is damaged, and goes on signing blocks that the mirror
cannot give back.

One bit of the mirror flips while the replica runs. Nothing reports that. The replica's own folder
is lost later.

--control: the mirror is not damaged.
"""

import shutil

from common import CONTROL, main, need, until


def play(net):
    net.init(replicas=(1, 4))
    mirror, config = net.root / "second-volume", net.host / "ledger-0-0.toml"
    mirror.mkdir()
    config.write_text(config.read_text() + f'mirror = "{mirror}"\n')
    need(net.up() and net.all_ready(), "up")
    net.pay("london/1", "frankfurt/1", 1, "--wait", "--reference", "EARLY")
    if not CONTROL:
        with open(next(mirror.glob("blocks-*")), "r+b") as file:
            file.seek(file.read().index(b"EARLY"))
            file.write(b"D")

    def passes():
        return net.metric("ledger/0/0", "tidewater_storage_scrub_passes_total")

    before = passes()
    need(until(lambda: passes() >= before + 2, 300), "the scrubber")
    net.pay("london/1", "frankfurt/1", 500, "--wait")
    net.show("health")
    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(net.data(0, 0))
    net.run("nodes", "start", "ledger/0/0", check=False)
    if net.pays("london", "frankfurt"):
        return []
    print((net.host / "logs/ledger-0-0.log").read_text().splitlines()[-1])
    return [
        "the mirror's damage went unnoticed through two passes of the scrubber, and london cannot "
        "start from it"
    ]


main(play)
