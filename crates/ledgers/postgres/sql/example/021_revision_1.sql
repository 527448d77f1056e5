-- `ledger.pay` now checks its sender with `own_sender`. The rest of it stays as the owner has it.
do $$
declare
    earlier constant text := 'ledger_private.own_account(coalesce(tidewater_private.account(sender collate "default"), sender) collate "C")';
    definition text := (
        select pg_get_functiondef(oid) from pg_proc
        where oid = to_regprocedure('ledger.pay(text, text, text, text, text, numeric, text, timestamptz)')
          and strpos(prosrc, earlier) > 0 and proargnames[1] = 'key' and prosecdef and pg_get_userbyid(proowner) = current_user);
begin
    if definition is not null then
        execute replace(definition, earlier, 'ledger_private.own_sender(sender collate "C", key collate "C")');
    end if;
end $$;
