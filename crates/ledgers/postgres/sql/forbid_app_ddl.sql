-- Refuses every DDL statement from a login that has an application's role, unless it has the owner's too.
--
-- Statements such as CREATE RULE queue for an exclusive lock before PostgreSQL checks privileges. So any
-- login can otherwise block a system catalog, and with it every new connection, the agent's included.
do $do$
declare
    prefix text := current_setting('tidewater.role_prefix');
begin
    execute format($create$
        create or replace function tidewater_private.forbid_app_ddl() returns event_trigger
        language plpgsql set search_path = pg_catalog, pg_temp as $$
        begin
            if (pg_has_role(session_user, %L, 'member') or pg_has_role(session_user, %L, 'member'))
               and not pg_has_role(session_user, %L, 'member') then
                raise insufficient_privilege using message = 'permission denied: an application may not run ' || tg_tag;
            end if;
        end $$ $create$,
        prefix || '_app', prefix || '_sender',
        (select pg_get_userbyid(nspowner) from pg_namespace where nspname = 'tidewater_private'));
end $do$;
revoke all on function tidewater_private.forbid_app_ddl from public;

drop event trigger if exists tidewater_forbid_app_ddl;
create event trigger tidewater_forbid_app_ddl on ddl_command_start execute function tidewater_private.forbid_app_ddl();
