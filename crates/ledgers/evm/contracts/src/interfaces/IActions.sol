// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Budget, EpochState, LaneTerms, Listing, TreeHead} from "./Types.sol";

/// The calls of which an action, or the deployer's `setUp`, is made. The proxy takes them in no other way.
///
/// `setCap`, `setBudget` and `setWindow` each send their announcement, if the lanes' state is open.
interface IActions {
    /// Reverts once the block's time has passed the deadline. It is the first call of every limit order's action.
    function checkDeadline(uint64 deadlineMs) external view;

    /// Opens the lanes with `peer`, and sends nothing. After a recovery has replaced the peer's entry, it
    /// begins stopped lanes again with these terms, and keeps their heads, reopened leaves, positions and claims.
    function openLane(uint16 peer, LaneTerms calldata terms) external;

    /// In `setUp`, this takes what the escrow lacks of an existing token from the deployer, by its allowance.
    function listAsset(Listing calldata listing) external;

    /// Ends all payments in a listed asset, before a recovery gives its id to another. Its caps are then zero.
    function retireAsset(uint32 asset) external;

    /// Gives a retired asset's token, positions and claims to a greater id that was never listed.
    /// @param ledgers The number of ledgers in the register.
    function moveAsset(uint32 asset, uint32 successor, uint16 ledgers) external;

    /// Mints `amount` of a token that the escrow created for each of `holders`. Only `setUp` may do this.
    function mintOpening(uint32 asset, address[] calldata holders, uint128 amount) external;

    function setCap(uint16 peer, uint32 asset, uint96 cap) external;

    function setBudget(uint16 peer, Budget calldata budget) external;

    function setWindow(uint16 peer, bool alwaysBinds) external;

    function setPaused(uint16 peer, bool isPaused) external;

    /// Pays the whole of an open claim, which must have this asset and amount.
    function payOut(uint16 peer, uint64 claim, uint32 asset, address to, uint96 amount) external;

    /// Drops the open claims of `start..end`, the last of which must have been made.
    function dismiss(uint16 peer, uint64 start, uint64 end) external;

    /// Announces again the caps of the assets `start..end`, the budget, and the window if one was ever set.
    function announceLimits(uint16 peer, uint32 start, uint32 end) external;

    /// Ends a stop without an adoption.
    function liftStop(uint16 peer) external;

    /// Adds at most 256 of an adoption's leaves to the reopened ones. The lane must be stopped.
    function reopen(uint16 peer, bytes32[] calldata leaves) external;

    /// Completes the adoption of a later era on a stopped lane whose root is `appliedRoot`, and ends the stop.
    /// If the cursor moves back over an announced limit, the peer's caps and budget are the first ones again.
    /// @param disclaims Whether to send the disclaimer of message `from.size - 1`.
    function adopt(uint16 peer, bytes32 appliedRoot, EpochState calldata epoch, TreeHead calldata from, bool disclaims)
        external;

    /// Raises the lanes' state: to 1, so that they take no new sends, or to 2, so that their heads never change.
    /// Naming the present state changes nothing.
    function setState(uint16 peer, uint8 state) external;

    /// Makes a claim of a transfer that a closed lane left without an outcome (protocol.md, rule 8.7).
    function claimUnsettled(uint16 peer, uint64 transfer, address account, uint32 asset, uint96 amount) external;

    /// Raises the greatest version of the rules that a peer's committee may have.
    function setRules(uint16 newRules) external;

    function setLightClient(address client) external;

    /// Replaces the gateway's code, as in OpenZeppelin's `UUPSUpgradeable`. The rest of the action runs the old code.
    function upgradeToAndCall(address implementation, bytes calldata data) external;
}
