//! The false replies that a Byzantine replica gives to clients, validators and relayers.

use bytes::Bytes;
use tidewater_ledger_rpc::pb;
use tidewater_ledger_state::{Block, EventSalt, LedgerEvent};
use tidewater_ledger_state::{MessageError, SourceReceipt};
use tidewater_protocol::{BatchWithProof, Decode, Encode, SignedHeader, Versioned};

use super::{Falsifier, Falsify, either, inflated};
use crate::forgery;

/// Falsifies the event in `entry`, and keeps the salt that it has under the header in `finality`.
fn falsify_entry(falsifier: &Falsifier, finality: &Bytes, entry: &mut Bytes) {
    let header = SignedHeader::from_bytes(finality.clone());
    let Ok((salt, mut event)) = header.and_then(|it| EventSalt::split(it.rules(), entry.clone()))
    else {
        return;
    };
    LedgerEvent::falsify(&mut event, falsifier);
    *entry = (salt, event).to_bytes();
}

impl Falsify for pb::FinalBlock {
    fn falsify(&mut self, falsifier: &Falsifier) {
        falsifier.recode::<Block>(&mut self.block);
        match self.entries.last_mut().filter(|_| rand::random()) {
            Some(entry) => falsify_entry(falsifier, &self.finality, entry),
            None => falsifier.recode::<SignedHeader>(&mut self.finality),
        }
    }
}

/// A block that is not final, or a final one with false proofs or messages attached.
impl Falsify for pb::CheckpointUpdate {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.batches.iter_mut().for_each(|excerpt| falsifier.recode::<BatchWithProof>(excerpt));
        match rand::random_range(0..4) {
            0 => {
                self.consistency_proofs.falsify(falsifier);
                self.frontiers.falsify(falsifier);
                self.appended.falsify(falsifier);
            }
            1 => self.height = inflated(self.height),
            _ if self.finality.is_empty() => self.delta.falsify(falsifier),
            _ => {
                falsifier.recode::<SignedHeader>(&mut self.finality);
                let claim = SignedHeader::from_bytes(self.finality.clone());
                self.height = claim.map_or(self.height, |claim| claim.header.height.0);
            }
        }
    }
}

impl Falsify for pb::LookupReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        match (self.held(), rand::random_range(0..3)) {
            (pb::Held::Here, 0) => falsify_entry(falsifier, &self.finality, &mut self.entry),
            (_, 1) => self.set_held(either(pb::Held::Pruned, pb::Held::NotYet)),
            _ => falsifier.recode::<SignedHeader>(&mut self.finality),
        }
    }
}

fn inflate_balances(packed: &mut Bytes) {
    let balances = pb::unpack_balances(packed).into_iter();
    *packed = pb::pack_balances(balances.map(|balance| inflated(balance as u64).into()));
}

impl Falsify for pb::AccountReply {
    fn falsify(&mut self, _: &Falsifier) {
        self.height = either(self.height, inflated(self.height));
        inflate_balances(&mut self.balances);
        self.next_nonce = either(0, inflated(self.next_nonce));
    }
}

impl Falsify for pb::BalancesReply {
    fn falsify(&mut self, _: &Falsifier) {
        inflate_balances(&mut self.balances);
    }
}

impl Falsify for pb::ContractReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.value.get_or_insert_default().falsify(falsifier);
    }
}

impl Falsify for pb::NoticesReply {
    fn falsify(&mut self, _: &Falsifier) {
        let place = pb::NoticePlace { height: self.height, source: 0, sequence: u64::MAX };
        self.notices =
            vec![pb::Notice { place: Some(place), body: forgery::BODY.to_bytes(), adopted: 0 }];
    }
}

impl Falsify for pb::StatusReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.inbound.falsify(falsifier);
        if rand::random() {
            falsifier.recode::<SignedHeader>(&mut self.finality);
        }
    }
}

impl Falsify for pb::HeaderReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        falsifier.recode::<SignedHeader>(&mut self.finality);
    }
}

impl Falsify for pb::ConsistencyReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.proof.falsify(falsifier);
    }
}

impl Falsify for pb::ReadMessagesReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        falsifier.recode::<BatchWithProof>(&mut self.batch);
    }
}

/// False messages, or too few lanes.
impl Falsify for pb::ReadLanesReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        match self.batches.last_mut().filter(|_| rand::random()) {
            Some(batch) => falsifier.recode::<BatchWithProof>(batch),
            None => self.batches.truncate(1),
        }
    }
}

/// Handovers that were never made, or none where there were some.
impl Falsify for pb::HandoversReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.certified.falsify(falsifier);
        self.awaited.iter_mut().for_each(|it| falsifier.recode::<SignedHeader>(it));
        if rand::random() {
            *self = Self::default();
        }
    }
}

impl Falsify for pb::SubmitReply {
    fn falsify(&mut self, _: &Falsifier) {
        self.set_result(match self.result() {
            pb::SubmitResult::Accepted => {
                either(pb::SubmitResult::Invalid, pb::SubmitResult::NotYet)
            }
            _ => pb::SubmitResult::Accepted,
        });
    }
}

/// A refusal shown as a delivery, and a delivery as a refusal.
impl Falsify for pb::OutcomeReply {
    fn falsify(&mut self, _: &Falsifier) {
        let Ok(mut receipt) = SourceReceipt::from_bytes(self.receipt.clone()) else { return };
        receipt.settled.refusal = receipt.settled.refusal.xor(Some(MessageError::Expired));
        self.receipt = receipt.to_bytes();
    }
}

/// A lane that seems to need nothing, or everything.
impl Falsify for pb::InboundLane {
    fn falsify(&mut self, _: &Falsifier) {
        self.cursor = either(inflated(self.cursor), 0);
        self.epoch = either(self.epoch, inflated(self.epoch));
        self.acknowledged = inflated(self.acknowledged);
        self.settled = inflated(self.settled);
        self.confirmed = either(inflated(self.confirmed), 0);
        self.confirmed_sent = either(inflated(self.confirmed_sent), 0);
        (self.awaits_acknowledgement, self.awaits_confirmation) = rand::random();
        self.frozen = rand::random();
        self.paused = either(0, 1);
    }
}

impl Falsify for pb::InboundUpdate {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.height = either(self.height, inflated(self.height));
        self.lanes.falsify(falsifier);
        self.accepted.falsify(falsifier);
        self.accepted = either(Bytes::new(), self.accepted.clone());
        self.is_first = rand::random();
    }
}

impl Falsify for pb::ClaimReply {
    fn falsify(&mut self, _: &Falsifier) {
        let start = inflated(self.granted.unwrap_or_default().end);
        self.granted = either(None, Some(pb::Span { start, end: inflated(start) }));
    }
}

impl Falsify for pb::LimitsReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.height = either(self.height, inflated(self.height));
        self.answer.falsify(falsifier);
    }
}

impl Falsify for pb::ChainLinkReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.link.iter_mut().for_each(|link| link.falsify(falsifier));
    }
}

impl Falsify for pb::EvidenceReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.evidence.falsify(falsifier);
        self.evidence = either(Vec::new(), [&self.evidence[..], &[Bytes::new()]].concat());
    }
}

impl Falsify for pb::PastCertificatesReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.items.falsify(falsifier);
        self.items = either(Vec::new(), self.items.clone());
        self.next_height = either(0, u64::MAX);
    }
}

impl Falsify for pb::TrustedCertificatesReply {
    fn falsify(&mut self, falsifier: &Falsifier) {
        self.certificates.falsify(falsifier);
        self.certificates = either(Vec::new(), self.certificates.clone());
    }
}
