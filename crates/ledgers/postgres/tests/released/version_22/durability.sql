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
    end if;
    perform set_config('synchronous_commit', level, true);
end $$;

-- Fails unless the server's settings make each commit wait for a standby. The agent waits for that to pass.
create or replace function tidewater_private.require_standby() returns void
language plpgsql as $$
begin
    if current_setting('synchronous_standby_names') = '' or current_setting('max_wal_senders') = '0' then
        raise object_not_in_prerequisite_state using message =
            'the server has no synchronous standby as its second copy, so a lost disk would lose signed payments: name a '
            'standby in synchronous_standby_names and keep max_wal_senders above 0. Or declare in the agent''s configuration '
            'that its journal is on another machine, or write single_copy = true there';
    end if;
end $$;

-- What the server shows the caller of its standbys, for second_copy.rs. Positions are in bytes.
--
-- A standby is a physical receiver that reports a replay position, which neither `pg_basebackup` nor `pg_receivewal`
-- does. `copied` is the most that one has flushed. PostgreSQL hides that unless the caller inherits from pg_read_all_stats.
--
-- Other sessions' commits keep moving `flushed`, so a standby is seldom level with it. A short wait here saves a round trip.
create or replace function tidewater_private.replication(out flushed bigint, out copied bigint, out is_hidden boolean)
language plpgsql set search_path = pg_catalog, pg_temp set jit = off as $$
begin
    perform tidewater_private.require_standby();
    flushed := pg_current_wal_flush_lsn() - '0/0';
    for attempt in 1 .. 20 loop
        select max(r.flush_lsn - '0/0') filter (where a.datid is null and r.replay_lsn is not null),
               coalesce(bool_or(r.state is null), false)
        into copied, is_hidden
        from pg_stat_replication r join pg_stat_activity a using (pid);
        exit when (copied < flushed) is not true;
        perform pg_sleep(0.001);
    end loop;
end $$;

-- The same, as the server shows it to the owner.
create or replace function tidewater_private.replication_as_owner(out flushed bigint, out copied bigint, out is_hidden boolean)
language sql security definer set search_path = pg_catalog, pg_temp as $$
    select * from tidewater_private.replication()
$$;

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

-- Raises the watermark to a step that has its second copy and is in the agent's journal,
-- and returns the number that the views show.
-- It returns null if no step since the watermark changed a view. The write is itself durable, so that a crash hides
-- no row that was shown.
create or replace function tidewater_private.confirm(durable_step bigint, has_changed_views boolean) returns bigint
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    previous bigint := (select max(step) from tidewater_private.watermark);
    shown_step bigint := durable_step + tidewater_private.era_offset();
begin
    if shown_step <= previous then
        return case when has_changed_views then shown_step end;
    elsif not has_changed_views then
        if not (exists (select from tidewater_private.received where step > previous)
                or exists (select from tidewater_private.received_batches where step > previous)
                or exists (select from tidewater_private.outcomes where step > previous)) then
            return null;
        end if;
    end if;
    -- A new agent ends the sessions that hold this lock, so this one cannot block it.
    perform from tidewater_private.lease for update;
    delete from tidewater_private.watermark where step = previous;
    insert into tidewater_private.watermark values (shown_step) on conflict do nothing;
    perform tidewater_private.restore_durability();
    return shown_step;
end $$;
