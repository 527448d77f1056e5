-- The functions with which applications pay through the example ledger. senders.sql says why each checks twice.

-- Debits the sender and sends the payment, both or neither, and returns the send's id.
do $create$ begin if ledger_private.may_replace(
    'ledger.pay(text, text, text, text, text, numeric, text, timestamptz)', 21,
    '{afbeed46ac85dc34b176ca74bc3fad52, e195433d56e5a489095aabfd57fb710f, eacbb1cc25e4e59e1fdc3c4e7271aec1}') then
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
    id bigint;
begin
    -- This does what `tidewater.pay` and the installed `debit` would, without looking the account up again.
    if payer.address = sender collate "C" and not payer.closed and payer.bytes_per_s is null and ledger_private.has_installed_debit() then
        id := ledger_private.debit_one(
            tidewater_private.queue_send(key, sender, destination, recipient, asset, amount, reference, expires_at));
    else
        id := tidewater.pay(key, sender, destination, recipient, asset, amount, reference, expires_at);
    end if;
    -- The account may have changed hands while this call waited.
    if (ledger_private.hold_account(payer.address)).login is distinct from payer.login or not tidewater_private.has_default_account() then
        payer := ledger_private.own_sender(sender collate "C", key collate "C");
    end if;
    return id;
end $$;
end if; end $create$;

-- Makes each payment of a set as `pay` would, and returns each one's id or error.
do $create$ begin if ledger_private.may_replace(
    'ledger.pay_many(tidewater.request[])', 21, '{c6ae30a0c2d30324b08bc530edc3ae8a, 68ea4734cdabfde40acaae4a748ffb34}') then
create or replace function ledger.pay_many(requests tidewater.request[]) returns setof tidewater.result
language plpgsql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off
set plan_cache_mode = force_generic_plan as $$
declare
    spelling text;
    payer ledger_private.accounts;
    -- The senders that have passed, with their accounts as they were then, and the others with their errors.
    senders text[] := '{}';
    payers ledger_private.accounts[] := '{}';
    denied text[] := '{}';
    denials tidewater.result[] := '{}';
    results tidewater.result[];
begin
    for spelling in select distinct sender from unnest(requests) where sender is not null loop
        begin
            payer := ledger_private.own_account(coalesce(tidewater_private.sender_account(spelling), spelling) collate "C");
            senders := senders || spelling;
            payers := payers || payer;
        exception when insufficient_privilege or data_exception then
            denied := denied || spelling;
            denials := denials || (null, null, sqlstate, case sqlstate
                when '42501' then format('permission denied: the account is not assigned to %s', session_user) else sqlerrm end)::tidewater.result;
        end;
    end loop;
    if denied = '{}' then
        results := array(select r from tidewater.pay_many(requests) r);
    else
        with checked as materialized (
            select index, r, denial
            from (select unnest(requests) as r, generate_series(1, cardinality(requests)) as index) given
            left join (select unnest(denied) collate "C" as sender, unnest(denials) as denial) refused on refused.sender = (r).sender)
        select array_agg((s.index, s.id, coalesce((denial).error_code, s.error_code), coalesce((denial).error, s.error))::tidewater.result
                         order by index)
        into results
        from tidewater.pay_many(array(select case when denial is null then r end from checked order by index)) s join checked using (index);
    end if;
    if exists (select from (select unnest(senders) as sender, unnest(payers) as was) passed
               where (ledger_private.hold_account((was).address)).login is distinct from (was).login
                  or coalesce(tidewater_private.sender_account(sender), sender) collate "C" <> (was).address) then
        raise sqlstate 'TW007';
    end if;
    return query select * from unnest(results);
exception when sqlstate 'TW007' then
    -- An account has changed hands while this call waited. All of it has been undone.
    return query select * from ledger.pay_many(requests);
end $$;
end if; end $create$;
