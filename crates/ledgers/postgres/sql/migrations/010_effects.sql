-- A step's batch, in which a refund names a send only if it undoes that send.

-- Builds a step's batch: first the sends that the agent returns, and then the verified messages.
create or replace function tidewater_private.batch(this_step bigint, request jsonb) returns tidewater_private.effect[]
language plpgsql set enable_seqscan = off set plan_cache_mode = force_generic_plan as $$
declare
    returned bigint[] := array(select send from jsonb_to_recordset(request -> 'returned') r (send bigint));
begin
    perform tidewater_private.report_missing(returned);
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

-- Calls the owner's function. If that raises an error, it undoes the call and bisects the batch, so that
-- only the effects that fail alone are refused. A passing failure fails the whole step instead.
create or replace function tidewater_private.apply_or_bisect(effects tidewater_private.effect[])
returns setof tidewater_private.refusal
language plpgsql as $$
declare
    half integer := cardinality(effects) / 2;
    refusals tidewater_private.refusal[];
begin
    begin
        refusals := array(select (r.index, case when tidewater_private.is_utf8(r.reason) then coalesce(r.reason, 'declined')
                                                else 'declined' end, null)::tidewater_private.refusal
                          from tidewater_private.apply(effects) r (index, reason));
    exception when others or assert_failure then
        if left(sqlstate, 2) in ('08', '40', '53', '57', '58', '72', 'XX') or sqlstate in ('55P03', '55006', '25006') then
            raise;
        elsif half > 0 then
            refusals := array(select r from tidewater_private.apply_or_bisect(effects[:half]) r);
            refusals := refusals || array(select r from tidewater_private.apply_or_bisect(effects[half + 1:]) r);
        else
            perform from tidewater_private.apply('{}');
            refusals := array[((effects[1]).index, case sqlstate when '22003' then 'overflow' else 'declined' end,
                               case when tidewater_private.is_utf8(sqlerrm) then left(sqlerrm, 1000)
                                    else 'SQLSTATE ' || sqlstate end)::tidewater_private.refusal];
        end if;
    end;
    return query select * from unnest(refusals);
end $$;
