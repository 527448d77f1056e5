// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {ILightClient} from "../interfaces/ILightClient.sol";
import {Lane, TreeHead} from "../interfaces/Types.sol";
import {Bodies, Body} from "../protocol/Bodies.sol";
import {Checkpoint, Checkpoints} from "../protocol/Checkpoints.sol";
import {Batch, Deliveries} from "../protocol/Deliveries.sol";
import {ProvenRange, RangeProofs} from "../protocol/RangeProofs.sol";
import {Reasons} from "../protocol/Reasons.sol";
import {Span, Spans} from "../protocol/Span.sol";
import {Epochs} from "./Epochs.sol";
import {Messages} from "./Messages.sol";
import {Outcomes, Progress} from "./Progress.sol";
import {Memory} from "@openzeppelin/contracts/utils/Memory.sol";

/// Verifies deliveries, and applies their messages once and in order (protocol.md, section 7).
abstract contract Inbox is Epochs, Messages {
    // Bounds on the gas for storing the new head and logging `Delivered`.
    uint256 private constant FINISH_GAS = 60_000;
    uint256 private constant LOGGED_BYTE_GAS = 9;
    uint256 private constant OUTCOME_BYTES = 32;

    function deliver(bytes calldata delivery, bytes calldata signature) external exclusive returns (uint64 cursor) {
        // A contract could deliver while it holds a recipient's or a token's own lock, or at the limit of the
        // call stack, and so have good messages refused.
        require(msg.sender == tx.origin && msg.sender.code.length == 0, NotDirect());
        (Span certificate, Span opening, Batch memory batch) = Deliveries.parse(Spans.over(delivery));
        require(batch.destination == ledger, WrongLane());
        Lane storage lane = _lane(batch.source);
        uint64 start = lane.cursor;
        // A gap or an applied range is a lost race, and costs no cryptography.
        if (batch.first > start || batch.end <= start) return start;
        require(!lane.isPaused, Paused(batch.source));
        require(!_escrow().hasTooManyClaims(batch.source), TooManyClaims(batch.source));

        ProvenRange memory range =
            RangeProofs.verify(batch, _certifiedHead(batch.source, certificate, signature, opening));
        // The delivery extends what was applied.
        require(range.rootAt(start) == lane.appliedRoot, Diverges());

        Progress memory progress = Outcomes.begin(batch.source, start, range);
        progress.mayBeReopened = start < lane.reopenedEnd;
        _applyAll(lane, batch, progress, _gasToFinish(delivery.length, range.leaves.length));
        cursor = progress.sequence;
        require(cursor > start, TooLittleGas());
        bytes32 root = range.rootAt(cursor);
        (lane.cursor, lane.appliedRoot) = (cursor, root);
        emit Delivered(
            _nextEvent(),
            batch.source,
            start,
            cursor,
            root,
            delivery,
            progress.failures,
            progress.replies,
            progress.burned
        );
    }

    /// Applies the messages from the cursor on, until the gas is too low for the next or the lane has too many claims.
    function _applyAll(Lane storage lane, Batch memory batch, Progress memory progress, uint256 reserve) private {
        Memory.Pointer free = Memory.getFreeMemoryPointer();
        (Span rest, uint256 start) = (batch.packed, progress.sequence);
        uint256 ample = reserve + _gasToApplyAny(rest.length());
        unchecked {
            for (uint256 sequence = batch.first; rest.length() > 0; ++sequence) {
                Span data;
                (data, rest) = rest.list(1);
                if (sequence < start) continue;
                Body memory body = Bodies.parse(data);
                if (gasleft() < ample && gasleft() < reserve + _gasToApply(body)) return;
                uint8 reason = _apply(lane, progress, body);
                progress.sequence = uint64(sequence + 1);
                Memory.unsafeSetFreeMemoryPointer(free);
                if (reason == Reasons.SUSPENDED && _escrow().hasTooManyClaims(batch.source)) return;
            }
        }
    }

    /// The head of the lane from `source`, as an acceptable certificate and this ledger's row give it.
    function _certifiedHead(uint16 source, Span certificate, bytes calldata signature, Span opening)
        private
        view
        returns (TreeHead memory)
    {
        Checkpoint memory checkpoint = Checkpoints.parse(certificate);
        require(checkpoint.source == source, WrongLane());
        _requireAcceptable(checkpoint, certificate.toBytes(), signature);
        (TreeHead memory outbound, TreeHead memory applied) = ILightClient(lightClient)
            .openRow(certificate.slice(0, Checkpoints.LENGTH).toBytes(), opening.toBytes(), ledger);
        // The peer has applied only what this chain sent, and nothing that its sealers invented.
        require(applied.root == rootAt(source, applied.size), NeverSent());
        return outbound;
    }

    function _gasToFinish(uint256 size, uint256 count) private pure returns (uint256) {
        unchecked {
            uint256 logged = size + OUTCOME_BYTES * count;
            // The event is built in memory, whose price is quadratic.
            uint256 words = (uint256(Memory.Pointer.unwrap(Memory.getFreeMemoryPointer())) + logged) / 32;
            return FINISH_GAS + LOGGED_BYTE_GAS * logged + words * words / 512;
        }
    }
}
