-- Idempotency keys that outlast pruning, and a `send` that stores only what can be read back.

-- What is left of each pruned send. Only the owner deletes these rows, after which a key pays again.
create table tidewater_private.pruned_keys (
    key_hash bytea primary key,
    contents_hash bytea,
    send bigint,
    sent_at timestamptz
) with (vacuum_truncate = off);

-- The first 16 bytes of the SHA-256 of some fields, in a form that no setting of the session changes.
create function tidewater_private.hash(variadic fields text[]) returns bytea
language sql stable
return substr(sha256(convert_to(to_json(fields)::text, 'UTF8')), 1, 16);

create function tidewater_private.contents_hash(
    destination text, recipient text, asset text, amount numeric, reference text, expires_at timestamptz) returns bytea
language sql stable
return tidewater_private.hash(destination, recipient, asset, trim_scale(amount)::text, reference,
                              extract(epoch from expires_at)::text);

-- Whether a key has been pruned, even if that was after this transaction's snapshot.
create function tidewater_private.is_pruned(wanted bytea) returns boolean
language plpgsql set enable_seqscan = off as $$
declare
    probe tid;
begin
    if current_setting('transaction_isolation') = 'read committed' then
        return exists (select from tidewater_private.pruned_keys where key_hash = wanted);
    end if;
    -- An insert meets a row that the snapshot hides, and then raises a serialization failure.
    insert into tidewater_private.pruned_keys values (wanted) on conflict do nothing returning ctid into probe;
    delete from tidewater_private.pruned_keys where ctid = probe;
    return probe is null;
end $$;

-- PostgreSQL checks the text that a client sends, but an error's message can cut a character in half.
-- A row with such text cannot be read by a driver, or restored from a dump.
create function tidewater_private.is_utf8(value text) returns boolean
language plpgsql as $$
begin
    perform convert_to(value, 'UTF8');
    return true;
exception when character_not_in_repertoire then
    return false;
end $$;

-- Replaces the invalid text that earlier versions accepted.
do $$ begin
    perform count(convert_to(key, 'UTF8')), count(convert_to(sender, 'UTF8')) from tidewater_private.sends;
    perform count(convert_to(detail, 'UTF8')) from tidewater_private.received;
exception when character_not_in_repertoire then
    update tidewater_private.sends set key = 'not UTF-8: ' || md5(key) where not tidewater_private.is_utf8(key);
    update tidewater_private.sends set sender = 'not UTF-8: ' || md5(sender) where not tidewater_private.is_utf8(sender);
    update tidewater_private.received set detail = 'not UTF-8' where not tidewater_private.is_utf8(detail);
end $$;

-- Whether the calling statement has itself made the transaction's last send. A stable function has its
-- caller's snapshot, which hides what that statement has written.
create function tidewater_private.has_statement_sent() returns boolean
language plpgsql stable security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
declare
    last_send bigint := nullif(current_setting('tidewater.last_send', true), '');
begin
    return last_send is not null and not exists (select from tidewater_private.sends where id = last_send);
end $$;

alter function tidewater.send rename to replaced_send;

-- Sends a transfer, or a notice if `asset` and `amount` are null, when the caller's transaction commits.
--
-- The caller vouches for the sender, and must debit it in the same transaction if `is_new` is true. So
-- whoever may call this function can create money. A repeat of a sender's `key` returns the first id.
--
-- `select (f()).*` makes one call for each column, and the second would report a repeat. PostgreSQL merges
-- the calls of a function that returns a set, unless an argument is a subquery. Then the second fails.
-- No caller gives the last argument, which serves to notice that.
create function tidewater.send(
    key text, sender text, destination text, recipient text, asset text, amount numeric,
    reference text default '', expires_at timestamptz default null,
    has_statement_sent boolean default tidewater_private.has_statement_sent())
returns table (id bigint, is_new boolean) rows 1
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
#variable_conflict use_column
<<arg>>
declare
    -- One argument's collation would otherwise apply to all of them, and conflict with the tables'.
    key text collate "C" := $1;
    sender text collate "C" := $2;
    destination text collate "C" := $3;
    recipient text collate "C" := $4;
    asset text collate "C" := $5;
    reference text collate "C" := $7;
    max_data bigint := (select l.max_data from tidewater_private.ledgers l where l.name = arg.destination);
    decimals integer := (select a.decimals from tidewater_private.assets a where a.name = arg.asset);
    bytes integer := length(tidewater_private.to_bytes(reference));
    hashed_key bytea;
    is_same boolean;
    problem text;
begin
    if current_setting('transaction_isolation') = 'serializable' then
        perform tidewater_private.check_isolation();
    end if;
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
                round(send.amount, decimals), arg.reference, send.expires_at)
        on conflict (sender, key) do nothing
        returning s.id into id;
    end if;
    -- The insert has waited for any `prune` that was moving this key, so the check must follow it.
    is_new := id is not null and not tidewater_private.is_pruned(hashed_key);
    if is_new then
        insert into tidewater_private.queue (destination, xid, send, bytes)
        values (arg.destination, pg_current_xact_id()::text::bigint, id, bytes);
        perform set_config('tidewater.last_send', id::text, true);
        return next;
        return;
    elsif id is not null then
        delete from tidewater_private.sends s where s.sender = arg.sender and s.key = arg.key;
    end if;

    select s.id, (s.destination, s.recipient, s.asset, s.amount, s.reference, s.expires_at) is not distinct from
                 (arg.destination, arg.recipient, arg.asset, send.amount, arg.reference, send.expires_at)
    into id, is_same from tidewater_private.sends s where s.sender = arg.sender and s.key = arg.key;
    if not found then
        select p.send, p.contents_hash = tidewater_private.contents_hash(destination, recipient, asset, amount, reference, expires_at)
        into id, is_same from tidewater_private.pruned_keys p where p.key_hash = hashed_key;
    end if;
    if id is null then
        raise serialization_failure using message = format('the owner has just dropped the idempotency key %L', key);
    elsif has_statement_sent and id::text = current_setting('tidewater.last_send', true) then
        raise cardinality_violation using message = format(
            'one statement has called tidewater.send twice with the key %L: write select * from tidewater.send(...)', key);
    elsif not is_same then
        raise unique_violation using
            message = format('%L has already used the idempotency key %L for a different send', sender, key);
    end if;
    -- The first send may be visible although a standby lacks it. A commit waits for the standby, and so
    -- for everything before it, only if its transaction has written to the WAL.
    perform pg_logical_emit_message(true, 'tidewater', '');
    return next;
end $$;

-- The new function takes over the old one's privileges, which the owner may have changed.
do $$
declare
    old oid := 'tidewater.replaced_send'::regproc;
    new oid := 'tidewater.send'::regproc;
    existing oid[] := current_setting('tidewater.existing_objects');
    statement text;
begin
    for statement in
        select format(case p.oid when new then 'revoke all on function tidewater.send from %s'
                                 else 'grant execute on function tidewater.send to %s' end,
                      case a.grantee when 0 then 'public' else a.grantee::regrole::text end)
        from pg_proc p, aclexplode(coalesce(p.proacl, acldefault('f', p.proowner))) a
        where p.oid in (old, new) order by p.oid = old
    loop
        execute statement;
    end loop;
    perform set_config('tidewater.existing_objects', array_replace(existing, old, new)::text, true);
end $$;
drop function tidewater.replaced_send;

-- Deletes up to `max_rows` of each kind of history from before `cutoff`, and returns how many it deleted.
-- Call it, each time in a transaction of its own, until it returns 0.
--
-- It keeps a hash of each key, sends that have no outcome, the records that prove the sends that it
-- keeps, and returns that the owner's function has not credited.
create or replace function tidewater_private.prune(cutoff timestamptz, max_rows integer default 10000) returns bigint
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
    shown bigint := (select max(step) from tidewater_private.watermark);
    ids bigint[];
    total bigint;
    deleted bigint;
    released record;
begin
    ids := array(select send from (select * from tidewater_private.outcomes o
                                   where not exists (select from tidewater_private.pending_returns where send = o.send)
                                   order by step limit max_rows) oldest
                 where at < cutoff and step <= shown);
    delete from tidewater_private.outcomes where send = any (ids);
    delete from tidewater_private.messages where send = any (ids);
    with pruned as (delete from tidewater_private.sends where id = any (ids) returning *)
    insert into tidewater_private.pruned_keys
    select tidewater_private.hash(sender, key),
           tidewater_private.contents_hash(destination, recipient, asset, amount, reference, expires_at), id, sent_at
    from pruned;

    delete from tidewater_private.received where ctid = any (array(
        select ctid from (select ctid, at, step from tidewater_private.received where kind <> 'return' or refusal is null
                          order by step, index limit max_rows) oldest
        where at < cutoff and step <= shown));
    get diagnostics deleted = row_count;
    total := cardinality(ids) + deleted;

    -- A send that never ends holds records back for a week at most, since they are every lane's.
    cutoff := least(cutoff, (
        select sent_at - interval '1 minute' from tidewater_private.sends s
        where sent_at > cutoff - interval '7 days' or exists (select from tidewater_private.outcomes where send = s.id)
        order by id limit 1));
    for released in select r.* from tidewater_private.last_step s, jsonb_each_text(s.released) r loop
        delete from tidewater_private.records where ctid = any (array(
            select ctid from (select ctid, stored_at from tidewater_private.records
                              where log = released.key::integer and position < released.value::bigint
                              order by position limit max_rows) oldest
            where stored_at < cutoff));
        get diagnostics deleted = row_count;
        total := total + deleted;
    end loop;
    return total;
end $$;
