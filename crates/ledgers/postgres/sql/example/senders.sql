-- The example ledger's checks of a sender.
--
-- A call checks its sender twice. The first check keeps it from the keys and locks of another login's account, and
-- permits nothing, since the call may then wait for as long as it likes. The second follows the debit, and holds the
-- account's row until the commit.
--
-- PostgreSQL lets new sharers of a row pass an update that waits for it, so a busy account could never be closed. A
-- payment therefore holds only the row's key. That lets the update begin, and take an advisory lock that keeps new
-- payments out while it waits for the others.

create or replace function ledger_private.handover_lock(address text) returns bigint
language sql immutable
return hashtextextended(address collate "C", 23);

-- Returns an account with its newest `login` and `closed`, which nobody can then change until this transaction has
-- ended. It fails if the transaction's snapshot has older ones.
create or replace function ledger_private.hold_account(payer text) returns ledger_private.accounts
language plpgsql as $$
declare
    account ledger_private.accounts;
begin
    -- It does not wait, since the owner may be waiting for this very transaction.
    if not (case when pg_try_advisory_lock_shared(ledger_private.handover_lock(payer))
                 then pg_advisory_unlock_shared(ledger_private.handover_lock(payer)) else payer is null end) then
        raise object_not_in_prerequisite_state using message = format('%L is being closed or assigned: repeat the send', payer);
    end if;
    select * into account from ledger_private.accounts where address = payer for key share;
    return account;
end $$;

create or replace function ledger_private.on_account_update() returns trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
begin
    if (old.login, old.closed) is distinct from (new.login, new.closed) then
        new.handovers := old.handovers + 1;
        -- Only an account in use gets the advisory lock, so that one statement can change any number.
        perform from ledger_private.accounts where address = old.address for update skip locked;
        if not found then
            perform pg_advisory_xact_lock(ledger_private.handover_lock(old.address));
        end if;
    end if;
    return new;
end $$;

create or replace trigger handover before update on ledger_private.accounts
for each row execute function ledger_private.on_account_update();

-- Fails for an address that has no open account, or that no sender can have.
create or replace function ledger_private.refuse_account(payer text) returns void
language plpgsql as $$
begin
    raise invalid_parameter_value using message = coalesce(
        tidewater_private.broken_rule(tidewater.request('key', payer, 'destination', 'recipient', null, null), 0, null),
        format('there is no open account %L', payer));
end $$;

-- Returns an account. It fails unless the account exists, and is this login's.
do $create$ begin if ledger_private.may_replace(
    'ledger_private.own_account(text)', 6, '{2db631f721c657fcf447fe46e54906a5}') then
create or replace function ledger_private.own_account(payer text) returns ledger_private.accounts
language plpgsql as $$
declare
    account ledger_private.accounts;
begin
    select * into account from ledger_private.accounts where address = payer;
    if not found then
        perform ledger_private.refuse_account(payer);
    elsif account.login is distinct from session_user::text then
        raise insufficient_privilege using
            message = format('permission denied: the account %L is not assigned to %s', payer, session_user);
    end if;
    return account;
end $$;
end if; end $create$;

-- Returns the account that an address stands for, as `own_account` does. If the owner's function rejects
-- the address, only a repeat passes.
do $create$ begin if ledger_private.may_replace(
    'ledger_private.own_sender(text, text)', 23, '{463829fa89504980a071072144db763b}') then
create or replace function ledger_private.own_sender(address text, key text) returns ledger_private.accounts
language plpgsql as $$
declare
    payer ledger_private.accounts;
begin
    return ledger_private.own_account(coalesce(tidewater_private.account(address collate "default"), address) collate "C");
exception when data_exception or integrity_constraint_violation or plpgsql_error then
    if exists (select from ledger_private.accounts a where a.address = own_sender.address) then
        payer := ledger_private.own_account(address);
        if exists (select from tidewater_private.sends s where s.sender = address and s.key = own_sender.key)
           or tidewater_private.is_pruned(address, key) then
            return payer;
        end if;
    end if;
    raise;
end $$;
end if; end $create$;
