-- The watermark, which keeps the views from showing a step before it is durable.
--
-- A commit is visible before a synchronous standby has it if its wait is cancelled, or if the primary
-- restarts. So the views show only the steps that the connector has confirmed in a second transaction.
-- They are in 012_views.sql.

-- A publication of all tables forbids updating a table that has no replica identity.
alter table tidewater_private.lease replica identity full;
-- An agent of an earlier release confirms nothing. This fences it, and it then finds the new version.
update tidewater_private.lease set lease = 0;

-- The watermark is the greatest step here. Each row replaces its predecessor.
create table tidewater_private.watermark (step bigint primary key) with (vacuum_truncate = off);
insert into tidewater_private.watermark select step from tidewater_private.last_step;

-- The step that recorded the number.
alter table tidewater_private.messages add step bigint not null default 0;

-- Makes this transaction's commit durable, and a cancelled wait for the standby visible, whatever the
-- owner's code has set. Call it last: the deferred triggers are the owner's code too, so they run here.
create function tidewater_private.restore_durability() returns void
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
create function tidewater_private.confirm(durable_step bigint, has_changed_views boolean) returns boolean
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    previous bigint := (select max(step) from tidewater_private.watermark);
begin
    if durable_step <= previous
       or not (has_changed_views or exists (select from tidewater_private.received where step = durable_step)) then
        return false;
    end if;
    -- A new agent ends the sessions that hold this lock, so this one cannot block it.
    perform from tidewater_private.lease for update;
    delete from tidewater_private.watermark where step = previous;
    insert into tidewater_private.watermark values (durable_step) on conflict do nothing;
    perform tidewater_private.restore_durability();
    return true;
end $$;

-- Records a step's sequence numbers and outcomes. A send keeps its first outcome.
create or replace function tidewater_private.record_outcomes(this_step bigint, request jsonb) returns void
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    insert into tidewater_private.messages
    select *, this_step from jsonb_to_recordset(request -> 'numbered') n (send bigint, sequence bigint, destination text);

    insert into tidewater_private.outcomes (send, step, status, reason, detail)
    select r.send, this_step, 'returned', r.reason, r.detail
    from jsonb_to_recordset(request -> 'returned') r (send bigint, reason text, detail text)
    union all
    select m.send, this_step, 'refused', r.reason, r.detail
    from jsonb_to_recordset(request -> 'refused') r (destination text, sequence bigint, reason text, detail text),
         lateral (select send from tidewater_private.messages
                  where destination = r.destination and sequence = r.sequence offset 0) m
    on conflict do nothing;

    insert into tidewater_private.outcomes (send, step, status)
    select m.send, this_step, 'delivered'
    from jsonb_to_recordset(request -> 'settled') s (destination text, start bigint, before bigint),
         lateral (select send from tidewater_private.messages
                  where destination = s.destination and sequence >= s.start and sequence < s.before offset 0) m
    on conflict do nothing;
end $$;

-- `Commit`. `request` is the `CommitRequest` as JSON, without its records.
create or replace function tidewater_private.commit(held_lease bigint, this_step bigint, request jsonb,
                                                    logs integer[], positions bigint[], blobs bytea[])
returns tidewater_private.step_result
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off as $$
declare
    last tidewater_private.last_step;
begin
    perform tidewater_private.require_durability();
    -- The owner's tables can record this, so that its own views can follow the watermark too.
    perform set_config('tidewater.step', this_step::text, true);
    last := tidewater_private.begin_step(held_lease, this_step, request, logs, positions, blobs);
    last.step := this_step;
    perform tidewater_private.record_outcomes(this_step, request);
    last.refused := '{}';
    last.reasons := '{}';
    if request -> 'effects' <> '[]' or request -> 'returned' <> '[]'
       or (select min(retry_at) from tidewater_private.pending_returns) <= now() then
        select coalesce(r.refused, '{}'), coalesce(r.reasons, '{}') into last.refused, last.reasons
        from tidewater_private.receive(this_step, request) r;
    end if;
    last.taken := tidewater_private.take_all(request -> 'takes');
    insert into tidewater_private.last_step select (last).*;
    perform tidewater_private.restore_durability();
    return tidewater_private.result(last);
end $$;
