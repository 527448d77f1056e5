# soak: upgrade::after_a_full_lane
"""A ledger whose contract found its lane full under the previous release starts under this one. $TIDEWATER_OLD_BIN is that release.
--control: the lane has room."""
import time
from ops import CONTROL, main, need, say
from upgrade import OLD, upgrade, use


def play(net):
    use(OLD)
    net.start("lane_limit = 4", cap=10**12)
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    for it in range(1 if CONTROL else 4):
        net.run("send", "notice", "--from", "london/1", "--to", "frankfurt/1", "--text", "x")
    done = net.show("send", "call", "--from", "frankfurt/1", "--to", "london/100", "--hex", "02", "--wait")
    need((done.returncode == 0) == CONTROL, "the call's outcome")
    net.run("limits", "resume", "london/frankfurt", *net.governors(1))
    need(net.pays("frankfurt", "london", 60), "a payment before the upgrade")
    time.sleep(3)
    if bugs := upgrade(net):
        return bugs
    if net.pays("frankfurt", "london", 30):
        return []
    for log in sorted((net.host / "logs").glob("ledger-0-*")):
        say(log.name, log.read_text()[-300:])
    return ["london refused a call for a full lane under the previous release, and does not start under this one"]


main(play)
