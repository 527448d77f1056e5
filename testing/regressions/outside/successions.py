# soak: a_succeeded_reference_ledger_pays_each_of_its_clients_payments_once
#   arguments: new-york
# soak: a_succeeded_database_pays_each_of_its_clients_payments_once
#   arguments: frankfurt
"""Follows succession.md for a ledger that dies under load, with a backup that was taken under load.

The file and the new books are checked against the clients' record, and the clients then go on.
"""

import json
import re
import shlex
import sys
from collections import Counter
from dataclasses import replace

from customers import NAMES, NOBODY, HttpCustomer, SetCustomer
from fixture import Server, expect, main, need, say, until
from stage import FRANKFURT, MADRID, Stage
from verdicts import check_all, check_answers

NAME = sys.argv[1]
ENDED = NAMES.index(NAME)
PEERS = [it for it in range(3) if it != ENDED]
CAP = "--cap", "EUR=100000"


def lose_ledger(stage, affected):
    """Returns the place of its copy, and the keys that its applications had made by then."""
    net = stage.net
    if ENDED == FRANKFURT:
        copy = Server(copy_of=stage.books[ENDED]).url()
        nodes, lost = ["database/1", "ledger/1/0"], ["database/1"]
    else:
        net.run("backup", copy := "backup", "--ledger", NAME)
        nodes = lost = [f"ledger/{ENDED}/{it}" for it in range(4)]
    older = {each.key for it in affected for each in it.payments}
    stage.advance()
    net.stop(*nodes)
    stage.wipe(*lost)
    stage.advance([it for it in stage.customers if it not in affected])
    for it in [*affected, *(it for it in stage.listeners if it.ledger == ENDED)]:
        it.has_left.set()
    stage.listeners = [it for it in stage.listeners if it.ledger != ENDED]
    return copy, older


def change_committee(stage, file, *flags):
    stage.insist("committee", "propose", file, *flags)
    stage.net.run("committee", "approve", file, *stage.vote_keys())


def write_file(stage, copy):
    net, is_gone = stage.net, False
    words = "ledger", "succeed", NAME, "--as", "madrid", "--copy", copy, "--key", net.key(ENDED)
    for _ in range(30):
        done = net.run(*words, check=False)
        orders = re.findall(r"^\s*tidewater (limits .*?) --key", done.stdout, re.M)
        say(f"{len(orders)} orders to type.", done.text.splitlines()[0])
        expect(done.code in (0, 3), f"P359: {done.text}")
        is_written = (net.root / "madrid.succession").exists()
        expect(is_written == (done.code == 0) and is_written <= is_gone, "P359: the file is early")
        if is_written:
            return json.loads((net.root / "madrid.succession/opening.json").read_text())
        for order in map(shlex.split, orders):
            net.run(*order, *stage.governors(NAMES.index(order[2].partition("/")[2])))
        if not is_gone:
            change_committee(stage, "gone.toml", "--gone", NAME)
            is_gone = True
    return expect(None, "P359: the printed commands never lead to the file")


def open_madrid(stage, file):
    net, candidate = stage.net, ["ledger", "candidate", "madrid", "--succeeds", "madrid.succession"]
    if ENDED == FRANKFURT:
        books = stage.books[MADRID] = Server()
        net.run("postgres", "install", "--database", books.url(), "--example-ledger")
        books.sql("create role ledger_agent login in role tidewater_agent")
        books.sql("create role ledger_app login in role tidewater_app")
        books.sql("insert into tidewater_private.trusted_logins values ('ledger_app')")
        accounts = "'{" + ",".join({"suspense", *(it["address"] for it in file["accounts"])}) + "}'"
        books.sql(f"insert into ledger_private.accounts select unnest({accounts}::text[])")
        books.sql(f"select ledger.assign({accounts}, 'ledger_app')")
        database = "--database", books.url("ledger_agent"), "--single-copy"
        say(net.run(*candidate, "--kind", "postgres", *database).text)
        say(net.run("ledger", "post", "madrid.succession", "--database", books.url()).text)
    else:
        key = net.json("keys", "new", "suspense.key")["public_key"]
        say(net.run(*candidate, "--suspense-key", key).text)
    change_committee(stage, "next.toml", "--add-ledger", "madrid.ledger")
    stage.insist("limits", "close", f"{NAME}/madrid", *stage.governors(MADRID))
    stage.insist("limits", "open", "madrid", "--from-all", *CAP, *stage.governors(MADRID))
    for peer in PEERS:
        extract = f"madrid.succession/for-{NAMES[peer]}.json"
        net.run("ledger", "check", extract, "--key", net.key(peer))
        stage.insist(
            "limits", "open", NAMES[peer], "--from", "madrid", *CAP, *stage.governors(peer)
        )
    if ENDED == FRANKFURT:
        unposted = "select count(*) from tidewater_private.unposted"
        until("the opening balances", lambda: books.sql(unposted) == "0")


def check_file(file, affected):
    expect(not file["suspense"], f"P360: not every cent is explained: {file['suspense']}")
    expect(not file["in_doubt"], f"P361: nobody has pruned, yet {file['in_doubt'][:3]} is in doubt")
    entries = [it for lane in file["lanes"] for it in lane["entries"]]
    say("entries:", dict(Counter(it["kind"] for it in entries)), len(file["returned"]), "returned")
    need({"sent", "received"} <= {it["kind"] for it in entries}, "too little was in flight")
    ids = Counter(it["message"] for it in entries)
    expect(max(ids.values()) == 1, f"P360: an id has two entries: {ids.most_common(1)}")
    sent = {it.key: it for each in affected if each.source == ENDED for it in each.payments}
    for it in file["made"]:
        truth = sent.get(it["reference"])
        is_true = truth and (it["to"], it["amount"]) == (truth.payee, truth.cents)
        expect(is_true and it["to"] != NOBODY, f"P361: {it} was not made")


def paid_by(stage, it):
    """The payments that have reached the payee. A lane keeps their order, so they are a prefix."""
    ends = [MADRID if end == ENDED else end for end in (it.source, it.destination)]
    lost = it.opening[0] - stage.balance(ends[0], it.payer)
    gained = stage.balance(ends[1], it.payee) - it.opening[1]
    name = f"{it.lane} of {it.payer} lost {lost} and gained {gained}"
    expect(lost == gained, f"P360: {name}")
    paid, total = [], 0
    for each in (each for each in it.payments if each.payee != NOBODY):
        if total < gained:
            paid.append(each)
            total += each.amount
        else:
            expect(each.fact("outcome") != "delivered", f"P362: {name}, without {each}")
    expect(total == gained, f"P360: {name}, which no payments add up to")
    return paid


def check_lists(file, it, paid, older):
    """An application that trusts the file must neither repeat a payment nor leave one out."""
    made = {each["reference"] for each in file["made"] if each["from"] == it.payer}
    keys = [each.key for each in paid]
    expect(made == set(keys[len(keys) - len(made) :]), f"P361: `made` of {it.payer} has a gap")
    unlisted = set(keys) - made - older
    expect(not unlisted, f"P361: {unlisted} were paid after the copy, and are not under `made`")
    safe = {each["key"] for each in file["returned"] if not each["may_have_been_made"]}
    expect(not safe & set(keys), f"P361: {safe & set(keys)} were paid, and are called returned")


def move_to_madrid(stage, old):
    """Returns a customer with the same two accounts, and on a reference ledger the same key."""
    ends = [MADRID if end == ENDED else end for end in (old.source, old.destination)]
    kind = SetCustomer if ends[0] in stage.books else HttpCustomer
    it = kind(stage, ends[0], old.payer, ends[1], old.payee)
    if kind is HttpCustomer:
        it.account = replace(stage.net.account(old.source, int(old.payer)), ledger=ends[0])
    it.opening = [stage.balance(ends[0], it.payer), stage.balance(ends[1], it.payee)]
    it.prefix = f"{it.payer}-again"
    return it


def check():
    stage = Stage("reference,postgres,reference")
    stage.listen()
    stage.fill_lanes()
    stage.lie()
    stage.advance()
    affected = [it for it in stage.customers if ENDED in (it.source, it.destination)]
    copy, older = lose_ledger(stage, affected)
    file = write_file(stage, copy)
    check_answers(stage, affected)
    check_file(file, affected)
    open_madrid(stage, file)

    stage.customers = [it for it in stage.customers if it not in affected]
    for it in affected:
        paid = paid_by(stage, it)
        if it.source == ENDED:
            check_lists(file, it, paid, older)
        stage.customers.append(move_to_madrid(stage, it))
    old = "send", "transfer", "--from", "london/90", "--to", f"{NAME}/90", "--amount", 1
    expect(stage.net.run(*old, check=False).code, "P363: a send to the old name is taken")
    for it in stage.customers[-len(affected) :]:
        it.start()
    stage.advance()
    check_all(stage, "the succession")


main(check)
