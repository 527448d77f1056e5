# test: books_that_store_steps_as_integers_take_payments_after_a_restore
#   bug: ufix-5
"""An owner's books store each effect's step as `integer`, and the database is restored.

The control stores it as `bigint`.
"""

from common import CONTROL, Bank, Server, ended, need, pay, sql, status, verdict

BOOKS = f"""
create table ledger_private.lines (step {"bigint" if CONTROL else "integer"}, amount numeric);
create or replace function tidewater_private.apply(effects tidewater_private.effect[])
returns table (index integer, reason text) language plpgsql as $$ begin
    insert into ledger_private.lines select step, amount from unnest(effects);
end $$"""

with Bank() as net:
    london, frankfurt = net.db
    sql(london.owner, BOOKS)
    pay(frankfurt, "old", "london")
    need(ended(frankfurt) and status(frankfurt, "old") == "delivered", "the first payment")
    backup = Server(net, "backup", london.port)
    backup.copy_of(london.root)
    pay(london, "lost", "frankfurt")
    need(ended(london), "the lost payment")

    net.run("nodes", "stop", "database/0")
    backup.start()
    net.await_loss()
    net.replay(london)
    pay(frankfurt, "new", "london")
    need(ended(frankfurt), "the payment did not end")
    outcome = status(frankfurt, "new")
    is_posted = len(sql(london.owner, "table ledger_private.lines")) == 2
    verdict(outcome == "delivered" and is_posted, f"after the restore a good payment is {outcome}")
