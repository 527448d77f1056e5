-- The example ledger's payments: the totals of debits, and the functions that applications call.

-- The server and the table of entries. No session outlasts either, so a plan may keep the result.
create or replace function ledger_private.this_table() returns text
language plpgsql immutable as $$
begin
    return (select system_identifier from pg_control_system()) || '/' || 'ledger_private.entries'::regclass::oid;
end $$;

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

-- Debits the sender and sends the payment, both or neither, and returns the send's id.
create or replace function ledger.pay(key text, sender text, destination text, recipient text, asset text, amount numeric,
                                      reference text default '', expires_at timestamptz default null)
returns bigint
language plpgsql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off
set plan_cache_mode = force_generic_plan as $$
declare
    -- This comes first, so that no caller can hold another's idempotency key even for a moment.
    payer ledger_private.accounts :=
        case when tidewater_private.has_default_account()
             then ledger_private.own_account(tidewater_private.account(sender collate "default") collate "C")
             else ledger_private.own_sender(sender collate "C", key collate "C") end;
begin
    -- This does what `tidewater.pay` and the installed `debit` would, without looking the account up again.
    if payer.address = sender collate "C" and not payer.closed and payer.bytes_per_s is null and ledger_private.has_installed_debit() then
        return ledger_private.debit_one(
            tidewater_private.queue_send(key, sender, destination, recipient, asset, amount, reference, expires_at));
    end if;
    return tidewater.pay(key, sender, destination, recipient, asset, amount, reference, expires_at);
end $$;

-- Makes each payment of a set as `pay` would, and returns each one's id or error.
create or replace function ledger.pay_many(requests tidewater.request[]) returns setof tidewater.result
language plpgsql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off
set plan_cache_mode = force_generic_plan as $$
declare
    address text;
    payer record;
    denied text[];
begin
    for address in select distinct sender from unnest(requests) loop
        begin
            payer := ledger_private.own_account(coalesce(tidewater_private.sender_account(address), address) collate "C");
        exception when insufficient_privilege then
            denied := denied || address;
        end;
    end loop;
    if denied is null then
        return query select * from tidewater.pay_many(requests);
        return;
    end if;
    return query
    with checked as (
        select r, (r).sender in (select unnest(denied)) as is_denied, row_number() over () as index
        from (select unnest(requests) as r) given)
    select s.index, s.id, case when is_denied then '42501' else s.error_code end,
           case when is_denied then format('permission denied: the account is not assigned to %s', session_user) else s.error end
    from tidewater.pay_many(array(select case when is_denied is not true then r end from checked order by index)) s
    join checked using (index) order by index;
end $$;

-- Sends a notice, and returns the send's id.
create or replace function ledger.notify(key text, sender text, destination text, recipient text, message text) returns bigint
language sql
return ledger.pay(key, sender, destination, recipient, null, null, message, null);
