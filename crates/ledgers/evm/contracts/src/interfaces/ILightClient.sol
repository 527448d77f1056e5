// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "./IErrors.sol";
import {TreeHead} from "./Types.sol";

/// Verifies aggregate certificates of rules 2. It trusts no committee: the gateway decides which one
/// speaks for a source.
///
/// `constructor(bytes32 network)` reverts with `NoBlsPrecompiles` on a chain without EIP-2537.
interface ILightClient is IErrors {
    event Installed(bytes32 indexed committee);

    /// Stores a committee under its digest. Anybody may call it, and a second call changes nothing.
    /// The last two arguments are ignored if `hasMembers`, as after a join.
    /// @param head The 102 bytes of its `CommitteeHead`.
    /// @param members Its `Members`: a `u32` count, and 208 bytes for each.
    /// @param keys Each member's BLS key, uncompressed as in Zcash: x and y, 96 bytes in all.
    function install(bytes calldata head, bytes calldata members, bytes calldata keys)
        external
        returns (bytes32 committee);

    function network() external view returns (bytes32);

    function isInstalled(bytes32 committee) external view returns (bool);

    /// Whether the keys are stored of the list with this digest, which is a head's `members`.
    function hasMembers(bytes32 members) external view returns (bool);

    /// Reverts unless a quorum of the committee that `certificate` names has signed it.
    /// @param signature The certificate's signature as a `BlsFull`, of 192 bytes.
    function verify(bytes calldata certificate, bytes calldata signature)
        external
        view
        returns (bytes32 checkpointDigest);

    /// Reverts unless `opening` is valid for `peer` under the 230 bytes of `checkpoint` (rule 2.2).
    function openRow(bytes calldata checkpoint, bytes calldata opening, uint16 peer)
        external
        view
        returns (TreeHead memory outbound, TreeHead memory applied);
}
