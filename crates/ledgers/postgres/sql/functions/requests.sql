-- The arguments of a send, and the rules for them.

create or replace function tidewater.request(
    key text, sender text, destination text, recipient text, asset text, amount numeric,
    reference text default '', expires_at timestamptz default null) returns tidewater.request
language sql immutable parallel safe
return (key, sender, destination, recipient, asset, amount, reference, expires_at)::tidewater.request;

-- The first rule that a request breaks, as a template for `require_valid`, or null. `max_data` is that of
-- its destination, and `decimals` that of its asset. It fails on text that is not UTF-8, and on a bad `\x`.
create or replace function tidewater_private.broken_rule(r tidewater.request, max_data bigint, decimals integer) returns text
language sql stable
return case
    when num_nulls(r.key, r.sender, r.destination, r.recipient, r.reference) > 0 then
        'the key, sender, destination, recipient and reference must not be null'
    when not length(convert_to(r.key, 'UTF8')) <@ int4range(1, 256) then
        'the idempotency key must have 1 to 255 bytes'
    when not length(convert_to(r.sender, 'UTF8')) <@ int4range(1, 65) or starts_with(r.sender, E'\\x') then
        E'the sender''s address must have 1 to 64 bytes, and must not begin with \\x'
    when not length(tidewater_private.to_bytes(r.recipient)) <@ int4range(1, 65) or octet_length(r.recipient) > 130 then
        'the recipient''s address must have 1 to 64 bytes'
    when max_data is null then
        'there is no other ledger named %1$L: %2$s'
    when not length(tidewater_private.to_bytes(r.reference))
             between (octet_length(r.reference) - 1) / 2 and least(max_data, 1048576) then
        'the reference or text is too long: %1$s accepts at most %3$s bytes'
    when r.expires_at = 'infinity' or r.expires_at < to_timestamp(1) then
        'the expiry must be a finite time after 1970, or null'
    when num_nulls(r.asset, r.amount) = 1 then
        'a transfer needs both an asset and an amount, and a notice has neither'
    when r.asset is not null and decimals is null then
        'there is no asset named %4$L: the assets are %5$s'
    -- NaN compares greater than every number, so the upper bound excludes it.
    when r.amount <= 0 or least(r.amount, 1e29) * 10::numeric ^ decimals >= 79228162514264337593543950336 then
        'the amount must be positive, and less than 2^96 minor units'
    when min_scale(r.amount) > decimals then
        '%4$s has %6$s decimal places, so %7$s cannot be sent exactly'
    end;

-- Fails, with a sentence that says why, if a request breaks a rule.
create or replace function tidewater_private.require_valid(r tidewater.request) returns void
language plpgsql as $$
declare
    max_data bigint := (select l.max_data from tidewater_private.ledgers l where l.name = r.destination);
    decimals integer := (select a.decimals from tidewater_private.assets a where a.name = r.asset);
    rule text := tidewater_private.broken_rule(r, max_data, decimals);
begin
    if rule is not null then
        raise invalid_parameter_value using message = format(
            rule, left(r.destination, 64),
            coalesce('the ledgers are ' || (select string_agg(name, ', ' order by name) from tidewater_private.ledgers),
                     'the agent has not yet run on this database'),
            max_data, left(r.asset, 64), (select string_agg(name, ', ' order by name) from tidewater_private.assets),
            decimals, r.amount);
    end if;
end $$;

create or replace function tidewater_private.is_valid(r tidewater.request) returns boolean
language plpgsql as $$
begin
    perform tidewater_private.require_valid(r);
    return true;
exception when data_exception then
    return false;
end $$;
