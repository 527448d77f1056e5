-- A step's batch, and what an error in the owner's function means.
--
-- An effect is refused only if the function returns it, or rejects it with a RAISE statement. Any other
-- error may pass, so the step fails with SQLSTATE TW003, and the agent holds that effect's lane. The
-- connector names the errors that have lasted too long in `overdue`, and then they refuse too.
-- No error ever refuses a return.

-- The returns on which the owner's function has failed. Later steps offer them again.
create table tidewater_private.pending_returns (
    send bigint primary key,
    since timestamptz not null default now(),
    retry_at timestamptz not null,
    detail text
) with (vacuum_truncate = off);
create index on tidewater_private.pending_returns (retry_at);

-- Builds a step's batch: first the sends that were returned, and then the verified messages.
create or replace function tidewater_private.batch(this_step bigint, request jsonb) returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    returned bigint[] := array(select send from jsonb_to_recordset(request -> 'returned') r (send bigint));
begin
    returned := returned || array(select send from tidewater_private.pending_returns
                                  where retry_at <= now() order by retry_at limit 64);
    perform tidewater_private.report_missing(returned);
    return array(
        select (this_step, row_number() over (order by part, place) - 1, kind, source, sequence, sender, recipient,
                asset, amount, reference,
                case when row_number() over (partition by send order by part, place) = 1 then send end)::tidewater_private.effect
        from (
            select 1 as part, s.id as place, 'return' as kind, s.destination as source, null as sequence,
                   s.recipient as sender, s.sender as recipient, s.asset, s.amount, s.reference, s.id as send
            from unnest(returned) r (send), lateral (select * from tidewater_private.sends where id = r.send limit 1) s
            where s.asset is not null
            union all
            select 2, e.index, e.kind, e.source, e.sequence, e.sender, e.recipient, nullif(e.asset, ''), credit.amount, e.reference,
                   -- `refund_of` is the other ledger's word. It counts only if this step has recorded that
                   -- send's refusal, and the refund gives its value back to its sender.
                   case when e.kind = 'refund' then (
                       select max(m.send)
                       from (select send from tidewater_private.messages
                             where destination = e.source and sequence = e.refund_of offset 0) m,
                            lateral (select * from tidewater_private.outcomes where send = m.send limit 1) o,
                            lateral (select * from tidewater_private.sends where id = m.send limit 1) s
                       where (o.step, o.status, s.sender, s.asset, s.amount)
                           = (this_step, 'refused', e.recipient, e.asset, credit.amount)) end
            from jsonb_to_recordset(request -> 'effects') e (index integer, kind text, source text, sequence bigint,
                     sender text, recipient text, asset text, amount text, reference text, refund_of bigint),
                 lateral (select (select (e.amount || 'e-' || a.decimals)::numeric
                                  from tidewater_private.assets a where a.name = e.asset)) credit (amount)
        ) items
        order by part, place);
end $$;

drop function tidewater_private.apply_or_bisect;

create type tidewater_private.failure as (
    state text,          -- the SQLSTATE
    message text,
    cause text,          -- the same for each recurrence of the error: its SQLSTATE, table and constraint
    is_explicit boolean  -- whether the owner's code has raised it on purpose
);

-- Calls the owner's function once. A call that fails, and any probe, is undone.
create function tidewater_private.call_owner(effects tidewater_private.effect[], is_probe boolean,
                                             out refusals tidewater_private.refusal[], out failure tidewater_private.failure)
language plpgsql as $$
declare
    -- A table that was rewritten after a statement's snapshot looks empty to that statement. This cursor
    -- has the snapshot from before the call, and reads the locks after it. The call itself has rewritten
    -- or created the tables that it holds exclusively.
    rewritten cursor for
        select relation from (select relation from pg_locks where pid = pg_backend_pid() and locktype = 'relation'
                              group by relation having not bool_or(mode = 'AccessExclusiveLock')) used
        where coalesce((select relfilenode not in (0, pg_relation_filenode(relation)) from pg_class where oid = relation), true);
    changed regclass;
    context text;
    table_name text;
    constraint_name text;
begin
    if not is_probe then
        open rewritten;
    end if;
    refusals := array(select (r.index, case when tidewater_private.is_utf8(r.reason) then coalesce(r.reason, 'declined')
                                            else 'declined' end, null)::tidewater_private.refusal
                      from tidewater_private.apply(effects) r (index, reason) where r.index is not null);
    -- A deferred constraint would otherwise fail at commit, where no single effect can be blamed.
    set constraints all immediate;
    if is_probe then
        raise sqlstate 'TW000';
    end if;
    fetch rewritten into changed;
    close rewritten;
    if changed is not null then
        raise serialization_failure using message = format('%s was rewritten during the step', changed);
    elsif exists (select index from unnest(refusals) except select index from unnest(effects)) then
        raise sqlstate 'TW002' using message = 'tidewater_private.apply has refused an index that is not in its batch';
    end if;
exception when sqlstate 'TW000' then
when others or assert_failure then
    -- Deadlocks, shutdowns, lock timeouts and a read-only database fail the whole step, and so does a
    -- cancellation, which OTHERS excludes.
    if left(sqlstate, 2) in ('40', '57', '72', 'TW') or sqlstate in ('55P03', '55006', '25006') then
        raise;
    end if;
    get stacked diagnostics context = pg_exception_context, table_name = table_name, constraint_name = constraint_name;
    refusals := null;
    failure := (sqlstate,
                case when tidewater_private.is_utf8(sqlerrm) then left(sqlerrm, 1000) else 'SQLSTATE ' || sqlstate end,
                concat_ws(' ', sqlstate, table_name, constraint_name),
                -- A lost connection, exhausted resources, an I/O error and corruption are never a decision.
                left(sqlstate, 2) not in ('08', '53', '58', 'XX') and (sqlstate = 'P0001' or
                    tidewater_private.is_utf8(context) and split_part(context, E'\n', 1) ~ '^[^"]*\mRAISE\M'));
end $$;

-- Returns the refusal of an effect on which the owner's function fails, or else holds the effect's lane.
-- A return's refusal has no reason, which means that it is to be offered again.
create function tidewater_private.judge(effect tidewater_private.effect, failure tidewater_private.failure, overdue jsonb)
returns tidewater_private.refusal
language plpgsql as $$
begin
    if effect.kind = 'return' then
        return (effect.index, null::text, failure.message);
    elsif failure.is_explicit or overdue -> effect.source ? failure.cause then
        return (effect.index, case failure.state when '22003' then 'overflow' else 'declined' end, failure.message);
    end if;
    raise sqlstate 'TW003' using message = failure.message, detail = coalesce(failure.cause, ''), hint = effect.source,
                                 column = coalesce(effect.sequence::text, '');
end $$;

-- Bisects a batch with probes, and judges each effect that fails alone.
create function tidewater_private.bisect(effects tidewater_private.effect[], overdue jsonb) returns tidewater_private.refusal[]
language plpgsql as $$
declare
    half integer := cardinality(effects) / 2;
    failure tidewater_private.failure := (tidewater_private.call_owner(effects, true)).failure;
begin
    if failure is null then
        return '{}';
    elsif half > 0 then
        return tidewater_private.bisect(effects[:half], overdue) || tidewater_private.bisect(effects[half + 1:], overdue);
    end if;
    -- The first probe may have met a table that was being rewritten.
    failure := (tidewater_private.call_owner(effects, true)).failure;
    return case when failure is null then '{}' else array[tidewater_private.judge(effects[1], failure, overdue)] end;
end $$;

-- Judges the first effect with which a batch fails, where none fails alone. `failure` is the batch's.
create function tidewater_private.first_conflict(effects tidewater_private.effect[], failure tidewater_private.failure,
                                                 overdue jsonb) returns tidewater_private.refusal
language plpgsql as $$
declare
    passing integer := 0;
    failing integer := cardinality(effects);
    middle integer;
    probed tidewater_private.failure;
begin
    while failing - passing > 1 loop
        middle := (passing + failing) / 2;
        probed := (tidewater_private.call_owner(effects[:middle], true)).failure;
        if probed is null then
            passing := middle;
        else
            failing := middle;
            failure := probed;
        end if;
    end loop;
    return tidewater_private.judge(effects[failing], failure, overdue);
end $$;

-- Applies a batch, without the effects that fail, in the only call of the owner's function that is kept.
create function tidewater_private.apply_batch(effects tidewater_private.effect[], overdue jsonb)
returns tidewater_private.refusal[]
language plpgsql as $$
declare
    failed tidewater_private.refusal[];
    call record;
    broken tidewater_private.failure;
begin
    while effects <> '{}' loop
        call := tidewater_private.call_owner(effects, false);
        if call.refusals is not null then
            return failed || call.refusals;
        end if;
        broken := (tidewater_private.call_owner('{}', true)).failure;
        if broken.state is not null then
            -- A function that fails even on an empty batch refuses nothing, however long that lasts.
            broken := (broken.state, broken.message, null::text, false);
            return failed || array(select tidewater_private.judge(e, broken, '{}') from unnest(effects) e);
        elsif failed is null then
            failed := tidewater_private.bisect(effects, overdue);
        else
            failed := failed || tidewater_private.first_conflict(effects, call.failure, overdue);
        end if;
        effects := array(select e from unnest(effects) e where e.index not in (select index from unnest(failed)));
    end loop;
    return failed;
end $$;

-- Applies and records a step's batch, and returns the refused messages' indexes in the request.
create or replace function tidewater_private.receive(this_step bigint, request jsonb, out refused integer[], out reasons text[])
language plpgsql as $$
declare
    effects tidewater_private.effect[] := tidewater_private.batch(this_step, request);
    return_count integer := cardinality(effects) - jsonb_array_length(request -> 'effects');
    refusals jsonb;
begin
    select jsonb_object_agg(r.index, jsonb_build_array(r.reason, r.detail)) into refusals
    from (
        select * from unnest(tidewater_private.apply_batch(
            array(select e from unnest(effects) e where e.kind = 'notice' or e.amount is not null), request -> 'overdue'))
        union all
        select e.index, 'unknown_asset', null from unnest(effects) e where e.kind <> 'notice' and e.amount is null
    ) r;
    perform tidewater_private.postpone_returns(effects[:return_count], refusals);

    with inserted as (
        insert into tidewater_private.received
        select e.*, statement_timestamp(), refusals -> e.index::text ->> 0, refusals -> e.index::text ->> 1
        from unnest(effects) e where refusals -> e.index::text -> 0 is distinct from 'null'
        returning index, refusal)
    select array_agg(index - return_count order by index), array_agg(refusal order by index) into refused, reasons
    from inserted where refusal is not null and index >= return_count;
end $$;

-- Keeps the returns that have failed, each with an exponential backoff, and forgets the others.
create function tidewater_private.postpone_returns(offered tidewater_private.effect[], refusals jsonb) returns void
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    delete from tidewater_private.pending_returns where send = any (array(
        select e.send from unnest(offered) e where refusals -> e.index::text -> 0 is distinct from 'null'));
    insert into tidewater_private.pending_returns as p (send, retry_at, detail)
    select e.send, now(), refusals -> e.index::text ->> 1 from unnest(offered) e where refusals -> e.index::text -> 0 = 'null'
    on conflict (send) do update
    set retry_at = now() + least((now() - p.since) / 4, interval '1 hour'), detail = excluded.detail;
end $$;
