# test: a_day_is_settled_once_and_a_payment_is_returned_once_and_a_typed_reference_does_neither
"""A reference ledger and a database each settle and return, beside transfers that claim to."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from days import Banks, pass_a_cut_off
from fixture import expect, main, until
from tidewater import Order, Transfer
from tidewater.transaction import Send


def sql_pay(net, key, payer, payee, amount):
    call = f"select ledger.pay('{key}', '{payer}', 'london', '{payee}', 'EUR', {amount})"
    until("the database to take a send", lambda: net.database(1).psql(call, "ledger_app").code == 0)
    ended = f"select sequence from tidewater.sends where key = '{key}' and status = 'delivered'"
    return "frankfurt/london/" + until("its delivery", lambda: net.database(1).sql(ended))


def answer(net, *command):
    """The first answer that has a state. Until the archives have caught up there is none."""
    return until("an answer", lambda: (it := net.json(*command, check=False)).get("state") and it)


def await_delivered(net, *command):
    until("its delivery", lambda: answer(net, *command, "--check")["state"] == "delivered")
    again = answer(net, *command, *(["--check"] if "--as-payer" in command else []))
    expect(again["state"] == "delivered" and not again["message"], f"a repeat gives {again}")
    return [it["counts"] for it in again["found"]]


def send_from_london(net, *command):
    """Three clerks give the command at once."""
    expect(answer(net, *command, "--check")["state"] == "due", f"{command} is not due")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda _: answer(net, *command), range(3)))
    return await_delivered(net, *command)


def send_from_frankfurt(net, *command):
    """Two clerks get the call before either runs it."""
    for call in [answer(net, *command)["sql"] for _ in range(2)]:
        net.database(1).sql(call)
    return await_delivered(net, *command)


def check_the_key_after_a_peers_refused_transfer(net, command, day):
    """The debtor sends an expired transfer between the declared accounts, with the reference."""
    before, balance = answer(net, *command)["sql"], net.balance("london/5")
    order = Order(1, b"5", 1, Transfer(0, 100, f"tw:settles={day}".encode()))
    with net.client(patience_s=120) as client:
        client.receipt(client.sign(net.account(0, 5), Send((order,))))
    after = until("its row", lambda: (it := answer(net, *command))["found"] and it)
    expect(after["sql"] == before, f"two clerks get two keys: {before} and {after}")
    until("its refund", lambda: net.balance("london/5") == balance)


def check_settlements(banks):
    net, (first, second) = banks.net, banks.days
    sql_pay(net, "debt", "1", "7", 30)
    net.pay("london/1", "frankfurt/7", 10, "--wait")
    cut_off = pass_a_cut_off()
    settle = "settle", "london", "--with", "frankfurt", "--asset", "EUR", "--day", first
    banks.agree(cut_off)
    expect("settlement accounts" in net.run(*settle, check=False).text, "no account is declared")
    accounts = "london/5", "frankfurt/5"
    banks.agree(cut_off, accounts=accounts)
    typed = "--reference", f"tw:settles={first}", "--wait"
    net.pay("london/1", "frankfurt/5", 20, *typed)
    net.pay("london/5", "frankfurt/7", 20, *typed)
    before = net.balance("london/5")
    counts = send_from_london(net, *settle)
    expect(counts == [False, False, True], f"these count as settlements: {counts}")
    expect(before - net.balance("london/5") == 20, "london has not sent the net back once")

    banks.agree(cut_off, pass_a_cut_off(), accounts=accounts)
    [figure] = banks.closed(1)["positions"]
    shown = figure["debtor"], figure["owed"], figure["settlements"]
    expect(shown == ("london", "40.00", "20.00"), f"the next day has {figure}")
    next_day = "settle", "frankfurt", "--with", "london", "--asset", "EUR", "--day", second
    as_debtor = answer(net, *settle[:-1], second)
    expect(as_debtor["state"] == "due" and not as_debtor["message"], f"the debtor: {as_debtor}")
    check_the_key_after_a_peers_refused_transfer(net, next_day, second)
    expect(send_from_frankfurt(net, *next_day) == [False, True], "frankfurt has not settled once")
    owed = {Decimal(it["owed"]) for it in net.json("positions")["positions"]}
    expect(owed == {0}, f"after both settlements {owed} is owed")

    twice = net.pay("london/5", "frankfurt/5", 20, *typed)
    found = answer(net, "settle", "frankfurt", "--with", "london", *settle[4:])
    expect(found["state"] == "wrong", f"a second settlement is not shown: {found}")
    expect("is a settlement" in net.run("return", twice, check=False).text, "it is returned")


def check_an_overtaken_return(net):
    """An earlier run's transaction has nonce 0 and waits, while another program uses nonce 1."""
    original = sql_pay(net, "overtaken", "1", "9", 4)
    net.pay("london/9", "frankfurt/7", 1, "--nonce", 1, "--wait")
    before = net.balance("london/9")
    send_from_london(net, "return", original)
    reference = "tw:returns=1/0/" + original.rpartition("/")[2]
    waiting = "--from", "london/9", "--to", "frankfurt/1", "--amount", 4, "--reference", reference
    net.run("send", "transfer", *waiting, "--nonce", 0, check=False)
    expect(before - net.balance("london/9") == 4, "the waiting transaction has returned it again")
    later = "return", original, "--nonce", 7
    until("a later nonce's refusal", lambda: "a second return" in net.run(*later, check=False).text)


def check_returns(net):
    original = sql_pay(net, "mistake", "1", "7", 12.5)
    typed = "--reference", "tw:returns=1/0/" + original.rpartition("/")[2], "--wait"
    net.pay("london/7", "frankfurt/1", 0.01, *typed)
    net.pay("london/8", "frankfurt/1", 12.5, *typed)
    net.pay("london/7", "frankfurt/2", 12.5, *typed)
    before = net.balance("london/7")
    counts = send_from_london(net, "return", original)
    expect(counts == [False, False, False, True], f"these count as returns: {counts}")
    expect(before - net.balance("london/7") == Decimal("12.5"), "it has not gone back once")
    expect(await_delivered(net, "return", original, "--as-payer") == counts, "the payer differs")
    net.pay("london/7", "frankfurt/1", 12.5, *typed)
    expect(answer(net, "return", original)["state"] == "wrong", "a second return is not shown")

    before = net.balance("london/2")
    original = net.pay("london/2", "frankfurt/1", 3, "--wait")
    expect(send_from_frankfurt(net, "return", original) == [True], "it has not come back once")
    expect(net.balance("london/2") == before, "the payer has not got it back")
    refused = net.pay("london/2", "frankfurt/nobody", 3, "--wait")
    expect("only a delivered" in net.run("return", refused, check=False).text, "a refund too")

    unreturned = sql_pay(net, "another", "1", "7", 1)
    before = net.balance("london/7")
    net.stop("archive/0")
    expect(net.run("return", unreturned, check=False).code != 0, "it is sent unchecked")
    expect(net.balance("london/7") == before, "something was sent without the archive")


def check():
    banks = Banks()
    check_settlements(banks)
    check_an_overtaken_return(banks.net)
    check_returns(banks.net)


main(check)
