// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {IErrors} from "../interfaces/IErrors.sol";

/// A range of the calldata in one word: its offset, and then its length. Unlike `bytes calldata`, it can be
/// a field of a structure. Every read is checked, and one beyond the range is `Malformed`.
type Span is uint256;

using Spans for Span global;

/// Reads the encoding of protocol.md, section 1. Positions and counts must be below 2^128.
library Spans {
    Span internal constant EMPTY = Span.wrap(0);

    function over(bytes calldata data) internal pure returns (Span span) {
        assembly ("memory-safe") {
            span := or(shl(128, data.offset), data.length)
        }
    }

    function toBytes(Span span) internal pure returns (bytes calldata data) {
        assembly ("memory-safe") {
            data.offset := shr(128, span)
            data.length := and(span, 0xffffffffffffffff)
        }
    }

    function length(Span span) internal pure returns (uint256) {
        return uint64(Span.unwrap(span));
    }

    /// The big-endian number in the `count` bytes from `position`, which are 1 to 32.
    function read(Span span, uint256 position, uint256 count) internal pure returns (uint256 value) {
        unchecked {
            require(position + count <= length(span), IErrors.Malformed());
        }
        assembly ("memory-safe") {
            value := shr(sub(256, shl(3, count)), calldataload(add(shr(128, span), position)))
        }
    }

    function digest(Span span, uint256 position) internal pure returns (bytes32) {
        return bytes32(read(span, position, 32));
    }

    /// The `count` bytes from `position`.
    function slice(Span span, uint256 position, uint256 count) internal pure returns (Span) {
        unchecked {
            require(position + count <= length(span), IErrors.Malformed());
        }
        return sliceWithin(span, position, count);
    }

    /// Like `slice`, for a caller that has checked the bounds.
    function sliceWithin(Span span, uint256 position, uint256 count) internal pure returns (Span part) {
        assembly ("memory-safe") {
            part := or(shl(128, add(shr(128, span), position)), count)
        }
    }

    /// All but the first `count` bytes.
    function skip(Span span, uint256 count) internal pure returns (Span) {
        require(count <= length(span), IErrors.Malformed());
        unchecked {
            return Span.wrap(Span.unwrap(span) + (count << 128) - count);
        }
    }

    /// Splits off a leading list whose items have `width` bytes each. `items` leaves out the count.
    function list(Span span, uint256 width) internal pure returns (Span items, Span rest) {
        bool fits;
        assembly ("memory-safe") {
            let offset := shr(128, span)
            let size := mul(shr(224, calldataload(offset)), width)
            let taken := add(4, size)
            fits := iszero(gt(taken, and(span, 0xffffffffffffffff)))
            items := or(shl(128, add(offset, 4)), size)
            rest := sub(add(span, shl(128, taken)), taken)
        }
        require(fits, IErrors.Malformed());
    }

    /// The items of the list of digests that fills `span`.
    function digests(Span span) internal pure returns (Span) {
        (Span items, Span rest) = list(span, 32);
        require(length(rest) == 0, IErrors.Malformed());
        return items;
    }
}
