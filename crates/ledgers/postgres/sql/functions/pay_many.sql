-- The function with which the owner's code makes a set of sends.
--
-- It takes all keys in one order, then `lock_senders`, and then the accounts in the order of their senders. So
-- concurrent calls cannot deadlock.

-- Stores each valid request whose key no stored send has, under the id at its place in `ids`, which ascend.
-- It returns them in the order of their senders and assets.
create or replace function tidewater_private.store_sends(requests tidewater.request[], ids bigint[],
                                                         out payments tidewater_private.payment[])
language plpgsql as $$
begin
    with stored as (
        insert into tidewater_private.sends (id, key, sender, destination, recipient, asset, amount, reference, expires_at)
        overriding system value
        select ids[ordinality], key, sender, destination, recipient, asset, round(amount, a.decimals), reference, expires_at
        from unnest(requests) with ordinality
        left join (select * from tidewater_private.ledgers offset 0) l on l.name = destination
        left join (select * from tidewater_private.assets offset 0) a on a.name = asset
        where tidewater_private.broken_rule(
            tidewater.request(key, sender, destination, recipient, asset, amount, reference, expires_at), l.max_data, a.decimals) is null
        order by sender, key, ordinality
        on conflict (sender, key) do nothing
        returning *)
    select array(select (width_bucket(id, ids), id, sender, destination, recipient, asset, amount, reference)::tidewater_private.payment
                 from stored order by sender, asset, id)
    into payments;
end $$;

-- Debits stored sends, and returns the errors of those that fail. As in `pay`, an error of the owner's `account`
-- stops a new send. `unnamed` has the senders for which that function has given no name.
create or replace function tidewater_private.debit_new(payments tidewater_private.payment[], unnamed text[]) returns tidewater.result[]
language plpgsql as $$
declare
    rejected record;
    failures tidewater.result[] := '{}';
begin
    if unnamed <> '{}' then
        for rejected in
            select sender, array_agg(index) as indexes from unnest(payments)
            where sender collate "C" in (select unnest(unnamed) collate "C") group by sender
        loop
            begin
                perform num_nulls(tidewater_private.account(rejected.sender collate "default"));
            exception when data_exception or integrity_constraint_violation or plpgsql_error then
                failures := failures || array(select (index, null, sqlstate, sqlerrm)::tidewater.result from unnest(rejected.indexes) index);
            end;
        end loop;
        payments := array(select p from unnest(payments) p where index not in (select index from unnest(failures)));
    end if;
    return failures || tidewater_private.debit_each(payments, true);
end $$;

-- Excludes other sets from each sender that has several assets in this one, so that its assets may be debited in any order.
create or replace function tidewater_private.lock_senders(requests tidewater.request[], payments tidewater_private.payment[]) returns void
language plpgsql as $$
begin
    insert into tidewater_private.sender_locks
    select distinct hashtextextended(sender, 0)
    from (select sender collate "C" from unnest(requests) group by 1
          having min(coalesce(asset, '') collate "C") <> max(coalesce(asset, '') collate "C")) several
    where sender in (select sender collate "C" from unnest(payments)) order by 1
    -- This locks a row that exists, and writes no new version of it.
    on conflict (hash) do update set hash = excluded.hash where false;
end $$;

-- Like `debit_new`, for a set in which a later row may take over the key of a row that fails. It deletes the sends
-- that fail, and returns those that it has `added`. Such a row has its turn after its sender's earlier rows.
-- A row that equals the first would fail too, and gets no turn.
create or replace function tidewater_private.debit_in_turn(requests tidewater.request[], ids bigint[], payments tidewater_private.payment[],
                                                           unnamed text[], out added tidewater_private.payment[], out failures tidewater.result[])
language plpgsql as $$
declare
    turn record;
    batch tidewater_private.payment[];
    failed tidewater.result[];
begin
    failures := '{}';
    for turn in
        with given as (
            select index, r, p, first_value(r) over same_key as first, bool_or((p).send is not null) over same_key as is_stored
            from (select unnest(requests) as r, generate_series(1, cardinality(requests)) as index) numbered
            left join (select index, p from unnest(payments) p) stored using (index)
            window same_key as (partition by (r).sender, (r).key order by (p).send is null, index)
        ), ordered as (
            select *, count(*) filter (where (p).send is null) over (order by (r).sender, index) as later_rows
            from given
            where (p).send is not null or is_stored and r is distinct from first)
        -- A turn is one later row, or all the stored sends between two of those.
        select array_agg(p order by (r).sender, (r).asset, index) filter (where (p).send is not null) as stored, min(index) as index,
               array_agg(r) filter (where (p).send is null) as later
        from ordered group by later_rows, (p).send is not null order by later_rows, (p).send is not null
    loop
        batch := turn.stored;
        if batch is null then
            continue when not tidewater_private.is_valid(turn.later[1]);
            batch := tidewater_private.store_sends(turn.later, array[ids[turn.index]]);
            continue when batch = '{}';
            batch[1].index := turn.index;
        end if;
        failed := tidewater_private.debit_new(batch, unnamed);
        if failed <> '{}' then
            delete from tidewater_private.sends where id = any (array(select ids[index] from unnest(failed)));
            failures := failures || failed;
        elsif turn.stored is null then
            added := added || batch;
        end if;
    end loop;
end $$;

-- The result of a request that was not stored: the id of the send that it repeats, or its error.
create or replace function tidewater_private.unstored_result(index integer, r tidewater.request, was_open boolean)
returns tidewater.result
language plpgsql as $$
declare
    earlier bigint;
begin
    perform tidewater_private.require_valid(r);
    earlier := tidewater_private.earlier_send(r);
    if earlier is null and not was_open then
        perform tidewater_private.require_open_gate('{}');
        raise object_not_in_prerequisite_state using message = 'the gate was shut during this send: repeat it';
    elsif earlier is null then
        raise check_violation using message = format('an earlier row of this set has the key %L too, and has failed', r.key);
    end if;
    return (index, earlier, null, null)::tidewater.result;
exception when data_exception or integrity_constraint_violation or object_not_in_prerequisite_state then
    return (index, null, sqlstate, sqlerrm)::tidewater.result;
end $$;

-- Makes each send of a set as `tidewater.pay` would, and returns a row for each, in their order. The row
-- has the send's id, or the error with which `pay` would have failed. All that it sends counts as one new send.
create or replace function tidewater.pay_many(requests tidewater.request[])
returns setof tidewater.result
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off set enable_seqscan = off
set plan_cache_mode = force_generic_plan as $$
declare
    -- This comes before anything is read.
    has_passed boolean := current_setting('transaction_isolation') <> 'serializable' or tidewater_private.check_isolation();
    had_written constant boolean := pg_current_xact_id_if_assigned() is not null;
    max_requests constant integer := 100000;
    respelled text[] collate "C";
    unnamed text[] collate "C";
    debited record;
    was_open boolean;
    ids bigint[];
    payments tidewater_private.payment[];
    failures tidewater.result[] := '{}';
    undone bigint[] := '{}';
begin
    if requests is null or array_ndims(requests) > 1 or cardinality(requests) > max_requests then
        raise invalid_parameter_value using message = format('a set must be a list of at most %s requests', max_requests);
    end if;
    select array_agg(sender) filter (where account <> sender), array_agg(sender) filter (where account is null) into respelled, unnamed
    from (select sender, tidewater_private.sender_account(sender) collate "C" as account
          from (select distinct sender from unnest(requests) offset 0) senders offset 0) named;
    if respelled <> '{}' then
        requests := array(
            select (key, case when sender in (select unnest(respelled)) and tidewater_private.is_utf8(key || ' ' || sender)
                              then tidewater_private.key_owner(sender, key) else sender end,
                    destination, recipient, asset, amount, reference, expires_at)::tidewater.request
            from unnest(requests));
    end if;

    -- An id from before the gate opened may be a lost send's.
    was_open := (select tidewater_private.admits_send(xmin) from tidewater_private.send_gate) is true;
    ids := array(select nextval('tidewater_private.sends_id_seq') from generate_series(1, cardinality(requests)) where was_open);
    begin
        payments := case when was_open then tidewater_private.store_sends(requests, ids) else '{}' end;
    exception when data_exception then
        payments := tidewater_private.store_sends(
            array(select case when tidewater_private.is_valid(r) then r end from unnest(requests) r), ids);
    end;

    -- The insert has waited for any `prune` that was moving a key, so the check must follow it.
    if current_setting('transaction_isolation') <> 'read committed' then
        undone := array(select id from (select * from tidewater_private.sends where id = any (ids) offset 0) new
                        where tidewater_private.is_pruned(sender, key));
    elsif (select has_pruned_keys from tidewater_private.send_gate) then
        undone := array(select id from (select id, tidewater_private.hash(sender, key) from tidewater_private.sends
                                        where id = any (ids) offset 0) new
                        where (select * from tidewater_private.seen_as_pruned(hash)));
    end if;
    if undone <> '{}' then
        payments := array(select p from unnest(payments) p where send not in (select unnest(undone)));
    end if;
    if payments <> '{}' then
        has_passed := tidewater_private.require_first_send(ids[1], had_written);
        perform tidewater_private.lock_senders(requests, payments);
        if cardinality(payments) = cardinality(requests) then
            failures := tidewater_private.debit_new(payments, unnamed);
        else
            debited := tidewater_private.debit_in_turn(requests, ids, payments, unnamed);
            payments := payments || debited.added;
            failures := debited.failures;
        end if;
    end if;
    if failures <> '{}' or undone <> '{}' then
        delete from tidewater_private.sends where id = any (undone || array(select ids[index] from unnest(failures)));
        payments := array(select p from unnest(payments) p where index not in (select index from unnest(failures)));
    end if;
    insert into tidewater_private.queue (destination, xid, send, bytes)
    select destination, (select pg_current_xact_id()::text::bigint), send, length(tidewater_private.to_bytes(reference))
    from unnest(payments);

    if cardinality(payments) = cardinality(requests) then
        return query select index::integer, id, null, null from unnest(ids) with ordinality new (id, index);
        return;
    end if;
    perform tidewater_private.await_standby();
    return query
    with known as (
        select index, send as id, null as error_code, null as error from unnest(payments)
        union all
        select * from unnest(failures)
    ), others as materialized (
        select tidewater_private.unstored_result(index, r, was_open) as result
        from (select unnest(requests) as r, generate_series(1, cardinality(requests)) as index) given
        where index not in (select index from known))
    select index, id, error_code, case when tidewater_private.is_utf8(error) then error else 'SQLSTATE ' || error_code end
    from (select * from known union all select (result).* from others) results order by index;
end $$;
