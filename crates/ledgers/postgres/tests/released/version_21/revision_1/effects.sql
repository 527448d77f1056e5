-- A step's batch of effects: completing it, and recording what became of each.
--
-- Copies of a large batch would take most of a step's time. PL/pgSQL copies an array that a query or a row
-- returns, and one that is a constant of a custom plan. So the connector sends the batch ready made, and
-- `receive` changes it in place, and passes it on only in simple expressions and generic plans.

-- Gives refunds the ids of their sends, and returns those that have one. `refund_of` is the other ledger's word.
-- It counts only if this step has recorded that send's refusal, and the refund is the first to give its value
-- back to its sender.
create or replace function tidewater_private.link_refunds(effects tidewater_private.effect[], refunds jsonb)
returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return array(
        select distinct on (refunded) ((e).step, (e).index, (e).kind, (e).source, (e).sequence, (e).sender, (e).recipient,
                                       (e).asset, (e).amount, (e).reference, refunded)::tidewater_private.effect
        from (select effects[index + 1] as e, refund_of from jsonb_to_recordset(refunds) r (index integer, refund_of bigint) offset 0) given,
             lateral (
                 select max(s.id) as refunded
                 from tidewater_private.numbered_sends((e).source, refund_of, refund_of) run,
                      lateral (select * from tidewater_private.outcomes where send = run.sends[1] limit 1) o,
                      lateral (select * from tidewater_private.sends where id = o.send limit 1) s
                 where (o.step, o.status, s.sender, s.asset, s.amount)
                     = ((e).step, 'refused', (e).recipient, (e).asset, (e).amount)) link
        where refunded is not null order by refunded, (e).index);
end $$;

-- The effects for the sends that were returned, which come first in a step's batch.
-- There are at most `max_returns`. The others wait in `pending_returns`, and are due at once.
create or replace function tidewater_private.due_returns(this_step bigint, request jsonb) returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    returned bigint[] := array(select send from jsonb_to_recordset(request -> 'returned') r (send bigint))
        || array(select send from tidewater_private.pending_returns
                 where retry_at <= now() and not request @> '{"defers_returns": true}' order by retry_at limit 64);
    max_returns integer := request ->> 'max_returns';
begin
    if returned = '{}' then
        return '{}';
    end if;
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
        select (this_step, row_number() over (order by s.id) - 1, 'return', s.destination, null, s.recipient, s.sender,
                s.asset, s.amount, s.reference, s.id)::tidewater_private.effect
        from unnest(returned) r (send), lateral (select * from tidewater_private.sends where id = r.send limit 1) s
        where s.asset is not null order by s.id);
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

-- Records the refusals of a batch, and returns one for each refused effect, in their order.
create or replace function tidewater_private.record_refusals(effects tidewater_private.effect[], return_count integer,
                                                             refusals tidewater_private.refusal[]) returns tidewater_private.refusal[]
language plpgsql set plan_cache_mode = force_generic_plan as $$
begin
    refusals := array(select distinct on (index) (index, reason, detail)::tidewater_private.refusal
                      from unnest(refusals) with ordinality order by index, ordinality desc);
    insert into tidewater_private.received
    select (e).*, statement_timestamp(), reason, detail
    from (select effects[index + 1] as e, reason, detail from unnest(refusals) where reason is not null offset 0) given;
    if return_count > 0 then
        perform tidewater_private.postpone_returns(effects[:return_count], (
            select jsonb_object_agg(index, jsonb_build_array(reason, detail)) from unnest(refusals) where index < return_count));
    end if;
    return refusals;
end $$;

-- Stores the `size` effects that are not null, and returns whether there are any.
create or replace function tidewater_private.store_batch(this_step bigint, size integer, effects tidewater_private.effect[]) returns boolean
language plpgsql set plan_cache_mode = force_generic_plan as $$
begin
    insert into tidewater_private.received_batches (step, size, effects) select this_step, size, effects where size > 0;
    return found;
end $$;

-- Puts a step's `returns` before its other effects, which it numbers anew.
create or replace function tidewater_private.after_returns(returns tidewater_private.effect[], effects tidewater_private.effect[])
returns tidewater_private.effect[]
language sql
return returns || array(select (step, index + cardinality(returns), kind, source, sequence, sender, recipient, asset, amount,
                                reference, send)::tidewater_private.effect from unnest(effects));

-- Applies and records a step's batch: first the sends that were returned, and then the verified messages,
-- which are `effects`. It returns the indexes that the refused ones have there.
create or replace function tidewater_private.receive(this_step bigint, request jsonb, effects tidewater_private.effect[],
                                                     out refused integer[], out reasons text[])
language plpgsql as $$
declare
    returns tidewater_private.effect[] := tidewater_private.due_returns(this_step, request);
    refund tidewater_private.effect;
    known tidewater_private.effect[];
    refusals tidewater_private.refusal[];
    refusal tidewater_private.refusal;
begin
    if request -> 'refunds' <> '[]' then
        foreach refund in array tidewater_private.link_refunds(effects, request -> 'refunds') loop
            effects[refund.index + 1] := refund;
        end loop;
    end if;
    if returns <> '{}' then
        effects := tidewater_private.after_returns(returns, effects);
    end if;
    if request -> 'unknown_assets' <> '[]' then
        refusals := array(select (index::integer + cardinality(returns), 'unknown_asset', null)::tidewater_private.refusal
                          from jsonb_array_elements(request -> 'unknown_assets') index);
        known := array(select e from unnest(effects) e where e.index not in (select index from unnest(refusals)));
    end if;
    refusals := tidewater_private.apply_batch(coalesce(known, effects), request -> 'overdue') || refusals;
    if refusals <> '{}' or returns <> '{}' then
        refusals := tidewater_private.record_refusals(effects, cardinality(returns), refusals);
    end if;
    foreach refusal in array refusals loop
        effects[refusal.index + 1] := null;
        if refusal.index >= cardinality(returns) then
            refused := refused || refusal.index - cardinality(returns);
            reasons := reasons || refusal.reason;
        end if;
    end loop;
    found := tidewater_private.store_batch(this_step, cardinality(effects) - cardinality(refusals), effects);
end $$;
