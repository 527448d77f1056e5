"""A mirror whose volume is not mounted is made anew on the store's own disk, and the replica signs
on.

`mirror` names a volume's root. After one start without that volume, the store's disk dies, and the
volume is mounted again. Needs root, for a private mount namespace.

--control: the volume is mounted at every start.
"""

import shutil

from common import CONTROL, execute, main, need, say, until


def play(net):
    mirror, aside = net.volume(net.root / "second"), net.root / "unplugged"
    aside.mkdir()
    net.mounts.append(aside)
    net.init()
    net.configure("ledger-0-0", f'mirror = "{mirror}"')
    net.up()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    payer, payee = net.money("london/2"), net.money("frankfurt/2")

    net.run("nodes", "stop", "ledger/0/0")
    CONTROL or execute("mount", "--move", mirror, aside)
    seen = len(net.log("ledger-0-0"))
    net.run("nodes", "start", "ledger/0/0", check=False)
    if not until(lambda: net.is_ready("ledger-0-0"), 30):
        return need(not CONTROL, "the replica did not start") and []
    net.pay("london/2", "frankfurt/2", 500, "--wait")
    net.show("health")
    say(
        "its log on the mirror:",
        [it for it in net.log("ledger-0-0")[seen:].splitlines() if "mirror" in it or "WARN" in it],
    )

    net.run("nodes", "stop", "ledger/0/0")
    shutil.rmtree(net.data(0))
    if not CONTROL:
        shutil.rmtree(mirror)
        mirror.mkdir()
        execute("mount", "--move", aside, mirror)
    net.run("nodes", "start", "ledger/0/0")
    need(
        until(lambda: net.is_ready("ledger-0-0") or net.has_lost_blocks(0), 60),
        "the replica did not return",
    )
    if net.is_ready("ledger-0-0") and net.money("london/2") == payer - 500:
        return []
    net.show("health")
    return [
        "one disk failed, and a mirrored ledger has lost a final payment, for which frankfurt "
        f"credited {net.money('frankfurt/2') - payee} EUR"
    ]


main(play, mounts=True)
