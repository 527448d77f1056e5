# soak: a_busy_network_under_rules_1_keeps_what_its_clients_were_told_through_the_upgrade
#   arguments: switch
# soak: a_busy_network_that_was_restored_keeps_what_its_clients_were_told_through_the_upgrade
#   arguments: restored
"""Follows upgrade.md as typed, on a network of `2fe935e7` that stops in the middle of its payments.

TIDEWATER_OLD_BIN names that release's program, with its harness beside it. With `restored`, a
reference ledger and a database first lose blocks, and follow that release's own runbooks. After
the upgrade that database is then replayed, and fails over. `--hurry` makes sends in place of
the runbook's ten minutes of waiting.
"""

import os
import re
import shlex
import sys
import time

from customers import NAMES, SetCustomer, SqlCustomer, connect
from fixture import BIN, Server, expect, main, need, say, until, within
from servers import base_backup, failover
from stage import FRANKFURT, LONDON, Stage
from verdicts import check_all, play

OLD = os.environ["TIDEWATER_OLD_BIN"]
IS_RESTORED = sys.argv[1] == "restored"
AGENTS_SNAPSHOT = "select max(position) from tidewater_private.records where log = 1"
SEND = "select ledger.pay(%s, '91', 'london', '91', 'EUR', 1)"
SQL_KINDS = SqlCustomer, SetCustomer


def recover(stage, ledger):
    """The steps that after-a-restore.md and postgres.md of the earlier release have in common."""
    plan, name = f"plan-{ledger}.toml", NAMES[ledger]
    stage.insist("recovery", "propose", plan)
    for verb in "order", "reconcile":
        for governor in 0, 1:
            stage.insist("recovery", verb, plan, "--key", stage.net.key(ledger, governor))
    for peer in {0, 1, 2} - {ledger}:
        for governor in 0, 1:
            key = stage.net.key(peer, governor)
            stage.insist("recovery", "adopt", plan, "--from", name, "--key", key)
    stage.eras[ledger] = 1


def let_lanes_drain(stage):
    def is_drained():
        lanes = stage.net.get("/v1/health")[1].get("lanes")
        return lanes and all(it["sent"] == it["applied"] is not None for it in lanes)

    until("the lanes to drain", is_drained)


def dismiss_customers(stage):
    for it in stage.customers:
        it.has_left.set()
    gone, stage.customers = stage.customers, []
    return gone


def restore_london(stage):
    net, replicas = stage.net, [f"ledger/0/{it}" for it in range(4)]
    stage.fill_lanes(SQL_KINDS)
    stage.advance()
    net.run("backup", "backup", "--ledger", "london")
    stage.advance()
    net.stop(*replicas)
    gone = dismiss_customers(stage)
    stage.wipe(*replicas)
    net.run("restore", "backup", "--ledger", "london", check=False)
    net.start(*replicas)
    need(stage.health_says("backup"), "london's loss is not named")
    recover(stage, LONDON)
    let_lanes_drain(stage)
    return gone


def restore_frankfurt(stage):
    """Its backup becomes a server of the owner's own, which `up` does not run."""
    net = stage.net
    stage.fill_lanes(SQL_KINDS)
    stage.advance()
    books = Server(copy_of=stage.books[FRANKFURT])
    stage.advance()
    net.stop("database/1", "ledger/1/0")
    gone = dismiss_customers(stage)
    stage.wipe("database/1")
    net.config("database/1").unlink()
    stage.books[FRANKFURT] = books
    (net.host / "keys/ledger-1-0.url").write_text(books.url("ledger_agent") + "\n")
    net.start("ledger/1/0")
    until("the agent's refusal", lambda: "refuses to sign" in net.log("ledger/1/0"))
    recover(stage, FRANKFURT)
    sends = "from tidewater.sends where status"
    until("the doubts", lambda: books.sql(f"select count(*) {sends} = 'waiting'") == "0")
    let_lanes_drain(stage)
    books.sql("select ledger.debit_lost_payments()")
    books.sql(f"select tidewater_private.resolve(id, false) {sends} = 'in_doubt'")
    is_open = f"select count(*) {sends} in ('waiting', 'in_doubt')"
    until("the resolved sends", lambda: books.sql(is_open) == "0")
    let_lanes_drain(stage)
    return gone


def take_snapshots(stage):
    net, books, began = stage.net, stage.books[FRANKFURT], time.monotonic()
    net.stop("relayer/0..2")
    agents_snapshot = books.sql(AGENTS_SNAPSHOT)
    (net.root / "ONE_MEGABYTE").write_bytes(b"x" * 1_000_000)
    for ledger in 0, 2:

        def snapshots(ledger=ledger):
            return set(net.data(f"ledger/{ledger}/0").glob("store/snapshot*[0-9]"))

        before, count = snapshots(), 0
        ends = "--from", f"{NAMES[ledger]}/20", "--to", "frankfurt/1"
        while snapshots() <= before:
            done = net.run(
                "send", "notice", *ends, "--file", "ONE_MEGABYTE", "--deadline", "@1", check=False
            )
            count += 1
            expect(count < 150, f"P369: notices bring no snapshot: {done.text}")
        say(
            f"{NAMES[ledger]} has a snapshot after {count} notices, of which the last said:",
            done.text,
        )
    while books.sql(AGENTS_SNAPSHOT) == agents_snapshot:
        expect(time.monotonic() < began + 600, "P369: ten minutes bring the agent no snapshot")
        if "--hurry" in sys.argv:
            with connect(books) as link:
                for _ in range(20):
                    link.execute(SEND, [str(time.monotonic())])
                    time.sleep(0.05)
        else:
            time.sleep(1)
    net.start("relayer/0..2")


def past(stage, customers):
    """What the accounts of those who paid during a restore hold, and the ids of their keys."""
    ends = [(it.source, it.payer) for it in customers] + [
        (it.destination, it.payee) for it in customers
    ]
    payers = ",".join(it.payer for it in customers)
    rows = f"select key, id, status from tidewater.sends where sender = any('{{{payers}}}')"
    sends = dict(it.split("|", 1) for it in stage.books[FRANKFURT].sql(rows).split())
    return {it: stage.balance(*it) for it in ends}, sends


def upgrade(stage):
    """Steps 2 to 6."""
    net = stage.net
    stage.stop_lying()
    net.down()
    net.program, stage.harness = BIN, os.environ["TIDEWATER_HARNESS"]
    for flags in ["--check"], []:
        done = net.run("upgrade", *flags, check=False)
        say(done.text)
        expect(done.code == 0, f"P310: `upgrade` refuses: {done.text}")
    if IS_RESTORED:
        url = stage.books[FRANKFURT].url()
        say(net.run("postgres", "install", "--checked", "--database", url).text)
    net.up()
    if not IS_RESTORED:
        stage.books[FRANKFURT] = net.database(FRANKFURT)
    commands = re.findall(r"^\s*\S*tidewater (committee .*)", done.stdout, re.M)
    expect(bool(commands) != IS_RESTORED, f"P368: the commands that are left are {commands}")
    for command in commands:
        words, _, keys = command.partition(" --key ")
        stage.insist(*shlex.split(words), *(stage.vote_keys() if keys else []))


def check():
    rules = "--rules", 2 if IS_RESTORED else 1
    stage = Stage("reference,postgres,reference", *rules, program=OLD, harness=f"{OLD}-harness")
    net, gone = stage.net, []
    if IS_RESTORED:
        gone = restore_london(stage) + restore_frankfurt(stage)
        say("both restores are finished:", net.run("health", check=False).text)
        take_snapshots(stage)
        let_lanes_drain(stage)
    before = past(stage, gone)

    stage.fill_lanes(SQL_KINDS)
    stage.lie()
    stage.advance()
    proofs = []
    for it in stage.customers:
        era = stage.eras.get(it.source)
        message = f"{it.lane}/{it.payments[0].fact('sequence')}" + (f"@{era}" if era else "")
        proofs.append(net.root / f"{it.payer}.proof")
        stage.insist("proof", message, "--out", proofs[-1])
    stage.advance(count=1000)
    upgrade(stage)
    stage.listen()
    stage.advance()
    stage.lie()
    stage.advance()
    check_all(stage, "the upgrade")

    for it in proofs:
        done = net.run("verify", it, "--network", net.dir / "network.toml", check=False)
        expect(done.code == 0, f"P310: an earlier proof fails: {done.text}")
    for it in (it for it in gone if isinstance(it, SqlCustomer)):
        it.submit([each for each in it.payments if each.key in before[1]])
    after = past(stage, gone)
    expect(after == before, "P310: the upgrade or a repeat has changed earlier accounts or sends")
    if IS_RESTORED:
        play(stage, [base_backup, failover], [])
    is_copied = within(30, lambda: net.run("backup", "new", check=False).code == 0)
    expect(is_copied, f"P101: {net.run('backup', 'newer', check=False).text}")


main(check)
