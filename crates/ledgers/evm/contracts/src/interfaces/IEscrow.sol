// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "./IErrors.sol";
import {Asset, Claim, Exposure} from "./Types.sol";

/// Holds the tokens, the right to mint, and the caps, positions and claims of limits.md.
/// These are its views. Only the gateway may call its other functions.
///
/// `constructor(address gateway)` takes the address that the gateway's proxy will have.
interface IEscrow is IErrors {
    event Listed(uint32 indexed asset, address token);
    event Retired(uint32 indexed asset);
    event ClaimMade(uint16 indexed peer, uint64 number, address indexed account, uint32 asset, uint96 amount);
    event ClaimPaid(uint16 indexed peer, uint64 number, address to);
    event ClaimDismissed(uint16 indexed peer, uint64 number);

    function gateway() external view returns (address);

    function assetOf(uint32 asset) external view returns (Asset memory);

    function exposure(uint16 peer, uint32 asset) external view returns (Exposure memory);

    function claimOf(uint16 peer, uint64 number) external view returns (Claim memory);

    /// How many claims the lane from `peer` has ever had, and how many are open.
    function claimCounts(uint16 peer) external view returns (uint64 made, uint64 open);

    /// Whether 65,536 claims are open, so that the lane takes no delivery.
    function hasTooManyClaims(uint16 peer) external view returns (bool);
}
