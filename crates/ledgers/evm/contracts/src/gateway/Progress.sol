// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {ProvenRange} from "../protocol/RangeProofs.sol";

/// A delivery that is being applied: the present message, and the outcomes so far.
struct Progress {
    uint16 source;
    uint64 sequence;
    ProvenRange range;
    /// False if none of these messages can have a reopened leaf.
    bool mayBeReopened;
    /// The three lists of an `Applied` event, encoded as in ledger.md, "Events and receipts".
    bytes failures;
    bytes replies;
    bytes burned;
}

using Outcomes for Progress global;

/// Records outcomes in a `Progress`. Each list has room for one item for each message, and is filled in
/// place, so the memory that a message uses can be freed after it.
library Outcomes {
    /// The length of the longest item of any list.
    uint256 private constant MAX_ITEM = 20;

    function begin(uint16 source, uint64 cursor, ProvenRange memory range) internal pure returns (Progress memory it) {
        uint256 count = range.leaves.length;
        (it.source, it.sequence, it.range) = (source, cursor, range);
        (it.failures, it.replies, it.burned) = (_emptyList(count), _emptyList(count), _emptyList(count));
    }

    /// The leaf of the present message.
    function leaf(Progress memory it) internal pure returns (bytes32) {
        unchecked {
            return it.range.leaves[it.sequence - it.range.first];
        }
    }

    function recordUnanswered(Progress memory it, uint8 reason) internal pure {
        _push(it.failures, it.sequence, uint256(reason) << 16, 3);
    }

    function recordRefusal(Progress memory it, uint8 reason, uint64 refusal, bool isRefunded) internal pure {
        uint256 fields = (uint256(reason) << 80) | (1 << 72) | (uint256(refusal) << 8) | (isRefunded ? 1 : 0);
        _push(it.failures, it.sequence, fields, 11);
    }

    /// @param sent The `MessageId` of what the recipient sent, or zero.
    function recordCall(Progress memory it, uint32 fuel, uint256 sent) internal pure {
        _push(it.burned, it.sequence, fuel, 4);
        if (sent != 0) _push(it.replies, it.sequence, sent, 12);
    }

    function _emptyList(uint256 capacity) private pure returns (bytes memory list) {
        // `_push` writes a whole word.
        list = new bytes(4 + MAX_ITEM * capacity + 32);
        assembly ("memory-safe") {
            mstore(list, 4)
        }
    }

    /// Appends an item that is made of `sequence` and the `size` bytes of `fields`, and raises the count.
    function _push(bytes memory list, uint256 sequence, uint256 fields, uint256 size) private pure {
        assembly ("memory-safe") {
            let start := add(list, 32)
            mstore(add(start, mload(list)), or(shl(192, sequence), shl(sub(192, shl(3, size)), fields)))
            mstore(list, add(mload(list), add(8, size)))
            mstore(start, add(mload(start), shl(224, 1)))
        }
    }
}
