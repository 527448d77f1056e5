//! The governors' commands. Each reads the ledgers, signs what the product's planner makes of that, and
//! submits it. One that has nothing to do, or cannot reach a ledger, does nothing.

use anyhow::{Context, Result, anyhow, ensure};
use futures::executor::block_on;
use tidewater_governance::{
    DebitedAgain, EraState, LostHistory, LostLane, ReconciliationInput, Statement, plan_pay_out,
    plan_reconciliation, plan_resumption, reconciliation_submissions, undebited,
};
use tidewater_host::limits::Cause;
use tidewater_protocol::testing::{abandonment, adoption, governor_key};
use tidewater_protocol::{
    AssetId, Digest, Epoch, Lane, LedgerId, LimitChange, LimitOrder, LossProof, Reconciliation,
    ReconciliationPage, RecoveryProof, Signature, Submission,
};

use super::network::Network;
use super::payments::meant_account;
use super::records::{self, Pruned, SentLane};

/// The chance, in percent, that a command is killed before one of its submissions.
const INTERRUPTED: u64 = 10;

fn approvals(ledger: LedgerId, order: Digest) -> Vec<(u16, Signature)> {
    (0..2).map(|it| (it, governor_key(ledger, it).sign_digest(&order))).collect()
}

/// Submits `order`, and returns whether the ledger has executed it. An invalid one fails the run.
fn submit(net: &mut Network, ledger: LedgerId, order: Submission) -> Result<bool> {
    let is_new = |net: &Network| {
        net[ledger].check(&order).with_context(|| format!("ledger {ledger} refuses {order:?}"))
    };
    net[ledger].overheard.push(order.clone().into());
    // The first block has whatever else was waiting, and an agent may leave the order out of it.
    for _ in 0..2 {
        if is_new(net)? {
            net[ledger].offer(order.clone());
            net.make_block(ledger)?;
        }
    }
    Ok(!is_new(net)?)
}

fn execute(net: &mut Network, ledger: LedgerId, order: Submission) -> Result<()> {
    ensure!(submit(net, ledger, order)?, "ledger {ledger} does not execute a valid order");
    Ok(())
}

fn next_order(net: &Network, lane: Lane) -> u64 {
    net[lane.destination].host().limits().inbound(lane.source).expect("it is a lane").next_order()
}

/// Gives the lane's next limit order, and returns whether it was executed.
fn order_limit(net: &mut Network, lane: Lane, change: LimitChange) -> Result<bool> {
    // An earlier order that the connector refused is still valid, and must not race with this one.
    net[lane.destination]
        .pool
        .retain(|it| !matches!(it.submission(), Some(Submission::LimitOrder(_))));
    let mut order = LimitOrder::new(lane, next_order(net, lane), change);
    order.approvals = approvals(lane.destination, order.digest(net.keys.genesis.network));
    submit(net, lane.destination, Submission::LimitOrder(order))
}

/// The proof of the last recovery of `ledger`.
fn last_recovery(net: &Network, ledger: LedgerId) -> Result<RecoveryProof> {
    let start = net[ledger].host().relay_state().recoveries().last();
    let start = start.with_context(|| format!("ledger {ledger} shows no recovery"))?;
    Ok(RecoveryProof {
        recovery: start.recovery.clone(),
        signed_header: net[ledger].history.sign(&start.header),
    })
}

pub fn recover_from_loss(net: &mut Network, ledger: LedgerId) -> Result<()> {
    if net[ledger].is_up() { Ok(()) } else { recover(net, ledger) }
}

/// `recovery order`, which abandons the ledger's lost blocks if it has any.
pub fn recover(net: &mut Network, ledger: LedgerId) -> Result<()> {
    let (lost, host) = (net[ledger].lost_header.take(), net[ledger].host());
    let state = match lost.clone() {
        Some(header) => EraState::after_loss(LossProof::Header(header)),
        None => EraState::running(host.header().era, host.relay_state().scheduled_recovery()),
    };
    let recovery =
        net.keys.recovery(ledger, state.next_era(), Epoch(0), &net.keys.genesis.committee);
    ensure!(state.needs_signing(&recovery, lost.is_some(), &ledger.to_string())?);
    net.note(
        if lost.is_some() { "recoveries after a loss" } else { "recoveries without a loss" },
        (ledger, recovery.era),
    );
    let lost = lost.map(|header| abandonment(&recovery, header));
    execute(net, ledger, Submission::Recovery { recovery, lost })
}

/// `recovery reconcile`, by the governors of the lane's restored destination.
pub fn reconcile(
    net: &mut Network,
    lane @ Lane { source: other, destination: restored }: Lane,
) -> Result<()> {
    let loss = net[restored].host().relay_state().loss(other);
    let Some(loss) = loss.filter(|_| net.are_up(lane)) else { return Ok(()) };
    let abandoned = net[other].host().relay_state().era_log(restored).abandoned_by(&loss);
    ensure!(abandoned.is_none(), "a sound backup of ledger {restored} is called abandoned");
    execute(net, other, Submission::EraEnded(last_recovery(net, restored)?))?;

    let committees = [net.keys.genesis.committee.clone()];
    let lost = LostLane { lane: lane.reverse(), loss, committees: &committees };
    let blocks =
        if net.prunes { net.rng.within(0..net[other].history.blocks.len() as u64) } else { 0 };
    let pruned =
        Pruned { blocks: blocks as usize, archive: net.rng.within(0..blocks + 1) as usize };
    // The first governor may sign before those blocks are pruned, and the second after.
    let draft =
        (net.prunes && net.rng.percent(30)).then(|| plan(net, lost, Pruned::default(), None));
    let LostHistory { mut order, pages, .. } = plan(net, lost, pruned, draft.transpose()?)?;

    let applied = net[restored].host().relay_state().lost_transfers_page(other, 0).applied;
    let (mut owed, mut next) = (DebitedAgain::since(applied, lane), Some(0));
    while let Some(first) = next {
        next = owed.on_page(net[other].host().relay_state().lost_transfers_page(restored, first));
    }
    if owed.forgotten_era(order.source_era).is_some() {
        execute(net, restored, Submission::EraEnded(last_recovery(net, other)?))?;
    }
    tracing::info!(%lane, ?loss, ?pruned, ?order, ?pages, ?applied, owed = ?owed.transfers, "a reconciliation is signed");
    let (mut claims, network) = (owed.claims(next_order(net, lane)), net.keys.genesis.network);
    claims.iter_mut().for_each(|it| it.approvals = approvals(restored, it.digest(network)));
    order.approvals = approvals(restored, order.digest(network));
    let debits = pages.iter().flat_map(|it| &it.sends).filter_map(|it| it.paid()).count();
    for submission in reconciliation_submissions(claims, &order, pages) {
        if net.rng.percent(INTERRUPTED) {
            return Ok(());
        }
        execute(net, restored, submission)?;
    }
    net.note(
        if net[restored].is_database() {
            "reconciliations of a database"
        } else {
            "reconciliations of a reference ledger"
        },
        lane,
    );
    net.counters.add("lost payments that a reconciliation listed", debits as u64);
    net.counters.add("lost payments that became claims", owed.transfers.len() as u64);
    Ok(())
}

/// One governor's order. If the list is incomplete, the other ledger's operators name the rest.
fn plan(
    net: &mut Network,
    lost: LostLane,
    pruned: Pruned,
    draft: Option<LostHistory>,
) -> Result<LostHistory> {
    let (other, register) = (&net[lost.lane.destination], &net.keys.genesis.register);
    let history = records::lost_history(other, lost, pruned);
    let asked = if history.order.has_all_sends || draft.is_some() { 0 } else { pruned.blocks };
    let named = records::credited_in(&other.history.blocks[..asked], lost);
    let listed = Vec::from_iter(
        history.pages.iter().flat_map(|it| &it.sends).filter_map(|it| it.transfer()),
    );
    let stated = undebited(named.into_iter().chain(history.claimed.clone()), &listed);
    let mut statement = Statement::default();
    if !stated.is_empty() {
        let text = Statement::text(lost.lane, &stated, &Default::default(), register)?;
        statement = Statement::parse(&text, lost.lane.source, register)?;
        net.note("statements", text);
    }
    let input = ReconciliationInput {
        loss: lost.loss,
        statement: &statement,
        is_overridden: draft.is_some(),
        draft: draft.map(|it| (it.order, it.pages)),
        has_waiting_sends: net[lost.lane.source].is_database(),
    };
    let planned =
        plan_reconciliation(history, input).map_err(|it| anyhow!("nothing is signed: {it:?}"))?;
    net.counters.add("lost payments that only a draft had", planned.unchecked as u64);
    Ok(planned.history)
}

/// `recovery reconcile --without`. Returns whether the lane was deferred.
pub fn defer(net: &mut Network, lane: Lane) -> Result<bool> {
    let restored = &net[lane.destination];
    let loss = restored.host().relay_state().loss(lane.source);
    let Some(loss) = loss.filter(|_| restored.is_up()) else { return Ok(false) };
    let mut order = Reconciliation::deferral(lane, loss.new_era);
    order.approvals = approvals(lane.destination, order.digest(net.keys.genesis.network));
    net.note("deferrals", lane);
    let page = ReconciliationPage::default();
    submit(net, lane.destination, Submission::Reconciliation { order, index: 0, page })
}

/// `recovery adopt`, by the governors of the lane's destination.
pub fn adopt(net: &mut Network, lane @ Lane { source, destination }: Lane) -> Result<()> {
    let tip = net[destination].host().header();
    let eras = tip.adopted[source.index()]..net[source].host().header().era;
    if eras.is_empty() || !net.are_up(lane) {
        return Ok(());
    }
    let (proof, cursor) = (last_recovery(net, source)?, tip.cursor(source));
    let sent = proof.signed_header.header.lane_head(destination);
    let unconfirmed = records::unconfirmed_suffix(&net[destination], source);
    let in_blocks = records::lost_suffix(&net[destination], &net[source]).filter(|_| !net.prunes);
    let held = unconfirmed.or_longer(in_blocks.as_ref());
    let asked = SentLane { source: &net[source], destination, size: sent.size };
    let Ok(resumption) = block_on(plan_resumption(&asked, sent, eras.clone(), held));
    let pages = resumption.pages_of(net.rng.one_of([4, 1000]), &held.tree, cursor);
    let event =
        if eras.end > eras.start.next() { "adoptions that skip an era" } else { "adoptions" };
    net.note(event, (lane, eras, &held.sequences, resumption.from.size, resumption.list_from));
    for page in pages.context("an adoption needs a leaf that is not held")? {
        let order = Submission::Adoption(adoption(destination, &proof, page));
        net[destination].overheard.push(order.clone().into());
        net[destination].offer(order);
        // A delivery in the same block may void the order. The governors then sign another.
        net.make_block(destination)?;
        if net.rng.percent(INTERRUPTED) {
            break;
        }
    }
    Ok(())
}

/// `limits set`.
pub fn set_cap(net: &mut Network, lane: Lane, cap: u128) -> Result<()> {
    let limits = net[lane.destination].host().limits().inbound(lane.source);
    if net[lane.destination].is_up() && limits.is_some_and(|it| it.assets()[0].cap != cap) {
        order_limit(net, lane, LimitChange::SetCap { asset: AssetId(0), cap })?;
    }
    Ok(())
}

/// `limits pay-out` and `limits dismiss`, as `limits claims` advises. A claim that is in doubt waits unless
/// the governors `ask_the_source`.
pub fn resolve_claims(net: &mut Network, lane: Lane, ask_the_source: bool) -> Result<()> {
    if !net[lane.destination].is_up() {
        return Ok(());
    }
    for (number, claim) in net[lane.destination].claims(lane.source) {
        let account = meant_account(&claim.account);
        let is_owed = match claim.cause {
            // The runbook comes to the claims last.
            _ if net[lane.destination].host().relay_state().awaited_reconciliation().is_some() => {
                break;
            }
            Cause::InDoubt(_) if !ask_the_source => continue,
            Cause::InDoubt(sequence) => !records::has_refusal(&net[lane.source], lane, sequence),
            // The ledger has lost that debit, or its owner has resolved the send that has it.
            Cause::LostRefund(_) => false,
            _ => true,
        };
        let (event, change) = match is_owed {
            true => {
                ("claims that were paid", plan_pay_out(number, &claim, account.into(), None, None)?)
            }
            false => {
                ("claims that were dismissed", LimitChange::Dismiss { claims: number..number + 1 })
            }
        };
        if order_limit(net, lane, change)? {
            net.note(event, (lane, claim));
        }
    }
    Ok(())
}
