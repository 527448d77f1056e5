//! The succession of a ledger that has lost every current copy. Its peers close their lanes and follow the
//! advice on each claim, and the product's planner makes the successor's file from the old copy.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use tidewater_connector::api::Outgoing;
use tidewater_governance::succession::{
    self, Account, AppliedPayments, ClaimEvent, EndedCopy, LaneEnd, Payment, Peer, PeerRecords,
    Plan, Succession, SuspenseCause, Unsent, Waiting, paid_back, plan_succession,
};
use tidewater_host::AccountId;
use tidewater_protocol::{
    AccountAddress, AssetId, Epoch, Lane, LedgerId, LimitChange, Sequence, Standing, Status,
    Submission,
};

use super::governors;
use super::ledger::{Books, Ledger};
use super::network::{LEDGERS, Network};

/// What a successor opens with.
pub struct Successor {
    pub ended: LedgerId,
    /// What the relay has added to each account, with the suspense account's lines that name it.
    pub gains: BTreeMap<AccountId, i128>,
    /// The sum of the other lines.
    pub unexplained: i128,
    /// The peers of whose payments the file admits that it may lack some.
    pub inexact: BTreeSet<LedgerId>,
    pub file: Succession,
}

/// What one peer has done since it closed its lanes.
struct Closing {
    /// How many of its oldest blocks it has pruned.
    pruned: usize,
    /// The first of its messages that its page has listed.
    listed: Sequence,
    /// Its pay-outs.
    paid: Vec<ClaimEvent>,
}

/// Follows the runbook for ledger `ended`, whose present store is the copy. The others are at rest.
pub fn succeed(net: &mut Network, ended: LedgerId) -> Result<Successor> {
    let mut closings = BTreeMap::new();
    for peer in LEDGERS.into_iter().filter(|it| *it != ended) {
        let listed = LaneEnd::in_host(net[peer].host(), ended).outcomes.decided;
        let blocks = net[peer].chain.len() as u64;
        let pruned = if net.rng.percent(15) { net.rng.within(0..blocks) as usize } else { 0 };
        governors::close(net, Lane { source: ended, destination: peer }, listed)?;
        mark_gone(net, peer, ended)?;
        closings.insert(peer, Closing { pruned, listed, paid: Vec::new() });
    }
    if let Plan::Waits(waiting) = plan(net, ended, &closings)? {
        for (peer, closing) in &mut closings {
            let lane = Lane { source: ended, destination: *peer };
            waiting.get(peer).map_or(Ok(()), |it| follow_advice(net, lane, it, closing))?;
        }
    }
    let file = match plan(net, ended, &closings)? {
        Plan::Ready(file) => file,
        Plan::Waits(waiting) => bail!("the succession of ledger {ended} waits for {waiting:?}"),
    };
    let event = if net[ended].is_database() {
        "successors of a database"
    } else {
        "successors of a reference ledger"
    };
    net.note(event, (ended, &file.lanes, &file.suspense, &file.returned));
    let entries = file.lanes.iter().map(|it| it.entries.len() as u64).sum();
    net.counters.add("entries of a succession", entries);
    net.counters.add("sends that a succession returned", file.returned.len() as u64);
    open(net, ended, *file, &closings)
}

fn mark_gone(net: &mut Network, peer: LedgerId, ended: LedgerId) -> Result<()> {
    let (sitting, gone) =
        (&net.keys.genesis.committee, Standing { status: Status::Gone, ..Standing::default() });
    let next = sitting.clone().with_standings([(ended, gone)].into_iter().collect())?;
    let change = net.keys.change(Epoch(0), sitting, &next);
    governors::execute(net, peer, Submission::CommitteeChange(change))
}

fn follow_advice(
    net: &mut Network,
    lane: Lane,
    waiting: &Waiting,
    closing: &mut Closing,
) -> Result<()> {
    let Waiting::Claims(advice) = waiting else { bail!("lane {lane} waits for {waiting:?}") };
    let claims = LaneEnd::in_host(net[lane.destination].host(), lane.source).claims;
    for (advice, (number, claim)) in advice.iter().zip(claims) {
        let (event, change) = if advice.is_to_pay() {
            let (to, amount) = (claim.account, claim.amount);
            closing.paid.push(ClaimEvent::Paid { claim: number, to, amount });
            ("claims that a succession had paid back", governors::pay_out(number, &claim))
        } else {
            (
                "claims that a succession had dismissed",
                LimitChange::Dismiss { claims: number..number + 1 },
            )
        };
        net.note(event, (lane, advice, &claim));
        ensure!(governors::order_limit(net, lane, change)?, "{claim:?} cannot be decided");
    }
    Ok(())
}

/// `ledger succeed`.
fn plan(net: &Network, ended: LedgerId, closings: &BTreeMap<LedgerId, Closing>) -> Result<Plan> {
    let (copy, mut peers, mut lanes) = (&net[ended], BTreeMap::new(), BTreeMap::new());
    for (&id, closing) in closings {
        let (host, end) = (net[id].host(), lane_end(&net[id], copy));
        let next_claim = host.limits().inbound(ended).context("no lane")?.claims().page(0).next;
        let events = [&[ClaimEvent::Listed(closing.listed..end.sent)][..], &closing.paid].concat();
        let paid_back = paid_back(&end, &events, next_claim);
        let applied =
            applied_payments(net, Lane { source: ended, destination: id }, closing.pruned)?;
        let awaits_page = host.relay_state().awaited_pages().count() > 0;
        peers.insert(
            id,
            Peer::Running { records: PeerRecords { end, applied }, awaits_page, paid_back },
        );
        lanes.insert(id, lane_end(copy, &net[id]));
    }
    let (height, books) = (copy.host().header().height, books(net, copy)?);
    let copy = EndedCopy { ledger: ended, height, books, lanes, moved_assets: BTreeMap::new() };
    plan_succession(&net.keys.genesis, copy, &peers, "successor", net.now_ms)
}

/// The end that the store of `own` has of its lanes with `other`.
pub fn lane_end(own: &Ledger, other: &Ledger) -> LaneEnd {
    let mut end = LaneEnd::in_host(own.host(), other.id());
    let first = end.first_needed(&LaneEnd::in_host(other.host(), own.id()));
    let batches = own.chain.iter().flat_map(|it| &it.sent);
    let payments =
        batches.filter(|it| it.lane().destination == other.id()).flat_map(Payment::among);
    (end.kept_from, end.payments) = (first, payments.filter(|it| it.0 >= first).collect());
    end
}

/// The payments beyond the copy's last outcome that the kept blocks of the lane's destination have applied.
pub fn applied_payments(net: &Network, lane: Lane, pruned: usize) -> Result<AppliedPayments> {
    let known = LaneEnd::in_host(net[lane.source].host(), lane.destination).outcomes.decided;
    let (mut applied, committees) =
        (AppliedPayments::default(), std::slice::from_ref(&net.keys.genesis.committee));
    for block in &net[lane.destination].chain[pruned..] {
        let events = block.applied.iter().filter(|it| it.source == lane.source);
        for event in events.filter(|it| it.sequences.end > known) {
            let is_certified = applied.add(lane, event, &block.deliveries, committees);
            ensure!(is_certified, "no delivery has carried {event:?}");
        }
    }
    Ok(applied)
}

pub fn books(net: &Network, copy: &Ledger) -> Result<succession::Books> {
    let asset = net.keys.genesis.register.asset_name(AssetId(0));
    let account = |number: AccountId, balance: i128| Account {
        address: number.into(),
        balances: BTreeMap::from([(asset.clone(), balance)]),
        ..Account::default()
    };
    Ok(match &copy.books {
        Books::Reference(state) => {
            let accounts = state.all_accounts().map(|it| Account {
                is_contract: it.key.is_none(),
                ..account(it.number, copy.deposited(it.number) + copy.gain(it.number))
            });
            let issued = Some(BTreeMap::from([(asset.clone(), state.issued(AssetId(0)))]));
            succession::Books { accounts: accounts.collect(), issued, ..Default::default() }
        }
        Books::Database(agent, database) => {
            let (tables, numbered) =
                (database.0.lock(), BTreeSet::from_iter(agent.newly_numbered()));
            let unsent = tables.unnumbered().filter(|it| !numbered.contains(&it.id)).map(unsent);
            let unsent = unsent.collect::<Result<_>>()?;
            let accounts = tables.holdings().into_iter().map(|it| account(it.0, it.1)).collect();
            succession::Books { accounts, unsent, ..Default::default() }
        }
    })
}

fn unsent(send: &Outgoing) -> Result<Unsent> {
    Ok(Unsent {
        key: format!("{:x}", send.key),
        from: AccountAddress::new(&send.sender)?,
        destination: send.destination.clone(),
        to: String::from_utf8(send.recipient.to_vec())?,
        asset: send.asset.clone(),
        amount: send.amount.parse()?,
        reference: String::new(),
        may_have_been_made: false,
    })
}

/// What `file` adds to each account of ledger `ended`, and what it leaves unexplained.
pub fn gains(
    net: &Network,
    ended: LedgerId,
    file: &Succession,
) -> Result<(BTreeMap<AccountId, i128>, i128)> {
    let (mut gains, mut unexplained) = (BTreeMap::<AccountId, i128>::new(), 0);
    let number = |address: &[u8]| AccountId::from_address(address).context("it is no number");
    for account in file.accounts.iter().flatten() {
        let (id, balance) = (number(&account.address)?, account.balances.values().sum::<i128>());
        gains.insert(id, balance - net[ended].deposited(id));
    }
    for line in &file.suspense {
        match line.cause {
            SuspenseCause::UnknownAccount | SuspenseCause::Overdrawn | SuspenseCause::OpenClaim => {
                *gains.entry(number(line.subject.as_bytes())?).or_default() += line.amount;
            }
            SuspenseCause::Unexplained => unexplained += line.amount,
            _ => bail!("the peers have followed the advice, and yet there is {line:?}"),
        }
    }
    Ok((gains, unexplained))
}

/// Reads the successor's `file`, and checks that it is vague only where the peers' records are.
fn open(
    net: &Network,
    ended: LedgerId,
    file: Succession,
    closings: &BTreeMap<LedgerId, Closing>,
) -> Result<Successor> {
    let ((gains, unexplained), mut inexact) = (gains(net, ended, &file)?, BTreeSet::new());
    for ((&peer, closing), lane) in closings.iter().zip(&file.lanes) {
        let [own, its] =
            [(ended, peer), (peer, ended)].map(|it| LaneEnd::in_host(net[it.0].host(), it.1).eras);
        if lane.may_lack_sent || lane.may_lack_received {
            ensure!(
                closing.pruned > 0 || own != (its.1, its.0),
                "ledger {peer} has all its records, and yet the file may lack a payment"
            );
            inexact.insert(peer);
        }
    }
    Ok(Successor { ended, gains, unexplained, inexact, file })
}
