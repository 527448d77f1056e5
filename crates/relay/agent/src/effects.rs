//! The inbound half of a step: which effects the connector must apply, and what its refusals mean.
//!
//! The host must know whether the ledger accepts a message before it goes on to the next, but the
//! connector answers for a whole step at once. So a step's submissions are executed twice. The first
//! pass, on a copy of the host, assumes that the ledger accepts everything, and collects the effects.
//! The second uses the connector's refusals. A refusal only leaves more room under the limits, so
//! the second pass reaches every effect of the first, in the same order. [`crate::selection`] sees
//! to it that it reaches no other.

use bytes::Bytes;
use tidewater_connector::api::{Effect, EffectKind, EffectRefusal, RefusalReason};
use tidewater_host::{
    AccountId, BlockExecution, Body, Call, CallOutput, Content, Event, Host, Ledger, MessageError,
    Recipient, Settled, Verifier,
};
use tidewater_protocol::{
    AssetId, Decode, DecodeError, Digest, Encode, LedgerId, LimitChange, LimitOrder, MessageId,
    Reader, Register, Submission, VerifyError,
};

/// The agent's own kind of event. It has none.
#[derive(Clone, Debug)]
pub enum NoEvent {}

impl Encode for NoEvent {
    fn encode(&self, _: &mut Vec<u8>) {}
}

impl Decode for NoEvent {
    fn decode(_: &mut Reader) -> Result<Self, DecodeError> {
        Err(DecodeError::Invalid("kind of event"))
    }
}

/// What the first pass finds.
#[derive(Default)]
pub struct Plan {
    pub effects: Vec<Effect>,
    /// The message of each effect. A pay-out has none.
    pub messages: Vec<Option<MessageId>>,
    /// The outcomes of this ledger's own messages, which no refusal of the connector can change.
    pub settled: Vec<Settled>,
}

/// Runs the first pass. A limit order must be the only submission of its step.
pub fn plan(
    host: &Host,
    time_ms: u64,
    is_of_earlier_release: bool,
    submissions: &[Submission],
    verifier: &mut impl Verifier,
) -> Plan {
    let (register, mut plan) = (host.register(), Plan::default());
    if let [Submission::LimitOrder(order)] = submissions {
        plan.effects.extend(
            (check_limit_order(host, order) == Ok(true))
                .then(|| pay_out(register, order))
                .flatten(),
        );
        plan.messages.resize(plan.effects.len(), None);
    } else if !submissions.is_empty() {
        let mut copy = host.clone();
        let mut block =
            copy.begin_stored_block(time_ms, Some(Digest::default()), is_of_earlier_release);
        apply(&mut block, submissions, verifier, |submission, id, body| {
            let era = submission.certificate().map_or(0, |it| it.checkpoint.era.0);
            // A source's governors choose its era, and the connector's integers are signed.
            let era = era.min(i64::MAX as u64);
            plan.effects.push(Effect { era, ..effect(register, id, body) });
            plan.messages.push(Some(id));
            Ok(())
        });
        for event in block.finish(Digest::default(), false).events {
            if let Event::Settled(settled) = event {
                plan.settled.push(settled);
            }
        }
    }
    plan
}

/// Runs the second pass, given the [`Plan::messages`] and the connector's valid `refusals`.
pub fn execute(
    block: &mut BlockExecution<NoEvent>,
    submissions: &[Submission],
    planned: &[Option<MessageId>],
    refusals: &[EffectRefusal],
    verifier: &mut impl Verifier,
) {
    // An order whose pay-out the ledger refused is not executed.
    if planned == [None] && !refusals.is_empty() {
        return;
    }
    let mut planned = (0..).zip(planned).filter_map(|(index, id)| Some((index, (*id)?))).peekable();
    let mut refusals = refusals.iter().peekable();
    apply(block, submissions, verifier, |_, id, _| {
        // A message that was over a limit in the first pass was never given to the ledger.
        let (index, _) = planned.next_if(|(_, next)| *next == id).ok_or(MessageError::OverCap)?;
        refusals.next_if(|it| it.index == index).map_or(Ok(()), |refusal| {
            Err(match refusal.reason() {
                RefusalReason::Declined => MessageError::Declined,
                RefusalReason::UnknownRecipient => MessageError::UnknownRecipient,
                RefusalReason::UnknownAsset => MessageError::UnknownAsset,
                RefusalReason::Overflow => MessageError::Overflow,
            })
        })
    });
    assert!(planned.next().is_none(), "the ledger applied a message that the host did not");
}

/// Returns the result of [`Host::check_limit_order`]. Only the connector can check a payee.
pub fn check_limit_order(host: &Host, order: &LimitOrder) -> Result<bool, VerifyError> {
    host.check_limit_order(order, &Accounts(|_, _: &Body| Ok(())))
}

fn apply(
    block: &mut BlockExecution<NoEvent>,
    submissions: &[Submission],
    verifier: &mut impl Verifier,
    mut accept: impl FnMut(&Submission, MessageId, &Body) -> Result<(), MessageError>,
) {
    // Refusals can pause a lane, which would end the second pass before the first.
    block.defer_pauses();
    for submission in submissions {
        let mut accounts = Accounts(|id, body: &Body| accept(submission, id, body));
        // An invalid submission changes nothing, so the block goes on.
        _ = block.apply(submission, &mut accounts, verifier);
    }
}

fn effect(register: &Register, id: MessageId, body: &Body) -> Effect {
    let (kind, value, refund_of) = match body.content {
        Content::Transfer { asset, amount, .. } => (EffectKind::Transfer, Some((asset, amount)), 0),
        Content::Refusal { of, refund, .. } => (EffectKind::Refund, refund, of.0),
        _ => (EffectKind::Notice, None, 0),
    };
    Effect {
        sequence: id.sequence.0,
        sender: Bytes::copy_from_slice(body.from),
        data: Bytes::copy_from_slice(body.content.data()),
        // A source can put any number here, and the connector's integers are signed.
        refund_of: refund_of.min(i64::MAX as u64),
        ..new_effect(register, kind, id.lane.source, body.to, value)
    }
}

fn pay_out(register: &Register, order: &LimitOrder) -> Option<Effect> {
    let (asset, to, amount) = order.change.payment()?;
    let effect =
        new_effect(register, EffectKind::PayOut, order.lane.source, &to, Some((asset, amount)));
    Some(Effect { sequence: order.number, ..effect })
}

fn new_effect(
    register: &Register,
    kind: EffectKind,
    source: LedgerId,
    recipient: &[u8],
    value: Option<(AssetId, u128)>,
) -> Effect {
    let (asset, amount) = value
        .map(|(asset, amount)| (register.assets()[asset.index()].name.clone(), amount.to_string()))
        .unwrap_or_default();
    Effect {
        kind: kind.into(),
        source: register.ledgers()[source.index()].name.clone(),
        recipient: Bytes::copy_from_slice(recipient),
        asset,
        amount,
        ..Effect::default()
    }
}

/// The ledger as the host sees it: every address is an account, and one function decides each effect.
struct Accounts<F>(F);

impl<F: FnMut(MessageId, &Body) -> Result<(), MessageError>> Ledger for Accounts<F> {
    type Writes = ();

    fn recipient(&self, _: &[u8]) -> Option<Recipient> {
        Some(Recipient::Account)
    }

    fn accept(&mut self, id: MessageId, body: &Body) -> Result<(), MessageError> {
        self.0(id, body)
    }

    fn credit(&mut self, _: &[u8], _: AssetId, _: u128) -> Result<(), MessageError> {
        Ok(())
    }

    fn store_notice(&mut self, _: MessageId, _: &Body) {}

    fn check_limit_change(&self, _: &LimitChange) -> Result<(), VerifyError> {
        Ok(())
    }

    // There are no contracts and no quotas, so the host has no use for the rest.
    fn sponsor(&self, _: &[u8]) -> AccountId {
        AccountId(0)
    }

    fn call(&self, _: Call) -> (u32, Result<CallOutput<()>, MessageError>) {
        (0, Err(MessageError::WrongRecipient))
    }

    fn commit_call(&mut self, _: &[u8], (): ()) {}

    fn set_quota(&mut self, _: AccountId, _: u64) {}
}

#[cfg(test)]
pub(crate) mod tests {
    use tidewater_host::{HostConfig, budget::Cost};
    use tidewater_protocol::testing::Testnet;

    use super::*;

    /// A host that has locked 100 of each of its assets, and whose `lane_limit` is 4.
    pub(crate) fn host(keys: &Testnet, ledger: LedgerId) -> Host {
        Host::new(HostConfig {
            genesis: keys.genesis.clone(),
            ledger,
            admission: Default::default(),
            genesis_state: Digest::default(),
            opening_locked: 100,
            lane_limit: 4,
            limits: Default::default(),
            max_local_cost: Cost::LARGEST,
        })
    }
}
