-- Decides whether `install` writes one of the example's functions, which the owner may have edited or dropped.

-- It does if the database is older than the version `since`, or has the function as a release left it. `released` has
-- the hashes of those. It notes a function that it keeps, so that the owner is told.
create or replace function ledger_private.may_replace(signature text, since integer, released text[]) returns boolean
language plpgsql as $$
declare
    is_unchanged constant boolean := (
        select md5(concat(prosrc, prosecdef, proconfig)) = any (released) and pg_get_userbyid(proowner) = current_user
        from pg_proc where oid = to_regprocedure(signature));
begin
    if is_unchanged or is_unchanged is null and current_setting('tidewater.example_version')::integer < since then
        return true;
    elsif not is_unchanged then
        perform set_config('tidewater.kept_functions',
                           current_setting('tidewater.kept_functions') || ' ' || split_part(signature, '(', 1), true);
    end if;
    return false;
end $$;
