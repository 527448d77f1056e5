-- Revision 1 of version 21. The agent goes on working during a revision, and so do applications.

alter table tidewater_private.migrations add revision integer not null default 0;

-- What the views add to the agent's number of a step (send_gate.sql). An update of the row would look like a restore.
do $$ begin
    lock table tidewater_private.send_gate;
    execute format('alter table tidewater_private.send_gate add step_offset bigint not null default %L', (
        select case when last_restored_send is null then 0 else least(restored_era, 1e6) * 1e12 end::bigint
        from tidewater_private.send_gate));
end $$;

-- More of the copy in which the agent last made a step (send_gate.sql). That step has vouched for any files that
-- were moved or restored before it. Each step stores a record in log 0.
do $$ begin
    execute format('alter table tidewater_private.send_gate
                    add files_restored_at timestamptz default to_timestamp(%s), add database oid default %L',
                   extract(epoch from least(now(), (
                       select stored_at from tidewater_private.records where log = 0 order by position desc limit 1))),
                   (select oid from pg_database where datname = current_database()));
end $$;

-- The agent's number of the step. It is null in earlier rows, whose offsets are multiples of 10^12.
alter table tidewater_private.refused_steps add height bigint;
