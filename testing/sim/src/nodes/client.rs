//! Those who want something of a ledger. They ask again and again until it has happened.

use std::sync::Arc;

use tidewater_ledger_state::{
    AccountId, Action, Asset, LedgerState, Payload, SendRequest, Transaction,
};
use tidewater_ledger_store::Lookup;
use tidewater_protocol::testing::{approve, proposal};
use tidewater_protocol::{Encode, Epoch, LedgerId, Submission};
use tidewater_validator::{Offer, Request};

use super::{Caller, REPEAT};
use crate::net::{Letter, Name};
use crate::world::{NETWORK, SUCCESSORS, World, other, payer};

const ACCOUNT: AccountId = AccountId(0);

/// Sends so many transfers in one transaction. Some go to nobody, and must be refunded.
pub fn pay(
    world: Arc<World>,
    me: Name,
    ledger: LedgerId,
    transfers: u64,
) -> impl Future<Output = ()> {
    let nonce = world.referee.lock().chains[ledger.index()].next_nonce();
    let nobody = world.dice.within(0..5 * transfers);
    let transfer = |number| {
        let (amount, memo) = (world.dice.within(1..1000), (nonce, number).to_bytes());
        let (to, payload) = (
            AccountId((number == nobody).into()),
            Payload::Transfer { asset: Asset(0), amount, memo },
        );
        SendRequest { destination: other(ledger), to, expires_ms: None, payload }
    };
    let action = Action::Send((0..transfers).map(transfer).collect());
    let signed = Transaction::sign(world.genesis.network, ledger, ACCOUNT, nonce, action, &payer());
    let transaction = signed.expect("the stories keep within a transaction's limits");
    let letter = move || Letter::Transaction(transaction.clone());
    insist(Caller { world, me }, ledger, letter, move |books| books.has_used(ACCOUNT, nonce))
}

/// Hands the validators an approved proposal, until a ledger has handed over to the successors.
pub async fn propose(world: Arc<World>, me: Name) {
    world.note("rotations", me);
    let founders = &world.genesis.committee;
    let approved =
        approve(world.genesis.network, proposal(Epoch(0), founders, &SUCCESSORS), founders);
    let request = Request {
        epoch: Epoch(0),
        committee: founders.digest(),
        offer: Some(Offer::Proposal(approved)),
    };
    while world.referee.lock().chains.iter().all(|chain| chain.header().next_epoch() == Epoch(0)) {
        let chosen = Name::Validator {
            number: world.dice.within(0..founders.len() as u64) as u16,
            twin: false,
        };
        world.post(me, |to| to == chosen, Letter::RotationRequest(request.clone()));
        world.sleep(REPEAT / 2).await;
    }
}

/// Hands ledger 0 a change that the founders have already decided on, so that a fork's branch can be chosen.
pub fn rotate(world: Arc<World>, me: Name) -> impl Future<Output = ()> {
    world.note("rotations", me);
    let change = NETWORK.change(Epoch(0), &world.genesis.committee, &SUCCESSORS);
    let (ledger, submission) = (LedgerId(0), Submission::CommitteeChange(change));
    let letter = move || Letter::Submission(submission.clone());
    insist(Caller { world, me }, ledger, letter, |books| books.trust().epoch() > Epoch(0))
}

pub(super) async fn insist(
    caller: Caller,
    ledger: LedgerId,
    letter: impl Fn() -> Letter,
    is_done: impl Fn(&LedgerState) -> bool,
) {
    let Caller { world, me } = &caller;
    loop {
        let chosen = world.dice.within(0..4) as u16;
        let is_chosen = |to| matches!(to, Name::Replica { index, .. } if index == chosen);
        world.post(*me, |to| to.is_replica_of(ledger) && is_chosen(to), letter());
        world.sleep(REPEAT / 2).await;
        if caller.ask(ledger, |replica, _| Ok(Lookup::Found(is_done(&replica.books())))).await
            == Ok(true)
        {
            return;
        }
    }
}
