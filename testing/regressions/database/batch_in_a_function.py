# test: a_batch_in_a_function_may_have_a_literal_beside_an_expansion
#   bug: database-55
"""database-55: a correct batch in a PL/pgSQL function fails if its statement has an unrelated `)).*` and any literal. `--control` has no literal."""

from bank import *

with Bank() as net:
    london = net.db[0]
    sql(london.owner, f"""create schema bank;
        create function bank.request(key text, memo text) returns tidewater.request language sql
        as $$ select tidewater.request(key, '0', 'frankfurt', '7', 'EUR', 1, memo) $$;
        create function bank.batch(orders jsonb, out sent bigint) language plpgsql as $$ begin
            select count(p.id) into sent from tidewater.pay_many(array(
                select bank.request(o.key, {"" if CONTROL else "'invoice ' || "}o.value) from (select (jsonb_each_text(orders)).*) o)) p;
        end $$""")
    try:
        sent = one(london.owner, """select bank.batch('{"a": "1", "b": "2"}')""")
    except psycopg.errors.CardinalityViolation as error:
        sent = print(str(error).splitlines()[0])
    verdict(sent == 2, "a correct batch fails for a literal in its statement")
