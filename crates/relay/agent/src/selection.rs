//! Which of the waiting submissions share a step.
//!
//! The connector answers for a whole step at once, so the host must assume that it accepts every
//! effect ([`crate::effects`]). Nothing whose outcome depends on that assumption may be in the step.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_host::{Body, Host};
use tidewater_protocol::{AssetId, Delivery, InclusionProver, LedgerId, Sequence, Submission};

/// Chooses the next step's submissions among those `waiting`, with at most `share` messages of each
/// lane. The others stay in the pool.
pub fn for_step(host: &Host, mut waiting: Vec<Submission>, share: u64) -> Vec<Submission> {
    // protocol.md, rule 5.8: nothing comes before a key proof.
    waiting.sort_by_key(|it| !matches!(it, Submission::KeyProof(_)));
    // A limit order has a step to itself, since only then is its pay-out given to the connector.
    let is_order =
        |it: &Submission| matches!(it, Submission::LimitOrder(_) | Submission::LaneOrder(_));
    if waiting.first().is_some_and(is_order) {
        waiting.truncate(1);
        return waiting;
    }
    waiting.retain(|it| !is_order(it));
    let mut wanted = BTreeMap::new();
    // The lanes take turns in being counted first, so that none can keep another waiting.
    let mut sources = Vec::from_iter(host.register().ledger_ids());
    let turn = host.header().height.0 % sources.len() as u64;
    sources.rotate_left(turn as usize);
    let mut credits = BTreeMap::new();
    for source in sources {
        let Some(client) = host.relay_state().light_client(source) else { continue };
        let deliveries = waiting.iter().filter_map(|it| match it {
            Submission::Delivery(it) if it.lane().source == source => Some(it),
            _ => None,
        });
        let most = client.cursor()..Sequence(client.cursor().0.saturating_add(share));
        let end = first_dependent(host, source, deliveries, most.clone(), &mut credits);
        wanted.insert(source, most.start..end.unwrap_or(most.end));
    }
    let within_share = |submission| match submission {
        Submission::Delivery(delivery) => {
            let wanted = wanted.get(&delivery.lane().source)?.clone();
            shorten(delivery, wanted).map(Submission::Delivery)
        }
        other => Some(other),
    };
    waiting.into_iter().filter_map(within_share).collect()
}

/// The first message in `range` that is within the cap and the locked amount now, but not after the
/// step's earlier credits, which the connector may refuse. Adds the credits before it to `credits`.
fn first_dependent<'a>(
    host: &Host,
    source: LedgerId,
    deliveries: impl Iterator<Item = &'a Delivery>,
    mut range: Range<Sequence>,
    credits: &mut BTreeMap<AssetId, u128>,
) -> Option<Sequence> {
    let (assets, mut own) = (host.limits().inbound(source)?.assets(), BTreeMap::new());
    for (sequence, bytes) in deliveries.flat_map(|it| it.batch.messages.iter()) {
        if !range.contains(&sequence) {
            continue;
        }
        range.start = sequence.next();
        let value = Body::parse(bytes).and_then(|body| body.content.value());
        let Some((asset, amount)) = value else { continue };
        let (Some(limits), locked) = (assets.get(asset.index()), host.locked(asset)) else {
            continue;
        };
        let fits = |of_lane: u128, of_all: u128| {
            limits.allows(of_lane.saturating_add(amount))
                && locked.is_none_or(|locked| of_all.saturating_add(amount) <= locked)
        };
        let (of_lane, of_all) = (own.entry(asset).or_default(), credits.entry(asset).or_default());
        if fits(*of_lane, *of_all) {
            (*of_lane, *of_all) = (*of_lane + amount, of_all.saturating_add(amount));
        } else if fits(0, 0) {
            return Some(sequence);
        }
    }
    None
}

/// Returns the part of a delivery that ends within `wanted`, with a new range proof if it is cut.
fn shorten(delivery: Delivery, wanted: Range<Sequence>) -> Option<Delivery> {
    let range = delivery.range();
    if range.end <= wanted.end {
        return Some(delivery);
    }
    let part = Some(range.start.max(wanted.start)..wanted.end).filter(|it| !it.is_empty())?;
    let head = *delivery.certificate.checkpoint.lane(delivery.lane().destination)?;
    let batch = InclusionProver::new(&delivery.batch, head)?.prove_part(part)?;
    Some(Delivery { batch, ..delivery })
}

#[cfg(test)]
mod tests {
    use tidewater_connector::api::{EffectRefusal, RefusalReason};
    use tidewater_host::{Content, Event, MessageError, UncachedVerifier};
    use tidewater_protocol::testing::Testnet;
    use tidewater_protocol::{Digest, Encode, Lane, LimitChange, LimitOrder};

    use super::*;
    use crate::effects::{execute, plan, tests::host};

    const ASSET: AssetId = AssetId(0);

    /// A delivery of transfers of all that the home has locked.
    fn transfers(keys: &Testnet, source: LedgerId, home: LedgerId, count: u64) -> Submission {
        let content = Content::Transfer { asset: ASSET, amount: 100, reference: &[] };
        let body = Body { from: b"a", to: b"b", expires_ms: None, content }.to_bytes();
        let mut source = keys.source(source);
        (0..count).for_each(|_| _ = source.send(home, &body));
        let checkpoint = source.cut().checkpoint();
        Submission::Delivery(source.delivery(&checkpoint, home, 0..count))
    }

    /// The connector refuses every transfer of the captured ledger, which never runs out of them.
    #[test]
    fn a_transfer_that_the_connector_refuses_costs_no_other_its_room_or_its_turn() {
        let keys = Testnet::new(4, 3);
        let home = keys.genesis.register.assets()[0].home.unwrap();
        let others = Vec::from_iter(keys.genesis.ledger_ids().filter(|it| *it != home));
        for (captured, honest) in [(others[0], others[1]), (others[1], others[0])] {
            let waiting =
                vec![transfers(&keys, captured, home, 9), transfers(&keys, honest, home, 1)];
            let (mut host, mut failures) = (host(&keys, home), Vec::new());
            while host.header().cursor(honest) == 0 {
                assert!(host.header().height.0 < 3, "the honest lane waits for ever");
                let submissions = for_step(&host, waiting.clone(), 100);
                let planned =
                    plan(&host, 1000, false, &submissions, &mut UncachedVerifier).messages;
                let refused =
                    (0..).zip(&planned).filter(|(_, id)| id.unwrap().lane.source == captured);
                let reason = RefusalReason::UnknownRecipient.into();
                let refusals =
                    Vec::from_iter(refused.map(|(index, _)| EffectRefusal { index, reason }));
                let mut block = host.begin_block(1000, Some(Default::default()));
                execute(&mut block, &submissions, &planned, &refusals, &mut UncachedVerifier);
                for event in block.finish(Digest::default(), true).events {
                    if let Event::Applied(it) = event {
                        failures
                            .extend(it.failures.iter().map(|failure| (it.source, failure.reason)));
                    }
                }
            }
            assert!(failures.iter().all(|it| *it == (captured, MessageError::UnknownRecipient)));
            assert_eq!(host.locked(ASSET), Some(0));
        }
    }

    #[test]
    fn a_limit_order_shares_its_step_with_nothing() {
        let (keys, own, source) = (Testnet::new(4, 3), LedgerId(0), LedgerId(1));
        let order = LimitOrder::new(Lane { source, destination: own }, 0, LimitChange::Pause);
        let (order, other) = (Submission::LimitOrder(order), transfers(&keys, source, own, 1));
        for pair in [[order.clone(), other.clone()], [other, order]] {
            assert_eq!(for_step(&host(&keys, own), pair.to_vec(), 100), pair[..1]);
        }
    }
}
