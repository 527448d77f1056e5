-- Idempotency keys. Each belongs to an account, and outlasts pruning as a hash, which is never dropped.
--
-- `prune` moves a key from `sends` to `pruned_keys`, and `pack_keys` from there into `key_pages`.
-- An entry of a page has 24 bytes: 12 of the key's hash, 4 of the contents' hash, and the send's id.

-- The first 16 bytes of the SHA-256 of some fields, in a form that no setting of the session changes.
create or replace function tidewater_private.hash(variadic fields text[]) returns bytea
language sql stable
return substr(sha256(convert_to(to_json(fields)::text, 'UTF8')), 1, 16);

create or replace function tidewater_private.contents_hash(
    destination text, recipient text, asset text, amount numeric, reference text, expires_at timestamptz) returns bytea
language sql stable
return tidewater_private.hash(destination, recipient, asset, trim_scale(amount)::text, reference,
                              extract(epoch from expires_at)::text);

-- The one spelling of a recipient or a reference that depends only on its bytes.
create or replace function tidewater_private.to_hex_text(value text) returns text
language sql stable
return E'\\x' || encode(tidewater_private.to_bytes(value), 'hex');

create or replace function tidewater_private.key_entry(pruned tidewater_private.pruned_keys) returns bytea
language sql immutable
return substr(pruned.key_hash, 1, 12) || substr(pruned.contents_hash, 1, 4) || int8send(pruned.send);

-- The page whose range has a hash.
create or replace function tidewater_private.key_page(hashed_key bytea) returns setof tidewater_private.key_pages
language sql stable as $$
    select * from tidewater_private.key_pages where first_hash <= hashed_key order by first_hash desc limit 1
$$;

-- One row, which says whether the statement's snapshot has a key as pruned.
create or replace function tidewater_private.seen_as_pruned(hashed_key bytea) returns table (is_pruned boolean)
language sql stable as $$
    select exists (select from tidewater_private.pruned_keys where key_hash = hashed_key offset 0)
           or position(substr(hashed_key, 1, 12) in entries) > 0
    from tidewater_private.key_page(hashed_key)
$$;

-- Whether a key has been pruned. It fails if that may have been after this transaction's snapshot.
create or replace function tidewater_private.is_pruned(sender text, key text) returns boolean
language plpgsql as $$
declare
    wanted bytea := tidewater_private.hash(sender, key);
    probe tid;
begin
    if current_setting('transaction_isolation') <> 'read committed' then
        -- An insert meets a row that the snapshot hides, and then raises a serialization failure.
        insert into tidewater_private.pruned_keys values (wanted) on conflict do nothing returning ctid into probe;
        delete from tidewater_private.pruned_keys where ctid = probe;
        -- So does the lock of a page that has been replaced. The rollback releases it.
        begin
            perform from tidewater_private.key_pages
            where first_hash = (select first_hash from tidewater_private.key_page(wanted)) for key share;
            if not found then
                raise serialization_failure using message = 'the schema was upgraded during this transaction: repeat it';
            end if;
            raise sqlstate 'TW000';
        exception when sqlstate 'TW000' then
        end;
    end if;
    return (select * from tidewater_private.seen_as_pruned(wanted));
end $$;

-- Moves up to `max_rows` keys into their pages, and returns how many. It goes in the order of their hashes,
-- so that repeated calls write each page about once.
create or replace function tidewater_private.pack_keys(max_rows integer default 2000) returns bigint
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
    page_entries constant integer := 80;
    packed bigint;
begin
    -- This excludes other calls.
    perform from tidewater_private.installation for update;
    with moved as (
        delete from tidewater_private.pruned_keys k
        where ctid = any (array(select ctid from tidewater_private.pruned_keys order by key_hash limit max_rows))
        returning (select first_hash from tidewater_private.key_page(key_hash)), tidewater_private.key_entry(k) as entry
    ), replaced as (
        delete from tidewater_private.key_pages where first_hash = any (array(select first_hash from moved)) returning *
    ), merged as (
        select * from moved
        union all
        select first_hash, substr(entries, generate_series(1, length(entries), 24), 24) from replaced
    ), split as (
        select *, (row_number() over (page order by entry) - 1) * (1 + (count(*) over page - 1) / page_entries)
                  / count(*) over page as part
        from merged window page as (partition by first_hash)
    ), written as (
        insert into tidewater_private.key_pages
        select case part when 0 then first_hash else substr(string_agg(entry, '' order by entry), 1, 12) end,
               string_agg(entry, '' order by entry)
        from split group by first_hash, part
    )
    select count(*) into packed from moved;
    return packed;
end $$;

-- The id of the send that has used a request's key, or null. It fails if that send had other contents.
-- Recipients and references are compared by their bytes.
create or replace function tidewater_private.earlier_send(r tidewater.request) returns bigint
language plpgsql as $$
declare
    hashed_key bytea;
    entry bytea;
    earlier bigint;
    is_same boolean;
begin
    select id, (destination, tidewater_private.to_bytes(recipient), asset, amount, tidewater_private.to_bytes(reference), expires_at)
               is not distinct from (r.destination, tidewater_private.to_bytes(r.recipient), r.asset, r.amount,
                                     tidewater_private.to_bytes(r.reference), r.expires_at)
    into earlier, is_same from tidewater_private.sends where sender = r.sender and key = r.key;
    if not found then
        hashed_key := tidewater_private.hash(r.sender, r.key);
        entry := coalesce(
            (select tidewater_private.key_entry(k) from tidewater_private.pruned_keys k where key_hash = hashed_key),
            (select substr(entries, nullif(position(substr(hashed_key, 1, 12) in entries), 0), 24)
             from tidewater_private.key_page(hashed_key)));
        earlier := ('x' || encode(substr(entry, 17), 'hex'))::bit(64)::bigint;
        -- Before version 23, `prune` hashed each field as it was stored: as the sender wrote it, or as a replay did.
        is_same := substr(entry, 13, 4) in (
            select substr(tidewater_private.contents_hash(r.destination, recipient, r.asset, r.amount, reference, r.expires_at), 1, 4)
            from unnest(array[r.recipient, tidewater_private.to_hex_text(r.recipient)]) recipient,
                 unnest(array[r.reference, tidewater_private.to_hex_text(r.reference)]) reference
            where entry is not null);
    end if;
    if earlier is not null and not is_same then
        raise unique_violation using
            message = format('%L has already used the idempotency key %L for a different send', r.sender, r.key);
    end if;
    return earlier;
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

-- Whether the owner has left `account` as it was installed, so that it cannot fail. It is declared immutable so that a
-- session works it out when it plans. Only call `account` on the strength of it: replacing that then drops the plan.
create or replace function tidewater_private.has_default_account() returns boolean
language plpgsql immutable as $$
begin
    return pg_get_function_sqlbody(to_regprocedure('tidewater_private.account(text)')) is not distinct from 'RETURN address';
end $$;

-- `find_account` for a send, which needs no subtransaction unless the owner has a function of its own.
-- It is not declared stable, since it would then not be inlined beside a volatile `account`.
create or replace function tidewater_private.sender_account(address text) returns text
language sql as $$
    select case when tidewater_private.has_default_account() then tidewater_private.account(address collate "default")
                else tidewater_private.find_account(address) end
$$;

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
    return case when tidewater_private.is_pruned(address, key) then address collate "C" else account end;
end $$;
