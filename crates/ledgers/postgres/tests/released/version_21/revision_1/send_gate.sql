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

-- When files were last restored over this server's, or null. That leaves the files alone that never change. But a
-- tool that keeps modification times makes the others' change times the later ones, until the server writes them.
-- `pg_xact` is written once in a million transactions. The index is for a tool that changes no directory.
create or replace function tidewater_private.files_restored_at() returns timestamptz
language plpgsql as $$
begin
    if not has_function_privilege('pg_stat_file(text)'::regprocedure, 'execute') then
        return null;
    end if;
    return (select max(change) from unnest(array['pg_xact', pg_relation_filepath('tidewater_private.records_pkey')]) path,
                                    pg_stat_file(path) where change > modification);
-- A server may keep its tables elsewhere than in files.
exception when undefined_file then
    return null;
end $$;

-- This tells a database from its template, which has the same rows and tables.
create or replace function tidewater_private.this_database() returns oid
language plpgsql stable as $$
begin
    return (select oid from pg_database where datname = current_database());
end $$;

-- Whether this is another copy of the database than the one in which `writer` wrote the gate's row. Null means no.
create or replace function tidewater_private.is_copy(gate tidewater_private.send_gate, writer xid) returns boolean
language plpgsql as $$
begin
    return gate.written_as <> tidewater_private.written_as('tidewater_private.send_gate'::regclass, writer)
        or gate.written_as is not null and gate.database <> tidewater_private.this_database()
        or gate.files_made_at <> tidewater_private.files_made_at()
        or gate.files_made_at is not null
           and tidewater_private.files_restored_at() > coalesce(gate.files_restored_at, '-infinity');
end $$;

-- Where the shown steps begin since the latest restore: above any that a lost history has used.
-- The agent's number of a step, which `last_step` has, lacks this.
create or replace function tidewater_private.era_offset() returns bigint
language plpgsql stable as $$
begin
    return (select step_offset from tidewater_private.send_gate);
end $$;

-- More steps than a lost history can have shown, if the ledger is `eras` ahead of its backup. It is no greater,
-- since an owner may store steps as `integer`. A busy ledger makes up to about 200 in a second.
create or replace function tidewater_private.lost_steps_bound(eras numeric) returns bigint
language sql stable as $$
    -- Logs 0 and 2 have the recent steps and the blocks, by height. The last three may be from after the restore.
    select least(eras, 1e6) * 1e8 + 200 * greatest(extract(epoch from now() - max(stored_at)), 0)
    from unnest('{0, 2}'::integer[]) wanted, lateral (
        select stored_at from tidewater_private.records
        where log = wanted and position <= (select max(position) - 3 from tidewater_private.records where log = 0)
        order by position desc limit 1) newest
$$;

-- Records which sends are from before a restore, in the first step that reports the `era` which that restore began.
-- The recovery's step has closed the gate by then. A deferred lane's reconciliation closes it again, and marks nothing.
-- It fails while a prepared transaction has a send, since no step could compare that with the lost history.
create or replace function tidewater_private.mark_restored_sends(era numeric) returns void
language plpgsql as $$
declare
    gate tidewater_private.send_gate;
    undecided text;
    id_offset constant bigint := least(era, 1e6) * 1e12;
begin
    select * into gate from tidewater_private.send_gate;
    if era <= gate.restored_era then
        return;
    -- The first step after an installation or an upgrade cannot tell when its era began.
    elsif gate.restored_era is not null then
        with locks as materialized (select * from pg_locks where pid is null)
        select string_agg(distinct quote_literal(p.gid), ', ') into undecided
        from pg_prepared_xacts p join locks own on own.transactionid = p.transaction join locks other using (virtualtransaction)
        where p.database = current_database() and other.relation = 'tidewater_private.queue'::regclass;
        if undecided is not null then
            raise object_not_in_prerequisite_state using message =
                'the recovery waits for prepared transactions that have sends: commit or roll back ' || undecided;
        end if;
        gate.last_restored_send := (select case when is_called then last_value else 0 end from tidewater_private.sends_id_seq);
        gate.step_offset := gate.step_offset + tidewater_private.lost_steps_bound(era - gate.restored_era);
    end if;
    update tidewater_private.send_gate g
    set restored_era = era, last_restored_send = gate.last_restored_send, step_offset = gate.step_offset,
        written_as = tidewater_private.written_as(g.tableoid, pg_current_xact_id()::xid);
    if gate.last_restored_send < id_offset then
        perform setval('tidewater_private.sends_id_seq', id_offset);
    end if;
end $$;

-- Records that a step is being made in this copy, and whether a restore is still under way.
create or replace function tidewater_private.set_gate(restoring boolean) returns void
language plpgsql as $$
begin
    update tidewater_private.send_gate g
    set is_restoring = restoring, files_made_at = tidewater_private.files_made_at(),
        files_restored_at = tidewater_private.files_restored_at(), database = tidewater_private.this_database(),
        written_as = tidewater_private.written_as(g.tableoid, pg_current_xact_id()::xid)
    where (g.is_restoring, g.files_made_at, g.written_as) is distinct from
          (restoring, tidewater_private.files_made_at(), tidewater_private.written_as(g.tableoid, g.xmin))
       or tidewater_private.is_copy(g, g.xmin);
end $$;

-- Records what is not yet known of this copy, so that a backup from before the next step is recognised too.
-- The installer calls it.
create or replace function tidewater_private.initialize_gate() returns void
language sql as $$
    select tidewater_private.set_gate(g.is_restoring) from tidewater_private.send_gate g
    where g.files_made_at is null and tidewater_private.is_copy(g, g.xmin) is not true
$$;

-- Makes sends look for pruned keys from now on. The new version of the row vouches for no other copy than the old.
create or replace function tidewater_private.note_pruned_keys() returns void
language plpgsql as $$
declare
    earlier xid := (select xmin from tidewater_private.send_gate where not has_pruned_keys for no key update);
begin
    if earlier is not null then
        -- Only the new row tells the id of a subtransaction.
        update tidewater_private.send_gate set has_pruned_keys = true;
        update tidewater_private.send_gate g set written_as = tidewater_private.written_as(g.tableoid, g.xmin)
        where g.written_as = tidewater_private.written_as(g.tableoid, earlier);
    end if;
end $$;

-- Refuses sends until a step accepts them again. The agent calls it when its restore check fails.
create or replace function tidewater_private.close_gate(held_lease bigint) returns void
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
    update tidewater_private.send_gate set is_restoring = true
    where not is_restoring and exists (select from tidewater_private.lease where lease = held_lease and lease <> 0 for update);
end $$;

-- Returns true, or fails unless each of these accounts may make a new send.
create or replace function tidewater_private.require_open_gate(accounts text[]) returns boolean
language plpgsql as $$
declare
    gate record;
    problem text;
begin
    select g.is_restoring, tidewater_private.is_copy(g, g.xmin),
           (select sender from tidewater_private.lost_payments where sender = any (accounts collate "C") limit 1) as debtor
    into gate from tidewater_private.send_gate g;
    if gate.is_restoring then
        problem := 'this database was restored to an earlier time, and takes no send until its lanes are reconciled or deferred';
    elsif gate.is_copy then
        problem := 'this database was copied, restored or promoted, and takes no send until its agent has passed the restore check';
    elsif gate.debtor is not null then
        problem := format('%L made payments that a restore has lost, and sends nothing until the owner has debited them', gate.debtor);
    else
        return true;
    end if;
    raise object_not_in_prerequisite_state using message = problem,
        hint = 'Nothing was sent. See "After a restore to an earlier time" in docs/building/postgres.md.';
end $$;

-- The version of the gate's row, if it lets every account send, and otherwise null.
--
-- It is declared immutable so that a session works it out once, when it plans a send. That is safe because
-- no session outlasts its copy of the database, and whatever closes the gate writes a new version.
create or replace function tidewater_private.open_gate_version() returns xid
language plpgsql immutable as $$
declare
    version xid := (select xmin from tidewater_private.send_gate where not exists (select from tidewater_private.lost_payments));
begin
    return case when tidewater_private.require_open_gate('{}') then version end;
exception when object_not_in_prerequisite_state then
    return null;
end $$;
