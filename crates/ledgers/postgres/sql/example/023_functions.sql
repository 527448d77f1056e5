-- The example's `apply` compares addresses byte for byte. Only the owner can say that of a changed one.
do $$ begin
    if (select md5(prosrc) = 'be705d8a750f5db5f8665259c686cfa9' and pg_get_userbyid(proowner) = current_user from pg_proc
        where oid = to_regprocedure('tidewater_private.apply(tidewater_private.effect[])')) then
        call tidewater_private.declare_exact_addresses();
    end if;
end $$;
