# test: the_example_ledger_replaces_no_owners_books
#   bug: sql-8
"""Q106, Q97: `install --example-ledger` silently replaces the `apply` and `debit` of an owner with
its own books.

Its help says "Also create the example double-entry ledger, in the schema `ledger`". The owner's
ledger is set up as the guide says, and has a waiting send that will be returned.

The control repeats `install` without that option.
"""

from common import CONTROL, Bank, ended, need, one, pay, sql, status, verdict

BOOKS = """
drop schema ledger, ledger_private cascade;
create schema bank;
create table bank.accounts (iban text primary key, currency text, balance numeric);
insert into bank.accounts values ('alice', 'EUR', 30000000000);
create or replace function tidewater_private.debit(payments tidewater_private.payment[])
returns table (index integer, account text, refusal text) language sql as $$
    update bank.accounts a set balance = a.balance - p.amount from unnest(payments) p
    where (a.iban, a.currency) = (p.sender, p.asset) and a.balance >= p.amount returning
        p.index, a.iban, null::text $$;
create or replace function tidewater_private.apply(effects tidewater_private.effect[])
returns table (index integer, reason text) language sql as $$
    update bank.accounts a set balance = a.balance + due.total
    from (select recipient, asset, sum(amount) as total from unnest(effects) group by 1, 2) due
    where (a.iban, a.currency) = (due.recipient, due.asset);
    select e.index, 'unknown_recipient' from unnest(effects) e
    where not exists (select from bank.accounts where (iban, currency) = (e.recipient, e.asset)) $$;
"""

with Bank() as net:
    london, frankfurt = net.db
    sql(
        london.owner,
        """create or replace view tidewater_private.assignments as
                         select null::text collate "C" as address, null::text collate "C" as
                             login where false""",
    )
    sql(london.owner, BOOKS)
    pay(frankfurt, "before", "london", "alice")
    need(
        ended(frankfurt) and status(frankfurt, "before") == "delivered",
        "the owner's books do not work",
    )

    def alice():
        return one(london.owner, "select balance from bank.accounts")

    opening = alice()

    net.run("nodes", "stop", "ledger/0/0")
    sql(
        london.owner,
        "select tidewater.pay('over the cap', 'alice', 'frankfurt', '7', 'EUR', 20000000000)",
    )
    done = net.run(
        "postgres",
        "install",
        "--database",
        london.owner,
        *["--example-ledger"] * (not CONTROL),
        check=False,
    )
    net.run("nodes", "start", "ledger/0/0")
    pay(frankfurt, "after", "london", "alice")
    need(ended(frankfurt) and ended(london), "the sends did not end")
    print(
        f"install exits with {done.returncode}: {(done.stdout + done.stderr)[:23]}; a payment to "
        f"alice is {status(frankfurt, 'after')};",
        f"her own is {status(london, 'over the cap')}; her balance has changed by "
        f"{alice() - opening}",
    )
    verdict(
        alice() - opening == 10,
        "install replaced the owner's functions, so a good payment was refused and a return was "
        "not credited",
    )
