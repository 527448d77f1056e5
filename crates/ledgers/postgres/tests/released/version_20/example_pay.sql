-- The example ledger's payments: the owner's function `debit`, and the functions that applications call.

-- Adds to an account's debits, under the lock of its row, and fails if they would exceed its credits.
create or replace function ledger_private.debit(payer text, currency text, due numeric) returns void
language plpgsql as $$
declare
    balance numeric;
    this_table text;
begin
    insert into ledger_private.totals as t values (payer, currency, due)
    on conflict (account, asset) do update set debited = t.debited + due
    returning credited - debited into balance;
    if balance < 0 then
        this_table := (select system_identifier from pg_control_system()) || '/' || 'ledger_private.entries'::regclass::oid;
        update ledger_private.totals set (summed, summed_before, summed_in) = (0, '0', this_table)
        where account = payer and asset = currency and summed_in is distinct from this_table;
        update ledger_private.totals t
        set (credited, summed, summed_before) = (
            select t.summed + coalesce(sum(e.amount), 0),
                   t.summed + coalesce(sum(e.amount) filter (where e.xid < (select pg_snapshot_xmin(pg_current_snapshot()))), 0),
                   greatest(t.summed_before, pg_snapshot_xmin(pg_current_snapshot()))
            from ledger_private.entries e where e.credit = payer and e.asset = currency and e.xid >= t.summed_before)
        where account = payer and asset = currency
        returning credited - debited into balance;
    end if;
    if balance < 0 then
        raise check_violation using message = format('%L has %s %s, and cannot pay %s', payer, balance + due, currency, due);
    end if;
end $$;

-- The owner's function: checks each new send's account, and debits it. The rows are locked in one order.
create or replace function tidewater_private.debit(payments tidewater_private.payment[])
returns table (index integer, account text, refusal text)
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    p tidewater_private.payment;
    payer record;
begin
    for p in select * from unnest(payments) order by sender, asset loop
        select address, closed, bytes_per_s into payer from ledger_private.accounts where address = p.sender;
        if payer.closed is not false then
            raise invalid_parameter_value using message = format('there is no open account %L', p.sender);
        elsif payer.bytes_per_s is not null then
            -- A message takes 384 bytes of its lane's budget, besides its data.
            perform ledger_private.limit_rate(p.sender, (384 + octet_length(p.reference)) * interval '1 s' / payer.bytes_per_s);
        end if;
        if p.asset is not null then
            perform ledger_private.debit(p.sender, p.asset, trim_scale(p.amount));
            insert into ledger_private.entries (send, debit, credit, asset, amount)
            values (p.send, p.sender, 'clearing:' || p.destination, p.asset, trim_scale(p.amount));
        end if;
        index := p.index;
        account := payer.address;
        return next;
    end loop;
end $$;

-- Debits the sender and sends the payment, both or neither, and returns the send's id.
create or replace function ledger.pay(key text, sender text, destination text, recipient text, asset text, amount numeric,
                                      reference text default '', expires_at timestamptz default null) returns bigint
language plpgsql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off
set plan_cache_mode = force_generic_plan as $$
begin
    -- This comes first, so that no caller can hold another's idempotency key even for a moment.
    perform ledger_private.own_account(coalesce(tidewater_private.account(sender collate "default"), sender) collate "C");
    return tidewater.pay(key, sender, destination, recipient, asset, amount, reference, expires_at, batch => true);
end $$;

-- Sends a notice, and returns the send's id.
create or replace function ledger.notify(key text, sender text, destination text, recipient text, message text) returns bigint
language sql
return ledger.pay(key, sender, destination, recipient, null, null, message);

