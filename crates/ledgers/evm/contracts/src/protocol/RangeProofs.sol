// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";
import {TreeHead} from "../interfaces/Types.sol";
import {Batch} from "./Deliveries.sol";
import {Hashes} from "./Hashes.sol";
import {Span} from "./Span.sol";

/// The part of a lane's tree that a range proof has shown.
///
/// The *peak* of a size is the root of the largest perfect subtree that ends there. Clearing a size's lowest
/// set bit gives the size at which that subtree begins, so the root of any size follows from a few peaks.
struct ProvenRange {
    uint256 first;
    /// The peaks that make up the size `first`, from the left.
    Span left;
    /// The leaf of message `first + i`, and the peak of the size after it.
    bytes32[] leaves;
    bytes32[] peaks;
}

using RangeProofs for ProvenRange global;

/// Verifies range proofs (protocol.md, section 2) by appending to the tree, without recursion.
/// Sizes are below 2^64, so no sum here overflows.
library RangeProofs {
    /// Reverts unless the messages of `batch` are those of the tree with this head.
    function verify(Batch memory batch, TreeHead memory head) internal view returns (ProvenRange memory range) {
        require(batch.first < batch.end && batch.end <= head.size, IErrors.OutsideTree());
        require(batch.left.length() == 32 * _countOnes(batch.first), IErrors.ProofShape());
        range = _hashMessages(batch);
        unchecked {
            // Each hash of `right` is the sibling of the subtree so far. The last may be narrower than that.
            (uint256 size, uint256 used) = (batch.end, 0);
            bytes32 peak = _peak(range, size);
            for (; size < head.size; used += 32) {
                require(used < batch.right.length(), IErrors.ProofShape());
                uint256 width = size & (0 - size);
                peak = _join(range, size - width, Hashes.node(peak, batch.right.digest(used)), 2 * width);
                size += width;
            }
            require(used == batch.right.length(), IErrors.ProofShape());
            require(_fold(range, size, peak) == head.root, IErrors.WrongRoot());
        }
    }

    /// The root of the first `size` messages, for a size from the range's start to its end.
    function rootAt(ProvenRange memory range, uint256 size) internal view returns (bytes32) {
        return size == 0 ? Hashes.EMPTY_ROOT : _fold(range, size, _peak(range, size));
    }

    function _hashMessages(Batch memory batch) private view returns (ProvenRange memory range) {
        unchecked {
            uint256 count = batch.end - batch.first;
            (range.first, range.left) = (batch.first, batch.left);
            (bytes32[] memory leaves, bytes32[] memory peaks) = (new bytes32[](count), new bytes32[](count));
            (range.leaves, range.peaks) = (leaves, peaks);
            uint256 firstId = Hashes.messageId(batch.source, batch.destination, batch.first);
            Span rest = batch.packed;
            for (uint256 i; i < count; ++i) {
                Span body;
                (body, rest) = rest.list(1);
                bytes32 leaf = Hashes.leaf(firstId + i, body);
                bytes32 peak = _join(range, range.first + i, leaf, 1);
                assembly ("memory-safe") {
                    let offset := shl(5, add(i, 1))
                    mstore(add(leaves, offset), leaf)
                    mstore(add(peaks, offset), peak)
                }
            }
        }
    }

    /// The peak that results when a subtree of `width` leaves with the root `hash` follows the first `size`.
    function _join(ProvenRange memory range, uint256 size, bytes32 hash, uint256 width) private view returns (bytes32) {
        for (; size & width != 0; (size, width) = (size ^ width, width << 1)) {
            hash = Hashes.node(_peak(range, size), hash);
        }
        return hash;
    }

    /// The root of `size` leaves, whose last peak is `hash`.
    function _fold(ProvenRange memory range, uint256 size, bytes32 hash) private view returns (bytes32) {
        unchecked {
            for (size &= size - 1; size > 0; size &= size - 1) {
                hash = Hashes.node(_peak(range, size), hash);
            }
            return hash;
        }
    }

    /// No size that is asked for is beyond the range. One up to `first` is `first` with some of its lowest bits cleared.
    function _peak(ProvenRange memory range, uint256 size) private pure returns (bytes32 peak) {
        (uint256 first, bytes32[] memory peaks) = (range.first, range.peaks);
        if (size <= first) return range.left.digest(32 * (_countOnes(size) - 1));
        assembly ("memory-safe") {
            peak := mload(add(peaks, shl(5, sub(size, first))))
        }
    }

    function _countOnes(uint256 bits) private pure returns (uint256 count) {
        unchecked {
            for (; bits > 0; bits &= bits - 1) {
                ++count;
            }
        }
    }
}
