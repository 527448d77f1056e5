-- After a restore from a backup: the sends that the lost history had sent, and the payments that it made.

-- The sends that may have been delivered before the restore, and whose destination has pruned the records.
create table tidewater_private.doubts (
    send bigint primary key,
    step bigint not null
) with (vacuum_truncate = off);

-- The payments that were made after the backup, and delivered. The owner debits each sender, and deletes
-- the row in the same transaction.
create table tidewater_private.lost_payments (
    id bigint generated always as identity primary key,
    destination text collate "C" not null,
    sequence bigint not null,  -- its number in the lost history
    sender text collate "C" not null,
    asset text collate "C" not null,
    amount numeric not null
) with (vacuum_truncate = off);

create or replace view tidewater_private.all_sends as
select s.id, s.key, s.sender, s.destination, s.recipient, s.asset, s.amount, s.reference,
       s.sent_at, s.expires_at, m.sequence,
       coalesce(o.status, case when m.send is not null then 'sent' when d.send is not null then 'in_doubt' else 'waiting' end) as status,
       o.reason, o.detail, o.at as ended_at
from tidewater_private.sends s
left join tidewater_private.messages m on m.send = s.id and m.step <= (select max(step) from tidewater_private.watermark)
left join tidewater_private.outcomes o on o.send = s.id and o.step <= (select max(step) from tidewater_private.watermark)
left join tidewater_private.doubts d on d.send = s.id and d.step <= (select max(step) from tidewater_private.watermark);

-- Records a step's `recalled` sends and `lost` payments.
create function tidewater_private.record_restore(this_step bigint, request jsonb) returns void
language sql as $$
    insert into tidewater_private.outcomes (send, step, status, detail)
    select send, this_step, 'delivered', 'it was delivered before the restore'
    from jsonb_to_recordset(request -> 'recalled') r (send bigint, is_delivered boolean) where is_delivered;

    insert into tidewater_private.doubts
    select send, this_step
    from jsonb_to_recordset(request -> 'recalled') r (send bigint, is_delivered boolean) where not is_delivered;

    insert into tidewater_private.lost_payments (destination, sequence, sender, asset, amount)
    select l.destination, l.sequence, l.sender, l.asset,
           (select (l.amount || 'e-' || a.decimals)::numeric from tidewater_private.assets a where a.name = l.asset)
    from jsonb_to_recordset(request -> 'lost') l (destination text, sequence bigint, sender text, asset text, amount text);
$$;

-- Ends the doubt about a send, once: it is delivered if `was_applied`, and otherwise it waits again.
-- Only the owner may call it.
create function tidewater_private.resolve(send bigint, was_applied boolean) returns void
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
begin
    delete from tidewater_private.doubts d where d.send = resolve.send;
    if not found then
        raise invalid_parameter_value using message = format('send %s is not in doubt', send);
    elsif was_applied then
        insert into tidewater_private.outcomes (send, step, status, detail)
        select resolve.send, max(step), 'delivered', 'the owner found that it was delivered before the restore'
        from tidewater_private.watermark;
    else
        insert into tidewater_private.queue (destination, xid, send, bytes)
        select destination, pg_current_xact_id()::text::bigint, id, length(tidewater_private.to_bytes(reference))
        from tidewater_private.sends where id = resolve.send;
    end if;
end $$;

-- Like `take`, for the sends that were made before a time. It needs no cursor, since it is rarely called.
create function tidewater_private.take_older(lane text, max_sends bigint, max_bytes bigint, cutoff timestamptz) returns bigint[]
language sql as $$
    with oldest as (
        select q.ctid, q.xid, q.send, sum(q.bytes) over (order by q.xid, q.send) - q.bytes < max_bytes as fits
        from tidewater_private.queue q
        where q.destination = lane and (select sent_at from tidewater_private.sends where id = q.send) < cutoff
        order by q.xid, q.send limit max_sends
    ), deleted as (
        delete from tidewater_private.queue where ctid = any (array(select ctid from oldest where fits))
    )
    select array_agg(send order by xid, send) from oldest where fits;
$$;

create or replace function tidewater_private.take_all(takes jsonb) returns bigint[]
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return array(
        select unnest(case when r.made_before_ms > 0
                           then tidewater_private.take_older(r.destination, greatest(r.max_sends, 1), greatest(r.max_bytes, 1),
                                                             to_timestamp(r.made_before_ms / 1000.0))
                           else (tidewater_private.take(r.destination, greatest(r.max_sends, 1), greatest(r.max_bytes, 1))).taken end)
        from jsonb_to_recordset(takes) r (destination text, max_sends bigint, max_bytes bigint, made_before_ms bigint));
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
    end if;
    last.taken := tidewater_private.take_all(request -> 'takes');
    insert into tidewater_private.last_step select (last).*;
    perform tidewater_private.restore_durability();
    return tidewater_private.result(last);
end $$;
