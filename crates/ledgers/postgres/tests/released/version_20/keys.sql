-- Idempotency keys. Each belongs to an account, and outlasts pruning as a hash in `pruned_keys`.

-- The first 16 bytes of the SHA-256 of some fields, in a form that no setting of the session changes.
create or replace function tidewater_private.hash(variadic fields text[]) returns bytea
language sql stable
return substr(sha256(convert_to(to_json(fields)::text, 'UTF8')), 1, 16);

create or replace function tidewater_private.contents_hash(
    destination text, recipient text, asset text, amount numeric, reference text, expires_at timestamptz) returns bytea
language sql stable
return tidewater_private.hash(destination, recipient, asset, trim_scale(amount)::text, reference,
                              extract(epoch from expires_at)::text);

-- Whether a key has been pruned, even if that was after this transaction's snapshot.
create or replace function tidewater_private.is_pruned(wanted bytea) returns boolean
language plpgsql set enable_seqscan = off as $$
declare
    probe tid;
begin
    if current_setting('transaction_isolation') = 'read committed' then
        return exists (select from tidewater_private.pruned_keys where key_hash = wanted);
    end if;
    -- An insert meets a row that the snapshot hides, and then raises a serialization failure.
    insert into tidewater_private.pruned_keys values (wanted) on conflict do nothing returning ctid into probe;
    delete from tidewater_private.pruned_keys where ctid = probe;
    return probe is null;
end $$;

-- The name that the owner's books have for an address, or null. Other ledgers' users choose recipients,
-- so one that the owner's function rejects must not fail a view, or appear in its error.
create or replace function tidewater_private.find_account(address text) returns text
language plpgsql stable security definer set search_path = pg_catalog, pg_temp as $$
begin
    return tidewater_private.account(address collate "default");
exception when data_exception or integrity_constraint_violation or plpgsql_error then
    return null;
end $$;

-- The sender under which a key is stored: the address's account, unless the key was used under this very
-- spelling before the owner's function knew it.
create or replace function tidewater_private.key_owner(address text, key text) returns text
language plpgsql as $$
declare
    account text collate "C" := tidewater_private.find_account(address);
begin
    if account is null or account = address collate "C" then
        return address;
    end if;
    -- `prune` moves a key from the first table to the second, so they are read in that order.
    if exists (select from tidewater_private.sends s
               where s.sender = address collate "C" and s.key = key_owner.key collate "C") then
        return address;
    end if;
    return case when tidewater_private.is_pruned(tidewater_private.hash(address, key)) then address collate "C" else account end;
end $$;
