//! Simulated clients. Each repeats its request until it has taken effect.

use std::sync::Arc;

use tidewater_aggregator::{Offer, Request};
use tidewater_ledger_state::{
    AccountId, Action, AssetId, LedgerState, Payload, SendRequest, Transaction,
};
use tidewater_ledger_store::Lookup;
use tidewater_protocol::testing::{approve, proposal};
use tidewater_protocol::{Committee, Encode, Epoch, Lane, LedgerId, Submission};

use super::{Caller, REPEAT};
use crate::net::{Name, Packet};
use crate::world::{NETWORK, SUCCESSORS, World, payer};

const ACCOUNT: AccountId = AccountId(0);

/// Sends a number of transfers in one transaction. Some go to an unknown account, and must be
/// refunded.
pub fn pay(
    world: Arc<World>,
    me: Name,
    ledger: LedgerId,
    transfers: u64,
) -> impl Future<Output = ()> {
    let others = world.setup.others(ledger);
    // A network of two draws no number here, so that its seeds keep their meaning.
    let destination =
        if world.setup.joins { world.rng.one_of([others[0], others[1]]) } else { others[0] };
    pay_on(world, me, Lane { source: ledger, destination }, transfers)
}

/// Like [`pay`], on a given lane.
pub fn pay_on(world: Arc<World>, me: Name, lane: Lane, transfers: u64) -> impl Future<Output = ()> {
    let Lane { source: ledger, destination } = lane;
    let nonce = world.invariants.lock().chains[ledger.index()].next_nonce();
    let nobody = world.rng.within(0..5 * transfers);
    let transfer = |number| {
        let (amount, reference) = (world.rng.within(1..1000), (nonce, number).to_bytes());
        let (to, payload) = (
            AccountId((number == nobody).into()),
            Payload::Transfer { asset: AssetId(0), amount: amount.into(), reference },
        );
        SendRequest { destination, to: to.into(), expires_ms: None, payload }
    };
    let action = Action::Send((0..transfers).map(transfer).collect());
    let signed = Transaction::sign(world.genesis.network, ledger, ACCOUNT, nonce, action, &payer());
    let transaction = signed.expect("the stories keep within a transaction's limits");
    let packet = move || Packet::Transaction(transaction.clone());
    retry_until(Caller { world, me }, ledger, packet, move |books| books.has_used(ACCOUNT, nonce))
}

/// Hands the validators an approved proposal, until a ledger has handed over to `next`.
pub async fn propose(world: Arc<World>, me: Name, next: &Committee) {
    let proposal = proposal(Epoch(0), &world.genesis.committee, next);
    offer(world, me, proposal).await;
}

/// Like [`propose`], for any proposal to the founders.
pub async fn offer(world: Arc<World>, me: Name, proposal: tidewater_protocol::Proposal) {
    world.note("rotations", me);
    let founders = &world.genesis.committee;
    let approved = approve(world.genesis.network, proposal, founders);
    let request = Request {
        epoch: Epoch(0),
        committee: founders.digest(),
        offer: Some(Offer::Proposal(approved)),
    };
    while !world.has_handed_over() {
        let chosen = Name::Validator {
            number: world.rng.within(0..founders.len() as u64) as u16,
            twin: false,
        };
        world.post(me, |to| to == chosen, Packet::RotationRequest(request.clone()));
        world.sleep(REPEAT / 2).await;
    }
}

/// Hands ledger 0 a change that the founders have already decided on, so that a fork's branch can be chosen.
pub fn rotate(world: Arc<World>, me: Name) -> impl Future<Output = ()> {
    world.note("rotations", me);
    let change = NETWORK.change(Epoch(0), &world.genesis.committee, &SUCCESSORS);
    let (ledger, submission) = (LedgerId(0), Submission::CommitteeChange(change));
    let packet = move || Packet::Submission(submission.clone());
    retry_until(Caller { world, me }, ledger, packet, |books| {
        books.relay_state().epoch() > Epoch(0)
    })
}

pub(super) async fn retry_until(
    caller: Caller,
    ledger: LedgerId,
    packet: impl Fn() -> Packet,
    is_done: impl Fn(&LedgerState) -> bool,
) {
    let Caller { world, me } = &caller;
    loop {
        let chosen = world.rng.within(0..4) as u16;
        let is_chosen = |to| matches!(to, Name::Replica { index, .. } if index == chosen);
        world.post(*me, |to| to.is_replica_of(ledger) && is_chosen(to), packet());
        world.sleep(REPEAT / 2).await;
        if caller.ask(ledger, |replica, _| Ok(Lookup::Found(is_done(&replica.state())))).await
            == Ok(true)
        {
            return;
        }
    }
}
