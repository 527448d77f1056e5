# soak: upgrade::amid_a_change_of_committee
"""`tidewater upgrade` refuses a network whose change of committee is unfinished, or the network finishes it afterwards.
The validators have decided a contested change, and the relayer is stopped before any ledger has it.
--control: the relayer carries the change before the upgrade. --plain: the change is not contested."""
import sys, time
from ops import CONTROL, main, need, say, until
from upgrade import NEW, OLD, use


def play(net):
    use(OLD)
    net.start(validators=5)
    need(net.pays("london", "frankfurt", 60), "a payment")
    keys, names = [net.vote_key(it) for it in range(5)], ["GBP"] if "--plain" in sys.argv else ["GBP", "CHF"]
    for name in names:
        net.run("committee", "propose", f"{name}.toml", "--add-asset", f"X{name}:london:2")
    # Two proposals while the leader of attempt 0 is down are decided in a later attempt.
    net.run("nodes", "stop", "validator/0..4", "relayer/0"), time.sleep(1)
    for name in names:
        net.run("committee", "approve", f"{name}.toml", "--key", *keys, "--timeout", 1, check=False)
    net.run("nodes", "start", "validator/0..4" if "--plain" in sys.argv else "validator/1..4")
    decided = lambda: "the committee has changed" in (net.host / "logs/validator-1.log").read_text()
    need(until(decided, 60), "the decision")
    net.run("nodes", "start", "validator/0", check=False), time.sleep(3)
    net.show("committee", "show")
    if CONTROL:
        net.run("nodes", "start", "relayer/0")
        need(until(lambda: net.json("committee", "show", check=False).get("epoch") == 1, 60) and net.settled(), "the change")
    net.down(), use(NEW)
    if net.show("upgrade", "--check").returncode != 0 or net.show("upgrade").returncode != 0:
        return []
    bugs = [] if net.up(wait_s=40) and net.settled() and net.leave_rules_1() else ["the upgraded network does not start: " + net.errors()[-1500:]]
    if not bugs and not until(lambda: net.pays("london", "frankfurt", 10), 30):
        bugs.append("no payment arrives after the upgrade")
    net.show("committee", "show"), net.show("health")
    if not bugs:
        net.show("committee", "propose", "last.toml", "--add-asset", "GOLD:london:0")
        net.show("committee", "approve", "last.toml", "--key", *keys, "--timeout", 15)
        if not until(lambda: "GOLD" in net.run("limits", check=False).stdout, 15):
            bugs.append("the committee cannot change after the upgrade")
    say((net.host / "logs/validator-1.log").read_text()[-1200:])
    return bugs


main(play)
