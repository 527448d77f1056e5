-- The deletion of history, which only the owner asks for.

-- Replaces the released ranges of each log that `ranges` names.
create or replace function tidewater_private.release_ranges(ranges jsonb) returns void
language sql as $$
    delete from tidewater_private.released_ranges where log in (select log from jsonb_to_recordset(ranges) r (log integer));
    insert into tidewater_private.released_ranges
    select * from jsonb_to_recordset(ranges) r (log integer, start bigint, before bigint);
$$;

-- Deletes about `max_rows` of each kind of history from before `cutoff`, and returns how many it deleted.
-- Call it, each time in a transaction of its own, until it returns 0.
--
-- It keeps a hash of each key, sends that have no outcome, the records that prove the sends that it
-- keeps, and returns that the owner's function has not credited.
create or replace function tidewater_private.prune(cutoff timestamptz, max_rows integer default 10000) returns bigint
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
    shown bigint := (select max(step) from tidewater_private.watermark);
    ids bigint[];
    total bigint;
    deleted bigint;
    released record;
begin
    ids := array(select unnest(send || more)
                 from (select *, sum(1 + cardinality(more)) over (order by step rows unbounded preceding) - cardinality(more) as place
                       from tidewater_private.outcomes o
                       where not exists (select from tidewater_private.pending_returns where send = o.send)
                         and not exists (select from tidewater_private.corrections c
                                         where c.send = any (o.send || o.more) and (c.at >= cutoff or c.step > shown))
                       order by step limit max_rows) oldest
                 where at < cutoff and step <= shown and place <= max_rows);
    delete from tidewater_private.outcomes where send = any (ids);
    delete from tidewater_private.corrections where send = any (ids);
    delete from tidewater_private.put_back where send = any (ids);
    with pruned as (delete from tidewater_private.sends where id = any (ids) returning *)
    insert into tidewater_private.pruned_keys
    select tidewater_private.hash(sender, key),
           tidewater_private.contents_hash(destination, recipient, asset, amount, reference, expires_at), id, sent_at
    from pruned;
    if found then
        perform tidewater_private.note_pruned_keys();
    end if;
    -- Each send that is left of a run gets a row of its own.
    with runs as (delete from tidewater_private.messages where ctid = any (array(
        select m.ctid from (select id & -64 as first, array_agg(id) as pruned from unnest(ids) id group by 1) blocks, lateral (
            select ctid from tidewater_private.messages where send between first and first + 63 and (send || more) && pruned offset 0) m))
        returning *)
    insert into tidewater_private.messages (send, sequence, destination, step, era)
    select id, sequence + place - 1, destination, step, era from runs, unnest(send || more) with ordinality run (id, place)
    where id not in (select unnest(ids));

    delete from tidewater_private.received where ctid = any (array(
        select ctid from (select ctid, at, step from tidewater_private.received where kind <> 'return' or refusal is null
                          order by step, index limit max_rows) oldest
        where at < cutoff and step <= shown));
    get diagnostics deleted = row_count;
    with batches as (
        delete from tidewater_private.received_batches where step = any (array(
            select step from (select step, at, sum(size) over (order by step) - size as earlier
                              from tidewater_private.received_batches order by step limit max_rows) oldest
            where at < cutoff and step <= shown and earlier < max_rows))
        returning size)
    select cardinality(ids) + deleted + coalesce(sum(size), 0) into total from batches;

    -- A send that never ends holds records back for a week at most, since they are every lane's.
    cutoff := least(cutoff, (
        select sent_at - interval '1 minute' from tidewater_private.sends s
        where sent_at > cutoff - interval '7 days' or exists (select from tidewater_private.outcomes where send = s.id)
        order by id limit 1));
    for released in
        select r.key::integer as log, 0::bigint as start, r.value::bigint as before
        from tidewater_private.last_step s, jsonb_each_text(s.released) r
        union all
        table tidewater_private.released_ranges
    loop
        delete from tidewater_private.records where ctid = any (array(
            select ctid from (select ctid, stored_at from tidewater_private.records
                              where log = released.log and position >= released.start and position < released.before
                              order by position limit max_rows) oldest
            where stored_at < cutoff));
        get diagnostics deleted = row_count;
        total := total + deleted;
    end loop;
    return total;
end $$;
