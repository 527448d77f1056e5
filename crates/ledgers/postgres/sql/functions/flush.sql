-- The function with which an application confirms a pipeline of sends.
--
-- The WAL is flushed, and copied to a standby, in order. So a commit that waits for both also covers each
-- earlier commit that did not. For the same reason no such send leaves too early: the step that takes it
-- commits later, and waits.

-- Makes this transaction's commit confirm every earlier commit of the session, also those that were made
-- with synchronous_commit = off.
create or replace function tidewater.flush() returns void
language plpgsql security definer set search_path = pg_catalog, pg_temp as $$
begin
    if current_setting('synchronous_commit') <> 'remote_apply' then
        perform set_config('synchronous_commit', 'on', true);
    end if;
    perform tidewater_private.await_standby();
end $$;
