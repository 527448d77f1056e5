// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

/// The errors of all the contracts, so that any one ABI decodes a revert of any of them.
/// Those without a comment have the meaning of the same name in protocol.md.
interface IErrors {
    error Malformed();
    error OutsideTree();
    error ProofShape();
    error WrongRoot();
    error WrongNetwork();
    error WrongLane();
    error WrongCommittee();
    error WrongRules();
    error LaneCount();
    error BitmapLength();
    error NoSuchSeat();
    error TooFewSigners(uint256 found, uint256 needed);
    error BadSignature();
    error OtherEra(uint64 found, uint64 expected);
    error EraReached();
    error EpochOver(uint64 found, uint64 expected);
    error EpochAhead(uint64 found, uint64 expected);
    error BeforeHandover();
    error TimeAhead(uint64 timeMs);
    error NotAHandover();
    error CommitteeTooSmall();
    error RulesAhead(uint16 found);
    error Diverges();
    error Leaving(uint16 peer);
    error Closed(uint16 peer);
    error TooManyClaims(uint16 peer);
    error NoDeadline();
    error OrderExpired(uint64 deadlineMs);

    /// The chain lacks the precompiles of EIP-2537.
    error NoBlsPrecompiles();
    /// The certificate holds Ed25519 votes.
    error NotAggregate();
    /// Nobody has installed this committee in the light client yet.
    error UnknownCommittee(bytes32 digest);
    /// The keys of more than 190 members do not fit in a contract's code.
    error CommitteeTooLarge();
    /// The peer claims to have applied messages that this chain did not send.
    error NeverSent();
    /// No action has opened the lanes with this peer.
    error NoLane(uint16 peer);
    /// The governors have paused the inbound lane.
    error Paused(uint16 peer);
    /// The sealers or the owner have stopped the inbound lane.
    error Stopped(uint16 peer);
    /// A delivery must be a transaction of its own, from an account without code.
    error NotDirect();
    /// The gas does not suffice for even one message.
    error TooLittleGas();
    /// A token or a recipient called the gateway, other than for the one message that a recipient may send.
    error Reentered();

    /// The address is empty, has over 64 bytes, or is not the ERC-7930 address of a ledger's account.
    error BadRecipient();
    /// The reference, text or input exceeds the destination's `max_payload`.
    error TooLarge(uint256 found, uint256 limit);
    /// The fuel exceeds the destination's `max_fuel`.
    error TooMuchFuel(uint256 found, uint256 limit);
    /// The destination's budget is used up for now.
    error OverBudget(uint16 peer);
    /// The transfer exceeds the room under the destination's cap.
    error OverCap(uint256 room);
    /// No token is listed for this asset.
    error UnknownAsset(uint32 asset);
    /// An amount must be below 2^96 minor units.
    error AmountTooLarge();
    /// The token moved another amount than it was asked to.
    error InexactTransfer();
    /// No message carries the chain's own coin.
    error ValueNotSupported();
    /// The message that is being applied may cause no further one.
    error NoHopsLeft();
    /// Only the recipient of a call may reply, and only to its sender.
    error NothingToReplyTo();

    /// The caller lacks the role that this function needs.
    error Unauthorized(address caller);
    /// The deployer has not finished setting the gateway up.
    error NotStarted();
    /// The gateway has been set up.
    error AlreadyStarted();
    /// An argument of a deployment or of an action is out of its range.
    error InvalidArgument();
    /// A sealer may log 64 notes in a block.
    error TooManyNotes();
    /// The action does not have its lane's next nonce.
    error WrongNonce(uint64 found, uint64 expected);
    /// The action lacks the votes of a quorum of the sealers, or the owner's.
    error NotApproved(uint256 sealers, bool hasOwner);
    /// No new sealers are proposed, or their delay has not passed.
    error NotDue();
    /// This call needs a stopped lane.
    error NotStopped(uint16 peer);
    /// Only the adoption that has begun can end this stop.
    error AwaitsAdoption(uint16 peer);
    /// The asset or its token is listed already.
    error AlreadyListed();
    /// The escrow holds less of the token than would count as locked.
    error Unbacked(uint256 held, uint256 needed);
    /// No such claim is open.
    error WrongClaim();
    /// The payee cannot be credited, for this reason of ledger.md.
    error CannotPayOut(uint8 reason);
}
