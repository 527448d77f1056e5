drop function if exists ledger.debit_lost_payments();

-- A debit that a replay repeats is not charged to the rate limit. The rest of the function stays as the owner has it.
do $$
declare
    definition text := (
        select pg_get_functiondef(oid) from pg_proc
        where oid = to_regprocedure('ledger_private.limit_rate(text, interval)') and prosrc !~ 'is_in_step'
          and pg_get_userbyid(proowner) = current_user);
begin
    if definition is not null then
        execute regexp_replace(definition, E'\nbegin\n',
                               E'\nbegin\n    if tidewater_private.is_in_step() then\n        return;\n    end if;\n');
    end if;
end $$;
