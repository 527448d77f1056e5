//! Reads what another ledger has recorded of a restored ledger's lost history (protocol.md,
//! section 6, "After a restore").
//!
//! Outcomes rest on that ledger's own word, since they concern only its own messages. A lost
//! message is debited again, so it also needs the certificate under which it was delivered.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tidewater_connector::{LedgerError, replicas::Replicas};
use tidewater_ledger_state::{Applied, Body, Content, LedgerEvent, Loss, MessageError};
use tidewater_protocol::{
    AccountAddress, Bytes, Committee, Delivery, Digest, Encode, Era, Header, Height, Lane,
    LedgerId, LimitChange, LostSend, LostTransfer, Reconciliation, ReconciliationPage, Sequence,
};

use crate::blocks::blocks_or_excerpts;
use crate::lane_blocks::{lane_deliveries, without_gaps};
use crate::lane_diff::{Reading, until};
use crate::{Client, Error, FinalBlock};

const CONCURRENT_BLOCKS: usize = 32;

/// One other ledger's records.
pub struct LostHistory {
    /// The unsigned order that states them.
    pub order: Reconciliation,
    /// Its pages.
    pub pages: Vec<ReconciliationPage>,
    /// The bodies of the pages' lost messages, in the same order.
    pub bodies: Vec<Bytes>,
    /// The other lost transfers that it has made claims after a restore of its own. No certificate proves
    /// them, so only a statement can have them debited.
    pub claimed: Vec<LostTransfer>,
}

/// The lost messages that one block applied.
#[derive(Default)]
struct Found {
    /// Each with its body, and the root of its lane up to and including it.
    sends: Vec<(LostSend, Bytes, Digest)>,
    /// Whether some have no certificate of a known committee.
    has_unproved: bool,
}

impl Client {
    /// Reads the blocks of `lane.source`, where `lane.destination` has had this `loss`. The source must already know that the lost eras have ended, or it could go on
    /// applying their messages. `committees` are those that may have certified them.
    pub async fn lost_history(
        &self,
        lane: Lane,
        loss: Loss,
        committees: &[Committee],
    ) -> Result<LostHistory, Error> {
        let client = self.exhaustive();
        let (tip, mut gap) = (client.newest(lane.source).await?, Height(0));
        loop {
            match client.lost_above(gap, tip.header(), lane, loss, committees).await? {
                Reading::Whole(history) => return Ok(history),
                Reading::BrokenAt(height) => gap = height,
            }
        }
    }

    async fn lost_above(
        &self,
        gap: Height,
        tip: &Header,
        lane: Lane,
        loss: Loss,
        committees: &[Committee],
    ) -> Result<Reading<LostHistory>, Error> {
        let (restored, replicas) = (lane.destination, self.ledger(lane.source)?);
        let oldest = self.oldest_block(lane.source, Some(restored), gap, tip.height).await?;
        let has_lost_an_era = loss.backup_era.next() < loss.new_era;
        let is_in_backup = |it: Header| {
            let position = (adopted(&it, restored), it.cursor(restored));
            // Its own restore may have taken it back there, and made claims of a lost era's debits.
            let may_have_claims = it.era > Era(0) && has_lost_an_era;
            std::future::ready(Ok(position <= (loss.backup_era, loss.sent.0) && !may_have_claims))
        };
        let start = self.reading_start(oldest, tip, Some(restored), is_in_backup).await?;
        let oldest = start.map_or(oldest, |it| it.height);
        let outcomes = self.outcome_log(lane).await?;
        let eras = self.era_log(lane.reverse()).await?;
        if eras.newest < loss.new_era {
            return Err(LedgerError::Unavailable("it has not learnt of the restore".into()).into());
        }
        let mut order = Reconciliation {
            lane,
            era: loss.new_era,
            source_era: tip.era,
            known_from: outcomes.known_from,
            decided: outcomes.decided,
            answers_end: eras.answers_end,
            has_all_sends: true,
            pages: Vec::new(),
            approvals: Vec::new(),
        };
        let mut previous = None::<Header>;
        let mut claimed = BTreeMap::new();
        let blocks = blocks_or_excerpts(replicas.clone(), Some(oldest), Some(restored));
        let blocks = without_gaps(replicas, restored, has_lost_an_era, until(blocks, tip.height));
        let found = blocks.map_ok(|FinalBlock { finality, entries }| {
            let header = finality.header();
            // An agent does not say which blocks it has pruned, before or during this call. So the lost
            // messages that were applied before this block must all have been seen.
            let before = position_before(header, &entries, restored);
            let has_gap = match &previous {
                Some(it) => {
                    let is_next = header.height == it.height.next() || before.0 >= loss.new_era;
                    !is_next && adopted(it, restored) == before.0 && it.cursor(restored) < before.1
                }
                None => header.height > Height(1),
            };
            if has_gap && before > (loss.backup_era, loss.sent.0) {
                order.has_all_sends = false;
            }
            claimed.extend(
                lost_claims(&entries, restored, loss).map(|it| (it.position(), it.clone())),
            );
            let may_have_lost = adopted(header, restored) >= loss.backup_era
                && previous.as_ref().is_none_or(|it| adopted(it, restored) < loss.new_era);
            let applied = Vec::from_iter(entries.into_iter().filter_map(|entry| match entry {
                LedgerEvent::Applied(it) if it.source == restored && may_have_lost => {
                    (it.sequences.end > loss.sent).then_some(it)
                }
                _ => None,
            }));
            previous = Some(header.clone());
            lost_in_block(replicas, header.height, applied, loss, committees)
        });
        let found: Vec<Found> = found.try_buffered(CONCURRENT_BLOCKS).try_collect().await?;
        let last = previous.map_or(Height(0), |it| it.height);
        if last < tip.height {
            return self.broken(last, tip);
        }
        order.has_all_sends &= !found.iter().any(|block| block.has_unproved);
        let (sends, bodies) = distinct_sends(found);
        sends.iter().for_each(|it| _ = claimed.remove(&(it.era, it.sequence)));
        let claimed = Vec::from_iter(claimed.into_values());
        order.has_all_sends &= claimed.is_empty();
        let refusals = BTreeMap::from_iter(outcomes.refusals().map(|it| (it.0, tag(it.1))));
        let pages = ReconciliationPage::split(&Vec::from_iter(refusals), &sends);
        order.pages = pages.iter().map(ReconciliationPage::digest).collect();
        Ok(Reading::Whole(LostHistory { order, pages, bodies, claimed }))
    }
}

/// The lost messages and their bodies, each once. A captured ledger can show one delivery in any
/// number of events. The root tells a repeat from an equal message of another lost history.
fn distinct_sends(found: Vec<Found>) -> (Vec<LostSend>, Vec<Bytes>) {
    let (sends, mut roots) = (found.into_iter().flat_map(|it| it.sends), BTreeSet::new());
    sends.filter(|it| roots.insert(it.2)).map(|(send, body, _)| (send, body)).unzip()
}

/// The transfers of this `loss` of `restored` that orders among `events` have made claims.
fn lost_claims(
    events: &[LedgerEvent],
    restored: LedgerId,
    loss: Loss,
) -> impl Iterator<Item = &LostTransfer> {
    let orders = events.iter().filter_map(move |event| match event {
        LedgerEvent::LimitsChanged { source, change: LimitChange::ClaimLost(it), .. } => {
            (*source == restored).then_some(it)
        }
        _ => None,
    });
    let lost_eras = loss.backup_era..loss.new_era;
    orders.flatten().filter(move |it| lost_eras.contains(&it.era) && it.sequence >= loss.sent)
}

fn adopted(header: &Header, source: LedgerId) -> Era {
    header.adopted.get(source.index()).copied().unwrap_or_default()
}

fn tag(reason: MessageError) -> u8 {
    reason.to_bytes()[0]
}

/// The adopted era of `source` in the block with this `header`, and its cursor before the block's `events`.
fn position_before(header: &Header, events: &[LedgerEvent], source: LedgerId) -> (Era, u64) {
    let first_applied = events.iter().find_map(|event| match event {
        LedgerEvent::Applied(it) if it.source == source => Some(it.sequences.start.0),
        _ => None,
    });
    (adopted(header, source), first_applied.unwrap_or(header.cursor(source)))
}

/// The lost messages among those that the block at `height` has `applied`.
async fn lost_in_block(
    replicas: &Replicas,
    height: Height,
    applied: Vec<Applied>,
    loss: Loss,
    committees: &[Committee],
) -> Result<Found, LedgerError> {
    let mut found = Found::default();
    if applied.is_empty() {
        return Ok(found);
    }
    let certified = |event: &Applied, deliveries: &[Delivery]| {
        deliveries.iter().position(|it| {
            let named = |by: &&Committee| by.digest() == it.certificate.checkpoint.committee;
            event.is_carried_by(it, replicas.ledger)
                && committees.iter().find(named).is_some_and(|by| it.certificate.verify(by).is_ok())
        })
    };
    let suffice = |all: &[Delivery]| applied.iter().all(|event| certified(event, all).is_some());
    let deliveries = lane_deliveries(replicas, height, applied[0].source, suffice).await?;
    for event in applied {
        let delivery = certified(&event, &deliveries).map(|index| &deliveries[index]);
        let era = delivery.map(|it| it.certificate.checkpoint.era);
        if era.is_some_and(|it| !(loss.backup_era..loss.new_era).contains(&it)) {
            continue;
        }
        found.has_unproved |= delivery.is_none();
        found.sends.extend(delivery.into_iter().flat_map(|it| lost_sends(&event, it, loss.sent)));
    }
    Ok(found)
}

/// The transfers and notices from number `first` on that `event` applied from `delivery`, whose range
/// proof has been verified.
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
            matches!(body.content, Content::Transfer { .. } | Content::Notice { .. })
                .then_some(())?;
            // A failure with no refusal is a delivery to the sender: a restored ledger holds it as a claim.
            let refused = event.failure(sequence).filter(|it| it.refusal.is_some());
            let send = LostSend {
                era: delivery.certificate.checkpoint.era,
                to: AccountAddress::new(body.to).ok()?,
                sequence,
                // Without the stamp, which a send that waits in the backup does not have yet.
                body: Digest::of(&body.to_bytes()),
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
    use tidewater_protocol::AssetId;
    use tidewater_protocol::testing::Testnet;

    use super::*;

    /// A block of ledger 1 that applies two equal payments, in a history that begins with `opening`.
    fn block(opening: &[u8]) -> Found {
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
        Found { sends: lost_sends(&event, &delivery, Sequence(1)), ..Found::default() }
    }

    #[test]
    fn a_lost_payment_is_listed_once_however_often_its_destination_shows_it() {
        let numbers =
            |found| Vec::from_iter(distinct_sends(found).0.iter().map(|it| it.sequence.0));
        assert_eq!(numbers(vec![block(b"one"), block(b"one"), block(b"one")]), [1, 2]);
        assert_eq!(numbers(vec![block(b"one"), block(b"another")]), [1, 2, 1, 2]);
    }
}
