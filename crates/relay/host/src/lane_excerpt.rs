//! [`LaneExcerpt`]: the part of a block that a lane's source may read (docs/operating/privacy.md).

use std::cell::LazyCell;

use tidewater_protocol::{
    Decode, Delivery, Encode, Header, LedgerId, LimitChange, MemoryTree, RangeProof, VerifyError,
    Versioned, canonical,
};

use crate::{BlockEvents, Event, EventSalt};

/// What one block applied from one source, unverified.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaneExcerpt {
    /// The events, in the order of the block.
    pub events: Vec<ExcerptEvent>,
    /// The deliveries that carry those events' messages, if they were asked for.
    pub deliveries: Vec<Delivery>,
}

canonical!(struct LaneExcerpt { events, deliveries });

/// One event of a [`LaneExcerpt`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExcerptEvent {
    /// The event's index in the block.
    pub index: u64,
    /// Its salt, under rules 2.
    pub salt: Option<[u8; 16]>,
    /// The event. It is no transaction, so any type will do for those.
    pub event: Event<u8>,
    /// Its inclusion proof under the header.
    pub path: RangeProof,
}

canonical!(struct ExcerptEvent { index, salt, event, path });

impl LaneExcerpt {
    /// Whether `event` applies messages from `source`, adopts its recovery, or makes or pays claims of its lanes.
    pub fn takes<T>(source: LedgerId, event: &Event<T>) -> bool {
        match event {
            Event::Applied(applied) => applied.source == source,
            Event::Adopted { source: of, .. } | Event::Listed { peer: of, .. } => *of == source,
            Event::LimitsChanged { source: of, change, .. } => {
                *of == source
                    && matches!(change, LimitChange::ClaimLost(_) | LimitChange::PayOut { .. })
            }
            _ => false,
        }
    }

    /// Selects the part of a block's `events` and `deliveries` that came from `source`.
    pub fn build<'a, T: Encode>(
        source: LedgerId,
        events: &BlockEvents<T>,
        deliveries: impl IntoIterator<Item = &'a Delivery>,
    ) -> Self {
        let tree = LazyCell::new(|| MemoryTree::from_iter(events.leaves()));
        let taken = (0..).zip(events).filter(|(_, event)| Self::takes(source, event));
        let proved = taken.map(|(index, event)| {
            let path = RangeProof::build(&*tree, index..index + 1, tree.size());
            let event = Event::from_bytes(event.to_bytes()).expect("it is no transaction");
            let path = path.expect("the event is in the tree");
            ExcerptEvent { index, salt: events.salt(index).0, event, path }
        });
        let deliveries = deliveries.into_iter().filter(|it| it.lane().source == source);
        Self { events: proved.collect(), deliveries: deliveries.cloned().collect() }
    }

    /// The events, without their proofs.
    pub fn events(&self) -> impl Iterator<Item = &Event<u8>> {
        self.events.iter().map(|it| &it.event)
    }

    /// Verifies that the events are from `source` and are in the block of `header`, in this order,
    /// and that each delivery's messages are under its certificate. That does not show that nothing
    /// was left out, or that the certificates are signed.
    pub fn verify(&self, source: LedgerId, header: &Header) -> Result<(), VerifyError> {
        let is_of_lane = self.events.iter().all(|it| Self::takes(source, &it.event));
        if !is_of_lane || !self.events.is_sorted_by(|a, b| a.index < b.index) {
            return Err(VerifyError::ProofShape);
        }
        for ExcerptEvent { index, salt, event, path } in &self.events {
            let leaf = EventSalt(*salt).leaf(header.rules(), event)?;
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
    use tidewater_protocol::{Digest, Rules};

    #[test]
    fn an_excerpt_holds_only_its_sources_events_and_each_once() {
        let claim = |source| Event::LimitsChanged {
            source: LedgerId(source),
            number: 0,
            change: LimitChange::ClaimLost(Vec::new()),
        };
        let events = BlockEvents::new(
            Rules::TWO,
            Digest([7; 32]),
            vec![Event::Transaction(7u8), claim(2), claim(1)],
        );
        let header = Testnet::under(Rules::TWO, 4, 3).source(LedgerId(0)).cut();
        let header = Header { entries: events.head(), ..header };
        let mut excerpt = LaneExcerpt::build(LedgerId(1), &events, []);
        assert_eq!(Vec::from_iter(excerpt.events.iter().map(|it| &it.event)), [&claim(1)]);
        assert_eq!(excerpt.verify(LedgerId(1), &header), Ok(()));
        assert!(excerpt.verify(LedgerId(2), &header).is_err());
        excerpt.events.push(excerpt.events[0].clone());
        assert!(excerpt.verify(LedgerId(1), &header).is_err());
        excerpt.events[0].index = 1;
        assert!(excerpt.verify(LedgerId(1), &header).is_err());
    }
}
