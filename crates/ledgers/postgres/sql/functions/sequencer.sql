-- The sequencer, which finds the committed sends that wait for each destination.
--
-- A send is waiting exactly while it has a row in `queue`, so nothing is lost or taken twice whatever
-- the cursor says. The cursor only keeps the scan away from dead and uncommitted rows. It is the set of
-- transaction ids that may still have rows, and a scan reads just those of them that have ended. So a
-- transaction that commits late is read when it ends, and one that stays open costs nothing.
--
-- The cursor is a session variable, which rolls back with the transaction and leaves no dead rows.
-- A new session starts with the set of all ids, and so scans the whole queue once.

-- For each of `takes`, removes up to `max_sends` sends to its `destination` from the queue, in the order of their
-- transactions' ids, and stops early once they have `max_bytes`. `unfinished` names those for which a committed
-- send is still waiting. One statement serves all lanes, so that an idle one costs little.
create or replace function tidewater_private.take(takes jsonb, out taken bigint[], out unfinished text[])
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
declare
    cursors constant jsonb := coalesce(nullif(current_setting('tidewater.cursors', true), ''), '{}');
    snapshot constant pg_snapshot := pg_current_snapshot();
    ended int8multirange;
    locations tid[];
    moved jsonb;
begin
    select int8multirange(int8range(0, pg_snapshot_xmax(snapshot)::text::bigint))
           - coalesce(range_agg(int8range(x::text::bigint, x::text::bigint, '[]')), '{}')
    into ended
    from (select pg_snapshot_xip(snapshot) union all select pg_current_xact_id_if_assigned()) running (x)
    where x is not null;

    with lanes as (
        -- A cursor also has the first send that the last scan left, so that a huge transaction is not read from its start again.
        select distinct on (lane) *, coalesce(cursors -> lane ->> 0, '{[0,)}')::int8multirange as unread,
               (cursors -> lane ->> 1)::bigint as left_xid, (cursors -> lane ->> 2)::bigint as left_send
        from rows from (jsonb_to_recordset(takes) as (destination text, max_sends bigint, max_bytes bigint))
             with ordinality given (lane, max_sends, max_bytes, place)
    ), scans as materialized (
        select lane, place, unread, scan.*
        from lanes, lateral (
            select array_agg(send order by xid, send) filter (where fits) as sends,
                   array_agg(ctid) filter (where fits) as ctids,
                   min(array[xid, send]) filter (where not fits) as next_row
            from (
                select *, row_number() over w <= max_sends and sum(bytes) over w - bytes < max_bytes as fits
                from (
                    select q.* from unnest(unread * ended) span, lateral (
                        select ctid, xid, send, bytes from tidewater_private.queue
                        where destination = lane and xid < upper(span)
                          and (xid, send) >= (lower(span), case when lower(span) = left_xid then left_send else 0 end)
                        order by xid, send limit max_sends + 1) q
                    limit max_sends + 1) candidates
                window w as (order by xid, send rows unbounded preceding)) numbered) scan
    )
    select array(select unnest(sends) from (select sends from scans order by place) in_order),
           array(select unnest(ctids) from scans),
           array(select lane from scans where next_row is not null order by place),
           (select jsonb_object_agg(lane, jsonb_build_array(
                       (unread - ended * int8multirange(int8range(0, next_row[1])))::text, next_row[1], next_row[2])) from scans)
    into taken, locations, unfinished, moved;

    if locations <> '{}' then
        delete from tidewater_private.queue where ctid = any (locations);
    end if;
    perform set_config('tidewater.cursors', coalesce(cursors || moved, cursors)::text, false);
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
