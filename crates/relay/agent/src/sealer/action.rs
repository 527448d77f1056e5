//! Actions: lists of calls that the gateway makes together, once the sealers and the owner have voted
//! for them. The types mirror `Types.sol` and `IActions.sol`, which describe each field.

use std::ops::Range;

use tidewater_protocol::{
    AssetId, Budget, Bytes, Digest, Epoch, Era, LaneState, LedgerId, LightClient, Sequence,
    TreeHead,
};

/// Calls that take effect together or not at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Action {
    /// Every peer that the action is about. It takes the nonce of each, and so voids its rivals' votes.
    pub lanes: Vec<LedgerId>,
    /// The sum of those nonces.
    pub nonce: u64,
    /// The encoded `Submission` that causes the calls. It is empty if there is none.
    pub submission: Bytes,
    /// The calls, in order.
    pub calls: Vec<ActionCall>,
}

impl Action {
    /// Whether the sealers' votes alone do not suffice.
    pub fn needs_owner(&self) -> bool {
        let only_announces =
            self.calls.iter().all(|it| matches!(it, ActionCall::AnnounceLimits { .. }));
        !(only_announces && self.submission.is_empty())
    }

    /// The deadline of its limit order, if it has one, and its other calls.
    pub fn split_deadline(&self) -> (Option<u64>, &[ActionCall]) {
        match &self.calls[..] {
            [ActionCall::CheckDeadline { deadline_ms }, rest @ ..] => (Some(*deadline_ms), rest),
            calls => (None, calls),
        }
    }

    /// Whether at most one of the two can be executed, because they concern the same lane.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        other.lanes.iter().any(|it| self.lanes.contains(it))
    }

    /// Whether all that it does is to let a stopped lane run again.
    pub(super) fn lifts_stop(&self) -> bool {
        self.submission.is_empty()
            && matches!(self.calls[..], [ActionCall::LiftStop { .. } | ActionCall::OpenLane { .. }])
    }
}

/// One call of `IActions`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "`IActions.sol` describes the function of each name")]
pub enum ActionCall {
    CheckDeadline {
        deadline_ms: u64,
    },
    OpenLane {
        peer: LedgerId,
        terms: LaneTerms,
    },
    ListAsset(Listing),
    RetireAsset(AssetId),
    MoveAsset {
        asset: AssetId,
        successor: AssetId,
        ledgers: u16,
    },
    SetCap {
        peer: LedgerId,
        asset: AssetId,
        cap: u128,
    },
    SetBudget {
        peer: LedgerId,
        budget: Budget,
    },
    SetWindow {
        peer: LedgerId,
        always_binds: bool,
    },
    SetPaused {
        peer: LedgerId,
        is_paused: bool,
    },
    PayOut {
        peer: LedgerId,
        claim: u64,
        asset: AssetId,
        to: [u8; 20],
        amount: u128,
    },
    Dismiss {
        peer: LedgerId,
        claims: Range<u64>,
    },
    AnnounceLimits {
        peer: LedgerId,
        assets: Range<u32>,
    },
    LiftStop {
        peer: LedgerId,
    },
    Reopen {
        peer: LedgerId,
        leaves: Vec<Digest>,
    },
    Adopt {
        peer: LedgerId,
        applied_root: Digest,
        epoch: LaneEpoch,
        from: TreeHead,
        disclaims: bool,
    },
    SetState {
        peer: LedgerId,
        state: LaneState,
    },
    ClaimUnsettled {
        peer: LedgerId,
        transfer: Sequence,
        account: [u8; 20],
        asset: AssetId,
        amount: u128,
    },
    /// The calldata of any other call, such as one that replaces a contract. The host ignores it.
    Other(Bytes),
}

/// What the gateway trusts about one source: the contracts' `EpochState`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneEpoch {
    /// The source's era.
    pub era: Era,
    /// The source's epoch.
    pub epoch: Epoch,
    /// The least block number of a checkpoint of that epoch.
    pub min_number: u64,
    /// The digest of that epoch's committee.
    pub committee: Digest,
}

impl From<&LightClient> for LaneEpoch {
    fn from(client: &LightClient) -> Self {
        Self {
            era: client.era(),
            epoch: client.epoch(),
            min_number: client.chain().handovers.last().map_or(0, |it| it.height().next().0),
            committee: client.committee().digest(),
        }
    }
}

/// The values with which the two lanes to and from a peer begin.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "`Types.sol` describes the field of each name")]
pub struct LaneTerms {
    pub epoch: LaneEpoch,
    pub max_clock_skew_ms: u64,
    pub max_payload: u32,
    pub max_fuel: u32,
    pub inbound_budget: Budget,
    pub outbound_budget: Budget,
    pub first_cap: u128,
    pub first_assets: u32,
    pub is_paused: bool,
}

/// An asset for which the escrow creates a token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// The asset.
    pub asset: AssetId,
    /// The token's name and symbol.
    pub name: String,
    /// The token's decimals, which are the asset's.
    pub decimals: u8,
    /// Whether this ledger is its home.
    pub is_home: bool,
    /// At the home, the minor units that the other ledgers hold.
    pub opening_locked: u128,
}
