-- `Replay`: a step that an earlier copy of the database has committed, with the result that it had there.
--
-- Nothing is decided again. `commit` applies each effect that the step applied, and keeps as unposted what the
-- owner's function now refuses. This file puts back the sends that the step took. SQLSTATE TW006 is a
-- conflict with a waiting send, which the owner can cancel.

-- A recipient or a reference as its sender wrote it. `spelling` is what the function of that name returned.
create or replace function tidewater_private.respell(value text, spelling jsonb) returns text
language sql stable
return case when spelling = 'true' then tidewater_private.to_hex_text(value)
            when jsonb_typeof(spelling) = 'string' then spelling #>> '{}' else value end;

-- The step's sends, as rows of `sends`. `extra` is what `result` wrote.
create or replace function tidewater_private.recorded_sends(request jsonb)
returns table (place bigint, id bigint, sent_at timestamptz, expires_at timestamptz, key text, sender text, destination text,
               recipient text, asset text, amount numeric, reference text, login text)
language sql stable as $$
    select place, id, coalesce((extra ->> 1)::timestamptz, now()), (extra ->> 2)::timestamptz, key, sender, destination,
           tidewater_private.respell(recipient, extra -> 3),
           nullif(asset, ''), nullif(amount, '')::numeric,
           tidewater_private.respell(reference, extra -> 4),
           extra ->> 0
    from rows from (jsonb_to_recordset(request -> 'recorded_sends') as (
             id bigint, key text, sender text, destination text, recipient text, asset text, amount text, reference text, extra jsonb))
         with ordinality r (id, key, sender, destination, recipient, asset, amount, reference, extra, place)
$$;

-- The stored sends that have the id of a recorded one, or its sender and key, and are not that send.
create or replace function tidewater_private.conflicts(request jsonb) returns table (recorded bigint, stored bigint, cause text)
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
begin
    return query
    select r.id, s.id, format('the recorded send %s of %L with the key %L, and the stored send %s of %L with the key %L',
                              r.id, r.sender, r.key, s.id, s.sender, s.key)
    from tidewater_private.recorded_sends(request) r, lateral (
        select * from tidewater_private.sends where id = r.id
        union
        select * from tidewater_private.sends where sender = r.sender collate "C" and key = r.key collate "C") s
    where (s.id, s.key, s.sender, s.destination, tidewater_private.to_bytes(s.recipient), s.asset, s.amount,
           tidewater_private.to_bytes(s.reference), s.expires_at) is distinct from
          (r.id, r.key, r.sender, r.destination, tidewater_private.to_bytes(r.recipient), r.asset, r.amount,
           tidewater_private.to_bytes(r.reference), r.expires_at)
    order by r.place;
end $$;

-- The quoted names of the prepared transactions that have made a send, or null.
create or replace function tidewater_private.prepared_sends() returns text
language sql as $$
    with locks as materialized (select * from pg_locks where pid is null)
    select string_agg(distinct quote_literal(p.gid), ', ')
    from pg_prepared_xacts p join locks own on own.transactionid = p.transaction join locks other using (virtualtransaction)
    where p.database = current_database() and other.relation = 'tidewater_private.queue'::regclass
$$;

-- Removes sends from the queue, and returns those that were in it. The queue has no index of ids, and `is true`
-- makes this one pass over it, with a hash table of the ids.
create or replace function tidewater_private.dequeue(ids bigint[]) returns bigint[]
language sql as $$
    with removed as (delete from tidewater_private.queue where (send in (select unnest(ids))) is true returning send)
    select array(select send from removed)
$$;

-- Returns sends that have left the queue to their senders, and frees their ids and keys. Their rows stay, under negative ids.
-- The replay decides this itself, so the outcomes have the server's time.
create or replace function tidewater_private.cancel_sends(ids bigint[], shown_step bigint) returns void
language plpgsql set enable_seqscan = off as $$
declare
    lowest constant bigint := (select least(min(id), 0) from tidewater_private.sends);
begin
    with removed as (
        delete from tidewater_private.sends where id = any (ids) returning *
    ), renumbered as materialized (
        select *, lowest - row_number() over (order by id) as new_id from removed
    ), stored as (
        insert into tidewater_private.sends (id, sent_at, expires_at, key, sender, destination, recipient, asset, amount, reference, login)
        overriding system value
        select new_id, sent_at, expires_at, format('%s (cancelled at step %s)', key, shown_step), sender, destination, recipient,
               asset, amount, reference, login
        from renumbered
    ), ended as (
        insert into tidewater_private.outcomes (send, step, status, reason, detail)
        select new_id, shown_step, 'returned', 'cancelled', format('it was send %s, and a replayed send has its id or its key', id)
        from renumbered
    )
    insert into tidewater_private.pending_returns (send, retry_at) select new_id, now() from renumbered where asset is not null;
end $$;

-- Marks the step's sends as taken, and returns their ids. It stores and debits each that the database lacks.
create or replace function tidewater_private.put_back_sends(shown_step bigint, request jsonb) returns bigint[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    ids constant bigint[] := array(select id from tidewater_private.recorded_sends(request) order by place);
    waiting constant bigint[] := array(select id from tidewater_private.sends where id = any (ids));
    payments tidewater_private.payment[];
    failures jsonb;
begin
    if waiting <> '{}' then
        perform tidewater_private.dequeue(waiting);
        -- An application may have repeated a lost send before the replay, and have got the same id.
        update tidewater_private.sends s set (sent_at, login, recipient, reference) = (r.sent_at, r.login, r.recipient, r.reference)
        from tidewater_private.recorded_sends(request) r where s.id = r.id and s.id = any (waiting) and s.sent_at <> r.sent_at;
    end if;
    with stored as (
        insert into tidewater_private.sends (id, sent_at, expires_at, key, sender, destination, recipient, asset, amount, reference, login)
        overriding system value
        select id, sent_at, expires_at, key, sender, destination, recipient, asset, amount, reference, login
        from tidewater_private.recorded_sends(request) where id not in (select unnest(waiting))
        returning *
    ), listed as (insert into tidewater_private.put_back select id from stored)
    select array(select (row_number() over (order by id), id, sender, destination, recipient, asset, amount,
                         reference)::tidewater_private.payment from stored)
    into payments;
    if payments <> '{}' then
        failures := tidewater_private.try_debits(payments);
        insert into tidewater_private.unposted (step, index, kind, ledger, sender, recipient, asset, amount, reference, send,
                                                retry_at, detail, at)
        select shown_step, -index, 'debit', destination, sender, recipient, asset, amount, reference, send,
               tidewater_private.next_offer(now(), failures ->> index::text), failures ->> index::text,
               tidewater_private.debit_time(send)
        from unnest(payments) where failures ? index::text;
        perform setval('tidewater_private.sends_id_seq',
                       (select greatest(max(send), nextval('tidewater_private.sends_id_seq')) from unnest(payments)));
    end if;
    return ids;
end $$;

-- `Replay`. It takes the arguments of `commit`, and returns the ids of the sends that it has stored again,
-- and the waiting sends that it has cancelled.
create or replace function tidewater_private.replay(held_lease bigint, this_step bigint, request jsonb, logs integer[],
                                                    positions bigint[], blobs bytea[], effects tidewater_private.effect[],
                                                    out inserted bigint[], out cancelled tidewater_private.step_result)
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off set work_mem = '64MB' as $$
declare
    remedy constant text := 'This database is no earlier copy of the one that the journal has recorded: restore another backup';
    conflict record;
    rivals bigint[];
    waiting bigint[];
begin
    perform tidewater_private.lock_lease(held_lease);
    perform tidewater_private.require_run(request ->> 'run');
    if not exists (select from tidewater_private.last_step where step = this_step - 1) then
        raise sqlstate 'TW001' using message = format('step %s is not the next step', this_step);
    end if;
    if (select replayed_from = 0 from tidewater_private.send_gate) then
        -- Such a transaction holds its sends' ids and keys, and the lost copy may have committed it.
        if tidewater_private.prepared_sends() is not null then
            raise sqlstate 'TW002' using message = format(
                'the replay waits for prepared transactions that have sends: commit or roll back %s, as their coordinator '
                'has decided', tidewater_private.prepared_sends());
        end if;
        delete from tidewater_private.put_back;
    end if;

    if (select has_pruned_keys from tidewater_private.send_gate) then
        select * into conflict from tidewater_private.recorded_sends(request) r where tidewater_private.is_pruned(r.sender, r.key);
        if found then
            raise sqlstate 'TW002' using message = format('the recorded send %s of %L has the key %L, and so had a pruned send. %s',
                                                          conflict.id, conflict.sender, conflict.key, remedy);
        end if;
    end if;
    rivals := array(select distinct stored from tidewater_private.conflicts(request) order by 1);
    if rivals <> '{}' then
        waiting := tidewater_private.dequeue(rivals);
        select cause, stored in (select unnest(waiting)) as waits into conflict from tidewater_private.conflicts(request) order by 2, recorded;
        if not conflict.waits then
            raise sqlstate 'TW002' using message = format('%s, which no longer waits. %s', conflict.cause, remedy);
        elsif not request @> '{"cancels_conflicts": true}' then
            raise sqlstate 'TW006' using message = conflict.cause;
        end if;
    end if;
    cancelled := tidewater_private.result((this_step, '{}', '{}', rivals, '{}', '{}'));
    if rivals <> '{}' then
        perform tidewater_private.cancel_sends(rivals, this_step + tidewater_private.era_offset());
    end if;

    inserted := array(select r.id from tidewater_private.recorded_sends(request) r
                      where not exists (select from tidewater_private.sends s where s.id = r.id offset 0) order by r.place);
    perform tidewater_private.commit(held_lease, this_step, request, logs, positions, blobs, effects);
end $$;

-- `Describe`. It counts unposted entries up to a million, so that it stays quick.
--
-- A promoted server keeps the last position that it has received, until it restarts. A dump may have been restored into
-- it since, so the gate must also show that only the server's start has changed since the last step.
create or replace function tidewater_private.describe(out run text, out replayed_from bigint, out unposted bigint,
                                                      out promoted_uptime_ms bigint, out has_exact_addresses boolean,
                                                      out credit_sources text[], out credit_sequences bigint[])
language sql stable security definer set search_path = pg_catalog, pg_temp set jit = off as $$
    select tidewater_private.this_run(), g.replayed_from, (select count(*) from (select from tidewater_private.unposted limit 1000000) u),
           case when pg_last_wal_receive_lsn() is not null and not pg_is_in_recovery()
                     and substring(g.written_as from '/.*') = substring(tidewater_private.written_as(g.tableoid, g.xmin) from '/.*')
                then greatest(extract(epoch from now() - pg_postmaster_start_time()) * 1000, 0)::bigint else 0 end,
           tidewater_private.has_exact_addresses(), credits.sources, credits.sequences
    from tidewater_private.send_gate g,
         (select coalesce(array_agg(ledger), '{}') as sources, coalesce(array_agg(sequence), '{}') as sequences
          from (select ledger, sequence from tidewater_private.unposted
                where step > 0 and kind in ('transfer', 'refund') order by step, index limit 50000) oldest) credits
$$;
