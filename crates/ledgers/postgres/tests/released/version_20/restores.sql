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

    insert into tidewater_private.lost_payments (destination, sequence, sender, asset, amount)
    select l.destination, l.sequence, l.sender, l.asset,
           (select (l.amount || 'e-' || a.decimals)::numeric from tidewater_private.assets a where a.name = l.asset)
    from jsonb_to_recordset(request -> 'lost') l (destination text, sequence bigint, sender text, asset text, amount text);
$$;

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
-- Only the owner may call it.
create or replace function tidewater_private.resolve(send bigint, was_applied boolean) returns void
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
begin
    if not tidewater_private.lock_doubt(send) then
        raise invalid_parameter_value using message = format('send %s is not in doubt', send);
    elsif was_applied then
        -- A reader may have seen every step so far, so the outcome belongs to the next.
        insert into tidewater_private.outcomes (send, step, status, detail)
        select resolve.send, step + 1, 'delivered', 'the owner found that it was delivered before the restore'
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
    select return_doubt.send, step + 1, 'returned', 'restored', 'the owner returned it after a restore'
    from tidewater_private.last_step;
    insert into tidewater_private.pending_returns (send, retry_at)
    select id, now() from tidewater_private.sends where id = return_doubt.send and asset is not null;
    return true;
end $$;
