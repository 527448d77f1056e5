-- Refuses new sends in a database that may have lost payments, whose keys and debits it has forgotten.
--
-- The agent makes a step only after its restore check, so each step vouches for the copy of the database
-- that it is made in. A restart or a crash leaves the same copy, which needs no agent to accept sends.

-- Identifies a row by what a dump or a recovery changes: its table, its transaction and the WAL's timeline.
create or replace function tidewater_private.written_as(relation oid, writer xid) returns text
language sql
return concat_ws('/', relation, writer, left(pg_walfile_name(pg_current_wal_insert_lsn()), 8));

-- The change time of a file that the server never writes, which any copy of the files changes. It is null
-- unless a superuser has let the owner read it, as `install --confine-apps` does.
create or replace function tidewater_private.files_made_at() returns timestamptz
language plpgsql as $$
begin
    if not has_function_privilege('pg_stat_file(text)'::regprocedure, 'execute') then
        return null;
    end if;
    return (pg_stat_file('PG_VERSION')).change;
end $$;

-- Records that a step is being made in this copy, and whether a restore is still under way.
create or replace function tidewater_private.set_gate(restoring boolean) returns void
language plpgsql as $$
begin
    update tidewater_private.send_gate g
    set is_restoring = restoring, files_made_at = tidewater_private.files_made_at(),
        written_as = tidewater_private.written_as(g.tableoid, pg_current_xact_id()::xid)
    where (g.is_restoring, g.files_made_at, g.written_as) is distinct from
          (restoring, tidewater_private.files_made_at(), tidewater_private.written_as(g.tableoid, g.xmin));
end $$;

-- Records what is not yet known of this copy, so that a backup from before the next step is recognised too.
-- The installer calls it.
create or replace function tidewater_private.initialize_gate() returns void
language sql as $$
    select tidewater_private.set_gate(g.is_restoring) from tidewater_private.send_gate g
    where g.files_made_at is null and (g.written_as <> tidewater_private.written_as(g.tableoid, g.xmin)) is not true
$$;

-- Refuses sends until a step accepts them again. The agent calls it when its restore check fails.
create or replace function tidewater_private.close_gate(held_lease bigint) returns void
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
    update tidewater_private.send_gate set is_restoring = true
    where not is_restoring and exists (select from tidewater_private.lease where lease = held_lease and lease <> 0 for update);
end $$;

-- Fails unless an account may make a new send.
create or replace function tidewater_private.require_open_gate(account text) returns void
language plpgsql as $$
declare
    problem text := (
        select case when g.is_restoring then
                        'this database was restored to an earlier time, and takes no send until its lanes are reconciled or deferred'
                    when g.written_as <> tidewater_private.written_as(g.tableoid, g.xmin)
                         or g.files_made_at <> tidewater_private.files_made_at() then
                        'this database was copied, restored or promoted, and takes no send until its agent has passed the restore check'
               end
        from tidewater_private.send_gate g);
begin
    if problem is null and exists (select from tidewater_private.lost_payments where sender = account collate "C") then
        problem := format('%L made payments that a restore has lost, and sends nothing until the owner has debited them', account);
    end if;
    if problem is not null then
        raise object_not_in_prerequisite_state using message = problem,
            hint = 'Nothing was sent. See "After a restore to an earlier time" in docs/building/postgres.md.';
    end if;
end $$;
