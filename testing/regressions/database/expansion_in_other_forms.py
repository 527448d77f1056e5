# test: no_comment_cast_or_cursor_hides_a_call_that_sends_twice
#   bug: database-53
"""database-53: an expanded function that makes its own key must fail, and not send once for each column. `--control` writes `select * from`."""

from bank import *

with Bank() as net:
    london = net.db[0]
    call = lambda expanded: "* from bank.pay('rent')" if CONTROL else expanded
    sql(london.owner, f"""create schema bank;
        create type bank.sent as (id bigint, text text);
        create function bank.pay(memo text) returns bank.sent language sql
        as $$ select tidewater.pay(gen_random_uuid()::text, '0', 'frankfurt', '7', 'EUR', 1, memo), memo $$;
        create function bank.pay_rent() returns bank.sent language sql as $$ select {call("(bank.pay('rent')).*")} $$;
        create function bank.quoted() returns void language plpgsql
        as $$ begin perform 1 as "a--b", {call("(bank.pay('rent')).*")}; end $$""")
    count = lambda: one(london.owner, "select count(*) from tidewater.sends")
    twice = []
    for statements in [
        ["select " + call("(bank.pay('rent')).*")],
        ["select " + call("(\n  bank.pay('rent')  -- May\n).*")],
        ["select " + call("(bank.pay('rent') /* May */).*")],
        ["select " + call("(bank.pay('rent')::bank.sent).*")],
        ["select " + call("(case when true then bank.pay('rent') end).*")],
        ["select " + call("(bank.pay('rent')) /* May */ . /* June */ *")],
        ["select * from bank.pay_rent()"],
        ["do $$ declare s record; begin select " + call("(bank.pay('rent')::bank.sent).*") + " into s; end $$"],
        ["select bank.quoted()"],
        ["prepare p as select " + call("(bank.pay('rent')).*"), "execute p"],
        ["begin", "declare c cursor for select " + call("(bank.pay('rent')).*"), "fetch all from c", "commit"],
        ["select " + call("(bank.pay($é$rent -- May$é$)).*")],
    ]:
        before, error = count(), ""
        try:
            with psycopg.connect(london.owner, autocommit=True) as db:
                for it in statements:
                    db.execute(it)
        except psycopg.errors.CardinalityViolation:
            error = "refused"
        sends = count() - before
        print(f"{sends} sends {error}: {statements}")
        twice += [statements] * (sends > 1)
    verdict(not twice, f"{len(twice)} expanded calls each made two sends")
