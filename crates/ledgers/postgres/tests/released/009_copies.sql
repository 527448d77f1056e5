-- Copies of a database: `open` puts a dump's sends back in order, and a send that is missing is an error.

-- The server and the transaction that wrote this row. In a logical copy its `xmin` is another.
alter table tidewater_private.lease add written_by text;

create or replace function tidewater_private.result(last tidewater_private.last_step) returns tidewater_private.step_result
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    result tidewater_private.step_result := (
        select (last.step, last.refused, last.reasons, array_agg(id), array_agg(destination), array_agg(sender),
                array_agg(tidewater_private.to_bytes(recipient)), array_agg(coalesce(asset, '')),
                -- `send` rounds an amount to its asset's decimals, so its digits are the minor units.
                array_agg(coalesce(ltrim(replace(amount::text, '.', ''), '0'), '')),
                array_agg(tidewater_private.to_bytes(reference)),
                array_agg(coalesce(floor(extract(epoch from expires_at) * 1000)::bigint, 0)))::tidewater_private.step_result
        from (select s.* from unnest(last.taken) with ordinality t (id, place),
                   lateral (select * from tidewater_private.sends where id = t.id limit 1) s
              order by place) sends);
begin
    if coalesce(cardinality(result.ids), 0) < cardinality(last.taken) then
        perform tidewater_private.report_missing(last.taken);
    end if;
    return result;
end $$;

-- Fails if one of these sends has no row. Its sender has been debited, so it must not be skipped.
create function tidewater_private.report_missing(ids bigint[]) returns void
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

-- `Open`. It always writes, so its commit waits until the synchronous standbys have everything before it.
-- That matters because a step whose wait was cut short is visible here, though a standby may lack it.
--
-- It returns null, and gives nobody the lease, until it has reordered the queue of a logical copy.
create or replace function tidewater_private.open(new_lease bigint, name text) returns tidewater_private.step_result
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off as $$
declare
    max_rows constant integer := 100000;
    server text := (select system_identifier from pg_control_system());
    known_name text;
    is_copy boolean;
    reordered bigint := 0;
begin
    perform tidewater_private.require_durability();
    if current_setting('server_encoding') <> 'UTF8' then
        raise sqlstate 'TW002' using message = 'the database''s encoding must be UTF8';
    elsif to_regprocedure('tidewater_private.apply(tidewater_private.effect[])') is null then
        raise sqlstate 'TW002' using message = 'the database has no function tidewater_private.apply to credit '
            'accounts: create it as docs/postgres.md describes, or install with --example-ledger';
    end if;
    select ledger, written_by is distinct from server || '/' || xmin into known_name, is_copy
    from tidewater_private.lease for update;
    if known_name <> name then
        raise sqlstate 'TW002' using message = format('this database is the ledger %s, not %s', known_name, name);
    end if;
    -- Another server's transaction ids say nothing here. Without them, sends leave in the order of their
    -- own ids, and before every send that commits later.
    if is_copy then
        update tidewater_private.queue set xid = 0
        where ctid = any (array(select ctid from tidewater_private.queue where xid <> 0 limit max_rows));
        get diagnostics reordered = row_count;
    end if;
    if reordered = max_rows then
        update tidewater_private.lease set lease = 0, written_by = null;
        return null;
    end if;
    update tidewater_private.lease set lease = new_lease, ledger = name, written_by = server || '/' || pg_current_xact_id()::xid;
    perform tidewater_private.restore_durability();
    return (select tidewater_private.result(s) from tidewater_private.last_step s);
end $$;
