-- The debits of a set in which several rows have one key. The key of a row that fails goes to the next.

-- Like `debit_new`, for a set in which a later row may take over the key of a row that fails. It deletes the sends
-- that fail, and returns those that it has `added`. Such a row has its turn in the one order of all debits, so it
-- must have the first row's asset (`debit_set`). A row that equals the first would fail too, and gets no turn.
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
            select *, count(*) filter (where (p).send is null) over (order by (r).sender, (r).asset, index) as later_rows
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

-- The rows that may take over a stored send's key, from the first that has another asset than that send.
create or replace function tidewater_private.rows_of_other_assets(requests tidewater.request[], payments tidewater_private.payment[])
returns integer[]
language sql stable as $$
    with given as (
        select index, r, first_value((r).asset) over same_key as asset, first_value(stored.index) over same_key as holder
        from (select unnest(requests) as r, generate_series(1, cardinality(requests)) as index) numbered
        left join (select index from unnest(payments)) stored using (index)
        window same_key as (partition by (r).sender, (r).key order by stored.index))
    select array(select index from (
        select index, bool_or((r).asset is distinct from asset) over (partition by holder order by index) as follows
        from given where index > holder) later where follows)
$$;

-- A copy of `requests` with a null at each of the `indexes`.
create or replace function tidewater_private.without_rows(requests tidewater.request[], indexes integer[]) returns tidewater.request[]
language sql immutable as $$
    select array(select case when index not in (select unnest(indexes)) then r end
                 from (select unnest(requests) as r, generate_series(1, cardinality(requests)) as index) numbered order by index)
$$;

-- Like `debit_in_turn`, but a key can also go to a row of another asset. It returns all the sends that it has stored.
--
-- That row's turn may have passed when the key comes free. So the debits are undone, which frees their locks, the key
-- goes to its next row that can be paid alone, and the debits begin again. SQLSTATE TW007 undoes a block.
create or replace function tidewater_private.debit_set(requests tidewater.request[], ids bigint[], inout payments tidewater_private.payment[],
                                                       unnamed text[], out failures tidewater.result[])
language plpgsql as $$
declare
    deferred integer[];
    debited record;
    freed integer[];
    heir record;
    batch tidewater_private.payment[];
    failed tidewater.result[];
    passed integer[];
begin
    failures := '{}';
    loop
        deferred := tidewater_private.rows_of_other_assets(requests, payments);
        begin
            debited := tidewater_private.debit_in_turn(tidewater_private.without_rows(requests, deferred), ids, payments, unnamed);
            -- All the rows of each key that is free, and for which a row waits.
            freed := array(
                select unnest(indexes) from (
                    select (r).sender, (r).key, array_agg(index) as indexes
                    from (select unnest(requests) as r, generate_series(1, cardinality(requests)) as index) numbered
                    where deferred <> '{}' group by 1, 2 having bool_or(index in (select unnest(deferred)))) k
                where not exists (select from tidewater_private.sends s
                                  where s.sender = k.sender collate "C" and s.key = k.key collate "C" offset 0));
            if freed = '{}' then
                payments := payments || debited.added;
                failures := failures || debited.failures;
                return;
            end if;
            raise sqlstate 'TW007';
        exception when sqlstate 'TW007' then
            passed := array(select unnest(freed) except select unnest(deferred));
        end;
        failures := failures || array(select f from unnest(debited.failures) f where index in (select unnest(passed)));
        delete from tidewater_private.sends where id = any (array(select ids[index] from unnest(passed) index));
        payments := array(select p from unnest(payments) p where index not in (select unnest(passed)));
        for heir in
            select * from (select unnest(requests) as r, generate_series(1, cardinality(requests)) as index) numbered
            where index in (select unnest(freed) intersect select unnest(deferred)) order by index
        loop
            continue when not tidewater_private.is_valid(heir.r);
            batch := tidewater_private.store_sends(array[heir.r], array[ids[heir.index]]);
            continue when batch = '{}';
            batch[1].index := heir.index;
            begin
                failed := tidewater_private.debit_new(batch, unnamed);
                raise sqlstate 'TW007';
            exception when sqlstate 'TW007' then
            end;
            if failed = '{}' then
                payments := payments || batch;
            else
                delete from tidewater_private.sends where id = ids[heir.index];
                failures := failures || failed;
                passed := passed || heir.index;
            end if;
        end loop;
        requests := tidewater_private.without_rows(requests, passed);
    end loop;
end $$;
