-- Conversions and checks of text.

-- The bytes that a recipient or a reference stands for: those of a literal such as \x00ff, or else its UTF-8.
create or replace function tidewater_private.to_bytes(value text) returns bytea
language sql stable
return case when starts_with(value, E'\\x') then decode(substr(value, 3), 'hex')
            else convert_to(value, 'UTF8') end;

-- PostgreSQL checks the text that a client sends, but an error's message can cut a character in half.
-- A row with such text cannot be read by a driver, or restored from a dump.
create or replace function tidewater_private.is_utf8(value text) returns boolean
language plpgsql as $$
begin
    perform convert_to(value, 'UTF8');
    return true;
exception when character_not_in_repertoire then
    return false;
end $$;
