-- Durable commits, and the watermark, which keeps the views from showing a step before it is durable.
--
-- A commit is visible before a synchronous standby has it if its wait is cancelled, or if the primary
-- restarts. So the views show only the steps that the connector has confirmed in a second transaction.

-- Fails unless a commit of this transaction will be durable, and pins the setting against a reload.
create or replace function tidewater_private.require_durability() returns void
language plpgsql as $$
declare
    level text := current_setting('synchronous_commit');
begin
    if current_setting('fsync') = 'off' then
        raise sqlstate 'TW002' using message =
            'fsync is off, so a power loss could undo a step that the agent has signed: set fsync = on';
    elsif level = 'off' or (level <> all ('{on,remote_apply}') and current_setting('synchronous_standby_names') <> '') then
        raise sqlstate 'TW002' using message = format(
            'synchronous_commit is %s, so a crash or a failover could undo a step that the agent has signed: '
            'run ALTER ROLE %I SET synchronous_commit = on', level, session_user);
    elsif current_setting('synchronous_standby_names') = '' and current_setting('tidewater.needs_second_copy', true) = 'on' then
        raise sqlstate 'TW002' using message =
            'the server has no synchronous standby, so a lost disk would lose signed payments: name a standby or a '
            'pg_receivewal --synchronous in synchronous_standby_names, or write single_copy = true in the agent''s configuration';
    end if;
    perform set_config('synchronous_commit', level, true);
end $$;

-- Makes this transaction's commit durable, and a cancelled wait for the standby visible, whatever the
-- owner's code has set. Call it last: the deferred triggers are the owner's code too, so they run here.
create or replace function tidewater_private.restore_durability() returns void
language plpgsql as $$
begin
    set constraints all immediate;
    set client_min_messages = warning;
    reset synchronous_commit;
    perform tidewater_private.require_durability();
end $$;

-- Raises the watermark to a step whose `commit` or `open` has returned, and returns whether it did.
-- It does nothing for a step that changed no view. The write is itself durable, so that a crash hides
-- no row that was shown.
create or replace function tidewater_private.confirm(durable_step bigint, has_changed_views boolean) returns boolean
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    previous bigint := (select max(step) from tidewater_private.watermark);
begin
    if durable_step <= previous
       or not (has_changed_views or exists (select from tidewater_private.received where step = durable_step)
               or exists (select from tidewater_private.outcomes where step = durable_step)) then
        return false;
    end if;
    -- A new agent ends the sessions that hold this lock, so this one cannot block it.
    perform from tidewater_private.lease for update;
    delete from tidewater_private.watermark where step = previous;
    insert into tidewater_private.watermark values (durable_step) on conflict do nothing;
    perform tidewater_private.restore_durability();
    return true;
end $$;
