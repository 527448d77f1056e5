-- The calls of the owner's function `debit`.

-- The owner's function, or null. It is declared immutable so that a session looks its name up only when it
-- plans a send, and so it may name one that has been dropped since.
create or replace function tidewater_private.planned_debit() returns oid
language plpgsql immutable as $$
begin
    return to_regprocedure('tidewater_private.debit(tidewater_private.payment[])');
end $$;

-- Fails with what is wrong with the owner's answer for a payment.
create or replace function tidewater_private.refuse_debit(sender text, account text, refusal text) returns boolean
language plpgsql as $$
begin
    if refusal is not null then
        raise check_violation using message = refusal;
    elsif account is null then
        raise check_violation using message = format(
            'tidewater_private.debit did not name exactly one account for %L, so nothing is sent', sender);
    end if;
    -- Otherwise each spelling of one account would have keys of its own.
    raise check_violation using message = format(
        'tidewater_private.debit named the account %L for the sender %L, so nothing is sent: '
        'tidewater_private.account must return the same name', account, sender);
end $$;

-- Has the owner's function debit one payment. It returns true, or fails unless that names the sender as debited.
create or replace function tidewater_private.require_debit(payment tidewater_private.payment) returns boolean
language plpgsql as $$
declare
    answers bigint;
begin
    if has_function_privilege(tidewater_private.planned_debit(), 'execute') is null then
        if to_regprocedure('tidewater_private.debit(tidewater_private.payment[])') is null then
            raise undefined_function using message = 'the database has no function tidewater_private.debit to debit '
                'accounts: create it as docs/building/postgres.md describes, or install with --example-ledger';
        end if;
    end if;
    perform from tidewater_private.debit(array[payment]) d (index, account, refusal)
    where case when d.index = payment.index then
        case when d.account::text collate "C" = payment.sender and d.refusal is null then true
             else tidewater_private.refuse_debit(payment.sender, d.account::text, d.refusal::text) end end;
    get diagnostics answers = row_count;
    return answers = 1 or tidewater_private.refuse_debit(payment.sender, null, null);
end $$;

-- Debits as many of the payments as it can, and returns the errors of the others. Those that `are_new` must pass the gate.
--
-- A call that does not debit all of its payments is undone, and each half is tried in turn. So the owner's
-- function may refuse or fail as a whole, and a refused payment leaves nothing in the books. The payments
-- must be sorted by sender and asset, so that the halves take their locks in the order of the whole.
--
-- Each half that passes leaves a version of its account's row, so many failures take quadratic time. A refusal
-- is therefore final if the call has debited another payment of that sender and asset, and the rest are tried together.
create or replace function tidewater_private.debit_each(payments tidewater_private.payment[], are_new boolean)
returns tidewater.result[]
language plpgsql as $$
declare
    half integer := cardinality(payments) / 2;
    indexes integer[];
    accounts text[] collate "C";
    refusals text[];
    refused tidewater.result[];
begin
    if are_new and (select xmin = tidewater_private.open_gate_version() from tidewater_private.send_gate) is not true then
        perform tidewater_private.require_open_gate(array(select distinct sender collate "C" from unnest(payments)));
    end if;
    if payments = '{}' then
        return '{}';
    elsif half = 0 then
        perform tidewater_private.require_debit(payments[1]);
    else
        select array_agg(index), array_agg(account), array_agg(refusal) into indexes, accounts, refusals
        from (select d.index::integer, d.account::text, d.refusal::text
              from tidewater_private.debit(payments) d (index, account, refusal) order by d.index) answers;
        if array(select (index, account collate "C", refusal) from unnest(indexes, accounts, refusals) d (index, account, refusal))
           <> array(select (index, sender collate "C", null::text) from unnest(payments) order by index) then
            raise check_violation;
        end if;
    end if;
    return '{}';
exception when others or assert_failure then
    -- A conflict, a timeout or a lack of resources is no payment's fault, and neither is a missing table.
    if left(sqlstate, 2) in ('08', '25', '40', '53', '57', '58', '72', 'XX') and sqlstate <> '53400' or sqlstate = '55P03'
       or half = 0 and left(sqlstate, 2) = '42' and sqlstate <> '42501' then
        raise;
    elsif half = 0 then
        return array[((payments[1]).index, null, sqlstate, sqlerrm)::tidewater.result];
    end if;
    refused := array(
        select distinct on (index) (index, null, '23514', refusal)::tidewater.result
        from (select index, refusal, bool_or(account collate "C" = sender and refusal is null) over (partition by sender, asset) as is_final
              from unnest(payments) full join unnest(indexes, accounts, refusals) d (index, account, refusal) using (index)) answers
        where is_final and refusal is not null);
    if refused <> '{}' then
        return refused || tidewater_private.debit_each(
            array(select p from unnest(payments) p where index not in (select index from unnest(refused))), are_new);
    end if;
    return tidewater_private.debit_each(payments[:half], are_new) || tidewater_private.debit_each(payments[half + 1:], are_new);
end $$;
