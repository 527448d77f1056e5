-- The views of the example ledger. The installer runs this file when it creates that ledger, and after
-- each upgrade of the schema.
--
-- Like Tidewater's own views, they show an application only its own accounts, and a step's credits only
-- once the watermark has reached that step.

alter table ledger_private.entries add if not exists step bigint;
alter table ledger_private.entries alter step set default nullif(current_setting('tidewater.step', true), '')::bigint;

create or replace view ledger_private.durable_entries as
select at, send, debit, credit, asset, amount from ledger_private.entries
where step is null or debit not like 'clearing:%' or step <= (select max(step) from tidewater_private.watermark);

create or replace view tidewater_private.assignments as select address, login from ledger_private.accounts;

create or replace view ledger.accounts with (security_barrier) as
select address, closed, login, bytes_per_s from ledger_private.accounts
where tidewater_private.check_isolation() and ((select sees_all from tidewater_private.caller) or login = session_user::text);

create or replace view ledger.entries with (security_barrier) as
select * from ledger_private.durable_entries e
where tidewater_private.check_isolation() and ((select sees_all from tidewater_private.caller) or exists (
    select from ledger_private.accounts where address in (e.debit, e.credit) and login = session_user::text));

-- A payment can spend a credit a moment before it is shown, and `credited` then includes that credit.
create or replace view ledger.balances with (security_barrier) as
select e.credit as account, e.asset, greatest(sum(e.amount), t.credited) - coalesce(t.debited, 0) as balance
from ledger_private.durable_entries e
left join ledger_private.totals t on t.account = e.credit and t.asset = e.asset
where tidewater_private.check_isolation() and e.credit not like 'clearing:%' and ((select sees_all from tidewater_private.caller)
      or exists (select from ledger_private.accounts where address = e.credit and login = session_user::text))
group by e.credit, e.asset, t.credited, t.debited;
