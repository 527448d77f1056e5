-- Finds what an earlier installation has left. The installer runs this file every time, before the
-- migrations, with the prefix that its caller asked for, or none, in `tidewater.role_prefix`.

-- roles.sql leaves the privileges of these objects alone.
select set_config('tidewater.existing_objects', array(
    select object from pg_namespace n, lateral (
        select n.oid union all
        select oid from pg_class where relnamespace = n.oid union all
        select oid from pg_proc where pronamespace = n.oid) objects (object)
    where nspname in ('tidewater', 'tidewater_private', 'ledger', 'ledger_private'))::text, true);

-- All databases of a server share its roles, so a wrong prefix would give this ledger to another's.
do $$
declare
    wanted text := nullif(current_setting('tidewater.role_prefix'), '');
    known text[] := '{}';
    other text;
begin
    if to_regclass('tidewater_private.installation') is not null then
        known := array(select role_prefix from tidewater_private.installation);
    elsif to_regnamespace('tidewater_private') is not null then
        -- Version 6 did not store the prefix, and granted its privileges under each that it was given.
        known := array(select left(r.rolname, -6) from pg_proc p, aclexplode(p.proacl) a, pg_roles r
                       where p.oid = to_regproc('tidewater_private.commit') and r.oid = a.grantee and r.rolname ~ '_agent$'
                         and exists (select from pg_roles where rolname = left(r.rolname, -6) || '_sender'));
    end if;

    if known <> '{}' and wanted <> all (known) or cardinality(known) > 1 and wanted is null then
        raise sqlstate 'TW002' using message = format(
            'this database was installed with --role-prefix %s: give that prefix', array_to_string(known, ' or '));
    elsif known = '{}' and wanted is null and exists (
        select from pg_shdepend d, pg_database b
        where d.refobjid = to_regrole('tidewater_agent') and d.classid = 'pg_proc'::regclass and d.deptype = 'a'
          and b.oid = d.dbid and b.datname <> current_database()) then
        raise sqlstate 'TW002' using message =
            'a ledger in another database of this server has the role tidewater_agent: give this one its own --role-prefix';
    end if;
    wanted := coalesce(wanted, known[1], 'tidewater');
    if octet_length(wanted) > 56 then
        raise sqlstate 'TW002' using message = 'the role prefix may have at most 56 bytes';
    end if;
    perform set_config('tidewater.role_prefix', wanted, true);

    for other in
        select format('revoke all on schema %1$I from %2$I; revoke all on all tables in schema %1$I from %2$I;
                       revoke all on all functions in schema %1$I from %2$I', nspname, rolname)
        from unnest(known) prefix, pg_roles, pg_namespace
        where prefix <> wanted and rolname in (prefix || '_app', prefix || '_sender', prefix || '_agent')
          and (nspname in ('tidewater', 'tidewater_private') or nspname = 'ledger' and to_regnamespace('ledger_private') is not null)
    loop
        execute other;
    end loop;
end $$;

-- Who may call each function. roles.sql gives the same to a function that replaces one of them.
select set_config('tidewater.earlier_functions', coalesce(jsonb_agg(jsonb_build_object(
    'oid', oid, 'name', pronamespace::regnamespace || '.' || proname,
    'grantees', array(select case grantee when 0 then 'public' else pg_get_userbyid(grantee) end from aclexplode(proacl)))), '[]')::text, true)
from pg_proc where pronamespace::regnamespace::text in ('tidewater', 'tidewater_private', 'ledger') and proacl is not null;
