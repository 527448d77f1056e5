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
                      lateral (select step from tidewater_private.outcomes where send = run.sends[1] and status = 'refused'
                               union all
                               select step from tidewater_private.corrections where send = run.sends[1] limit 1) o,
                      lateral (select * from tidewater_private.sends where id = run.sends[1] limit 1) s
                 where (o.step, s.sender, s.asset, s.amount) = ((e).step, (e).recipient, (e).asset, (e).amount)) link
        where refunded is not null order by refunded, (e).index);
end $$;

-- The effects for the sends that were returned, which come first in a step's batch.
-- There are at most `max_returns`. The others wait in `pending_returns`, and are due at once.
create or replace function tidewater_private.due_returns(this_step bigint, request jsonb) returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    returned bigint[] := array(select send from jsonb_to_recordset(request -> 'returned') r (send bigint))
        || array(select send from tidewater_private.pending_returns
                 where retry_at <= now() order by retry_at limit 64);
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

-- Records the refusals of a batch. `eras` has the effects' eras, by index.
create or replace function tidewater_private.record_refusals(effects tidewater_private.effect[], eras jsonb, return_count integer,
                                                             refusals tidewater_private.refusal[]) returns void
language plpgsql set plan_cache_mode = force_generic_plan as $$
begin
    insert into tidewater_private.received
    select (e).*, tidewater_private.credit_time((e).index), reason, detail, coalesce((eras ->> (e).index::text)::numeric, 0)
    from (select effects[index + 1] as e, reason, detail from unnest(refusals) where reason is not null offset 0) given;
    if return_count > 0 then
        perform tidewater_private.postpone_returns(effects[:return_count], (
            select jsonb_object_agg(index, jsonb_build_array(reason, detail)) from unnest(refusals) where index < return_count));
    end if;
end $$;

-- Stores the `size` effects that are not null, and returns whether there are any.
create or replace function tidewater_private.store_batch(this_step bigint, size integer, effects tidewater_private.effect[],
                                                         eras jsonb, times timestamptz[]) returns boolean
language plpgsql set plan_cache_mode = force_generic_plan as $$
begin
    insert into tidewater_private.received_batches (step, at, size, effects, eras, times)
    select this_step, tidewater_private.step_time(), size, effects, eras, times where size > 0;
    return found;
end $$;

-- Puts the `earlier` effects of a step before its other ones, which it numbers anew.
create or replace function tidewater_private.prepend(earlier tidewater_private.effect[], effects tidewater_private.effect[])
returns tidewater_private.effect[]
language sql
return earlier || array(select (step, index + cardinality(earlier), kind, source, sequence, sender, recipient, asset, amount,
                                reference, send)::tidewater_private.effect from unnest(effects));

-- Applies and records a step's batch: the sends that were returned, the unposted `credits` that are due, and the
-- verified messages, which are `effects`. It returns the indexes that the refused messages have in `effects`.
create or replace function tidewater_private.receive(this_step bigint, request jsonb, credits tidewater_private.unposted[],
                                                     effects tidewater_private.effect[], out refused integer[], out reasons text[])
language plpgsql as $$
declare
    is_replay constant boolean := request ? 'recorded_sends';
    earlier tidewater_private.effect[] := tidewater_private.due_returns(this_step, request);
    return_count constant integer := cardinality(earlier);
    first_message constant integer := return_count + cardinality(credits);
    times constant timestamptz[] := case when first_message > 0 then tidewater_private.set_credit_times(earlier, credits) end;
    eras jsonb := coalesce(request -> 'eras', '{}');
    overdue constant jsonb := case when request -> 'overdue' <> '{}' then tidewater_private.with_room(request -> 'overdue') else '{}' end;
    -- The effects that are left out of the call of the owner's function.
    decided tidewater_private.refusal[] := '{}';
    offered tidewater_private.effect[];
    -- Every effect that was not applied. Each is in `refusals` or in `unposted`, or is one of `credits`.
    failed tidewater_private.refusal[];
    refusals tidewater_private.refusal[] := '{}';
    unposted tidewater_private.refusal[];
    refund tidewater_private.effect;
    refusal tidewater_private.refusal;
begin
    if request -> 'refunds' <> '[]' then
        foreach refund in array tidewater_private.link_refunds(effects, request -> 'refunds') loop
            effects[refund.index + 1] := refund;
        end loop;
    end if;
    if credits <> '{}' then
        earlier := earlier || array(
            select (this_step, return_count + ordinality - 1, kind, ledger, sequence, sender, recipient, asset, amount,
                    reference, send)::tidewater_private.effect from unnest(credits) with ordinality);
        -- An entry that has failed before is first tried alone, which is cheaper than a search of the batch.
        decided := array(
            select tidewater_private.judge(e, failure, '{}', first_message)
            from (select earlier[return_count + ordinality] as e,
                         tidewater_private.probe('{}', array[earlier[return_count + ordinality]]) as failure
                  from unnest(credits) with ordinality where retry_at > '-infinity' offset 0) alone
            where (failure).state is not null);
    end if;
    if first_message > 0 then
        effects := tidewater_private.prepend(earlier, effects);
        eras := (select coalesce(jsonb_object_agg(index, era), '{}') from (
                     select key::integer + first_message, value::numeric from jsonb_each(eras)
                     union all
                     select return_count + ordinality - 1, era from unnest(credits) with ordinality where era <> 0) given (index, era));
    end if;
    if request -> 'decided' <> '[]' then
        decided := decided || array(select (index + first_message, reason, null)::tidewater_private.refusal
                                    from jsonb_to_recordset(request -> 'decided') d (index integer, reason text));
    end if;
    if decided <> '{}' then
        offered := array(select e from unnest(effects) e where e.index not in (select index from unnest(decided)));
    end if;
    failed := tidewater_private.apply_batch(coalesce(offered, effects), overdue,
                                            case when is_replay then cardinality(effects) else first_message end) || decided;

    if failed <> '{}' then
        failed := array(select distinct on (index) (index, reason, detail)::tidewater_private.refusal
                        from unnest(failed) with ordinality order by index, ordinality desc);
        -- After a replay the books may lack an account that took a return before.
        unposted := array(
            select f from unnest(failed) f
            where case when f.index < return_count
                       then f.reason is not null and (is_replay or (select replayed_from <> 0 from tidewater_private.send_gate))
                       when f.index >= first_message
                       then f.reason is null or is_replay and f.index not in (select index from unnest(decided)) end);
        refusals := array(select f from unnest(failed) f
                          where (f.index < return_count or f.index >= first_message)
                            and f.index not in (select index from unnest(unposted)));
        perform tidewater_private.keep_credits(effects, eras, unposted);
    end if;
    if credits <> '{}' then
        perform tidewater_private.settle_unposted(credits, (
            select jsonb_object_agg(index - return_count + 1, coalesce(detail, reason)) from unnest(failed)
            where index >= return_count and index < first_message));
    end if;
    if refusals <> '{}' or return_count > 0 then
        perform tidewater_private.record_refusals(effects, eras, return_count, refusals);
    end if;
    foreach refusal in array refusals loop
        if refusal.index >= first_message then
            refused := refused || refusal.index - first_message;
            reasons := reasons || refusal.reason;
        end if;
    end loop;
    foreach refusal in array failed loop
        effects[refusal.index + 1] := null;
    end loop;
    found := tidewater_private.store_batch(this_step, cardinality(effects) - cardinality(failed), effects, eras, times);
end $$;
