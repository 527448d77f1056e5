"""A batch with a key of its own in each row must not fail for an expansion that has nothing to do with `send`.

Each batch below calls once for each row, with distinct keys. `--control` leaves out the text `)).*`.
"""

from bank import *

with Bank() as net:
    london = net.db[0]
    sql(london.owner, """create schema bank;
        create function bank.pay(key text, memo text, out id bigint, out text text) language sql
        as $$ select tidewater.pay(key, '0', 'frankfurt', '7', 'EUR', 1, memo, batch => true), memo $$""")
    rows = lambda json: f"(select * from jsonb_each_text('{json}')) o" if CONTROL else f"(select (jsonb_each_text('{json}')).*) o"
    failed = []

    def batch(name, url, query):
        try:
            need(len(set(sql(url, query))) == 2, name)
        except psycopg.errors.CardinalityViolation as error:
            print(f"{name}: {str(error).splitlines()[0]}")
            failed.append(name)

    batch("rows from JSON", london.owner, "select p.* from " + rows('{"a": "x", "b": "y"}') + ", bank.pay(o.key, o.value) p")
    memo = "thanks" if CONTROL else "thanks :)).*"
    batch("a payer's memo", london.owner, f"select p.* from (values ('c', 'rent'), ('d', '{memo}')) o(key, memo), bank.pay(o.key, o.memo) p")
    sql(london.owner, "create function bank.statement(account text) returns table (amount numeric) language sql as 'select 1.0'")
    batch("ledger.pay beside a function named statement", london.app,
          "select ledger.pay(key, '0', 'frankfurt', '7', 'EUR', 1) from " + rows('{"e": "x", "f": "y"}'))
    verdict(not failed, f"correct batches fail: {failed}")
