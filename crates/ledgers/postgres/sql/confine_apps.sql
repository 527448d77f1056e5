-- Takes from applications two ways to block the whole database, which every login has by default.
--
-- Statements such as CREATE RULE queue for an exclusive lock before PostgreSQL checks privileges, so they
-- can block a system catalog. An event trigger therefore refuses all DDL from a login that has an
-- application's role and not the owner's. Advisory locks can fill the lock table, so PUBLIC loses them.

-- The trigger runs for superusers too, so its function is in a schema that the owner cannot change.
create schema if not exists tidewater_superuser;
do $do$
declare
    prefix text := current_setting('tidewater.role_prefix');
    owner text := (select pg_get_userbyid(nspowner) from pg_namespace where nspname = 'tidewater_private');
    advisory text := (select string_agg(oid::regprocedure::text, ', ') from pg_proc where proname ~ '^pg_(try_)?advisory.*_lock');
begin
    execute format('revoke all on function %1$s from public; grant execute on function %1$s to %2$I', advisory, owner);
    execute format($create$
        create or replace function tidewater_superuser.forbid_app_ddl() returns event_trigger
        language plpgsql set search_path = pg_catalog, pg_temp as $$
        begin
            if (pg_has_role(session_user, %L, 'member') or pg_has_role(session_user, %L, 'member'))
               and not pg_has_role(session_user, %L, 'member') then
                raise insufficient_privilege using message = 'permission denied: an application may not run ' || tg_tag;
            end if;
        end $$ $create$,
        prefix || '_app', prefix || '_sender', owner);
end $do$;
revoke all on function tidewater_superuser.forbid_app_ddl from public;

drop event trigger if exists tidewater_forbid_app_ddl;
create event trigger tidewater_forbid_app_ddl on ddl_command_start execute function tidewater_superuser.forbid_app_ddl();
