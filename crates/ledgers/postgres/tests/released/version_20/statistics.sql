-- Keeps the details of payments out of the planner's statistics.

-- Stops the gathering of statistics on some columns, and deletes those that exist. The estimates of any
-- caller's plan would show their samples.
--
-- Without a superuser, only a change of a column's type deletes them, and that needs the column to be in
-- no view. So each such view is replaced by an empty one meanwhile, which keeps its dependents.
create or replace function tidewater_private.drop_statistics(target regclass, variadic names name[]) returns void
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
