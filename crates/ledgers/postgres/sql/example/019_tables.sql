-- Each credit records its step, and the planner's statistics hold no account.

alter table ledger_private.entries add if not exists step bigint;
alter table ledger_private.entries alter step set default nullif(current_setting('tidewater.step', true), '')::bigint;

select tidewater_private.drop_statistics('ledger_private.accounts', 'address');
select tidewater_private.drop_statistics('ledger_private.entries', 'debit', 'credit', 'amount');
select tidewater_private.drop_statistics('ledger_private.totals', 'account', 'debited', 'credited');
