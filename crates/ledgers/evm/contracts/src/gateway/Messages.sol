// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {RELEASE_GAS} from "../escrow/Custody.sol";
import {Budget, Lane} from "../interfaces/Types.sol";
import {Bodies, Body} from "../protocol/Bodies.sol";
import {Reasons} from "../protocol/Reasons.sol";
import {Span} from "../protocol/Span.sol";
import {Addresses} from "./Addresses.sol";
import {Calls} from "./Calls.sol";
import {Progress} from "./Progress.sol";
import {BitMaps} from "@openzeppelin/contracts/utils/structs/BitMaps.sol";

/// Applies one inbound message (ledger.md, "Messages"). It takes effect or is refused, and none can block its
/// lane. No field of a body is trusted, even under a valid certificate.
abstract contract Messages is Calls {
    uint256 private constant MAX_ASSETS = 1024;

    // Bounds on the gateway's own work for one message, with its refusal or its claim.
    uint256 private constant MESSAGE_GAS = 230_000;
    uint256 private constant BODY_BYTE_GAS = 12;

    /// Applies the present message, and records its outcome.
    function _apply(Lane storage lane, Progress memory progress, Body memory body) internal returns (uint8 reason) {
        // protocol.md, section 7, "Delivery": a reopened message is not applied twice.
        if (
            progress.mayBeReopened && progress.sequence < lane.reopenedEnd
                && _reopened[progress.source][lane.reopenedGeneration][progress.leaf()]
        ) {
            // limits.md, "Room": the adoption has undone an announcement, so it is repeated.
            if (body.kind == Bodies.ANNOUNCEMENT) _receiveAnnouncement(lane, progress, body.fields);
            reason = Reasons.APPLIED_EARLIER;
        } else {
            reason = _receive(lane, progress, body);
        }
        if (reason != Reasons.NONE) _refuse(progress, body, reason);
    }

    /// The most gas that `_apply` can use, whatever a token or a recipient does.
    function _gasToApply(Body memory body) internal pure returns (uint256) {
        bool isCall = body.kind == Bodies.CALL || body.kind == Bodies.REPLY;
        unchecked {
            return MESSAGE_GAS + BODY_BYTE_GAS * body.fields.length() + (isCall ? _gasToCall(body) : RELEASE_GAS);
        }
    }

    /// A bound on `_gasToApply` for any body of at most `size` bytes.
    function _gasToApplyAny(uint256 size) internal pure returns (uint256) {
        return MESSAGE_GAS + BODY_BYTE_GAS * size + MAX_CALL_GAS;
    }

    function _receive(Lane storage lane, Progress memory progress, Body memory body) private returns (uint8) {
        uint256 kind = body.kind;
        if (kind == Bodies.MALFORMED) return Reasons.MALFORMED;
        if (Bodies.isAnswer(kind)) {
            if (kind == Bodies.ANNOUNCEMENT) return _receiveAnnouncement(lane, progress, body.fields);
            return kind == Bodies.DISCLAIMER ? Reasons.NONE : _receiveRefusal(lane, progress.source, body);
        }
        unchecked {
            if (block.timestamp * 1000 > body.expiresMs) return Reasons.EXPIRED;
        }
        address to = Addresses.local(body.to);
        if (to == address(0)) return Reasons.UNKNOWN_RECIPIENT;
        if (kind == Bodies.TRANSFER) return _receiveTransfer(progress, body, to);
        if (kind != Bodies.NOTICE && to.code.length > 0) return _call(progress, body, to);
        if (kind == Bodies.CALL) return Reasons.WRONG_RECIPIENT;
        // A reply, like a refund, goes to the account that sent the message.
        if (kind == Bodies.NOTICE && _isOnlyText(to)) return Reasons.UNKNOWN_RECIPIENT;
        Span text = kind == Bodies.REPLY ? body.fields.skip(13) : body.fields;
        emit NoticeReceived(progress.source, progress.sequence, to, body.from.toBytes(), text.toBytes());
        return Reasons.NONE;
    }

    function _receiveTransfer(Progress memory progress, Body memory body, address to) private returns (uint8 reason) {
        if (_isOnlyText(to)) return Reasons.UNKNOWN_RECIPIENT;
        (uint32 asset, uint128 amount) = _value(body.fields, 0);
        reason = _escrow().credit(progress.source, asset, to, amount);
        if (reason != Reasons.NONE) return reason;
        emit TransferReceived(
            progress.source, progress.sequence, to, asset, amount, body.from.toBytes(), body.fields.skip(20).toBytes()
        );
    }

    function _receiveRefusal(Lane storage lane, uint16 source, Body memory body) private returns (uint8) {
        (Span fields, address to) = (body.fields, Addresses.local(body.to));
        uint64 refused = uint64(fields.read(0, 8));
        // Sealers can invent a transfer, and have it refunded under a true certificate. Its refusal then
        // has a root that the chain's own lane never had.
        bool isOurs = refused < lane.sent && fields.digest(8) == rootAt(source, refused + 1);
        uint8 reason = uint8(fields.read(40, 1));
        // protocol.md, section 7, "Outcomes": a message that was applied before an adoption may have been delivered.
        // Appendix C: a peer repeats the refusals that it has lost.
        if (isOurs && reason != Reasons.APPLIED_EARLIER && !BitMaps.get(_refused[source], refused)) {
            BitMaps.set(_refused[source], refused);
            emit RefusalReceived(source, refused, to, reason);
        }
        if (fields.length() != Bodies.REFUND_LENGTH) return Reasons.NONE;
        if (to == address(0)) return Reasons.MALFORMED;
        (uint32 asset, uint128 amount) = _value(fields, 42);
        return _escrow().refund(source, refused, isOurs, asset, to, amount);
    }

    function _receiveAnnouncement(Lane storage lane, Progress memory progress, Span fields) private returns (uint8) {
        uint256 kind = fields.read(0, 1);
        if (kind == Bodies.HOLD_FROM || kind == Bodies.RESTORED) return Reasons.NONE;
        lane.announcedEnd = progress.sequence + 1;
        if (kind == Bodies.CAP) {
            (uint32 asset, uint128 cap) = _value(fields, 1);
            if (asset >= MAX_ASSETS || cap > type(uint96).max) return Reasons.MALFORMED;
            _escrow().setAnnouncedCap(progress.source, asset, uint96(cap));
        } else if (kind == Bodies.BUDGET) {
            (uint64 bytesPerS, uint64 fuelPerS) = (uint64(fields.read(1, 8)), uint64(fields.read(9, 8)));
            if (!_isBudget(bytesPerS, fuelPerS)) return Reasons.MALFORMED;
            lane.outboundBudget = Budget({bytesPerS: bytesPerS, fuelPerS: fuelPerS});
        }
        return Reasons.NONE;
    }

    /// Sends the refusal of the present message, with any refund, unless that is itself an answer.
    function _refuse(Progress memory progress, Body memory body, uint8 reason) private {
        if (Bodies.isAnswer(body.kind)) return progress.recordUnanswered(reason);
        // A message that was applied earlier has been credited or refunded already.
        bool isRefunded = body.kind == Bodies.TRANSFER && reason != Reasons.APPLIED_EARLIER;
        Span refund = body.fields.sliceWithin(0, isRefunded ? 20 : 0);
        uint64 sequence = progress.sequence;
        bytes32 root;
        unchecked {
            root = progress.range.rootAt(uint256(sequence) + 1);
        }
        bytes memory content = abi.encodePacked(Bodies.REFUSAL, sequence, root, reason, isRefunded, refund.toBytes());
        Draft memory draft = Draft({expiresMs: 0, from: body.to.toBytes(), to: body.from.toBytes(), content: content});
        progress.recordRefusal(reason, _append(progress.source, BY_DELIVERY, draft), isRefunded);
    }

    function _value(Span fields, uint256 position) private pure returns (uint32 asset, uint128 amount) {
        uint256 value = fields.read(position, 20);
        return (uint32(value >> 128), uint128(value));
    }
}
