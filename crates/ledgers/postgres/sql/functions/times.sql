-- The times that rows show, which are the same after a replay.
--
-- A step has the time of its block. A credit has the time of the step that decided it, even if a later one posts it.
-- A debit has the time of its send. Backoffs and rate limits use the server's clock, and none of these.

create or replace function tidewater_private.from_unix_ms(ms text) returns timestamptz
language sql stable
return timestamptz 'epoch' + nullif(ms, '')::bigint * interval '1 millisecond';

-- The time of the current step. For a step that was given none, it is the server's.
create or replace function tidewater_private.step_time() returns timestamptz
language sql stable
return coalesce(tidewater_private.from_unix_ms(current_setting('tidewater.step_time', true)), statement_timestamp());

-- For the owner's `apply`: the time of the effect with this index.
create or replace function tidewater_private.credit_time(index integer) returns timestamptz
language sql stable
return coalesce(tidewater_private.from_unix_ms(split_part(current_setting('tidewater.credit_times', true), ',', index + 1)),
                tidewater_private.step_time());

-- Gives a step's first effects, which are those for `returned` sends and then its unposted `credits`, the times of earlier steps.
-- It returns those times in that order, with a null for each that is this step's, or null if all are.
create or replace function tidewater_private.set_credit_times(returned tidewater_private.effect[], credits tidewater_private.unposted[])
returns timestamptz[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    times constant timestamptz[] := array_replace(
        array(select (select at from tidewater_private.outcomes where send = r.send) from unnest(returned) r)
        || array(select at from unnest(credits)), tidewater_private.step_time(), null);
begin
    if array_remove(times, null) = '{}' then
        return null;
    end if;
    perform set_config('tidewater.credit_times', array_to_string(
        array(select floor(extract(epoch from at) * 1000)::bigint from unnest(times) at), ',', ''), true);
    return array(select date_trunc('milliseconds', at) from unnest(times) at);
end $$;

-- The time of a stored send. An opening balance has no send, and gets the step's time.
create or replace function tidewater_private.stored_send_time(send bigint) returns timestamptz
language plpgsql stable set enable_seqscan = off as $$
begin
    return coalesce((select sent_at from tidewater_private.sends where id = send), tidewater_private.step_time());
end $$;

-- For the owner's `debit`: the time of a payment's send. A new send needs no lookup, since this is the default of `sent_at`.
create or replace function tidewater_private.debit_time(send bigint) returns timestamptz
language sql stable
return case when current_setting('tidewater.step', true) <> '' then tidewater_private.stored_send_time(send)
            else greatest(statement_timestamp(), now()) end;
