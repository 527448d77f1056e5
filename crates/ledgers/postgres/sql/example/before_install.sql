-- The example ledger brings its own `apply`, `debit` and `assignments`, so it needs a database that has no books yet.
do $$
declare
    own text := (
        select string_agg('tidewater_private.' || name, ', ' order by name) from (
            select proname from pg_proc where pronamespace = 'tidewater_private'::regnamespace and proname in ('apply', 'debit')
            union
            select 'assignments' where pg_get_viewdef('tidewater_private.assignments'::regclass) !~ 'WHERE false;$') o (name));
begin
    if own is not null then
        raise sqlstate 'TW002' using message = format(
            'the example ledger would replace your own %s. Nothing was changed: leave out --example-ledger', own);
    end if;
end $$;
