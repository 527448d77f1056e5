-- A function of the owner's that is expanded into its columns cannot send twice, or hide a new send. A
-- batch may send from its loop too.
--
-- The settings that this uses last for one transaction. An application can set them too, but the first of
-- two calls overwrites whatever could hide the second.

-- The next number in this transaction. It is declared immutable so that the planner computes it, once
-- for each plan. So the places that call `send` are numbered in the order of their first calls.
create or replace function tidewater_private.planned_id() returns text
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
    return set_config('tidewater.places', (coalesce(nullif(current_setting('tidewater.places', true), '')::bigint, 0) + 1)::text, true);
end $$;

-- Returns whether the calling statement has sent, itself or from a loop over its rows. It fails if it has,
-- and `place` is newer than the last place that called: a statement's second place always follows its first,
-- while a loop returns to an older place. A stable function has its caller's snapshot, which hides what was
-- written since that statement began.
create or replace function tidewater_private.check_place(place text) returns boolean
language plpgsql stable security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
declare
    last_send bigint := nullif(current_setting('tidewater.last_send', true), '');
    last_place bigint := nullif(current_setting('tidewater.last_place', true), '');
    has_sent boolean := false;
begin
    if last_send is not null then
        has_sent := not exists (select from tidewater_private.sends where id = last_send);
    end if;
    if has_sent and (place::bigint <= last_place) is not true then
        raise cardinality_violation using message =
            'one statement has called tidewater.send twice: write select * from tidewater.send(...), once in a statement';
    end if;
    perform set_config('tidewater.last_place', place, true);
    return has_sent;
end $$;

-- The id of the first new send of the client's current statement, or null if it has made none.
create function tidewater_private.first_send() returns bigint
language sql stable
return case when current_setting('tidewater.statement', true) = extract(epoch from statement_timestamp())::text
            then current_setting('tidewater.first_send', true)::bigint end;

-- Whether a text of SQL expands a call of an owner's function into its columns, as `(f(x)).*` does. Any such
-- function counts, since one that is inlined is not on the stack. So does a text that cannot be parsed.
create function tidewater_private.expands_call(statement text) returns boolean
language plpgsql stable set enable_seqscan = off as $body$
declare
    ending constant text := '\)\s*\)\s*\.\s*\*';
    comment_or_literal constant text := $$--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$$;
    -- An expression in parentheses that nest up to eight deep, and then `.*`.
    expansion constant text := repeat('\((?:[^()]|', 7) || '\([^()]*\)' || repeat(')*\)', 7) || '\s*\.\s*\*';
    code text;
begin
    if (statement ~ ending) is not true then
        return false;
    end if;
    -- Within dollar quotes or a quoted name, `--` and `'` begin nothing, so such a text cannot be parsed.
    if statement ~ '\$\w*\$' or strpos(regexp_replace(
        regexp_replace(statement, comment_or_literal, chr(1), 'g'), '"[^"\u0001]*"', '', 'g'), '"') > 0 then
        return true;
    end if;
    code := regexp_replace(statement, comment_or_literal, ' ', 'g');
    return strpos(code, $$'$$) > 0 or regexp_replace(code, expansion, ' ', 'g') ~ ending or exists (
        select from regexp_matches(code, expansion, 'g') expanded,
                    regexp_matches(expanded[1], '("|[\w$\u0080-\uffff]+)\s*\(', 'g') called
        -- 16384 is the first id of an object that PostgreSQL did not create itself.
        where called[1] = '"' or exists (
            select from pg_proc p
            where p.proname in (called[1]::name, lower(called[1])::name) and p.oid >= 16384 and p.provolatile <> 'i'));
end $body$;

-- Whether a call stack names a function as a frame does: `schema.name(`, `name(` or `"name"`. The words
-- around it, and the kind of quotation marks, depend on the server's language.
create function tidewater_private.has_frame(stack text, schema_name text, function_name text) returns boolean
language sql immutable
return stack ~ format('(?:\s"?|%1$s"?\."?)%2$s"?\(|%3$s ?%2$s ?%3$s',
                      replace(regexp_replace(schema_name, '\W', '\\\&', 'g'), '"', '"+'),
                      replace(regexp_replace(function_name, '\W', '\\\&', 'g'), '"', '"+'), '["\u0080-\uffff]');

-- Fails if this call of `send` may be the second that PostgreSQL makes for one call of an owner's function.
-- The client's statement has sent before, and a repeat is one of its own new sends.
--
-- The two evaluations look exactly like a batch, so only the call stack can tell. It has the name of each
-- running function and the text of each statement. A name or a text that matches by chance fails a batch,
-- which is safe.
create function tidewater_private.check_callers(is_repeat boolean) returns void
language plpgsql set enable_seqscan = off as $$
declare
    stack text;
    is_expanded boolean;
    suspect text;
begin
    get diagnostics stack = pg_context;
    -- The client's statement may be very long, so it is searched only once.
    is_expanded := coalesce(nullif(current_setting('tidewater.is_expanded', true), ''),
        set_config('tidewater.is_expanded', (tidewater_private.expands_call(current_query()) is true)::text, true))::boolean
        or tidewater_private.expands_call(stack);
    if is_repeat or is_expanded then
        select p.oid::regproc into suspect from pg_proc p, replace(p.proname, '"', '""') quoted
        where p.oid >= 16384 and p.pronamespace not in ('tidewater'::regnamespace, 'tidewater_private'::regnamespace)
          and case when strpos(stack, p.proname) + strpos(stack, quoted) = 0 then false
                   else tidewater_private.has_frame(stack, (select nspname from pg_namespace where oid = p.pronamespace), p.proname) end
          and exists (select from pg_type t where t.oid = p.prorettype
                      and (t.oid = 'record'::regtype or t.typtype = 'c'
                           or exists (select from pg_type b where b.oid = t.typbasetype and b.typtype = 'c')))
        limit 1;
    end if;
    if suspect is not null or is_repeat and is_expanded then
        raise cardinality_violation using message = format(
            'one statement has called tidewater.send twice through %s, perhaps once for each column of its row: '
            'write select * from f(...), and give each row of a batch its own key', coalesce(suspect, 'a function'));
    end if;
end $$;

-- Remembers a new send. A function that generates its key would make one for each column of its row.
create function tidewater_private.on_new_send(id bigint, has_statement_sent boolean) returns void
language plpgsql as $$
declare
    first_send bigint := tidewater_private.first_send();
begin
    if first_send is null or first_send > id then
        perform set_config('tidewater.statement', extract(epoch from statement_timestamp())::text, true),
                set_config('tidewater.first_send', id::text, true), set_config('tidewater.is_expanded', '', true);
    elsif not has_statement_sent then
        perform tidewater_private.check_callers(false);
    end if;
    perform set_config('tidewater.last_send', id::text, true);
end $$;

-- Sends a transfer, or a notice if `asset` and `amount` are null, when the caller's transaction commits.
--
-- The caller vouches for the sender, and must debit it in the same transaction if `is_new` is true. So
-- whoever may call this function can create money. A repeat of a sender's `key` returns the first id.
--
-- `select (f()).*` makes one call for each column, and the second would report a repeat or send again. So
-- it fails instead. No caller gives the last argument, which serves to notice that.
create or replace function tidewater.send(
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
        perform tidewater_private.on_new_send(id, has_statement_sent);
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
    elsif not is_same then
        raise unique_violation using
            message = format('%L has already used the idempotency key %L for a different send', sender, key);
    end if;
    if not has_statement_sent and id >= tidewater_private.first_send() and exists (
        select from tidewater_private.queue q
        where q.destination = arg.destination and q.xid = pg_current_xact_id_if_assigned()::text::bigint and q.send = id) then
        perform tidewater_private.check_callers(true);
    end if;
    -- The first send may be visible although a standby lacks it. A commit waits for the standby, and so
    -- for everything before it, only if its transaction has written to the WAL.
    perform pg_logical_emit_message(true, 'tidewater', '');
    return next;
end $$;
