-- The owner's word that each account has one address, byte for byte. An archive needs it to call an account's
-- statement complete. It is a comment on `apply` with a digest of the body, so a change of that function voids it.

create or replace function tidewater_private.exact_addresses_comment(apply regprocedure) returns text
language sql stable as $$
    select 'exact addresses: ' || encode(sha256(convert_to(coalesce(pg_get_function_sqlbody(oid), prosrc), 'UTF8')), 'hex')
    from pg_proc where oid = apply
$$;

create or replace procedure tidewater_private.declare_exact_addresses()
language plpgsql set search_path = pg_catalog, pg_temp as $$
declare
    apply regprocedure := 'tidewater_private.apply(tidewater_private.effect[])'::text;
begin
    execute format('comment on function %s is %L', apply, tidewater_private.exact_addresses_comment(apply));
end $$;

-- It cannot call `has_default_account`, whose answer a session may keep.
create or replace function tidewater_private.has_exact_addresses() returns boolean
language sql stable as $$
    select (obj_description(apply, 'pg_proc') = tidewater_private.exact_addresses_comment(apply)
            and pg_get_function_sqlbody(to_regprocedure('tidewater_private.account(text)')) = 'RETURN address') is true
    from to_regprocedure('tidewater_private.apply(tidewater_private.effect[])') apply
$$;
