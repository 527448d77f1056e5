-- One statement sends from one place only, the planner's statistics hold no payment's details, and
-- neither a table that is swapped during a step nor the company of other effects refuses one.

-- A random value. It is declared immutable so that the planner computes it, once for each plan.
create function tidewater_private.planned_id() returns text
language plpgsql immutable set search_path = pg_catalog, pg_temp as $$
begin
    return gen_random_uuid();
end $$;

-- Identifies the place in a running statement from which it is called. This function is never inlined,
-- and each place plans it anew. Unlike `planned_id`, it lets the planner merge equal calls of `send`.
create function tidewater_private.place_id() returns text
language sql stable security definer set search_path = pg_catalog, pg_temp
return tidewater_private.planned_id();

-- Whether that holds. A server that shares an SQL function's plan between its callers gives false.
create function tidewater_private.has_place_ids() returns boolean
language sql immutable security definer set search_path = pg_catalog, pg_temp
return tidewater_private.place_id() <> tidewater_private.place_id();

-- Fails if the calling statement has already sent from another place, and otherwise returns false.
-- A stable function has its caller's snapshot, which hides what that statement has written.
create function tidewater_private.check_place(place text) returns boolean
language plpgsql stable security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off as $$
declare
    last_send bigint := nullif(current_setting('tidewater.last_send', true), '');
begin
    if last_send is not null and place is distinct from current_setting('tidewater.last_place', true)
       and not exists (select from tidewater_private.sends where id = last_send) then
        raise cardinality_violation using message =
            'one statement has called tidewater.send twice: write select * from tidewater.send(...), once in a statement';
    end if;
    perform set_config('tidewater.last_place', place, true);
    return false;
end $$;

-- The default of `send`'s last argument, which the planner inlines. `select (send(...)).*` makes one call
-- for each column, and each is a place of its own. A batch calls one place many times.
create or replace function tidewater_private.has_statement_sent() returns boolean
language sql stable
return tidewater_private.check_place(
    case when tidewater_private.has_place_ids() then tidewater_private.place_id() else tidewater_private.planned_id() end);

-- Stops the gathering of statistics on some columns, and deletes those that exist. The estimates of any
-- caller's plan would show their samples.
--
-- Without a superuser, only a change of a column's type deletes them, and that needs the column to be in
-- no view. So each such view is replaced by an empty one meanwhile, which keeps its dependents.
create function tidewater_private.drop_statistics(target regclass, variadic names name[]) returns void
language plpgsql as $$
declare
    attribute record;
    view record;
    restore text;
begin
    if not names <@ array(select attname from pg_attribute where attrelid = target) then
        raise undefined_column using message = format('%s does not have all of the columns %s', target, names);
    end if;
    for attribute in
        select attname, attnum, format_type(atttypid, atttypmod)
                                || coalesce(' collate ' || nullif(attcollation, 0)::regcollation, '') as type,
               exists (select from pg_stats s, pg_class c, pg_namespace n
                       where c.oid in (select target union select relid from pg_partition_tree(target)) and n.oid = c.relnamespace
                         and (s.schemaname, s.tablename, s.attname) = (n.nspname, c.relname, a.attname)) as has_statistics
        from pg_attribute a where attrelid = target and attname = any (names)
    loop
        execute format('alter table %s alter %I set statistics 0', target, attribute.attname);
        continue when not attribute.has_statistics;
        restore := '';
        for view in
            select c.oid, format('create or replace view %s %s as ', c.oid::regclass,
                                 'with (' || array_to_string(c.reloptions, ', ') || ')') as head,
                   pg_get_viewdef(c.oid) as query
            from pg_class c where c.relkind = 'v' and c.oid in (
                select r.ev_class from pg_depend d join pg_rewrite r on r.oid = d.objid
                where d.classid = 'pg_rewrite'::regclass and d.refobjid = target and d.refobjsubid = attribute.attnum)
        loop
            restore := restore || view.head || view.query;
            execute view.head || 'select ' || (
                select string_agg(format('null::%s %s as %I', format_type(atttypid, atttypmod),
                                         'collate ' || nullif(attcollation, 0)::regcollation, attname), ', ' order by attnum)
                from pg_attribute where attrelid = view.oid and attnum > 0);
        end loop;
        execute format('alter table %s alter %I type %s; %s', target, attribute.attname, attribute.type, restore);
    end loop;
end $$;

select tidewater_private.drop_statistics('tidewater_private.sends', 'key', 'sender', 'recipient', 'amount', 'reference');
select tidewater_private.drop_statistics('tidewater_private.received', 'sender', 'recipient', 'amount', 'reference', 'detail');
select tidewater_private.drop_statistics('tidewater_private.outcomes', 'detail');

-- What decides which rows a relation's name stands for, as the caller's snapshot shows it.
create function tidewater_private.definition(relation oid) returns text
language plpgsql stable as $$
begin
    return (select (c.relfilenode, n.nspname, c.relname, c.relispartition,
                    array(select xmin from pg_rewrite where ev_class = c.oid order by oid))::text
            from pg_class c join pg_namespace n on n.oid = c.relnamespace where c.oid = relation);
end $$;

-- Calls the owner's function once. A call that fails, and any probe, is undone.
create or replace function tidewater_private.call_owner(effects tidewater_private.effect[], is_probe boolean,
                                                        out refusals tidewater_private.refusal[], out failure tidewater_private.failure)
language plpgsql as $$
declare
    -- A table that was rewritten or swapped in after a statement's snapshot looks empty to that statement.
    -- This cursor has the snapshot from before the call, and reads the locks after it. The call itself has
    -- rewritten or created the tables that it holds exclusively.
    earlier cursor for
        select array_agg(relation), array_agg(tidewater_private.definition(relation))
        from (select relation from pg_locks where pid = pg_backend_pid() and locktype = 'relation'
              group by relation having not bool_or(mode = 'AccessExclusiveLock')) used;
    relations oid[];
    definitions text[];
    changed regclass;
    context text;
    table_name text;
    constraint_name text;
begin
    if not is_probe then
        open earlier;
    end if;
    refusals := array(select (r.index, case when tidewater_private.is_utf8(r.reason) then coalesce(r.reason, 'declined')
                                            else 'declined' end, null)::tidewater_private.refusal
                      from tidewater_private.apply(effects) r (index, reason) where r.index is not null);
    -- A deferred constraint would otherwise fail at commit, where no single effect can be blamed.
    set constraints all immediate;
    if is_probe then
        raise sqlstate 'TW000';
    end if;
    fetch earlier into relations, definitions;
    close earlier;
    select relation into changed from unnest(relations, definitions) used (relation, definition)
    where (definition = tidewater_private.definition(relation)) is not true limit 1;
    if changed is not null then
        raise serialization_failure using message = format('%s was rewritten or replaced during the step', changed);
    elsif exists (select index from unnest(refusals) except select index from unnest(effects)) then
        raise sqlstate 'TW002' using message = 'tidewater_private.apply has refused an index that is not in its batch';
    end if;
exception when sqlstate 'TW000' then
when others or assert_failure then
    -- Deadlocks, shutdowns, lock timeouts and a read-only database fail the whole step, and so does a
    -- cancellation, which OTHERS excludes.
    if left(sqlstate, 2) in ('40', '57', '72', 'TW') or sqlstate in ('55P03', '55006', '25006') then
        raise;
    end if;
    get stacked diagnostics context = pg_exception_context, table_name = table_name, constraint_name = constraint_name;
    refusals := null;
    failure := (sqlstate,
                case when tidewater_private.is_utf8(sqlerrm) then left(sqlerrm, 1000) else 'SQLSTATE ' || sqlstate end,
                concat_ws(' ', sqlstate, table_name, constraint_name),
                -- A lost connection, exhausted resources, an I/O error and corruption are never a decision.
                left(sqlstate, 2) not in ('08', '53', '58', 'XX') and (sqlstate = 'P0001' or
                    tidewater_private.is_utf8(context) and split_part(context, E'\n', 1) ~ '^[^"]*\mRAISE\M'));
end $$;

-- Finds the first effect with which a batch fails, where none fails alone. `failure` is the batch's. Only a
-- RAISE refuses that effect. Otherwise the step fails with SQLSTATE TW004, and the agent gives it a later one.
create or replace function tidewater_private.first_conflict(effects tidewater_private.effect[], failure tidewater_private.failure,
                                                            overdue jsonb) returns tidewater_private.refusal
language plpgsql as $$
declare
    passing integer := 0;
    failing integer := cardinality(effects);
    middle integer;
    probed tidewater_private.failure;
begin
    while failing - passing > 1 loop
        middle := (passing + failing) / 2;
        probed := (tidewater_private.call_owner(effects[:middle], true)).failure;
        if probed is null then
            passing := middle;
        else
            failing := middle;
            failure := probed;
        end if;
    end loop;
    if (effects[failing]).kind = 'return' then
        return ((effects[failing]).index, null::text, 'it fails only together with another: ' || failure.message);
    elsif failure.is_explicit then
        return tidewater_private.judge(effects[failing], failure, overdue);
    end if;
    raise sqlstate 'TW004' using message = failure.message, hint = (effects[failing]).source,
                                 column = coalesce((effects[failing]).sequence::text, '');
end $$;

-- Keeps the returns that have failed, each with an exponential backoff, and forgets the others. One that
-- would pass alone has no backoff.
create or replace function tidewater_private.postpone_returns(offered tidewater_private.effect[], refusals jsonb) returns void
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    delete from tidewater_private.pending_returns where send = any (array(
        select e.send from unnest(offered) e where refusals -> e.index::text -> 0 is distinct from 'null'));
    insert into tidewater_private.pending_returns as p (send, retry_at, detail)
    select e.send, now(), refusals -> e.index::text ->> 1 from unnest(offered) e where refusals -> e.index::text -> 0 = 'null'
    on conflict (send) do update
    set retry_at = case when starts_with(excluded.detail, 'it fails only together') then now()
                        else now() + least((now() - p.since) / 4, interval '1 hour') end,
        detail = excluded.detail;
end $$;

-- Whether a lease is current. It waits for no step, so the agent can ask before it answers a caller.
create function tidewater_private.has_lease(held_lease bigint) returns boolean
language sql stable security definer set search_path = pg_catalog, pg_temp
return exists (select from tidewater_private.lease where lease = held_lease and lease <> 0);
