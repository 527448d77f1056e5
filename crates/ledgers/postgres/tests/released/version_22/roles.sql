-- The roles and their privileges. The installer runs this file every time, after the migrations.
--
-- It sets all privileges of each object that is new, and of each function that anybody may call, as after
-- the restore of a dump. On any other object it only adds the roles that have no privilege at all, because
-- they are new or a dump was restored without them. So the owner's own grants and revocations stay.
do $$
declare
    prefix text := current_setting('tidewater.role_prefix');
    app text := prefix || '_app';        -- reads outcomes, and pays through the owner's functions
    sender text := prefix || '_sender';  -- also calls tidewater.pay, and so can pay from any account
    agent text := prefix || '_agent';    -- makes the connector's calls, and reads no table
    existing oid[] := current_setting('tidewater.existing_objects');
    -- By name, the roles that could call each function which this upgrade has dropped.
    dropped jsonb := (
        select jsonb_object_agg(replace(f.name, 'tidewater.send', 'tidewater.pay'), f.grantees::text)
        from jsonb_to_recordset(current_setting('tidewater.earlier_functions')::jsonb) f (oid oid, name text, grantees text[])
        where not exists (select from pg_proc p where p.oid = f.oid));
    -- The example's functions that the owner had renamed or dropped before this upgrade.
    removed text[] := nullif(current_setting('tidewater.removed_functions', true), '');
    inherited text[];
    is_unset boolean;
    has_example boolean := to_regprocedure('ledger_private.debit(text, text, numeric)') is not null;
    privileged text[] := array(
        select distinct pg_get_userbyid(grantee) from pg_namespace n, lateral (
            select nspacl union all select relacl from pg_class where relnamespace = n.oid
            union all select proacl from pg_proc where pronamespace = n.oid) o (acl), aclexplode(acl)
        where nspname in ('tidewater', 'tidewater_private') or has_example and nspname = 'ledger');
    new_roles text[] := '{}';
    name text;
    object record;
begin
    foreach name in array array[app, sender, agent] loop
        -- Any member of a role can set its password, and could then log in as it.
        if exists (select from pg_roles where rolname = name and rolcanlogin) then
            raise sqlstate 'TW002' using message = format(
                'the role %1$I can log in, so any of its members can take it over: give its user a login of its own '
                'in that role, and run ALTER ROLE %1$I NOLOGIN', name);
        elsif not exists (select from pg_roles where rolname = name) then
            execute format('create role %I', name);
            new_roles := new_roles || name;
        -- An owner who has no use for the senders' role may have revoked everything from it.
        elsif name <> all (privileged) and (name <> sender or agent <> all (privileged)) then
            new_roles := new_roles || name;
        end if;
    end loop;

    for object in
        select nspowner,
               o.*, case when o.name in ('tidewater', 'tidewater.ledgers', 'tidewater.assets', 'tidewater.sends',
                                         'tidewater.outcomes', 'tidewater.received') then array[app, sender]
                         when o.name ~ '^tidewater\.(flush|newest_step|outcomes_after|received_after)$' then array[app, sender]
                         -- The views call these as their caller, who cannot name them.
                         when o.name ~ '^tidewater_private\.(check_isolation|find_account)$' then '{public}'
                         when o.name in ('tidewater.pay', 'tidewater.pay_many') then array[sender]
                         when o.name = 'tidewater.request' and privilege = 'execute' then '{public}'
                         when o.name ~ '^tidewater_private(\.(schema_version|open|commit|confirm|poll|load|has_lease|decimals|close_gate))?$'
                              or o.name ~ '^tidewater_private\.(require_standby|replication|replication_as_owner|replay|describe|open_gate)$'
                             then array[agent]
                         when o.name ~ '^ledger(\.(accounts|entries|balances|pay|pay_many|notify))?$' then array[app]
                         else '{}' end as grantees
        from pg_namespace n, lateral (
            select n.oid, nspname::text, format('schema %I', nspname), 'usage', nspowner, nspacl
            union all
            select oid, nspname || '.' || relname, 'table ' || oid::regclass, 'select', relowner, relacl
            from pg_class where relnamespace = n.oid
            union all
            select oid, nspname || '.' || proname, 'routine ' || oid::regprocedure, 'execute', proowner,
                   coalesce(proacl, acldefault('f', proowner))
            from pg_proc where pronamespace = n.oid) o (oid, name, target, privilege, owner, acl)
        where nspname in ('tidewater', 'tidewater_private') or has_example and nspname in ('ledger', 'ledger_private')
    loop
        is_unset := object.oid <> all (existing)
            or object.privilege = 'execute' and 0 in (select grantee from aclexplode(object.acl))
               -- The owner may have added functions for its applications to the example's schema.
               and object.name !~ '^ledger\.(?!(pay|pay_many|notify|deposit|assign)$)';
        -- New objects get privileges for PUBLIC, and for the roles in ALTER DEFAULT PRIVILEGES.
        for name in
            select distinct case grantee when 0 then 'public' else grantee::regrole::text end
            from aclexplode(object.acl) where grantee <> object.owner and is_unset
        loop
            execute format('revoke all on %s from %s', object.target, name);
        end loop;
        -- Tidewater's functions call the owner's, which may belong to another role.
        if is_unset and object.privilege = 'execute' and object.owner <> object.nspowner then
            execute format('grant execute on %s to %s', object.target, object.nspowner::regrole);
        end if;
        -- A function that replaces another is for the same roles, and so is its form for sets.
        inherited := dropped ->> replace(object.name, '.pay_many', '.pay');
        if 'public' <> all (inherited) and object.oid <> all (existing) then
            object.grantees := inherited || array(select unnest(object.grantees) intersect select unnest(new_roles));
        -- An owner who has renamed or dropped the example's function may have checks that a new one would bypass.
        elsif replace(object.name, '.pay_many', '.pay') = any (removed) and object.oid <> all (existing)
              and to_regnamespace('ledger') = any (existing) then
            object.grantees := '{}';
        end if;
        foreach name in array object.grantees loop
            if is_unset or name = any (new_roles) then
                execute format('grant %s on %s to %I', object.privilege, object.target, name);
            end if;
        end loop;
    end loop;
end $$;
