-- The function with which the owner's code sends, and its call of the owner's function `debit`.

-- Fails at the second call in one statement of the client. PostgreSQL evaluates `(f()).*` once for each
-- column, which nothing can tell from a batch. An application can change the setting, but not between
-- two such evaluations.
create or replace function tidewater_private.require_first_send() returns void
language plpgsql as $$
declare
    statement text := extract(epoch from statement_timestamp());
begin
    if current_setting('tidewater.statement', true) = statement then
        raise cardinality_violation using
            message = 'one statement has made two new sends: if each has a key from its caller, pass batch => true',
            hint = 'PostgreSQL calls f once for each column of (f()).*, so write select * from f().';
    end if;
    perform set_config('tidewater.statement', statement, true);
end $$;

-- Has the owner's function debit a payment, and fails unless it names the payment's sender as debited.
create or replace function tidewater_private.require_debit(payment tidewater_private.payment) returns void
language plpgsql as $$
declare
    accounts text[] collate "C";
    refusal text;
begin
    if to_regprocedure('tidewater_private.debit(tidewater_private.payment[])') is null then
        raise undefined_function using message = 'the database has no function tidewater_private.debit to debit '
            'accounts: create it as docs/building/postgres.md describes, or install with --example-ledger';
    end if;
    select array_agg(d.account), min(d.refusal) into accounts, refusal
    from tidewater_private.debit(array[payment]) d (index, account, refusal) where d.index = payment.index;
    if refusal is not null then
        raise check_violation using message = refusal;
    elsif cardinality(accounts) is distinct from 1 or accounts[1] is null then
        raise check_violation using message = format(
            'tidewater_private.debit did not name exactly one account for %L, so nothing is sent', payment.sender);
    -- Otherwise each spelling of one account would have keys of its own.
    elsif accounts[1] <> payment.sender collate "C" then
        raise check_violation using message = format(
            'tidewater_private.debit named the account %L for the sender %L, so nothing is sent: '
            'tidewater_private.account must return the same name', accounts[1], payment.sender);
    end if;
end $$;

-- Debits the sender, and sends a transfer when the caller's transaction commits. With a null `asset` and
-- `amount` it sends a notice. It returns the send's id. A repeat of an account's `key` returns the first
-- id, and debits nothing.
--
-- The caller vouches that the sender has authorized it, and with `batch` that it did not generate the key.
create or replace function tidewater.pay(
    key text, sender text, destination text, recipient text, asset text, amount numeric,
    reference text default '', expires_at timestamptz default null, batch boolean default false)
returns bigint
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off as $$
#variable_conflict use_column
<<arg>>
declare
    -- This comes before anything is read.
    is_allowed boolean := current_setting('transaction_isolation') <> 'serializable' or tidewater_private.check_isolation();
    -- One argument's collation would otherwise apply to all of them, and conflict with the tables'.
    key text collate "C" := $1;
    sender text collate "C" := tidewater_private.key_owner($2, $1);
    destination text collate "C" := $3;
    recipient text collate "C" := $4;
    asset text collate "C" := $5;
    reference text collate "C" := $7;
    max_data bigint := (select l.max_data from tidewater_private.ledgers l where l.name = arg.destination);
    decimals integer := (select a.decimals from tidewater_private.assets a where a.name = arg.asset);
    bytes integer := length(tidewater_private.to_bytes(reference));
    hashed_key bytea;
    id bigint;
    is_same boolean;
    problem text;
begin
    -- `convert_to` fails on text that is not UTF-8, and so does `to_bytes`.
    if num_nulls(key, sender, destination, recipient, reference) > 0 then
        problem := 'the key, sender, destination, recipient and reference must not be null';
    elsif length(convert_to(key, 'UTF8')) not between 1 and 255 then
        problem := 'the idempotency key must have 1 to 255 bytes';
    elsif length(convert_to(sender, 'UTF8')) not between 1 and 64 or starts_with(sender, E'\\x') then
        problem := E'the sender''s address must have 1 to 64 bytes, and must not begin with \\x';
    elsif length(tidewater_private.to_bytes(recipient)) not between 1 and 64 or octet_length(recipient) > 130 then
        problem := 'the recipient''s address must have 1 to 64 bytes';
    elsif max_data is null then
        problem := format('there is no other ledger named %L: ', left(destination, 64)) || coalesce(
            'the ledgers are ' || (select string_agg(l.name, ', ' order by l.name) from tidewater_private.ledgers l),
            'the agent has not yet run on this database');
    elsif bytes > least(max_data, 1048576) or octet_length(reference) > 2 * bytes + 2 then
        problem := format('the reference or text is too long: %s accepts at most %s bytes', destination, max_data);
    elsif not isfinite(expires_at) or expires_at < to_timestamp(1) then
        problem := 'the expiry must be a finite time after 1970, or null';
    elsif num_nulls(asset, amount) = 1 then
        problem := 'a transfer needs both an asset and an amount, and a notice has neither';
    elsif asset is not null and decimals is null then
        problem := format('there is no asset named %L: the assets are %s', left(asset, 64),
            (select string_agg(a.name, ', ' order by a.name) from tidewater_private.assets a));
    -- NaN compares greater than every number, so the upper bound excludes it.
    elsif amount <= 0 or amount * 10::numeric ^ decimals >= 79228162514264337593543950336 then
        problem := 'the amount must be positive, and less than 2^96 minor units';
    elsif amount <> round(amount, decimals) then
        problem := format('%s has %s decimal places, so %s cannot be sent exactly', asset, decimals, amount);
    end if;
    if problem is not null then
        raise invalid_parameter_value using message = problem;
    end if;

    hashed_key := tidewater_private.hash(sender, key);
    -- This first look only spares the repeats of a pruned key a dead row each.
    if current_setting('transaction_isolation') <> 'read committed' or not tidewater_private.is_pruned(hashed_key) then
        insert into tidewater_private.sends as s (key, sender, destination, recipient, asset, amount, reference, expires_at)
        values (arg.key, arg.sender, arg.destination, arg.recipient, arg.asset,
                round(pay.amount, decimals), arg.reference, pay.expires_at)
        on conflict (sender, key) do nothing
        returning s.id into id;
    end if;
    -- The insert has waited for any `prune` that was moving this key, so the check must follow it.
    if id is not null and not tidewater_private.is_pruned(hashed_key) then
        perform tidewater_private.require_open_gate(sender);
        if batch is not true then
            perform tidewater_private.require_first_send();
        end if;
        perform tidewater_private.require_debit(
            (0, id, sender, destination, recipient, asset, round(amount, decimals), reference)::tidewater_private.payment);
        insert into tidewater_private.queue (destination, xid, send, bytes)
        values (arg.destination, pg_current_xact_id()::text::bigint, id, bytes);
        return id;
    elsif id is not null then
        delete from tidewater_private.sends s where s.sender = arg.sender and s.key = arg.key;
    end if;

    select s.id, (s.destination, s.recipient, s.asset, s.amount, s.reference, s.expires_at) is not distinct from
                 (arg.destination, arg.recipient, arg.asset, pay.amount, arg.reference, pay.expires_at)
    into id, is_same from tidewater_private.sends s where s.sender = arg.sender and s.key = arg.key;
    if not found then
        select p.send, p.contents_hash = tidewater_private.contents_hash(destination, recipient, asset, amount, reference, expires_at)
        into id, is_same from tidewater_private.pruned_keys p where p.key_hash = hashed_key;
    end if;
    if id is null then
        raise serialization_failure using message = format('the owner has just dropped the idempotency key %L', key);
    elsif not is_same then
        raise unique_violation using
            message = format('%L has already used the idempotency key %L for a different send', sender, key);
    end if;
    -- The first send may be visible although a standby lacks it. A commit waits for the standby, and so
    -- for everything before it, only if its transaction has written to the WAL.
    perform pg_logical_emit_message(true, 'tidewater', '');
    return id;
end $$;
