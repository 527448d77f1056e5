# test: heavy::a_ledger_leaves_under_load_by_its_runbook
#   arguments: leaves
# test: a_recovery_revives_a_ledger_that_was_falsely_marked_as_gone
#   arguments: revived
# test: heavy::peers_close_their_lanes_to_a_dead_ledger_by_their_runbook
#   arguments: dies
"""New-york leaves or dies under load, and is then marked as gone. Tokyo is a database."""

import sys
from decimal import Decimal

import psycopg
from load import Gateway, Load
from ops import main, need, until
from runbook import blocks

LEAVER, DATABASE = 2, 3
PEERS = {0: "london", 1: "frankfurt", DATABASE: "tokyo"}
REPLICAS = f"ledger/{LEAVER}/0..3"
CLOSING = "Closing the lanes to a dead ledger"


def commands(net, section, ledger=LEAVER, **words):
    keys = {"GOVERNOR_KEY": net.key(ledger, 0), "OTHER_KEY": net.key(ledger, 1)}
    keys["VOTE_KEY"] = " ".join(str(net.vote_key(it)) for it in range(4))
    found = blocks("leaving.md", section, **{"LEDGER": "new-york", **keys, **words})
    return [[line.split()[1:] for line in block] for block in found]


def sql(net, query, *values):
    url = net.info["ledgers"]["databases"]["tokyo"]["application"]
    with psycopg.connect(url, autocommit=True) as database:
        return database.execute(query, values).fetchone()


def pay_from_database(net, key):
    sql(net, "select ledger.pay(%s, '0', 'new-york', '1', 'EUR', 7::numeric, '')", key)


def fate(net, key):
    return sql(net, "select status, reason from tidewater.sends where key = %s", key)


def database_money(net):
    query = "select balance from ledger.balances where account = '0' and asset = 'EUR'"
    return sql(net, query)[0]


def leavers_lanes(net, command=("lanes",)):
    lanes = net.json(*command)["lanes"]
    return [it for it in lanes if LEAVER in (it["source"], it["destination"])]


def owed(net):
    done = net.json("positions", "new-york")["positions"]
    return {(it["debtor"], it["creditor"], it["owed"]) for it in done if Decimal(it["owed"])}


def await_payments(load, source, destination):
    def count():
        return sum((it["source"], it["destination"]) == (source, destination) for it in load.sent)

    before = count()
    need(until(lambda: count() > before, 120), f"a payment from {source} to {destination}")


def leaves(net, load):
    revision, (lanes, _) = commands(net, "Leaving")
    pay_from_database(net, "early")
    for command in revision:
        net.run(*command)
        if "sign" in command:
            if net.show(*revision[2]).returncode == 0:
                yield "one governor's signature was enough to propose that the ledger leaves"
            net.run(*command[:-1], net.key(LEAVER, 1))
    if not until(lambda: all(it["closed"] for it in leavers_lanes(net, lanes)), 120):
        yield f"the lanes do not close: {net.show(*lanes)}"
    if fate(net, "early") not in (("delivered", None), ("returned", "leaving")):
        yield f"the database's payment ended as {fate(net, 'early')}"
    need(until(lambda: load.failed, 120), "a send on a closed lane")
    await_payments(load, 0, 1)
    yield from load.check()
    before = need(owed(net), "a position")
    yield from mark_gone(net)
    if owed(net) != before:
        yield f"the positions were {before}, and are now {owed(net)}"


def dies(net, load):
    # London never learns that this payment was applied.
    net.run("limits", "pause", "new-york/london", *net.governors(0))
    await_payments(load, LEAVER, 0)
    net.run("send", "transfer", "--from", "london/1", "--to", "new-york/1", "--amount", 5, "--wait")
    net.run("nodes", "stop", REPLICAS)
    opening = database_money(net)
    pay_from_database(net, "stranded")
    need(until(lambda: fate(net, "stranded")[0] == "sent", 120), "the database's payment")
    for ledger in (0, 1):
        await_payments(load, ledger, LEAVER)
    for ledger, name in PEERS.items():
        yield from close(net, ledger, PEER=name)
    need(until(lambda: load.failed, 120), "a send on a closed lane")
    await_payments(load, 0, 1)

    # It returns, so that its books can be compared, and closes its own lanes.
    net.run("nodes", "stop", "relayer/0")
    net.run("nodes", "start", REPLICAS)
    for name in PEERS.values():
        yield from close(net, LEAVER, LEDGER=name, PEER="new-york")
    net.run("nodes", "start", "relayer/0")
    load.stop()
    cursors = {(it["source"], it["destination"]): it["applied"] for it in leavers_lanes(net)}

    def is_unapplied(payment):
        cursor = cursors.get((payment["source"], payment["destination"]))
        return cursor is not None and payment["sequence"] >= cursor

    for lane, cursor in cursors.items():
        yield from decide_claims(net, load, lane, cursor)
    if not until(lambda: not load.differences(is_unapplied), 120):
        yield f"balances differ from the record: {load.differences(is_unapplied)}"
    if database_money(net) != opening or net.money("london/1") != net.money("london/2") - 5:
        yield "a claim was not paid, or an applied payment came back"
    if net.show("positions").returncode != 0:
        yield "the ledgers' positions disagree"
    yield from mark_gone(net)


def close(net, ledger, **names):
    (first, second), *_ = commands(net, CLOSING, ledger, **names)
    first, second = (it + ["--timeout", 120] for it in (first, second))
    (net.root / "close.order").unlink(missing_ok=True)
    if "--from must be" not in net.run(*first, "--from", 10**9, check=False).stderr:
        yield "an order that passes over payments was not refused"
    if net.json(*first)["executed"]:
        yield "one governor closed a lane"
    net.run(*second)


def decide_claims(net, load, lane, cursor):
    source, destination = lane
    names = {"LEDGER": net.names[destination], "PEER": net.names[source]}
    sent = [it for it in load.sent if (it["source"], it["destination"]) == lane]
    refused = {it["sequence"] for it in sent if it["payee"] == "nobody"}
    _, (listing,), _ = commands(net, CLOSING, source, **names)

    def claims():
        return net.json(*listing)["claims"]

    found = until(claims, 60) if destination == LEAVER else claims()
    if destination == LEAVER and not found:
        yield f"lane {lane} has no claims"
    for claim in found:
        sequence = int(claim["transfer"].split("/")[2])
        if claim is found[-1] and sequence >= cursor:
            waiting = Gateway(net).get(f"/v1/messages/{claim['transfer']}")["waiting"]
            if waiting["cause"] != "closed" or f"claim {claim['claim']} " not in waiting["reason"]:
                yield f"the status of {claim['transfer']} does not name its claim: {waiting}"
        *_, (dismiss, pay_out) = commands(net, CLOSING, source, NUMBER=claim["claim"], **names)
        net.run(*(pay_out if sequence >= cursor or sequence in refused else dismiss))


def mark_gone(net):
    pay_from_database(net, "late")
    if not until(lambda: fate(net, "late") == ("returned", "leaving"), 120):
        yield f"the database's payment on a closed lane ended as {fate(net, 'late')}"
    net.run("nodes", "stop", REPLICAS)
    for command in commands(net, "Marking a ledger as gone")[0]:
        need(net.show(*command).returncode == 0, command)
    if not net.settled() or not until(lambda: net.run("health", check=False).returncode == 0, 120):
        yield f"the network still waits for the ledger: {net.show('health')}"
    net.change("--remove", "validator/4")
    if not until(lambda: not net.vote_key(4).exists(), 120):
        yield "a validator that has left keeps its key for the ledger"
    log = net.host / "logs/relayer-0.log"
    if not until(lambda: "gone and silent" in log.read_text(), 120):
        yield "the relayer still serves the ledger"
    if not all(net.pays("london", it, 120) for it in ("frankfurt", "tokyo")):
        yield "the remaining ledgers cannot pay each other"


def revived(net):
    net.start("--recovery-delay", 1, "--replicas", 1, ledgers=3)
    net.run("committee", "propose", "false.toml", "--add-asset", "XAU:london:2")
    proposal = net.root / "false.toml"
    mark = f'standings = [[{LEAVER}, {{ status = "gone", revision = "{"0" * 64}" }}]]\n'
    proposal.write_text(proposal.read_text().replace("epoch =", mark + "epoch =", 1))
    keys = [net.vote_key(it) for it in range(4)]
    net.run("committee", "approve", proposal, "--key", *keys)
    need(net.settled(), "the false mark")
    if "Lanes from ledgers that are gone" not in net.show("health").stdout:
        yield "`health` does not show that the lanes are still open"

    def insist(*args):
        return until(lambda: net.run(*args, check=False).returncode == 0, 90) or net.run(*args)

    insist("recovery", "propose", "plan.toml", "--revive", "new-york")
    net.run("recovery", "trust", "plan.toml", "--key", *keys)
    for ledger in range(3):
        net.order("plan.toml", ledger, run=insist)
    need(until(lambda: all(it["unadopted_era"] for it in leavers_lanes(net)), 120), "the new eras")
    for ledger, name in enumerate(net.names):
        net.adopt("plan.toml", ledger, *(it for it in net.names if it != name), run=insist)
    if not (net.pays("new-york", "london", 120) and net.pays("london", "new-york", 120)):
        yield "the revived ledger is not served"


def play(net):
    if sys.argv[1] == "revived":
        yield from revived(net)
        return
    net.start("--kinds", "reference,reference,reference,postgres", ledgers=4, validators=5)
    net.names[DATABASE] = PEERS[DATABASE]
    load = Load(net, [0, 1, LEAVER], pause=2, seconds=800)
    await_payments(load, 0, LEAVER)
    early = net.show("committee", "propose", "early.toml", "--gone", "new-york")
    if not all(f"Ledger {it} has not closed" in early.stderr for it in PEERS.values()):
        yield "a ledger with open lanes could be marked as gone"
    yield from {"leaves": leaves, "dies": dies}[sys.argv[1]](net, load)


main(lambda net: list(play(net)))
