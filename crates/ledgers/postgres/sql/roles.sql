-- The roles and their privileges. The installer runs this file every time, after the migrations, with
-- the roles' prefix in `tidewater.role_prefix`. The roles cannot log in until the owner lets them.
do $$
declare
    prefix text := current_setting('tidewater.role_prefix');
    app text := prefix || '_app';        -- reads outcomes, and pays through the owner's functions
    sender text := prefix || '_sender';  -- also calls tidewater.send, and so is trusted to debit
    agent text := prefix || '_agent';    -- makes the connector's four calls, and reads no table
    schemas text := 'tidewater, tidewater_private';
    has_example boolean := to_regprocedure('ledger_private.debit(text, text, numeric)') is not null;
    name text;
begin
    foreach name in array array[app, sender, agent] loop
        if not exists (select from pg_roles where rolname = name) then
            execute format('create role %I', name);
        end if;
    end loop;

    -- New objects get privileges for PUBLIC, and for the roles in ALTER DEFAULT PRIVILEGES.
    schemas := schemas || case when has_example then ', ledger, ledger_private' else '' end;
    for name in
        select 'public' union
        select a.grantee::regrole::text from pg_default_acl d, aclexplode(d.defaclacl) a
        where d.defaclnamespace = 0 and pg_get_userbyid(d.defaclrole) = current_user and a.grantee not in (0, d.defaclrole)
    loop
        execute format('revoke all on schema %1$s from %2$s; revoke all on all tables in schema %1$s from %2$s;
                        revoke all on all sequences in schema %1$s from %2$s;
                        revoke all on all functions in schema %1$s from %2$s', schemas, name);
    end loop;

    execute format('grant usage on schema tidewater to %1$I, %2$I;
                    grant select on all tables in schema tidewater to %1$I, %2$I;
                    grant execute on function tidewater.send to %2$I;
                    grant usage on schema tidewater_private to %3$I;
                    grant execute on function tidewater_private.schema_version, tidewater_private.open,
                        tidewater_private.commit, tidewater_private.poll, tidewater_private.load to %3$I',
                   app, sender, agent);
    if has_example then
        execute format('grant usage on schema ledger to %1$I; grant select on all tables in schema ledger to %1$I;
                        grant execute on function ledger.pay, ledger.notify to %1$I', app);
    end if;
end $$;
