# test: both_banks_close_a_day_with_the_clients_own_sum_despite_a_crash_and_refunds_in_flight
"""Both ledgers pay throughout two days, and every third payment is refused. At the second
cut-off the database, its agent and both archives are down."""

import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from itertools import count
from threading import Event
from typing import NamedTuple

from days import Banks, pass_a_cut_off
from fixture import expect, folder, main, until
from statements import caller
from tidewater import Order, Transfer
from tidewater.transaction import Send

STATUS = "select status from tidewater.sends where key = '{}'"


class Paid(NamedTuple):
    """A client's record of a payment, whose block's time is between two Unix times."""

    cents: int
    is_good: bool
    earliest: float
    latest: float


def pay_from_london(net, record, stop):
    with net.client(patience_s=120) as client:
        for number in count(1):
            is_good = number % 3 > 0
            order = Order(1, b"7" if is_good else b"nobody", None, Transfer(0, 1000 + number, b""))
            receipt = client.receipt(client.sign(net.account(0, 1), Send((order,))))
            at = receipt.signed_header.header.time_ms / 1000
            record.append(Paid(1000 + number, is_good, at, at))
            if stop.wait(0.02):
                return


def pay_from_frankfurt(net, key, cents, is_good):
    database, began = net.database(1), time.time()
    payee = "7" if is_good else "nobody"
    call = f"select ledger.pay('{key}', '1', 'london', '{payee}', 'EUR', {cents / 100})"
    until("the database to take a send", lambda: database.psql(call, "ledger_app").code == 0, 300)

    def has_left():
        done = database.psql(STATUS.format(key), "ledger_app")
        return done.code == 0 and done.stdout.strip() != "waiting"

    until("the send to leave", has_left, 300)
    # The agent only estimates its database's clock.
    return Paid(cents, is_good, began - 0.5, time.time() + 0.5)


def keep_paying_from_frankfurt(net, record, stop):
    for number in count(1):
        record.append(pay_from_frankfurt(net, number, number, number % 3 > 0))
        if stop.is_set():
            return


def run_two_days(banks):
    net, records, stop = banks.net, ([], []), Event()

    def await_payments(*ledgers):
        wanted = {it: len(records[it]) + 6 for it in ledgers}
        until("payments", lambda: all(len(records[it]) >= wanted[it] for it in ledgers))

    with ThreadPoolExecutor() as pool:
        payers = zip((pay_from_london, keep_paying_from_frankfurt), records, strict=True)
        running = [pool.submit(pay, net, record, stop) for pay, record in payers]
        try:
            await_payments(0, 1)
            first = pass_a_cut_off()
            await_payments(0, 1)
            net.stop("ledger/1/0", "database/1", "archive/0..1")
            await_payments(0)
            second = pass_a_cut_off()
            await_payments(0)
            banks.agree(first, second)
            net.start("archive/0..1")
            early = banks.ask(1, *banks.london)
            states = [it["state"] for it in early["unclosed"]]
            expect(states == ["not yet"] and not early["positions"], f"it closed early: {early}")
            net.start("database/1", "ledger/1/0")
            await_payments(0, 1)
        finally:
            stop.set()
            [it.result() for it in running]
    return records, (first, second)


def possible_totals(record, cut_off):
    """The delivered cents and payments before `cut_off`, for each place that it may have."""
    least = sum(it.latest < cut_off for it in record)
    most = sum(it.earliest < cut_off for it in record)
    prefixes = [[it.cents for it in record[:end] if it.is_good] for end in range(least, most + 1)]
    return [(sum(it), len(it)) for it in prefixes]


def check_figures(banks, records, cut_offs):
    totals, payments = {"london": 0, "frankfurt": 0}, 0
    for day, cut_off in enumerate(cut_offs):
        found = banks.closed(day, *banks.london)
        expect(len(found["positions"]) == 1, f"day {day} has no figure: {found}")
        expect(banks.closed(day, *banks.frankfurt) == found, "the two banks differ")
        [figure] = found["positions"]
        out, back = (Decimal(figure[f"paid_by_{it}"]) for it in ("debtor", "creditor"))
        expect(Decimal(figure["owed"]) == out - back > 0, f"the net is wrong: {figure}")
        totals[figure["debtor"]] += out * 100
        totals[figure["creditor"]] += back * 100
        payments += figure["payments"]
        [london], frankfurt = (possible_totals(it, cut_off) for it in records)
        possible = [(london[0], cents, london[1] + number) for cents, number in frankfurt]
        shown = (*totals.values(), payments)
        expect(shown in possible, f"by day {day} it counts {shown}, and the clients {possible}")
    return found


def check_an_idle_database(banks):
    """Nobody sees the heartbeats before a send, and a restart clears the agent's memory of them."""
    net = banks.net
    unended = "select count(*) from tidewater.sends where status in ('waiting', 'sent')"
    until("each outcome", lambda: net.database(1).sql(unended, "ledger_app") == "0")
    net.stop("archive/1")
    pass_a_cut_off()
    before = pass_a_cut_off()
    pass_a_cut_off()
    pay_from_frankfurt(net, "alone", 123, True)
    until("each outcome", lambda: net.database(1).sql(unended, "ledger_app") == "0")
    net.stop("ledger/1/0")
    net.start("ledger/1/0", "archive/1")
    banks.agree(before, pass_a_cut_off())
    expect_figure(banks, "frankfurt", "1.23", 1)


def expect_figure(banks, *figure):
    for bank in banks.london, banks.frankfurt:
        found = banks.closed(1, *bank)
        shown = [(it["debtor"], it["owed"], it["payments"]) for it in found["positions"]]
        expect(shown == [figure], f"the day has {found}, and not {figure}")


def check_a_paused_lane(banks):
    """A refund that cannot arrive holds no figure up, and a payment that cannot does."""
    net, start = banks.net, pass_a_cut_off()
    governors = "--key", net.key(0, 0), "--key", net.key(0, 1)
    net.run("limits", "pause", "frankfurt/london", *governors)
    net.pay("london/2", "frankfurt/7", 5, "--wait")
    refused = net.pay("london/2", "frankfurt/nobody", 7, "--wait")
    banks.agree(start, pass_a_cut_off())
    expect_figure(banks, "london", "5.00", 1)
    expect(net.json("status", refused, check=False)["stage"] == "refused", "it has been refunded")

    pay_from_frankfurt(net, "held up", 800, True)
    banks.agree(start, pass_a_cut_off())
    until("the lack of an outcome", lambda: "no outcome" in str(banks.ask(1, *banks.london)))
    net.run("limits", "resume", "frankfurt/london", *governors)
    expect_figure(banks, "frankfurt", "3.00", 2)


def check():
    banks = Banks()
    net, file = banks.net, folder() / "day"
    records, cut_offs = run_two_days(banks)
    found = check_figures(banks, records, cut_offs)
    banks.closed(1, "frankfurt", "--with", "london", "--out", file, *banks.frankfurt)
    check_an_idle_database(banks)
    check_a_paused_lane(banks)
    net.stop("ledger/1/0")
    expect(not banks.ask(1)["positions"], "a silent ledger's lane is taken for unfrozen")

    net.down()
    stranger = caller(net)
    shown = net.json("verify", file, "--day", *stranger)
    expect(shown["positions"] == found["positions"], f"a third party finds {shown}")
    expect(net.run("verify", file, *stranger, check=False).code == 1, "it passes for a payment")
    file.write_bytes(file.read_bytes()[:-1])
    expect(net.run("verify", file, "--day", check=False).code == 1, "a cut file passes")


main(check)
