"""Makes the archive that `earlier_network.py` plays, with $TIDEWATER_OLD_BIN. Its argument is the file to write. Add --hurry.

Run it with the clock set back, as by `faketime`, so that no machine finds the blocks to be from the future.
The archive has the network at two moments. frankfurt's database is a dump, and its server is not part of the host.
busy: london has refused a payment as OverCap, and frankfurt has made payments, since their last snapshots.
quiet: the changelog's steps were followed. ledger/0/3 has a store from before the first payment, and has no snapshot.

With --unprepared, for 488b43de, it has one moment: both ledgers have paid, been refused and refunded since london's snapshot, and each has a payment in its lane.
With --eventful, for 488b43de or 5a7d5a61, a validator has also equivocated, madrid has joined, and london has been restored from a backup.
With --loaded, for 5a7d5a61, london has a mirror, a snapshot and a backup. Its lane has as many calls as that release let wait.
With --eventful --first, for 3dea7f5b, frankfurt has been restored too, more proofs are kept, and the steps of upgrade.md were followed.
That release has no reconciliation, so london's lost payment stays undebited. $TIDEWATER_BIN must lie beside the earlier harness."""
import re, shutil, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from ops import main, need, until
from upgrade import OLD, await_snapshot, contest_a_change, idle_agent, pay, pay_from_frankfurt, use

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "database"))
from bank import Db, program

FIRST = "--first" in sys.argv


def save(net, name):
    net.run("nodes", "stop", "relayer/0", "ledger/1/0"), time.sleep(1)
    dump = subprocess.run([program("pg_dump"), Db(net, 1).root.replace("/postgres?", "/ledger?")], capture_output=True, text=True, check=True).stdout
    net.down()
    shutil.copytree(net.dir, net.root / name, ignore=shutil.ignore_patterns("database-1*", "logs", "run", "relayer-0"))
    (net.root / name / "hosts/local/logs").mkdir()
    (net.root / name / "dump.sql").write_text(re.sub(r"(?m)^\\(un)?restrict .*\n", "", dump))
    shutil.copy(net.root / "paid.proof", net.root / name)


def play(net):
    use(OLD)
    need(net.up("--kinds", "reference,postgres", "--ledgers", 2, "--validators", 5, "--relayers", 1, "--accounts", 200, "--checkpoint-ms", 100), "up")
    net.run("nodes", "stop", "ledger/0/3"), time.sleep(1)
    shutil.copytree(net.host / "data/ledger-0-3", net.root / "laggard")
    net.run("nodes", "start", "ledger/0/3")
    need(pay(net, "london/1", "frankfurt/1", 1, "--wait"), "a payment")
    pay_from_frankfurt(net, "paid", "2", 1), pay_from_frankfurt(net, "refused", "nobody", 5)
    contest_a_change(net)
    said = net.run("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 1, "--wait").stdout
    net.run("proof", re.search(r"london/frankfurt/\d+", said)[0], "-o", "paid.proof")
    net.run("limits", "set", "london/frankfurt", "--asset", "EUR", "--cap", 100, *net.governors(1)), time.sleep(3)
    net.run("limits", "pause", "london/frankfurt", *net.governors(1))
    need(pay(net, "london/1", "frankfurt/1", 90) and not pay(net, "london/1", "frankfurt/1", 20), "a payment over the cap")
    save(net, "busy")

    need(net.up(), "the second start")
    net.run("nodes", "stop", "relayer/0", "ledger/0/3")
    pay_from_frankfurt(net, "waits", "3", 2)
    idle_agent(net), await_snapshot(net, 0, "london", "frankfurt/1")
    save(net, "quiet")
    shutil.rmtree(net.root / "quiet/hosts/local/data/ledger-0-3/store")
    shutil.copytree(net.root / "laggard/store", net.root / "quiet/hosts/local/data/ledger-0-3/store")
    return archive(net, "busy", "quiet")


def unprepared(net):
    use(OLD)
    need(net.up("--kinds", "reference,postgres", "--ledgers", 2, "--validators", 4, "--relayers", 1, "--accounts", 200, "--checkpoint-ms", 100), "up")
    net.run("limits", "hold", "london/frankfurt", "--from", 0, *net.governors(1))
    pay_after_a_snapshot(net)
    net.run("limits", "hold", "frankfurt/london", "--from", 0, *net.governors(0))
    leave_payments_waiting(net)
    save(net, "unprepared")
    return archive(net, "unprepared")


def pay_after_a_snapshot(net):
    # Late notices are work for london, and fill no lane.
    await_snapshot(net, 0, "london", "frankfurt/1", "--deadline", "@1")
    pay_from_frankfurt(net, "paid", "2", 1), pay_from_frankfurt(net, "refused", "nobody", 5)
    refused = net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/nobody", "--amount", 7)["message"]
    need(until(lambda: net.json("status", refused, check=False).get("stage") == "refunded", 120), "the refund")
    paid = net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/1", "--amount", 2, "--wait")["message"]
    net.run("proof", paid, "-o", "paid.proof")


def leave_payments_waiting(net):
    net.run("nodes", "stop", "relayer/0")
    need(pay(net, "london/1", "frankfurt/1", 90) and pay(net, "london/1", "frankfurt/nobody", 4), "the payments that wait")
    pay_from_frankfurt(net, "waits", "3", 2), time.sleep(2)


def loaded(net):
    def fill_lane(account):
        call = ["--from", f"london/{account}", "--to", "frankfurt/1", "--hex", "02", "--fuel", 1_000_000, "--timeout", 10]
        while net.run("send", "call", *call, check=False).returncode == 0:
            pass

    use(OLD)
    need(net.up("--kinds", "reference,postgres", "--ledgers", 2, "--validators", 4, "--relayers", 1, "--accounts", 200, "--checkpoint-ms", 100), "up")
    net.down(), (net.host / "mirror").mkdir()
    config = net.host / "ledger-0-0.toml"
    config.write_text('mirror = "mirror"\n' + config.read_text())
    need(net.up(), "the start with a mirror")
    pay_after_a_snapshot(net)
    net.run("nodes", "stop", "relayer/0")
    list(ThreadPoolExecutor(8).map(fill_lane, range(10, 18)))
    leave_payments_waiting(net)
    net.run("backup", net.dir / "backup", "--ledger", "london")
    save(net, "loaded")
    return archive(net, "loaded")


def eventful(net):
    insist = lambda *args: until(lambda: net.run(*args, check=False).returncode == 0, 90) or net.run(*args)
    use(OLD)
    need(net.up("--kinds", "reference,postgres", "--ledgers", 2, "--validators", 4, "--relayers", 1, "--accounts", 200, "--checkpoint-ms", 100), "up")
    net.run("ledger", "candidate", "madrid", "--accounts", 100)
    net.change("--add-ledger", "madrid.ledger")
    need(until(lambda: net.run("balance", "madrid/0", check=False).returncode == 0, 90) and net.settled(), "the join")
    for lane, ledger in (("london/madrid", 2), ("madrid/london", 0)):
        net.run("limits", "set", lane, "--cap", 1000, *net.governors(ledger)), net.run("limits", "resume", lane, *net.governors(ledger))
    need(until(lambda: pay(net, "london/4", "madrid/4", 50, "--wait"), 60), "a payment to madrid")
    if FIRST:
        restore_frankfurt(net, insist)
        prove(net, "london/1", "frankfurt/1", "paid.proof")
    net.backup(0, "backup")
    need(until(lambda: net.pays("london", "frankfurt"), 90), "london's return")
    if not FIRST:
        prove(net, "london/1", "frankfurt/1", "paid.proof")
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "the report of the restore")
    insist("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0, run=insist), FIRST or net.reconcile("plan.toml", 0, run=insist)
    for ledger in (1, 2):
        net.adopt("plan.toml", ledger, "london", run=insist)
    pay_from_frankfurt(net, "paid", "2", 1), pay_from_frankfurt(net, "refused", "nobody", 5)
    need(until(lambda: net.pays("london", "frankfurt") and net.pays("london", "madrid"), 90), "payments after the restore")
    if FIRST:
        for source, to in (("london/9", "frankfurt/9"), ("london/9", "madrid/9"), ("madrid/9", "london/9")):
            prove(net, source, to, net.dir / f"{source}-{to}.proof".replace("/", "-"))
    liar = net.attacker("validator", 3, "equivocate", [3])
    pieces = need(until(lambda: net.pays("london", "frankfurt") and net.json("evidence", "list")["evidence"], 90), "evidence")
    net.run("evidence", "export", pieces[0]["id"], "-o", net.dir / "old.evidence")
    liar.kill(), liar.wait(), net.run("nodes", "start", "validator/3")
    net.run("nodes", "stop", "relayer/0")
    need(pay(net, "london/1", "frankfurt/1", 90) and pay(net, "london/1", "frankfurt/nobody", 4) and pay(net, "madrid/4", "london/4", 50), "the payments that wait")
    pay_from_frankfurt(net, "waits", "3", 2), time.sleep(2)
    if FIRST:
        # Blocks that were made meanwhile would only enlarge the archive.
        net.run("nodes", "stop", "ledger/0/0..3", "ledger/2/0..3"), idle_agent(net, "8")
        for ledger, name in ((0, "london"), (2, "madrid")):
            net.run("nodes", "start", f"ledger/{ledger}/0..3"), await_snapshot(net, ledger, name, "frankfurt/1", "--deadline", "@1")
    save(net, "eventful")
    return archive(net, "eventful")


def prove(net, source, to, file):
    paid = net.json("send", "transfer", "--from", source, "--to", to, "--amount", 2, "--wait")["message"]
    net.run("proof", paid, "-o", file)


def restore_frankfurt(net, insist):
    def while_stopped(*command):
        net.run("nodes", "stop", "ledger/1/0", "database/1"), time.sleep(2)
        subprocess.run(command, check=True)
        net.run("nodes", "start", "database/1", "ledger/1/0")

    data, copy = f"{net.host}/data/database-1/", f"{net.root}/database/"
    while_stopped("rsync", "-a", data, copy)
    need(until(lambda: net.pays("london", "frankfurt"), 90), "frankfurt's return")
    while_stopped("rsync", "-aI", "--delete", copy, data)
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "the report of frankfurt's restore")
    insist("recovery", "propose", "frankfurt.toml")
    net.order("frankfurt.toml", 1, run=insist)
    for ledger in (0, 2):
        net.adopt("frankfurt.toml", ledger, "frankfurt", run=insist)
    need(until(lambda: net.pays("london", "frankfurt"), 90), "a payment after frankfurt's restore")


def archive(net, *moments):
    # The replicas' copies of a file compress to one if they are neighbours.
    paths = sorted((it for moment in moments for it in (net.root / moment).rglob("*")), key=lambda it: (it.name * it.is_file(), it))
    names = [it.relative_to(net.root) for it in paths]
    subprocess.run(["tar", "-I", "xz -9", "--owner=0", "--group=0", "-cf", Path(sys.argv[1]).resolve(), "-C", net.root, "--no-recursion", *names], check=True)
    return []


main(next((it for it in (unprepared, loaded, eventful) if f"--{it.__name__}" in sys.argv), play))
