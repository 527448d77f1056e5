// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.30;

import {Bodies, Body} from "../protocol/Bodies.sol";
import {Reasons} from "../protocol/Reasons.sol";
import {Span} from "../protocol/Span.sol";
import {Addresses} from "./Addresses.sol";
import {CallFrame} from "./CallFrame.sol";
import {Progress} from "./Progress.sol";
import {Sends} from "./Sends.sol";
import {IERC7786Recipient} from "@openzeppelin/contracts/interfaces/draft-IERC7786.sol";
import {LowLevelCall} from "@openzeppelin/contracts/utils/LowLevelCall.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// Runs the recipients of calls and replies (ERC-7786). A unit of fuel is one gas.
abstract contract Calls is Sends {
    uint256 private constant MAX_FUEL = 1_000_000;
    /// A bound on what the frame needs besides the fuel.
    uint256 private constant FRAME_GAS = 20_000;
    uint256 internal constant MAX_CALL_GAS = MAX_FUEL + MAX_FUEL / 31 + FRAME_GAS;

    address private immutable _frame = address(new CallFrame());

    /// Runs `to`, which has code. If this returns a reason, nothing has changed.
    function _call(Progress memory progress, Body memory body, address to) internal returns (uint8 reason) {
        Span fields = body.fields.skip(_fuelPosition(body));
        uint256 head = fields.read(0, 5);
        (uint256 fuel, uint8 hops) = (Math.min(head >> 8, MAX_FUEL), uint8(head));
        (bytes memory input, bytes32 sender) = _encode(progress, body.from.toBytes(), fields.skip(5).toBytes());
        // Only a call has paid for a reply.
        _grantPermit(to, progress.sequence, fuel, hops, body.kind == Bodies.CALL ? sender : bytes32(0));
        (bool isAccepted, bytes4 answer, uint256 burned) = _run(to, fuel, input);
        uint256 sent = _revokePermit();

        if (isAccepted) {
            progress.recordCall(uint32(Math.min(burned, fuel)), sent);
            return Reasons.NONE;
        }
        if (answer == OverBudget.selector) return Reasons.SEND_OVER_LIMIT;
        // Each level of nested calls keeps back a 64th of its gas.
        return burned >= fuel - fuel / 16 ? Reasons.OUT_OF_FUEL : Reasons.TRAPPED;
    }

    /// The gas that the gateway must have left so that the recipient gets all of its fuel.
    function _gasToCall(Body memory body) internal pure returns (uint256) {
        uint256 fuel = Math.min(body.fields.read(_fuelPosition(body), 4), MAX_FUEL);
        // EIP-150: the gateway and the frame each keep back a 64th.
        unchecked {
            return fuel + fuel / 31 + FRAME_GAS;
        }
    }

    /// `abi.encodeCall` would copy the payload twice more.
    /// @return input Two words for `_run` to fill, and then the input of `receiveMessage`.
    /// @return sender The hash of the sender's ERC-7930 address.
    function _encode(Progress memory progress, bytes calldata from, bytes calldata payload)
        private
        pure
        returns (bytes memory input, bytes32 sender)
    {
        (bytes4 selector, bytes32 id) = (IERC7786Recipient.receiveMessage.selector, progress.leaf());
        bytes8 prefix = Addresses.prefix(progress.source, from.length);
        assembly ("memory-safe") {
            input := mload(0x40)
            let arguments := add(input, 100)
            mstore(sub(arguments, 4), selector)
            mstore(arguments, id)

            let length := add(8, from.length)
            mstore(add(arguments, 32), 96)
            mstore(add(arguments, 96), length)
            mstore(add(arguments, 128), prefix)
            calldatacopy(add(arguments, 136), from.offset, from.length)
            mstore(add(add(arguments, 128), length), 0)
            sender := keccak256(add(arguments, 128), length)

            let offset := add(128, and(add(length, 31), not(31)))
            mstore(add(arguments, 64), offset)
            let start := add(add(arguments, offset), 32)
            mstore(sub(start, 32), payload.length)
            calldatacopy(start, payload.offset, payload.length)
            mstore(add(start, payload.length), 0)
            let end := add(start, and(add(payload.length, 31), not(31)))
            mstore(input, sub(end, add(input, 32)))
            mstore(0x40, add(end, 28))
        }
    }

    function _run(address to, uint256 fuel, bytes memory input)
        private
        returns (bool isAccepted, bytes4 answer, uint256 burned)
    {
        address frame = _frame;
        assembly ("memory-safe") {
            let start := add(input, 32)
            mstore(start, shr(96, shl(96, to)))
            mstore(add(start, 32), fuel)
            isAccepted := delegatecall(gas(), frame, start, mload(input), 0, 64)
            answer := mload(0)
            burned := mload(32)
        }
        // Whoever chooses the gas must not be able to choose the outcome.
        require(LowLevelCall.returnDataSize() == 64, TooLittleGas());
    }

    /// Calls and replies both end with the fuel, the hops and the data.
    function _fuelPosition(Body memory body) private pure returns (uint256) {
        return body.kind == Bodies.CALL ? 0 : 8;
    }
}
