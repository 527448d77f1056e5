-- An example double-entry ledger, which `tidewater postgres install --example-ledger` creates.
--
-- Each entry moves an amount from one account to another, so the books balance by construction. A credit
-- is only an insert, and has no foreign key, so no lock that an application holds can delay one.
-- Value that leaves for another ledger, or arrives from it, goes through the account `clearing:NAME`.

create schema ledger;
create schema ledger_private;

create table ledger_private.accounts (
    address text collate "C" primary key check (address !~ '^(clearing|equity):'),
    closed boolean not null default false,
    login text collate "C" not null,  -- the only login that may send from this account
    bytes_per_s integer check (bytes_per_s > 0)  -- its rate limit, or null for none
);
-- A new account belongs to the applications' role itself, and to none of its members.
do $$ begin
    execute format('alter table ledger_private.accounts alter login set default %L',
                   current_setting('tidewater.role_prefix') || '_app');
end $$;

-- The time at which each limited account will have made up for its sends. No step reads this table.
create table ledger_private.usage (
    account text collate "C" primary key,
    busy_until timestamptz not null
) with (fillfactor = 80);

-- A domain's constraint is parsed once in a session, and a table's in every statement.
create domain ledger_private.amount as numeric check (value > 0 and value < 'infinity');

create table ledger_private.entries (
    at timestamptz not null default statement_timestamp(),
    send bigint,  -- the send that this entry pays for or undoes
    debit text collate "C" not null,
    credit text collate "C" not null,
    asset text collate "C" not null,
    amount ledger_private.amount not null
);
create index on ledger_private.entries (credit, asset);

-- Running totals, which only payers write. `credited` is a lower bound, since credits do not update it.
create table ledger_private.totals (
    account text collate "C",
    asset text collate "C",
    debited numeric not null,
    credited numeric not null default 0,
    primary key (account, asset)
) with (fillfactor = 80);

create view ledger.accounts as select * from ledger_private.accounts;
create view ledger.entries as select * from ledger_private.entries;
create view ledger.balances as
select e.credit as account, e.asset, sum(e.amount) - coalesce(
           (select t.debited from ledger_private.totals t where t.account = e.credit and t.asset = e.asset), 0) as balance
from ledger_private.entries e
where e.credit not like 'clearing:%'
group by e.credit, e.asset;

-- Opens the accounts that do not exist, and gives each account `amount`. Only the owner may call it.
create function ledger.deposit(addresses text[], asset text, amount numeric) returns void
language sql set search_path = pg_catalog, pg_temp as $$
    insert into ledger_private.accounts select unnest(addresses) on conflict do nothing;
    insert into ledger_private.entries (debit, credit, asset, amount) select 'equity:deposits', unnest(addresses), asset, amount;
$$;

-- Gives accounts to one application's login, each with a rate limit. Only the owner may call it.
create function ledger.assign(addresses text[], login text, bytes_per_s integer default 100000) returns void
language sql set search_path = pg_catalog, pg_temp as $$
    update ledger_private.accounts set login = assign.login, bytes_per_s = assign.bytes_per_s where address = any (addresses);
$$;

-- Returns an account, or null if there is none. It fails if the account is another login's.
create function ledger_private.own_account(payer text) returns ledger_private.accounts
language plpgsql as $$
declare
    account ledger_private.accounts;
begin
    select * into account from ledger_private.accounts where address = payer;
    if account.login <> session_user::text then
        raise insufficient_privilege using
            message = format('permission denied: the account %L is not assigned to %s', payer, session_user);
    end if;
    return account;
end $$;

-- Charges a send to an account's rate limit, with the generic cell rate algorithm. Its clock is the
-- transaction's start, so an open transaction cannot save up sends.
create function ledger_private.limit_rate(payer text, cost interval) returns void
language plpgsql as $$
begin
    insert into ledger_private.usage as u values (payer, now() + cost)
    on conflict (account) do update set busy_until = greatest(u.busy_until, now()) + cost
    where u.busy_until < now() + interval '10 s';
    if not found then
        raise configuration_limit_exceeded using
            message = format('%L is over its rate limit: try again later, in a new transaction', payer);
    end if;
end $$;

-- Adds to an account's debits, under the lock of its row, and fails if they would exceed its credits.
create function ledger_private.debit(payer text, currency text, due numeric) returns void
language plpgsql as $$
declare
    balance numeric;
begin
    insert into ledger_private.totals as t values (payer, currency, due)
    on conflict (account, asset) do update set debited = t.debited + due
    returning credited - debited into balance;
    if balance < 0 then
        update ledger_private.totals
        set credited = (select coalesce(sum(amount), 0) from ledger_private.entries where credit = payer and asset = currency)
        where account = payer and asset = currency
        returning credited - debited into balance;
    end if;
    if balance < 0 then
        raise check_violation using message = format('%L has %s %s, and cannot pay %s', payer, balance + due, currency, due);
    end if;
end $$;

-- Debits the sender and sends the payment, both or neither, and returns the send's id.
create function ledger.pay(key text, sender text, destination text, recipient text, asset text, amount numeric,
                           reference text default '', expires_at timestamptz default null) returns bigint
language plpgsql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off
set plan_cache_mode = force_generic_plan as $$
declare
    -- This comes first, so that no caller can hold another's idempotency key even for a moment.
    account ledger_private.accounts := ledger_private.own_account(sender);
    sent record := tidewater.send(key, sender, destination, recipient, asset, amount, reference, expires_at);
begin
    if sent.is_new then
        if account.closed is not false then
            raise invalid_parameter_value using message = format('there is no open account %L', sender);
        elsif account.bytes_per_s is not null then
            -- A message takes 384 bytes of its lane's budget, besides its data.
            perform ledger_private.limit_rate(sender, (384 + octet_length(reference)) * interval '1 s' / account.bytes_per_s);
        end if;
        if asset is not null then
            -- Trailing zeros are dropped, so that a caller cannot give every later total a thousand of them.
            perform ledger_private.debit(sender, asset, trim_scale(amount));
            insert into ledger_private.entries (send, debit, credit, asset, amount)
            values (sent.id, sender, 'clearing:' || destination, asset, trim_scale(amount));
        end if;
    end if;
    return sent.id;
end $$;

-- Sends a notice, and returns the send's id.
create function ledger.notify(key text, sender text, destination text, recipient text, message text) returns bigint
language sql
return ledger.pay(key, sender, destination, recipient, null, null, message);

-- The owner's function: credits a whole batch in one statement. Notices stay in tidewater.received.
create function tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return query
    with checked as (
        select e.*, case when a.closed is null then 'unknown_recipient'
                         when a.closed and e.kind <> 'return' then 'declined' end as refusal
        from unnest(effects) e
        left join lateral (select closed from ledger_private.accounts where address = e.recipient limit 1) a on true
    ), credited as (
        insert into ledger_private.entries (send, debit, credit, asset, amount)
        select c.send, 'clearing:' || c.source, c.recipient, c.asset, c.amount
        from checked c where c.refusal is null and c.amount > 0
    )
    select c.index, c.refusal from checked c where c.refusal is not null;
end $$;
