-- The example ledger's credits: the owner's function `apply`, and the balances.

create or replace view ledger_private.all_credits as
select account, asset, amount, xid, step from ledger_private.credits
union all
select credit, asset, amount::numeric, xid, case when debit like 'clearing:%' then step end as step
from ledger_private.entries where not is_summarized;

-- A payment can spend a credit a moment before it is shown, and `credited` then includes that credit.
do $$ begin
    if current_setting('tidewater.keeps_balances', true) = 'true' then
        return;
    end if;
    create or replace view ledger_private.balances as
    select c.account, c.asset, greatest(sum(c.amount), t.credited) - coalesce(t.debited, 0) as balance
    from ledger_private.all_credits c
    left join ledger_private.totals t on t.account = c.account and t.asset = c.asset
    where c.account not like 'clearing:%' and (c.step is null or c.step <= (select max(step) from tidewater_private.watermark))
    group by c.account, c.asset, t.credited, t.debited;
end $$;

-- The owner's function. It looks each account up once, and adds one indexed row for it, however many
-- entries it has. Notices stay in tidewater.received.
do $create$ begin
    if current_setting('tidewater.keeps_apply', true) = 'true' then
        return;
    end if;
    create or replace function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
    language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
    declare
        -- The reason for each recipient that has no open account. A closed one still takes a return.
        refusals jsonb;
    begin
        with sums as (
            select step, recipient collate "C", asset collate "C", sum(amount) as amount,
                   sum(amount) filter (where kind = 'return') as returned
            from (select (e).step, (e).kind, (e).recipient, (e).asset, (e).amount from (select unnest(effects) as e) given offset 0) narrow
            group by 2, 3, 1 order by 2
        ), checked as (
            select *, (select closed from ledger_private.accounts where address = recipient) from sums
        ), credited as (
            insert into ledger_private.credits (step, account, asset, amount)
            select step, recipient, asset, due
            from checked, lateral (select case closed when false then amount when true then returned end as due) d where due > 0
        )
        select coalesce(jsonb_object_agg(recipient, case when closed then 'declined' else 'unknown_recipient' end), '{}')
        into refusals from checked where closed is not false;

        insert into ledger_private.entries (at, send, debit, credit, asset, amount, step, is_summarized)
        select tidewater_private.credit_time(fields.index), send, 'clearing:' || source, recipient, asset, amount, step, true
        from (select (e).* from (select unnest(effects) as e) given) fields
        where amount > 0 and (recipient not in (select jsonb_object_keys(refusals))
                              or kind = 'return' and refusals ->> recipient = 'declined');
        return query select (e).index, refusals ->> (e).recipient from (select unnest(effects) as e where refusals <> '{}') given
        where case when (e).recipient in (select jsonb_object_keys(refusals))
                   then not ((e).kind = 'return' and refusals ->> (e).recipient = 'declined') end;
    end $$;
end $create$;
