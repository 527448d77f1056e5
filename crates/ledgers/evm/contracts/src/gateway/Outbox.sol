// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Lane, TreeHead} from "../interfaces/Types.sol";
import {Bodies} from "../protocol/Bodies.sol";
import {Hashes} from "../protocol/Hashes.sol";
import {State} from "./State.sol";

/// The outbound lanes. One slot for each message keeps the root of every size at hand, so the gateway can
/// check without a proof that a peer has applied only what this chain sent.
abstract contract Outbox is State {
    // The causes in `Sent`.
    uint8 internal constant BY_TRANSACTION = 0;
    uint8 internal constant BY_DELIVERY = 1;
    uint8 internal constant BY_ACTION = 2;

    /// A message that has no number yet. Its addresses have at most 64 bytes.
    struct Draft {
        uint64 expiresMs;
        bytes from;
        bytes to;
        bytes content;
    }

    function heads(uint16 peer) external view returns (TreeHead memory outbound, TreeHead memory applied) {
        Lane storage lane = _lanes[peer];
        (outbound.size, outbound.root) = (lane.sent, rootAt(peer, lane.sent));
        (applied.size, applied.root) = (lane.cursor, lane.exists ? lane.appliedRoot : Hashes.EMPTY_ROOT);
    }

    function rootAt(uint16 destination, uint64 size) public view returns (bytes32 root) {
        if (size == 0) return Hashes.EMPTY_ROOT;
        require(size <= _lanes[destination].sent, NeverSent());
        mapping(uint256 => bytes32) storage peaks = _peaks[destination];
        root = peaks[size];
        unchecked {
            for (uint256 rest = size & (size - 1); rest > 0; rest &= rest - 1) {
                root = Hashes.node(peaks[rest], root);
            }
        }
    }

    /// Appends a message to a lane that exists, whatever its budget.
    function _append(uint16 destination, uint8 cause, Draft memory draft) internal returns (uint64 sequence) {
        Lane storage lane = _lanes[destination];
        require(lane.state != CLOSED, Closed(destination));
        // Each message costs gas, so no lane reaches 2^64.
        unchecked {
            sequence = lane.sent++;
        }
        // Only those who can read the chain, and so the message, know the parent's hash.
        bytes16 salt;
        unchecked {
            salt = Bodies.salt(blockhash(block.number - 1), destination, sequence);
        }
        bytes memory body = Bodies.encode(salt, draft.expiresMs, draft.content, draft.from, draft.to);

        mapping(uint256 => bytes32) storage peaks = _peaks[destination];
        bytes32 peak = Hashes.leaf(Hashes.messageId(ledger, destination, sequence), body);
        for (
            (uint256 size, uint256 width) = (sequence, 1);
            size & width != 0;
            (size, width) = (size ^ width, width << 1)
        ) {
            peak = Hashes.node(peaks[size], peak);
        }
        unchecked {
            peaks[uint256(sequence) + 1] = peak;
        }
        emit Sent(_nextEvent(), destination, sequence, cause, body);
    }
}
