-- A payer sums only the credits that it has not summed before. Every transaction below a snapshot's
-- `xmin` has ended, so the sum of those transactions' credits is final.
alter table ledger_private.entries add xid xid8 not null default '0';
alter table ledger_private.entries alter xid set default pg_current_xact_id();
create index on ledger_private.entries (credit, asset, xid);
drop index if exists ledger_private.entries_credit_asset_idx;
alter table ledger_private.totals
    add summed numeric not null default 0,         -- the credits of the transactions below `summed_before`
    add summed_before xid8 not null default '0',
    add summed_in text;                            -- the server and table, since a dump's ids mean nothing in another
