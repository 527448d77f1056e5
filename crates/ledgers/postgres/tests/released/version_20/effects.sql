-- A step's batch of effects: building it, and recording what became of each.

-- Builds a step's batch: first the sends that were returned, and then the verified messages.
-- It has at most `max_returns` returns. The others wait in `pending_returns`, and are due at once.
create or replace function tidewater_private.batch(this_step bigint, request jsonb) returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    returned bigint[] := array(select send from jsonb_to_recordset(request -> 'returned') r (send bigint));
    max_returns integer := request ->> 'max_returns';
begin
    returned := returned || array(select send from tidewater_private.pending_returns
                                  where retry_at <= now() order by retry_at limit 64);
    perform tidewater_private.report_missing(returned);
    if cardinality(returned) > max_returns then
        insert into tidewater_private.pending_returns (send, retry_at, detail)
        select s.id, now(), 'its step had too many returns'
        from unnest(returned[max_returns + 1:]) r (send), lateral (select * from tidewater_private.sends where id = r.send limit 1) s
        where s.asset is not null
        on conflict do nothing;
        returned := returned[:max_returns];
    end if;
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

-- Keeps the returns that have failed, each with an exponential backoff, and forgets the others. One that
-- would pass alone has no backoff.
create or replace function tidewater_private.postpone_returns(offered tidewater_private.effect[], refusals jsonb) returns void
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    delete from tidewater_private.pending_returns where send = any (array(
        select e.send from unnest(offered) e where refusals -> e.index::text -> 0 is distinct from 'null'));
    insert into tidewater_private.pending_returns as p (send, retry_at, detail)
    select e.send, now(), refusals -> e.index::text ->> 1 from unnest(offered) e where refusals -> e.index::text -> 0 = 'null'
    on conflict (send) do update
    set retry_at = case when starts_with(excluded.detail, 'it fails only together') then now()
                        else now() + least((now() - p.since) / 4, interval '1 hour') end,
        detail = excluded.detail;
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
