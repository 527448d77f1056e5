"""A batch with a key of its own in each row must not fail for an expansion that has nothing to do with `send`.

Each batch below calls once for each row, with distinct keys. `--control` leaves out the text `)).*`.
"""

from bank import *

with Bank() as net:
    london = net.db[0]
    sql(london.owner, """create schema bank;
        create function bank.request(key text, memo text) returns tidewater.request language sql
        as $$ select tidewater.request(key, '0', 'frankfurt', '7', 'EUR', 1, memo) $$""")
    rows = lambda json: f"(select * from jsonb_each_text('{json}')) o" if CONTROL else f"(select (jsonb_each_text('{json}')).*) o"
    failed = []

    def batch(name, url, query, schema="tidewater"):
        try:
            need(len(set(sql(url, f"select id from {schema}.pay_many(array({query})) where id is not null"))) == 2, name)
        except psycopg.errors.CardinalityViolation as error:
            print(f"{name}: {str(error).splitlines()[0]}")
            failed.append(name)

    batch("rows from JSON", london.owner, "select bank.request(o.key, o.value) from " + rows('{"a": "x", "b": "y"}'))
    memo = "thanks" if CONTROL else "thanks :)).*"
    batch("a payer's memo", london.owner, f"select bank.request(o.key, o.memo) from (values ('c', 'rent'), ('d', '{memo}')) o(key, memo)")
    sql(london.owner, "create function bank.statement(account text) returns table (amount numeric) language sql as 'select 1.0'")
    batch("ledger.pay_many beside a function named statement", london.app,
          "select tidewater.request(key, '0', 'frankfurt', '7', 'EUR', 1) from " + rows('{"e": "x", "f": "y"}'), "ledger")
    verdict(not failed, f"correct batches fail: {failed}")
