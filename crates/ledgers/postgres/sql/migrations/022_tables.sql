-- From version 21 to 22: replays, unposted entries, corrected outcomes, times, and the eras of received messages.

-- This fences an agent of an earlier release, which then finds the new version.
update tidewater_private.lease set lease = 0;

-- A send's debit can know this time without a lookup (times.sql). `now()` is the later one after a procedure has committed.
alter table tidewater_private.sends alter sent_at set default greatest(statement_timestamp(), now());

-- These are gone, or their signatures have changed.
drop function if exists tidewater_private.initialize_gate, tidewater_private.is_copy, tidewater_private.files_made_at,
    tidewater_private.files_restored_at, tidewater_private.this_database, tidewater_private.advance_wal,
    tidewater_private.replication_as_owner, tidewater_private.replication, tidewater_private.require_standby,
    tidewater_private.debit_each, tidewater_private.judge, tidewater_private.judge_after_others,
    tidewater_private.judge_in_one_pass, tidewater_private.find_failures, tidewater_private.apply_batch,
    tidewater_private.receive, tidewater_private.record_refusals, tidewater_private.store_batch,
    tidewater_private.after_returns, tidewater_private.set_gate, tidewater_private.unstored_result,
    tidewater_private.take, tidewater_private.take_all;

-- `replayed_from` is the first step that was replayed since the owner last opened the gate, or 0 (send_gate.sql).
alter table tidewater_private.send_gate
    drop files_made_at, drop files_restored_at, drop database, add replayed_from bigint not null default 0;
-- Earlier versions could take a copy for the original, so the gate waits for the agent's check.
update tidewater_private.send_gate set written_as = null;

-- The debits and credits that the ledger has signed for, and that the owner's books lack (unposted.sql).
create table tidewater_private.unposted (
    step bigint,        -- 0 for an opening balance
    index integer,      -- an effect's place in that step. Debits count down from -1
    kind text not null, -- 'debit', or the kind of an effect
    ledger text not null,  -- the other ledger
    sequence bigint,
    era numeric not null default 0,
    sender text,
    recipient text,
    asset text,
    amount numeric,
    reference text,
    send bigint,
    since timestamptz not null default now(),
    retry_at timestamptz not null default '-infinity',  -- '-infinity' until it has failed by itself
    detail text,        -- why it is not posted
    at timestamptz,     -- the time of its step, or of its send. Null for an opening balance
    primary key (step, index)
) with (vacuum_truncate = off);
create index on tidewater_private.unposted (retry_at, step, index);
create index on tidewater_private.unposted (sender collate "C") where kind = 'debit';
create index on tidewater_private.unposted (ledger) where step <> 0;

-- The records that the agent has released beyond their log's prefix in `last_step.released`.
create table tidewater_private.released_ranges (
    log integer,
    start bigint,
    before bigint not null,
    primary key (log, start)
) with (vacuum_truncate = off);

-- The file from which a successor has taken its opening balances. The table has at most one row.
create table tidewater_private.opening (
    digest text primary key,
    predecessor text not null
);

-- The sends that the latest replay has stored again. Their applications' own records may lack them.
create table tidewater_private.put_back (
    send bigint primary key
) with (vacuum_truncate = off);

-- The refusals that have replaced the outcome 'delivered' or 'unknown', after a recovery of the destination.
create table tidewater_private.corrections (
    send bigint primary key,
    step bigint not null,
    at timestamptz not null,
    reason text,
    detail text
) with (vacuum_truncate = off);
create index on tidewater_private.corrections (step);
alter table tidewater_private.corrections alter detail set statistics 0;

-- A row for each sender that has had several assets in one set, which only serves as a lock (pay_many.sql).
create unlogged table tidewater_private.sender_locks (
    hash bigint primary key
) with (vacuum_truncate = off);
alter table tidewater_private.sender_locks alter hash set statistics 0;

-- The source's era under which a message was applied. It is null in the rows of earlier versions, which did not record it.
alter table tidewater_private.received add era numeric;
-- By an effect's index, its era unless that is 0.
alter table tidewater_private.received_batches add eras jsonb;
-- In the order of the effects, the time of each that an earlier step has decided (times.sql).
alter table tidewater_private.received_batches add times timestamptz[];

-- An asset may have no home.
alter table tidewater_private.assets alter home drop not null;

alter type tidewater_private.step_result add attribute keys text[], add attribute extras text[];
