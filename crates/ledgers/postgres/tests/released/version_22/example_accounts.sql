-- The example ledger's accounts: opening, assigning and limiting them. An upgrade leaves these
-- functions as the owner has them.

-- Opens the accounts that do not exist, and gives each account `amount`. Only the owner may call it.
create or replace function ledger.deposit(addresses text[], asset text, amount numeric) returns void
language sql set search_path = pg_catalog, pg_temp as $$
    insert into ledger_private.accounts select unnest(addresses) on conflict do nothing;
    insert into ledger_private.entries (debit, credit, asset, amount) select 'equity:deposits', unnest(addresses), asset, amount;
$$;

-- Gives accounts to one application's login, each with a rate limit. Only the owner may call it.
create or replace function ledger.assign(addresses text[], login text, bytes_per_s integer default 100000) returns void
language sql set search_path = pg_catalog, pg_temp as $$
    update ledger_private.accounts set login = assign.login, bytes_per_s = assign.bytes_per_s where address = any (addresses collate "C");
$$;

-- Returns an account, or null if there is none. It fails if the account is another login's.
create or replace function ledger_private.own_account(payer text) returns ledger_private.accounts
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
-- transaction's start, so an open transaction cannot save up sends. A send that a replay debits again is free.
create or replace function ledger_private.limit_rate(payer text, cost interval) returns void
language plpgsql as $$
begin
    if tidewater_private.is_in_step() then
        return;
    end if;
    insert into ledger_private.usage as u values (payer, now() + cost)
    on conflict (account) do update set busy_until = greatest(u.busy_until, now()) + cost
    where u.busy_until < now() + interval '10 s';
    if not found then
        raise configuration_limit_exceeded using
            message = format('%L is over its rate limit: try again later, in a new transaction', payer);
    end if;
end $$;
