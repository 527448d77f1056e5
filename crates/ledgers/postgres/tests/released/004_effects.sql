-- The calls to the owner's function, which has this signature:
--
--   tidewater_private.apply(effects tidewater_private.effect[]) returns table (index integer, reason text)
--
-- It applies a batch, and returns the effects that it refuses.

create type tidewater_private.refusal as (index integer, reason text, detail text);

-- Calls the owner's function. If that raises an error, it undoes the call and bisects the batch, so that
-- only the effects that fail alone are refused. A passing failure fails the whole step instead.
create function tidewater_private.apply_or_bisect(effects tidewater_private.effect[])
returns setof tidewater_private.refusal
language plpgsql as $$
declare
    half integer := cardinality(effects) / 2;
    refusals tidewater_private.refusal[];
begin
    begin
        refusals := array(select (r.index, coalesce(r.reason, 'declined'), null)::tidewater_private.refusal
                          from tidewater_private.apply(effects) r (index, reason));
    exception when others or assert_failure then
        -- Lost connections, deadlocks, exhausted resources, shutdowns, I/O errors, corruption, lock
        -- timeouts and a read-only database say nothing about the message. OTHERS excludes cancellation.
        if left(sqlstate, 2) in ('08', '40', '53', '57', '58', '72', 'XX') or sqlstate in ('55P03', '55006', '25006') then
            raise;
        elsif half > 0 then
            refusals := array(select r from tidewater_private.apply_or_bisect(effects[:half]) r);
            refusals := refusals || array(select r from tidewater_private.apply_or_bisect(effects[half + 1:]) r);
        else
            -- A function that fails even on an empty batch is broken, which is no reason to refuse.
            perform from tidewater_private.apply('{}');
            refusals := array[((effects[1]).index, case sqlstate when '22003' then 'overflow' else 'declined' end,
                               left(sqlerrm, 1000))::tidewater_private.refusal];
        end if;
    end;
    return query select * from unnest(refusals);
end $$;

-- Builds a step's batch: first the sends that the agent returns, and then the verified messages.
create function tidewater_private.batch(this_step bigint, request jsonb) returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return array(
        select (this_step, row_number() over (order by part, place) - 1, kind, source, sequence, sender,
                recipient, asset, amount, reference, send)::tidewater_private.effect
        from (
            select 1 as part, s.id as place, 'return' as kind, s.destination as source, null as sequence,
                   s.recipient as sender, s.sender as recipient, s.asset, s.amount, s.reference, s.id as send
            from jsonb_to_recordset(request -> 'returned') r (send bigint),
                 lateral (select * from tidewater_private.sends where id = r.send limit 1) s
            where s.asset is not null
            union all
            select 2, e.index, e.kind, e.source, e.sequence, e.sender, e.recipient, nullif(e.asset, ''),
                   (select (e.amount || 'e-' || a.decimals)::numeric from tidewater_private.assets a where a.name = e.asset),
                   e.reference,
                   case when e.kind = 'refund' then (select max(m.send) from (
                       select send from tidewater_private.messages
                       where destination = e.source and sequence = e.refund_of offset 0) m) end
            from jsonb_to_recordset(request -> 'effects') e (index integer, kind text, source text, sequence bigint,
                sender text, recipient text, asset text, amount text, reference text, refund_of bigint)
        ) items
        order by part, place);
end $$;

-- Applies and records a step's batch, and returns the refused messages' indexes in the request.
create function tidewater_private.receive(this_step bigint, request jsonb, out refused integer[], out reasons text[])
language plpgsql as $$
declare
    effects tidewater_private.effect[] := tidewater_private.batch(this_step, request);
    return_count integer := cardinality(effects) - jsonb_array_length(request -> 'effects');
    refusals jsonb;
begin
    -- A deferred constraint would otherwise fail at commit, where no single effect can be refused.
    set constraints all immediate;
    select jsonb_object_agg(r.index, jsonb_build_array(r.reason, r.detail)) into refusals
    from (
        select * from tidewater_private.apply_or_bisect(
            array(select e from unnest(effects) e where e.kind = 'notice' or e.amount is not null))
        union all
        select e.index, 'unknown_asset', null from unnest(effects) e where e.kind <> 'notice' and e.amount is null
    ) r
    where r.index is not null;

    with inserted as (
        insert into tidewater_private.received
        select e.*, statement_timestamp(), refusals -> e.index::text ->> 0, refusals -> e.index::text ->> 1
        from unnest(effects) e
        returning index, refusal)
    select array_agg(index - return_count order by index), array_agg(refusal order by index) into refused, reasons
    from inserted where refusal is not null and index >= return_count;
end $$;
