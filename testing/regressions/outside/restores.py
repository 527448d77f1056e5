# soak: every_way_of_restoring_keeps_what_the_clients_were_told
"""Follows each runbook for lost data under load, and checks the clients' record after each.

usage: restores.py [replay] [domain] [vouch] [succeed]
"""

import json
import re
import shlex
import shutil
import sys

from customers import HttpCustomer, SqlCustomer
from fixture import Network, Server, execute, expect, main, need, say, until, within
from verdicts import balance, check_all, check_network, check_succession

LONDON, FRANKFURT, NEW_YORK = range(3)
REPLICAS = [f"ledger/0/{it}" for it in range(4)]


def join(net, customers, kind, *ends, **options):
    it = kind(net, *ends, **options)
    it.opening = [balance(net, it.source, it.payer), balance(net, it.destination, it.payee)]
    customers.append(it)
    it.start()


def advance(customers, count=8):
    goals = [(it, it.ended() + count) for it in customers]
    until("more payments", lambda: all(it.ended() >= goal for it, goal in goals))


def health_says(net, words):
    return within(120, lambda: words in net.run("health", check=False).text)


def wipe(net, *nodes):
    for node in nodes:
        shutil.rmtree(net.data(node))


def replay(net, customers):
    """restore-a-database.md"""
    backup = Server(copy_of=net.books)
    in_backup = set(backup.sql("select key from tidewater.sends", "ledger_app").split())
    backup.stop()
    open_account = "insert into ledger_private.accounts values ('late')"
    net.books.sql(open_account)
    join(net, customers, HttpCustomer, LONDON, 20, FRANKFURT, "late")
    advance(customers)

    net.stop("database/1", "ledger/1/0")
    wipe(net, "database/1")
    senders = [it for it in customers if it.source == FRANKFURT]
    left = {each.key for it in senders for each in it.payments if "sequence" in each.told}
    backup.start()
    net.books = backup
    (net.host / "keys/ledger-1-0.url").write_text(backup.url("ledger_agent") + "\n")
    net.start("ledger/1/0")

    def command(verb):
        files = "--config", "ledger-1-0.toml", "--url-file", "keys/ledger-1-0.url"
        words = "postgres", verb, *files, "--server", f"127.0.0.1:{backup.port}/ledger"
        done = execute(net.program, *words, cwd=net.host, check=False)
        expect(done.code == 0, f"P350: `{verb}` fails: {done.text}")
        return done.stdout

    def check_gate():
        probe = "select ledger.pay('probe', '30', 'london', '30', 'EUR', 1)"
        expect(backup.psql(probe, "ledger_app").code, "P351: a send passed the gate")

    expect(health_says(net, "postgres replay"), "P349: `health` does not print the command")
    check_gate()
    expect(not net.is_ready("ledger/1/0"), "P349: the agent went on without a replay")
    put_back = set(re.findall(r'Put back send \d+ with key "(.*?)"', command("replay")))
    need(left - in_backup, "no send left after the backup")
    expect(left - in_backup <= put_back, f"P352: not listed: {left - in_backup - put_back}")
    command("replay")
    advance([it for it in customers if it.destination == FRANKFURT])
    check_gate()
    unposted = "select count(*) from tidewater_private.unposted"
    expect(backup.sql(unposted) != "0", "P353: the credits to a lost account are not shown")
    backup.sql(open_account)
    retry = "select tidewater_private.retry_unposted()"
    is_posted = within(60, lambda: (backup.sql(retry), backup.sql(unposted))[1] == "0")
    expect(is_posted, "P353: entries stay unposted")
    command("open-gate")


def domain(net, customers):
    """backups.md: a power cut, after which the machine of two replicas does not come back."""
    net.stop(*REPLICAS)
    wipe(net, *REPLICAS[:2])
    net.start(*REPLICAS)
    is_back = within(180, lambda: all(map(net.is_ready, REPLICAS)))
    expect(is_back, f"P355: {net.run('health', check=False).text}")


def vouch(net, customers):
    """damage.md: first with a backup of the running ledger, then with one of the stopped one."""

    def restore(folder):
        net.stop(*REPLICAS)
        say(net.run("restore", folder, "--ledger", "london", check=False).text)
        net.start(*REPLICAS)

    net.run("backup", "old", "--ledger", "london")
    advance(customers)
    net.stop(*REPLICAS)
    net.run("backup", "cold", "--ledger", "london")
    wipe(net, *REPLICAS)
    restore("old")
    expect(health_says(net, "restored from an old backup"), "P356: the loss is not named")
    done = net.run("vouch", "--ledger", "london", check=False)
    expect(done.code, f"P356: a word overrides a later header: {done.text}")
    restore("cold")
    is_asked = health_says(net, "too few replicas have their own data")
    expect(is_asked, f"P357: {net.run('health', check=False).text}")
    expect(not any(map(net.is_ready, REPLICAS)), "P357: a copy passes for current")
    done = net.run("vouch", "--ledger", "london", check=False)
    expect(done.code == 0, f"P357: a true word is refused: {done.text}")
    net.await_ready(*REPLICAS)


def governors(net, ledger):
    return ["--key", net.key(ledger, 0), "--key", net.key(ledger, 1)]


def insist(net, *words):
    is_done = within(120, lambda: net.run(*words, check=False).code == 0)
    need(is_done, is_done or net.run(*words, check=False).text)


def change_committee(net, file, *flags):
    insist(net, "committee", "propose", file, *flags)
    keys = [
        word for it in range(3) for word in ("--key", f"{net.host}/keys/validator-{it}.vote.key")
    ]
    net.run("committee", "approve", file, *keys)


def succeed(net, customers):
    """succession.md, for new-york. The other lanes go on meanwhile."""
    affected = [it for it in customers if NEW_YORK in (it.source, it.destination)]
    known = {each.key for it in affected for each in it.payments if each.fact("outcome")}
    # The books of the backup may have further outcomes, so its sender waits for those first.
    senders = [it for it in affected if it.source == NEW_YORK]
    for it in senders:
        it.set_paying(False)
    until("the outcomes", lambda: not any(it.open_payments() for it in senders))
    known |= {each.key for it in senders for each in it.payments}
    net.run("backup", "new-york", "--ledger", "new-york")
    for it in senders:
        it.set_paying(True)
    advance(customers)
    net.stop("ledger/2/0..3")
    wipe(net, *(f"ledger/2/{it}" for it in range(4)))
    advance([it for it in customers if it not in affected])
    for it in affected:
        it.set_paying(False)

    words, is_gone = (
        ["ledger", "succeed", "new-york", "--as", "madrid", "--copy", "new-york"],
        False,
    )
    for _ in range(60):
        done = net.run(*words, "--key", net.key(NEW_YORK), check=False)
        say(done.text[-1500:])
        expect(done.code in (0, 3), f"P359: {done.text}")
        is_written = (net.root / "madrid.succession").exists()
        expect(is_written == (done.code == 0) and is_written <= is_gone, "P359: the file is early")
        if is_written:
            break
        for order in re.findall(r"^\s*tidewater (limits .*?) --key", done.stdout, re.M):
            peer = LONDON if "/london" in order else FRANKFURT
            net.run(*shlex.split(order), *governors(net, peer))
        if not is_gone:
            change_committee(net, "gone.toml", "--gone", "new-york")
            is_gone = True
    expect(is_written, "P359: the printed commands never lead to the file")

    net.run("ledger", "candidate", "madrid", "--succeeds", "madrid.succession")
    change_committee(net, "next.toml", "--add-ledger", "madrid.ledger")
    for peer, name in (LONDON, "london"), (FRANKFURT, "frankfurt"):
        net.run("ledger", "check", f"madrid.succession/for-{name}.json", "--key", net.key(peer))
        order = "limits", "open", name, "--from", "madrid", "--cap", "EUR=500"
        insist(net, *order, *governors(net, peer))
    insist(net, "limits", "open", "madrid", "--from-all", "--cap", "EUR=500", *governors(net, 3))
    insist(net, "balance", "madrid/0")
    until("the gateway", lambda: net.get("/v1/ledgers/madrid/accounts/0")[0] == 200)
    file = json.loads((net.root / "madrid.succession/opening.json").read_text())
    check_succession(net, affected, NEW_YORK, file, known)
    old = "send", "transfer", "--from", "london/30", "--to", "new-york/30", "--amount", 1
    expect(net.run(*old, check=False).code, "P363: a send to the old name is taken")
    check_network(net, "succeed")
    customers[:] = [it for it in customers if it not in affected]


def check():
    net, customers = Network.local("reference,postgres,reference"), []
    net.books = net.database(FRANKFURT)
    lanes = [(a, b) for a in range(3) for b in range(3) if a != b]
    for number, (source, destination) in enumerate(lanes, 1):
        kind = SqlCustomer if source == FRANKFURT else HttpCustomer
        join(net, customers, kind, source, number, destination, number)
    for scene in replay, domain, vouch, succeed:
        if scene.__name__ in (sys.argv[1:] or [scene.__name__]):
            advance(customers)
            scene(net, customers)
            advance(customers)
            check_all(net, customers, scene.__name__)


main(check)
