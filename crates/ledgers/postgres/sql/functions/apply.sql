-- The calls of the owner's function `apply`, and what an error in it means.
--
-- An effect is refused only if the function returns it, or rejects it with a RAISE statement. Any other
-- error may pass, so the step fails with SQLSTATE TW003, and the agent holds that effect's lane. The
-- connector names the errors that have lasted too long in `overdue`, and then the effect becomes unposted.
--
-- The effects whose index is below `standing` have an outcome already: returns, unposted entries, and all of a
-- replayed step. No error refuses or holds one. A refusal without a reason means that its effect is offered again.

-- The detail of such a refusal if its effect was left out of a batch that failed.
create or replace function tidewater_private.untried() returns text
language sql immutable
return 'it fails only together with others, or has not been tried alone';

-- What decides which rows a relation's name stands for, as the caller's snapshot shows it.
create or replace function tidewater_private.definition(relation oid) returns text
language plpgsql stable as $$
begin
    return (select (c.relfilenode, n.nspname, c.relname, c.relispartition,
                    array(select xmin from pg_rewrite where ev_class = c.oid order by oid))::text
            from pg_class c join pg_namespace n on n.oid = c.relnamespace where c.oid = relation);
end $$;

-- A checksum of the types of all columns, outside temporary tables and partitions. 16384 is the first id
-- of an object that PostgreSQL did not create itself.
create or replace function tidewater_private.column_types() returns text
language sql stable
return (select coalesce(sum(hashtextextended(concat_ws(' ', a.attrelid, a.attnum, a.atttypid, a.atttypmod), 0)), 0)::text
        from pg_class c join pg_attribute a on a.attrelid = c.oid
        where c.oid >= 16384 and c.relkind in ('r', 'p', 'v', 'm', 'f', 'c') and c.relpersistence <> 't'
          and not c.relispartition and a.attnum > 0);

-- Whether each refusal names an effect of the batch.
create or replace function tidewater_private.are_in_batch(refusals tidewater_private.refusal[], effects tidewater_private.effect[])
returns boolean
language plpgsql set plan_cache_mode = force_generic_plan as $$
declare
    -- An effect is at its index, unless the batch has lost earlier ones.
    others integer[] := array(select index from unnest(refusals) where (effects[least(index, cardinality(effects)) + 1]).index is distinct from index);
begin
    return others = '{}' or not exists (select unnest(others) except select index from unnest(effects));
end $$;

-- Calls the owner's function once. A call that fails, and any probe, is undone.
create or replace function tidewater_private.call_owner(effects tidewater_private.effect[], is_probe boolean,
                                                        out refusals tidewater_private.refusal[], out failure tidewater_private.failure)
language plpgsql as $$
declare
    -- A table that was rewritten or swapped in after a statement's snapshot looks empty to that statement.
    -- This cursor has the snapshot from before the call, and reads the locks after it. The call itself has
    -- rewritten or created the tables that it holds exclusively.
    earlier cursor for
        select array_agg(relation), array_agg(tidewater_private.definition(relation))
        from (select relation from pg_locks where pid = pg_backend_pid() and locktype = 'relation'
              group by relation having not bool_or(mode = 'AccessExclusiveLock')) used
        -- A table or index whose rows in the catalog nobody has updated since needs no closer look.
        where (select c.xmax = 0 and not c.relhasrules and (select xmax = 0 from pg_namespace where oid = c.relnamespace)
               from pg_class c where c.oid = relation) is not true;
    -- A call stack whose first frame is PL/pgSQL's, and has the word RAISE outside every quoted name. The
    -- other words depend on the server's language.
    raised constant text := E'^(?=[^"\n]*PL/pgSQL)(?:[^"\n]|"[^"]*")*RAISE[^"\n]*(?:\n|$)';
    raises constant text := nullif(current_setting('tidewater.raises', true), '');
    types constant text := current_setting('tidewater.column_types', true);
    shown_step constant text := current_setting('tidewater.step', true);
    step_time constant text := current_setting('tidewater.step_time', true);
    credit_times constant text := current_setting('tidewater.credit_times', true);
    relations oid[];
    definitions text[];
    changed regclass;
    context text;
    raise_frame text;
    is_explicit boolean;
    table_name text;
    constraint_name text;
begin
    if not is_probe then
        open earlier;
    end if;
    refusals := array(select (r.index, case when tidewater_private.is_utf8(r.reason) then coalesce(r.reason, 'declined')
                                            else 'declined' end, null)::tidewater_private.refusal
                      from tidewater_private.apply(effects) r (index, reason) where r.index is not null);
    -- A deferred constraint would otherwise fail at commit, where no single effect can be blamed.
    set constraints all immediate;
    if is_probe then
        raise sqlstate 'TW000';
    end if;
    -- This call is kept, and with it any RESET ALL in the owner's code.
    perform set_config('tidewater.raises', raises, true), set_config('tidewater.column_types', types, false),
            set_config('tidewater.step', shown_step, true), set_config('tidewater.step_time', step_time, true),
            set_config('tidewater.credit_times', credit_times, true);
    fetch earlier into relations, definitions;
    close earlier;
    select relation into changed from unnest(relations, definitions) used (relation, definition)
    where (definition = tidewater_private.definition(relation)) is not true limit 1;
    if changed is not null then
        raise serialization_failure using message = format('%s was rewritten or replaced during the step', changed);
    elsif refusals = '{}' then
        return;
    elsif not tidewater_private.are_in_batch(refusals, effects) then
        raise sqlstate 'TW002' using message = 'tidewater_private.apply has refused an index that is not in its batch';
    end if;
exception when sqlstate 'TW000' then
when others or assert_failure then
    -- Deadlocks, shutdowns, lock timeouts and a read-only database fail the whole step, and so does a
    -- cancellation, which OTHERS excludes.
    if left(sqlstate, 2) in ('40', '57', '72', 'TW') or sqlstate in ('55P03', '55006', '25006') then
        raise;
    end if;
    get stacked diagnostics context = pg_exception_context, table_name = table_name, constraint_name = constraint_name;
    -- A lost connection, exhausted resources, an I/O error and corruption are never a decision.
    raise_frame := case when left(sqlstate, 2) not in ('08', '53', '58', 'XX') and tidewater_private.is_utf8(context)
                        then substring(context from raised) end;
    is_explicit := sqlstate = 'P0001';
    -- The error may have come from the arguments of the RAISE. Only a client is told which, so an error that
    -- is new to this session goes to the connector, which repeats the step with its answer (raises.rs).
    if raise_frame is not null and not is_explicit then
        select r.is_explicit into is_explicit
        from jsonb_to_recordset(raises::jsonb) r (code text, stack text, is_explicit boolean)
        where r.code = sqlstate and starts_with(r.stack, raise_frame);
        if not found then
            raise;
        end if;
    end if;
    refusals := null;
    failure := (sqlstate,
                case when tidewater_private.is_utf8(sqlerrm) then left(sqlerrm, 1000) else 'SQLSTATE ' || sqlstate end,
                concat_ws(' ', sqlstate, table_name, constraint_name), is_explicit);
end $$;

-- Returns the refusal of an effect on which the owner's function fails, or else holds the effect's lane.
create or replace function tidewater_private.judge(effect tidewater_private.effect, failure tidewater_private.failure,
                                                   overdue jsonb, standing integer) returns tidewater_private.refusal
language plpgsql as $$
begin
    if effect.index >= standing and (failure.is_explicit or overdue -> effect.source ? failure.cause) is not true then
        raise sqlstate 'TW003' using message = failure.message, detail = coalesce(failure.cause, ''), hint = effect.source,
                                     column = coalesce(effect.sequence::text, '');
    -- The catalog is read once in a step.
    elsif not failure.is_explicit and current_setting('tidewater.has_read_types', true) is distinct from 'true' then
        if nullif(current_setting('tidewater.column_types', true), '') <> tidewater_private.column_types() then
            raise sqlstate 'TW005' using message =
                'a table has changed, so the owner''s function is tried in a new session: ' || failure.message;
        end if;
        perform set_config('tidewater.has_read_types', 'true', true);
    end if;
    return (effect.index, case when effect.index >= standing and failure.is_explicit
                               then case failure.state when '22003' then 'overflow' else 'declined' end end, failure.message);
end $$;

-- The error, if any, of a call with the `accepted` effects and some `candidates`. A call has them in the order of their indexes.
create or replace function tidewater_private.probe(accepted tidewater_private.effect[], candidates tidewater_private.effect[])
returns tidewater_private.failure
language plpgsql as $$
declare
    effects tidewater_private.effect[] := accepted || candidates;
begin
    if (effects[cardinality(effects)]).index < (effects[1]).index then
        effects := array(select e from unnest(effects) e order by e.index);
    end if;
    return (tidewater_private.call_owner(effects, true)).failure;
end $$;

-- Like `judge`, for an effect that fails after others which pass. Unless a RAISE rejects it, it is to blame only
-- if it fails alone in the same way. Otherwise the step fails with SQLSTATE TW004, and the agent gives it a later one.
create or replace function tidewater_private.judge_after_others(effect tidewater_private.effect, failure tidewater_private.failure,
                                                                overdue jsonb, standing integer) returns tidewater_private.refusal
language plpgsql as $$
declare
    alone tidewater_private.failure;
begin
    if failure.is_explicit and effect.index >= standing then
        return tidewater_private.judge(effect, failure, overdue, standing);
    end if;
    alone := tidewater_private.probe('{}', array[effect]);
    if alone.cause = failure.cause or effect.index < standing and alone.state is not null then
        return tidewater_private.judge(effect, failure, overdue, standing);
    elsif effect.index < standing then
        return (effect.index, null::text, 'it fails only together with another: ' || failure.message);
    end if;
    raise sqlstate 'TW004' using message = failure.message, hint = effect.source, column = coalesce(effect.sequence::text, '');
end $$;

-- Applies the effects in order by bisection, keeps each part that passes, and returns the others with their errors.
create or replace function tidewater_private.apply_in_parts(effects tidewater_private.effect[], out failed tidewater_private.effect[],
                                                            out failures tidewater_private.failure[])
language plpgsql as $$
declare
    failure tidewater_private.failure := (tidewater_private.call_owner(effects, false)).failure;
    half integer := cardinality(effects) / 2;
    earlier record;
    later record;
begin
    if failure is null then
        return;
    elsif half = 0 then
        failed := effects;
        failures := array[failure];
    else
        earlier := tidewater_private.apply_in_parts(effects[:half]);
        later := tidewater_private.apply_in_parts(effects[half + 1:]);
        failed := earlier.failed || later.failed;
        failures := earlier.failures || later.failures;
    end if;
end $$;

-- Judges many failures in one pass, which is undone. That pass calls the owner's function many times, so it counts
-- only if each effect that failed in it also fails alone in the same way. Otherwise this returns null.
create or replace function tidewater_private.judge_in_one_pass(effects tidewater_private.effect[], overdue jsonb, standing integer)
returns tidewater_private.refusal[]
language plpgsql as $$
declare
    pass record;
    count integer;
    refusals tidewater_private.refusal[];
begin
    begin
        -- Most functions that work only once in a transaction fail here, which spares them the pass.
        perform tidewater_private.call_owner('{}', false);
        if (tidewater_private.probe('{}', '{}')).state is null then
            pass := tidewater_private.apply_in_parts(effects);
            count := cardinality(pass.failed);
        end if;
        raise sqlstate 'TW000';
    exception when sqlstate 'TW000' then
    -- A second call may be unable to drop a table that the first has used.
    when object_in_use then
        return null;
    end;
    for place in 1 .. coalesce(count, 0) loop
        if tidewater_private.probe('{}', pass.failed[place : place]) is distinct from pass.failures[place] then
            return null;
        end if;
        refusals := refusals || tidewater_private.judge(pass.failed[place], pass.failures[place], overdue, standing);
    end loop;
    return refusals;
end $$;

-- Judges each effect that fails after the accepted ones before it. An effect may depend on those, and the owner's
-- function need not work twice in a transaction, so every probe repeats them. A galloping search finds each failure.
--
-- That would take quadratic time, so one pass is tried after the second effect that fails behind accepted ones. If that
-- does not count, the step fails with SQLSTATE TW004 after `max_repeats` of them, and the agent leaves the rest to later steps.
create or replace function tidewater_private.find_failures(effects tidewater_private.effect[], overdue jsonb, standing integer)
returns tidewater_private.refusal[]
language plpgsql as $$
declare
    max_repeats constant integer := 32;
    repeats integer := 0;
    rest tidewater_private.refusal[];
    accepted tidewater_private.effect[] := '{}';
    refusals tidewater_private.refusal[] := '{}';
    decided integer := 0;
    -- The end of the shortest prefix that is known to fail. While there is none, `stride` doubles.
    failing integer := cardinality(effects);
    stride integer := 1;
    probed integer;
    failure tidewater_private.failure;
begin
    while decided < cardinality(effects) loop
        probed := coalesce((decided + failing + 1) / 2, least(decided + stride, cardinality(effects)));
        failure := tidewater_private.probe(accepted, effects[decided + 1 : probed]);
        if failure is null then
            accepted := accepted || effects[decided + 1 : probed];
            stride := 2 * (probed - decided);
            decided := probed;
            failing := nullif(failing, probed);
        elsif failing is distinct from probed then
            -- A prefix must fail twice, since the first call may have met a table that was being rewritten.
            failing := probed;
        elsif repeats >= max_repeats and (effects[probed]).index >= standing then
            raise sqlstate 'TW004' using message = failure.message, hint = (effects[probed]).source,
                                         column = coalesce((effects[probed]).sequence::text, '');
        else
            repeats := repeats + least(cardinality(accepted), 1);
            refusals := refusals || case when cardinality(accepted) = 0 then tidewater_private.judge(effects[probed], failure, overdue, standing)
                                         else tidewater_private.judge_after_others(effects[probed], failure, overdue, standing) end;
            if repeats = 2 and probed < cardinality(effects) and (effects[probed]).index >= standing then
                rest := tidewater_private.judge_in_one_pass(
                    accepted || array(select e from unnest(effects[probed + 1:]) e where e.index >= standing), overdue, standing);
                if rest is not null then
                    return refusals || rest;
                end if;
            end if;
            stride := 1;
            decided := probed;
            failing := null;
        end if;
    end loop;
    return refusals;
end $$;

-- Applies a batch, without the effects that fail, in the only call of the owner's function that is kept.
create or replace function tidewater_private.apply_batch(effects tidewater_private.effect[], overdue jsonb, standing integer)
returns tidewater_private.refusal[]
language plpgsql as $$
declare
    failed tidewater_private.refusal[] := '{}';
    surplus tidewater_private.refusal[];
    judged tidewater_private.refusal[];
    call record;
    broken tidewater_private.failure;
begin
    while effects <> '{}' loop
        call := tidewater_private.call_owner(effects, false);
        if call.refusals is not null then
            return failed || call.refusals;
        end if;
        broken := (tidewater_private.call_owner('{}', true)).failure;
        -- Effects that stand can wait, so a batch that fails keeps one for each of at most 64 accounts.
        surplus := array(
            select (e.index, null, tidewater_private.untried())::tidewater_private.refusal
            from unnest(effects) e where e.index < standing and e.index not in (
                select min(r.index) from unnest(effects) r where r.index < standing group by r.recipient order by 1 limit 64));
        if broken.state is not null then
            -- A function that fails even on an empty batch refuses nothing, however long that lasts.
            broken := (broken.state, broken.message, null::text, false);
            return failed || array(select tidewater_private.judge(e, broken, '{}', standing) from unnest(effects) e);
        elsif surplus <> '{}' then
            failed := failed || surplus;
        else
            -- The later of two effects gives way, so those that stand come last here.
            judged := tidewater_private.find_failures(
                array(select e from unnest(effects) e order by e.index < standing, e.index), overdue, standing);
            if judged = '{}' then
                raise serialization_failure using message = 'the owner''s function failed, and then passed: ' || (call.failure).message;
            end if;
            failed := failed || judged;
        end if;
        effects := array(select e from unnest(effects) e where e.index not in (select index from unnest(failed)));
    end loop;
    return failed;
end $$;
