-- The views of the example ledger.
--
-- Like Tidewater's own views, they show an application only its own accounts, and a step's credits only
-- once the watermark has reached that step.

create or replace view ledger_private.durable_entries as
select at, send, debit, credit, asset, amount from ledger_private.entries
where step is null or debit not like 'clearing:%' or step <= (select max(step) from tidewater_private.watermark);

create or replace view tidewater_private.assignments as select address, login from ledger_private.accounts;

-- `offset 0` keeps a caller's conditions from running on hidden rows, which EXPLAIN ANALYZE would count.
create or replace view ledger_private.own_accounts as
select address, closed, login, bytes_per_s from ledger_private.accounts where login = session_user::text offset 0;

create or replace view ledger.accounts with (security_barrier) as
select address, closed, login, bytes_per_s from ledger_private.accounts
where tidewater_private.check_isolation() and (select sees_all from tidewater_private.caller)
union all
select * from ledger_private.own_accounts
where tidewater_private.check_isolation() and not (select sees_all from tidewater_private.caller);

create or replace view ledger.entries with (security_barrier) as
select * from ledger_private.durable_entries
where tidewater_private.check_isolation() and (select sees_all from tidewater_private.caller)
union all
select * from (
    select * from ledger_private.durable_entries e
    where exists (select from ledger_private.accounts where address in (e.debit, e.credit) and login = session_user::text)
    offset 0) own
where tidewater_private.check_isolation() and not (select sees_all from tidewater_private.caller);

create or replace view ledger.balances with (security_barrier) as
select * from ledger_private.balances
where tidewater_private.check_isolation() and (select sees_all from tidewater_private.caller)
union all
select a.address, own.asset, own.balance
from ledger_private.own_accounts a, lateral (select * from ledger_private.balances where account = a.address offset 0) own
where tidewater_private.check_isolation() and not (select sees_all from tidewater_private.caller);
