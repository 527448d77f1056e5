-- From version 20 to 21: sets of sends, packed keys, runs and batches.

-- `tidewater.pay` loses its argument `batch`, and PostgreSQL records no dependency of a body that is text.
do $$
declare
    -- These match text whose brackets are balanced, and a call that has a ninth argument.
    balanced text := '';
    by_position text;
    callers text;
begin
    for depth in 1 .. 8 loop
        balanced := format('(?:[^][()]|[[(]%s[])])*', balanced);
    end loop;
    -- A call without a schema is Tidewater's, unless another function `pay` takes as many arguments.
    by_position := format('(?:\mtidewater"?\.%s)"?pay"?\s*\((?:(?:[^][(),]|[[(]%s[])])*,){8}',
                          case when (select count(*) from pg_proc where proname = 'pay' and pronargs > 8) = 1
                               then '|(?<![."\w])' else '' end, balanced);
    select string_agg(oid::regproc::text, ', ' order by oid::regproc::text) into callers
    from pg_proc, regexp_replace(prosrc, '''[^'']*''|--[^\n]*|/\*[^*]*\*/', '', 'g') code
    where (prosrc || ';' || code ~* '\mpay"?\s*\([^;]*\mbatch"?\s*(=>|:=)' or code ~* by_position)
      and pronamespace::regnamespace::text !~ '^(tidewater(_private)?$|pg_temp)'
      -- The example ledger's own migration replaces its `pay`.
      and ((pronamespace::regnamespace::text, proname, oidvectortypes(proargtypes))
           <> ('ledger', 'pay', 'text, text, text, text, text, numeric, text, timestamp with time zone')
           or to_regproc('ledger_private.own_account') is null)
      and has_function_privilege(proowner, to_regproc('tidewater.pay'), 'execute');
    if callers is not null then
        raise sqlstate 'TW002' using message = format(
            'tidewater.pay loses its argument batch in this upgrade, which would break %s: remove the argument first, '
            'and afterwards give the sends of one statement to tidewater.pay_many', callers);
    end if;
end $$;

-- This fences an agent of an earlier release, which then finds the new version.
update tidewater_private.lease set lease = 0;

-- This is here because every send reads the row anyway. An update of the row would look like a restore.
-- It is true after every upgrade, since an earlier version's `prune` may still be running.
do $$ begin
    execute format('alter table tidewater_private.send_gate add has_pruned_keys boolean not null default %L',
                   exists (select from tidewater_private.migrations));
end $$;

-- Whether an equal send that is in doubt may be this very payment (restores.sql).
alter table tidewater_private.lost_payments add may_be_in_doubt boolean not null default false;
drop function if exists tidewater_private.resolve;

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

-- These are gone, or their signatures have changed.
drop function if exists tidewater_private.commit, tidewater_private.receive, tidewater_private.batch,
    tidewater.pay(text, text, text, text, text, numeric, text, timestamptz, boolean), tidewater_private.is_pruned,
    tidewater_private.require_debit, tidewater_private.require_first_send, tidewater_private.require_open_gate,
    tidewater_private.bisect, tidewater_private.first_conflict, tidewater_private.confirm;

-- The era that the latest restore began, and the last id that a send from before it can have (send_gate.sql).
alter table tidewater_private.send_gate add restored_era numeric, add last_restored_send bigint;
