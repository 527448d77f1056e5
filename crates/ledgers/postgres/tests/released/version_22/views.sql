-- The views, which show an application only its own rows, and only the steps up to the watermark.

-- One row, which says whether the caller sees every row. Whoever may read the tables, or send from any
-- address, does.
create or replace view tidewater_private.caller as
select has_table_privilege('tidewater_private.received'::regclass, 'select')
       or exists (select from tidewater_private.trusted_logins where login = session_user::text collate "C")
       or exists (select from tidewater_private.installation, pg_roles r
                  where r.rolname = (role_prefix || '_sender')::name and pg_has_role(r.oid, 'usage')) as sees_all;

-- Returns true, or fails if a confined application's transaction is serializable. PostgreSQL reports such
-- a transaction's conflict while it holds a page's lock, which a client that does not read the error
-- then keeps from every step. A view runs this once, before it reads anything.
create or replace function tidewater_private.check_isolation() returns boolean
language plpgsql stable parallel safe security definer set search_path = pg_catalog, pg_temp as $$
begin
    if current_setting('transaction_isolation') = 'serializable' and to_regnamespace('tidewater_superuser') is not null then
        if not pg_has_role(session_user, current_user, 'member')
           and not exists (select from tidewater_private.trusted_logins where login = session_user::text collate "C") then
            raise insufficient_privilege using
                message = 'permission denied: only a trusted login may use the isolation level serializable';
        end if;
    end if;
    return true;
end $$;

create or replace view tidewater.ledgers as select * from tidewater_private.ledgers where tidewater_private.check_isolation();

create or replace view tidewater.assets as select * from tidewater_private.assets where tidewater_private.check_isolation();

-- The ids of the sends that the caller made, or whose sender is one of its addresses.
create or replace view tidewater_private.own_sends as
select id from tidewater_private.sends s
where s.login = session_user::text collate "C"
   or exists (select from tidewater_private.assignments a where a.address = s.sender and a.login = session_user::text collate "C");

-- One row for each send of each run, and one for each correction. The join lets a condition on `send` or on `step` use an index.
create or replace view tidewater_private.all_outcomes as
select s.id as send, o.step, o.at, o.status, o.reason, o.detail
from tidewater_private.outcomes o
join tidewater_private.sends s on s.id = any (o.send || o.more) and o.send between s.id & -64 and s.id + 0
union all
select send, step, at, 'refused' as status, reason, detail from tidewater_private.corrections;

create or replace view tidewater_private.all_received as
select * from tidewater_private.received
union all
select b.step, e.index, e.kind, e.source, e.sequence, e.sender, e.recipient, e.asset, e.amount, e.reference, e.send,
       coalesce(b.times[e.index + 1], b.at) as at, null as refusal, null as detail,
       case when b.eras is not null then coalesce((b.eras ->> e.index::text)::numeric, 0) end as era
from tidewater_private.received_batches b, unnest(b.effects) e where e.index is not null;

create or replace view tidewater_private.all_sends as
select s.id, s.key, s.sender, s.destination, s.recipient, s.asset, s.amount, s.reference,
       s.sent_at, s.expires_at, m.sequence,
       case when c.send is not null then 'refused' when o.send is not null then o.status when m.send is not null then 'sent'
            else 'waiting' end as status,
       coalesce(c.reason, o.reason) as reason, coalesce(c.detail, o.detail) as detail, coalesce(c.at, o.at) as ended_at, m.era
from tidewater_private.sends s
left join lateral (
    select send, sequence + array_position(send || more, s.id) - 1 as sequence, era, step from tidewater_private.messages
    where send between s.id & -64 and s.id and (send = s.id or s.id = any (more)) order by send desc limit 1
) m on m.step <= (select max(step) from tidewater_private.watermark)
left join tidewater_private.corrections c on c.send = s.id and c.step <= (select max(step) from tidewater_private.watermark)
left join lateral (
    select * from tidewater_private.outcomes
    where send between s.id & -64 and s.id and (send = s.id or s.id = any (more)) order by send desc limit 1
) o on o.step <= (select max(step) from tidewater_private.watermark);

-- Each view has one branch for a caller who sees every row, and one for any other. A caller's condition
-- must not run on a hidden row, since its error or its count in EXPLAIN ANALYZE would reveal that row.
-- So the second branch takes only ids and steps from the table, and the rest from behind `offset 0`.
--
-- `step + 0` keeps the planner from pairing the watermark with a caller's `step > $last`. It takes a range with an
-- unknown end for one row in 200, whatever the statistics say.
create or replace view tidewater.sends with (security_barrier) as
select * from tidewater_private.all_sends
where tidewater_private.check_isolation() and (select sees_all from tidewater_private.caller)
union all
select s.id, own.key, own.sender, own.destination, own.recipient, own.asset, own.amount, own.reference,
       own.sent_at, own.expires_at, own.sequence, own.status, own.reason, own.detail, own.ended_at, own.era
from tidewater_private.sends s, lateral (
    select * from tidewater_private.all_sends
    where id = s.id and exists (select from tidewater_private.own_sends where id = s.id offset 0) offset 0) own
where tidewater_private.check_isolation() and not (select sees_all from tidewater_private.caller)
  -- These always hold. The planner takes each for one row in 200, so that this branch does not make a trusted
  -- login's lookup seem dear enough for JIT compilation.
  and s.id between (select -9e18::bigint) and (select 9e18::bigint)
  and s.id + 0 between (select -9e18::bigint) and (select 9e18::bigint)
  and s.id - 0 between (select -9e18::bigint) and (select 9e18::bigint);

create or replace view tidewater.outcomes with (security_barrier) as
select * from tidewater_private.all_outcomes
where tidewater_private.check_isolation() and (select sees_all from tidewater_private.caller)
  and step + 0 <= (select max(step) from tidewater_private.watermark)
union all
select o.send, o.step, own.*
from tidewater_private.all_outcomes o, lateral (
    select o.at, o.status, o.reason, o.detail
    where exists (select from tidewater_private.own_sends where id = o.send offset 0) offset 0) own
where tidewater_private.check_isolation() and not (select sees_all from tidewater_private.caller)
  and o.step + 0 <= (select max(step) from tidewater_private.watermark);

create or replace view tidewater.received with (security_barrier) as
select * from tidewater_private.all_received
where tidewater_private.check_isolation() and (select sees_all from tidewater_private.caller)
  and step + 0 <= (select max(step) from tidewater_private.watermark)
union all
select r.step, r.index, own.*
from tidewater_private.all_received r, lateral (
    select r.kind, r.source, r.sequence, r.sender, r.recipient, r.asset, r.amount, r.reference, r.send, r.at, r.refusal, r.detail, r.era
    where exists (select from tidewater_private.assignments a
                  where a.address = r.recipient and a.login = session_user::text collate "C" offset 0)
       or exists (select from tidewater_private.assignments a
                  where a.address = (select nullif(tidewater_private.find_account(r.recipient), r.recipient))
                    and a.login = session_user::text collate "C" offset 0)
       or exists (select from tidewater_private.own_sends where id = r.send offset 0) offset 0) own
where tidewater_private.check_isolation() and not (select sees_all from tidewater_private.caller)
  and r.step + 0 <= (select max(step) from tidewater_private.watermark);
