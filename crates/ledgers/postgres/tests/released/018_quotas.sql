-- A quota for each source on the storage that the rows of its refused transfers and notices keep.
--
-- Beyond it, a step deletes the oldest of them, once the agent has released their records. It does not stop
-- the lane, since any user of the source could then do that. The records stay, since a restore of the source
-- compares every block that has not been pruned with its deliveries.

-- The quotas that are not the default of 1 GiB. The owner adds them.
create table tidewater_private.quotas (
    source text collate "C" primary key,
    refused_bytes bigint not null check (refused_bytes >= 0)
);

-- One row for each step that refused transfers or notices of a source, until they are deleted.
create table tidewater_private.refused_steps (
    source text collate "C",
    step bigint,
    total bigint not null,           -- the storage of the source's refused messages up to here
    deleted_before bigint not null,  -- the step from which a scan meets no dead rows
    primary key (source, step)
) with (vacuum_truncate = off);

-- Counts a step's refused messages, and deletes up to eight earlier steps' for each source over its quota.
create function tidewater_private.limit_refusals(this_step bigint, released jsonb) returns void
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
declare
    -- The agent's log of the steps that delivered messages (agent.md, "Records").
    deliveries constant integer := 3;
    lane record;
    newest tidewater_private.refused_steps;
    oldest tidewater_private.refused_steps;
    quota bigint;
begin
    for lane in
        select source collate "C", sum(256 + octet_length(reference)) as storage
        from tidewater_private.received
        where step = this_step and refusal is not null and kind in ('transfer', 'notice') group by 1
    loop
        select * into newest from tidewater_private.refused_steps where source = lane.source order by step desc limit 1;
        newest := (lane.source, this_step, coalesce(newest.total, 0) + lane.storage, coalesce(newest.deleted_before, 0));
        quota := coalesce((select refused_bytes from tidewater_private.quotas where source = lane.source), 1 << 30);
        for oldest in
            select * from tidewater_private.refused_steps
            where source = lane.source and step >= newest.deleted_before
              and step < (released ->> deliveries::text)::bigint
            order by step limit 8
        loop
            exit when newest.total - oldest.total < quota;
            delete from tidewater_private.received
            where step = oldest.step and source = lane.source collate "default" and refusal is not null and kind in ('transfer', 'notice');
            delete from tidewater_private.refused_steps where source = lane.source and step = oldest.step;
            newest.deleted_before := oldest.step + 1;
        end loop;
        insert into tidewater_private.refused_steps select (newest).*;
    end loop;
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
    if request -> 'recalled' <> '[]' or request -> 'lost' <> '[]' then
        perform tidewater_private.record_restore(this_step, request);
    end if;
    last.refused := '{}';
    last.reasons := '{}';
    if request -> 'effects' <> '[]' or request -> 'returned' <> '[]'
       or (select min(retry_at) from tidewater_private.pending_returns) <= now() then
        select coalesce(r.refused, '{}'), coalesce(r.reasons, '{}') into last.refused, last.reasons
        from tidewater_private.receive(this_step, request) r;
        if last.refused <> '{}' then
            perform tidewater_private.limit_refusals(this_step, last.released);
        end if;
    end if;
    last.taken := tidewater_private.take_all(request -> 'takes');
    insert into tidewater_private.last_step select (last).*;
    perform tidewater_private.restore_durability();
    return tidewater_private.result(last);
end $$;
