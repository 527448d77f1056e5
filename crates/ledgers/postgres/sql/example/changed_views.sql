-- Finds the views that the owner has changed, among those that an upgrade from version 6, 19 or 20 replaces.
--
-- A view's text depends on the server's version, so each is compared with a new view of the released query.
do $$
declare
    released record;
    changed text[] := '{}';
begin
    for released in
        select name, query from (values
            (true, 'ledger.accounts', 'select address, closed, login, bytes_per_s from ledger_private.accounts'),
            (true, 'ledger.entries', 'select at, send, debit, credit, asset, amount from ledger_private.entries'),
            (true, 'ledger.balances', $view$
                select e.credit as account, e.asset, sum(e.amount) - coalesce(
                    (select t.debited from ledger_private.totals t where t.account = e.credit and t.asset = e.asset), 0) as balance
                from ledger_private.entries e where e.credit not like 'clearing:%' group by e.credit, e.asset $view$),
            (false, 'ledger_private.durable_entries', $view$
                select at, send, debit, credit, asset, amount from ledger_private.entries
                where step is null or debit not like 'clearing:%' or step <= (select max(step) from tidewater_private.watermark) $view$),
            (false, 'ledger_private.balances', $view$
                select e.credit as account, e.asset, greatest(sum(e.amount), t.credited) - coalesce(t.debited, 0) as balance
                from ledger_private.durable_entries e
                left join ledger_private.totals t on t.account = e.credit and t.asset = e.asset
                where e.credit not like 'clearing:%' group by e.credit, e.asset, t.credited, t.debited $view$)
        ) views (is_of_version_6, name, query)
        where to_regclass(name) is not null
          and is_of_version_6 <> exists (select from tidewater_private.migrations where version in (19, 20))
    loop
        begin
            execute 'create view tidewater_private.released_view as ' || released.query;
            if (select count(distinct (pg_get_viewdef(oid), reloptions)) from pg_class
                where oid in (to_regclass(released.name), to_regclass('tidewater_private.released_view'))) > 1 then
                changed := changed || released.name;
            end if;
            drop view tidewater_private.released_view;
        exception when undefined_table or undefined_column then
            changed := changed || released.name;
        end;
    end loop;

    if changed && '{ledger.accounts, ledger.entries, ledger.balances}' then
        raise sqlstate 'TW002' using message = format('you have changed %s, which this upgrade must replace: '
            'rename yours, and afterwards make your changes again in the new one', array_to_string(changed, ' and '));
    end if;
    -- credits.sql reads this. The earlier `balances` stays right, since every credit is still an entry.
    perform set_config('tidewater.keeps_balances', (changed <> '{}')::text, true);
end $$;
