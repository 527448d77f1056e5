"""A ledger that $TIDEWATER_OLD_BIN restored from a backup is upgraded by the changelog, and then pays, syncs and is restored again.
--control: the earlier release makes no restore."""
import re, shutil, time
from ops import CONTROL, main, need, say, until
from upgrade import NEW, OLD, await_snapshot, pay, snapshots, use


def play(net):
    bugs = []
    def expect(holds, words):
        say("ok:" if holds else "FAILED:", words)
        holds or (bugs.append(words), net.show("health"))
        return holds
    use(OLD)
    net.start(retention=10, keep="")
    need(pay(net, "london/1", "frankfurt/1", 10, "--wait"), "a payment")
    if not CONTROL:
        net.backup(0, "old")
        need(until(lambda: net.pays("london", "frankfurt")), "a payment after the backup")
        net.restore(0, "old")
        need(until(lambda: "backup" in net.run("health", check=False).stdout), "the report of the restore")
        net.run("recovery", "propose", "old.toml")
        net.order("old.toml", 0, net.show), net.adopt("old.toml", 1, "london", run=net.show)
        need(until(lambda: net.pays("london", "frankfurt") and net.pays("frankfurt", "london")), "the old restore")
    for it in range(4):
        net.run("nodes", "stop", "relayer/0")
        if it:
            await_snapshot(net, 0, "london", "frankfurt/1")
        say([snapshots(net, 0, it) for it in range(4)])
        before = [net.money(it) for it in ("london/1", "london/99", "frankfurt/1", "frankfurt/99")]
        net.down(), use(NEW)
        if net.show("upgrade").returncode == 0:
            break
        use(OLD), need(net.up(), "the old release")
    else:
        return ["the upgrade is refused after three quiet snapshots"]
    if not expect(net.up() and net.leave_rules_1(), "the upgraded network starts"):
        say(net.errors()[-1500:])
        return bugs
    expect(before == [net.money(it) for it in ("london/1", "london/99", "frankfurt/1", "frankfurt/99")], "the same balances")
    expect(net.pays("london", "frankfurt", 40), "london pays"), expect(net.pays("frankfurt", "london", 30), "frankfurt pays")
    net.show("positions")
    net.run("nodes", "stop", "ledger/0/2"), shutil.rmtree(net.host / "data/ledger-0-2"), net.run("nodes", "start", "ledger/0/2"), time.sleep(5)
    expect(until(lambda: "ledger/" not in net.run("health", check=False).stdout, 40), "an empty disk catches up")
    return bugs


main(play)
