-- The roles and their privileges. The installer runs this file every time, after the migrations.
--
-- It sets the privileges only of the objects and the roles that this run has created, so the owner's own
-- grants, revocations and functions stay as they are.
do $$
declare
    prefix text := current_setting('tidewater.role_prefix');
    app text := prefix || '_app';        -- reads outcomes, and pays through the owner's functions
    sender text := prefix || '_sender';  -- also calls tidewater.pay, and so can pay from any account
    agent text := prefix || '_agent';    -- makes the connector's calls, and reads no table
    existing oid[] := current_setting('tidewater.existing_objects');
    -- The roles that could call the `tidewater.send` which this upgrade has dropped.
    earlier_senders text[] := nullif(current_setting('tidewater.earlier_senders', true), '');
    has_example boolean := to_regprocedure('ledger_private.debit(text, text, numeric)') is not null;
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
        end if;
    end loop;

    for object in
        select o.*, case when o.name in ('tidewater', 'tidewater.ledgers', 'tidewater.assets', 'tidewater.sends',
                                         'tidewater.outcomes', 'tidewater.received') then array[app, sender]
                         -- The views call these as their caller, who cannot name them.
                         when o.name ~ '^tidewater_private\.(check_isolation|find_account)$' then '{public}'
                         when o.name = 'tidewater.pay' then
                             case when earlier_senders is null or sender = any (new_roles) then earlier_senders || sender
                                  else earlier_senders end
                         when o.name ~ '^tidewater_private(\.(schema_version|open|commit|confirm|poll|load|has_lease|close_gate))?$' then array[agent]
                         when o.name ~ '^ledger(\.(accounts|entries|balances|pay|notify))?$' then array[app]
                         else '{}' end as grantees
        from pg_namespace n, lateral (
            select n.oid, nspname::text, format('schema %I', nspname), 'usage', nspowner, nspacl
            union all
            select oid, nspname || '.' || relname, 'table ' || oid::regclass, 'select', relowner, relacl
            from pg_class where relnamespace = n.oid
            union all
            select oid, nspname || '.' || proname, 'function ' || oid::regprocedure, 'execute', proowner,
                   coalesce(proacl, acldefault('f', proowner))
            from pg_proc where pronamespace = n.oid) o (oid, name, target, privilege, owner, acl)
        where nspname in ('tidewater', 'tidewater_private') or has_example and nspname in ('ledger', 'ledger_private')
    loop
        -- New objects get privileges for PUBLIC, and for the roles in ALTER DEFAULT PRIVILEGES.
        for name in
            select distinct case grantee when 0 then 'public' else grantee::regrole::text end
            from aclexplode(object.acl) where grantee <> object.owner and object.oid <> all (existing)
        loop
            execute format('revoke all on %s from %s', object.target, name);
        end loop;
        foreach name in array object.grantees loop
            if object.oid <> all (existing) or name = any (new_roles) then
                execute format('grant %s on %s to %I', object.privilege, object.target, name);
            end if;
        end loop;
    end loop;
end $$;
