-- A quota for each source on the storage that the rows of its refused transfers and notices keep.
--
-- Beyond it, a step deletes the oldest of them, once the agent has released their records. It does not stop
-- the lane, since any user of the source could then do that. The records stay until the owner prunes.

-- Counts a step's refused messages, and deletes up to eight earlier steps' for each source over its quota.
create or replace function tidewater_private.limit_refusals(this_step bigint, released jsonb) returns void
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
declare
    -- The agent's log of the steps that delivered messages (agent.md, "Records").
    deliveries constant integer := 3;
    first_kept constant bigint := released ->> deliveries::text;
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
        newest := (lane.source, this_step, coalesce(newest.total, 0) + lane.storage, coalesce(newest.deleted_before, 0),
                   this_step - tidewater_private.era_offset());
        quota := coalesce((select refused_bytes from tidewater_private.quotas where source = lane.source), 1 << 30);
        for oldest in
            select * from tidewater_private.refused_steps
            where source = lane.source and step >= newest.deleted_before
              and step < tidewater_private.era_offset() + first_kept and coalesce(height, step % 1e12::bigint) < first_kept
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
