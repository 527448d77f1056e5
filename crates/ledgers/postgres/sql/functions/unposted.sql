-- Unposted entries: the debits and credits that the ledger has signed for, and that the owner's books lack.
--
-- They come from an error that has outlasted its hold, from a replay whose outcome the owner's function would
-- now refuse, and from a successor's opening balances. Steps offer each again until the function accepts it.
-- The transaction that posts an entry deletes its row, so it is posted exactly once.

-- Locks and returns the entries that a step offers: at most `max_entries` and 4 MiB, and at most 16 that
-- have failed before. That bounds what any number of entries can cost a step.
create or replace function tidewater_private.due_unposted(max_entries integer) returns tidewater_private.unposted[]
language plpgsql set enable_seqscan = off set enable_bitmapscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return array(
        select entry from (
            select entry, count(*) filter (where (entry).retry_at > '-infinity') over earlier as failed,
                   sum(octet_length((entry).reference)) over earlier - octet_length((entry).reference) as bytes
            from (select u as entry from tidewater_private.unposted u where retry_at <= now()
                  order by retry_at, step, index limit least(max_entries, 256) for update skip locked) due
            window earlier as (order by (entry).retry_at, (entry).step, (entry).index)) counted
        where failed <= 16 and bytes < 4 << 20);
end $$;

-- Leaves out of `overdue` each lane that has 10,000 unposted entries, or 64 MiB of them. Its errors then hold it
-- until the owner has acted, so that no other ledger's users can fill the table.
create or replace function tidewater_private.with_room(overdue jsonb) returns jsonb
language plpgsql set enable_seqscan = off set enable_bitmapscan = off as $$
begin
    return overdue - array(
        select lane from jsonb_object_keys(overdue) lane
        where (select count(*) = 10000 or sum(bytes) >= 64 << 20
               from (select octet_length(reference) as bytes from tidewater_private.unposted
                     where ledger = lane and step <> 0 limit 10000) kept));
end $$;

-- When to offer an entry again, with an exponential backoff. One that was not tried by itself has none.
create or replace function tidewater_private.next_offer(since timestamptz, detail text) returns timestamptz
language sql stable
return case when detail = tidewater_private.untried() then '-infinity'
            else now() + least(greatest((now() - since) / 4, interval '1 second'), interval '10 minutes') end;

-- Deletes the `offered` entries that were posted. `failures` has the others' errors, by their places in `offered`.
create or replace function tidewater_private.settle_unposted(offered tidewater_private.unposted[], failures jsonb) returns void
language plpgsql set enable_seqscan = off as $$
declare
    failure text;
begin
    for place in 1 .. cardinality(offered) loop
        failure := failures ->> place::text;
        if failure is null then
            delete from tidewater_private.unposted where (step, index) = ((offered[place]).step, (offered[place]).index);
        else
            update tidewater_private.unposted set detail = failure, retry_at = tidewater_private.next_offer(since, failure)
            where (step, index) = ((offered[place]).step, (offered[place]).index);
        end if;
    end loop;
end $$;

-- Keeps the effects of a batch that stand although they have `failed`. `eras` has their eras, by index.
create or replace function tidewater_private.keep_credits(effects tidewater_private.effect[], eras jsonb,
                                                          failed tidewater_private.refusal[]) returns void
language plpgsql set plan_cache_mode = force_generic_plan as $$
begin
    insert into tidewater_private.unposted
    select (e).step, (e).index, (e).kind, (e).source, (e).sequence, coalesce((eras ->> (e).index::text)::numeric, 0),
           (e).sender, (e).recipient, (e).asset, (e).amount, (e).reference, (e).send, now(),
           tidewater_private.next_offer(now(), detail), detail, tidewater_private.credit_time((e).index)
    from (select effects[index + 1] as e, coalesce(detail, reason) as detail from unnest(failed) offset 0) given;
end $$;

-- Whether the caller is a step, whose debits are of sends that have left. The owner's `debit` should then check
-- no login and no rate limit. An application can set the setting, but lacks the privilege.
create or replace function tidewater_private.is_in_step() returns boolean
language plpgsql stable as $$
begin
    if coalesce(current_setting('tidewater.step', true), '') = '' then
        return false;
    end if;
    return has_function_privilege(session_user, 'tidewater_private.commit'::regproc::oid, 'execute');
end $$;

-- Debits sends that have left, and returns the errors of the others, by their indexes. No error fails the step,
-- and an application that has locked an account delays it only briefly.
create or replace function tidewater_private.try_debits(payments tidewater_private.payment[]) returns jsonb
language plpgsql set lock_timeout = '20ms' as $$
declare
    shown_step constant text := current_setting('tidewater.step', true);
    step_time constant text := current_setting('tidewater.step_time', true);
    failures tidewater.result[];
begin
    set constraints all deferred;
    failures := tidewater_private.debit_each(
        array(select p from unnest(payments) p order by sender collate "C", asset collate "C", send), false);
    set constraints all immediate;
    -- The owner's code may have run RESET ALL.
    perform set_config('tidewater.step', shown_step, true), set_config('tidewater.step_time', step_time, true);
    return (select coalesce(jsonb_object_agg(index, case when tidewater_private.is_utf8(error) then left(error, 1000)
                                                         else 'SQLSTATE ' || error_code end), '{}')
            from unnest(failures));
exception when others or assert_failure then
    return (select jsonb_object_agg(index, case when tidewater_private.is_utf8(sqlerrm) then left(sqlerrm, 1000)
                                                else 'SQLSTATE ' || sqlstate end)
            from unnest(payments));
end $$;

-- Offers unposted debits to the owner's function. Each that has failed before is offered by itself.
create or replace function tidewater_private.post_debits(offered tidewater_private.unposted[]) returns void
language plpgsql as $$
declare
    payments tidewater_private.payment[];
    failures jsonb := '{}';
begin
    for payments in
        select array_agg((ordinality, send, sender, ledger, recipient, asset, amount, reference)::tidewater_private.payment)
        from unnest(offered) with ordinality group by case when retry_at > '-infinity' then ordinality end
    loop
        failures := failures || tidewater_private.try_debits(payments);
    end loop;
    perform tidewater_private.settle_unposted(offered, failures);
end $$;

-- Ends the backoff of every unposted entry, and returns how many there are. Only the owner may call it.
create or replace function tidewater_private.retry_unposted() returns bigint
language sql set search_path = pg_catalog, pg_temp as $$
    update tidewater_private.unposted set retry_at = '-infinity'
    where ctid = any (array(select ctid from tidewater_private.unposted where retry_at > '-infinity' for update skip locked));
    select count(*) from tidewater_private.unposted;
$$;

-- Gives a successor its opening balances, as transfers from its predecessor. A negative one is a debit. It returns
-- false if the file with this digest has been given before. Only the owner may call it.
create or replace function tidewater_private.give_opening_balances(predecessor text, file_digest text, accounts text[],
                                                                   assets text[], amounts numeric[]) returns boolean
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
declare
    -- The lock excludes other calls.
    gate_version constant xid := (select xmin from tidewater_private.send_gate for no key update);
    earlier text;
    wrong record;
begin
    select digest into earlier from tidewater_private.opening;
    if earlier = file_digest then
        return false;
    elsif earlier is not null then
        raise sqlstate 'TW002' using message = format('this database has the opening balances of another file, %s', earlier);
    elsif exists (select from tidewater_private.lease where ledger = predecessor) then
        raise sqlstate 'TW002' using message = format(
            'this database is a copy of %s, whose books have balances already: a successor needs a new database', predecessor);
    end if;
    select * into wrong from unnest(accounts, assets, amounts) given (account, asset, amount)
    where (account <> '' and asset <> '' and amount <> 0 and abs(amount) < 'infinity') is not true;
    if found then
        raise sqlstate 'TW002' using message = format(
            'an opening balance needs an account, an asset and an amount other than 0, and one is %s', wrong);
    end if;
    insert into tidewater_private.opening values (file_digest, predecessor);
    insert into tidewater_private.unposted (step, index, kind, ledger, sender, recipient, asset, amount, reference)
    select 0, place - 1, case when amount > 0 then 'transfer' else 'debit' end, predecessor, account, account, asset, abs(amount),
           'opening balance'
    from unnest(accounts, assets, amounts) with ordinality given (account, asset, amount, place);
    -- Sessions look for unposted debits only once the gate has a new version.
    update tidewater_private.send_gate set replayed_from = replayed_from;
    perform tidewater_private.keep_check(gate_version);
    return true;
end $$;
