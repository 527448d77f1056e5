//! The sealers' state machine. Its state is a function of the chain's final blocks, and no more.

use tidewater_host::{BlockOutput, Host, HostConfig, RecordError, Route, Verifier};
use tidewater_protocol::{Decode, Digest, Encode, LaneState, Submission};

use super::action::ActionCall;
use super::agenda::Agenda;
use super::chain::{ChainBlock, Recorded};
use super::era_ends::begun_era;
use super::error::SealerError;
use super::log_reader::Position;
use crate::effects::NoEvent;

/// An idle ledger makes a checkpoint once in so many blocks, beginning with its first.
const CHECKPOINT_BLOCKS: u64 = 60;

/// The state after some block of the chain. Cloning is cheap.
#[derive(Clone)]
pub struct Replay {
    pub host: Host,
    pub position: Position,
    pub agenda: Agenda,
}

impl Replay {
    pub fn new(config: impl Into<std::sync::Arc<HostConfig>>) -> Self {
        Self { host: Host::new(config), position: Position::default(), agenda: Agenda::default() }
    }

    /// Executes the chain's next block. Returns its output, and the submissions that took effect.
    pub fn execute(
        &mut self,
        block: &ChainBlock,
        verifier: &mut impl Verifier,
    ) -> Result<(BlockOutput<NoEvent>, Vec<Submission>), SealerError> {
        let executed = self.record(block, verifier).map_err(|error| SealerError::Diverged {
            block: block.id.number,
            problem: error.to_string(),
        })?;
        self.position.advance(block);
        // protocol.md, rule 1.6: a program that has those rules computes another header.
        match self.host.relay_state().unsupported_rules() {
            Some(rules) => Err(SealerError::UnsupportedRules(rules)),
            None => Ok(executed),
        }
    }

    fn record(
        &mut self,
        ChainBlock { id, time_ms, events, .. }: &ChainBlock,
        verifier: &mut impl Verifier,
    ) -> Result<(BlockOutput<NoEvent>, Vec<Submission>), RecordError> {
        let Self { host, agenda, .. } = self;
        let (parent, register) = (host.header(), host.register().clone());
        let digest = Digest::tagged("tidewater/evm-block/1", &(parent.block, id.hash).to_bytes());
        let is_checkpoint_due = parent.height.0.is_multiple_of(CHECKPOINT_BLOCKS);
        // Only those who may read the chain know its blocks' hashes.
        let seed = Digest::tagged("tidewater/evm-seed/1", &id.hash.0);
        let mut block = host.begin_recorded_block(*time_ms, seed);
        let (mut submissions, mut orders, mut era_ends) = (Vec::new(), Vec::new(), Vec::new());
        for (_, event) in events {
            match event {
                Recorded::Started | Recorded::LaneStopped(_) => {}
                Recorded::Sent { destination, sequence, body } => {
                    block.record_send(*destination, *sequence, body)?;
                }
                Recorded::Delivered(recorded) => {
                    block.record_delivery(recorded, verifier)?;
                    submissions.push(Submission::Delivery(recorded.delivery.clone()));
                }
                Recorded::Followed(certificate) => {
                    block.record_handover(certificate, verifier);
                    // The audit and the monitors must see every certificate that was accepted.
                    submissions.push(Submission::Acknowledgement((**certificate).clone()));
                }
                // A faulty sealer can log anything, so an invalid note changes nothing.
                Recorded::Noted(bytes) => match Submission::from_bytes(bytes.clone()) {
                    Ok(order) if Route::of(&order) == Ok(Route::Action) => orders.push(order),
                    Ok(note) if begun_era(&note).is_some() => era_ends.push(note),
                    Ok(note) if block.apply_note(&note, verifier) == Ok(true) => {
                        submissions.push(note);
                    }
                    _ => {}
                },
                Recorded::Acted(action) => {
                    agenda.on_acted(action, register.asset_count());
                    for call in &action.calls {
                        match *call {
                            ActionCall::SetState { peer, state } if state != LaneState::Open => {
                                block.record_closing(peer);
                            }
                            ActionCall::RetireAsset(asset) => block.record_retirement(asset)?,
                            ActionCall::MoveAsset { asset, successor, .. } => {
                                block.record_succession(asset, successor)?;
                            }
                            _ => {}
                        }
                    }
                    if let Ok(order) = Submission::from_bytes(action.submission.clone())
                        && !block.record_order(&order, verifier)
                    {
                        tracing::warn!(
                            block = id.number,
                            "the contracts have executed an order that is no longer valid"
                        );
                    }
                }
            }
        }
        let enforced = agenda.era_ends.enforced();
        submissions
            .extend(enforced.filter(|it| block.apply_note(it, verifier) == Ok(true)).cloned());
        let (output, unannounced) =
            block.finish(digest, is_checkpoint_due, |it| agenda.may_have_token(*it));
        agenda.unannounced.extend(unannounced.into_iter().map(|peer| (peer, 0)));
        agenda.on_register(&register, host);
        if events.iter().any(|(_, it)| matches!(it, Recorded::Acted(_))) {
            agenda.drop_stale_orders(host);
        }
        orders.into_iter().for_each(|order| agenda.on_order(order, host));
        agenda.era_ends.on_block(era_ends, host, &agenda.orders, verifier);
        Ok((output, submissions))
    }
}
