// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// The size and root of an RFC 9162 tree.
struct TreeHead {
    uint64 size;
    bytes32 root;
}

/// What a lane may carry each second. Each rate is from 1 to 2^36.
struct Budget {
    uint64 bytesPerS;
    uint64 fuelPerS;
}

/// What the gateway trusts about one source (protocol.md, section 6).
struct EpochState {
    uint64 era;
    uint64 epoch;
    /// The least block number of a checkpoint of this epoch: `began` plus one, or 0 without a `began`.
    uint64 minNumber;
    bytes32 committee;
}

/// The values with which the two lanes to and from a peer begin.
struct LaneTerms {
    EpochState epoch;
    /// This and the next two are the limits in the peer's entry.
    uint64 maxClockSkewMs;
    uint32 maxPayload;
    uint32 maxFuel;
    /// The first budgets of the lanes from and to the peer.
    Budget inboundBudget;
    Budget outboundBudget;
    /// The first cap of both directions, for each asset below `firstAssets`. Other caps begin at 0.
    uint96 firstCap;
    uint32 firstAssets;
    bool isPaused;
}

/// The gateway's state for one peer.
struct Lane {
    /// The size of the outbound lane.
    uint64 sent;
    /// What was missing from the outbound token bucket at the time `usedAt`, in seconds.
    uint64 usedBytes;
    uint64 usedFuel;
    uint64 usedAt;
    /// The number of inbound messages that were applied. `appliedRoot` is their root.
    uint64 cursor;
    /// Every reopened leaf has a number below this.
    uint64 reopenedEnd;
    /// The number after that of the peer's last announcement of a limit, or 0.
    uint64 announcedEnd;
    /// How often the reopened leaves were emptied.
    uint32 reopenedGeneration;
    /// How many stops have ended. A vote to stop names this, so a late one has no effect.
    uint32 stopRound;
    bytes32 appliedRoot;
    bool exists;
    /// 0 open, 1 closing, 2 closed (protocol.md, section 7, "Leaving").
    uint8 state;
    bool isPaused;
    bool isStopped;
    /// Whether an adoption has reopened leaves, and is not complete.
    bool isAdopting;
    /// Whether the governors have given an order about the window, and which.
    bool hasWindow;
    bool windowAlwaysBinds;
    uint32 maxPayload;
    uint32 maxFuel;
    uint64 maxClockSkewMs;
    EpochState epoch;
    /// The budget that this ledger grants the peer.
    Budget inboundBudget;
    /// The budget that the peer last announced.
    Budget outboundBudget;
    /// The outbound budget before any announcement.
    Budget firstBudget;
}

/// An asset of the register, and the ERC-20 that stands for it.
struct Listing {
    uint32 asset;
    /// An existing token, which the escrow locks and releases, so this ledger must be the home.
    /// With the zero address, the escrow creates a `Token`, which it burns and mints.
    address token;
    /// The token's base units in one minor unit of the asset. It must be 1 for a new token.
    uint128 unit;
    bool isHome;
    /// At the home: the minor units that the other ledgers hold at first.
    /// The escrow must hold as much of an existing token.
    uint128 openingLocked;
    /// This and the next two describe a new token.
    string name;
    string symbol;
    uint8 decimals;
}

/// A listed asset. `token` is zero for any other.
struct Asset {
    address token;
    bool isMinted;
    bool isHome;
    /// Whether a recovery gives its id to another asset. None of it is then sent or credited, for good.
    bool isRetired;
    /// The id that has taken over its token, positions and claims, or 0, which is always of genesis.
    uint32 successor;
    uint128 unit;
    /// At the home: the minor units that may still be released.
    uint256 locked;
}

/// The limits for one peer and one asset, in minor units (limits.md, "The rules").
struct Exposure {
    int256 position;
    uint96 cap;
    uint256 suspense;
    uint96 announcedCap;
    uint256 room;
}

/// Value in a suspense account. `amount` is 0 unless the claim is open.
struct Claim {
    address account;
    uint96 amount;
    uint32 asset;
    /// The number of the transfer on the outbound lane.
    uint64 transfer;
    /// Whether the lane's closing caused it. Otherwise a refund did.
    bool isFromClosing;
}

/// Calls of `IActions` that take effect together or not at all.
struct Action {
    /// Whose nonces the action takes: every peer that it is about, or else this ledger's own id.
    uint16[] lanes;
    /// The sum of those nonces.
    uint64 nonce;
    /// The submission that causes the calls, if any. It is logged and never read.
    bytes submission;
    bytes[] calls;
}
