//! Finds the lost messages in one block of their destination (protocol.md, section 6, "After a restore").
//!
//! A lost message is debited again, so the destination's word is not enough: it also needs the
//! certificate under which it was delivered.

use std::collections::BTreeSet;

use tidewater_host::{Applied, Body, Content, Event, Loss, MAX_HOPS, MessageError};
use tidewater_protocol::{
    AccountAddress, Bytes, Committee, Delivery, Digest, Encode, Era, Header, Lane, LimitChange,
    LostSend, LostTransfer, Sequence,
};

/// An outbound lane of a restored ledger.
#[derive(Clone, Copy)]
pub struct LostLane<'a> {
    /// The lane, whose source is the restored ledger.
    pub lane: Lane,
    /// What the restore has lost of it.
    pub loss: Loss,
    /// The committees that may have certified the lost messages.
    pub committees: &'a [Committee],
}

/// The lost messages that one block applied.
#[derive(Default)]
pub struct LostInBlock {
    /// Each with its body, and the root of its lane up to and including it.
    sends: Vec<(LostSend, Bytes, Digest)>,
    /// Whether some have no certificate of a known committee.
    pub(crate) has_unproved: bool,
}

impl LostLane<'_> {
    /// Whether the lost history had a recovery.
    pub fn has_lost_an_era(&self) -> bool {
        self.loss.backup_era.next() < self.loss.new_era
    }

    /// Whether the destination, by this `header`, may have made claims of a lost era's debits after a
    /// restore of its own.
    pub fn may_have_claims(&self, header: &Header) -> bool {
        header.era > Era(0) && self.has_lost_an_era()
    }

    /// Whether the destination's blocks up to this `header` hold nothing that the backup lacks.
    pub fn is_in_backup(&self, header: &Header) -> bool {
        let position = (self.adopted(header), Sequence(header.cursor(self.lane.source)));
        position <= (self.loss.backup_era, self.loss.sent) && !self.may_have_claims(header)
    }

    /// Whether `deliveries` carry all the `applied` messages, under valid certificates.
    pub fn are_proved(&self, applied: &[Applied], deliveries: &[Delivery]) -> bool {
        applied.iter().all(|event| self.certified(event, deliveries).is_some())
    }

    /// The lost messages among those that one block has `applied` from its `deliveries`.
    pub fn lost_among(&self, applied: Vec<Applied>, deliveries: &[Delivery]) -> LostInBlock {
        let (Loss { backup_era, sent, new_era }, mut found) = (self.loss, LostInBlock::default());
        for event in applied {
            match self.certified(&event, deliveries) {
                None => found.has_unproved = true,
                Some(it) if (backup_era..new_era).contains(&it.certificate.checkpoint.era) => {
                    found.sends.extend(lost_sends(&event, it, sent));
                }
                Some(_) => {}
            }
        }
        found
    }

    /// The lost transfers that orders among `events` have made claims.
    pub(crate) fn claims_among<'e, T: 'e>(
        &self,
        events: impl IntoIterator<Item = &'e Event<T>>,
    ) -> impl Iterator<Item = &'e LostTransfer> {
        let orders = events.into_iter().filter_map(|event| match event {
            Event::LimitsChanged { source, change: LimitChange::ClaimLost(it), .. } => {
                (*source == self.lane.source).then_some(it)
            }
            _ => None,
        });
        let Loss { backup_era, sent, new_era } = self.loss;
        orders
            .flatten()
            .filter(move |it| (backup_era..new_era).contains(&it.era) && it.sequence >= sent)
    }

    /// The restored ledger's era that the destination has adopted in `header`.
    pub(crate) fn adopted(&self, header: &Header) -> Era {
        header.adopted.get(self.lane.source.index()).copied().unwrap_or_default()
    }

    /// A delivery that carries `event`, under a valid certificate.
    fn certified<'d>(&self, event: &Applied, deliveries: &'d [Delivery]) -> Option<&'d Delivery> {
        deliveries.iter().find(|it| {
            let named = |by: &&Committee| by.digest() == it.certificate.checkpoint.committee;
            event.is_carried_by(it, self.lane.destination)
                && self
                    .committees
                    .iter()
                    .find(named)
                    .is_some_and(|by| it.certificate.verify(by).is_ok())
        })
    }
}

/// The lost messages and their bodies, each once. A captured ledger can show one delivery in any
/// number of events. The root tells a repeat from an equal message of another lost history.
pub(crate) fn distinct_sends(found: Vec<LostInBlock>) -> (Vec<LostSend>, Vec<Bytes>) {
    let (sends, mut roots) = (found.into_iter().flat_map(|it| it.sends), BTreeSet::new());
    sends.filter(|it| roots.insert(it.2)).map(|(send, body, _)| (send, body)).unzip()
}

/// The byte by which a reconciliation names the `reason` of a refusal.
pub(crate) fn tag(reason: MessageError) -> u8 {
    reason.to_bytes()[0]
}

/// The transfers, notices and contracts' messages from number `first` on that `event` applied from
/// `delivery`, whose range proof has been verified.
fn lost_sends(
    event: &Applied,
    delivery: &Delivery,
    first: Sequence,
) -> Vec<(LostSend, Bytes, Digest)> {
    let (messages, proof) = (&delivery.batch.messages, &delivery.batch.proof);
    let mut frontier = proof.frontier(messages.first().0).expect("the proof was verified");
    let lost =
        messages.iter().zip(messages.leaf_hashes()).filter_map(|((sequence, bytes), leaf)| {
            frontier.append(leaf);
            (sequence >= first && event.sequences.contains(&sequence)).then_some(())?;
            let body = Body::parse(bytes)?;
            let time_ms = delivery.certificate.checkpoint.time_ms;
            let digest = match body.content {
                Content::Call { hops, .. } => {
                    (hops < MAX_HOPS).then(|| LostSend::dated(body.lost_digest(), time_ms))?
                }
                other => (!other.is_answer()).then(|| body.lost_digest())?,
            };
            // A failure with no refusal is a delivery to the sender: a restored ledger holds it as a claim.
            let refused = event.failure(sequence).filter(|it| it.refusal.is_some());
            let send = LostSend {
                era: delivery.certificate.checkpoint.era,
                to: AccountAddress::new(body.to).ok()?,
                sequence,
                body: digest,
                from: AccountAddress::new(body.from).ok()?,
                value: body.content.value(),
                refusal: refused.map(|it| tag(it.reason)),
            };
            Some((send, Bytes::copy_from_slice(bytes), frontier.head().root))
        });
    lost.collect()
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;
    use tidewater_protocol::{AssetId, LedgerId};

    use super::*;

    /// A block of ledger 1 that applies two equal payments, in a history that begins with `opening`.
    fn block(opening: &[u8]) -> LostInBlock {
        let (mut source, other) = (Testnet::new(4, 2).source(LedgerId(0)), LedgerId(1));
        let content = Content::Transfer { asset: AssetId(0), amount: 70, reference: b"" };
        let payment = Body { from: b"1", to: b"2", expires_ms: None, content }.to_bytes();
        for body in [opening, &payment, &payment] {
            source.send(other, body);
        }
        let header = source.cut();
        let delivery = source.delivery(&header.checkpoint(), other, 0..3);
        let event = Applied {
            source: LedgerId(0),
            sequences: delivery.range(),
            certified: header.height,
            head: header.lane_head(other),
            failures: Vec::new(),
            replies: Vec::new(),
            burned: Vec::new(),
        };
        LostInBlock { sends: lost_sends(&event, &delivery, Sequence(1)), ..LostInBlock::default() }
    }

    #[test]
    fn a_lost_payment_is_listed_once_however_often_its_destination_shows_it() {
        let numbers =
            |found| Vec::from_iter(distinct_sends(found).0.iter().map(|it| it.sequence.0));
        assert_eq!(numbers(vec![block(b"one"), block(b"one"), block(b"one")]), [1, 2]);
        assert_eq!(numbers(vec![block(b"one"), block(b"another")]), [1, 2, 1, 2]);
    }
}
