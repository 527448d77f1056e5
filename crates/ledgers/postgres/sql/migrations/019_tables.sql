-- From version 6 to 19: the watermark, pruned keys, pending returns, logins, restores and quotas.

-- A publication of all tables forbids updating a table that has no replica identity.
alter table tidewater_private.lease replica identity full;

-- The watermark is the greatest step here. Each row replaces its predecessor.
create table tidewater_private.watermark (step bigint primary key) with (vacuum_truncate = off);
insert into tidewater_private.watermark select step from tidewater_private.last_step;

-- The step that recorded the number.
alter table tidewater_private.messages add step bigint not null default 0;

-- What is left of each pruned send. Only the owner deletes these rows, after which a key pays again.
create table tidewater_private.pruned_keys (
    key_hash bytea primary key,
    contents_hash bytea,
    send bigint,
    sent_at timestamptz
) with (vacuum_truncate = off);

-- Replaces the invalid text that earlier versions accepted.
do $$ begin
    perform count(convert_to(key, 'UTF8')), count(convert_to(sender, 'UTF8')) from tidewater_private.sends;
    perform count(convert_to(detail, 'UTF8')) from tidewater_private.received;
exception when character_not_in_repertoire then
    update tidewater_private.sends set key = 'not UTF-8: ' || md5(key) where not tidewater_private.is_utf8(key);
    update tidewater_private.sends set sender = 'not UTF-8: ' || md5(sender) where not tidewater_private.is_utf8(sender);
    update tidewater_private.received set detail = 'not UTF-8' where not tidewater_private.is_utf8(detail);
end $$;

-- The server and the transaction that wrote this row. In a logical copy its `xmin` is another.
alter table tidewater_private.lease add written_by text;

-- The returns on which the owner's function has failed. Later steps offer them again.
create table tidewater_private.pending_returns (
    send bigint primary key,
    since timestamptz not null default now(),
    retry_at timestamptz not null,
    detail text
) with (vacuum_truncate = off);
create index on tidewater_private.pending_returns (retry_at);

create type tidewater_private.failure as (
    state text,          -- the SQLSTATE
    message text,
    cause text,          -- the same for each recurrence of the error: its SQLSTATE, table and constraint
    is_explicit boolean  -- whether the owner's code has raised it on purpose
);

-- The prefix of this ledger's roles, which the first installation chooses. The table has one row.
create table tidewater_private.installation (role_prefix text primary key);
insert into tidewater_private.installation values (current_setting('tidewater.role_prefix'));

-- The login that made each send. It is null for the sends of earlier versions.
alter table tidewater_private.sends add login text collate "C";
alter table tidewater_private.sends alter login set default session_user;

-- The logins that see every row, such as an auditor's. The owner adds them.
create table tidewater_private.trusted_logins (login text collate "C" primary key);

-- Statistics would show samples of these columns in the estimates of any caller's plan.
alter table tidewater_private.sends alter key set statistics 0, alter sender set statistics 0,
    alter recipient set statistics 0, alter reference set statistics 0;
alter table tidewater_private.received alter sender set statistics 0, alter recipient set statistics 0,
    alter reference set statistics 0, alter detail set statistics 0;

-- The addresses of each login. The owner replaces this view with one of its own accounts.
create view tidewater_private.assignments as
select null::text collate "C" as address, null::text collate "C" as login where false;

select tidewater_private.drop_statistics('tidewater_private.sends', 'key', 'sender', 'recipient', 'amount', 'reference');
select tidewater_private.drop_statistics('tidewater_private.received', 'sender', 'recipient', 'amount', 'reference', 'detail');
select tidewater_private.drop_statistics('tidewater_private.outcomes', 'detail');

-- The sends that may have been delivered before the restore, and whose destination has pruned the records.
create table tidewater_private.doubts (
    send bigint primary key,
    step bigint not null
) with (vacuum_truncate = off);

-- The payments that were made after the backup, and delivered. The owner debits each sender, and deletes
-- the row in the same transaction.
create table tidewater_private.lost_payments (
    id bigint generated always as identity primary key,
    destination text collate "C" not null,
    sequence bigint not null,  -- its number in the lost history
    sender text collate "C" not null,
    asset text collate "C" not null,
    amount numeric not null
) with (vacuum_truncate = off);

-- The quotas that are not the default of 1 GiB. The owner adds them.
create table tidewater_private.quotas (
    source text collate "C" primary key,
    refused_bytes bigint not null check (refused_bytes >= 0)
);

-- One row for each step that refused transfers or notices of a source, until they are deleted.
create table tidewater_private.refused_steps (
    source text collate "C",
    step bigint,
    total bigint not null,           -- the storage of the source's refused messages up to here
    deleted_before bigint not null,  -- the step from which a scan meets no dead rows
    primary key (source, step)
) with (vacuum_truncate = off);
