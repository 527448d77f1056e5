# soak: upgrade::by_the_changelog
"""Upgrades a network of $TIDEWATER_OLD_BIN by the steps of the changelog's "Upgrading", and compares it before and after.

london is a reference ledger and frankfurt a database. They have made payments and refusals, changed their committee in a contested
decision, and admitted madrid. One replica was down throughout, and another loses its disk afterwards. It takes a quarter of an hour.
--hurry: sends make the agent reach its snapshot, in place of the ten minutes' wait."""
import re, shutil, time, tomllib
from decimal import Decimal
from ops import main, need, say, until
from upgrade import NEW, OLD, await_snapshot, contest_a_change, idle_agent, pay, pay_from_frankfurt, snapshots, sql, use

PEOPLE = ["london/1", "london/2", "london/3", "madrid/1"]


def live(net):
    need(net.up("--kinds", "reference,postgres", "--ledgers", 2, "--validators", 5, "--relayers", 1, "--accounts", 200, "--checkpoint-ms", 100), "up")
    need(pay(net, "london/1", "frankfurt/1", 10, "--wait"), "a payment")
    need(not pay(net, "london/1", "frankfurt/nobody", 3, "--wait"), "a refusal")
    pay_from_frankfurt(net, "paid", "2", 7), pay_from_frankfurt(net, "refused", "nobody", 5)
    contest_a_change(net)
    net.run("ledger", "candidate", "madrid", "--accounts", 60)
    net.change("--add-ledger", "madrid.ledger")
    need(until(lambda: net.json("committee", "show", check=False).get("epoch") == 2, 120) and net.settled(), "the join")
    for lane, owner in (("london/madrid", 2), ("madrid/london", 0)):
        net.run("limits", "set", lane, "--asset", "EUR", "--cap", 1000, *net.governors(owner))
        net.run("limits", "resume", lane, *net.governors(owner))
    need(until(lambda: pay(net, "london/1", "madrid/1", 80, "--wait"), 60), "a payment to madrid")
    need(pay(net, "madrid/1", "london/2", 5, "--wait"), "a payment from madrid")
    for to in ("frankfurt", "madrid"):
        said = net.run("send", "transfer", "--from", "london/1", "--to", f"{to}/1", "--amount", 1, "--wait").stdout
        net.run("proof", re.search(rf"london/{to}/\d+", said)[0])


def play(net):
    bugs = []
    expect = lambda holds, words: holds or bugs.append(words)
    use(OLD), live(net), net.down()

    say("the new release, without the procedure")
    use(NEW)
    expect(not net.up(wait_s=30), "the new release started on data that was not upgraded"), net.down()
    expect(net.show("upgrade").returncode != 0, "an agent's recent payments were upgraded")
    use(OLD)
    if not (net.up() and net.pays("london", "frankfurt", 60)):
        return bugs + ["the old release does not run after the refusal"]

    say("steps 1 and 2")
    net.run("nodes", "stop", "ledger/0/3", "relayer/0")
    need(pay(net, "london/3", "frankfurt/3", 20), "a payment that stays in its lane")
    pay_from_frankfurt(net, "waits", "3", 2)
    idle_agent(net)
    await_snapshot(net, 0, "london", "frankfurt/1"), await_snapshot(net, 2, "madrid", "london/9")
    before = [net.money(it) for it in PEOPLE]
    say(before, [snapshots(net, 0, it) for it in range(4)])

    say("steps 3 to 6")
    net.down()
    shutil.copytree(net.dir, net.root / "copy")
    use(NEW)
    if (checked := net.show("upgrade", "--check")).returncode != 0:
        # The changelog's remedy for a replica that was down.
        need(checked.stderr.count("ledger/") == 1 and "ledger/0/3" in checked.stderr, "the check")
        shutil.rmtree(net.host / "data/ledger-0-3/store")
        need(net.show("upgrade", "--check").returncode == 0, "the second check")
    need(net.show("upgrade").returncode == 0, "the upgrade")
    need(tomllib.loads((net.dir / "network.toml").read_text()).get("earlier_changes"), "no change was decided after attempt 0")
    if not (net.up() and net.leave_rules_1()):
        return bugs + ["the upgraded network does not start: " + net.errors()]

    before[2] += 2
    expect(until(lambda: [net.money(it) for it in PEOPLE] == before, 90), "a balance has changed")
    received = lambda: sql(net, "select amount from tidewater.received where recipient = '3'")
    expect(until(received, 120) == [(Decimal(20),)], "the payment in the lane did not arrive once")
    for proof in net.root.glob("*.proof"):
        expect(net.show("verify", proof).returncode == 0, f"{proof.name} no longer verifies")
    for source, to in (("london/1", "frankfurt/1"), ("london/1", "madrid/1"), ("madrid/1", "london/1")):
        expect(pay(net, source, to, 1, "--wait", "--timeout", 120), f"no payment from {source} to {to}")
    expect(not pay(net, "london/2", "frankfurt/nobody", 1, "--wait") and until(lambda: net.money("london/2") == before[1], 30), "no refund")

    say("the laggard, an empty disk and a change of committee")
    is_ready = lambda: "ledger/" not in (said := net.run("health", check=False).stdout) and "are voting" in said
    expect(until(is_ready, 90), "the replica that was down did not catch up")
    net.run("nodes", "stop", "ledger/0/2", "ledger/2/2")
    for ledger in (0, 2):
        shutil.rmtree(net.host / f"data/ledger-{ledger}-2")
    net.run("nodes", "start", "ledger/0/2", "ledger/2/2"), time.sleep(5)
    expect(until(is_ready, 90), "a replica with an empty disk did not catch up")
    net.run("nodes", "stop", "ledger/0/0", "ledger/2/0")
    expect(pay(net, "london/1", "madrid/1", 1, "--wait", "--timeout", 60), "the replicas that caught up do not vote alike")
    net.run("nodes", "start", "ledger/0/0", "ledger/2/0")
    net.change("--remove", "validator/4", name="last.toml")
    expect(net.settled() and net.pays("london", "frankfurt", 60), "the committee cannot change")
    expect(net.show("positions").returncode == 0, "the positions disagree")
    net.show("health")
    stops = [it.name for it in (net.host / "logs").glob("*.log") if "differs from" in it.read_text() or "upgraded from" in it.read_text()]
    expect(not stops, f"{stops} diverged")
    return bugs


main(play)
