# soak: upgrade::after_a_payment_over_its_cap
"""A ledger that refused a payment as OverCap under the previous release, while a transfer was in flight, starts under this one.
$TIDEWATER_OLD_BIN is that release. --control: the earlier transfer has its outcome first."""
import time
from ops import CONTROL, main, need, say
from upgrade import OLD, upgrade, use


def play(net):
    use(OLD)
    net.start(cap=10000)
    pay = lambda amount, *flags: net.show("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", amount, *flags)
    if CONTROL:
        pay(90, "--wait"), time.sleep(5)
    net.run("nodes", "stop", "relayer/0")
    if not CONTROL:
        need(pay(90).returncode == 0, "the first payment")
    need(pay(20).returncode != 0, "the second payment was not refused")
    net.run("nodes", "start", "relayer/0")
    need(net.pays("london", "frankfurt", 60), "a payment before the upgrade")
    time.sleep(3)
    if bugs := upgrade(net):
        return bugs
    if net.pays("london", "frankfurt", 60):
        return []
    say(net.errors()[-800:])
    for log in sorted((net.host / "logs").glob("ledger-0-*")):
        say(log.name, log.read_text()[-300:])
    return ["london refused a payment as OverCap under the previous release, and does not start under this one"]


main(play)
