-- An example double-entry ledger, which `tidewater postgres install --example-ledger` creates.
--
-- Each entry moves an amount from one account to another, so the books balance by construction. A credit
-- is only an insert, and has no foreign key, so no lock that an application holds can delay one.
-- Value that leaves for another ledger, or arrives from it, goes through the account `clearing:NAME`.
-- Applications read it through the views of views.sql.

create schema ledger;
create schema ledger_private;

create table ledger_private.accounts (
    address text collate "C" primary key check (address !~ '^(clearing|equity):'),
    closed boolean not null default false,
    login text collate "C" not null,  -- the only login that may send from this account
    bytes_per_s integer check (bytes_per_s > 0)  -- its rate limit, or null for none
);
-- A new account has the applications' role, which never logs in, so nobody can send from it.
do $$ begin
    execute format('alter table ledger_private.accounts alter login set default %L',
                   current_setting('tidewater.role_prefix') || '_app');
end $$;

-- The time at which each limited account will have made up for its sends. No step reads this table.
create table ledger_private.usage (
    account text collate "C" primary key,
    busy_until timestamptz not null
) with (fillfactor = 80);

-- A domain's constraint is parsed once in a session, and a table's in every statement.
create domain ledger_private.amount as numeric check (value > 0 and value < 'infinity');

create table ledger_private.entries (
    at timestamptz not null default statement_timestamp(),
    send bigint,  -- the send that this entry pays for or undoes
    debit text collate "C" not null,
    credit text collate "C" not null,
    asset text collate "C" not null,
    amount ledger_private.amount not null
);
create index on ledger_private.entries (credit, asset);

-- Running totals, which only payers write. `credited` is a lower bound, since credits do not update it.
create table ledger_private.totals (
    account text collate "C",
    asset text collate "C",
    debited numeric not null,
    credited numeric not null default 0,
    primary key (account, asset)
) with (fillfactor = 80);
