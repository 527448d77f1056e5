-- The sequencer, which finds the committed sends that wait for one destination.
--
-- A send is waiting exactly while it has a row in `queue`, so nothing is lost or taken twice whatever
-- the cursor says. The cursor only keeps the scan away from dead and uncommitted rows. It is the set of
-- transaction ids that may still have rows, and a scan reads just those of them that have ended. So a
-- transaction that commits late is read when it ends, and one that stays open costs nothing.
--
-- The cursor is a session variable, which rolls back with the transaction and leaves no dead rows.
-- A new session starts with the set of all ids, and so scans the whole queue once.

-- Removes up to `max_sends` sends from the queue, in the order of their transactions' ids, and stops
-- early once they have `max_bytes`. `has_more` tells whether a committed send is still waiting.
create or replace function tidewater_private.take(lane text, max_sends bigint, max_bytes bigint,
                                       out taken bigint[], out has_more boolean)
language plpgsql as $$
declare
    cursors jsonb := coalesce(nullif(current_setting('tidewater.cursors', true), ''), '{}');
    unread int8multirange := coalesce(cursors -> lane ->> 0, '{[0,)}');
    -- The first send that the last scan left, so that a huge transaction is not read from its start again.
    next_row bigint[] := array[cursors -> lane ->> 1, cursors -> lane ->> 2];
    snapshot pg_snapshot := pg_current_snapshot();
    ended int8multirange;
    locations tid[];
begin
    select int8multirange(int8range(0, pg_snapshot_xmax(snapshot)::text::bigint))
           - coalesce(range_agg(int8range(x::text::bigint, x::text::bigint, '[]')), '{}')
    into ended
    from (select pg_snapshot_xip(snapshot) union all select pg_current_xact_id_if_assigned()) running (x)
    where x is not null;

    select array_agg(send order by xid, send) filter (where fits),
           array_agg(ctid) filter (where fits),
           min(array[xid, send]) filter (where not fits)
    into taken, locations, next_row
    from (
        select *, row_number() over w <= max_sends and sum(bytes) over w - bytes < max_bytes as fits
        from (
            select q.* from unnest(unread * ended) span, lateral (
                select ctid, xid, send, bytes from tidewater_private.queue
                where destination = lane and xid < upper(span)
                  and (xid, send) >= (lower(span), case when lower(span) = next_row[1] then next_row[2] else 0 end)
                order by xid, send limit max_sends + 1) q
            limit max_sends + 1) candidates
        window w as (order by xid, send)) numbered;

    if locations is not null then
        delete from tidewater_private.queue where ctid = any (locations);
    end if;
    has_more := next_row is not null;
    unread := unread - ended * int8multirange(int8range(0, next_row[1]));
    perform set_config('tidewater.cursors', (cursors ||
        jsonb_build_object(lane, jsonb_build_array(unread::text, next_row[1], next_row[2])))::text, false);
end $$;

create or replace function tidewater_private.take_all(takes jsonb) returns bigint[]
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return array(
        select unnest((tidewater_private.take(r.destination, greatest(r.max_sends, 1), greatest(r.max_bytes, 1))).taken)
        from jsonb_to_recordset(takes) r (destination text, max_sends bigint, max_bytes bigint));
end $$;

-- Fails if one of these sends has no row. Its sender has been debited, so it must not be skipped.
create or replace function tidewater_private.report_missing(ids bigint[]) returns void
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    missing bigint := (select min(wanted) from unnest(ids) wanted
                       where not exists (select from tidewater_private.sends where id = wanted));
begin
    if missing is not null then
        raise sqlstate 'TW002' using message = format(
            'send %s is missing from tidewater_private.sends: restore that table from a complete copy', missing);
    end if;
end $$;
