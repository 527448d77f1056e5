-- The tables and types of version 6.
--
-- Applications have no USAGE on tidewater_private. PostgreSQL queues for a table's lock before it
-- checks privileges in statements such as CREATE RULE, so a role that can name a table can block it.
--
-- No step updates a row, and none takes a lock that an application can hold. A step finds every row by
-- its key, so the dead rows that a long reader keeps from vacuum do not slow it. `vacuum_truncate` is
-- off wherever rows are deleted, because truncation takes an exclusive lock.

create schema tidewater;

-- The agent that may commit. The table has one row, which only `open` changes.
create table tidewater_private.lease (
    lease bigint not null,
    ledger text
);
insert into tidewater_private.lease values (0, null);

-- The last step. Each step deletes its predecessor's row and inserts its own.
create table tidewater_private.last_step (
    step bigint primary key,
    refused integer[] not null default '{}',  -- the indexes of the refused effects
    reasons text[] not null default '{}',
    taken bigint[] not null default '{}',     -- the ids of the sends that the step took
    deleted jsonb not null default '{}',      -- by log, a position below which no record exists
    released jsonb not null default '{}'      -- by log, the first position that must be kept
) with (vacuum_truncate = off);
insert into tidewater_private.last_step (step) values (0);

-- The agent's opaque state. Most of it is hashes and signatures, which do not compress.
create table tidewater_private.records (
    log integer,
    position bigint,
    stored_at timestamptz not null default now(),
    data bytea not null,
    primary key (log, position)
) with (vacuum_truncate = off);
alter table tidewater_private.records alter data set storage external;

-- The network's other ledgers, and its assets, as the agent reports them.
create table tidewater_private.ledgers (
    name text collate "C" primary key,
    max_data bigint not null
);
create table tidewater_private.assets (
    name text collate "C" primary key,
    decimals integer not null,
    home text not null
);

-- Every accepted send. A notice has no asset and no amount.
create table tidewater_private.sends (
    id bigint generated always as identity primary key,
    sent_at timestamptz not null default clock_timestamp(),
    expires_at timestamptz,
    key text collate "C" not null,
    sender text collate "C" not null,
    destination text collate "C" not null,
    recipient text not null,
    asset text collate "C",
    amount numeric,
    reference text not null,
    unique (sender, key)
) with (vacuum_truncate = off);

-- The sends that no step has taken, with the id of the transaction that made each.
create table tidewater_private.queue (
    xid bigint,
    send bigint,
    bytes integer not null,
    destination text collate "C",
    primary key (destination, xid, send)
) with (vacuum_truncate = off);

-- The sequence number of each send that became a message. A governance recovery may reuse a number.
create table tidewater_private.messages (
    send bigint primary key,
    sequence bigint not null,
    destination text collate "C" not null
) with (vacuum_truncate = off);
create index on tidewater_private.messages (destination, sequence);

-- How each send ended: 'delivered', 'refused' by the destination, or 'returned' without leaving.
create table tidewater_private.outcomes (
    send bigint primary key,
    step bigint not null,
    at timestamptz not null default statement_timestamp(),
    status text not null,
    reason text,
    detail text
) with (vacuum_truncate = off);
create index on tidewater_private.outcomes (step);

-- One item of the batch that the owner's function, tidewater_private.apply, receives.
create type tidewater_private.effect as (
    step bigint,
    index integer,        -- its place in the step. `step` and `index` identify it
    kind text,            -- 'transfer', 'notice', 'refund', 'pay_out' or 'return'
    source text,          -- the other ledger
    sequence bigint,      -- the message's number on the lane from `source`. Null for a return
    sender text,
    recipient text,
    asset text,           -- null for a notice
    amount numeric,       -- in the asset's own units, such as 12.50. Null for a notice
    reference text,       -- a payment reference, or a notice's text
    send bigint           -- for a refund or a return, the id of the send whose value comes back
);

-- Every effect. `refusal` is null if the effect was applied.
create table tidewater_private.received (
    like tidewater_private.effect,
    at timestamptz not null default statement_timestamp(),
    refusal text,
    detail text,
    primary key (step, index)
) with (vacuum_truncate = off);

create type tidewater_private.refusal as (index integer, reason text, detail text);

-- A `StepResult`, with one array for each field of its lists.
create type tidewater_private.step_result as (
    step bigint, refused integer[], reasons text[], ids bigint[], destinations text[], senders text[],
    recipients bytea[], assets text[], amounts text[], data bytea[], expiries bigint[]);
