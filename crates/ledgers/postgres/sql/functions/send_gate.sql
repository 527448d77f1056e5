-- The gate, which refuses new sends in a database that may have lost payments, with their keys and debits.
--
-- Nothing in a database tells a restart from the restore of a disk's snapshot. So the gate is open only in the
-- run of the server, and in the copy of the database, in which the agent has made a step. The agent makes one
-- only after its restore check. After a replay the gate also waits for the owner.

-- Identifies this run of the server and this copy of the database. The database's id tells it from its template,
-- and a restored dump has a new version of each row.
create or replace function tidewater_private.this_run() returns text
language plpgsql stable as $$
begin
    return concat_ws('/', extract(epoch from pg_postmaster_start_time()),
                     (select oid from pg_database where datname = current_database()),
                     (select tableoid || '/' || xmin from tidewater_private.installation));
end $$;

-- Fails unless this is the run that the owner has named.
create or replace function tidewater_private.require_run(run text) returns void
language plpgsql as $$
begin
    if run is distinct from tidewater_private.this_run() then
        raise sqlstate 'TW001' using message = 'the server has been restarted or replaced since the command began';
    end if;
end $$;

-- What the gate's row must hold if the transaction `writer` has written it in this run.
create or replace function tidewater_private.written_as(relation oid, writer xid) returns text
language sql stable as $$
    select concat_ws('/', tidewater_private.this_run(), relation, writer)
$$;

-- Whether the agent has made a step in this run, and since the last replayed one. The server keeps its start time
-- when it recovers from the crash of one process, which can lose waiting sends too.
create or replace function tidewater_private.is_checked(gate tidewater_private.send_gate, writer xid) returns boolean
language plpgsql stable as $$
begin
    if gate.written_as is distinct from tidewater_private.written_as('tidewater_private.send_gate'::regclass, writer) then
        return false;
    end if;
    return exists (select from tidewater_private.uncrashed);
end $$;

-- What the views add to the agent's number of a step, which `last_step` has. It is 0 unless the ledger has
-- abandoned steps under an earlier release.
create or replace function tidewater_private.era_offset() returns bigint
language plpgsql stable as $$
begin
    return (select step_offset from tidewater_private.send_gate);
end $$;

-- Records that a step is being made in this run. If that opens the gate, it returns the id above which new sends
-- are numbered, since even a database that lacks no step may lack waiting sends, whose ids must not be used again.
--
-- No copy of the database can tell what a lost one gave out. So ids begin at the time in microseconds, which they
-- never catch up with. Only if the clock has gone back is there a guess, which is larger after a replay, since the
-- lost copy may have guessed at each of its own restarts.
create or replace function tidewater_private.set_gate(this_step bigint) returns bigint
language plpgsql as $$
declare
    gate record;
    known bigint;
    now_us bigint;
begin
    select g.written_as, tidewater_private.is_checked(g, g.xmin) into gate from tidewater_private.send_gate g;
    if gate.is_checked then
        return null;
    end if;
    update tidewater_private.send_gate g set written_as = tidewater_private.written_as(g.tableoid, pg_current_xact_id()::xid);
    insert into tidewater_private.uncrashed select where not exists (select from tidewater_private.uncrashed);
    if this_step = 1 then
        return null;
    end if;
    -- A copy of the rows need not have brought the sequence along.
    known := greatest(nextval('tidewater_private.sends_id_seq'), (select max(id) from tidewater_private.sends));
    now_us := extract(epoch from greatest(tidewater_private.step_time(), clock_timestamp())) * 1e6;
    return case when now_us > known then now_us when gate.written_as = 'replayed' then known + 1e10 else known + 1e8 end;
end $$;

-- Shuts the gate for a replayed step, until the agent has made a step of its own and the owner has opened it.
create or replace function tidewater_private.shut_gate(replayed_step bigint) returns void
language sql as $$
    update tidewater_private.send_gate set written_as = 'replayed', replayed_from = coalesce(nullif(replayed_from, 0), replayed_step)
    where written_as is distinct from 'replayed' or replayed_from = 0
$$;

-- Lets the gate's row, which this transaction has just updated, vouch for what its `earlier` version did.
create or replace function tidewater_private.keep_check(earlier xid) returns void
language sql as $$
    -- Only the new row tells the id of a subtransaction.
    update tidewater_private.send_gate g set written_as = tidewater_private.written_as(g.tableoid, g.xmin)
    where g.written_as = tidewater_private.written_as(g.tableoid, earlier)
$$;

-- `OpenGate`: the owner's word that applications may send again after a replay.
create or replace function tidewater_private.open_gate(run text) returns void
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
declare
    earlier xid := (select xmin from tidewater_private.send_gate where replayed_from <> 0 for no key update);
begin
    perform tidewater_private.require_run(run);
    if earlier is not null then
        update tidewater_private.send_gate set replayed_from = 0;
        perform tidewater_private.keep_check(earlier), tidewater_private.retry_unposted();
    end if;
end $$;

-- Makes sends look for pruned keys from now on.
create or replace function tidewater_private.note_pruned_keys() returns void
language plpgsql as $$
declare
    earlier xid := (select xmin from tidewater_private.send_gate where not has_pruned_keys for no key update);
begin
    if earlier is not null then
        update tidewater_private.send_gate set has_pruned_keys = true;
        perform tidewater_private.keep_check(earlier);
    end if;
end $$;

-- Refuses sends until a step accepts them again. The agent calls it when its restore check fails.
create or replace function tidewater_private.close_gate(held_lease bigint) returns void
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
    update tidewater_private.send_gate set written_as = 'behind'
    where coalesce(written_as, '') not in ('behind', 'replayed')
      and exists (select from tidewater_private.lease where lease = held_lease and lease <> 0 for update);
end $$;

-- Returns true, or fails unless each of these accounts may make a new send.
create or replace function tidewater_private.require_open_gate(accounts text[]) returns boolean
language plpgsql as $$
declare
    gate record;
    problem text;
begin
    select g.written_as, g.replayed_from, tidewater_private.is_checked(g, g.xmin),
           (select sender from tidewater_private.unposted
            where kind = 'debit' and sender collate "C" = any (accounts collate "C") limit 1) as unposted
    into gate from tidewater_private.send_gate g;
    if gate.replayed_from <> 0 then
        problem := 'this database was restored and replayed, and takes no send until its owner has opened the gate';
    elsif gate.written_as = 'behind' then
        problem := 'this database was restored to an earlier time, and takes no send until it is replayed';
    elsif not gate.is_checked then
        problem := 'this database was restarted, restored or promoted, and takes no send until its agent has passed the restore check';
    elsif gate.unposted is not null then
        problem := format('%L has made a payment whose debit is unposted, and sends nothing until that is posted', gate.unposted);
    else
        return true;
    end if;
    raise object_not_in_prerequisite_state using message = problem,
        hint = 'Nothing was sent. Repeat the send later, with the same key. See "The gate" in docs/building/postgres.md.';
end $$;

-- Whether the gate is open, at least for some accounts. A send must not be stored otherwise, even to be undone:
-- a replay may need its id or its key at that moment.
create or replace function tidewater_private.is_gate_open() returns boolean
language plpgsql stable as $$
begin
    return (select replayed_from = 0 and tidewater_private.is_checked(g, g.xmin) from tidewater_private.send_gate g);
end $$;

-- The version of the gate's row, if it lets every account send, and otherwise null.
--
-- It is declared immutable so that a session works it out once, when it plans a send. That is safe because
-- no session outlasts its run of the server, and whatever closes the gate writes a new version.
create or replace function tidewater_private.open_gate_version() returns xid
language plpgsql immutable as $$
declare
    version xid := (select xmin from tidewater_private.send_gate
                    where not exists (select from tidewater_private.unposted where kind = 'debit'));
begin
    return case when tidewater_private.require_open_gate('{}') then version end;
exception when object_not_in_prerequisite_state then
    return null;
end $$;

-- `is_gate_open`, for a send whose plan has another version of the gate. If the gate now lets every account send, the
-- session plans again. Otherwise one that has tried to send while it was shut would check it in full ever after.
create or replace function tidewater_private.recheck_gate() returns boolean
language plpgsql as $$
begin
    if tidewater_private.is_gate_open() is not true then
        return false;
    elsif not exists (select from tidewater_private.unposted where kind = 'debit') then
        discard plans;
    end if;
    return true;
end $$;

-- Whether a new send may be given an id and be stored. `version` is that of the gate's row, as the send's statement sees it.
create or replace function tidewater_private.admits_send(version xid) returns boolean
language sql as $$
    select version = tidewater_private.open_gate_version() or tidewater_private.recheck_gate()
$$;
