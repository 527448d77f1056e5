-- The functions with which a listener reads the steps after its last one.
--
-- The statistics never include the newest steps, so for a condition on `step` the planner may choose to read
-- a whole table. These functions rule that out. They read the views as their caller, and so show the same rows.

-- The newest step that the views show. A listener that wants no history begins there.
create or replace function tidewater.newest_step() returns bigint
language plpgsql stable security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
begin
    perform tidewater_private.check_isolation();
    return (select max(step) from tidewater_private.watermark);
end $$;

create or replace function tidewater.outcomes_after(last_step bigint) returns setof tidewater.outcomes
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = off set enable_bitmapscan = off
set jit = off set max_parallel_workers_per_gather = 0 set plan_cache_mode = force_custom_plan as $$
begin
    return query select * from tidewater.outcomes where step > last_step;
end $$;

create or replace function tidewater.received_after(last_step bigint) returns setof tidewater.received
language plpgsql stable set search_path = pg_catalog, pg_temp set enable_seqscan = off set enable_bitmapscan = off
set jit = off set max_parallel_workers_per_gather = 0 set plan_cache_mode = force_custom_plan as $$
begin
    return query select * from tidewater.received where step > last_step;
end $$;
