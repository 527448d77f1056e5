//! [`LaneExcerpt`]: the part of a block that a lane's source may read (docs/operating/privacy.md).

use std::cell::LazyCell;

use tidewater_protocol::{
    Decode, Delivery, Encode, Header, LedgerId, LimitChange, MemoryTree, RangeProof, VerifyError,
    canonical, leaf_hash,
};

use crate::{Event, event_leaves};

/// What one block applied from one source, unverified.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaneExcerpt {
    /// Each event, with its index in the block and its inclusion proof under the header. None is a
    /// transaction, so any type will do for those.
    pub events: Vec<(u64, Event<u8>, RangeProof)>,
    /// The deliveries that carry those events' messages, if they were asked for.
    pub deliveries: Vec<Delivery>,
}

canonical!(struct LaneExcerpt { events, deliveries });

impl LaneExcerpt {
    /// Whether `event` applies messages from `source`, or makes claims of its lost transfers.
    pub fn takes<T>(source: LedgerId, event: &Event<T>) -> bool {
        match event {
            Event::Applied(applied) => applied.source == source,
            Event::LimitsChanged { source: of, change: LimitChange::ClaimLost(_), .. } => {
                *of == source
            }
            _ => false,
        }
    }

    /// Selects the part of a block's `events` and `deliveries` that came from `source`.
    pub fn build<'a, T: Encode>(
        source: LedgerId,
        events: &[Event<T>],
        deliveries: impl IntoIterator<Item = &'a Delivery>,
    ) -> Self {
        let tree = LazyCell::new(|| MemoryTree::from_iter(event_leaves(events)));
        let taken = (0..).zip(events).filter(|(_, event)| Self::takes(source, event));
        let proved = taken.map(|(index, event)| {
            let path = RangeProof::build(&*tree, index..index + 1, tree.size());
            let event = Event::from_bytes(event.to_bytes()).expect("it is no transaction");
            (index, event, path.expect("the event is in the tree"))
        });
        let deliveries = deliveries.into_iter().filter(|it| it.lane().source == source);
        Self { events: proved.collect(), deliveries: deliveries.cloned().collect() }
    }

    /// Verifies that the events are from `source` and are in the block of `header`, in this order,
    /// and that each delivery's messages are under its certificate. That does not show that nothing
    /// was left out, or that the certificates are signed.
    pub fn verify(&self, source: LedgerId, header: &Header) -> Result<(), VerifyError> {
        let is_of_lane = self.events.iter().all(|(_, event, _)| Self::takes(source, event));
        if !is_of_lane || !self.events.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(VerifyError::ProofShape);
        }
        for (index, event, path) in &self.events {
            let leaf = leaf_hash(&event.to_bytes());
            path.verify(*index..index.saturating_add(1), [leaf], &header.entries)?;
        }
        for Delivery { batch, certificate } in &self.deliveries {
            batch.verify_under(&certificate.checkpoint)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::Testnet;

    use super::*;
    use crate::events_head;

    #[test]
    fn an_excerpt_holds_only_its_sources_events_and_each_once() {
        let claim = |source| Event::LimitsChanged {
            source: LedgerId(source),
            number: 0,
            change: LimitChange::ClaimLost(Vec::new()),
        };
        let events = [Event::Transaction(7u8), claim(2), claim(1)];
        let header = Testnet::new(4, 3).source(LedgerId(0)).cut();
        let header = Header { entries: events_head(&events), ..header };
        let mut excerpt = LaneExcerpt::build(LedgerId(1), &events, []);
        assert_eq!(Vec::from_iter(excerpt.events.iter().map(|it| &it.1)), [&claim(1)]);
        assert_eq!(excerpt.verify(LedgerId(1), &header), Ok(()));
        assert!(excerpt.verify(LedgerId(2), &header).is_err());
        excerpt.events.push(excerpt.events[0].clone());
        assert!(excerpt.verify(LedgerId(1), &header).is_err());
        excerpt.events[0].0 = 1;
        assert!(excerpt.verify(LedgerId(1), &header).is_err());
    }
}
