-- A change of an account's login or of `closed` counts up this column. The index makes that a change of a key,
-- which conflicts with the lock that a payment holds (senders.sql).
alter table ledger_private.accounts add handovers bigint not null default 0;
create unique index on ledger_private.accounts (address, handovers);
