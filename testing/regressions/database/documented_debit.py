# test: the_documented_debit_function_sends_no_asset_that_the_account_lacks
"""P106: with the function `debit` of postgres.md, an account of euros cannot pay dollars."""

import re
from pathlib import Path

import psycopg
from bank import Bank, need, sql, verdict

GUIDE = Path(__file__).resolve().parents[3] / "docs/building/postgres.md"
DEBIT = re.search(r"(?s)create function tidewater_private\.debit.*?\$\$;", GUIDE.read_text())[0]
BOOKS = """
create schema bank;
create table bank.accounts (iban text primary key, currency text, asset text, balance numeric);
insert into bank.accounts values ('DE1', 'EUR', 'EUR', 1000);
drop function tidewater_private.debit;"""


def pays(db, asset):
    try:
        sql(db.owner, "select tidewater.pay(%s, 'DE1', 'frankfurt', '7', %s, 100)", asset, asset)
    except psycopg.errors.CheckViolation as error:
        print(asset, error)
        return False
    return True


with Bank() as net:
    london = net.db[0]
    sql(london.owner, BOOKS + DEBIT)
    need(pays(london, "EUR"), "the account cannot pay euros")
    verdict(not pays(london, "USD"), "dollars were sent, and euros debited")
