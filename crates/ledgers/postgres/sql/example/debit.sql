-- The example ledger's debits: the owner's function `debit`, and its two parts. The rows are locked in one order.

-- The copy of the table of entries whose transaction ids count. Servers from one image share all but the lease's `copy`.
-- That is set before the gate opens, and no plan outlasts its table, so a plan may keep the result.
do $create$ begin if ledger_private.may_replace(
    'ledger_private.this_table()', 21, '{46457d2c286e8c18438d881833ce35e5}') then
create or replace function ledger_private.this_table() returns text
language plpgsql immutable as $$
begin
    return concat_ws('/', (select copy from tidewater_private.lease), 'ledger_private.entries'::regclass::oid);
end $$;
end if; end $create$;

-- Whether `ledger_private.debit` is as it was installed. If the owner has changed it, every debit must call it.
do $$
declare
    signature constant text := 'ledger_private.debit(text, text, numeric)';
    comparison constant text := (
        select format('(pg_get_functiondef(%L::regprocedure) = %L) is true', signature, pg_get_functiondef(oid))
        from pg_proc where oid = to_regprocedure(signature) and md5(prosrc) = 'e4096d112829eea1bb0cf36283226403');
begin
    execute format('create or replace function ledger_private.may_skip_debit() returns boolean language sql stable as %L',
                   'select ' || coalesce(comparison, 'false'));
end $$;

-- Debits one payment from an open account that has no rate limit, and returns its send's id.
do $create$ begin if ledger_private.may_replace(
    'ledger_private.debit_one(tidewater_private.payment)', 22, '{67fb09ec1d1bdece66afb4fb6af000ab}') then
create or replace function ledger_private.debit_one(p tidewater_private.payment) returns bigint
language plpgsql as $$
declare
    is_debited boolean := p.asset is null;
begin
    if p.sender is null then
        return p.send;  -- It is a repeat.
    elsif not is_debited and ledger_private.may_skip_debit() then
        -- Usually the credits that were summed earlier cover it.
        update ledger_private.totals set debited = debited + trim_scale(p.amount)
        where account = p.sender and asset = p.asset and debited + p.amount <= credited;
        is_debited := found or ledger_private.first_debit(p.sender collate "C", p.asset, trim_scale(p.amount));
    end if;
    if not is_debited then
        perform ledger_private.debit(p.sender collate "C", p.asset, trim_scale(p.amount));
    end if;
    if (ledger_private.hold_account(p.sender collate "C")).closed is not false then
        perform ledger_private.refuse_account(p.sender);
    elsif p.asset is not null then
        insert into ledger_private.entries (at, send, debit, credit, asset, amount, step, is_summarized)
        values (tidewater_private.debit_time(p.send), p.send, p.sender, 'clearing:' || p.destination, p.asset, trim_scale(p.amount), null, true);
    end if;
    return p.send;
end $$;
end if; end $create$;

-- Checks the account of each of any payments, and debits it.
do $create$ begin if ledger_private.may_replace(
    'ledger_private.debit_set(tidewater_private.payment[])', 22, '{dbc45077cb2fe389116a89e8cd90ec61}') then
create or replace function ledger_private.debit_set(payments tidewater_private.payment[])
returns table (index integer, account text, refusal text)
language plpgsql as $$
declare
    p tidewater_private.payment := payments[1];
    is_at_once boolean;
    uncovered record;
    due record;
    balance text;
    spent numeric;
    refusals text[] := '{}';
begin
    -- Many senders are debited at once, if none is closed, has a rate limit, or has enough rows for the search below.
    if p.sender collate "C" <> (payments[cardinality(payments)]).sender and ledger_private.may_skip_debit() then
        select bool_and(count < 64 and (select not closed and bytes_per_s is null
                                        from ledger_private.accounts where address = sender) is true)
        into is_at_once from (select sender collate "C", count(*) from unnest(payments) group by 1) senders;
    end if;
    if is_at_once then
        for uncovered in
            with debited as (
                insert into ledger_private.totals as t (account, asset, debited, summed_in)
                select sender collate "C", asset collate "C", sum(trim_scale(amount)), ledger_private.this_table()
                from unnest(payments) where asset is not null group by 1, 2 order by 1, 2
                on conflict on constraint totals_pkey do update set debited = t.debited + excluded.debited
                returning t.account as sender, t.asset, t.debited <= t.credited as is_covered)
            select sender, asset from debited where not is_covered
        loop
            -- This sums the newer credits, and fails unless they cover the debits.
            perform ledger_private.debit(uncovered.sender, uncovered.asset, 0);
        end loop;
    else
        for due in
            select * from (
                -- A message takes 384 bytes of its lane's budget, besides its data.
                select sender collate "C", asset collate "C", sum(trim_scale(amount)) as amount, count(*)::integer as count,
                       sum(384 + octet_length(reference)) as bytes, min(384 + octet_length(reference)) as least_bytes
                from unnest(payments) group by 1, 2) sums
            left join lateral (select closed, bytes_per_s from ledger_private.accounts where address = sender limit 1) a on true
            order by sender, asset
        loop
            if due.closed is not false then
                perform ledger_private.refuse_account(due.sender);
            elsif due.bytes_per_s is not null then
                -- A charge passes whatever its size, so one payment is charged after the others.
                perform ledger_private.limit_rate(due.sender, bytes * interval '1 s' / due.bytes_per_s)
                from unnest(array[due.bytes - due.least_bytes, due.least_bytes]) bytes where bytes > 0;
            end if;
            -- Only a large group is worth a subtransaction. `pay_many` soon finds the refusals in a small one.
            if due.asset is not null and due.count < 64 then
                perform ledger_private.debit(due.sender, due.asset, due.amount);
            elsif due.asset is not null then
                begin
                    perform ledger_private.debit(due.sender, due.asset, due.amount);
                exception when check_violation then
                    get stacked diagnostics balance = pg_exception_detail;
                    spent := 0;
                    for p in select * from unnest(payments) where sender = due.sender and asset = due.asset loop
                        if spent + p.amount <= balance::numeric then
                            spent := spent + trim_scale(p.amount);
                        else
                            refusals[p.index] := ledger_private.too_little(p.sender, p.asset, balance::numeric - spent, trim_scale(p.amount));
                        end if;
                    end loop;
                    perform ledger_private.debit(due.sender, due.asset, spent);
                end;
            end if;
        end loop;
    end if;
    -- An account may have been closed while this call waited for its totals.
    perform ledger_private.refuse_account(sender) from (select distinct sender collate "C" from unnest(payments) order by 1 offset 0) senders
    where (ledger_private.hold_account(sender)).closed is not false;
    insert into ledger_private.entries (at, send, debit, credit, asset, amount, step, is_summarized)
    select tidewater_private.debit_time(send), send, sender, 'clearing:' || destination, asset, trim_scale(amount), null, true
    from unnest(payments) given where asset is not null and refusals[given.index] is null;
    return query select given.index, sender, refusals[given.index] from unnest(payments) given;
end $$;
end if; end $create$;

-- The owner's function. An upgrade keeps one that the owner has changed. The hashes are of its bodies in versions 20 and 21.
do $create$ begin
    if exists (select from pg_proc
               where oid = to_regprocedure('tidewater_private.debit(tidewater_private.payment[])')
                 and md5(prosrc) <> '55e285862925d81e1df5275cbdd801c6'
                 and (md5(prosrc) <> 'e26b78b915611643bca3087a086c2fd8' or prosecdef or proconfig is not null
                      or pg_get_userbyid(proowner) <> current_user)) then
        if to_regprocedure('ledger_private.has_installed_debit()') is null then
            create function ledger_private.has_installed_debit() returns boolean language sql stable return false;
        end if;
        return;
    end if;
    create or replace function tidewater_private.debit(payments tidewater_private.payment[])
    returns table (index integer, account text, refusal text)
    language plpgsql as $$
    begin
        if cardinality(payments) = 1 then
            perform from ledger_private.accounts where address = (payments[1]).sender and not closed and bytes_per_s is null;
        end if;
        if found then
            perform ledger_private.debit_one(payments[1]);
            index := (payments[1]).index;
            account := (payments[1]).sender;
            return next;
        else
            return query select * from ledger_private.debit_set(payments);
        end if;
    end $$;

    -- Whether that function is still as it was installed. `ledger.pay` may then call `debit_one` in its place.
    execute format('create or replace function ledger_private.has_installed_debit() returns boolean language sql stable as %L',
                   format('select pg_get_functiondef(tidewater_private.planned_debit()) = %L',
                          pg_get_functiondef('tidewater_private.debit(tidewater_private.payment[])'::regprocedure)));
end $create$;
