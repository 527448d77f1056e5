"""What the scripts named `upgrade_*` share: the two programs, and the steps of the changelog's "Upgrading"."""
import os, sys, time
from ops import need, say, until
import common
import psycopg

NEW, OLD = common.BIN, os.path.abspath(os.environ["TIDEWATER_OLD_BIN"])


def use(program):
    common.BIN = program


def snapshots(net, ledger, replica=0):
    return sorted(it.name for it in (net.host / f"data/ledger-{ledger}-{replica}/store").glob("*snapshot*") if not it.name.endswith("tmp"))


def await_snapshot(net, ledger, name, to, *flags):
    """Step 2's shortcut: large notices, until the ledger has a new snapshot. The relayers must be stopped."""
    (net.root / "text").write_bytes(b"x" * 1_000_000)
    before = snapshots(net, ledger)
    time.sleep(20)  # The least time between two snapshots.
    for it in range(120):
        net.run("send", "notice", "--from", f"{name}/{10 + it % 50}", "--to", to, "--file", "text", *flags, check=False)  # A refusal is work too.
        if until(lambda: snapshots(net, ledger) != before, 2 if it >= 45 else 0):
            return time.sleep(10)
    need(False, f"a snapshot of {name}")


def upgrade(net):
    """Upgrades a running network of london and frankfurt, both reference ledgers. Returns the sentences that describe a bug."""
    net.down(), use(NEW)
    if net.show("upgrade").returncode != 0:
        use(OLD)
        if not net.up(wait_s=60):
            return ["the old release does not run after a refused upgrade"]
        time.sleep(3), net.run("nodes", "stop", "relayer/0"), time.sleep(1)
        await_snapshot(net, 0, "london", "frankfurt/1"), await_snapshot(net, 1, "frankfurt", "london/1")
        net.down(), use(NEW)
        if net.show("upgrade").returncode != 0:
            return ["the upgrade is refused after a quiet snapshot"]
    if net.up(wait_s=60) and net.leave_rules_1():
        return []
    say(net.errors()[-800:])
    return ["the upgraded network does not start"]


def sql(net, query):
    with psycopg.connect(net.info["ledgers"]["databases"]["frankfurt"]["owner"], autocommit=True, connect_timeout=10) as db:
        return db.execute(query).fetchall()


def pay(net, source, to, amount, *flags):
    return net.run("send", "transfer", "--from", source, "--to", to, "--amount", amount, *flags, check=False).returncode == 0


def pay_from_frankfurt(net, key, to, amount=1):
    with psycopg.connect(net.info["ledgers"]["databases"]["frankfurt"]["application"], autocommit=True, connect_timeout=10) as db:
        db.execute("select ledger.pay(%s, '0', 'london', %s, 'EUR', %s::numeric, '')", [key, to, amount])


def idle_agent(net, payee="4"):
    since_snapshot = lambda: sql(net, "select count(*) from tidewater_private.records where log = 0")[0][0]
    if "--hurry" not in sys.argv:
        return time.sleep(600)
    for _ in range(3000):
        if 480 <= since_snapshot() < 500:
            break
        pay_from_frankfurt(net, f"hurry-{time.time()}", payee), time.sleep(0.05)
    need(until(lambda: since_snapshot() < 100), "the agent's snapshot")


def contest_a_change(net):
    # Two proposals while the leader of attempt 0 is down are decided in a later attempt.
    keys = [net.vote_key(it) for it in range(5)]
    for name in ("GBP", "CHF"):
        net.run("committee", "propose", f"{name}.toml", "--add-asset", f"X{name}:london:2")
    net.run("nodes", "stop", "validator/0..4"), time.sleep(1)
    for name in ("GBP", "CHF"):
        net.run("committee", "approve", f"{name}.toml", "--key", *keys, "--timeout", 1, check=False)
    net.run("nodes", "start", "validator/1..4")
    need(until(lambda: net.json("committee", "show", check=False).get("epoch") == 1), "the contested change")
    net.run("nodes", "start", "validator/0")
    need(net.settled(), "its handovers")
