// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Hashes} from "./Hashes.sol";
import {Reasons} from "./Reasons.sol";
import {Span, Spans} from "./Span.sol";

/// A message's body (ledger.md, "Messages").
struct Body {
    /// The content's tag, or `Bodies.MALFORMED`. A malformed body has empty addresses.
    uint256 kind;
    /// The greatest number if the message never expires.
    uint256 expiresMs;
    Span from;
    Span to;
    /// The content after its tag, which has the layout of its kind.
    Span fields;
}

/// Decodes bodies of versions 1 and 2, and encodes those of version 2.
library Bodies {
    uint8 internal constant TRANSFER = 0;
    uint8 internal constant NOTICE = 1;
    uint8 internal constant CALL = 2;
    uint8 internal constant REFUSAL = 3;
    uint8 internal constant REPLY = 4;
    uint8 internal constant ANNOUNCEMENT = 5;
    uint8 internal constant REPEATED_REFUSAL = 6;
    uint8 internal constant DISCLAIMER = 7;
    uint8 internal constant MALFORMED = 255;
    /// A bit for each kind that is an answer.
    uint256 private constant ANSWERS = 2 ** 3 + 2 ** 5 + 2 ** 6 + 2 ** 7;

    // The kinds of announcement (limits.md, "Orders").
    uint8 internal constant CAP = 0;
    uint8 internal constant BUDGET = 1;
    uint8 internal constant HOLD_FROM = 2;
    uint8 internal constant RESTORED = 3;
    uint8 internal constant WINDOW = 4;

    uint256 internal constant MAX_ADDRESS = 64;
    /// The length of the fields of a refusal that has a refund.
    uint256 internal constant REFUND_LENGTH = 62;

    /// Never reverts, since a committee can certify any bytes and none may block a lane.
    function parse(Span data) internal pure returns (Body memory body) {
        uint256 version = data.length() > 0 ? data.read(0, 1) : 0;
        Span content = Spans.EMPTY;
        if (version == 2) content = _splitStamped(data, body);
        else if (version == 1) content = _splitUnstamped(data, body);
        if (content.length() > 0) {
            (body.kind, body.fields) = (content.read(0, 1), content.skip(1));
            if (_isContent(body.kind, body.fields, version == 2)) return body;
        }
        (body.kind, body.from, body.to) = (MALFORMED, Spans.EMPTY, Spans.EMPTY);
    }

    /// Whether this is a kind of refusal or an announcement, which is never answered.
    function isAnswer(uint256 kind) internal pure returns (bool) {
        return (ANSWERS >> kind) & 1 == 1;
    }

    function salt(bytes32 seed, uint16 destination, uint64 sequence) internal view returns (bytes16) {
        bytes32 hash;
        assembly ("memory-safe") {
            let input := mload(0x40)
            mstore(input, "\x09tw/salt/1")
            mstore(add(input, 10), seed)
            mstore(add(input, 42), shl(240, destination))
            mstore(add(input, 44), shl(192, sequence))
            if iszero(staticcall(gas(), 2, input, 52, 0, 32)) { revert(0, 0) }
            hash := mload(0)
        }
        return bytes16(hash);
    }

    /// A body of era 0, since a chain is never restored. With an `expiresMs` of 0 it never expires.
    function encode(bytes16 stampSalt, uint64 expiresMs, bytes memory content, bytes memory from, bytes memory to)
        internal
        pure
        returns (bytes memory)
    {
        uint256 lengths = (from.length << 8) | to.length;
        uint88 head = uint88((uint256(expiresMs == 0 ? 0 : 1) << 80) | (uint256(expiresMs) << 16) | lengths);
        return abi.encodePacked(hex"020000000000000000", stampSalt, head, content, from, to);
    }

    /// This and the next fill in the expiry and the addresses. They return the content, or nothing if malformed.
    function _splitStamped(Span data, Body memory body) private pure returns (Span) {
        if (data.length() < 36) return Spans.EMPTY;
        uint256 head = data.read(25, 11);
        (uint256 expiry, uint256 fromLength, uint256 toLength) = (head >> 16, uint8(head >> 8), uint8(head));
        if (expiry != 0 && expiry >> 64 != 1) return Spans.EMPTY;
        unchecked {
            if (fromLength > MAX_ADDRESS || toLength > MAX_ADDRESS) return Spans.EMPTY;
            if (36 + fromLength + toLength > data.length()) return Spans.EMPTY;
            uint256 end = data.length() - fromLength - toLength;
            body.expiresMs = expiry == 0 ? type(uint256).max : uint64(expiry);
            (body.from, body.to) = (data.sliceWithin(end, fromLength), data.sliceWithin(end + fromLength, toLength));
            return data.sliceWithin(36, end - 36);
        }
    }

    function _splitUnstamped(Span data, Body memory body) private pure returns (Span rest) {
        (body.from, rest) = _splitAddress(data.skip(1));
        (body.to, rest) = _splitAddress(rest);
        if (rest.length() == 0) return rest;
        uint256 flag = rest.read(0, 1);
        if (flag > 1 || (flag == 1 && rest.length() < 9)) return Spans.EMPTY;
        body.expiresMs = flag == 0 ? type(uint256).max : rest.read(1, 8);
        return rest.skip(flag == 0 ? 1 : 9);
    }

    function _splitAddress(Span data) private pure returns (Span account, Span rest) {
        if (data.length() == 0) return (Spans.EMPTY, Spans.EMPTY);
        uint256 size = data.read(0, 1);
        if (size > MAX_ADDRESS || size >= data.length()) return (Spans.EMPTY, Spans.EMPTY);
        return (data.slice(1, size), data.skip(1 + size));
    }

    function _isContent(uint256 kind, Span fields, bool isStamped) private pure returns (bool) {
        uint256 size = fields.length();
        if (kind == TRANSFER) return size >= 20;
        if (kind == CALL) return size >= 5;
        if (kind == NOTICE) return true;
        if (kind == REPLY) return size >= 13;
        if (kind == ANNOUNCEMENT) return size >= 2 && _isAnnouncement(fields.read(0, 1), fields.read(1, 1), size - 1);
        if (kind == DISCLAIMER) return isStamped && size == 8;
        if (size < 42 || fields.read(40, 1) > Reasons.GREATEST) return false;
        if (kind != REFUSAL) return kind == REPEATED_REFUSAL && size == 61;
        uint256 hasRefund = fields.read(41, 1);
        if (hasRefund != 0) return hasRefund == 1 && size == REFUND_LENGTH;
        // Version 2 may not write a disclaimer as a refusal.
        return size == 42 && !(isStamped && fields.digest(8) == 0 && fields.read(40, 1) == Reasons.APPLIED_EARLIER);
    }

    function _isAnnouncement(uint256 kind, uint256 firstByte, uint256 size) private pure returns (bool) {
        if (kind == CAP) return size == 20;
        if (kind == BUDGET) return size == 16;
        if (kind == RESTORED) return size == 8;
        if (kind == WINDOW) return size == 1 && firstByte <= 1;
        return kind == HOLD_FROM && ((firstByte == 0 && size == 1) || (firstByte == 1 && size == 9));
    }
}
