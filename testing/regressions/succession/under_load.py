# test: heavy::a_reference_ledger_is_succeeded_with_payments_in_flight_both_ways
#   arguments: reference
# test: heavy::a_database_is_succeeded_with_payments_in_flight_both_ways
#   arguments: postgres
# soak: a_database_is_succeeded_whose_euros_have_no_home
#   arguments: postgres --no-home
"""Frankfurt loses everything but a backup that was taken under load, and is succeeded by madrid,
with the commands that `ledger succeed` prints.

London goes on applying frankfurt's lane after the backup. New-york has paused its own, so
transfers and refunds wait there both ways. Afterwards each stream's two accounts hold as much as
they opened with.
"""

import json
import shutil
import sys
from decimal import Decimal

from fixture import Network, Server, expect, main, need, until, within
from steps import account_key, admit, governors, insist, write_file
from streams import NAMES, Stream, advance

KIND = sys.argv[1]
IS_DATABASE = KIND == "postgres"
LONDON, FRANKFURT, NEW_YORK, MADRID = range(4)
PEERS = {"london": LONDON, "new-york": NEW_YORK}


def start_streams(net):
    database = net.database(FRANKFURT) if IS_DATABASE else None
    if database:
        database.sql("update ledger_private.accounts set login = 'ledger_owner'")
    streams = []
    for peer in LONDON, NEW_YORK:
        for is_refused in False, True:
            number = len(streams) + 1
            streams.append(Stream(net, number, peer, FRANKFURT, is_refused=is_refused))
            options = {"is_refused": is_refused, "database": database}
            streams.append(Stream(net, number + 1, FRANKFURT, peer, **options))
    for it in streams:
        it.start()
    return streams


def back_up(net, streams):
    """Returns the place of a copy. A database's has sends without a number."""
    if not IS_DATABASE:
        net.run("backup", "backup", "--ledger", "frankfurt")
        return "backup"
    net.stop("ledger/1/0")
    advance([it for it in streams if it.source == FRANKFURT])
    copy = Server(copy_of=net.database(FRANKFURT))
    net.start("ledger/1/0")
    net.await_ready("ledger/1/0")
    leave_traces_of_a_restore(copy)
    leave_entries_outside_the_books(copy)
    return copy.url()


def leave_traces_of_a_restore(copy):
    """After an earlier release's restore, the views' steps are ahead of the agent's, and the newest
    may be hidden."""
    copy.sql("update ledger_private.credits set step = step + 1000000 where step is not null")


def leave_entries_outside_the_books(copy):
    """A return that the books refused, whose value the owner has long since assigned, and a credit
    to an account that the copy lacks, for which the guide's function `account` gives null."""
    copy.sql(
        "create or replace function tidewater_private.account(address text) returns text "
        "language sql stable as 'select address from ledger_private.accounts where address = $1'"
    )
    columns = "step, index, kind, recipient, asset, amount, send"
    refused = "-1, 0, 'return', '1', 'EUR', 100, 1, 'declined'"
    copy.sql(f"insert into tidewater_private.received ({columns}, refusal) values ({refused})")
    credit = "-1, 0, 'transfer', 'opened-later', 'EUR', 5, null, 'london'"
    copy.sql(f"insert into tidewater_private.unposted ({columns}, ledger) values ({credit})")


def lose_frankfurt(net, streams):
    """Returns the place of its copy, and what each stream's payee is known to have got."""
    advance(streams)
    for peer in LONDON, NEW_YORK:
        net.run("limits", "pause", f"frankfurt/{NAMES[peer]}", *governors(net, peer))
    advance(streams)
    copy = back_up(net, streams)
    net.run("limits", "resume", "frankfurt/london", *governors(net, LONDON))
    advance(streams)
    seen = {it: balance(net, it.destination, it.number) for it in streams}
    net.stop("ledger/1/0", *(["database/1"] if IS_DATABASE else []))
    shutil.rmtree(net.data("database/1" if IS_DATABASE else "ledger/1/0"))
    advance([it for it in streams if it.source != FRANKFURT])
    for it in streams:
        it.is_stopped.set()
    return copy, seen


def balance(net, ledger, account):
    if IS_DATABASE and ledger in (FRANKFURT, MADRID):
        rows = f"account = '{account}' and asset = 'EUR'"
        query = f"select sum(balance) from ledger.balances where {rows}"
        return Decimal(net.database(ledger).sql(query) or 0)
    return net.balance(f"{ledger}/{account}")


def open_madrid(net, copy):
    net.run("ledger", "candidate", "madrid", "--kind", KIND, "--succeeds", "madrid.succession")
    if IS_DATABASE:
        post = "ledger", "post", "madrid.succession", "--database", net.database(MADRID).url()
        insist(net, *post)
        expect(net.run(*post[:-1], copy, check=False).code, "the old books got the balances too")
        expect(not net.json(*post)["is_new"], "the opening balances were given twice")
    admit(net, "frankfurt", "madrid", PEERS | {"madrid": MADRID})
    if IS_DATABASE:
        unposted = "select count(*) from tidewater_private.unposted"
        unposted += " where recipient <> 'opened-later'"
        until("the posting", lambda: net.database(MADRID).sql(unposted) == "0")


def check_file(net, file):
    kinds = {entry["kind"] for lane in file["lanes"] for entry in lane["entries"]}
    need(kinds == {"sent", "received", "refunded", "undelivered"}, f"only {kinds} were in flight")
    expect(not file["suspense"], f"not every cent is explained: {file['suspense']}")
    if IS_DATABASE:
        # London has credited some of the sends that waited in the copy, and new-york none.
        repeats = {it["destination"] for it in file["returned"] if it["may_have_been_made"]}
        expect(repeats == {"london"}, f"returned sends that may have been made: {repeats}")
        refused = [it["amount"] for it in file["refused_returns"]]
        expect(refused == [10000], f"the refused returns are {refused}")
        later = [it["balances"] for it in file["accounts"] if it["address"] == "opened-later"]
        expect(later == [{"EUR": 500}], f"an unposted credit became {later}")
    for path in net.root / "madrid.succession", *net.root.glob("madrid.succession/*"):
        expect(path.stat().st_mode & 0o077 == 0, f"other users can read {path}")

    extract = json.loads((net.root / "madrid.succession/for-london.json").read_text())
    expect(extract["accounts"] is None and len(extract["lanes"]) == 1, "london sees others' data")
    position = extract["lanes"][0]["positions"]["EUR"]
    position.update(at_end=position["at_end"] + 1, unexplained=1)
    (net.root / "false.json").write_text(json.dumps(extract))
    done = net.run("ledger", "check", "false.json", check=False)
    expect("by its own position" in done.stderr, f"a false position passed: {done.text}")
    done = net.run("ledger", "candidate", "paris", "--succeeds", "madrid.succession", check=False)
    expect("named madrid" in done.stderr, f"a second successor was made: {done.text}")


def pay_from_madrid(net, destination):
    """Whether madrid has taken a payment of 3 EUR from its account 20."""
    if IS_DATABASE:
        database = net.database(MADRID)
        database.sql("update ledger_private.accounts set login = 'ledger_owner'")
        payment = f"gen_random_uuid()::text, '20', '{destination}', '20', 'EUR', 3"
        send = database.psql(f"select ledger.pay({payment})").stdout.strip()
        status = f"select status from tidewater.sends where id = {send} and status <> 'waiting'"
        return send and until("the send", lambda: database.sql(status)) != "returned"
    words = "--from", "madrid/20", "--to", f"{destination}/20", "--amount", 3
    key = account_key(net, FRANKFURT, 20)
    return net.run("send", "transfer", *words, "--key", key, check=False).code == 0


def start():
    if "--no-home" not in sys.argv:
        return Network.local(f"reference,{KIND},reference", replicas=1)
    tables = "[ledger.1]\nkind = 'postgres'\n[[assets]]\nname = 'EUR'\ndecimals = 2"
    net = Network.init((1, 1, 1), top="open = true", tables=tables, nodes=["database/1"])
    net.up()
    net.await_ready()
    return net


def check():
    net = start()
    opening = net.balance("london/0")
    streams = start_streams(net)
    copy, seen = lose_frankfurt(net, streams)
    file = write_file(net, "frankfurt", "madrid", PEERS, "--copy", copy)
    check_file(net, file)
    open_madrid(net, copy)

    for it in streams:
        payer, payee = (
            balance(net, MADRID if end == FRANKFURT else end, it.number)
            for end in (it.source, it.destination)
        )
        what = f"stream {it.number} tried {it.tried}, and has {payer} and {payee}"
        expect(payer + payee == 2 * opening, f"value was lost or made: {what}")
        expect(seen[it] <= payee <= opening + it.tried * (not it.is_refused), what)
    for asset, total in file["totals"].items():
        expect(total["balances"] == total["issued"] + total["gained"], f"{asset} does not add up")

    expect(within(120, lambda: pay_from_madrid(net, "london")), "madrid cannot pay")
    expect(within(120, lambda: net.balance("london/20") == opening + 3), "london got nothing")
    expect(not pay_from_madrid(net, "frankfurt"), "madrid sent to the old name")
    words = "send", "transfer", "--from", "london/21", "--amount", 2, "--to"
    expect(net.run(*words, "frankfurt/21", check=False).code, "london sent to the old name")
    insist(net, *words, "madrid/21")
    expect(within(120, lambda: balance(net, MADRID, 21) == opening + 2), "madrid got nothing")
    expect(within(120, lambda: net.run("health", check=False).code == 0), "`health` fails")


main(check)
