//! A destination's limits on one inbound lane, and the signed orders by which its governors change
//! them (docs/operating/limits.md). A lane's orders are numbered, so none can be replayed.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::ops::{Range, RangeInclusive};

use crate::{
    AccountAddress, AssetId, Bytes, Confirmation, Deadline, Decode, DecodeError, Digest, Encode,
    Era, Genesis, Lane, LostTransfer, MAX_MEMBERS, NetworkId, Reader, Sequence, Signature,
    SigningKey, VerifyError, canonical,
};

/// The largest cap. Sums of caps and positions stay far within 128 bits.
pub const MAX_CAP: u128 = (1 << 96) - 1;

/// The largest amount that one transfer or pay-out may have, in minor units.
pub const MAX_AMOUNT: u128 = MAX_CAP;

/// The most sponsors that one order may name.
pub const MAX_SHARES: usize = 1024;

/// The shares of disk that a lane may have, in bytes of cost.
pub const QUEUE_BYTES: RangeInclusive<u64> = 1 << 20..=1 << 50;

/// The byte before an order's proof. No list of approvals begins with it.
const PROOF_MARK: u8 = 253;

/// The rate limit that a destination sets for one source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// Bytes a second, as the cost function counts a message's bytes.
    pub bytes_per_s: u64,
    /// Units of contract fuel a second.
    pub fuel_per_s: u64,
}

canonical!(struct Budget { bytes_per_s, fuel_per_s });

impl Default for Budget {
    /// It carries 20,000 ordinary messages a second, of which one in twenty is a call.
    fn default() -> Self {
        Self { bytes_per_s: 12 << 20, fuel_per_s: 12_000_000 }
    }
}

impl Budget {
    /// The largest rate.
    pub const MAX_PER_S: u64 = 1 << 36;

    /// Whether both rates are from 1 to [`MAX_PER_S`](Self::MAX_PER_S).
    pub fn is_valid(&self) -> bool {
        [self.bytes_per_s, self.fuel_per_s].iter().all(|rate| (1..=Self::MAX_PER_S).contains(rate))
    }
}

/// A sponsor's weight and storage quota, which the ledger's governors set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The sponsor's number.
    pub sponsor: u64,
    /// The sponsor's weight in the fair queue for a contended budget. The default is 1.
    pub weight: u16,
    /// The sponsor's quota of persistent state in bytes, if that is more than the default.
    pub quota: u64,
}

canonical!(struct Share { sponsor, weight, quota });

/// Why a lane is paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Pause {
    #[error("the destination's governors have paused it")]
    Governors,
    #[error("its source has not acknowledged the refunds that it caused")]
    UnacknowledgedRefunds,
    #[error("its source has sent more than its budget allows")]
    OverBudget,
    #[error("its suspense account holds too many claims, which governors must pay or dismiss")]
    TooManyClaims,
    #[error("no signed header of its source has confirmed the messages that were applied")]
    Unconfirmed,
    #[error("an earlier release restored its destination, which has yet to be reconciled")]
    Restored,
    #[error("its destination has closed it for good")]
    Closed,
}

canonical!(enum Pause {
    0 => Governors, 1 => UnacknowledgedRefunds, 2 => OverBudget, 3 => TooManyClaims,
    4 => Unconfirmed, 5 => Restored, 6 => Closed,
});

impl Pause {
    /// Every cause, by its tag.
    pub const ALL: [Self; 7] = [
        Self::Governors,
        Self::UnacknowledgedRefunds,
        Self::OverBudget,
        Self::TooManyClaims,
        Self::Unconfirmed,
        Self::Restored,
        Self::Closed,
    ];
}

/// What a [`LimitOrder`] does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LimitChange {
    /// Sets one asset's cap.
    SetCap {
        /// The asset.
        asset: AssetId,
        /// The highest position that a credit may lead to.
        cap: u128,
    },
    /// Stops applying the lane's messages.
    Pause,
    /// Ends a pause.
    Resume,
    /// Pays one claim on the lane's suspense account, whatever the cap.
    PayOut {
        /// The claim's number.
        claim: u64,
        /// The claim's asset.
        asset: AssetId,
        /// The account to credit, on the lane's destination.
        to: AccountAddress,
        /// The claim's amount.
        amount: u128,
    },
    /// Drops claims without paying them. Their value stays in the suspense account.
    Dismiss {
        /// The claims' numbers. Those that are settled already are left out.
        claims: Range<u64>,
    },
    /// A pay-out of an earlier release, which named no claim. It takes from the payee's claims, and
    /// then from the oldest. A ledger executes it so that old blocks replay, but admits no new one.
    PayOutWithoutClaim {
        /// The asset.
        asset: AssetId,
        /// The account that was credited.
        to: AccountAddress,
        /// The amount.
        amount: u128,
    },
    /// Sets the lane's budget. On a ledger's lane to itself, it is that of the ledger's own users.
    SetBudget(Budget),
    /// Sets some sponsors' weights and quotas. Only for a ledger's lane to itself.
    SetShares {
        /// The new shares: at most [`MAX_SHARES`].
        shares: Vec<Share>,
    },
    /// An earlier release's request that the source keep the lane's messages from this one on. A ledger
    /// announces it so that old blocks replay, but admits no new one.
    HoldFrom(Option<Sequence>),
    /// An earlier release's limit on such a hold. It has no effect, and a ledger admits no new one.
    SetHoldLimit {
        /// Their most bytes, as the cost function counts them.
        bytes: u64,
    },
    /// [Withdrawn](Self::is_withdrawn). It went on without messages of which no copy was left.
    Skip {
        /// The cursor.
        from: Sequence,
        /// The source's own word on the messages before the new cursor, so that no order can move the
        /// cursor off the true lane.
        to: Box<Confirmation>,
    },
    /// Withdrawn. It debited the senders of lost transfers of the reverse lane.
    DebitLost(Vec<LostTransfer>),
    /// Withdrawn. It made claims of lost transfers that the lane could not bring again.
    ClaimLost(Vec<LostTransfer>),
    /// Sets the reverse lane's share of this ledger's disk. On a ledger's lane to itself, it is that of
    /// every outbound lane which has none of its own.
    SetQueue {
        /// The most cost that may wait, within [`QUEUE_BYTES`].
        bytes: u64,
    },
    /// Chooses whether the source queues the lane's messages while this ledger is out.
    SetWindow {
        /// If true, no outage lifts the lane's window, and senders wait instead.
        always_binds: bool,
    },
    /// Closes the lane and its reverse for good (protocol.md, rule 8.5). Only a
    /// [`LaneOrder`](crate::LaneOrder) can hold it.
    Close {
        /// The first message of the reverse lane that becomes a claim, if it is a transfer.
        from: Sequence,
    },
}

canonical!(enum LimitChange {
    0 => SetCap { asset, cap }, 1 => Pause, 2 => Resume, 3 => PayOutWithoutClaim { asset, to, amount },
    4 => SetBudget(budget), 5 => SetShares { shares }, 6 => PayOut { claim, asset, to, amount },
    7 => Dismiss { claims }, 8 => HoldFrom(sequence), 9 => SetHoldLimit { bytes }, 10 => Skip { from, to },
    11 => DebitLost(transfers), 12 => ClaimLost(transfers), 13 => SetQueue { bytes },
    14 => SetWindow { always_binds }, 16 => Close { from },
});

impl LimitChange {
    /// The asset, payee and amount, if this is a pay-out.
    pub fn payment(&self) -> Option<(AssetId, AccountAddress, u128)> {
        match *self {
            Self::PayOut { asset, to, amount, .. }
            | Self::PayOutWithoutClaim { asset, to, amount } => Some((asset, to, amount)),
            _ => None,
        }
    }

    /// Whether it belongs to the restores that lost blocks, and so no ledger executes it.
    pub fn is_withdrawn(&self) -> bool {
        matches!(self, Self::Skip { .. } | Self::DebitLost(_) | Self::ClaimLost(_))
    }

    /// Whether a closed lane still takes it (protocol.md, rule 8.8).
    pub fn suits_closed_lane(&self) -> bool {
        matches!(self, Self::Close { .. } | Self::PayOut { .. } | Self::Dismiss { .. })
    }

    /// What the lane's source must learn of this change, if anything.
    pub fn announcement(&self) -> Option<Announcement> {
        match *self {
            Self::SetCap { asset, cap } => Some(Announcement::Cap { asset, cap }),
            Self::SetBudget(budget) => Some(Announcement::Budget(budget)),
            Self::SetWindow { always_binds } => Some(Announcement::Window { always_binds }),
            Self::HoldFrom(sequence) => Some(Announcement::HoldFrom(sequence)),
            _ => None,
        }
    }
}

/// A limit that a destination announces to a source, as a message on the reverse lane, so that an
/// honest source can keep within it. It causes no reply, and affects only the lane to the
/// announcer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Announcement {
    /// One asset's new cap.
    Cap {
        /// The asset.
        asset: AssetId,
        /// The highest position that a credit may lead to.
        cap: u128,
    },
    /// The lane's new budget.
    Budget(Budget),
    /// An earlier release's [`LimitChange::HoldFrom`]. It has no effect.
    HoldFrom(Option<Sequence>),
    /// An earlier release restored the announcer from a backup. It only dates the later messages.
    Restored {
        /// The era that the restore began, so that no lost message equals this one.
        era: Era,
    },
    /// The destination's [`LimitChange::SetWindow`].
    Window {
        /// Whether no outage lifts the lane's window.
        always_binds: bool,
    },
}

canonical!(enum Announcement {
    0 => Cap { asset, cap }, 1 => Budget(budget), 2 => HoldFrom(sequence), 3 => Restored { era },
    4 => Window { always_binds },
});

/// A signed order of the governors of `lane.destination`. The lane's source cannot affect it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LimitOrder {
    /// The inbound lane.
    pub lane: Lane,
    /// How many orders for this lane came before it.
    pub number: u64,
    /// When it becomes void.
    pub deadline: Deadline,
    /// The change that is ordered.
    pub change: LimitChange,
    /// Empty, or the [`NonDelivery`](crate::NonDelivery) that a pay-out needs. No signature covers it.
    pub proof: Bytes,
    /// The destination's governors' indices, ascending, and their signatures.
    pub approvals: Vec<(u16, Signature)>,
}

impl Encode for LimitOrder {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.lane, self.number, self.deadline, &self.change).encode(out);
        if !self.proof.is_empty() {
            (PROOF_MARK, &self.proof).encode(out);
        }
        self.approvals.encode(out);
    }
}

impl Decode for LimitOrder {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (lane, number, deadline, change) = reader.read()?;
        // This order has the form of rules 1, which cannot close a lane.
        if let LimitChange::Close { .. } = change {
            return Err(DecodeError::Invalid("change of a limit order"));
        }
        let has_proof = reader.skip_prefix(&[PROOF_MARK]);
        let proof: Bytes = if has_proof { reader.read()? } else { Bytes::new() };
        if has_proof && proof.is_empty() {
            return Err(DecodeError::Invalid("proof of a limit order"));
        }
        Ok(Self { lane, number, deadline, change, proof, approvals: reader.list(MAX_MEMBERS)? })
    }
}

impl LimitOrder {
    /// An order that nobody has approved yet, with the [latest](Deadline::LATEST) deadline.
    pub fn new(lane: Lane, number: u64, change: LimitChange) -> Self {
        let (deadline, proof, approvals) = (Deadline::LATEST, Bytes::new(), Vec::new());
        Self { lane, number, deadline, change, proof, approvals }
    }

    /// The digest that a governor signs.
    pub fn digest(&self, network: NetworkId) -> Digest {
        self.digest_with(network, self.deadline)
    }

    /// The digest by which a ledger remembers it. Orders that differ only in their deadlines are the same.
    pub fn identity(&self, network: NetworkId) -> Digest {
        self.digest_with(network, Deadline::NONE)
    }

    fn digest_with(&self, network: NetworkId, deadline: Deadline) -> Digest {
        let order = (network, self.lane, self.number, deadline, &self.change);
        Digest::tagged("tidewater/limit-order/3", &order.to_bytes())
    }

    /// Adds the approval of the destination's governor number `index`.
    pub fn approve(&mut self, network: NetworkId, index: u16, key: &SigningKey) {
        self.approvals.retain(|(other, _)| *other != index);
        self.approvals.push((index, key.sign_digest(&self.digest(network))));
        self.approvals.sort();
    }

    /// Checks that a quorum of the destination's governors approved.
    pub fn verify(&self, genesis: &Genesis) -> Result<(), VerifyError> {
        let keys = genesis.keys(self.lane.destination)?;
        keys.verify_governors(&self.digest(genesis.network), &self.approvals)
    }
}
