-- A return never holds up a message, and a step searches among a bounded number of returns. The lease
-- confirms a read only together with the last step.

-- Applies a batch, without the effects that fail, in the only call of the owner's function that is kept.
create or replace function tidewater_private.apply_batch(effects tidewater_private.effect[], overdue jsonb)
returns tidewater_private.refusal[]
language plpgsql as $$
declare
    failed tidewater_private.refusal[] := '{}';
    surplus tidewater_private.refusal[];
    is_bisected boolean := false;
    call record;
    broken tidewater_private.failure;
begin
    while effects <> '{}' loop
        call := tidewater_private.call_owner(effects, false);
        if call.refusals is not null then
            return failed || call.refusals;
        end if;
        broken := (tidewater_private.call_owner('{}', true)).failure;
        -- Any other return can wait, so a batch that fails keeps one for each of at most 64 accounts.
        surplus := array(
            select (e.index, null, 'it fails only together with others, or has not been tried alone')::tidewater_private.refusal
            from unnest(effects) e where e.kind = 'return' and e.index not in (
                select min(r.index) from unnest(effects) r where r.kind = 'return' group by r.recipient order by 1 limit 64));
        if broken.state is not null then
            -- A function that fails even on an empty batch refuses nothing, however long that lasts.
            broken := (broken.state, broken.message, null::text, false);
            return failed || array(select tidewater_private.judge(e, broken, '{}') from unnest(effects) e);
        elsif surplus <> '{}' then
            failed := failed || surplus;
        elsif not is_bisected then
            failed := failed || tidewater_private.bisect(effects, overdue);
            is_bisected := true;
        else
            -- The later of two effects gives way, so the returns come last here.
            failed := failed || tidewater_private.first_conflict(
                array(select e from unnest(effects) e order by e.kind = 'return', e.index), call.failure, overdue);
        end if;
        effects := array(select e from unnest(effects) e where e.index not in (select index from unnest(failed)));
    end loop;
    return failed;
end $$;

-- `Poll`. A return that is due counts as a waiting send, so that the agent makes a step for it.
create or replace function tidewater_private.poll(held_lease bigint) returns text[]
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    if not exists (select from tidewater_private.lease where lease = held_lease and lease <> 0) then
        raise sqlstate 'TW001' using message = 'another agent has taken the lease';
    end if;
    return array(select l.name from tidewater_private.ledgers l, tidewater_private.take(l.name, 0, 0) t
                 where t.has_more or (select min(retry_at) from tidewater_private.pending_returns) <= now() limit 1024);
end $$;

drop function tidewater_private.has_lease;

-- Whether a lease is current, and `shown_step` is the last. It waits for no step, so the agent can ask
-- before it answers a caller.
create function tidewater_private.has_lease(held_lease bigint, shown_step bigint) returns boolean
language sql stable security definer set search_path = pg_catalog, pg_temp set enable_seqscan = off
return exists (select from tidewater_private.lease where lease = held_lease and lease <> 0)
       and exists (select from tidewater_private.last_step where step = shown_step);
