# test: a_table_that_is_swapped_refuses_no_payment
#   bug: database-29
"""database-29: replacing the owner's accounts by a prepared table, in one transaction, refuses no payment.

The owner's function looks each recipient up through a STABLE helper. --control declares that helper VOLATILE.
"""

import threading

from bank import *

OWNER = f"""
create function ledger_private.is_open(account text) returns boolean language sql {"volatile" if CONTROL else "stable"} as $$
    select exists (select from ledger_private.accounts where address = account and not closed) $$;
create or replace function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
language plpgsql as $$
begin
    return query
    with checked as (select e.*, ledger_private.is_open(e.recipient) from unnest(effects) e), credited as (
        insert into ledger_private.entries (send, debit, credit, asset, amount)
        select c.send, 'clearing:' || c.source, c.recipient, c.asset, c.amount from checked c where is_open and c.amount > 0)
    select c.index, 'unknown_recipient' from checked c where not is_open;
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(frankfurt.owner, OWNER)
    stopping = threading.Event()

    def load():
        with psycopg.connect(london.app, autocommit=True) as link:
            while not stopping.wait(0.02):
                link.execute("select ledger.pay(gen_random_uuid()::text, '0', 'frankfurt', '7', 'EUR', 1)")

    thread = threading.Thread(target=load, daemon=True)
    thread.start()
    for n in range(20):  # The sleep stands for the time that a larger table takes.
        sql(frankfurt.owner, "create table ledger_private.next (like ledger_private.accounts including all)")
        sql(frankfurt.owner, f"""
            lock table ledger_private.accounts;
            insert into ledger_private.next select * from ledger_private.accounts;
            select pg_sleep(0.3);
            alter table ledger_private.accounts rename to old_{n};
            alter table ledger_private.next rename to accounts""")
        time.sleep(0.2)
    stopping.set(), thread.join(), need(ended(london), "the sends did not end")
    rows = sql(london.app, "select status, reason, count(*) from tidewater.sends group by 1, 2 order by 1")
    print(rows)
    verdict(len(rows) == 1, "payments to an open account were finally refused while its table was replaced by a full copy")
