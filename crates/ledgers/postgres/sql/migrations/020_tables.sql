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

-- roles.sql gives `tidewater.pay` to the roles that had been given the old function.
select set_config('tidewater.earlier_senders', array(
    select case grantee when 0 then 'public' else pg_get_userbyid(grantee) end from aclexplode(proacl))::text, true)
from pg_proc where pronamespace = 'tidewater'::regnamespace and proname = 'send' and proacl is not null;

-- A caller of the old function debits by itself, so it must fail and not debit twice.
drop function if exists tidewater.send, tidewater_private.apply_or_bisect, tidewater_private.has_statement_sent,
    tidewater_private.planned_id, tidewater_private.place_id, tidewater_private.has_place_ids,
    tidewater_private.check_place, tidewater_private.first_send, tidewater_private.expands_call,
    tidewater_private.has_frame, tidewater_private.check_callers, tidewater_private.on_new_send,
    tidewater_private.runs_expansion, tidewater_private.stack_expands_call;

-- Whether new sends are accepted (send_gate.sql). The table has one row, which seldom changes.
create table tidewater_private.send_gate (
    is_restoring boolean not null,
    -- The copy of the database in which the agent last made a step, or else the one that was installed.
    written_as text,
    files_made_at timestamptz
) with (vacuum_truncate = off);
alter table tidewater_private.send_gate replica identity full;
insert into tidewater_private.send_gate (is_restoring) values (false);
create index on tidewater_private.lost_payments (sender);

-- The era in a message's id, which may be any unsigned 64-bit number.
alter table tidewater_private.messages add era numeric not null default 0;
