-- This upgrade replaces four functions, which would silently remove any check that the owner has added to
-- them. The hashes are of their bodies in versions 6, 19 and 20. `notify` follows a `pay` that was renamed.
do $$
declare
    changed text := (
        select string_agg(pronamespace::regnamespace || '.' || proname, ' and ') from pg_proc
        where oid in (to_regprocedure('ledger.pay(text, text, text, text, text, numeric, text, timestamptz)'),
                      to_regprocedure('ledger.notify(text, text, text, text, text)'),
                      to_regprocedure('tidewater_private.debit(tidewater_private.payment[])'),
                      to_regprocedure('ledger_private.debit(text, text, numeric)'))
          and md5(prosrc) not in ('5ad9994b1a4ab0221d7bf234087f7515', '465627169b28c44036f977cab5c43ebf',
                                  'f28ad42652e5167202224b21d7cd235d', '5f12898a355ad882b85c443030fa0477',
                                  '55e285862925d81e1df5275cbdd801c6', '420ca0be7e823e091d58bd7c40054b92')
          and (pg_get_function_sqlbody(oid) ~
               '^RETURN ledger\.\w+\(key, sender, destination, recipient, NULL::text, NULL::numeric, message\)$') is not true);
begin
    if changed is not null then
        raise sqlstate 'TW002' using message = format('you have changed %s, which this upgrade must replace: '
            'rename yours, and afterwards make your changes again in the new one. The new ledger.pay_many does not '
            'call ledger.pay, so it needs them too. Then grant the new functions to your applications', changed);
    end if;
end $$;

-- roles.sql reads this.
select set_config('tidewater.removed_functions', array(
    select split_part(signature, '(', 1)
    from unnest(array['ledger.notify(text, text, text, text, text)',
                      'ledger.pay(text, text, text, text, text, numeric, text, timestamptz)']) signature
    where to_regprocedure(signature) is null)::text, true);
drop function if exists ledger.notify(text, text, text, text, text),
    ledger.pay(text, text, text, text, text, numeric, text, timestamptz);

-- An entry is summarized if no balance needs to find it: it is part of a row of `credits`, or goes to a
-- clearing account.
alter table ledger_private.entries add is_summarized boolean not null default false;
drop index if exists ledger_private.entries_credit_asset_xid_idx;
create index on ledger_private.entries (credit, asset, xid) where not is_summarized;

-- What each step credited to each account. A total that steps updated would gather dead versions beside a
-- long transaction, and every step would have to read them.
create table ledger_private.credits (
    xid xid8 not null default pg_current_xact_id(),
    step bigint not null,
    account text collate "C" not null,
    asset text collate "C" not null,
    amount numeric not null
);
alter table ledger_private.credits alter account set statistics 0, alter amount set statistics 0;
create index on ledger_private.credits (account, xid);

-- credits.sql replaces the function of earlier versions. One that the owner has changed keeps working.
select set_config('tidewater.keeps_apply', (md5(prosrc) not in ('a3c30c5c93d30d10252f65fecce39de8'))::text, true)
from pg_proc where oid = to_regprocedure('tidewater_private.apply(tidewater_private.effect[])')
               and 'ledger_private.entries'::regclass = any (current_setting('tidewater.existing_objects')::oid[]);
