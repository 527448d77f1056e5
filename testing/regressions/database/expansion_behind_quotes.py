# test: no_quotes_hide_a_call_that_sends_twice
#   bug: database-50
"""An expanded function that makes its own key must fail, and not send once for each column, whatever its statement's texts hold.

`--control` has the same statements without the characters that look like a comment or a quote.
"""

from bank import *

with Bank() as net:
    london = net.db[0]
    sql(london.owner, """create schema bank;
        create function bank.pay(memo text, out id bigint, out text text) language sql
        as $$ select tidewater.pay(gen_random_uuid()::text, '0', 'frankfurt', '7', 'EUR', 1, memo), memo $$""")
    count = lambda: one(london.owner, "select count(*) from tidewater.sends")
    dashes, quote = ("", "") if CONTROL else ("--", "'")
    twice = []
    for statement in [
        f"select (bank.pay('rent {dashes} May')).*",
        f"select (bank.pay($$rent {dashes} May$$)).*",
        f"select $$O{quote}Brien$$, (bank.pay($$O{quote}Brien$$)).*",
        f"select (bank.pay($$O{quote}Brien$$)).*, $$O{quote}Brien$$",
        f'select 1 as "a{dashes}b", (bank.pay(\'rent\')).*',
        f'select 1 as "payer{quote}s", (bank.pay(1::text)).*, 2 as "payee{quote}s"',
    ]:
        before = count()
        try:
            sql(london.owner, statement)
        except psycopg.errors.CardinalityViolation:
            pass
        sends = count() - before
        print(f"{sends} sends: {statement}")
        twice += [statement] * (sends > 1)
    verdict(not twice, f"{len(twice)} expanded calls each made two sends")
