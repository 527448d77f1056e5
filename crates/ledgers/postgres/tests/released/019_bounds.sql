-- A step credits a bounded number of returns, `prune` keeps the blocks that are held, a resolved send's outcome
-- is in a step that nobody has read, and the search for expanded calls knows more forms.

-- Builds a step's batch: first the sends that were returned, and then the verified messages.
-- It has at most `max_returns` returns. The others wait in `pending_returns`, and are due at once.
create or replace function tidewater_private.batch(this_step bigint, request jsonb) returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    returned bigint[] := array(select send from jsonb_to_recordset(request -> 'returned') r (send bigint));
    max_returns integer := request ->> 'max_returns';
begin
    returned := returned || array(select send from tidewater_private.pending_returns
                                  where retry_at <= now() order by retry_at limit 64);
    perform tidewater_private.report_missing(returned);
    if cardinality(returned) > max_returns then
        insert into tidewater_private.pending_returns (send, retry_at, detail)
        select s.id, now(), 'its step had too many returns'
        from unnest(returned[max_returns + 1:]) r (send), lateral (select * from tidewater_private.sends where id = r.send limit 1) s
        where s.asset is not null
        on conflict do nothing;
        returned := returned[:max_returns];
    end if;
    return array(
        select (this_step, row_number() over (order by part, place) - 1, kind, source, sequence, sender, recipient,
                asset, amount, reference,
                case when row_number() over (partition by send order by part, place) = 1 then send end)::tidewater_private.effect
        from (
            select 1 as part, s.id as place, 'return' as kind, s.destination as source, null as sequence,
                   s.recipient as sender, s.sender as recipient, s.asset, s.amount, s.reference, s.id as send
            from unnest(returned) r (send), lateral (select * from tidewater_private.sends where id = r.send limit 1) s
            where s.asset is not null
            union all
            select 2, e.index, e.kind, e.source, e.sequence, e.sender, e.recipient, nullif(e.asset, ''), credit.amount, e.reference,
                   -- `refund_of` is the other ledger's word. It counts only if this step has recorded that
                   -- send's refusal, and the refund gives its value back to its sender.
                   case when e.kind = 'refund' then (
                       select max(m.send)
                       from (select send from tidewater_private.messages
                             where destination = e.source and sequence = e.refund_of offset 0) m,
                            lateral (select * from tidewater_private.outcomes where send = m.send limit 1) o,
                            lateral (select * from tidewater_private.sends where id = m.send limit 1) s
                       where (o.step, o.status, s.sender, s.asset, s.amount)
                           = (this_step, 'refused', e.recipient, e.asset, credit.amount)) end
            from jsonb_to_recordset(request -> 'effects') e (index integer, kind text, source text, sequence bigint,
                     sender text, recipient text, asset text, amount text, reference text, refund_of bigint),
                 lateral (select (select (e.amount || 'e-' || a.decimals)::numeric
                                  from tidewater_private.assets a where a.name = e.asset)) credit (amount)
        ) items
        order by part, place);
end $$;

-- Deletes up to `max_rows` of each kind of history from before `cutoff`, and returns how many it deleted.
-- Call it, each time in a transaction of its own, until it returns 0.
--
-- It keeps a hash of each key, sends that have no outcome, the records that prove the sends that it
-- keeps, returns that the owner's function has not credited, and the blocks that are held for a backup.
create or replace function tidewater_private.prune(cutoff timestamptz, max_rows integer default 10000) returns bigint
language plpgsql set search_path = pg_catalog, pg_temp set enable_seqscan = off set jit = off as $$
declare
    shown bigint := (select max(step) from tidewater_private.watermark);
    -- The agent's logs 2 and 3 have its blocks, and log 4 begins at the first held one (agent.md, "Records").
    first_held bigint := (select min(position) from tidewater_private.records where log = 4);
    ids bigint[];
    total bigint;
    deleted bigint;
    released record;
begin
    ids := array(select send from (select * from tidewater_private.outcomes o
                                   where not exists (select from tidewater_private.pending_returns where send = o.send)
                                   order by step limit max_rows) oldest
                 where at < cutoff and step <= shown);
    delete from tidewater_private.outcomes where send = any (ids);
    delete from tidewater_private.messages where send = any (ids);
    delete from tidewater_private.doubts where send = any (ids);
    with pruned as (delete from tidewater_private.sends where id = any (ids) returning *)
    insert into tidewater_private.pruned_keys
    select tidewater_private.hash(sender, key),
           tidewater_private.contents_hash(destination, recipient, asset, amount, reference, expires_at), id, sent_at
    from pruned;

    delete from tidewater_private.received where ctid = any (array(
        select ctid from (select ctid, at, step from tidewater_private.received where kind <> 'return' or refusal is null
                          order by step, index limit max_rows) oldest
        where at < cutoff and step <= shown));
    get diagnostics deleted = row_count;
    total := cardinality(ids) + deleted;

    -- A send that never ends holds records back for a week at most, since they are every lane's.
    cutoff := least(cutoff, (
        select sent_at - interval '1 minute' from tidewater_private.sends s
        where sent_at > cutoff - interval '7 days' or exists (select from tidewater_private.outcomes where send = s.id)
        order by id limit 1));
    for released in select r.* from tidewater_private.last_step s, jsonb_each_text(s.released) r loop
        delete from tidewater_private.records where ctid = any (array(
            select ctid from (select ctid, stored_at from tidewater_private.records
                              where log = released.key::integer
                                and position < least(released.value::bigint, case when released.key in ('2', '3') then first_held end)
                              order by position limit max_rows) oldest
            where stored_at < cutoff));
        get diagnostics deleted = row_count;
        total := total + deleted;
    end loop;
    return total;
end $$;

-- The outcome of a send that was in doubt is the owner's own word, so its status awaits no step.
create or replace view tidewater_private.all_sends as
select s.id, s.key, s.sender, s.destination, s.recipient, s.asset, s.amount, s.reference,
       s.sent_at, s.expires_at, m.sequence,
       coalesce(o.status, case when m.send is not null then 'sent' when d.send is not null then 'in_doubt' else 'waiting' end) as status,
       o.reason, o.detail, o.at as ended_at
from tidewater_private.sends s
left join tidewater_private.messages m on m.send = s.id and m.step <= (select max(step) from tidewater_private.watermark)
left join tidewater_private.doubts d on d.send = s.id and d.step <= (select max(step) from tidewater_private.watermark)
left join tidewater_private.outcomes o
    on o.send = s.id and (o.step <= (select max(step) from tidewater_private.watermark) or d.send is not null);

-- Returns whether a send is in doubt, and excludes every step and every other such call until the transaction
-- ends. It fails under a snapshot that lacks a step, or another call's decision.
create function tidewater_private.lock_doubt(send bigint) returns boolean
language plpgsql as $$
begin
    perform from tidewater_private.lease for update;
    perform from tidewater_private.last_step for share;
    update tidewater_private.doubts d set step = d.step
    where d.send = lock_doubt.send and not exists (select from tidewater_private.outcomes o where o.send = d.send);
    return found;
end $$;

-- Ends the doubt about a send, once: it is delivered if `was_applied`, and otherwise it waits again.
-- Only the owner may call it.
create or replace function tidewater_private.resolve(send bigint, was_applied boolean) returns void
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
begin
    if not tidewater_private.lock_doubt(send) then
        raise invalid_parameter_value using message = format('send %s is not in doubt', send);
    elsif was_applied then
        -- A reader may have seen every step so far, so the outcome belongs to the next.
        insert into tidewater_private.outcomes (send, step, status, detail)
        select resolve.send, step + 1, 'delivered', 'the owner found that it was delivered before the restore'
        from tidewater_private.last_step;
    else
        delete from tidewater_private.doubts d where d.send = resolve.send;
        insert into tidewater_private.queue (destination, xid, send, bytes)
        select destination, pg_current_xact_id()::text::bigint, id, length(tidewater_private.to_bytes(reference))
        from tidewater_private.sends where id = resolve.send;
    end if;
end $$;

-- Returns a send to its sender if it is in doubt, and says whether it was. Only the owner may call it.
create function tidewater_private.return_doubt(send bigint) returns boolean
language plpgsql strict set search_path = pg_catalog, pg_temp as $$
begin
    if not tidewater_private.lock_doubt(send) then
        return false;
    end if;
    insert into tidewater_private.outcomes (send, step, status, reason, detail)
    select return_doubt.send, step + 1, 'returned', 'restored', 'the owner returned it after a restore'
    from tidewater_private.last_step;
    insert into tidewater_private.pending_returns (send, retry_at)
    select id, now() from tidewater_private.sends where id = return_doubt.send and asset is not null;
    return true;
end $$;

-- Raises the watermark to a step whose `commit` or `open` has returned, and returns whether it did.
-- It does nothing for a step that changed no view. The write is itself durable, so that a crash hides
-- no row that was shown.
create or replace function tidewater_private.confirm(durable_step bigint, has_changed_views boolean) returns boolean
language plpgsql security definer set search_path = pg_catalog, pg_temp set jit = off
set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    previous bigint := (select max(step) from tidewater_private.watermark);
begin
    if durable_step <= previous
       or not (has_changed_views or exists (select from tidewater_private.received where step = durable_step)
               or exists (select from tidewater_private.outcomes where step = durable_step)) then
        return false;
    end if;
    -- A new agent ends the sessions that hold this lock, so this one cannot block it.
    perform from tidewater_private.lease for update;
    delete from tidewater_private.watermark where step = previous;
    insert into tidewater_private.watermark values (durable_step) on conflict do nothing;
    perform tidewater_private.restore_durability();
    return true;
end $$;

-- Whether a text of SQL expands a call of an owner's function into its columns, as `(f(x)).*` does. Any such
-- function counts, since one that is inlined is not on the stack. So does a text with `)).*` that cannot
-- be parsed.
create or replace function tidewater_private.expands_call(statement text) returns boolean
language plpgsql stable set enable_seqscan = off set standard_conforming_strings = on as $body$
declare
    ending constant text := '\)\s*\)\s*\.\s*\*';
    comment_or_literal constant text := $$--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$$;
    -- An expression in parentheses that nest up to eight deep, and then `.*`.
    expansion constant text := repeat('\((?:[^()]|', 7) || '\([^()]*\)' || repeat(')*\)', 7) || '\s*\.\s*\*';
    code text;
begin
    -- A comment may stand on either side of the dot.
    if (statement ~ '(\)|\*/|\n)\s*\.\s*(\*|--|/\*)') is not true then
        return false;
    end if;
    code := regexp_replace(statement, comment_or_literal, ' ', 'g');
    -- Within dollar quotes or a quoted name, `--` and `'` begin nothing, so such a text cannot be parsed.
    if statement ~ ending and (statement ~ '\$[\w\u0080-\U0010ffff]*\$' or strpos(code, $$'$$) > 0 or strpos(regexp_replace(
        regexp_replace(statement, comment_or_literal, chr(1), 'g'), '"[^"\u0001]*"', '', 'g'), '"') > 0) then
        return true;
    end if;
    return regexp_replace(code, expansion, ' ', 'g') ~ ending or exists (
        select from regexp_matches(code, expansion, 'g') expanded,
                    regexp_matches(expanded[1], '("|[\w$\u0080-\uffff]+)\s*\(', 'g') called
        -- 16384 is the first id of an object that PostgreSQL did not create itself.
        where called[1] = '"' or exists (
            select from pg_proc p
            where p.proname in (called[1]::name, lower(called[1])::name) and p.oid >= 16384 and p.provolatile <> 'i'));
end $body$;

-- Whether the client's statement expands a call, itself or in a prepared statement or a cursor that it names.
create function tidewater_private.runs_expansion(command text) returns boolean
language plpgsql stable set standard_conforming_strings = on as $$
begin
    if tidewater_private.expands_call(command) then
        return true;
    end if;
    return command ~* '\m(execute|fetch|move)\M' and exists (
        select from (select name, statement from pg_prepared_statements where from_sql
                     union all select name, statement from pg_cursors where name <> '') named
        where case when command ~* format('\W%s(\W|$)', replace(regexp_replace(name, '\W', '\\\&', 'g'), '"', '"+'))
                   then tidewater_private.expands_call(statement) end);
end $$;

-- Whether a statement on a call stack expands a call, or the body of a running SQL function, which the stack
-- does not show.
create function tidewater_private.stack_expands_call(stack text) returns boolean
language plpgsql stable set enable_seqscan = off set standard_conforming_strings = on as $$
declare
    -- The marks around a frame's statement would pass for a quoted name. They stay in any other language
    -- than English, where they can only make a text count as one that cannot be parsed.
    marks constant text := '(\n(?:SQL statement|SQL expression|PL/pgSQL expression|PL/pgSQL assignment) )"|"(\nPL/pgSQL function )';
begin
    return tidewater_private.expands_call(regexp_replace(stack, marks, '\1\2', 'g')) or exists (
        select from pg_proc p
        -- 14 is the language `sql`.
        where p.oid >= 16384 and p.prolang = 14 and case
            when strpos(stack, p.proname) = 0 or not tidewater_private.expands_call(p.prosrc) then false
            else tidewater_private.has_frame(stack, (select nspname from pg_namespace where oid = p.pronamespace), p.proname) end);
end $$;

-- Fails if this call of `send` may be the second that PostgreSQL makes for one call of an owner's function.
-- The client's statement has sent before, and a repeat is one of its own new sends.
--
-- The two evaluations look exactly like a batch, so only the call stack can tell. It has the name of each
-- running function and the text of each statement. A name or a text that matches by chance fails a batch,
-- which is safe.
create or replace function tidewater_private.check_callers(is_repeat boolean) returns void
language plpgsql set enable_seqscan = off as $$
declare
    stack text;
    is_expanded boolean;
    suspect text;
begin
    get diagnostics stack = pg_context;
    -- The client's statement may be very long, so it is searched only once.
    is_expanded := coalesce(nullif(current_setting('tidewater.is_expanded', true), ''),
        set_config('tidewater.is_expanded', (tidewater_private.runs_expansion(current_query()) is true)::text, true))::boolean
        or tidewater_private.stack_expands_call(stack);
    if is_repeat or is_expanded then
        select p.oid::regproc into suspect from pg_proc p, replace(p.proname, '"', '""') quoted
        where p.oid >= 16384 and p.pronamespace not in ('tidewater'::regnamespace, 'tidewater_private'::regnamespace)
          and case when strpos(stack, p.proname) + strpos(stack, quoted) = 0 then false
                   else tidewater_private.has_frame(stack, (select nspname from pg_namespace where oid = p.pronamespace), p.proname) end
          and exists (select from pg_type t where t.oid = p.prorettype
                      and (t.oid = 'record'::regtype or t.typtype = 'c'
                           or exists (select from pg_type b where b.oid = t.typbasetype and b.typtype = 'c')))
        limit 1;
    end if;
    if suspect is not null or is_repeat and is_expanded then
        raise cardinality_violation using message = format(
            'one statement has called tidewater.send twice through %s, perhaps once for each column of its row: '
            'write select * from f(...), and give each row of a batch its own key', coalesce(suspect, 'a function'));
    end if;
end $$;
