# test: an_earlier_releases_busy_network_is_refused_and_left_as_it_was
#   arguments: busy
#   bug: safety-20, safety-21, safety-22, safety-25, stall-20
# test: an_earlier_releases_quiet_network_is_upgraded_and_its_laggard_agrees
#   arguments: quiet
#   bug: safety-23, safety-26
# test: a_network_of_488b43de_is_upgraded_and_switched_with_payments_in_its_lanes
#   arguments: unprepared earlier_network_488b43de.tar.xz
# test: a_network_of_488b43de_with_no_snapshot_since_its_restore_is_refused_and_left_as_it_was
#   arguments: eventful earlier_network_488b43de_eventful.tar.xz refused
# test: a_network_of_488b43de_with_a_join_and_a_restore_survives_a_killed_upgrade
#   arguments: snapshotted earlier_network_488b43de_eventful.tar.xz
# test: a_network_of_3dea7f5b_with_a_join_and_restores_survives_a_killed_upgrade
#   arguments: eventful earlier_network_3dea7f5b_eventful.tar.xz
# test: a_network_of_5a7d5a61_with_no_snapshot_since_its_restore_is_refused_and_left_as_it_was
#   arguments: eventful earlier_network_5a7d5a61_eventful.tar.xz refused
# test: a_network_of_5a7d5a61_with_a_join_and_a_restore_survives_a_killed_upgrade
#   arguments: snapshotted earlier_network_5a7d5a61_eventful.tar.xz
#   bug: upgrade-1
# test: a_network_of_5a7d5a61_with_a_mirror_and_a_full_lane_is_upgraded_and_its_backup_restores
#   arguments: loaded earlier_network_5a7d5a61_loaded.tar.xz
#   bug: upgrade-1
"""Upgrades the data that 3dea7f5b, 488b43de or 5a7d5a61 left: `earlier_network.py busy|quiet|unprepared|loaded|eventful|snapshotted [ARCHIVE [refused]]`. `make_earlier_network.py` describes it.

busy: every node and `upgrade` refuse, and change nothing. quiet: the network goes on, with its balances, its proof and its laggard.
unprepared: blocks and steps that sent the old bodies are replayed, and the bodies in the lanes keep their outcomes.
loaded: the same with a mirror, and with more calls in a lane than this release would admit. The earlier release's backup is then restored.
eventful: the same after a join, a restore and evidence, and the upgrade is killed again and again.
snapshotted: the same, once `../upgrade/take_snapshots.py` has done what the refusal of `eventful` asks for.
All that are not refused then switch to rules 2, with payments in both lanes."""
import hashlib, itertools, os, re, shutil, signal, subprocess, sys, tomllib
from decimal import Decimal
from pathlib import Path
from ops import BIN, main, need, until
from reseal import reseal

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "database"))
from bank import Server, sql
import tidewater

MOMENT, ARCHIVE = [*sys.argv, Path(__file__).with_suffix(".tar.xz")][1:3]
ROLES = "create role tidewater_sender; create role tidewater_agent; create role tidewater_app; create role ledger_owner login createrole;"
ROLES += "create role ledger_agent login in role tidewater_agent; create role ledger_app in role tidewater_app"


def unpack(net, server):
    """Returns the URL of frankfurt's database, which is now one of its owner's own."""
    subprocess.run(["tar", "-xJf", ARCHIVE, "-C", net.root, MOMENT], check=True)
    (net.root / MOMENT).rename(net.dir)
    server.empty(), server.tool("initdb", "-D", server.data, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")
    server.start("unix_socket_directories=")
    url = lambda role, name="ledger": f"postgresql://{role}@127.0.0.1:{server.port}/{name}?sslmode=disable"
    sql(url("postgres", "postgres"), ROLES), sql(url("postgres", "postgres"), "create database ledger owner ledger_owner")
    server.tool("psql", "-qv", "ON_ERROR_STOP=1", "-f", net.dir / "dump.sql", url("postgres"))
    (net.host / "keys/ledger-1-0.url").write_text(url("ledger_agent"))
    config = net.host / "ledger-1-0.toml"
    config.write_text("single_copy = true\n" + config.read_text().replace("single_copy = true\n", ""))
    reseal(net.host)
    return url("postgres")


def fingerprint(net, url):
    files = {it: hashlib.sha256(it.read_bytes()).digest() for it in net.dir.rglob("*") if it.is_file() and it.suffix != ".lock"}
    records = sql(url, "select *, tidewater_private.schema_version() from tidewater_private.records order by 1, 2")
    return {*files.items(), ("the database", hashlib.sha256(repr(records).encode()).digest())}


def busy(net, url, expect):
    before = fingerprint(net, url)
    agent = ["postgres", "agent", "--url-file", net.host / "keys/ledger-1-0.url"]
    for role, name in ((["replica"], "ledger-0-0"), (["validator"], "validator-1"), (agent, "ledger-1-0")):
        done = net.show(*role, "--config", net.host / f"{name}.toml", timeout=60)
        expect(done.returncode != 0 and "`tidewater upgrade`" in done.stderr, f"{name} does not say what to do")
    expect(net.show("postgres", "install", "--database", url).returncode != 0, "the schema was upgraded unchecked")
    done = net.show("upgrade")
    expect(done.returncode != 0 and re.search(r"ledger/0/0: block \d+ has another result", done.stderr), "london's blocks passed the check")
    expect("ledger/1/0: an earlier release made step" in done.stderr, "frankfurt's steps passed the check")
    expect(not (changed := fingerprint(net, url) ^ before), f"{[it for it, _ in changed]} changed")
    # An operator who gives a false word still gets no replay under other rules.
    net.run("postgres", "install", "--database", url, "--checked")
    expect("an earlier release made step" in net.show(*agent, "--config", net.host / "ledger-1-0.toml", timeout=60).stderr, "the agent ran")


def refused(net, url, expect):
    before = fingerprint(net, url)
    done = net.show("upgrade")
    expect(done.returncode != 0 and "ledger/0/0: it has no snapshot from after the end of a restore" in done.stderr, "london's restore passed the check")
    expect(fingerprint(net, url) == before, "the data has changed")


def quiet(net, url, expect):
    before = fingerprint(net, url)
    expect(net.show("upgrade", "--check").returncode == 0 and fingerprint(net, url) == before, "the check failed, or changed the data")
    for _ in range(2):
        need(net.show("upgrade").returncode == 0, "the upgrade")
    net.run("postgres", "install", "--database", url, "--checked")
    listed = tomllib.loads((net.dir / "network.toml").read_text()).get("earlier_changes", [])
    expect(len(listed) == 1, "the contested change is not listed")
    if not net.up():
        return expect(False, "the upgraded network does not start: " + net.errors())
    expect(net.show("verify", net.dir / "paid.proof").returncode == 0, "a proof no longer verifies")
    genesis = tidewater.reported_genesis(net.url).with_earlier_changes(*map(bytes.fromhex, listed))
    with tidewater.Client(net.url, genesis) as client:
        expect(until(lambda: client.discover() or len(client.genesis.assets) > len(genesis.assets), 120), "Python does not follow the change")

    money = lambda it: (found := net.json("balance", f"london/{it}", check=False).get("balances")) and Decimal(found["EUR"])
    opening = need(until(lambda: money(5), 120), "a balance")
    expected = [opening - 92, opening + 1, opening + 2]
    expect(until(lambda: [money(it) for it in (1, 2, 3)] == expected, 120), "a balance is wrong, or the payment in the lane did not arrive")
    statuses = lambda: sql(url, "select status from tidewater.sends where key in ('paid', 'refused') order by key")
    expect(until(lambda: statuses() == [("delivered",), ("refused",)], 120), "frankfurt's outcomes are wrong")

    log = net.host / "logs/ledger-0-3.log"
    expect(until(lambda: "restored from the peers' snapshot" in log.read_text(), 120), "the laggard executed the earlier release's blocks")
    need(until(lambda: "ledger/0/3" not in net.run("health", check=False).stdout, 120), "the laggard's readiness")
    net.run("nodes", "stop", "ledger/0/0")
    done = net.show("limits", "pause", "frankfurt/london", *net.governors(0))
    expect(done.returncode == 0, "london stops when one replica does")
    net.run("limits", "resume", "frankfurt/london", *net.governors(0))
    net.run("limits", "resume", "london/frankfurt", *net.governors(1))
    switch(net, url, expect, "--except", "ledger/0/0")


def unprepared(net, url, expect):
    done = net.show("replica", "--config", net.host / "ledger-0-0.toml", timeout=60)
    expect(done.returncode != 0 and "`tidewater upgrade`" in done.stderr, "a replica does not say what to do")
    resume(net, url, expect)


def loaded(net, url, expect):
    unprepared(net, url, expect)
    net.down()
    for folder in (net.host / "mirror", *net.host.glob("data/ledger-0-?")):
        shutil.rmtree(folder)
    expect(net.show("restore", net.dir / "backup").returncode == 0, "the earlier release's backup is refused")


def resume(net, url, expect):
    if (done := net.show("upgrade")).returncode != 0:
        return expect(False, "the upgrade is refused")
    expect("switch.toml --rules 2" in done.stdout and "guess" in done.stdout, "the switch is not asked for")
    net.run("postgres", "install", "--database", url, "--checked")
    if not net.up():
        return expect(False, "the upgraded network does not start: " + net.errors())
    expect(net.show("verify", net.dir / "paid.proof").returncode == 0, "a proof no longer verifies")

    money = lambda it: (found := net.json("balance", f"london/{it}", check=False).get("balances")) and Decimal(found["EUR"])
    opening = need(until(lambda: money(5), 120), "a balance")
    expected = [opening - 92, opening + 1, opening + 2]
    expect(until(lambda: money(1) == expected[0], 120), "what was in flight is not settled under rules 1")
    new = switch(net, url, expect)
    expect(until(lambda: [money(it) for it in (1, 2, 3)] == expected, 120), "a payment in a lane was not credited, or not refunded")
    statuses = lambda: sql(url, "select status from tidewater.sends where key in ('paid', 'refused', 'waits') order by key")
    expect(until(lambda: statuses() == [("delivered",), ("refused",), ("delivered",)], 120), "frankfurt's outcomes are wrong")
    # The last old body, whose refund has a new one.
    old = re.sub(r"(?<=^0/1/)\d+", lambda it: str(int(it[0]) - 1), new)
    expect(net.json("proof", old, check=False).get("outcome") == "failed and refunded", "an old refund has no proof under rules 2")


def eventful(net, url, expect):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", net.root / "kill.so", Path(__file__).with_name("kill_at_sync.c")], check=True)
    for kills in itertools.count():
        killer = {"LD_PRELOAD": str(net.root / "kill.so"), "KILL_AT_SYNC": str(1 + kills**2)}
        if subprocess.run([BIN, "upgrade"], cwd=net.root, env=os.environ | killer).returncode != -signal.SIGKILL:
            break
    need(kills > 2, "the kills")
    resume(net, url, expect)
    expect(net.money("london/4") == net.money("london/5") and net.pays("london", "madrid", 120), "the newcomer's payment was lost, or its lane waits")
    expect(net.show("evidence", "verify", net.dir / "old.evidence").returncode == 0, "evidence no longer verifies")
    expect(net.json("evidence", "list")["evidence"], "the ledgers have lost their evidence")
    for file in net.dir.glob("*.proof"):
        expect(net.show("verify", file).returncode == 0, f"{file.name} no longer verifies")
    [(backlog,)] = sql(url, "select count(*) from tidewater.sends where key like 'hurry-%%'")
    expect(net.money("london/8") == net.money("london/5") + backlog, "frankfurt's backlog was not credited exactly once")


def switch(net, url, expect, *flags):
    """Returns london's first payment under rules 2."""
    pay = lambda key: sql(url, f"select tidewater.pay('{key}', '0', 'london', '7', 'EUR', 1::numeric, '')")
    send = ["send", "transfer", "--from", "london/6", "--to", "frankfurt/1", "--amount", 1]
    opening, sender = net.money("london/7"), net.money("london/6")
    pay("before")
    expect(net.show(*send, "--timeout", 3).returncode != 0, "london takes a payment under rules 1")
    expect(net.money("london/6") == sender and net.money("london/7") == opening, "money moves under rules 1")
    expect("take no new payment" in net.run("health", check=False).stdout, "`health` does not ask for the switch")
    net.run("committee", "propose", "switch.toml", "--rules", 2, *flags)
    net.run("nodes", "stop", "relayer/0")
    keys = [net.vote_key(it["name"].split("/")[1]) for it in net.json("committee", "show")["members"]]
    net.run("committee", "approve", "switch.toml", "--key", *keys)
    net.run("nodes", "start", "relayer/0")
    expect(net.settled() and net.json("committee", "show")["rules"] == 2, "the network does not switch")
    pay("after")
    message = net.json(*send)["message"]
    expect(until(lambda: net.money("london/7") == opening + 2, 120), "a payment across the switch was not credited")
    statuses = lambda: sql(url, "select status from tidewater.sends where key in ('before', 'after')")
    expect(until(lambda: statuses() == [("delivered",)] * 2, 120), "frankfurt's outcomes across the switch are wrong")
    expect(until(lambda: net.json("proof", message, check=False).get("outcome") == "delivered", 120), f"{message} was not delivered")
    net.run("proof", message, "-o", "new.proof")
    for file in (net.dir / "paid.proof", "new.proof"):
        expect(net.show("verify", file).returncode == 0, f"{file} does not verify after the switch")
    return message


def play(net):
    net.servers, bugs = [], []
    server = Server(net, "postgres")
    try:
        {"busy": busy, "quiet": quiet, "unprepared": unprepared, "loaded": loaded, "eventful": refused if "refused" in sys.argv else eventful, "snapshotted": eventful}[MOMENT](net, unpack(net, server), lambda holds, words: holds or bugs.append(words))
    finally:
        server.crash()
    return bugs


main(play)
