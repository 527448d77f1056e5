//! A limit order of either kind, and what its lanes' numbers show of its effect (limits.md, "Orders").

use std::ops::Range;

use tidewater_protocol::{
    Deadline, Digest, Lane, LaneOrder, LimitChange, LimitOrder, NetworkId, Signature, Submission,
};

/// An order about the lanes into one ledger.
#[derive(Clone)]
pub enum Order {
    /// One change of one lane.
    Single(LimitOrder),
    /// The same changes of several lanes.
    Lanes(LaneOrder),
}

impl Order {
    /// The order, as a ledger takes it.
    pub fn to_submission(&self) -> Submission {
        match self.clone() {
            Self::Single(order) => Submission::LimitOrder(order),
            Self::Lanes(order) => Submission::LaneOrder(order),
        }
    }

    /// The digest that a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        match self {
            Self::Single(order) => order.digest(network),
            Self::Lanes(order) => order.digest(network),
        }
    }

    /// Each lane, with the numbers that the order takes on it. There is at least one.
    pub fn numbers(&self) -> Vec<(Lane, Range<u64>)> {
        match self {
            Self::Single(order) => vec![(order.lane, order.number..order.number.saturating_add(1))],
            Self::Lanes(order) => order.numbers().collect(),
        }
    }

    /// What it does to each of its lanes.
    pub fn changes(&self) -> &[LimitChange] {
        match self {
            Self::Single(order) => std::slice::from_ref(&order.change),
            Self::Lanes(order) => &order.changes,
        }
    }

    /// When it becomes void.
    pub fn deadline(&self) -> Deadline {
        let (Self::Single(LimitOrder { deadline, .. }) | Self::Lanes(LaneOrder { deadline, .. })) =
            self;
        *deadline
    }

    /// The governors' signatures so far.
    pub fn approvals(&mut self) -> &mut Vec<(u16, Signature)> {
        let (Self::Single(LimitOrder { approvals, .. }) | Self::Lanes(LaneOrder { approvals, .. })) =
            self;
        approvals
    }

    /// Whether no later order can undo it: a claim is settled, and a lane closed, for good. Any other
    /// change can be ordered by others in the same words, so "executed" does not show that it is in effect.
    pub fn is_lasting(&self) -> bool {
        matches!(
            self.changes(),
            [LimitChange::PayOut { .. } | LimitChange::Dismiss { .. } | LimitChange::Close { .. }]
        )
    }

    /// The first of its numbers that has been used, given the `next` number of each of its lanes.
    pub fn taken_number(&self, next: &[u64]) -> Option<u64> {
        let firsts = self.numbers().into_iter().map(|(_, own)| own.start);
        firsts.zip(next).find_map(|(first, next)| (first < *next).then_some(first))
    }

    /// How many orders its lanes have had since, given the `next` number of each.
    pub fn later_orders(&self, next: &[u64]) -> u64 {
        self.numbers().iter().zip(next).map(|((_, own), next)| next.saturating_sub(own.end)).sum()
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::LedgerId;

    use super::*;

    #[test]
    fn an_order_is_overtaken_by_another_on_any_of_its_lanes() {
        let order = Order::Lanes(LaneOrder {
            destination: LedgerId(0),
            lanes: vec![(LedgerId(1), 3), (LedgerId(2), 7)],
            deadline: Deadline::LATEST,
            changes: vec![LimitChange::Pause, LimitChange::Resume],
            revision: 0,
            approvals: Vec::new(),
        });
        assert_eq!([[3, 7], [3, 8]].map(|it| order.taken_number(&it)), [None, Some(7)]);
        assert_eq!([[5, 9], [6, 11]].map(|it| order.later_orders(&it)), [0, 3]);
    }
}
