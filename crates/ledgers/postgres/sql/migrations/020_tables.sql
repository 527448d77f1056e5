-- From version 19 to 20: `tidewater.pay` and the owner's function `debit` replace `tidewater.send`.

-- This fences an agent of an earlier release, which then finds the new version.
update tidewater_private.lease set lease = 0;

-- One item of the set that the owner's function, tidewater_private.debit, receives.
create type tidewater_private.payment as (
    index integer,  -- its place in the set
    send bigint,    -- the send's id
    sender text,
    destination text,
    recipient text,
    asset text,     -- null for a notice
    amount numeric, -- in the asset's own units, such as 12.50. Null for a notice
    reference text
);

-- The name that the books have for an address. The owner replaces it if an account has several spellings.
create function tidewater_private.account(address text) returns text
language sql stable
return address;

-- A caller of the old function debits by itself, so it must fail and not debit twice.
drop function if exists tidewater.send, tidewater_private.apply_or_bisect, tidewater_private.has_statement_sent,
    tidewater_private.planned_id, tidewater_private.place_id, tidewater_private.has_place_ids,
    tidewater_private.check_place, tidewater_private.first_send, tidewater_private.expands_call,
    tidewater_private.has_frame, tidewater_private.check_callers, tidewater_private.on_new_send,
    tidewater_private.runs_expansion, tidewater_private.stack_expands_call, tidewater_private.is_pruned;

-- Whether new sends are accepted (send_gate.sql). The table has one row, which seldom changes.
create table tidewater_private.send_gate (
    is_restoring boolean not null,
    -- The copy of the database in which the agent last made a step, or else the one that was installed.
    written_as text,
    files_made_at timestamptz,
    -- This is here because every send reads the row anyway.
    has_pruned_keys boolean not null
) with (vacuum_truncate = off);
alter table tidewater_private.send_gate replica identity full;
insert into tidewater_private.send_gate (is_restoring, has_pruned_keys) values (false, exists (select from tidewater_private.pruned_keys));
create index on tidewater_private.lost_payments (sender);

-- Whether an equal send that is in doubt may be this very payment (restores.sql).
alter table tidewater_private.lost_payments add may_be_in_doubt boolean not null default false;
drop function if exists tidewater_private.resolve;

-- The era in a message's id, which may be any unsigned 64-bit number.
alter table tidewater_private.messages add era numeric not null default 0;

-- One row of the set that `tidewater.pay_many` takes, with the arguments of `tidewater.pay`.
create type tidewater.request as (
    key text collate "C", sender text collate "C", destination text collate "C", recipient text collate "C",
    asset text collate "C", amount numeric, reference text collate "C", expires_at timestamptz);

-- What became of that row: it has either an id, or an error with its SQLSTATE.
create type tidewater.result as (index integer, id bigint, error_code text, error text);

-- The keys of pruned sends, packed by ranges of their hashes (keys.sql). `pruned_keys` has those that
-- are not yet packed.
create table tidewater_private.key_pages (
    first_hash bytea primary key,
    entries bytea not null
) with (vacuum_truncate = off);
alter table tidewater_private.key_pages alter entries set storage plain, alter entries set statistics 0;
insert into tidewater_private.key_pages values ('', '');

-- A row of these two is now a run of sends (outcomes.sql): `send`, and then those in `more`.
alter table tidewater_private.messages add more bigint[] not null default '{}';
alter table tidewater_private.outcomes add more bigint[] not null default '{}';

-- A step's effects, with a null for each that it did not apply. `received` has those that it refused, and all of earlier versions.
create table tidewater_private.received_batches (
    step bigint primary key,
    at timestamptz not null default statement_timestamp(),
    size integer not null,
    effects tidewater_private.effect[] not null
) with (vacuum_truncate = off);
alter table tidewater_private.received_batches alter effects set statistics 0;
-- The default compression would take longer than the rest of the step.
do $$ begin
    alter table tidewater_private.received_batches alter effects set compression lz4;
exception when feature_not_supported then
    alter table tidewater_private.received_batches alter effects set storage external;
end $$;

-- Their arguments have changed.
drop function if exists tidewater_private.commit, tidewater_private.receive, tidewater_private.batch;
