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

-- Each entry gets the time of its effect or send. The rest of both functions stays as the owner has it.
do $$
declare
    columns constant text := E'send, debit, credit, asset, amount, step, is_summarized)\n';
    change record;
    definition text;
begin
    for change in select * from (values
        ('apply(tidewater_private.effect[])', '        select ', 'tidewater_private.credit_time(fields.index), ',
         E'send, ''clearing:'' || source, recipient, asset, amount, step, true\n'
          '        from (select (e).* from (select unnest(effects) as e) given) fields'),
        ('debit(tidewater_private.payment[])', '        values (', 'tidewater_private.debit_time(p.send), ', 'p.send, p.sender, '),
        ('debit(tidewater_private.payment[])', '    select ', 'tidewater_private.debit_time(send), ', 'send, sender, ')
    ) changes (signature, head, added, tail) loop
        select pg_get_functiondef(oid) into definition from pg_proc
        where oid = to_regprocedure('tidewater_private.' || change.signature) and pg_get_userbyid(proowner) = current_user;
        if found then
            execute replace(definition, concat('ledger_private.entries (', columns, change.head, change.tail),
                            concat('ledger_private.entries (at, ', columns, change.head, change.added, change.tail));
        end if;
    end loop;
end $$;
