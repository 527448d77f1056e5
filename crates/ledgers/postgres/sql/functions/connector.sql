-- The calls of connector.proto for ordinary steps, which only the agent's role may make.
--
-- SQLSTATE TW001 means that the caller is fenced, and TW002 that the operator must act.
-- The planner settings and the LATERAL subqueries force lookups by key. Otherwise a plan that was cached
-- while a table was small would scan all of it in every step.

-- How a recipient or a reference was written: false for text, true for plain hexadecimal, and otherwise the value
-- itself. A long one does not fit in `extra`, so a replay writes its bytes in plain hexadecimal.
create or replace function tidewater_private.spelling(value text) returns json
language sql stable
return case when not starts_with(value, E'\\x') then json 'false'
            when octet_length(value) > 130 or value = tidewater_private.to_hex_text(value) then json 'true'
            else to_json(value) end;

create or replace function tidewater_private.result(last tidewater_private.last_step) returns tidewater_private.step_result
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan set timezone = 'UTC' as $$
declare
    result tidewater_private.step_result := (
        select (last.step, last.refused, last.reasons, array_agg(id), array_agg(destination), array_agg(sender),
                array_agg(tidewater_private.to_bytes(recipient)), array_agg(coalesce(asset, '')),
                array_agg(coalesce(amount::text, '')),
                array_agg(tidewater_private.to_bytes(reference)),
                array_agg(coalesce(floor(extract(epoch from expires_at) * 1000)::bigint, 0)), array_agg(key),
                -- What else a replay needs to store the same row again (replay.sql).
                array_agg(json_build_array(login, sent_at, expires_at, tidewater_private.spelling(recipient),
                                           tidewater_private.spelling(reference))::text))::tidewater_private.step_result
        from (select s.* from unnest(last.taken) with ordinality t (id, place),
                   lateral (select * from tidewater_private.sends where id = t.id limit 1) s
              order by place) sends);
begin
    if coalesce(cardinality(result.ids), 0) < cardinality(last.taken) then
        perform tidewater_private.report_missing(last.taken);
    end if;
    return result;
end $$;

-- Fails if anybody may call a function that acts with the owner's privileges. The views need two harmless
-- ones, and the owner creates three after the installation, in a schema that applications cannot use.
create or replace function tidewater_private.require_private_functions() returns void
language plpgsql as $$
declare
    exposed text := (
        select string_agg(oid::regproc::text, ', ' order by oid::regproc::text) from pg_proc
        where pronamespace in ('tidewater'::regnamespace, 'tidewater_private'::regnamespace) and prosecdef
          and proname not in ('check_isolation', 'find_account', 'apply', 'debit', 'account')
          and has_function_privilege('public', oid, 'execute'));
begin
    if exposed is not null then
        raise sqlstate 'TW002' using message = format(
            'run `tidewater postgres install` to set this database''s privileges again: PUBLIC may call %s', exposed);
    end if;
end $$;

-- `Open`. It always writes, so its commit waits until the synchronous standbys have everything before it.
-- That matters because a step whose wait was cut short is visible here, though a standby may lack it.
--
-- It returns null, and gives nobody the lease, until it has reordered the queue of a logical copy.
create or replace function tidewater_private.open(new_lease bigint, name text) returns tidewater_private.step_result
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off as $$
declare
    max_rows constant integer := 100000;
    server text := (select system_identifier from pg_control_system());
    known_name text;
    is_copy boolean;
    reordered bigint := 0;
begin
    perform tidewater_private.require_durability();
    perform tidewater_private.require_private_functions();
    if current_setting('server_encoding') <> 'UTF8' then
        raise sqlstate 'TW002' using message = 'the database''s encoding must be UTF8';
    elsif to_regprocedure('tidewater_private.apply(tidewater_private.effect[])') is null then
        raise sqlstate 'TW002' using message = 'the database has no function tidewater_private.apply to credit '
            'accounts: create it as docs/building/postgres.md describes, or install with --example-ledger';
    end if;
    select ledger, written_by is distinct from server || '/' || xmin into known_name, is_copy
    from tidewater_private.lease for update;
    if known_name <> name then
        raise sqlstate 'TW002' using message = format('this database is the ledger %s, not %s', known_name, name);
    end if;
    -- Another server's transaction ids say nothing here. Without them, sends leave in the order of their
    -- own ids, and before every send that commits later.
    if is_copy then
        update tidewater_private.queue set xid = 0
        where ctid = any (array(select ctid from tidewater_private.queue where xid <> 0 limit max_rows));
        get diagnostics reordered = row_count;
    end if;
    if reordered = max_rows then
        update tidewater_private.lease set lease = 0, written_by = null;
        return null;
    end if;
    update tidewater_private.lease
    set lease = new_lease, ledger = name, written_by = server || '/' || pg_current_xact_id()::xid,
        copy = case when is_copy then gen_random_uuid() else copy end;
    perform set_config('tidewater.column_types', tidewater_private.column_types(), false);
    perform tidewater_private.restore_durability();
    return (select tidewater_private.result(s) from tidewater_private.last_step s);
end $$;

-- The assets' decimals, with which the connector writes the effects' amounts.
create or replace function tidewater_private.decimals() returns table (asset text, decimals integer)
language sql stable security definer set search_path = pg_catalog, pg_temp as $$
    select name, decimals from tidewater_private.assets
$$;

-- Fails unless the lease is current. The row lock excludes `open` and every other step until this transaction ends.
create or replace function tidewater_private.lock_lease(held_lease bigint) returns void
language plpgsql as $$
begin
    perform from tidewater_private.lease where lease = held_lease and lease <> 0 for update;
    if not found then
        raise sqlstate 'TW001' using message = 'another agent has taken the lease';
    end if;
end $$;

-- Checks the lease and the step's number, and stores the register and the records.
create or replace function tidewater_private.begin_step(held_lease bigint, this_step bigint, request jsonb,
                                             logs integer[], positions bigint[], blobs bytea[])
returns tidewater_private.last_step
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    last tidewater_private.last_step;
    prefix record;
begin
    perform tidewater_private.lock_lease(held_lease);
    delete from tidewater_private.last_step where step = this_step - 1 returning * into last;
    if not found then
        raise sqlstate 'TW001' using message = format('step %s is not the next step', this_step);
    end if;

    if request -> 'ledgers' <> '[]' or request -> 'assets' <> '[]' then
        insert into tidewater_private.ledgers
        select * from jsonb_to_recordset(request -> 'ledgers') l (name text, max_data bigint)
        on conflict (name) do update set max_data = excluded.max_data;
        insert into tidewater_private.assets
        select * from jsonb_to_recordset(request -> 'assets') a (name text, decimals integer, home text)
        on conflict (name) do update set decimals = excluded.decimals, home = excluded.home;
    end if;
    -- `prune` compares this time with both the sends' and the steps', so the later one keeps every proof.
    insert into tidewater_private.records (log, position, stored_at, data)
    select log, position, greatest(now(), tidewater_private.step_time()), blobs[max(place)]
    from unnest(logs, positions) with ordinality r (log, position, place)
    group by log, position
    on conflict (log, position) do update set data = excluded.data, stored_at = excluded.stored_at;
    -- A deletion starts where the last one ended, so that it does not read dead rows again.
    select last.deleted || coalesce(jsonb_object_agg(log, 0), '{}') into last.deleted
    from unnest(logs, positions) r (log, position) where position < (last.deleted ->> log::text)::bigint;
    for prefix in select * from jsonb_to_recordset(request -> 'deletions') d (log integer, before bigint) loop
        delete from tidewater_private.records
        where log = prefix.log and position >= coalesce((last.deleted ->> prefix.log::text)::bigint, 0) and position < prefix.before;
        last.deleted := last.deleted || jsonb_build_object(prefix.log, prefix.before);
    end loop;
    last.released := last.released || (request -> 'releases');
    if request -> 'released_ranges' <> '[]' then
        perform tidewater_private.release_ranges(request -> 'released_ranges');
    end if;
    return last;
end $$;

-- `Commit`. `request` is the `CommitRequest` as JSON, without its records and its effects.
create or replace function tidewater_private.commit(held_lease bigint, this_step bigint, request jsonb,
                                                    logs integer[], positions bigint[], blobs bytea[],
                                                    effects tidewater_private.effect[] default '{}')
returns tidewater_private.step_result
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off set work_mem = '64MB' as $$
declare
    last tidewater_private.last_step;
    received record;
    shown_step constant bigint := this_step + tidewater_private.era_offset();
    is_replay constant boolean := request ? 'recorded_sends';
    last_old_id bigint;
    own_watermark tid;
    due tidewater_private.unposted[];
    credits tidewater_private.unposted[] := '{}';
    debits tidewater_private.unposted[] := '{}';
    -- The connector's settings (connection.rs), which a RESET ALL in the owner's code would undo for the session.
    settings constant jsonb := (
        select jsonb_object_agg(name, current_setting(name, true))
        from unnest('{search_path, default_transaction_isolation, lock_timeout, statement_timeout,
                      idle_session_timeout, transaction_timeout, tcp_keepalives_idle, tcp_keepalives_interval,
                      tcp_keepalives_count, tcp_user_timeout}'::text[]) name);
begin
    perform tidewater_private.require_durability();
    if request @> '{"needs_second_copy": true}' then
        perform tidewater_private.require_standby();
    end if;
    perform set_config('tidewater.raises', request ->> 'raises', true), set_config('tidewater.step_time', request ->> 'time_ms', true);
    last := tidewater_private.begin_step(held_lease, this_step, request, logs, positions, blobs);
    last.step := this_step;
    if not is_replay then
        last_old_id := tidewater_private.set_gate(this_step);
    end if;
    if shown_step <> this_step then
        effects := array(select (shown_step, index, kind, source, sequence, sender, recipient, asset, amount,
                                 reference, send)::tidewater_private.effect from unnest(effects));
    end if;
    -- The owner's tables can record this, so that its own views can follow the watermark too.
    perform set_config('tidewater.step', shown_step::text, true);
    -- The views show the owner's code every earlier step, although `confirm` may still be waiting for its commit.
    insert into tidewater_private.watermark values (shown_step - 1) returning ctid into own_watermark;
    perform tidewater_private.record_outcomes(shown_step, request);
    last.refused := '{}';
    last.reasons := '{}';
    last.taken := '{}';
    if (select min(retry_at) from tidewater_private.unposted) <= now() then
        due := tidewater_private.due_unposted((request ->> 'max_returns')::integer);
        credits := array(select u from unnest(due) u where u.kind <> 'debit');
        debits := array(select u from unnest(due) u where u.kind = 'debit');
    end if;
    if effects <> '{}' or credits <> '{}' or request -> 'returned' <> '[]'
       or (select min(retry_at) from tidewater_private.pending_returns) <= now() then
        received := tidewater_private.receive(shown_step, request, credits, effects);
        if received.refused is not null then
            last.refused := received.refused;
            last.reasons := received.reasons;
            perform tidewater_private.limit_refusals(shown_step, last.released);
        end if;
    end if;
    -- Debits follow the credits, which may cover them.
    if debits <> '{}' then
        perform tidewater_private.post_debits(debits);
    end if;
    if is_replay then
        last.taken := tidewater_private.put_back_sends(shown_step, request);
        perform tidewater_private.shut_gate(this_step);
    elsif request -> 'takes' <> '[]' then
        last.taken := (tidewater_private.take(request -> 'takes')).taken;
    end if;
    insert into tidewater_private.last_step select (last).*;
    perform tidewater_private.restore_durability();
    delete from tidewater_private.watermark where ctid = own_watermark;
    perform set_config(key, value, false) from jsonb_each_text(settings) where value <> current_setting(key, true);
    -- No rollback undoes this, so it follows all that may fail.
    if last_old_id is not null then
        perform setval('tidewater_private.sends_id_seq', last_old_id);
    end if;
    return tidewater_private.result(last);
end $$;

-- `Poll`. A return or an unposted entry that is due counts as a waiting send, so that the agent makes a step for it.
create or replace function tidewater_private.poll(held_lease bigint) returns text[]
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    if not exists (select from tidewater_private.lease where lease = held_lease and lease <> 0) then
        raise sqlstate 'TW001' using message = 'another agent has taken the lease';
    end if;
    if (select min(retry_at) from tidewater_private.pending_returns) <= now()
       or (select min(retry_at) from tidewater_private.unposted) <= now() then
        return array(select name from tidewater_private.ledgers limit 1024);
    end if;
    return (tidewater_private.take((
        select jsonb_agg(jsonb_build_object('destination', name, 'max_sends', 0, 'max_bytes', 0))
        from tidewater_private.ledgers))).unfinished[:1024];
end $$;

-- `Load`.
create or replace function tidewater_private.load(wanted_log integer, start bigint, max_records bigint, max_bytes bigint)
returns table (place bigint, blob bytea)
language plpgsql stable security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    for place, blob in
        select r.position, r.data from tidewater_private.records r
        where r.log = wanted_log and r.position >= start order by r.position limit max_records
    loop
        return next;
        max_bytes := max_bytes - length(blob);
        exit when max_bytes <= 0;
    end loop;
end $$;

-- Whether a lease is current, and `shown_step` is the last. It waits for no step, so the agent can ask
-- before it answers a caller.
create or replace function tidewater_private.has_lease(held_lease bigint, shown_step bigint) returns boolean
language plpgsql stable security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return exists (select from tidewater_private.lease where lease = held_lease and lease <> 0)
           and exists (select from tidewater_private.last_step where step = shown_step);
end $$;
