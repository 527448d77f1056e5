-- The deletion of history, which only the owner asks for.

-- Deletes up to `max_rows` of each kind of history from before `cutoff`, and returns how many it deleted.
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
    ids := array(select send from (select * from tidewater_private.outcomes o
                                   where not exists (select from tidewater_private.pending_returns where send = o.send)
                                   order by step limit max_rows) oldest
                 where at < cutoff and step <= shown);
    delete from tidewater_private.outcomes where send = any (ids);
    delete from tidewater_private.messages where send = any (ids);
    delete from tidewater_private.doubts where send = any (ids);
    with pruned as (delete from tidewater_private.sends where id = any (ids) returning *)
    insert into tidewater_private.pruned_keys
    select tidewater_private.hash(sender, key),
           tidewater_private.contents_hash(destination, recipient, asset, amount, reference, expires_at), id, sent_at
    from pruned;

    delete from tidewater_private.received where ctid = any (array(
        select ctid from (select ctid, at, step from tidewater_private.received where kind <> 'return' or refusal is null
                          order by step, index limit max_rows) oldest
        where at < cutoff and step <= shown));
    get diagnostics deleted = row_count;
    total := cardinality(ids) + deleted;

    -- A send that never ends holds records back for a week at most, since they are every lane's.
    cutoff := least(cutoff, (
        select sent_at - interval '1 minute' from tidewater_private.sends s
        where sent_at > cutoff - interval '7 days' or exists (select from tidewater_private.outcomes where send = s.id)
        order by id limit 1));
    for released in select r.* from tidewater_private.last_step s, jsonb_each_text(s.released) r loop
        delete from tidewater_private.records where ctid = any (array(
            select ctid from (select ctid, stored_at from tidewater_private.records
                              where log = released.key::integer
                                and position < released.value::bigint
                              order by position limit max_rows) oldest
            where stored_at < cutoff));
        get diagnostics deleted = row_count;
        total := total + deleted;
    end loop;
    return total;
end $$;
