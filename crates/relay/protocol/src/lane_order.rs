//! One order that makes the same changes to many of a ledger's inbound lanes (protocol.md, rules 7.4
//! and 7.5).

use alloc::vec::Vec;
use core::ops::Range;

use crate::{
    Deadline, Decode, DecodeError, Digest, Encode, Genesis, Lane, LedgerId, LimitChange,
    MAX_LEDGERS, MAX_MEMBERS, NetworkId, Reader, Signature, VerifyError,
};

/// The most changes in an order.
const MAX_CHANGES: usize = 1024;
/// The most limit orders for which one order may stand.
const MAX_ORDERS: usize = 16_384;

/// An unverified order that stands for one [`LimitOrder`](crate::LimitOrder) for each lane and change.
/// Either all of them take effect, or none does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneOrder {
    /// The ledger whose governors give it.
    pub destination: LedgerId,
    /// Each lane's source, ascending, with the number that the first change takes on that lane.
    pub lanes: Vec<(LedgerId, u64)>,
    /// When it becomes void.
    pub deadline: Deadline,
    /// The changes to each lane, in order.
    pub changes: Vec<LimitChange>,
    /// The revision of the ledger's keys that the approvals claim to be of (rule 5.12).
    pub revision: u32,
    /// The governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

impl LaneOrder {
    /// The digest that a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        self.digest_with(network, self.deadline)
    }

    /// See [`LimitOrder::identity`](crate::LimitOrder::identity).
    pub fn identity(&self, network: NetworkId) -> Digest {
        self.digest_with(network, Deadline::NONE)
    }

    fn digest_with(&self, network: NetworkId, deadline: Deadline) -> Digest {
        let order = (network, self.destination, &self.lanes, deadline, &self.changes);
        Digest::tagged("tidewater/lane-order/1", &order.to_bytes())
    }

    /// Each lane, with the numbers that the changes take on it.
    pub fn numbers(&self) -> impl Iterator<Item = (Lane, Range<u64>)> {
        self.lanes.iter().map(|&(source, first)| {
            let end = first.saturating_add(self.changes.len() as u64);
            (Lane { source, destination: self.destination }, first..end)
        })
    }

    /// Checks its lists (rule 7.4). No allowed change can make another invalid, so all can be checked
    /// before the first is made.
    pub fn check(&self) -> Result<(), DecodeError> {
        use LimitChange::{Close, Pause, Resume, SetBudget, SetCap};
        let Self { lanes, changes, .. } = self;
        let is_valid = lanes.is_sorted_by(|a, b| a.0 < b.0)
            && changes.len() <= MAX_CHANGES
            && (1..=MAX_ORDERS).contains(&(lanes.len() * changes.len()))
            && changes.iter().all(|it| matches!(it, SetCap { .. } | Pause | Resume | SetBudget(_)));
        let closes_one_lane = matches!((&lanes[..], &changes[..]), ([_], [Close { .. }]));
        (is_valid || closes_one_lane)
            .then_some(())
            .ok_or(DecodeError::Invalid("lanes or changes of an order"))
    }

    /// Checks that enough of the destination's governors approved.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        let keys = genesis.keys(self.destination)?;
        keys.verify_governors(&self.digest(genesis.network), &self.approvals)
            .map_err(|error| genesis.explain(self.destination, self.revision, error))
    }
}

impl Encode for LaneOrder {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.destination, &self.lanes, self.deadline, &self.changes).encode(out);
        (self.revision, &self.approvals).encode(out);
    }
}

impl Decode for LaneOrder {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (destination, lanes) = (reader.read()?, reader.list(MAX_LEDGERS)?);
        let (deadline, changes) = (reader.read()?, reader.list(MAX_CHANGES)?);
        let (revision, approvals) = (reader.read()?, reader.list(MAX_MEMBERS)?);
        let order = Self { destination, lanes, deadline, changes, revision, approvals };
        order.check().map(|()| order)
    }
}
