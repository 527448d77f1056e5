-- Takes from applications what every login has by default, and can use against the whole database.
-- What PostgreSQL cannot refuse, the agent ends afterwards with `end_blocking_sessions`.

-- These functions run as a superuser or for one, so they are in a schema that the owner cannot change.
create schema if not exists tidewater_superuser;
do $do$
declare
    prefix text := current_setting('tidewater.role_prefix');
    owner text := (select pg_get_userbyid(nspowner) from pg_namespace where nspname = 'tidewater_private');
    -- Advisory locks can fill the lock table. Large objects and logical messages can fill the disk.
    functions text := (select string_agg(oid::regprocedure::text, ', ') from pg_proc
                       where pronamespace = 'pg_catalog'::regnamespace and proname ~
                           '^(pg_(try_)?advisory.*_lock|lo_creat|lo_from_bytea|pg_logical_emit_message)');
    replaced oid[] := array(select oid from pg_proc where pronamespace = 'pg_catalog'::regnamespace
                                                      and proname = 'pg_logical_emit_message' and pronargs = 3);
    is_app text := format($$(pg_has_role(login, %L, 'member') or pg_has_role(login, %L, 'member'))
                            and not pg_has_role(login, %L, 'member')$$, prefix || '_app', prefix || '_sender', owner);
begin
    execute format('revoke all on function %1$s from public; grant execute on function %1$s to %2$I', functions, owner);
    -- Version 17 changed this function's arguments, so its privileges would make pg_upgrade fail. A dump
    -- leaves out privileges that are recorded as initial.
    if has_table_privilege('pg_init_privs', 'insert') then
        delete from pg_init_privs where classoid = 'pg_proc'::regclass and objoid = any (replaced);
        insert into pg_init_privs select oid, tableoid, 0, 'i', proacl from pg_proc where oid = any (replaced);
    end if;
    -- EXPLAIN ANALYZE CREATE TABLE fires no event trigger, so there must be nowhere to create one.
    execute format('revoke temporary on database %I from public', current_database());
    if to_regnamespace('public') is not null then
        execute format('revoke create on schema public from public; grant create on schema public to %I', owner);
    end if;

    -- Statements such as CREATE RULE queue for an exclusive lock before PostgreSQL checks privileges, so
    -- they can block a system catalog. An event trigger therefore refuses all DDL from an application.
    execute format($create$
        create or replace function tidewater_superuser.forbid_app_ddl() returns event_trigger
        language plpgsql set search_path = pg_catalog, pg_temp as $$
        declare
            login name := session_user;
        begin
            if %s then
                raise insufficient_privilege using message = 'permission denied: an application may not run ' || tg_tag;
            end if;
        end $$ $create$, is_app);

    -- Ends each application's session that has or awaits an exclusive lock on a database, which blocks every
    -- new connection, or that has more than its share of a lock table that is half full. A session that is
    -- stuck in sending an error ignores this, so the cause has the address of the connection to close.
    -- It returns all such sessions, and ends only those of `logins`, which the caller has already reported.
    execute format($create$
        create or replace function tidewater_superuser.end_blocking_sessions(logins text[]) returns table (login name, cause text)
        language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off as $$
        declare
            share bigint := current_setting('max_locks_per_transaction');
            backend integer;
        begin
            -- Reading the roles takes locks too, so the caller's session reserves some between its calls.
            -- Each call frees only an eighth, because a session that is filling the table may take them first.
            perform pg_advisory_unlock_shared(pg_backend_pid(), objid::integer)
            from (select objid from pg_locks where pid = pg_backend_pid() and locktype = 'advisory' limit 32) reserved;
            for backend, login, cause in
                select pid, usename, format('its connection from %%s port %%s %%s', client_addr, client_port,
                           case when blocks then 'blocks a database' else format('holds %%s locks', held) end)
                from (select pid, count(*) as held, sum(count(*)) over () as total,
                             bool_or(mode = 'AccessExclusiveLock' and classid = 'pg_database'::regclass and objid <> 0) as blocks
                      from pg_locks where not fastpath and mode <> 'SIReadLock' group by pid) locks
                join pg_stat_activity using (pid)
                where datname = current_database()
                  and (blocks or (held > share and 2 * total > share * current_setting('max_connections')::bigint))
            loop
                if %s then
                    perform pg_terminate_backend(backend, 100) where login::text = any (logins);
                    return next;
                end if;
            end loop;
            begin
                perform pg_advisory_lock_shared(pg_backend_pid(), n)
                from (select generate_series(1, 256) except
                      select objid::integer from pg_locks where pid = pg_backend_pid() and locktype = 'advisory') missing (n);
            exception when out_of_memory then
            end;
        end $$ $create$, is_app);
    execute format('revoke all on all functions in schema tidewater_superuser from public;
                    grant usage on schema tidewater_superuser to %1$I;
                    grant execute on function tidewater_superuser.end_blocking_sessions to %1$I', prefix || '_agent');
end $do$;

drop event trigger if exists tidewater_forbid_app_ddl;
create event trigger tidewater_forbid_app_ddl on ddl_command_start execute function tidewater_superuser.forbid_app_ddl();
