# test: a_function_that_is_not_running_fails_no_batch
#   bug: database-60
"""database-60: a correct batch fails for a `.*` in an SQL function that is not running. `--control` writes `select * from` there."""

from bank import *

with Bank() as net:
    london = net.db[0]
    body = "* from bank.row_of(i)" if CONTROL else "(bank.row_of(i)).*"
    sql(london.owner, f"""create schema bank;
        create table bank.orders as select generate_series(1, 3) as id, '7' as payee;
        create function bank.row_of(i int) returns bank.orders language sql stable as $$ select * from bank.orders where id = i $$;
        create function bank.find(i int) returns bank.orders language sql stable as $$ select {body} $$;
        create function bank.pay() returns setof tidewater.result language plpgsql as $$ begin
            return query select * from tidewater.pay_many(array(
                select tidewater.request(i.id::text, '0', 'frankfurt', o.payee, null, null) from bank.orders i, bank.find(i.id) o));
        end $$""")
    try:
        sent = sql(london.owner, "select id from bank.pay() where id is not null")
    except psycopg.errors.CardinalityViolation as error:
        sent = print(str(error).splitlines()[0]) or []
    verdict(len(sent) == 3, "a correct batch fails for the body of a function that is not running")
