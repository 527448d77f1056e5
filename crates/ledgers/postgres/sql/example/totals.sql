-- The example ledger's totals of debits.

create or replace function ledger_private.too_little(payer text, currency text, balance numeric, due numeric) returns text
language sql stable
return format('%L has %s %s, and cannot pay %s', payer, balance, currency, due);

-- Adds to an account's debits, under the lock of its row, and fails if they would exceed its credits.
-- The error's detail is the balance.
create or replace function ledger_private.debit(payer text, currency text, due numeric) returns void
language plpgsql as $$
declare
    balance numeric;
    is_copy boolean;
begin
    insert into ledger_private.totals as t (account, asset, debited, summed_in) values (payer, currency, due, ledger_private.this_table())
    on conflict (account, asset) do update set debited = t.debited + due
    returning credited - debited, summed_in is distinct from ledger_private.this_table() into balance, is_copy;
    if balance < 0 then
        if is_copy then
            update ledger_private.totals set (summed, summed_before, summed_in) = (0, '0', ledger_private.this_table())
            where account = payer and asset = currency;
        end if;
        update ledger_private.totals t
        set (credited, summed, summed_before) = (
            select t.summed + coalesce(sum(e.amount), 0),
                   t.summed + coalesce(sum(e.amount) filter (where e.xid < (select pg_snapshot_xmin(pg_current_snapshot()))), 0),
                   greatest(t.summed_before, pg_snapshot_xmin(pg_current_snapshot()))
            from ledger_private.all_credits e where e.account = payer and e.asset = currency and e.xid >= t.summed_before)
        where account = payer and asset = currency
        returning credited - debited into balance;
    end if;
    if balance < 0 then
        raise check_violation using message = ledger_private.too_little(payer, currency, balance + due, due), detail = balance + due;
    end if;
end $$;

-- Makes an account's first debit in an asset if its oldest deposit covers it, and says whether it did.
create or replace function ledger_private.first_debit(payer text, currency text, due numeric) returns boolean
language plpgsql as $$
begin
    insert into ledger_private.totals (account, asset, debited, credited)
    select payer, currency, due, amount
    from (select amount from ledger_private.entries where credit = payer and asset = currency and not is_summarized limit 1) oldest
    where amount >= due and not exists (select from ledger_private.totals where account = payer and asset = currency)
    on conflict do nothing;
    return found;
end $$;
