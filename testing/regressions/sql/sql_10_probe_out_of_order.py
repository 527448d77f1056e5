# test: a_strangers_bad_payment_gets_no_good_one_refused
#   bug: sql-10
"""Q82, Q99: a good payment is refused, because the owner's function is given it without the
message before it.

The owner credits a payment only if a notice has announced it, and otherwise rejects it with
RAISE. Alice sends her notice and then her payment. A stranger's unannounced payment shares
their step.

The control gives the stranger's payment a step of its own.
"""

from common import CONTROL, Bank, ended, need, sql, status, verdict

OWNER = """
create table ledger_private.advices (reference text primary key);
create or replace function tidewater_private.apply(effects tidewater_private.effect[])
returns table (index integer, reason text) language plpgsql as $$
declare
    e tidewater_private.effect;
begin
    foreach e in array effects loop
        if e.kind = 'notice' then
            insert into ledger_private.advices values (e.reference) on conflict do nothing;
        elsif e.kind = 'transfer'
              and not exists (select from ledger_private.advices a where a.reference =
                  e.reference) then
            raise 'no notice has announced %', e.reference;
        else
            insert into ledger_private.entries (send, debit, credit, asset, amount)
            values (e.send, 'clearing:' || e.source, e.recipient, e.asset, e.amount);
        end if;
    end loop;
end $$"""
ALICE = """tidewater.request('advice', '0', 'london', '7', null, null, 'trade 17'),
           tidewater.request('payment', '0', 'london', '7', 'EUR', 100, 'trade 17')"""
STRANGER = "tidewater.request('stranger', '1', 'london', '8', 'EUR', 1, 'never announced')"

with Bank() as net:
    london, frankfurt = net.db
    sql(london.owner, OWNER)
    for sends in [ALICE, STRANGER] if CONTROL else [f"{ALICE}, {STRANGER}"]:
        sql(frankfurt.app, f"select * from ledger.pay_many(array[{sends}])")
        need(ended(frankfurt), "the sends did not end")
    print(
        *sql(
            london.app,
            "select step, sequence, kind, reference, refusal, detail from tidewater.received "
            "order by sequence",
        ),
        sep="\n",
    )
    need(
        (status(frankfurt, "advice"), status(frankfurt, "stranger")) == ("delivered", "refused"),
        "the other two outcomes",
    )
    verdict(
        status(frankfurt, "payment") == "delivered",
        "message 1 was refused for lack of message 0, which was delivered before it",
    )
