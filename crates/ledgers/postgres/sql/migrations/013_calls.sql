-- One statement sends from one place only, and the planner's statistics hold no payment's details.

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
    for attribute in
        select attname, attnum, format_type(atttypid, atttypmod)
                                || coalesce(' collate ' || nullif(attcollation, 0)::regcollation, '') as type,
               exists (select from pg_stats s, pg_identify_object('pg_class'::regclass, target, 0) t
                       where (s.schemaname, s.tablename, s.attname) = (t.schema::name, t.name::name, a.attname)) as has_statistics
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

select tidewater_private.drop_statistics('tidewater_private.sends', 'key', 'sender', 'recipient', 'amount', 'reference'),
       tidewater_private.drop_statistics('tidewater_private.received', 'sender', 'recipient', 'amount', 'reference', 'detail'),
       tidewater_private.drop_statistics('tidewater_private.outcomes', 'detail');
