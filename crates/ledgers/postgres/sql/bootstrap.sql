-- What the installer needs before the first migration. This file never changes.
create schema tidewater_private;

create table tidewater_private.migrations (
    version integer primary key,
    applied_at timestamptz not null default now()
);

create function tidewater_private.schema_version() returns integer
language sql stable security definer set search_path = pg_catalog, pg_temp
return (select coalesce(max(version), 0) from tidewater_private.migrations);
