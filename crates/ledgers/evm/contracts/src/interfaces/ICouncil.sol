// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "./IErrors.sol";
import {Action} from "./Types.sol";

/// Counts the votes of the sealers and of the owner, and passes their decisions to the gateway.
/// Of n sealers, f = (n - 1) / 3 may be faulty, and q = n - f are a quorum.
/// The owner is that of OpenZeppelin's `Ownable2Step`, and is never a sealer.
///
/// `constructor(address gateway, address owner, address[] sealers, uint64 delayS)` takes the address that
/// the gateway's proxy will have, 1 to 64 distinct accounts, and the delay of their replacement, above 0.
interface ICouncil is IErrors {
    event Voted(bytes32 indexed subject, address indexed voter);
    event SealersProposed(address[] sealers, uint256 dueAt);
    event SealersReplaced(address[] sealers);

    /// Votes for the action with this hash, as a sealer or as the owner. A second vote changes nothing.
    function vote(bytes32 action) external;

    /// Carries out an action that has the sum of its lanes' nonces, and the votes of q sealers and of the owner.
    /// One that has calls, all of them `announceLimits`, and no submission, needs no owner. Nor does one with neither,
    /// about one lane that is stopped or closed, or was never opened. Anybody may call this.
    function execute(Action calldata action) external;

    /// Votes to stop the lane from `source`, which the owner or f + 1 sealers do. It has no effect if the
    /// lane is stopped, or if `round` is not its `stopRound`.
    function stop(uint16 source, uint32 round) external;

    /// As the owner, proposes as many accounts as there are now, in place of any earlier proposal.
    /// An empty list only withdraws that.
    function proposeSealers(address[] calldata accounts) external;

    /// Installs the proposed accounts once the delay has passed. Anybody may call this.
    function replaceSealers() external;

    /// `keccak256(abi.encode(block.chainid, gateway, lanes, nonce, submission, calls))`.
    function hashOf(Action calldata action) external view returns (bytes32);

    /// The subject of votes to stop: `keccak256(abi.encode(source, round))`.
    function stopSubject(uint16 source, uint32 round) external pure returns (bytes32);

    /// How many of the present sealers have voted for `subject`, and whether the present owner has.
    function votes(bytes32 subject) external view returns (uint256 count, bool hasOwner);

    function hasVoted(bytes32 subject, address voter) external view returns (bool);

    /// How many actions have named this lane.
    function nonces(uint16 lane) external view returns (uint64);

    function sealers() external view returns (address[] memory);

    function isSealer(address account) external view returns (bool);

    function proposedSealers() external view returns (address[] memory accounts, uint256 dueAt);

    function delayS() external view returns (uint64);

    function gateway() external view returns (address);
}
