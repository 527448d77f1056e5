-- The sequence numbers and outcomes of sends, which are stored as runs.
--
-- A run's sends are `send || more`. Their ids ascend within one aligned block of 64, so the primary key finds
-- the run of an id. A run of `messages` has consecutive numbers from `sequence`. A run of `outcomes` is
-- 'delivered' or 'unknown', and any other outcome has a row of its own.

-- The sends that have the numbers from `first` to `last` on a lane, in runs. A recovery may reuse a number.
create or replace function tidewater_private.numbered_sends(lane text, first bigint, last bigint) returns table (sends bigint[])
language sql stable as $$
    select (send || more)[greatest(first - sequence, 0) + 1 : least(last - sequence, 63) + 1]
    from tidewater_private.messages
    where destination = lane and sequence between first - 63 and last and first - sequence <= cardinality(more) offset 0
$$;

-- One row, with those of a run's sends that have no outcome.
create or replace function tidewater_private.without_outcome(run bigint[]) returns table (sends bigint[])
language sql stable as $$
    select case when ended = '{}' then run else array(select id from unnest(run) id where id <> all (ended)) end
    from (select array(select unnest(send || more) from tidewater_private.outcomes
                       where send between run[1] & -64 and run[cardinality(run)] and (send || more) && run) as ended
          offset 0) overlapping
    offset 0
$$;

-- Gives the outcome `new_status` to each send in the `ranges` of numbers that has none.
create or replace function tidewater_private.end_ranges(this_step bigint, ranges jsonb, new_status text) returns void
language plpgsql as $$
begin
    insert into tidewater_private.outcomes (send, more, step, at, status)
    select open.sends[1], open.sends[2:], this_step, tidewater_private.step_time(), new_status
    from (select destination, unnest(range_agg(int8range(start, before))) as numbers
          from jsonb_to_recordset(ranges) given (destination text, start bigint, before bigint)
          where start < before group by destination) s,
         tidewater_private.numbered_sends(s.destination, lower(numbers), upper(numbers) - 1) run,
         tidewater_private.without_outcome(run.sends) open
    where open.sends <> '{}';
end $$;

-- Records the refusals that follow a recovery of their destination. Of sends with one number, the newest is meant.
create or replace function tidewater_private.correct_outcomes(this_step bigint, refusals jsonb) returns void
language plpgsql as $$
begin
    with corrected as (
        select newest.send, r.reason, r.detail, (
            select status from tidewater_private.outcomes o
            where o.send between newest.send & -64 and newest.send and newest.send = any (o.send || o.more) limit 1) as status
        from jsonb_to_recordset(refusals) r (destination text, sequence bigint, reason text, detail text), lateral (
            select max(run.sends[1]) as send from tidewater_private.numbered_sends(r.destination, r.sequence, r.sequence) run) newest
        where newest.send is not null
    ), first_outcomes as (
        insert into tidewater_private.outcomes (send, step, at, status, reason, detail)
        select send, this_step, tidewater_private.step_time(), 'refused', reason, detail from corrected where status is null
        on conflict do nothing
    )
    insert into tidewater_private.corrections (send, step, at, reason, detail)
    select send, this_step, tidewater_private.step_time(), reason, detail from corrected where status in ('delivered', 'unknown')
    on conflict do nothing;
end $$;

-- Records a step's sequence numbers and outcomes. A send keeps its first outcome, unless a correction follows it.
create or replace function tidewater_private.record_outcomes(this_step bigint, request jsonb) returns void
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    -- These are of earlier messages, whose numbers this step may use again.
    if request -> 'corrections' <> '[]' then
        perform tidewater_private.correct_outcomes(this_step, request -> 'corrections');
    end if;

    if request -> 'numbered' <> '[]' then
        insert into tidewater_private.messages (send, more, sequence, destination, step, era)
        select *, this_step, coalesce((request ->> 'numbered_era')::numeric, 0)
        from jsonb_to_recordset(request -> 'numbered') n (send bigint, more bigint[], sequence bigint, destination text);
    end if;

    if request -> 'unknown' <> '[]' then
        perform tidewater_private.end_ranges(this_step, request -> 'unknown', 'unknown');
    end if;

    if request -> 'returned' <> '[]' or request -> 'refused' <> '[]' then
        insert into tidewater_private.outcomes (send, step, at, status, reason, detail)
        select r.send, this_step, tidewater_private.step_time(), 'returned', r.reason, r.detail
        from jsonb_to_recordset(request -> 'returned') r (send bigint, reason text, detail text)
        union all
        select open.sends[1], this_step, tidewater_private.step_time(), 'refused', r.reason, r.detail
        from jsonb_to_recordset(request -> 'refused') r (destination text, sequence bigint, reason text, detail text),
             tidewater_private.numbered_sends(r.destination, r.sequence, r.sequence) run,
             tidewater_private.without_outcome(run.sends) open
        where open.sends <> '{}'
        on conflict do nothing;
    end if;

    if request -> 'settled' <> '[]' then
        perform tidewater_private.end_ranges(this_step, request -> 'settled', 'delivered');
    end if;
end $$;
