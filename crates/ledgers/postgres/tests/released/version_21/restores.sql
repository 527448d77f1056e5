-- After a restore from a backup: the sends that the lost history had sent, and the payments that it made.

-- Records a step's `recalled` sends and `lost` payments.
create or replace function tidewater_private.record_restore(this_step bigint, request jsonb) returns void
language sql as $$
    insert into tidewater_private.outcomes (send, step, status, detail)
    select send, this_step, 'delivered', 'it was delivered before the restore'
    from jsonb_to_recordset(request -> 'recalled') r (send bigint, is_delivered boolean) where is_delivered;

    insert into tidewater_private.doubts
    select send, this_step
    from jsonb_to_recordset(request -> 'recalled') r (send bigint, is_delivered boolean) where not is_delivered;

    insert into tidewater_private.lost_payments (destination, sequence, sender, asset, may_be_in_doubt, amount)
    select l.destination, l.sequence, l.sender, l.asset, l.may_be_in_doubt,
           (select (l.amount || 'e-' || a.decimals)::numeric from tidewater_private.assets a where a.name = l.asset)
    from jsonb_to_recordset(request -> 'lost')
         l (destination text, sequence bigint, sender text, asset text, amount text, may_be_in_doubt boolean);
    -- Sessions look for lost payments only once the gate has a new version.
    update tidewater_private.send_gate g set written_as = tidewater_private.written_as(g.tableoid, pg_current_xact_id()::xid)
    where request -> 'lost' <> '[]';
$$;

-- The sends that are in doubt.
create or replace view tidewater_private.open_doubts as
select d.send, s.destination, s.sender, s.asset, s.amount
from tidewater_private.doubts d join tidewater_private.sends s on s.id = d.send
where not exists (select from tidewater_private.outcomes o where o.send = d.send);

-- Fails the transaction that debits a lost payment while a send in doubt, which has its debit, may be it.
create or replace function tidewater_private.require_resolved() returns trigger
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
declare
    pair record;
begin
    select d.send, l.sequence into pair
    from debited l join tidewater_private.open_doubts d using (destination, sender, asset, amount)
    where l.may_be_in_doubt order by d.send, l.sequence;
    if found then
        raise object_not_in_prerequisite_state using
            message = format('send %s is in doubt, and may be the lost payment with the sequence number %s: resolve it first',
                             pair.send, pair.sequence),
            hint = 'Nothing was debited. See "After a restore to an earlier time" in docs/building/postgres.md.';
    end if;
    return null;
end $$;

create or replace trigger require_resolved after delete on tidewater_private.lost_payments
referencing old table as debited execute function tidewater_private.require_resolved();

-- Returns whether a send is in doubt, and excludes every step and every other such call until the transaction
-- ends. It fails under a snapshot that lacks a step, or another call's decision.
create or replace function tidewater_private.lock_doubt(send bigint) returns boolean
language plpgsql as $$
begin
    perform from tidewater_private.lease for update;
    perform from tidewater_private.last_step for share;
    update tidewater_private.doubts d set step = d.step
    where d.send = lock_doubt.send and not exists (select from tidewater_private.outcomes o where o.send = d.send);
    return found;
end $$;

-- Ends the doubt about a send, once: it is delivered if `was_applied`, and otherwise it waits again.
-- `sequence` is the number under which it was applied. It is needed only if the send may be a lost payment,
-- which then needs no debit. Only the owner may call it.
create or replace function tidewater_private.resolve(send bigint, was_applied boolean, sequence bigint default null) returns void
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
    numbers bigint[];
    same bigint;
begin
    if send is null or was_applied is null then
        return;
    elsif not tidewater_private.lock_doubt(send) then
        raise invalid_parameter_value using message = format('send %s is not in doubt', send);
    elsif was_applied then
        select array_agg(l.sequence order by l.sequence), min(l.id) filter (where l.sequence = resolve.sequence) into numbers, same
        from tidewater_private.lost_payments l join tidewater_private.open_doubts d using (destination, sender, asset, amount)
        where l.may_be_in_doubt and d.send = resolve.send;
        if numbers is not null and sequence is null then
            raise invalid_parameter_value using message = format(
                'send %s may be a lost payment with one of the sequence numbers %s, or an equal one that its destination '
                'has pruned: give the number under which it was credited as a third argument', send, numbers[:20]);
        elsif same is null and sequence not between 0 and numbers[1] then
            raise invalid_parameter_value using message = format(
                'no lost payment that equals send %s has the sequence number %s, and a pruned one would have a number below %s',
                send, sequence, numbers[1]);
        end if;
        update tidewater_private.lost_payments set may_be_in_doubt = false where id = same;
        delete from tidewater_private.lost_payments where id = same;
        -- A reader may have seen every step so far, so the outcome belongs to the next.
        insert into tidewater_private.outcomes (send, step, status, detail)
        select resolve.send, tidewater_private.era_offset() + step + 1, 'delivered',
               'the owner found that it was delivered before the restore'
        from tidewater_private.last_step;
    else
        delete from tidewater_private.doubts d where d.send = resolve.send;
        insert into tidewater_private.queue (destination, xid, send, bytes)
        select destination, pg_current_xact_id()::text::bigint, id, length(tidewater_private.to_bytes(reference))
        from tidewater_private.sends where id = resolve.send;
    end if;
end $$;

-- Returns a send to its sender if it is in doubt, and says whether it was. Only the owner may call it.
create or replace function tidewater_private.return_doubt(send bigint) returns boolean
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
begin
    if not tidewater_private.lock_doubt(send) then
        return false;
    end if;
    insert into tidewater_private.outcomes (send, step, status, reason, detail)
    select return_doubt.send, tidewater_private.era_offset() + step + 1, 'returned', 'restored',
           'the owner returned it after a restore'
    from tidewater_private.last_step;
    insert into tidewater_private.pending_returns (send, retry_at)
    select id, now() from tidewater_private.sends where id = return_doubt.send and asset is not null;
    return true;
end $$;
