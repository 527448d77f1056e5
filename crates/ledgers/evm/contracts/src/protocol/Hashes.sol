// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";
import {Span} from "./Span.sol";

/// Tagged digests, and the hashes of RFC 9162 trees (protocol.md, sections 1 and 2).
library Hashes {
    bytes32 internal constant EMPTY_ROOT = 0xe3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855;

    /// SHA-256, without the copy that the built-in function makes.
    function sha(bytes memory data) internal view returns (bytes32 hash) {
        assembly ("memory-safe") {
            if iszero(staticcall(gas(), 2, add(data, 32), mload(data), 0, 32)) { revert(0, 0) }
            hash := mload(0)
        }
    }

    function tagged(bytes memory tag, bytes memory data) internal pure returns (bytes32) {
        return sha256(abi.encodePacked(uint8(tag.length), tag, data));
    }

    /// A `MessageId` as a number of twelve bytes.
    function messageId(uint16 source, uint16 destination, uint64 sequence) internal pure returns (uint256) {
        return (uint256(source) << 80) | (uint256(destination) << 64) | sequence;
    }

    /// The leaf of a message, without allocating.
    function leaf(uint256 id, bytes memory body) internal view returns (bytes32 hash) {
        assembly ("memory-safe") {
            let input := mload(0x40)
            mstore(input, shl(152, id))
            mcopy(add(input, 13), add(body, 32), mload(body))
            if iszero(staticcall(gas(), 2, input, add(mload(body), 13), 0, 32)) { revert(0, 0) }
            hash := mload(0)
        }
    }

    /// The same for a body in the calldata.
    function leaf(uint256 id, Span body) internal view returns (bytes32 hash) {
        bytes calldata data = body.toBytes();
        assembly ("memory-safe") {
            let input := mload(0x40)
            mstore(input, shl(152, id))
            calldatacopy(add(input, 13), data.offset, data.length)
            if iszero(staticcall(gas(), 2, input, add(data.length, 13), 0, 32)) { revert(0, 0) }
            hash := mload(0)
        }
    }

    function node(bytes32 left, bytes32 right) internal view returns (bytes32 hash) {
        assembly ("memory-safe") {
            let input := mload(0x40)
            mstore8(input, 1)
            mstore(add(input, 1), left)
            mstore(add(input, 33), right)
            if iszero(staticcall(gas(), 2, input, 65, 0, 32)) { revert(0, 0) }
            hash := mload(0)
        }
    }

    /// The root to which an indexed path leads from `hash`, as leaf `index` of `size` (RFC 9162, section 2.1.3.2).
    function climb(bytes32 hash, uint256 index, uint256 size, Span path) internal view returns (bytes32) {
        require(index < size, IErrors.OutsideTree());
        uint256 used;
        for (uint256 last = size - 1; last > 0; (index, last) = (index >> 1, last >> 1)) {
            // The last node of a level has no sibling if it is a left child.
            if (index == last && index & 1 == 0) continue;
            require(used < path.length(), IErrors.ProofShape());
            bytes32 sibling = path.digest(used);
            hash = index & 1 == 1 ? node(sibling, hash) : node(hash, sibling);
            used += 32;
        }
        require(used == path.length(), IErrors.ProofShape());
        return hash;
    }
}
