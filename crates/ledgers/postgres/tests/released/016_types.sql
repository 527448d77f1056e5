-- No error refuses a message in a session that is older than a change of a column's type. PL/pgSQL keeps
-- the types of its variables and fields for a whole session, so the error may be that session's alone.

-- A checksum of the types of all columns, outside temporary tables and partitions. 16384 is the first id
-- of an object that PostgreSQL did not create itself.
create function tidewater_private.column_types() returns text
language sql stable
return (select coalesce(sum(hashtextextended(concat_ws(' ', a.attrelid, a.attnum, a.atttypid, a.atttypmod), 0)), 0)::text
        from pg_class c join pg_attribute a on a.attrelid = c.oid
        where c.oid >= 16384 and c.relkind in ('r', 'p', 'v', 'm', 'f', 'c') and c.relpersistence <> 't'
          and not c.relispartition and a.attnum > 0);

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
    perform set_config('tidewater.column_types', tidewater_private.column_types(), false);
    perform tidewater_private.restore_durability();
    return (select tidewater_private.result(s) from tidewater_private.last_step s);
end $$;

-- Returns the refusal of an effect on which the owner's function fails, or else holds the effect's lane.
-- A return's refusal has no reason, which means that it is to be offered again.
create or replace function tidewater_private.judge(effect tidewater_private.effect, failure tidewater_private.failure, overdue jsonb)
returns tidewater_private.refusal
language plpgsql as $$
begin
    if effect.kind = 'return' then
        return (effect.index, null::text, failure.message);
    elsif (failure.is_explicit or overdue -> effect.source ? failure.cause) is not true then
        raise sqlstate 'TW003' using message = failure.message, detail = coalesce(failure.cause, ''), hint = effect.source,
                                     column = coalesce(effect.sequence::text, '');
    -- The catalog is read once in a step.
    elsif not failure.is_explicit and current_setting('tidewater.has_read_types', true) is distinct from 'true' then
        if nullif(current_setting('tidewater.column_types', true), '') <> tidewater_private.column_types() then
            raise sqlstate 'TW005' using message =
                'a table has changed, so the owner''s function is tried in a new session: ' || failure.message;
        end if;
        perform set_config('tidewater.has_read_types', 'true', true);
    end if;
    return (effect.index, case failure.state when '22003' then 'overflow' else 'declined' end, failure.message);
end $$;
