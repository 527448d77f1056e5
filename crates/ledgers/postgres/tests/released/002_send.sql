-- The function with which an application sends.

-- The bytes that a recipient or a reference stands for: those of a literal such as \x00ff, or else its UTF-8.
create function tidewater_private.to_bytes(value text) returns bytea
language sql stable
return case when starts_with(value, E'\\x') then decode(substr(value, 3), 'hex')
            else convert_to(value, 'UTF8') end;

-- Sends a transfer, or a notice if `asset` and `amount` are null, when the caller's transaction commits.
--
-- The caller vouches for the sender, and must debit it in the same transaction if `is_new` is true. So
-- whoever may call this function can create money. A repeat of a sender's `key` returns the first id.
create function tidewater.send(
    key text, sender text, destination text, recipient text, asset text, amount numeric,
    reference text default '', expires_at timestamptz default null,
    out id bigint, out is_new boolean)
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
#variable_conflict use_column
declare
    max_data bigint := (select l.max_data from tidewater_private.ledgers l where l.name = send.destination);
    decimals integer := (select a.decimals from tidewater_private.assets a where a.name = send.asset);
    bytes integer := length(tidewater_private.to_bytes(reference));
    problem text;
begin
    if num_nulls(key, sender, destination, recipient, reference) > 0 then
        problem := 'the key, sender, destination, recipient and reference must not be null';
    elsif octet_length(key) not between 1 and 255 then
        problem := 'the idempotency key must have 1 to 255 bytes';
    elsif octet_length(sender) not between 1 and 64 or starts_with(sender, E'\\x') then
        problem := E'the sender''s address must have 1 to 64 bytes, and must not begin with \\x';
    elsif length(tidewater_private.to_bytes(recipient)) not between 1 and 64 or octet_length(recipient) > 130 then
        problem := 'the recipient''s address must have 1 to 64 bytes';
    elsif max_data is null then
        problem := format('there is no other ledger named %L: ', left(destination, 64)) || coalesce(
            'the ledgers are ' || (select string_agg(l.name, ', ' order by l.name) from tidewater_private.ledgers l),
            'the agent has not yet run on this database');
    elsif bytes > least(max_data, 1048576) or octet_length(reference) > 2 * bytes + 2 then
        problem := format('the reference or text is too long: %s accepts at most %s bytes', destination, max_data);
    elsif not isfinite(expires_at) or expires_at < to_timestamp(1) then
        problem := 'the expiry must be a finite time after 1970, or null';
    elsif num_nulls(asset, amount) = 1 then
        problem := 'a transfer needs both an asset and an amount, and a notice has neither';
    elsif asset is not null and decimals is null then
        problem := format('there is no asset named %L: the assets are %s', left(asset, 64),
            (select string_agg(a.name, ', ' order by a.name) from tidewater_private.assets a));
    -- NaN compares greater than every number, so the upper bound excludes it.
    elsif amount <= 0 or amount * 10::numeric ^ decimals >= 79228162514264337593543950336 then
        problem := 'the amount must be positive, and less than 2^96 minor units';
    elsif amount <> round(amount, decimals) then
        problem := format('%s has %s decimal places, so %s cannot be sent exactly', asset, decimals, amount);
    end if;
    if problem is not null then
        raise invalid_parameter_value using message = problem;
    end if;

    with inserted as (
        insert into tidewater_private.sends (key, sender, destination, recipient, asset, amount, reference, expires_at)
        values (send.key, send.sender, send.destination, send.recipient, send.asset,
                round(send.amount, decimals), send.reference, send.expires_at)
        on conflict (sender, key) do nothing
        returning id)
    insert into tidewater_private.queue as q (destination, xid, send, bytes)
    select send.destination, pg_current_xact_id()::text::bigint, inserted.id, bytes from inserted
    returning q.send into id;
    is_new := found;
    if is_new then
        return;
    end if;

    select s.id into id from tidewater_private.sends s
    where s.sender = send.sender and s.key = send.key
      and (s.destination, s.recipient, s.asset, s.amount, s.reference, s.expires_at) is not distinct from
          (send.destination, send.recipient, send.asset, send.amount, send.reference, send.expires_at);
    if not found then
        raise unique_violation using
            message = format('%L has already used the idempotency key %L for a different send', sender, key);
    end if;
end $$;
