# test: a_function_that_gives_the_example_ledger_a_random_key_pays_once_under_a_star
#   bug: clients-41
"""P107: `select (f()).*` pays at most once, also if `f` calls `ledger.pay` with a key of its own.

--control writes `select * from f()`.
"""

import psycopg
from bank import CONTROL, Bank, balance, sql, verdict

TRANSFER = """
create function ledger.transfer(out id bigint, out key text) language plpgsql as $$
begin
    key := gen_random_uuid();
    id := ledger.pay(key, '0', 'frankfurt', '7', 'EUR', 100);
end $$"""
CALL = "select * from ledger.transfer()" if CONTROL else "select (ledger.transfer()).*"

with Bank() as net:
    london = net.db[0]
    sql(london.owner, TRANSFER)
    before, answers = balance(london, "0"), []
    try:
        answers = sql(london.app, CALL)
    except psycopg.errors.CardinalityViolation as error:
        print("the call failed, which is safe:", error)
    verdict(before - balance(london, "0") == 100 * len(answers), "one call paid twice")
