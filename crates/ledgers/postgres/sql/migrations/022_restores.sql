-- From version 21 to 22: the tables of a restore that abandoned steps go. This runs after the views have let go of them.

do $$
declare
    doubts bigint;
    debits bigint;
begin
    lock table tidewater_private.doubts, tidewater_private.lost_payments;
    doubts := (select count(*) from tidewater_private.doubts d
               where not exists (select from tidewater_private.outcomes o where o.send = d.send));
    debits := (select count(*) from tidewater_private.lost_payments);
    if doubts + debits > 0 then
        raise sqlstate 'TW002' using message = format(
            'an earlier restore has left %s sends in doubt, and %s payments in tidewater_private.lost_payments. Nothing was '
            'changed. Resolve and debit them first, as the guide of the release that this database has describes', doubts, debits);
    end if;
end $$;

drop view if exists tidewater_private.open_doubts;
drop table tidewater_private.doubts, tidewater_private.lost_payments;
drop function if exists tidewater_private.record_restore, tidewater_private.require_resolved, tidewater_private.lock_doubt,
    tidewater_private.resolve, tidewater_private.return_doubt, tidewater_private.mark_restored_sends,
    tidewater_private.lost_steps_bound, tidewater_private.take_older;
alter table tidewater_private.send_gate drop is_restoring, drop restored_era, drop last_restored_send;
